//! Writes and reads a shard's files: its checkpoint, its snapshot, and stretches of entries between them.

use tidegate_base::{Entry, Rope, SMALL_SNAPSHOT_BYTES, ShardId, Snapshot, StoredShard};

use crate::{
    DiskError,
    checkpoint::{Checkpoint, SNAPSHOT_SUFFIX},
    disk::{DRAFT_SUFFIX, Directory, Draft, unpadded},
    reserve::WhenFull,
    stash::{self, Stashed},
    volumes::{Shelf, Shelved},
};

const WRITE_BYTES: usize = 1 << 20;
/// A larger snapshot does not draw on the reserve...
pub(crate) const SMALL_BYTES: usize = SMALL_SNAPSHOT_BYTES;
/// ...and if it only shortens the log, it is not worth the last of the log's space.
const KEPT_FREE_BYTES: u64 = 16 << 20;
const SEAL_BYTES: usize = size_of::<u32>();

/// A checkpoint, with those of its files that are not on disk yet.
pub(crate) struct Save {
    pub(crate) checkpoint: Checkpoint,
    snapshot: Option<(Rope, Stashed)>,
    stretches: Vec<(String, Vec<Entry>)>,
}

impl Save {
    pub(crate) fn of(
        checkpoint: &mut Checkpoint,
        snapshot: Option<(Rope, Stashed)>,
        stretch_bytes: usize,
    ) -> Self {
        Self { stretches: checkpoint.file_entries(stretch_bytes), checkpoint: checkpoint.clone(), snapshot }
    }

    /// Even a small snapshot may have to wait for room.
    pub(crate) fn is_brief(&self) -> bool {
        self.stretches.is_empty() && self.snapshot.is_none()
    }

    /// Durably replaces the shard's checkpoint.
    pub(crate) fn run(self, directory: &Directory) -> Result<(), DiskError> {
        let Self { checkpoint, snapshot, stretches } = self;
        if let Some((file, (bytes, stashed))) = checkpoint.snapshot.zip(snapshot) {
            install_snapshot(directory, checkpoint.shard, &file.name(checkpoint.shard), bytes, stashed)?;
        }
        let directory = &directory.when_full(WhenFull::Repays);
        for (name, entries) in stretches {
            let bytes = entries.iter().map(|entry| entry.bytes.len() + 32).sum();
            let bytes = postcard::to_extend(&entries, Vec::with_capacity(bytes)).expect("plain data");
            write_sealed(directory, &name, &bytes)?;
        }
        write_sealed(directory, &checkpoint_name(checkpoint.shard), &checkpoint.encode())
    }
}

/// For a snapshot of this size.
pub(crate) fn is_short_of_room(directory: &Directory, bytes: u64) -> Result<bool, DiskError> {
    Ok(directory.is_tight() || directory.free_bytes()? < bytes + KEPT_FREE_BYTES)
}

/// `None` if the disk has room for the snapshot, or if the shard's own space has none.
fn draft_if_short(
    directory: &Directory,
    shard: ShardId,
    name: &str,
    bytes: &Rope,
) -> Result<Option<Draft>, DiskError> {
    if !is_short_of_room(directory, bytes.len() as u64)? {
        return Ok(None);
    }
    directory.draft_in_held_space(shard, name, bytes.len() + SEAL_BYTES)
}

/// For one that only shortens the log. Gives its shelf and its new volumes, or `None`, with nothing left of it, if the
/// disk has no room. It never waits for room, since the saves that would make some come after it.
pub(crate) fn write_snapshot(
    directory: &Directory,
    shard: ShardId,
    name: &str,
    bytes: Rope,
    last: &Shelf,
) -> Result<Option<(Shelf, Vec<String>)>, DiskError> {
    let directory = &directory.without_waiting();
    // On a full disk only the snapshot's own file has space held for it.
    let may_add = bytes.slab_bytes() > 0 && !is_short_of_room(directory, 0)?;
    let Shelved { shelf, new_volumes, rest } = last.next(shard, bytes, may_add);
    let (mut names, mut has_room) = (Vec::new(), true);
    for (name, bytes) in new_volumes {
        has_room = has_room && write_if_room(directory, &name, bytes)?;
        names.push(name);
    }
    if has_room && write_rest(directory, shard, name, rest)? {
        return Ok(Some((shelf, names)));
    }
    names.iter().try_for_each(|name| directory.remove(name)).map(|()| None)
}

fn write_rest(directory: &Directory, shard: ShardId, name: &str, bytes: Rope) -> Result<bool, DiskError> {
    let written = if let Some(draft) = draft_if_short(directory, shard, name, &bytes)? {
        finish_snapshot(directory, draft, name, bytes, 0)
    } else if bytes.len() <= SMALL_BYTES {
        write_sealed(directory, name, &bytes.whole())
    } else {
        return write_if_room(directory, name, bytes);
    };
    had_room(directory, name, written)
}

fn write_if_room(directory: &Directory, name: &str, bytes: Rope) -> Result<bool, DiskError> {
    if is_short_of_room(directory, bytes.len() as u64)? {
        return Ok(false);
    }
    let directory = &directory.when_full(WhenFull::Fails);
    had_room(
        directory,
        name,
        directory.draft(name).and_then(|draft| finish_snapshot(directory, draft, name, bytes, 0)),
    )
}

fn had_room(directory: &Directory, name: &str, written: Result<(), DiskError>) -> Result<bool, DiskError> {
    match written {
        Err(error) if error.is_full() => directory.remove(&format!("{name}{DRAFT_SUFFIX}")).map(|()| false),
        written => written.map(|()| true),
    }
}

