//! Puts other data in a node's directory. What it held is moved to a directory within, and nothing is deleted.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
};

use tidegate_proto::{Lane, Pool, StoredShard, Write};

use crate::{
    DiskError, Event, Identity, OpenError, Opening, Record,
    disk::{Directory, Disk, RealDisk},
    error::Context,
    identity,
    opening::{CREATED_FILE, lock},
    store::{POOLS, create_directory, name_of},
};

/// While it is there, some of the data may be old and some new.
pub(crate) const UNFINISHED_FILE: &str = "restore.unfinished";
const DRAFT: &str = "restore.draft";
/// All that goes with the shards. Keys' revocations and rotations stay, and so does whatever is not the node's.
const FILES: [&str; 9] = [
    "layout.version",
    "layout.txt",
    "shapes.txt",
    "keepers.txt",
    "appended.txt",
    "clients.txt",
    "left-behind.txt",
    CREATED_FILE,
    Replacing::RESTORE_RECORD,
];

/// A directory that is locked. Dropping this leaves its data as it was.
pub struct Replacing {
    path: PathBuf,
    _lock: fs::File,
}

impl Replacing {
    /// Names the restore that the data descends from.
    pub const RESTORE_RECORD: &str = "restore.txt";

    /// Creates the directory if there is none.
    pub fn lock(path: &Path) -> Result<Self, OpenError> {
        create_directory(path)?;
        Ok(Self { path: path.into(), _lock: lock(path)? })
    }

    /// Whose data it holds, if that can be read.
    pub fn identity(&self) -> Option<Identity> {
        toml::from_slice(&fs::read(self.path.join(identity::FILE)).ok()?).ok()
    }

    /// Writes a whole directory beside the present data, and gives its path.
    pub fn draft(
        &self,
        identity: &Identity,
        records: &[Record],
        shards: Vec<(Pool, StoredShard)>,
    ) -> Result<PathBuf, OpenError> {
        let path = self.path.join(DRAFT);
        self.remove_draft()?;
        let (report, events) = mpsc::channel();
        let mut store =
            Opening::read(&path, identity, None)?.open(records, move |event| _ = report.send(event))?;
        for (pool, StoredShard { shard, meta, snapshot, .. }) in shards {
            // The store would wait for room.
            let room = rustix::fs::statvfs(&path).map_err(std::io::Error::from).cannot("measure", &path)?;
            if room.f_bavail * room.f_frsize < snapshot.as_ref().map_or(0, |it| it.bytes.len() as u64) {
                return Ok(Err(std::io::ErrorKind::StorageFull.into()).cannot("write to", &path)?);
            }
            snapshot.into_iter().for_each(|it| store.write(shard, pool, 1, Lane::Prompt, Write::Install(it)));
            store.write(shard, pool, 2, Lane::Prompt, Write::Meta(meta));
            for event in store.submit().and_then(|write| write.run()).into_iter().chain(&events) {
                match event {
                    Event::Synced { writes, .. } if writes.contains(&(shard, 2)) => break,
                    Event::Failed(why) => return Err(why.into()),
                    _ => {}
                }
            }
        }
        Ok(path)
    }

    /// From now on no node starts here, until [`install`](Self::install) is done.
    pub fn begin(&self) -> Result<(), DiskError> {
        self.directory().replace(UNFINISHED_FILE, &[], &[])
    }

    /// Puts the draft in the place of the present data. Gives where that is now, if there was any.
    pub fn install(&self, aside: &str) -> Result<Option<PathBuf>, DiskError> {
        let aside = self.set_aside(aside)?;
        // That would be the time of a file which stays behind.
        let names = data_names().filter(|&name| name != CREATED_FILE).chain([identity::FILE]);
        move_all(names, &self.path.join(DRAFT), &self.path)?;
        self.directory().remove(UNFINISHED_FILE)?;
        self.directory().sync()?;
        Ok(aside)
    }

    /// Moves the data to a directory of this name within. The identity stays, so the node knows that its shards have run.
    pub fn set_aside(&self, name: &str) -> Result<Option<PathBuf>, DiskError> {
        if !data_names().any(|name| self.path.join(name).exists()) {
            return Ok(None);
        }
        let numbered =
            |number| self.path.join(if number == 1 { name.into() } else { format!("{name}.{number}") });
        let aside = (1..u32::MAX).map(numbered).find(|path| !path.exists()).expect("some name is free");
        create_directory(&aside)?;
        if let Some(bytes) = self.directory().read(identity::FILE)? {
            Directory::new(Arc::new(RealDisk), aside.clone()).replace(identity::FILE, &bytes, &[])?;
        }
        move_all(data_names(), &self.path, &aside)?;
        Ok(Some(aside))
    }

    /// Has the next start take the data for a copy.
    pub fn mark_copy(&self) -> Result<(), DiskError> {
        self.directory().replace(CREATED_FILE, b"restored\n", &[])
    }

    fn remove_draft(&self) -> Result<(), DiskError> {
        let path = self.path.join(DRAFT);
        if path.exists() { fs::remove_dir_all(&path).cannot("remove", &path) } else { Ok(()) }
    }

    fn directory(&self) -> Directory {
        Directory::new(Arc::new(RealDisk), self.path.clone())
    }
}

impl Drop for Replacing {
    fn drop(&mut self) {
        _ = self.remove_draft();
    }
}

fn data_names() -> impl Iterator<Item = &'static str> {
    POOLS.map(name_of).into_iter().chain(FILES)
}

fn move_all(names: impl Iterator<Item = &'static str>, from: &Path, to: &Path) -> Result<(), DiskError> {
    for (old, new) in names.map(|name| (from.join(name), to.join(name))).filter(|(old, _)| old.exists()) {
        fs::rename(&old, new).cannot("move", &old)?;
    }
    [to, from].into_iter().try_for_each(|path| RealDisk.sync_directory(path).cannot("sync", path))
}
