//! A shard's [history](crate::history): two rings of records.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use super::ring::{Position, Records, Row};
use crate::{
    Blob, Kind,
    history::{Ring, RingMark, Seam, WallTime},
    tables::journal::{Journaled, Table},
};

const CHUNK_BYTES: usize = 4 << 10;

/// One record, as the log has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Note {
    pub ring: Ring,
    pub at: WallTime,
    pub slot: Option<u32>,
    /// An encoded [`Happened`](crate::history::Happened).
    pub what: Blob,
    pub latch: Option<Latching>,
}

/// What a record changes beside its ring. The first three are only in logs up to 0.8.0, and their kinds name resumes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Latching {
    Stop(Kind),
    Resume(Kind),
    Resumes(Vec<Kind>),
    /// Both rings have a [`Seam`] ahead of this record.
    Seam,
}

/// Those of each ring, the oldest first.
pub(crate) struct Seams(pub [Vec<Seam>; 2]);

impl Seams {
    pub(crate) fn mark(&self, ring: Ring, Position { next, at }: Position) -> RingMark {
        RingMark { next, at, seam: self.0[ring as usize].iter().copied().rfind(|seam| seam.next < next) }
    }
}

/// Whose records a ring has dropped since this replica loaded it.
#[derive(Clone, Debug)]
struct Drops {
    /// Nothing is known of the records below this number.
    known_from: u64,
    /// The number of each actor's latest. Spawned actors share one entry.
    latest: BTreeMap<u32, u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    rings: [Records; 2],
    /// Only in data up to 0.8.0, until the stops are adopted. By actor and resume: the first stop since that resume.
    stops: Table<(u32, Kind), (WallTime, Blob)>,
    #[serde(skip)]
    drops: [Option<Arc<Drops>>; 2],
}

impl History {
    /// Whether a ring surely still has all of an actor's records from this number on.
    pub(crate) fn has_all_of(&self, ring: Ring, slot: u32, from: u64) -> bool {
        self.drops[ring as usize].as_ref().is_some_and(|drops| {
            let latest = drops.latest.get(&slot.min(crate::FIRST_SPAWNED_SLOT));
            drops.known_from <= from && latest.is_none_or(|&latest| latest < from)
        })
    }

    /// What it notes is never undone, since that can only cost a reader a needless gap.
    fn drop_oldest(&mut self, index: u64, ring: Ring) {
        let records = &mut self.rings[ring as usize];
        let (known_from, first) = (records.start().next, records.first_within(ring.bytes_max()));
        if first == known_from {
            return;
        }
        let drops = self.drops[ring as usize]
            .get_or_insert_with(|| Drops { known_from, latest: BTreeMap::new() }.into());
        let dropped = records.rows_from(known_from).take_while(|(number, _)| *number < first);
        Arc::make_mut(drops).latest.extend(
            dropped.filter_map(|(number, row)| Some((row.slot?.min(crate::FIRST_SPAWNED_SLOT), number))),
        );
        records.drop_below(index, first);
    }

    pub(crate) fn ring(&self, ring: Ring) -> &Records {
        &self.rings[ring as usize]
    }

    /// Each with its actor, the resume that it awaits, and its record.
    pub(crate) fn former_stops(&self) -> impl Iterator<Item = (u32, Kind, WallTime, &Blob)> {
        self.stops.iter().map(|(&(slot, resume), (at, what))| (slot, resume, *at, what))
    }

    pub(super) fn forget_former_stops(&mut self, index: u64) {
        Vec::from_iter(self.stops.keys().copied())
            .into_iter()
            .for_each(|key| self.stops.set(index, key, None));
    }

    /// A copy without the entries after `index`.
    pub(crate) fn as_of(&self, index: u64) -> Self {
        let mut copy = self.clone();
        copy.undo(index);
        copy
    }

