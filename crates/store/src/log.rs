//! One pool's log: orders the requests of its shards, batches them, and says what is durable.
//!
//! It has no threads of its own, so tests can crash it at any step.

use std::collections::{BTreeMap, VecDeque};

use tidegate_proto::{Blob, Lane, ShardId, Snapshot, Write};

use crate::{
    DiskError,
    checkpoint::Checkpoint,
    chore::{Chore, Done},
    disk::{AlignedBuffer, Directory},
    frame::{self, Change, Record},
    recovery::Recovered,
    segments::{Segments, Serials},
};

/// A frame with a safety write takes other shards' records only up to this size.
const SAFETY_FRAME_BYTES: usize = 256 << 10;
/// A shard's records are carried forward into a checkpoint once they are this many segments old...
const CARRY_AGE: u64 = 6;
/// ...and keep this many times their size from reuse. That bounds both the waste and the rewriting.
const CARRY_GAIN: usize = 4;

pub(crate) enum Request {
    Write { number: u64, lane: Lane, write: Write },
    Compact(Snapshot),
    Forget,
}

impl Request {
    /// The log bytes that it queues. Snapshots are not counted: the node bounds their number.
    pub(crate) fn size(&self) -> usize {
        match self {
            Request::Write { write: Write::Entry(entry), .. } => entry.bytes.len() + frame::RECORD_OVERHEAD,
            Request::Write { write: Write::Meta(meta), .. } => meta.len() + frame::RECORD_OVERHEAD,
            _ => 0,
        }
    }

    fn is_safety(&self) -> bool {
        matches!(self, Request::Write { lane: Lane::Safety, .. })
    }
}

/// Writes that have become durable.
#[derive(Default)]
pub(crate) struct Synced {
    /// The most urgent among them.
    pub(crate) lane: Option<Lane>,
    pub(crate) numbers: Vec<(ShardId, u64)>,
    /// The sum of their [`Request::size`].
    pub(crate) bytes: usize,
}

impl Synced {
    fn add(&mut self, shard: ShardId, number: u64, lane: Lane) {
        self.lane = Some(self.lane.map_or(lane, |other| other.min(lane)));
        self.numbers.retain(|(other, _)| *other != shard);
        self.numbers.insert(self.numbers.partition_point(|(other, _)| *other < shard), (shard, number));
    }
}

#[derive(Default)]
struct Shard {
    /// With the order of their arrival among all shards.
    queue: VecDeque<(u64, Request)>,
    safety_queued: usize,
    /// After every request taken from the queue. `None` if the shard is not, or not to be, on disk.
    state: Option<Checkpoint>,
    /// The bytes of the snapshot that `state` names, until a chore takes them.
    unsaved_snapshot: Option<Blob>,
    save_wanted: bool,
    saving: bool,
    /// Records could not be replayed on the checkpoint that is on disk, so the queue waits for the next.
    held: bool,
    /// The number and lane of the `Install` for which it is held.
    installing: Option<(u64, Lane)>,
}

#[derive(Default)]
struct Batch {
    records: Vec<Record>,
    serials: Serials,
    synced: Synced,
}

impl Shard {
    fn is_ready(&self) -> bool {
        !self.held && !self.queue.is_empty()
    }

    /// Takes requests while the batch stays within `limit` bytes. The first record always fits.
    fn fill(&mut self, id: ShardId, batch: &mut Batch, limit: usize) -> Result<(), DiskError> {
        while let Some((_, next)) = self.queue.front().filter(|_| !self.held) {
            let size = next.size();
            if !batch.records.is_empty() && batch.synced.bytes + size > limit {
                break;
            }
            if self.state.is_none() && matches!(next, Request::Write { .. }) {
                self.state = Some(Checkpoint::empty(id));
                self.hold_until_saved();
                break;
            }
            let (_, request) = self.queue.pop_front().expect("just seen");
            self.safety_queued -= usize::from(request.is_safety());
            batch.synced.bytes += size;
            self.take(id, request, batch)?;
        }
        Ok(())
    }

    fn take(&mut self, id: ShardId, request: Request, batch: &mut Batch) -> Result<(), DiskError> {
        let (change, number, lane) = match request {
            Request::Write { write: Write::Entry(entry), number, lane } => {
                (Change::Entry(entry), number, lane)
            }
            Request::Write { write: Write::Meta(meta), number, lane } => (Change::Meta(meta), number, lane),
            Request::Write { write: Write::Install(snapshot), number, lane } => {
                self.installing = Some((number, lane));
                self.install(snapshot);
                return Ok(());
            }
            Request::Compact(snapshot) => {
                self.compact(snapshot);
                return Ok(());
            }
            Request::Forget => {
                (self.state, self.unsaved_snapshot) = (None, None);
                self.hold_until_saved();
                return Ok(());
            }
        };
        let record = self.state().apply(change)?;
        batch.serials.insert(id, record.serial);
        batch.records.push(record);
        batch.synced.add(id, number, lane);
        Ok(())
    }

