//! Which history a log is from.
//!
//! A restore, or a loss that an operator accepts, takes a shard back, and it goes on differently from there. Disks
//! and processes of the abandoned history can turn up at any later time.
//!
//! # Why it is safe
//!
//! *Equal positions mean equal entries.* A shard goes back only through restarts, and so through an election of all
//! members. That draws a random *stem*, the middle bits of a term, from the runs that take part. Takeovers count
//! up within a stem. A candidate whose term has another stem than its log draws one too, since that term may have
//! come from elsewhere. So no term has a leader in two histories, unless two draws of 24 bits agree.
//!
//! *A log knows what it descends from.* It keeps the last position of each stem that it has left behind. It *covers*
//! a position of such a stem that is no greater, since the election that ended the stem weighed a log as good. If a
//! takeover ended the stem, it covers all of it, since the shard did not go back there. Two logs *agree* if one covers the other's end, and only then does the greater position make the better log.
//!
//! What is committed in one history always agrees. So [seats](super::claims) that do not are from another one. Whole
//! logs can also disagree by entries that never counted, so an [election](super::forks) is careful either way.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::{Position, Term};

/// A log that is more stems behind than this counts as one of another history.
pub(super) const ENDS_MAX: usize = 128;

impl Term {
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
    pub(super) fn draw_stem(self, runs: [Option<u64>; 3], is_takeover: bool) -> Self {
        let step = Self::UNDRAWN + FxBuildHasher.hash_one((runs, self)) % Self::DRAWS;
        let stem = ((self.0 >> Self::STEM_SHIFT) + step) & !1 | u64::from(is_takeover);
        let drawn = Self(stem << Self::STEM_SHIFT);
        if drawn.stem() == 0 { drawn.draw_stem(runs, is_takeover) } else { drawn }
    }
}

/// How a log came to its last position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ancestry {
    /// The last position of each earlier stem, oldest first.
    pub(super) ends: Vec<Position>,
    pub(super) last: Position,
}

impl Ancestry {
    /// Of a log that ends at `last`. `ends` may go further.
    pub(super) fn up_to(last: Position, ends: &[Position]) -> Self {
        let is_earlier = |end: &&Position| end.index < last.index && end.term.stem() < last.term.stem();
        Self { ends: ends.iter().filter(is_earlier).copied().collect(), last }
    }

    pub(super) fn covers(&self, other: &Self) -> bool {
        let ends = || self.ends.iter().chain([&self.last]);
        let was_taken_over = ends().skip(1).map(|next| next.term.stem() & 1 == 1).chain([false]);
        let reaches = |(end, was_taken_over): (&Position, bool)| {
            end.term.stem() == other.last.term.stem() && (other.last <= *end || was_taken_over)
        };
        other.last.index == 0 || ends().zip(was_taken_over).any(reaches)
    }

    /// Whether the log has entries from the election that drew this stem.
    pub(super) fn has_stem(&self, stem: u64) -> bool {
        self.ends.iter().chain([&self.last]).any(|end| end.term.stem() == stem)
    }

    pub(super) fn has_stem_of(&self, other: &Self) -> bool {
        let is_same = |end: &Position| end.term.stem() == other.last.term.stem();
        other.last.index == 0 || is_same(&self.last) || self.ends.iter().any(is_same)
    }

    pub(super) fn agrees_with(&self, other: &Self) -> bool {
        self.covers(other) || other.covers(self)
    }
}
