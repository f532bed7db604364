//! The part of the follower that is behind.

use super::{Edition, FRESH_FOR, FollowerReport, Offered, Transfer};
use crate::{
    Instant, Output, Pool, Priority, Snapshot, Span,
    host::Host,
    reassembly::{Chore, ChoreDone, assembly::Assembly},
    replication::Ancestry,
    room::DISK_SHORT,
    shard::{Shard, replay::UNREADABLE},
    state::State,
};

/// With no chunk for this long, a follower takes another snapshot if it is offered one.
const STALLED_AFTER: Span = Span::secs(2);
/// Time for a leader to make its next offer.
const DECLINED_FOR: Span = Span::secs(2);
/// A follower asks for no entries while this much waits for its disk.
const UNSYNCED_BYTES_MAX: usize = 1 << 20;

pub(super) struct Fetching {
    offered: Offered,
    /// Where it begins among the offer's bytes. The index begins at the snapshot's end.
    start: u64,
    assembly: Assembly,
    progressed: Instant,
}

#[derive(Default)]
pub(super) enum Intake {
    #[default]
    Idle,
    Fetching(Box<Fetching>),
    /// Another thread has a [`Chore`] of this fetch.
    Working(Box<Offered>),
    /// It waits for a leader.
    Decoded(Box<(Offered, Vec<u8>, Box<State>)>),
    /// With when the leader last said so, and the size of its entries.
    Pulling(Instant, usize),
}

impl Intake {
    fn offered(&self) -> Option<&Offered> {
        match self {
            Self::Idle | Self::Pulling(..) => None,
            Self::Fetching(fetching) => Some(&fetching.offered),
            Self::Working(offered) => Some(offered),
            Self::Decoded(decoded) => Some(&decoded.0),
        }
    }

    pub(super) fn awaiting_chore(&self) -> Option<Offered> {
        if let Self::Working(offered) = self { Some(**offered) } else { None }
    }

    pub(super) fn is_fetching(&self, edition: Edition) -> bool {
        matches!(self, Self::Fetching(fetching) if fetching.offered.edition == edition)
    }

    pub(super) fn is_stalled(&self, now: Instant) -> bool {
        matches!(self, Self::Fetching(fetching) if now - fetching.progressed > STALLED_AFTER)
    }

    pub(super) fn handle_chunk(&mut self, now: Instant, edition: Edition, offset: u64, bytes: &[u8]) {
        if let Self::Fetching(fetching) = self
            && fetching.offered.edition == edition
            && let Some(offset) = offset.checked_sub(fetching.start)
        {
            fetching.progressed = now;
            fetching.assembly.handle_chunk(offset as usize, bytes);
        }
    }
}

impl Shard {
    pub(super) fn tell_standing(&mut self, host: &mut Host, affords: Priority) {
        let is_swamped = self.snapshots.is_log_full() || host.room.is_swamped();
        let (now, transfers) = (host.net.now(), &mut self.snapshots.transfers);
        let (intake, edition) = (&transfers.intake, transfers.intake.offered().map(|it| it.edition));
        let pulls_after = matches!(intake, Intake::Pulling(..)).then(|| self.replica.committed());
        let is_fetched = matches!(intake, Intake::Decoded(_));
        let standing = FollowerReport {
            after: edition.map(|edition| edition.position.index).or(pulls_after),
            fetches: edition.filter(|_| !is_fetched),
            is_stalled: intake.is_stalled(now),
            affords,
            is_short_of_space: affords != Priority::Bulk && host.room.shortfall().is_some(),
            lacks_room: now - transfers.declined_at < DECLINED_FOR
                || self.pool == Pool::Planning && host.room.is_exhausted(),
            is_swamped,
        };
        if standing != FollowerReport::WELL {
            transfers.unwell_at = now;
        }
        if now - transfers.unwell_at < FRESH_FOR {
            self.replica
                .others()
                .for_each(|node| self.send_transfer(host, node, Transfer::FollowerReport(standing)));
        }
    }

