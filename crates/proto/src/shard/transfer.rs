//! Brings back a follower that is far behind. It asks for a snapshot, and then for entries, at its own pace.
//!
//! It tells both other members where it stands. They keep the log from there on, and the snapshot's source keeps the
//! snapshot, so a pause, a cut or a new leader costs it nothing that it has fetched. If the shard's writes outrun
//! it, the leader refuses low priorities before the kept log is full.
//!
//! # Why it is safe
//!
//! A snapshot holds only committed entries, which every later leader of the same epoch has. So it may be installed
//! under another leader than the one that made it. Chunks name the one encoding that they are from. Entries that
//! are asked for come as ordinary appends.

use serde::{Deserialize, Serialize};

use super::Shard;
use crate::{
    Blob, Instant, Lane, NodeId, Peer, Pool, Position, Priority, Snapshot, Span, Term,
    host::Host,
    job::{Received, Task},
    net::{
        download::{Assembly, CHUNK_BYTES},
        frame::{Frame, Stamp},
    },
    replication::{BATCH_BYTES_MAX, Message},
    room::{DISK_SHORT, lowest_within},
    state::{State, Unreadable},
};

const TELL_EVERY: Span = Span::millis(40);
/// What is told again and again holds for this long.
const FRESH_FOR: Span = Span::millis(500);
/// A snapshot and the log after it are kept this long for a follower that has fallen silent.
const RESUMABLE_FOR: Span = Span::secs(60);
/// With no chunk for this long, a follower takes another snapshot if it is offered one.
const STALLED_AFTER: Span = Span::secs(2);
/// A follower is far behind with more than this to be sent, if it is recovering...
const NEAR_BYTES: usize = 32 << 10;
/// ...or with more than this to be sent again.
const RESENT_BYTES_MAX: usize = 128 << 10;
/// One that has synced all but this much of what is committed can take the other's place.
const IN_STEP_BYTES: usize = 512 << 10;
/// A follower asks for no entries while this much waits for its disk.
const UNSYNCED_BYTES_MAX: usize = 1 << 20;

/// What replicas say to each other about catching up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Transfer {
    /// The leader has no entries up to `base`, so the follower should fetch this.
    Offer {
        term: Term,
        base: u64,
        edition: Edition,
        bytes: u64,
        stamp: Stamp,
    },
    Fetch {
        edition: Edition,
        ticket: u64,
        offset: u64,
        bytes: u32,
    },
    Chunk {
        edition: Edition,
        ticket: u64,
        offset: u64,
        bytes: Blob,
    },
    /// The leader sends entries only when it is asked.
    Behind,
    Pull {
        ticket: u64,
        bytes: u32,
    },
    /// Follows the entries. `largest` is about the least that an answer can hold, and `grown` is what
    /// has been logged since the last.
    Pulled {
        ticket: u64,
        largest: u32,
        grown: u32,
        is_behind: bool,
    },
    Standing(Standing),
}

impl Transfer {
    pub(crate) fn stamp_mut(&mut self) -> Option<&mut Stamp> {
        if let Self::Offer { stamp, .. } = self { Some(stamp) } else { None }
    }
}

/// One encoding of a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Edition {
    source: NodeId,
    position: Position,
    /// On its source's clock.
    made: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// It is catching up, and will need the entries after this one.
    after: Option<u64>,
    fetches: Option<Edition>,
    is_stalled: bool,
    /// The lowest priority that its disk has room for.
    affords: Priority,
}

impl Standing {
    const WELL: Self = Self { after: None, fetches: None, is_stalled: false, affords: Priority::Bulk };
}

#[derive(Debug)]
struct Fetching {
    edition: Edition,
    term: Term,
    stamp: Stamp,
    assembly: Assembly,
    progressed: Instant,
}

#[derive(Debug)]
enum Intake {
    Idle,
    Fetching(Box<Fetching>),
    Decoding(Position),
    /// It waits for a leader.
    Decoded(Box<(Received, Box<State>)>),
    /// With when the leader last said so, and the size of its entries.
    Pulling(Instant, usize),
}

#[derive(Debug)]
pub(super) struct Transfers {
    intake: Intake,
    /// When it last told the others how it stands, and last had anything to tell.
    told_at: Instant,
    unwell_at: Instant,
    /// What the others have told, unless all is well with them.
    heard: Vec<(NodeId, Standing, Instant)>,
    /// What followers may fetch, and when it was made.
    offer: Option<(Snapshot, Instant)>,
    /// When a follower was last seen to need one.
    wanted_at: Instant,
    /// The followers that are sent entries only when they ask.
    behind: Vec<NodeId>,
    /// By rank, the bytes logged since it last asked.
    grown: [u32; 3],
}

