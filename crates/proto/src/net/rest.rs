//! A node with nothing to do *rests*: it skips its ticks, any packet wakes it, and each of its steps is a tick.
//!
//! # Why it is safe
//!
//! A rest is a short pause, so it can cost only time. It costs none where [each shard](crate::shard::Shard::rests_until)
//! knows when it is next needed. An exchange that no shard knows of keeps both its ends ticking, since any frame does
//! that an idle cluster would not send.

use super::{
    Net,
    frame::{Frame, Note, Pace, Replicate},
};
use crate::{
    Instant, Span,
    replication::Message,
    timeouts::RESTING_HEARTBEAT,
    wire::gateway::{FromGateway, ToGateway},
};

/// Work that comes more often keeps the quicker takeover of a shard that ticks.
const RESTS_AFTER: Span = Span::secs(5);
/// Longer than the wait for any answer that a deadline depends on.
const STIRRED_FOR: Span = Span::millis(500);
/// A node that is kept waiting for this long ticks, since only ticks show whether it is [steady](crate::host::steadiness).
const LATE: Span = Span::millis(10);

#[derive(Debug)]
pub(crate) struct Rest {
    /// A shard that has had no work for this long may rest.
    pub after: Span,
    is_resting: bool,
    stirred_at: Instant,
    /// When it last sent or heard the heartbeat of a resting shard.
    heartbeat_at: Instant,
    /// How many envelopes have come, and since when.
    arrivals: (i64, Instant),
}

impl Rest {
    pub(super) fn new(now: Instant) -> Self {
        Self { after: RESTS_AFTER, is_resting: false, stirred_at: now, heartbeat_at: now, arrivals: (0, now) }
    }

    pub(crate) fn is_resting(&self) -> bool {
        self.is_resting
    }

    /// A heartbeat that is half due follows any other at once. So a zone soon beats together, and each node wakes with
    /// cold caches only once for all of them.
    pub(crate) fn next_heartbeat(&self, sent_at: Instant) -> Instant {
        if self.heartbeat_at - sent_at > RESTING_HEARTBEAT / 2 {
            self.heartbeat_at
        } else {
            sent_at + RESTING_HEARTBEAT
        }
    }

    /// For a frame that is sent or received.
    #[inline]
    pub(crate) fn note_frame(&mut self, now: Instant, frame: &Frame) {
        if matches!(frame, Frame::Replicate(Replicate { note: Note::Log { pace: Pace::Resting, .. }, .. })) {
            self.heartbeat_at = now;
        } else if !is_usual_at_rest(frame) {
            self.stirred_at = now;
        }
    }

    /// Where envelopes come more often than ticks would, ticking wakes it less.
    pub(crate) fn note_envelope(&mut self, now: Instant, unread: Span, tick: Span) {
        if self.is_resting && unread >= LATE {
            self.stirred_at = now;
        }
        let (count, since) = &mut self.arrivals;
        *count += 1;
        if now - *since > STIRRED_FOR {
            self.arrivals = (0, now);
        } else if tick * *count > STIRRED_FOR {
            self.stirred_at = now;
        }
    }
}

impl Frame {
    /// Whether it is a gateway's regular call to a replica or a fallback node, or the answer to one.
    #[inline]
    pub(super) fn is_of_round(&self) -> bool {
        match self {
            Self::FromGateway(said) => {
                matches!(said.word, FromGateway::Here { .. } | FromGateway::StandBy { .. })
            }
            Self::ToGateway(said) => {
                matches!(said.word, ToGateway::Heard { .. } | ToGateway::StandingBy { .. })
            }
            _ => false,
        }
    }
}

/// Whether an idle cluster sends such frames too. One tick does all that they need.
#[inline]
fn is_usual_at_rest(frame: &Frame) -> bool {
    match frame {
        Frame::Replicate(replicate) => matches!(replicate.message, Message::Ack { .. }),
        Frame::TryLanes(_)
        | Frame::Route { .. }
        | Frame::Question(_)
        | Frame::Answer(_)
        | Frame::Ping
        | Frame::Pong => true,
        _ => frame.is_of_round(),
    }
}

impl Net {
    /// Call it before each step.
    pub(crate) fn end_rest(&mut self, now: Instant) {
        if std::mem::take(&mut self.rest.is_resting) {
            self.tick_now(now);
        }
    }

    /// Call it on each tick.
    pub(crate) fn may_rest(&mut self) -> bool {
        if self.load.late() >= LATE {
            self.rest.stirred_at = self.now();
        }
        self.now() - self.rest.stirred_at > STIRRED_FOR && self.is_idle()
    }

    /// Call it at the end of a tick.
    pub(crate) fn rest_until(&mut self, until: Instant) {
        self.next_tick = until.clamp(self.now(), self.now() + RESTING_HEARTBEAT);
        self.rest.is_resting = true;
    }
}
