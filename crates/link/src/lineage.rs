//! Which layouts may talk to each other.
//!
//! A running cluster only adds to its actors, so a peer that is ahead or behind numbers what it knows as this end does.
//! But a restore, an accepted loss or a full stop can take an addition back, and its numbers are then used again. A client
//! that has followed it would send to other actors than it means, and call a stop of half a set a success.

use serde::{Deserialize, Serialize};

use crate::Digest;

/// The clusters from which a process's own has grown.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Lineage {
    /// Oldest first, and then its own. Empty if it has not grown.
    pub clusters: Vec<Digest>,
    /// Of its version of the layout. A later version has a greater one.
    pub rank: (u64, u32),
}

/// The cluster that a client has grown to.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Latest {
    cluster: Digest,
    rank: (u64, u32),
}

impl Lineage {
    pub(crate) fn latest(&self) -> Option<Latest> {
        Some(Latest { cluster: *self.clusters.last()?, rank: self.rank })
    }

    /// `first` is the cluster that this process started with.
    pub(crate) fn has(&self, first: Digest, cluster: Digest) -> bool {
        cluster == first || self.clusters.contains(&cluster)
    }

    /// Whether this node lacks a client's additions, and not because it is behind.
    pub(crate) fn has_lost(&self, first: Digest, theirs: Latest) -> bool {
        !self.has(first, theirs.cluster) && theirs.rank <= self.rank
    }
}
