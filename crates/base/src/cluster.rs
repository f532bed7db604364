//! What every node and client must agree on, already checked and resolved from the cluster file.

mod encoding;
mod growth;
mod recipients;
pub mod sorted;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::growth::{Growth, Move, Obstacle};
use crate::{ActorId, ActorType, EndpointId, NodeId, Priority, SetId, ShardId, Span};

/// The largest payload, and the largest serialized actor state.
pub const BYTES_MAX: usize = 4 << 20;
/// The largest serialized latch.
pub const LATCH_BYTES_MAX: usize = 64 << 10;
/// The largest payload of a safety message.
pub const SAFETY_BYTES_MAX: usize = 8 << 10;
/// The most members that a group may have.
pub const GROUP_MEMBERS_MAX: usize = 4096;

/// The layout of a cluster. Nodes, shards and endpoints may be appended, but never renumbered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cluster {
    pub nodes: Vec<NodeSpec>,
    pub shards: Vec<ShardSpec>,
    pub endpoints: Vec<EndpointSpec>,
    /// Named sets that no actor joins or leaves by itself.
    pub sets: BTreeMap<String, Vec<ActorId>>,
    pub dynamic_sets: BTreeMap<SetId, DynamicSet>,
    pub settings: Settings,
    /// Nodes that are gone for good. They are never asked, heard or seated. Peers need not agree on them.
    #[serde(skip)]
    pub retired: BTreeSet<NodeId>,
    /// Clusters without any have the bytes of 0.7.0, so it is encoded apart.
    #[serde(skip)]
    pub retirements: Retirements,
    /// No file has this: it comes with a version of the layout.
    #[serde(skip)]
    pub growth: Growth,
}

/// The actors, endpoints and zones that are gone for good. They keep their numbers, and their places in the lists of sets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Retirements {
    pub actors: BTreeSet<ActorId>,
    /// Those actors' own are among them.
    pub endpoints: BTreeSet<EndpointId>,
    /// Each with its *heir*, the zone that its nodes and shards now count as part of.
    pub zones: BTreeMap<String, String>,
}

impl Retirements {
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn len(&self) -> usize {
        self.actors.len() + self.endpoints.len() + self.zones.len()
    }

    fn heir_of<'a>(&'a self, zone: &'a str) -> &'a str {
        self.zones.get(zone).map_or(zone, String::as_str)
    }

    /// Whether it takes nothing back.
    fn includes(&self, earlier: &Self) -> bool {
        earlier.actors.is_subset(&self.actors)
            && earlier.endpoints.is_subset(&self.endpoints)
            && earlier.zones.iter().all(|(zone, heir)| self.heir_of(zone) == self.heir_of(heir))
    }

    pub fn slots(&self, shard: ShardId) -> impl Iterator<Item = u32> {
        self.actors.range(ActorId { shard, slot: 0 }..=ActorId { shard, slot: u32::MAX }).map(|it| it.slot)
    }
}

impl Cluster {
    /// The failure domain that two different nodes are both in.
    pub fn shared_domain(&self, nodes: [NodeId; 2]) -> Option<&str> {
        let [one, other] = nodes.map(|node| self.nodes.get(node.0 as usize)?.domain.as_deref());
        one.filter(|_| one == other && nodes[0] != nodes[1])
    }

    /// The failure domain that holds two of a shard's nodes, and so can halt it.
    pub fn fatal_domain(&self, [a, b, c]: [NodeId; 3]) -> Option<&str> {
        [[a, b], [a, c], [b, c]].into_iter().find_map(|pair| self.shared_domain(pair))
    }

    pub fn shard(&self, id: ShardId) -> Option<&ShardSpec> {
        self.shards.get(id.0 as usize)
    }

    /// Its name and its members.
    pub fn fixed_set(&self, set: SetId) -> Option<(&String, &Vec<ActorId>)> {
        self.sets.iter().find(|(name, _)| crate::name_hash(name) == set.0)
    }

    pub fn actor(&self, id: ActorId) -> Option<&ActorSpec> {
        self.shard(id.shard)?.actors.get(id.slot as usize)
    }

    /// That of this node's entry, or its heir.
    pub fn zone_name(&self, node: NodeId) -> Option<&str> {
        Some(self.retirements.heir_of(&self.nodes.get(node.0 as usize)?.zone))
    }

