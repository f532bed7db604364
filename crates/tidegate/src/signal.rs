//! What equipment is told.

use tidegate_proto as proto;

use crate::{Command, Trip};

/// What an endpoint is told. The machine must brake on everything but a [`Command`].
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Signal {
    /// From an actor. Commands come in order, at most once, and never after they have expired.
    Command(Command),
    /// A declared stop, ahead of its turn. No ordinary command follows until the actor's latch has it too.
    Trip(Trip),
    /// A safety command could not be handed over as it was, or the attachment has just begun.
    GoSafe(GoSafe),
    /// No command has come for the time given to [`Attachment::silence_after`](crate::Attachment::silence_after).
    /// Told once a silence, and at once if the connection ends.
    Silence,
}

/// Brakes the machine, and needs no resume: the next ordinary command may move it.
#[derive(Clone, Debug)]
pub struct GoSafe {
    stands_for: Option<Command>,
    is_first: bool,
}

impl GoSafe {
    /// The latest safety command that this stands for. It has expired, and is only information.
    pub fn stands_for(&self) -> Option<&Command> {
        self.stands_for.as_ref()
    }

    /// Whether it is the one with which the attachment begins.
    pub fn is_first(&self) -> bool {
        self.is_first
    }
}

impl From<proto::Signal> for Signal {
    fn from(signal: proto::Signal) -> Self {
        match signal {
            proto::Signal::Command(command) => Self::Command(command.into()),
            proto::Signal::Trip(trip) => Self::Trip(trip),
            proto::Signal::GoSafe(proto::GoSafe { stands_for, is_first }) => {
                Self::GoSafe(GoSafe { stands_for: stands_for.map(Command::from), is_first })
            }
        }
    }
}
