//! Asks the rules whether a turn may start, and wakes it when that may have changed.

use std::ops::RangeInclusive;

use super::Leading;
use crate::{
    Fast, Span,
    rules::Gate,
    stream::{Message, MessageId},
};

impl Leading<'_> {
    /// Until when the rules let the message run. Otherwise it is left with something to wake it.
    pub(super) fn pass_gates(&mut self, number: u64, id: MessageId, message: &Message) -> Option<Fast> {
        let known = self.leader.agenda.get_mut(number)?.footprint.take();
        let (subject, rules) = (self.subject(id, message), &self.host.rules);
        let footprint = known
            .filter(|_| !rules.follow_sets(message.kind))
            .unwrap_or_else(|| Box::new(rules.footprint(&*self.host.program, &subject)));
        let gate = rules.gate(&self.state.cells, &subject, &footprint, self.now);
        if let Gate::Closed { .. } = gate {
            let cells = footprint.marks.iter().map(|mark| mark.cell).chain([0]);
            self.occupancy(message.target).gated.extend(cells.map(|cell| (cell, number)));
        }
        let item = self.leader.agenda.get_mut(number)?;
        item.footprint = Some(footprint);
        match gate {
            Gate::Open { until } => Some(until.min(self.claim(number, id, message)?)),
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
            let at = self.leader.timeline.when_fast(inbound.message.expires() + Span::micros(1));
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
