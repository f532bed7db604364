//! Disk faults for drills. Only code can turn them on.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use tidegate_store::{AlignedBuffer, Disk, DiskFile, Mode, RealDisk};

/// Switches that may be changed while a store runs.
///
/// A store that is given these also keeps each write and rename in its own memory until the sync that
/// covers it, so killing the process loses what a power cut may lose. [`DiskFaults::set_write_through`]
/// turns that off.
#[derive(Debug, Default)]
pub struct DiskFaults {
    sync_delay_ns: AtomicU64,
    bytes_per_s: AtomicU64,
    /// Held during a sync, while there is such a rate.
    device: parking_lot::FairMutex<()>,
    syncs_fail: AtomicBool,
    full: AtomicBool,
    write_through: AtomicBool,
    timekeeper: OnceLock<fn(Duration)>,
}

impl DiskFaults {
    /// The real disk under these faults, for one run of a store.
    pub fn open(self: &Arc<Self>) -> Arc<dyn Disk> {
        Arc::new(FaultyDisk { faults: self.clone(), unsynced_renames: Mutex::default() })
    }

    /// Each sync takes this much longer.
    pub fn set_sync_delay(&self, delay: Duration) {
        self.sync_delay_ns.store(delay.as_nanos().try_into().unwrap_or(u64::MAX), Relaxed);
    }

    /// Syncs also take the time for their bytes at this rate, and wait for each other. Zero ends that.
    pub fn set_bytes_per_s(&self, rate: u64) {
        self.bytes_per_s.store(rate, Relaxed);
    }

    /// Syncs fail, and lose what they should have covered.
    pub fn set_syncs_fail(&self, fail: bool) {
        self.syncs_fail.store(fail, Relaxed);
    }

    /// Writes fail for lack of space.
    pub fn set_full(&self, full: bool) {
        self.full.store(full, Relaxed);
    }

    /// Writes reach the kernel at once, as without faults, so that they outlive a killed process.
    pub fn set_write_through(&self, through: bool) {
        self.write_through.store(through, Relaxed);
    }

    /// Has this told how long the real disk takes over each write and sync. Only the first call counts.
    pub fn time_calls(&self, timekeeper: fn(Duration)) {
        self.timekeeper.get_or_init(|| timekeeper);
    }

    fn timed(&self, call: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let (began, result) = (Instant::now(), call());
        self.timekeeper.get().inspect(|tell| tell(began.elapsed()));
        result
    }

    fn before_sync(&self, bytes: usize) -> io::Result<()> {
        let writing_ns = (bytes as u64 * 1_000_000_000).checked_div(self.bytes_per_s.load(Relaxed));
        let _alone = writing_ns.map(|_| self.device.lock());
        let delay_ns = self.sync_delay_ns.load(Relaxed).saturating_add(writing_ns.unwrap_or(0));
        thread::sleep(Duration::from_nanos(delay_ns));
        if self.syncs_fail.load(Relaxed) { Err(io::Error::from_raw_os_error(libc::EIO)) } else { Ok(()) }
    }
}

struct FaultyDisk {
    faults: Arc<DiskFaults>,
    unsynced_renames: Mutex<Vec<(PathBuf, PathBuf)>>,
}

impl Disk for FaultyDisk {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn DiskFile>> {
        let file = RealDisk.open(path, mode)?;
        Ok(Box::new(FaultyFile {
            file,
            faults: self.faults.clone(),
            unsynced: Vec::new(),
            unsynced_bytes: 0,
        }))
    }

    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        RealDisk.read(path)
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        RealDisk.list(directory)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        if self.faults.write_through.load(Relaxed) {
            return RealDisk.rename(from, to);
        }
        self.unsynced_renames.lock().expect("no holder panics").push((from.into(), to.into()));
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        RealDisk.remove(path)
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        self.faults.before_sync(0)?;
        let mut renames = self.unsynced_renames.lock().expect("no holder panics");
        for (from, to) in renames.extract_if(.., |(_, to)| to.parent() == Some(directory)) {
            RealDisk.rename(&from, &to)?;
        }
        drop(renames);
        RealDisk.sync_directory(directory)
    }
}

struct FaultyFile {
    file: Box<dyn DiskFile>,
    faults: Arc<DiskFaults>,
    /// Bytes, their length and their offset.
    unsynced: Vec<(AlignedBuffer, usize, u64)>,
    /// With those that were written through.
    unsynced_bytes: usize,
}

impl DiskFile for FaultyFile {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if self.faults.full.load(Relaxed) {
            return Err(io::Error::from_raw_os_error(libc::ENOSPC));
        }
        self.unsynced_bytes += bytes.len();
        if self.faults.write_through.load(Relaxed) {
            return self.faults.timed(|| self.file.write_at(bytes, offset));
        }
        let mut copy = AlignedBuffer::default();
        copy.first(bytes.len()).copy_from_slice(bytes);
        self.unsynced.push((copy, bytes.len(), offset));
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let unsynced = std::mem::take(&mut self.unsynced);
        self.faults.before_sync(std::mem::take(&mut self.unsynced_bytes))?;
        self.faults.timed(|| {
            for (mut bytes, length, offset) in unsynced {
                self.file.write_at(bytes.first(length), offset)?;
            }
            self.file.sync()
        })
    }
}
