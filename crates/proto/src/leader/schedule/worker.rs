//! One of a shard's workers: what it has promised, what it could start, and when it is free.

use std::{cmp::Reverse, collections::BinaryHeap};

use super::{
    START_UP,
    bars::Narrowest,
    item::{Item, Stage},
    plan::{Need, Plan},
    speed::STRETCH_MIN,
};
use crate::{Span, UpperTime};

/// Safety's worker is the first. Then come those for short turns, and as many for long ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::leader) struct WorkerId(pub(super) u32);

impl WorkerId {
    pub(in crate::leader) const SAFETY: Self = Self(0);
    pub(super) const FIRST: Self = Self(1);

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
    /// The actor, if it is one long turn.
    pub long_turn_of: Option<u32>,
    /// It is full, and more work waits behind it or has yet to be admitted.
    pub is_backlog: bool,
}

#[derive(Debug)]
pub(super) struct Worker {
    pub plan: Plan,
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
    /// When its last batch began and what that was to take, if more work was waiting behind it.
    pub backlog: Option<(UpperTime, Span)>,
    /// By priority.
    pub narrowest: [Narrowest; 4],
}

impl Worker {
    pub(super) fn new() -> Self {
        let (ready, job, logging, long_turn_of, guests, backlog, narrowest) = Default::default();
        let (plan, busy_until, guests_until) =
            (Plan::new(STRETCH_MIN), UpperTime::LONG_AGO, UpperTime::LONG_AGO);
        Self { plan, ready, job, logging, long_turn_of, busy_until, guests, guests_until, backlog, narrowest }
    }

    /// When it is sure to be able to start another turn.
    #[inline(always)]
    pub(super) fn free_at(&self, now: UpperTime) -> UpperTime {
        now.max(self.busy_until).max(self.guests_until) + START_UP
    }

    pub(super) fn fits(&self, now: UpperTime, need: &Need) -> bool {
        self.plan.fits(self.free_at(now), need)
    }

    #[inline(always)]
    pub(super) fn book(&mut self, now: UpperTime, number: u64, item: &mut Item) {
        let (takes, plan) = (item.place.takes, &mut self.plan);
        let opens = item.place.rigidity.as_ref().map(|it| it.surely_starts(item.due - plan.stretched(takes)));
        if item.message().is_none() {
            plan.owed += takes;
        }
        item.booking = Some(plan.book(now, (item.due, number), takes, opens));
    }

    /// True if it was booked.
    #[inline(always)]
    pub(super) fn cancel(&mut self, number: u64, item: &mut Item) -> bool {
        let Some(booking) = item.booking.take() else { return false };
        if item.message().is_none() {
            self.plan.owed = self.plan.owed - item.place.takes;
        }
        self.plan.cancel((item.due, number), item.place.takes, booking);
        true
    }

    /// Makes an item ready.
    #[inline(always)]
    pub(super) fn list(&mut self, number: u64, item: &mut Item) {
        item.stage = Stage::Ready;
        self.ready.push(Reverse((item.due, number)));
    }
}
