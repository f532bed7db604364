//! What a stop is. Every trip, witness and replay carries all of it, so the right resume ends it on whichever way it came.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{ActorId, Blob, Kind, Moment, SetId};

/// Who sent a stop, as rules tell senders apart.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stopper {
    /// It is a default stop, or stands for one whose sender is unknown.
    Nobody,
    Actor(ActorId),
    /// A client, by the name of its key.
    Key(Arc<str>),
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
