//! Items that wait for one actor, worker or rule.
//!
//! Waking thousands of them whenever it is free, only to set all but a few aside again, would fill the node's
//! own thread. So a line lets its most urgent item go, and the next when that one has been looked at.

use std::{cmp::Reverse, collections::BinaryHeap};

use rustc_hash::FxHashMap;

use crate::{UpperTime, state::shrink};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(in crate::leader) enum Awaited {
    /// The body of the actor in this slot.
    Actor(u32),
    /// A rigid booking or a guest that a long turn may not pass.
    Rigid,
    /// One verdict of a rule, by its hash.
    Rule(u64),
}

#[derive(Debug, Default)]
struct Line {
    /// Some may have gone, or have been woken for another reason.
    items: BinaryHeap<Reverse<(UpperTime, u64)>>,
    is_open: bool,
}

#[derive(Debug, Default)]
pub(super) struct Lines(FxHashMap<Awaited, Line>);

impl Lines {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn has(&self, awaited: Awaited) -> bool {
        self.0.contains_key(&awaited)
    }

    /// Shuts the line too.
    pub(super) fn join(&mut self, awaited: Awaited, due: UpperTime, number: u64) {
        let line = self.0.entry(awaited).or_default();
        line.items.push(Reverse((due, number)));
        line.is_open = false;
    }

    /// True if there is a line, and it was shut.
    pub(super) fn open(&mut self, awaited: Awaited) -> bool {
        self.0.get_mut(&awaited).is_some_and(|line| !std::mem::replace(&mut line.is_open, true))
    }

    pub(super) fn next(&mut self, awaited: Awaited) -> Option<u64> {
        let next = self.0.get_mut(&awaited).filter(|line| line.is_open)?.items.pop();
        if next.is_none() {
            self.0.remove(&awaited);
        }
        next.map(|first| first.0.1)
    }

    pub(super) fn retain(&mut self, waits: impl Fn(u64) -> bool) {
        self.0.values_mut().for_each(|line| line.items.retain(|item| waits(item.0.1)));
        self.0.retain(|awaited, line| !(matches!(awaited, Awaited::Rule(_)) && line.items.is_empty()));
        shrink(&mut self.0);
    }
}
