//! A disk in memory that keeps only what POSIX promises: a power cut keeps any subset of the unsynced
//! sectors and of the unsynced directory changes.

use std::{
    collections::BTreeMap,
    io,
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
};

use fastrand::Rng;

use crate::disk::{BLOCK, Disk, DiskFile, Mode};

const SECTOR: usize = 512;

#[derive(Clone, Default)]
pub(crate) struct SimulatedDisk(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    inodes: Vec<Inode>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    /// Each is atomic: the name that goes, and the names that come.
    unsynced_names: Vec<NameChange>,
    calls_left: Option<usize>,
    bytes_written: usize,
    capacity: Option<usize>,
    claims_room: bool,
    /// Something else takes all that is free before every so many calls, and how many have passed.
    robbed: Option<(usize, usize)>,
    withholds: bool,
    /// What is freed is root's at once.
    is_overdrawn: bool,
    files_max: Option<usize>,
}

type NameChange = (Option<String>, Vec<(String, usize)>);

#[derive(Default)]
struct Inode {
    cached: Vec<u8>,
    synced: Vec<u8>,
    unsynced: Vec<(usize, Vec<u8>)>,
    length_unsynced: bool,
    /// For the reserve, whose bytes are never read.
    set_aside: usize,
}

impl Inode {
    fn size(&self) -> usize {
        self.cached.len().max(self.set_aside)
    }
}

fn write(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..offset + bytes.len()].copy_from_slice(bytes);
}

fn change_names(names: &mut BTreeMap<String, usize>, (gone, new): NameChange) {
    if let Some(gone) = gone {
        names.remove(&gone);
    }
    names.extend(new);
}

impl State {
    fn change_names(&mut self, change: NameChange) {
        self.unsynced_names.push(change.clone());
        change_names(&mut self.names, change);
    }

    fn used_bytes(&self) -> usize {
        self.names.values().map(|&inode| self.inodes[inode].size().next_multiple_of(BLOCK)).sum()
    }

    fn free_bytes(&self) -> usize {
        // A power cut can bring back a file whose space the reserve has taken.
        let free = self.capacity.map_or(usize::MAX, |capacity| capacity.saturating_sub(self.used_bytes()));
        if self.is_overdrawn { 0 } else { free }
    }

    fn lacks_inodes(&self) -> bool {
        self.files_max.is_some_and(|most| self.names.len() >= most)
    }

