//! Puts a backup's shards in a node's directory, in place of what it holds.
//!
//! # Why it is safe
//!
//! The new data is first written and synced as a *draft*, in a directory within. Only then is the old data moved aside,
//! and nothing is deleted. While files move, a mark keeps any node from starting on the mixture.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use tidegate_base::{Pool, ShardId, StoredShard, disk::TopicFile};

use crate::{
    DiskError, Identity, OpenError, Record,
    checkpoint::{Checkpoint, STRETCH_BYTES_MAX},
    disk::{Directories, Directory, Disk, RealDisk},
    error::Context,
    files::Save,
    identity,
    lock::FileLock,
    roster,
    store::{POOLS, create_directory, name_of},
    token_files::{INSIDE_FILE, Inside},
    topic_files,
};

/// While it is there, some of the data may be old and some new.
pub(crate) const UNFINISHED_FILE: &str = "restore.unfinished";
const DRAFT: &str = "restore.new";
/// Holds the old data until all of it has been moved, so that a second try does not split it.
const MOVED: &str = "restore.old";
/// No file has this name.
const ABSENT: &str = "restore.none";
/// Each start makes this file.
const STARTED_FILE: &str = "started";
/// With anything but a time in it, a start takes the directory for a copy.
const CREATED_FILE: &str = "created.txt";
/// All that goes with the shards. Revocations and rotations of keys stay, and so does whatever is not the node's.
const FILES: [&str; 13] = [
    topic_files::DIRECTORY,
    identity::FILE,
    "layout.version",
    "layout.txt",
    "former-layout.txt",
    "shapes.txt",
    "keepers.txt",
    "appended.txt",
    INSIDE_FILE,
    STARTED_FILE,
    CREATED_FILE,
    Replacement::RESTORE_RECORD,
    Replacement::LEFT_OUT_RECORD,
];

/// A directory that is locked. Dropping this before [`install`](Self::install) leaves its data as it was.
pub struct Replacement {
    path: PathBuf,
    /// There was no such directory before.
    is_new: bool,
    _lock: FileLock,
}

impl Replacement {
    /// Names the restore that the data is from.
    pub const RESTORE_RECORD: &str = "restore.txt";
    /// Names a later restore, which the node has heard of and was left out of.
    pub const LEFT_OUT_RECORD: &str = "left-out.txt";

    /// Creates the directory if there is none.
    pub fn lock(path: &Path) -> Result<Self, OpenError> {
        let is_new = !path.exists();
        create_directory(path)?;
        Ok(Self { path: path.into(), is_new, _lock: FileLock::of_directory(path)? })
    }