    pub(super) fn consider_offer(
        &mut self,
        host: &mut Host,
        offered: Offered,
        base: u64,
        index_bytes: Option<u64>,
        ancestry: Ancestry,
    ) {
        let (now, Offered { edition, bytes, .. }) = (host.net.now(), offered);
        let intake = &self.snapshots.transfers.intake;
        let is_free = match intake {
            Intake::Idle | Intake::Pulling(..) => true,
            Intake::Fetching(own) => {
                let own = own.offered.edition;
                own != edition && (intake.is_stalled(now) || own.position.index < base)
            }
            Intake::Working(_) | Intake::Decoded(_) => false,
        };
        if !is_free || edition.position.index <= self.replica.committed() {
            return;
        }
        let stashed = self.snapshots.transfers.stash.file_bytes() as u64;
        if !host.room.fits(self.pool, bytes, self.snapshots.saved_bytes, stashed) {
            self.snapshots.transfers.declined_at = now;
            let detail =
                format_args!("it has no room to catch up with {} MB of shard {}", bytes >> 20, self.id.0);
            return host.report_trouble(DISK_SHORT, detail);
        }
        self.set_intake(host, Intake::Idle);
        let transfers = &mut self.snapshots.transfers;
        (transfers.fetched_at_commit, transfers.ancestry) = (Some(self.replica.committed()), ancestry);
        let (start, length) = match index_bytes {
            _ if !transfers.stash.is_worth_an_index() => {
                transfers.stash.begin();
                (0, bytes)
            }
            Some(index_bytes) => (bytes, index_bytes),
            None => return self.send_transfer(host, edition.source, Transfer::WantsIndex(edition)),
        };
        if let Some(assembly) = Assembly::new(length as usize) {
            transfers.intake =
                Intake::Fetching(Box::new(Fetching { offered, start, assembly, progressed: now }));
        }
    }

    /// What it had fetched is kept.
    pub(super) fn set_intake(&mut self, host: &mut Host, intake: Intake) {
        let transfers = &mut self.snapshots.transfers;
        let (fetched, state) = match std::mem::replace(&mut transfers.intake, intake) {
            Intake::Fetching(fetching) if fetching.start == 0 => (fetching.assembly.into_bytes(), None),
            Intake::Decoded(decoded) => (decoded.1, Some(decoded.2)),
            _ => return,
        };
        let shorter = transfers.stash.keep(fetched);
        self.discard(host, (shorter, state));
    }

    /// A replica whose commit moves on needs no snapshot.
    pub(super) fn clear_stash(&mut self, host: &mut Host) {
        let (transfers, committed) = (&mut self.snapshots.transfers, self.replica.committed());
        if !transfers.stash.is_empty()
            && transfers.intake.offered().is_none()
            && *transfers.fetched_at_commit.get_or_insert(committed) < committed
        {
            self.drop_stash(host);
        }
    }

    pub(in crate::shard) fn stop_fetching(&mut self, host: &mut Host) {
        self.set_intake(host, Intake::Idle);
    }

    pub(in crate::shard) fn drop_stash(&mut self, host: &mut Host) {
        if !self.snapshots.transfers.stash.is_empty() {
            let earlier = self.snapshots.transfers.stash.clear();
            self.discard(host, earlier);
            self.stash(host, 0, Vec::new());
        }
    }

    fn stash(&self, host: &mut Host, offset: usize, bytes: Vec<u8>) {
        host.writes.hold(host.net.now(), Output::Stash { shard: self.id, pool: self.pool, offset, bytes });
    }

