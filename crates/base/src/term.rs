//! The number of a leadership. From its highest bits down, it holds an epoch, a stem, a count and its leader's rank.
//! `tidegate_replication` says what each is for.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

/// Numbers a shard's leaderships. Compared as an integer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term(pub u64);

impl Term {
    const EPOCH_SHIFT: u32 = 40;

    pub fn epoch(self) -> u64 {
        self.0 >> Self::EPOCH_SHIFT
    }

    pub fn of_epoch(epoch: u64) -> Self {
        Self(epoch << Self::EPOCH_SHIFT)
    }

    pub fn rank(self) -> usize {
        (self.0 & 3) as usize
    }

    /// The next term that belongs to this rank.
    pub fn next_for(self, rank: usize) -> Self {
        Self((self.0 | 3) + 1 + rank as u64)
    }

    const STEM_SHIFT: u32 = 14;
    /// The first stems of each epoch are never drawn. Releases before 0.5.0 counted their terms there.
    const UNDRAWN: u64 = 1 << 12;
    const DRAWS: u64 = 1 << 25;

    /// Zero if it was not drawn.
    pub fn stem(self) -> u64 {
        let is_drawn = (self.0 - Self::of_epoch(self.epoch()).0) >> Self::STEM_SHIFT >= Self::UNDRAWN;
        if is_drawn { self.0 >> Self::STEM_SHIFT } else { 0 }
    }

    /// The start of a higher stem, which is odd for a takeover. The same runs draw the same one again.
    pub fn draw_stem(self, runs: [Option<u64>; 3], is_takeover: bool) -> Self {
        let step = Self::UNDRAWN + FxBuildHasher.hash_one((runs, self)) % Self::DRAWS;
        let stem = ((self.0 >> Self::STEM_SHIFT) + step) & !1 | u64::from(is_takeover);
        let drawn = Self(stem << Self::STEM_SHIFT);
        if drawn.stem() == 0 { drawn.draw_stem(runs, is_takeover) } else { drawn }
    }
}
