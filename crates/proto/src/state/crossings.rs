//! An actor's wishes to join and leave sets, and which leave belongs to which join.
//!
//! # Why it is safe
//!
//! A leave waits while the actor has any join open, and until then it is remembered with the joins that it belongs to.
//! Calling one of those off takes the leave back, whatever else is being joined. So a crossing ends in the new set or
//! in the old one.

use serde::{Deserialize, Serialize};

use super::{Presence, SetPlace, State};
use crate::SetId;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Wish {
    pub set: SetId,
    pub wanted: bool,
    /// The actor is one of the set's first members.
    pub founder: bool,
}

/// A leave that waits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Leave {
    set: SetId,
    /// Those of its own turn, or if that had none, those that were open.
    joins: Vec<SetId>,
    /// The actor had not been told that it had joined the set.
    was_joining: bool,
}

impl State {
    /// No set is named twice.
    pub(super) fn take_wishes(&mut self, index: u64, slot: u32, wishes: &[Wish]) {
        let named = |wanted| wishes.iter().filter(move |wish| wish.wanted == wanted).map(|wish| wish.set);
        let open = self.open_joins(slot);
        let mut leaves = self.added.crossings.get(&slot).cloned().unwrap_or_default();
        let mut called_off = Vec::new();
        if named(true).next().is_none() {
            called_off.extend(named(false).filter(|set| open.contains(set)));
            self.take_leaves_back(index, slot, &called_off, &mut leaves);
        }
        // Nothing brings back a join that is called off.
        let can_stay = |wish: &&Wish| match self.place(slot, wish.set) {
            Some(place) => {
                place.wanted && (place.standing == Presence::In || !called_off.contains(&wish.set))
            }
            None => wish.founder,
        };
        let left: Vec<_> =
            wishes.iter().filter(|wish| !wish.wanted).filter(can_stay).map(|it| it.set).collect();
        wishes.iter().for_each(|&wish| self.want(index, slot, wish));
        let mut joins: Vec<_> = named(true).collect();
        leaves.retain(|leave| !joins.contains(&leave.set));
        if joins.is_empty() {
            joins = self.open_joins(slot);
        }
        leaves.extend(left.into_iter().map(|set| Leave {
            set,
            joins: Vec::new(),
            was_joining: open.contains(&set) && !called_off.contains(&set),
        }));
        for leave in leaves.iter_mut().filter(|leave| named(false).any(|set| set == leave.set)) {
            leave.joins.retain(|set| !joins.contains(set));
            leave.joins.extend(&joins);
        }
        leaves.retain(|leave| !leave.joins.is_empty());
        self.added.crossings.set(index, slot, (!leaves.is_empty()).then_some(leaves));
    }

    fn take_leaves_back(&mut self, index: u64, slot: u32, called_off: &[SetId], leaves: &mut Vec<Leave>) {
        let is_undone = |leave: &mut Leave| leave.joins.iter().any(|set| called_off.contains(set));
        let undone: Vec<_> = leaves.extract_if(.., is_undone).collect();
        undone.iter().for_each(|leave| self.stay(index, slot, leave.set, leave.was_joining));
        // With nothing left to cross to, the leaves that only waited for those joins go too.
        if !called_off.is_empty() && self.open_joins(slot).iter().all(|set| called_off.contains(set)) {
            leaves.drain(..).for_each(|leave| self.stay(index, slot, leave.set, leave.was_joining));
            let places = self.places.get(&slot).cloned().unwrap_or_default();
            for place in places.iter().filter(|place| place.standing == Presence::In) {
                self.stay(index, slot, place.set, false);
            }
        }
    }

    fn stay(&mut self, index: u64, slot: u32, set: SetId, is_untold: bool) {
        if let Some(place) = self.place(slot, set).filter(|place| !place.wanted) {
            let owed_word = is_untold || place.standing != Presence::In;
            self.set_place(index, slot, SetPlace { wanted: true, owed_word, ..place });
        }
    }

    fn open_joins(&self, slot: u32) -> Vec<SetId> {
        let places = self.places.get(&slot).into_iter().flatten();
        places.filter(|place| self.is_joining(slot, place)).map(|place| place.set).collect()
    }
}
