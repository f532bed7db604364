//! Reads the pools' directories back into shards.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use tidegate_proto::{Pool, ShardId, StoredShard, replication::mark_damaged};

use crate::{
    DiskError,
    checkpoint::Checkpoint,
    disk::Directories,
    files::{self, Save, Unread},
    frame::{self, Change},
    segments::{FIRST_SEGMENTS, SegmentId},
    store::{POOLS, name_of},
};

pub(crate) struct FoundShard {
    pub(crate) pool: Pool,
    /// With all its readable records applied.
    pub(crate) checkpoint: Checkpoint,
    /// Those that the checkpoint on disk names.
    files: Vec<String>,
}

#[derive(Default)]
pub(crate) struct Recovered {
    pub(crate) shards: Vec<FoundShard>,
    /// Each of them is in one of these two.
    pub(crate) stored: Vec<StoredShard>,
    pub(crate) unread: Vec<Unread>,
    /// Shards that have files, but no usable checkpoint.
    remains: Vec<(Pool, ShardId)>,
    /// With whether any record in it counts.
    segments: Vec<(Pool, SegmentId, bool)>,
    pub(crate) damage: Vec<Damage>,
}

impl Recovered {
    pub(crate) fn segments_of(&self, pool: Pool) -> Vec<SegmentId> {
        self.segments.iter().filter(|(of, ..)| *of == pool).map(|&(_, id, _)| id).collect()
    }

    /// Reads the shards that were left on disk, except those that `stays` picks.
    pub(crate) fn read_shards(&mut self, stays: impl Fn(Pool, &Unread) -> bool) -> Result<(), DiskError> {
        for unread in std::mem::take(&mut self.unread) {
            let shard = unread.checkpoint.shard;
            let at =
                self.shards.iter().position(|found| found.checkpoint.shard == shard).expect("it was found");
            if stays(self.shards[at].pool, &unread) {
                self.unread.push(unread);
                continue;
            }
            match unread.read() {
                Err(DiskError::Damaged(_)) => {
                    self.remains.push((self.shards.remove(at).pool, shard));
                    self.damage.push(Damage::Checkpoint(shard));
                }
                stored => self.stored.push(stored?),
            }
        }
        self.stored.sort_by_key(|stored| stored.shard);
        Ok(())
    }

    /// Removes the free segments beyond a first start's.
    fn remove_surplus(&mut self, directories: &Directories) -> Result<(), DiskError> {
        let mut counts = POOLS.map(|pool| self.segments_of(pool).len());
        let mut surplus = self.segments.extract_if(.., |&mut (pool, _, is_needed)| {
            let goes = !is_needed && counts[pool as usize] > FIRST_SEGMENTS[pool as usize] as usize;
            counts[pool as usize] -= usize::from(goes);
            goes
        });
        surplus.try_for_each(|(pool, id, _)| directories.of(pool).remove(&id.name()))
    }
}

/// For each shard, the records that continue its checkpoint, by serial.
type Later = Vec<BTreeMap<u64, Change>>;

/// Something that a crash alone cannot cause.
#[derive(Debug, PartialEq)]
pub(crate) enum Damage {
    Checkpoint(ShardId),
    Segment(Pool, SegmentId),
    Records { shard: ShardId, dropped: usize },
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Damage::Checkpoint(ShardId(shard)) => {
                write!(f, "a file of shard {shard} is damaged; this replica starts empty")
            }
            Damage::Segment(pool, id) => write!(f, "{}/{} has a damaged frame", name_of(*pool), id.name()),
            Damage::Records { shard: ShardId(shard), dropped } => {
                write!(f, "a write of shard {shard} is unreadable; the {dropped} after it are dropped")
            }
        }
    }
}

/// Changes nothing on disk.
#[cfg(any(test, feature = "tampering"))]
pub(crate) fn read(directories: &Directories) -> Result<Recovered, DiskError> {
    let mut found = read_checkpoints(directories)?;
    found.read_shards(|_, _| false)?;
    Ok(found)
}

