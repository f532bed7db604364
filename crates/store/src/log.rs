//! A node's log: says which shards' requests share a frame, and what is durable.
//!
//! Each pool has its own segments, so two frames can be on their way at once. A disk runs out of syncs long before
//! it runs out of bytes, so both pools' ordinary writes share the planning pool's frames. That leaves the equipment
//! pool's free for a stop. Only while much is waiting does each pool keep to its own.
//!
//! It has no threads of its own, so tests can crash it at any step.

use std::collections::BTreeMap;

use tidegate_base::{Lane, Pool, ShardId, cache::read_through};

use crate::{
    DiskError,
    chore::{Chore, Done},
    credit::Debt,
    disk::Directories,
    frame::{self, Reach, Record},
    queue::{Batch, Queue, Request, Synced},
    recovery::Recovered,
    segments::{Pen, Segments},
    speed::PIECE_BYTES_MAX,
    store::POOLS,
};

/// Equipment never shares a frame with more than this.
pub(crate) const SHARED_BYTES_MAX: usize = 256 << 10;
/// A stop's frame takes others' writes only up to this share of an ordinary frame.
const STOP_SHARE: usize = 4;
/// By pool. A shard's records are carried forward into a checkpoint once they are this many segments old. That
/// bounds the segments, the entries in memory, and what a start has to write.
const CARRY_AGE: [u64; 2] = [6, 12];

/// A frame that is being written. Its pool's segments take no other until [`Log::finish`].
pub(crate) struct Frame {
    pool: Pool,
    batch: Batch,
    pen: Pen,
}

/// A frame that is on disk.
pub(crate) struct Written(Frame);

impl Frame {
    pub(crate) fn bytes(&self) -> usize {
        self.batch.synced.bytes
    }

    /// If it has a safety write: the last record of its first shard. Shards with a stop come first.
    pub(crate) fn stop(&self) -> Option<Reach> {
        let first = self.batch.records.first().filter(|_| self.batch.synced.lane == Some(Lane::Safety))?;
        self.batch.records.iter().rfind(|it| it.lineage == first.lineage).map(|it| (it.lineage, it.serial))
    }

    /// Waits for the disk, and needs nothing of the log.
    pub(crate) fn write(mut self) -> Result<Written, DiskError> {
        self.pen.write(&self.batch.records)?;
        Ok(Written(self))
    }
}

pub(crate) struct Log {
    /// In the order of their ids. Each frame looks at all of them several times, which a tree would make slow.
    shards: Vec<Queue>,
    /// By pool.
    segments: [Segments; 2],
    arrivals: u64,
    /// Of the requests that are not durable yet.
    waiting_bytes: usize,
    frame_bytes: usize,
    stretch_bytes: usize,
    /// By pool: the bytes that frames have taken from its shards, and on a tight disk the most that they may.
    taken: [usize; 2],
    limits: Option<[usize; 2]>,
}

impl Log {
    pub(crate) fn open(
        directories: &Directories,
        segment_bytes: usize,
        found: &Recovered,
    ) -> Result<Self, DiskError> {
        let queues = found.shards.iter().map(|shard| {
            let id = shard.checkpoint.shard;
            (id, Queue::new(id, shard.pool, Some(shard.checkpoint.clone())))
        });
        let [equipment, planning] = POOLS
            .map(|pool| Segments::open(pool, directories.of(pool).clone(), segment_bytes, &found.segments));
        Ok(Self {
            shards: BTreeMap::from_iter(queues).into_values().collect(),
            segments: [equipment?, planning?],
            arrivals: 0,
            waiting_bytes: 0,
            frame_bytes: PIECE_BYTES_MAX,
            stretch_bytes: directories.of(Pool::Planning).spares.stretch_bytes(),
            taken: [0; 2],
            limits: None,
        })
    }

    /// A frame looks at every shard, and a node that has slept finds them all cold.
    pub(crate) fn prefetch(&mut self) {
        read_through(self);
        read_through(&mut self.shards[..]);
        self.shards.iter().for_each(Queue::prefetch);
    }

    /// Bounds the frames that a stop may have to wait for. One record always fits.
    pub(crate) fn limit_frames(&mut self, bytes: usize) {
        self.frame_bytes = bytes;
    }

