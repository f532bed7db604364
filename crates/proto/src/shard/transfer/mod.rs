//! Brings a learner, or a follower that is far behind, up to date. It asks for a snapshot, and then for entries, at its own pace.
//!
//! It tells both other members where it stands. They keep the log from there on, and the snapshot's source keeps the
//! snapshot, so a pause, a cut or a new leader costs it nothing that it has fetched. After a restart of either end,
//! it reuses the [`blocks`] that the new offer shares with its [`stash`]. If the shard's writes outrun it, the leader refuses low priorities before the kept log is full.
//!
//! # Why it is safe
//!
//! A snapshot holds only committed entries, which every later leader of the same stem has. So it may be installed
//! under another leader than the one that made it. Chunks name the one encoding that they are from. Entries that
//! are asked for come as ordinary appends.

mod intake;
mod source;
mod stash;

pub(crate) use crate::wire::{Edition, FollowerReport, Offered, Transfer};

use std::collections::VecDeque;

use self::{
    intake::Intake,
    source::{Offer, Pull},
    stash::Stash,
};
use super::Shard;
use crate::{
    Instant, Lane, NodeId, Peer, Priority, Snapshot, Span,
    host::Host,
    job::Task,
    net::frame::Frame,
    reassembly::{Chore, ChoreDone},
    replication::Ancestry,
};

const TELL_EVERY: Span = Span::millis(40);
/// What is told again and again holds for this long.
const FRESH_FOR: Span = Span::millis(500);
/// A snapshot and the log after it are kept this long for a follower that has fallen silent.
const RESUMABLE_FOR: Span = Span::secs(60);

pub(super) struct Transfers {
    intake: Intake,
    /// Of the leader whose offer it last took.
    ancestry: Ancestry,
    stash: Stash,
    /// Its commit when it last needed a snapshot.
    fetched_at_commit: Option<u64>,
    /// When it last had no room for a snapshot that it was offered.
    declined_at: Instant,
    /// When it last told the others how it stands, and last had anything to tell.
    told_at: Instant,
    unwell_at: Instant,
    /// What the others have told, unless all is well with them.
    heard: Vec<(NodeId, FollowerReport, Instant)>,
    offer: Option<Offer>,
    /// When a follower was last seen to need one.
    wanted_at: Instant,
    /// The followers that are sent entries only when they ask.
    behind: Vec<NodeId>,
    /// The learner that was seated last, until it has caught up or is out.
    promoted: Option<NodeId>,
    /// By rank and then for the learner, the bytes logged since it last asked.
    grown: [u32; 4],
    /// Likewise, how many it asked for.
    pulled: [usize; 4],
    /// Requests for entries that wait for the send window, oldest first.
    pulls: VecDeque<Pull>,
}

impl Transfers {
    pub(super) fn new(stashed: Vec<u8>) -> Self {
        let never = Instant::LONG_AGO;
        let (heard, offer, behind) = Default::default();
        Self {
            intake: Intake::Idle,
            ancestry: Ancestry::default(),
            stash: Stash::new(stashed),
            fetched_at_commit: None,
            declined_at: never,
            told_at: never,
            unwell_at: never,
            heard,
            offer,
            wanted_at: never,
            behind,
            promoted: None,
            grown: [0; 4],
            pulled: [0; 4],
            pulls: VecDeque::new(),
        }
    }

    /// What it has on disk of its next snapshot.
    pub(super) fn stashed_bytes(&self) -> usize {
        self.stash.file_bytes()
    }

    /// Whether this replica is behind, and is getting what it asks for.
    pub(super) fn is_catching_up(&self, now: Instant) -> bool {
        !matches!(self.intake, Intake::Idle) && !self.intake.is_stalled(now)
    }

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
    pub(super) fn offer(&mut self, me: NodeId, now: Instant, snapshot: &Snapshot) {
        if self.lacks_snapshot(now) {
            self.offer = Some(Offer::new(me, now, snapshot.clone()));
        }
    }

    pub(super) fn offered(&self) -> Option<u64> {
        self.offer.as_ref().map(|offer| offer.edition.position.index)
    }

    /// Others will need the entries after these.
    pub(super) fn pins(&self) -> impl Iterator<Item = u64> {
        self.heard.iter().filter_map(|(_, standing, _)| standing.after).chain(self.offered())
    }

    pub(super) fn lacks_room(&self, now: Instant, node: NodeId) -> bool {
        self.standing_of(now, node).lacks_room
    }

    /// Whether this node says that it is catching up, and is getting what it asks for.
    pub(super) fn is_asking(&self, now: Instant, node: NodeId) -> bool {
        let standing = self.standing_of(now, node);
        standing.after.is_some() && !standing.is_stalled
    }

