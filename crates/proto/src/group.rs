//! What a group is, and how it is named. [`crate::leader::group`] has the protocol.

mod words;

pub(crate) use crate::tables::scatter;
pub use crate::wire::GroupId;
pub use crate::wire::GroupMembership;
use std::hash::Hash;

use serde::{Deserialize, Serialize};

use crate::{
    Lane, ShardId, Ticket,
    rules::across::{GroupPlace, RuleMessage},
    sets::{SetWord, StopWord},
    wire::{Leadership, Stamp, Status},
};

pub use self::words::*;
pub(crate) use crate::wire::WIDE;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum GroupMessage {
    /// `stamp` gives the voter's timeline.
    Vote {
        vote: Box<Vote>,
        leader: Leadership,
        stamp: Stamp,
    },
    Set(SetWord),
    SetStop(StopWord),
    /// Between the owner of a rule across actors and a shard that it concerns.
    Rule {
        from: (ShardId, Leadership),
        stamp: Stamp,
        word: RuleMessage,
    },
    Call(Box<Call>),
    /// For a client: every member of the group that it sent with this ticket is booked.
    Accepted(Ticket),
    /// For the sender of a group, whose coordinator has heard only from these shards.
    Incomplete {
        group: GroupId,
        heard: Vec<ShardId>,
        /// The coordinator, once it has waited for long.
        answer_to: Option<ShardId>,
    },
    /// The sender's answer, if it no longer has all of the members under way.
    Forsaken(GroupId),
    /// For a follower of the shard that says it.
    Vouched(Box<Vouched>),
    /// A shard has logged the verdict, and will never ask again.
    Applied {
        group: GroupId,
        shard: ShardId,
    },
    Void(GroupId),
}

#[derive(Clone, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// The group is accepted, nothing is decided, and every earlier round is void.
    Retry,
    Commit,
    /// What becomes of each member.
    Abort(Status),
    /// A commit that ends this era. It is logged, so that a coordinator that restarts cannot forget it.
    WideCommit {
        era: u64,
    },
}

impl Verdict {
    pub(crate) fn commits(&self) -> bool {
        matches!(self, Self::Commit | Self::WideCommit { .. })
    }
}

/// A word that rests on the entries up to `index`, for which its leader vouches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Vouched {
    pub index: u64,
    pub to: ShardId,
    pub word: Word,
    pub leader: Leadership,
    pub stamp: Stamp,
}

impl GroupMessage {
    pub(crate) fn of(word: Word, leader: Leadership, stamp: Stamp) -> Self {
        match word {
            Word::Vote(vote) => Self::Vote { vote: Box::new(vote), leader, stamp },
            Word::Call(call) => Self::Call(Box::new(call)),
            Word::Forsaken(group) => Self::Forsaken(group),
            Word::Void(group) => Self::Void(group),
            Word::Applied { group, shard } => Self::Applied { group, shard },
        }
    }

    /// For a follower that passes it on.
    pub(crate) fn lane(&self) -> Lane {
        if matches!(self, Self::Vote { vote, .. } if vote.patient) { Lane::Lazy } else { Lane::Prompt }
    }

    pub(crate) fn stamp_mut(&mut self) -> Option<&mut Stamp> {
        match self {
            Self::Vote { stamp, .. } | Self::Rule { stamp, .. } => Some(stamp),
            Self::SetStop(word) => word.stamp_mut(),
            Self::Vouched(vouched) => Some(&mut vouched.stamp),
            _ => None,
        }
    }
}

pub(crate) fn gathered_membership(place: GroupPlace) -> GroupMembership {
    let GroupPlace { group, formed, window, index, size, ordered, next } = place;
    let (ticket, formed) = (Ticket(group.number), Some((group.term, formed)));
    GroupMembership { ticket, coordinator: group.shard, index, size, ordered, next, deadline: window, formed }
}