    /// The nodes in this node's zone, itself among them, without those that are retired.
    pub fn zone_of(&self, node: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let (zone, all) = (self.zone_name(node), (0..self.nodes.len() as u32).map(NodeId));
        all.filter(move |&id| self.zone_name(id) == zone && !self.retired.contains(&id))
    }

    /// The shards that can have a replica on this node. A backup can give one to a node that is retired.
    pub fn shards_near(&self, node: NodeId) -> impl Iterator<Item = ShardId> + '_ {
        let zone = |node: NodeId| self.zone_name(node);
        let is_near = move |spec: &ShardSpec| spec.members.into_iter().any(|it| zone(it) == zone(node));
        (0..).map(ShardId).zip(&self.shards).filter(move |(_, spec)| is_near(spec)).map(|(shard, _)| shard)
    }

    /// The nodes that can come to hold a shard: those of its zone, and of any zone that it borrows a node from.
    pub fn nodes_near(&self, shard: ShardId) -> BTreeSet<NodeId> {
        self.shard(shard)
            .into_iter()
            .flat_map(|spec| spec.members)
            .flat_map(|node| self.zone_of(node))
            .collect()
    }

    /// The nodes of other zones that remember which of this node's shards have run: the first three of up to three zones.
    pub fn informants(&self, node: NodeId) -> Vec<NodeId> {
        let mut zones = BTreeSet::from([self.zone_name(node)]);
        let firsts = (0..self.nodes.len() as u32).map(NodeId).filter(|&it| zones.insert(self.zone_name(it)));
        firsts.take(3).flat_map(|first| self.zone_of(first).take(3)).collect()
    }

    /// Whether this shard's holds must also keep other shards' commands from the endpoint's machine.
    pub fn may_hold(&self, shard: ShardId, endpoint: EndpointId) -> bool {
        let shards = self.endpoints.get(endpoint.0 as usize).map_or(&[][..], |spec| &spec.shards);
        shards.len() > 1
            && shards.contains(&shard)
            && self.shard(shard).is_some_and(|spec| spec.pool == Pool::Equipment)
    }

    /// Whether the three nodes that a shard starts on are all retired.
    pub fn has_only_retired(&self, shard: ShardId) -> bool {
        self.shard(shard).is_some_and(|spec| spec.members.iter().all(|node| self.retired.contains(node)))
    }

    /// The nodes that no shard starts on, without those that are retired. Their zones can be changed with no other trace.
    pub fn spares(&self) -> BTreeSet<NodeId> {
        let mut spares = BTreeSet::from_iter((0..self.nodes.len() as u32).map(NodeId));
        self.shards
            .iter()
            .flat_map(|spec| &spec.members)
            .chain(&self.retired)
            .for_each(|it| _ = spares.remove(it));
        spares
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeSpec {
    pub name: String,
    pub zone: String,
    /// Nodes that may fail together, such as a rack.
    pub domain: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardSpec {
    pub pool: Pool,
    /// Where its replicas belong, in order of rank. The first is its home, and leads whenever it can.
    pub members: [NodeId; 3],
    /// The actors that it starts with. An actor's slot is its index here.
    pub actors: Vec<ActorSpec>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ActorSpec {
    pub name: String,
    pub actor_type: ActorType,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EndpointSpec {
    pub name: String,
    /// The shards whose actors may send to it.
    pub shards: Vec<ShardId>,
    /// The one actor that it is for, if the cluster file names no other.
    pub actor: Option<ActorId>,
}

/// Equipment and planning have separate shards and workers, so that neither waits for the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pool {
    /// Actors that have a latch.
    Equipment,
    Planning,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    /// How far any oscillator may be from true time.
    pub drift_ppm: u32,
    /// A running sender has a report this long after the deadline.
    pub report_bound: Span,
    /// How long after its deadline an `Unconfirmed` message can still settle.
    pub settle_within: Span,
    /// The rhythm in which a node does work that can wait.
    pub tick: Span,
    /// The least time that a follower gives its leader to record a safety message.
    pub takeover_delay: Span,
    /// Threads that each node has for planners' handlers.
    pub planning_workers: u32,
    /// Bytes of accepted messages that one shard may hold, and likewise of unsettled sends and of ids.
    pub shard_memory: usize,
    /// A node that is away for this long is replaced in its shards.
    pub replace_after: Span,
    /// A delivered message's id is kept for this long. Without it, an id goes only when its room is needed.
    pub keep_ids_for: Option<Span>,
    /// A shard drops published records at this age...
    pub keep_records_for: Span,
    /// ...and the oldest of each topic beyond this many bytes.
    pub topic_bytes: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            drift_ppm: 1_000,
            report_bound: Span::millis(50),
            settle_within: Span::secs(60),
            tick: Span::millis(10),
            takeover_delay: Span::millis(4),
            planning_workers: 1,
            shard_memory: 256 << 20,
            replace_after: Span::secs(1),
            keep_ids_for: None,
            keep_records_for: Span::secs(7 * 24 * 3600),
            topic_bytes: 1 << 30,
        }
    }
}

impl Settings {
    /// These, but with the settings of `other` that a running process can change. Peers need not agree on those.
    pub fn with_live(&self, other: &Self) -> Self {
        let Self {
            takeover_delay,
            shard_memory,
            replace_after,
            keep_ids_for,
            keep_records_for,
            topic_bytes,
            ..
        } = *other;
        Self {
            takeover_delay,
            shard_memory,
            replace_after,
            keep_ids_for,
            keep_records_for,
            topic_bytes,
            ..self.clone()
        }
    }
}

/// Which layout a process has, in brief.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition {
    /// Grows with each restore from a backup, after which numbers repeat. So it is compared first.
    pub line: u64,
    /// Of the newest version that it knows the nodes to have agreed on. The first is 1.
    pub number: u32,
    /// How many nodes it knows. Its own files may have more than that version.
    pub nodes: u32,
    /// In a node, that version's [step](Growth::step). Its own cluster has an earlier one if it cannot run those actors.
    pub step: u32,
    /// Whether it runs that version. A client says so of the node that it took the version from.
    pub is_served: bool,
    /// Of the version that it runs, or zero if that is not known. Each restore, accepted loss and full stop begins a
    /// *branch*. Only within one does each version have all the actors of the earlier ones.
    pub branch: u32,
}

