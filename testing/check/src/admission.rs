//! What was accepted must not miss, unless something accounts for it.
//!
//! Only a message that its target's log has accepted is ever reported `Missed`, so a miss is evidence
//! of acceptance even if its sender was never told of that.

use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tidegate_scenario::Kind;

use crate::{
    MILLISECOND, MessageId, Nanos, Operation, Plan, Run, STALL, Violation, Why,
    excuses::{in_zone, join_overlaps},
    ledger::Message,
    tally::Tally,
};

/// A fault accounts for its zone's misses until this long after it has ended.
const AFTER_FAULT: Nanos = 1000 * MILLISECOND;

/// An operation that was accepted and missed, with no rule or stop to account for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Miss {
    operation: Operation,
    target: u32,
    why: Why,
    /// Of its sender and all its targets.
    zones: Vec<u32>,
}

/// Finds the misses among one sender's operations, which it must be shown in send order.
#[derive(Default)]
pub(crate) struct Misses {
    /// By target: until when a rule may have held one of the sender's messages, and so all behind it.
    held_until: FxHashMap<u32, Nanos>,
}

impl Misses {
    pub(crate) fn find(
        &mut self,
        plan: &Plan,
        run: &Run,
        operation: Operation,
        messages: &[Message],
    ) -> Option<Miss> {
        let (id, kind) = (operation.id, plan.traffic(operation.id).kind);
        let (due, deadline) = (run.epoch + operation.due, run.epoch + operation.due + plan.deadline(id));
        let is_unaccounted = |it: &&Message| {
            it.missed.is_some_and(|why| !matches!(why, Why::Constraint | Why::Superseded))
                && self.held_until.get(&it.target).is_none_or(|&until| until < due)
        };
        let is_group = matches!(kind, Kind::Group { .. } | Kind::Sequence { .. });
        let missed = messages.iter().find(is_unaccounted);
        // What accounts for one member accounts for its group.
        let is_accounted = |it: &Message| it.missed.is_some() && !is_unaccounted(&it);
        let missed = missed.filter(|_| !is_group || !messages.iter().any(is_accounted));
        if matches!(kind, Kind::Lift { .. } | Kind::Group { gathered: true, .. }) && !id.is_confirmation() {
            for message in messages.iter().filter(|it| it.refused.is_none()) {
                let until = self.held_until.entry(message.target).or_insert(due);
                *until = message.turn.map_or(deadline, |turn| turn.start).max(*until);
            }
            // A lift whose confirmation came in good time was not waiting for its rule.
            if !matches!(kind, Kind::Lift { .. }) || !plan.is_valid(id) {
                return None;
            }
        }
        let missed = missed?;
        // A group is accepted only when every member is.
        if is_group && messages.iter().any(|it| it.refused.is_some()) {
            return None;
        }
        let zones = zones_of(plan, id, messages.iter().map(|it| it.target));
        Some(Miss { operation, target: missed.target, why: missed.missed?, zones })
    }
}

fn zones_of(plan: &Plan, id: MessageId, targets: impl Iterator<Item = u32>) -> Vec<u32> {
    let mut zones: Vec<_> = targets.chain(plan.sender(id)).map(|it| plan.zone_of(it)).collect();
    zones.sort_unstable();
    zones.dedup();
    zones
}

/// When each zone had a fault, and when one of its nodes was stalled. Each list is sorted and apart.
pub(crate) struct Upsets {
    faults: Vec<Vec<Range<Nanos>>>,
    stalls: Vec<Vec<Range<Nanos>>>,
}

impl Upsets {
    /// Each of `stalls` is of a node.
    pub(crate) fn new(plan: &Plan, run: &Run, stalls: &[(u32, Range<Nanos>)]) -> Self {
        let of_zone = |zone| {
            let faults = in_zone(plan, run, zone).map(|it| it.from..it.until.saturating_add(AFTER_FAULT));
            let stalls = stalls.iter().filter(|(node, _)| plan.scenario.zone_of(*node) == zone);
            let (mut faults, mut stalls) = (faults.collect(), stalls.map(|it| it.1.clone()).collect());
            join_overlaps(&mut faults);
            join_overlaps(&mut stalls);
            (faults, stalls)
        };
        let (faults, stalls) = (0..plan.scenario.terminal.zones).map(of_zone).unzip();
        Self { faults, stalls }
    }

    pub(crate) fn had_fault(&self, plan: &Plan, run: &Run, miss: &Miss) -> bool {
        miss.meets(plan, run, &self.faults)
    }

    /// Whether a fault in another zone kept a group from its verdict until this deadline. Its member had run here,
    /// and the actor then stood still for that long.
    pub(crate) fn explains(
        &self,
        plan: &Plan,
        (hold, group): &(Range<Nanos>, MessageId),
        deadline: Nanos,
    ) -> bool {
        if !(hold.start..hold.end.saturating_add(STALL)).contains(&deadline) {
            return false;
        }
        let mut members = Vec::new();
        plan.targets(*group, &mut members);
        let zones = zones_of(plan, *group, members.into_iter());
        // An idle actor stands still too, so the fault must reach back to the group's own time and last until now.
        let undecided = hold.start..deadline.min(hold.start + plan.deadline(*group));
        meets(&zones, &self.faults, undecided) && meets(&zones, &self.faults, deadline..deadline)
    }

    pub(crate) fn judge(&self, plan: &Plan, run: &Run, miss: &Miss, tally: &mut Tally) {
        if self.had_fault(plan, run, miss) {
        } else if miss.meets(plan, run, &self.stalls) {
            tally.misses_in_stalls += 1;
        } else {
            tally.findings.add(Violation::BrokenAdmission, || {
                format!(
                    "{}: accepted, and then missed ({})",
                    plan.describe(miss.operation, miss.target),
                    miss.why
                )
            });
        }
    }
}

impl Miss {
    fn meets(&self, plan: &Plan, run: &Run, by_zone: &[Vec<Range<Nanos>>]) -> bool {
        let due = run.epoch + self.operation.due;
        meets(&self.zones, by_zone, due..due + plan.deadline(self.operation.id))
    }
}

fn meets(zones: &[u32], by_zone: &[Vec<Range<Nanos>>], during: Range<Nanos>) -> bool {
    zones.iter().any(|&zone| {
        let periods = &by_zone[zone as usize];
        let next = periods.get(periods.partition_point(|period| period.end < during.start));
        next.is_some_and(|period| period.start <= during.end)
    })
}
