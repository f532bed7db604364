//! For drills: notices when the I/O thread did not mean to sleep and was not run.
//!
//! Time that it spent working never counts. Time that it was blocked within a cycle, as in a sync, does.

use std::thread::{self, ThreadId};

use rustix::time::{ClockId, clock_gettime};
use tidegate_proto::{Instant, Span};

use crate::clock::nanoseconds;

/// The thread's processor time is a system call away. An older reading only understates an absence.
const READING_LASTS: Span = Span::millis(5);

#[derive(Default)]
pub(crate) struct Absence {
    /// Whose processor time, when, and how much.
    reading: Option<(ThreadId, Instant, i64)>,
}

impl Absence {
    /// Of the `awake` time up to `now`, in which it did not mean to sleep, how much it surely was not run.
    pub(crate) fn within(&mut self, awake: Span, now: Instant) -> Span {
        if self.reading.is_some_and(|(_, at, _)| now - at < READING_LASTS) {
            return Span::ZERO;
        }
        let (this, used) = (thread::current().id(), nanoseconds(clock_gettime(ClockId::ThreadCPUTime)));
        match self.reading.replace((this, now, used)) {
            Some((thread, _, before)) if thread == this => (awake - Span(used - before)).max(Span::ZERO),
            _ => Span::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::host_now;

    #[test]
    fn time_off_the_processor_counts_and_work_does_not() {
        let (mut absence, long) = (Absence::default(), Span::millis(30));
        absence.within(Span::ZERO, host_now());
        thread::sleep(long.to_duration());
        assert!(absence.within(long, host_now()) > long / 2);

        let used = || nanoseconds(clock_gettime(ClockId::ThreadCPUTime));
        let until = used() + long.0;
        while used() < until {}
        assert_eq!(absence.within(long, host_now()), Span::ZERO);
    }
}
