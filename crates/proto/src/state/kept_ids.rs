//! The ids of delivered messages, in the order of the log. There can be millions.
//!
//! Rows lie in chunks that never change, so snapshots share them. Each replica has its own index, which is in no
//! snapshot and no copy.

use std::{collections::VecDeque, sync::OnceLock};

use hashbrown::HashTable;
use serde::{Deserialize, Deserializer, Serialize, de::Error};

use crate::{
    LowerTime, SendId, Slab, UpperTime, meter,
    tables::journal::{Journal, Journaled},
    wire::IdHash,
};

const ROW_BYTES: usize = 40;
const CHUNK_ROWS: usize = 1024;
const CHUNK_BYTES: usize = ROW_BYTES * CHUNK_ROWS;
/// An index with more rows is split, so that no step has to move them all when it grows.
const FEW_MAX: usize = 2048;
const INDEX_PARTS: usize = 1024;

/// A delivered message's id, and when its turn ran.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct KeptId {
    pub id: SendId,
    pub from: UpperTime,
    pub until: LowerTime,
}

impl KeptId {
    fn write(&self, out: &mut Vec<u8>) {
        let Self { id, from, until } = self;
        for field in [&id.name[..], &id.content, &from.0.to_le_bytes(), &until.0.to_le_bytes()] {
            out.extend_from_slice(field);
        }
    }

