//! Containers that remember how to undo each change until its entry is committed.
//!
//! A shard's state always reflects its whole log, so a follower can lead at once. The price is that a
//! replica must be able to step back when a new leader overrules its last entries.

use std::{collections::VecDeque, hash::Hash};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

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

    pub(crate) fn commit(&mut self, index: u64, mut forget: impl FnMut(U)) {
        self.committed = index;
        self.changes.front().into_iter().for_each(|first| (1..4).for_each(|at| fetch_after(first, at)));
        while let Some((_, change)) = self.changes.pop_front_if(|(at, _)| *at <= index) {
            forget(change);
        }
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
pub(crate) trait Map<K, V>: Default {
    /// Gives the row that was there.
    fn put(&mut self, key: K, value: Option<V>) -> Option<V>;
    fn shrink(&mut self);
    /// How many rows a copy does not share.
    fn unshared(&self) -> usize;
}

impl<K: Hash + Eq, V> Map<K, V> for FxHashMap<K, V> {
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

impl<K: Numbered, V> Map<K, V> for DirectMap<K, V> {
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

#[derive(Debug, Serialize, Deserialize)]
#[serde(bound = "M: Serialize + DeserializeOwned")]
pub(crate) struct Table<K, V, M = FxHashMap<K, V>> {
    rows: M,
    #[serde(skip)]
    journal: Journal<(K, Option<V>)>,
}

/// For one that plain messages look at.
pub(crate) type DirectTable<K, V> = Table<K, V, DirectMap<K, V>>;

impl<K: Clone, V: Clone, M: Map<K, V> + Clone> Clone for Table<K, V, M> {
    fn clone(&self) -> Self {
        meter::add(self.rows.unshared() * meter::CHANGE);
        Self { rows: self.rows.clone(), journal: self.journal.clone() }
    }
}

impl<K, V, M: Default> Default for Table<K, V, M> {
    fn default() -> Self {
        Self { rows: M::default(), journal: Journal::default() }
    }
}

impl<K, V, M> std::ops::Deref for Table<K, V, M> {
    type Target = M;
    fn deref(&self) -> &M {
        &self.rows
    }
}

impl<K: Clone, V, M: Map<K, V>> Table<K, V, M> {
    pub(crate) fn set(&mut self, index: u64, key: K, value: Option<V>) {
        let old = self.rows.put(key.clone(), value);
        self.journal.note(index, || (key, old));
    }
}

impl<K, V, M: Map<K, V>> Journaled for Table<K, V, M> {
    fn undo(&mut self, index: u64) {
        while let Some((key, old)) = self.journal.pop_after(index) {
            self.rows.put(key, old);
        }
    }

    fn commit(&mut self, index: u64) {
        self.journal.commit(index, drop);
        self.rows.shrink();
    }
}

/// Reads a number that is counted up from there, and so must leave room.
pub(crate) fn counted<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let number = u64::deserialize(deserializer)?;
    (number < SEQ_MAX).then_some(number).ok_or_else(|| serde::de::Error::custom("a number is out of range"))
}
