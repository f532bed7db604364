//! Snapshots keep the log short, on disk and in memory.
//!
//! The state is copied, which costs little since its bytes and long queues are shared. Another thread steps the copy back to
//! the last committed entry and encodes it. A later entry would not do: a follower that needs the
//! snapshot may be the only one left to commit it.
//!
//! A disk holds a snapshot, the log since, and at times the next snapshot. So it stays within three times the state
//! if the log stays within one. A snapshot is begun well before that, and work is refused if it is not done in time.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use super::{Shard, transfer::Transfers};
use crate::{
    Instant, Job, Lane, Output, Pool, Priority, Snapshot, Span, Write, held_snapshot_bytes,
    host::Host,
    job::Task,
    room::{MIB, lowest_within},
};

/// A small state is compacted after about this many bytes, or twice its size if that is more...
const COMPACT_BYTES: usize = 1 << 20;
/// ...and a large one after this many and between half and three quarters of its size.
const COMPACT_SLACK: usize = 8 << 20;
/// A busy shard would otherwise spend more on its snapshots than on its log.
const COMPACT_EVERY_MIN: Span = Span::secs(1);
/// By how much the log may pass the state before bulk, normal work and control are refused.
const LOG_SLACK: [u64; 3] = [32 * MIB, 48 * MIB, 64 * MIB];
/// Replaying changes that copy this much, and eight times the state, takes a start too long.
const COPIED_BYTES_MAX: u64 = 2 << 30;
/// A larger state has one snapshot at a time. Each keeps the old bytes of the actors that change meanwhile.
const LARGE_BYTES: usize = 16 << 20;
/// The commit is noted on disk after this much log. A start keeps a way back only from later entries.
const NOTE_COMMIT_BYTES: usize = 256 << 10;
/// Entries stay in memory for at least this long, so that the next leader can feed the other follower.
const KEPT_FOR: Span = Span::millis(150);
/// Beyond what has been logged meanwhile, no more than this is freed at once.
const FREED_BYTES: usize = 4 << 20;
/// The log that stays in memory while a snapshot is made. Work is refused well before that.
const MAKING_BYTES_MAX: usize = 128 << 20;
/// Keeps the coding off the node's own thread.
const CODING_COST: Span = Span::millis(10);

/// How much of the log stays in memory for a follower that is away.
pub(super) fn kept_bytes(state_bytes: usize) -> usize {
    (state_bytes / 4).max(2 << 20)
}

/// What is on disk, or on its way there.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sizes {
    /// Of the latest snapshot.
    pub state_bytes: usize,
    /// Of the snapshot that the log on disk follows.
    pub index: u64,
    pub log_bytes: usize,
}

impl Sizes {
    pub(super) fn add_entry(&mut self, bytes: usize) {
        self.log_bytes += bytes + 64;
    }
}

pub(super) struct Snapshots {
    sizes: Sizes,
    /// Those of its state's bytes that a disk writes only once, if they have been counted.
    slab_bytes: Option<usize>,
    /// Where the snapshot that is being made was taken, and the log's bytes then if it is for the disk.
    making: Option<(u64, Option<usize>)>,
    made: Option<Snapshot>,
    /// Likewise for the one that the disk is writing.
    saving: Option<(u64, usize)>,
    compact_from: Instant,
    had_room: bool,
    /// Of the snapshot on disk.
    pub saved_bytes: usize,
    copied_then: u64,
    /// Its part of what the node keeps for followers that are catching up.
    may_pin: usize,
    /// The bytes logged since the commit was noted, and since the log was trimmed.
    unnoted: usize,
    untrimmed: usize,
    /// When `committed_then` last moved on, and the commit as it was then and the time before.
    marked_at: Instant,
    committed_then: [u64; 2],
    pub transfers: Transfers,
}

impl Snapshots {
    pub(super) fn new(sizes: Sizes, stashed: Vec<u8>) -> Self {
        Self {
            sizes,
            slab_bytes: None,
            making: None,
            made: None,
            saving: None,
            compact_from: Instant::LONG_AGO,
            had_room: true,
            saved_bytes: sizes.state_bytes,
            copied_then: 0,
            may_pin: usize::MAX / 4,
            unnoted: 0,
            untrimmed: 0,
            marked_at: Instant::LONG_AGO,
            committed_then: [0; 2],
            transfers: Transfers::new(stashed),
        }
    }

    pub(super) fn wrote(&mut self, write: &Write) {
        match write {
            Write::Entry(entry) => {
                self.sizes.add_entry(entry.bytes.len());
                self.unnoted += entry.bytes.len();
                self.untrimmed += entry.bytes.len();
                self.transfers.note_logged(entry.bytes.len());
            }
            Write::Install(Snapshot { position, bytes }) => {
                self.sizes = Sizes { state_bytes: bytes.len(), index: position.index, log_bytes: 0 };
                self.slab_bytes = None;
                (self.saving, self.copied_then) = ((position.index > 0).then_some((position.index, 0)), 0);
            }
            Write::Meta(_) => {}
        }
    }

