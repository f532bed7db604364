//! What the [`Coordinator`](super::Coordinator) and the [`Participant`](super::Participant) ask of their leader.

use crate::{
    ShardId, UpperTime,
    group::{GroupId, Word},
    state::Decision,
    stream::Status,
};

/// They must be carried out in order. A member is named by the number of its message.
#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Action {
    Say(Said),
    /// Once every change so far is committed.
    AfterCommit(Committed),
    /// Seal the open entry at once, or else at the next tick.
    Seal {
        at_once: bool,
    },
    Record(GroupId, Option<Decision>),
    /// Log a change that does nothing.
    RecordNothing,
    /// Move the member's claim on a worker into this time.
    Reserve {
        member: u64,
        from: UpperTime,
        until: UpperTime,
    },
    /// The word to go may come at any moment, and should not find the worker in a long batch.
    Expect,
    /// Its turn is wanted now.
    Run(u64),
    /// Other turns may go ahead of its provisional one in this era too.
    Renew {
        member: u64,
        era: u64,
    },
    /// Its provisional turn counts, or vanishes.
    Resolve {
        member: u64,
        counts: bool,
    },
    End(u64, Status),
    /// End it as if its deadline had come.
    Expire(u64),
    /// Tell the client that sent this member that its whole group is accepted.
    Accept(u64),
    /// Tell the group's sender that only these shards have its members.
    Remind {
        group: GroupId,
        heard: Vec<ShardId>,
        is_repeat: bool,
    },
    EndEra(u64),
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Said {
    pub to: ShardId,
    pub word: Word,
    pub post: Post,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Post {
    Prompt,
    /// The receiver reads it at its next tick.
    ForTick,
    /// It also waits for this node's tick.
    WithTick,
    /// To all three replicas, in case the shard has a new leader.
    ToAll,
}

impl Post {
    pub(super) fn of(is_patient: bool) -> Self {
        if is_patient { Self::ForTick } else { Self::Prompt }
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Committed {
    Say(Said),
    /// It will be said anyway, but is worth a packet to have it heard sooner, as soon as two replicas vouch for it.
    Vouch(Said),
    /// For the participant.
    Fact(GroupId, Fact),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fact {
    Admitted { member: u64 },
    Ran { member: u64, round: u32 },
    Accepted,
}
