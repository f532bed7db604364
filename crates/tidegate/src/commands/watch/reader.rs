//! The program that reads the output of `watch`. It is the real gateway.

use std::{
    io::{self, PipeReader},
    net::TcpStream,
    os::fd::AsFd,
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::retry_on_intr,
};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum State {
    /// The output has room for a line.
    Ready,
    /// The output is full.
    Behind,
    Gone,
}

#[derive(Clone, Copy)]
pub(super) struct Reader {
    /// What shows that it has gone, beside the hang-up and the error that `poll` always reports.
    end: PollFlags,
}

impl Reader {
    pub(super) fn of_stdout() -> io::Result<Self> {
        // A TCP peer that has closed shows only as RDHUP. On a Unix socket that flag says nothing of the reader:
        // systemd shuts that direction of a service's output down.
        let is_tcp = TcpStream::from(io::stdout().as_fd().try_clone_to_owned()?).local_addr().is_ok();
        Ok(Self { end: if is_tcp { PollFlags::RDHUP } else { PollFlags::empty() } })
    }

    pub(super) fn state(self) -> State {
        self.poll(Some(&Timespec::default()))
    }

    /// Waits for as long as it is behind.
    pub(super) fn await_room(self) -> State {
        self.poll(None)
    }

    /// Waits until it has gone, or the other end of `unless` is closed.
    pub(super) fn await_end(self, unless: &PipeReader) {
        let output = io::stdout();
        let mut ends = [PollFd::new(&output, self.end), PollFd::new(unless, PollFlags::empty())];
        _ = retry_on_intr(|| poll(&mut ends, None));
    }

    fn poll(self, at_most: Option<&Timespec>) -> State {
        let output = io::stdout();
        let mut asked = [PollFd::new(&output, self.end | PollFlags::OUT)];
        match retry_on_intr(|| poll(&mut asked, at_most)) {
            Ok(0) => State::Behind,
            Ok(_) if asked[0].revents() == PollFlags::OUT => State::Ready,
            _ => State::Gone,
        }
    }
}
