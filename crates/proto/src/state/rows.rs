//! A shard's actors by slot, of which there can be too many for a table to copy or grow in one step.
//!
//! The first slots are in a plain table. The rest lie in buckets, which a copy for a snapshot shares.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeMap};

use super::{Actor, DirectMap};
use crate::tables::journal::{put, shrink};

const PLAIN_SLOTS: u32 = 2048;
const BUCKETS: usize = 1024;

type Bucket = FxHashMap<u32, Actor>;

#[derive(Clone, Debug, Default)]
pub(crate) struct Rows {
    plain: DirectMap<u32, Actor>,
    /// Empty until one is needed.
    buckets: Vec<Option<Arc<Bucket>>>,
    len: usize,
}

impl Rows {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub(crate) fn get(&self, slot: &u32) -> Option<&Actor> {
        if *slot < PLAIN_SLOTS {
            return self.plain.get(slot);
        }
        self.spilled(slot)
    }

    /// Fetches one of the first slots' rows into the cache, without waiting for it.
    #[inline]
    pub(crate) fn prefetch(&self, slot: u32) {
        self.plain.prefetch(slot);
    }

    fn spilled(&self, slot: &u32) -> Option<&Actor> {
        self.buckets.get(*slot as usize % BUCKETS)?.as_ref()?.get(slot)
    }

    pub(crate) fn contains_key(&self, slot: &u32) -> bool {
        self.get(slot).is_some()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&u32, &Actor)> {
        self.plain.iter().chain(self.buckets.iter().flatten().flat_map(|bucket| bucket.iter()))
    }

    pub(crate) fn values(&self) -> impl Iterator<Item = &Actor> {
        self.iter().map(|(_, actor)| actor)
    }

    #[inline]
    pub(super) fn get_mut(&mut self, slot: &u32) -> Option<&mut Actor> {
        if *slot < PLAIN_SLOTS { self.plain.get_mut(slot) } else { self.home(*slot).get_mut(slot) }
    }

    /// Gives the actor that was there.
    pub(super) fn put(&mut self, slot: u32, actor: Option<Actor>) -> Option<Actor> {
        let added = usize::from(actor.is_some());
        let old = match actor {
            _ if slot >= PLAIN_SLOTS => {
                let old = put(self.home(slot), slot, actor);
                shrink(self.home(slot));
                old
            }
            Some(actor) => self.plain.insert(slot, actor),
            None => self.plain.remove(&slot),
        };
        self.len = self.len + added - usize::from(old.is_some());
        old
    }

    fn home(&mut self, slot: u32) -> &mut Bucket {
        self.buckets.resize(BUCKETS, None);
        Arc::make_mut(self.buckets[slot as usize % BUCKETS].get_or_insert_default())
    }
}

impl std::ops::Index<&u32> for Rows {
    type Output = Actor;
    fn index(&self, slot: &u32) -> &Actor {
        self.get(slot).expect("the slot has an actor")
    }
}

impl Serialize for Rows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        self.iter().try_for_each(|(slot, actor)| map.serialize_entry(slot, actor))?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for Rows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut rows = Self::default();
        Bucket::deserialize(deserializer)?
            .into_iter()
            .for_each(|(slot, actor)| drop(rows.put(slot, Some(actor))));
        Ok(rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_shares_all_but_the_first_slots_and_reads_as_one_map() {
        let mut rows = Rows::default();
        (0..50_000).for_each(|slot| drop(rows.put(slot, Some(Actor::default()))));
        let copy = rows.clone();
        rows.put(7, None);
        rows.get_mut(&30_000).unwrap().started = true;
        let copied =
            (0..50_000).filter(|slot| !rows.get(slot).is_some_and(|it| std::ptr::eq(it, &copy[slot])));
        assert!(copied.count() < 2200 && !copy[&30_000].started);

        let bytes = postcard::to_stdvec(&rows).unwrap();
        let (map, again): (Bucket, Rows) =
            (postcard::from_bytes(&bytes).unwrap(), postcard::from_bytes(&bytes).unwrap());
        assert_eq!([map.len(), again.len(), rows.len(), copy.len() - 1], [49_999; 4]);
        assert!(map[&30_000].started && again[&30_000].started && !again.contains_key(&7));
    }
}
