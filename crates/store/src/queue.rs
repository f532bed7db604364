//! One shard's requests, on their way from its queue into records and checkpoints.

use std::collections::{HashSet, VecDeque};

use tidegate_base::{
    Lane, Pool, Position, Rope, ShardId, Snapshot, Write,
    cache::{fetch_back, fetch_end},
};

use crate::{
    DiskError,
    checkpoint::{Checkpoint, SnapshotFile},
    chore::Chore,
    files::{self, Save},
    frame::{self, Change, Reach, Record},
    stash::Stashed,
    volumes::Shelf,
};

pub(crate) enum Request {
    Write { number: u64, lane: Lane, write: Write },
    Compact(Snapshot),
    Stash { offset: usize, bytes: Vec<u8> },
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

    fn entry(&self) -> Option<Position> {
        match self {
            Request::Write { write: Write::Entry(entry), .. } => Some(entry.position),
            _ => None,
        }
    }

    fn is_record(&self) -> bool {
        matches!(self, Request::Write { write: Write::Entry(_) | Write::Meta(_), .. })
    }

    pub(crate) fn is_stop(&self, pool: Pool) -> bool {
        pool == Pool::Equipment && matches!(self, Request::Write { lane: Lane::Safety, .. })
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
    /// A snapshot at this index is now the shard's own, or had no room.
    pub(crate) compacted: Option<(ShardId, u64, bool)>,
    /// One of this shard's requests to stash is done.
    pub(crate) stashed: Option<ShardId>,
}

impl Synced {
    fn add(&mut self, shard: ShardId, number: u64, lane: Lane) {
        self.lane = Some(self.lane.map_or(lane, |other| other.min(lane)));
        self.numbers.retain(|(other, _)| *other != shard);
        self.numbers.insert(self.numbers.partition_point(|(other, _)| *other < shard), (shard, number));
    }
}

/// What one frame will hold, and what that makes durable.
#[derive(Default)]
pub(crate) struct Batch {
    pub(crate) records: Vec<Record>,
    /// The last of each shard.
    pub(crate) serials: Vec<(ShardId, u64)>,
    pub(crate) synced: Synced,
}

pub(crate) struct Queue {
    pub(crate) id: ShardId,
    pub(crate) pool: Pool,
    /// With the order of their arrival among all shards.
    requests: VecDeque<(u64, Request)>,
    stops: usize,
    /// After every request taken from the queue. `None` if the shard is not, or not to be, on disk.
    state: Option<Checkpoint>,
    /// Its records that are being written and are not durable yet, and the number of frames that hold any of its own.
    unsynced: Vec<Record>,
    frames: usize,
    /// Its last record that is durable.
    pub(crate) reach: Option<Reach>,
    /// The bytes of the snapshot that `state` names, until a chore takes them.
    unsaved_snapshot: Option<Rope>,
    /// One that shortens the log, until a chore takes it, and whether a chore has an earlier one.
    compaction: Option<Snapshot>,
    compacting: bool,
    /// Offsets and bytes. They share a file with an install, so no save runs beside one.
    to_stash: VecDeque<(usize, Vec<u8>)>,
    /// `None` while a chore is adding to it.
    stashed: Option<Stashed>,
    /// The one that the checkpoint on disk names.
    saved_snapshot: Option<SnapshotFile>,
    /// Beside the checkpoint, all that chores have written or are saving, and none has been told to remove.
    files: Vec<String>,
    /// No less than the bytes of entries that the next save will write, and those that the running one takes off.
    unfiled: [usize; 2],
    save_wanted: bool,
    saving: bool,
    /// Records could not be replayed on the checkpoint that is on disk, so the queue waits for the next.
    held: bool,
    /// The number and lane of the last write for which it is held.
    installing: Option<(u64, Lane)>,
    /// The size of the writes that it is held for in place of their records.
    skipped_bytes: usize,
    /// Its pool has no [credit](crate::credit), so entries wait.
    pub(crate) lacks_credit: bool,
}

impl Queue {
    pub(crate) fn new(id: ShardId, pool: Pool, state: Option<Checkpoint>) -> Self {
        Self {
            id,
            pool,
            requests: VecDeque::new(),
            stops: 0,
            unfiled: [state.as_ref().map_or(0, Checkpoint::size), 0],
            saved_snapshot: state.as_ref().and_then(|state| state.snapshot),
            files: state.iter().flat_map(Checkpoint::files).collect(),
            state,
            compaction: None,
            compacting: false,
            to_stash: VecDeque::new(),
            stashed: Some(Stashed::default()),
            unsynced: Vec::new(),
            frames: 0,
            reach: None,
            unsaved_snapshot: None,
            save_wanted: false,
            saving: false,
            held: false,
            installing: None,
            skipped_bytes: 0,
            lacks_credit: false,
        }
    }

