//! How a message becomes bytes. The first byte names the format:
//!
//! | first byte | then |
//! |---|---|
//! | 2 | four bytes of its type's [fingerprint](Shape), then the message in postcard |
//! | 3 | the fingerprint, then a [`Thread`] and the message, both in postcard |
//! | 0, 1 | the same with no fingerprint, as logs from before 0.4.0 have them |
//! | `{` | the rest of `{"kind": NAME, "message": MESSAGE}`, with a `"thread"` if there is one |

mod nesting;

use std::cell::Cell;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::value::RawValue;
use tidegate_proto::{
    self as proto, Address, Blob, Kind, Letter, Priority, Span, append_postcard, name_hash,
};

use crate::{
    Json, Message, Terms,
    shape::{self, Shape},
};

const THREADED: u8 = 1;
const SHAPED: u8 = 2;
const JSON: u8 = b'{';
/// A thread keeps no larger buffer between messages.
const SCRATCH_BYTES_MAX: usize = 64 << 10;

/// A message could not be encoded or decoded.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{0}")]
pub struct CodecError(Box<str>);

impl CodecError {
    pub(crate) fn new(why: impl ToString) -> Self {
        Self(why.to_string().into())
    }
}

/// Names one question among those of its asker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QuestionId(pub(crate) u32);

/// Ties a question and its answer together.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Thread {
    Question { id: QuestionId, priority: Priority, answer_within: Span },
    Answer(QuestionId),
}

impl Thread {
    /// Gives each leg half of the window, so that the runtime's own promise bounds the round trip.
    pub(crate) fn question(id: QuestionId, Terms(terms): Terms) -> (Self, Terms) {
        let answer_within = (terms.deadline - terms.release.max(terms.backdate)).max(Span::ZERO) / 2;

        let outward = proto::Terms { deadline: terms.deadline - answer_within, ..terms };
        (Self::Question { id, priority: terms.priority, answer_within }, Terms(outward))
    }

