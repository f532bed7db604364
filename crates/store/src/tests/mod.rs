//! Seeded tests of the log on a disk that can lose power at any call.

mod crashes;
mod junk;
mod scheduling;
mod simulated_disk;

use std::sync::Arc;

use tidegate_proto::{Entry, Position, StoredShard, Term};

use crate::{
    DiskError,
    disk::{BLOCK, Directory},
    log::Log,
    recovery::{self, Damage},
};
pub(crate) use simulated_disk::SimulatedDisk;

/// Small, so that short runs recycle many.
pub(crate) const SEGMENT_BYTES: usize = 8 * BLOCK;

pub(crate) fn directory(disk: &SimulatedDisk) -> Directory {
    Directory::new(Arc::new(disk.clone()), "pool".into())
}

pub(crate) fn open(
    disk: &SimulatedDisk,
    segment_bytes: usize,
) -> Result<(Log, Vec<StoredShard>, Vec<Damage>), DiskError> {
    let found = recovery::recover(&directory(disk))?;
    let log = Log::open(directory(disk), segment_bytes, &found)?;
    let shards = found.shards.into_iter().map(|(checkpoint, snapshot)| checkpoint.stored(snapshot)).collect();
    Ok((log, shards, found.damage))
}

pub(crate) fn entry(term: u64, index: u64, bytes: Vec<u8>) -> Entry {
    Entry { position: Position { term: Term(term), index }, bytes: bytes.into() }
}
