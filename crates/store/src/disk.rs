//! The file system calls that the store makes, behind a trait so that faults can be put under them.

use std::{
    fs, io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use tidegate_proto::Pool;

use crate::{
    DiskError,
    error::Context,
    store::{POOLS, name_of},
};

/// The unit and alignment of direct writes.
pub(crate) const BLOCK: usize = 4096;
/// Large files are synced this often, so that no log sync finds much in the device's way.
const PACE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Mode {
    /// Starts the file empty.
    Fresh,
    /// Keeps what is there, and takes only whole aligned blocks.
    Segment,
}

pub(crate) trait Disk: Send + Sync {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn DiskFile>>;
    fn read(&self, path: &Path) -> io::Result<Vec<u8>>;
    fn list(&self, directory: &Path) -> io::Result<Vec<String>>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    fn sync_directory(&self, directory: &Path) -> io::Result<()>;
}

pub(crate) trait DiskFile: Send {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn sync(&mut self) -> io::Result<()>;
}

pub(crate) struct RealDisk;

impl Disk for RealDisk {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn DiskFile>> {
        let mut options = fs::File::options();
        options.write(true).create(true).mode(0o600);
        match mode {
            Mode::Fresh => options.truncate(true),
            Mode::Segment => options.custom_flags(libc::O_DIRECT),
        };
        Ok(Box::new(options.open(path)?))
    }

    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        fs::read(path)
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        fs::File::open(directory)?.sync_all()
    }
}

impl DiskFile for fs::File {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.sync_data()
    }
}

/// One directory of a disk. Its errors name the file.
#[derive(Clone)]
pub(crate) struct Directory {
    disk: Arc<dyn Disk>,
    path: PathBuf,
}

impl Directory {
    pub(crate) fn new(disk: Arc<dyn Disk>, path: PathBuf) -> Self {
        Self { disk, path }
    }

    pub(crate) fn open(&self, name: &str, mode: Mode) -> Result<File, DiskError> {
        let path = self.path.join(name);
        Ok(File { file: self.disk.open(&path, mode).cannot("open", &path)?, path })
    }

    /// `None` if there is no such file.
    pub(crate) fn read(&self, name: &str) -> Result<Option<Vec<u8>>, DiskError> {
        let path = self.path.join(name);
        match self.disk.read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            read => read.map(Some).cannot("read", &path),
        }
    }

    pub(crate) fn list(&self) -> Result<Vec<String>, DiskError> {
        self.disk.list(&self.path).cannot("list", &self.path)
    }

    /// Likewise, for a directory that a first start has yet to create.
    pub(crate) fn list_if_there(&self) -> Result<Vec<String>, DiskError> {
        match self.disk.list(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            names => names.cannot("list", &self.path),
        }
    }

    pub(crate) fn remove(&self, name: &str) -> Result<(), DiskError> {
        let path = self.path.join(name);
        self.disk.remove(&path).cannot("remove", &path)
    }

    pub(crate) fn sync(&self) -> Result<(), DiskError> {
        self.disk.sync_directory(&self.path).cannot("sync", &self.path)
    }

    /// Durably gives `name` these contents. A crash leaves the old file or the new one.
    pub(crate) fn replace(&self, name: &str, body: &[u8], trailer: &[u8]) -> Result<(), DiskError> {
        let draft = format!("{name}{DRAFT_SUFFIX}");
        let mut file = self.open(&draft, Mode::Fresh)?;
        file.write(trailer, body.len())?;
        for (at, piece) in body.chunks(PACE_BYTES).enumerate() {
            if at > 0 {
                file.sync()?;
            }
            file.write(piece, at * PACE_BYTES)?;
        }
        file.sync()?;
        let path = self.path.join(name);
        self.disk.rename(&self.path.join(draft), &path).cannot("replace", &path)?;
        self.sync()
    }
}

/// Each pool's directory.
pub(crate) struct Directories([Directory; 2]);

impl Directories {
    pub(crate) fn inside(disk: Arc<dyn Disk>, path: &Path) -> Self {
        Self(POOLS.map(|pool| Directory::new(disk.clone(), path.join(name_of(pool)))))
    }

    pub(crate) fn of(&self, pool: Pool) -> &Directory {
        &self.0[pool as usize]
    }
}

/// Ends the name of a file that is still being written.
pub(crate) const DRAFT_SUFFIX: &str = ".draft";

pub(crate) struct File {
    file: Box<dyn DiskFile>,
    path: PathBuf,
}

impl File {
    pub(crate) fn write(&mut self, bytes: &[u8], offset: usize) -> Result<(), DiskError> {
        self.file.write_at(bytes, offset as u64).cannot("write", &self.path)
    }

    pub(crate) fn sync(&mut self) -> Result<(), DiskError> {
        self.file.sync().cannot("sync", &self.path)
    }
}

/// Memory that direct writes accept.
#[derive(Default)]
pub(crate) struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// The first `length` bytes. They keep their contents unless the buffer has to grow.
    pub(crate) fn first(&mut self, length: usize) -> &mut [u8] {
        if self.0.len() < length + BLOCK {
            self.0 = vec![0; length + BLOCK];
        }
        let start = self.0.as_ptr().align_offset(BLOCK);
        &mut self.0[start..start + length]
    }
}
