//! What a message carries as a member of a group.

use std::hash::Hash;

use serde::{Deserialize, Serialize};

use super::Message;
use crate::{ActorId, Address, Moment, ShardId, Span, Term, Ticket, UpperTime, ids::scatter};

/// A message's place in a group.
#[derive(Clone, Copy, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub struct GroupMembership {
    /// Its sender's. A shard mixes its leader's epoch into that.
    pub ticket: Ticket,
    pub coordinator: ShardId,
    pub index: u16,
    pub size: u16,
    pub ordered: bool,
    /// In an ordered group, the shard of the next member.
    pub next: Option<ShardId>,
    /// The group's deadline, which rules may tighten for one member but not for the coordinator.
    pub deadline: Span,
    /// If a rule gathered the group: in which term of the coordinator, and the moment that `deadline` runs from.
    pub formed: Option<(Term, Moment)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupId {
    pub ticket: Ticket,
    pub from: Address,
    /// For a gathered group, the term in which its owner formed it.
    pub term: Term,
}

pub const WIDE: u16 = 16;
const UNBATCHED_TICKS: i64 = 12;
/// Enough to go by ticks, and too little to linger.
const BATCHED_TICKS: i64 = 6;

impl GroupMembership {
    pub fn group(&self, sender: Address) -> GroupId {
        let owner = Address::Actor(ActorId { shard: self.coordinator, slot: u32::MAX });
        let (from, term) = self.formed.map_or((sender, Term(0)), |(term, _)| (owner, term));
        GroupId { ticket: self.ticket, from, term }
    }

    /// So many members that the verdict takes several ticks, and a second round is dear.
    pub fn is_wide(&self) -> bool {
        self.size >= WIDE
    }

    /// When the group's window began, for a member that was `sent` then.
    pub fn began(&self, sent: Moment) -> Moment {
        self.formed.map_or(sent, |(_, formed)| formed)
    }

    /// One for each member. The coordinator is one of their shards, chosen so that the work spreads.
    pub fn of(
        group: GroupId,
        members: &[ActorId],
        ordered: bool,
        deadline: Span,
    ) -> impl Iterator<Item = Self> {
        (0..members.len()).map(move |index| Self {
            ticket: group.ticket,
            coordinator: members[scatter(group, members.len() as u64) as usize].shard,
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
    pub fn wanted_by(&self, period: Span) -> UpperTime {
        let Some(group) = &self.group else {
            return crate::wire::wanted_alone_by(self.sent, self.deadline, period);
        };
        let steps = if group.ordered { i64::from(group.size) } else { 0 };
        if self.deadline < period * UNBATCHED_TICKS + period / 2 * steps {
            self.sent.upper
        } else {
            self.sent.upper + (self.deadline / 4).max(period * BATCHED_TICKS)
        }
    }
}
