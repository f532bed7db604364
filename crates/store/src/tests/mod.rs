//! Seeded tests of the log on a disk that can lose power at any call.

mod crashes;
mod credit;
mod full;
mod held;
mod junk;
mod losses;
mod releases;
mod scheduling;
mod simulated_disk;
mod spares;

use std::sync::Arc;

use tidegate_base::{Entry, Pool, Position, StoredShard, Term};

use crate::{
    DiskError,
    disk::{BLOCK, Directories, Directory},
    log::Log,
    queue::Synced,
    recovery::{self, Damage},
};
use simulated_disk::SimulatedDisk;

/// Small, so that short runs recycle many.
const SEGMENT_BYTES: usize = 8 * BLOCK;

fn directories(disk: &SimulatedDisk) -> Directories {
    Directories::inside(Arc::new(disk.clone()), "node".as_ref())
}

fn directory(disk: &SimulatedDisk, pool: Pool) -> Directory {
    directories(disk).of(pool).clone()
}

/// Writes this pool's next frame, if it has one.
fn commit(log: &mut Log, pool: Pool) -> Result<Synced, DiskError> {
    let Some(frame) = log.begin(pool)? else { return Ok(Synced::default()) };
    Ok(log.finish(frame.write()?))
}

fn open(
    disk: &SimulatedDisk,
    segment_bytes: usize,
) -> Result<(Log, Vec<StoredShard>, Vec<Damage>), DiskError> {
    let mut found = recovery::read(&directories(disk))?;
    recovery::make_durable(&directories(disk), &mut found)?;
    let (log, damage) =
        (Log::open(&directories(disk), segment_bytes, &found)?, std::mem::take(&mut found.damage));
    Ok((log, found.stored, damage))
}

fn entry(term: u64, index: u64, bytes: Vec<u8>) -> Entry {
    Entry { position: Position { term: Term(term), index }, bytes: bytes.into() }
}
