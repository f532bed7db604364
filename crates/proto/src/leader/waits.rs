//! What a sender is told of a message whose turn does not come.
//!
//! A message that may not fit beside its actor's holds is *best-effort*: it is logged and runs if it can, but is never
//! called accepted, and is refused if its turn does not come. So is one with so little time left that an everyday
//! delay would make it miss. One that [fits but is at risk](super::admission::claims::is_at_risk) keeps its time.

use super::{
    admission::claims::too_short,
    context::{Context, View},
    schedule::{Item, Schedule},
};
use crate::{Reason, stream::Status};

impl Item {
    fn holding_rule(&self) -> Option<&Reason> {
        self.held_by.as_deref().or(self.held_behind.as_deref())
    }
}

/// Ends a message whose deadline has passed. A repeat ends with the message that it waits for.
pub(super) fn expire(cx: &mut Context, schedule: &mut Schedule, number: u64) {
    let Some(item) = schedule.get(number).filter(|it| !it.is_placeholder()) else { return };
    let (status, rule) = (lapse_of(cx.view(), schedule, item), item.holding_rule().cloned().map(Box::new));
    // The next may expire before it is ever up for a turn, and has waited for the same rule.
    let next = item.next.filter(|_| item.previous.is_none());
    if let Some(next) = next.and_then(|next| schedule.get_mut(next)) {
        next.held_behind = rule;
    }
    cx.end(schedule, number, status);
}

fn lapse_of(view: View, schedule: &Schedule, item: &Item) -> Status {
    if item.message().is_some_and(|(_, inbound)| view.state.outages().cost_it_its_time(&inbound.message)) {
        return Status::missed(Reason::TimeLost);
    } else if let Some(reason) = &item.held_by {
        return Status::missed((**reason).clone());
    }
    let first = item.queue().and_then(|queue| schedule.first_of(queue));
    if let Some(Reason::Constraint { rule, waited_for }) = first.and_then(Item::holding_rule) {
        let waited_for = format!("{waited_for}, for an earlier message of the same sender").into();
        return Status::missed(Reason::Constraint { rule: rule.clone(), waited_for });
    }
    match item.message().filter(|(_, inbound)| inbound.best_effort && inbound.message.group.is_none()) {
        Some((_, inbound)) => Status::refused(too_short(view, &inbound.message)),
        None => Status::missed(Reason::Expired),
    }
}