    fn compact(&mut self, snapshot: Snapshot) {
        if self.state.as_ref().is_none_or(|state| snapshot.position.index <= state.snapshot_index()) {
            return;
        }
        if self.state().compact(snapshot.position) {
            self.unsaved_snapshot = Some(snapshot.bytes);
            self.save_wanted = true;
        } else {
            self.install(snapshot);
        }
    }

    fn install(&mut self, snapshot: Snapshot) {
        self.state().install(snapshot.position);
        self.unsaved_snapshot = Some(snapshot.bytes);
        self.hold_until_saved();
    }

    fn state(&mut self) -> &mut Checkpoint {
        self.state.as_mut().expect("a shard is created before it takes a request")
    }

    fn hold_until_saved(&mut self) {
        (self.held, self.save_wanted) = (true, true);
    }
}

pub(crate) struct Log {
    shards: BTreeMap<ShardId, Shard>,
    segments: Segments,
    buffer: AlignedBuffer,
    arrivals: u64,
    /// A segment has been started since shards were last considered for carrying forward.
    carry_due: bool,
}

impl Log {
    pub(crate) fn open(
        directory: Directory,
        segment_bytes: usize,
        found: &Recovered,
    ) -> Result<Self, DiskError> {
        let shard =
            |state: &Checkpoint| (state.shard, Shard { state: Some(state.clone()), ..Shard::default() });
        Ok(Self {
            shards: found.shards.iter().map(|(state, _)| shard(state)).collect(),
            segments: Segments::open(directory, segment_bytes, found.segments.clone())?,
            buffer: AlignedBuffer::default(),
            arrivals: 0,
            carry_due: false,
        })
    }

    pub(crate) fn handle_request(&mut self, id: ShardId, request: Request) {
        let shard = self.shards.entry(id).or_default();
        self.arrivals += 1;
        shard.safety_queued += usize::from(request.is_safety());
        shard.queue.push_back((self.arrivals, request));
    }

    pub(crate) fn handle_done(&mut self, done: Done) -> Synced {
        let mut synced = Synced::default();
        match done {
            Done::SegmentPrepared(id) => self.segments.handle_prepared(id),
            Done::SegmentRemoved => {}
            Done::Covered { shard: id, serial } => {
                self.segments.release(id, serial);
                let shard = self.shards.get_mut(&id).expect("shards are never removed");
                shard.saving = false;
                if !shard.save_wanted {
                    shard.held = false;
                    if let Some((number, lane)) = shard.installing.take() {
                        synced.add(id, number, lane);
                    }
                }
            }
        }
        synced
    }

    /// Whether [`Self::commit`] has something to do.
    pub(crate) fn is_ready(&self) -> bool {
        self.shards.values().any(Shard::is_ready)
    }

    /// Whether every request so far is on disk.
    pub(crate) fn is_settled(&self) -> bool {
        self.shards.values().all(|shard| shard.queue.is_empty() && !shard.save_wanted && !shard.saving)
    }

    /// Writes and syncs one frame: shards with a safety write first, then those that have waited longest.
    pub(crate) fn commit(&mut self) -> Result<Synced, DiskError> {
        let mut ready: Vec<_> = self.shards.iter_mut().filter(|(_, shard)| shard.is_ready()).collect();
        ready.sort_by_key(|(_, shard)| (shard.safety_queued == 0, shard.queue[0].0));
        let full = self.segments.segment_bytes() - frame::HEADER_BYTES;
        let any_safety = ready.first().is_some_and(|(_, shard)| shard.safety_queued > 0);
        let mut batch = Batch::default();
        for (&id, shard) in ready {
            let yields = any_safety && shard.safety_queued == 0;
            shard.fill(id, &mut batch, if yields { full.min(SAFETY_FRAME_BYTES) } else { full })?;
        }
        if !batch.records.is_empty() {
            let frame = frame::encode(&batch.records, &mut self.buffer);
            self.carry_due |= self.segments.append(frame, batch.serials)?;
        }
        Ok(batch.synced)
    }

    /// A shard has one chore at a time. Chores may otherwise run in any order, or at once.
    pub(crate) fn poll_chore(&mut self) -> Option<Chore> {
        if std::mem::take(&mut self.carry_due) {
            self.carry_forward();
        }
        let Some((&id, shard)) = self.shards.iter_mut().find(|(_, shard)| shard.save_wanted && !shard.saving)
        else {
            return self.segments.poll_chore();
        };
        (shard.save_wanted, shard.saving) = (false, true);
        Some(match &shard.state {
            Some(state) => Chore::Save { checkpoint: state.clone(), snapshot: shard.unsaved_snapshot.take() },
            None => Chore::Erase(id),
        })
    }

    fn carry_forward(&mut self) {
        for (&id, shard) in self.shards.iter_mut().filter(|(_, shard)| !shard.saving) {
            if let Some((state, (pinned, age))) = shard.state.as_ref().zip(self.segments.pinned_by(id)) {
                shard.save_wanted |= age >= CARRY_AGE && pinned >= CARRY_GAIN * state.size();
            }
        }
    }
}
