//! Snapshots keep the log short, and bring back a follower that is too far behind for it.
//!
//! The state is copied, which costs little since its bytes and long queues are shared. Another thread steps the copy back to
//! the last committed entry and encodes it. A later entry would not do: the follower that needs the
//! snapshot may be the only one left to commit it.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use super::Shard;
use crate::{
    Instant, Job, Lane, NodeId, Output, Peer, Snapshot, Span, StoredShard, Write,
    host::Host,
    job::{Received, Task},
    net::{
        download::{self, Downloader},
        frame::{Download, Frame, Stamp},
    },
    state::{State, Unreadable},
};

/// The log is compacted after about this many bytes, or twice the last snapshot if that is more.
const COMPACT_BYTES: usize = 1 << 20;
/// A busy shard would otherwise spend more on its snapshots than on its log.
const COMPACT_EVERY_MIN: Span = Span::secs(1);
/// Entries stay in memory for at least this long, so that the next leader can feed the other follower.
const KEPT_FOR: Span = Span::millis(150);
/// More are kept for a follower that is away, and more again for one that is catching up.
const KEPT_BYTES: usize = 2 << 20;
const PINNED_BYTES_MAX: usize = 128 << 20;
const OFFER_EVERY: Span = Span::millis(50);
const OFFER_LASTS: Span = Span::millis(500);
/// Keeps the coding off the node's own thread.
const CODING_COST: Span = Span::millis(10);

#[derive(Debug)]
pub(super) struct Snapshots {
    logged_bytes: usize,
    last_bytes: usize,
    last_index: u64,
    compact_from: Instant,
    /// Where the snapshot that is being made was taken.
    making: Option<u64>,
    made: Option<Snapshot>,
    /// What followers may fetch, and when one last needed it.
    offer: Option<(Snapshot, Instant)>,
    offered_at: Instant,
    /// When a follower was last seen to need one.
    wanted_at: Instant,
    fetching: Option<(NodeId, Stamp, Downloader)>,
    decoding: bool,
    /// When `committed_then` last moved on, and the commit as it was then and the time before.
    marked_at: Instant,
    committed_then: [u64; 2],
}

impl Snapshots {
    pub(super) fn new(stored: &StoredShard) -> Self {
        Self {
            logged_bytes: stored.entries.iter().map(|entry| entry.bytes.len()).sum(),
            last_bytes: stored.snapshot.as_ref().map_or(0, |snapshot| snapshot.bytes.len()),
            last_index: stored.snapshot.as_ref().map_or(0, |snapshot| snapshot.position.index),
            compact_from: Instant::LONG_AGO,
            making: None,
            made: None,
            offer: None,
            offered_at: Instant::LONG_AGO,
            wanted_at: Instant::LONG_AGO,
            fetching: None,
            decoding: false,
            marked_at: Instant::LONG_AGO,
            committed_then: [0; 2],
        }
    }

    pub(super) fn wrote(&mut self, write: &Write) {
        match write {
            Write::Entry(entry) => self.logged_bytes += entry.bytes.len() + 64,
            Write::Install(snapshot) => {
                (self.logged_bytes, self.last_bytes, self.last_index) =
                    (0, snapshot.bytes.len(), snapshot.position.index)
            }
            Write::Meta(_) => {}
        }
    }

    /// Whether one is on its way to or from this replica.
    pub(super) fn is_busy(&self) -> bool {
        self.fetching.is_some() || self.offer.is_some()
    }

    pub(super) fn encoded(&mut self, snapshot: Snapshot) {
        self.made = Some(snapshot);
    }
}

impl Shard {
    pub(super) fn tend_snapshots(&mut self, host: &mut Host) {
        let now = host.net.now();
        self.offer_snapshot(host);
        let (snapshots, committed) = (&mut self.snapshots, self.replica.committed());
        let wanted = now - snapshots.wanted_at < OFFER_LASTS;
        if let Some(snapshot) = snapshots.made.take() {
            snapshots.making = None;
            if self.replica.log().holds(snapshot.position) {
                snapshots.offer = wanted.then(|| (snapshot.clone(), now));
                if snapshot.position.index > snapshots.last_index {
                    (snapshots.last_bytes, snapshots.last_index) =
                        (snapshot.bytes.len(), snapshot.position.index);
                    host.writes.hold(now, Output::Compact { shard: self.id, snapshot });
                }
            }
        }
        let base = self.replica.log().base().index;
        snapshots
            .offer
            .take_if(|(snapshot, used)| now - *used > OFFER_LASTS || snapshot.position.index < base);
        // Replicas that started together must not all be busy with a snapshot at once.
        let eighths = 2 + FxBuildHasher.hash_one((self.id, host.id, snapshots.last_index)) as usize % 17;
        let due = snapshots.logged_bytes > COMPACT_BYTES.max(2 * snapshots.last_bytes) / 8 * eighths
            && snapshots.compact_from <= now
            || wanted && snapshots.offer.is_none();
        if due
            && snapshots.making.is_none()
            && let Some(position) = self.replica.log().position(committed)
        {
            self.catch_up();
            self.snapshots.compact_from = now + COMPACT_EVERY_MIN;
            (self.snapshots.making, self.snapshots.logged_bytes) = (Some(position.index), 0);
            self.start_in_background(host, Task::Encode(position, Box::new(self.state.clone())));
        }
        if now - self.snapshots.marked_at >= KEPT_FOR {
            self.trim_log(now);
        }
        self.fetch_snapshot(host);
    }

