//! On a network that loses packets, sends a message twice if a timeout would come too late for it.
//!
//! So is a message whose deadline is too short for any timeout, on any network. If it went by ticks, its echo shares the
//! next tick's packet.
//!
//! A control command to a gateway is always sent twice, unless it is answered first. It may have little of its rule's
//! limit left, the next stop would supersede it, and a radio's round trip is too long to wait for.
//!
//! A stop is sent three times while many stops need a repeat, so that its brake need not wait for a timeout.

use std::{collections::VecDeque, ops::Range};

use super::StreamKey;
use crate::Instant;

/// Each frame takes one from the level and each loss adds this, so it rises above one loss in 256.
const LOSS: u32 = 256;
const LOSSY: u32 = 3 * LOSS;
const LEVEL_MAX: u32 = 8 * LOSS;
/// A stop takes this much from its own level, which so rises above one loss in eight. Slow receipts pass for losses too.
const STOP: u32 = LOSS / 8;

#[derive(Debug, Default)]
pub(super) struct Echoes {
    level: u32,
    stop_level: u32,
    /// Each with whether it is worth a wake-up. The others wait for a tick.
    waiting: VecDeque<(Instant, bool, StreamKey, Range<u64>)>,
}

impl Echoes {
    pub(super) fn note_loss(&mut self) {
        self.level = (self.level + LOSS).min(LEVEL_MAX);
    }

    /// Counts a first transmission, and says whether such frames are being lost.
    pub(super) fn note_frame(&mut self) -> bool {
        self.level = self.level.saturating_sub(1);
        self.level > LOSSY
    }

    pub(super) fn note_lost_stop(&mut self) {
        self.stop_level = (self.stop_level + LOSS).min(LEVEL_MAX);
    }

    /// Likewise for a stop.
    pub(super) fn note_stop(&mut self) -> bool {
        self.stop_level = self.stop_level.saturating_sub(STOP);
        self.stop_level > LOSSY
    }

    pub(super) fn add(&mut self, at: Instant, wakes: bool, stream: StreamKey, range: Range<u64>) {
        let place = self.waiting.iter().rposition(|it| it.0 <= at).map_or(0, |last| last + 1);
        self.waiting.insert(place, (at, wakes, stream, range));
    }

    #[inline]
    pub(super) fn next_wake(&self) -> Instant {
        if self.waiting.is_empty() { Instant::NEVER } else { self.first_wake() }
    }

    #[inline(never)]
    fn first_wake(&self) -> Instant {
        self.waiting.iter().find(|(_, wakes, ..)| *wakes).map_or(Instant::NEVER, |(at, ..)| *at)
    }

    pub(super) fn poll(&mut self, now: Instant) -> Option<(bool, StreamKey, Range<u64>)> {
        self.waiting
            .pop_front_if(|(at, ..)| *at <= now)
            .map(|(_, wakes, stream, range)| (wakes, stream, range))
    }
}
