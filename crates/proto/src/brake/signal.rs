//! What a gateway's program is handed.

use std::time::Duration;

use crate::{ActorId, Address, Blob, Instant, Kind, Priority, Span, Ticket, Timeline, UpperTime};

/// What an endpoint is handed.
#[derive(Debug)]
pub enum Signal {
    Command(Command),
    Trip(Trip),
    GoSafe(GoSafe),
}

/// A stop that has come straight from a replica. Its turn may not have run yet, and may never count.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Trip {
    /// The stop's kind.
    pub kind: Kind,
    /// Who sent the stop.
    pub from: Address,
    /// What that send returned.
    pub ticket: Ticket,
    /// The most that can have passed since, if that is known.
    pub age: Option<Duration>,
}

/// The machine must brake. It needs no resume.
#[derive(Debug)]
pub struct GoSafe {
    /// The latest safety command that it stands for. That one has expired, and is only information.
    pub stands_for: Option<Command>,
    /// It is the one with which the attachment begins.
    pub is_first: bool,
}

/// What an actor sent to this client.
#[derive(Debug)]
pub struct Command {
    pub from: ActorId,
    /// An endpoint, or one of this client's senders.
    pub to: Address,
    pub kind: Kind,
    pub priority: Priority,
    pub payload: Blob,
    /// It must not be acted on after this.
    pub expires: Instant,
    /// The sender and ticket of the trip that its turn latched, if this gateway was handed that.
    pub trip: Option<(Address, Ticket)>,
}

impl Command {
    /// The conversion rounds up, and an expiry must round down.
    pub(crate) fn local_expiry(timeline: &Timeline, expires: UpperTime) -> Instant {
        timeline.when_upper(expires) - Span(3)
    }
}
