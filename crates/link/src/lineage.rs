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

/// The way by which a client has grown to its cluster. The cluster alone would not do: a move back gives an earlier one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Latest {
    way: Digest,
    rank: (u64, u32),
}

impl Lineage {
    pub(crate) fn latest(&self) -> Option<Latest> {
        Some(Latest { way: self.ways().last()?, rank: self.rank })
    }

    /// The way to each of its clusters. That to the first is the cluster itself, as for a client that has read it anew.
    fn ways(&self) -> impl Iterator<Item = Digest> {
        self.clusters.iter().scan(None, |way, &cluster| {
            *way = Some(way.map_or(cluster, |way: Digest| Digest::of(&(way, cluster))));
            *way
        })
    }

    /// `first` is the cluster that this process started with.
    pub(crate) fn has(&self, first: Digest, cluster: Digest) -> bool {
        cluster == first || self.clusters.contains(&cluster)
    }

    /// Whether this node lacks a client's additions, and not because it is behind.
    pub(crate) fn has_lost(&self, first: Digest, theirs: Latest) -> bool {
        theirs.rank <= self.rank && !self.has(first, theirs.way) && self.ways().all(|way| way != theirs.way)
    }
}
