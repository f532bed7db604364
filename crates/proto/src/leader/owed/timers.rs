//! How a timer gets from the log to the schedule, and what rules see of it.

use std::sync::Arc;

use super::{
    super::{
        Leading,
        schedule::{Carried, Item, Work},
    },
    Debt,
};
use crate::{
    HORIZON, Instant, Lane, Letter, LowerTime, Moment, Part, Priority, Reason, Span, Terms, Ticket,
    UpperTime,
    program::Effect,
    state::{Author, Op, Timer, TimerId, TimerTerms},
    stream::Message,
    timer_lists::{TIMERS_AT_ONCE, TimerList},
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

impl Leading<'_> {
    /// The changes that set a timer in a turn that started then.
    pub(in crate::leader) fn compile_timer(&self, slot: u32, effect: &Effect, at: Moment, ops: &mut Vec<Op>) {
        if let Effect::TimerList(bytes) = effect {
            return ops.push(Op::TimerList { slot, list: TimerList { at, bytes: bytes.clone(), read: 0 } });
        }
        let &Effect::SetTimer { key, after, slack, deadline, kind, ref payload } = effect else { return };
        let timer =
            Timer { due: at.lower + after, slack: slack.max(Span::ZERO), kind, payload: payload.clone() };
        let waited =
            if self.leader.rules.has_terms(kind) || self.is_resume(slot, kind) { after } else { Span::ZERO };
        let terms = TimerTerms { deadline, waited };
        ops.push(if terms == TimerTerms::default() {
            Op::Timer { slot, key, timer: Some(timer) }
        } else {
            Op::TimerWithTerms { slot, key, timer, terms }
        });
    }

    /// A timer has been set, has been cancelled or has had its turn.
    pub(in crate::leader) fn on_timer(&mut self, id: TimerId, old: Option<Timer>) {
        if let Some(old) = old
            && !self.on_settled(Debt::Timer(id))
        {
            for part in [Part::Body, Part::Latch] {
                // With a deadline it was entered for when it was due.
                [old.due, self.rings(&old, None)]
                    .into_iter()
                    .for_each(|at| self.leader.owed.strike(part, at, id));
            }
        }
        self.enter_timer(id);
    }

    /// Puts the timers that ring soon on the schedule, and goes on reading those that this leader has not seen.
    pub(in crate::leader) fn tend_timers(&mut self) {
        self.set_listed_timers();
        let mut left = SLICE;
        while left > 0
            && (self.leader.owed.is_resuming() || self.host.net.step.on_tick)
            && let Some(at) = self.leader.owed.next_bucket()
        {
            for id in self.state.timers.bucket(at).map(|(&id, _)| id).collect::<Vec<_>>() {
                left = left.saturating_sub(1);
                if !self.state.actors.contains_key(&id.0) {
                    self.record(Self::settling(Debt::Timer(id)));
                } else if self.leader.owed.number(Debt::Timer(id)).is_none() {
                    self.enter_timer(id);
                }
            }
        }
        self.leader.unfinished |= self.leader.owed.is_resuming();
        for part in [Part::Latch, Part::Body] {
            for _ in 0..SLICE {
                let Some(id) = self.leader.owed.poll(part, self.now.lower, self.horizon()) else { break };
                self.schedule_timer(id);
            }
        }
    }

    fn set_listed_timers(&mut self) {
        // The shortest first, since each holds its actor.
        let next =
            self.state.added.timer_lists.iter().min_by_key(|(slot, it)| (it.bytes.len() - it.read, **slot));
        let Some((&slot, list)) = next.filter(|_| self.has_log_share(50)) else { return };
        let (mut list, mut ops) = (list.clone(), Vec::new());
        let until = list.read + LISTED_BYTES;
        if !self.state.actors.contains_key(&slot) {
            list.read = list.bytes.len();
        }
        while ops.len() < SLICE
            && list.read < until
            && let Some(timer) = list.next()
        {
            self.compile_timer(slot, &timer, list.at, &mut ops);
        }
        ops.push(Op::TimerListRead { slot, read: list.read });
        self.log_together(ops, 0);
        self.seal_by(self.host.net.step.at_once(Lane::Prompt));
        self.leader.unfinished = true;
        if list.read == list.bytes.len() {
            self.unpark(slot);
        }
    }

    fn horizon(&self) -> LowerTime {
        self.now.lower + self.host.net.step.tick * LEAD_TICKS
    }

    fn enter_timer(&mut self, id: TimerId) {
        let Some(timer) = self.state.timers.get(&id) else { return };
        let (rings, kind) = (self.rings(timer, self.state.added.timer_terms.get(&id)), timer.kind);
        let part = self.plan(id.0, kind).0.unwrap_or(Part::Body);
        let owed = &self.leader.owed;
        let is_next = rings <= self.horizon() && owed.first(part).is_none_or(|first| rings < first);
        if is_next && owed.has_room(part, rings, self.now.lower) {
            self.schedule_timer(id);
        } else {
            self.leader.owed.enter(part, rings, id);
        }
    }

    /// Ringing as late as its slack allows lets one turn do more. One that can be missed needs all of its time.
    fn rings(&self, timer: &Timer, terms: Option<&TimerTerms>) -> LowerTime {
        let tick = self.host.net.step.tick;
        if terms.is_some() || self.leader.rules.watches(timer.kind) {
            timer.due
        } else {
            timer.due + if timer.slack < tick { timer.slack * 3 / 4 } else { timer.slack - tick }
        }
    }

    fn schedule_timer(&mut self, id @ (slot, key): TimerId) {
        let Some(timer) = self.state.timers.get(&id).cloned() else { return };
        let (terms, step) = (self.state.added.timer_terms.get(&id).copied(), self.host.net.step);
        let (part, cost) = self.cost_of(slot, timer.kind);
        let part = part.unwrap_or(Part::Body);
        let is_ruled =
            terms.is_some() || self.leader.rules.sees(timer.kind) || self.is_resume(slot, timer.kind);
        let carried =
            is_ruled.then(|| Arc::new(self.carried_by(slot, &timer, terms.unwrap_or_default(), part)));
        let left = carried.as_ref().map_or(ENDLESS, |carried| carried.message.deadline).min(timer.slack);

        // Timers on a common grid share a batch.
        let (exact, due) =
            (left < step.tick || part == Part::Latch, self.leader.timeline.when_lower(timer.due));
        let spare =
            if part == Part::Latch { Span::ZERO } else { self.rings(&timer, terms.as_ref()) - timer.due };
        let tick = step.tick.0;
        let grid = if exact { 1 << spare.0.max(1).ilog2() } else { (tick * (spare.0 / tick).min(2)).max(1) };
        let at = Instant((due + spare).0 - (due + spare).0.rem_euclid(grid));
        let ends = self.now.upper + (timer.due - self.now.lower) + left;
        let (is_due, work) = (at <= step.now, Work::Timer { key, carried });
        let item = Item::new(slot, part, work, cost, ends.max(self.now.upper));
        let rings = Some((self.now.upper + (at - step.now), step));
        let number = self.leader.agenda.insert_owed(self.now.upper, item, false, rings);
        self.leader.agenda.set_alarm(number, at, exact || is_due && timer.due + left < self.now.lower);
        self.leader.owed.place_timer(id, number, part);
    }

    /// To rules, a timer is a message from its actor to itself, which was sent as it fell due.
    fn carried_by(&self, slot: u32, timer: &Timer, terms: TimerTerms, part: Part) -> Carried {
        let mut sent = self.leader.timeline.at(self.leader.timeline.when_lower(timer.due));
        let inherited = self.leader.inherited;
        if timer.due <= inherited.lower {
            // The time between the last leader and this one counts against it.
            sent.upper = sent.upper.min(inherited.upper - (inherited.lower - timer.due));
        }
        let (kind, payload, deadline) =
            (timer.kind, timer.payload.clone(), terms.deadline.unwrap_or(ENDLESS));
        let (from, release) = (self.address(slot), Span::ZERO);
        let mut message =
            Message { sender: slot, target: slot, kind, payload, sent, deadline, release, group: None };
        if part == Part::Body {
            let tightened = self.leader.rules.tighten(&self.subject_from(from, &message));
            message.deadline = deadline.min(tightened.deadline.unwrap_or(deadline));
            message.release = tightened.release.map_or(release, |release| release - terms.waited);
        }
        let slack_ends = sent.upper + timer.slack;
        Carried {
            from,
            message,
            gives_up: [slack_ends, slack_ends.max(self.now.upper.max(sent.upper) + ANSWER_WITHIN)],
        }
    }

    /// Whether it would undo a stop that the turn which set it did not follow.
    fn is_stale_resume(&self, id: TimerId) -> bool {
        let Some((timer, stopped)) = self.state.timers.get(&id).zip(self.state.added.stopped.get(&id.0))
        else {
            return false;
        };
        let waited = self.state.added.timer_terms.get(&id).map_or(Span::ZERO, |terms| terms.waited);
        self.is_resume(id.0, timer.kind) && timer.due - waited <= stopped.lower
    }

    /// Whether a timer that dispatch has taken is for a turn of its own. Otherwise it is ended.
    pub(super) fn take_timer(&mut self, number: u64, id @ (slot, _): TimerId) -> bool {
        let Some(item) = self.leader.agenda.get(number) else { return false };
        let Some(Carried { from, message, gives_up }) = item.work.carried() else { return true };
        let subject = self.subject_from(*from, message);
        if message.expires() <= self.now.upper {
            let reason = item.held_by.as_deref().cloned().unwrap_or(Reason::Expired);
            self.give_up(number, reason);
            return false;
        } else if self.is_stale_resume(id) {
            self.give_up(number, Reason::Superseded);
            return false;
        } else if item.part == Part::Latch || !self.leader.rules.gathers(&subject) {
            return true;
        }
        // Only a message can be a member of a group. As one, it has a report if it fails.
        let ends: UpperTime = gives_up[1].max(self.now.upper + ANSWER_WITHIN).min(message.expires());
        let (priority, deadline) = (Priority::Control, (ends - self.now.upper).min(HORIZON));
        let terms =
            Terms { priority, deadline, release: Span::ZERO, backdate: Span::ZERO, report_success: false };
        let letter = Letter { to: *from, kind: message.kind, payload: message.payload.clone() };
        let mut ops = item.debt().map(Self::settling).into_iter().collect();
        let send = Effect::Send { ticket: Ticket::RUNTIME, letter, terms };
        self.compile_effect(&send, slot, Author::Rule, self.now, &mut ops);
        self.log_together(ops, 0);
        false
    }
}
