//! Lines on standard error that show how far a long command has come.

use std::time::{Duration, Instant};

use crate::{commands::remark, secs};

const EVERY: Duration = secs(1);

pub(super) struct Progress {
    said_at: Instant,
}

impl Progress {
    pub(super) fn new() -> Self {
        Self { said_at: Instant::now() }
    }

    /// Prints the line if one is due.
    pub(super) fn tell(&mut self, line: impl FnOnce() -> String) {
        if self.said_at.elapsed() >= EVERY {
            self.said_at = Instant::now();
            remark(line());
        }
    }
}

pub(super) fn size(bytes: u64) -> String {
    match bytes {
        ..1_000_000 => format!("{:.1} kB", bytes as f64 / 1e3),
        _ => format!("{:.1} MB", bytes as f64 / 1e6),
    }
}
