//! What a turn takes of a worker, of the node's own thread and of the log, and how far that has lately been out.

use super::{
    costs::Cost,
    shares::{Pad, WHOLE, faded},
};
use crate::Span;

/// What the node's own thread spends on a turn, while the worker waits for its next batch.
const THREAD_PER_TURN: Span = Span::micros(2);
/// A batch of a millisecond is handed over twice, and then its small states are saved.
pub(super) const STRETCH_MIN: Pad = Pad(WHOLE * 9 / 8);
/// Half of that allowance is for chance, so it grows once the other half is used up.
const OVERRUN_USUAL: Pad = Pad(WHOLE * 17 / 16);
/// This much work is taken to have gone to plan, so that one batch says little.
const ASSUMED: Span = Span::millis(10);
/// A batch that is later than this has met a stall, which says little of what is to come.
const STALL: Span = Span::millis(4);

/// How long the log takes over a kibibyte.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::leader) struct LogSpeed {
    /// While other turns go on.
    pub streamed: Span,
    /// For a turn of over `unit_bytes`, which keeps its actor until its last piece is logged.
    pub in_pieces: Span,
    pub unit_bytes: u32,
}

#[derive(Debug)]
pub(super) struct Speed {
    /// They share the node's own thread and the log equally.
    workers: i64,
    pub log: LogSpeed,
    /// Of recent batches that had more work waiting behind them: what they were to take, their handlers' part of that,
    /// and the time until the next began.
    planned: Span,
    handlers: Span,
    took: Span,
    stretch: Pad,
    /// It has observed a batch since it last faded.
    has_news: bool,
}

impl Speed {
    pub(super) fn new(workers: usize) -> Self {
        let (log, planned, handlers, took) = Default::default();
        Self { workers: workers as i64, log, planned, handlers, took, stretch: STRETCH_MIN, has_news: false }
    }

    /// For how long a turn keeps its worker from the next.
    #[inline(always)]
    pub(super) fn takes(&self, cost: Cost) -> Span {
        if cost.bytes > self.log.unit_bytes {
            return cost.time + cost.saving + self.in_pieces(cost);
        }
        (cost.time + Span(THREAD_PER_TURN.0 * self.workers)).max(self.share(self.log.streamed, cost))
            + cost.saving
    }

    /// The part of that which comes after its handler has ended, if it is logged in pieces.
    pub(super) fn in_pieces(&self, cost: Cost) -> Span {
        if cost.bytes > self.log.unit_bytes { self.share(self.log.in_pieces, cost) } else { Span::ZERO }
    }

    #[inline(always)]
    fn share(&self, per_kib: Span, cost: Cost) -> Span {
        per_kib * (self.workers * i64::from(cost.bytes)) / 1024
    }

    pub(super) fn stretch(&self) -> Pad {
        self.stretch
    }

    /// Whether the workers are so far behind their plan that accepted work may be lost anyway.
    pub(super) fn is_failing(&self) -> bool {
        (self.took + ASSUMED) * 3 > (self.planned + ASSUMED) * 4
    }

    pub(super) fn observe(&mut self, planned: Span, handlers: Span, took: Span) {
        self.has_news = true;
        self.planned += planned;
        self.handlers += handlers.min(planned);
        self.took += took.min(planned * 2 + STALL);
    }

    pub(super) fn has_news(&self) -> bool {
        self.has_news
    }

    pub(super) fn fade(&mut self, elapsed: Span) {
        self.has_news = false;
        // Handlers keep to their budgets. All other time counts three times, since it varies widely with what else the
        // node's own thread has to do, and a pace that has begun to fall may go on falling.
        let other = (self.took - OVERRUN_USUAL.of(self.handlers)).max(Span::ZERO);
        let allowed = STRETCH_MIN.of(self.handlers + ASSUMED) + other * 3;
        self.stretch = Pad((allowed.0 * WHOLE / (self.planned + ASSUMED).0).max(STRETCH_MIN.0));
        for sum in [&mut self.planned, &mut self.handlers, &mut self.took] {
            *sum = faded(*sum, elapsed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a batch that was planned at 1 ms for each of these times.
    fn after(took_ms: impl IntoIterator<Item = i64>) -> Speed {
        let mut speed = Speed::new(1);
        for took in took_ms.into_iter().map(Span::millis) {
            speed.observe(Span::millis(1), Span::millis(1), took);
            speed.fade(took.min(STALL));
        }
        speed
    }

    #[test]
    fn it_learns_how_far_batches_fall_behind_their_plan_and_forgets_it() {
        assert_eq!(after([1; 20]).stretch(), STRETCH_MIN);
        let mut speed = after([4; 60]);
        assert!(speed.stretch().0 > WHOLE * 4);
        (0..400).for_each(|_| speed.fade(Span::millis(10)));
        assert_eq!(speed.stretch(), STRETCH_MIN);
    }

    #[test]
    fn tiny_turns_that_only_just_keep_to_their_plan_are_given_much_more() {
        let mut speed = Speed::new(1);
        for _ in 0..200 {
            speed.observe(Span::millis(1), Span::micros(250), Span::millis(1));
            speed.fade(Span::millis(1));
        }
        assert!(speed.stretch().0 > WHOLE * 2 && !speed.is_failing());
    }

    #[test]
    fn one_stall_teaches_it_little() {
        assert!(!after([1, 1, 1, 1, 1, 5_000]).is_failing());
    }
}