impl Default for Transfers {
    fn default() -> Self {
        let never = Instant::LONG_AGO;
        let (heard, offer, behind) = Default::default();
        Self {
            intake: Intake::Idle,
            told_at: never,
            unwell_at: never,
            heard,
            offer,
            wanted_at: never,
            behind,
            grown: [0; 3],
        }
    }
}

impl Transfers {
    pub(super) fn is_busy(&self) -> bool {
        !matches!(self.intake, Intake::Idle) || self.offer.is_some() || !self.behind.is_empty()
    }

    pub(super) fn note_logged(&mut self, bytes: usize) {
        self.grown = self.grown.map(|grown| grown.saturating_add(bytes as u32));
    }

    pub(super) fn lacks_snapshot(&self, now: Instant) -> bool {
        self.offer.is_none() && now - self.wanted_at < FRESH_FOR
    }

    /// Keeps a new snapshot, if a follower needs one.
    pub(super) fn offer(&mut self, now: Instant, snapshot: &Snapshot) {
        if self.lacks_snapshot(now) {
            self.offer = Some((snapshot.clone(), now));
        }
    }

    pub(super) fn offered(&self) -> Option<u64> {
        self.offer.as_ref().map(|(snapshot, _)| snapshot.position.index)
    }

    /// Others will need the entries after these.
    pub(super) fn pins(&self) -> impl Iterator<Item = u64> {
        self.heard.iter().filter_map(|(_, standing, _)| standing.after).chain(self.offered())
    }

    fn edition(&self, me: NodeId) -> Option<(Edition, &Snapshot)> {
        let (snapshot, made) = self.offer.as_ref()?;
        Some((Edition { source: me, position: snapshot.position, made: *made }, snapshot))
    }

    fn standing_of(&self, now: Instant, node: NodeId) -> Standing {
        let fresh = self.heard.iter().find(|&&(other, _, at)| other == node && now - at < FRESH_FOR);
        fresh.map_or(Standing::WELL, |&(_, standing, _)| standing)
    }
}

/// A leader's and a source's part.
impl Shard {
    /// Whether a follower is sent no entries unasked. It never is so while the commit may need it.
    pub(super) fn holds_back(&mut self, now: Instant, node: NodeId, is_resend: bool, has_stop: bool) -> bool {
        let (log, Some(progress)) = (self.replica.log(), self.replica.progress(node)) else { return false };
        let (unsent, is_short) = (log.bytes_after(progress.sent), self.is_short(now, node));
        let behind = &mut self.snapshots.transfers.behind;
        let is_behind = is_short
            || progress.sent < log.base().index
            || unsent > NEAR_BYTES
                && (behind.contains(&node)
                    || progress.synced.is_none()
                    || is_resend && unsent > RESENT_BYTES_MAX);
        behind.retain(|&other| other != node);
        if !is_behind {
            return false;
        }
        behind.push(node);
        let can_serve_stop = has_stop && progress.synced.is_some() && unsent <= RESENT_BYTES_MAX;
        !can_serve_stop && self.sets_own_pace(now, node)
    }

    pub(super) fn sets_own_pace(&self, now: Instant, node: NodeId) -> bool {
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
    }

    /// Whether a follower is better left behind until its disk has room. Equipment cannot spare one.
    fn is_short(&self, now: Instant, node: NodeId) -> bool {
        self.pool == Pool::Planning
            && self.snapshots.transfers.standing_of(now, node).affords < Priority::Normal
    }

    /// The lowest priority that one follower has room for, and that lets any other catch up.
    pub(super) fn followers_afford(&self, now: Instant) -> Priority {
        let (transfers, log) = (&self.snapshots.transfers, self.replica.log());
        // A jammed link loses heartbeats, so a follower that has just told how it stands may not seem to listen.
        let standings = || self.replica.others().map(|node| (node, transfers.standing_of(now, node)));
        // Until one that is behind has caught up, every entry goes to the other, whatever room that has.
        let counts = |node| self.can_commit_with(now, node) || self.is_short(now, node);
        let roomiest =
            standings().filter(|&(node, _)| counts(node)).map(|(_, standing)| standing.affords).max();
        let pins = standings()
            .filter(|&(node, _)| !self.is_short(now, node))
            .filter_map(|(_, standing)| standing.after);
        let lag =
            pins.filter(|&after| after >= log.base().index).min().map_or(0, |after| log.bytes_after(after));
        let pinned = self.snapshots.pinned_bytes() as u64;
        let patient = lowest_within([pinned / 2, pinned * 3 / 4, u64::MAX], |most| lag as u64 <= most);
        patient.min(roomiest.unwrap_or(Priority::Bulk))
    }

