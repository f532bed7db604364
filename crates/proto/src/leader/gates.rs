//! The one gate through which every turn goes, whatever caused it. It gives the turn its limit, or holds it and
//! wakes it when the rules may have changed their mind.

use std::ops::RangeInclusive;

use super::{Leading, agenda::Work};
use crate::{Address, LowerTime, Part, Reason, Span, UpperTime, rules::Gate, stream::Message};

impl Leading<'_> {
    /// The turn's limit, if it may start. Otherwise it is left with something to wake it.
    pub(super) fn pass_gate(&mut self, number: u64, part: Part, work: &Work) -> Option<UpperTime> {
        // No rule can name a report or a hook.
        let Some((from, message)) = work.seen() else { return Some(UpperTime::NEVER) };
        let permitted = if part == Part::Latch {
            Some(UpperTime::NEVER)
        } else if work.carried().is_some() && message.opens() > self.now.lower {
            let reason = self.leader.rules.release_rule(&self.subject_from(from, message));
            self.leader.agenda.get_mut(number)?.held_by = reason.map(Box::new);
            self.wake_at(number, message.opens(), message.expires());
            None
        } else if self.leader.rules.watches(message.kind) {
            self.ask_rules(number, from, message)
        } else {
            Some(UpperTime::NEVER)
        };
        if permitted.is_none() {
            self.hold_owed(number);
        }
        Some(permitted?.min(self.standing_limit(from, message)))
    }

    /// The part of a turn's limit that no history changes: its `deadline` rules, and its group's window.
    pub(super) fn standing_limit(&self, from: Address, message: &Message) -> UpperTime {
        let window = message
            .group
            .as_ref()
            .map_or(UpperTime::NEVER, |group| group.began(message.sent).upper + group.deadline);
        match self.leader.rules.has_terms(message.kind) {
            true => window.min(self.leader.rules.deadline_limit(&self.subject_from(from, message))),
            false => window,
        }
    }

    /// Whether it would open an interlock that a safety alarm is about to close. A stop never waits behind it.
    pub(super) fn is_early_resume(&mut self, number: u64) -> bool {
        let Some(item) = self.leader.agenda.get(number).filter(|item| self.leader.owed.holds(item.slot))
        else {
            return false;
        };
        let resumes = |(from, message): (_, &Message)| {
            self.is_resume(item.slot, message.kind)
                || self.leader.rules.resumes(&self.subject_from(from, message))
        };
        let waits = !matches!(item.work, Work::Alarm { .. }) && item.work.seen().is_some_and(resumes);
        if waits && item.next.is_some() {
            self.miss(number, Reason::Superseded);
        }
        waits
    }

    /// Until when the rules that remember let the message run.
    fn ask_rules(&mut self, number: u64, from: Address, message: &Message) -> Option<UpperTime> {
        if !self.has_keys(number, from, message) {
            return None;
        }
        let known = self.leader.agenda.get_mut(number)?.footprint.take();
        let (subject, rules) = (self.subject_from(from, message), &self.leader.rules);
        let footprint = known
            .filter(|_| !rules.follow_sets(message.kind))
            .unwrap_or_else(|| Box::new(rules.footprint(&*self.host.program, &subject)));
        let mut gate = rules.gate(&self.state.cells, &subject, &footprint, self.now);
        // Nobody may have looked at a timer when its slack ended, and a resume can have run first since.
        if let (Gate::Open { .. }, Some(carried)) = (&gate, self.leader.agenda.get(number)?.work.carried())
            && carried.gives_up[0] <= self.now.upper
            && let Some(reason) = rules.held_since(&self.state.cells, &footprint, carried.gives_up[0])
        {
            gate = Gate::Closed { retry: LowerTime::NEVER, reason };
        }
        if let Gate::Closed { .. } = gate {
            let cells = footprint.marks.iter().map(|mark| mark.cell).chain([0]);
            self.occupancy(message.target).gated.extend(cells.map(|cell| (cell, number)));
        }
        let item = self.leader.agenda.get_mut(number)?;
        item.footprint = Some(footprint);
        match gate {
            Gate::Open { until } => Some(until.min(self.claim(number, from, message)?)),
            Gate::Closed { retry, reason } => {
                item.held_by = Some(Box::new(reason));
                self.end_claim(number, None);
                self.wake_at(number, retry, message.expires());
                self.expire_promptly(number);
                None
            }
        }
    }

    /// A message that a rule holds also holds up its sender's next, which should not wait for a tick besides.
    pub(super) fn expire_promptly(&mut self, number: u64) {
        let item =
            self.leader.agenda.get(number).filter(|item| item.held_by.is_some() && item.next.is_some());
        if let Some((_, inbound)) = item.and_then(|item| item.message()) {
            let at = self.leader.timeline.when_upper(inbound.message.expires() + Span::micros(1));
            self.leader.agenda.set_alarm(number, at, true);
        }
    }

    /// Wakes an actor's messages that wait for a cell with one of these fingerprints.
    pub(super) fn wake_gated(&mut self, slot: u32, cells: RangeInclusive<u64>) {
        let Some(actor) = self.leader.actors.get_mut(&slot) else { return };
        for (_, number) in actor.gated.extract_if((*cells.start(), 0)..=(*cells.end(), u64::MAX), |_| true) {
            self.leader.agenda.wake(number);
            self.leader.eager = true;
        }
    }
}
