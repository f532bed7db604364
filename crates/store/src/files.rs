//! Writes and reads a shard's files: its checkpoint, its snapshot, and stretches of entries between them.

use tidegate_proto::{Entry, Rope, ShardId, Snapshot, StoredShard};

use crate::{DiskError, checkpoint::Checkpoint, disk::Directory};

const WRITE_BYTES: usize = 1 << 20;

/// A checkpoint, with those of its files that are not on disk yet.
pub(crate) struct Save {
    pub(crate) checkpoint: Checkpoint,
    snapshot: Option<Rope>,
    stretches: Vec<(String, Vec<Entry>)>,
}

impl Save {
    pub(crate) fn of(checkpoint: &mut Checkpoint, snapshot: Option<Rope>) -> Self {
        Self { stretches: checkpoint.file_entries(), checkpoint: checkpoint.clone(), snapshot }
    }

    pub(crate) fn is_small(&self) -> bool {
        self.stretches.is_empty() && self.snapshot.as_ref().is_none_or(|bytes| bytes.len() <= WRITE_BYTES)
    }

    /// Durably replaces the shard's checkpoint.
    pub(crate) fn run(self, directory: &Directory) -> Result<(), DiskError> {
        let Self { checkpoint, snapshot, stretches } = self;
        if let Some((file, bytes)) = checkpoint.snapshot.zip(snapshot) {
            write_snapshot(directory, &file.name(checkpoint.shard), &bytes, 0)?;
        }
        for (name, entries) in stretches {
            let bytes = entries.iter().map(|entry| entry.bytes.len() + 32).sum();
            let bytes = postcard::to_extend(&entries, Vec::with_capacity(bytes)).expect("plain data");
            write_sealed(directory, &name, [&bytes[..]])?;
        }
        write_sealed(directory, &checkpoint_name(checkpoint.shard), [&checkpoint.encode()[..]])
    }
}

/// False, with nothing written, if it would leave less than `kept_free` bytes.
pub(crate) fn write_snapshot(
    directory: &Directory,
    name: &str,
    bytes: &Rope,
    kept_free: u64,
) -> Result<bool, DiskError> {
    let mut promise = directory.promise(bytes.len());
    if directory.free_bytes()? < kept_free {
        return Ok(false);
    }
    let pieces = bytes.pieces().flat_map(|piece| piece.chunks(WRITE_BYTES));
    write_sealed(directory, name, pieces.inspect(|piece| promise.keep(piece.len()))).map(|()| true)
}

/// `None` if it is damaged or missing.
pub(crate) fn read_checkpoint(
    directory: &Directory,
    shard: ShardId,
) -> Result<Option<Checkpoint>, DiskError> {
    match read_sealed(directory, &checkpoint_name(shard)) {
        Err(DiskError::Damaged(_)) => Ok(None),
        bytes => Ok(Checkpoint::decode(&bytes?)),
    }
}

/// A stored shard whose snapshot and older entries are still on disk. They stay there until the shard is written
/// to. A file that fails its checksum gives [`DiskError::Damaged`].
pub struct Unread {
    pub(crate) directory: Directory,
    pub(crate) checkpoint: Checkpoint,
}

impl Unread {
    /// Only its number and its meta.
    pub fn outline(&self) -> StoredShard {
        StoredShard {
            shard: self.checkpoint.shard,
            meta: self.checkpoint.meta.clone(),
            ..StoredShard::default()
        }
    }

    /// All but its entries.
    pub fn read_start(&self) -> Result<StoredShard, DiskError> {
        let snapshot = self.checkpoint.snapshot.map(|file| {
            let bytes = read_sealed(&self.directory, &file.name(self.checkpoint.shard))?;
            Ok(Snapshot { position: file.position, bytes: bytes.into() })
        });
        Ok(StoredShard { snapshot: snapshot.transpose()?, ..self.outline() })
    }

    /// Its entries, some megabytes at a time.
    pub fn read_entries(&self) -> impl Iterator<Item = Result<Vec<Entry>, DiskError>> {
        let Checkpoint { shard, stretches, entries, .. } = &self.checkpoint;
        let filed = stretches.iter().map(|stretch| {
            let name = stretch.name(*shard);
            let entries = postcard::from_bytes(&read_sealed(&self.directory, &name)?);
            let mut entries: Vec<Entry> = entries.map_err(|_| self.directory.damaged(&name))?;
            let counted = self.checkpoint.snapshot_index() + 1..=stretch.last;
            entries.retain(|entry| counted.contains(&entry.position.index));
            Ok(entries)
        });
        filed.chain([Ok(entries.clone())])
    }

    pub(crate) fn read(&self) -> Result<StoredShard, DiskError> {
        let mut stored = self.read_start()?;
        for entries in self.read_entries() {
            stored.entries.extend(entries?);
        }
        Ok(stored)
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.checkpoint.files().iter().map(|name| self.directory.size(name)).sum()
    }
}

pub(crate) fn checkpoint_name(shard: ShardId) -> String {
    format!("shard-{}.checkpoint", shard.0)
}

/// The shard that a file belongs to.
pub(crate) fn owner(name: &str) -> Option<ShardId> {
    name.strip_prefix("shard-")?.split_once('.')?.0.parse().ok().map(ShardId)
}

/// Durably removes a shard's checkpoint, after which its other files may go.
pub(crate) fn erase(directory: &Directory, shard: ShardId) -> Result<(), DiskError> {
    directory.remove(&checkpoint_name(shard))?;
    directory.sync()
}

/// Removes all of a shard's files but its checkpoint and these. Nothing may be writing one.
pub(crate) fn sweep(directory: &Directory, shard: ShardId, kept: &[String]) -> Result<(), DiskError> {
    let is_litter = |name: &&String| {
        owner(name) == Some(shard) && **name != checkpoint_name(shard) && !kept.contains(name)
    };
    directory.list()?.iter().filter(is_litter).try_for_each(|name| directory.remove(name))
}

fn write_sealed<'a>(
    directory: &Directory,
    name: &str,
    pieces: impl IntoIterator<Item = &'a [u8]>,
) -> Result<(), DiskError> {
    let (mut draft, mut seal) = (directory.draft(name)?, seal_of(name));
    for piece in pieces {
        seal.update(piece);
        draft.append(piece)?;
    }
    draft.append(&seal.finalize().to_le_bytes())?;
    draft.publish()
}

fn read_sealed(directory: &Directory, name: &str) -> Result<Vec<u8>, DiskError> {
    let checked = directory.read(name)?.and_then(|mut body| {
        let (trailer, mut seal) = (body.split_off(body.len().checked_sub(4)?), seal_of(name));
        seal.update(&body);
        (trailer == seal.finalize().to_le_bytes()).then_some(body)
    });
    checked.ok_or_else(|| directory.damaged(name))
}

/// Covers the name too, so that a file cannot stand in for another.
fn seal_of(name: &str) -> crc32fast::Hasher {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(name.as_bytes());
    hasher
}