    /// Fetches the places of its next record.
    pub(crate) fn prefetch(&self) {
        fetch_back(&self.requests);
        fetch_end(&self.unsynced);
        self.state.iter().for_each(|state| fetch_end(&state.entries));
    }

    pub(crate) fn push(&mut self, arrival: u64, request: Request) {
        if let Request::Stash { offset, bytes } = request {
            return self.to_stash.push_back((offset, bytes));
        }
        self.stops += usize::from(request.is_stop(self.pool));
        self.requests.push_back((arrival, request));
    }

    pub(crate) fn unfiled_bytes(&self) -> usize {
        self.unfiled.iter().sum()
    }

    /// Beside its checkpoint. `None` if it has none.
    pub(crate) fn files(&self) -> Option<&[String]> {
        self.state.as_ref().map(|_| &self.files[..])
    }

    /// A meta takes no further room, and a node must write one before it does anything.
    fn waits_for_credit(&self) -> bool {
        self.lacks_credit && self.requests.front().is_some_and(|(_, next)| next.entry().is_some())
    }

    fn waits(&self) -> bool {
        self.held || self.waits_for_credit()
    }

    pub(crate) fn has_stop(&self) -> bool {
        self.stops > 0 && !self.waits()
    }

    /// When its next request came, if that may go into a frame now. Only a stop goes beside an unfinished one.
    pub(crate) fn ready_since(&self) -> Option<u64> {
        let (arrival, _) = self.requests.front()?;
        (self.has_stop() || !self.waits() && self.frames == 0).then_some(*arrival)
    }

    #[cfg(test)]
    pub(crate) fn is_settled(&self) -> bool {
        self.requests.is_empty() && self.is_at_rest()
    }

    /// Whether it has done all that it can without more room.
    pub(crate) fn is_at_rest(&self) -> bool {
        let has_chore = self.save_wanted || self.saving || self.compacting || self.compaction.is_some();
        let is_stashing = self.stashed.is_none() || !self.to_stash.is_empty();
        (self.requests.is_empty() || self.waits_for_credit())
            && self.frames == 0
            && !has_chore
            && !is_stashing
    }

    /// Takes requests while the batch stays within `limit` bytes, and entries until they come to `credit`. The first
    /// record always fits.
    pub(crate) fn fill(&mut self, batch: &mut Batch, limit: usize, credit: usize) -> Result<(), DiskError> {
        let (earlier, spent_at) = (self.unsynced.len(), batch.synced.bytes.saturating_add(credit));
        while let Some((_, next)) = self.requests.front().filter(|_| !self.held) {
            let size = next.size();
            let lacks_credit = batch.synced.bytes >= spent_at && next.entry().is_some();
            if lacks_credit || batch.synced.bytes > 0 && batch.synced.bytes + size > limit {
                break;
            }
            if self.state.is_none() && matches!(next, Request::Write { .. }) {
                self.state = Some(Checkpoint::empty(self.id));
                self.hold_until_saved();
                break;
            }
            let request = self.pop();
            batch.synced.bytes += size;
            self.unfiled[0] += size;
            self.take(request, &mut batch.synced)?;
        }
        if let Some(last) = self.unsynced[earlier..].last() {
            // With the earlier records too, this frame does not depend on the one that it passes.
            batch.serials.push((self.id, last.serial));
            batch.records.extend(self.unsynced.iter().cloned());
            self.frames += 1;
        }
        Ok(())
    }

    fn pop(&mut self) -> Request {
        let (_, request) = self.requests.pop_front().expect("just seen");
        self.stops -= usize::from(request.is_stop(self.pool));
        request
    }

    /// The entries and metas that are next.
    fn next_records(&self) -> impl Iterator<Item = &Request> {
        self.requests.iter().map(|(_, request)| request).take_while(|request| request.is_record())
    }

