//! How long after a stop has reached a follower its leader's entry usually does.
//!
//! A takeover ends the old leader's attempt, so one that starts while the entry is merely on its way makes the stop
//! later. The wait includes the leader's queue for a core and for its network, which no round trip shows.

use crate::{Instant, Span};

/// Old congestion must not slow the first stop after a quiet spell.
const FADES_IN: Span = Span::secs(10);

#[derive(Debug)]
pub(super) struct Pickup {
    mean: Span,
    deviation: Span,
    observed_at: Instant,
}

impl Pickup {
    pub(super) fn new(now: Instant) -> Self {
        Self { mean: Span::ZERO, deviation: Span::ZERO, observed_at: now }
    }

    pub(super) fn observe(&mut self, now: Instant, took: Span) {
        let (mean, deviation) = (self.faded(now, self.mean), self.faded(now, self.deviation));
        let off = (took - mean).max(mean - took);
        (self.mean, self.deviation) = (mean + (took - mean) / 8, deviation + (off - deviation) / 16);
        self.observed_at = now;
    }

    /// Few entries take longer.
    pub(super) fn longest(&self, now: Instant) -> Span {
        self.faded(now, self.mean + self.deviation * 6)
    }

    fn faded(&self, now: Instant, span: Span) -> Span {
        span * (FADES_IN.0 / 1_000_000) / ((FADES_IN + (now - self.observed_at)).0 / 1_000_000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(millis: impl IntoIterator<Item = i64>) -> Pickup {
        let mut pickup = Pickup::new(Instant(0));
        millis.into_iter().for_each(|took| pickup.observe(Instant(0), Span::millis(took)));
        pickup
    }

    #[test]
    fn uneven_waits_lengthen_it_and_time_takes_that_back() {
        assert!(after([1; 100]).longest(Instant(0)) < Span::millis(2));
        let uneven = after([1, 2, 2, 3, 6].repeat(20));
        assert!(uneven.longest(Instant(0)) > Span::millis(9));
        assert!(uneven.longest(Instant(0) + Span::secs(60)) < Span::millis(2));
    }
}
