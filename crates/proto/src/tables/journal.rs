//! Containers that remember how to undo each change until its entry is committed.
//!
//! A shard's state always reflects its whole log, so a follower can lead at once. The price is that a
//! replica must be able to step back when a new leader overrules its last entries.

use std::{collections::VecDeque, hash::Hash};

use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::direct::{DirectMap, Numbered};
use crate::{cache::fetch_after, meter, wire::SEQ_MAX};

pub(crate) trait Journaled {
    /// Undoes the changes of the entries after `index`.
    fn undo(&mut self, index: u64);
    /// Makes the changes up to `index` permanent.
    fn commit(&mut self, index: u64);
}

/// Changes with the index of their entry.
#[derive(Clone, Debug)]
pub(crate) struct Journal<U> {
    changes: VecDeque<(u64, U)>,
    /// An entry that is committed before it is applied needs no way back.
    committed: u64,
}

impl<U> Journal<U> {
    pub(crate) fn needs(&self, index: u64) -> bool {
        index > self.committed
    }

    pub(crate) fn note(&mut self, index: u64, change: impl FnOnce() -> U) {
        if self.needs(index) {
            fetch_after(self.changes.push_back_mut((index, change())), 2);
        }
    }

    /// The latest change, if it belongs to this entry.
    pub(crate) fn last_of(&mut self, index: u64) -> Option<&mut U> {
        self.changes.back_mut().filter(|(at, _)| *at == index).map(|(_, change)| change)
    }

    /// The changes of the entries after `index`, in order.
    pub(crate) fn after(&self, index: u64) -> impl Iterator<Item = &U> {
        self.changes.range(self.changes.partition_point(|(at, _)| *at <= index)..).map(|(_, change)| change)
    }

    pub(crate) fn pop_after(&mut self, index: u64) -> Option<U> {
        self.committed = self.committed.min(index);
        self.changes.pop_back_if(|(at, _)| *at > index).map(|(_, change)| change)
    }

    #[inline]
    pub(crate) fn commit(&mut self, index: u64, forget: impl FnMut(&U)) {
        self.committed = index;
        if !self.changes.is_empty() {
            self.forget_until(index, forget);
        }
    }

    fn forget_until(&mut self, index: u64, mut forget: impl FnMut(&U)) {
        self.changes.front().into_iter().for_each(|first| (1..4).for_each(|at| fetch_after(first, at)));
        let committed = self.changes.iter().take_while(|(at, _)| *at <= index);
        let count = committed.inspect(|(_, change)| forget(change)).count();
        self.changes.drain(..count);
        shrink_queue(&mut self.changes);
    }
}

/// Gives the row that was there.
pub(crate) fn put<K: Hash + Eq, V>(rows: &mut FxHashMap<K, V>, key: K, value: Option<V>) -> Option<V> {
    match value {
        Some(value) => rows.insert(key, value),
        None => rows.remove(&key),
    }
}

pub(crate) fn shrink<K: Hash + Eq, V>(rows: &mut FxHashMap<K, V>) {
    if rows.capacity() > 8 * rows.len() + 4096 {
        rows.shrink_to(2 * rows.len());
    }
}

/// Gives back the memory that a burst took.
pub(crate) fn shrink_queue<T>(queue: &mut VecDeque<T>) {
    if queue.capacity() > 8 * queue.len() + 4096 {
        queue.shrink_to(2 * queue.len());
    }
}

impl<U> Default for Journal<U> {
    fn default() -> Self {
        Self { changes: VecDeque::new(), committed: 0 }
    }
}

/// Where a [`Table`] keeps its rows.
pub(crate) trait Map<K, V>: Default + 'static {
    const EMPTY: &'static Self;

    fn has_no_rows(&self) -> bool;
    /// Gives the row that was there.
    fn put(&mut self, key: K, value: Option<V>) -> Option<V>;
    fn shrink(&mut self);
    /// How many rows a copy does not share.
    fn unshared(&self) -> usize;
}

impl<K: Hash + Eq + 'static, V: 'static> Map<K, V> for FxHashMap<K, V> {
    const EMPTY: &'static Self = &Self::with_hasher(FxBuildHasher);

    fn has_no_rows(&self) -> bool {
        self.is_empty()
    }

    fn put(&mut self, key: K, value: Option<V>) -> Option<V> {
        put(self, key, value)
    }

    fn shrink(&mut self) {
        shrink(self);
    }

    fn unshared(&self) -> usize {
        self.len()
    }
}

impl<K: Numbered + 'static, V: 'static> Map<K, V> for DirectMap<K, V> {
    const EMPTY: &'static Self = &Self::new();

    fn has_no_rows(&self) -> bool {
        self.len() == 0
    }

    fn put(&mut self, key: K, value: Option<V>) -> Option<V> {
        match value {
            Some(value) => self.insert(key, value),
            None => self.remove(&key),
        }
    }

    fn shrink(&mut self) {
        DirectMap::shrink(self);
    }

    fn unshared(&self) -> usize {
        self.len()
    }
}

