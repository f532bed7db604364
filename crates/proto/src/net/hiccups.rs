//! How much longer than at best the slower safety envelopes have taken of late.
//!
//! Where packets often queue, a silent leader is far more likely to be slow than dead. A takeover or a repeat then
//! only adds packets to the queue that caused it, so both wait longer.

use crate::{Instant, Span};

/// One stall must not count for much, however long it is and however many envelopes it holds up.
const RISE_MAX: Span = Span::millis(1);
const RISES_EVERY: Span = Span::millis(3);
/// Together these settle where about one envelope in fifty is slower.
const RISES_BY_ONE_IN: i64 = 4;
const FALLS_BY_ONE_IN: i64 = 512;
/// It also fades with time, or old congestion would slow the first stop after a quiet spell.
const FADES_IN: Span = Span::secs(10);

#[derive(Debug, Default)]
pub(super) struct Hiccups {
    usual: Span,
    /// How far it has risen, and since when.
    risen: Span,
    since: Option<Instant>,
}

impl Hiccups {
    pub(super) fn observe(&mut self, now: Instant, queued: Span) {
        if self.since.is_none_or(|at| now - at > RISES_EVERY) {
            (self.since, self.risen) = (Some(now), Span::ZERO);
        }
        let rise = ((queued - self.usual) / RISES_BY_ONE_IN).clamp(Span::ZERO, RISE_MAX - self.risen);
        self.risen += rise;
        self.usual += rise - self.usual / FALLS_BY_ONE_IN;
    }

    /// Call it on each tick, with the time since the last.
    pub(super) fn fade(&mut self, elapsed: Span) {
        self.usual = self.usual * (FADES_IN.0 / 1_000) / ((FADES_IN + elapsed).0 / 1_000);
    }

    /// What they may add to the three hops of a stop.
    pub(super) fn allowance(&self) -> Span {
        self.usual * 3
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Envelopes come in tens, and every so many tens are held up.
    fn allowance_after(every: i64, delay: Span) -> Span {
        let mut hiccups = Hiccups::default();
        for burst in (0..1000).flat_map(|burst| [burst; 10]) {
            let queued = if burst % every == 0 { delay } else { Span::ZERO };
            hiccups.observe(Instant(0) + Span::millis(100) * burst, queued);
            hiccups.fade(Span::millis(10));
        }
        hiccups.allowance()
    }

    #[test]
    fn frequent_delays_count_and_a_rare_stall_hardly_does() {
        assert!(allowance_after(10, Span::millis(4)) > Span::millis(8));
        assert!(allowance_after(100, Span::secs(1)) < Span::millis(1));
    }
}