    fn call_followers(&mut self, host: &mut Host) {
        let (now, base) = (host.net.now(), self.replica.log().base().index);
        for node in self.replica.others() {
            let Some((progress, timeline)) = self.replica.progress(node).zip(self.timeline) else { continue };
            let is_spared = self.is_short(now, node)
                && self.replica.others().any(|other| self.can_commit_with(now, other));
            if !self.is_listening(now, node) || is_spared {
                continue;
            }
            let transfers = &mut self.snapshots.transfers;
            let Standing { after, is_stalled, .. } = transfers.standing_of(now, node);
            if progress.sent >= base {
                if transfers.behind.contains(&node) {
                    self.send_transfer(host, node, Transfer::Behind);
                }
            } else if is_stalled || after.is_none_or(|after| after < base) {
                transfers.wanted_at = now;
                if let Some((edition, snapshot)) = transfers.edition(host.id) {
                    let (bytes, stamp) = (snapshot.bytes.len() as u64, Stamp::of(&timeline, now));
                    self.send_transfer(
                        host,
                        node,
                        Transfer::Offer { term: self.replica.term(), base, edition, bytes, stamp },
                    );
                }
            }
        }
    }

    fn withdraw_offer(&mut self, host: &mut Host) {
        let (now, transfers) = (host.net.now(), &mut self.snapshots.transfers);
        let Some((edition, _)) = transfers.edition(host.id) else { return };
        let is_fetched = transfers.heard.iter().any(|(_, standing, _)| standing.fetches == Some(edition));
        let is_needed = is_fetched || now - transfers.wanted_at < FRESH_FOR;
        if !is_needed || edition.position.index < self.replica.log().base().index {
            let offer = transfers.offer.take();
            self.discard(host, offer);
        }
    }

    fn answer_pull(&mut self, host: &mut Host, node: NodeId, ticket: u64, bytes: usize) {
        let (now, mut largest) = (host.net.now(), 0);
        let is_behind = self.snapshots.transfers.behind.contains(&node) && !self.is_short(now, node);
        let append =
            is_behind.then(|| self.replica.append_up_to(node, Some(bytes.min(BATCH_BYTES_MAX)))).flatten();
        if let Some(append) = append {
            if let Message::Append { entries, .. } = &append {
                largest = entries.iter().map(|entry| entry.bytes.len() as u32).max().unwrap_or(0);
            }
            self.send(host, node, Lane::Prompt, append, self.log_note(host, Lane::Lazy, false));
        }
        let grown = &mut self.snapshots.transfers.grown;
        let grown = self.replica.rank(node).map_or(0, |rank| std::mem::take(&mut grown[rank]));
        self.send_transfer(host, node, Transfer::Pulled { ticket, largest, grown, is_behind: largest > 0 });
    }
}

impl Shard {
    /// `affords` is the lowest priority that this replica has room for.
    pub(super) fn tend_transfers(&mut self, host: &mut Host, affords: Priority) {
        let (now, transfers) = (host.net.now(), &mut self.snapshots.transfers);
        transfers.heard.retain(|&(.., at)| now - at < RESUMABLE_FOR);
        transfers.behind.retain(|&node| self.replica.progress(node).is_some());
        self.advance_intake(host);
        self.withdraw_offer(host);
        if now - self.snapshots.transfers.told_at >= TELL_EVERY {
            self.snapshots.transfers.told_at = now;
            self.call_followers(host);
            self.tell_standing(host, affords);
        }
    }

