//! When a process ticks. It moves its phase to where a tick works best.
//!
//! An entry commits within one tick only if a follower ticks well between two of its leader's ticks. And where
//! many nodes share few cores, those that tick together wake late every time, however idle the cores are otherwise.

use crate::{Instant, Span};

/// A tick that is later than this had to queue for a core.
const PUNCTUAL: Span = Span::micros(400);
/// Each tick evens out this share of the difference between the gaps to the nearest two mates.
const EVENS_ONE_IN: i64 = 16;

#[derive(Debug)]
pub(super) struct Rhythm {
    pub next: Instant,
    tick: Span,
}

impl Rhythm {
    pub(super) fn new(now: Instant, tick: Span) -> Self {
        Self { next: now, tick }
    }

    /// How late a tick is, if one is due.
    pub(super) fn begin(&mut self, now: Instant) -> Option<Span> {
        let late = Some(now - self.next).filter(|&late| late >= Span::ZERO)?;
        self.next += self.tick * (late.0 / self.tick.0 + 1);
        // After a stall it keeps its phase, or nodes that were paused together would tick together.
        if late < self.tick / 2 {
            self.next += (late - PUNCTUAL).max(Span::ZERO) / 2;
        }
        Some(late)
    }

    pub(super) fn shorten(&mut self, now: Instant) {
        self.next = self.next.min(now + self.tick * 2 / 5);
    }

    /// Moves away from the nearest mate. The times are when each last sent a tick's packets.
    pub(super) fn stagger(&mut self, own: Instant, mates: impl Iterator<Item = Instant>) {
        let recent = mates.map(|sent| sent - own).filter(|&gap| gap > self.tick * -3);
        let gaps = recent.map(|gap| Span(gap.0.rem_euclid(self.tick.0)));
        let (ahead, behind) = gaps.fold((self.tick, self.tick), |(ahead, behind), gap| {
            (ahead.min(gap), behind.min(self.tick - gap))
        });
        self.next += (ahead - behind) / EVENS_ONE_IN;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Span = Span::millis(10);

    #[test]
    fn three_mates_that_start_together_end_a_third_of_a_tick_apart() {
        let mut rhythms = [0, 50, 100].map(|micros| Rhythm::new(Instant(0) + Span::micros(micros), TICK));
        let mut sent = rhythms.each_ref().map(|rhythm| rhythm.next - TICK);
        for _ in 0..300 {
            let node = (0..3).min_by_key(|&node| rhythms[node].next).unwrap();
            let now = rhythms[node].next;
            rhythms[node].begin(now);
            rhythms[node].stagger(sent[node], [1, 2].into_iter().map(|other| sent[(node + other) % 3]));
            sent[node] = now;
        }
        sent.sort();
        assert!(
            sent.windows(2).all(|pair| (3200..3500).contains(&((pair[1] - pair[0]).0 / 1000))),
            "{sent:?}"
        );
    }

    #[test]
    fn queueing_for_a_core_moves_the_phase_and_a_pause_does_not() {
        let next_after = |late| {
            let mut rhythm = Rhythm::new(Instant(0), TICK);
            rhythm.begin(Instant(0) + late);
            Span(rhythm.next.0 % TICK.0)
        };
        let phases = [Span::micros(100), Span::micros(2400), Span::millis(57)].map(next_after);
        assert_eq!(phases, [Span::ZERO, Span::millis(1), Span::ZERO]);
    }
}
