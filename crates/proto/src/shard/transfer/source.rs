//! The part of the leader, and of the replica whose snapshot is fetched.

use super::{Edition, FRESH_FOR, FollowerReport, Offered, Transfer, Transfers};
use crate::{
    Instant, Lane, NodeId, Peer, Pool, Priority, Rope, Snapshot,
    host::Host,
    net::{
        Rank,
        download::CHUNK_BYTES,
        frame::{Pace, Stamp},
    },
    reassembly::Chore,
    replication::{BATCH_BYTES_MAX, Message},
    room::lowest_within,
    shard::Shard,
};

/// A follower is far behind with more than this to be sent, if it is recovering...
const NEAR_BYTES: usize = 32 << 10;
/// ...or with more than this to be sent again.
const RESENT_BYTES_MAX: usize = 128 << 10;
const ONE_DATAGRAM_BYTES: usize = 1200;
/// An empty follower takes a snapshot sooner than more log than this. That is seldom larger, and has no large entries.
const REPLAYED_BYTES_MAX: usize = 256 << 10;
/// One that has synced all but this much of what is committed can take the other's place.
const IN_STEP_BYTES: usize = 512 << 10;

/// A follower asks again for what it does not get, so the oldest of more requests are dropped.
const PULLS_MAX: usize = 16;

/// A follower's request for its next entries.
pub(super) struct Pull {
    pub node: NodeId,
    pub ticket: u64,
    pub bytes: usize,
}

/// What followers may fetch.
pub(super) struct Offer {
    pub(super) edition: Edition,
    snapshot: Rope,
    /// Of its blocks. It is made when a follower asks, and is fetched as if it followed the snapshot.
    index: Option<Rope>,
    is_indexing: bool,
}

impl Offer {
    pub(super) fn new(source: NodeId, made: Instant, Snapshot { position, bytes }: Snapshot) -> Self {
        Self { edition: Edition { source, position, made }, snapshot: bytes, index: None, is_indexing: false }
    }

    pub(super) fn start_index(&mut self) -> Option<Chore> {
        (!std::mem::replace(&mut self.is_indexing, true))
            .then(|| Chore::Index(self.edition, self.snapshot.clone()))
    }

    pub(super) fn handle_index(&mut self, index: Rope) {
        self.index = Some(index);
    }

    fn read(&self, offset: usize, bytes: usize) -> Option<Vec<u8>> {
        let (rope, offset) = match offset.checked_sub(self.snapshot.len()) {
            Some(offset) => (self.index.as_ref()?, offset),
            None => (&self.snapshot, offset),
        };
        (offset < rope.len()).then(|| rope.read(offset, bytes.min(CHUNK_BYTES)))
    }
}

impl Shard {
    /// Whether a follower is sent no entries unasked. It never is so while the commit may need it.
    pub(in crate::shard) fn holds_back(
        &mut self,
        now: Instant,
        node: NodeId,
        is_resend: bool,
        has_stop: bool,
    ) -> bool {
        let (log, Some(progress)) = (self.replica.log(), self.replica.progress(node)) else { return false };
        let (unsent, is_short) = (log.bytes_after(progress.sent), self.is_short(now, node));
        let Transfers { behind, pulled, promoted, .. } = &mut self.snapshots.transfers;
        let near = if *promoted == Some(node) { IN_STEP_BYTES } else { NEAR_BYTES };
        // The rest would leave in one burst, and the follower knows best how much its link takes at once.
        let at_once = self.replica.rank(node).map_or(0, |rank| pulled[rank]).max(ONE_DATAGRAM_BYTES);
        let is_behind = is_short
            || progress.sent < log.base().index
            || unsent > at_once && behind.contains(&node)
            || unsent > near && (progress.synced.is_none() || is_resend && unsent > RESENT_BYTES_MAX);
        behind.retain(|&other| other != node);
        if !is_behind {
            return false;
        }
        behind.push(node);
        // One that is asking gets there as soon as its link allows.
        let is_asking = self.snapshots.transfers.standing_of(now, node).after.is_some();
        let can_serve_stop =
            has_stop && !is_asking && progress.synced.is_some() && unsent <= RESENT_BYTES_MAX;
        !can_serve_stop && self.sets_own_pace(now, node)
    }

