//! One of a shard's workers: what it has promised, what it could start, and when it is free.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
};

use super::{
    START_UP,
    bars::Narrowest,
    item::{Item, Stage},
    plan::{Need, Plan},
    rigid::Key,
    speed::STRETCH_MIN,
};
use crate::{Span, UpperTime, meter};

/// A stop undoes its actor's turns in a batch that began one after it, so a backlog leaves time to run those again.
pub(super) const UNDONE_MAX: Span = Span::micros(1_250);
/// Of the eighth that every plan adds, this part of a worker is kept for reports, and saved up for this long.
const REPORTS_ONE_IN: i64 = 32;
const REPORTS_SAVED_FOR: Span = Span::millis(16);

/// Safety's worker is the first. Then come those for short turns, and as many for long ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::leader) struct WorkerId(pub(super) u32);

impl WorkerId {
    pub(in crate::leader) const SAFETY: Self = Self(0);
    pub(in crate::leader) const FIRST: Self = Self(1);

    #[inline(always)]
    pub(super) fn at(self) -> usize {
        self.0 as usize
    }
}

/// The batch that a worker is running.
#[derive(Clone, Copy, Debug)]
pub(in crate::leader) struct Shift {
    pub job: u64,
    pub takes: Span,
    /// Its handlers' part of that.
    pub cost: Span,
    /// The actor, if it is one long turn.
    pub long_turn_of: Option<u32>,
    /// It is full, and more work waits behind it or has yet to be admitted.
    pub is_backlog: bool,
}

#[derive(Debug)]
pub(super) struct Worker {
    pub plan: Plan,
    pub is_for_long_turns: bool,
    /// If so, its messages that are not rigid. One may be blocked for a moment, and no long turn may pass it then.
    loose: BTreeSet<Key>,
    /// An entry is stale unless its item is ready here and due then.
    pub ready: BinaryHeap<Reverse<(UpperTime, u64)>>,
    pub job: Option<u64>,
    /// The item whose turn it has run, while that is being logged in pieces.
    pub logging: Option<u64>,
    pub long_turn_of: Option<u32>,
    pub busy_until: UpperTime,
    /// How many of its actors' items are with other workers, and until when it waits for them.
    pub guests: u32,
    pub guests_until: UpperTime,
    /// When its last batch began and what that was, if more work was waiting behind it.
    pub backlog: Option<(UpperTime, Shift)>,
    /// When its last batch came back, and for how much of its time away that was not running.
    pub last_wait: (UpperTime, Span),
    /// When the time that it keeps for reports will be whole again.
    reports_until: UpperTime,
    /// By priority.
    pub narrowest: [Narrowest; 4],
}

impl Worker {
    pub(super) fn new(is_for_long_turns: bool) -> Self {
        let (ready, job, logging, long_turn_of, guests, backlog, narrowest) = Default::default();
        let (plan, busy_until, guests_until) =
            (Plan::new(STRETCH_MIN), UpperTime::LONG_AGO, UpperTime::LONG_AGO);
        Self {
            plan,
            is_for_long_turns,
            loose: BTreeSet::new(),
            reports_until: UpperTime::LONG_AGO,
            ready,
            job,
            logging,
            long_turn_of,
            busy_until,
            guests,
            guests_until,
            backlog,
            last_wait: (UpperTime::LONG_AGO, Span::ZERO),
            narrowest,
        }
    }

    /// When it is sure to be able to start another turn.
    #[inline(always)]
    pub(super) fn free_at(&self, now: UpperTime) -> UpperTime {
        now.max(self.busy_until).max(self.guests_until) + START_UP + self.plan.total().min(UNDONE_MAX)
    }

    /// From when the time that is kept for reports has room for this one, which then needs no test.
    pub(super) fn kept_from(&self, now: UpperTime, takes: Span) -> UpperTime {
        now.max(self.reports_until) + takes * REPORTS_ONE_IN - REPORTS_SAVED_FOR
    }

    pub(super) fn take_kept(&mut self, now: UpperTime, takes: Span) {
        self.reports_until = self.kept_from(now, takes) + REPORTS_SAVED_FOR;
    }

    pub(super) fn fits(&self, now: UpperTime, need: &Need) -> bool {
        self.plan.fits(self.free_at(now), need)
    }

    /// Whether a long turn may be waiting for this item to leave.
    #[inline(always)]
    pub(super) fn is_awaited(&self, item: &Item) -> bool {
        self.is_for_long_turns || item.place.rigidity.is_some()
    }

    /// Whether a turn that passed the bookings before `key`, and ended then, could make one of them late.
    /// `is_in_the_way` is asked about each of those, until it says yes.
    pub(super) fn would_delay(
        &self,
        key: Key,
        ends: UpperTime,
        is_in_the_way: &mut impl FnMut(u64) -> bool,
    ) -> bool {
        let is_pressed = |&&(due, _): &&Key| ends + self.plan.due_by(due) > due;
        self.plan.would_delay(key, ends, is_in_the_way)
            || self.loose.range(..key).take_while(is_pressed).any(|&(_, number)| is_in_the_way(number))
    }

    #[inline(always)]
    pub(super) fn book(&mut self, now: UpperTime, number: u64, item: &mut Item) {
        meter::add(meter::CHANGE);
        let (takes, plan) = (item.place.takes, &mut self.plan);
        let opens = item.place.rigidity.as_ref().map(|it| it.surely_starts(item.due - plan.stretched(takes)));
        if item.message().is_none() {
            plan.owed += takes;
        } else if self.is_for_long_turns && opens.is_none() {
            self.loose.insert((item.due, number));
        }
        item.booking = Some(plan.book(now, (item.due, number), takes, opens));
    }

    /// True if it was booked.
    #[inline(always)]
    pub(super) fn cancel(&mut self, number: u64, item: &mut Item) -> bool {
        let Some(booking) = item.booking.take() else { return false };
        if item.message().is_none() {
            self.plan.owed = self.plan.owed - item.place.takes;
        } else if self.is_for_long_turns {
            self.loose.remove(&(item.due, number));
        }
        self.plan.cancel((item.due, number), item.place.takes, booking);
        true
    }

    /// Makes an item ready, unless it only holds a [repeat's](super::placeholders) place.
    #[inline(always)]
    pub(super) fn list(&mut self, number: u64, item: &mut Item) {
        if !item.is_placeholder() {
            item.stage = Stage::Ready;
            self.ready.push(Reverse((item.due, number)));
        }
    }
}
