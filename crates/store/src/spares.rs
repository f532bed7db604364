//! Files that a directory holds ready, for a disk on which no new one can be had.
//!
//! The [reserve](crate::reserve) works by freeing space. That gives no inode, and ext4 *withholds* what is freed from
//! all but root while root is using its share. So on a full disk a file is written over a spare, which then takes its
//! name, and the file that it replaces becomes a spare. Only where space is withheld does a spare hold any.
//!
//! # Why it is safe
//!
//! A spare is synced before it gets another name, like any draft. The directory is synced before one is written
//! over, so no crash gives it back a name that it had before.

use std::{io, path::PathBuf, sync::Arc};

use parking_lot::Mutex;

use crate::{
    checkpoint::{OWN_BYTES_MAX, STRETCH_BYTES_MAX, random},
    credit::CREDIT_BYTES_MAX,
    disk::Disk,
    reserve::WhenFull,
};

pub(crate) const PREFIX: &str = "spare-";
/// Enough for a checkpoint, a small snapshot or a short stretch.
const SPARE_BYTES: u64 = 1280 << 10;
/// A node's shards are first written after its start.
const USUAL_SHARDS: usize = 3;
/// For the records, or for the files that are on their way.
const MARGIN: usize = 4;
/// For what is logged before the next look, and on a full disk between two snapshots.
const LOG_MARGIN: usize = 6;
/// A save that files anything files more than `OWN_BYTES_MAX`, and its last stretch may be next to empty. So each
/// spare is good for this much of the log.
const LOG_BYTES_EACH: usize = OWN_BYTES_MAX / 2;
const SURPLUS_MAX: usize = 24;

pub(crate) struct Spares {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
    /// Held while they change.
    stock: Mutex<Stock>,
}

#[derive(Default)]
struct Stock {
    /// With none, this process leaves them alone.
    wanted: usize,
    /// For filing all that the log owes, at a start or before.
    owed: usize,
    /// How many whole ones there are, if that is known.
    counted: Option<usize>,
    /// They are being written.
    taken: Vec<String>,
}

/// One that nobody else writes until this is dropped.
pub(crate) struct Spare<'a> {
    spares: &'a Spares,
    pub(crate) name: String,
    pub(crate) bytes: usize,
}

impl Drop for Spare<'_> {
    fn drop(&mut self) {
        let mut stock = self.spares.stock.lock();
        stock.taken.retain(|name| *name != self.name);
        stock.counted = None;
    }
}

impl Spares {
    pub(crate) fn new(disk: Arc<dyn Disk>, directory: PathBuf) -> Self {
        Self { disk, directory, stock: Mutex::default() }
    }

    /// For the node's records, which only a start writes this way.
    pub(crate) fn provide_for_records(&self) {
        self.stock.lock().wanted = MARGIN;
    }

    /// For a pool with so many shards, which have so many bytes yet to file.
    pub(crate) fn provide_for(&self, shards: usize, owed: usize) {
        let (shards, stretch_bytes, stock) =
            (shards.max(USUAL_SHARDS), self.stretch_bytes(), &mut self.stock.lock());
        // Each shard's checkpoint keeps the first that it takes, and one more goes round. Its last stretch is short,
        // and so is that of a save that is running.
        stock.owed = shards + 1 + owed / stretch_bytes + shards + shards.min(owed / OWN_BYTES_MAX);
        stock.wanted = stock.owed + shards + MARGIN + LOG_MARGIN;
    }

    /// How much more the log could file on a tight disk, if the reserve has space for so much.
    pub(crate) fn credit(&self, of_reserve: usize) -> usize {
        let (stock, whole_bytes) = (&*self.stock.lock(), self.whole_bytes());
        // A disk that fails here is for the next write to find broken.
        let Some(all) = self.list(stock).ok().filter(|_| self.are_needed()) else { return of_reserve };
        let free = self.disk.free_bytes(&self.directory).unwrap_or(0) / SPARE_BYTES / 2;
        let whole = all.iter().filter(|(held, _)| *held >= whole_bytes).count() + free as usize;
        let own = whole.saturating_sub(stock.owed) * LOG_BYTES_EACH;
        if whole_bytes > 0 { own } else { own.min(of_reserve) }
    }

    /// Whether a full disk may give no file for one that is removed.
    fn are_needed(&self) -> bool {
        self.whole_bytes() > 0 || self.disk.lacks_inodes(&self.directory)
    }

    pub(crate) fn are_kept(&self) -> bool {
        self.stock.lock().wanted > 0
    }