    pub(super) fn push(&mut self, index: u64, &Note { ring, at, slot, ref what, ref latch }: &Note) {
        match slot.zip(latch.clone()) {
            Some((slot, Latching::Stop(resume))) if !self.stops.contains_key(&(slot, resume)) => {
                self.stops.set(index, (slot, resume), Some((at, what.clone())))
            }
            Some((slot, Latching::Resume(resume))) => self.stops.set(index, (slot, resume), None),
            Some((slot, Latching::Resumes(all))) => {
                all.into_iter().for_each(|resume| self.stops.set(index, (slot, resume), None))
            }
            _ => {}
        }
        let order = self.rings.iter().fold(0, |sum: u64, records| sum.wrapping_add(records.end().next));
        let records = &mut self.rings[ring as usize];
        records.push(index, &Row { order, at, slot, what }, CHUNK_BYTES);
        self.drop_oldest(index, ring);
    }
}

impl super::State {
    /// Those of `history`, which may lack this state's latest entries.
    pub(crate) fn seams(&self, history: &History) -> Seams {
        let end = history.ring(Ring::Safety).end().next;
        let logged: BTreeMap<_, _> =
            self.added.seams.iter().filter(|(ends, _)| ends[Ring::Safety as usize] < end).collect();
        Seams(
            Ring::ALL.map(|ring| {
                logged.iter().map(|(ends, &&at)| Seam { next: ends[ring as usize], at }).collect()
            }),
        )
    }

    pub(super) fn apply_note(&mut self, index: u64, note: &Note) {
        if let (Some(slot), Some(Latching::Stop(resume))) = (note.slot, &note.latch)
            && slot < crate::FIRST_SPAWNED_SLOT
            && !self.added.history.stops.contains_key(&(slot, *resume))
        {
            let first = self.added.stop_entries.get(&slot).map_or(index, |&first| first.max(index));
            self.added.stop_entries.set(index, slot, Some(first));
        } else if let (Some(slot), Some(Latching::Resumes(_))) = (note.slot, &note.latch)
            && slot < crate::FIRST_SPAWNED_SLOT
        {
            // A resume's command must not pass for that of a stop in the same entry.
            self.added.stop_entries.set(index, slot, Some(index + 1));
        } else if let Some(Latching::Seam) = note.latch {
            let ends = Ring::ALL.map(|ring| self.added.history.ring(ring).end().next);
            self.added.seams.set(index, ends, Some(note.at));
        }
        self.added.history.push(index, note);
    }
}

impl Journaled for History {
    fn undo(&mut self, index: u64) {
        self.stops.undo(index);
        self.rings.iter_mut().for_each(|ring| ring.undo(index));
    }

    fn commit(&mut self, index: u64) {
        self.stops.commit(index);
        self.rings.iter_mut().for_each(|ring| ring.commit(index));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::codec;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(6))]
        #[test]
        fn rings_keep_their_latest_within_bounds_and_undo_exactly(
            notes in prop::collection::vec((any::<bool>(), 0usize..3000, 0u32..6), 1..500),
        ) {
            let (mut history, mut earlier, mut pushed) = (History::default(), Vec::new(), [Vec::new(), Vec::new()]);
            let print = |history: &History| (codec::exactly(&history.rings), history.former_stops().map(|it| it.2).sum::<i64>());
            for (index, (is_safety, bytes, latch)) in (1..).zip(notes) {
                earlier.push(print(&history));
                let ring = if is_safety { Ring::Safety } else { Ring::Other };
                let latch = [Latching::Stop(Kind(1)), Latching::Resume(Kind(1))].get(latch as usize).cloned();
                history.push(index, &Note { ring, at: index as i64, slot: Some(7), what: vec![index as u8; bytes].into(), latch });
                pushed[ring as usize].push((index - 1, bytes));
            }
            for ring in Ring::ALL {
                let (records, pushed) = (history.ring(ring), &pushed[ring as usize]);
                let from = records.start().next + pushed.len() as u64 % 3;
                let kept = records.rows_from(from).map(|(number, row)| (number, (row.order, row.what.len())));
                prop_assert!(kept.eq((0..).zip(pushed.iter().copied()).skip(from as usize)));
                prop_assert!(records.bytes() <= ring.bytes_max());
                prop_assert!(records.start().next == 0 || records.bytes() > ring.bytes_max() - 2 * CHUNK_BYTES);
            }
            while let Some(expected) = earlier.pop() {
                history = history.as_of(earlier.len() as u64);
                prop_assert_eq!(print(&history), expected);
            }
        }
    }
}
