//! The [files](TopicFile) of topics, in a directory of their own. Each is written once, whole or not at all.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
};

use tidegate_base::{
    SPARE_BYTES_MAX, ShardId,
    disk::{TopicDisk, TopicFile},
};

use crate::{
    DiskError,
    disk::{DRAFT_SUFFIX, Directory},
    files,
    lock::FileLock,
    reserve::WhenFull,
};

pub(crate) const DIRECTORY: &str = "topics";
const DAMAGED_SUFFIX: &str = ".damaged";
/// A file is not worth the space without which the node refuses work, and two other replicas may have room for it.
const KEPT_FREE_BYTES: u64 = 2 * SPARE_BYTES_MAX;

pub(crate) struct TopicFiles {
    directory: Directory,
    /// A job may outlive its store, and another process may have the directory by then.
    lock: Weak<FileLock>,
    had_files: BTreeSet<ShardId>,
}

fn name(shard: ShardId, TopicFile { first, next, at, bytes }: TopicFile) -> String {
    format!("shard-{}.{first}.{next}.{at}.{bytes}.records", shard.0)
}

fn parse(name: &str) -> Option<TopicFile> {
    let [_, first, next, at, bytes, "records"] = Vec::from_iter(name.split('.'))[..] else { return None };
    let (first, next) = (first.parse().ok()?, next.parse().ok()?);
    Some(TopicFile { first, next, at: at.parse().ok()?, bytes: bytes.parse().ok()? })
}

/// A full disk is an error.
pub(crate) fn write(
    directory: &Directory,
    shard: ShardId,
    file: TopicFile,
    rows: &[u8],
) -> Result<(), DiskError> {
    let (directory, name) = (directory.without_waiting().when_full(WhenFull::Fails), name(shard, file));
    let written = directory.draft(&name).and_then(|mut draft| {
        draft.append(rows)?;
        draft.append(&files::seal(&name, rows))?;
        draft.publish(&name)
    });
    written.inspect_err(|_| _ = directory.remove(&format!("{name}{DRAFT_SUFFIX}")))
}

impl TopicFiles {
    /// Removes the drafts that an earlier run has left.
    pub(crate) fn open(directory: Directory, lock: &Arc<FileLock>) -> Result<Self, DiskError> {
        let (drafts, names): (Vec<_>, _) =
            directory.list()?.into_iter().partition(|it| it.ends_with(DRAFT_SUFFIX));
        drafts.iter().try_for_each(|name| directory.remove(name))?;
        // A killed run may have named a file and not synced the name, and this one will vouch for it.
        if !names.is_empty() {
            directory.sync()?;
        }
        let had_files = names.iter().filter_map(|name| files::owner(name)).collect();
        Ok(Self { directory, lock: Arc::downgrade(lock), had_files })
    }

    fn locked<T>(&self, work: impl FnOnce(&Directory) -> Result<T, DiskError>) -> Result<T, String> {
        let _lock = self.lock.upgrade().ok_or("the node has stopped")?;
        work(&self.directory).map_err(|why| why.to_string())
    }
}

impl TopicDisk for TopicFiles {
    fn had_files(&self, shard: ShardId) -> bool {
        self.had_files.contains(&shard)
    }

    fn list(&self, shard: ShardId) -> Result<Vec<TopicFile>, String> {
        let names = self.locked(Directory::list)?;
        Ok(names.iter().filter(|it| files::owner(it) == Some(shard)).filter_map(|it| parse(it)).collect())
    }

    fn read(&self, shard: ShardId, file: TopicFile) -> Result<Option<Vec<u8>>, String> {
        match files::read_sealed(&self.directory, &name(shard, file)) {
            Err(DiskError::Damaged(_)) => Ok(None),
            read => read.map(Some).map_err(|why| why.to_string()),
        }
    }

    fn write(&self, shard: ShardId, file: TopicFile, rows: &[u8]) -> Result<(), String> {
        if self.locked(|directory| Ok(directory.is_low_on_inodes()))? {
            return Err("its disk is short of inodes".into());
        } else if self.locked(Directory::free_bytes)? < file.bytes + KEPT_FREE_BYTES {
            return Err(format!("its disk has under {} MB free", KEPT_FREE_BYTES / 1_000_000));
        }
        self.locked(|directory| write(directory, shard, file, rows))?;
        _ = self.locked(|directory| directory.remove(&(name(shard, file) + DAMAGED_SUFFIX)));
        Ok(())
    }

    fn remove(&self, shard: ShardId, file: TopicFile) -> Result<(), String> {
        self.locked(|directory| directory.remove(&name(shard, file)))
    }

    fn set_aside(&self, shard: ShardId, file: TopicFile) -> Result<(), String> {
        self.locked(|directory| directory.rename(&name(shard, file), &(name(shard, file) + DAMAGED_SUFFIX)))
    }
}
