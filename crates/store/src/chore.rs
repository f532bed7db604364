//! Slow file work, which a log hands to other threads.

use tidegate_base::{Rope, ShardId};

use crate::{
    DiskError,
    checkpoint::SnapshotFile,
    disk::Directory,
    files::{self, Save},
    reserve::WhenFull,
    roster::Roster,
    segments::{self, SegmentId},
    stash::Stashed,
    volumes::Shelf,
};

pub(crate) enum Chore {
    /// Removes the snapshots that no checkpoint came to name, and at its end the files that the last one named.
    Save {
        unnamed: Vec<String>,
        save: Box<Save>,
        obsolete: Vec<String>,
    },
    Erase {
        shard: ShardId,
        obsolete: Vec<String>,
    },
    /// One that no checkpoint names yet, so the shard's other chores go on beside it.
    WriteSnapshot {
        shard: ShardId,
        file: SnapshotFile,
        bytes: Rope,
        last: Shelf,
    },
    Stash {
        shard: ShardId,
        before: Stashed,
        offset: usize,
        bytes: Vec<u8>,
    },
    PrepareSegment {
        id: SegmentId,
        bytes: usize,
        roster: Roster,
    },
    RemoveSegment(SegmentId, Roster),
}

pub(crate) enum Done {
    /// The shard no longer needs its records up to this serial.
    Covered {
        shard: ShardId,
        serial: u64,
        snapshot: Option<SnapshotFile>,
    },
    SnapshotWritten {
        shard: ShardId,
        file: SnapshotFile,
        /// With its new volumes. `None` if the disk had no room.
        shelf: Option<(Shelf, Vec<String>)>,
    },
    Stashed(ShardId, Stashed),
    SegmentPrepared(Option<SegmentId>),
    SegmentRemoved,
}

impl Chore {
    /// Whether other chores should not wait for it.
    pub(crate) fn is_long(&self) -> bool {
        match self {
            Chore::Save { save, .. } => !save.is_brief(),
            Chore::WriteSnapshot { bytes, .. } => bytes.len() > files::SMALL_BYTES,
            _ => false,
        }
    }

    pub(crate) fn run(self, directory: &Directory) -> Result<Done, DiskError> {
        let remove = |names: Vec<String>| names.iter().try_for_each(|name| directory.discard(name));
        Ok(match self {
            Chore::Save { unnamed, save, obsolete } => {
                let of = &save.checkpoint;
                let done = Done::Covered { shard: of.shard, serial: of.serial, snapshot: of.snapshot };
                remove(unnamed)?;
                save.run(directory)?;
                remove(obsolete)?;
                done
            }
            Chore::Erase { shard, obsolete } => {
                files::erase(directory, shard)?;
                remove(obsolete)?;
                Done::Covered { shard, serial: u64::MAX, snapshot: None }
            }
            Chore::WriteSnapshot { shard, file, bytes, last } => {
                let shelf = files::write_snapshot(directory, shard, &file.name(shard), bytes, &last)?;
                Done::SnapshotWritten { shard, file, shelf }
            }
            Chore::Stash { shard, before, offset, bytes } => {
                Done::Stashed(shard, before.add(directory, shard, offset, &bytes)?)
            }
            Chore::PrepareSegment { id, bytes, roster } => {
                match segments::prepare(&directory.when_full(WhenFull::Fails), id, bytes) {
                    Err(error) if error.is_full() => {
                        directory.remove(&id.name())?;
                        Done::SegmentPrepared(None)
                    }
                    prepared => {
                        prepared.and_then(|()| roster.add(id, bytes))?;
                        Done::SegmentPrepared(Some(id))
                    }
                }
            }
            Chore::RemoveSegment(id, roster) => {
                roster.remove(id)?;
                Done::SegmentRemoved
            }
        })
    }
}
