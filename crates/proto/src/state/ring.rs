//! Numbered rows, of which the oldest are dropped. They lie in chunks, which a copy for a snapshot shares.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize, Serializer};

use crate::{
    Slab, codec,
    history::{RingMark, WallTime},
    meter,
    tables::journal::{Journal, Journaled},
};

/// A row takes at most this many bytes more than its `what`.
const ROW_OVERHEAD: usize = 40;

/// The number of a ring's next record, and the time of the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Position {
    pub next: u64,
    pub at: WallTime,
}

impl From<RingMark> for Position {
    fn from(RingMark { next, at, .. }: RingMark) -> Self {
        Self { next, at }
    }
}

impl From<Position> for RingMark {
    fn from(Position { next, at }: Position) -> Self {
        Self { next, at, seam: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Row<'a> {
    /// In the history, it counts the records of both rings. In the topics' ring it is the second on the lower
    /// clock, and in their files the record's number.
    pub order: u64,
    pub at: WallTime,
    pub slot: Option<u32>,
    #[serde(serialize_with = "at_once")]
    pub what: &'a [u8],
}

/// Serde would write a slice byte by byte.
fn at_once<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Chunk {
    rows: Slab,
    /// After its last row.
    end: Position,
}

impl Chunk {
    /// Each with the bytes after it.
    fn rows(&self) -> impl Iterator<Item = (Row<'_>, &[u8])> {
        let mut reader = codec::Reader::new(&self.rows);
        std::iter::from_fn(move || Some((reader.read().ok()?, reader.rest())))
    }
}

#[derive(Clone, Debug)]
enum Undo {
    /// The last chunk was this long, or with 0 not there.
    Push { bytes: usize, end: Position },
    /// With `is_cut`, its later rows took its place.
    Drop { chunk: Chunk, start: Position, is_cut: bool },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Records {
    /// After the last row that was dropped.
    start: Position,
    chunks: VecDeque<Chunk>,
    bytes: usize,
    #[serde(skip)]
    journal: Journal<Undo>,
}

impl Records {
    pub(crate) fn start(&self) -> Position {
        self.start
    }

    pub(crate) fn end(&self) -> Position {
        self.chunks.back().map_or(self.start, |chunk| chunk.end)
    }

    /// Without the entries after `index`.
    pub(crate) fn end_as_of(&self, index: u64) -> Position {
        let before = |undo: &Undo| if let Undo::Push { end, .. } = undo { Some(*end) } else { None };
        self.journal.after(index).find_map(before).unwrap_or(self.end())
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Those from this number on, each with its own.
    pub(crate) fn rows_from(&self, number: u64) -> impl Iterator<Item = (u64, Row<'_>)> {
        let skipped = self.chunks.partition_point(|chunk| chunk.end.next <= number);
        let rows = self.chunks.range(skipped..).flat_map(Chunk::rows).map(|(row, _)| row);
        (self.before_chunk(skipped).next..).zip(rows).skip_while(move |(own, _)| *own < number)
    }

    fn before_chunk(&self, at: usize) -> Position {
        at.checked_sub(1).map_or(self.start, |before| self.chunks[before].end)
    }

    /// Whether a reader at this place has had other rows. A replica that is merely behind has fewer, but no others.
    pub(crate) fn is_rewritten(&self, mark: Position, is_current: bool) -> bool {
        match mark.next {
            next if next > self.end().next => is_current,
            next if next <= self.start.next => next == self.start.next && mark != self.start,
            next => self.rows_from(next - 1).next().is_some_and(|(_, row)| row.at != mark.at),
        }
    }

    /// The number of the first row that stays if whole chunks go until at most `bytes` are left.
    pub(crate) fn first_within(&self, bytes: usize) -> u64 {
        let mut left = self.bytes;
        let goes = |chunk: &&Chunk| {
            let is_over = left > bytes;
            left = left.saturating_sub(chunk.rows.len());
            is_over
        };
        self.before_chunk(self.chunks.iter().take_while(goes).count()).next
    }

    /// The number of the first row whose order is at least this.
    pub(crate) fn first_from_order(&self, order: u64) -> u64 {
        let begins_below = |chunk: &Chunk| chunk.rows().next().is_some_and(|(row, _)| row.order < order);
        let from = self.before_chunk(self.chunks.partition_point(begins_below).saturating_sub(1));
        self.rows_from(from.next)
            .find(|(_, row)| row.order >= order)
            .map_or(self.end().next, |(number, _)| number)
    }

    /// A chunk is full once it has `chunk_bytes`.
    pub(super) fn push(&mut self, index: u64, row: &Row<'_>, chunk_bytes: usize) {
        let end = self.end();
        if self.chunks.back().is_none_or(|chunk| chunk.rows.len() >= chunk_bytes) {
            self.chunks.push_back(Chunk::default());
        }
        let chunk = self.chunks.back_mut().expect("there is one now");
        let rows = chunk.rows.make_mut();
        let bytes = rows.len();
        meter::add(meter::CHANGE / 2 + row.what.len() / meter::BYTES_PER_LOOK);
        if row.what.len() >= chunk_bytes {
            rows.reserve_exact(row.what.len() + ROW_OVERHEAD);
        }
        codec::append(row, rows);
        if rows.len() >= chunk_bytes && rows.capacity() > rows.len() + ROW_OVERHEAD {
            // A copy, since an allocator may keep all of a block that shrinks.
            *rows = rows.clone();
        }
        chunk.end = Position { next: end.next.saturating_add(1), at: row.at };
        self.bytes = self.bytes.saturating_add(rows.len() - bytes);
        if bytes == 0 || !matches!(self.journal.last_of(index), Some(Undo::Push { .. })) {
            self.journal.note(index, || Undo::Push { bytes, end });
        }
    }

    pub(super) fn drop_below(&mut self, index: u64, number: u64) {
        while self.start.next < number
            && let Some(chunk) = self.chunks.pop_front()
        {
            let start = std::mem::replace(&mut self.start, chunk.end);
            self.bytes = self.bytes.saturating_sub(chunk.rows.len());
            let cut = (number < chunk.end.next)
                .then(|| chunk.rows().nth((number - start.next - 1) as usize))
                .flatten();
            let is_cut = cut.is_some();
            if let Some((last, rest)) = cut {
                (self.start, self.bytes) =
                    (Position { next: number, at: last.at }, self.bytes.saturating_add(rest.len()));
                self.chunks.push_front(Chunk { rows: rest.to_vec().into(), end: chunk.end });
            }
            self.journal.note(index, || Undo::Drop { chunk, start, is_cut });
        }
    }
}

impl Journaled for Records {
    fn undo(&mut self, index: u64) {
        while let Some(undo) = self.journal.pop_after(index) {
            match undo {
                Undo::Drop { chunk, start, is_cut } => {
                    self.bytes -= self.chunks.pop_front_if(|_| is_cut).map_or(0, |rest| rest.rows.len());
                    (self.start, self.bytes) = (start, self.bytes + chunk.rows.len());
                    self.chunks.push_front(chunk);
                }
                Undo::Push { bytes, end } => {
                    let chunk = self.chunks.back_mut().expect("a row was pushed");
                    self.bytes -= chunk.rows.len() - bytes;
                    chunk.rows.make_mut().truncate(bytes);
                    chunk.end = end;
                    self.chunks.pop_back_if(|_| bytes == 0);
                }
            }
        }
    }

    fn commit(&mut self, index: u64) {
        self.journal.commit(index, |_| {});
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_drops_exactly_the_rows_below_a_number_and_undoes_exactly(
            entries in prop::collection::vec((0u64..9, 0u64..12), 1..30),
        ) {
            let (mut ring, mut kept, mut earlier) = (Records::default(), 0..0, Vec::new());
            let row = |n: u64| Row { order: n, at: -(n as i64), slot: None, what: &[7; 90][..n as usize * 7 % 90] };
            for (index, (pushed, dropped)) in (1..).zip(entries) {
                earlier.push((codec::exactly(&ring), ring.end()));
                (kept.end..kept.end + pushed).for_each(|number| ring.push(index, &row(number), 100));
                kept = (kept.start + dropped / 3).min(kept.end + pushed)..kept.end + pushed;
                ring.drop_below(index, ring.first_from_order(kept.start));
                prop_assert!(ring.rows_from(0).eq(kept.clone().map(|number| (number, row(number)))));
                prop_assert_eq!(ring.start(), Position { next: kept.start, at: row(kept.start.saturating_sub(1)).at });
                prop_assert_eq!(ring.bytes(), kept.clone().map(|it| codec::exactly(&row(it)).len()).sum::<usize>());
            }
            while let Some((bytes, end)) = earlier.pop() {
                prop_assert_eq!(ring.end_as_of(earlier.len() as u64), end);
                ring.undo(earlier.len() as u64);
                prop_assert_eq!(codec::exactly(&ring), bytes);
            }
        }
    }
}
