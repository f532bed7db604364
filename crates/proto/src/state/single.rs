//! A table of at most one row. It lies in the state itself, so reading it does not wait for the heap.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::tables::journal::{Journal, Journaled};

#[derive(Clone, Debug)]
pub(crate) struct Single<V> {
    row: Option<V>,
    journal: Journal<Option<V>>,
}

impl<V> Default for Single<V> {
    fn default() -> Self {
        Self { row: None, journal: Journal::default() }
    }
}

impl<V> Single<V> {
    pub(crate) fn get(&self) -> Option<&V> {
        self.row.as_ref()
    }

    pub(super) fn set(&mut self, index: u64, value: V) {
        let old = self.row.replace(value);
        self.journal.note(index, || old);
    }
}

impl<V> Journaled for Single<V> {
    fn undo(&mut self, index: u64) {
        while let Some(old) = self.journal.pop_after(index) {
            self.row = old;
        }
    }

    fn commit(&mut self, index: u64) {
        self.journal.commit(index, |_| {});
    }
}

/// As a map, which is how snapshots have always had it.
impl<V: Serialize> Serialize for Single<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.row.iter().map(|value| ((), value)))
    }
}

impl<'de, V: Deserialize<'de>> Deserialize<'de> for Single<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self { row: FxHashMap::<(), V>::deserialize(deserializer)?.remove(&()), ..Self::default() })
    }
}
