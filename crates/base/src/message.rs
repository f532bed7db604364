//! What a sender hands to the runtime.

use serde::{Deserialize, Serialize};

use crate::{Address, Blob, Kind, Span};

/// Decides who is refused under overload. The most urgent sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    Safety,
    Control,
    Normal,
    Bulk,
}

impl Priority {
    pub const ALL: [Self; 4] = [Self::Safety, Self::Control, Self::Normal, Self::Bulk];
}

/// One message and its target.
#[derive(Clone, Debug, PartialEq)]
pub struct Letter {
    pub to: Address,
    pub kind: Kind,
    pub payload: Blob,
}

/// When and how urgently to deliver.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Terms {
    pub priority: Priority,
    /// From when the message counts as sent.
    pub deadline: Span,
    /// Not to be delivered earlier than this, from when the message counts as sent.
    pub release: Span,
    /// It counts as sent this long before the call (for an actor, before the start of its turn).
    pub backdate: Span,
    /// It was decided this long before the call, by a timer or a command that has waited. A resume counts from then.
    pub decided_before: Span,
    /// Whether an actor is told of success too. A client always is.
    pub report_success: bool,
    /// It waits for no tick on its way or before its turn, however far off its deadline is.
    pub unbatched: bool,
}

/// How the letters of one send relate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Together {
    /// Each has its own outcome: a single message or a broadcast.
    Independent,
    /// Whole or not at all.
    Atomic,
    /// Atomic, and each turn ends before the next starts.
    Ordered,
}

/// The two separately serialized parts of an actor's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum Part {
    Body,
    Latch,
}
