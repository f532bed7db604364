//! When a node that was deposed may lead the shard again.
//!
//! It always rests first, for longer each time. After that a node that [keeps stalling](crate::net::stalls) tells its
//! leader how often, and gets the shard back only if the leader's own stalls are about as frequent. It would soon lose
//! the shard again, and each change of leader costs groups their bookings and messages a few ticks. Where all hosts
//! stall alike, one that has lost the shard twice must even be the calmer, for a time that grows.

use crate::{Instant, Span, net::stalls::Stalls};

/// A node that was deposed waits this long before it leads again, and twice as long each further time.
const REST: Span = Span::millis(500);
const REST_MAX: Span = Span::secs(16);
/// However rare its stalls were, they are over after this long for each loss of the shard.
const CALM_FOR: Span = Span::secs(5);
pub(in crate::shard) const CALM_FOR_MAX: Span = Span::secs(60);
/// Two nodes' stalls are about as frequent within this factor.
const ALIKE: i64 = 2;
/// Each further loss of the shard adds this to the time in which it must be the calmer.
const DOUBTED_FOR: Span = Span::secs(30);
/// Losses are counted until there has been none for this long.
const REMEMBERED_FOR: Span = Span::secs(300);

#[derive(Debug)]
pub(super) struct Homecoming {
    rest: Span,
    rested_at: Instant,
    /// How often it has lately been deposed, and when it last was.
    losses: i64,
    lost_at: Instant,
}

impl Homecoming {
    pub(super) fn new(now: Instant) -> Self {
        Self { rest: Span::ZERO, rested_at: now, losses: 0, lost_at: Instant::LONG_AGO }
    }

    pub(super) fn note_deposed(&mut self, now: Instant) {
        let is_first = now - self.rested_at > self.rest * 2 + REST * 4;
        self.rest = if is_first { REST } else { (self.rest * 2).clamp(REST, REST_MAX) };
        self.rested_at = now + self.rest;
        self.losses = if now - self.lost_at > REMEMBERED_FOR { 1 } else { self.losses + 1 };
        self.lost_at = now;
    }

    /// An operator wants the shard here, however this node stalls.
    pub(super) fn forgive(&mut self) {
        self.losses = 0;
    }

    pub(super) fn is_rested(&self, now: Instant) -> bool {
        self.rested_at <= now
    }

    /// If this node keeps stalling: a leader whose stalls are further apart than this should stay.
    pub(super) fn yields_to(&self, now: Instant, stalls: &Stalls) -> Option<Span> {
        let every =
            stalls.every(now, (CALM_FOR * self.losses).min(CALM_FOR_MAX)).filter(|_| self.losses > 0)?;
        let doubted_for = (DOUBTED_FOR * (self.losses - 1)).min(REMEMBERED_FOR);
        Some(if now - self.lost_at < doubted_for { every / ALIKE } else { every * ALIKE })
    }
}
