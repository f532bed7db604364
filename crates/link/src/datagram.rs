//! The first five bytes of every datagram: its type and lane, then its session.

use serde::{Deserialize, Serialize};
use tidegate_base::{Instant, Lane};

use crate::LANES;

pub(crate) const PREFIX_BYTES: usize = 5;

/// Drawn by the initiator, and used in both directions.
pub(crate) type SessionId = u32;

/// The numbers of `Hello` and `Refusal` hold in every version, so that a mismatch can be explained.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Type {
    Hello,
    Refusal,
    Reply,
    /// "I have no such session." It cannot be authenticated, so it only prompts a handshake.
    Unknown,
    /// Sealed, and for the link itself. An empty one proves that the initiator has the session's keys. Any
    /// other is a [`Probe`].
    Confirm,
    Whole,
    Piece,
    LastPiece,
    /// Of a [long Hello](crate::long_hello).
    HelloPart,
    /// Like `Whole`, for a [routine](tidegate_base::is_routine) envelope on the safety lane.
    Routine,
    /// Sealed, with a message of the session's [key exchange](crate::rekey).
    Rekey,
}

/// Tells most foreign traffic apart at once.
const MARK: u8 = 0b1010_0000;
/// By this a thread with no keys, or the kernel, knows a datagram that is [no part of a stop](tidegate_base::is_routine).
pub const ROUTINE_FIRST_BYTE: u8 = Prefix { kind: Type::Routine, lane: Lane::Safety, session: 0 }.encode()[0];

#[derive(Clone, Copy, Debug)]
pub(crate) struct Prefix {
    pub(crate) kind: Type,
    pub(crate) lane: Lane,
    pub(crate) session: SessionId,
}

impl Prefix {
    /// For a datagram that is not sealed. Those stay off the safety lane, since they come in storms.
    pub(crate) fn plain(kind: Type, session: SessionId) -> Self {
        Self { kind, lane: Lane::Prompt, session }
    }

    pub(crate) const fn encode(self) -> [u8; PREFIX_BYTES] {
        let [a, b, c, d] = self.session.to_le_bytes();
        [MARK ^ ((self.kind as u8) << 2 | self.lane as u8), a, b, c, d]
    }

    pub(crate) fn decode(datagram: &[u8]) -> Option<Self> {
        use Type::*;
        let [first, session @ ..] = *datagram.first_chunk::<PREFIX_BYTES>()?;
        let kind =
            [Hello, Refusal, Reply, Unknown, Confirm, Whole, Piece, LastPiece, HelloPart, Routine, Rekey];
        Some(Self {
            kind: *kind.get(usize::from((first ^ MARK) >> 2))?,
            lane: *LANES.get(usize::from(first & 3))?,
            session: u32::from_le_bytes(session),
        })
    }
}

/// The session that a sealed datagram claims to be in. Nothing is authenticated.
pub fn claimed_session(datagram: &[u8]) -> Option<u32> {
    let is_sealed = |it: &Prefix| {
        matches!(
            it.kind,
            Type::Confirm | Type::Whole | Type::Routine | Type::Piece | Type::LastPiece | Type::Rekey
        )
    };
    Prefix::decode(datagram).filter(is_sealed).map(|prefix| prefix.session)
}

/// Asks whether a packet of this size gets through, by being padded to it. The answer is the same, unpadded.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Probe {
    pub(crate) is_answer: bool,
    pub(crate) size: u16,
    pub(crate) sent: Instant,
}

/// Why a datagram was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Dropped {
    Malformed,
    Unauthentic,
    Replayed,
    NoSession,
    Refused,
}
