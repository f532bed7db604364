//! The file system calls that the store makes, behind a trait so that faults can be put under them.

use std::{
    fs, io,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use rustix::fs::{CWD, FallocateFlags, RenameFlags};
use tidegate_base::{Pool, ShardId};

use crate::{
    DiskError,
    error::Context,
    files,
    next_snapshots::NextSnapshots,
    pace::Pace,
    reserve::{self, Reserve, WhenFull},
    spares::{Spare, Spares},
    store::{POOLS, name_of},
};

/// The unit and alignment of direct writes.
pub(crate) const BLOCK: usize = 4096;
/// Smaller writes to a draft are gathered.
const GATHERED_BYTES: usize = 32 << 10;
/// On a full disk, each write's space leaves the reserve first. Another program can take it in between.
const DRAFT_WRITE_BYTES: usize = 128 << 10;
/// With less free, a disk counts as full.
const TIGHT_BYTES: u64 = 8 << 20;
const INODES_MIN: u64 = 32;
/// Or a quarter of a small disk's.
const INODES_KEPT: u64 = 4096;
/// A padded file ends with the length of its contents.
const LENGTH_BYTES: usize = size_of::<u64>();

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    /// Starts the file empty.
    Fresh,
    /// Keeps what is there.
    Kept,
    /// Keeps what is there, and takes only whole aligned blocks.
    Segment,
}

pub trait Disk: Send + Sync {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn DiskFile>>;
    fn read(&self, path: &Path) -> io::Result<Vec<u8>>;
    fn list(&self, directory: &Path) -> io::Result<Vec<String>>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    fn sync_directory(&self, directory: &Path) -> io::Result<()>;

    /// Gives each file the other's name, at once.
    fn exchange(&self, one: &Path, other: &Path) -> io::Result<()> {
        Ok(rustix::fs::renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE)?)
    }

    /// Whether some free space is only for root, so that what a process frees may not be its own to use again.
    fn withholds_space(&self, directory: &Path) -> bool {
        rustix::fs::statvfs(directory).is_ok_and(|found| found.f_bfree > found.f_bavail)
    }

    /// Creates the file if need be. What it gains is set aside on the device.
    fn resize(&self, path: &Path, bytes: u64) -> io::Result<()> {
        let file = fs::File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
        match file.metadata()?.len() {
            has if has < bytes => Ok(rustix::fs::fallocate(file, FallocateFlags::empty(), has, bytes - has)?),
            _ => file.set_len(bytes),
        }
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        Ok(fs::metadata(path)?.len())
    }

    /// How much of its size has space on the device.
    fn held(&self, path: &Path) -> io::Result<u64> {
        fs::metadata(path).map(|found| found.len().min(found.blocks() * 512))
    }

    fn lacks_inodes(&self, directory: &Path) -> bool {
        rustix::fs::statvfs(directory).is_ok_and(|found| has_few_inodes(&found))
    }

    /// Whether a file that can wait must leave the inodes that are free to the logs.
    fn is_low_on_inodes(&self, directory: &Path) -> bool {
        rustix::fs::statvfs(directory).is_ok_and(|it| it.f_favail < (it.f_files / 4).min(INODES_KEPT))
    }

    fn free_bytes(&self, directory: &Path) -> io::Result<u64> {
        let found = rustix::fs::statvfs(directory)?;
        if has_few_inodes(&found) {
            return Ok(0);
        }
        // Some file systems have no size.
        Ok(if found.f_blocks == 0 { u64::MAX } else { found.f_bavail.saturating_mul(found.f_frsize) })
    }
}

fn has_few_inodes(found: &rustix::fs::StatVfs) -> bool {
    found.f_files > 0 && found.f_favail < INODES_MIN
}

pub trait DiskFile: Send {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn sync(&mut self) -> io::Result<()>;
}

pub struct RealDisk;