    fn read(bytes: &[u8]) -> Option<Self> {
        let (&name, rest) = bytes.split_first_chunk()?;
        let &[content, from, until] = rest.as_chunks().0.first_chunk()?;
        let [from, until] = [from, until].map(i64::from_le_bytes);
        Some(Self { id: SendId { name, content }, from: UpperTime(from), until: LowerTime(until) })
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Rows {
    /// So many at the front are forgotten, and fewer than a chunk has.
    skipped: usize,
    chunks: VecDeque<Slab>,
    tail: Vec<u8>,
    /// What the index calls the first row. Numbers wrap.
    #[serde(skip)]
    first: u32,
}

impl Rows {
    fn len(&self) -> usize {
        self.chunks.len() * CHUNK_ROWS + self.tail.len() / ROW_BYTES - self.skipped
    }

    fn get(&self, at: usize) -> Option<KeptId> {
        let at = at + self.skipped;
        KeptId::read(match self.chunks.get(at / CHUNK_ROWS) {
            Some(chunk) => &chunk[at % CHUNK_ROWS * ROW_BYTES..],
            None => self.tail.get(at * ROW_BYTES - self.chunks.len() * CHUNK_BYTES..)?,
        })
    }

    fn pointer(&self, at: usize) -> Pointer {
        let name = self.get(at).expect("the row is there").id.name;
        Pointer { hash: short_hash(&name), number: self.first.wrapping_add(at as u32) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Pointer {
    hash: u32,
    number: u32,
}

fn short_hash(name: &IdHash) -> u32 {
    u128::from_le_bytes(*name) as u32
}

/// The low bits of a short hash choose its part, so the table's hash must rest on the others too.
fn table_hash(hash: u32) -> u64 {
    u64::from(hash.swap_bytes()).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

#[derive(Debug, Default)]
struct Index(Vec<HashTable<Pointer>>);

impl Index {
    fn of(rows: &Rows) -> Self {
        let mut index = Self::default();
        (0..rows.len()).for_each(|at| index.insert(rows.pointer(at)));
        index
    }

    fn part(&self, hash: u32) -> usize {
        hash as usize & self.0.len().saturating_sub(1)
    }

    fn insert(&mut self, pointer: Pointer) {
        match &self.0[..] {
            [] => self.0.push(HashTable::new()),
            [few] if few.len() == FEW_MAX => {
                let few = std::mem::replace(&mut self.0, vec![HashTable::new(); INDEX_PARTS]);
                few.into_iter().flatten().for_each(|pointer| self.insert(pointer));
            }
            _ => {}
        }
        let part = self.part(pointer.hash);
        self.0[part].insert_unique(table_hash(pointer.hash), pointer, |it| table_hash(it.hash));
    }

    fn remove(&mut self, pointer: Pointer) {
        let part = self.part(pointer.hash);
        let part = &mut self.0[part];
        part.find_entry(table_hash(pointer.hash), |it| *it == pointer).expect("each row is indexed").remove();
        if part.capacity() > 8 * part.len() + 8 {
            part.shrink_to(2 * part.len(), |it| table_hash(it.hash));
        }
    }
}

#[derive(Clone, Debug)]
enum Undo {
    Pushed(usize),
    /// With the chunks that went, and how many rows had been skipped before.
    Forgot {
        count: usize,
        chunks: Vec<Slab>,
        skipped: usize,
    },
    /// The last rows were forgotten too.
    Emptied(Box<Rows>),
}

#[derive(Debug, Serialize)]
pub(crate) struct KeptIds {
    rows: Rows,
    /// A copy makes its own if it is ever asked.
    #[serde(skip)]
    index: OnceLock<Index>,
    #[serde(skip)]
    journal: Journal<Undo>,
}

impl KeptIds {
    /// The most that one takes of memory, with its part of the index.
    pub(crate) const BYTES_EACH: usize = 64;
    /// Beyond this, two rows could have one number.
    pub(crate) const COUNT_MAX: usize = 1 << 31;

    fn of(rows: Rows) -> Self {
        Self { index: Index::of(&rows).into(), rows, journal: Journal::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.rows.len()
    }

    pub(crate) fn get(&self, name: &IdHash) -> Option<KeptId> {
        let (index, hash) = (self.index.get_or_init(|| Index::of(&self.rows)), short_hash(name));
        let alike = index.0.get(index.part(hash))?.iter_hash(table_hash(hash)).filter(|it| it.hash == hash);
        let mut rows = alike.filter_map(|it| self.rows.get(it.number.wrapping_sub(self.rows.first) as usize));
        rows.find(|row| row.id.name == *name)
    }

    /// The oldest first.
    pub(crate) fn iter(&self) -> impl Iterator<Item = KeptId> {
        meter::walk((0..).map_while(|at| self.rows.get(at)))
    }

    pub(super) fn chunks(&self) -> impl Iterator<Item = &Slab> {
        self.rows.chunks.iter()
    }

    pub(super) fn push(&mut self, index: u64, row: &KeptId) {
        meter::add(meter::CHANGE);
        let (at, rows) = (self.len(), &mut self.rows);
        row.write(&mut rows.tail);
        if rows.tail.len() == CHUNK_BYTES {
            rows.chunks.push_back(rows.tail.clone().into());
            rows.tail.clear();
        }
        self.reindex(at..at + 1, Index::insert);
        match self.journal.last_of(index) {
            Some(Undo::Pushed(count)) => *count += 1,
            _ => self.journal.note(index, || Undo::Pushed(1)),
        }
    }

    /// Drops the oldest.
    pub(super) fn forget(&mut self, index: u64, count: usize) {
        let count = count.min(self.len());
        meter::add(count * meter::CHANGE);
        self.reindex(0..count, Index::remove);
        let (skipped, rows) = (self.rows.skipped, &mut self.rows);
        let undo = if count == rows.len() {
            Undo::Emptied(Box::new(std::mem::take(rows)))
        } else {
            (rows.skipped, rows.first) =
                ((skipped + count) % CHUNK_ROWS, rows.first.wrapping_add(count as u32));
            Undo::Forgot {
                count,
                chunks: rows.chunks.drain(..(skipped + count) / CHUNK_ROWS).collect(),
                skipped,
            }
        };
        self.journal.note(index, || undo);
    }

    fn reindex(&mut self, rows: std::ops::Range<usize>, change: impl Fn(&mut Index, Pointer)) {
        if let Some(index) = self.index.get_mut() {
            rows.for_each(|at| change(index, self.rows.pointer(at)));
        }
    }
}

impl Journaled for KeptIds {
    fn undo(&mut self, index: u64) {
        while let Some(undo) = self.journal.pop_after(index) {
            match undo {
                Undo::Pushed(count) => {
                    self.reindex(self.len() - count..self.len(), Index::remove);
                    let Rows { chunks, tail, .. } = &mut self.rows;
                    for _ in 0..count {
                        if tail.is_empty() {
                            *tail = chunks.pop_back().expect("a row was pushed").to_vec();
                        }
                        tail.truncate(tail.len() - ROW_BYTES);
                    }
                }
                Undo::Forgot { count, chunks, skipped } => {
                    let rows = &mut self.rows;
                    chunks.into_iter().rev().for_each(|chunk| rows.chunks.push_front(chunk));
                    (rows.skipped, rows.first) = (skipped, rows.first.wrapping_sub(count as u32));
                    self.reindex(0..count, Index::insert);
                }
                Undo::Emptied(rows) => {
                    self.rows = *rows;
                    self.reindex(0..self.len(), Index::insert);
                }
            }
        }
    }

    fn commit(&mut self, index: u64) {
        self.journal.commit(index, |_| {});
    }
}

impl Default for KeptIds {
    fn default() -> Self {
        Self::of(Rows::default())
    }
}

impl Clone for KeptIds {
    fn clone(&self) -> Self {
        Self { rows: self.rows.clone(), index: OnceLock::new(), journal: self.journal.clone() }
    }
}

impl<'de> Deserialize<'de> for KeptIds {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let rows = Rows::deserialize(deserializer)?;
        let Rows { skipped, chunks, tail, .. } = &rows;
        let is_whole = chunks.iter().all(|chunk| chunk.len() == CHUNK_BYTES)
            && tail.len() < CHUNK_BYTES
            && tail.len().is_multiple_of(ROW_BYTES)
            && *skipped <= chunks.front().map_or(tail.len() / ROW_BYTES, |_| CHUNK_ROWS - 1);
        is_whole.then(|| Self::of(rows)).ok_or_else(|| D::Error::custom("the kept ids are not whole"))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Kind, codec};

    fn row(number: usize) -> KeptId {
        let id = SendId::new(&number.to_string(), Kind(1), &number.to_le_bytes()).unwrap();
        KeptId { id, from: UpperTime(number as i64), until: LowerTime(-(number as i64)) }
    }

    fn has_exactly(ids: &KeptIds, numbers: &std::ops::Range<usize>) -> bool {
        let is_right =
            |number| ids.get(&row(number).id.name) == numbers.contains(&number).then(|| row(number));
        ids.len() == numbers.len()
            && ids.iter().eq(numbers.clone().map(row))
            && (0..numbers.end + 2000).all(is_right)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(12))]
        #[test]
        fn it_finds_exactly_its_rows_after_a_copy_a_snapshot_or_an_undo(
            steps in prop::collection::vec(prop_oneof![(0usize..3000, 0usize..2500), (0usize..4, 0usize..4)], 1..10),
        ) {
            let (mut ids, mut numbers, mut earlier) = (KeptIds::default(), 0..0, Vec::new());
            for (index, (pushed, forgotten)) in (1..).zip(steps) {
                earlier.push(numbers.clone());
                (numbers.end..numbers.end + pushed).for_each(|number| ids.push(index, &row(number)));
                ids.forget(index, forgotten);
                numbers = (numbers.start + forgotten).min(numbers.end + pushed)..numbers.end + pushed;
                let read: KeptIds = postcard::from_bytes(&codec::exactly(&ids)).unwrap();
                prop_assert!([&ids, &ids.clone(), &read].iter().all(|ids| has_exactly(ids, &numbers)));
            }
            while let Some(numbers) = earlier.pop() {
                ids.undo(earlier.len() as u64);
                prop_assert!(has_exactly(&ids, &numbers));
            }
        }
    }
}
