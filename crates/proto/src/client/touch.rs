//! Whether one shard's stops can reach a gateway.
//!
//! # Why it is safe
//!
//! Only an answer that has come the way of a stop is *proof*: on the safety lane, from a replica in a quorum. Any other
//! replica may not hear of the stops that count. An answer names its question, and proves nothing about any later time.

use crate::{Instant, Span, timeouts::GATEWAY_SILENT_AFTER};

/// With no proof for ten seconds, stops may never come, so the machine is told to go safe. The time runs from the
/// question, so this allows for the way of its answer.
const UNPROVEN_MAX: Span = Span::millis(10_100);

#[derive(Clone, Copy, Debug)]
pub(super) struct Touch {
    /// When it asked the latest question that has had proof, or else when it began to ask.
    proven_at: Instant,
    /// For how long it has asked with no proof, and with no answer at all. Its own pauses are not in these.
    unproven: Span,
    unanswered: Span,
}

impl Touch {
    pub(super) fn new(now: Instant) -> Self {
        Self { proven_at: now, unproven: Span::ZERO, unanswered: Span::ZERO }
    }

    /// The gateway asks to attach, and will wait this long before it asks again.
    pub(super) fn note_request(&mut self, wait: Span) {
        self.unproven += wait;
    }

    /// The gateway asks whether it is heard, and will wait this long before it asks again.
    pub(super) fn note_question(&mut self, wait: Span) {
        self.unproven += wait;
        self.unanswered += wait;
    }

    pub(super) fn note_answer(&mut self, now: Instant, asked: Instant, is_in_quorum: bool) {
        if now - asked < GATEWAY_SILENT_AFTER {
            self.unanswered = Span::ZERO;
            if is_in_quorum {
                (self.proven_at, self.unproven) = (self.proven_at.max(asked), Span::ZERO);
            }
        }
    }

    pub(super) fn unanswered(&self) -> Span {
        self.unanswered
    }

    /// A replica says that it is in a quorum only after a steady second, but a leader can prove it with one commit.
    pub(super) fn wants_proof(&self, now: Instant) -> bool {
        now - self.proven_at >= GATEWAY_SILENT_AFTER
    }

    /// A gateway that wakes from a long pause first gives the shard a few rounds to answer.
    pub(super) fn holds(&self, now: Instant) -> bool {
        now - self.proven_at <= UNPROVEN_MAX || self.unproven < GATEWAY_SILENT_AFTER
    }
}