    pub(super) fn handle_transfer(&mut self, host: &mut Host, from: NodeId, what: Transfer) {
        let (now, transfers) = (host.net.now(), &mut self.snapshots.transfers);
        let is_leader = self.replica.leader() == Some(from);
        match what {
            Transfer::Offer { term, base, edition, bytes, stamp }
                if is_leader && term == self.replica.term() =>
            {
                self.consider_offer(host, base, bytes, (edition, stamp));
            }
            Transfer::Fetch { edition, ticket, offset, bytes } => {
                let offered = transfers.edition(host.id).filter(|(own, _)| *own == edition);
                if let Some((_, snapshot)) =
                    offered.filter(|(_, snapshot)| offset < snapshot.bytes.len() as u64)
                {
                    let bytes = snapshot.bytes.read(offset as usize, CHUNK_BYTES.min(bytes as usize)).into();
                    self.send_transfer(host, from, Transfer::Chunk { edition, ticket, offset, bytes });
                }
            }
            Transfer::Chunk { edition, ticket, offset, bytes } => {
                host.pacer.handle_answer(now, ticket);
                if let Intake::Fetching(fetching) = &mut transfers.intake
                    && fetching.edition == edition
                {
                    fetching.progressed = now;
                    fetching.assembly.handle_chunk(offset as usize, bytes);
                }
            }
            Transfer::Behind if is_leader => match transfers.intake {
                Intake::Pulling(ref mut told, _) => *told = now,
                Intake::Idle | Intake::Fetching(_) => self.set_intake(host, Intake::Pulling(now, 0)),
                Intake::Decoding(_) | Intake::Decoded(_) => {}
            },
            Transfer::Pull { ticket, bytes } => self.answer_pull(host, from, ticket, bytes as usize),
            Transfer::Pulled { ticket, largest, grown, is_behind } => {
                host.pacer.refund(&host.net, grown);
                host.pacer.handle_answer(now, ticket);
                if let Intake::Pulling(told, size) = &mut transfers.intake {
                    // It goes on telling how it stands for a while, but asks for no more.
                    (*told, *size) =
                        (if is_behind { now } else { (*told).min(now - FRESH_FOR / 2) }, largest as usize);
                }
            }
            Transfer::Standing(standing) => {
                transfers.heard.retain(|(other, ..)| *other != from);
                transfers.heard.extend((standing != Standing::WELL).then_some((from, standing, now)));
            }
            Transfer::Offer { .. } | Transfer::Behind => {}
        }
        self.advance_intake(host);
    }

    fn send_transfer(&self, host: &mut Host, to: NodeId, what: Transfer) {
        let frame = Frame::Transfer { shard: self.id, what: Box::new(what) };
        host.net.send(Peer::Node(to), host.net.step.at_once(Lane::Prompt), frame);
    }
}

/// The part of the follower that is behind.
impl Shard {
    fn tell_standing(&mut self, host: &mut Host, affords: Priority) {
        let (now, transfers) = (host.net.now(), &mut self.snapshots.transfers);
        let mut standing = Standing { affords, ..Standing::WELL };
        standing.after = match &transfers.intake {
            Intake::Idle => None,
            Intake::Fetching(fetching) => {
                (standing.fetches, standing.is_stalled) =
                    (Some(fetching.edition), now - fetching.progressed > STALLED_AFTER);
                Some(fetching.edition.position.index)
            }
            Intake::Decoding(position) => Some(position.index),
            Intake::Decoded(decoded) => Some(decoded.0.position.index),
            Intake::Pulling(..) => Some(self.replica.committed()),
        };
        if standing != Standing::WELL {
            transfers.unwell_at = now;
        }
        if now - transfers.unwell_at < FRESH_FOR {
            self.replica
                .others()
                .for_each(|node| self.send_transfer(host, node, Transfer::Standing(standing)));
        }
    }

    fn consider_offer(&mut self, host: &mut Host, base: u64, bytes: u64, (edition, stamp): (Edition, Stamp)) {
        let now = host.net.now();
        let is_free = match &self.snapshots.transfers.intake {
            Intake::Idle | Intake::Pulling(..) => true,
            Intake::Fetching(own) => {
                own.edition != edition
                    && (now - own.progressed > STALLED_AFTER || own.edition.position.index < base)
            }
            Intake::Decoding(_) | Intake::Decoded(_) => false,
        };
        if !is_free || edition.position.index <= self.replica.committed() {
            return;
        }
        if !host.room.fits(bytes) {
            let detail =
                format_args!("it has no room to catch up with {} MB of shard {}", bytes >> 20, self.id.0);
            return host.report_trouble(DISK_SHORT, detail);
        }
        if let Some(assembly) = Assembly::new(bytes as usize) {
            let fetching = Fetching { edition, term: self.replica.term(), stamp, assembly, progressed: now };
            self.set_intake(host, Intake::Fetching(Box::new(fetching)));
        }
    }