    fn trim_log(&mut self, now: Instant) {
        let (snapshots, log) = (&mut self.snapshots, self.replica.log());
        snapshots.marked_at = now;
        snapshots.committed_then = [self.replica.committed(), snapshots.committed_then[0]];
        let offering = snapshots.offer.as_ref().map(|(snapshot, _)| snapshot.position.index);
        let pinned = snapshots.making.into_iter().chain(offering).map(|index| (index, PINNED_BYTES_MAX));
        let lagging = self.replica.others().filter_map(|node| {
            let matched = self.replica.progress(node)?.matched;
            let listening =
                self.feed.is_listening(now, self.replica.rank(node)?) && matched >= log.base().index;
            Some((matched, if listening { PINNED_BYTES_MAX } else { KEPT_BYTES }))
        });
        let keep = |(index, bytes): (u64, usize)| {
            if log.bytes_after(index) > bytes { log.index_keeping(bytes) } else { index }
        };
        let index = pinned.chain(lagging).map(keep).fold(snapshots.committed_then[1], u64::min);
        self.replica.trim(index);
    }

    pub(super) fn handle_snapshot_frame(&mut self, host: &mut Host, from: NodeId, frame: Frame) {
        let (now, snapshots) = (host.net.now(), &mut self.snapshots);
        match frame {
            Frame::SnapshotReady { shard, term, position, bytes, stamp } => {
                let what = Download::Snapshot { shard, term, position };
                let current = self.replica.term() == term && self.replica.leader() == Some(from);
                match &mut snapshots.fetching {
                    Some((_, latest, download)) if download.what == what => *latest = stamp,
                    _ if current && position.index > self.replica.committed() && !snapshots.decoding => {
                        snapshots.fetching = Some((from, stamp, Downloader::new(what, bytes as usize, now)));
                    }
                    _ => {}
                }
            }
            Frame::Fetch { what: what @ Download::Snapshot { position, .. }, offset } => {
                if let Some((snapshot, used)) =
                    snapshots.offer.as_mut().filter(|(snapshot, _)| snapshot.position == position)
                {
                    *used = now;
                    download::serve(&mut host.net, Peer::Node(from), what, offset, &snapshot.bytes);
                }
            }
            Frame::Chunk { what, offset, bytes } => {
                if let Some((.., download)) =
                    snapshots.fetching.as_mut().filter(|(.., download)| download.what == what)
                {
                    download.handle_chunk(now, offset, bytes);
                }
            }
            _ => {}
        }
        self.fetch_snapshot(host);
    }

    pub(super) fn install(
        &mut self,
        host: &mut Host,
        received: Received,
        state: Result<Box<State>, Unreadable>,
    ) {
        self.snapshots.decoding = false;
        let mut state = state
            .unwrap_or_else(|error| panic!("shard {} cannot read its leader's snapshot: {error}", self.id.0));
        if self
            .replica
            .install(received.term, Snapshot { position: received.position, bytes: received.bytes.into() })
        {
            if let Some(spec) = host.net.cluster.shard(self.id) {
                state.declare(spec);
            }
            self.discard_after(0);
            std::mem::swap(&mut self.state, &mut state);
            self.start_in_background(host, Task::Discard(state));
            self.note_logged_seats();
            self.timeline = Some(received.stamp.timeline(host.net.drift_ppm()));
        }
        self.following.synced();
    }

    fn offer_snapshot(&mut self, host: &mut Host) {
        let (now, base) = (host.net.now(), self.replica.log().base().index);
        let Some(timeline) = self.timeline.filter(|_| now - self.snapshots.offered_at >= OFFER_EVERY) else {
            return;
        };
        for node in self.replica.others() {
            let listening = self.replica.rank(node).is_some_and(|rank| self.feed.is_listening(now, rank));
            if !listening || self.replica.progress(node).is_none_or(|progress| progress.sent >= base) {
                continue;
            }
            self.snapshots.wanted_at = now;
            if let Some((snapshot, used)) = &mut self.snapshots.offer {
                (*used, self.snapshots.offered_at) = (now, now);
                let (position, bytes, stamp) =
                    (snapshot.position, snapshot.bytes.len() as u64, Stamp::of(&timeline, now));
                let ready = Frame::SnapshotReady {
                    shard: self.id,
                    term: self.replica.term(),
                    position,
                    bytes,
                    stamp,
                };
                host.net.send(Peer::Node(node), host.net.pace.at_once(Lane::Prompt), ready);
            }
        }
    }

    fn fetch_snapshot(&mut self, host: &mut Host) {
        let Some((from, stamp, download)) = &mut self.snapshots.fetching else { return };
        let Download::Snapshot { term, position, .. } = download.what else { return };
        if term != self.replica.term() || position.index <= self.replica.committed() {
            self.snapshots.fetching = None;
        } else if let Some(bytes) = download.advance(&mut host.net, Peer::Node(*from)) {
            let received = Received { term, stamp: *stamp, position, bytes };
            (self.snapshots.fetching, self.snapshots.decoding) = (None, true);
            self.start_in_background(host, Task::Decode(received));
        }
    }

    pub(super) fn start_in_background(&self, host: &mut Host, task: Task) {
        host.jobs.push_back(Job {
            shard: self.id,
            lane: Lane::Lazy,
            cost: CODING_COST,
            background: true,
            task,
        });
    }
}
