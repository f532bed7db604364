//! What a shard keeps for people to read afterwards: who stopped what, and what was withheld.
//!
//! A leader's [`Recorder`] writes each record into the entry of the event itself, so a record counts exactly if its
//! event does, and costs no packet or sync of its own. Every replica keeps the latest in [two rings](Ring), and
//! [inquiries](crate::inquiry) serve what is committed. Nothing in the protocol reads them.

mod page;

use serde::{Deserialize, Serialize};

pub use self::page::{Filter, Found, Gap, Page, RingMark, Seam, Since, Told};
pub use crate::WallTime;
pub(crate) use crate::trips::{RESUME, STOP};
use crate::{ActorId, Blob, EndpointId, Kind, Order, Priority, Reason, Span};

/// Each has its own room, so no flood of other events pushes out a stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ring {
    /// Safety messages that were accepted, safety commands, gateways and operators' orders.
    Safety,
    Other,
}

impl Ring {
    pub const ALL: [Self; 2] = [Self::Safety, Self::Other];

    /// Every snapshot copies a full ring. Replicas must agree on this.
    pub const fn bytes_max(self) -> usize {
        match self {
            Self::Safety => 256 << 10,
            Self::Other => 128 << 10,
        }
    }
}

/// Rings hold it encoded, and one that cannot be decoded is skipped as unknown. So variants may be appended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Happened {
    /// To the record's actor. `took` is the most that can have passed since it was sent, or the least if the shard
    /// has lost the time since.
    Message {
        from: Source,
        letter: Contents,
        ending: Ending,
        took: Span,
    },
    /// From the record's actor. `took` is the most from its turn until it was handed over or given up.
    Command {
        to: EndpointId,
        letter: Contents,
        ending: Ending,
        took: Span,
    },
    Attached {
        endpoint: EndpointId,
        key: Box<str>,
    },
    /// Unless it was `clean`, the gateway had a trip open.
    Left {
        endpoint: EndpointId,
        key: Box<str>,
        clean: bool,
    },
    Order {
        key: Box<str>,
        order: Order,
    },
    /// From here on, the program with this digest runs the shard's turns.
    Program {
        digest: u64,
    },
    /// Failures that have no record of their own, by the name of their reason.
    Failures {
        over: Span,
        counts: Vec<(Priority, Box<str>, u64)>,
    },
    /// As [`Command`](Self::Command), which stood for these too until 0.6.0.
    SafetyCommand {
        to: EndpointId,
        letter: Contents,
        ending: Ending,
        took: Span,
        occasion: Occasion,
        /// It has an earlier record, as `Unconfirmed`.
        settles: bool,
    },
    /// The shard goes on from a copy, or after a loss that an operator has accepted.
    Restored,
}

/// What the turn that sent a safety command was for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Occasion {
    /// A stop, or whatever else is no resume. A safety message was sent at most this long `before` the command.
    Stop {
        before: Span,
    },
    Resume,
    /// Its gateway had braked already, for a trip or on attaching, and asked for it.
    DefaultStop,
    /// An earlier leader ran it, and it may have been a stop.
    Unknown,
    /// A stop whose trip the gateway took sooner, at most this long `after` the stop was sent.
    Tripped {
        after: Span,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    /// A client, by the name of its key.
    Key(Box<str>),
    /// A gateway with this key asked for the stop that had tripped it.
    DefaultStop(Box<str>),
    Actor(ActorId),
    Timer,
    /// A rule sent it, for a demand that this actor did not meet.
    Alarm(ActorId),
    /// It is the default stop for an actor that joined a stopped set.
    StoppedSet,
    /// This sender's stop of a set stood, and was given to an actor that lacked it.
    Replay(Box<Source>),
    /// Only of a stop that stands: it is a gateway's or a set's default stop.
    Default,
    /// Only of a stop that stands: nothing is kept of its sender.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    pub kind: Kind,
    pub priority: Priority,
    /// Unless it is too large to keep.
    pub payload: Option<Blob>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    Delivered,
    Refused(Reason),
    Missed(Reason),
    Unconfirmed,
}

impl Happened {
    pub fn contents(&self) -> Option<&Contents> {
        match self {
            Self::Message { letter, .. }
            | Self::Command { letter, .. }
            | Self::SafetyCommand { letter, .. } => Some(letter),
            _ => None,
        }
    }
}
