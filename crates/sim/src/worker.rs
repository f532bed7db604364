//! The clock of a worker thread: handlers move it, and a pause can fall between any two of their steps.

use std::{
    cell::Cell,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use tidegate_proto::{Clock, Instant, Span};

use crate::{TrueClock, clock::Oscillator};

/// Even a handler that does nothing takes time, so no two turns of a job share an instant.
const CLOCK_READ: Span = Span(100);

/// A pause that waits for a node's workers to take some more steps: clock reads, or pieces of work.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Trap {
    pub(crate) steps: u32,
    pub(crate) lasts: Span,
}

/// Lets a handler crash its job, as by a fault or a call of `exit`. Its clones are one switch.
#[derive(Clone, Default)]
pub struct CrashSwitch {
    /// What the job that is running has noted of its turn.
    pub(crate) turn: Arc<AtomicU64>,
    culprit: Arc<Mutex<Option<u64>>>,
}

impl CrashSwitch {
    /// Call it in a handler. When the job ends, its node is told that this turn has crashed, in place of its result.
    pub fn crash(&self) {
        self.culprit.lock().expect("no holder panics").get_or_insert(self.turn.load(Relaxed));
    }

    pub(crate) fn take_culprit(&self) -> Option<u64> {
        self.culprit.lock().expect("no holder panics").take()
    }
}

pub(crate) struct WorkerClock<'a> {
    pub(crate) true_clock: &'a TrueClock,
    pub(crate) oscillator: Oscillator,
    pub(crate) slowdown: f64,
    pub(crate) trap: Cell<Option<Trap>>,
    /// When the trap's pause began and ended.
    pub(crate) sprung: Cell<Option<(Span, Span)>>,
}

impl WorkerClock<'_> {
    fn step(&self, takes: Span) {
        let mut time = self.true_clock.now();
        match self.trap.take() {
            Some(Trap { steps: 0, lasts }) => {
                self.sprung.set(Some((time, time + lasts)));
                time += lasts;
            }
            trap => self.trap.set(trap.map(|trap| Trap { steps: trap.steps - 1, ..trap })),
        }
        self.true_clock.set(time + takes);
    }
}

impl Clock for WorkerClock<'_> {
    fn now(&self) -> Instant {
        let reading = self.oscillator.read(self.true_clock.now());
        self.step(CLOCK_READ);
        reading
    }

    fn spend(&self, work: Span) {
        self.step(Span((work.0 as f64 * self.slowdown) as i64));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hardware, Rng};

    #[test]
    fn a_pause_falls_after_the_clock_was_read() {
        let true_clock = TrueClock::default();
        let oscillator = Oscillator::draw(&mut Rng::with_seed(1), &Hardware::default(), Span::ZERO);
        let trap = Cell::new(Some(Trap { steps: 1, lasts: Span::secs(1) }));
        let clock =
            WorkerClock { true_clock: &true_clock, oscillator, slowdown: 3.0, trap, sprung: Cell::new(None) };
        clock.spend(Span::millis(1));
        assert_eq!(clock.now(), oscillator.read(Span::millis(3)));
        assert_eq!(true_clock.now(), Span::millis(1_003) + CLOCK_READ);
        assert_eq!(clock.sprung.get(), Some((Span::millis(3), Span::millis(1_003))));
    }
}
