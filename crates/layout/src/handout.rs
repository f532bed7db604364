//! Gives out the parts of versions in pieces, at a bounded pace, to each peer in turn.

use std::collections::{BTreeMap, VecDeque};

use tidegate_proto::{Instant, NodeId, Peer, Span};

use crate::{Extent, Mail, Version, Word};

pub(crate) const PIECE_BYTES_MAX: usize = 16 << 10;
/// So a terminal of gateways that start together takes at most 6.5 MB a second of one node.
const FULL_PIECE_EVERY: Span = Span::micros(2500);
const PIECES_AT_ONCE: i64 = 4;

/// About what one process hands out between two rounds of requests.
const ROUND_BYTES: usize = 1 << 20;

/// Who of the `lacking` is to fetch so many bytes in this round, and from which of the `holders`, if not from the asker.
/// So a large version spreads as a tree. Each round begins elsewhere, since any node may be down.
pub(crate) fn sources(
    mut lacking: Vec<NodeId>,
    holders: impl Iterator<Item = NodeId>,
    bytes: usize,
    round: u64,
) -> impl Iterator<Item = (NodeId, Option<NodeId>)> {
    let each = (ROUND_BYTES / bytes.max(1)).max(3);
    if lacking.len() > each {
        fastrand::Rng::with_seed(round).shuffle(&mut lacking);
    }
    let sources = [None].into_iter().chain(holders.map(Some));
    lacking.into_iter().zip(sources.flat_map(move |source| std::iter::repeat_n(source, each)))
}

pub(crate) struct Handout {
    free_at: Instant,
    /// A peer has one place, so the sessions bound it.
    queue: VecDeque<Peer>,
    wanted: BTreeMap<Peer, Portion>,
    /// Those who have asked since the last step.
    askers: Vec<Peer>,
}

struct Portion {
    part: tidegate_link::Digest,
    whole: tidegate_proto::Blob,
    range: std::ops::Range<usize>,
}

impl Handout {
    pub(crate) fn new(now: Instant) -> Self {
        Self { free_at: now, queue: VecDeque::new(), wanted: BTreeMap::new(), askers: Vec::new() }
    }

    /// Takes a word that asks for a part of one of these versions.
    pub(crate) fn hear<'a>(
        &mut self,
        from: Peer,
        word: &Word,
        allowed: Extent,
        mut versions: impl Iterator<Item = &'a Version>,
    ) {
        if let &Word::Fetch { part, offset, most } = word
            && let Some(whole) = versions.find_map(|it| it.part(part, allowed)).filter(|it| offset < it.len())
        {
            let range = offset..whole.len().min(offset + most.min(PIECE_BYTES_MAX));
            if self.wanted.insert(from, Portion { part, whole: whole.clone(), range }).is_none() {
                self.queue.push_back(from);
            }
            self.askers.push(from);
        }
    }

    pub(crate) fn advance(&mut self, now: Instant, mail: &mut Mail) {
        while self.next_wake() <= now
            && let Some(to) = self.queue.pop_front()
            && let Some(Portion { part, whole, range }) = self.wanted.remove(&to)
        {
            self.free_at =
                self.free_at.max(now) + FULL_PIECE_EVERY * range.len() as i64 / PIECE_BYTES_MAX as i64;
            let (offset, total) = (range.start, whole.len());
            mail.push((to, Word::Piece { part, offset, total, bytes: whole[range].into() }));
        }
        mail.extend(
            self.askers.drain(..).filter(|it| self.wanted.contains_key(it)).map(|it| (it, Word::Queued)),
        );
    }

    pub(crate) fn next_wake(&self) -> Instant {
        if self.queue.is_empty() { Instant::NEVER } else { self.free_at - FULL_PIECE_EVERY * PIECES_AT_ONCE }
    }
}
