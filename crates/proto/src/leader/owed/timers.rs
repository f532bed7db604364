//! How a timer gets from the log to the schedule, and what rules see of it.

use std::sync::Arc;

use super::{Debt, Owed};
use crate::{
    HORIZON, Instant, Lane, Letter, LowerTime, Part, Priority, Reason, Span, Terms, Ticket, UpperTime,
    leader::{
        context::{Context, View},
        effects, gateways,
        rules::RuleGate,
        schedule::{Carried, Costs, Item, Schedule, Work},
    },
    program::Effect,
    state::{Author, Op, Timer, TimerId, TimerTerms},
    stream::{Message, Outbound},
    timer_lists::TIMERS_AT_ONCE,
};

/// Timers that one step reads from the state, or puts on the schedule.
const SLICE: usize = TIMERS_AT_ONCE;
/// Of a list, one step sets no more timers once it has read this much.
const LISTED_BYTES: usize = 16 << 10;
/// A timer reaches the schedule this many ticks before it rings at the latest.
const LEAD_TICKS: i64 = 4;
/// What a timer is given to get an answer from the keeper of a rule across actors, however little slack it has.
const ANSWER_WITHIN: Span = Span::millis(250);
/// The deadline of a timer that names none.
const ENDLESS: Span = Span(i64::MAX / 2);

impl Owed {
    /// Takes a timer that the log no longer has off the calendar.
    pub(in crate::leader) fn strike_timer(&mut self, view: View, rules: &RuleGate, id: TimerId, old: &Timer) {
        for part in [Part::Body, Part::Latch] {
            // With a deadline it was entered for when it was due.
            for at in [old.due, rings(view, rules, old, None)] {
                self.ledger.strike(part, at, id);
            }
        }
    }

    /// Puts the timers that ring soon on the schedule, and goes on reading those that this leader has not seen.
    pub(in crate::leader) fn advance_timers(
        &mut self,
        cx: &mut Context,
        schedule: &mut Schedule,
        costs: &mut Costs,
        rules: &RuleGate,
    ) {
        let mut left = SLICE;
        while left > 0
            && (self.ledger.is_resuming() || cx.host.net.step.on_tick)
            && let Some(at) = self.ledger.next_bucket()
        {
            for id in cx.state().timers.bucket(at).map(|(&id, _)| id).collect::<Vec<_>>() {
                left = left.saturating_sub(1);
                if !cx.state().actors.contains_key(&id.0) {
                    cx.log.record(super::settling(Debt::Timer(id)));
                } else if self.ledger.number(Debt::Timer(id)).is_none() {
                    self.enter_timer(cx.view(), schedule, costs, rules, id);
                }
            }
        }
        cx.urgency.again_if(self.ledger.is_resuming());
        for part in [Part::Latch, Part::Body] {
            for _ in 0..SLICE {
                let Some(id) = self.ledger.poll(part, cx.now.lower, horizon(cx.view())) else { break };
                self.schedule_timer(cx.view(), schedule, costs, rules, id);
            }
        }
    }

    pub(in crate::leader) fn enter_timer(
        &mut self,
        view: View,
        schedule: &mut Schedule,
        costs: &mut Costs,
        rules: &RuleGate,
        id: TimerId,
    ) {
        let Some(timer) = view.state.timers.get(&id) else { return };
        let (rings, kind) = (rings(view, rules, timer, view.state.added.timer_terms.get(&id)), timer.kind);
        let part =
            costs.plan(&**view.host.program, view.state.actor_type(id.0), kind).0.unwrap_or(Part::Body);
        let owed = &self.ledger;
        let is_next = rings <= horizon(view) && owed.first(part).is_none_or(|first| rings < first);
        if is_next && owed.has_room(part, rings, view.now.lower) {
            self.schedule_timer(view, schedule, costs, rules, id);
        } else {
            self.ledger.enter(part, rings, id);
        }
    }

    fn schedule_timer(
        &mut self,
        view: View,
        schedule: &mut Schedule,
        costs: &mut Costs,
        rules: &RuleGate,
        id @ (slot, key): TimerId,
    ) {
        let Some(timer) = view.state.timers.get(&id).cloned() else { return };
        let (terms, step) = (view.state.added.timer_terms.get(&id).copied(), view.host.net.step);
        let (part, cost) = costs.plan(&**view.host.program, view.state.actor_type(slot), timer.kind);
        let part = part.unwrap_or(Part::Body);
        let is_ruled =
            terms.is_some() || rules.sees(timer.kind) || gateways::is_resume(view, slot, timer.kind);
        let carried = is_ruled
            .then(|| Arc::new(self.carried_by(view, rules, slot, &timer, terms.unwrap_or_default(), part)));
        let left = carried.as_ref().map_or(ENDLESS, |carried| carried.message.deadline).min(timer.slack);

        // Timers on a common grid share a batch.
        let (exact, due) = (left < step.tick || part == Part::Latch, view.timeline.when_lower(timer.due));
        let spare = if part == Part::Latch {
            Span::ZERO
        } else {
            rings(view, rules, &timer, terms.as_ref()) - timer.due
        };
        let tick = step.tick.0;
        let grid = if exact { 1 << spare.0.max(1).ilog2() } else { (tick * (spare.0 / tick).min(2)).max(1) };
        let at = Instant((due + spare).0 - (due + spare).0.rem_euclid(grid));
        let ends = view.now.upper + (timer.due - view.now.lower) + left;
        let (is_due, work) = (at <= step.now, Work::Timer { key, carried });
        let item = Item::new(slot, part, work, cost, ends.max(view.now.upper));
        let rings = Some((view.now.upper + (at - step.now), step));
        let number = schedule.insert_owed(view.now.upper, item, false, rings);
        schedule.set_alarm(number, at, exact || is_due && timer.due + left < view.now.lower);
        self.ledger.place_timer(id, number, part);
    }

