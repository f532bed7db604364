//! How fast a receiver takes a client's messages while they queue for the stream's window.
//!
//! A flood at ten times that pace fills a whole deadline in a tenth of it. So the sender must know at once how long a
//! new message would wait, and cannot go by the age of the first that waits.

use crate::{Instant, Span};

/// A longer time between receipts is a stall, and counts for only this much.
const PAUSE_MAX: Span = Span::millis(50);
/// Older receipts count for half once they cover this long.
const MEMORY: Span = Span::millis(400);
/// A pace is forgotten once nothing has queued for this long.
const LASTS: Span = Span::secs(1);
/// The first receipts may be for what had left before the queue formed.
const KNOWN_AFTER: Span = Span::millis(30);

#[derive(Debug, Default)]
pub(super) struct Pace {
    /// How many messages were taken, and in what time.
    taken: u64,
    during: Span,
    noted_at: Instant,
}

impl Pace {
    /// A receipt has said that `taken` more were not refused. Messages have queued `since` then.
    pub(super) fn note(&mut self, now: Instant, since: Instant, taken: u64) {
        if self.is_stale(now) {
            *self = Self { noted_at: since, ..Self::default() };
        } else if self.during > MEMORY {
            (self.taken, self.during) = (self.taken / 2, self.during / 2);
        }
        self.during += (now - self.noted_at.max(since)).min(PAUSE_MAX);
        (self.taken, self.noted_at) = (self.taken + taken, now);
    }

    pub(super) fn is_stale(&self, now: Instant) -> bool {
        now - self.noted_at > LASTS
    }

    /// How long so many messages would take, if that is known.
    pub(super) fn time_for(&self, count: u64) -> Option<Span> {
        let each = self.during.0 / self.taken.max(1) as i64;
        (self.during >= KNOWN_AFTER).then(|| Span(each.saturating_mul(count as i64)))
    }
}
