//! What a group is, and how it is named. [`crate::leader::group`] has the protocol.

mod words;

pub(crate) use crate::tables::scatter;
pub use crate::wire::GroupId;
pub use crate::wire::GroupMembership;
use std::hash::Hash;

use serde::{Deserialize, Serialize};

use crate::{
    ActorId, Address, Lane, Moment, ShardId, Span, Term, Ticket, UpperTime,
    rules::across::{GroupPlace, RuleMessage},
    sets::{SetWord, StopWord},
    wire::{Leadership, Message, Stamp, Status},
};

pub use self::words::*;

pub(crate) const WIDE: u16 = 16;
const UNBATCHED_TICKS: i64 = 12;
/// Enough to go by ticks, and too little to linger.
const BATCHED_TICKS: i64 = 6;

impl GroupMembership {
    pub(crate) fn gathered(place: GroupPlace) -> Self {
        let GroupPlace { group, formed, window, index, size, ordered, next } = place;
        let (ticket, formed) = (Ticket(group.number), Some((group.term, formed)));
        Self { ticket, decider: group.shard, index, size, ordered, next, deadline: window, formed }
    }

    pub(crate) fn group(&self, sender: Address) -> GroupId {
        let keeper = Address::Actor(ActorId { shard: self.decider, slot: u32::MAX });
        let (from, term) = self.formed.map_or((sender, Term(0)), |(term, _)| (keeper, term));
        GroupId { ticket: self.ticket, from, term }
    }

    /// So many members that the verdict takes several ticks, and a second round is dear.
    pub(crate) fn is_wide(&self) -> bool {
        self.size >= WIDE
    }

    /// When the group's window began, for a member that was `sent` then.
    pub(crate) fn began(&self, sent: Moment) -> Moment {
        self.formed.map_or(sent, |(_, formed)| formed)
    }

    /// One for each member. The decider is one of their shards, chosen so that the work spreads.
    pub(crate) fn of(
        group: GroupId,
        members: &[ActorId],
        ordered: bool,
        deadline: Span,
    ) -> impl Iterator<Item = Self> {
        (0..members.len()).map(move |index| Self {
            ticket: group.ticket,
            decider: members[scatter(group, members.len() as u64) as usize].shard,
            index: index as u16,
            size: members.len() as u16,
            ordered,
            next: members.get(index + 1).filter(|_| ordered).map(|next| next.shard),
            deadline,
            formed: None,
        })
    }
}

impl Message {
    /// The deadline to batch it by. A group needs most of its window to find a time that suits all its members.
    pub(crate) fn wanted_by(&self, tick: Span) -> UpperTime {
        let Some(group) = &self.group else {
            return crate::wire::wanted_alone_by(self.sent, self.deadline, tick);
        };
        let steps = if group.ordered { i64::from(group.size) } else { 0 };
        if self.deadline < tick * UNBATCHED_TICKS + tick / 2 * steps {
            self.sent.upper
        } else {
            self.sent.upper + (self.deadline / 4).max(tick * BATCHED_TICKS)
        }
    }
}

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
    /// Between the keeper of a rule across actors and a shard that it concerns.
    Rule {
        from: (ShardId, Leadership),
        stamp: Stamp,
        word: RuleMessage,
    },
    Call(Box<Call>),
    /// For a client: every member of the group that it sent with this ticket is booked.
    Accepted(Ticket),
    /// For the sender of a group, whose decider has heard only from these shards.
    Incomplete {
        group: GroupId,
        heard: Vec<ShardId>,
        /// The decider, once it has waited for long.
        answer_to: Option<ShardId>,
    },
    /// The sender's answer, if it no longer has all of the members under way.
    Forsaken(GroupId),
    /// For a follower of the shard that says it.
    Vouched(Box<Vouched>),
    /// A shard has logged the commit, and will never ask again.
    Applied {
        group: GroupId,
        shard: ShardId,
    },
}

#[derive(Clone, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// The group is accepted, nothing is decided, and every earlier round is void.
    Retry,
    Commit,
    /// What becomes of each member.
    Abort(Status),
    /// A commit that ends this era. It is logged, so that a decider that restarts cannot forget it.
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