    pub(crate) fn stretch_bytes(&self) -> usize {
        if self.whole_bytes() > 0 { OWN_BYTES_MAX } else { STRETCH_BYTES_MAX }
    }

    fn whole_bytes(&self) -> u64 {
        if self.disk.withholds_space(&self.directory) { SPARE_BYTES } else { 0 }
    }

    /// Those that are not taken, with the space that each holds.
    fn list(&self, stock: &Stock) -> io::Result<Vec<(u64, String)>> {
        let names = self.disk.list(&self.directory)?.into_iter();
        let free = names.filter(|name| name.starts_with(PREFIX) && !stock.taken.contains(name));
        free.map(|name| Ok((self.disk.held(&self.directory.join(&name))?, name))).collect()
    }

    fn new_path(&self) -> PathBuf {
        self.directory.join(format!("{PREFIX}{:016x}", random()))
    }

    /// Brings them to their proper number and size, unless the disk `is_tight`.
    pub(crate) fn replenish(&self, is_tight: impl Fn() -> bool) -> io::Result<()> {
        let stock = &mut *self.stock.lock();
        let enough = stock.wanted..stock.wanted + SURPLUS_MAX;
        if stock.wanted == 0 || stock.counted.is_some_and(|count| enough.contains(&count)) || is_tight() {
            return Ok(());
        }
        let (whole_bytes, mut count) = (self.whole_bytes(), 0);
        stock.counted = None;
        for (bytes, name) in self.list(stock)? {
            if bytes == whole_bytes && count < stock.wanted + SURPLUS_MAX / 2 {
                count += 1;
            } else {
                self.disk.remove(&self.directory.join(name))?;
            }
        }
        while count < stock.wanted && !is_tight() {
            let path = self.new_path();
            if let Err(error) = self.disk.resize(&path, whole_bytes) {
                // A file system that cannot set space aside goes without.
                stock.counted = (error.kind() == io::ErrorKind::Unsupported).then_some(stock.wanted);
                return self.disk.remove(&path);
            }
            count += 1;
        }
        stock.counted = Some(count);
        Ok(())
    }

    /// The smallest that has room for these bytes, or else the largest. Other writes leave what the log needs.
    pub(crate) fn take(
        &self,
        bytes: usize,
        when_full: WhenFull,
        is_running: bool,
    ) -> io::Result<Option<Spare<'_>>> {
        let (stock, whole_bytes) = (&mut *self.stock.lock(), self.whole_bytes());
        let kept = match when_full {
            _ if !is_running => 0,
            WhenFull::Repays => 0,
            _ => stock.owed + CREDIT_BYTES_MAX / LOG_BYTES_EACH,
        };
        let mut free = self.list(stock)?;
        free.sort();
        let whole = free.iter().filter(|(held, _)| *held >= whole_bytes).count();
        free.truncate(free.len() - whole.min(kept));
        let at = free.partition_point(|(held, _)| *held < bytes as u64).min(free.len().saturating_sub(1));
        let Some((held, name)) = free.into_iter().nth(at) else { return Ok(None) };
        self.disk.sync_directory(&self.directory)?;
        stock.taken.push(name.clone());
        Ok(Some(Spare { spares: self, name, bytes: held as usize }))
    }

    /// Whether a file of this size keeps its space as a spare.
    pub(crate) fn would_hold(&self, bytes: u64) -> bool {
        self.are_kept() && bytes <= self.whole_bytes()
    }

    /// Makes a spare of a file that nothing names. False if it is of no use as one.
    pub(crate) fn adopt(&self, name: &str) -> io::Result<bool> {
        let (stock, path) = (&mut *self.stock.lock(), self.directory.join(name));
        let is_of_use =
            self.disk.size(&path).is_ok_and(|bytes| bytes <= SPARE_BYTES || self.whole_bytes() == 0);
        if !is_of_use || !self.are_needed() && self.list(stock)?.len() >= 2 * stock.wanted {
            return Ok(false);
        }
        self.shed(name)?;
        stock.counted = None;
        self.disk.rename(&path, &self.new_path()).map(|()| true)
    }

    /// Frees the space of a new spare, where the reserve can have that instead.
    pub(crate) fn shed(&self, name: &str) -> io::Result<()> {
        if self.whole_bytes() == 0 { self.disk.resize(&self.directory.join(name), 0) } else { Ok(()) }
    }

    /// Likewise for those that a killed run was writing. The directory must be synced.
    pub(crate) fn shed_all(&self) -> io::Result<()> {
        let all = self.list(&self.stock.lock())?;
        all.iter().filter(|(held, _)| *held > 0).try_for_each(|(_, name)| self.shed(name))
    }
}
