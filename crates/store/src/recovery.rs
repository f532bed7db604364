//! Reads the pools' directories back into shards.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use tidegate_base::{Pool, ShardId, StoredShard};
use tidegate_replication::mark_copy;

use crate::{
    DiskError,
    checkpoint::Checkpoint,
    continuity::Doubt,
    disk::Directories,
    files::{self, Save, Unread},
    frame::{self, Change, Reach},
    roster::{self, Listed, Roster},
    segments::{FIRST_SEGMENTS, SegmentId},
    store::{POOLS, name_of},
    token_files::ShardBits,
};

pub(crate) struct FoundShard {
    pub(crate) pool: Pool,
    /// With all its readable records applied.
    pub(crate) checkpoint: Checkpoint,
    /// Those that the checkpoint on disk names.
    files: Vec<String>,
}

impl FoundShard {
    /// As a first start leaves the register before it has made any segment.
    fn is_unused(&self) -> bool {
        self.checkpoint.shard == ShardId::REGISTER && self.checkpoint.meta.is_empty()
    }
}

#[derive(Default)]
pub(crate) struct Recovered {
    pub(crate) shards: Vec<FoundShard>,
    /// Each of them is in one of these two.
    pub(crate) stored: Vec<StoredShard>,
    pub(crate) unread: Vec<Unread>,
    /// Shards that have files, but no usable checkpoint.
    remains: Vec<(Pool, ShardId)>,
    pub(crate) segments: Vec<FoundSegment>,
    /// By pool.
    rosters: [Option<Listed>; 2],
    /// Some segment has been written to.
    pub(crate) has_records: bool,
    pub(crate) damage: Vec<Damage>,
}

pub(crate) struct FoundSegment {
    pub(crate) pool: Pool,
    pub(crate) id: SegmentId,
    pub(crate) bytes: usize,
    pub(crate) is_begun: bool,
    /// And begun, as its roster says.
    pub(crate) is_listed: bool,
    /// Some record in it counts.
    is_needed: bool,
}

impl Recovered {
    pub(crate) fn has_segments(&self, pool: Pool) -> bool {
        self.segments.iter().any(|segment| segment.pool == pool)
    }

    /// Segments that are not as their rosters say. Any shard's last writes may have been in one.
    fn losses(&self, scan: &Scan) -> Vec<Damage> {
        // Before format 4 there were neither rosters nor witnesses.
        let is_older = scan.has_records && !scan.has_witness;
        let mut losses = Vec::new();
        for (pool, roster) in POOLS.into_iter().zip(&self.rosters) {
            let is_sound = |id, least| {
                self.segments
                    .iter()
                    .any(|it| (it.pool, it.id) == (pool, id) && it.is_begun && it.bytes >= least)
            };
            match roster {
                Some(listed) => {
                    let lost = listed.iter().filter(|&(&id, &least)| !is_sound(id, least));
                    losses.extend(lost.map(|(id, _)| Damage::Lost(pool, id.name())));
                }
                None if is_older && self.has_segments(pool)
                    || self.shards.iter().all(FoundShard::is_unused) => {}
                None => losses.push(Damage::Lost(pool, roster::FILE.into())),
            }
        }
        losses
    }

    /// Gives a directory with no register one, which must be saved. `is_lost` if it has had one before.
    pub(crate) fn add_register(&mut self, is_lost: bool) {
        let mut checkpoint = Checkpoint::empty(ShardId::REGISTER);
        if is_lost {
            checkpoint.mark_damaged();
            self.damage.push(Damage::Lost(Pool::Planning, files::checkpoint_name(ShardId::REGISTER)));
            let (shard, meta) = (checkpoint.shard, checkpoint.meta.clone());
            self.stored.push(StoredShard { shard, meta, ..StoredShard::default() });
        }
        self.remains.retain(|&(_, shard)| shard != ShardId::REGISTER);
        self.shards.push(FoundShard { pool: Pool::Planning, checkpoint, files: Vec::new() });
    }

    /// Says in the meta of each shard that may lack entries that it is a copy, and in the register that it may lack
    /// shards. Call it before any is read. The `superseded` shards count as damaged too.
    pub(crate) fn mark_copy(&mut self, Doubt { superseded, whole, .. }: Doubt) {
        let to_save = self.shards.iter_mut().map(|found| &mut found.checkpoint);
        let all = to_save.chain(self.unread.iter_mut().map(|unread| &mut unread.checkpoint));
        for checkpoint in all {
            match checkpoint.shard {
                ShardId::REGISTER => checkpoint.mark_damaged(),
                shard if whole.may_have(shard) => continue,
                _ => checkpoint.meta = mark_copy(&checkpoint.meta),
            }
            if superseded.may_have(checkpoint.shard) {
                checkpoint.mark_damaged();
            }
        }
    }