impl Edition {
    /// The newer of two has the greater.
    pub fn rank(self) -> (u64, u32, bool) {
        (self.line, self.number, self.is_served)
    }
}

/// Digests of the rules file in force and of the one that is replacing it, or else of the same twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleFiles(pub [u64; 2]);

impl RuleFiles {
    /// Those that both have, if any. Two nodes serve together only if there is one.
    pub fn shared_with(self, other: Self) -> Option<Self> {
        let mut shared = self.0.into_iter().filter(|file| other.0.contains(file));
        let first = shared.next()?;
        Some(Self([first, shared.next().unwrap_or(first)]))
    }
}

/// Begins the name of a client that holds the cluster key. No name that `key issue` takes has a space.
pub const CLUSTER_KEY_PREFIX: &str = "cluster key: ";

/// A node lets client keys read for this long after it has heard that it lacks no revocation.
pub const READ_LEASE: Span = Span::secs(10);

/// What a client's key allows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// The most urgent priority that it may use.
    pub priority: Priority,
    /// Names of the sets, actors or actor types that it may send to. `None` allows all.
    pub targets: Option<Vec<String>>,
    /// The endpoints that it may attach as, by number. `None` allows all.
    pub endpoints: Option<Vec<EndpointId>>,
    /// Whether it may change the cluster.
    pub operator: bool,
    /// The kinds of message that it may send.
    #[serde(default)]
    pub kinds: Kinds,
    /// Whether it may read every actor's state, the history and every topic, as an operator may.
    #[serde(default)]
    pub reads: bool,
    /// Further endpoints that it may attach as. Unlike numbers, names mean the same after any edit of the file.
    #[serde(default)]
    pub endpoint_names: Vec<String>,
    /// Patterns of the topics that it may read in any case.
    #[serde(default)]
    pub topics: Vec<String>,
}

/// Kinds of message, by name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kinds {
    /// Every kind.
    #[default]
    All,
    /// These alone.
    Only(Vec<String>),
    /// Every kind but these. With `resume` among them, no kind that the rules call a resume either.
    AllBut(Vec<String>),
}

impl Kinds {
    /// Whether they also leave out whatever the rules in force call a resume. A key that is barred from `resume` cannot
    /// have named those that were declared after it was issued.
    #[doc(hidden)]
    pub fn bar_every_resume(&self) -> bool {
        matches!(self, Self::AllBut(names) if names.iter().any(|name| name == "resume"))
    }

