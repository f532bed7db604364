//! All that a shard's state says of one actor.

use serde::{Deserialize, Serialize};

use crate::{
    EndpointId, Priority, Reason, SetId, Shown, Span,
    history::{Source, Told},
    rules::RuleView,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspection {
    /// By [`Part`]: as JSON, or why that cannot be.
    pub parts: [Result<String, Box<str>>; 2],
    pub saved_bytes: [usize; 2],
    /// Those that have had no resume.
    pub stops: Vec<Told>,
    /// The first few, and how many there are.
    pub timers: (Vec<TimerView>, usize),
    pub waiting: (Vec<Pending>, usize),
    /// Of the dynamic sets.
    pub sets: Vec<(SetId, Membership)>,
    /// Its own endpoints, each with the key of the gateway that last attached and has not left.
    pub endpoints: Vec<(EndpointId, Option<Box<str>>)>,
    pub rules: Vec<RuleView>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimerView {
    pub shown: Shown,
    /// Negative if it is overdue.
    pub due_in: Span,
}

/// A message that has had no turn yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pending {
    pub from: Source,
    pub shown: Shown,
    pub priority: Priority,
    pub released_in: Span,
    pub expires_in: Span,
    /// By a rule on its own actor.
    pub held: Option<Reason>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Membership {
    Joining,
    Member,
    Leaving,
}