/// Likewise, but leaves every shard unread.
pub(crate) fn read_checkpoints(directories: &Directories) -> Result<Recovered, DiskError> {
    let mut found = Recovered::default();
    for pool in POOLS {
        let names = directories.of(pool).list_if_there()?;
        for shard in names.iter().filter_map(|name| files::owner(name)).collect::<BTreeSet<_>>() {
            match files::read_checkpoint(directories.of(pool), shard)? {
                Some(checkpoint) => {
                    found.shards.push(FoundShard { pool, files: checkpoint.files(), checkpoint })
                }
                None => {
                    found.remains.push((pool, shard));
                    if names.contains(&files::checkpoint_name(shard)) {
                        found.damage.push(Damage::Checkpoint(shard));
                    }
                }
            }
        }
    }

    let (mut later, damage) = scan_segments(directories, &mut found)?;
    found.damage.extend(damage);
    replay(&mut found, &mut later)?;
    if later.iter().any(|changes| !changes.is_empty()) {
        // If the node is running, it may have filled the holes since their segments were read.
        for (changes, mut again) in later.iter_mut().zip(scan_segments(directories, &mut found)?.0) {
            again.split_off(changes.keys().next_back().unwrap_or(&0));
            changes.append(&mut again);
        }
        replay(&mut found, &mut later)?;
    }
    for (shard, changes) in found.shards.iter_mut().zip(later).filter(|(_, changes)| !changes.is_empty()) {
        shard.checkpoint.meta = mark_damaged(&shard.checkpoint.meta);
        found.damage.push(Damage::Records { shard: shard.checkpoint.shard, dropped: changes.len() });
    }
    for FoundShard { pool, checkpoint, .. } in &found.shards {
        found
            .unread
            .push(Unread { directory: directories.of(*pool).clone(), checkpoint: checkpoint.clone() });
    }
    Ok(found)
}

fn scan_segments(
    directories: &Directories,
    found: &mut Recovered,
) -> Result<(Later, Vec<Damage>), DiskError> {
    let (mut later, mut damage) = (vec![BTreeMap::new(); found.shards.len()], Vec::new());
    let was_needed = |&(pool, id, is_needed): &(Pool, SegmentId, bool)| is_needed.then_some((pool, id));
    let needed: Vec<_> = found.segments.drain(..).filter_map(|it| was_needed(&it)).collect();
    for pool in POOLS {
        for id in directories.of(pool).list_if_there()?.iter().filter_map(|name| SegmentId::parse(name)) {
            let (mut damaged, mut is_needed) = (false, needed.contains(&(pool, id)));
            frame::scan(
                &directories.of(pool).read(&id.name())?.unwrap_or_default(),
                |record, after_unreadable| {
                    let continues = |FoundShard { checkpoint, .. }: &FoundShard| {
                        checkpoint.lineage == record.lineage && checkpoint.serial < record.serial
                    };
                    if let Some(at) = found.shards.iter().position(continues) {
                        (damaged, is_needed) = (damaged || after_unreadable, true);
                        later[at].insert(record.serial, record.change);
                    }
                },
            );
            found.segments.push((pool, id, is_needed));
            damage.extend(damaged.then_some(Damage::Segment(pool, id)));
        }
    }
    Ok((later, damage))
}

/// Takes each shard's records up to its first hole.
fn replay(found: &mut Recovered, later: &mut Later) -> Result<(), DiskError> {
    for (FoundShard { checkpoint, .. }, changes) in found.shards.iter_mut().zip(later) {
        while let Some(change) = changes.remove(&(checkpoint.serial + 1)) {
            checkpoint.apply(change)?;
        }
    }
    Ok(())
}

/// Makes exactly what was read durable. No record in a segment is needed afterwards.
pub(crate) fn make_durable(directories: &Directories, found: &mut Recovered) -> Result<(), DiskError> {
    let reserve = &directories.of(Pool::Planning).reserve;
    reserve.set_owed(found.shards.iter().map(|shard| shard.checkpoint.size()).sum());
    // A killed process may have left a rename unsynced, and the files that it replaces are about to go.
    POOLS.into_iter().try_for_each(|pool| directories.of(pool).sync())?;
    // All that can go goes first, since the last run may have ended on a full disk.
    for &(pool, shard) in &found.remains {
        files::erase(directories.of(pool), shard)?;
        files::sweep(directories.of(pool), shard, &[])?;
    }
    for FoundShard { pool, checkpoint, files } in &found.shards {
        files::sweep(directories.of(*pool), checkpoint.shard, files)?;
    }
    found.remove_surplus(directories)?;
    for FoundShard { pool, checkpoint, .. } in &mut found.shards {
        checkpoint.start_lineage();
        Save::of(checkpoint, None).run(directories.of(*pool))?;
        files::sweep(directories.of(*pool), checkpoint.shard, &checkpoint.files())?;
    }
    found.segments.iter_mut().for_each(|(.., is_needed)| *is_needed = false);
    reserve.set_owed(0);
    found.remove_surplus(directories)?;
    reserve.replenish();
    Ok(())
}
