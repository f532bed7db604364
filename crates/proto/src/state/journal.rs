//! Containers that remember how to undo each change until its entry is committed.
//!
//! A shard's state always reflects its whole log, so a follower can lead at once. The price is that a
//! replica must be able to step back when a new leader overrules its last entries.

use std::{collections::VecDeque, hash::Hash, ops::Range};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{Unreadable, chunks::Chunks};
use crate::{
    Fast,
    cache::Prefetch,
    rules::{Cell, CellKey, Cells},
    stream::SEQ_MAX,
};

pub(super) trait Journaled {
    /// Undoes the changes of the entries after `index`.
    fn undo(&mut self, index: u64);
    /// Makes the changes up to `index` permanent.
    fn commit(&mut self, index: u64);
}

/// Changes with the index of their entry.
#[derive(Clone, Debug)]
pub(super) struct Journal<U> {
    changes: VecDeque<(u64, U)>,
    /// An entry that is committed before it is applied needs no way back.
    committed: u64,
}

impl<U> Journal<U> {
    pub(super) fn needs(&self, index: u64) -> bool {
        index > self.committed
    }

    pub(super) fn note(&mut self, index: u64, change: impl FnOnce() -> U) {
        if self.needs(index) {
            self.changes.push_back((index, change()));
        }
    }

    pub(super) fn pop_after(&mut self, index: u64) -> Option<U> {
        self.committed = self.committed.min(index);
        self.changes.pop_back_if(|(at, _)| *at > index).map(|(_, change)| change)
    }

    pub(super) fn commit(&mut self, index: u64, mut forget: impl FnMut(U)) {
        self.committed = index;
        while let Some((_, change)) = self.changes.pop_front_if(|(at, _)| *at <= index) {
            forget(change);
        }
    }
}

/// Gives the row that was there.
pub(super) fn put<K: Hash + Eq, V>(rows: &mut FxHashMap<K, V>, key: K, value: Option<V>) -> Option<V> {
    match value {
        Some(value) => rows.insert(key, value),
        None => rows.remove(&key),
    }
}

pub(super) fn shrink<K: Hash + Eq, V>(rows: &mut FxHashMap<K, V>) {
    if rows.capacity() > 8 * rows.len() + 4096 {
        rows.shrink_to(2 * rows.len());
    }
}

impl<U> Default for Journal<U> {
    fn default() -> Self {
        Self { changes: VecDeque::new(), committed: 0 }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "K: Serialize + DeserializeOwned + Hash + Eq, V: Serialize + DeserializeOwned")]
pub(crate) struct Table<K, V> {
    rows: FxHashMap<K, V>,
    #[serde(skip)]
    journal: Journal<(K, Option<V>)>,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { rows: FxHashMap::default(), journal: Journal::default() }
    }
}

impl<K, V> std::ops::Deref for Table<K, V> {
    type Target = FxHashMap<K, V>;
    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

impl<K: Hash + Eq + Clone, V: Clone> Table<K, V> {
    pub(super) fn set(&mut self, index: u64, key: K, value: Option<V>) {
        let old = put(&mut self.rows, key.clone(), value);
        self.journal.note(index, || (key, old));
    }
}

impl<K: Hash + Eq + Clone, V: Clone> Journaled for Table<K, V> {
    fn undo(&mut self, index: u64) {
        while let Some((key, old)) = self.journal.pop_after(index) {
            put(&mut self.rows, key, old);
        }
    }

    fn commit(&mut self, index: u64) {
        self.journal.commit(index, drop);
        shrink(&mut self.rows);
    }
}

/// The rules' cells, of which there can be too many for a [`Table`] to copy or grow in one step.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CellTable {
    cells: Cells,
    #[serde(skip)]
    journal: Journal<(CellKey, Option<Cell>)>,
}

impl std::ops::Deref for CellTable {
    type Target = Cells;
    fn deref(&self) -> &Cells {
        &self.cells
    }
}

