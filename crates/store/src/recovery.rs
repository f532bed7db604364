//! Reads the pools' directories back into shards.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use tidegate_proto::{Blob, Pool, ShardId, StoredShard, replication::mark_damaged};

use crate::{
    DiskError,
    checkpoint::{self, Checkpoint},
    disk::Directories,
    frame::{self, Change},
    segments::SegmentId,
    store::{POOLS, name_of},
};

pub(crate) struct FoundShard {
    pub(crate) pool: Pool,
    /// With all its readable records applied.
    pub(crate) checkpoint: Checkpoint,
    pub(crate) snapshot: Option<Blob>,
}

#[derive(Default)]
pub(crate) struct Recovered {
    pub(crate) shards: Vec<FoundShard>,
    /// Shards that have files, but no usable checkpoint.
    remains: Vec<(Pool, ShardId)>,
    segments: Vec<(Pool, SegmentId)>,
    pub(crate) damage: Vec<Damage>,
}

impl Recovered {
    pub(crate) fn segments_of(&self, pool: Pool) -> Vec<SegmentId> {
        self.segments.iter().filter(|(of, _)| *of == pool).map(|&(_, id)| id).collect()
    }

    pub(crate) fn stored(&self) -> Vec<StoredShard> {
        let mut stored: Vec<_> =
            self.shards.iter().map(|it| it.checkpoint.stored(it.snapshot.clone())).collect();
        stored.sort_by_key(|stored| stored.shard);
        stored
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
                write!(f, "the checkpoint or snapshot of shard {shard} is damaged; this replica starts empty")
            }
            Damage::Segment(pool, id) => write!(f, "{}/{} has a damaged frame", name_of(*pool), id.name()),
            Damage::Records { shard: ShardId(shard), dropped } => {
                write!(f, "a write of shard {shard} is unreadable; the {dropped} after it are dropped")
            }
        }
    }
}

/// Changes nothing on disk.
pub(crate) fn read(directories: &Directories) -> Result<Recovered, DiskError> {
    let mut found = Recovered::default();
    for pool in POOLS {
        let names = directories.of(pool).list_if_there()?;
        for shard in names.iter().filter_map(|name| checkpoint::owner(name)).collect::<BTreeSet<_>>() {
            match Checkpoint::load(directories.of(pool), shard)? {
                Some((checkpoint, snapshot)) => found.shards.push(FoundShard { pool, checkpoint, snapshot }),
                None => {
                    found.remains.push((pool, shard));
                    if names.contains(&checkpoint::checkpoint_name(shard)) {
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
    Ok(found)
}

fn scan_segments(
    directories: &Directories,
    found: &mut Recovered,
) -> Result<(Later, Vec<Damage>), DiskError> {
    let (mut later, mut damage) = (vec![BTreeMap::new(); found.shards.len()], Vec::new());
    found.segments.clear();
    for pool in POOLS {
        for id in directories.of(pool).list_if_there()?.iter().filter_map(|name| SegmentId::parse(name)) {
            let mut damaged = false;
            frame::scan(
                &directories.of(pool).read(&id.name())?.unwrap_or_default(),
                |record, after_unreadable| {
                    let continues = |FoundShard { checkpoint, .. }: &FoundShard| {
                        checkpoint.lineage == record.lineage && checkpoint.serial < record.serial
                    };
                    if let Some(at) = found.shards.iter().position(continues) {
                        damaged |= after_unreadable;
                        later[at].insert(record.serial, record.change);
                    }
                },
            );
            found.segments.push((pool, id));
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
    // A killed process may have left a rename unsynced, and the files that it replaces are about to go.
    POOLS.into_iter().try_for_each(|pool| directories.of(pool).sync())?;
    for FoundShard { pool, checkpoint, .. } in &mut found.shards {
        checkpoint.start_lineage();
        checkpoint.save(directories.of(*pool), None)?;
    }
    for &(pool, shard) in &found.remains {
        checkpoint::erase(directories.of(pool), shard)?;
    }
    Ok(())
}
