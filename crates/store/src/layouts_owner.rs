//! The one writer of a node's files in `layouts/`, the directory that must outlive its data.
//!
//! Other tools may empty that directory, and its disk may fail, with no harm to the running node. The harm would come at
//! the next start. So the owner remembers what each file should hold, and in each *round* writes again any that is
//! missing or has changed. A round comes with every renewal of the [token](crate::tokens).
//!
//! The files are small and may share a small volume with the keys, so no space is held in reserve for them.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;

use crate::{DiskError, error::Context, store::create_directory};

/// Rounds may fail or hang for this long before that counts as a fault.
const PATIENCE: Duration = Duration::from_secs(3);

/// Its clones share what they know.
#[derive(Clone, Debug, Default)]
pub struct LayoutsOwner(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    /// Each has a lock of its own, so that no token waits while a large layout is written.
    files: Mutex<BTreeMap<PathBuf, Arc<Mutex<Wanted>>>>,
    /// It is never held during a write, so it can be read while the disk hangs.
    health: Mutex<Health>,
}

/// How a file is written.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Writing {
    /// As a synced draft that takes the file's place, so that no reader or crash finds half of it.
    Whole,
    /// For a few bytes, which a disk writes whole. Once the file exists, this needs no free space.
    InPlace,
    /// Likewise, but with no sync. It outlasts its process, and seldom a power cut.
    Unsynced,
}

#[derive(Debug)]
struct Wanted {
    bytes: Vec<u8>,
    writing: Writing,
    /// As the last write left the file, unless that failed.
    stamp: Option<Stamp>,
}

/// A file's inode, length and time of change.
type Stamp = (u64, u64, SystemTime);

#[derive(Debug, Default)]
struct Health {
    has_been_whole: bool,
    /// When the first round after the last good one began.
    unsure_since: Option<Instant>,
    last_error: Option<String>,
}

impl LayoutsOwner {
    /// The file is to hold these bytes from now on. If this write fails, later rounds repeat it.
    pub fn keep(&self, path: &Path, bytes: &[u8], writing: Writing) -> Result<(), DiskError> {
        let new = || Arc::new(Mutex::new(Wanted { bytes: bytes.into(), writing, stamp: None }));
        let file = self.0.files.lock().entry(path.into()).or_insert_with(new).clone();
        let mut wanted = file.lock();
        *wanted = Wanted { bytes: bytes.into(), writing, stamp: None };
        wanted.write(path)
    }

    /// Runs `renew`, which writes the token, and then mends the other files. Gives the result of `renew`.
    pub(crate) fn round(&self, renew: impl FnOnce() -> Result<(), DiskError>) -> Result<(), DiskError> {
        self.0.health.lock().unsure_since.get_or_insert_with(Instant::now);
        let renewed = renew();
        let files = self.0.files.lock().clone();
        let mended = Vec::from_iter(files.iter().map(|(path, file)| file.lock().mend(path)));
        let error = [&renewed].into_iter().chain(&mended).find_map(|result| result.as_ref().err());
        let mut health = self.0.health.lock();
        health.last_error = error.map(DiskError::to_string);
        if error.is_none() {
            (health.has_been_whole, health.unsure_since) = (true, None);
        }
        renewed
    }

    /// Why the files may not be whole, if no round has been good for some seconds, or none at all.
    pub fn fault(&self) -> Option<String> {
        let health = self.0.health.lock();
        let is_overdue = health.unsure_since?.elapsed() >= PATIENCE;
        match &health.last_error {
            Some(error) => (is_overdue || !health.has_been_whole).then(|| error.clone()),
            None => is_overdue.then(|| "a write to `layouts/` has not returned".into()),
        }
    }

    /// `None` if there is no such file.
    pub fn read(path: &Path) -> Result<Option<Vec<u8>>, DiskError> {
        match fs::read(path) {
            Err(_) if !path.exists() => Ok(None),
            bytes => bytes.map(Some).cannot("read", path),
        }
    }

