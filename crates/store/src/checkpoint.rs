//! A shard's state after some write: its meta, its latest entries, and the names of the files with the rest.

use serde::{Deserialize, Serialize};
use tidegate_base::{Blob, Entry, Position, ShardId, mark_register_damaged};
use tidegate_replication::mark_damaged;

use crate::{
    DiskError,
    frame::{Change, Record},
    volumes::Shelf,
};

/// More entries than this leave the checkpoint, and the memory, for a stretch. Short tests get there too.
pub(crate) const OWN_BYTES_MAX: usize = if cfg!(test) { 16 << 10 } else { 1 << 20 };
/// A stretch is read and written whole.
pub(crate) const STRETCH_BYTES_MAX: usize = 16 * OWN_BYTES_MAX;
pub(crate) const SNAPSHOT_SUFFIX: &str = ".snapshot";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub(crate) shard: ShardId,
    /// Marks the records that continue this checkpoint. It never leaves the disk, so no message's
    /// payload can imitate a record.
    pub(crate) lineage: u64,
    /// Counts the shard's writes.
    pub(crate) serial: u64,
    pub(crate) meta: Blob,
    pub(crate) snapshot: Option<SnapshotFile>,
    /// After the stretches.
    pub(crate) entries: Vec<Entry>,
    /// Each has entries after the snapshot. From format 3 on, they follow the rest.
    #[serde(skip)]
    pub(crate) stretches: Vec<Stretch>,
    /// Of the snapshot. It follows the stretches, unless it is empty.
    #[serde(skip)]
    pub(crate) shelf: Shelf,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SnapshotFile {
    tag: u64,
    pub(crate) position: Position,
}

/// A file of entries, which is written once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stretch {
    tag: u64,
    /// The first entry of each term.
    terms: Vec<Position>,
    /// Any later entries in the file have been overruled.
    pub(crate) last: u64,
}

impl SnapshotFile {
    pub(crate) fn new(position: Position) -> Self {
        Self { tag: random(), position }
    }

    pub(crate) fn name(self, shard: ShardId) -> String {
        format!("shard-{}.{:016x}{SNAPSHOT_SUFFIX}", shard.0, self.tag)
    }
}

impl Stretch {
    pub(crate) fn name(&self, shard: ShardId) -> String {
        format!("shard-{}.{:016x}.entries", shard.0, self.tag)
    }

    fn holds(&self, position: Position) -> bool {
        let first = self.terms.iter().rfind(|first| first.index <= position.index);
        position.index <= self.last && first.is_some_and(|first| first.term == position.term)
    }
}

fn size_of_entry(entry: &Entry) -> usize {
    entry.bytes.len() + size_of::<Position>()
}

impl Checkpoint {
    pub(crate) fn empty(shard: ShardId) -> Self {
        let (meta, snapshot, entries, stretches, shelf) = Default::default();
        Self { shard, lineage: random(), serial: 0, meta, snapshot, entries, stretches, shelf }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let bytes = Vec::with_capacity(self.size() + 4096);
        match self.shelf.is_empty() {
            true => postcard::to_extend(&(self, &self.stretches), bytes),
            false => postcard::to_extend(&(self, &self.stretches, &self.shelf), bytes),
        }
        .expect("plain data")
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (checkpoint, rest) = postcard::take_from_bytes(bytes).ok()?;
        let (stretches, rest) =
            if rest.is_empty() { Default::default() } else { postcard::take_from_bytes(rest).ok()? };
        let shelf = if rest.is_empty() { Shelf::default() } else { postcard::from_bytes(rest).ok()? };
        Some(Self { stretches, shelf, ..checkpoint })
    }

    /// Says in its meta that later writes may have been lost.
    pub(crate) fn mark_damaged(&mut self) {
        let mark = if self.shard == ShardId::REGISTER { mark_register_damaged } else { mark_damaged };
        self.meta = mark(&self.meta);
    }

    /// Disowns every record written so far.
    pub(crate) fn start_lineage(&mut self) {
        self.lineage = random();
    }

    pub(crate) fn has_log(&self) -> bool {
        self.filed_index() > 0 || !self.entries.is_empty()
    }

    pub(crate) fn snapshot_index(&self) -> u64 {
        self.snapshot.map_or(0, |snapshot| snapshot.position.index)
    }

