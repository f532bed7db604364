//! How a replica stands, as its operators see it.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Recovering,
    Follower,
    Leader,
}

/// What a shard needs of some nodes before it can start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Wait {
    /// They hold its other replicas, and must answer.
    #[default]
    Replicas,
    /// They must say that it has not moved. All but one will do, except at a first start.
    Zone,
    /// Their replicas are empty or damaged, and all but one must get their data back.
    Data,
    /// Their disks are not from one history, as after a restore, and nothing shows which is the present one.
    History,
}
