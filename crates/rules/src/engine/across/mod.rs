//! Rules across actors.
//!
//! Each key's cell is kept in one shard, its *owner*. Before a matching message runs, its own shard
//! *claims* a *pass* from the owner, which lends one for a cell at a time and only while the gate is
//! open. The pass comes back with the turn's times, or unused. So the turns of one key follow one
//! another in true time, and each is judged on all that came before.
//!
//! Only loans and uses are logged. A claim belongs to one term and is never revived, so a leader that
//! finds neither the claim nor a use in its committed log knows that the pass will never be used.

mod claims;
mod owner;
mod recalls;

use postcard::experimental::serialized_size;
use serde::{Deserialize, Serialize};

use super::{Change, Decided, OVERHEAD, Poll, RuleId, Timing, Touch};
use tidegate_base::{ActorId, LowerTime, Moment, Reason, ShardId, Span, Term, UpperTime};

pub use self::{
    claims::{Claims, PassState},
    owner::{Kept, Owner},
    recalls::{Permitted, Recall, lapsed},
};

/// What has had no answer for this long is said again.
pub const REPEAT: Span = Span::millis(10);
/// A claim that is known to be waiting is renewed this often, in case the owner has changed leader.
const RENEW: Span = Span::millis(40);

/// Names a claim or a pass by the leadership that made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial {
    pub shard: ShardId,
    pub term: Term,
    pub number: u64,
}

impl Serial {
    fn next(&mut self) -> Self {
        self.number += 1;
        *self
    }
}

/// Times are on the timeline of the shard that says it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RuleMessage {
    ToOwner(ToOwner),
    ToClaimant(ToClaimant),
    Loss(Loss),
    Poll(Poll),
    Recall(Recall),
    Recount(RuleId, Recount),
    /// With the slot of the actor that has retired, and its cell.
    Farewell(Farewell, u32, super::CellKey),
}

/// How an owner comes to remove a cell that only a retired actor could touch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Farewell {
    Ask,
    Done,
}

/// Between a shard that may have lost turns and each other one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Loss {
    WentBack,
    /// With the end of what it has had on each of that shard's streams.
    Heard {
        told_in: Term,
        had: Vec<(tidegate_base::wire::Track, u64)>,
        /// Its own streams to that shard, as they were when it last went back itself, and as they are.
        sent: Vec<(tidegate_base::wire::Track, [tidegate_base::wire::Sent; 2])>,
    },
}

/// How an owner and a claimant compare their sums of the passes that were used for one rule.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Recount {
    /// From a claimant that may have lost turns.
    Offer,
    Ask {
        taken: u64,
    },
    Answer {
        asked_in: Term,
        taken: u64,
        used: u64,
    },
    Done {
        answered_in: Term,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToOwner {
    PassClaim {
        claim: Serial,
        actor: ActorId,
        touches: Vec<Touch>,
        deadline: UpperTime,
        /// A timer's slack ends then. It gets no pass if a rule has held it since.
        stale_at: UpperTime,
        /// Since its message arrived.
        waited: Span,
        decided: Box<Decided>,
    },
    Withdraw {
        claim: Serial,
    },
    /// With how long the commands of its turn can still leave.
    Return {
        pass: Serial,
        from: ShardId,
        used: Option<Timing>,
        commands_last: Span,
    },
    Recalled {
        recall: Recall,
        from: ShardId,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToClaimant {
    /// Another pass is out for one of its cells.
    Queued {
        claim: Serial,
    },
    Held {
        claim: Serial,
        reason: Reason,
    },
    Pass {
        claim: Serial,
        pass: Serial,
        until: UpperTime,
    },
    /// The message would open what has been closed since it was decided. The owner has dropped the claim.
    Stale {
        claim: Serial,
    },
    /// The owner has logged the return.
    Returned {
        pass: Serial,
    },
    /// The message is now a member of a group, which its claims' shards run like any other.
    Join {
        claim: Serial,
        place: GroupPlace,
    },
    /// Like `Stale`, for a revocation under this rule whose key the owner has forgotten.
    Forgotten {
        claim: Serial,
        rule: super::RuleId,
    },
}

/// One place in a gathered group.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GroupPlace {
    pub group: Serial,
    /// Every member's turn must end within `window` of this.
    pub formed: Moment,
    pub window: Span,
    pub index: u16,
    pub size: u16,
    pub ordered: bool,
    pub next: Option<ShardId>,
}

/// An owner's record of a pass that is out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loan {
    claim: Serial,
    touches: Vec<Touch>,
    since: Moment,
    until: UpperTime,
}

/// What the leader is to do, in order.
#[derive(Debug)]
pub enum Action {
    Say(ShardId, RuleMessage),
    /// Say it to every replica, since the leader has not answered.
    Insist(ShardId, RuleMessage),
    /// Say it once all that has been logged so far is committed.
    Vouch(ShardId, RuleMessage),
    /// With its message's [pair](Decided::pair).
    Lend(Serial, Box<Loan>, Option<u64>),
    /// The end of a loan, the shard that used it, and what that turn did to the cells. They count together or not at all.
    TakeBack(Serial, Option<ShardId>, Vec<Change>),
    /// Add a pass that is being used to the sums of these rules.
    Count(Serial, Vec<RuleId>),
    Use(Serial, Option<Timing>),
    /// Vouch for the return of a pass, with its turn's times if it was used, and then its cells unless an earlier leader used it.
    Return(Serial, Option<Timing>, Option<Vec<u64>>),
    /// Log which shards' commands may rest on this cell, and until when.
    Permit(u64, Vec<(ShardId, LowerTime)>),
    /// Log the withdrawal of the commands that rest on this cell.
    Withdraw(u64),

    RecordNothing,
    Held(u64, Reason),
    /// The message is too old for what it would open.
    Stale(u64, super::Stale),
    /// The message has its passes.
    Wake(u64),
    Join(u64, GroupPlace),
}

impl Action {
    /// The room that it needs in the open entry.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Lend(_, loan, _) => OVERHEAD + serialized_size(loan).unwrap_or(0),
            Self::Use(..) | Self::Join(..) => OVERHEAD,
            Self::Permit(_, shards) => 64 + shards.len() * 16,
            _ => 0,
        }
    }
}

/// The present, on this shard's timeline and on that of the shard that is heard.
#[derive(Clone, Copy, Debug)]
pub struct Present {
    pub ours: Moment,
    pub theirs: Moment,
}

impl Present {
    /// Their limit, no later than it truly is.
    fn limit(self, limit: UpperTime) -> UpperTime {
        if [UpperTime::LONG_AGO, UpperTime::NEVER].contains(&limit) {
            limit
        } else {
            self.ours.upper + (limit - self.theirs.upper)
        }
    }
}
