//! Fetches something large in chunks. The receiver asks for each, so it sets the pace.
//!
//! A message's payload has a deadline, and is fetched a fixed amount at a time. What a replica fetches to catch up
//! has none, so one [`Pacer`] for the whole node keeps it from queueing ahead of anything else.

use std::collections::VecDeque;

use super::{
    Net, Rank,
    frame::{Download, Frame},
};
use crate::{Blob, Instant, Lane, NodeId, Peer, Pool, ShardId, Span};

pub(crate) const CHUNK_BYTES: usize = 24 << 10;
const CHUNKS_IN_FLIGHT: usize = 8;
const CHUNKS_WAITING_MAX: usize = 64;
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
    /// How often in a row it has asked again in vain.
    silences: u32,
}

impl Downloader {
    pub(crate) fn new(what: Download, total: usize, now: Instant) -> Self {
        Self {
            what,
            total,
            bytes: Vec::with_capacity(total),
            early: Vec::new(),
            asked: 0,
            progressed: now,
            silences: 0,
        }
    }

    pub(crate) fn handle_chunk(&mut self, now: Instant, offset: u64, chunk: Blob) {
        let offset = offset as usize;
        let expected = (self.bytes.len()..self.asked).contains(&offset)
            && offset.is_multiple_of(CHUNK_BYTES)
            && chunk.len() == CHUNK_BYTES.min(self.total - offset);
        if expected && self.early.iter().all(|(at, _)| *at != offset) {
            self.early.push((offset, chunk));
            (self.progressed, self.silences) = (now, 0);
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
        let patience = net.step.tick * 3 / 2 + (net.width(from).unwrap_or_default() + net.lag()) * 2;
        if net.now() - self.progressed > patience * (1 << (self.silences / 2).min(4)) {
            (self.asked, self.progressed, self.silences) = (self.bytes.len(), net.now(), self.silences + 1);
        }
        // A source that stays silent may be drowning in its own answers.
        let ahead = if self.silences > 1 { CHUNK_BYTES } else { ROUND_BYTES };
        while self.asked < self.total.min(self.bytes.len() + ahead) {
            if self.early.iter().all(|(offset, _)| *offset != self.asked) {
                let fetch = Frame::Fetch { what: self.what, offset: self.asked as u64 };
                net.send(from, net.step.at_once(Lane::Prompt), fetch);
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
        let is_same = |(peer, it): &(Peer, Frame)| {
            *peer == to
                && matches!(it, Frame::Chunk { what: own, offset: at, .. } if (*own, *at) == (what, offset))
        };
        if !net.window.is_limit() || to == net.me {
            net.send(to, net.step.at_once(Lane::Prompt), Frame::Chunk { what, offset, bytes });
        } else if net.chunks.len() < CHUNKS_WAITING_MAX && !net.chunks.iter().any(is_same) {
            net.chunks.push_back((to, Frame::Chunk { what, offset, bytes }));
        }
    }
}

impl Net {
    /// Chunks wait for the window, behind the log.
    pub(super) fn send_chunks(&mut self) {
        while let Some((to, frame)) = self.chunks.pop_front_if(|_| self.window.room(Rank::Normal) > 0) {
            self.send(to, self.step.at_once(Lane::Prompt), frame);
            self.pass(to, CHUNK_BYTES);
        }
        if !self.chunks.is_empty() {
            self.window.wait(Rank::Normal, CHUNK_BYTES);
        }
    }
}

/// Nearly fills one datagram. A paced chunk is a whole number of these.
const CHUNK_BYTES_MIN: usize = 1120;
const CHUNKS_PER_WINDOW: usize = 4;
const WINDOW_MIN: usize = CHUNKS_PER_WINDOW * CHUNK_BYTES_MIN;
/// The window shrinks when chunks queue for longer than this, and grows below half of it.
const QUEUEING_MAX: Span = Span::millis(2);
/// Queueing that outlasts the smallest window for this long is not the download's own.
const FOREIGN_AFTER: Span = Span::secs(1);
const PATIENCE_MIN: Span = Span::millis(25);
const PATIENCE_MAX: Span = Span::secs(1);
/// Each byte takes this long to earn (100 MB a second), so that a fast link leaves both nodes time for their work.
const BYTE_TIME: Span = Span(10);

#[derive(Debug)]
struct Request {
    ticket: u64,
    shard: ShardId,
    pool: Pool,
    from: NodeId,
    bytes: usize,
    at: Instant,
    /// A later one has been answered, so it is in no queue any more.
    is_overtaken: bool,
}

/// Limits the bytes that are asked for and have not come, by how much longer they take than on an empty path.
#[derive(Debug)]
pub(crate) struct Pacer {
    window: usize,
    requests: VecDeque<Request>,
    tickets: u64,
    /// Each source's round trip with no queue.
    quickest: Vec<(NodeId, Span)>,
    usual: Span,
    /// How far round trips stray from that. Only the smallest window can raise it, since a queue makes them stray too.
    jitter: Span,
    /// How often in a row requests have gone unanswered.
    silences: u32,
    /// The window is judged once this ticket is answered, by the least queueing since it was last judged.
    round: (u64, Span),
    calm_at: Instant,
    cut_at: Instant,
    paid_at: Instant,
}

impl Default for Pacer {
    fn default() -> Self {
        Self {
            window: WINDOW_MIN,
            requests: VecDeque::new(),
            tickets: 0,
            quickest: Vec::new(),
            usual: Span::ZERO,
            jitter: Span::ZERO,
            silences: 0,
            round: (0, PATIENCE_MAX),
            calm_at: Instant::LONG_AGO,
            cut_at: Instant::LONG_AGO,
            paid_at: Instant::LONG_AGO,
        }
    }
}

impl Pacer {
    /// A ticket, and the bytes to ask for with it. The answer is expected to have `least` in any case.
    ///
    /// Each shard may always have one request out. The rest of the window is equipment's first.
    pub(crate) fn ask(
        &mut self,
        net: &Net,
        (shard, pool): (ShardId, Pool),
        from: NodeId,
        least: usize,
    ) -> Option<(u64, usize)> {
        let now = net.now();
        if now - self.paid_at > FOREIGN_AFTER * 2 {
            // What was learned of the last transfer's path may be out of date.
            *self = Self { tickets: self.tickets, calm_at: now, ..Self::default() };
        }
        let chunk = (self.window / CHUNKS_PER_WINDOW).min(CHUNK_BYTES);
        let bytes = (chunk - chunk % CHUNK_BYTES_MIN).max(least);
        let out = || self.requests.iter().filter(|request| !request.is_overtaken);
        let yields = pool == Pool::Planning && out().any(|request| request.pool == Pool::Equipment);
        let fits = !yields && out().map(|request| request.bytes).sum::<usize>() + bytes <= self.window;
        if self.paid_at > now || !fits && out().any(|request| request.shard == shard) {
            return None;
        }
        self.paid_at = self.paid_at.max(now - net.step.tick) + BYTE_TIME * bytes as i64;
        self.tickets += 1;
        self.requests.push_back(Request {
            ticket: self.tickets,
            shard,
            pool,
            from,
            bytes,
            at: now,
            is_overtaken: false,
        });
        Some((self.tickets, bytes))
    }

    /// A log has grown by this much, which a follower in step would have been sent anyway. Only what is gained on
    /// the log must be earned, or one that grows as fast as bytes are earned could never be caught.
    pub(crate) fn refund(&mut self, net: &Net, bytes: u32) {
        let earliest = self.paid_at.min(net.now() - net.step.tick);
        self.paid_at = (self.paid_at - BYTE_TIME * i64::from(bytes)).max(earliest);
    }

    /// False once it has been answered or given up.
    pub(crate) fn awaits(&self, ticket: u64) -> bool {
        self.requests.binary_search_by_key(&ticket, |request| request.ticket).is_ok()
    }

    pub(crate) fn handle_answer(&mut self, now: Instant, ticket: u64) {
        let found = self.requests.binary_search_by_key(&ticket, |request| request.ticket).ok();
        let Some((place, Request { from, at, .. })) =
            found.and_then(|at| Some((at, self.requests.remove(at)?)))
        else {
            return;
        };
        self.requests.range_mut(..place).for_each(|earlier| earlier.is_overtaken |= earlier.from == from);
        let took = now - at;
        let jitter = self.jitter + ((took - self.usual).max(self.usual - took) - self.jitter) / 16;
        self.jitter = if self.window == WINDOW_MIN { jitter } else { jitter.min(self.jitter) };
        (self.usual, self.silences) = (self.usual + (took - self.usual) / 8, 0);
        let known = self.quickest.iter().find(|(node, _)| *node == from);
        let quickest = known.map_or(took, |&(_, quickest)| quickest.min(took));
        self.quickest.retain(|(node, _)| *node != from);
        self.quickest.push((from, quickest));
        self.round.1 = self.round.1.min(took - quickest);
        if ticket >= self.round.0 {
            let next = (self.tickets + 1).max(ticket + CHUNKS_PER_WINDOW as u64);
            let (_, queueing) = std::mem::replace(&mut self.round, (next, PATIENCE_MAX));
            self.resize(now, queueing - self.jitter * 2, quickest);
        }
    }

    fn resize(&mut self, now: Instant, queueing: Span, round_trip: Span) {
        if queueing > QUEUEING_MAX {
            self.window = (self.window * 3 / 4).max(WINDOW_MIN);
        } else if queueing < QUEUEING_MAX / 2 {
            self.window = (self.window * 5 / 4).min(widened(ROUND_BYTES, Some(round_trip)));
        }
        if queueing <= QUEUEING_MAX || self.window > WINDOW_MIN {
            self.calm_at = now;
        } else if now - self.calm_at > FOREIGN_AFTER {
            self.quickest.clear();
        }
    }

    /// Takes the requests that are overdue to be lost.
    pub(crate) fn give_up(&mut self, net: &Net) {
        let Some(oldest) = self.requests.front() else { return };
        let (now, round_trip) = (net.now(), net.width(Peer::Node(oldest.from)).unwrap_or_default());
        let patience =
            ((PATIENCE_MIN + self.usual.max(round_trip) * 2) * (1 << self.silences)).min(PATIENCE_MAX);
        while let Some(lost) = self.requests.pop_front_if(|request| now - request.at > patience) {
            // Requests that were out together tell of one event.
            if lost.at > self.cut_at {
                (self.window, self.cut_at) = ((self.window / 2).max(WINDOW_MIN), now);
                self.silences = (self.silences + u32::from(!lost.is_overtaken)).min(5);
            }
        }
    }
}
