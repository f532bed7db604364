//! When each cell was last opened. A timer that is looked at late is judged by that.
//!
//! A leader knows exactly what it has seen. Of what it has had to forget, it knows the last opening in each *bin* of cells.

mod former_cells;
mod gated_timers;

pub use former_cells::{FormerCell, FormerCells};
use gated_timers::GatedTimers;
use rustc_hash::FxHashMap;

use tidegate_base::UpperTime;

/// The cells whose last opening is remembered.
const OPENINGS_MAX: usize = 1 << 16;
const BINS: u64 = 4096;

#[derive(Debug)]
pub struct Openings {
    /// By fingerprint.
    cells: FxHashMap<u64, UpperTime>,
    /// Until then, any may have been.
    known_from: UpperTime,
    bins: FxHashMap<u16, UpperTime>,
    /// An opening from before then is not in the log, even if a timer was overdue. An earlier release made it.
    pub logged_from: UpperTime,
    /// Of the rules on one actor, and of the shared rules that this shard keeps.
    pub former: FormerCells,
    pub former_kept: FormerCells,
    pub timers: GatedTimers,
}

impl Openings {
    pub fn new(known_from: UpperTime) -> Self {
        Self {
            cells: FxHashMap::default(),
            known_from,
            bins: FxHashMap::default(),
            logged_from: UpperTime::NEVER,
            former: FormerCells::default(),
            former_kept: FormerCells::default(),
            timers: GatedTimers::default(),
        }
    }

    fn bin(cell: u64) -> u16 {
        (cell % BINS) as u16
    }

    pub fn note(&mut self, cells: impl IntoIterator<Item = u64>, at: UpperTime) {
        if self.cells.len() >= OPENINGS_MAX {
            self.cells.drain().for_each(|(cell, at)| keep_latest(&mut self.bins, Self::bin(cell), at));
        }
        cells.into_iter().for_each(|cell| keep_latest(&mut self.cells, cell, at));
    }

    /// Whether it was opened then or later, if that is known.
    pub(crate) fn is_since(&self, cell: u64, time: UpperTime) -> Option<bool> {
        let is_seen = self.cells.get(&cell).is_some_and(|&at| time <= at);
        let known_from =
            self.bins.get(&Self::bin(cell)).map_or(self.known_from, |&at| at.max(self.known_from));
        (is_seen || known_from < time).then_some(is_seen)
    }
}

fn keep_latest<Key: Eq + std::hash::Hash>(times: &mut FxHashMap<Key, UpperTime>, key: Key, at: UpperTime) {
    times.entry(key).and_modify(|last| *last = at.max(*last)).or_insert(at);
}
