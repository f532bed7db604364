//! A pool's segment files: which one takes the next frame, and when one can be used again.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidegate_base::{Pool, ShardId};

use crate::{
    DiskError,
    chore::Chore,
    disk::{AlignedBuffer, BLOCK, Directory, File, Mode},
    frame::{self, Record},
    recovery::FoundSegment,
    reserve::WhenFull,
    roster::{Listed, Roster},
};

pub(crate) const SEGMENT_BYTES: usize = 2 << 20;
/// Free segments kept ready.
const SPARES: usize = 1;
/// By pool. Enough for a busy node between two snapshots, so that few are prepared under load.
pub(crate) const FIRST_SEGMENTS: [u32; 2] = [3, 12];
/// Any further free segment is removed once this many others have been started without it.
const SURPLUS_AGE: u64 = 512;
/// Or at once, if more than this many are free.
const FREE_MAX: usize = 16;
const ZEROING_BYTES: usize = 256 << 10;

/// Names a file. The order of records comes from their serials, not from this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SegmentId(u32);

impl SegmentId {
    pub(crate) fn name(self) -> String {
        format!("segment-{}.log", self.0)
    }

    pub(crate) fn parse(name: &str) -> Option<Self> {
        let id = Self(name.strip_prefix("segment-")?.strip_suffix(".log")?.parse().ok()?);
        (id.name() == name).then_some(id)
    }
}

/// Writes every block once, so that later syncs have no file system metadata to commit.
pub(crate) fn prepare(directory: &Directory, id: SegmentId, bytes: usize) -> Result<(), DiskError> {
    let mut file = directory.open(&id.name(), Mode::Segment)?;
    begin(&mut file)?;
    let mut zeros = AlignedBuffer::default();
    for offset in (BLOCK..bytes).step_by(ZEROING_BYTES) {
        file.write(zeros.first(ZEROING_BYTES.min(bytes - offset)), offset)?;
    }
    file.sync()?;
    directory.sync()
}

/// Makes it a segment with no records, which zeros do not.
fn begin(file: &mut File) -> Result<(), DiskError> {
    file.write(frame::encode(&[], &mut AlignedBuffer::default()), 0)
}

/// Makes a segment that a start has found fit for use, and gives its length.
fn mend(directory: &Directory, found: &FoundSegment, bytes: usize) -> Result<usize, DiskError> {
    let name = found.id.name();
    // A copy may have left holes. Those, and what it lacks at its end, would need space when the disk is full.
    if directory.held(&name) < found.bytes as u64 {
        match prepare(&directory.when_full(WhenFull::Fails), found.id, found.bytes.next_multiple_of(BLOCK)) {
            Err(error) if error.is_full() => {}
            prepared => prepared?,
        }
    }
    if found.bytes < bytes {
        directory.try_to_resize(&name, bytes);
    }
    let mut file = directory.open(&name, Mode::Segment)?;
    if !found.is_begun {
        begin(&mut file)?;
    }
    let length = bytes.min(directory.size(&name) as usize);
    // A run that was killed may not have synced one that it had yet to list.
    if !found.is_listed || found.bytes < bytes {
        file.sync()?;
    }
    Ok(length)
}

/// The last serial of each shard among some records.
type Serials = BTreeMap<ShardId, u64>;

struct Used {
    id: SegmentId,
    /// The value of [`Segments::started`] when it took its first frame.
    start: u64,
    /// Records that no checkpoint covers yet.
    needed: Serials,
}

/// Writes a pool's next frame.
pub(crate) struct Pen {
    directory: Directory,
    roster: Roster,
    id: SegmentId,
    /// `None` until the segment's first frame.
    file: Option<File>,
    /// Whether the segment is on the roster.
    exists: bool,
    offset: usize,
    buffer: AlignedBuffer,
}

impl Pen {
    pub(crate) fn starts_segment(&self) -> bool {
        self.offset == 0
    }

    /// Writes and syncs one frame.
    pub(crate) fn write(&mut self, records: &[Record]) -> Result<(), DiskError> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(self.directory.open(&self.id.name(), Mode::Segment)?),
        };
        let frame = frame::encode(records, &mut self.buffer);
        file.write(frame, self.offset)?;
        self.offset += frame.len();
        file.sync()?;
        if !std::mem::replace(&mut self.exists, true) {
            self.directory.sync()?;
            self.roster.add(self.id, self.offset)?;
        }
        Ok(())
    }
}

pub(crate) struct Segments {
    segment_bytes: usize,
    roster: Roster,
    /// The disk is full, so it makes do with the segments that it has.
    is_tight: bool,
    /// `None` while a frame is being written, and for good once one has failed.
    pen: Option<Pen>,
    current: Used,
    /// Oldest first.
    full: Vec<Used>,
    /// With the value of `started` when each was freed. The newest is reused first, so a surplus ages.
    free: VecDeque<(SegmentId, u64)>,
    preparing: usize,
    next_id: u32,
    started: u64,
}