    /// Whether one is on its way to or from this replica.
    pub(super) fn is_busy(&self) -> bool {
        self.made.is_some() || self.transfers.is_busy()
    }

    pub(super) fn encoded(&mut self, snapshot: Snapshot) {
        self.made = Some(snapshot);
    }

    /// How much of the log stays in memory for a follower that is catching up.
    pub(super) fn pinned_bytes(&self) -> usize {
        self.may_pin + self.sizes.state_bytes / 4
    }

    /// The lowest priority that the log has room for.
    fn affords(&self) -> Priority {
        let excess = self.sizes.log_bytes.saturating_sub(self.sizes.state_bytes) as u64;
        lowest_within(LOG_SLACK, |slack| excess <= slack)
    }

    pub(super) fn is_log_full(&self) -> bool {
        self.affords() == Priority::Safety
    }

    /// What the disk writes again for each snapshot.
    fn rewritten_bytes(&self) -> usize {
        self.sizes.state_bytes.saturating_sub(self.slab_bytes.unwrap_or(0))
    }

    /// `seed` keeps replicas that started together from all being busy with a snapshot at once.
    fn is_due(&self, now: Instant, seed: usize, copied: u64, is_short: bool) -> bool {
        let (state_bytes, log_bytes, sixteenths) = (self.rewritten_bytes(), self.sizes.log_bytes, seed % 17);
        let small = COMPACT_BYTES.max(2 * state_bytes) / 8 * (2 + sixteenths);
        let large = COMPACT_SLACK + state_bytes / 64 * (32 + sixteenths);
        let is_worthwhile = log_bytes > small.min(large)
            || is_short && log_bytes > COMPACT_BYTES.max(state_bytes / 8)
            || copied.saturating_sub(self.copied_then) > COPIED_BYTES_MAX + 8 * state_bytes as u64;
        is_worthwhile && self.compact_from <= now || self.had_room && log_bytes > large + COMPACT_SLACK
    }

    /// On a full disk, the node's shards have only a few megabytes of log between them, and then their entries wait.
    fn is_due_when_full(&self, now: Instant, log_bytes: usize) -> bool {
        log_bytes > self.sizes.state_bytes / 64 && self.compact_from <= now
            || self.had_room && log_bytes > COMPACT_BYTES / 2
    }
}

impl Shard {
    pub(super) fn tend_snapshots(&mut self, host: &mut Host) {
        let now = host.net.now();
        self.take_snapshot(host);
        self.snapshots.may_pin = host.room.may_pin(self.id, self.pool);
        let affords = self.snapshots.affords().min(host.room.affords(self.pool));
        self.tend_transfers(host, affords);
        let (followers_afford, will_last) = self.followers_afford(now);
        let lowest = affords.min(followers_afford).min(self.filing_affords());
        let is_behind = lowest != Priority::Bulk && !will_last && host.room.shortfall().is_none();
        host.room.limit(self.id, lowest, is_behind.then_some(now));
        self.make_snapshot(host);
        self.reserve_room(host);
        if self.snapshots.unnoted > NOTE_COMMIT_BYTES {
            // The note says nothing of what is not committed yet.
            self.snapshots.unnoted = self.replica.log().bytes_after(self.replica.committed());
            self.replica.note_commit();
        }
        if now - self.snapshots.marked_at >= KEPT_FOR {
            self.trim_log(host);
        }
    }

    pub(crate) fn handle_compacted(&mut self, host: &mut Host, index: u64, had_room: bool) {
        let snapshots = &mut self.snapshots;
        let Some((_, covered)) = snapshots.saving.take_if(|(saving, _)| *saving == index) else { return };
        snapshots.had_room = had_room;
        if had_room {
            snapshots.saved_bytes = snapshots.sizes.state_bytes;
            (snapshots.sizes.index, snapshots.sizes.log_bytes) = (index, snapshots.sizes.log_bytes - covered);
        }
        self.reserve_room(host);
    }

    pub(crate) fn state_bytes(&self) -> usize {
        self.snapshots.sizes.state_bytes
    }

    /// The disk itself counts a snapshot that it is writing.
    pub(super) fn reserve_room(&self, host: &mut Host) {
        let Snapshots { sizes, saving, transfers, .. } = &self.snapshots;
        let unwritten = sizes.state_bytes.saturating_sub(transfers.stashed_bytes());
        host.room.reserve(self.id, self.pool, if saving.is_some() { 0 } else { unwritten });
        let pinned = self.replica.log().bytes_after(0).saturating_sub(kept_bytes(sizes.state_bytes));
        host.room.pin(self.id, self.pool, pinned);
    }

