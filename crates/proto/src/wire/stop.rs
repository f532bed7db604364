//! What a stop is. Every trip, witness and replay carries all of it, so the right resume ends it on whichever way it came.

use std::{cell::Cell, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, de::Error};

use super::{Epoch, MessageId};
use crate::{ActorId, Blob, Kind, Moment, SetId, Span, UpperTime};

/// Who sent a stop, as rules tell senders apart.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stopper {
    /// It is a default stop, which any resume ends.
    Nobody,
    Actor(ActorId),
    /// A client, by the name of its key. That key may send the stop's resume, and is no operator's.
    Key(#[serde(deserialize_with = "shared_name")] Arc<str>),
    /// Likewise, but an operator's.
    OperatorKey(#[serde(deserialize_with = "shared_name")] Arc<str>),
    /// A client whose key may not send the stop's resume.
    StopOnlyKey(#[serde(deserialize_with = "shared_name")] Arc<str>),
    /// A rule, for a demand that this actor has not met.
    Alarm(ActorId),
    /// It stands for stops that may have come from any key.
    Unknown,
    /// A client under a release that did not note what its key may send. That shows when the key next connects.
    UnmetKey(Arc<str>),
}

impl Stopper {
    pub(crate) fn key_name(&self) -> Option<&Arc<str>> {
        match self {
            Self::Key(name) | Self::OperatorKey(name) | Self::StopOnlyKey(name) | Self::UnmetKey(name) => {
                Some(name)
            }
            Self::Nobody | Self::Actor(_) | Self::Alarm(_) | Self::Unknown => None,
        }
    }
}

/// A broadcast brings the same name once for each machine, so a name that is the same as the last shares its memory.
fn shared_name<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<str>, D::Error> {
    thread_local!(static LAST: Cell<Option<Arc<str>>> = const { Cell::new(None) });
    let bytes = <&[u8]>::deserialize(deserializer)?;
    let name = match LAST.take().filter(|last| last.as_bytes() == bytes) {
        Some(last) => last,
        None => str::from_utf8(bytes).map_err(D::Error::custom)?.into(),
    };
    LAST.set(Some(name.clone()));
    Ok(name)
}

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

impl Stop {
    /// About what it takes of a frame, with what travels beside it.
    pub(crate) fn bytes(&self) -> usize {
        80 + self.payload.len() + self.from.key_name().map_or(0, |name| name.len())
    }

    /// For where there is no room for it. A default stop then stands for it, which closes all that any sender's would.
    pub(crate) fn as_nobodys(&self) -> Self {
        Self { from: Stopper::Nobody, payload: Blob::default(), ..*self }
    }
}

/// A trip's stop for one actor, which that one's log may lack. Part of the disk format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OwedStop {
    pub id: MessageId,
    /// Of its sender. One that has lost turns uses their numbers again, but in another epoch.
    pub epoch: Epoch,
    pub slot: u32,
    /// Which of its party's senders has sent it. Each has an order of its own.
    pub sender: u32,
    pub stop: Stop,
    /// It also stands for the stops that were dropped in its favour, of which the first was given this much earlier. That is
    /// zero unless its set is dynamic, and so may have lost a member in between.
    pub lasted: Span,
    /// Until then its own message may have a turn.
    pub expires: UpperTime,
    /// Its sender reaches all of its scope. A key that reaches only some members is no holder of a dynamic set, since its
    /// resume could not end such a stop.
    pub holds_set: bool,
    /// Its sender may stop this actor. Otherwise it counts only for its dynamic set.
    pub is_for_actor: bool,
    /// Its sender has given up on the message, and repeats it until it is told that the log has it.
    pub is_late: bool,
}

/// Says that the log has the stop of this name, for as long as it had [lasted](OwedStop::lasted) by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Noted<Name> {
    pub name: Name,
    pub lasted: Span,
}

impl<Name> Noted<Name> {
    /// For a message that needs no repeat, whatever it stands for.
    pub(crate) fn wholly(name: Name) -> Self {
        Self { name, lasted: Span(i64::MAX) }
    }
}

/// How long a stop has lasted once it also stands for an `earlier` one. Each is given with how long it had lasted.
pub(crate) fn lasted_with((given, lasted): (Moment, Span), earlier: (Moment, Span)) -> Span {
    lasted.max(given.since(earlier.0).most + earlier.1)
}

impl OwedStop {
    pub(crate) fn noted(&self) -> Noted<MessageId> {
        Noted { name: self.id, lasted: self.lasted }
    }

    pub(crate) fn as_nobodys(&self) -> Self {
        Self { stop: self.stop.as_nobodys(), ..*self }
    }
}