impl Segments {
    /// No record in the `existing` segments may still be needed.
    pub(crate) fn open(
        pool: Pool,
        directory: Directory,
        segment_bytes: usize,
        existing: &[FoundSegment],
    ) -> Result<Self, DiskError> {
        let mut listed = Listed::new();
        for found in existing.iter().filter(|found| found.pool == pool) {
            listed.insert(found.id, mend(&directory, found, segment_bytes)?);
        }
        if listed.is_empty() {
            listed.extend((0..FIRST_SEGMENTS[pool as usize]).map(|id| (SegmentId(id), segment_bytes)));
            listed.keys().try_for_each(|&id| prepare(&directory, id, segment_bytes))?;
        }
        let existing: Vec<_> = listed.keys().copied().collect();
        let roster = Roster::open(&directory, listed)?;
        let (id, last) = (existing[0], existing[existing.len() - 1]);
        Ok(Self {
            pen: Some(Pen {
                directory,
                roster: roster.clone(),
                id,
                file: None,
                exists: true,
                offset: 0,
                buffer: AlignedBuffer::default(),
            }),
            segment_bytes,
            roster,
            is_tight: false,
            current: Used { id, start: 0, needed: Serials::new() },
            full: Vec::new(),
            free: existing[1..].iter().rev().map(|&id| (id, 0)).collect(),
            preparing: 0,
            next_id: last.0 + 1,
            started: 0,
        })
    }

    /// The most that the next frame should take.
    pub(crate) fn frame_room(&self) -> usize {
        let has_no_next = self.is_tight && self.free.is_empty();
        let left = self.pen.as_ref().map_or(0, |pen| self.segment_bytes.saturating_sub(pen.offset));
        if has_no_next && left > 0 { left } else { self.segment_bytes }
    }

    pub(crate) fn set_tight(&mut self, is_tight: bool) -> bool {
        std::mem::replace(&mut self.is_tight, is_tight) != is_tight
    }

    /// Whether only checkpoints can give it its next segment.
    pub(crate) fn is_starved(&self) -> bool {
        self.is_tight && self.free.is_empty() && !self.full.is_empty()
    }

    /// Whether it can take a frame. A write that waited for room would not notice a segment coming free.
    pub(crate) fn is_idle(&self) -> bool {
        let has_room = |pen: &Pen| pen.offset + self.segment_bytes / 4 <= self.segment_bytes;
        self.pen.as_ref().is_some_and(|pen| !self.is_starved() || has_room(pen))
    }

    /// For a frame of up to this size, with these records.
    pub(crate) fn lend_pen(&mut self, bytes: usize, serials: &[(ShardId, u64)]) -> Pen {
        let mut pen = self.pen.take().expect("a pool has one frame at a time");
        if pen.offset > 0 && pen.offset + bytes > self.segment_bytes {
            self.start_next(&mut pen);
        }
        self.current.needed.extend(serials.iter().copied());
        pen
    }

    pub(crate) fn return_pen(&mut self, pen: Pen) {
        self.pen = Some(pen);
    }

    fn start_next(&mut self, pen: &mut Pen) {
        let spare = self.free.pop_back();
        // Growing a new file costs slower syncs, but less than waiting for a prepared one.
        let id = spare.map_or_else(|| self.new_id(), |(id, _)| id);
        (pen.id, pen.file, pen.exists, pen.offset) = (id, None, spare.is_some(), 0);
        self.started += 1;
        let next = Used { id, start: self.started, needed: Serials::new() };
        self.full.push(std::mem::replace(&mut self.current, next));
        self.free_unneeded();
    }

    /// A durable checkpoint covers the shard's records up to `serial`.
    pub(crate) fn release(&mut self, shard: ShardId, serial: u64) {
        for used in self.full.iter_mut().chain([&mut self.current]) {
            used.needed.retain(|&owner, &mut last| owner != shard || last > serial);
        }
        self.free_unneeded();
    }

    fn free_unneeded(&mut self) {
        let unneeded = self.full.extract_if(.., |used| used.needed.is_empty());
        self.free.extend(unneeded.map(|used| (used.id, self.started)));
    }

    /// How many segments have been started since the oldest that a shard keeps from reuse.
    pub(crate) fn age_of(&self, shard: ShardId) -> u64 {
        let oldest = self.full.iter().find(|used| used.needed.contains_key(&shard));
        oldest.map_or(0, |used| self.started - used.start)
    }

    pub(crate) fn needed_bytes(&self) -> usize {
        self.full.len() * self.segment_bytes
    }

    /// `None` if the disk had no room for it.
    pub(crate) fn handle_prepared(&mut self, id: Option<SegmentId>) {
        self.preparing -= 1;
        self.is_tight |= id.is_none();
        self.free.extend(id.map(|id| (id, self.started)));
    }

    pub(crate) fn poll_chore(&mut self) -> Option<Chore> {
        if self.is_tight {
            return None;
        } else if self.free.len() + self.preparing < SPARES {
            self.preparing += 1;
            let (id, roster) = (self.new_id(), self.roster.clone());
            return Some(Chore::PrepareSegment { id, bytes: self.segment_bytes, roster });
        }
        let (surplus, age) =
            (self.free.len() > SPARES, if self.free.len() > FREE_MAX { 0 } else { SURPLUS_AGE });
        let stale = self.free.pop_front_if(|(_, freed)| surplus && self.started - *freed >= age);
        stale.map(|(id, _)| Chore::RemoveSegment(id, self.roster.clone()))
    }

    fn new_id(&mut self) -> SegmentId {
        self.next_id += 1;
        SegmentId(self.next_id - 1)
    }
}