    /// The index after which its own entries begin.
    fn filed_index(&self) -> u64 {
        self.stretches.last().map_or(self.snapshot_index(), |stretch| stretch.last)
    }

    /// Of its own entries.
    pub(crate) fn size(&self) -> usize {
        self.entries.iter().map(size_of_entry).sum()
    }

    /// The other files that it needs.
    pub(crate) fn files(&self) -> Vec<String> {
        let stretches = self.stretches.iter().map(|stretch| stretch.name(self.shard));
        let snapshot = self.snapshot.map(|file| file.name(self.shard));
        snapshot.into_iter().chain(stretches).chain(self.shelf.files(self.shard)).collect()
    }

    /// Applies the change, and gives the record that repeats it.
    pub(crate) fn apply(&mut self, change: Change) -> Result<Record, DiskError> {
        match &change {
            Change::Meta(meta) => self.meta = meta.clone(),
            Change::Witness(_) => unreachable!("it is of no shard"),
            Change::Entry(entry) => {
                let (index, covered, filed) =
                    (entry.position.index, self.snapshot_index(), self.filed_index());
                let last = filed.saturating_add(self.entries.len() as u64);
                if index <= covered || index - 1 > last {
                    return Err(DiskError::Misplaced { shard: self.shard, index, covered, last });
                }
                if index <= filed {
                    self.stretches.retain_mut(|stretch| {
                        stretch.last = stretch.last.min(index - 1);
                        stretch.last > covered
                            && stretch.terms.first().is_some_and(|first| first.index < index)
                    });
                }
                self.entries.truncate((index - 1).saturating_sub(filed) as usize);
                self.entries.push(entry.clone());
            }
        }
        self.serial += 1;
        Ok(Record { lineage: self.lineage, serial: self.serial, change })
    }

    /// Whether it has an entry there, after its snapshot.
    pub(crate) fn holds(&self, position: Position) -> bool {
        match position.index.checked_sub(self.filed_index() + 1) {
            Some(at) => self.entries.get(at as usize).is_some_and(|entry| entry.position == position),
            None => {
                position.index > self.snapshot_index() && self.stretches.iter().any(|it| it.holds(position))
            }
        }
    }

    /// Starts from a snapshot at an entry that it holds, and keeps the later ones.
    pub(crate) fn compact(&mut self, file: SnapshotFile, shelf: Shelf) {
        self.entries.drain(..file.position.index.saturating_sub(self.filed_index()) as usize);
        self.stretches.retain(|stretch| stretch.last > file.position.index);
        (self.snapshot, self.shelf) = (Some(file), shelf);
    }

    /// Starts from a new snapshot, with no entries.
    pub(crate) fn install(&mut self, position: Position) {
        // A serial with no record keeps later records from being replayed on an earlier checkpoint.
        self.serial += 1;
        (self.snapshot, self.entries, self.stretches) = (Some(SnapshotFile::new(position)), vec![], vec![]);
        self.shelf = Shelf::default();
    }

    /// If it has many entries of its own, moves them to stretches. Gives those, which must be on disk before it is.
    pub(crate) fn file_entries(&mut self, stretch_bytes: usize) -> Vec<(String, Vec<Entry>)> {
        if self.size() <= OWN_BYTES_MAX {
            return Vec::new();
        }
        let (mut files, mut bytes) = (Vec::new(), stretch_bytes);
        for entry in std::mem::take(&mut self.entries) {
            if bytes >= stretch_bytes {
                let stretch = Stretch { tag: random(), terms: Vec::new(), last: 0 };
                files.push((stretch.name(self.shard), Vec::new()));
                self.stretches.push(stretch);
                bytes = 0;
            }
            let (stretch, (_, entries)) =
                self.stretches.last_mut().zip(files.last_mut()).expect("just added");
            if stretch.terms.last().is_none_or(|first| first.term != entry.position.term) {
                stretch.terms.push(entry.position);
            }
            (stretch.last, bytes) = (entry.position.index, bytes + size_of_entry(&entry));
            entries.push(entry);
        }
        files
    }
}

pub(crate) fn random() -> u64 {
    getrandom::u64().expect("the system provides random numbers")
}
