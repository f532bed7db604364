//! When something last befell each cell, in a logged table of bounded size.
//!
//! The cells are spread over *bins*. A full bin forgets its oldest, and then knows nothing of that time or earlier.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::openings::Openings;
use crate::{UpperTime, tables::journal::Table};

/// These three numbers are part of the disk format.
const BIN_CELLS_MAX: usize = 16;
pub(crate) const OPENINGS: Spread = Spread(4096);
pub(crate) const CLOSINGS: Spread = Spread(1024);

pub(crate) type Bins = FxHashMap<u16, Bin>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Bin {
    /// By fingerprint, the latest first.
    cells: Arc<[(u64, UpperTime)]>,
    forgotten: Option<UpperTime>,
}

/// What the table knows of the time after `from`, for a leader to go on from.
pub(crate) fn recall(bins: &Bins, from: UpperTime) -> Openings {
    let forgotten = bins.values().filter_map(|bin| bin.forgotten);
    let mut known = Openings::new(forgotten.fold(from, UpperTime::max));
    let cells = bins.values().flat_map(|bin| bin.cells.iter().take_while(|(_, at)| *at > from));
    cells.for_each(|&(cell, at)| known.note([cell], at));
    known
}

/// The number of a table's bins.
#[derive(Clone, Copy)]
pub(crate) struct Spread(u64);

impl Spread {
    pub(crate) fn bin(self, cell: u64) -> u16 {
        (cell % self.0) as u16
    }

    pub(crate) fn note(self, bins: &mut Table<u16, Bin>, index: u64, cell: u64, at: UpperTime) {
        let Bin { cells, mut forgotten } = bins.get(&self.bin(cell)).cloned().unwrap_or_default();
        let mut cells = cells.to_vec();
        match cells.iter_mut().find(|(known, _)| *known == cell) {
            Some((_, last)) => *last = at.max(*last),
            None => cells.push((cell, at)),
        }
        cells.sort_by_key(|&(_, at)| std::cmp::Reverse(at));
        if cells.len() > BIN_CELLS_MAX {
            forgotten = forgotten.max(cells.pop().map(|(_, at)| at));
        }
        bins.set(index, self.bin(cell), Some(Bin { cells: cells.into(), forgotten }));
    }

    /// Whether it befell this cell then or later, if that is known. Nothing was noted up to `unnoted`.
    pub(crate) fn is_since(
        self,
        bins: &Bins,
        unnoted: Option<UpperTime>,
        cell: u64,
        time: UpperTime,
    ) -> Option<bool> {
        let bin = bins.get(&self.bin(cell));
        let is_seen = bin.is_some_and(|bin| bin.cells.iter().any(|&(known, at)| known == cell && time <= at));
        (is_seen || unnoted.max(bin.and_then(|bin| bin.forgotten)) < Some(time)).then_some(is_seen)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_bin_is_in_doubt_only_about_the_times_that_it_has_forgotten() {
        let (spread, mut bins) = (Spread(1), Table::default());
        (1..=20).rev().for_each(|cell| spread.note(&mut bins, 0, cell, UpperTime(cell as i64)));
        let ask = |cell, time| spread.is_since(&bins, None, cell, UpperTime(time));
        assert_eq!([ask(4, 4), ask(99, 4), ask(4, 5), ask(5, 1)], [None, None, Some(false), Some(true)]);
        assert_eq!(spread.is_since(&bins, Some(UpperTime(30)), 99, UpperTime(30)), None);
    }
}
