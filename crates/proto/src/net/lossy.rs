//! Which links lose so many datagrams that large envelopes go in [`slices`].

use rustc_hash::FxHashMap;

use super::{
    Malformed, Pace,
    frame::{Frame, Header},
    slices::{self, Gathering, Slice, WHOLE_BYTES_MAX},
};
use crate::{Instant, NodeId, Peer, Span, codec};

/// Parity hides most losses, so the only way to learn that it is no longer needed is to do without.
const LOSSY_FOR: Span = Span::secs(5);

#[derive(Debug, Default)]
pub(super) struct Lossy {
    until: FxHashMap<NodeId, Instant>,
    sliced: u32,
    gatherings: FxHashMap<NodeId, Gathering>,
}

impl Lossy {
    pub(super) fn note(&mut self, now: Instant, node: NodeId) {
        self.until.insert(node, now + LOSSY_FOR);
    }

    /// Another run of the peer counts its envelopes afresh.
    pub(super) fn forget(&mut self, peer: Peer) {
        if let Peer::Node(node) = peer {
            self.gatherings.remove(&node);
        }
    }

    /// Where time is short the losses may be the load's own doing, and more packets would add to them.
    pub(super) fn wants_sliced(&self, pace: Pace, to: Peer, envelope: &[u8]) -> bool {
        envelope.len() > WHOLE_BYTES_MAX
            && !pace.strained
            && matches!(to, Peer::Node(node) if self.until.get(&node) > Some(&pace.now))
    }

    /// The envelopes that carry this one.
    pub(super) fn slice(&mut self, envelope: &[u8]) -> impl DoubleEndedIterator<Item = Vec<u8>> + use<> {
        let (header, _) = postcard::take_from_bytes::<Header>(envelope).expect("it was sealed here");
        // What asks for action is heard once, when the envelope is whole.
        let header = Header { wants_reply: false, contradicted: false, is_safety: false, ..header };
        self.sliced = self.sliced.wrapping_add(1);
        slices::slice(self.sliced, envelope).map(move |slice| {
            let mut bytes = Vec::with_capacity(WHOLE_BYTES_MAX);
            codec::append(&(header, Frame::Slice(slice)), &mut bytes);
            bytes
        })
    }

    pub(super) fn gather(&mut self, from: NodeId, slice: &Slice) -> Result<Option<Vec<u8>>, Malformed> {
        self.gatherings.entry(from).or_default().add(slice)
    }
}
