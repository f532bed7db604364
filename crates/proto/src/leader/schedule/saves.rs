//! Charges for saving a large state, which a batch does once for all of its actor's turns.
//!
//! A turn *carries* that cost, unless it can *ride* with one that does. A message that rides is due exactly when its
//! carrier is, and no other actor's is. So they leave the schedule one after another, and a batch takes them all.

use rustc_hash::FxHashMap;

use super::{
    LONG_TURN, Schedule,
    costs::Cost,
    item::{Item, Stage},
    placing::TimeClaim,
};
use crate::{Span, UpperTime, state::shrink};

/// A carrier's riders take no longer than this, or than its save.
pub(in crate::leader) const RIDERS_TAKE: Span = Span::millis(1);
/// They must fit one batch.
const RIDERS_MAX: u32 = 200;
/// A message gives up no more than one part in this many of its time in order to ride.
const EARLY_ONE_IN: i64 = 4;
/// Carriers are due up to this many nanoseconds early, by their slots.
const TIES: u32 = 4096;
/// What is owed has no deadline to give up. It is taken to share a batch with what is due this close to it.
const OWED_WITHIN: Span = Span::millis(10);

#[derive(Debug)]
struct Carrier {
    number: u64,
    riders: u32,
    /// Of its riders' time.
    left: Span,
}

/// Each actor's latest, of what is owed and of messages.
#[derive(Debug, Default)]
pub(super) struct Carriers(FxHashMap<(u32, bool), Carrier>);

impl Item {
    /// Whether its actor's state is large, and its turn is short apart from that.
    pub(in crate::leader) fn may_share_save(&self) -> bool {
        let carried = if self.place.rides { Span::ZERO } else { self.saving };
        self.saving > Span::ZERO && self.place.takes - carried <= LONG_TURN
    }

    /// It was booked without the time to save its actor.
    pub(in crate::leader) fn rides(&self) -> bool {
        self.place.rides
    }
}

impl Schedule {
    /// The waiting turn that has room for a rider of this cost.
    fn carrier(&self, key: (u32, bool), cost: Cost) -> Option<&Item> {
        let carrier = self.carriers.0.get(&key)?;
        let takes = self.speed.takes(cost.riding());
        let has_room = carrier.riders < RIDERS_MAX && takes <= carrier.left.min(LONG_TURN);
        self.get(carrier.number)
            .filter(|it| has_room && it.is_waiting() && !it.is_held_by_rule() && !it.is_suspended)
    }

    /// Whether a message rides, and how early it is booked. That is late by the save, which follows its handler.
    #[inline(never)]
    pub(super) fn share_save(&self, now: UpperTime, claim: &TimeClaim) -> (bool, Span) {
        let (slot, saving) = (claim.queue.slot(), claim.cost.saving);
        let last = self.backwards(claim.queue).next().map(|(_, last)| last);
        let suits = |it: &&Item| {
            let given_up = claim.due + saving.min(it.saving) - it.due;
            claim.opens.max(it.opens()) <= now
                && (Span::ZERO..=(claim.due - now) / EARLY_ONE_IN).contains(&given_up)
                && last.is_none_or(|last| last.due == it.due || last.stage == Stage::Running)
        };
        match self.carrier((slot, true), claim.cost).filter(suits) {
            Some(carrier) => (true, claim.due - carrier.due),
            None => (false, Span((slot % TIES).into()) - saving),
        }
    }

    pub(super) fn owed_rides(&self, item: &Item) -> bool {
        let is_near = |it: &Item| it.due.max(item.due) - it.due.min(item.due) <= OWED_WITHIN;
        item.saving > Span::ZERO && self.carrier((item.slot, false), item.full_cost()).is_some_and(is_near)
    }

    /// For an item that is about to be inserted.
    #[inline(never)]
    pub(super) fn note_save(&mut self, number: u64, item: &Item) {
        let key = (item.slot, item.message().is_some());
        if !item.place.rides {
            let left = item.saving.max(RIDERS_TAKE);
            self.carriers.0.insert(key, Carrier { number, riders: 0, left });
        } else if let Some(carrier) = self.carriers.0.get_mut(&key) {
            (carrier.riders, carrier.left) = (carrier.riders + 1, carrier.left - item.place.takes);
        }
    }

    pub(super) fn tidy_carriers(&mut self) {
        self.carriers.0.retain(|_, carrier| self.items.contains(carrier.number));
        shrink(&mut self.carriers.0);
    }
}
