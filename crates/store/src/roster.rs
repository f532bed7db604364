//! A pool's list of its segments, by which a start tells one that is lost from one that never was.
//!
//! A segment is listed only once it is durable, and before any write in it is acknowledged. It is struck off before
//! it is removed. So no crash leaves the list with a segment that is not there.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;

use crate::{DiskError, disk::Directory, files, segments::SegmentId};

pub(crate) const FILE: &str = "roster";

/// Each segment, with the least that its length can be.
pub(crate) type Listed = BTreeMap<SegmentId, usize>;

#[derive(Clone)]
pub(crate) struct Roster {
    directory: Directory,
    /// Held while the file changes.
    listed: Arc<Mutex<Listed>>,
}

impl Roster {
    /// `None` if it is missing or damaged.
    pub(crate) fn read(directory: &Directory) -> Result<Option<Listed>, DiskError> {
        match files::read_sealed(directory, FILE) {
            Err(DiskError::Damaged(_)) => Ok(None),
            bytes => Ok(postcard::from_bytes(&bytes?).ok()),
        }
    }

    pub(crate) fn open(directory: &Directory, listed: Listed) -> Result<Self, DiskError> {
        if Self::read(directory)?.as_ref() != Some(&listed) {
            write(directory, &listed)?;
        }
        Ok(Self { directory: directory.clone(), listed: Arc::new(Mutex::new(listed)) })
    }

    pub(crate) fn add(&self, id: SegmentId, bytes: usize) -> Result<(), DiskError> {
        let mut listed = self.listed.lock();
        listed.insert(id, bytes);
        write(&self.directory, &listed)
    }

    /// Removes the segment too.
    pub(crate) fn remove(&self, id: SegmentId) -> Result<(), DiskError> {
        let mut listed = self.listed.lock();
        listed.remove(&id);
        write(&self.directory, &listed)?;
        drop(listed);
        self.directory.remove(&id.name())
    }
}

pub(crate) fn write(directory: &Directory, listed: &Listed) -> Result<(), DiskError> {
    files::write_sealed(directory, FILE, &postcard::to_extend(listed, Vec::new()).expect("plain data"))
}