    /// Whether a file could be made at this path. It tries one beside it.
    pub fn probe(path: &Path) -> Result<(), DiskError> {
        let trial = path.with_added_extension("probe");
        replace(&trial, b"probe").and_then(|()| fs::remove_file(&trial).cannot("remove", &trial))
    }
}

impl Wanted {
    fn mend(&mut self, path: &Path) -> Result<(), DiskError> {
        if self.stamp.is_some() && self.stamp == stamp_of(path) {
            return Ok(());
        }
        if self.stamp.is_some() {
            tracing::warn!("{} was deleted or changed, and is written again", path.display());
        }
        self.write(path)
    }

    fn write(&mut self, path: &Path) -> Result<(), DiskError> {
        self.stamp = None;
        match self.writing {
            Writing::Whole if fs::read(path).is_ok_and(|found| found == self.bytes) => {}
            Writing::InPlace | Writing::Unsynced if path.exists() => {
                overwrite(path, &self.bytes, self.writing == Writing::InPlace).cannot("write", path)?
            }
            _ => replace(path, &self.bytes)?,
        }
        self.stamp = stamp_of(path);
        Ok(())
    }
}

fn stamp_of(path: &Path) -> Option<Stamp> {
    let found = fs::metadata(path).ok()?;
    Some((found.ino(), found.len(), found.modified().ok()?))
}

fn overwrite(path: &Path, bytes: &[u8], is_synced: bool) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    file.write_all_at(bytes, 0)?;
    if file.metadata()?.len() != bytes.len() as u64 {
        file.set_len(bytes.len() as u64)?;
    }
    if is_synced { file.sync_data() } else { Ok(()) }
}

fn replace(path: &Path, bytes: &[u8]) -> Result<(), DiskError> {
    let (directory, draft) = (path.parent().unwrap_or(path), path.with_added_extension("draft"));
    create_directory(directory)?;
    let write = || {
        let mut file = File::create(&draft)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(directory)?.sync_all()
    };
    // Half a draft would keep the last of a full disk's space.
    write().inspect_err(|_| _ = fs::remove_file(&draft)).cannot("write", path)
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread};

    use super::*;

    #[test]
    fn a_round_writes_again_what_is_missing_changed_or_unwritten() {
        let (root, owner) = (tempfile::tempdir().unwrap(), LayoutsOwner::default());
        let directory = root.path().join("layouts");
        let files = [("copy", Writing::Whole), ("token", Writing::InPlace), ("note", Writing::Unsynced)];
        fs::write(&directory, "not a directory").unwrap();
        for (name, writing) in files {
            assert!(owner.keep(&directory.join(name), name.as_bytes(), writing).is_err());
        }
        owner.round(|| Ok(())).unwrap();
        assert!(owner.fault().is_some());
        let damages: [&dyn Fn() -> io::Result<()>; 3] =
            [&|| fs::remove_file(&directory), &|| fs::remove_dir_all(&directory), &|| {
                files.iter().try_for_each(|(name, _)| fs::write(directory.join(name), "an older one"))
            }];
        for damage in damages {
            damage().unwrap();
            owner.round(|| Ok(())).unwrap();
            assert!(files.iter().all(|(name, _)| fs::read_to_string(directory.join(name)).unwrap() == *name));
            assert_eq!((fs::read_dir(&directory).unwrap().count(), owner.fault()), (files.len(), None));
        }
    }

    #[test]
    fn a_round_that_hangs_is_a_fault_until_it_ends() {
        let (owner, (end, ended)) = (LayoutsOwner::default(), mpsc::channel::<()>());
        let (own, began) = (owner.clone(), Instant::now());
        let round = thread::spawn(move || own.round(|| Ok(_ = ended.recv())));
        while owner.fault().is_none() {
            assert!(began.elapsed() < 20 * PATIENCE);
            thread::sleep(Duration::from_millis(20));
        }
        assert!(began.elapsed() >= PATIENCE);
        drop(end);
        round.join().unwrap().unwrap();
        assert_eq!(owner.fault(), None);
    }
}
