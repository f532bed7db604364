//! The timers that a rule on their own actor may hold, by the soonest that their slacks can have ended.
//!
//! While an actor has one that is past its slack, its openings are logged too, since another leader may have to judge it.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;

use tidegate_base::UpperTime;

#[derive(Debug, Default)]
pub struct GatedTimers {
    /// By slot and key.
    slack_ends: FxHashMap<(u32, u64), UpperTime>,
    by_actor: BTreeSet<(u32, UpperTime, u64)>,
    /// A new leader reads its timers in slices, and runs safety turns meanwhile.
    pub are_all_read: bool,
}

impl GatedTimers {
    pub fn insert(&mut self, id @ (slot, key): (u32, u64), slack_ends: UpperTime) {
        self.remove(id);
        self.slack_ends.insert(id, slack_ends);
        self.by_actor.insert((slot, slack_ends, key));
    }

    #[inline]
    pub fn remove(&mut self, id @ (slot, key): (u32, u64)) {
        if !self.slack_ends.is_empty()
            && let Some(slack_ends) = self.slack_ends.remove(&id)
        {
            self.by_actor.remove(&(slot, slack_ends, key));
        }
    }

    #[inline]
    pub fn may_be_overdue(&self, slot: u32, now: UpperTime) -> bool {
        !self.are_all_read
            || !self.by_actor.is_empty()
                && self
                    .by_actor
                    .range((slot, UpperTime(i64::MIN), 0)..=(slot, now, u64::MAX))
                    .next()
                    .is_some()
    }
}
