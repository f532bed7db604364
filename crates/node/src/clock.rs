//! The one clock that a node or client reads.

use std::sync::{
    Arc,
    atomic::{AtomicI64, Ordering},
};

use rustix::time::{ClockId, Timespec, clock_gettime};
use tidegate_proto::{Clock, Instant, Span};

use crate::FaultHooks;

/// A longer gap between two readings of a spinning thread means that it had lost the CPU.
const SPIN_GAP_MAX: Span = Span::micros(20);

/// Freezing and thawing a machine's programs takes far longer, and the raw clock counts that.
const SUSPEND_GAP_MIN: Span = Span::micros(100);

/// The host's raw monotonic clock, which neither time daemons nor injected faults touch, plus the time
/// that the machine has been suspended. Without that, a command would outlive its expiry by a whole sleep.
pub fn host_now() -> Instant {
    static SLEEP: Sleep = Sleep::new();
    SLEEP.now(|clock| nanoseconds(clock_gettime(clock)))
}

/// How long the machine has been suspended, and the raw time from which to look again.
struct Sleep {
    slept: AtomicI64,
    look_at: AtomicI64,
}

impl Sleep {
    const fn new() -> Self {
        Self { slept: AtomicI64::new(0), look_at: AtomicI64::new(i64::MIN) }
    }

    fn now(&self, read: impl Fn(ClockId) -> i64) -> Instant {
        let raw = read(ClockId::MonotonicRaw);
        if raw >= self.look_at.load(Ordering::Acquire) {
            // The two differ only by sleep. Read in this order, they never overstate it.
            self.slept.fetch_max(read(ClockId::Boottime) - read(ClockId::Monotonic), Ordering::Relaxed);
            self.look_at.store(raw + SUSPEND_GAP_MIN.0, Ordering::Release);
        }
        Instant(raw + self.slept.load(Ordering::Relaxed))
    }
}

pub(crate) fn nanoseconds(time: Timespec) -> i64 {
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

pub(crate) fn timespec(span: Span) -> Timespec {
    Timespec { tv_sec: span.0 / 1_000_000_000, tv_nsec: span.0 % 1_000_000_000 }
}

#[derive(Clone)]
pub(crate) struct LocalClock(pub(crate) Option<Arc<dyn FaultHooks>>);

impl LocalClock {
    /// One reading, on the host's clock and on this one.
    pub(crate) fn host_and_now(&self) -> (Instant, Instant) {
        self.0.as_ref().map_or_else(|| [host_now(); 2].into(), |faults| faults.host_and_now())
    }
}

impl Clock for LocalClock {
    fn now(&self) -> Instant {
        self.host_and_now().1
    }

    fn spend(&self, work: Span) {
        let mut left = self.0.as_ref().map_or(work, |faults| faults.slowed(work));
        if left <= Span::ZERO {
            return;
        }
        let mut last = host_now();
        while left > Span::ZERO {
            let now = host_now();
            left = left - (now - last).min(SPIN_GAP_MAX);
            last = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_suspend_counts_as_time_and_a_time_daemon_does_not() {
        let sleep = Sleep::new();
        let now = |raw: i64, slewed: i64, slept: i64| {
            sleep.now(|clock| match clock {
                ClockId::MonotonicRaw => Span::secs(raw).0,
                ClockId::Monotonic => Span::secs(raw + slewed).0,
                _ => Span::secs(raw + slewed + slept).0,
            })
        };
        let readings = [now(10, 0, 0), now(20, 3, 0), now(21, 3, 600)];
        assert_eq!(readings, [10, 20, 621].map(|secs| Instant(Span::secs(secs).0)));
    }

    #[test]
    fn a_slowed_handler_spends_a_multiple_of_its_work() {
        let began = host_now();
        LocalClock(Some(Arc::new(crate::hooks::slow::Slow::default()))).spend(Span::millis(2));
        assert!(host_now() - began >= Span::millis(20));
    }
}
