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
struct Journal<U> {
    changes: VecDeque<(u64, U)>,
    /// An entry that is committed before it is applied needs no way back.
    committed: u64,
}

impl<U> Journal<U> {
    fn note(&mut self, index: u64, change: impl FnOnce() -> U) {
        if index > self.committed {
            self.changes.push_back((index, change()));
        }
    }

    fn pop_after(&mut self, index: u64) -> Option<U> {
        self.committed = self.committed.min(index);
        self.changes.pop_back_if(|(at, _)| *at > index).map(|(_, change)| change)
    }

    fn commit(&mut self, index: u64) {
        self.committed = index;
        while self.changes.pop_front_if(|(at, _)| *at <= index).is_some() {}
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
        let old = self.put(key.clone(), value);
        self.journal.note(index, || (key, old));
    }

    pub(super) fn edit(&mut self, index: u64, key: K) -> Option<&mut V> {
        let value = self.rows.get_mut(&key)?;
        self.journal.note(index, || (key, Some(value.clone())));
        Some(value)
    }

    fn put(&mut self, key: K, value: Option<V>) -> Option<V> {
        match value {
            Some(value) => self.rows.insert(key, value),
            None => self.rows.remove(&key),
        }
    }
}

impl<K: Hash + Eq + Clone, V: Clone> Journaled for Table<K, V> {
    fn undo(&mut self, index: u64) {
        while let Some((key, old)) = self.journal.pop_after(index) {
            self.put(key, old);
        }
    }

    fn commit(&mut self, index: u64) {
        self.journal.commit(index);
        if self.rows.capacity() > 8 * self.rows.len() + 4096 {
            self.rows.shrink_to(2 * self.rows.len());
        }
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
        self.journal.commit(index);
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

#[derive(Clone, Debug)]
enum Change<T> {
    Pushed,
    Replaced(u64, T),
    Popped(T),
    Rebased(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "K: Serialize + DeserializeOwned + Hash + Eq, T: Serialize + DeserializeOwned")]
pub(crate) struct Windows<K, T> {
    windows: FxHashMap<K, Window<T>>,
    #[serde(skip)]
    journal: Journal<(K, Change<T>)>,
}

impl<K, T> Default for Windows<K, T> {
    fn default() -> Self {
        Self { windows: FxHashMap::default(), journal: Journal::default() }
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
        Editor { window: self.windows.entry(key).or_default(), journal: &mut self.journal, index, key }
    }

    /// An absent window is the same as an empty one that starts at zero.
    pub(super) fn remove(&mut self, index: u64, key: K) {
        let mut editor = self.edit(index, key);
        editor.pop_while(|_, _| true);
        editor.rebase(0);
        self.windows.remove(&key);
    }
}

impl<K: Hash + Eq + Copy, T: Clone> Journaled for Windows<K, T> {
    fn undo(&mut self, index: u64) {
        while let Some((key, change)) = self.journal.pop_after(index) {
            let window = self.windows.entry(key).or_default();
            match change {
                Change::Pushed => drop(window.items.pop_back()),
                Change::Replaced(seq, old) => *window.get_mut(seq).expect("it was replaced") = old,
                Change::Popped(old) => {
                    window.items.push_front(old);
                    window.base -= 1;
                }
                Change::Rebased(base) => window.base = base,
            }
        }
    }

    fn commit(&mut self, index: u64) {
        self.journal.commit(index);
    }
}

pub(super) struct Editor<'a, K, T> {
    window: &'a mut Window<T>,
    journal: &'a mut Journal<(K, Change<T>)>,
    index: u64,
    key: K,
}

impl<K, T> std::ops::Deref for Editor<'_, K, T> {
    type Target = Window<T>;
    fn deref(&self) -> &Window<T> {
        self.window
    }
}

impl<K: Copy, T: Clone> Editor<'_, K, T> {
    /// Gives the new item's number.
    pub(super) fn push(&mut self, item: T) -> u64 {
        self.window.items.push_back(item);
        self.note(Change::Pushed);
        self.window.end() - 1
    }

    pub(super) fn replace(&mut self, seq: u64, item: T) {
        if let Some(old) = self.window.get_mut(seq).map(|slot| std::mem::replace(slot, item)) {
            self.note(Change::Replaced(seq, old));
        }
    }

    pub(super) fn pop_while(&mut self, done: impl Fn(u64, &T) -> bool) {
        while let Some(old) = self.window.items.pop_front_if(|item| done(self.window.base, item)) {
            self.window.base += 1;
            self.note(Change::Popped(old));
        }
    }

    /// Renumbers an empty window.
    pub(super) fn rebase(&mut self, base: u64) {
        assert!(self.window.items.is_empty());
        let old = std::mem::replace(&mut self.window.base, base);
        self.note(Change::Rebased(old));
    }

    fn note(&mut self, change: Change<T>) {
        self.journal.note(self.index, || (self.key, change));
    }
}
