//! What the protocol and a store agree on, beyond the [writes](crate::Write) themselves.

use serde::{Deserialize, Serialize};

use crate::{Blob, Pool, ShardId, WallTime};

/// A store writes a snapshot of up to this size even on a full disk.
pub const SMALL_SNAPSHOT_BYTES: usize = 1 << 20;
/// With this much free beyond the next snapshots, no work is refused for want of space.
pub const SPARE_BYTES_MAX: u64 = 48 << 20;

/// A store holds the space of a shard's next snapshot up to this size, and for equipment beyond it if the disk is ample.
pub fn held_snapshot_bytes(pool: Pool) -> usize {
    if pool == Pool::Equipment { 16 << 20 } else { SMALL_SNAPSHOT_BYTES }
}

impl ShardId {
    /// The store keeps a node's register as the meta of a shard with this number.
    pub const REGISTER: Self = Self(u32::MAX);
}

/// Follows a register's bits, whose own last byte is never zero.
pub const REGISTER_DAMAGED: u8 = 0;

/// What a store makes of the register when it finds that this, or writes to it, were lost.
pub fn mark_register_damaged(meta: &Blob) -> Blob {
    [meta.strip_suffix(&[REGISTER_DAMAGED]).unwrap_or(meta), &[REGISTER_DAMAGED]].concat().into()
}

/// Consecutive records of one topic. A time tells them from those that had their numbers before a restore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TopicFile {
    /// The number of its first record, among all of the shard's.
    pub first: u64,
    /// The number after that of its last, and that one's time.
    pub next: u64,
    pub at: WallTime,
    pub bytes: u64,
}

/// A node's disk, for the files of topics. Only background jobs make the calls that wait, and one at a time changes a shard's.
pub trait TopicDisk: Send + Sync {
    /// As the node started. This call does not wait.
    fn had_files(&self, shard: ShardId) -> bool;

    /// Each is durable.
    fn list(&self, shard: ShardId) -> Result<Vec<TopicFile>, String>;

    /// `None` if it is missing or damaged.
    fn read(&self, shard: ShardId, file: TopicFile) -> Result<Option<Vec<u8>>, String>;

    /// Returns once it is durable. A full disk is an error.
    fn write(&self, shard: ShardId, file: TopicFile, rows: &[u8]) -> Result<(), String>;

    fn remove(&self, shard: ShardId, file: TopicFile) -> Result<(), String>;

    /// Takes a damaged file off the list. Its bytes stay for a rescue by hand, until a sound copy is written.
    fn set_aside(&self, shard: ShardId, file: TopicFile) -> Result<(), String>;
}
