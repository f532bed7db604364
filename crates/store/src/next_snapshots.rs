//! Files that hold the space of each shard's next snapshot.
//!
//! Only a snapshot frees the log's space, so the log must not be able to take the snapshot's. On a full disk a
//! snapshot is written over one of these files, and the snapshot that it replaces becomes one. A shard has two, since
//! the first that comes back was written before the disk filled, and has no room to grow.
//!
//! They are never given back to ordinary work, since a disk that something else fills looks like one that the node
//! fills. So only a small state's may take the room that such work needs. A large state's are made only on a disk that
//! has room for them and for all that the node's states can come to need before they are outgrown.
//!
//! # Why it is safe
//!
//! A file becomes a draft before it is written, and the directory is synced in between. Only a file that no checkpoint
//! names becomes one of these. One lock covers each change, so none is resized once it is a draft.

use std::{collections::BTreeMap, io, path::PathBuf, sync::Arc};

use parking_lot::Mutex;
use tidegate_base::{Pool, SMALL_SNAPSHOT_BYTES, ShardId, held_snapshot_bytes};

use crate::{disk::Disk, files};

const PREFIX: &str = "next-";
/// The last snapshot of a small state, which may be padded.
const SMALL_BYTES: u64 = 2 * SMALL_SNAPSHOT_BYTES as u64;
/// A large state's files need this many times their size to spare: for both of them, two snapshots and a log.
const AMPLE_FACTOR: u64 = 5;
/// Such files shrink once they are this many times too large. The log alone seldom changes the need by as much.
const SHRUNK_FACTOR: u64 = 3;

pub(crate) struct NextSnapshots {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
    pool: Pool,
    /// Held while they change.
    stock: Mutex<Stock>,
}

#[derive(Default)]
struct Stock {
    /// The size of each shard's files. A small state's does not fall during a run, since a busy log would keep it changing.
    wanted: BTreeMap<ShardId, u64>,
    is_whole: bool,
}

fn names(shard: ShardId) -> [String; 2] {
    [0, 1].map(|which| format!("{PREFIX}{}-{which}", shard.0))
}

impl NextSnapshots {
    pub(crate) fn new(disk: Arc<dyn Disk>, directory: PathBuf, pool: Pool) -> Self {
        Self { disk, directory, pool, stock: Mutex::default() }
    }

    /// No snapshot is larger than the files and entries that it replaces. This leaves it room to grow on a full disk.
    fn size_for(&self, stored: u64) -> u64 {
        let most = held_snapshot_bytes(self.pool) as u64;
        let step = most / 16;
        stored.min(most).next_multiple_of(step / 4) + step
    }

    /// The size of the shard's larger file.
    fn held_for(&self, shard: ShardId) -> u64 {
        let [first, second] =
            names(shard).map(|name| self.disk.held(&self.directory.join(name)).unwrap_or(0));
        first.max(second)
    }

    /// The size of the snapshot among a shard's files.
    pub(crate) fn saved_bytes(&self, files: &[String]) -> u64 {
        let snapshots = files.iter().filter(|name| files::owner_of_snapshot(name).is_some());
        snapshots.filter_map(|name| self.disk.size(&self.directory.join(name)).ok()).max().unwrap_or(0)
    }

