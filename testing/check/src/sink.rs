//! Where records go. They outlive the process that wrote them, even one that is killed.
#![allow(unsafe_code)]

use std::{
    cell::RefCell,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{
        Mutex,
        atomic::{Ordering, compiler_fence},
    },
};

use memmap2::{Mmap, MmapMut, MmapOptions};
use rustix::fs::{FallocateFlags, fallocate};
use thread_local::ThreadLocal;

use crate::Packed;

const SUFFIX: &str = ".records";
/// The first slot of a file: the format's name and version, in the writer's byte order.
const HEADER: Packed = Packed([u64::from_le_bytes(*b"tidegate"), 2, 0, 0, 0]);
/// Only this much is mapped at a time, so that records add little to a node's memory and no single
/// append takes long. A whole number of records, and of pages of up to 16 KiB.
const WINDOW_BYTES: usize = 2048 * size_of::<Packed>();

pub trait Sink: Send + Sync {
    fn append(&self, record: Packed);
}

/// For the simulator and tests.
#[derive(Default)]
pub struct MemorySink(Mutex<Vec<Packed>>);

impl MemorySink {
    pub fn take(&self) -> Vec<Packed> {
        std::mem::take(&mut self.0.lock().expect("appending does not panic"))
    }
}

impl Sink for MemorySink {
    fn append(&self, record: Packed) {
        self.0.lock().expect("appending does not panic").push(record);
    }
}

/// A mapped file for each thread, so that a stop's handler never waits for a planner's.
///
/// Give it a directory on a tmpfs: on a disk, a page fault can wait for the nodes' syncs.
pub struct FileSink {
    dir: PathBuf,
    writers: ThreadLocal<RefCell<Writer>>,
}

impl FileSink {
    /// Any number of processes may share `dir`.
    pub fn create(dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        Ok(Self { dir: dir.into(), writers: ThreadLocal::new() })
    }
}

impl Sink for FileSink {
    /// Ends the process if the record cannot be stored. The runtime would catch a panic, and the drill
    /// would go on without its evidence.
    fn append(&self, record: Packed) {
        let writer = self.writers.get_or_try(|| Writer::create(&self.dir).map(RefCell::new));
        if let Err(error) = writer.and_then(|writer| writer.borrow_mut().append(record)) {
            eprintln!("cannot write the drill's records in {}: {error}", self.dir.display());
            std::process::exit(2);
        }
    }
}

struct Writer {
    file: File,
    window: MmapMut,
    bytes_written: usize,
}

impl Writer {
    fn create(dir: &Path) -> io::Result<Self> {
        let (file, _) = tempfile::Builder::new().prefix("thread-").suffix(SUFFIX).tempfile_in(dir)?.keep()?;
        let mut writer = Self { window: Self::map(&file, 0)?, file, bytes_written: 0 };
        writer.append(HEADER)?;
        Ok(writer)
    }

    fn map(file: &File, offset: usize) -> io::Result<MmapMut> {
        // Reserving the space turns a full disk into an error here, not a SIGBUS later.
        fallocate(file, FallocateFlags::empty(), offset as u64, WINDOW_BYTES as u64)?;
        // SAFETY: this writer made the file, and nothing else changes it.
        unsafe { MmapOptions::new().offset(offset as u64).len(WINDOW_BYTES).populate().map_mut(file) }
    }

    fn append(&mut self, record: Packed) -> io::Result<()> {
        let at = self.bytes_written % WINDOW_BYTES;
        if at == 0 && self.bytes_written > 0 {
            self.window = Self::map(&self.file, self.bytes_written)?;
        }
        let slot: &mut Packed = bytemuck::from_bytes_mut(&mut self.window[at..at + size_of::<Packed>()]);
        slot.0[1..].copy_from_slice(&record.0[1..]);
        // A kill between the two writes leaves a slot that reads as empty.
        compiler_fence(Ordering::Release);
        slot.0[0] = record.0[0];
        self.bytes_written += size_of::<Packed>();
        Ok(())
    }
}

/// The files that [`FileSink`]s left in a directory.
pub struct RecordFiles(Vec<Mmap>);

impl RecordFiles {
    /// Their writers must have ended.
    pub fn open(dir: &Path) -> io::Result<Self> {
        let mut paths = fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        paths.retain(|path| path.to_string_lossy().ends_with(SUFFIX));
        paths.sort();
        let mut maps = Vec::new();
        for path in paths {
            // SAFETY: nothing writes to or shortens the file any more.
            let map = unsafe { Mmap::map(&File::open(&path)?)? };
            match bytemuck::try_cast_slice::<u8, Packed>(&map) {
                Ok([HEADER, ..]) => maps.push(map),
                // Its writer was killed before the first record.
                Ok([] | [Packed([0, ..]), ..]) => {}
                _ => {
                    let problem = format!("{} is cut short, or not of this version", path.display());
                    return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
                }
            }
        }
        Ok(Self(maps))
    }

    pub fn records(&self) -> Vec<&[Packed]> {
        self.0.iter().map(|map| &bytemuck::cast_slice(map)[1..]).collect()
    }
}
