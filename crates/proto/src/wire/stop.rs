//! What a stop is. Every trip, witness and replay carries all of it, so the right resume ends it on whichever way it came.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ActorId, Blob, Kind, Moment, SetId};

/// Who sent a stop, as rules tell senders apart.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stopper {
    /// It is a default stop, which any resume ends.
    Nobody,
    Actor(ActorId),
    /// A client, by the name of its key. That key may send the stop's resume, and is no operator's.
    Key(Arc<str>),
    /// Likewise, but an operator's.
    OperatorKey(Arc<str>),
    /// A client whose key may not send the stop's resume.
    StopOnlyKey(Arc<str>),
    /// A rule, for a demand that this actor has not met.
    Alarm(ActorId),
    /// It stands for stops that may have come from any key.
    Unknown,
}

impl Stopper {
    pub(crate) fn key_name(&self) -> Option<&Arc<str>> {
        match self {
            Self::Key(name) | Self::OperatorKey(name) | Self::StopOnlyKey(name) => Some(name),
            Self::Nobody | Self::Actor(_) | Self::Alarm(_) | Self::Unknown => None,
        }
    }
}

#[allow(dead_code)]
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Stop {
    pub kind: Kind,
    pub from: Stopper,
    /// Its fields. One from [nobody](Stopper::Nobody) runs with those of its scope's default stop instead.
    pub payload: Blob,
    /// The set, fixed or dynamic, to which it was broadcast. `None` if it was sent to the actor alone.
    pub scope: Option<SetId>,
    /// On the timeline of whoever holds it. Only a resume that was surely decided later ends it.
    pub given: Moment,
}
