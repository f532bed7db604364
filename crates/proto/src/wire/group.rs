//! What a message carries as a member of a [group](crate::group).

use std::hash::Hash;

use serde::{Deserialize, Serialize};

use crate::{Address, Moment, ShardId, Span, Term, Ticket};

/// A message's place in a group.
#[derive(Clone, Copy, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub struct GroupMembership {
    /// Its sender's. A shard mixes its leader's epoch into that.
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupId {
    pub ticket: Ticket,
    pub from: Address,
    /// For a gathered group, the term in which its keeper formed it.
    pub term: Term,
}