    /// The shards that have an entry or a snapshot here.
    pub(crate) fn logged(&self) -> ShardBits {
        let checkpoints = self.shards.iter().map(|found| &found.checkpoint);
        checkpoints.filter(|it| it.shard != ShardId::REGISTER && it.has_log()).map(|it| it.shard).collect()
    }

    /// Whether some shard has this lineage, and ends before this serial.
    pub(crate) fn falls_short_of(&self, (lineage, serial): Reach) -> bool {
        self.shards.iter().any(|it| it.checkpoint.lineage == lineage && it.checkpoint.serial < serial)
    }

    pub(crate) fn register(&self) -> Option<&Checkpoint> {
        self.shards.iter().map(|found| &found.checkpoint).find(|it| it.shard == ShardId::REGISTER)
    }

    /// Whether any shard has files here. A draft of the register may be left of a first start that was killed.
    pub(crate) fn has_data(&self) -> bool {
        self.remains.iter().any(|&(_, shard)| shard != ShardId::REGISTER)
            || !self.shards.iter().all(FoundShard::is_unused)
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
        self.stored
            .retain(|it| it.shard != ShardId::REGISTER || !it.meta.is_empty() || !it.entries.is_empty());
        self.stored.sort_by_key(|stored| stored.shard);
        Ok(())
    }

    /// Removes the free segments beyond a first start's.
    fn remove_surplus(&mut self, directories: &Directories) -> Result<(), DiskError> {
        for (pool, roster) in POOLS.into_iter().zip(&mut self.rosters) {
            let count = self.segments.iter().filter(|it| it.pool == pool).count();
            let beyond = count.saturating_sub(FIRST_SEGMENTS[pool as usize] as usize);
            let free = self.segments.extract_if(.., |it| it.pool == pool && !it.is_needed);
            let surplus: Vec<_> = free.take(beyond).map(|it| it.id).collect();
            if let Some(listed) = roster.as_mut().filter(|_| !surplus.is_empty()) {
                listed.retain(|id, _| !surplus.contains(id));
                roster::write(directories.of(pool), listed)?;
            }
            surplus.iter().try_for_each(|id| directories.of(pool).remove(&id.name()))?;
        }
        Ok(())
    }
}

/// What the segments hold.
#[derive(Default)]
struct Scan {
    later: Later,
    /// For each shard, the highest serial that a frame calls durable.
    witnessed: Vec<u64>,
    has_records: bool,
    has_witness: bool,
    damage: Vec<Damage>,
}

/// For each shard, the records that continue its checkpoint, by serial.
type Later = Vec<BTreeMap<u64, Change>>;

