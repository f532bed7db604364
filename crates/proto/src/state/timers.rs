//! A shard's timers, of which there can be too many for a table to copy, grow or list in one step.
//!
//! The first few lie in one small table, since most shards have no more and each further step through memory is a
//! cache miss. The others lie in a fixed number of buckets, which a copy for a snapshot shares. A new leader reads
//! them all one by one, and a timer stays where it is until it goes.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeMap};

use super::{Event, Events, Owing, State, Timer};
use crate::{
    Span, UpperTime,
    group::scatter,
    tables::journal::{Journal, Journaled, put},
    timer_lists::TimerList,
};

/// An actor's slot, and the key that it chose.
pub(crate) type TimerId = (u32, u64);

const FEW_MAX: usize = 512;
const SPILL_BUCKETS: usize = 512;

/// What few timers have. It goes when its timer does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TimerTerms {
    /// Its turn must end within this of its falling due.
    pub deadline: Option<Span>,
    /// How long before that it was set. Zero if that is not known.
    pub waited: Span,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum TimerNote {
    /// A safety turn has set or cancelled it, while an ordinary turn of its actor had yet to count.
    Touched,
    /// No such turn is left.
    Untouched,
    /// Its actor has been told that its turn has failed.
    Told,
    /// It has a deadline, and falls due no sooner than this.
    Due(UpperTime),
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Timers {
    few: FxHashMap<TimerId, Timer>,
    /// Empty until there have been more than a few.
    buckets: Vec<Option<Arc<FxHashMap<TimerId, Timer>>>>,
    journal: Journal<(TimerId, Option<Timer>)>,
}

impl Timers {
    /// The few count as the last one.
    pub(crate) const BUCKETS: usize = SPILL_BUCKETS + 1;

    pub(crate) fn get(&self, id: &TimerId) -> Option<&Timer> {
        self.few.get(id).or_else(|| self.spilled(id))
    }

    fn spilled(&self, id: &TimerId) -> Option<&Timer> {
        self.buckets.get(home(id))?.as_ref()?.get(id)
    }

    pub(crate) fn bucket(&self, at: usize) -> impl Iterator<Item = (&TimerId, &Timer)> {
        let rows = if at == SPILL_BUCKETS {
            Some(&self.few)
        } else {
            self.buckets.get(at).and_then(Option::as_deref)
        };
        rows.into_iter().flatten()
    }

    fn put(&mut self, id: TimerId, timer: Option<Timer>) -> Option<Timer> {
        if self.few.len() < FEW_MAX && self.spilled(&id).is_none() || self.few.contains_key(&id) {
            return put(&mut self.few, id, timer);
        }
        self.buckets.resize(SPILL_BUCKETS, None);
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
    scatter(id, SPILL_BUCKETS as u64) as usize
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
        if self.added.told_timers.contains_key(&id) {
            self.added.told_timers.set(index, id, None);
        }
        if self.added.timer_dues.contains_key(&id) {
            self.added.timer_dues.set(index, id, None);
        }
        self.disown_stand_in(index, Owing::Timer(id));
    }

    pub(super) fn note_timer(&mut self, index: u64, id: TimerId, note: &TimerNote) {
        let version = self.actors.get(&id.0).map(|actor| actor.latch_version);
        match note {
            TimerNote::Touched => self.added.touched_timers.set(index, id, version),
            TimerNote::Untouched => self.added.touched_timers.set(index, id, None),
            TimerNote::Due(due) => self.added.timer_dues.set(index, id, Some(*due)),
            TimerNote::Told => self.added.told_timers.set(index, id, Some(())),
        }
    }

    /// Whether a safety turn has set or cancelled it since this version of the latch.
    pub(super) fn is_touched_since(&self, id: TimerId, saw: u64) -> bool {
        self.added.touched_timers.get(&id).is_some_and(|&version| saw < version)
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
        let spilled: usize = self.buckets.iter().flatten().map(|it| it.len()).sum();
        let mut map = serializer.serialize_map(Some(self.few.len() + spilled))?;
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::{Blob, Kind, LowerTime};

    #[test]
    fn each_timer_is_in_one_place_while_their_number_passes_the_few_and_falls_back() {
        let (mut timers, mut expected) = (Timers::default(), BTreeMap::new());
        for step in 0..40_000_u64 {
            let id = (0, scatter(step, 2 * FEW_MAX as u64));
            let timer = Timer {
                due: LowerTime(step as i64),
                slack: Span::ZERO,
                kind: Kind(0),
                payload: Blob::default(),
            };
            let sets = scatter((step, 1), 10) < if step / 4_000 % 2 == 0 { 9 } else { 2 };
            let old = if sets { expected.insert(id, timer.due) } else { expected.remove(&id) };
            assert_eq!(timers.put(id, sets.then_some(timer)).map(|timer| timer.due), old);
            assert_eq!(timers.get(&id).map(|timer| &timer.due), expected.get(&id));
            if step % 1_000 == 0 {
                let all = (0..Timers::BUCKETS).flat_map(|at| timers.bucket(at));
                let mut all: Vec<_> = all.map(|(id, timer)| (id, &timer.due)).collect();
                all.sort();
                assert!(all.into_iter().eq(&expected));
            }
        }
        assert!(!timers.buckets.is_empty());
    }
}
