//! A map that finds a shard's stream, an actor or a node by its number, with no hashing.
//!
//! Their rows lie side by side, behind an index of two bytes for each possible key. Clients have random names, so
//! theirs are hashed, as is any number too large for the index.

use std::hash::Hash;

use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeMap};

use super::journal::shrink;
use crate::{
    Peer,
    cache::fetch,
    wire::{Party, StreamKey, line::Line},
};

/// Marks a key that has no row. Smaller keys are indexed, so no row has this place.
const ABSENT: u16 = u16::MAX;

pub(crate) trait Numbered: Copy + Eq + Hash {
    /// A number that no other key has, or else `usize::MAX`. Keys that are used together should be close.
    fn number(self) -> usize {
        usize::MAX
    }
}

impl Numbered for Line {}

impl Numbered for u32 {
    #[inline]
    fn number(self) -> usize {
        self as usize
    }
}

impl Numbered for Peer {
    #[inline]
    fn number(self) -> usize {
        if let Self::Node(node) = self { node.0 as usize } else { usize::MAX }
    }
}

impl Numbered for Party {
    #[inline]
    fn number(self) -> usize {
        if let Self::Shard(shard) = self { shard.0 as usize } else { usize::MAX }
    }
}

impl Numbered for StreamKey {
    #[inline]
    fn number(self) -> usize {
        match (self.party, self.track.number()) {
            // Few tracks are in use, so 32 neighbours share a line of the index for each.
            (Party::Shard(shard), track @ ..16) => {
                (shard.0 as usize / 32 * 16 + track) * 32 + shard.0 as usize % 32
            }
            _ => usize::MAX,
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct DirectMap<K, V> {
    places: Vec<u16>,
    rows: Vec<(K, V)>,
    hashed: FxHashMap<K, V>,
}

impl<K, V> DirectMap<K, V> {
    pub(super) const fn new() -> Self {
        Self { places: Vec::new(), rows: Vec::new(), hashed: FxHashMap::with_hasher(FxBuildHasher) }
    }
}

impl<K, V> Default for DirectMap<K, V> {
    fn default() -> Self {
        Self::new()
    }
}

fn is_indexed(key: impl Numbered) -> bool {
    key.number() < ABSENT.into()
}

impl<K: Numbered, V> DirectMap<K, V> {
    /// Past the last row if it has none.
    #[inline]
    fn place(&self, key: K) -> usize {
        self.places.get(key.number()).map_or(usize::MAX, |&place| place.into())
    }

    #[inline]
    pub(crate) fn get(&self, key: &K) -> Option<&V> {
        match self.rows.get(self.place(*key)) {
            Some((_, value)) => Some(value),
            None if self.hashed.is_empty() => None,
            None => self.get_hashed(*key),
        }
    }

    #[inline]
    pub(crate) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let place = self.place(*key);
        if place < self.rows.len() { Some(&mut self.rows[place].1) } else { self.get_hashed_mut(*key) }
    }

    /// Fetches a row into the cache, without waiting for it.
    #[inline]
    pub(crate) fn prefetch(&self, key: K) {
        self.rows.get(self.place(key)).into_iter().for_each(fetch);
    }

    #[inline(never)]
    fn get_hashed(&self, key: K) -> Option<&V> {
        if is_indexed(key) { None } else { self.hashed.get(&key) }
    }

    #[inline(never)]
    fn get_hashed_mut(&mut self, key: K) -> Option<&mut V> {
        if is_indexed(key) { None } else { self.hashed.get_mut(&key) }
    }

    #[inline]
    pub(crate) fn get_or_insert_with(&mut self, key: K, new: impl FnOnce() -> V) -> &mut V {
        let place = self.place(key);
        if place < self.rows.len() { &mut self.rows[place].1 } else { self.hash_or_add(key, new) }
    }

    #[inline(never)]
    fn hash_or_add(&mut self, key: K, new: impl FnOnce() -> V) -> &mut V {
        if !is_indexed(key) {
            return self.hashed.entry(key).or_insert_with(new);
        }
        self.places.resize(self.places.len().max(key.number() + 1), ABSENT);
        self.places[key.number()] = self.rows.len() as u16;
        &mut self.rows.push_mut((key, new())).1
    }

    pub(crate) fn insert(&mut self, key: K, value: V) -> Option<V> {
        if let Some(old) = self.get_mut(&key) {
            return Some(std::mem::replace(old, value));
        }
        self.hash_or_add(key, || value);
        None
    }

    pub(crate) fn remove(&mut self, key: &K) -> Option<V> {
        if !is_indexed(*key) {
            return self.hashed.remove(key);
        }
        let place = self.place(*key);
        let last = self.rows.get(place..)?.last()?.0;
        self.places[last.number()] = place as u16;
        self.places[key.number()] = ABSENT;
        Some(self.rows.swap_remove(place).1)
    }

    pub(crate) fn retain(&mut self, mut keep: impl FnMut(&K, &mut V) -> bool) {
        for place in (0..self.rows.len()).rev() {
            let (key, value) = &mut self.rows[place];
            if !keep(key, value) {
                let key = *key;
                self.remove(&key);
            }
        }
        self.hashed.retain(keep);
    }

    /// Keeps its memory.
    pub(crate) fn clear(&mut self) {
        self.rows.drain(..).for_each(|(key, _)| self.places[key.number()] = ABSENT);
        self.hashed.clear();
    }

    /// Gives back the memory that a crowd of clients took.
    pub(crate) fn shrink(&mut self) {
        shrink(&mut self.hashed);
    }

    pub(crate) fn contains_key(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub(crate) fn len(&self) -> usize {
        self.rows.len() + self.hashed.len()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&K, &V)> + Clone {
        self.rows.iter().map(|(key, value)| (key, value)).chain(&self.hashed)
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.rows.iter_mut().map(|(key, value)| (&*key, value)).chain(&mut self.hashed)
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &K> + Clone {
        self.iter().map(|(key, _)| key)
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &V> + Clone {
        self.iter().map(|(_, value)| value)
    }

    pub(crate) fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.iter_mut().map(|(_, value)| value)
    }
}

impl<K: Numbered, V> std::ops::Index<&K> for DirectMap<K, V> {
    type Output = V;
    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key has a row")
    }
}

impl<K: Numbered + Serialize, V: Serialize> Serialize for DirectMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len()))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }
}