    pub(in crate::shard) fn sets_own_pace(&self, now: Instant, node: NodeId) -> bool {
        self.snapshots.transfers.behind.contains(&node)
            && self.replica.others().any(|other| self.can_commit_with(now, other))
    }

    fn can_commit_with(&self, now: Instant, node: NodeId) -> bool {
        let (log, synced) = (self.replica.log(), self.replica.progress(node).and_then(|it| it.synced));
        let in_step = log.bytes_after(self.replica.committed()) + IN_STEP_BYTES;
        self.is_listening(now, node)
            && synced.is_some_and(|synced| synced >= log.base().index && log.bytes_after(synced) <= in_step)
            && !self.snapshots.transfers.behind.contains(&node)
    }

    fn is_listening(&self, now: Instant, node: NodeId) -> bool {
        self.replica.rank(node).is_some_and(|rank| self.feed.is_listening(now, rank))
            || self.hears_learner(now, node)
    }

    /// Whether a follower is better left behind until its disk has room. Equipment spares one only as a last resort.
    fn is_short(&self, now: Instant, node: NodeId) -> bool {
        let standing = self.snapshots.transfers.standing_of(now, node);
        if self.pool == Pool::Planning { standing.affords < Priority::Normal } else { standing.is_swamped }
    }

    /// The lowest priority that one follower has room for, and that lets any other catch up. Also whether that will last,
    /// since one needs space.
    pub(in crate::shard) fn followers_afford(&self, now: Instant) -> (Priority, bool) {
        let (transfers, log) = (&self.snapshots.transfers, self.replica.log());
        // A jammed link loses heartbeats, so a follower that has just told how it stands may not seem to listen.
        let standings = || self.replica.others().map(|node| (node, transfers.standing_of(now, node)));
        // Until one that is behind has caught up, every entry goes to the other, whatever room that has.
        let counts = |node| self.can_commit_with(now, node) || self.is_short(now, node);
        let roomiest =
            standings().filter(|&(node, _)| counts(node)).map(|(_, standing)| standing.affords).max();
        let pins = standings()
            .chain(self.replica.learner().map(|node| (node, transfers.standing_of(now, node))))
            .filter(|&(node, _)| !self.is_short(now, node))
            .filter_map(|(_, standing)| standing.after);
        let lag =
            pins.filter(|&after| after >= log.base().index).min().map_or(0, |after| log.bytes_after(after));
        let pinned = self.snapshots.pinned_bytes() as u64;
        let patient = lowest_within([pinned / 2, pinned * 3 / 4, u64::MAX], |most| lag as u64 <= most);
        let will_last = standings().any(|(_, it)| it.is_short_of_space);
        (patient.min(roomiest.unwrap_or(Priority::Bulk)), will_last)
    }

    pub(super) fn call_followers(&mut self, host: &mut Host) {
        let (now, base) = (host.net.now(), self.replica.log().base().index);
        for node in self.replica.others().chain(self.replica.learner()) {
            let Some((progress, timeline)) = self.replica.progress(node).zip(self.timeline) else { continue };
            let is_learner = self.replica.learner() == Some(node);
            if is_learner && let Some(heartbeat) = self.replica.append_up_to(node, None) {
                self.send(host, node, Lane::Prompt, heartbeat, self.log_note(host, Lane::Lazy, Pace::Busy));
            }
            let is_spared = !is_learner
                && self.is_short(now, node)
                && self.replica.others().any(|other| self.can_commit_with(now, other));
            if !self.is_listening(now, node) || is_spared {
                continue;
            }
            let transfers = &mut self.snapshots.transfers;
            let FollowerReport { after, is_stalled, .. } = transfers.standing_of(now, node);
            let starts_afresh = progress.sent == 0
                && self.replica.log().bytes_after(0)
                    - self.replica.log().bytes_after(self.replica.committed())
                    > REPLAYED_BYTES_MAX;
            if progress.sent >= base && !starts_afresh {
                if transfers.behind.contains(&node) || is_learner && progress.sent < self.replica.committed()
                {
                    self.send_transfer(host, node, Transfer::Behind);
                }
            } else if is_stalled || after.is_none_or(|after| after < base.max(1)) {
                transfers.wanted_at = now;
                if let Some(Offer { edition, snapshot, index, .. }) = &transfers.offer {
                    let (term, stamp) = (self.replica.term(), Stamp::of(&timeline, now));
                    let offered = Offered { edition: *edition, bytes: snapshot.len() as u64, term, stamp };
                    let index_bytes = index.as_ref().map(|index| index.len() as u64);
                    let ancestry = self.replica.log().ancestry();
                    self.send_transfer(host, node, Transfer::Offer { offered, base, index_bytes, ancestry });
                }
            }
        }
    }