fn install_snapshot(
    directory: &Directory,
    shard: ShardId,
    name: &str,
    bytes: Rope,
    stashed: Stashed,
) -> Result<(), DiskError> {
    let remove_stash = || if stashed.is_empty() { Ok(()) } else { directory.remove(&stash::name(shard)) };
    let is_small = bytes.len() <= SMALL_BYTES;
    if let Some(draft) = draft_if_short(directory, shard, name, &bytes)? {
        return finish_snapshot(directory, draft, name, bytes, 0).and_then(|()| remove_stash());
    } else if is_small && (stashed.is_empty() || directory.is_tight()) {
        return write_sealed(directory, name, &bytes.whole()).and_then(|()| remove_stash());
    }
    let when_full = if is_small { WhenFull::Draws } else { WhenFull::Waits };
    let (directory, written) = (directory.when_full(when_full), stashed.part_of(&bytes));
    finish_snapshot(&directory, directory.resume(&stash::name(shard), written)?, name, bytes, written)
}

/// Lets go of each piece once it is written, since it may be the last to hold an actor's old bytes.
fn finish_snapshot(
    directory: &Directory,
    mut draft: Draft,
    name: &str,
    bytes: Rope,
    mut skipped: usize,
) -> Result<(), DiskError> {
    let (mut promise, mut seal) = (directory.promise(bytes.len() - skipped), seal_of(name));
    for piece in bytes.into_pieces() {
        seal.update(&piece);
        let (old, new) = piece.split_at(skipped.min(piece.len()));
        skipped -= old.len();
        for bytes in new.chunks(WRITE_BYTES) {
            promise.keep(bytes.len());
            draft.append(bytes)?;
        }
    }
    draft.append(&seal.finalize().to_le_bytes())?;
    draft.publish(name)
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
            let (Checkpoint { shard, shelf, .. }, read) =
                (&self.checkpoint, |name: &str| read_sealed(&self.directory, name));
            let bytes = shelf.join(*shard, read(&file.name(*shard))?, read)?;
            let bytes = bytes.ok_or_else(|| self.directory.damaged(&file.name(*shard)))?;
            Ok(Snapshot { position: file.position, bytes: bytes.into() })
        });
        let stash = self.directory.read(&stash::name(self.checkpoint.shard))?.unwrap_or_default();
        Ok(StoredShard { snapshot: snapshot.transpose()?, stash, ..self.outline() })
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
        let names = self.checkpoint.files().into_iter().chain([stash::name(self.checkpoint.shard)]);
        names.map(|name| self.directory.size(&name)).sum()
    }
}

pub(crate) fn checkpoint_name(shard: ShardId) -> String {
    format!("shard-{}.checkpoint", shard.0)
}

/// The shard that a file belongs to.
pub(crate) fn owner(name: &str) -> Option<ShardId> {
    name.strip_prefix("shard-")?.split_once('.')?.0.parse().ok().map(ShardId)
}

/// Likewise, if it is a snapshot or the draft of one.
pub(crate) fn owner_of_snapshot(name: &str) -> Option<ShardId> {
    owner(name).filter(|_| name.trim_end_matches(DRAFT_SUFFIX).ends_with(SNAPSHOT_SUFFIX))
}

/// Durably removes a shard's checkpoint, after which its other files may go.
pub(crate) fn erase(directory: &Directory, shard: ShardId) -> Result<(), DiskError> {
    [checkpoint_name(shard), stash::name(shard)].iter().try_for_each(|name| directory.remove(name))?;
    directory.sync()
}

/// Removes all of a shard's files but its checkpoint, its stash and these. Nothing may be writing one.
pub(crate) fn sweep(directory: &Directory, shard: ShardId, kept: &[String]) -> Result<(), DiskError> {
    let own = [checkpoint_name(shard), stash::name(shard)];
    let is_litter =
        |name: &&String| owner(name) == Some(shard) && !own.contains(name) && !kept.contains(name);
    directory.list()?.iter().filter(is_litter).try_for_each(|name| directory.discard(name))
}

pub(crate) fn write_sealed(directory: &Directory, name: &str, bytes: &[u8]) -> Result<(), DiskError> {
    directory.replace_padded(name, bytes, &seal(name, bytes))
}

/// What follows these bytes in the file of this name.
pub(crate) fn seal(name: &str, bytes: &[u8]) -> [u8; SEAL_BYTES] {
    let mut seal = seal_of(name);
    seal.update(bytes);
    seal.finalize().to_le_bytes()
}

pub(crate) fn read_sealed(directory: &Directory, name: &str) -> Result<Vec<u8>, DiskError> {
    let sealed_bytes = |bytes: &[u8]| {
        let ((body, trailer), mut seal) = (bytes.split_last_chunk()?, seal_of(name));
        seal.update(body);
        (*trailer == seal.finalize().to_le_bytes()).then_some(body.len())
    };
    let checked = directory.read(name)?.and_then(|mut bytes| {
        bytes.truncate(sealed_bytes(&bytes).or_else(|| sealed_bytes(unpadded(&bytes)?))?);
        Some(bytes)
    });
    checked.ok_or_else(|| directory.damaged(name))
}

/// Covers the name too, so that a file cannot stand in for another.
fn seal_of(name: &str) -> crc32fast::Hasher {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(name.as_bytes());
    hasher
}
