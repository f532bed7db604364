//! A pause that one turn plans ends: a timer may undo the closings of that turn's timers which were due before it.
//!
//! The timers that one turn sets are its *plan*. A plan is to them what a [pair](crate::rules::Decided::pair) is to one
//! sender's messages, so a date still keeps the latest closing by anyone else, and that wins.
//!
//! # Why it is safe
//!
//! Timers can run out of order, so each actor logs the latest time at which a timer was due that has closed anything. A
//! timer opens in its plan's name only if it was due later than that.

use std::num::NonZeroU64;

use super::RuleGate;
use crate::{
    Part,
    leader::{
        context::View,
        owed::{self, Debt},
        schedule::Item,
    },
    rules::RuleId,
    state::{GuardChange, Op, TimerId},
};

impl RuleGate {
    /// Call it when the turn of this timer has run, since the log loses the timer once that counts. If it is a closing,
    /// this gives the change that must count with it.
    pub(in crate::leader) fn note_plan(&self, view: View, item: &mut Item, id: TimerId) -> Option<Op> {
        let kind = item.work.seen()?.1.kind;
        if !self.closes(kind) && !self.stops(view.actor(item.slot), kind) {
            return None;
        }
        let due = view.state.timers.get(&id)?.due;
        item.plan = plan_of(view, id).and_then(NonZeroU64::new);
        Some(Op::Guard(GuardChange::TimerClosed { shard: view.shard, slot: item.slot, due }))
    }
}

/// The timer that the item is, or stands in for.
pub(super) fn timer_of(view: View, item: &Item) -> Option<TimerId> {
    match owed::stood_in_for(view.state, &item.work).or(item.debt())? {
        Debt::Timer(id) => Some(id),
        _ => None,
    }
}

/// Part of the disk format.
pub(super) fn plan_of(view: View, id @ (slot, _): TimerId) -> Option<u64> {
    let (kind, rules) = (view.state.timers.get(&id)?.kind, view.host.rules);
    let handler = view.host.program.handler(view.state.actor_type(slot), kind);
    // An ordinary stop that no rule sees is in no plan, so only a later decision resumes.
    let is_planned =
        handler.is_some_and(|it| it.part == Part::Latch) || rules.watches(kind) || rules.may_resume(kind);
    view.state
        .timer_set_at(id)
        .filter(|_| is_planned)
        .map(|set| RuleId::of(&("plan", view.actor(slot), set)).0)
}

/// The timer's plan, unless a closing may have run that was planned for the same time or later.
pub(super) fn plan_to_open(view: View, id @ (slot, _): TimerId) -> Option<u64> {
    let due = view.state.timers.get(&id)?.due;
    view.state
        .added
        .timer_closings
        .get(&slot)
        .is_none_or(|&closing| closing < due)
        .then(|| plan_of(view, id))?
}