    fn set_intake(&mut self, host: &mut Host, intake: Intake) {
        let old = std::mem::replace(&mut self.snapshots.transfers.intake, intake);
        if matches!(old, Intake::Fetching(_) | Intake::Decoded(_)) {
            self.discard(host, old);
        }
    }

    fn advance_intake(&mut self, host: &mut Host) {
        let (now, owner) = (host.net.now(), (self.id, self.pool));
        let is_of_use = |term: Term, position: Position| {
            term.epoch() == self.replica.term().epoch()
                && position.index > self.replica.committed()
                && self.leader.is_none()
        };
        host.pacer.give_up(&host.net);
        let mut requests = Vec::new();
        match &mut self.snapshots.transfers.intake {
            Intake::Idle | Intake::Decoding(_) => {}
            Intake::Fetching(it) if !is_of_use(it.term, it.edition.position) => {
                self.set_intake(host, Intake::Idle)
            }
            Intake::Decoded(it) if !is_of_use(it.0.term, it.0.position) => {
                self.set_intake(host, Intake::Idle)
            }
            Intake::Fetching(fetching) if fetching.assembly.is_whole() => self.decode(host),
            Intake::Fetching(fetching) => {
                let (edition, net) = (fetching.edition, &host.net);
                while let Some((ticket, range)) =
                    fetching.assembly.next(&mut host.pacer, |pacer| pacer.ask(net, owner, edition.source, 0))
                {
                    let (offset, bytes) = (range.start as u64, range.len() as u32);
                    requests.push((edition.source, Transfer::Fetch { edition, ticket, offset, bytes }));
                }
            }
            Intake::Decoded(_) if self.replica.leader().is_some() => self.install(host),
            Intake::Decoded(_) => {}
            &mut Intake::Pulling(told, _) if now - told > FRESH_FOR => self.set_intake(host, Intake::Idle),
            &mut Intake::Pulling(told, largest) => {
                let (log, synced) = (self.replica.log(), self.replica.synced());
                let is_ready = synced >= log.base().index && log.bytes_after(synced) < UNSYNCED_BYTES_MAX;
                if let Some(leader) = self.leadership().filter(|_| is_ready && now - told < FRESH_FOR / 2) {
                    while let Some((ticket, bytes)) = host.pacer.ask(&host.net, owner, leader.node, largest) {
                        requests.push((leader.node, Transfer::Pull { ticket, bytes: bytes as u32 }));
                    }
                }
            }
        }
        requests.into_iter().for_each(|(node, request)| self.send_transfer(host, node, request));
    }

    fn decode(&mut self, host: &mut Host) {
        let intake = &mut self.snapshots.transfers.intake;
        let Intake::Fetching(fetching) = std::mem::replace(intake, Intake::Idle) else { return };
        let Fetching { edition: Edition { position, .. }, term, stamp, assembly, .. } = *fetching;
        *intake = Intake::Decoding(position);
        self.start_in_background(
            host,
            Task::Decode(Received { term, stamp, position, bytes: assembly.into_bytes() }),
        );
    }

    pub(super) fn handle_decoded(
        &mut self,
        host: &mut Host,
        received: Received,
        state: Result<Box<State>, Unreadable>,
    ) {
        let state = state
            .unwrap_or_else(|error| panic!("shard {} cannot read its leader's snapshot: {error}", self.id.0));
        if !matches!(self.snapshots.transfers.intake, Intake::Decoding(position) if position == received.position)
        {
            return self.discard(host, (received, state));
        }
        self.set_intake(host, Intake::Decoded(Box::new((received, state))));
        self.advance_intake(host);
    }

    fn install(&mut self, host: &mut Host) {
        let pulling = Intake::Pulling(host.net.now() - FRESH_FOR / 2, 0);
        let Intake::Decoded(decoded) = std::mem::replace(&mut self.snapshots.transfers.intake, pulling)
        else {
            return;
        };
        let (Received { position, stamp, bytes, .. }, mut state) = *decoded;
        let snapshot = Snapshot { position, bytes: bytes.into() };
        if self.replica.install(self.replica.term(), snapshot.clone()) {
            if let Some(spec) = host.net.cluster.shard(self.id) {
                state.declare(spec);
            }
            self.discard_after(0);
            std::mem::swap(&mut self.state, &mut state);
            self.note_logged_seats();
            self.timeline = Some(stamp.timeline(host.net.drift_ppm()));
        }
        self.discard(host, (state, snapshot));
        self.following.synced();
    }
}
