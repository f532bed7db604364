//! The table of [`Fact`]s, in which those of one set's stops are found without a look at every other set's.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeMap};

use super::Fact;
use crate::{
    Moment, SetId, meter,
    tables::journal::{Map, put, shrink},
};

const SET_BUCKETS: usize = 128;

/// A copy for a snapshot shares the buckets.
#[derive(Clone, Debug, Default)]
pub(crate) struct Facts {
    /// The first has all that [belong](Fact::set_of_stops) to no set's stops.
    buckets: Vec<Option<Arc<FxHashMap<Fact, Moment>>>>,
    len: usize,
}

impl Fact {
    fn set_of_stops(self) -> Option<SetId> {
        match self {
            Self::Stopped(set, _)
            | Self::Asked(set, _)
            | Self::Open(set, ..)
            | Self::Watched(set, _)
            | Self::Takers(set, ..)
            | Self::Lifted(set, ..)
            | Self::LeftStopped(set, _) => Some(set),
            _ => None,
        }
    }
}

fn home(set: Option<SetId>) -> usize {
    set.map_or(0, |set| 1 + set.0 as usize % SET_BUCKETS)
}

impl Facts {
    fn bucket(&self, set: Option<SetId>) -> Option<&FxHashMap<Fact, Moment>> {
        self.buckets.get(home(set))?.as_deref()
    }

    #[inline]
    pub(crate) fn get(&self, fact: &Fact) -> Option<&Moment> {
        self.bucket(fact.set_of_stops())?.get(fact)
    }

    pub(crate) fn contains_key(&self, fact: &Fact) -> bool {
        self.get(fact).is_some()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&Fact, &Moment)> {
        meter::walk(self.buckets.iter().flatten().flat_map(|rows| rows.iter()))
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &Fact> {
        self.iter().map(|(fact, _)| fact)
    }

    /// This set's `Stopped`, `Asked`, `Open`, `Watched`, `Takers`, `Lifted` and `LeftStopped`.
    pub(crate) fn of_stops(&self, set: SetId) -> impl Iterator<Item = (&Fact, &Moment)> {
        let near = meter::walk(self.bucket(Some(set)).into_iter().flatten());
        near.filter(move |(fact, _)| fact.set_of_stops() == Some(set))
    }
}

impl Map<Fact, Moment> for Facts {
    const EMPTY: &'static Self = &Self { buckets: Vec::new(), len: 0 };

    fn has_no_rows(&self) -> bool {
        self.len == 0
    }

    fn put(&mut self, fact: Fact, at: Option<Moment>) -> Option<Moment> {
        if at.is_none() && !self.contains_key(&fact) {
            return None;
        }
        let place = home(fact.set_of_stops());
        self.buckets.resize(self.buckets.len().max(place + 1), None);
        let rows = Arc::make_mut(self.buckets[place].get_or_insert_default());
        let old = put(rows, fact, at);
        shrink(rows);
        self.len = self.len + usize::from(at.is_some()) - usize::from(old.is_some());
        old
    }

    fn shrink(&mut self) {}

    fn unshared(&self) -> usize {
        0
    }
}

/// As one map.
impl Serialize for Facts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        let mut rows = self.buckets.iter().flatten().flat_map(|rows| rows.iter());
        rows.try_for_each(|(fact, at)| map.serialize_entry(fact, at))?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for Facts {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut facts = Self::default();
        for (fact, at) in FxHashMap::<Fact, Moment>::deserialize(deserializer)? {
            facts.put(fact, Some(at));
        }
        Ok(facts)
    }
}
