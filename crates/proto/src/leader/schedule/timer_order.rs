//! Keeps an actor's overdue ordinary timers in the order in which their slacks ended.
//!
//! Bookings cannot do that: a dear timer is booked where it fits, may have another worker, and gives way to accepted
//! messages. So a timer that is up for its turn looks at the one before it, and is woken when that starts or leaves.
//! One that waits for a reason of its own, such as a rule, leaves the order and holds up no other.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
};

use rustc_hash::FxHashMap;

use super::{Item, Schedule};
use crate::LowerTime;

/// A timer's actor, the end of its slack, and its number.
type Place = (u32, LowerTime, u64);

#[derive(Debug, Default)]
pub(super) struct TimerOrder {
    /// Whether each has been up for its turn, and has given way.
    timers: BTreeMap<Place, bool>,
    places: FxHashMap<u64, Place>,
}

impl Schedule {
    /// For an ordinary timer that has just been inserted.
    pub(in crate::leader) fn order_timer(&mut self, number: u64, slot: u32, slack_ends: LowerTime) {
        let place = (slot, slack_ends, number);
        self.timer_order.timers.insert(place, false);
        self.timer_order.places.insert(number, place);
    }

    /// Leaves a timer that was just taken waiting, if it must not pass the one before it.
    pub(in crate::leader) fn follows_timer(&mut self, now: LowerTime, number: u64) -> bool {
        let follows = self.timer_order.places.get(&number).is_some_and(|&it| self.would_pass(now, it));
        if follows {
            self.note_given_way(number);
        }
        follows
    }

    /// Whether the timer before this place must start first. One that has given way is not passed even in time.
    pub(in crate::leader) fn would_pass(&self, now: LowerTime, place @ (slot, ends, _): Place) -> bool {
        self.timer_order.timers.range(..place).next_back().is_some_and(|(before, &has_given_way)| {
            before.0 == slot
                && (ends <= now || has_given_way)
                && self.get(before.2).is_some_and(Item::is_waiting)
        })
    }

    pub(super) fn note_given_way(&mut self, number: u64) {
        if let Some(&place) = self.timer_order.places.get(&number) {
            self.timer_order.timers.insert(place, true);
        }
    }

    /// If this item is a timer, its actor's later ones no longer wait for it.
    pub(in crate::leader) fn let_timers_pass(&mut self, number: u64) {
        self.wake_next_timer(number);
        if let Some(place) = self.timer_order.places.remove(&number) {
            self.timer_order.timers.remove(&place);
        }
    }

    /// Only one that has given way is sure to have rung.
    pub(super) fn wake_next_timer(&mut self, number: u64) {
        let Some(&place) = self.timer_order.places.get(&number) else { return };
        if let Some((&(slot, _, next), true)) =
            self.timer_order.timers.range((Excluded(place), Unbounded)).next()
            && slot == place.0
        {
            self.wake(next);
        }
    }

    /// Whether `other` is a timer that cannot start before this one has.
    pub(super) fn holds_up_timer(&self, number: u64, other: u64) -> bool {
        let TimerOrder { timers, places } = &self.timer_order;
        let both = places.get(&number).zip(places.get(&other));
        both.is_some_and(|(own, other)| own.0 == other.0 && own < other && timers[other])
    }

    pub(super) fn check_timer_order(&self) {
        let TimerOrder { timers, places } = &self.timer_order;
        assert_eq!(timers.len(), places.len(), "each timer has one place in the order");
        assert!(places.keys().all(|&number| self.get(number).is_some()), "an ordered timer has no item");
    }
}
