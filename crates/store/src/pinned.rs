//! Keeps a store in the directory that it has locked and read, whatever is mounted over its path later.

use std::{
    fs::File,
    io,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
};

use crate::disk::{Disk, DiskFile, Mode, RealDisk};

/// The real disk, with all that is under one path looked up through a descriptor.
pub(crate) struct PinnedDisk {
    path: PathBuf,
    directory: File,
}

impl PinnedDisk {
    pub(crate) fn new(path: &Path) -> io::Result<Self> {
        Ok(Self { path: path.into(), directory: File::open(path)? })
    }

    pub(crate) fn pin(&self, path: &Path) -> PathBuf {
        let within = |rest| Path::new(&format!("/proc/self/fd/{}", self.directory.as_raw_fd())).join(rest);
        path.strip_prefix(&self.path).map_or_else(|_| path.into(), within)
    }

    /// Fails if its path has come to name another directory.
    pub(crate) fn check_path(&self) -> io::Result<()> {
        let (own, named) = (self.directory.metadata()?, self.path.metadata()?);
        let is_same = (own.dev(), own.ino()) == (named.dev(), named.ino());
        is_same
            .then_some(())
            .ok_or_else(|| io::Error::other("it was mounted or replaced as the node started"))
    }
}

impl Disk for PinnedDisk {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn DiskFile>> {
        RealDisk.open(&self.pin(path), mode)
    }

    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        RealDisk.read(&self.pin(path))
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        RealDisk.list(&self.pin(directory))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        RealDisk.rename(&self.pin(from), &self.pin(to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        RealDisk.remove(&self.pin(path))
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        RealDisk.sync_directory(&self.pin(directory))
    }

    fn exchange(&self, one: &Path, other: &Path) -> io::Result<()> {
        RealDisk.exchange(&self.pin(one), &self.pin(other))
    }

    fn withholds_space(&self, directory: &Path) -> bool {
        RealDisk.withholds_space(&self.pin(directory))
    }

    fn resize(&self, path: &Path, bytes: u64) -> io::Result<()> {
        RealDisk.resize(&self.pin(path), bytes)
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        RealDisk.size(&self.pin(path))
    }

    fn held(&self, path: &Path) -> io::Result<u64> {
        RealDisk.held(&self.pin(path))
    }

    fn lacks_inodes(&self, directory: &Path) -> bool {
        RealDisk.lacks_inodes(&self.pin(directory))
    }

    fn is_low_on_inodes(&self, directory: &Path) -> bool {
        RealDisk.is_low_on_inodes(&self.pin(directory))
    }

    fn free_bytes(&self, directory: &Path) -> io::Result<u64> {
        RealDisk.free_bytes(&self.pin(directory))
    }
}
