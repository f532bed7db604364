//! Logs that never hold up a node.

use std::{
    backtrace::{Backtrace, BacktraceStatus},
    io, panic, thread,
};

use tidegate_proto::observe::Happening;
use tracing::{error, info, warn};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};

/// Lines beyond this are dropped while standard error is not being read.
const LINES_MAX: usize = 1024;

/// Writes out the remaining lines when it is dropped.
#[must_use = "logging ends when this is dropped"]
pub struct LogGuard {
    _writer: WorkerGuard,
}

/// Sends `tracing` events to standard error through a thread of their own, unless the program already
/// has a subscriber. A node logs from its I/O thread, so no other subscriber may block either.
///
/// Panics are logged too, in place of any earlier hook, since their text may quote a message.
pub fn log_to_stderr(level: tracing::Level) -> LogGuard {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(LINES_MAX)
        .thread_name("log")
        .finish(OneLineEach(io::stderr()));
    let _ = tracing_subscriber::fmt().with_max_level(level).with_target(false).with_writer(writer).try_init();
    panic::set_hook(Box::new(log_panic));
    LogGuard { _writer: guard }
}

fn log_panic(panic: &panic::PanicHookInfo<'_>) {
    let (thread, text) = (thread::current(), printable(&panic.to_string()));
    let thread = thread.name().unwrap_or("unnamed");
    let trace = Some(Backtrace::capture()).filter(|trace| trace.status() == BacktraceStatus::Captured);
    if cfg!(panic = "abort") {
        // The process will end before the log's thread runs.
        eprintln!("thread {thread} {text}{}", trace.map(|trace| format!("\n{trace}")).unwrap_or_default());
    } else {
        error!(event = "panic", thread, backtrace = trace.map(|trace| trace.to_string()), "{text}");
    }
}

/// Whether a character could steer a terminal, end a line, or reorder the text around it.
pub fn is_steering(c: char) -> bool {
    c.is_control()
        || matches!(c, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// A user's text, with [such characters](is_steering) escaped.
pub fn printable(text: &str) -> String {
    text.chars()
        .map(|c| if is_steering(c) { c.escape_default().collect() } else { String::from(c) })
        .collect()
}

/// Each write is one event. Whoever logged it, and whatever it quotes, it stays on one line.
struct OneLineEach<W>(W);

impl<W: io::Write> io::Write for OneLineEach<W> {
    fn write(&mut self, event: &[u8]) -> io::Result<usize> {
        let line = printable(String::from_utf8_lossy(event).trim_end_matches('\n')) + "\n";
        self.0.write_all(line.as_bytes()).map(|()| event.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

pub(crate) fn log_event(what: Happening) {
    match what {
        Happening::TookLead { shard, cause: Some(cause) } => {
            warn!(event = "takeover", shard = shard.0, cause = <&str>::from(cause), "took over a shard");
        }
        Happening::TookLead { shard, cause: None } => {
            info!(event = "lead", shard = shard.0, "leading a shard")
        }
        Happening::LeftLead { shard, willingly: true } => {
            info!(event = "hand_over", shard = shard.0, "handed a shard over");
        }
        Happening::LeftLead { shard, willingly: false } => {
            warn!(event = "deposed", shard = shard.0, "another node has taken a shard over");
        }
        Happening::Recovering { shard } => info!(event = "recovering", shard = shard.0, "recovering a shard"),
        Happening::Recovered { shard, took } => {
            info!(event = "recovered", shard = shard.0, took_ms = took.0 / 1_000_000, "recovered a shard");
        }
        Happening::Holding { shard } => {
            warn!(event = "holding", shard = shard.0, "machines wait for `tidegate release restart`")
        }
        Happening::ClockContradicted { times } => {
            warn!(event = "clock_contradicted", times, "this clock and a peer's disagree");
        }
        Happening::ClockSuspect => {
            warn!(event = "clock_suspect", "two peers contradict this clock, so the node gives up its leads");
        }
        Happening::ClockTrusted => info!(event = "clock_trusted", "this clock is trusted again"),
        Happening::Troubled { name, detail } => warn!(event = "trouble", name, detail, "a trouble has begun"),
    }
}