    /// A part of the data that [`install`](Self::install) could not move, since it is a link or a volume of its own.
    pub fn immovable_part(&self) -> Option<PathBuf> {
        // A rename between two mounts fails as such before it looks for the file, even if both are of one device.
        let is_mounted = |part: &Path| {
            let tried = fs::rename(part.join(ABSENT), self.path.join(ABSENT));
            tried.is_err_and(|why| why.kind() == io::ErrorKind::CrossesDevices)
        };
        data_names().map(|name| self.path.join(name)).find(|part| part.is_symlink() || is_mounted(part))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whose data it holds, if that can be read.
    pub fn identity(&self) -> Option<Identity> {
        toml::from_slice(&fs::read(self.path.join(identity::FILE)).ok()?).ok()
    }

    /// Whether a node has started on the present data.
    pub fn has_run(&self) -> bool {
        self.path.join(STARTED_FILE).exists()
    }

    /// Where the draft is.
    pub fn draft(&self) -> PathBuf {
        self.path.join(DRAFT)
    }

    /// Begins a draft with no shards, which a start would take for a copy.
    pub fn begin_draft(&self, identity: &Identity) -> Result<(), DiskError> {
        self.remove_draft()?;
        let (draft, pools) = (directory(&self.draft()), self.pools());
        for pool in POOLS {
            create_directory(&self.draft().join(name_of(pool)))?;
            roster::write(&pools.of(pool).without_waiting(), &roster::Listed::new())?;
        }
        create_directory(&self.draft().join(topic_files::DIRECTORY))?;
        self.add_shard(Pool::Planning, StoredShard { shard: ShardId::REGISTER, ..StoredShard::default() })?;
        mark_copy(&self.draft())?;
        // Without this file the data would pass for that of 0.6.0.
        draft.replace(INSIDE_FILE, &Inside { tokens: [None; 2], name: None }.encode(), &[])?;
        identity::claim(&draft, identity)
    }

    pub fn add_record(&self, record: &Record) -> Result<(), DiskError> {
        record.write(&directory(&self.draft()))
    }

    /// Writes a shard's meta and snapshot to the draft. A full disk is an error.
    pub fn add_shard(
        &self,
        pool: Pool,
        StoredShard { shard, meta, snapshot, .. }: StoredShard,
    ) -> Result<(), DiskError> {
        let mut checkpoint = Checkpoint { meta, ..Checkpoint::empty(shard) };
        snapshot.iter().for_each(|it| checkpoint.install(it.position));
        let snapshot = snapshot.map(|it| (it.bytes, Default::default()));
        Save::of(&mut checkpoint, snapshot, STRETCH_BYTES_MAX).run(&self.pools().of(pool).without_waiting())
    }

    /// Likewise for a file of its topics.
    pub fn add_topic_file(&self, shard: ShardId, file: TopicFile, rows: &[u8]) -> Result<(), DiskError> {
        topic_files::write(&directory(&self.draft().join(topic_files::DIRECTORY)), shard, file, rows)
    }

    /// From now on no node starts here, until [`install`](Self::install) is done.
    pub fn bar_starts(&self) -> Result<(), DiskError> {
        directory(&self.path).replace(UNFINISHED_FILE, &[], &[])
    }

    /// Puts the draft in the place of the present data, which goes to a directory within whose name begins with `aside`.
    /// Gives that directory, if there was any data.
    pub fn install(&self, aside: &str) -> Result<Option<PathBuf>, DiskError> {
        let aside = self.set_aside(aside)?;
        move_data(&self.draft(), &self.path)?;
        directory(&self.path).remove(UNFINISHED_FILE)?;
        directory(&self.path).sync()?;
        Ok(aside)
    }

    fn set_aside(&self, name: &str) -> Result<Option<PathBuf>, DiskError> {
        let moved = self.path.join(MOVED);
        if !data_names().chain([MOVED]).any(|name| self.path.join(name).exists()) {
            return Ok(None);
        }
        create_directory(&moved)?;
        move_data(&self.path, &moved)?;
        // If it is put back, it must count as a copy, and not as a directory that its node has strayed from.
        mark_copy(&moved)?;
        let numbered =
            |number| self.path.join(if number == 1 { name.into() } else { format!("{name}.{number}") });
        let aside = (1..u32::MAX).map(numbered).find(|path| !path.exists()).expect("some name is free");
        fs::rename(&moved, &aside).cannot("move", &moved)?;
        directory(&self.path).sync().map(|()| Some(aside))
    }

    fn remove_draft(&self) -> Result<(), DiskError> {
        let path = self.draft();
        if path.exists() { fs::remove_dir_all(&path).cannot("remove", &path) } else { Ok(()) }
    }

    fn pools(&self) -> Directories {
        Directories::inside(Arc::new(RealDisk), &self.draft())
    }
}

impl Drop for Replacement {
    fn drop(&mut self) {
        _ = self.remove_draft();
        if self.is_new {
            // This fails unless it is still empty.
            _ = fs::remove_dir(&self.path);
        }
    }
}

fn directory(path: &Path) -> Directory {
    Directory::new(Arc::new(RealDisk), path.into()).without_waiting()
}

fn mark_copy(path: &Path) -> Result<(), DiskError> {
    directory(path).replace(CREATED_FILE, b"restored\n", &[])
}

fn data_names() -> impl Iterator<Item = &'static str> {
    POOLS.map(name_of).into_iter().chain(FILES)
}

fn move_data(from: &Path, to: &Path) -> Result<(), DiskError> {
    for (old, new) in
        data_names().map(|name| (from.join(name), to.join(name))).filter(|(old, _)| old.exists())
    {
        fs::rename(&old, new).cannot("move", &old)?;
    }
    [to, from].into_iter().try_for_each(|path| RealDisk.sync_directory(path).cannot("sync", path))
}