    pub(crate) fn answered(self) -> Option<QuestionId> {
        match self {
            Self::Answer(id) => Some(id),
            Self::Question { .. } => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Format {
    Postcard,
    Json,
}

impl Format {
    /// Only an actor is sure to have the message's Rust type.
    pub(crate) fn readable_by(target: Address) -> Self {
        if matches!(target, Address::Actor(_)) { Self::Postcard } else { Self::Json }
    }

    pub(crate) fn of(payload: &[u8]) -> Self {
        if payload.first() == Some(&JSON) { Self::Json } else { Self::Postcard }
    }
}

/// A payload in postcard.
struct Typed<'a> {
    fingerprint: Option<u32>,
    threaded: bool,
    rest: &'a [u8],
}

impl<'a> Typed<'a> {
    #[inline]
    fn of(payload: &'a [u8]) -> Option<Self> {
        let (&format, rest) = payload.split_first().filter(|(format, _)| **format <= SHAPED | THREADED)?;
        let (fingerprint, rest) = match format & SHAPED {
            0 => (None, rest),
            _ => rest.split_first_chunk().map(|(bytes, rest)| (Some(u32::from_le_bytes(*bytes)), rest))?,
        };
        Some(Self { fingerprint, threaded: format & THREADED != 0, rest })
    }
}

#[derive(Serialize, Deserialize)]
struct JsonPayload<'a> {
    #[serde(borrow)]
    kind: std::borrow::Cow<'a, str>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    thread: Option<Thread>,
    /// It comes last, so that the protocol can tell its size from the wrapper's.
    #[serde(borrow)]
    message: &'a RawValue,
}

pub(crate) fn encode<M: Message>(
    message: &M,
    format: Format,
    thread: Option<Thread>,
) -> Result<Blob, CodecError> {
    if format == Format::Json {
        let text = shape::to_json(message).map_err(|why| cannot_encode::<M>(&why))?;
        return encode_json(Json { kind: crate::aliases::name_of(message), text: &text }, thread);
    }
    with_postcard(message, thread, |bytes| bytes.into())
}

fn cannot_encode<M: Message>(why: &dyn std::fmt::Display) -> CodecError {
    CodecError::new(format!("cannot encode {}: {why}", M::NAME))
}

/// Lends the payload that an actor can read.
#[inline]
pub(crate) fn with_postcard<M: Message, T>(
    message: &M,
    thread: Option<Thread>,
    take: impl FnOnce(&[u8]) -> T,
) -> Result<T, CodecError> {
    thread_local!(static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let shape = Shape::cached::<M>();
    shape.vet(message).map_err(|why| cannot_encode::<M>(&why))?;
    let (fingerprint, mut bytes) = (shape.fingerprint.to_le_bytes(), SCRATCH.take());
    bytes.clear();
    match thread {
        None => append_postcard(&(SHAPED, fingerprint, message), &mut bytes),
        Some(thread) => append_postcard(&(SHAPED | THREADED, fingerprint, thread, message), &mut bytes),
    }
    .map_err(|why| cannot_encode::<M>(&explain(why)))?;
    let taken = take(&bytes);
    if bytes.capacity() <= SCRATCH_BYTES_MAX {
        SCRATCH.set(bytes);
    }
    Ok(taken)
}

pub(crate) fn encode_json(json: Json<'_>, thread: Option<Thread>) -> Result<Blob, CodecError> {
    let message = serde_json::from_str(json.text)
        .map_err(|why| CodecError::new(format!("{} is not valid JSON: {why}", json.kind)))?;
    let payload = JsonPayload { kind: json.kind.into(), message, thread };
    Ok(serde_json::to_vec(&payload).map_err(CodecError::new)?.into())
}

pub(crate) fn letter<M: Message>(
    to: Address,
    message: &M,
    thread: Option<Thread>,
) -> Result<Letter, CodecError> {
    Ok(Letter { to, kind: message.kind(), payload: encode(message, Format::readable_by(to), thread)? })
}

pub(crate) fn json_letter(to: Address, json: Json<'_>, thread: Option<Thread>) -> Result<Letter, CodecError> {
    Ok(Letter { to, kind: Kind(name_hash(json.kind)), payload: encode_json(json, thread)? })
}

pub(crate) fn decode<M: Message>(payload: &[u8]) -> Result<(M, Option<Thread>), CodecError> {
    let decoded = match Typed::of(payload) {
        Some(Typed { fingerprint: Some(theirs), .. }) if theirs != Shape::cached::<M>().fingerprint => {
            Err("its sender has another type of this name; give a changed message a new name".into())
        }
        Some(Typed { threaded: false, rest, .. }) => read_whole(rest).map(|message| (message, None)),
        Some(Typed { rest, .. }) => read_whole(rest).map(|(thread, message)| (message, Some(thread))),
        None if Format::of(payload) == Format::Json => read_json(payload),
        None => Err("its format is unknown".into()),
    };
    decoded.map_err(|why| CodecError::new(format!("cannot decode {}: {why}", M::NAME)))
}

/// The message, if it is an `M`.
pub(crate) fn decode_as<M: Message>(kind: Kind, payload: &[u8]) -> Option<M> {
    decode::<M>(payload).ok().map(|(message, _)| message).filter(|message| message.kind() == kind)
}

pub(crate) fn thread(payload: &[u8]) -> Option<Thread> {
    match Typed::of(payload) {
        Some(Typed { threaded: true, rest, .. }) => Some(postcard::take_from_bytes(rest).ok()?.0),
        Some(_) => None,
        None => serde_json::from_slice::<JsonPayload<'_>>(payload).ok()?.thread,
    }
}

/// The kind's name and the message's text, if the payload is JSON.
pub(crate) fn json(payload: &[u8]) -> Option<(String, &RawValue)> {
    let JsonPayload { kind, message, .. } = serde_json::from_slice(payload).ok()?;
    Some((kind.into_owned(), message))
}

fn read_json<M: Message>(payload: &[u8]) -> Result<(M, Option<Thread>), String> {
    let JsonPayload { message, thread, .. } =
        serde_json::from_slice(payload).map_err(|why| why.to_string())?;
    let decoded = serde_json::from_str(message.get()).or_else(|why| {
        // Serde spells a struct without fields `null`; people spell it `{}`.
        #[derive(Deserialize)]
        struct Bare;
        let is_bare = || Shape::cached::<M>().fingerprint == Shape::cached::<Bare>().fingerprint;
        let is_empty = || message.get().split_whitespace().collect::<String>() == "{}";
        match message.get().as_bytes()[0] {
            b'n' => serde_json::from_str("{}").ok(),
            b'{' => serde_json::from_str("null").ok().filter(|_| is_empty() || is_bare()),
            _ => None,
        }
        .ok_or(why)
    });
    Ok((decoded.map_err(|why| why.to_string())?, thread))
}

/// Postcard's own words for these do not say what to change.
pub(crate) fn explain(error: postcard::Error) -> String {
    match error {
        postcard::Error::WontImplement | postcard::Error::SerializeSeqLengthUnknown => {
            "use no serde `tag`, `untagged` or `flatten`, and no JSON value".into()
        }
        nesting::TOO_DEEP => "it is nested too deeply".into(),
        other => other.to_string(),
    }
}

pub(crate) fn read_whole<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    read_within(bytes, nesting::MESSAGE_STACK_BYTES)
}

pub(crate) fn read_state<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    read_within(bytes, nesting::STATE_STACK_BYTES)
}

/// Postcard does not describe itself, so bytes left over are the sign of a wrong type.
fn read_within<T: DeserializeOwned>(bytes: &[u8], stack_bytes: usize) -> Result<T, String> {
    match nesting::take(bytes, stack_bytes).map_err(explain)? {
        (value, []) => Ok(value),
        (_, rest) => Err(format!("{} bytes are left over", rest.len())),
    }
}