impl CellTable {
    pub(super) fn set(&mut self, index: u64, key: CellKey, cell: Option<Cell>) {
        let old = self.cells.put(key.clone(), cell);
        self.journal.note(index, || (key, old));
    }

    pub(crate) fn take_due(&mut self, now: Fast) -> Vec<CellKey> {
        self.cells.take_due(now)
    }
}

impl Journaled for CellTable {
    fn undo(&mut self, index: u64) {
        while let Some((key, old)) = self.journal.pop_after(index) {
            self.cells.put(key, old);
        }
    }

    fn commit(&mut self, index: u64) {
        self.journal.commit(index, drop);
    }
}

/// Reads a number that is counted up from there, and so must leave room.
pub(super) fn counted<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let number = u64::deserialize(deserializer)?;
    (number < SEQ_MAX).then_some(number).ok_or_else(|| serde::de::Error::custom(Unreadable::out_of_range()))
}

/// Consecutively numbered items, of which the oldest are dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Window<T> {
    #[serde(deserialize_with = "counted")]
    pub base: u64,
    pub items: Chunks<T>,
}

impl<T> Default for Window<T> {
    fn default() -> Self {
        Self { base: 0, items: Chunks::default() }
    }
}

impl<T> Window<T> {
    pub(crate) fn end(&self) -> u64 {
        self.base + self.items.len() as u64
    }

    pub(crate) fn get(&self, seq: u64) -> Option<&T> {
        self.items.get(seq.checked_sub(self.base)? as usize)
    }

    pub(crate) fn get_mut(&mut self, seq: u64) -> Option<&mut T>
    where
        T: Clone,
    {
        self.items.get_mut(seq.checked_sub(self.base)? as usize)
    }

    /// The numbers that it still has of this range.
    pub(crate) fn clamp(&self, range: Range<u64>) -> Range<u64> {
        let start = range.start.clamp(self.base, self.end());
        start..range.end.clamp(start, self.end())
    }

    /// The items that it still has of this range.
    pub(crate) fn range(&self, range: Range<u64>) -> impl Iterator<Item = (u64, &T)> {
        let Range { start, end } = self.clamp(range);
        (start..).zip(self.items.range((start - self.base) as usize..(end - self.base) as usize))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        (self.base..).zip(self.items.iter())
    }
}

/// Neighbouring items share one.
#[derive(Clone, Copy, Debug)]
enum Change {
    Pushed { count: usize },
    Replaced { first: u64, count: usize },
    Popped { count: usize },
    Rebased(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "K: Serialize + DeserializeOwned + Hash + Eq, T: Serialize + DeserializeOwned")]
pub(crate) struct Windows<K, T> {
    windows: FxHashMap<K, Window<T>>,
    #[serde(skip)]
    journal: Journal<(K, Change)>,
    /// The items that the journal's changes have replaced or popped, in that order.
    #[serde(skip)]
    displaced: VecDeque<T>,
}

impl<K, T> Default for Windows<K, T> {
    fn default() -> Self {
        Self { windows: FxHashMap::default(), journal: Journal::default(), displaced: VecDeque::new() }
    }
}

impl<K, T> std::ops::Deref for Windows<K, T> {
    type Target = FxHashMap<K, Window<T>>;
    fn deref(&self) -> &Self::Target {
        &self.windows
    }
}

impl<K: Hash + Eq + Copy, T: Clone> Windows<K, T> {
    pub(crate) fn end(&self, key: K) -> u64 {
        self.windows.get(&key).map_or(0, Window::end)
    }

    pub(crate) fn item(&self, key: K, seq: u64) -> Option<&T> {
        self.windows.get(&key)?.get(seq)
    }

    pub(super) fn edit(&mut self, index: u64, key: K) -> Editor<'_, K, T> {
        let Self { windows, journal, displaced } = self;
        Editor { window: windows.entry(key).or_default(), journal, displaced, index, key }
    }

    /// An absent window is the same as an empty one that starts at zero.
    pub(super) fn remove(&mut self, index: u64, key: K) {
        let mut editor = self.edit(index, key);
        editor.pop_while(|_, _| true);
        editor.rebase(0);
        self.windows.remove(&key);
    }
}

