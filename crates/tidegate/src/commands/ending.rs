//! How SIGINT and SIGTERM end a command that is no node.

use std::{
    io, panic, process,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::retry_on_intr,
};
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
    low_level::emulate_default_handler,
};

use crate::{Client, crashes::Service};

type Gateway = Option<(Client, Arc<Service>)>;

/// Linux gives a container's first process no signal for which it has no handler.
pub(super) fn is_first_process() -> bool {
    process::id() == 1
}

/// The gateway that is to leave before a signal ends the process.
#[derive(Default)]
pub(super) struct Leaver {
    gateway: Arc<Mutex<Gateway>>,
    is_interrupted: Arc<AtomicBool>,
    /// The output's reader went before any SIGINT came.
    was_deserted: Arc<AtomicBool>,
}

impl Leaver {
    pub(super) fn set(&self, gateway: Gateway) {
        *self.gateway.lock().expect("nobody panics with this lock") = gateway;
    }

    /// Runs `work`, and records whether the output's reader goes meanwhile.
    ///
    /// Ctrl-C ends the reader too, so the order matters. The main thread must call this: Linux hands it the signal,
    /// and so runs the handler before the wait returns.
    pub(super) fn watch_reader<T: Send>(&self, work: impl FnOnce() -> T + Send) -> io::Result<T> {
        let ((ended, working), output) = (io::pipe()?, io::stdout());
        thread::scope(|scope| {
            let worker = thread::Builder::new().spawn_scoped(scope, move || {
                let _working = working;
                work()
            })?;
            let mut ends =
                [PollFd::new(&output, PollFlags::empty()), PollFd::new(&ended, PollFlags::empty())];
            _ = retry_on_intr(|| poll(&mut ends, None));
            self.was_deserted.store(has_reader_gone() && !self.is_interrupted.load(SeqCst), SeqCst);
            Ok(worker.join().unwrap_or_else(|why| panic::resume_unwind(why)))
        })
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
    let leaver = Leaver::default();
    signal_hook::flag::register(SIGINT, leaver.is_interrupted.clone())?;
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let (gateway, was_deserted) = (leaver.gateway.clone(), leaver.was_deserted.clone());
    thread::Builder::new().spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        let gateway = gateway.lock().expect("nobody panics with this lock");
        if let Some((client, service)) = &*gateway {
            // SIGTERM is how a reader's crash is cleared up, which may follow too closely for the order to be seen.
            if was_deserted.load(SeqCst) || signal == SIGTERM && has_reader_gone() {
                service.fail();
            }
            _ = client.disconnect();
        }
        if !is_first_process() {
            _ = emulate_default_handler(signal);
        }
        process::exit(128 + signal);
    })?;
    Ok(leaver)
}
