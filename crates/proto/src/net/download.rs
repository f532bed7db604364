//! Fetches something large in chunks. The receiver asks for each, so it sets the pace.

use super::{
    Net,
    frame::{Download, Frame},
};
use crate::{Blob, Instant, Lane, Peer, Span};

const CHUNK_BYTES: usize = 24 << 10;
const CHUNKS_IN_FLIGHT: usize = 8;
/// What one round trip brings.
pub(crate) const ROUND_BYTES: usize = CHUNKS_IN_FLIGHT * CHUNK_BYTES;

#[derive(Debug)]
pub(crate) struct Downloader {
    pub what: Download,
    total: usize,
    bytes: Vec<u8>,
    /// Chunks that overtook an earlier one, by offset.
    early: Vec<(usize, Blob)>,
    asked: usize,
    progressed: Instant,
}

impl Downloader {
    pub(crate) fn new(what: Download, total: usize, now: Instant) -> Self {
        Self { what, total, bytes: Vec::with_capacity(total), early: Vec::new(), asked: 0, progressed: now }
    }

    pub(crate) fn handle_chunk(&mut self, now: Instant, offset: u64, chunk: Blob) {
        let offset = offset as usize;
        let expected = (self.bytes.len()..self.asked).contains(&offset)
            && offset.is_multiple_of(CHUNK_BYTES)
            && chunk.len() == CHUNK_BYTES.min(self.total - offset);
        if expected && self.early.iter().all(|(at, _)| *at != offset) {
            self.early.push((offset, chunk));
            self.progressed = now;
        }
        while let Some(at) = self.early.iter().position(|(offset, _)| *offset == self.bytes.len()) {
            self.bytes.extend_from_slice(&self.early.swap_remove(at).1);
        }
    }

    /// Asks for more, or gives the whole once it is here.
    pub(crate) fn advance(&mut self, net: &mut Net, from: Peer) -> Option<Vec<u8>> {
        if self.bytes.len() == self.total {
            return Some(std::mem::take(&mut self.bytes));
        }
        if net.now() - self.progressed > net.pace.tick * 3 / 2 + net.width(from).unwrap_or_default() * 2 {
            (self.asked, self.progressed) = (self.bytes.len(), net.now());
        }
        while self.asked < self.total.min(self.bytes.len() + ROUND_BYTES) {
            if self.early.iter().all(|(offset, _)| *offset != self.asked) {
                let fetch = Frame::Fetch { what: self.what, offset: self.asked as u64 };
                net.send(from, net.pace.at_once(Lane::Prompt), fetch);
            }
            self.asked = self.total.min(self.asked + CHUNK_BYTES);
        }
        None
    }
}

/// Widens a limit on what is in flight for a longer link, where more of it is on the wire and in nobody's way.
pub(crate) fn widened(limit: usize, round_trip: Option<Span>) -> usize {
    const SHORT: Span = Span::millis(3);
    limit * round_trip.unwrap_or_default().clamp(SHORT, SHORT * 3).0 as usize / SHORT.0 as usize
}

/// Answers a [`Frame::Fetch`].
pub(crate) fn serve(net: &mut Net, to: Peer, what: Download, offset: u64, whole: &[u8]) {
    if let Some(rest) = whole.get(offset as usize..) {
        let bytes = rest[..rest.len().min(CHUNK_BYTES)].into();
        net.send(to, net.pace.at_once(Lane::Prompt), Frame::Chunk { what, offset, bytes });
    }
}
