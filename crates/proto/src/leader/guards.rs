//! A leader's part in [guards](crate::state::Guard): it notes which rules permitted each command, and withdraws
//! the command when one of them closes.

use std::collections::BTreeSet;

use super::{Leading, agenda::Item};
use crate::{
    Priority,
    rules::{Footprint, Touch, across::lapsed},
    state::{GuardChange, Op},
    stream::Party,
};

/// Guards that one sweep forgets.
const FORGOTTEN_MAX: usize = 1024;

impl Leading<'_> {
    /// Guards the commands and replies among `ops`, which this item's turn sent. That is logged at once, since the
    /// turn may count much later.
    pub(super) fn guard_commands(&mut self, number: u64, ops: &[Op]) {
        let Some(item) = self.leader.agenda.get(number) else { return };
        let Some(footprint) = &item.footprint else { return };
        let posts = ops.iter().flat_map(|op| if let Op::Send { posts, .. } = op { &posts[..] } else { &[] });
        let mut commands = posts
            .filter(|(stream, _)| matches!(stream.party, Party::Client(_)))
            .filter(|(stream, _)| stream.track.priority() != Priority::Safety)
            .peekable();
        let permitting = |_| self.leader.rules.all_permitting(footprint, &self.touches_across(item));
        let cells = commands.peek().map_or_else(Vec::new, permitting);
        for (_, outgoing) in commands.filter(|_| !cells.is_empty()) {
            let (command, expires) = (outgoing.guarded(), outgoing.message.expires());
            self.record(Op::Guard(GuardChange::Set { command, cells: cells.clone(), expires }));
        }
    }

    /// A turn with this footprint has just been remembered, in the open entry. Keepers see to rules across actors.
    pub(super) fn withdraw_commands(&mut self, footprint: &Footprint) {
        for cell in self.leader.rules.closed_by(&self.state.cells, footprint, self.now) {
            self.state.withdrawals(cell).for_each(|op| self.log(op));
        }
    }

    /// A rule has left the file. Its successor has other cells, so closing those would withdraw nothing.
    pub(super) fn withdraw_all_commands(&mut self) {
        let standing = self.state.added.guards.iter().filter(|(_, guard)| !guard.is_withdrawn);
        let cells = standing.filter_map(|(command, guard)| Some((command.0, *guard.cells.first()?)));
        for (slot, cell) in cells.collect::<BTreeSet<_>>() {
            self.record(Op::Guard(GuardChange::Withdraw { slot, cell }));
        }
    }

    fn touches_across(&self, item: &Item) -> Vec<Touch> {
        let Some((from, message)) = item.work.seen() else { return Vec::new() };
        let subject = self.subject_from(from, message);
        self.leader.rules.shared_touches(&*self.host.program, &subject).unwrap_or_default()
    }

    pub(super) fn resume_guards(&mut self) {
        for id in self.state.added.guards.values().filter(|it| it.is_withdrawn).filter_map(|it| it.posted) {
            self.leader.outbound.withdraw(id);
        }
    }

    /// Forgets the guards of turns that never counted, and what a keeper knew of commands that have expired.
    pub(super) fn sweep_guards(&mut self) {
        let unsent = self.state.added.guards.iter().filter(|(_, guard)| guard.posted.is_none());
        let expired = unsent.filter(|(_, guard)| guard.expires < self.now.upper).map(|(&command, _)| command);
        for command in expired.take(FORGOTTEN_MAX).collect::<Vec<_>>() {
            self.record(Op::Guard(GuardChange::Forget(command)));
        }
        for op in lapsed(&self.state.added.permitted, self.now).take(FORGOTTEN_MAX).collect::<Vec<_>>() {
            self.record(op);
        }
    }
}