impl Disk for RealDisk {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn DiskFile>> {
        let mut options = fs::File::options();
        options.write(true).create(true).mode(0o600);
        match mode {
            Mode::Fresh => options.truncate(true),
            Mode::Kept => &mut options,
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
    /// For chores.
    pace: Option<Arc<Pace>>,
    /// What is still to come of the snapshots that are being written to this disk.
    promised: Arc<AtomicU64>,
    pub(crate) reserve: Arc<Reserve>,
    pub(crate) spares: Arc<Spares>,
    /// A pool's directory has them.
    next_snapshots: Option<Arc<NextSnapshots>>,
    when_full: WhenFull,
    /// Otherwise a write fails where it would wait.
    may_wait: bool,
}

/// Space that others must count as taken.
pub(crate) struct Promise<'a> {
    all: &'a AtomicU64,
    left: u64,
}

impl Promise<'_> {
    pub(crate) fn keep(&mut self, bytes: usize) {
        self.left -= bytes as u64;
        self.all.fetch_sub(bytes as u64, Relaxed);
    }
}

impl Drop for Promise<'_> {
    fn drop(&mut self) {
        self.all.fetch_sub(self.left, Relaxed);
    }
}

impl Directory {
    /// The root of a node's data.
    pub(crate) fn new(disk: Arc<dyn Disk>, path: PathBuf) -> Self {
        let reserve = Arc::new(Reserve::new(disk.clone(), path.join(reserve::FILE)));
        let spares = Arc::new(Spares::new(disk.clone(), path.clone()));
        let (pace, promised, next_snapshots) = Default::default();
        let (when_full, may_wait) = (WhenFull::Draws, true);
        Self { disk, path, pace, promised, reserve, spares, next_snapshots, when_full, may_wait }
    }

    pub(crate) fn when_full(&self, when_full: WhenFull) -> Self {
        Self { when_full, ..self.clone() }
    }

    pub(crate) fn without_waiting(&self) -> Self {
        Self { may_wait: false, ..self.clone() }
    }

    fn with_room<T>(&self, bytes: usize, call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        self.reserve.with_room(self.when_full, self.may_wait, bytes, call)
    }

    /// Another directory on the same disk, which shares its reserve.
    pub(crate) fn beside(&self, name: &str) -> Self {
        let path = self.path.with_file_name(name);
        let spares = Arc::new(Spares::new(self.disk.clone(), path.clone()));
        Self { path, spares, next_snapshots: None, ..self.clone() }
    }

    pub(crate) fn paced(&self, pace: &Arc<Pace>) -> Self {
        Self { pace: Some(pace.clone()), ..self.clone() }
    }

    pub(crate) fn open(&self, name: &str, mode: Mode) -> Result<File, DiskError> {
        let path = self.path.join(name);
        let file = self.with_room(0, || self.disk.open(&path, mode)).cannot("open", &path)?;
        Ok(File { file, path, directory: self.clone(), unsynced: 0 })
    }