    fn take_room(&self, inode: usize, size: usize) -> io::Result<()> {
        let growth = size.saturating_sub(self.inodes[inode].size().next_multiple_of(BLOCK));
        if growth <= self.free_bytes() { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn inode(&self, path: &Path) -> io::Result<usize> {
        self.names.get(&name(path)).copied().ok_or(io::ErrorKind::NotFound.into())
    }
}

fn name(path: &Path) -> String {
    path.to_str().unwrap().into()
}

impl SimulatedDisk {
    /// After this many more calls every call fails, as if the process had died.
    pub(crate) fn fail_after(&self, calls: Option<usize>) {
        self.state().calls_left = calls;
    }

    /// Something else takes all the space but this.
    pub(super) fn leave_free(&self, bytes: usize) {
        let mut state = self.state();
        state.capacity = Some(state.used_bytes() + bytes);
    }

    /// As ext4 does for root.
    pub(super) fn withhold_space(&self) {
        self.state().withholds = true;
    }

    /// Root fills it, with the space that it was kept. What was set aside before has reached the device by then.
    pub(super) fn overdraw(&self) {
        self.state().is_overdrawn = true;
        self.write_back();
    }

    /// What was set aside reaches the device, as it does within seconds.
    pub(super) fn write_back(&self) {
        let state = &mut *self.state();
        state.inodes.iter_mut().for_each(|inode| inode.synced.resize(inode.cached.len(), 0));
        state.unsynced_names.drain(..).for_each(|change| change_names(&mut state.synced_names, change));
    }

    pub(super) fn take_free_inodes(&self) {
        let mut state = self.state();
        state.files_max = Some(state.names.len());
    }

    pub(super) fn rob_every(&self, calls: usize) {
        self.state().robbed = Some((calls, 0));
    }

    pub(super) fn claim_endless_room(&self) {
        self.state().claims_room = true;
    }

    pub(super) fn lose_power(&self, rng: &mut Rng) {
        let state = &mut *self.state();
        let survival = [0.0, 0.5, 0.9][rng.usize(..3)];
        for change in state.unsynced_names.drain(..).filter(|_| rng.f64() < survival) {
            change_names(&mut state.synced_names, change);
        }
        state.names = state.synced_names.clone();
        for &number in state.names.values() {
            let inode = &mut state.inodes[number];
            for (offset, bytes) in inode.unsynced.drain(..) {
                for (at, sector) in bytes.chunks(SECTOR).enumerate().filter(|_| rng.f64() < survival) {
                    write(&mut inode.synced, offset + at * SECTOR, sector);
                }
            }
            inode.cached = inode.synced.clone();
        }
    }

    /// Each file's name and length.
    pub(super) fn files(&self) -> Vec<(String, usize)> {
        let state = self.state();
        state.names.iter().map(|(name, &inode)| (name.clone(), state.inodes[inode].cached.len())).collect()
    }

    /// Changes a file behind the store's back.
    pub(super) fn corrupt(&self, name: &str, change: impl FnOnce(&mut Vec<u8>)) {
        let state = &mut *self.state();
        let inode = &mut state.inodes[state.names[name]];
        change(&mut inode.cached);
        inode.synced = inode.cached.clone();
        inode.unsynced.clear();
    }

    /// Removes a file behind the store's back.
    pub(super) fn lose(&self, name: &str) {
        let state = &mut *self.state();
        state.names.remove(name).unwrap();
        state.synced_names.remove(name);
    }

    pub(super) fn bytes_written(&self) -> usize {
        self.state().bytes_written
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    fn call(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        if let Some((every, calls)) = state.robbed {
            state.robbed = Some((every, calls + 1));
            if calls % every == 0 {
                state.capacity = Some(state.used_bytes());
            }
        }
        if let Some(left) = &mut state.calls_left {
            *left = left.checked_sub(1).ok_or(io::Error::other("crashed"))?;
        }
        Ok(state)
    }
}

impl Disk for SimulatedDisk {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<Box<dyn DiskFile>> {
        let mut state = self.call()?;
        if state.inode(path).is_err() && state.lacks_inodes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let inode = state.inode(path).unwrap_or_else(|_| {
            let inode = state.inodes.len();
            state.inodes.push(Inode::default());
            state.change_names((None, vec![(name(path), inode)]));
            inode
        });
        if mode == Mode::Fresh {
            state.inodes[inode] = Inode::default();
        }
        Ok(Box::new(SimulatedFile { disk: self.clone(), inode, mode }))
    }

    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        let state = self.call()?;
        Ok(state.inodes[state.inode(path)?].cached.clone())
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        let inside = |file: &String| Some(name(Path::new(file).strip_prefix(directory).ok()?));
        Ok(self.call()?.names.keys().filter_map(inside).collect())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.call()?;
        let inode = state.inode(from)?;
        state.change_names((Some(name(from)), vec![(name(to), inode)]));
        Ok(())
    }

    fn exchange(&self, one: &Path, other: &Path) -> io::Result<()> {
        let mut state = self.call()?;
        let new = vec![(name(one), state.inode(other)?), (name(other), state.inode(one)?)];
        state.change_names((None, new));
        Ok(())
    }

    fn withholds_space(&self, _: &Path) -> bool {
        self.state().withholds
    }

    fn lacks_inodes(&self, _: &Path) -> bool {
        self.state().files_max.is_some()
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let mut state = self.call()?;
        state.inode(path)?;
        state.change_names((Some(name(path)), Vec::new()));
        Ok(())
    }

    fn resize(&self, path: &Path, bytes: u64) -> io::Result<()> {
        self.open(path, Mode::Kept)?;
        let (mut state, bytes) = (self.call()?, bytes as usize);
        let number = state.inode(path)?;
        state.take_room(number, bytes)?;
        let inode = &mut state.inodes[number];
        inode.length_unsynced = true;
        match name(path).ends_with(crate::reserve::FILE) {
            true => inode.set_aside = bytes,
            false => inode.cached.resize(bytes, 0),
        }
        Ok(())
    }

    fn size(&self, path: &Path) -> io::Result<u64> {
        let state = self.state();
        Ok(state.inodes[state.inode(path)?].size() as u64)
    }

    fn held(&self, path: &Path) -> io::Result<u64> {
        self.size(path)
    }

    fn free_bytes(&self, _: &Path) -> io::Result<u64> {
        let state = self.state();
        let free = if state.lacks_inodes() { 0 } else { state.free_bytes() as u64 };
        Ok(if state.claims_room { u64::MAX } else { free })
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        let state = &mut *self.call()?;
        let is_inside = |(gone, new): &mut NameChange| {
            gone.iter()
                .chain(new.iter().map(|(name, _)| name))
                .any(|name| Path::new(name).starts_with(directory))
        };
        for change in state.unsynced_names.extract_if(.., is_inside) {
            change_names(&mut state.synced_names, change);
        }
        Ok(())
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    inode: usize,
    mode: Mode,
}

impl DiskFile for SimulatedFile {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let offset = offset as usize;
        if self.mode == Mode::Segment {
            assert!([offset, bytes.len(), bytes.as_ptr().addr()].iter().all(|n| n % BLOCK == 0), "unaligned");
        }
        let mut state = self.disk.call()?;
        state.take_room(self.inode, offset + bytes.len())?;
        state.bytes_written += bytes.len();
        let inode = &mut state.inodes[self.inode];
        write(&mut inode.cached, offset, bytes);
        inode.unsynced.push((offset, bytes.into()));
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let inode = &mut self.disk.call()?.inodes[self.inode];
        for (offset, bytes) in inode.unsynced.drain(..) {
            write(&mut inode.synced, offset, &bytes);
        }
        if std::mem::take(&mut inode.length_unsynced) {
            inode.synced.resize(inode.cached.len(), 0);
        }
        Ok(())
    }
}
