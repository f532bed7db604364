//! When items are to be looked at again. An alarm whose item has gone is harmless.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
};

use crate::{Instant, meter::Slice, net::Step};

/// What ringing an alarm takes, beside what that does to its item.
const RING_COST: usize = 2;
/// Deadlines that a tick looks at, to drop those whose messages have gone.
const SWEPT_MIN: usize = 1024;
/// So few deadlines are not worth a search.
const DEADLINES_SPARE: usize = 4096;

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
    /// Where the search for those whose messages have gone goes on.
    swept_to: Option<(Instant, u64)>,
    ticked_at: Instant,
    /// Whether this step rings those that wait for a tick, and whether it has left some that are due.
    is_ticking: bool,
    is_cut_short: bool,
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
        self.is_ticking = step.on_tick || self.is_ticking && self.is_cut_short;
        self.is_cut_short = false;
        if !step.on_tick {
            return;
        }
        self.ticked_at = step.now;
        if messages == 0 && self.deadlines.len() <= DEADLINES_SPARE {
            self.deadlines.clear();
            return self.arrived.clear();
        } else if self.deadlines.len() > 8 * messages + DEADLINES_SPARE {
            self.sweep_deadlines(|number| expires(number).is_some());
        }
        self.deadlines.extend(self.arrived.drain(..).filter_map(|number| Some((expires(number)?, number))));
    }

    /// Its slice outgrows what the tick adds.
    fn sweep_deadlines(&mut self, waits: impl Fn(u64) -> bool) {
        let mut rest = self.deadlines.range(self.swept_to.unwrap_or((Instant::LONG_AGO, 0))..).copied();
        let slice = rest.by_ref().take(SWEPT_MIN + 2 * self.arrived.len());
        let gone = Vec::from_iter(slice.filter(|alarm| !waits(alarm.1)));
        self.swept_to = rest.next();
        gone.iter().for_each(|alarm| _ = self.deadlines.remove(alarm));
    }

    fn has_deadline_due(&self) -> bool {
        self.deadlines.first().is_some_and(|alarm| alarm.0 <= self.ticked_at)
    }

    /// An item whose alarm has rung, and whether that was an exact one. A stop's may be among those, so they have
    /// the end of a slice that a backlog's deadlines would fill.
    pub(super) fn poll(&mut self, step: Step, slice: Slice) -> Option<(u64, bool)> {
        let exact = [true, false].into_iter().find(|&exact| {
            (exact || self.is_ticking)
                && self.set[usize::from(exact)].peek().is_some_and(|alarm| alarm.0.0 <= step.now)
        });
        if exact.is_none() && !self.has_deadline_due() {
            return None;
        } else if !slice.takes(RING_COST) {
            self.is_cut_short = true;
            return None;
        }
        match exact.filter(|&exact| !self.has_deadline_due() || exact && slice.is_ending()) {
            Some(exact) => self.set[usize::from(exact)].pop().map(|alarm| (alarm.0.1, exact)),
            None => self.deadlines.pop_first().map(|alarm| (alarm.1, false)),
        }
    }

    pub(super) fn next(&self) -> Instant {
        if self.has_deadline_due() || self.is_cut_short {
            return Instant::LONG_AGO;
        }
        self.set[1].peek().map_or(Instant::NEVER, |alarm| alarm.0.0)
    }
}