    /// From [`crate::credit::provide`]. With limits it also makes no segment, and has checkpoints free the old ones.
    /// True if that is news.
    pub(crate) fn set_limits(&mut self, limits: Option<[usize; 2]>) -> bool {
        let is_news = std::mem::replace(&mut self.limits, limits) != limits;
        self.share_credit();
        self.segments.each_mut().map(|segments| segments.set_tight(limits.is_some())).contains(&true)
            || is_news
    }

    fn credit(&self) -> [usize; 2] {
        [0, 1].map(|at| self.limits.map_or(usize::MAX, |limits| limits[at].saturating_sub(self.taken[at])))
    }

    fn share_credit(&mut self) {
        let credit = self.credit();
        self.shards.iter_mut().for_each(|queue| queue.lacks_credit = credit[queue.pool as usize] == 0);
    }

    pub(crate) fn is_tight(&self) -> bool {
        self.limits.is_some()
    }

    /// All that frames have taken in this run.
    pub(crate) fn taken_bytes(&self) -> usize {
        self.taken.iter().sum()
    }

    /// Call it before [`Self::poll_chore`].
    pub(crate) fn overtake(&mut self) -> Result<(), DiskError> {
        self.shards.iter_mut().try_for_each(Queue::overtake)
    }

    /// Whether a stop waits for its frame to begin.
    pub(crate) fn has_stop(&self) -> bool {
        self.shards.iter().any(Queue::has_stop)
    }

    /// A shard must always name the same pool.
    pub(crate) fn handle_request(&mut self, id: ShardId, pool: Pool, request: Request) {
        self.arrivals += 1;
        self.waiting_bytes += request.size();
        let lacks_credit = self.credit()[pool as usize] == 0;
        let queue = match self.place_of(id) {
            Ok(at) => &mut self.shards[at],
            Err(at) => self.shards.insert_mut(at, Queue::new(id, pool, None)),
        };
        queue.lacks_credit = lacks_credit;
        queue.push(self.arrivals, request);
    }

    pub(crate) fn handle_done(&mut self, pool: Pool, done: Done) -> Result<Synced, DiskError> {
        match done {
            Done::SegmentPrepared(id) => self.segments[pool as usize].handle_prepared(id),
            Done::SegmentRemoved => {}
            Done::Stashed(shard, stashed) => return Ok(self.queue(shard).handle_stashed(stashed)),
            Done::SnapshotWritten { shard, file, shelf } => {
                return self.queue(shard).handle_snapshot(file, shelf);
            }
            Done::Covered { shard, serial, snapshot } => {
                self.segments.iter_mut().for_each(|segments| segments.release(shard, serial));
                let synced = self.queue(shard).handle_saved(snapshot);
                self.waiting_bytes -= synced.bytes;
                return Ok(synced);
            }
        }
        Ok(Synced::default())
    }

    /// Whether [`Self::begin`] has something to do for this pool.
    pub(crate) fn is_ready(&self, pool: Pool) -> bool {
        let goes_there = self.rule_for(pool);
        self.segments[pool as usize].is_idle() && self.shards.iter().any(goes_there)
    }

    /// Whether every request so far is on disk.
    #[cfg(test)]
    pub(crate) fn is_settled(&self) -> bool {
        self.shards.iter().all(Queue::is_settled)
    }

    /// Likewise, but for those that wait for room.
    pub(crate) fn is_at_rest(&self) -> bool {
        self.shards.iter().all(Queue::is_at_rest)
    }

    /// Of the segments that no checkpoint has freed yet. Their entries are in memory too.
    pub(crate) fn unsaved_bytes(&self) -> usize {
        self.segments.iter().map(Segments::needed_bytes).sum()
    }

    /// The space that it needs for what it has taken: once in a segment, and once in a checkpoint or stretch. A start
    /// needs no more.
    pub(crate) fn owed_bytes(&self) -> usize {
        2 * self.waiting_bytes + self.shards.iter().map(Queue::unfiled_bytes).sum::<usize>()
    }

    /// By pool.
    pub(crate) fn debts(&self) -> [Debt; 2] {
        POOLS.map(|pool| {
            let own = self.shards.iter().filter(|queue| queue.pool == pool);
            let shards = own.filter_map(|it| Some((it.id, it.files()?.to_vec(), it.unfiled_bytes())));
            Debt { shards: shards.collect(), taken: self.taken[pool as usize] }
        })
    }

