//! Logs what the rules remember. It counts together with the turn that caused it, however large it is.

use super::{Leading, agenda::Item, entry::UNIT_BYTES_MAX};
use crate::{
    Fast, Letter, Span, Terms, Ticket,
    program::Effect,
    rules::{Change, Footprint, Recipient, Timing},
    sets,
    state::{Author, Op},
};

/// The ticket under which an actor hears that a rule's message has failed. Its own sends never get this far.
const ALARM: Ticket = Ticket(u64::MAX);

impl Leading<'_> {
    /// The most that rules will add to the entry that delivers this item.
    pub(super) fn rule_bytes(&self, item: &Item) -> usize {
        let watched = item.message().filter(|(_, inbound)| self.host.rules.watches(inbound.message.kind));
        watched.map_or(0, |(id, inbound)| self.host.rules.bytes_max(&self.subject(id, &inbound.message)))
    }

    /// Logs changes that deliver these items of one actor.
    ///
    /// What rules remember of a turn usually follows it into its entry. If it might not fit, it is worked out
    /// beforehand, which is sound because no other turn of that batch changes the same cells.
    pub(super) fn log_deliveries(&mut self, mut ops: Vec<Op>, items: &[u64]) {
        let to_follow: usize = items
            .iter()
            .filter_map(|&item| self.leader.agenda.get(item))
            .map(|item| self.rule_bytes(item))
            .sum();
        if to_follow <= UNIT_BYTES_MAX {
            return self.log_together(ops, to_follow);
        }
        for &number in items {
            let Some(item) = self.leader.agenda.get(number) else { continue };
            let changes = self.memory_of(item);
            ops.extend(self.compile_changes(changes));
            self.leader.agenda.get_mut(number).expect("it was just there").remembered = true;
        }
        self.log_together(ops, 0);
    }

    /// The item's message has been delivered, by a change in the open entry.
    pub(super) fn remember(&mut self, item: &Item) {
        let changes = self.memory_of(item);
        self.compile_changes(changes).into_iter().for_each(|op| self.log(op));
    }

    fn memory_of(&self, item: &Item) -> Vec<Change> {
        let (Some((id, inbound)), Some((started, ended)), false) =
            (item.message(), item.ran, item.remembered)
        else {
            return Vec::new();
        };
        let (rules, timing) = (&self.host.rules, Timing { sent: inbound.message.sent, started, ended });
        let delivered = |footprint: &Footprint| rules.delivered(&self.state.cells, footprint, &timing);
        match &item.footprint {
            Some(footprint) => delivered(footprint),
            None => delivered(&rules.footprint(&*self.host.program, &self.subject(id, &inbound.message))),
        }
    }

    pub(super) fn compile_changes(&mut self, changes: Vec<Change>) -> Vec<Op> {
        let mut ops = Vec::new();
        for change in changes {
            match change {
                Change::Set(key, cell) => ops.push(Op::Cell { key, cell }),
                Change::Send { slot, to, kind, payload, priority, deadline } => {
                    let (release, backdate, ticket) = (Span::ZERO, Span::ZERO, ALARM);
                    let terms = Terms { priority, deadline, release, backdate, report_success: false };
                    let send = match to {
                        Recipient::One(to) => {
                            Effect::Send { ticket, letter: Letter { to, kind, payload }, terms }
                        }
                        Recipient::Members(set) => {
                            Effect::Broadcast { ticket, set, payload: sets::wrap(set, kind, &payload), terms }
                        }
                    };
                    // Each sender has a change of its own.
                    let mut sends = Vec::new();
                    self.compile_effect(&send, slot, Author::Rule, self.now, Fast::NEVER, &mut sends);
                    ops.append(&mut sends);
                }
            }
        }
        ops
    }
}
