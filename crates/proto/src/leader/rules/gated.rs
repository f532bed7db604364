//! Whom to wake when the rules may have changed their mind.
//!
//! Where an actor has many items, those that one verdict holds stand in a line. It lets them go by deadline, and shuts
//! as soon as one of them is held by that verdict again. So a permit for one message costs the same however many wait.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    ops::RangeInclusive,
};

use crate::{
    Instant, LowerTime, Part, Timeline,
    invariants::Check,
    leader::{
        context::{Context, View},
        schedule::{Awaited, Item, Schedule},
    },
    rules::{Footprint, Rules},
    stream::Message,
};

/// Up to this many items of one actor each wait by themselves, with alarms that suit their own deadlines.
const ALONE_MAX: u32 = 64;
/// The waiters that one change, or one step, wakes.
const SLICE: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Waiter {
    Item(u64),
    Line(u64),
}

/// An actor, the fingerprint of a cell, and what waits for that. With 0, for the actor to join or leave a set.
type Key = (u32, u64, Waiter);

#[derive(Debug, Default)]
pub(in crate::leader) struct Gated {
    waiters: BTreeSet<Key>,
    /// The ranges of those that are being woken in slices: where each goes on, and whether it must then begin again.
    waking: BTreeMap<(Key, Key), (Key, bool)>,
    /// When time alone may open each line.
    retries: BTreeSet<(LowerTime, u64)>,
    /// Changes of sets. After one, a verdict may no longer apply to all in its line, so nothing may shut that again.
    set_changes: u64,
}

impl Gated {
    /// The item is woken when one of these cells changes.
    pub(super) fn add(&mut self, slot: u32, cells: impl IntoIterator<Item = u64>, number: u64) {
        self.waiters.extend(cells.into_iter().map(|cell| (slot, cell, Waiter::Item(number))));
    }

    /// The rules on its own actor hold an item that was just taken. True if it stands in a line, and needs no alarm.
    pub(super) fn hold(
        &mut self,
        view: View,
        rules: &Rules,
        schedule: &mut Schedule,
        (number, &Message { target: slot, kind, .. }): (u64, &Message),
        footprint: &Footprint,
    ) -> bool {
        // A timer, or a message that opens a rule, can be ended by a change that leaves its verdict as it is.
        let may_share = |item: &Item| item.message().is_some() && item.opening.is_none();
        let is_one_of_many =
            schedule.items_of(slot) > ALONE_MAX && schedule.get(number).is_some_and(may_share);
        let Some(obstacle) =
            is_one_of_many.then(|| rules.obstacle(&view.state.cells, footprint, view.now)).flatten()
        else {
            self.add(slot, footprint.marks.iter().map(|mark| mark.cell).chain([0]), number);
            return false;
        };
        let mut hasher = DefaultHasher::new();
        (slot, obstacle.verdict, rules.follow_sets(kind).then_some(self.set_changes)).hash(&mut hasher);
        let line = hasher.finish();
        schedule.wait_in_line(Awaited::Rule(line), number);
        self.waiters.insert((slot, obstacle.cell, Waiter::Line(line)));
        if obstacle.retry != LowerTime::NEVER {
            self.retries.insert((obstacle.retry, line));
        }
        true
    }

    /// Wakes what waits at an actor for a cell with one of these fingerprints.
    pub(in crate::leader) fn wake(
        &mut self,
        cx: &mut Context,
        schedule: &mut Schedule,
        slot: u32,
        cells: RangeInclusive<u64>,
    ) {
        let range = ((slot, *cells.start(), Waiter::Item(0)), (slot, *cells.end(), Waiter::Line(u64::MAX)));
        if let Some((_, again)) = self.waking.get_mut(&range) {
            *again = true;
        } else if let Some(next) = self.wake_slice(cx, schedule, range.0..=range.1) {
            self.waking.insert(range, (next, false));
        }
    }

    /// The actor has joined or left a set.
    pub(in crate::leader) fn wake_for_sets(&mut self, cx: &mut Context, schedule: &mut Schedule, slot: u32) {
        self.set_changes += 1;
        self.wake(cx, schedule, slot, 0..=u64::MAX);
    }

    /// Gives the first that is left.
    fn wake_slice(
        &mut self,
        cx: &mut Context,
        schedule: &mut Schedule,
        keys: RangeInclusive<Key>,
    ) -> Option<Key> {
        let mut woken = 0;
        for (.., waiter) in self.waiters.extract_if(keys.clone(), |_| true).take(SLICE) {
            match waiter {
                Waiter::Item(number) => schedule.wake(number),
                Waiter::Line(line) => _ = schedule.open_line(Awaited::Rule(line)),
            }
            woken += 1;
        }
        cx.urgency.hurry_if(woken > 0);
        (woken == SLICE).then(|| self.waiters.range(keys).next().copied())?
    }

    /// Call it once in each step.
    #[inline]
    pub(in crate::leader) fn wake_due(&mut self, cx: &mut Context, schedule: &mut Schedule) {
        if !self.waking.is_empty() || !self.retries.is_empty() {
            self.wake_more(cx, schedule);
        }
    }

    fn wake_more(&mut self, cx: &mut Context, schedule: &mut Schedule) {
        for (_, line) in self.retries.extract_if(..=(cx.now.lower, u64::MAX), |_| true).take(SLICE) {
            if schedule.open_line(Awaited::Rule(line)) {
                cx.urgency.press();
            }
        }
        if let Some((range, (next, again))) = self.waking.pop_first() {
            let rest = self.wake_slice(cx, schedule, next..=range.1).map(|next| (next, again));
            self.waking.extend(rest.or(again.then_some((range.0, false))).map(|rest| (range, rest)));
        }
    }

    #[inline]
    pub(in crate::leader) fn next_wake(&self, timeline: &Timeline) -> Instant {
        match self.retries.first() {
            _ if !self.waking.is_empty() => Instant::LONG_AGO,
            Some(&(at, _)) => timeline.when_lower(at),
            None => Instant::NEVER,
        }
    }

    pub(in crate::leader) fn forget_ended(&mut self, schedule: &Schedule) {
        self.waiters.retain(|&(.., waiter)| match waiter {
            Waiter::Item(number) => schedule.get(number).is_some(),
            Waiter::Line(line) => schedule.has_line(Awaited::Rule(line)),
        });
        self.retries.retain(|&(_, line)| schedule.has_line(Awaited::Rule(line)));
    }

    pub(super) fn check_invariants(&self, check: Check, schedule: &Schedule) {
        for &(slot, _, waiter) in self.waiters.iter().take_while(|_| check.scans(self.waiters.len())) {
            let Waiter::Item(number) = waiter else { continue };
            let is_gated =
                |item: &Item| item.slot == slot && item.part == Part::Body && item.work.seen().is_some();
            assert!(
                schedule.get(number).is_none_or(is_gated),
                "rules hold only what they see, and never a stop"
            );
        }
    }
}