    /// Which shards this pool's next frame would take from.
    fn rule_for(&self, pool: Pool) -> impl Fn(&Queue) -> bool + use<> {
        let is_shared = self.waiting_bytes <= SHARED_BYTES_MAX;
        let has_stop = self.has_stop();
        let shared = if has_stop { Pool::Equipment } else { Pool::Planning };
        // The others do not wait for a stop that is itself waiting, or a stream of stops could starve them.
        let is_stop_waiting = has_stop && !self.segments[Pool::Equipment as usize].is_idle();
        move |queue| {
            let goes_to = match is_shared {
                _ if queue.has_stop() => Pool::Equipment,
                true if is_stop_waiting => Pool::Planning,
                true => shared,
                false => queue.pool,
            };
            goes_to == pool && queue.ready_since().is_some()
        }
    }

    /// The next frame for this pool's segments: shards with a stop first, then those that have waited longest.
    pub(crate) fn begin(&mut self, pool: Pool) -> Result<Option<Frame>, DiskError> {
        let mut credit = self.credit();
        let (goes_there, segments) = (self.rule_for(pool), &mut self.segments[pool as usize]);
        if !segments.is_idle() {
            return Ok(None);
        }
        let witness = Record::witness(&self.shards.iter().filter_map(|it| it.reach).collect::<Vec<_>>());
        let mut ready: Vec<_> = self.shards.iter_mut().filter(|queue| goes_there(queue)).collect();
        ready.sort_by_key(|queue| (!queue.has_stop(), queue.ready_since()));
        let full = segments.frame_room().saturating_sub(frame::HEADER_BYTES + witness.size());
        let (any_stop, mut batch) = (ready.first().is_some_and(|queue| queue.has_stop()), Batch::default());
        for queue in ready {
            let limit = match any_stop {
                true if queue.has_stop() => full,
                true => self.frame_bytes / STOP_SHARE,
                false => self.frame_bytes,
            };
            let (before, own) = (batch.synced.bytes, queue.pool as usize);
            queue.fill(&mut batch, limit.min(full), credit[own])?;
            self.taken[own] += batch.synced.bytes - before;
            credit[own] = credit[own].saturating_sub(batch.synced.bytes - before);
        }
        self.share_credit();
        let segments = &mut self.segments[pool as usize];
        if batch.records.is_empty() {
            return Ok(None);
        }
        batch.records.push(witness);
        let pen = segments.lend_pen(frame::room_for(&batch.records), &batch.serials);
        if pen.starts_segment() {
            for queue in &mut self.shards {
                if segments.age_of(queue.id) >= CARRY_AGE[pool as usize] {
                    queue.carry_forward();
                }
            }
        }
        Ok(Some(Frame { pool, batch, pen }))
    }

    pub(crate) fn finish(&mut self, Written(Frame { pool, batch, pen }): Written) -> Synced {
        self.segments[pool as usize].return_pen(pen);
        let Batch { serials, mut synced, .. } = batch;
        self.waiting_bytes -= synced.bytes;
        let serial_of = |shard| serials.iter().find(|(other, _)| *other == shard).expect("it has a record").1;
        synced.numbers.retain(|&(shard, _)| self.queue(shard).handle_synced(serial_of(shard)));
        synced
    }

    /// With the pool in whose directory it works. Chores may run in any order, or at once.
    pub(crate) fn poll_chore(&mut self) -> Option<(Pool, Chore)> {
        for segments in self.segments.iter().filter(|segments| segments.is_starved()) {
            let pinning = self.shards.iter_mut().filter(|queue| segments.age_of(queue.id) > 0);
            pinning.for_each(Queue::carry_forward);
        }
        let of_shard = self.shards.iter_mut().find_map(|queue| {
            Some((queue.pool, queue.poll_chore(self.stretch_bytes, self.limits.is_some())?))
        });
        of_shard.or_else(|| {
            POOLS.into_iter().find_map(|pool| Some((pool, self.segments[pool as usize].poll_chore()?)))
        })
    }

    fn place_of(&self, shard: ShardId) -> Result<usize, usize> {
        self.shards.binary_search_by_key(&shard, |queue| queue.id)
    }

    fn queue(&mut self, shard: ShardId) -> &mut Queue {
        let at = self.place_of(shard).expect("shards are never removed");
        &mut self.shards[at]
    }
}
