//! A node that is upgraded again, after it went back to release 0.6.0, has two layouts: its data's, and a newer copy.
//!
//! If the cluster went back with it, the copy may retire the very nodes that have the present data. If it went back
//! alone, its data's layout lacks rules that are in force. So it serves under neither until it has heard the voters of the
//! older one. If most of them went back, they agree on a version that outranks the copy. If half did not, it takes the copy.

use tidegate_proto::{Instant, NodeId};

use super::Registrar;
use crate::{
    Stance, Version, VersionId,
    proposal::{Motion, blocking},
};

impl Registrar {
    pub(super) fn has_gone_back(&self) -> bool {
        self.stored.abandoned.is_some()
    }

    /// Whether this is of the history that the node left.
    pub(super) fn has_left(&self, version: &Version) -> bool {
        let end = self.stored.abandoned.as_ref().map(|it| it.head().end_of_history());
        version.head().is_upgraded() && Some(version.head().number) < end
    }

    pub(super) fn has_set_aside(&self, id: VersionId) -> bool {
        self.stored.abandoned.as_ref().is_some_and(|it| it.id() == id)
    }

    /// Of a version of that history, only the revocations hold at once.
    pub(super) fn set_aside(&mut self, now: Instant, version: Version) {
        self.revoke(now, &version.head().revoked);
        self.stored.abandoned =
            self.stored.abandoned.take().into_iter().chain([version]).max_by_key(Version::id);
    }

    pub(super) fn hear_of_going_back(&mut self, now: Instant, node: NodeId, stance: &Stance) {
        let Some(abandoned) = &self.stored.abandoned else { return };
        let voters = self.voters();
        if !stance.has_gone_back
            && stance.agreed.is_some_and(|id| id.number < abandoned.head().end_of_history())
            && voters.contains(&node)
        {
            self.stayers.insert(node);
        }
        if let Some(version) = self.stored.abandoned.take_if(|_| self.stayers.len() >= blocking(voters.len()))
        {
            self.adopt(now, version);
            self.held_until = self.changes;
        }
    }

    pub(super) fn motion_to_go_back(&self) -> Option<(Version, Motion)> {
        let (agreed, abandoned) = self.stored.agreed.as_ref().zip(self.stored.abandoned.as_ref())?;
        let mut own = self.edit.iter().map(|edit| &edit.version).chain([agreed]);
        let retires_added = own.all(|it| it.head().can_become(abandoned.head()));
        Some((agreed.replacing(abandoned, retires_added), Motion::GoBack))
    }
}
