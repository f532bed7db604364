//! The file in which a node's data directory has the cluster's layout.

use std::{path::PathBuf, sync::Arc};

use crate::{
    DiskError,
    disk::{Directory, RealDisk},
};

/// It is only ever replaced whole, so it can be read while its node runs.
#[derive(Clone, Debug)]
pub struct LayoutFile {
    pub directory: PathBuf,
    pub name: String,
}

impl LayoutFile {
    /// The one in a data directory, which has the node's vote too.
    pub fn inside(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into(), name: "layout.version".into() }
    }

    pub fn read(&self) -> Result<Option<Vec<u8>>, DiskError> {
        if self.directory.is_dir() { self.open().read(&self.name) } else { Ok(None) }
    }

    pub fn write(&self, bytes: &[u8]) -> Result<(), DiskError> {
        self.open().replace(&self.name, bytes, &[])
    }

    pub fn remove(&self) -> Result<(), DiskError> {
        self.read()?.map_or(Ok(()), |_| self.open().remove(&self.name))
    }

    fn open(&self) -> Directory {
        Directory::new(Arc::new(RealDisk), self.directory.clone())
    }
}
