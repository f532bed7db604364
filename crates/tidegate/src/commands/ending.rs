//! How SIGINT and SIGTERM end a command that is no node.

use std::{
    io, process,
    sync::{Arc, Mutex},
    thread,
};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
    low_level::emulate_default_handler,
};

use crate::Client;

/// Linux gives a container's first process no signal for which it has no handler.
pub(super) fn is_first_process() -> bool {
    process::id() == 1
}

/// The client that is to leave in good order before a signal ends the process.
pub(super) struct Leaver(Arc<Mutex<Option<Client>>>);

impl Leaver {
    pub(super) fn set(&self, client: Option<Client>) {
        *self.0.lock().expect("nobody panics with this lock") = client;
    }
}

impl Drop for Leaver {
    /// While a signal is being obeyed this never returns, so the command does not report its own leave as an error.
    fn drop(&mut self) {
        self.set(None);
    }
}

/// The program that reads the output is the real gateway, and may have died since the last line.
fn has_reader_gone() -> bool {
    let output = io::stdout();
    // With nothing asked for, only an error or a hang-up is reported.
    poll(&mut [PollFd::new(&output, PollFlags::empty())], Some(&Timespec::default())) != Ok(0)
}

pub(super) fn obey_signals() -> io::Result<Leaver> {
    let (mut signals, leaver) = (Signals::new([SIGINT, SIGTERM])?, Arc::<Mutex<Option<Client>>>::default());
    let shared = leaver.clone();
    thread::Builder::new().spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        let client = shared.lock().expect("nobody panics with this lock");
        if has_reader_gone() {
            client.iter().for_each(Client::fail_gateways);
        }
        client.iter().for_each(|client| _ = client.disconnect());
        if !is_first_process() {
            _ = emulate_default_handler(signal);
        }
        process::exit(128 + signal);
    })?;
    Ok(Leaver(leaver))
}
