//! Logs that never hold up a node.

use tidegate_proto::observe::Happening;
use tracing::{info, warn};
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
pub fn log_to_stderr(level: tracing::Level) -> LogGuard {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(LINES_MAX)
        .thread_name("log")
        .finish(std::io::stderr());
    let _ = tracing_subscriber::fmt().with_max_level(level).with_target(false).with_writer(writer).try_init();
    LogGuard { _writer: guard }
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
        Happening::ClockContradicted { times } => {
            warn!(event = "clock_contradicted", times, "this clock or a peer's broke its drift bound");
        }
        Happening::ClockSuspect => {
            warn!(event = "clock_suspect", "two peers contradict this clock, so the node gives up its leads");
        }
        Happening::ClockTrusted => info!(event = "clock_trusted", "this clock is trusted again"),
        Happening::Troubled { name, detail } => warn!(event = "trouble", name, detail, "a trouble has begun"),
    }
}