/// A shard has about ninety, and nearly all are empty or unchanged nearly always. So one takes three words of the
/// state, which tell both without a look at the heap.
#[derive(Debug)]
pub(crate) struct Table<K, V, M = FxHashMap<K, V>> {
    /// `None` if it has no rows, and no change to undo.
    filled: Option<Box<Filled<K, V, M>>>,
    /// An entry that is committed before it is applied needs no way back.
    committed: u64,
    /// Whether the next commit has anything to do.
    is_changed: bool,
}

#[derive(Clone, Debug)]
struct Filled<K, V, M> {
    rows: M,
    journal: Journal<(K, Option<V>)>,
}

/// For one that plain messages look at.
pub(crate) type DirectTable<K, V> = Table<K, V, DirectMap<K, V>>;

impl<K: Clone, V: Clone, M: Map<K, V> + Clone> Clone for Table<K, V, M> {
    fn clone(&self) -> Self {
        meter::add(self.unshared() * meter::CHANGE);
        Self { filled: self.filled.clone(), ..*self }
    }
}

impl<K, V, M> Default for Table<K, V, M> {
    fn default() -> Self {
        Self { filled: None, committed: 0, is_changed: false }
    }
}

impl<K, V, M: Map<K, V>> std::ops::Deref for Table<K, V, M> {
    type Target = M;
    #[inline]
    fn deref(&self) -> &M {
        self.filled.as_ref().map_or(M::EMPTY, |filled| &filled.rows)
    }
}

impl<K, V, M: Map<K, V> + Serialize> Serialize for Table<K, V, M> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(serializer)
    }
}

impl<'de, K, V, M: Map<K, V> + Deserialize<'de>> Deserialize<'de> for Table<K, V, M> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let rows = M::deserialize(deserializer)?;
        Ok(Self { filled: (!rows.has_no_rows()).then(|| Filled::with(rows)), ..Self::default() })
    }
}

impl<K, V, M> Filled<K, V, M> {
    fn with(rows: M) -> Box<Self> {
        Box::new(Self { rows, journal: Journal::default() })
    }
}

impl<K: Clone, V, M: Map<K, V>> Table<K, V, M> {
    #[inline]
    pub(crate) fn set(&mut self, index: u64, key: K, value: Option<V>) {
        if value.is_some() || self.filled.is_some() {
            self.change(index, key, value);
        }
    }

    fn change(&mut self, index: u64, key: K, value: Option<V>) {
        let Filled { rows, journal } = &mut **self.filled.get_or_insert_with(|| Filled::with(M::default()));
        let old = rows.put(key.clone(), value);
        (journal.committed, self.is_changed) = (self.committed, true);
        journal.note(index, || (key, old));
    }
}

impl<K, V, M: Map<K, V>> Table<K, V, M> {
    #[inline(never)]
    fn commit_changes(&mut self) {
        let Some(Filled { rows, journal }) = self.filled.as_deref_mut() else { return };
        journal.commit(self.committed, |_| {});
        rows.shrink();
        self.is_changed = !journal.changes.is_empty();
        if !self.is_changed && rows.has_no_rows() {
            self.filled = None;
        }
    }
}

impl<K, V, M: Map<K, V>> Journaled for Table<K, V, M> {
    fn undo(&mut self, index: u64) {
        self.committed = self.committed.min(index);
        let Some(Filled { rows, journal }) = self.filled.as_deref_mut() else { return };
        while let Some((key, old)) = journal.pop_after(index) {
            rows.put(key, old);
        }
    }

    #[inline]
    fn commit(&mut self, index: u64) {
        self.committed = index;
        if self.is_changed {
            self.commit_changes();
        }
    }
}

/// Reads a number that is counted up from there, and so must leave room.
pub(crate) fn counted<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let number = u64::deserialize(deserializer)?;
    (number < SEQ_MAX).then_some(number).ok_or_else(|| serde::de::Error::custom("a number is out of range"))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_table_undoes_all_after_its_commit_and_holds_no_memory_while_empty(
            steps in prop::collection::vec((0u8..5, 0u8..3, any::<Option<u8>>(), 0usize..4), 1..60),
        ) {
            // The rows after each entry, from the last that is committed.
            let (mut table, mut committed, mut after) = (Table::<u8, u8>::default(), 0, vec![BTreeMap::new()]);
            for (step, key, value, count) in steps {
                let count = count.min(after.len() - 1);
                match step {
                    0 => {
                        after.truncate(after.len() - count);
                        table.undo(committed + after.len() as u64 - 1);
                    }
                    1 => {
                        committed += after.drain(..count).len() as u64;
                        table.commit(committed);
                        prop_assert!(after.len() > 1 || table.filled.is_some() != after[0].is_empty());
                    }
                    _ => {
                        let mut rows = after[after.len() - 1].clone();
                        match value {
                            Some(value) => rows.insert(key, value),
                            None => rows.remove(&key),
                        };
                        table.set(committed + after.len() as u64, key, value);
                        after.push(rows);
                    }
                }
                let read: Table<u8, u8> = postcard::from_bytes(&postcard::to_stdvec(&table).unwrap()).unwrap();
                for table in [&table, &read] {
                    prop_assert_eq!(&BTreeMap::from_iter((**table).clone()), &after[after.len() - 1]);
                }
            }
        }
    }
}
