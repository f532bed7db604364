//! The true time of a client's clock readings.

use tidegate::proto::Instant;
use tidegate_check::{MILLISECOND, Nanos};

/// Encloses the true time of a session's clock reading.
///
/// The true clock is read just after it, but a pause can fall between the two. So the lower bound is
/// the last poll's true reading, or the last lower bound moved on by the client's own clock.
pub(crate) struct Bracket {
    /// The share of the client's time that has surely passed in truth.
    sure_share: f64,
    reading: Option<Instant>,
    earliest: Nanos,
    latest: Nanos,
    next_tightening: Nanos,
}

impl Bracket {
    const WIDEST: Nanos = MILLISECOND / 10;
    const TIGHTEN_EVERY: Nanos = 50 * MILLISECOND;

    pub(crate) fn new(now: Nanos, drift_ppm: f64) -> Self {
        let sure_share = 1.0 - (drift_ppm + 1.0) / 1e6;
        Self { sure_share, reading: None, earliest: now, latest: now, next_tightening: now }
    }

    /// Returns the earliest true time of `reading`.
    pub(crate) fn update(&mut self, reading: Instant, now: Nanos) -> Nanos {
        let passed = self.reading.replace(reading).map_or(0, |last| (reading - last).0);
        self.earliest = self.latest.max(self.earliest + (passed as f64 * self.sure_share) as Nanos).min(now);
        self.latest = now;
        self.earliest
    }

    /// Two polls in quick succession narrow it.
    pub(crate) fn wants_a_second_reading(&mut self) -> bool {
        let wants = self.latest - self.earliest > Self::WIDEST && self.latest >= self.next_tightening;
        if wants {
            self.next_tightening = self.latest + Self::TIGHTEN_EVERY;
        }
        wants
    }
}
