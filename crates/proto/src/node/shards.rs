//! A node's replicas, and which of them have anything to do.
//!
//! Between ticks most steps concern one replica, and a look at each of the others would cost a node that has just woken
//! more than that work. So a replica takes part in a step only if it is *stirred*: it has been lent out to be changed
//! since its last, or the timer that it then named is within a tick. Any envelope can change the
//! round trips that such a timer rests on.
//!
//! # Why it is safe
//!
//! There is no way to change a replica without stirring it, and every tick stirs all. So one that waits for something in
//! the [`Host`](crate::host::Host), and names no timer, is at most a tick late. The simulator can
//! [check](super::audit) that none is.

use std::ops::{Deref, DerefMut};

use smallvec::SmallVec;

use crate::{Instant, ShardId, cache::read_through, shard::Shard};

#[derive(Clone, Copy)]
struct Mark {
    id: ShardId,
    is_stirred: bool,
    /// Its memory has not been touched since the thread slept.
    is_cold: bool,
    /// These hold unless it is stirred.
    has_gap: bool,
    wake: Instant,
}

/// Whoever borrows the list to change it stirs them all.
pub(super) struct Shards {
    all: Vec<Shard>,
    /// One for each, so that a step touches no replica that it leaves out.
    marks: SmallVec<[Mark; 8]>,
    /// The list may have changed since the marks were made.
    is_lent: bool,
}

impl Deref for Shards {
    type Target = Vec<Shard>;

    fn deref(&self) -> &Vec<Shard> {
        &self.all
    }
}

impl DerefMut for Shards {
    fn deref_mut(&mut self) -> &mut Vec<Shard> {
        self.stir_all();
        self.is_lent = true;
        &mut self.all
    }
}

impl Shards {
    pub(super) fn new(all: Vec<Shard>) -> Self {
        Self { all, marks: SmallVec::new(), is_lent: true }
    }

    /// Stirs this one alone.
    pub(super) fn find_mut(&mut self, id: ShardId) -> Option<&mut Shard> {
        self.renew_marks();
        let (mark, shard) = self.marks.iter_mut().zip(&mut self.all).find(|(mark, _)| mark.id == id)?;
        mark.stir(shard);
        Some(shard)
    }

    pub(super) fn stir_all(&mut self) {
        self.marks.iter_mut().zip(&mut self.all).for_each(|(mark, shard)| mark.stir(shard));
    }

    /// Stirs those with a timer by then.
    pub(super) fn stir_due(&mut self, by: Instant) {
        self.renew_marks();
        let due = self.marks.iter_mut().zip(&mut self.all).filter(|(mark, _)| mark.wake <= by);
        due.for_each(|(mark, shard)| mark.stir(shard));
    }

    /// Call [`stir_due`](Self::stir_due) first.
    pub(super) fn stirred(&mut self) -> impl Iterator<Item = &mut Shard> {
        debug_assert!(!self.is_lent);
        let both = self.marks.iter().zip(&mut self.all);
        both.filter(|(mark, _)| mark.is_stirred).map(|(_, shard)| shard)
    }

    /// The stirred ones have had their step.
    pub(super) fn settle(&mut self) {
        for (mark, shard) in self.marks.iter_mut().zip(&self.all).filter(|(mark, _)| mark.is_stirred) {
            mark.settle(shard);
        }
    }

    pub(super) fn next_wake(&self) -> Instant {
        self.ask(|mark| mark.wake, Shard::next_wake).min().unwrap_or(Instant::NEVER)
    }

    pub(super) fn have_gap(&self) -> bool {
        self.ask(|mark| mark.has_gap, Shard::has_gap).any(|has_gap| has_gap)
    }

    /// Each one's answer, from its mark if that holds.
    fn ask<T: PartialEq>(
        &self,
        noted: impl Fn(&Mark) -> T,
        fresh: impl Fn(&Shard) -> T,
    ) -> impl Iterator<Item = T> {
        self.all.iter().enumerate().map(move |(at, shard)| match self.marks.get(at) {
            Some(mark) if !mark.is_stirred && !self.is_lent => {
                debug_assert!(noted(mark) == fresh(shard), "a replica has changed without being stirred");
                noted(mark)
            }
            _ => fresh(shard),
        })
    }

    /// The thread has slept, so each is brought into the cache as it is stirred.
    pub(super) fn note_sleep(&mut self) {
        self.marks.iter_mut().for_each(|mark| mark.is_cold = true);
    }

    /// For an audit. That does not stir them.
    pub(super) fn for_each_unstirred(&mut self, mut step: impl FnMut(&mut Shard)) {
        self.renew_marks();
        for (mark, shard) in self.marks.iter_mut().zip(&mut self.all).filter(|(mark, _)| !mark.is_stirred) {
            step(shard);
            mark.settle(shard);
        }
    }

    /// A simulator's look must not stir them, or it would never test a step that leaves one out.
    pub(super) fn take_samples(&mut self) -> impl Iterator<Item = (ShardId, crate::Sample)> {
        self.all.iter_mut().flat_map(|shard| std::iter::repeat(shard.id).zip(shard.take_samples()))
    }

    fn renew_marks(&mut self) {
        if std::mem::take(&mut self.is_lent) {
            let mark = |it: &Shard| Mark {
                id: it.id,
                is_stirred: true,
                is_cold: false,
                has_gap: false,
                wake: Instant::NEVER,
            };
            self.marks.clear();
            self.marks.extend(self.all.iter().map(mark));
        }
    }
}

impl Mark {
    fn settle(&mut self, shard: &Shard) {
        (self.is_stirred, self.has_gap, self.wake) =
            (shard.wants_every_step(), shard.has_gap(), shard.next_wake());
    }

    fn stir(&mut self, shard: &mut Shard) {
        self.is_stirred = true;
        if std::mem::take(&mut self.is_cold) {
            read_through(shard);
            shard.warm_leader();
        }
    }
}
