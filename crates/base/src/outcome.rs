//! What became of a message.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, de::Error};

use crate::{ActorId, Address, Age, Span};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// Not accepted, and can never be delivered. A trip's stop is replayed all the same, here and if it is missed.
    Refused(Reason),
    /// Time is reserved for it, and it is synced on two nodes. Not final.
    Accepted,
    /// Its turn ran inside its window, and counts. The whole turn lay between these two times ago,
    /// counted from the moment of the report.
    Delivered(Age),
    /// Was not delivered and never will be.
    Missed(Reason),
    /// It ran in time or not at all, and can no longer start. Unless `last`, another report follows.
    Unconfirmed { last: bool },
}

impl Outcome {
    /// Whether no further report follows.
    pub fn is_final(&self) -> bool {
        !matches!(self, Self::Accepted | Self::Unconfirmed { last: false })
    }
}

/// Why a message was refused or missed.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Hash,
    Serialize,
    Deserialize,
    thiserror::Error,
    strum::IntoStaticStr,
    strum::VariantNames,
)]
#[strum(serialize_all = "snake_case")]
#[non_exhaustive]
pub enum Reason {
    #[error("overloaded; try again in {retry_after:?}")]
    Overloaded { retry_after: Span },
    #[error("the deadline is too short; it needs {shortest:?}")]
    DeadlineTooShort { shortest: Span },
    #[error("the deadline lies more than a day ahead")]
    DeadlineTooFar,
    #[error("the clocks are only known to within {width:?}, which the window has no room for")]
    ClockTooUncertain { width: Span },
    #[error("the deadline passed before its turn could run")]
    Expired,
    #[error("rule {rule} was not met: {waited_for}")]
    Constraint { rule: Box<str>, waited_for: Box<str> },
    #[error("a safety message or the closing of a rule went ahead of it")]
    Superseded,
    #[error("its group was aborted: {why}")]
    GroupAborted {
        member: Option<ActorId>,
        #[serde(deserialize_with = "shallow")]
        why: Box<Reason>,
    },
    #[error("not every member of the group voted in time")]
    VotesMissing,
    #[error("the handler failed: {0}")]
    HandlerFailed(Box<str>),
    #[error("there is no such actor or endpoint")]
    NoSuchTarget,
    #[error("the target has no handler for this kind of message at this priority")]
    NoHandler,
    #[error("no client is attached as this endpoint")]
    NotAttached,
    #[error("it is larger than the limit of {limit}")]
    TooLarge { limit: u32 },
    #[error("the sender's key does not allow it")]
    Forbidden,
    #[error("a safety message cannot be held back, be a member of a group or have an id")]
    SafetyCannotWait,
    #[error("a group's members must be distinct actors, and either all stops or none")]
    InvalidGroup,
    #[error("the actor has retired")]
    Retired,
    #[error("the actor is not in the set")]
    NotAMember,
    #[error("the client's connection has ended")]
    Disconnected,
    #[error("the time was lost in a full outage, so its deadline may have passed")]
    TimeLost,
    #[error("its sender was restored from an older backup than its target; send it again")]
    Restored,
    /// A reason of a later release, in its words. A peer that may not know a reason is given this one.
    #[error("{0}")]
    Other(Box<str>),
    #[error("an outage or a queue held it up on its way, until too little of its time was left")]
    Delayed,
    #[error("an earlier message has this id, with other content")]
    IdReused,
    #[error("an earlier message with this id has no outcome yet; try again in {retry_after:?}")]
    IdPending { retry_after: Span },
    #[error("the shard has no room to keep another id; try again in {retry_after:?}")]
    IdsFull { retry_after: Span },
    #[error("rule {rule} no longer remembers that far back, and so may have forbidden it")]
    PastUnknown { rule: Box<str> },
}

impl Reason {
    /// Each reason's name in metrics.
    pub const NAMES: &[&str] = <Self as strum::VariantNames>::VARIANTS;

    /// When to try again, if it says.
    pub fn retry_after(&self) -> Option<Span> {
        match *self {
            Self::Overloaded { retry_after }
            | Self::IdPending { retry_after }
            | Self::IdsFull { retry_after } => Some(retry_after),
            _ => None,
        }
    }
}

/// Reasons nest at two bytes a level, so one envelope of them would overflow the stack.
fn shallow<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Box<Reason>, D::Error> {
    const DEPTH_MAX: u8 = 4;
    thread_local!(static DEPTH: Cell<u8> = const { Cell::new(0) });
    let depth = DEPTH.get();
    if depth == DEPTH_MAX {
        return Err(D::Error::custom("reasons are nested too deeply"));
    }
    DEPTH.set(depth + 1);
    let why = Box::deserialize(deserializer);
    DEPTH.set(depth);
    why
}

/// An outcome, with the letter that it concerns.
#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    pub ticket: crate::Ticket,
    pub to: Address,
    pub kind: crate::Kind,
    pub outcome: Outcome,
    /// The message itself, unless it was delivered or accepted.
    pub payload: Option<crate::Blob>,
    /// How long it waited while an undecided group, a set, a long turn or the logging of a large one held its actor. Behind the
    /// turn that sent, that counts from the deadline, or for a send that was refused at once from the turn's start.
    pub held: Span,
    /// How long it had waited when its shard's present leader took it on. Only earlier leaders knew what for.
    pub before_takeover: Span,
}
