//! What an operator can ask of a shard, and what it answers.

use serde::{Deserialize, Serialize};

use crate::{Cluster, Held, NodeId, Order, Role, ShardId, Wait};

/// Where a shard should be. It is kept in the shard's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wishes {
    /// The cluster file's nodes, until an operator moves it. The first that has a replica leads.
    pub places: [NodeId; 3],
    pub drained: Vec<NodeId>,
}

impl Wishes {
    pub(crate) fn obey(&mut self, order: Order, cluster: &Cluster) {
        let place = |node| self.places.iter().position(|&place| place == node);
        match order {
            Order::Drain(node) | Order::Vacate { node, .. } if !self.drained.contains(&node) => {
                self.drained.push(node)
            }
            Order::Undrain(node) => self.drained.retain(|&drained| drained != node),
            Order::MoveTo(node) => match place(node) {
                Some(at) => self.places.swap(0, at),
                None => {
                    // It takes the place of the node that it may fail with, which keeps the domains apart.
                    let beside =
                        self.places.iter().position(|&it| cluster.shared_domain([it, node]).is_some());
                    self.places.swap(0, beside.unwrap_or(0));
                    self.places[0] = node;
                }
            },
            Order::Replace { old, new } => {
                if let (Some(at), None) = (place(old), place(new)) {
                    self.places[at] = new;
                }
            }
            Order::Drain(_)
            | Order::Vacate { .. }
            | Order::Report
            | Order::GoOnWithout { .. }
            | Order::GoOnAlone { .. }
            | Order::GiveUpFiles
            | Order::FormerRelease(_)
            | Order::Park(_)
            | Order::RenewParking { .. }
            | Order::Unpark { .. }
            | Order::Pin { .. }
            | Order::Release { .. } => {}
        }
    }

    /// Whether the shard belongs on this node.
    pub fn wants(&self, node: NodeId) -> bool {
        self.places.contains(&node) && !self.drained.contains(&node)
    }
}

/// One replica's answer to an [`Order`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seating {
    pub shard: ShardId,
    pub members: [NodeId; 3],
    pub out: Option<NodeId>,
    pub home: NodeId,
    pub role: Role,
    pub wishes: Wishes,
    /// The drains by [`Order::Vacate`], with their versions.
    pub vacated: Vec<(NodeId, u32)>,
    /// From a leader: the members that are up to date, and have the wishes on disk.
    pub in_step: Vec<NodeId>,
    /// From a leader: the members that are not known to have every file of the shard's topics.
    pub lacking_files: Vec<NodeId>,
    /// How many such files it has asked every running node for in vain.
    pub lost_files: u64,
    /// From a leader: the members whose programs may not run the shard.
    pub barred: Vec<NodeId>,
    /// From a replica of a shard that cannot start: what it needs, and of whom.
    pub wait: Wait,
    pub waiting_for: Vec<NodeId>,
    /// From a leader: what waits for an operator's release.
    pub holds: Vec<Held>,
    /// All the shards that keep each rule among those, if its file still has it.
    pub owners: Vec<(String, Vec<ShardId>)>,
    /// The sender's key is not an operator's, so the order was ignored.
    pub forbidden: bool,
}

impl Seating {
    /// Whether a leader's answer shows that the shard needs nothing of this node. Until the members have every file, the
    /// node may have the last copies. The drain may be one that ends by itself.
    pub fn has_left_for_now(&self, node: NodeId) -> bool {
        self.wishes.drained.contains(&node)
            && !self.members.contains(&node)
            && self.in_step.len() == 3
            && self.lacking_files.is_empty()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Operation {
    Order(Order),
    Seating(Seating),
    /// Asks a node whether it would take a replica, and where it last knew the shard to be.
    Invite {
        /// The size of the state, unless the node is a member already.
        new_bytes: Option<u64>,
    },
    Willing {
        /// It has time for bulk.
        is_calm: bool,
    },
    /// Asks a member whether it still works.
    Hail,
    Here {
        /// It is about to stop.
        has_resigned: bool,
    },
    /// Asks the member that is out for its marks of the time.
    WantsMarks,
    /// Asks for a mark from before the outage in which the shard lost the time. Its last entry before that had this.
    WantsOldMark(crate::Moment),
    /// A leader misses this member, and asks its other follower to hail it.
    Missing(NodeId),
    /// That has long been in vain.
    Gone(NodeId),
    /// The sender is [slow](crate::host::steadiness).
    Drag(crate::Span),
    /// The answer of a node that is not. The slow one then hands over what it leads.
    Excluded(crate::Span),
    /// An older shard keeps off these nodes.
    Drained(Vec<NodeId>),
    /// Which program the sender has. With `asks`, it wants to be told the same.
    Build {
        build: Build,
        asks: bool,
    },
    Inquiry(crate::inquiry::Inquiry),
    Response {
        attempt: u64,
        response: crate::inquiry::Response,
    },
    CutRequest {
        number: u32,
        request: crate::backup::Request,
    },
    CutAnswer {
        number: u32,
        answer: crate::backup::Answer,
    },
    /// The sender has given up a running copy of the shard, whose log ended there.
    RanBeside(crate::Position),
    /// The sender is about to [restart](crate::host::restarting), so the receiver should not.
    Restarting,
    Files(crate::topics::FileWord),
    /// The sender has noted these actors as parked, and has no replica that says so.
    WereParked(Vec<u32>),
    /// The log has the parking of each of these, or its end.
    ParkingsSettled(Vec<u32>),
}

/// What a replica says of its program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Build {
    pub digest: u64,
    /// It can read every form that the shard has on record.
    pub able: bool,
}
