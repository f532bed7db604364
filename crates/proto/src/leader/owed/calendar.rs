//! The timers of one [`Part`](crate::Part) that are not on the schedule.
//!
//! They leave in the order in which they ring. Those that have rung already are due at once, so they leave first, in the
//! order in which their slacks end.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use crate::{LowerTime, state::TimerId};

#[derive(Debug, Default)]
pub(super) struct Calendar {
    /// By when they ring.
    coming: BTreeSet<(LowerTime, TimerId)>,
    /// By when their slacks end.
    rung: BTreeSet<(LowerTime, TimerId)>,
    ends: FxHashMap<TimerId, LowerTime>,
    /// When one of those rang.
    rang: LowerTime,
    /// Every step asks.
    first: Option<LowerTime>,
}

impl Calendar {
    pub(super) fn enter(&mut self, rings: LowerTime, id: TimerId) {
        self.coming.insert((rings, id));
        self.first = Some(self.first.map_or(rings, |first| first.min(rings)));
    }

    pub(super) fn strike(&mut self, rings: LowerTime, id: TimerId) {
        self.coming.remove(&(rings, id));
        if !self.ends.is_empty()
            && let Some(ends) = self.ends.remove(&id)
        {
            self.rung.remove(&(ends, id));
        }
        self.first = self.find_first();
    }

    /// When the first rings, or a time that has passed if some have rung.
    #[inline]
    pub(super) fn first(&self) -> Option<LowerTime> {
        self.first
    }

    pub(super) fn find_first(&self) -> Option<LowerTime> {
        let coming = self.coming.first().map(|&(rings, _)| rings);
        if self.rung.is_empty() { coming } else { Some(coming.map_or(self.rang, |it| it.min(self.rang))) }
    }

    /// The next that has rung, and has yet to be [sorted](Self::sort) by its slack.
    pub(super) fn unsorted(&self, now: LowerTime) -> Option<TimerId> {
        self.coming.first().filter(|(rings, _)| *rings <= now).map(|&(_, id)| id)
    }

    pub(super) fn sort(&mut self, ends: LowerTime) {
        let (rang, id) = self.coming.pop_first().expect("one has rung");
        self.rang = rang;
        if let Some(earlier) = self.ends.insert(id, ends) {
            self.rung.remove(&(earlier, id));
        }
        self.rung.insert((ends, id));
        self.first = self.find_first();
    }

    pub(super) fn pop(&mut self) -> Option<TimerId> {
        let rung = self.rung.pop_first().inspect(|(_, id)| _ = self.ends.remove(id));
        let (_, id) = rung.or_else(|| self.coming.pop_first())?;
        self.first = self.find_first();
        Some(id)
    }
}
