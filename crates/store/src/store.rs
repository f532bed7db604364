//! The handle that a node's I/O thread holds.

use std::{
    collections::BTreeMap,
    fs::{self, TryLockError},
    path::Path,
    sync::{Arc, atomic::Ordering},
};

use tidegate_proto::{Lane, Pool, ShardId, Snapshot, StoredShard, Write};

use crate::{
    DiskError, Faults, Identity, OpenError,
    disk::{Directory, Disk, RealDisk},
    error::Context,
    faults::FaultyDisk,
    identity,
    log::{Log, Request},
    recovery,
    segments::SEGMENT_BYTES,
    writer::{BriefWrite, Reporter, Writer},
};

/// A store fails once this much waits to be written, before a stalled disk can use up the memory.
pub const BACKLOG_BYTES_MAX: usize = 1 << 30;

/// Each pool's directory.
pub(crate) const POOLS: [(Pool, &str); 2] = [(Pool::Equipment, "equipment"), (Pool::Planning, "planning")];

/// Reported on a disk thread, which waits for the callback.
#[derive(Debug)]
pub enum Event {
    /// Each of these shards' writes up to this number is durable. `lane` is the most urgent of them.
    Synced { lane: Lane, writes: Vec<(ShardId, u64)> },
    /// Reported once. The store takes no more writes.
    Failed(DiskError),
}

/// A node's disk. Requests gather in memory until [`Store::submit`]; no method waits for the disk.
///
/// Dropping it waits until all that was submitted is on disk.
pub struct Store {
    pools: BTreeMap<Pool, PoolHandle>,
    /// A shard stays in the pool where it was first written.
    homes: BTreeMap<ShardId, Pool>,
    reporter: Arc<Reporter>,
    /// Last, so that it is released after the threads have ended.
    _lock: fs::File,
}

struct PoolHandle {
    gathered: Vec<(ShardId, Request)>,
    writer: Writer,
}

impl Store {
    /// Opens or creates a node's directory. What it returns is durable. Damaged data is logged, and
    /// leaves its shard in an older state or absent.
    pub fn open(
        path: &Path,
        identity: &Identity,
        faults: Option<Arc<Faults>>,
        report: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<(Self, Vec<StoredShard>), OpenError> {
        let disk: Arc<dyn Disk> = match faults {
            Some(faults) => Arc::new(FaultyDisk::new(faults)),
            None => Arc::new(RealDisk),
        };
        create_directory(path)?;
        let mut store = Self {
            pools: BTreeMap::new(),
            homes: BTreeMap::new(),
            reporter: Arc::new(Reporter::new(Box::new(report))),
            _lock: lock(path)?,
        };
        identity::claim(&Directory::new(disk.clone(), path.into()), path, identity)?;

        let mut shards = Vec::new();
        for (pool, name) in POOLS {
            let path = path.join(name);
            create_directory(&path)?;
            let directory = Directory::new(disk.clone(), path.clone());
            let found = recovery::recover(&directory)?;
            for damage in &found.damage {
                tracing::warn!("{}: {damage}", path.display());
            }
            let log = Log::open(directory.clone(), SEGMENT_BYTES, &found)?;
            for (checkpoint, snapshot) in found.shards {
                store.homes.insert(checkpoint.shard, pool);
                shards.push(checkpoint.stored(snapshot));
            }
            let writer = Writer::start(name, log, &directory, store.reporter.clone());
            store.pools.insert(pool, PoolHandle { gathered: Vec::new(), writer });
        }
        shards.sort_by_key(|stored| stored.shard);
        Ok((store, shards))
    }

    /// Serves [`Output::Write`](tidegate_proto::Output::Write).
    pub fn write(&mut self, shard: ShardId, pool: Pool, number: u64, lane: Lane, write: Write) {
        self.homes.entry(shard).or_insert(pool);
        self.gather(shard, Request::Write { number, lane, write });
    }

    /// Serves [`Output::Compact`](tidegate_proto::Output::Compact).
    pub fn compact(&mut self, shard: ShardId, snapshot: Snapshot) {
        self.gather(shard, Request::Compact(snapshot));
    }

    /// Removes a shard, after its earlier writes. A later write starts it empty.
    pub fn forget(&mut self, shard: ShardId) {
        self.gather(shard, Request::Forget);
    }

    /// Hands over all that has gathered. Gives the pools whose disk is so fast that the caller may do the
    /// writing, and wakes at most one thread for each of the others.
    pub fn submit(&mut self) -> [Option<BriefWrite>; 2] {
        let mut brief = [None, None];
        for (&pool, handle) in self.pools.iter_mut().filter(|(_, handle)| !handle.gathered.is_empty()) {
            let bytes = handle.gathered.iter().map(|(_, request)| request.size()).sum();
            if self.reporter.backlog_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes > BACKLOG_BYTES_MAX {
                self.reporter.fail(DiskError::Backlog);
            }
            if self.reporter.has_failed() {
                handle.gathered.clear();
            } else {
                brief[pool as usize] = handle.writer.submit(&mut handle.gathered, bytes);
            }
        }
        brief
    }

    fn gather(&mut self, shard: ShardId, request: Request) {
        // A shard that was never written has nothing to compact or forget.
        if let Some(pool) = self.homes.get(&shard).and_then(|home| self.pools.get_mut(home)) {
            pool.gathered.push((shard, request));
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

fn lock(path: &Path) -> Result<fs::File, OpenError> {
    let directory = fs::File::open(path).cannot("open", path)?;
    match directory.try_lock() {
        Ok(()) => Ok(directory),
        Err(TryLockError::WouldBlock) => Err(OpenError::Locked(path.into())),
        Err(TryLockError::Error(error)) => Ok(Err(error).cannot("lock", path)?),
    }
}
