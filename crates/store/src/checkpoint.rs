//! A shard's state after some write, in memory and as files.

use serde::{Deserialize, Serialize};
use tidegate_proto::{Blob, Entry, Position, ShardId, Snapshot, StoredShard};

use crate::{
    DiskError,
    disk::Directory,
    frame::{Change, Record},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub(crate) shard: ShardId,
    /// Marks the records that continue this checkpoint. It never leaves the disk, so no message's
    /// payload can imitate a record.
    pub(crate) lineage: u64,
    /// Counts the shard's writes.
    pub(crate) serial: u64,
    pub(crate) meta: Blob,
    snapshot: Option<SnapshotFile>,
    entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct SnapshotFile {
    tag: u64,
    position: Position,
}

impl Checkpoint {
    pub(crate) fn empty(shard: ShardId) -> Self {
        Self { shard, lineage: random(), serial: 0, meta: Blob::default(), snapshot: None, entries: vec![] }
    }

    /// Disowns every record written so far.
    pub(crate) fn start_lineage(&mut self) {
        self.lineage = random();
    }

    pub(crate) fn snapshot_index(&self) -> u64 {
        self.snapshot.map_or(0, |snapshot| snapshot.position.index)
    }

    /// About what it costs to write this checkpoint again.
    pub(crate) fn size(&self) -> usize {
        self.entries.iter().map(|entry| entry.bytes.len() + size_of::<Position>()).sum()
    }

    /// Applies the change, and gives the record that repeats it.
    pub(crate) fn apply(&mut self, change: Change) -> Result<Record, DiskError> {
        match &change {
            Change::Meta(meta) => self.meta = meta.clone(),
            Change::Entry(entry) => {
                let (index, covered) = (entry.position.index, self.snapshot_index());
                let last = covered.saturating_add(self.entries.len() as u64);
                if index <= covered || index - 1 > last {
                    return Err(DiskError::Misplaced { shard: self.shard, index, covered, last });
                }
                self.entries.truncate((index - 1 - covered) as usize);
                self.entries.push(entry.clone());
            }
        }
        self.serial += 1;
        Ok(Record { lineage: self.lineage, serial: self.serial, change })
    }

    /// Starts from a new snapshot, keeping the entries after it. False, with nothing changed, if the
    /// log has no entry at that position.
    pub(crate) fn compact(&mut self, position: Position) -> bool {
        let Some(at) = self.entries.iter().position(|entry| entry.position == position) else { return false };
        self.entries.drain(..=at);
        self.snapshot = Some(SnapshotFile { tag: random(), position });
        true
    }

    /// Starts from a new snapshot, with no entries.
    pub(crate) fn install(&mut self, position: Position) {
        // A serial with no record keeps later records from being replayed on an earlier checkpoint.
        self.serial += 1;
        self.entries.clear();
        self.snapshot = Some(SnapshotFile { tag: random(), position });
    }

    pub(crate) fn stored(&self, snapshot: Option<Blob>) -> StoredShard {
        let snapshot =
            self.snapshot.zip(snapshot).map(|(file, bytes)| Snapshot { position: file.position, bytes });
        StoredShard { shard: self.shard, meta: self.meta.clone(), snapshot, entries: self.entries.clone() }
    }

    /// Durably replaces the shard's files. `snapshot` is needed unless it is in the directory already.
    pub(crate) fn save(&self, directory: &Directory, snapshot: Option<&Blob>) -> Result<(), DiskError> {
        let name = checkpoint_name(self.shard);
        let snapshot_name = self.snapshot_name();
        if let Some((name, bytes)) = snapshot_name.as_ref().zip(snapshot) {
            write_sealed(directory, name, bytes)?;
        }
        let bytes = postcard::to_extend(self, Vec::with_capacity(self.size() + 4096)).expect("plain data");
        write_sealed(directory, &name, &bytes)?;
        remove_files(directory, self.shard, |file| file != name && Some(file) != snapshot_name.as_deref())
    }

    /// The checkpoint and its snapshot, or `None` if either is damaged or missing.
    pub(crate) fn load(
        directory: &Directory,
        shard: ShardId,
    ) -> Result<Option<(Self, Option<Blob>)>, DiskError> {
        let bytes = read_sealed(directory, &checkpoint_name(shard))?;
        let Some(checkpoint) = bytes.and_then(|bytes| postcard::from_bytes::<Self>(&bytes).ok()) else {
            return Ok(None);
        };
        Ok(match checkpoint.snapshot_name() {
            None => Some((checkpoint, None)),
            Some(name) => read_sealed(directory, &name)?.map(|bytes| (checkpoint, Some(bytes.into()))),
        })
    }

    fn snapshot_name(&self) -> Option<String> {
        self.snapshot.map(|file| format!("shard-{}.{:016x}.snapshot", self.shard.0, file.tag))
    }
}

pub(crate) fn checkpoint_name(shard: ShardId) -> String {
    format!("shard-{}.checkpoint", shard.0)
}

/// The shard that a file belongs to.
pub(crate) fn owner(name: &str) -> Option<ShardId> {
    name.strip_prefix("shard-")?.split_once('.')?.0.parse().ok().map(ShardId)
}

/// Durably removes a shard. The checkpoint goes first, so that it never lacks its snapshot.
pub(crate) fn erase(directory: &Directory, shard: ShardId) -> Result<(), DiskError> {
    let name = checkpoint_name(shard);
    remove_files(directory, shard, |file| file == name)?;
    directory.sync()?;
    remove_files(directory, shard, |_| true)
}

fn remove_files(
    directory: &Directory,
    shard: ShardId,
    chosen: impl Fn(&str) -> bool,
) -> Result<(), DiskError> {
    let files = directory.list()?;
    let mut doomed = files.iter().filter(|file| owner(file) == Some(shard) && chosen(file));
    doomed.try_for_each(|file| directory.remove(file))
}

fn write_sealed(directory: &Directory, name: &str, body: &[u8]) -> Result<(), DiskError> {
    directory.replace(name, body, &seal(name, body))
}

fn read_sealed(directory: &Directory, name: &str) -> Result<Option<Vec<u8>>, DiskError> {
    Ok(directory.read(name)?.and_then(|mut body| {
        let trailer = body.split_off(body.len().checked_sub(4)?);
        (trailer == seal(name, &body)).then_some(body)
    }))
}

/// Covers the name too, so that a file cannot stand in for another.
fn seal(name: &str, body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(name.as_bytes());
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}

fn random() -> u64 {
    getrandom::u64().expect("the system provides random numbers")
}
