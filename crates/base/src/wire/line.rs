//! The numbers and marks that order commands to equipment. `brake` says how.

use serde::{Deserialize, Serialize};

use super::{MessageId, Party};
use crate::{Blob, ClientId, EndpointId, Kind, LowerTime, Span, UpperTime, name_hash};

/// Stands for a safety command that its turn did not send, or could not.
pub const GO_SAFE: Kind = Kind(name_hash("tidegate/go-safe"));

/// The payload of a [`GO_SAFE`] that a shard sends as it begins to hold a machine for an operator.
pub const FOR_HOLD: &[u8] = b"hold";

pub fn begins_hold(kind: Kind, payload: &[u8]) -> bool {
    kind == GO_SAFE && payload == FOR_HOLD
}

/// A gateway's request for a default stop. Its payload is the endpoint and a `DefaultStop`.
pub const DEFAULT_STOP: Kind = Kind(name_hash("tidegate/default-stop"));

/// A default stop's machine has braked already. One late stop brings one from each of its machines, so they wait this
/// long for a repeat, and up to five times as long for further ones, or they would keep a slow cluster slow.
pub const DEFAULT_STOP_PATIENCE: Span = Span::millis(100);

/// Default stops have a sender of their own, so that they wait behind nothing. To rules it is nobody.
pub const DEFAULT_STOP_SENDER: u32 = u32::MAX >> 1;

/// An ordinary command. Its payload starts with a [`LineMark`] and the true kind.
pub(crate) const MARKED: Kind = Kind(name_hash("tidegate/command"));

/// An alarm that is an ordinary command. Inside its mark, its payload starts with a [`Tally`] and the true kind.
const TALLIED: Kind = Kind(name_hash("tidegate/alarm-command"));

/// Takes the place of a command or reply that may no longer be handed over.
pub const WITHDRAWN: Kind = Kind(name_hash("tidegate/withdrawn"));

/// What a mark adds to a payload, at most.
pub const MARK_BYTES_MAX: usize = 32;

/// One actor of a shard and one endpoint. Its safety commands are numbered from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Line {
    pub endpoint: EndpointId,
    pub slot: u32,
}

/// Names a safety command of one line. Its number alone does not, since a shard that has lost turns uses it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommandId {
    pub number: u64,
    /// When its turn ended. It stays on its shard's timeline, and is only ever tested for equality.
    pub ended: UpperTime,
}

/// Marks a command of a turn whose message is a declared trip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StopMark {
    /// As the actor's shard names the message. A timer has no name, and was no trip.
    pub id: Option<MessageId>,
}

impl StopMark {
    /// Whether the replicas that received the message have passed it on. A gateway's own default stop is not.
    pub fn is_tripped(self, gateway: ClientId) -> bool {
        self.id.is_some_and(|id| id.stream.track.is_safety() && id.stream.party != Party::Client(gateway))
    }
}

/// What an ordinary command's turn had seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LineMark {
    pub epoch: AttachmentEpoch,
    /// Of its line's last safety command in that epoch, or zero.
    pub number: u64,
}

impl LineMark {
    pub fn put(self, kind: Kind, payload: &[u8]) -> (Kind, Blob) {
        (MARKED, with_head(self, kind, payload))
    }

    /// The mark, kind and payload of an ordinary command.
    pub fn read(kind: Kind, payload: &[u8]) -> Option<(Self, Kind, &[u8])> {
        split_head((kind == MARKED).then_some(payload)?)
    }
}

/// How often an alarm had been raised at one of its tries. By this a gateway knows a try that it has had before.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tally {
    /// The alarm's key, and when its row was made.
    pub row: (u64, LowerTime),
    /// This many need no more tries.
    pub settled: u64,
    pub raised: u64,
}

impl Tally {
    pub fn put(self, kind: Kind, payload: &[u8]) -> (Kind, Blob) {
        (TALLIED, with_head(self, kind, payload))
    }

    pub fn read(kind: Kind, payload: &[u8]) -> Option<(Self, Kind, &[u8])> {
        split_head((kind == TALLIED).then_some(payload)?)
    }
}

fn with_head(head: impl Serialize, kind: Kind, payload: &[u8]) -> Blob {
    let mut bytes = Vec::with_capacity(MARK_BYTES_MAX + payload.len());
    crate::codec::append(&(head, kind), &mut bytes);
    bytes.extend_from_slice(payload);
    bytes.into()
}

fn split_head<'a, Head: Deserialize<'a>>(bytes: &'a [u8]) -> Option<(Head, Kind, &'a [u8])> {
    let ((head, kind), rest) = postcard::take_from_bytes(bytes).ok()?;
    Some((head, kind, rest))
}

/// Counts a shard's attachments to one endpoint, from 1.
pub type AttachmentEpoch = u64;