    pub(super) fn advance_intake(&mut self, host: &mut Host) {
        let (now, owner, transfers) = (host.net.now(), (self.id, self.pool), &mut self.snapshots.transfers);
        let is_of_use = |offered: &Offered| {
            offered.term.stem() == self.replica.leaders_term().stem()
                && offered.edition.position.index > self.replica.committed()
                && self.leader.is_none()
        };
        let is_outdated = transfers.intake.offered().is_some_and(|offered| !is_of_use(offered));
        host.pacer.give_up(&host.net);
        let mut requests = Vec::new();
        match &mut transfers.intake {
            Intake::Idle | Intake::Working(_) => {}
            _ if is_outdated => self.set_intake(host, Intake::Idle),
            Intake::Fetching(fetching) if fetching.assembly.is_whole() => self.finish_fetch(host),
            Intake::Fetching(fetching) => {
                let (edition, start, net) = (fetching.offered.edition, fetching.start, &host.net);
                while let Some((ticket, range)) =
                    fetching.assembly.next(&mut host.pacer, |pacer| pacer.ask(net, owner, edition.source, 0))
                {
                    let (offset, bytes) = (start + range.start as u64, range.len() as u32);
                    requests.push((edition.source, Transfer::Fetch { edition, ticket, offset, bytes }));
                }
                let fetched = if start == 0 { fetching.assembly.whole_part() } else { &[] };
                if let Some(piece) = transfers.stash.poll(fetched.len()) {
                    let bytes = fetched[piece.clone()].to_vec();
                    self.stash(host, piece.start, bytes);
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

    fn finish_fetch(&mut self, host: &mut Host) {
        let transfers = &mut self.snapshots.transfers;
        let Intake::Fetching(fetching) = std::mem::take(&mut transfers.intake) else { return };
        let (offered, bytes) = (fetching.offered, fetching.assembly.into_bytes());
        let chore = if fetching.start == 0 {
            Chore::Decode(offered.edition, bytes)
        } else {
            let Some(assembly) = Assembly::new(offered.bytes as usize) else { return };
            Chore::Reuse {
                edition: offered.edition,
                assembly,
                index: bytes,
                earlier: transfers.stash.begin(),
            }
        };
        transfers.intake = Intake::Working(Box::new(offered));
        self.start_chore(host, chore);
    }

    /// Without `offered`, the replica has been emptied since the chore began.
    pub(super) fn continue_intake(&mut self, host: &mut Host, offered: Option<Offered>, done: ChoreDone) {
        self.snapshots.transfers.intake = match (offered, done) {
            (Some(offered), ChoreDone::Reused(_, assembly)) => Intake::Fetching(Box::new(Fetching {
                offered,
                start: 0,
                assembly,
                progressed: host.net.now(),
            })),
            (Some(offered), ChoreDone::Decoded(_, bytes, Ok(state))) => {
                Intake::Decoded(Box::new((offered, bytes, state)))
            }
            (_, ChoreDone::Decoded(.., Err(error))) => {
                host.report_trouble(
                    UNREADABLE,
                    format_args!("a snapshot of shard {} cannot be read: {error}", self.id.0),
                );
                Intake::Idle
            }
            (_, done) => return self.discard(host, done),
        };
    }

    fn install(&mut self, host: &mut Host) {
        let pulling = Intake::Pulling(host.net.now() - FRESH_FOR / 2, 0);
        let Intake::Decoded(decoded) = std::mem::replace(&mut self.snapshots.transfers.intake, pulling)
        else {
            return;
        };
        let (Offered { edition, stamp, .. }, bytes, mut state) = *decoded;
        let snapshot = Snapshot { position: edition.position, bytes: bytes.into() };
        if self.replica.install(
            self.replica.leaders_term(),
            snapshot.clone(),
            &self.snapshots.transfers.ancestry,
        ) {
            if let Some(spec) = &host.net.cluster.shard_as_founded(self.id) {
                state.declare(spec);
            }
            self.snapshots.transfers.stash.handle_install();
            self.discard_after(0);
            *state = self.replace_state(*state);
            self.note_logged_seats();
            self.timeline = Some(stamp.timeline(host.net.drift_ppm()));
        }
        self.discard(host, (state, snapshot));
        self.following.synced();
    }
}
