//! What a node tells its operators.

use serde::{Deserialize, Serialize};

use crate::{EndpointId, NodeId, Order, Pool, Role, ShardId, Span, Wait, name_hash};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    pub shards: Vec<ShardStatus>,
    /// Shards that it may hold, as far as it has heard since its start, and of which it has no replica.
    pub unlocated: Vec<ShardId>,
    /// Endpoints whose gateways have not called since it started. It waits for them for a second and a half.
    pub awaited_gateways: Vec<EndpointId>,
    pub counters: Counters,
    /// The widest clock bound among the links to this node's fellow replicas.
    pub clock_width: Span,
}

impl NodeStatus {
    /// Whether a node that has resigned may stop. A new leader may still need its vote, so it is not enough
    /// to have stepped down.
    pub fn has_handed_over(&self, node: NodeId) -> bool {
        self.shards.iter().all(|shard| match shard.role {
            Role::Leader => false,
            Role::Follower if shard.is_reseating => false,
            Role::Follower => shard.leader.is_some_and(|leader| leader != node),
            Role::Recovering => true,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    pub pool: Pool,
    pub members: [NodeId; 3],
    /// The member that was silent, and that the other two do without until it returns or is replaced.
    pub out: Option<NodeId>,
    /// The node that this leader copies the shard to, before it gives it a seat.
    pub learner: Option<NodeId>,
    /// A seat is changing hands, which needs this replica for a moment.
    pub is_reseating: bool,
    /// Two of its members share a failure domain, and it has yet to move back to nodes that do not.
    pub is_to_spread: bool,
    /// The member that leads whenever it can.
    pub home: NodeId,
    pub role: Role,
    pub program: ProgramStanding,
    pub leader: Option<NodeId>,
    pub committed: u64,
    /// The replica started empty or damaged, and has not caught up.
    pub is_blank: bool,
    /// Its disk is known to be an old copy, and it has not caught up.
    pub is_outdated: bool,
    /// It has not found every file of the shard's topics on its disk, or has yet to look.
    pub lacks_files: bool,
    /// It leads, and for a second has had entries and committed none.
    pub is_stalled: bool,
    /// Accepted messages that have not run. Counted by the leader alone.
    pub backlog: u64,
    /// How many keys the rules remember something about.
    pub rule_keys: u64,
    /// While the shard cannot start, what it needs, and of whom.
    pub wait: Wait,
    pub waiting_for: Vec<NodeId>,
    /// From a leader: what waits for an operator's release.
    pub holds: Vec<Held>,
}

/// How a node's program stands with a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ProgramStanding {
    /// It is the one that runs the shard's turns.
    Adopted,
    /// It can read the shard's data, and may lead once a second replica has it.
    Waiting,
    /// It cannot read the data, so it only follows.
    Unfit,
}

/// Counts since this node started. Arrays are indexed by [`Priority`](crate::Priority).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub delivered: [u64; 4],
    pub refused: [u64; 4],
    pub missed: [u64; 4],
    /// Those of the delivered that were plain: they ran in the next batch, and were never logged as accepted.
    pub ran_at_once: u64,
    /// Those of the delivered that ran straight from their frames, many to a job.
    pub ran_in_runs: u64,
    /// Single messages that were let in with no promise.
    pub waitlisted: u64,
    pub takeovers: u64,
    pub hand_overs: u64,
    pub retransmissions: u64,
    /// Ticks in which it refused work for want of processor time, and of its link.
    pub shedding_ticks: [u64; 2],
    pub malformed_envelopes: u64,
    pub clock_contradictions: u64,
    pub abandoned_jobs: u64,
    pub failed_turns: u64,
    /// Safety commands that their gateway was not handed in time, or did not confirm in time.
    pub late_brakes: u64,
    pub peak_backlog: u64,
    /// Time spent in handlers whose turns were logged, by [`Pool`].
    pub handler_time: [Span; 2],
}

/// Names one boot of a host. Within it, the host's clock runs on from one process to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Boot {
    pub id: u128,
    /// How far this process's clock is ahead of the host's. Only injected faults make them differ.
    pub ahead: Span,
}

/// Something that a shard keeps from going on until an operator releases it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// One of the names below, or a shared rule's. That has a slash, so it is none of them.
    pub name: String,
    /// Tells this hold from every earlier and later one of the same name.
    pub mark: u64,
    /// It has stood for at least this long.
    pub age: Span,
}

impl Held {
    /// All the shard's machines, since it has restarted or has found that it lost turns.
    pub const RESTART: &str = "restart";
    /// Machines with no trip that may have missed a stop, and new members that wait to hear of their set's.
    pub const MACHINES: &str = "machines";
    /// The places in interlocks whose actors have retired, or whose keys are revoked.
    pub const PLACES: &str = "places";
    /// The finding that the shard lacks messages which another knows of.
    pub const SHARDS: &str = "shards";
    /// Joins of a set that has had more stops at once than it can remember.
    pub const STOPS: &str = "stops";

    /// The order that ends this hold, and no later one, however late it arrives.
    pub fn release(&self) -> Order {
        Order::Release { name: name_hash(&self.name), mark: self.mark }
    }
}
