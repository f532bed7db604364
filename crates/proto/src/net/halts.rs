//! How much less urgent work a log may hold uncommitted, where the network loses datagrams.
//!
//! An envelope is lost with any of its datagrams, and urgent work commits only after all that is ahead of it. So
//! the limit halves whenever a commit halts because both followers have a gap and a repeat is lost too. It grows
//! back once that has stopped. One bad link, one slow follower or packets out of order change nothing.

use crate::{Instant, Span};

const FIRST_BYTES: usize = 64 << 10;
/// Leaves room in one datagram for the urgent work.
const LEAST_BYTES: usize = 512;
/// After this long without a halt it doubles at each step, until it is gone.
const KEPT_FOR: Span = Span::secs(2);
const DOUBLES_EVERY: Span = Span::millis(250);

/// Once no follower has had a gap or needed parity for this long, the losses are over and it is gone at once.
const LOSSES_END_AFTER: Span = Span::millis(350);

#[derive(Debug, Default)]
pub(crate) struct Halts {
    /// The limit after the last halt, and when that was.
    last: Option<(usize, Instant)>,
    gap_at: Instant,
}

impl Halts {
    pub(crate) fn note(&mut self, now: Instant) {
        self.last = Some((self.limit(now).map_or(FIRST_BYTES, |limit| (limit / 2).max(LEAST_BYTES)), now));
        self.gap_at = now;
    }

    pub(crate) fn note_gap(&mut self, now: Instant) {
        self.gap_at = now;
    }

    pub(crate) fn limit(&self, now: Instant) -> Option<usize> {
        let (limit, at) = self.last.filter(|_| now - self.gap_at < LOSSES_END_AFTER)?;
        let doublings = ((now - at - KEPT_FOR + DOUBLES_EVERY).0 / DOUBLES_EVERY.0).clamp(0, 10);
        Some(limit << doublings).filter(|&limit| limit <= FIRST_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn halts_narrow_the_limit_and_are_forgotten() {
        let (mut halts, now) = (Halts::default(), Instant(0));
        assert_eq!(halts.limit(now), None);
        (0..20).for_each(|_| halts.note(now));
        assert_eq!(halts.limit(now + LOSSES_END_AFTER), None);
        halts.note_gap(now + Span::secs(4));
        let limits = [500, 2100, 4000].map(|ms| halts.limit(now + Span::millis(ms)));
        assert_eq!(limits, [Some(LEAST_BYTES), Some(LEAST_BYTES * 2), None]);
    }
}
