//! Logs what the rules remember. It counts together with the turn that caused it, however large it is.

use super::{Leading, agenda::Item, log::UNIT_BYTES_MAX};
use crate::{
    rules::{Change, Footprint, Timing},
    state::Op,
};

impl Leading<'_> {
    /// The most that rules will add to the entry that delivers this item.
    pub(super) fn rule_bytes(&self, item: &Item) -> usize {
        let watched = item.work.seen().filter(|(_, message)| self.leader.rules.watches(message.kind));
        watched.map_or(0, |(from, message)| self.leader.rules.bytes_max(&self.subject_from(from, message)))
    }

    /// Logs changes that deliver these items of one actor.
    ///
    /// What rules remember of a turn usually follows it into its entry. If it might not fit, it is worked out
    /// beforehand, which is sound because no other turn of that batch changes the same cells.
    pub(super) fn log_deliveries(&mut self, ops: Vec<Op>, items: &[u64]) {
        let to_follow: usize = items
            .iter()
            .filter_map(|&item| self.leader.agenda.get(item))
            .map(|item| self.rule_bytes(item))
            .sum();
        if to_follow <= UNIT_BYTES_MAX {
            return self.log_together(ops, to_follow);
        }
        let mut memory = Vec::new();
        for &number in items {
            let Some(item) = self.leader.agenda.get(number) else { continue };
            let read = self.read_footprint(item);
            let Some(footprint) = item.footprint.as_deref().or(read.as_ref()) else { continue };
            let changes = self.memory_of(item, footprint);
            self.review_at_once_if_due(&changes);
            memory.extend(self.compile_changes(changes));
            self.leader.agenda.get_mut(number).expect("it was just there").remembered = true;
        }
        self.log_together(memory.into_iter().chain(ops).collect(), 0);
    }

    /// An item has ended, by a change in the open entry. If its turn `counts`, rules remember it, however it came.
    pub(super) fn conclude(&mut self, number: u64, item: &Item, counts: bool) {
        let Some((_, message)) = item.work.seen() else { return };
        let timing = timing(item).filter(|_| counts);
        self.end_claim(number, timing);
        if timing.is_none() || !self.leader.rules.watches(message.kind) {
            return;
        }
        let read = self.read_footprint(item);
        let Some(footprint) = item.footprint.as_deref().or(read.as_ref()) else { return };
        let changes = self.memory_of(item, footprint);
        self.review_at_once_if_due(&changes);
        self.compile_changes(changes).into_iter().for_each(|op| self.log(op));
        if !self.state.added.guards.is_empty() {
            self.withdraw_commands(footprint);
        }
    }

    /// For a safety turn, which no rule was asked about.
    fn read_footprint(&self, item: &Item) -> Option<Footprint> {
        let (from, message) = item.work.seen().filter(|_| item.footprint.is_none())?;
        Some(self.leader.rules.footprint(&*self.host.program, &self.subject_from(from, message)))
    }

    fn memory_of(&self, item: &Item, footprint: &Footprint) -> Vec<Change> {
        let timing = timing(item).filter(|_| !item.remembered);
        timing.map_or_else(Vec::new, |timing| {
            self.leader.rules.delivered(&self.state.cells, footprint, &timing)
        })
    }

    pub(super) fn compile_changes(&self, changes: Vec<Change>) -> Vec<Op> {
        let mut ops = Vec::new();
        for change in changes {
            match change {
                Change::Set(key, cell) => ops.push(Op::Cell { key, cell }),
                Change::Send { .. } => self.compile_alarm(change, &mut ops),
            }
        }
        ops
    }
}

fn timing(item: &Item) -> Option<Timing> {
    let ((_, message), (started, ended)) = item.work.seen().zip(item.ran)?;
    Some(Timing { sent: message.sent, started, ended })
}