    fn make_snapshot(&mut self, host: &mut Host) {
        self.snapshots.slab_bytes.get_or_insert_with(|| self.state.slabs().map(|slab| slab.len()).sum());
        let (now, snapshots, committed) = (host.net.now(), &self.snapshots, self.replica.committed());
        let is_large = snapshots.sizes.state_bytes > LARGE_BYTES;
        let seed = FxBuildHasher.hash_one((self.id, host.id(), snapshots.sizes.index)) as usize;
        let (copied, is_short) = (self.state.actors.copied(), host.room.shortfall().is_some());
        let can_wait =
            is_large && snapshots.transfers.offered().is_some() && snapshots.affords() == Priority::Bulk;
        // `log_bytes` leaves out what was not committed when the last one was taken.
        let log_bytes =
            || snapshots.sizes.log_bytes.max(self.replica.log().bytes_after(snapshots.sizes.index));
        let is_pressing = host.room.is_exhausted()
            && (self.pool == Pool::Equipment
                || snapshots.rewritten_bytes() <= held_snapshot_bytes(self.pool))
            && snapshots.is_due_when_full(now, log_bytes());
        let for_disk = snapshots.saving.is_none()
            && committed > snapshots.sizes.index
            && (is_pressing || snapshots.is_due(now, seed, copied, is_short))
            && (is_short || !can_wait);
        let for_follower =
            snapshots.transfers.lacks_snapshot(now) && !(is_large && snapshots.saving.is_some());
        if (for_disk || for_follower)
            && snapshots.making.is_none()
            && let Some(position) = self.replica.log().position(committed)
        {
            self.catch_up();
            let snapshots = &mut self.snapshots;
            snapshots.making = Some((position.index, for_disk.then_some(snapshots.sizes.log_bytes)));
            if for_disk {
                (snapshots.compact_from, snapshots.copied_then) = (now + COMPACT_EVERY_MIN, copied);
            }
            self.start_in_background(host, Task::Encode(position, Box::new(self.state.clone())));
        }
    }

    fn take_snapshot(&mut self, host: &mut Host) {
        let (now, snapshots) = (host.net.now(), &mut self.snapshots);
        let Some(snapshot) = snapshots.made.take() else { return };
        let index = snapshot.position.index;
        if let Some((_, covered)) = snapshots.making.take_if(|(making, _)| *making == index)
            && self.replica.log().holds(snapshot.position)
        {
            snapshots.sizes.state_bytes = snapshot.bytes.len();
            snapshots.slab_bytes = Some(snapshot.bytes.slab_bytes());
            snapshots.transfers.offer(host.id(), now, &snapshot);
            if let Some(covered) = covered.filter(|_| index > snapshots.sizes.index) {
                snapshots.saving = Some((index, covered));
                return host.writes.hold(now, Output::Compact { shard: self.id, snapshot });
            }
        }
        self.discard(host, snapshot);
    }

    fn trim_log(&mut self, host: &Host) {
        let (now, snapshots, log) = (host.net.now(), &mut self.snapshots, self.replica.log());
        snapshots.marked_at = now;
        snapshots.committed_then = [self.replica.committed(), snapshots.committed_then[0]];
        let (kept_bytes, pinned_bytes) = (kept_bytes(snapshots.sizes.state_bytes), snapshots.pinned_bytes());
        let own =
            snapshots.making.map(|(index, _)| (index, MAKING_BYTES_MAX + snapshots.sizes.state_bytes / 4));
        let pins = snapshots.transfers.pins().map(|index| (index, pinned_bytes)).chain(own);
        let pinned = pins.filter(|&(index, _)| index >= log.base().index);
        let lagging = self.replica.others().filter_map(|node| {
            // What a follower has not synced, it lacks after a restart.
            let matched = self.replica.progress(node).map(|it| it.synced.unwrap_or(it.matched))?;
            let listening =
                self.feed.is_listening(now, self.replica.rank(node)?) && matched >= log.base().index;
            Some((matched, if listening { pinned_bytes } else { kept_bytes }))
        });
        let away = self.replica.seats().out().map(|_| (0, kept_bytes));
        let freed = FREED_BYTES + 2 * std::mem::take(&mut snapshots.untrimmed);
        let gradual = (0, log.bytes_after(0).saturating_sub(freed));
        let keep = |(index, bytes): (u64, usize)| {
            if log.bytes_after(index) > bytes { log.index_keeping(bytes) } else { index }
        };
        let limits = pinned.chain(lagging).chain(away).chain([gradual]);
        let index = limits.map(keep).fold(snapshots.committed_then[1], u64::min);
        self.replica.trim(index);
    }

    /// Freeing something large takes longer than a stop can wait.
    pub(super) fn discard(&self, host: &mut Host, garbage: impl Send + 'static) {
        self.start_in_background(host, Task::Discard(Box::new(garbage)));
    }

    pub(super) fn start_in_background(&self, host: &mut Host, task: Task) {
        host.jobs.push_back(Job {
            shard: self.id,
            lane: if matches!(task, Task::Read(..) | Task::Files(_)) { Lane::Prompt } else { Lane::Lazy },
            cost: CODING_COST,
            background: true,
            task,
        });
    }
}
