//! Hard bounds on the offset between the two ends of a link, from ordinary envelopes.
//!
//! An envelope arrives after it left, so its timestamp is a lower bound on its sender's clock from then
//! on, less drift. Each end tells the other its best such bound. Nothing assumes that the two directions
//! are equally fast, and no third clock is involved, so the error does not grow with the cluster.

use crate::{Age, Instant, Span, time::error_ppm};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ClockBound {
    /// At the first (local) time, the peer's clock read at least the second.
    best: Option<(Instant, Instant)>,
}

/// The peer claims that this clock has reached a time that it has not: one of the two is out of bounds.
#[derive(Debug)]
pub(crate) struct Contradiction;

impl ClockBound {
    /// The least that the peer's clock reads now.
    pub(crate) fn theirs_at_least(&self, now: Instant, drift_ppm: u32) -> Option<Instant> {
        let (at, theirs) = self.best?;
        let elapsed = now - at;
        Some(theirs + (elapsed - elapsed.ppm(2 * drift_ppm)))
    }

    /// Takes in an envelope's timestamps, and gives its age if the peer has heard from this end.
    pub(crate) fn observe(
        &mut self,
        now: Instant,
        sent: Instant,
        ours_at_least: Option<Instant>,
        drift_ppm: u32,
    ) -> Result<Option<Age>, Contradiction> {
        if ours_at_least.is_some_and(|ours| ours > now) {
            self.best = Some((now, sent));
            return Err(Contradiction);
        }
        let theirs = self.raise(now, sent, drift_ppm);
        Ok(ours_at_least.map(|ours| Age {
            least: true_span(theirs - sent, drift_ppm).least.max(Span::ZERO),
            most: true_span(now - ours, drift_ppm).most,
        }))
    }

    /// Learns that the peer's clock has reached `reading`, and gives the least that it reads now.
    pub(super) fn raise(&mut self, now: Instant, reading: Instant, drift_ppm: u32) -> Instant {
        self.theirs_at_least(now, drift_ppm).filter(|&theirs| theirs > reading).unwrap_or_else(|| {
            self.best = Some((now, reading));
            reading
        })
    }

    /// The age of the sample that it rests on.
    pub(super) fn unimproved_for(&self, now: Instant) -> Span {
        self.best.map_or(Span::ZERO, |(at, _)| now - at)
    }
}

/// How long a span that one clock measured truly was.
pub(crate) fn true_span(measured: Span, drift_ppm: u32) -> Age {
    let doubt = measured.ppm(error_ppm(drift_ppm));
    Age { least: measured - doubt, most: measured + doubt }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_true_age_is_always_inside_the_bound(
            budget in prop::sample::select(&[100u32, 1_000, 10_000]),
            shares in [-2i64..=2, -2i64..=2],
            offsets in [0i64..1 << 50, 0i64..1 << 50],
            envelopes in prop::collection::vec((0usize..2, 0i64..5_000_000_000, 0i64..40_000_000), 1..200),
        ) {
            let drifts = shares.map(|share| i64::from(budget) * share / 2);
            let clock = |end: usize, time: i64| Instant(offsets[end] + time + (i128::from(time) * i128::from(drifts[end]) / 1_000_000) as i64);
            let mut bounds = [ClockBound::default(); 2];
            let mut time = 0;
            for (from, pause, delay) in envelopes {
                time += pause;
                let sent = clock(from, time);
                let echo = bounds[from].theirs_at_least(sent, budget);
                time += delay;
                let age = bounds[1 - from].observe(clock(1 - from, time), sent, echo, budget).unwrap();
                prop_assert_eq!(age.is_some(), echo.is_some());
                prop_assert!(age.is_none_or(|age| age.least.0 <= delay && delay <= age.most.0), "{age:?} {delay}");
            }
        }
    }

    #[test]
    fn a_day_on_the_slowest_oscillator_is_inside_the_bound() {
        for drift_ppm in [1, 100, 1_000, 10_000] {
            let day = Span::secs(86_400);
            assert!(
                true_span(day - day / 1_000_000 * drift_ppm.into(), drift_ppm).most >= day,
                "{drift_ppm}"
            );
        }
    }

    #[test]
    fn a_clock_that_stood_still_is_caught() {
        let mut bound = ClockBound::default();
        assert!(bound.observe(Instant(1_000), Instant(0), Some(Instant(2_000)), 100).is_err());
    }
}
