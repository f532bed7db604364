//! The handle that a node's I/O thread holds.

use std::{collections::BTreeMap, fs, path::Path, sync::Arc, time::Duration};

use tidegate_base::{DiskRoom, Lane, Pool, ShardId, Snapshot, StoredShard, Write, disk::TopicDisk};

use crate::{
    DiskError, Identity, OpenError, Opening,
    disk::{Disk, RealDisk},
    error::Context,
    lock::FileLock,
    queue::Request,
    tokens::Renewal,
    writer::{BriefWrite, Requests, Writer},
};

/// A store fails once this much waits to be written, before a stalled disk can use up the memory.
pub const BACKLOG_BYTES_MAX: usize = 1 << 30;

pub(crate) const POOLS: [Pool; 2] = [Pool::Equipment, Pool::Planning];

/// Of its directory.
pub(crate) fn name_of(pool: Pool) -> &'static str {
    match pool {
        Pool::Equipment => "equipment",
        Pool::Planning => "planning",
    }
}

/// Reported on a disk thread, which waits for the callback.
#[derive(Debug)]
pub enum Event {
    /// Each of these shards' writes up to this number is durable. `lane` is the most urgent of them.
    /// `took` is the disk's time for them, if they were few. Two threads' events may cross.
    Synced { lane: Lane, writes: Vec<(ShardId, u64)>, took: Option<Duration> },
    /// The shard's snapshot at this index has replaced the last one and the entries before it. Or the disk had no
    /// room for it, and nothing has changed.
    Compacted { shard: ShardId, index: u64, had_room: bool },
    /// Answers one call of [`Store::stash`].
    Stashed(ShardId),
    /// Reported when it has changed, within a second, or a tenth of that if it is scarce.
    Room(DiskRoom),
    /// Reported once. The store takes no more writes.
    Failed(DiskError),
}

/// A node's disk. Requests gather in memory until [`Store::submit`]; only the first write of a shard that is new to
/// the cluster waits for the disk.
///
/// Dropping it waits until all that was submitted is on disk, or waits for room.
pub struct Store {
    /// A shard stays in the pool where it was first written.
    homes: BTreeMap<ShardId, Pool>,
    gathered: Requests,
    writer: Writer,
    topics: Arc<dyn TopicDisk>,
    /// It is dropped after the writer, so the last token follows the last write.
    renewal: Option<Renewal>,
    /// No other start may come before that token.
    _lock: Arc<FileLock>,
}

impl Store {
    /// Both steps of an [`Opening`], for a caller that has nothing to check between them, and no anchor.
    pub fn open(
        path: &Path,
        identity: &Identity,
        disk: Option<Arc<dyn Disk>>,
        report: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<(Self, Vec<StoredShard>), OpenError> {
        let mut opening = Opening::read(path, identity, None, disk)?;
        opening.read_all()?;
        let stored = opening.take_stored();
        Ok((opening.open(&[], report)?, stored))
    }

    pub(crate) fn new(
        homes: BTreeMap<ShardId, Pool>,
        writer: Writer,
        topics: Arc<dyn TopicDisk>,
        renewal: Option<Renewal>,
        lock: Arc<FileLock>,
    ) -> Self {
        Self { homes, gathered: Vec::new(), writer, topics, renewal, _lock: lock }
    }

    /// For `Node::set_topic_disk`.
    pub fn topic_disk(&self) -> Arc<dyn TopicDisk> {
        self.topics.clone()
    }

    /// Serves `Output::Write`.
    pub fn write(&mut self, shard: ShardId, pool: Pool, number: u64, lane: Lane, write: Write) {
        self.homes.entry(shard).or_insert(pool);
        self.renewal.iter_mut().for_each(|renewal| renewal.note(shard, lane, &write));
        self.gather(shard, Request::Write { number, lane, write });
    }

    /// Serves `Output::Compact`.
    pub fn compact(&mut self, shard: ShardId, snapshot: Snapshot) {
        self.gather(shard, Request::Compact(snapshot));
    }

    /// Serves `Output::Stash`.
    pub fn stash(&mut self, shard: ShardId, pool: Pool, offset: usize, bytes: Vec<u8>) {
        self.homes.entry(shard).or_insert(pool);
        self.gather(shard, Request::Stash { offset, bytes });
    }

    /// Removes a shard, after its earlier writes. A later write starts it empty.
    pub fn forget(&mut self, shard: ShardId) {
        self.gather(shard, Request::Forget);
    }

    /// Hands over all that has gathered. If the disk is fast enough, the caller is offered the writing.
    pub fn submit(&mut self) -> Option<BriefWrite> {
        if self.gathered.is_empty() { None } else { self.writer.submit(&mut self.gathered) }
    }

    fn gather(&mut self, shard: ShardId, request: Request) {
        // A shard that was never written has nothing to compact or forget.
        if let Some(&pool) = self.homes.get(&shard) {
            self.gathered.push((shard, pool, request));
        }
    }
}

/// Creates any missing ancestors too, and syncs each name into its parent.
pub(crate) fn create_directory(path: &Path) -> Result<(), DiskError> {
    let path = std::path::absolute(path).cannot("find", path)?;
    let missing = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(&path).cannot("create", &path)?;
    // One that exists may come from a run that was killed before this sync.
    let mut parents = path.ancestors().skip(1).take(missing.max(1));
    parents.try_for_each(|parent| RealDisk.sync_directory(parent).cannot("sync", parent))
}
