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
//! takeover ended the stem, it covers all of it, since the shard did not go back there. A pair's election counts as a
//! takeover if its survivor has the best log, since the survivor was in every quorum. Two logs *agree* if one covers the
//! other's end, and only then does the greater position make the better log.
//!
//! What is committed in one history always agrees. So [seats](super::claims) that do not are from another one. Whole
//! logs can also disagree by entries that never counted, so an [election](super::forks) is careful either way.

use serde::{Deserialize, Serialize};

use tidegate_base::Position;

/// A log that is more stems behind than this counts as one of another history.
pub(super) const ENDS_MAX: usize = 128;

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
