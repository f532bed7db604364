//! Revocations only grow, so they need no vote: a node that has one from a key file or a command passes it on.

use std::collections::BTreeSet;

use tidegate_link::Digest;
use tidegate_proto::Instant;

use super::Registrar;

impl Registrar {
    /// The names of all keys that the node must refuse.
    pub fn revoked(&self) -> impl Iterator<Item = &String> {
        self.stored.all_revoked()
    }

    /// Shuts these keys out here, and soon on every node that this one can reach.
    pub fn revoke(&mut self, now: Instant, names: &BTreeSet<String>) {
        let known = BTreeSet::from_iter(self.revoked().cloned());
        if !names.is_subset(&known) {
            self.stored.revoked.extend(names - &known);
            (self.changes, self.is_uninstalled) = (self.changes + 1, true);
            self.tell_neighbours(now);
        }
    }

    /// Of the names that the agreed version lacks.
    pub(super) fn digest_of_revoked(&self) -> u64 {
        if self.stored.revoked.is_empty() { 0 } else { Digest::of(&self.stored.revoked).brief() }
    }
}
