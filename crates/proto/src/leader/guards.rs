//! A leader's part in [guards](crate::state::Guard): it notes which rules permitted each command, and withdraws
//! the command when one of them closes.

use super::Leading;
use crate::{
    Priority,
    rules::Footprint,
    state::{GuardChange, Op},
    stream::Party,
};

/// Guards that one sweep forgets.
const FORGOTTEN_MAX: usize = 1024;

impl Leading<'_> {
    /// Guards the commands and replies among `ops`, which this item's turn sent. That is logged at once, since the
    /// turn may count much later.
    pub(super) fn guard_commands(&mut self, number: u64, ops: &[Op]) {
        let Some(footprint) = self.leader.agenda.get(number).and_then(|item| item.footprint.as_ref()) else {
            return;
        };
        let posts = ops.iter().flat_map(|op| if let Op::Send { posts, .. } = op { &posts[..] } else { &[] });
        let mut commands = posts
            .filter(|(stream, _)| matches!(stream.party, Party::Client(_)))
            .filter(|(stream, _)| stream.track.priority() != Priority::Safety)
            .peekable();
        let cells = commands.peek().map_or_else(Vec::new, |_| self.leader.rules.permitting(footprint));
        for (_, outgoing) in commands.filter(|_| !cells.is_empty()) {
            let (command, expires) = (outgoing.guarded(), outgoing.message.expires());
            self.record(Op::Guard(GuardChange::Set { command, cells: cells.clone(), expires }));
        }
    }

    /// A turn with this footprint has just been remembered, in the open entry.
    pub(super) fn withdraw_commands(&mut self, slot: u32, footprint: &Footprint) {
        for cell in self.leader.rules.closed_by(&self.state.cells, footprint, self.now) {
            let guards = &self.state.added.guards;
            if guards.iter().any(|(command, guard)| command.0 == slot && guard.rests_on(cell)) {
                self.log(Op::Guard(GuardChange::Withdraw { slot, cell }));
            }
        }
    }

    pub(super) fn resume_guards(&mut self) {
        for id in self.state.added.guards.values().filter(|it| it.is_withdrawn).filter_map(|it| it.posted) {
            self.leader.outbound.withdraw(id);
        }
    }

    /// Forgets the guards of turns that never counted.
    pub(super) fn sweep_guards(&mut self) {
        let unsent = self.state.added.guards.iter().filter(|(_, guard)| guard.posted.is_none());
        let expired = unsent.filter(|(_, guard)| guard.expires < self.now.fast).map(|(&command, _)| command);
        for command in expired.take(FORGOTTEN_MAX).collect::<Vec<_>>() {
            self.record(Op::Guard(GuardChange::Forget(command)));
        }
    }
}