    pub(super) fn withdraw_offer(&mut self, host: &mut Host) {
        let (now, transfers) = (host.net.now(), &mut self.snapshots.transfers);
        let Some(Offer { edition, .. }) = transfers.offer else { return };
        let is_fetched = transfers.heard.iter().any(|(_, standing, _)| standing.fetches == Some(edition));
        let is_needed = is_fetched || now - transfers.wanted_at < FRESH_FOR;
        if !is_needed || edition.position.index < self.replica.log().base().index {
            let offer = transfers.offer.take();
            self.discard(host, offer);
        }
    }

    pub(super) fn answer_fetch(
        &self,
        host: &mut Host,
        node: NodeId,
        edition: Edition,
        ticket: u64,
        offset: u64,
        bytes: usize,
    ) {
        let offer = self.snapshots.transfers.offer.as_ref().filter(|offer| offer.edition == edition);
        let Some((offer, bytes)) = offer.and_then(|it| Some((it, it.read(offset as usize, bytes)?))) else {
            return self.send_transfer(host, node, Transfer::Withdrawn { edition, ticket });
        };
        // Bulk is refused once the kept log is half full. The fetch should end in time for the rest of the catch-up.
        let filled = self.replica.log().bytes_after(edition.position.index) as f64
            / self.snapshots.pinned_bytes() as f64;
        let is_pressing = filled * 4.0 > offset as f64 / offer.snapshot.len() as f64;
        self.send_transfer(
            host,
            node,
            Transfer::Chunk { edition, ticket, offset, bytes: bytes.into(), is_pressing },
        );
    }

    pub(super) fn handle_pull(&mut self, host: &mut Host, pull: Pull) {
        let pulls = &mut self.snapshots.transfers.pulls;
        pulls.drain(..pulls.len().saturating_sub(PULLS_MAX - 1));
        pulls.push_back(pull);
        self.answer_pulls(host);
    }

    /// An entry leaves whole, however little was asked for. So on a narrow link each answer waits for the window, or
    /// a few would keep all of this node's heartbeats and commits waiting.
    pub(in crate::shard) fn answer_pulls(&mut self, host: &mut Host) {
        while let Some(pull) = self.snapshots.transfers.pulls.pop_front() {
            if host.net.window.is_limit() && host.net.room(Peer::Node(pull.node), Rank::Log) == 0 {
                host.net.window.wait(Rank::CatchUp, pull.bytes);
                return self.snapshots.transfers.pulls.push_front(pull);
            }
            self.answer_pull(host, pull);
        }
    }

    fn answer_pull(&mut self, host: &mut Host, Pull { node, ticket, bytes }: Pull) {
        let (now, is_learner, mut largest) = (host.net.now(), self.replica.learner() == Some(node), 0);
        let is_behind =
            self.snapshots.transfers.behind.contains(&node) && !self.is_short(now, node) || is_learner;
        let append =
            is_behind.then(|| self.replica.append_up_to(node, Some(bytes.min(BATCH_BYTES_MAX)))).flatten();
        if let Some(append) = append {
            if let Message::Append { entries, .. } = &append {
                largest = entries.iter().map(|entry| entry.bytes.len() as u32).max().unwrap_or(0);
                if host.net.window.is_limit() {
                    host.net.pass(Peer::Node(node), entries.iter().map(|entry| entry.bytes.len()).sum());
                }
            }
            self.send(host, node, Lane::Prompt, append, self.log_note(host, Lane::Lazy, Pace::Busy));
        }
        let transfers = &mut self.snapshots.transfers;
        let grown = self.replica.rank(node).or(is_learner.then_some(3)).map_or(0, |rank| {
            transfers.pulled[rank] = bytes.min(NEAR_BYTES);
            std::mem::take(&mut transfers.grown[rank])
        });
        self.send_transfer(host, node, Transfer::Pulled { ticket, largest, grown, is_behind: largest > 0 });
    }
}
