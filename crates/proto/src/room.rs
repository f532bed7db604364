//! How much more work a node's disk can take.
//!
//! Space is kept for each shard's next snapshot, since only that frees its log. As the rest runs out, bulk is
//! refused, then normal work, then control. Safety never is: the store holds space for it, and for the snapshots that
//! free that space again.

use crate::{
    DiskRoom, Instant, Pool, Priority, SMALL_SNAPSHOT_BYTES, SPARE_BYTES_MAX, ShardId, Span,
    held_snapshot_bytes, observe::Trouble,
};

pub(crate) const DISK_SHORT: Trouble = Trouble::condition(
    "disk_short",
    "free or add space, up to three times the node's state plus 500 MB. Meanwhile it refuses low priorities",
);

pub(crate) const MIB: u64 = 1 << 20;
/// Bulk, normal work and control each need this much to spare.
const SPARE: [u64; 3] = [SPARE_BYTES_MAX, 40 * MIB, 32 * MIB];
/// With less, even accepted turns wait, so that what is left lasts for stops and for a start.
const EXHAUSTED: u64 = 20 * MIB;
/// Likewise, they may find this much that the disk has yet to write or to file.
const UNSAVED: [u64; 3] = [96 * MIB, 128 * MIB, 160 * MIB];
/// With more, its node takes no entries for equipment that the others can do without.
const SWAMPED: u64 = 200 * MIB;
/// A log that has had no room for this long is not just waiting for a snapshot or a sync.
const BEHIND_MAX: Span = Span::secs(15);
/// The log that stays in memory for followers that are catching up: for one shard at least and at most, and for all.
const PINNED: [usize; 2] = [8 << 20, 128 << 20];
const PINNED_IN_ALL: usize = 160 << 20;

/// The lowest priority that is within its limit. They are bulk's, normal work's and control's.
pub(crate) fn lowest_within(limits: [u64; 3], is_within: impl Fn(u64) -> bool) -> Priority {
    let mut limits = [Priority::Bulk, Priority::Normal, Priority::Control].into_iter().zip(limits);
    limits.find(|&(_, limit)| is_within(limit)).map_or(Priority::Safety, |(priority, _)| priority)
}

#[derive(Debug)]
pub(crate) struct Room {
    disk: DiskRoom,
    /// What each shard's next snapshot will take.
    reserved: Vec<(ShardId, Pool, u64)>,
    /// The shards that refuse some priorities, the lowest that each takes, and since when if its disks are only behind.
    limited: Vec<(ShardId, Priority, Option<Instant>)>,
    /// The log that shards hold in memory beyond their usual part.
    pinned: Vec<(Pool, ShardId, usize)>,
}

impl Default for Room {
    fn default() -> Self {
        let (reserved, limited, pinned) = Default::default();
        Self { disk: DiskRoom { free: u64::MAX, unsaved: 0 }, reserved, limited, pinned }
    }
}

impl Room {
    pub(crate) fn measured(&mut self, disk: DiskRoom) {
        self.disk = disk;
    }

    pub(crate) fn reserve(&mut self, shard: ShardId, pool: Pool, bytes: usize) {
        self.reserved.retain(|(other, ..)| *other != shard);
        self.reserved.push((shard, pool, bytes as u64));
    }

    /// Equipment does not give way to planners' snapshots.
    fn spare(&self, pool: Pool) -> u64 {
        let counted = self.reserved.iter().filter(|(_, of, _)| pool == Pool::Planning || *of == pool);
        self.disk.free.saturating_sub(counted.map(|(.., bytes)| bytes).sum())
    }

    /// The lowest priority that the disk has room for.
    pub(crate) fn affords(&self, pool: Pool) -> Priority {
        let spare = self.spare(pool);
        // Planners' writes are what a disk falls behind on, and equipment's pass them.
        let unsaved = if pool == Pool::Equipment { self.disk.unsaved / 2 } else { self.disk.unsaved };
        lowest_within(SPARE, |least| spare >= least).min(lowest_within(UNSAVED, |most| unsaved <= most))
    }

    /// By how many bytes it is too full for some work.
    pub(crate) fn shortfall(&self) -> Option<u64> {
        let reserved: u64 = self.reserved.iter().map(|(.., bytes)| bytes).sum();
        (reserved + SPARE[0]).checked_sub(self.disk.free).filter(|&bytes| bytes > 0)
    }

    /// Whether a member can install a snapshot, of which the disk has some bytes already. The space that it holds for
    /// its own next one takes a state that has grown a little since `saved_bytes`.
    pub(crate) fn fits(&self, pool: Pool, snapshot_bytes: u64, saved_bytes: usize, stashed: u64) -> bool {
        let most = held_snapshot_bytes(pool);
        let grown = if saved_bytes > most { 0 } else { saved_bytes + SMALL_SNAPSHOT_BYTES / 2 };
        let held = grown.clamp(SMALL_SNAPSHOT_BYTES, most);
        snapshot_bytes <= held as u64
            || self.disk.free.saturating_sub(EXHAUSTED) >= snapshot_bytes.saturating_sub(stashed)
    }

    /// Whether the node can take on one more shard, with a state of this size, and still serve control.
    pub(crate) fn can_take_on(&self, state_bytes: u64) -> bool {
        self.disk.free >= SPARE[2].saturating_add(state_bytes)
    }

    pub(crate) fn is_swamped(&self) -> bool {
        self.disk.unsaved > SWAMPED
    }

    pub(crate) fn pin(&mut self, shard: ShardId, pool: Pool, bytes: usize) {
        self.pinned.retain(|(_, other, _)| *other != shard);
        self.pinned.extend((bytes > 0).then_some((pool, shard, bytes)));
    }

    /// How much log this shard may hold for a follower. With equal parts, none might be enough to end a catch-up.
    /// So shards have their turns, equipment's first, and each may have what those before it have left.
    pub(crate) fn may_pin(&self, shard: ShardId, pool: Pool) -> usize {
        let place = |pool, shard| (pool != Pool::Equipment, shard);
        let before = self.pinned.iter().filter(|&&(of, other, _)| place(of, other) < place(pool, shard));
        PINNED_IN_ALL.saturating_sub(before.map(|(.., bytes)| bytes).sum()).clamp(PINNED[0], PINNED[1])
    }

    pub(crate) fn is_exhausted(&self) -> bool {
        self.disk.free < EXHAUSTED
    }

    /// `behind_at` is the present, if the only cause is that its disks are behind.
    pub(crate) fn limit(&mut self, shard: ShardId, lowest: Priority, behind_at: Option<Instant>) {
        let since = behind_at.map(|now| self.behind_since(shard).unwrap_or(now));
        self.limited.retain(|(other, ..)| *other != shard);
        self.limited.extend((lowest != Priority::Bulk).then_some((shard, lowest, since)));
    }

    fn behind_since(&self, shard: ShardId) -> Option<Instant> {
        self.limited.iter().find(|(other, ..)| *other == shard)?.2
    }

    /// Whether a shard has no room for this priority, but should soon have, once its disks have caught up.
    pub(crate) fn is_behind(&self, now: Instant, shard: ShardId, priority: Priority) -> bool {
        !self.admits(shard, priority)
            && self.behind_since(shard).is_some_and(|since| now - since < BEHIND_MAX)
    }

    pub(crate) fn admits(&self, shard: ShardId, priority: Priority) -> bool {
        self.limited.iter().all(|&(other, lowest, _)| other != shard || priority <= lowest)
    }
}
