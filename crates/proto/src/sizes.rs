//! How much of a payload counts against the limit on its size: not what was put around the message on its way.

use crate::{BYTES_MAX, Kind, sets};

/// So much of the wrapper around a message in JSON is free. It names the kind, and ties a question to its answer.
const WRAPPER_BYTES_MAX: usize = 512;
const WRAPPER_BEGINS: &[u8] = br#"{"kind":"#;
/// Only the wrapper's closing brace follows the message.
const MESSAGE_BEGINS: &[u8] = br#","message":"#;
/// With a wrapper, and the set of a broadcast.
pub(crate) const WRAPPED_BYTES_MAX: usize = BYTES_MAX + WRAPPER_BYTES_MAX + 16;

#[inline]
pub(crate) fn exceeds(limit: usize, kind: Kind, payload: &[u8]) -> bool {
    payload.len() > limit && counted(kind, payload) > limit
}

fn counted(kind: Kind, payload: &[u8]) -> usize {
    let payload = sets::unwrap(kind, payload).map_or(payload, |(.., payload)| payload);
    let head = &payload[..payload.len().min(WRAPPER_BYTES_MAX)];
    match head.windows(MESSAGE_BEGINS.len()).position(|it| it == MESSAGE_BEGINS) {
        Some(at) if head.starts_with(WRAPPER_BEGINS) => {
            payload.len().saturating_sub(at + MESSAGE_BEGINS.len() + 1)
        }
        _ => payload.len(),
    }
}
