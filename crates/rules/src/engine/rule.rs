//! One constraint, with every name resolved.

use serde::{Deserialize, Serialize};

use tidegate_base::{
    ActorId, ActorType, Address, Blob, Cluster, Kind, Priority, Program, SetId, ShardId, ShardSpec, Span,
};

/// The longest key. Cells are logged whole, so they must stay small.
pub const KEY_BYTES_MAX: usize = 256;

/// Names what a rule remembers. A replacement with the same id takes over the old rule's cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RuleId(pub u64);

impl RuleId {
    pub fn of(definition: &impl Serialize) -> Self {
        Self(digest(definition))
    }
}

/// 64-bit FNV-1a of the encoding. Part of the disk and wire formats.
pub fn digest(value: &impl Serialize) -> u64 {
    let bytes = postcard::to_stdvec(value).expect("rules are plain data");
    bytes
        .iter()
        .fold(0xcbf2_9ce4_8422_2325, |hash, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}

/// Shards log it, so it and all that it holds are part of the disk format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rule {
    pub id: RuleId,
    /// Chooses each key's owner. Up to 0.3.0 it was also the id.
    pub family: RuleId,
    pub name: String,
    /// What a message that it holds is waiting for, in words.
    pub waits_for: String,
    pub form: Form,
    pub patterns: Vec<(Role, Pattern)>,
    /// Whether a safety message can trigger it, so that its turns may be logged out of order.
    pub sees_safety: bool,
    /// For a rule across actors, those in whose shards its keys are kept. Sorted, and otherwise empty.
    pub owners: Vec<ActorId>,
}

impl Rule {
    pub fn is_shared(&self) -> bool {
        !self.owners.is_empty()
    }

    /// Those that can have its cells. Some come more than once.
    pub(super) fn keeping_shards(&self, cluster: &Cluster, program: &dyn Program) -> Vec<ShardId> {
        if self.is_shared() {
            return self.owners.iter().map(|it| it.shard).collect();
        }
        let mut shards = Vec::new();
        for target in self.patterns.iter().flat_map(|(_, pattern)| &pattern.to) {
            match *target {
                Target::Actor(actor) | Target::While { actor, .. } => shards.push(actor.shard),
                Target::Type(wanted) => {
                    let may_have = |spec: &ShardSpec| {
                        program.may_spawn(wanted) || spec.actors.iter().any(|it| it.actor_type == wanted)
                    };
                    let all = (0..).map(ShardId).zip(&cluster.shards);
                    shards.extend(all.filter(|(_, spec)| may_have(spec)).map(|(shard, _)| shard));
                }
            }
        }
        shards
    }

    /// The actor under whose name the cell of this key is kept.
    pub(super) fn owner(&self, key: &str, target: ActorId) -> ActorId {
        if !self.is_shared() {
            return target;
        }
        // The last byte of the input moves only a few bits of a digest.
        let spread = digest(&(self.family, key)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        self.owners[spread as usize % self.owners.len()]
    }
}

/// What a matching message does to a rule. A turn with several roles plays them in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// It is the message that the rule constrains.
    Gated,
    /// It revokes a permit, meets a demand or opens an interlock.
    Ends,
    /// It grants a permit, starts a wait, a demand or a cycle, or closes an interlock.
    Starts,
    /// It fills a place in a gathered group. Places that are alike have the number of the first.
    Member(u16),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Form {
    Terms(super::Tightened),
    Recurring(Recurring),
    Requires(Requires),
    Separation { at_least: Span },
    Demand { within: Span, otherwise: Alarm },
    Interlock { at_most: Option<u32>, paired_by: Key },
    Atomic { within: Span, ordered: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recurring {
    pub offset: Span,
    pub every: Span,
    pub open_for: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Requires {
    pub at_least: Span,
    pub within: Option<Span>,
    pub sent_within: Option<Span>,
    pub once: bool,
}

/// The message that reports an unmet demand.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alarm {
    /// With no `sets` either, it is for the actor whose demand it was.
    pub to: Vec<Address>,
    /// Dynamic sets, each with the number of those who may join it.
    pub sets: Vec<(SetId, usize)>,
    /// Sorted. Each actor in `to` that is named by a fixed set, with that set. Digests of rules leave it out.
    #[serde(skip)]
    pub in_fixed_sets: Vec<(ActorId, SetId)>,
    pub kind: Kind,
    pub payload: Blob,
    pub priority: Priority,
    pub deadline: Span,
}

impl Alarm {
    /// A stop can wait behind all its copies in the log, so [`bytes`](Self::bytes) may be no more than this.
    pub const BYTES_MAX: usize = 512 << 10;
    /// With its terms, it must fit the safety message that hands it to another shard.
    pub const PAYLOAD_BYTES_MAX: usize = tidegate_base::SAFETY_BYTES_MAX - 128;

    pub fn bytes(&self) -> usize {
        let copies = self.to.len().max(self.in_fixed_sets.len())
            + self.sets.iter().map(|(_, candidates)| candidates).sum::<usize>();
        copies.max(1) * (self.payload.len() + 128)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pattern {
    pub kind: Kind,
    /// Sorted. An actor is named once, or once for each dynamic set.
    pub to: Vec<Target>,
    /// `None` for any sender.
    pub from: Option<Senders>,
    pub key: Key,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Target {
    Type(ActorType),
    Actor(ActorId),
    /// An actor, while it is in a dynamic set. A founder is in it until it leaves.
    While {
        actor: ActorId,
        set: SetId,
        founder: bool,
    },
}

impl Target {
    /// The actors that it can stand for, whichever sets they are in.
    pub(super) fn widest(self) -> Self {
        if let Self::While { actor, .. } = self { Self::Actor(actor) } else { self }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Senders {
    pub clients: bool,
    /// Sorted.
    pub actors: Vec<ActorId>,
}

impl Senders {
    pub fn meet(&self, other: &Self) -> bool {
        self.clients && other.clients
            || self.actors.iter().any(|actor| other.actors.binary_search(actor).is_ok())
    }

    pub(super) fn include(&self, sender: Address) -> bool {
        match sender {
            Address::Actor(actor) => self.actors.binary_search(&actor).is_ok(),
            Address::Client { .. } | Address::Endpoint(_) => self.clients,
        }
    }
}

/// The part of a message by which it is matched with others.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    /// All messages match each other.
    Constant,
    Field(String),
    Sender,
    Target,
}
