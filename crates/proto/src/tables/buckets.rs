//! A map that can be too large to copy, grow or list in one step.
//!
//! The first few rows lie in one small table, since most maps have no more and each further step through memory is a
//! cache miss. The others lie in a fixed number of buckets, which a copy for a snapshot shares. A row stays where it is
//! until it goes, so the buckets can be read one by one.

use std::{hash::Hash, sync::Arc};

use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeMap};

use super::{
    journal::{Map, Table, put},
    scatter,
};
use crate::meter;

const FEW_MAX: usize = 512;
const SPILL_BUCKETS: usize = 512;
/// The few count as the last one.
pub(crate) const BUCKETS: usize = SPILL_BUCKETS + 1;

/// For one that grows with a backlog.
pub(crate) type LargeTable<K, V> = Table<K, V, Buckets<K, V>>;

#[derive(Clone, Debug)]
pub(crate) struct Buckets<K, V> {
    few: FxHashMap<K, V>,
    /// Empty until there have been more than a few.
    buckets: Vec<Option<Arc<FxHashMap<K, V>>>>,
    len: usize,
}

impl<K, V> Buckets<K, V> {
    const fn new() -> Self {
        Self { few: FxHashMap::with_hasher(FxBuildHasher), buckets: Vec::new(), len: 0 }
    }
}

impl<K, V> Default for Buckets<K, V> {
    fn default() -> Self {
        Self::new()
    }
}

impl<K: Hash + Eq, V> Buckets<K, V> {
    #[inline]
    pub(crate) fn get(&self, key: &K) -> Option<&V> {
        if self.len == 0 { None } else { self.find(key) }
    }

    fn find(&self, key: &K) -> Option<&V> {
        self.few.get(key).or_else(|| self.spilled(key))
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub(crate) fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    fn spilled(&self, key: &K) -> Option<&V> {
        self.buckets.get(home(key))?.as_ref()?.get(key)
    }

    pub(crate) fn bucket(&self, at: usize) -> impl Iterator<Item = (&K, &V)> {
        let rows = if at == SPILL_BUCKETS {
            Some(&self.few)
        } else {
            self.buckets.get(at).and_then(Option::as_deref)
        };
        meter::walk(rows.into_iter().flatten())
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        (0..self.buckets.len()).chain([SPILL_BUCKETS]).flat_map(|at| self.bucket(at))
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }
}

fn home(key: &impl Hash) -> usize {
    scatter(key, SPILL_BUCKETS as u64) as usize
}

impl<K: Hash + Eq + Clone + 'static, V: Clone + 'static> Map<K, V> for Buckets<K, V> {
    const EMPTY: &'static Self = &Self::new();

    fn has_no_rows(&self) -> bool {
        self.len == 0
    }

    fn put(&mut self, key: K, value: Option<V>) -> Option<V> {
        self.len += usize::from(value.is_some());
        let old = if self.few.len() < FEW_MAX && self.spilled(&key).is_none() || self.few.contains_key(&key) {
            put(&mut self.few, key, value)
        } else if value.is_none() && self.spilled(&key).is_none() {
            None
        } else {
            self.buckets.resize(SPILL_BUCKETS, None);
            let rows = Arc::make_mut(self.buckets[home(&key)].get_or_insert_default());
            let old = put(rows, key, value);
            if rows.capacity() > 8 * rows.len() + 8 {
                rows.shrink_to(2 * rows.len());
            }
            old
        };
        self.len -= usize::from(old.is_some());
        old
    }

    fn shrink(&mut self) {}

    fn unshared(&self) -> usize {
        self.few.len()
    }
}

/// As one map.
impl<K: Hash + Eq + Serialize, V: Serialize> Serialize for Buckets<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }
}

impl<'de, K: Hash + Eq + Clone + Deserialize<'de> + 'static, V: Clone + Deserialize<'de> + 'static>
    Deserialize<'de> for Buckets<K, V>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut rows = Self::default();
        for (key, value) in FxHashMap::deserialize(deserializer)? {
            rows.put(key, Some(value));
        }
        Ok(rows)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn each_row_is_in_one_place_while_their_number_passes_the_few_and_falls_back() {
        let (mut rows, mut expected) = (Buckets::default(), BTreeMap::new());
        for step in 0..40_000_u64 {
            let key = scatter(step, 2 * FEW_MAX as u64);
            let sets = scatter((step, 1), 10) < if step / 4_000 % 2 == 0 { 9 } else { 2 };
            let old = if sets { expected.insert(key, step) } else { expected.remove(&key) };
            assert_eq!(rows.put(key, sets.then_some(step)), old);
            assert_eq!((rows.get(&key), rows.len), (expected.get(&key), expected.len()));
            if step % 1_000 == 0 {
                let mut all: Vec<_> = (0..BUCKETS).flat_map(|at| rows.bucket(at)).collect();
                all.sort();
                assert!(all.into_iter().eq(&expected));
            }
        }
        assert!(!rows.buckets.is_empty());
    }
}
