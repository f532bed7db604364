//! Names for the things in a cluster.

use std::hash::{BuildHasher, Hash};

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
        pub struct $name(pub $inner);
    };
}

id!(
    /// An index into [`Cluster::nodes`](crate::Cluster::nodes).
    NodeId(u32)
);
id!(
    /// An index into [`Cluster::shards`](crate::Cluster::shards).
    ShardId(u32)
);
id!(
    /// An index into [`Cluster::endpoints`](crate::Cluster::endpoints).
    EndpointId(u32)
);
id!(
    /// One run of a client program. Random, and never reused.
    ClientId(u64)
);
id!(
    /// A message type: the [`name_hash`] of its name, so stored data outlives changes to the program.
    Kind(u32)
);
id!(
    /// An actor type: the [`name_hash`] of its name.
    ActorType(u32)
);
id!(
    /// A set of actors: the [`name_hash`] of its name.
    SetId(u32)
);
id!(
    /// Names one send among those of its sender.
    Ticket(u64)
);

/// An actor. It keeps its shard for life; the shard is what moves between nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ActorId {
    pub shard: ShardId,
    pub slot: u32,
}

/// The other end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Peer {
    Node(NodeId),
    Client(ClientId),
}

/// Where a message goes to or came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Address {
    Actor(ActorId),
    /// Whichever client is attached under this name. Never a source.
    Endpoint(EndpointId),
    /// One of a client's senders. Each is ordered on its own, and can be replied to.
    Client {
        client: ClientId,
        sender: u32,
    },
}

/// FNV-1a. Part of the disk and wire formats.
pub const fn name_hash(name: &str) -> u32 {
    name_hash_after(0x811c_9dc5, name)
}

/// The hash of a name whose beginning has this one.
pub const fn name_hash_after(mut hash: u32, rest: &str) -> u32 {
    let (bytes, mut at) = (rest.as_bytes(), 0);
    while at < bytes.len() {
        hash = (hash ^ bytes[at] as u32).wrapping_mul(0x0100_0193);
        at += 1;
    }
    hash
}

/// A number below `bound` that looks random, and is the same for the same seed.
pub fn scatter(seed: impl Hash, bound: u64) -> u64 {
    (FxBuildHasher.hash_one(seed).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % bound
}
