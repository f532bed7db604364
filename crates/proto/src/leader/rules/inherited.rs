//! Names the rule that held a message whose deadline passed before a new leader could ask.
//!
//! The cells usually show that, but one that has expired since is gone. So a leader also logs the reason for a message
//! that a rule has held for a tick, and may hold past its deadline. Shorter waits are common, and cost nothing.

use std::collections::{VecDeque, hash_map::Entry};

use rustc_hash::FxHashMap;

use super::{A_PASS, RuleGate};
use crate::{
    Instant, Part, Reason, UpperTime,
    leader::{
        context::{Context, View},
        schedule::{Item, Schedule},
    },
    meter::{self, Slice},
    rules::{Gate, READ_AT_ONCE_MAX},
    state::{GuardChange, Op},
};

#[derive(Debug, Default)]
pub(super) struct Holds {
    /// The items whose reasons have yet to be logged, and since when they are held. The oldest come first.
    order: VecDeque<(Instant, u64)>,
    /// With none, the rule has let go since.
    reasons: FxHashMap<u64, Option<Reason>>,
    /// The latest times until which a permit and a separation lasted that this leader has dropped.
    pub(super) permits_dropped: Option<UpperTime>,
    pub(super) separations_dropped: Option<UpperTime>,
}

impl Holds {
    /// The rules on its own actor have given an item this answer.
    pub(super) fn note(&mut self, cx: &mut Context, number: u64, item: &Item, gate: &Gate) {
        let Some((id, inbound)) = item.message() else { return };
        let reason = match gate {
            Gate::Closed { retry, reason } if *retry >= inbound.message.expired() => Some(reason),
            _ => None,
        };
        let logged = cx.state().added.held_messages.get(&id);
        let (is_news, has_let_go) =
            (reason.is_some() && reason != logged, reason.is_none() && logged.is_some());
        if has_let_go {
            cx.log.record(Op::Guard(GuardChange::Holds { id, reason: None }));
        }
        if is_news {
            let entry = self.reasons.entry(number);
            if let Entry::Vacant(_) = entry {
                self.order.push_back((cx.host.net.now(), number));
            }
            entry.insert_entry(reason.cloned());
        } else if let Some(unlogged) = self.reasons.get_mut(&number) {
            *unlogged = None;
        }
    }

    /// Call it at each tick.
    pub(super) fn log(&mut self, cx: &mut Context, schedule: &Schedule) {
        let since = cx.host.net.now() - cx.host.net.step.tick;
        let slice = Slice::begin();
        while slice.takes(1)
            && let Some((_, number)) = self.order.pop_front_if(|(at, _)| *at <= since)
        {
            if let Some(Some(reason)) = self.reasons.remove(&number)
                && let Some((id, _)) = schedule.get(number).and_then(Item::message)
                && cx.has_log_room()
            {
                cx.log.record(Op::Guard(GuardChange::Holds { id, reason: Some(Box::new(reason)) }));
                meter::add(4 * meter::CHANGE);
            }
        }
    }
}

impl RuleGate {
    #[inline]
    pub(in crate::leader) fn log_holds(&mut self, cx: &mut Context, schedule: &Schedule) {
        if !self.holds.order.is_empty() {
            self.holds.log(cx, schedule);
        }
    }

    /// The rule that would not have let this message run at its deadline.
    pub(in crate::leader) fn held_at_deadline(&self, view: View, item: &Item) -> Option<Reason> {
        let (from, message) =
            item.work.seen().filter(|it| item.part == Part::Body && self.watches(it.1.kind))?;
        let (subject, deadline) = (self.subject_at_gate(view, item, from, message), message.expires());
        let has_keys = message.payload.len() <= READ_AT_ONCE_MAX
            || self.keys_of(message.kind).is_none_or(|keys| keys.fields.is_empty());
        let gate = (has_keys && self.holds.permits_dropped <= Some(deadline)).then(|| {
            let footprint = self.footprint(&**view.host.program, &subject);
            self.gate(&view.state.cells, &subject, &footprint, view.now + (deadline - view.now.upper))
        });
        let local = match gate {
            Some(Gate::Closed { reason, .. }) => Some(reason),
            Some(Gate::Open { .. }) if self.holds.separations_dropped <= Some(deadline) => None,
            _ => item.message().and_then(|(id, _)| view.state.added.held_messages.get(&id)).cloned(),
        };
        local.or_else(|| self.shared_rule(&subject, A_PASS).filter(|_| message.group.is_none()))
    }
}