/// Something that a crash alone cannot cause.
#[derive(Debug, PartialEq)]
pub(crate) enum Damage {
    Checkpoint(ShardId),
    Segment(Pool, SegmentId),
    /// A segment or a roster.
    Lost(Pool, String),
    /// With how many are known to be lost.
    Records {
        shard: ShardId,
        lost: u64,
    },
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Damage::Checkpoint(ShardId(shard)) => {
                write!(f, "a file of shard {shard} is damaged; this replica starts empty")
            }
            Damage::Segment(pool, id) => write!(f, "{}/{} has a damaged frame", name_of(*pool), id.name()),
            Damage::Lost(pool, name) => write!(f, "{}/{name} is missing or damaged", name_of(*pool)),
            Damage::Records { shard: ShardId(shard), lost: 0 } => {
                write!(f, "the last writes of shard {shard} may be lost; this replica is blank")
            }
            Damage::Records { shard: ShardId(shard), lost } => {
                write!(f, "the last {lost} writes of shard {shard} are lost; this replica is blank")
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

    for pool in POOLS {
        found.rosters[pool as usize] = Roster::read(directories.of(pool))?;
    }
    let mut scan = scan_segments(directories, &mut found)?;
    found.has_records = scan.has_records;
    let losses = found.losses(&scan);
    let may_all_be_short = !losses.is_empty() || !scan.damage.is_empty() && !scan.has_witness;
    let Scan { later, witnessed, damage, .. } = &mut scan;
    found.damage.extend(damage.drain(..).chain(losses));
    replay(&mut found, later)?;
    let ends: Vec<u64> = later
        .iter()
        .zip(witnessed)
        .map(|(changes, end)| *changes.keys().last().unwrap_or(&0).max(end))
        .collect();
    if found.shards.iter().zip(&ends).any(|(shard, &end)| shard.checkpoint.serial < end) {
        // If the node is running, it may have filled the holes since their segments were read.
        let again = scan_segments(directories, &mut found)?.later;
        for ((changes, mut again), end) in later.iter_mut().zip(again).zip(&ends) {
            again.split_off(&end.saturating_add(1));
            changes.append(&mut again);
        }
        replay(&mut found, later)?;
    }
    for (FoundShard { checkpoint, .. }, end) in found.shards.iter_mut().zip(ends) {
        if may_all_be_short || checkpoint.serial < end {
            checkpoint.mark_damaged();
            let lost = end.saturating_sub(checkpoint.serial);
            found.damage.push(Damage::Records { shard: checkpoint.shard, lost });
        }
    }
    for FoundShard { pool, checkpoint, .. } in &found.shards {
        found
            .unread
            .push(Unread { directory: directories.of(*pool).clone(), checkpoint: checkpoint.clone() });
    }
    Ok(found)
}

fn scan_segments(directories: &Directories, found: &mut Recovered) -> Result<Scan, DiskError> {
    let count = found.shards.len();
    let mut scan = Scan { later: vec![BTreeMap::new(); count], witnessed: vec![0; count], ..Scan::default() };
    let needed: Vec<_> =
        found.segments.drain(..).filter(|it| it.is_needed).map(|it| (it.pool, it.id)).collect();
    let continued = |lineage, serial| {
        found.shards.iter().position(|it| it.checkpoint.lineage == lineage && it.checkpoint.serial < serial)
    };
    for pool in POOLS {
        for id in directories.of(pool).list_if_there()?.iter().filter_map(|name| SegmentId::parse(name)) {
            let (mut damaged, mut is_needed) = (false, needed.contains(&(pool, id)));
            let bytes = directories.of(pool).read(&id.name())?.unwrap_or_default();
            frame::scan(&bytes, |record, after_unreadable| {
                scan.has_records = true;
                if let Some(durable) = record.testimony() {
                    scan.has_witness = true;
                    for (at, serial) in
                        durable.into_iter().filter_map(|it| Some((continued(it.0, it.1)?, it.1)))
                    {
                        (scan.witnessed[at], is_needed) = (scan.witnessed[at].max(serial), true);
                    }
                } else if let Some(at) = continued(record.lineage, record.serial) {
                    (damaged, is_needed) = (damaged || after_unreadable, true);
                    scan.later[at].insert(record.serial, record.change);
                }
            });
            let (bytes, is_begun) = (bytes.len(), frame::begins(&bytes));
            let is_listed =
                is_begun && found.rosters[pool as usize].as_ref().is_some_and(|it| it.contains_key(&id));
            found.segments.push(FoundSegment { pool, id, bytes, is_begun, is_listed, is_needed });
            scan.damage.extend(damaged.then_some(Damage::Segment(pool, id)));
        }
    }
    Ok(scan)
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
    for pool in POOLS {
        let shards = found.shards.iter().filter(|shard| shard.pool == pool).count();
        directories.of(pool).spares.provide_for(shards, 0);
    }
    // A killed process may have left a rename unsynced, and the files that it replaces are about to go.
    POOLS.into_iter().try_for_each(|pool| directories.of(pool).sync())?;
    // All that can go goes first, since the last run may have ended on a full disk.
    POOLS.into_iter().try_for_each(|pool| directories.of(pool).shed_spares())?;
    for &(pool, shard) in &found.remains {
        files::erase(directories.of(pool), shard)?;
        files::sweep(directories.of(pool), shard, &[])?;
    }
    for FoundShard { pool, checkpoint, files } in &found.shards {
        files::sweep(directories.of(*pool), checkpoint.shard, files)?;
    }
    // A damaged segment must not go before the shards are marked.
    if found.damage.is_empty() {
        found.remove_surplus(directories)?;
    }
    for FoundShard { pool, checkpoint, .. } in &mut found.shards {
        checkpoint.start_lineage();
        let directory = directories.of(*pool);
        Save::of(checkpoint, None, directory.spares.stretch_bytes()).run(directory)?;
        files::sweep(directory, checkpoint.shard, &checkpoint.files())?;
    }
    found.segments.iter_mut().for_each(|segment| segment.is_needed = false);
    reserve.set_owed(0);
    found.remove_surplus(directories)?;
    reserve.replenish();
    POOLS.into_iter().for_each(|pool| directories.of(pool).replenish_spares());
    Ok(())
}
