//! What a group's members and its decider say to each other.
//!
//! Deciding first and running afterwards would tear a group whenever a partition caught the decision
//! on its way. So members run provisionally, commit that, and vote; the decider logs one verdict; and the
//! turns then count or vanish. If voting stalls, the decider logs a new *round*, which frees the members'
//! actors and voids all earlier votes.
//!
//! A member that has run must wait for the verdict, however long the decider is cut off. So none runs
//! until the decider has just heard that all are ready, which leaves a round trip or two for that to happen.
//! A wide group takes longer, so other turns go ahead of its members' (`leader/redo.rs`).

use std::hash::{BuildHasher, Hash};

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::{
    ActorId, Address, Lane, Moment, Reason, ShardId, Span, Term, Ticket, UpperTime,
    net::frame::{Leadership, Stamp},
    rules::across::{GroupPlace, RuleMessage},
    sets::{SetWord, StopWord},
    stream::{Message, Status},
};

pub(crate) const WIDE: u16 = 16;
const UNBATCHED_TICKS: i64 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct GroupId {
    pub ticket: Ticket,
    pub from: Address,
    /// For a gathered group, the term in which its keeper formed it.
    pub term: Term,
}

/// A message's place in a group.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct GroupMembership {
    pub ticket: Ticket,
    pub decider: ShardId,
    pub index: u16,
    pub size: u16,
    pub ordered: bool,
    /// In an ordered group, the shard of the next member.
    pub next: Option<ShardId>,
    /// The group's deadline, which rules may tighten for one member but not for the decider.
    pub deadline: Span,
    /// If a rule gathered the group: in which term of the decider, and the moment that `deadline` runs from.
    pub formed: Option<(Term, Moment)>,
}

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
    /// The deadline to batch it by. A group with a short one needs that time for its round.
    pub(crate) fn wanted_by(&self, tick: Span) -> UpperTime {
        let Some(group) = &self.group else { return self.expires() };
        let steps = if group.ordered { i64::from(group.size) } else { 0 };
        if self.deadline < tick * UNBATCHED_TICKS + tick / 2 * steps {
            self.sent.upper
        } else {
            self.expires()
        }
    }
}

/// A number below `bound` that looks random, and is the same for the same seed.
pub(crate) fn scatter(seed: impl Hash, bound: u64) -> u64 {
    (FxBuildHasher.hash_one(seed).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) % bound
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum GroupMessage {
    Vote(Vote),
    Set(SetWord),
    SetStop(StopWord),
    /// Between the keeper of a rule across actors and a shard that it concerns.
    Rule {
        from: (ShardId, Leadership),
        stamp: Stamp,
        word: RuleMessage,
    },
    /// Members may run: all of an atomic group, and those of an ordered group up to this one.
    Go {
        group: GroupId,
        round: u32,
        index: u16,
    },
    Verdict {
        group: GroupId,
        decider: ShardId,
        round: u32,
        verdict: Verdict,
    },
    /// A shard has logged the commit, and will never ask again.
    Applied {
        group: GroupId,
        shard: ShardId,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub group: GroupId,
    pub shard: ShardId,
    pub leader: Leadership,
    pub round: u32,
    pub size: u16,
    pub ballot: Ballot,
    /// Its members have time to spare and hold up nothing, so nobody need be woken for them.
    pub patient: bool,
    /// The voter's timeline, and the group's window on it.
    pub stamp: Stamp,
    pub sent: Moment,
    pub deadline: Span,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Ballot {
    /// This many of the shard's members stand, and their turns need this long. It replaces the shard's earlier word.
    Ready {
        count: u16,
        needs: Span,
        /// What they add to the length of an ordered group.
        chain: Span,
        /// One of them was waitlisted, so the group was never accepted.
        is_doubtful: bool,
        /// Orders one leader's words.
        serial: u32,
    },
    /// This many of the shard's members have committed provisional turns in this round.
    Yes(u16),
    /// One of this group's actors is needed for something that cannot wait for the verdict.
    GiveWay,
    No {
        member: ActorId,
        why: Reason,
        refused: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Verdict {
    /// Nothing is decided, and every earlier round is void.
    Retry,
    Commit,
    /// What becomes of each member.
    Abort(Status),
    /// A commit that ends this era. It is logged, so that a decider that restarts cannot forget it.
    WideCommit {
        era: u32,
    },
}

impl Verdict {
    pub(crate) fn commits(&self) -> bool {
        matches!(self, Self::Commit | Self::WideCommit { .. })
    }
}

impl GroupMessage {
    /// For a follower that passes it on.
    pub(crate) fn lane(&self) -> Lane {
        if let Self::Vote(Vote { patient: true, .. }) = self { Lane::Lazy } else { Lane::Prompt }
    }

    pub(crate) fn stamp_mut(&mut self) -> Option<&mut Stamp> {
        match self {
            Self::Vote(Vote { stamp, .. })
            | Self::Rule { stamp, .. }
            | Self::SetStop(StopWord::News { stamp, .. }) => Some(stamp),
            _ => None,
        }
    }
}
