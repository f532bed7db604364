//! What one peer's words show of the way to it: whether it has become longer, and whether it passes the queue by.

use crate::{Instant, Lane, Span};

/// A queue's waits differ by more than this, beyond any jitter.
const STEADY_WITHIN: Span = Span::micros(750);
/// A wait is the way's own once it has been steady for so many words, for so long, and for so many times itself.
const STEADY_WORDS: u32 = 6;
const STEADY_FOR: Span = Span::millis(50);
const STEADY_TIMES: i64 = 4;
/// A peer is beside the queue once it has seen none so many times, while others did.
const BESIDE_WORDS: u32 = 8;
/// Beyond these, the numbers have more likely come round again.
const OVERTAKERS_MAX: u16 = 256;
const OVERTAKEN_MAX: Span = Span::millis(100);
const UNQUEUED: Span = Span::millis(1);

#[derive(Debug, Default)]
pub(super) struct Way {
    /// By how much it is longer than at best.
    longer: Span,
    /// The least and most of the latest waits, since when they have been so alike, and their number.
    steady: (Span, Span, Instant, u32),
    unqueued: u32,
    /// For how many more words it counts as having seen a wait.
    has_waited: u32,
    /// By how much the last envelope waited longer than expected.
    pub surprise: Span,
    /// The number, lane and arrival of the last envelope from the peer.
    arrival: Option<(u16, Lane, Instant)>,
}

impl Way {
    /// Takes a wait, and gives the part that may be a queue.
    pub(super) fn queued(&mut self, now: Instant, waited: Span, expected: Span, jitter: Span) -> Span {
        let (least, most, since, words) = self.steady;
        let (least, most) = (least.min(waited), most.max(waited));
        if words == 0 || most - least > STEADY_WITHIN + jitter {
            self.steady = (waited, waited, now, 1);
        } else {
            self.steady = (least, most, since, words.saturating_add(1));
            if words >= STEADY_WORDS && now - since >= STEADY_FOR.max(least * STEADY_TIMES) {
                self.longer = self.longer.max(least - expected);
            }
        }
        self.longer = self.longer.min(waited);
        waited - self.longer
    }

    /// Takes an envelope from the peer, and gives how long before it one had come that left later and was no more urgent.
    pub(super) fn overtaken_by(&mut self, number: u16, lane: Lane, at: Instant) -> Option<Span> {
        let (other, other_lane, other_at) = self.arrival.replace((number, lane, at))?;
        let is_later = (1..OVERTAKERS_MAX).contains(&other.wrapping_sub(number));
        (is_later && other_lane >= lane && other_at < at && at - other_at < OVERTAKEN_MAX)
            .then(|| at - other_at)
    }

    pub(super) fn compare(&mut self, waited: Span, others_queue: bool) {
        self.has_waited = if waited > UNQUEUED { BESIDE_WORDS } else { self.has_waited.saturating_sub(1) };
        self.unqueued =
            if waited > UNQUEUED { 0 } else { (self.unqueued + u32::from(others_queue)).min(BESIDE_WORDS) };
    }

    pub(super) fn has_waited(&self) -> bool {
        self.has_waited > 0
    }

    /// Whether envelopes get there without the narrow link, as they do to a peer on the same host.
    pub(super) fn is_beside(&self) -> bool {
        self.unqueued == BESIDE_WORDS
    }
}
