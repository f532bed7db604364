//! When items are to be looked at again. An alarm whose item has gone is harmless.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
};

use crate::{Instant, net::Step};

const DEADLINES_SLICE: usize = 1024;

type Heap = BinaryHeap<Reverse<(Instant, u64)>>;

#[derive(Debug, Default)]
pub(super) struct Alarms {
    /// Those that can wait for a tick, and those that cannot.
    set: [Heap; 2],
    /// Most messages are gone by the next tick, so only then do their deadlines become alarms.
    arrived: Vec<u64>,
    /// Those alarms. Most ring for a message that has gone, and a burst's all ring at once, so they are kept
    /// apart and rung in slices. A heap would be copied whenever a backlog doubled.
    deadlines: BTreeSet<(Instant, u64)>,
    /// The last tick, and how many more of its deadlines this step may look at.
    ticked_at: Instant,
    deadlines_left: usize,
}

impl Alarms {
    /// There are `items` items, of which `waits` knows.
    pub(super) fn set(
        &mut self,
        number: u64,
        at: Instant,
        exact: bool,
        items: usize,
        waits: impl Fn(u64) -> bool,
    ) {
        let alarms = &mut self.set[usize::from(exact)];
        if alarms.len() > 4 * items + 512 {
            let mut live: Vec<_> = alarms.drain().filter(|alarm| waits(alarm.0.1)).collect();
            live.sort_unstable();
            live.dedup();
            *alarms = live.into();
        }
        alarms.push(Reverse((at, number)));
    }

    #[inline]
    pub(super) fn watch_deadline(&mut self, number: u64, is_only_message: bool) {
        if is_only_message {
            self.arrived.clear();
        }
        self.arrived.push(number);
    }

    /// Call it once in each step, before polling. `expires` knows the `messages` messages that wait.
    pub(super) fn wind(&mut self, step: Step, messages: usize, expires: impl Fn(u64) -> Option<Instant>) {
        self.deadlines_left = DEADLINES_SLICE;
        if !step.on_tick {
            return;
        }
        self.ticked_at = step.now;
        if messages == 0 {
            self.deadlines.clear();
            return self.arrived.clear();
        } else if self.deadlines.len() > 8 * messages + 4096 {
            self.deadlines.retain(|alarm| expires(alarm.1).is_some());
        }
        self.deadlines.extend(self.arrived.drain(..).filter_map(|number| Some((expires(number)?, number))));
    }

    fn has_deadline_due(&self) -> bool {
        self.deadlines.first().is_some_and(|alarm| alarm.0 <= self.ticked_at)
    }

    /// An item whose alarm has rung, and whether that was an exact one.
    pub(super) fn poll(&mut self, step: Step) -> Option<(u64, bool)> {
        if self.deadlines_left > 0 && self.has_deadline_due() {
            self.deadlines_left -= 1;
            return self.deadlines.pop_first().map(|alarm| (alarm.1, false));
        }
        let exact = [true, false].into_iter().find(|&exact| {
            (exact || step.on_tick)
                && self.set[usize::from(exact)].peek().is_some_and(|alarm| alarm.0.0 <= step.now)
        })?;
        self.set[usize::from(exact)].pop().map(|alarm| (alarm.0.1, exact))
    }

    pub(super) fn next(&self) -> Instant {
        if self.has_deadline_due() {
            return Instant::LONG_AGO;
        }
        self.set[1].peek().map_or(Instant::NEVER, |alarm| alarm.0.0)
    }
}
