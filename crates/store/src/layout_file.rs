//! The files in which a node keeps the cluster's layout.

use std::{fs::File, os::unix::fs::FileExt, path::PathBuf, sync::Arc};

use crate::{
    DiskError,
    disk::{Directory, RealDisk},
    error::Context,
    store::create_directory,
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

    /// Also makes its directory, and writes nothing if the file has these bytes.
    pub fn provide(&self, bytes: &[u8]) -> Result<(), DiskError> {
        if self.read()?.as_deref() == Some(bytes) {
            return Ok(());
        }
        create_directory(&self.directory)?;
        self.write(bytes)
    }

    /// For a few bytes, which a disk writes whole. Once the file exists, this needs no free space.
    pub(crate) fn overwrite(&self, bytes: &[u8]) -> Result<(), DiskError> {
        let path = self.directory.join(&self.name);
        if !path.exists() {
            return self.provide(bytes);
        }
        let written = File::options().write(true).open(&path).and_then(|file| {
            file.write_all_at(bytes, 0)?;
            if file.metadata()?.len() != bytes.len() as u64 {
                file.set_len(bytes.len() as u64)?;
            }
            file.sync_data()
        });
        written.cannot("write", &path)
    }

    /// Whether it could be written. This tries a file beside it.
    pub fn probe(&self) -> Result<(), DiskError> {
        let trial = Self { name: format!("{}.probe", self.name), ..self.clone() };
        trial.provide(b"probe").and_then(|()| trial.remove())
    }

    pub fn remove(&self) -> Result<(), DiskError> {
        self.read()?.map_or(Ok(()), |_| self.open().remove(&self.name))
    }

    fn open(&self) -> Directory {
        Directory::new(Arc::new(RealDisk), self.directory.clone())
    }
}
