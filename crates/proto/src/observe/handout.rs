//! The layout, for clients that know only some addresses. It goes out in parts, at a bounded pace, to each in turn.

use std::{collections::VecDeque, hash::BuildHasher};

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::Answer;
use crate::{Blob, Instant, Peer, Span};

const PART_BYTES: usize = 16 << 10;
/// So a terminal of gateways that start together takes at most 6.5 MB a second of one node.
const PART_EVERY: Span = Span::micros(2500);
const PARTS_AT_ONCE: i64 = 4;

#[derive(Debug, Default)]
pub(crate) struct Handout {
    layout: Blob,
    digest: u64,
    free_at: Instant,
    /// A client has one place, so the sessions bound it.
    queue: VecDeque<Peer>,
    offsets: FxHashMap<Peer, usize>,
}

impl Handout {
    pub(crate) fn set(&mut self, now: Instant, layout: Blob) {
        (self.digest, self.free_at) = (FxBuildHasher.hash_one(&layout[..]), now);
        self.layout = layout;
    }

    pub(crate) fn ask(&mut self, from: Peer, offset: usize) {
        if self.offsets.insert(from, offset).is_none() {
            self.queue.push_back(from);
        }
    }

    pub(crate) fn is_queued(&self, peer: Peer) -> bool {
        self.offsets.contains_key(&peer)
    }

    /// The next part that may leave now.
    pub(crate) fn poll(&mut self, now: Instant) -> Option<(Peer, Answer)> {
        let to = self.queue.pop_front_if(|_| self.free_at < now + PART_EVERY * PARTS_AT_ONCE)?;
        let offset = self.offsets.remove(&to)?;
        // One that asks beyond the end has parts of another layout, and sees that by the digest.
        let rest = self.layout.get(offset..).unwrap_or_default();
        self.free_at = self.free_at.max(now) + PART_EVERY;
        let bytes = rest[..rest.len().min(PART_BYTES)].into();
        Some((to, Answer::Layout { digest: self.digest, offset, total: self.layout.len(), bytes }))
    }
}
