//! What was accepted must not miss, unless something accounts for it.
//!
//! Only a message that its target's log has accepted is ever reported `Missed`, so a miss is evidence
//! of acceptance even if its sender was never told of that.

use std::ops::Range;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tidegate_scenario::{Kind, Priority};

use crate::{
    Excused, MessageId, Nanos, Operation, Plan, Run, STALL, Violation, Why,
    chains::Evidence,
    delays::{Cause, Delays},
    ledger::{Entry, Ledger, Message},
    nanos,
    tally::Findings,
};

/// A worker's plan has an eighth to spare, so a loss of less than that of a window makes nothing miss.
const SPARE: Nanos = 8;
/// A stop has a worker of its own, and a follower takes over within 45% of its time.
const SPARE_FOR_SAFETY: Nanos = 3;

/// An operation that was accepted and missed, with no rule or stop to account for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Miss {
    operation: Operation,
    sent: Nanos,
    /// The first that missed it, and why.
    target: u32,
    why: Why,
    /// Of all that missed it.
    homes: Vec<u32>,
}

/// Finds the misses among one sender's operations, which it must be shown in send order.
pub(crate) struct Misses<'a> {
    plan: &'a Plan,
    run: &'a Run,
    evidence: &'a Evidence,
    /// By target: until when a rule may have held one of the sender's messages, and so all behind it.
    held_until: FxHashMap<u32, Nanos>,
    /// By target: when each of the sender's safety messages can have been under way.
    stops: FxHashMap<u32, Vec<(MessageId, Range<Nanos>)>>,
}

fn is_group(kind: Kind) -> bool {
    matches!(kind, Kind::Group { .. } | Kind::Sequence { .. })
}

/// From when it was due until its deadline.
fn life(plan: &Plan, run: &Run, Operation { due, id }: Operation) -> Range<Nanos> {
    run.epoch + due..run.epoch + due + plan.deadline(id)
}

impl<'a> Misses<'a> {
    pub(crate) fn new(plan: &'a Plan, run: &'a Run, evidence: &'a Evidence, ledger: &Ledger) -> Self {
        let mut stops = FxHashMap::<_, Vec<_>>::default();
        for entry in
            ledger.entries.iter().filter(|it| plan.traffic(it.operation.id).priority == Priority::Safety)
        {
            let Range { start, end } = life(plan, run, entry.operation);
            let under_way = (entry.operation.id, start..end.max(entry.sent.unwrap_or(end)));
            for message in &ledger.messages[entry.messages.clone()] {
                stops.entry(message.target).or_default().push(under_way.clone());
            }
        }
        Self { plan, run, evidence, held_until: FxHashMap::default(), stops }
    }

    /// Notes the misses that a rule or a stop accounts for, and gives any other.
    pub(crate) fn find(
        &mut self,
        entry: &Entry,
        messages: &[Message],
        findings: &mut Findings,
    ) -> Option<Miss> {
        let (plan, operation) = (self.plan, entry.operation);
        let (kind, life) = (plan.traffic(operation.id).kind, life(plan, self.run, operation));
        let sent = entry.sent.unwrap_or(life.start);
        let account = |it: &Message| self.account(operation.id, it, &(life.start..life.end.max(sent)));
        let missed = || messages.iter().filter(|it| it.missed.is_some());
        let excused = missed().find_map(account);
        // What accounts for one member accounts for its group.
        let unaccounted: Vec<_> = missed()
            .filter(|it| if is_group(kind) { excused.is_none() } else { account(it).is_none() })
            .collect();
        if matches!(kind, Kind::Lift { .. } | Kind::Group { gathered: true, .. })
            && !operation.id.is_confirmation()
        {
            for message in messages.iter().filter(|it| it.refused.is_none()) {
                let until = self.held_until.entry(message.target).or_insert(life.start);
                *until = message.turn.map_or(life.end, |turn| turn.start).max(*until);
            }
        }
        // A group is accepted only when every member is.
        let is_refused =
            messages.iter().any(|it| it.refused.is_some()) && !messages.iter().any(|it| it.accepted);
        if is_group(kind) && is_refused {
            return None;
        }
        let Some(first) = unaccounted.first() else {
            excused.into_iter().for_each(|excused| findings.excuse(excused));
            return None;
        };
        let mut homes: Vec<_> = unaccounted.iter().map(|it| plan.roster.home(it.target)).collect();
        homes.sort_unstable();
        homes.dedup();
        Some(Miss { operation, sent, target: first.target, why: first.missed?, homes })
    }