    /// To rules, a timer is a message from its actor to itself, which was sent as it fell due.
    fn carried_by(
        &self,
        view: View,
        rules: &RuleGate,
        slot: u32,
        timer: &Timer,
        terms: TimerTerms,
        part: Part,
    ) -> Carried {
        let mut sent = view.timeline.at(view.timeline.when_lower(timer.due));
        let inherited = self.inherited;
        if timer.due <= inherited.lower {
            // The time between the last leader and this one counts against it.
            sent.upper = sent.upper.min(inherited.upper - (inherited.lower - timer.due));
        }
        let (kind, payload, deadline) =
            (timer.kind, timer.payload.clone(), terms.deadline.unwrap_or(ENDLESS));
        let (from, release) = (super::address(view, slot), Span::ZERO);
        let mut message =
            Message { sender: slot, target: slot, kind, payload, sent, deadline, release, group: None };
        if part == Part::Body {
            let tightened = rules.tighten(&rules.subject_from(view, from, &message));
            message.deadline = deadline.min(tightened.deadline.unwrap_or(deadline));
            message.release = tightened.release.map_or(release, |release| release - terms.waited);
        }
        let slack_ends = sent.upper + timer.slack;
        Carried {
            from,
            message,
            gives_up: [slack_ends, slack_ends.max(view.now.upper.max(sent.upper) + ANSWER_WITHIN)],
        }
    }
}

/// Sets the next timers of a list. Gives its actor if they were the last.
pub(in crate::leader) fn set_listed_timers(cx: &mut Context, rules: &RuleGate) -> Option<u32> {
    // The shortest first, since each holds its actor.
    let next =
        cx.state().added.timer_lists.iter().min_by_key(|(slot, it)| (it.bytes.len() - it.read, **slot));
    let (&slot, list) = next.filter(|_| cx.log.has_share(50))?;
    let (mut list, mut ops) = (list.clone(), Vec::new());
    let until = list.read + LISTED_BYTES;
    if !cx.state().actors.contains_key(&slot) {
        list.read = list.bytes.len();
    }
    while ops.len() < SLICE
        && list.read < until
        && let Some(timer) = list.next()
    {
        effects::compile_timer(cx.view(), rules, slot, &timer, list.at, &mut ops);
    }
    ops.push(Op::TimerListRead { slot, read: list.read });
    cx.log.append_together(ops, 0);
    cx.log.seal_by(cx.host.net.step.at_once(Lane::Prompt));
    cx.urgency.again();
    (list.read == list.bytes.len()).then_some(slot)
}

fn horizon(view: View) -> LowerTime {
    view.now.lower + view.host.net.step.tick * LEAD_TICKS
}

/// Ringing as late as its slack allows lets one turn do more. One that can be missed needs all of its time.
fn rings(view: View, rules: &RuleGate, timer: &Timer, terms: Option<&TimerTerms>) -> LowerTime {
    let tick = view.host.net.step.tick;
    if terms.is_some() || rules.watches(timer.kind) {
        timer.due
    } else {
        timer.due + if timer.slack < tick { timer.slack * 3 / 4 } else { timer.slack - tick }
    }
}

/// Whether it would undo a stop that the turn which set it did not follow.
fn is_stale_resume(view: View, id: TimerId) -> bool {
    let Some((timer, stopped)) = view.state.timers.get(&id).zip(view.state.added.stopped.get(&id.0)) else {
        return false;
    };
    let waited = view.state.added.timer_terms.get(&id).map_or(Span::ZERO, |terms| terms.waited);
    gateways::is_resume(view, id.0, timer.kind) && timer.due - waited <= stopped.lower
}

/// Whether a timer that dispatch has taken is for a turn of its own. Otherwise it is ended.
pub(in crate::leader) fn take_timer(
    cx: &mut Context,
    schedule: &mut Schedule,
    rules: &RuleGate,
    outbound: &mut Outbound,
    number: u64,
    id @ (slot, _): TimerId,
) -> bool {
    let Some(item) = schedule.get(number) else { return false };
    let Some(Carried { from, message, gives_up }) = item.work.carried() else { return true };
    let subject = rules.subject_from(cx.view(), *from, message);
    if message.expires() <= cx.now.upper {
        let reason = item.held_by.as_deref().cloned().unwrap_or(Reason::Expired);
        super::give_up(cx, schedule, number, reason);
        return false;
    } else if is_stale_resume(cx.view(), id) {
        super::give_up(cx, schedule, number, Reason::Superseded);
        return false;
    } else if item.part == Part::Latch || !rules.gathers(&subject) {
        return true;
    }
    // Only a message can be a member of a group. As one, it has a report if it fails.
    let ends: UpperTime = gives_up[1].max(cx.now.upper + ANSWER_WITHIN).min(message.expires());
    let (priority, deadline) = (Priority::Control, (ends - cx.now.upper).min(HORIZON));
    let terms = Terms {
        priority,
        deadline,
        release: Span::ZERO,
        backdate: Span::ZERO,
        report_success: false,
        unbatched: false,
    };
    let letter = Letter { to: *from, kind: message.kind, payload: message.payload.clone() };
    let mut ops = item.debt().map(super::settling).into_iter().collect();
    let send = Effect::Send { ticket: Ticket::RUNTIME, letter, terms };
    effects::compile_effect(cx, rules, outbound, &send, (slot, Author::Rule), cx.now, &mut ops);
    cx.log.append_together(ops, 0);
    false
}