    pub(crate) fn promise(&self, bytes: usize) -> Promise<'_> {
        self.promised.fetch_add(bytes as u64, Relaxed);
        Promise { all: &self.promised, left: bytes as u64 }
    }

    /// Beyond what is promised or owed.
    pub(crate) fn is_low_on_inodes(&self) -> bool {
        self.disk.is_low_on_inodes(&self.path)
    }

    pub(crate) fn free_bytes(&self) -> Result<u64, DiskError> {
        let free = self.disk.free_bytes(&self.path).cannot("measure", &self.path)?;
        Ok(self.reserve.net_of(free).saturating_sub(self.promised.load(Relaxed)))
    }

    /// Zero if it cannot be told.
    pub(crate) fn size(&self, name: &str) -> u64 {
        self.disk.size(&self.path.join(name)).unwrap_or(0)
    }

    /// Likewise.
    pub(crate) fn held(&self, name: &str) -> u64 {
        self.disk.held(&self.path.join(name)).unwrap_or(0)
    }

    /// What it gains is set aside. False if that failed.
    pub(crate) fn try_to_resize(&self, name: &str, bytes: usize) -> bool {
        self.disk.resize(&self.path.join(name), bytes as u64).is_ok()
    }

    pub(crate) fn is_tight(&self) -> bool {
        self.disk.free_bytes(&self.path).is_ok_and(|free| free < TIGHT_BYTES)
    }

    /// A disk that fails here is for the next write to find broken.
    pub(crate) fn replenish_spares(&self) {
        let _ = self.spares.replenish(|| self.is_tight());
    }

    /// Likewise. Ordinary work needs `kept` bytes free.
    pub(crate) fn replenish_next_snapshots(&self, shards: &[(ShardId, Vec<String>, usize)], kept: u64) {
        let can_spare =
            |bytes| self.disk.free_bytes(&self.path).is_ok_and(|free| free >= TIGHT_BYTES + bytes);
        let leaves_room = |bytes| self.free_bytes().is_ok_and(|free| free >= kept + bytes);
        let _ = self.next_snapshots.as_ref().map(|next| next.replenish(shards, can_spare, leaves_room));
    }

    /// The size of the snapshot among a shard's files.
    pub(crate) fn snapshot_bytes(&self, files: &[String]) -> u64 {
        self.next_snapshots.as_ref().map_or(0, |next| next.saved_bytes(files))
    }

    /// Frees the space that a killed run has left in spares.
    pub(crate) fn shed_spares(&self) -> Result<(), DiskError> {
        self.spares.shed_all().cannot("shorten the spare files in", &self.path)
    }

    /// A draft in the space that is held for this shard's next snapshot. `None` if these bytes do not fit there.
    pub(crate) fn draft_in_held_space(
        &self,
        shard: ShardId,
        name: &str,
        bytes: usize,
    ) -> Result<Option<Draft>, DiskError> {
        let (Some(next), name) = (&self.next_snapshots, format!("{name}{DRAFT_SUFFIX}")) else {
            return Ok(None);
        };
        let held = next.take(shard, bytes + LENGTH_BYTES, &name).cannot("find space in", &self.path)?;
        held.map(|held| Ok(Draft { padded_to: Some(held), ..self.resume(&name, 0)? })).transpose()
    }

    pub(crate) fn damaged(&self, name: &str) -> DiskError {
        DiskError::Damaged(self.path.join(name))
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

    /// Removes a file that nothing names. On a full disk it goes into the reserve bit by bit, so that another program
    /// cannot take all of its space at once.
    pub(crate) fn discard(&self, name: &str) -> Result<(), DiskError> {
        let (path, step) = (self.path.join(name), DRAFT_WRITE_BYTES as u64);
        if let Some((next, shard)) = self.next_snapshots.as_ref().zip(files::owner_of_snapshot(name))
            && files::is_short_of_room(self, self.size(name))?
            && next.adopt(shard, name).cannot("keep", &path)?
        {
            return Ok(());
        }
        let is_full = || self.disk.free_bytes(&self.path).is_ok_and(|free| free < step);
        while self.reserve.is_short()
            && !self.spares.would_hold(self.size(name))
            && is_full()
            && let Some(size) = self.size(name).checked_sub(step)
        {
            self.disk.resize(&path, size).cannot("shorten", &path)?;
            self.reserve.replenish();
        }
        if self.spares.are_kept() && self.is_tight() && self.spares.adopt(name).cannot("keep", &path)? {
            self.reserve.replenish();
            return Ok(());
        }
        self.remove(name)
    }

    /// If it is there.
    pub(crate) fn remove(&self, name: &str) -> Result<(), DiskError> {
        let path = self.path.join(name);
        match self.disk.remove(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            // What it frees would otherwise go to whatever is filling the disk.
            removed => removed.cannot("remove", &path).map(|()| self.reserve.replenish()),
        }
    }

    pub(crate) fn rename(&self, from: &str, to: &str) -> Result<(), DiskError> {
        let from = self.path.join(from);
        self.disk.rename(&from, &self.path.join(to)).cannot("rename", &from)
    }

    pub(crate) fn sync(&self) -> Result<(), DiskError> {
        in_turn(&self.pace, 0, || self.disk.sync_directory(&self.path)).cannot("sync", &self.path)
    }

    pub(crate) fn replace(&self, name: &str, body: &[u8], trailer: &[u8]) -> Result<(), DiskError> {
        self.put(name, [body, trailer], false)
    }

    /// Likewise, for a file that is read through [`unpadded`]. It can keep all of a spare's space for the next one.
    pub(crate) fn replace_padded(&self, name: &str, body: &[u8], trailer: &[u8]) -> Result<(), DiskError> {
        self.put(name, [body, trailer], true)
    }

    fn put(&self, name: &str, parts: [&[u8]; 2], may_pad: bool) -> Result<(), DiskError> {
        let hasty = self.without_waiting();
        loop {
            // One that waited in the middle of a file would not notice a spare coming free.
            match hasty.fill(name, parts, may_pad) {
                Err(error) if error.is_full() && self.may_wait && self.reserve.wait() => {}
                filled => {
                    return filled.and_then(|(draft, spare)| draft.within(self).publish_from(spare, name));
                }
            }
        }
    }

    /// In free space, or else in a spare, or else in what the reserve gives. A failure holds on to no space.
    fn fill(
        &self,
        name: &str,
        parts: [&[u8]; 2],
        may_pad: bool,
    ) -> Result<(Draft, Option<Spare<'_>>), DiskError> {
        let fill = |mut draft: Draft| {
            parts.into_iter().try_for_each(|part| draft.append(part))?;
            draft.write(&[]).map(|()| draft)
        };
        let fill_new = |directory: &Self| match directory.draft(name).and_then(fill) {
            Err(error) if error.is_full() => self.remove(&format!("{name}{DRAFT_SUFFIX}")).and(Err(error)),
            draft => draft.map(|draft| (draft, None)),
        };
        if self.spares.are_kept() {
            if !self.is_tight() {
                match fill_new(&self.when_full(WhenFull::Fails)) {
                    Err(error) if error.is_full() => {}
                    filled => return filled,
                }
            }
            let bytes = parts[0].len() + parts[1].len() + LENGTH_BYTES;
            let spare = self.spares.take(bytes, self.when_full, self.reserve.is_running());
            if let Some(spare) = spare.cannot("find a spare file in", &self.path)? {
                let padded_to = (may_pad && bytes <= spare.bytes).then_some(spare.bytes);
                match fill(Draft { padded_to, ..self.resume(&spare.name, 0)? }) {
                    Err(error) if error.is_full() => {
                        self.spares.shed(&spare.name).cannot("shorten a spare file in", &self.path)?;
                    }
                    draft => return draft.map(|draft| (draft, Some(spare))),
                }
            }
        }
        fill_new(self)
    }

    pub(crate) fn draft(&self, name: &str) -> Result<Draft, DiskError> {
        let file = self.open(&format!("{name}{DRAFT_SUFFIX}"), Mode::Fresh)?;
        Ok(Draft { file, written: 0, may_have_more: false, padded_to: None, gathered: Vec::new() })
    }

    /// Takes this file for a draft whose first bytes are written.
    pub(crate) fn resume(&self, name: &str, written: usize) -> Result<Draft, DiskError> {
        let file = self.open(name, Mode::Kept)?;
        Ok(Draft { file, written, may_have_more: true, padded_to: None, gathered: Vec::new() })
    }
}

