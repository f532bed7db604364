//! Sets whose members change while the cluster runs.
//!
//! An actor's own shard decides whether it is a member, and turns away a broadcast that is not for it. So
//! a sender needs only a list that leaves no member out. A few fixed shards, the set's *keepers*, each
//! hold such a list, the *roll*. A client may use a copy for [`LEASE`] from when it asked for it, and
//! without one sends to everyone who may join. A join is confirmed once every keeper has committed it and
//! every older copy has run out. A broadcast therefore never waits for a keeper.

mod canvass;

pub(crate) use crate::timeouts::LEASE;

use serde::{Deserialize, Serialize};

use crate::{
    ActorId, Address, Blob, Kind, Letter, Moment, SetId, ShardId, Term, Terms, Ticket, Turn, name_hash,
    program::Effect,
    wire::{Stamp, line::Mark},
};

pub(crate) use self::canvass::Canvasses;

/// The most actors that may join one set. A roll has a bit for each, and must fit a frame.
pub const CANDIDATES_MAX: usize = 1 << 16;
/// The timer that tells an actor that its join is confirmed. Its payload is the set's id, little-endian.
pub const JOINED: Kind = Kind(name_hash("tidegate/joined"));
/// A message for a member of a set. Its payload starts with the set and the true kind.
pub const FOR_MEMBER: Kind = Kind(name_hash("tidegate/for-member"));

/// Between a member's shard and a keeper. Each is said only of what is committed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum SetWord {
    Enrol { set: SetId, actor: ActorId, version: u64, member: bool },
    Enrolled { set: SetId, slot: u32, version: u64, keeper: ShardId },
}

/// To and from a set's warden, about its declared stops. Each is said only of what is committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StopWord {
    /// All that a shard owes the warden of one set, with when each was sent.
    News {
        chores: Vec<(Chore, Moment)>,
        from: ShardId,
        stamp: Stamp,
        answers: Option<CanvassId>,
    },
    Canvass(CanvassId),
    Ask {
        set: SetId,
        actor: ActorId,
        version: u64,
    },
    Answer {
        set: SetId,
        slot: u32,
        version: u64,
        stops: Vec<Kind>,
    },
    Recall {
        set: SetId,
        actor: ActorId,
        stops: Vec<Kind>,
        at: Moment,
    },
    /// Answers news or a recall, with the time that came with it.
    Done {
        chore: Chore,
        at: Moment,
    },
}

/// Names a warden's search for stops on behalf of one joiner.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CanvassId {
    pub set: SetId,
    pub actor: ActorId,
    pub term: Term,
    pub number: u64,
}

impl Turn<'_> {
    /// Sends to each member of a changing set.
    pub fn broadcast(&mut self, set: SetId, kind: Kind, payload: &[u8], terms: Terms) -> Ticket {
        let ticket = self.ticket();
        self.effects.push(Effect::Broadcast { ticket, set, payload: wrap(set, kind, payload), terms });
        ticket
    }

    /// Asks to be in a set of which this actor is a candidate, or out of it. Only for a body's turn.
    /// A join ends with the timer [`JOINED`]. Leaving waits for the actor's joins.
    pub fn set_membership(&mut self, set: SetId, wanted: bool) {
        self.cancel_timer(joined_key(set));
        self.effects.push(Effect::Membership { set, wanted });
    }
}

pub(crate) fn joined_key(set: SetId) -> u64 {
    u64::from(JOINED.0) << 32 | u64::from(set.0)
}

pub(crate) fn wrap(set: SetId, kind: Kind, payload: &[u8]) -> Blob {
    [&set.0.to_le_bytes(), &kind.0.to_le_bytes(), payload].concat().into()
}

pub(crate) fn letter(to: ActorId, wrapped: &Blob) -> Letter {
    Letter { to: Address::Actor(to), kind: FOR_MEMBER, payload: wrapped.clone() }
}

/// The set, kind and payload of a message for a member.
pub(crate) fn unwrap(kind: Kind, payload: &[u8]) -> Option<(SetId, Kind, &[u8])> {
    if kind != FOR_MEMBER {
        return None;
    }
    let (set, rest) = payload.split_first_chunk()?;
    let (kind, rest) = rest.split_first_chunk()?;
    Some((SetId(u32::from_le_bytes(*set)), Kind(u32::from_le_bytes(*kind)), rest))
}

/// A message as its sender wrote it. The payload is left out unless it is to be given back.
pub(crate) fn as_written(kind: Kind, payload: &Blob, give_back: bool) -> (Kind, Option<Blob>) {
    let marked = || Mark::read(kind, payload).map(|(_, kind, payload)| (kind, payload));
    match unwrap(kind, payload).map(|(_, kind, payload)| (kind, payload)).or_else(marked) {
        None => (kind, give_back.then(|| payload.clone())),
        Some((kind, payload)) => (kind, give_back.then(|| payload.into())),
    }
}

/// Whether a broadcast may have been sent before an actor left, and so is still for it.
pub(crate) fn sent_before(sent: Moment, left: Moment, now: Moment) -> bool {
    now.since(sent).most >= now.since(left).least
}

/// What a shard must tell another about a set's declared stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Chore {
    /// The warden, of the latest such broadcast.
    Tell { set: SetId, kind: Kind, is_stop: bool },
    /// An actor, that the warden's answer was wrong.
    Recall { set: SetId, actor: ActorId },
}