    /// How many of those a snapshot at this position stands for. `None` if they leave no entry there.
    fn covered_by(&self, position: Position) -> Option<usize> {
        let state = self.state.as_ref()?;
        let entries = self.next_records().enumerate().filter_map(|(at, it)| Some((at + 1, it.entry()?)));
        match entries.filter(|(_, entry)| entry.index <= position.index).last() {
            Some((count, entry)) => (entry == position).then_some(count),
            None => (state.holds(position) || position.index <= state.snapshot_index()).then_some(0),
        }
    }

    /// Takes so many writes with no records. The next checkpoint makes them durable, and nothing follows before it.
    fn skip(&mut self, count: usize) -> Result<(), DiskError> {
        for _ in 0..count {
            let request = self.pop();
            self.skipped_bytes += request.size();
            let (change, number, lane) = match request {
                Request::Write { write: Write::Entry(it), number, lane } => (Change::Entry(it), number, lane),
                Request::Write { write: Write::Meta(it), number, lane } => (Change::Meta(it), number, lane),
                _ => unreachable!("only records are skipped"),
            };
            self.state().apply(change)?;
            self.await_save(number, lane);
        }
        Ok(())
    }

    /// Lets a request that frees the log's space pass the entries that wait for it.
    pub(crate) fn overtake(&mut self) -> Result<(), DiskError> {
        if !self.waits_for_credit() || self.held || self.state.is_none() {
            return Ok(());
        }
        let count = self.next_records().count();
        match self.requests.get(count) {
            None => {}
            Some(&(_, Request::Compact(Snapshot { position, .. })))
                if self.covered_by(position).is_some() =>
            {
                if !self.compacting
                    && self.compaction.is_none()
                    && let Some((_, Request::Compact(snapshot))) = self.requests.remove(count)
                {
                    self.compaction = (position.index > self.state().snapshot_index()).then_some(snapshot);
                    return self.overtake();
                }
            }
            // It replaces the whole log.
            Some(_) => {
                self.skip(count)?;
                let request = self.pop();
                self.take(request, &mut Synced::default())?;
            }
        }
        Ok(())
    }

    /// A frame with its records up to `serial` is durable. False if another had made them so already.
    pub(crate) fn handle_synced(&mut self, serial: u64) -> bool {
        self.frames -= 1;
        let durable = self.unsynced.partition_point(|record| record.serial <= serial);
        self.reach =
            self.unsynced.drain(..durable).next_back().map(|it| (it.lineage, it.serial)).or(self.reach);
        durable > 0
    }

    /// A shard saves one checkpoint at a time. One that it is held for waits for its frames, to be acknowledged after them.
    pub(crate) fn poll_chore(&mut self, stretch_bytes: usize, is_tight: bool) -> Option<Chore> {
        if let Some(Snapshot { position, bytes }) = self.compaction.take_if(|_| !self.compacting) {
            self.compacting = true;
            let last = self.state.as_ref().map(|state| state.shelf.clone()).unwrap_or_default();
            return Some(Chore::WriteSnapshot {
                shard: self.id,
                file: SnapshotFile::new(position),
                bytes,
                last,
            });
        }
        let before = self.stashed.filter(|_| !self.saving)?;
        if let Some((offset, bytes)) = self.to_stash.pop_front() {
            self.stashed = None;
            return Some(Chore::Stash { shard: self.id, before, offset, bytes });
        }
        // On a full disk, the snapshot that is being written has the space that this one needs.
        let is_next = is_tight && self.compacting && self.unsaved_snapshot.is_some();
        if !self.save_wanted || is_next || self.held && self.frames > 0 {
            return None;
        }
        if self.state.is_none() || self.unsaved_snapshot.is_some() {
            self.stashed = Some(Stashed::default());
        }
        let snapshot = self.unsaved_snapshot.take().map(|bytes| (bytes, before));
        (self.save_wanted, self.saving) = (false, true);
        let save = self.state.as_mut().map(|state| Box::new(Save::of(state, snapshot, stretch_bytes)));
        let own = self.state.as_ref().map_or(0, Checkpoint::size);
        self.unfiled = [own, self.unfiled[0].saturating_sub(own)];
        let named = self.state.iter().flat_map(Checkpoint::files).collect();
        let mut obsolete = std::mem::replace(&mut self.files, named);
        let named: HashSet<_> = self.files.iter().collect();
        obsolete.retain(|name| !named.contains(name));
        Some(match save {
            Some(save) => {
                let saved = self.saved_snapshot.map(|file| file.name(self.id));
                let is_unnamed = |name: &mut String| {
                    files::owner_of_snapshot(name).is_some() && saved.as_ref() != Some(name)
                };
                Chore::Save { unnamed: obsolete.extract_if(.., is_unnamed).collect(), save, obsolete }
            }
            None => Chore::Erase { shard: self.id, obsolete },
        })
    }