    /// This learner is about to be seated.
    pub(super) fn promote(&mut self, node: NodeId) {
        self.promoted = Some(node);
    }

    fn standing_of(&self, now: Instant, node: NodeId) -> FollowerReport {
        let fresh = self.heard.iter().find(|&&(other, _, at)| other == node && now - at < FRESH_FOR);
        fresh.map_or(FollowerReport::WELL, |&(_, standing, _)| standing)
    }
}

impl Shard {
    /// `affords` is the lowest priority that this replica has room for.
    pub(super) fn tend_transfers(&mut self, host: &mut Host, affords: Priority) {
        let (now, transfers) = (host.net.now(), &mut self.snapshots.transfers);
        transfers.heard.retain(|&(.., at)| now - at < RESUMABLE_FOR);
        transfers.behind.retain(|&node| self.replica.progress(node).is_some());
        transfers.promoted.take_if(|&mut node| {
            self.replica.learner() != Some(node)
                && self.replica.progress(node).is_none_or(|it| it.synced.is_some())
        });
        self.advance_intake(host);
        self.clear_stash(host);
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
            Transfer::Offer { offered, base, index_bytes, ancestry }
                if is_leader && offered.term == self.replica.leaders_term() =>
            {
                self.consider_offer(host, offered, base, index_bytes, ancestry);
            }
            Transfer::WantsIndex(edition) => {
                let offer = transfers.offer.as_mut().filter(|offer| offer.edition == edition);
                offer
                    .and_then(Offer::start_index)
                    .into_iter()
                    .for_each(|chore| self.start_chore(host, chore));
            }
            Transfer::Fetch { edition, ticket, offset, bytes } => {
                self.answer_fetch(host, from, edition, ticket, offset, bytes as usize);
            }
            Transfer::Chunk { edition, ticket, offset, bytes, is_pressing } => {
                host.pacer.refund(&host.net, if is_pressing { bytes.len() as u32 } else { 0 });
                host.pacer.handle_answer(now, ticket);
                transfers.intake.handle_chunk(now, edition, offset, &bytes);
            }
            Transfer::Withdrawn { edition, ticket } => {
                host.pacer.handle_answer(now, ticket);
                if transfers.intake.is_fetching(edition) {
                    self.set_intake(host, Intake::Idle);
                }
            }
            Transfer::Behind if is_leader => match transfers.intake {
                Intake::Pulling(ref mut told, _) => *told = now,
                Intake::Idle | Intake::Fetching(_) => self.set_intake(host, Intake::Pulling(now, 0)),
                Intake::Working(_) | Intake::Decoded(_) => {}
            },
            Transfer::Pull { ticket, bytes } => {
                self.handle_pull(host, Pull { node: from, ticket, bytes: bytes as usize })
            }
            Transfer::Pulled { ticket, largest, grown, is_behind } => {
                host.pacer.refund(&host.net, grown);
                host.pacer.handle_answer(now, ticket);
                if let Intake::Pulling(told, size) = &mut transfers.intake {
                    // It goes on telling how it stands for a while, but asks for no more.
                    (*told, *size) =
                        (if is_behind { now } else { (*told).min(now - FRESH_FOR / 2) }, largest as usize);
                }
            }
            Transfer::FollowerReport(standing) => {
                transfers.heard.retain(|(other, ..)| *other != from);
                transfers.heard.extend((standing != FollowerReport::WELL).then_some((from, standing, now)));
            }
            Transfer::Offer { .. } | Transfer::Behind => {}
        }
        self.advance_intake(host);
    }

    pub(super) fn handle_chore(&mut self, host: &mut Host, done: ChoreDone) {
        match done {
            ChoreDone::Indexed(edition, index) => {
                let offer = self.snapshots.transfers.offer.as_mut().filter(|offer| offer.edition == edition);
                offer.into_iter().for_each(|offer| offer.handle_index(index.clone()));
            }
            ChoreDone::Reused(edition, _) | ChoreDone::Decoded(edition, ..) => {
                let offered =
                    self.snapshots.transfers.intake.awaiting_chore().filter(|it| it.edition == edition);
                self.continue_intake(host, offered, done);
            }
        }
        self.advance_intake(host);
    }

    pub(crate) fn handle_stashed(&mut self) {
        self.snapshots.transfers.stash.handle_saved();
    }

    fn start_chore(&self, host: &mut Host, chore: Chore) {
        self.start_in_background(host, Task::Transfer(Box::new(chore)));
    }

    fn send_transfer(&self, host: &mut Host, to: NodeId, what: Transfer) {
        let frame = Frame::Transfer { shard: self.id, what: Box::new(what) };
        host.net.send(Peer::Node(to), host.net.step.at_once(Lane::Prompt), frame);
    }
}
