//! The seats under which a replica last held its log. They say whose silence a [startup check](super::startup_check)
//! cannot excuse.
//!
//! # Why it is safe
//!
//! A shard must not start while the only witness to a later commit is silent. A commit is on two members' disks. If one
//! of those is the bad one, the third member's is intact, and may show nothing of that history: it was out, or died
//! after its vote. Its log then ends where both histories agree, and it believes whichever seats it is told first.
//!
//! But no other seat changes without that member's log, so the witness is seated in its *tenure*. Hearsay does not
//! change a tenure, and it ends only when a leader says that all members have caught up. So a shard starts only once it
//! has heard every node that is seated in the tenure of any node that it has heard. In every other case there are two
//! witnesses, and one node may stay silent.

use super::{Ancestry, Replica, Unsynced};

impl Replica {
    /// Whether it has a seat, and its own log bears that out.
    pub(super) fn holds_seat(&self) -> bool {
        let is_sound = !self.kept.blank && !self.history.outdated;
        let is_proven = self.history.proven != Ancestry::made_up() || self.tenure == Some(self.seats);
        self.is_seated() && is_sound && is_proven && self.log.ancestry().covers(&self.history.proven)
    }

    /// True if that changed it.
    pub(super) fn renew_tenure(&mut self) -> bool {
        self.holds_seat() && self.tenure.replace(self.seats) != Some(self.seats)
    }

    pub(super) fn end_tenure(&mut self) {
        if self.tenure.take().is_some() {
            self.write_meta(Unsynced::Index(0), self.term.epoch());
        }
    }
}
