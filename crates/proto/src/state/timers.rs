//! A shard's timers, of which there can be too many for a table to copy, grow or list in one step.
//!
//! They lie in a fixed number of buckets, which a copy for a snapshot shares, and a new leader reads one by one.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeMap};

use super::{
    Event, Events, State, Timer,
    journal::{Journal, Journaled, put},
};
use crate::{Span, group::scatter, timer_lists::TimerList};

/// An actor's slot, and the key that it chose.
pub(crate) type TimerId = (u32, u64);

/// What few timers have. It goes when its timer does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TimerTerms {
    /// Its turn must end within this of its falling due.
    pub deadline: Option<Span>,
    /// How long before that it was set. Only kept for a resume, or if a rule changes its terms.
    pub waited: Span,
}

#[derive(Clone, Debug)]
pub(crate) struct Timers {
    buckets: Vec<Option<Arc<FxHashMap<TimerId, Timer>>>>,
    journal: Journal<(TimerId, Option<Timer>)>,
}

impl Default for Timers {
    fn default() -> Self {
        Self { buckets: vec![None; Self::BUCKETS], journal: Journal::default() }
    }
}

impl Timers {
    pub(crate) const BUCKETS: usize = 512;

    pub(crate) fn get(&self, id: &TimerId) -> Option<&Timer> {
        self.buckets[home(id)].as_ref()?.get(id)
    }

    pub(crate) fn bucket(&self, at: usize) -> impl Iterator<Item = (&TimerId, &Timer)> {
        self.buckets[at].iter().flat_map(|rows| rows.iter())
    }

    fn put(&mut self, id: TimerId, timer: Option<Timer>) -> Option<Timer> {
        let bucket = &mut self.buckets[home(&id)];
        if timer.is_none() && bucket.is_none() {
            return None;
        }
        let rows = Arc::make_mut(bucket.get_or_insert_default());
        let old = put(rows, id, timer);
        if rows.capacity() > 8 * rows.len() + 8 {
            rows.shrink_to(2 * rows.len());
        }
        old
    }
}

fn home(id: &TimerId) -> usize {
    scatter(id, Timers::BUCKETS as u64) as usize
}

impl State {
    pub(super) fn read_timer_list(&mut self, index: u64, slot: u32, read: usize) {
        let left = self.added.timer_lists.get(&slot).filter(|list| read < list.bytes.len());
        let left = left.map(|list| TimerList { read, ..list.clone() });
        self.added.timer_lists.set(index, slot, left);
    }

    pub(super) fn set_timer(
        &mut self,
        index: u64,
        id: TimerId,
        timer: Option<Timer>,
        events: &mut Events<'_>,
    ) {
        let old = self.timers.put(id, timer);
        events.emit(|| Event::Timer { id, old: old.clone() });
        self.timers.journal.note(index, || (id, old));
        if self.added.timer_terms.contains_key(&id) {
            self.added.timer_terms.set(index, id, None);
        }
    }
}

impl Journaled for Timers {
    fn undo(&mut self, index: u64) {
        while let Some((id, old)) = self.journal.pop_after(index) {
            self.put(id, old);
        }
    }

    fn commit(&mut self, index: u64) {
        self.journal.commit(index, drop);
    }
}

/// As one map.
impl Serialize for Timers {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map =
            serializer.serialize_map(Some(self.buckets.iter().flatten().map(|it| it.len()).sum()))?;
        (0..Self::BUCKETS)
            .flat_map(|at| self.bucket(at))
            .try_for_each(|(id, timer)| map.serialize_entry(id, timer))?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for Timers {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut timers = Self::default();
        for (id, timer) in FxHashMap::deserialize(deserializer)? {
            timers.put(id, Some(timer));
        }
        Ok(timers)
    }
}