/// What a file holds, if it is padded.
pub(crate) fn unpadded(bytes: &[u8]) -> Option<&[u8]> {
    let (rest, length) = bytes.split_last_chunk::<LENGTH_BYTES>()?;
    rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)
}

fn in_turn<T>(pace: &Option<Arc<Pace>>, bytes: usize, sync: impl FnOnce() -> T) -> T {
    match pace {
        Some(pace) => pace.piece(bytes, sync),
        None => sync(),
    }
}

/// New contents for a name. A crash leaves the old file or the new one.
pub(crate) struct Draft {
    file: File,
    written: usize,
    may_have_more: bool,
    /// It keeps this length, and so its space.
    padded_to: Option<usize>,
    gathered: Vec<u8>,
}

impl Draft {
    pub(crate) fn append(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        if self.gathered.len() + bytes.len() <= GATHERED_BYTES {
            self.gathered.extend_from_slice(bytes);
            return Ok(());
        }
        self.write(bytes)
    }

    fn write(&mut self, more: &[u8]) -> Result<(), DiskError> {
        for bytes in [&self.gathered, more].into_iter().flat_map(|bytes| bytes.chunks(DRAFT_WRITE_BYTES)) {
            self.file.write(bytes, self.written)?;
            self.written += bytes.len();
        }
        self.gathered.clear();
        Ok(())
    }