    /// The runtime's reason counts only where the plan has such a rule, or such a stop.
    fn account(&self, id: MessageId, message: &Message, life: &Range<Nanos>) -> Option<Excused> {
        let mut stops = self.stops.get(&message.target).into_iter().flatten();
        let crosses = |(stop, under_way): &(MessageId, Range<Nanos>)| {
            *stop != id && under_way.start <= life.end && life.start <= under_way.end
        };
        // A resume gives way to any sender's stop, and to a gateway's own.
        if message.missed == Some(Why::Superseded) && (id.is_resume() || stops.any(crosses)) {
            return Some(Excused::MissByStop);
        }
        let is_held = match self.plan.traffic(id).kind {
            Kind::Group { gathered, .. } => gathered,
            Kind::Lift { .. } if id.is_confirmation() => false,
            Kind::Lift { .. } if !self.plan.is_valid(id) => true,
            Kind::Lift { fresh, .. } => {
                let confirmation = self.evidence.confirmations.get(&id.confirmation());
                let was_free = confirmation
                    .is_some_and(|it| it.end < life.start && it.start + nanos(fresh) > life.end + STALL);
                message.missed == Some(Why::Constraint) && !was_free
            }
            _ => false,
        };
        let is_behind = self.held_until.get(&message.target).is_some_and(|&until| until >= life.start);
        (is_held || is_behind).then_some(Excused::MissByRule)
    }
}

/// Holds misses against the time that was lost on their way.
pub(crate) struct Admission<'a> {
    pub(crate) plan: &'a Plan,
    pub(crate) run: &'a Run,
    pub(crate) delays: &'a Delays<'a>,
}

impl Admission<'_> {
    /// `holds` are when groups may have held the targets that missed it.
    pub(crate) fn excuse<'h>(
        &self,
        miss: &Miss,
        holds: impl Iterator<Item = &'h (Range<Nanos>, MessageId)> + Clone,
    ) -> Option<Excused> {
        let (id, life) = (miss.operation.id, life(self.plan, self.run, miss.operation));
        let traffic = self.plan.traffic(id);
        let window = life.end - miss.sent.max(life.start + nanos(traffic.kind.release()));
        let spare =
            (window / if traffic.priority == Priority::Safety { SPARE_FOR_SAFETY } else { SPARE }).max(1);
        // Every machine has short stalls, so they would excuse any miss in a short window.
        let enough = |cause| if cause >= Cause::Stall { spare.max(STALL.min(window / 2)) } else { spare };
        let span = miss.sent..life.end;
        let was_dark_by = |end| {
            miss.homes.iter().any(|&home| self.delays.of_quorum(home, Cause::Fault, &(miss.sent..end)) > 0)
        };
        // A blackout of any length can leave nobody who knows the time. One after the deadline still gives its
        // reason to a miss that was not yet in the log, but something else must have caused that miss.
        match miss.why {
            Why::TimeLost if was_dark_by(life.end) => return Some(Excused::MissByFault),
            Why::TimeLost if !was_dark_by(Nanos::MAX) => return None,
            _ => {}
        }
        let is_delayed = |cause| match is_group(traffic.kind) {
            true => self.of_group(id, cause, &span) >= enough(cause),
            // Once it is accepted, it needs neither its sender nor any other recipient.
            false => miss.homes.iter().all(|&home| self.delays.of_shard(home, cause, &span) >= enough(cause)),
        };
        // A member had run here, and the actor then stood still until the deadline. An idle actor stands still
        // too, so the group must have lost time of its own as well.
        let is_held = |cause, (hold, group): &(Range<Nanos>, MessageId)| {
            let undecided = hold.start..life.end.min(hold.start + self.plan.deadline(*group));
            traffic.priority != Priority::Safety
                && (hold.start..hold.end.saturating_add(STALL)).contains(&life.end)
                && self.of_group(*group, cause, &span) >= enough(cause)
                && self.of_group(*group, cause, &undecided) > (undecided.end - undecided.start) / SPARE
        };
        let suffices = |&cause: &Cause| is_delayed(cause) || holds.clone().any(|hold| is_held(cause, hold));
        Cause::ALL.into_iter().find(suffices).map(|cause| match cause {
            Cause::Fault => Excused::MissByFault,
            Cause::Stall => Excused::MissByStall,
            Cause::Load => Excused::MissByLoad,
        })
    }

    pub(crate) fn judge(&self, miss: &Miss, excused: Option<Excused>, findings: &mut Findings) {
        match excused {
            Some(excused) => findings.excuse(excused),
            None => findings.add(Violation::BrokenAdmission, || {
                let what = self.plan.describe(miss.operation, miss.target);
                format!("{what}: accepted, and then missed ({})", miss.why)
            }),
        }
    }

    /// A group needs its sender, and the shard of every member.
    fn of_group(&self, group: MessageId, cause: Cause, span: &Range<Nanos>) -> Nanos {
        let mut parties = Vec::new();
        self.plan.targets(group, &mut parties);
        let lost = |party| match self.plan.as_client(party) {
            Some((zone, _)) => self.delays.of_client(zone, cause, span),
            None => self.delays.of_shard(self.plan.roster.home(party), cause, span),
        };
        parties.into_iter().chain(self.plan.sender(group)).map(lost).max().unwrap_or(0)
    }
}