    pub(crate) fn handle_snapshot(
        &mut self,
        file: SnapshotFile,
        shelf: Option<(Shelf, Vec<String>)>,
    ) -> Result<Synced, DiskError> {
        self.compacting = false;
        let Some((shelf, new_volumes)) = shelf else {
            return Ok(Synced {
                compacted: Some((self.id, file.position.index, false)),
                ..Synced::default()
            });
        };
        if let Some(count) = self.covered_by(file.position).filter(|_| !self.held) {
            self.skip(count)?;
        }
        // If the log has been replaced meanwhile, the save only removes it.
        if let Some(state) = self.state.as_mut().filter(|state| state.holds(file.position)) {
            let there: HashSet<_> = state.shelf.files(self.id).chain(new_volumes.iter().cloned()).collect();
            if shelf.files(self.id).all(|name| there.contains(&name)) {
                state.compact(file, shelf);
            }
        }
        self.files.push(file.name(self.id));
        self.files.extend(new_volumes);
        self.save_wanted = true;
        Ok(Synced::default())
    }

    pub(crate) fn handle_stashed(&mut self, stashed: Stashed) -> Synced {
        self.stashed = Some(stashed);
        Synced { stashed: Some(self.id), ..Synced::default() }
    }

    pub(crate) fn handle_saved(&mut self, snapshot: Option<SnapshotFile>) -> Synced {
        let mut synced = Synced::default();
        if std::mem::replace(&mut self.saved_snapshot, snapshot) != snapshot {
            synced.compacted = snapshot.map(|file| (self.id, file.position.index, true));
        }
        (self.saving, self.unfiled[1]) = (false, 0);
        if !self.save_wanted {
            (self.held, synced.bytes) = (false, std::mem::take(&mut self.skipped_bytes));
            if let Some((number, lane)) = self.installing.take() {
                synced.add(self.id, number, lane);
            }
        }
        synced
    }

    /// Asks for a fresh checkpoint, so that the segments with its records can be reused.
    pub(crate) fn carry_forward(&mut self) {
        self.save_wanted |= !self.saving && self.state.is_some();
    }

    fn take(&mut self, request: Request, synced: &mut Synced) -> Result<(), DiskError> {
        let (change, number, lane) = match request {
            Request::Write { write: Write::Entry(entry), number, lane } => {
                (Change::Entry(entry), number, lane)
            }
            Request::Write { write: Write::Meta(meta), number, lane } => (Change::Meta(meta), number, lane),
            Request::Write { write: Write::Install(snapshot), number, lane } => {
                self.await_save(number, lane);
                self.install(snapshot);
                return Ok(());
            }
            Request::Compact(snapshot) => {
                self.compact(snapshot);
                return Ok(());
            }
            Request::Stash { .. } => unreachable!("it has a queue of its own"),
            Request::Forget => {
                (self.state, self.unsaved_snapshot, self.compaction) = (None, None, None);
                self.hold_until_saved();
                return Ok(());
            }
        };
        let record = self.state().apply(change)?;
        self.unsynced.push(record);
        synced.add(self.id, number, lane);
        Ok(())
    }

    fn compact(&mut self, snapshot: Snapshot) {
        if self.state.as_ref().is_none_or(|state| snapshot.position.index <= state.snapshot_index()) {
            return;
        }
        if self.state().holds(snapshot.position) {
            self.compaction = Some(snapshot);
        } else {
            self.install(snapshot);
        }
    }

    fn install(&mut self, snapshot: Snapshot) {
        self.state().install(snapshot.position);
        (self.unsaved_snapshot, self.compaction) = (Some(snapshot.bytes), None);
        self.hold_until_saved();
    }

    fn state(&mut self) -> &mut Checkpoint {
        self.state.as_mut().expect("a shard is created before it takes a request")
    }

    fn await_save(&mut self, number: u64, lane: Lane) {
        self.installing = Some((number, self.installing.map_or(lane, |(_, other)| other.min(lane))));
        self.hold_until_saved();
    }

    fn hold_until_saved(&mut self) {
        (self.held, self.save_wanted) = (true, true);
    }
}
