//! A backup is one *cut*: each shard's state as it was before the first entry of that cut's era.
//!
//! Every envelope carries its sender's era, through relays and clients too, so that is a logical clock. A client first
//! *plans* the cut with the replicas of every shard, under a number that none has reached, and then begins its era.
//!
//! # Why it is safe
//!
//! A leader logs the era before it acts on any envelope of that era. Each replica that has the plan copies its state before
//! that entry, and the copy counts only once the entry is committed. So each later entry that counts was made by a leader
//! in that era, and whoever holds one is in it too, also after a restart. Whatever rests on such an entry thus arrives with
//! the era, and lands after its receiver's cut. A leader and one more replica must have the plan, so no entry that was
//! committed by then has the era.
//!
//! So no shard's copy has an effect whose cause another's lacks. Together they are what a full outage could have left, and
//! a restore starts from them as from one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    Cluster, NodeId, Position, Rope, ShardId, Snapshot, StoredShard,
    replication::{Seats, meta_of_restored},
    topics::TopicFile,
};

/// What goes with one shard's state in a backup.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardCut {
    pub shard: ShardId,
    pub position: Position,
    pub seats: Seats,
    /// The number of the layout's version at the replica that made the copy.
    pub version: u32,
    /// Of the state.
    pub bytes: u64,
    /// Of the files of topics that follow it, each with its name.
    pub file_bytes: u64,
}

impl ShardCut {
    /// What one file counts for in [`file_bytes`](Self::file_bytes).
    pub fn bytes_of(file: TopicFile) -> u64 {
        let head =
            postcard::experimental::serialized_size(&(file, file.bytes)).expect("numbers always encode");
        head as u64 + file.bytes
    }

    /// A restore gives the state to all three, also to one that was out at the cut.
    pub fn is_member(&self, node: NodeId) -> bool {
        self.seats.members.contains(&node)
    }

    /// What a restore puts on a node's disk. One that is no member only learns where the shard is.
    pub fn stored_on(&self, node: NodeId, cluster: &Cluster, state: &Rope) -> Option<StoredShard> {
        let is_member = self.is_member(node);
        let has_replica = is_member || cluster.shard(self.shard)?.members.contains(&node);
        let seats = self.seats.out().and_then(|out| self.seats.swap(out, out)).unwrap_or(self.seats);
        has_replica.then(|| StoredShard {
            shard: self.shard,
            meta: meta_of_restored(self.position, seats, is_member),
            snapshot: is_member.then(|| Snapshot { position: self.position, bytes: state.clone() }),
            ..StoredShard::default()
        })
    }
}

/// What a client that takes a backup is given, in order. Several shards' parts alternate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Piece {
    /// Comes first. Only the keys of the cluster that made the cut [accept](crate::Notary::accepts) its proof.
    Cut { number: u32, proof: u64 },
    /// If it comes again, the shard is fetched from another replica, and its earlier pieces are of no use.
    Shard(ShardCut),
    /// The next bytes of a shard's state.
    Part(ShardId, crate::Blob),
    /// Only now are the pieces a backup.
    End,
    /// One that the shard's state lists, with its bytes.
    File(ShardId, TopicFile, crate::Blob),
    /// Follows the cut, with all that the replicas' [notaries](crate::Notary::rotated_out) know.
    RotatedOut(BTreeSet<u64>),
}

/// Why one try at a backup has failed. Its pieces are of no use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Setback {
    #[error("takes orders only from an operator's key")]
    Forbidden,
    #[error("is in another backup")]
    Busy,
    #[error("has lost its quorum, or every replica that had its cut")]
    Lost,
    #[error("has no leader that answers")]
    Silent,
    #[error("has no replica with all the files of its topics")]
    LacksFiles,
    #[error("was not fetched, since the backup's file took nothing for 30 s")]
    Untaken,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Plan,
    /// Only keeps the cut from being dropped.
    Keep,
    /// All before this offset has come.
    Encode {
        from: u64,
    },
    Fetch(crate::io::PartRequest),
    Release,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    /// With what the client needs to begin the cut.
    Planned {
        proof: u64,
        rotated_out: Vec<u64>,
        leads: bool,
    },
    /// Its node has heard of that cut already.
    Past,
    Kept,
    /// The state can be fetched up to `until`.
    Encoded {
        about: ShardCut,
        until: u64,
    },
    Part {
        ticket: u64,
        offset: u64,
        bytes: crate::Blob,
    },
    Failed(Setback),
}
