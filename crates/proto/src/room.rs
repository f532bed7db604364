//! How much more work a node's disk can take.
//!
//! Space is kept for each shard's next snapshot, since only that frees its log. As the rest runs out, bulk is
//! refused, then normal work, then control. Safety never is: it goes to segments that are already on disk.

use crate::{DiskRoom, Pool, Priority, ShardId, observe::Trouble};

pub(crate) const DISK_SHORT: Trouble = Trouble::condition(
    "disk_short",
    "free or add space, up to three times the node's state plus 500 MB. Meanwhile it refuses low priorities",
);

pub(crate) const MIB: u64 = 1 << 20;
/// Bulk, normal work and control each need this much to spare.
const SPARE: [u64; 3] = [48 * MIB, 40 * MIB, 32 * MIB];
/// With less, even accepted turns wait, so that what is left lasts for stops and for a start.
const EXHAUSTED: u64 = 20 * MIB;
/// Likewise, they may find this much that the disk has yet to write or to file.
const UNSAVED: [u64; 3] = [96 * MIB, 128 * MIB, 160 * MIB];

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
    /// The shards that refuse some priorities, and the lowest that each takes.
    limited: Vec<(ShardId, Priority)>,
}

impl Default for Room {
    fn default() -> Self {
        Self { disk: DiskRoom { free: u64::MAX, unsaved: 0 }, reserved: Vec::new(), limited: Vec::new() }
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

    pub(crate) fn fits(&self, snapshot_bytes: u64) -> bool {
        self.disk.free.saturating_sub(SPARE[2]) >= snapshot_bytes
    }

    pub(crate) fn is_exhausted(&self) -> bool {
        self.disk.free < EXHAUSTED
    }

    pub(crate) fn limit(&mut self, shard: ShardId, lowest: Priority) {
        self.limited.retain(|(other, _)| *other != shard);
        self.limited.extend((lowest != Priority::Bulk).then_some((shard, lowest)));
    }

    pub(crate) fn admits(&self, shard: ShardId, priority: Priority) -> bool {
        self.limited.iter().all(|&(other, lowest)| other != shard || priority <= lowest)
    }
}
