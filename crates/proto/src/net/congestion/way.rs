//! What one peer's words show of the way to it: whether it has become longer, whether its waits climb, and whether it
//! passes the queue by.

use super::bottleneck::Place;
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
/// A path is behind a queue if so many of its last eight words have told of a wait.
const QUEUED_WORDS: u32 = 3;
/// A neighbour has met no queue for this long, and other paths have, well after it last did.
const UNQUEUED_FOR: Span = Span::millis(300);
const QUEUED_AFTER: Span = Span::millis(50);
/// Nor has it in more than so many of about its last 256 words. Any peer is lucky for a moment.
const HICCUPS_MAX: f32 = 6.0;
/// Waits climb once they have risen so many times by this much beyond any jitter, and never fallen far.
const CLIMB_STEPS: u8 = 6;
const CLIMB_STEP: Span = Span::millis(1);
const CLIMB_FALL_MAX: Span = Span::millis(3);
/// One burst's envelopes wait ever longer too, so steps must lie this far apart. After a longer pause they begin anew.
const CLIMB_STEPS_APART: std::ops::Range<Span> = Span::millis(5)..Span::millis(300);

#[derive(Debug, Default)]
struct Climb {
    reached: Span,
    steps: u8,
    stepped_at: Instant,
}

#[derive(Debug, Default)]
pub(in crate::net) struct Way {
    /// By how much it is longer than at best.
    longer: Span,
    /// The least and most of the latest waits, since when they have been so alike, and their number.
    steady: (Span, Span, Instant, u32),
    unqueued: u32,
    /// For how many more words it counts as having seen a wait.
    has_waited: u32,
    /// A bit for each of its last words that told of a wait behind others' traffic.
    waits: u8,
    /// When the last envelope left that met any queue.
    waited_at: Instant,
    /// How many of about the last 256 did.
    waited_words: f32,
    /// Its words so far, and when the envelope left that the last told of.
    words: u8,
    told_at: Instant,
    climb: Climb,
    /// The last envelope that was told of, and its wait.
    pub(super) last: Option<(Place, Span)>,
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

    /// Takes the wait of an envelope, and says whether waits have just climbed further.
    pub(super) fn climbs(&mut self, sent_at: Instant, waited: Span, jitter: Span) -> bool {
        let climb = &mut self.climb;
        let apart = sent_at - climb.stepped_at;
        if apart >= CLIMB_STEPS_APART.end
            || waited < climb.reached * 3 / 4 - CLIMB_FALL_MAX - jitter
            || waited <= UNQUEUED
        {
            *climb = Climb { reached: waited.max(Span::ZERO), steps: 0, stepped_at: sent_at };
        } else if apart >= CLIMB_STEPS_APART.start && waited >= climb.reached + CLIMB_STEP + jitter {
            *climb = Climb { reached: waited, steps: climb.steps.saturating_add(1), stepped_at: sent_at };
            return climb.steps >= CLIMB_STEPS;
        }
        false
    }

    /// Takes the wait of an envelope, and the most of that which this process can have caused.
    pub(super) fn note_word(&mut self, sent_at: Instant, waited: Span, own_max: Span) {
        self.waits = self.waits << 1 | u8::from(waited - own_max > UNQUEUED);
        (self.words, self.told_at) = (self.words.saturating_add(1), sent_at);
        self.waited_words -= self.waited_words / 256.0;
        if waited > UNQUEUED {
            (self.waited_at, self.waited_words) = (sent_at, self.waited_words + 1.0);
        }
    }

    pub(super) fn has_long_been_unqueued(&self, now: Instant) -> bool {
        now - self.waited_at >= UNQUEUED_FOR
            && self.waited_words <= HICCUPS_MAX.min(f32::from(self.words) / 16.0)
    }

    /// Whether it has been behind a queue since `other` last waited. `None` if it has said nothing since.
    pub(super) fn is_queued_unlike(&self, other: &Self) -> Option<bool> {
        let is_frequent = self.waits.count_ones() * 8 >= QUEUED_WORDS * u32::from(self.words.min(8));
        let since = other.waited_at + QUEUED_AFTER;
        (self.told_at > since).then_some(self.waited_at > since && is_frequent)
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
    pub(in crate::net) fn is_beside(&self) -> bool {
        self.unqueued == BESIDE_WORDS
    }
}
