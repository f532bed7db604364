//! What applying an op tells a leader, which has to act on it.

use std::sync::Arc;

use super::{SafetyCommand, Timer, TimerId};
use crate::{
    LowerTime,
    stream::{Inbound, MessageId, Status, StreamKey},
    wire::line::Line,
};

/// What a change means for a leader.
#[derive(Debug)]
pub(crate) enum Event {
    Admitted {
        id: MessageId,
        inbound: Arc<Inbound>,
        arrival: u64,
    },
    Decided {
        id: MessageId,
        arrival: u64,
        status: Status,
    },
    /// A repeat has the outcome of the message that it waited for.
    RepeatDecided {
        id: MessageId,
        /// Of its placeholder. A repeat that 0.8.0 logged has none.
        arrival: Option<u64>,
    },
    Posted {
        id: MessageId,
    },
    /// A safety command waits for its gateway.
    Issued {
        line: Line,
        expired: LowerTime,
    },
    /// A safety command has found no gateway.
    Unattached {
        line: Line,
        command: Arc<SafetyCommand>,
    },
    OutboxFloor {
        stream: StreamKey,
        floor: u64,
    },
    Noticed {
        slot: u32,
        seq: u64,
    },
    /// An actor has had its first turn, or this notice.
    Finished {
        slot: u32,
        notice: Option<u64>,
    },
    Timer {
        id: TimerId,
        old: Option<Timer>,
    },
    /// It has been raised, or has come back undelivered with this outcome.
    AlarmOwed {
        key: u64,
        failed: Option<Status>,
    },
    AlarmDone {
        key: u64,
    },
    /// A message has been admitted in the place of a timer or an alarm.
    StandsIn {
        id: MessageId,
    },
    /// No further copy of this command may be handed over.
    Withdrawn {
        id: MessageId,
    },
    /// One of the cells that are kept under this actor has changed.
    Cell {
        slot: u32,
        fingerprint: u64,
    },
    /// A date has fenced off some of the messages to this actor.
    Fenced {
        slot: u32,
    },
    /// An actor wants to join or leave a set.
    Restless {
        slot: u32,
    },
    Spawned {
        slot: u32,
    },
    Joined {
        id: MessageId,
    },
    Provisional {
        id: MessageId,
    },
}

impl Event {
    pub(crate) fn is_delivery(&self) -> bool {
        matches!(self, Self::Decided { status: Status::Delivered { .. }, .. })
    }
}

/// Collects events on a leader, and drops them on a follower.
pub(crate) struct Events<'a>(pub Option<&'a mut Vec<Event>>);

impl Events<'_> {
    pub(super) fn emit(&mut self, event: impl FnOnce() -> Event) {
        if let Some(events) = &mut self.0 {
            events.push(event());
        }
    }
}