impl<K: Hash + Eq + Copy, T: Clone + Prefetch> Journaled for Windows<K, T> {
    fn undo(&mut self, index: u64) {
        while let Some((key, change)) = self.journal.pop_after(index) {
            let window = self.windows.entry(key).or_default();
            let mut old = || self.displaced.pop_back().expect("it was displaced");
            match change {
                Change::Pushed { count } => (0..count).for_each(|_| drop(window.items.pop_back())),
                Change::Replaced { first, count } => {
                    for seq in (first..first + count as u64).rev() {
                        *window.get_mut(seq).expect("it was replaced") = old();
                    }
                }
                Change::Popped { count } => {
                    (0..count).for_each(|_| window.items.push_front(old()));
                    window.base -= count as u64;
                }
                Change::Rebased(base) => window.base = base,
            }
        }
    }

    fn commit(&mut self, index: u64) {
        let mut gone = 0;
        self.journal.commit(index, |(_, change)| {
            if let Change::Replaced { count, .. } | Change::Popped { count } = change {
                gone += count;
            }
        });
        self.displaced.range(..gone).for_each(T::prefetch);
        self.displaced.drain(..gone);
    }
}

pub(super) struct Editor<'a, K, T> {
    window: &'a mut Window<T>,
    journal: &'a mut Journal<(K, Change)>,
    displaced: &'a mut VecDeque<T>,
    index: u64,
    key: K,
}

impl<K, T> std::ops::Deref for Editor<'_, K, T> {
    type Target = Window<T>;
    fn deref(&self) -> &Window<T> {
        self.window
    }
}

impl<K: Copy + Eq, T: Clone> Editor<'_, K, T> {
    /// Gives the new item's number.
    pub(super) fn push(&mut self, item: T) -> u64 {
        self.window.items.push_back(item);
        self.note(Change::Pushed { count: 1 });
        self.window.end() - 1
    }

    /// Replaces the items in this range, but for those that `new` leaves alone.
    pub(super) fn replace(&mut self, range: Range<u64>, mut new: impl FnMut(u64, &T) -> Option<T>) {
        for seq in self.window.clamp(range) {
            let item = self.window.get_mut(seq).expect("it is in the window");
            if let Some(new) = new(seq, item) {
                let old = std::mem::replace(item, new);
                self.displace(old);
                self.note(Change::Replaced { first: seq, count: 1 });
            }
        }
    }

    pub(super) fn pop_while(&mut self, done: impl Fn(u64, &T) -> bool) {
        let base = self.window.base;
        while let Some(old) = self.window.items.pop_front_if(|item| done(self.window.base, item)) {
            self.window.base += 1;
            self.displace(old);
        }
        if self.window.base > base {
            self.note(Change::Popped { count: (self.window.base - base) as usize });
        }
    }

    /// Renumbers an empty window.
    pub(super) fn rebase(&mut self, base: u64) {
        assert!(self.window.items.is_empty());
        let old = std::mem::replace(&mut self.window.base, base);
        self.note(Change::Rebased(old));
    }

    #[inline]
    fn displace(&mut self, old: T) {
        if self.journal.needs(self.index) {
            self.displaced.push_back(old);
        }
    }

    #[inline]
    fn note(&mut self, change: Change) {
        if !self.journal.needs(self.index) {
            return;
        }
        let last =
            self.journal.changes.back_mut().filter(|(at, (key, _))| (*at, *key) == (self.index, self.key));
        match (last.map(|(_, (_, last))| last), change) {
            (Some(Change::Pushed { count }), Change::Pushed { count: more }) => *count += more,
            (Some(Change::Replaced { first, count }), Change::Replaced { first: next, count: more })
                if *first + *count as u64 == next =>
            {
                *count += more
            }
            _ => self.journal.note(self.index, || (self.key, change)),
        }
    }
}