    /// Whether this is one of them.
    pub fn contains(&self, kind: crate::Kind) -> bool {
        let is_among = |names: &[String]| names.iter().any(|name| crate::name_hash(name) == kind.0);
        match self {
            Self::All => true,
            Self::Only(names) => is_among(names),
            Self::AllBut(names) => !is_among(names),
        }
    }
}

impl Grant {
    pub fn everything() -> Self {
        Self {
            priority: Priority::Safety,
            targets: None,
            endpoints: None,
            operator: true,
            kinds: Kinds::All,
            reads: false,
            endpoint_names: Vec::new(),
            topics: Vec::new(),
        }
    }

    /// The endpoints that it may attach as. `None` allows all.
    #[doc(hidden)]
    pub fn endpoints_in(&self, cluster: &Cluster) -> Option<Vec<EndpointId>> {
        let named =
            (0..).zip(&cluster.endpoints).filter(|(_, spec)| self.endpoint_names.contains(&spec.name));
        Some(self.endpoints.clone()?.into_iter().chain(named.map(|(id, _)| EndpointId(id))).collect())
    }

    pub fn may_read(&self) -> bool {
        self.operator || self.reads
    }

    /// Whether it may read every topic that this pattern matches.
    pub fn may_subscribe(&self, pattern: &str) -> bool {
        self.may_read() || self.topics.iter().any(|granted| crate::topic_names::matches(granted, pattern))
    }
}

/// A set that actors can join and leave. Its lists are sorted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DynamicSet {
    pub name: String,
    /// Its members until they leave.
    pub founders: Vec<ActorId>,
    /// All who can be members, the founders among them.
    pub candidates: Vec<ActorId>,
    /// Never empty, and never changed.
    pub owners: Vec<ShardId>,
}

impl DynamicSet {
    /// The owner that knows whether it is stopped.
    pub fn primary_owner(&self) -> ShardId {
        self.owners[0]
    }

    pub fn candidates_in(&self, shard: ShardId) -> &[ActorId] {
        sorted::in_shard(&self.candidates, shard)
    }

    pub fn is_founder(&self, actor: ActorId) -> bool {
        self.founders.binary_search(&actor).is_ok()
    }
}

/// An operator's order to one shard. Each may be repeated freely.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Only asks for an answer.
    Report,
    /// Keep off this node.
    Drain(NodeId),
    Undrain(NodeId),
    /// Be led by this node, which takes the place of the present home unless it already has one.
    MoveTo(NodeId),
    /// Wherever the shard belongs on `old`, it now belongs on `new`.
    Replace {
        old: NodeId,
        new: NodeId,
    },
    /// A shard that waits for `missing` alone goes on without it. What only its disk still has is lost.
    /// A shard that waits for it among others, for data or the zone's word, starts and ignores `new`.
    GoOnWithout {
        missing: NodeId,
        new: NodeId,
    },
    /// Only in histories from before 0.8.0. It names no particular hold, so no shard obeys it.
    FormerRelease(u32),
    /// The only member that is left gives away both other seats. A second node that is named as its own successor is out.
    /// What was committed without that member is lost.
    GoOnAlone {
        missing: [NodeId; 2],
        new: [NodeId; 2],
    },
    /// Keep off this node, which the version of the layout after this one is to retire. If that version does not, the
    /// drain ends.
    Vacate {
        node: NodeId,
        version: u32,
    },
    /// End the hold whose name has this [hash](crate::name_hash), if it still has this mark.
    Release {
        name: u32,
        mark: u64,
    },
    /// Stop the machine of the listed actor in this slot, and let nothing move it.
    Park(u32),
    /// End that, if it still has this mark. The machine stays stopped.
    Unpark {
        slot: u32,
        mark: u64,
    },
    /// If it is parked, keep it so until the version of the layout after this one is known, which may move or retire it.
    Pin {
        slot: u32,
        version: u32,
    },
    /// Gives the parking with this mark a new one, so that no [`Unpark`](Self::Unpark) that is on its way ends it.
    RenewParking {
        slot: u32,
        mark: u64,
    },
    /// The files of topics that no running node has become gaps.
    GiveUpFiles,
}
