//! A node's copy of the layout outside its data directory, which may be emptied or put back to an older state.
//!
//! A shard's three former members, with old disks and files that list only themselves, would ask nobody else before they
//! ran it again. So a node keeps the agreed version beside its keys, unless it is the first and its own files say as much.

use std::{path::Path, sync::Arc};

use tidegate_layout::Stored;
use tidegate_link::RestoreId;
use tidegate_store::{DiskError, LayoutFile};

use crate::Error;

#[derive(Clone, Debug)]
pub struct LayoutCopy {
    pub file: LayoutFile,
    /// The node has no files, or they differ from the agreed version.
    pub is_only_source: bool,
}

impl LayoutCopy {
    /// In a directory `layouts` beside this path.
    pub fn beside(path: &Path, node: &str) -> Self {
        let file = LayoutFile { directory: path.with_file_name("layouts"), name: format!("{node}.version") };
        Self { file, is_only_source: false }
    }

    /// Versions from before a restore say nothing of those after it, so each restore has a copy of its own.
    pub(crate) fn after(&self, restore: RestoreId) -> Self {
        Self { file: file_after(&self.file, restore), ..*self }
    }

    /// Writes the copy, unless the node's own files say it all.
    pub(crate) fn keep(&self, stored: &Stored) -> Result<(), DiskError> {
        let Some(agreed) = &stored.agreed else { return Ok(()) };
        let is_needed = self.is_only_source || agreed.id().number > 1;
        if is_needed || self.file.read()?.is_some() {
            self.file.provide(&stored.copy().encode())
        } else {
            Ok(())
        }
    }

    /// Whether it could be written.
    pub(crate) fn probe(&self) -> Result<(), String> {
        let trial = LayoutFile { name: format!(".{}", self.file.name), ..self.file.clone() };
        trial.provide(&[]).and_then(|()| trial.remove()).map_err(|why| {
            let directory = self.file.directory.display();
            format!("it can keep no copy of the layout outside its data: {why}; let it write to {directory}")
        })
    }
}

fn file_after(file: &LayoutFile, restore: RestoreId) -> LayoutFile {
    let name =
        if restore == RestoreId::default() { file.name.clone() } else { format!("{}.{restore}", file.name) };
    LayoutFile { name, ..file.clone() }
}

/// The newer of what a data directory and a copy have. A damaged file counts as none. Their node may be running.
pub fn read_stored_layout(data_dir: &Path, copy: Option<&LayoutFile>) -> Result<Stored, Error> {
    let read = |file: &LayoutFile| {
        let bytes = file.read().map_err(|why| Error::Open(Arc::new(why.into())))?;
        let stored = bytes.map_or(Some(Stored::default()), |bytes| Stored::decode(&bytes));
        if stored.is_none() {
            let path = file.directory.join(&file.name);
            tracing::warn!("{} is damaged, and will be fetched from the other nodes", path.display());
        }
        Ok(stored.unwrap_or_default())
    };
    let restore = crate::restore_of(data_dir)?;
    let copy = copy.map(|file| read(&file_after(file, restore)));
    Ok(read(&LayoutFile::inside(data_dir))?.or_newer(copy.transpose()?.unwrap_or_default()))
}
