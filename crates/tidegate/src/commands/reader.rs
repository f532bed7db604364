//! The program that reads standard output: whether it is still there, and how far it has read.

use std::{
    fs::{File, FileType},
    io::{self, PipeReader, Write},
    net::TcpStream,
    os::{
        fd::{AsFd, AsRawFd},
        unix::fs::FileTypeExt,
    },
    sync::atomic::{AtomicU64, Ordering},
    thread,
    time::{Duration, Instant},
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::{ioctl_fionread, retry_on_intr},
};

/// Nothing tells a writer that its output has been read, so it looks again after a pause, which doubles up to this.
const LOOK_AGAIN_MAX: Duration = Duration::from_millis(8);

static PRINTED_BYTES: AtomicU64 = AtomicU64::new(0);

pub(super) fn print(line: &str) -> io::Result<()> {
    io::stdout().write_all(line.as_bytes())?;
    PRINTED_BYTES.fetch_add(line.len() as u64, Ordering::SeqCst);
    Ok(())
}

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
    output: FileType,
}

impl Reader {
    pub(super) fn of_stdout() -> io::Result<Self> {
        // A TCP peer that has closed shows only as RDHUP. On a Unix socket that flag says nothing of the reader:
        // systemd shuts that direction of a service's output down.
        let is_tcp = TcpStream::from(io::stdout().as_fd().try_clone_to_owned()?).local_addr().is_ok();
        let output = File::from(io::stdout().as_fd().try_clone_to_owned()?).metadata()?.file_type();
        Ok(Self { end: if is_tcp { PollFlags::RDHUP } else { PollFlags::empty() }, output })
    }

    pub(super) fn state(self) -> State {
        let output = io::stdout();
        let mut asked = [PollFd::new(&output, self.end | PollFlags::OUT)];
        match retry_on_intr(|| poll(&mut asked, Some(&Timespec::default()))) {
            Ok(0) => State::Behind,
            Ok(_) if asked[0].revents() == PollFlags::OUT => State::Ready,
            _ => State::Gone,
        }
    }

    pub(super) fn has_read_all(self) -> bool {
        matches!(self.unread_bytes(), Ok(0))
    }

    /// Gives it so long to read all that has been [printed](print) until now. It is behind if it does not.
    pub(super) fn state_within(self, time: Duration) -> State {
        let (began, printed) = (Instant::now(), PRINTED_BYTES.load(Ordering::SeqCst));
        // Further lines may follow so closely that no look finds the output empty.
        let has_read_those = || {
            let further = PRINTED_BYTES.load(Ordering::SeqCst) - printed;
            self.unread_bytes().is_ok_and(|unread| unread <= further)
        };
        while self.state() != State::Gone && !has_read_those() {
            if began.elapsed() >= time {
                return State::Behind;
            }
            thread::sleep(LOOK_AGAIN_MAX / 8);
        }
        self.state()
    }

    /// Waits until all that was written has been read, or is on disk if the output is a plain file.
    /// Gives false if the reader has gone before that.
    pub(super) fn await_keeping(self) -> io::Result<bool> {
        if self.output.is_file() {
            File::from(io::stdout().as_fd().try_clone_to_owned()?).sync_data()?;
        }
        self.await_reading()
    }

    /// Waits until it has read all that was written. Gives false if it has gone before that.
    pub(super) fn await_reading(self) -> io::Result<bool> {
        let mut pause = Duration::from_micros(50);
        loop {
            let (unread, is_gone) = (self.unread_bytes()?, self.state() == State::Gone);
            if is_gone {
                // A socket drops what its peer has left unread, and a pipe keeps it.
                return Ok(!self.output.is_socket() && self.unread_bytes()? == 0);
            } else if unread == 0 {
                return Ok(true);
            }
            thread::sleep(pause);
            pause = (pause * 2).min(LOOK_AGAIN_MAX);
        }
    }

    /// Over TCP, those that the reader's host has not received.
    fn unread_bytes(self) -> io::Result<u64> {
        if self.output.is_fifo() {
            return Ok(ioctl_fionread(io::stdout())?);
        } else if !self.output.is_socket() {
            return Ok(0);
        }
        let mut bytes: libc::c_int = 0;
        // SAFETY: On a socket this request writes one integer, and nothing else.
        #[allow(unsafe_code)]
        let failed = unsafe { libc::ioctl(io::stdout().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) } < 0;
        if failed { Err(io::Error::last_os_error()) } else { Ok(bytes as u64) }
    }

    /// Waits until it has gone, or the other end of `unless` is closed.
    pub(super) fn await_end(self, unless: &PipeReader) {
        let output = io::stdout();
        let mut ends = [PollFd::new(&output, self.end), PollFd::new(unless, PollFlags::empty())];
        _ = retry_on_intr(|| poll(&mut ends, None));
    }
}