    pub(crate) fn sync(&mut self) -> Result<(), DiskError> {
        self.write(&[])?;
        self.file.sync()
    }

    fn within(mut self, directory: &Directory) -> Self {
        self.file.directory = directory.clone();
        self
    }

    /// Durably gives it the name.
    pub(crate) fn publish(self, name: &str) -> Result<(), DiskError> {
        self.publish_from(None, name)
    }

    /// If it was a spare, the file that had the name becomes one.
    fn publish_from(mut self, spare: Option<Spare<'_>>, name: &str) -> Result<(), DiskError> {
        self.write(&[])?;
        if let Some(bytes) = self.padded_to {
            self.file.write(&(self.written as u64).to_le_bytes(), bytes - LENGTH_BYTES)?;
            self.written = bytes;
        }
        let (directory, from) = (self.file.directory.clone(), self.file.path.clone());
        if self.may_have_more {
            directory.disk.resize(&from, self.written as u64).cannot("shorten", &from)?;
        }
        self.file.sync()?;
        let to = directory.path.join(name);
        if let Some(spare) = spare.as_ref().filter(|_| directory.disk.exchange(&from, &to).is_ok()) {
            directory.sync()?;
            directory.spares.shed(&spare.name).cannot("shorten", &from)?;
            directory.reserve.replenish();
            return Ok(());
        }
        directory.with_room(0, || directory.disk.rename(&from, &to)).cannot("replace", &to)?;
        directory.reserve.replenish();
        directory.sync()
    }
}

/// Each pool's directory.
#[derive(Clone)]
pub(crate) struct Directories([Directory; 2]);

impl Directories {
    pub(crate) fn inside(disk: Arc<dyn Disk>, path: &Path) -> Self {
        let root = Directory::new(disk, path.into());
        Self(POOLS.map(|pool| {
            let path = path.join(name_of(pool));
            let spares = Arc::new(Spares::new(root.disk.clone(), path.clone()));
            let next_snapshots = Some(Arc::new(NextSnapshots::new(root.disk.clone(), path.clone(), pool)));
            Directory { path, spares, next_snapshots, ..root.clone() }
        }))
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
    directory: Directory,
    unsynced: usize,
}

impl File {
    /// A chore's file is also synced after each piece.
    pub(crate) fn write(&mut self, mut bytes: &[u8], mut offset: usize) -> Result<(), DiskError> {
        while !bytes.is_empty() {
            let piece_bytes =
                self.directory.pace.as_ref().map_or(usize::MAX, |pace| pace.speed.piece_bytes());
            if self.unsynced >= piece_bytes {
                self.sync()?;
            }
            let (piece, rest) = bytes.split_at(bytes.len().min(piece_bytes - self.unsynced));
            let write = || self.file.write_at(piece, offset as u64);
            self.directory.with_room(piece.len(), write).cannot("write", &self.path)?;
            (bytes, offset, self.unsynced) = (rest, offset + piece.len(), self.unsynced + piece.len());
        }
        Ok(())
    }

    pub(crate) fn sync(&mut self) -> Result<(), DiskError> {
        in_turn(&self.directory.pace, std::mem::take(&mut self.unsynced), || self.file.sync())
            .cannot("sync", &self.path)
    }
}

/// Memory that direct writes accept.
#[derive(Default)]
pub struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// The first `length` bytes. They keep their contents unless the buffer has to grow.
    pub fn first(&mut self, length: usize) -> &mut [u8] {
        if self.0.len() < length + BLOCK {
            self.0 = vec![0; length + BLOCK];
        }
        let start = self.0.as_ptr().align_offset(BLOCK);
        &mut self.0[start..start + length]
    }
}
