//! Other turns go ahead of a wide group's provisional turn, so that its actor does not wait for the verdict.
//!
//! The member's turn is run again after them, and one entry logs them and replaces it. So the log always holds a
//! turn of that member that ran inside the window and comes last, which is all that its vote has promised. If the
//! new turn fails, nothing of that batch counts, and the actor waits after all.
//!
//! What a commit has caused elsewhere must not get ahead of it here. So each commit of a wide group begins a new
//! *era*, every envelope names its sender's, and only timers go ahead of a turn that began in an earlier one.

use super::{
    Leading,
    group::surroundings::group_of_item,
    schedule::{Queue, Work},
};
use crate::Part;

impl Leading<'_> {
    /// Whether an item may go ahead of the provisional turn that holds its actor.
    pub(super) fn may_go_ahead(&self, number: u64) -> bool {
        let Some(item) = self.leader.agenda.get(number) else { return false };
        let Some(actor) = self.leader.actors.get(&item.slot) else { return false };
        let member = actor.provisional.and_then(|member| self.leader.agenda.get(member)?.message());
        let (Some(era), Some((id, inbound))) = (actor.redoable_in, member) else { return false };
        // A report that waits says for how long its actor has stood still.
        let has_reports = || self.leader.agenda.length(Queue::PendingReports { slot: item.slot }) > 0;
        (self.host.net.is_in_era(era) || matches!(item.work, Work::Timer { .. }) && !has_reports())
            && self.now.upper + self.host.net.step.tick / 2 < inbound.message.expires()
            && group_of_item(item).is_none()
            && !item.is_long()
            && actor.suspect_turns[Part::Body as usize] == 0
            && !super::admission::stops::is_fenced(self.state, id, &inbound.message)
    }
}
