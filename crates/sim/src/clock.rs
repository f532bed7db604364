//! True time, and the imperfect clocks that processes read instead.

use std::sync::{
    Arc,
    atomic::{AtomicI64, Ordering::Relaxed},
};

use tidegate_proto::{Instant, Span};

use crate::{Hardware, NEVER, Rng, up_to};

/// True time since the world began, for handlers and checkers.
///
/// A job runs in one piece when it starts, and its handlers read the job's own progress here. So
/// readings are exact, but are not made in order.
#[derive(Clone, Debug, Default)]
pub struct TrueClock(Arc<AtomicI64>);

impl TrueClock {
    pub fn now(&self) -> Span {
        Span(self.0.load(Relaxed))
    }

    /// For a program's code that runs in a job, but outside a turn.
    pub fn spend(&self, work: Span) {
        self.set(self.now() + work);
    }

    pub(crate) fn set(&self, time: Span) {
        self.0.store(time.0, Relaxed);
    }
}

const BILLION: i128 = 1_000_000_000;

/// One machine's monotonic clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Oscillator {
    anchor: Span,
    at_anchor: Instant,
    own_ppb: i64,
    fault_ppb: Option<i64>,
}

impl Oscillator {
    pub(crate) fn draw(rng: &mut Rng, hardware: &Hardware, now: Span) -> Self {
        let drift_ppb = i64::from(hardware.drift_ppm) * 1_000;
        // Machines have been up for an hour, so that no offset makes a reading negative.
        let uptime = Span::secs(3600) + up_to(rng, hardware.clock_offset * 2) + now;
        Self {
            anchor: now,
            at_anchor: Instant(uptime.0),
            own_ppb: rng.i64(-drift_ppb..=drift_ppb),
            fault_ppb: None,
        }
    }

    fn rate(&self) -> i128 {
        BILLION + i128::from(self.fault_ppb.unwrap_or(self.own_ppb))
    }

    pub(crate) fn read(&self, time: Span) -> Instant {
        self.at_anchor + Span((i128::from((time - self.anchor).0) * self.rate() / BILLION) as i64)
    }

    /// A true time at which the clock has just reached `reading`.
    pub(crate) fn when(&self, reading: Instant) -> Span {
        let elapsed = i128::from((reading - self.at_anchor).0) * BILLION / self.rate() + 1;
        self.anchor + Span(elapsed.clamp(0, NEVER.0.into()) as i64)
    }

    /// From `now` on it counts from `reading`.
    pub(crate) fn set(&mut self, now: Span, reading: Instant) {
        (self.anchor, self.at_anchor) = (now, reading);
    }

    pub(crate) fn set_drift(&mut self, now: Span, ppm: Option<f64>) {
        self.set(now, self.read(now));
        // A clock that stood still could never wake its process.
        self.fault_ppb = ppm.map(|ppm| ((ppm * 1e3) as i64).max(-999_000_000));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_is_never_woken_before_its_clock_says_so() {
        let mut rng = Rng::with_seed(1);
        for _ in 0..10_000 {
            let clock = Oscillator::draw(&mut rng, &Hardware::default(), Span::ZERO);
            let reading = clock.read(Span::ZERO) + up_to(&mut rng, Span::secs(86_400));
            let late = clock.read(clock.when(reading)) - reading;
            assert!((Span::ZERO..=Span(2)).contains(&late), "{late:?}");
            assert!(clock.when(Instant::NEVER) > Span::secs(1_000_000_000));
        }
    }

    #[test]
    fn a_change_of_drift_changes_the_rate_without_a_jump() {
        let mut clock = Oscillator::draw(&mut Rng::with_seed(2), &Hardware::default(), Span::ZERO);
        let before = clock.read(Span::secs(5));
        clock.set_drift(Span::secs(5), Some(-100.0));
        assert_eq!(clock.read(Span::secs(5)), before);
        assert_eq!(clock.read(Span::secs(6)) - before, Span::micros(999_900));
    }
}
