//! For drills: notices when the I/O thread was ready to run and the system did not run it. Time that it spent
//! working, or blocked on its disk or a lock, never counts.

use std::{cell::RefCell, fs::File, os::unix::fs::FileExt};

use tidegate_proto::{Instant, Span};

/// Reading the kernel's count is a system call, and a cycle that ends this soon cannot have been long.
const READING_LASTS: Span = Span::millis(5);

struct Queueing {
    file: File,
    read_at: Instant,
    total: Span,
}

impl Queueing {
    /// How long this thread has queued for a core since the last call.
    fn since_last(&mut self, now: Instant) -> Option<Span> {
        let mut text = [0; 64];
        let length = self.file.read_at(&mut text, 0).ok()?;
        let total = Span(str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()?);
        self.read_at = now;
        Some(total - std::mem::replace(&mut self.total, total))
    }
}

/// Of a cycle that was `awake` for so long and then woke `overslept` late, how much this thread was not run.
pub(crate) fn absence(awake: Span, overslept: Span, now: Instant) -> Span {
    thread_local!(static QUEUEING: RefCell<Option<Queueing>> = File::open("/proc/thread-self/schedstat")
        .map(|file| Queueing { file, read_at: Instant::LONG_AGO, total: Span::ZERO })
        .ok()
        .into());
    let queued = QUEUEING.with_borrow_mut(|queueing| {
        queueing.as_mut().filter(|queueing| now - queueing.read_at >= READING_LASTS)?.since_last(now)
    });
    queued.unwrap_or_default().min(awake + overslept).max(overslept)
}

#[cfg(test)]
mod tests {
    use std::thread;

    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    use super::*;
    use crate::host_now;

    const LONG: Span = Span::millis(400);

    fn absence_in(cycle: impl FnOnce()) -> Span {
        absence(Span::ZERO, Span::ZERO, host_now());
        let began = host_now();
        cycle();
        absence(host_now() - began, Span::ZERO, host_now())
    }

    #[test]
    fn waking_late_counts_and_being_blocked_does_not() {
        let began = host_now();
        let absent = absence_in(|| thread::sleep(LONG.to_duration()));
        assert!(absent < host_now() - began - LONG / 2, "{absent:?}");
        assert!(absence(Span::ZERO, LONG, host_now()) >= LONG);
    }

    #[test]
    fn queueing_for_a_core_counts() {
        let mut one = CpuSet::new();
        one.set(sched_getcpu());
        sched_setaffinity(None, &one).unwrap();
        let until = host_now() + LONG;
        let spin = || while host_now() < until {};
        let absent = thread::scope(|scope| {
            (0..3).for_each(|_| _ = scope.spawn(spin));
            absence_in(spin)
        });
        assert!(absent > Span::ZERO, "{absent:?}");
    }
}
