//! How SIGINT and SIGTERM end a command that is no node.

use std::{
    ffi::c_int,
    io, process,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
};

use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
    low_level::emulate_default_handler,
};

/// Linux gives a container's first process no signal for which it has no handler.
pub(super) fn is_first_process() -> bool {
    process::id() == 1
}

/// Whether a signal has come that is about to end the process.
pub(super) struct Ending(Arc<AtomicBool>);

impl Ending {
    /// Never returns once a signal has come, so that the command does not exit in the middle of its last act.
    pub(super) fn yield_to_signal(&self) {
        while self.0.load(SeqCst) {
            thread::park();
        }
    }
}

/// At either signal, another thread calls `last_act` with it, and then ends the process by it.
pub(super) fn obey_signals(last_act: impl FnOnce(c_int) + Send + 'static) -> io::Result<Ending> {
    let has_come = Arc::<AtomicBool>::default();
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, has_come.clone())?;
    }
    thread::Builder::new().spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        last_act(signal);
        if !is_first_process() {
            _ = emulate_default_handler(signal);
        }
        process::exit(128 + signal);
    })?;
    Ok(Ending(has_come))
}
