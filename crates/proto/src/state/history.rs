//! A shard's [history](crate::history): two rings of records, and the stops that have had no resume.

use serde::{Deserialize, Serialize};

use super::ring::{Records, Row};
use crate::{
    Blob, Kind,
    history::{Ring, WallTime},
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

/// Each names the resume.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Latching {
    Stop(Kind),
    /// Only in logs from before 0.5.0.
    Resume(Kind),
    Resumes(Vec<Kind>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    rings: [Records; 2],
    /// By actor and resume: the first stop since that resume.
    stops: Table<(u32, Kind), (WallTime, Blob)>,
}

impl History {
    pub(crate) fn ring(&self, ring: Ring) -> &Records {
        &self.rings[ring as usize]
    }

    pub(crate) fn stops(&self) -> impl Iterator<Item = (u32, WallTime, &Blob)> {
        self.stops.iter().map(|(&(slot, _), (at, what))| (slot, *at, what))
    }

    /// The resume for which each stop waits.
    pub(crate) fn awaited(&self) -> impl Iterator<Item = Kind> {
        self.stops.keys().map(|&(_, resume)| resume)
    }

    pub(crate) fn awaits(&self, slot: u32, resume: Kind) -> bool {
        self.stops.contains_key(&(slot, resume))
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
        records.drop_below(index, records.first_within(ring.bytes_max()));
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
            let print = |history: &History| (codec::exactly(&history.rings), history.stops().map(|it| it.1).sum::<i64>());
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
