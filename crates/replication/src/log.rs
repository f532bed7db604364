//! The part of a log that is in memory.

use std::collections::VecDeque;

use super::{Ancestry, BATCH_BYTES_MAX, ancestry::ENDS_MAX};
use tidegate_base::{Entry, Position, Term};

/// What an entry costs beyond its bytes.
const ENTRY_OVERHEAD: u64 = 24;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    base: Position,
    /// Nearly every step asks for it, and the entry itself would be one more cache miss.
    last: Position,
    /// Each entry, with the running total of bytes before it.
    entries: VecDeque<(Entry, u64)>,
    total_bytes: u64,
    /// As in its [`Ancestry`].
    ends: Vec<Position>,
}

impl Log {
    pub(super) fn starting_after(base: Position, ends: &[Position]) -> Self {
        Self { base, last: base, ends: Ancestry::up_to(base, ends).ends, ..Self::default() }
    }

    pub fn ancestry(&self) -> Ancestry {
        self.ancestry_of(self.last.index)
    }

    /// As it was when it ended at this entry, which is in memory.
    pub(super) fn ancestry_of(&self, index: u64) -> Ancestry {
        Ancestry::up_to(self.position(index).unwrap_or(self.base), &self.ends)
    }

    /// Whether it has or had this entry. Once that has left memory, it can seldom tell unless it `is_committed`.
    pub fn descends_from(&self, entry: Position, is_committed: bool) -> bool {
        let is_covered = || is_committed && self.ancestry().covers(&Ancestry::up_to(entry, &[]));
        self.holds(entry) || entry.index < self.base.index && (entry.term == self.base.term || is_covered())
    }

    pub(super) fn ends(&self) -> &[Position] {
        &self.ends
    }

    /// Everything up to here is committed, and no longer in memory.
    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last(&self) -> Position {
        self.last
    }

    pub fn entry(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.base.index + 1)? as usize).map(|(entry, _)| entry)
    }

    pub fn position(&self, index: u64) -> Option<Position> {
        match index {
            _ if index == self.last.index => Some(self.last),
            _ if index == self.base.index => Some(self.base),
            // Terms never fall, so all between have the same.
            _ if self.base.term == self.last.term => {
                (self.base.index..self.last.index).contains(&index).then_some(Position { index, ..self.last })
            }
            _ => self.entry(index).map(|entry| entry.position),
        }
    }

    pub fn term_at(&self, index: u64) -> Option<Term> {
        self.position(index).map(|position| position.term)
    }

    pub fn holds(&self, position: Position) -> bool {
        self.position(position.index) == Some(position)
    }

    /// The size of the entries in memory after `index`.
    pub fn bytes_after(&self, index: u64) -> usize {
        let first = self.entries.get(index.saturating_sub(self.base.index) as usize);
        first.map_or(0, |(_, before)| (self.total_bytes - before) as usize)
    }

    /// The lowest index after which at most `bytes` remain.
    pub fn index_keeping(&self, bytes: usize) -> u64 {
        self.base.index
            + self.entries.partition_point(|(_, before)| self.total_bytes - before > bytes as u64) as u64
    }

    /// As many of the entries after `index` as fit `bytes_max`, and at least one.
    pub(super) fn entries_after(&self, index: u64, bytes_max: usize) -> Vec<Entry> {
        let mut bytes = 0;
        let fits = |(count, entry): &(usize, &Entry)| {
            bytes += entry.bytes.len() + ENTRY_OVERHEAD as usize;
            *count == 0 || bytes <= bytes_max
        };
        let after = (index + 1..).map_while(|index| self.entry(index));
        after.enumerate().take_while(fits).map(|(_, entry)| entry.clone()).collect()
    }

    /// As many as fit one message.
    pub(super) fn batch_after(&self, index: u64) -> Vec<Entry> {
        self.entries_after(index, BATCH_BYTES_MAX)
    }

    pub(super) fn push(&mut self, entry: Entry) {
        assert_eq!(entry.position.index, self.last().index + 1, "a log has no holes");
        if entry.position.term.stem() != self.last.term.stem() && self.last.index > 0 {
            self.ends.drain(..self.ends.len().saturating_sub(ENDS_MAX - 1));
            self.ends.push(self.last);
        }
        let before = self.total_bytes;
        self.last = entry.position;
        self.total_bytes += entry.bytes.len() as u64 + ENTRY_OVERHEAD;
        self.entries.push_back((entry, before));
    }

    pub(super) fn truncate(&mut self, kept: u64) {
        while let Some((_, before)) = self.entries.pop_back_if(|(entry, _)| entry.position.index > kept) {
            self.total_bytes = before;
        }
        self.last = self.entries.back().map_or(self.base, |(entry, _)| entry.position);
        self.ends.retain(|end| end.index < kept);
    }

    pub(super) fn trim(&mut self, dropped: u64) {
        while let Some((entry, _)) = self.entries.pop_front_if(|(entry, _)| entry.position.index <= dropped) {
            self.base = entry.position;
        }
    }
}
