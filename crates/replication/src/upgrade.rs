//! Disks of releases before 0.5.0, which do not say which history their seats are from.
//!
//! # Why it is safe
//!
//! No such release ran after an entry with a drawn stem was committed. So seats that only it has proven are no news
//! beside seats that have been proven since. If they are newer all the same, a restore has abandoned them.
//!
//! Every log covers the proof that is [made up](Ancestry::made_up) for such a disk. So that proof bears out no
//! [tenure](super::tenure), and it goes along with the seats, so that they never pass for proven by another entry.

use super::{Ancestry, Replica, Seats, SeatsClaim};
use tidegate_base::Position;

impl Ancestry {
    /// Says only that the shard has run.
    pub(super) fn made_up() -> Self {
        Self::up_to(Position { index: 1, ..Position::default() }, &[])
    }

    pub(super) fn is_of_earlier_release(&self) -> bool {
        self.last.index > 0 && self.last.term.stem() == 0
    }
}

/// Whether the first seats are of an earlier release, and the history of the second has gone on without them.
pub(super) fn is_left_behind(
    (seats, proven): (Seats, &Ancestry),
    (others, since): (Seats, &Ancestry),
) -> bool {
    proven.is_of_earlier_release()
        && since.last.term.stem() != 0
        && seats != others
        && seats.version() >= others.version()
}

impl Replica {
    /// The proof to keep with seats whose claim has a made-up one: their entry, if its own log has that.
    pub(super) fn proof_for_earlier(&self, claim: &SeatsClaim) -> Ancestry {
        let logged = self.coming_seats.filter(|(_, seats)| *seats == claim.seats);
        logged.map_or_else(Ancestry::made_up, |(index, _)| self.log.ancestry_of(index))
    }
}