    /// For these shards, each with its files and the bytes that it has yet to file. It takes only what the disk
    /// `can_spare`, and beyond a small state's needs only what `leaves_room` for ordinary work.
    pub(crate) fn replenish(
        &self,
        shards: &[(ShardId, Vec<String>, usize)],
        can_spare: impl Fn(u64) -> bool,
        leaves_room: impl Fn(u64) -> bool,
    ) -> io::Result<()> {
        let stock = &mut *self.stock.lock();
        let saved: BTreeMap<_, _> =
            shards.iter().map(|(shard, files, _)| (*shard, self.saved_bytes(files))).collect();
        let is_too_large = |shard| saved[&shard] > self.size_for(u64::MAX);
        let stored = Vec::from_iter(shards.iter().map(|(_, files, unfiled)| {
            let filed = files.iter().map(|name| self.disk.size(&self.directory.join(name)).unwrap_or(0));
            filed.sum::<u64>() + *unfiled as u64
        }));
        let (usual_max, step) = (self.size_for(u64::MAX), self.size_for(0));
        let is_ample =
            || leaves_room(AMPLE_FACTOR * stored.iter().map(|bytes| bytes + 2 * step).sum::<u64>());
        let wanted = shards.iter().zip(&stored).map(|((shard, ..), &stored)| {
            if self.pool == Pool::Equipment {
                let had = stock.wanted.get(shard).copied().unwrap_or_else(|| self.held_for(*shard));
                let needed = stored - stored % (step / 4) + step;
                if needed > usual_max.max(had) && is_ample() {
                    return (*shard, needed);
                } else if had > usual_max && had >= saved[shard] {
                    return (*shard, if had > SHRUNK_FACTOR * needed { needed } else { had });
                }
            }
            if is_too_large(*shard) {
                // Only a small snapshot that replaces its log could use them.
                return (*shard, self.size_for(SMALL_SNAPSHOT_BYTES as u64));
            }
            (*shard, self.size_for(stored).max(stock.wanted.get(shard).copied().unwrap_or(0)))
        });
        let wanted: BTreeMap<_, _> = wanted.collect();
        if stock.is_whole && wanted == stock.wanted {
            return Ok(());
        }
        *stock = Stock { wanted, is_whole: false };
        let is_wanted = |name: &String| stock.wanted.keys().any(|&shard| names(shard).contains(name));
        for name in self.disk.list(&self.directory)? {
            if name.starts_with(PREFIX) && !is_wanted(&name) {
                self.disk.remove(&self.directory.join(name))?;
            }
        }
        let mut is_whole = true;
        for (&shard, &wanted) in &stock.wanted {
            let least = wanted.min(self.size_for(saved[&shard]));
            for path in names(shard).map(|name| self.directory.join(name)) {
                let held = self.disk.held(&path).unwrap_or(0);
                let may_become = |&bytes: &u64| match bytes.saturating_sub(held) {
                    0 => bytes == wanted && (is_too_large(shard) || can_spare(0)),
                    more => {
                        can_spare(more)
                            && (bytes == least && saved[&shard] <= SMALL_BYTES || leaves_room(more))
                    }
                };
                let bytes = [wanted, least].into_iter().find(may_become).unwrap_or(held);
                is_whole &= bytes == wanted;
                if bytes == held {
                    continue;
                }
                // A copy may have left holes, which growing would not fill.
                if self.disk.size(&path).is_ok_and(|size| size > held) {
                    self.disk.resize(&path, 0)?;
                }
                match self.disk.resize(&path, bytes) {
                    // A file system that cannot set space aside goes without.
                    Err(error) if error.kind() == io::ErrorKind::Unsupported => {}
                    resized => resized?,
                }
            }
        }
        stock.is_whole = is_whole;
        Ok(())
    }

    /// Gives the shard's larger one this name, if it has room for these bytes, and says how many it holds.
    pub(crate) fn take(&self, shard: ShardId, bytes: usize, draft: &str) -> io::Result<Option<usize>> {
        let mut stock = self.stock.lock();
        let paths = names(shard).map(|name| self.directory.join(name));
        let larger = paths.into_iter().filter_map(|path| Some((self.disk.held(&path).ok()?, path))).max();
        let Some((held, path)) = larger.filter(|(held, _)| *held >= bytes as u64) else { return Ok(None) };
        stock.is_whole = false;
        // A crash that kept this rename and lost the one before would leave the file with two names.
        self.disk.sync_directory(&self.directory)?;
        self.disk.rename(&path, &self.directory.join(draft))?;
        self.disk.sync_directory(&self.directory)?;
        Ok(Some(held as usize))
    }

    /// Keeps a snapshot that nothing names, if the shard lacks a file.
    pub(crate) fn adopt(&self, shard: ShardId, name: &str) -> io::Result<bool> {
        let (mut stock, path) = (self.stock.lock(), self.directory.join(name));
        let mut paths = names(shard).map(|name| self.directory.join(name)).into_iter();
        let usual_max = self.size_for(u64::MAX);
        let has_large = stock.wanted.get(&shard).copied().unwrap_or_else(|| self.held_for(shard)) > usual_max;
        let is_of_use = self.disk.size(&path).is_ok_and(|bytes| bytes <= usual_max || has_large);
        let Some(vacant) = paths.find(|path| is_of_use && self.disk.size(path).is_err()) else {
            return Ok(false);
        };
        stock.is_whole = false;
        self.disk.rename(&path, &vacant).map(|()| true)
    }
}
