//! Printing that neither panics nor hides a failure.

use std::{
    cell::Cell,
    fmt,
    io::{self, Write},
    process::ExitCode,
    sync::{OnceLock, mpsc},
    thread,
    time::Duration,
};

use miette::miette;

/// A node must exit even if nobody reads its standard error, or nothing would start it again.
const LAST_WORDS_WAIT: Duration = crate::secs(1);

static LOST: OnceLock<io::Error> = OnceLock::new();

thread_local!(static IS_LOGGING: Cell<bool> = const { Cell::new(false) });

/// Runs a command for a program whose standard output is its own, and logs what it would print.
pub(super) fn logging<T>(command: impl FnOnce() -> T) -> T {
    IS_LOGGING.set(true);
    let result = command();
    IS_LOGGING.set(false);
    result
}

/// Prints a line. The command fails if that cannot be written, unless its reader has gone, as under `| head`.
macro_rules! say {
    ($($text:tt)*) => {
        $crate::commands::output::print_line(format_args!($($text)*))
    };
}
pub(super) use say;

pub(super) fn print_line(line: fmt::Arguments<'_>) {
    if IS_LOGGING.get() {
        return tracing::info!("{line}");
    }
    match writeln!(io::stdout(), "{line}") {
        Err(why) if why.kind() != io::ErrorKind::BrokenPipe => _ = LOST.set(why),
        _ => {}
    }
}

/// Writes a line to standard error, and goes on if it cannot.
pub(super) fn remark(line: impl fmt::Display) {
    _ = writeln!(io::stderr(), "{line}");
}

/// Says why a command has failed, if it has.
pub(super) fn conclude(result: miette::Result<()>) -> ExitCode {
    let lost = || LOST.get().map(|why| miette!("cannot write the output: {why}"));
    result.err().or_else(lost).map_or(ExitCode::SUCCESS, |why| {
        let (done, is_done) = mpsc::channel();
        _ = thread::Builder::new().spawn(move || {
            remark(format_args!("{why:?}"));
            done.send(())
        });
        _ = is_done.recv_timeout(LAST_WORDS_WAIT);
        ExitCode::FAILURE
    })
}