impl<'de, K: Numbered + Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de> for DirectMap<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = Self::default();
        for (key, value) in Vec::<(K, V)>::deserialize(deserializer)? {
            map.insert(key, value);
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_acts_as_a_map_on_both_sides_of_the_index(
            steps in prop::collection::vec((0u8..5, prop_oneof![0u32..6, 65_532u32..65_538], any::<u8>()), 1..80),
        ) {
            let (mut direct, mut plain) = (DirectMap::default(), BTreeMap::new());
            for (step, key, value) in steps {
                match step {
                    0 | 1 => prop_assert_eq!(direct.insert(key, value), plain.insert(key, value)),
                    2 => prop_assert_eq!(direct.remove(&key), plain.remove(&key)),
                    3 => prop_assert_eq!(direct.get_or_insert_with(key, || value), plain.entry(key).or_insert(value)),
                    _ if value < 32 => _ = (direct.clear(), plain.clear()),
                    _ => {
                        direct.retain(|_, other| *other % 4 != value % 4);
                        plain.retain(|_, other| *other % 4 != value % 4);
                    }
                }
                prop_assert!((0..6).chain(65_532..65_538).all(|key| direct.get(&key) == plain.get(&key)));
                let bytes = postcard::to_stdvec(&direct).unwrap();
                prop_assert_eq!(&postcard::from_bytes::<BTreeMap<u32, u8>>(&bytes).unwrap(), &plain);
                prop_assert!(postcard::from_bytes::<DirectMap<u32, u8>>(&bytes).unwrap().iter().count() == plain.len());
            }
        }
    }
}
