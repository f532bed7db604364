//! Other turns go ahead of a wide group's provisional turn, so that its actor does not wait for the verdict.
//!
//! The member's turn is run again after them, and one entry logs them and replaces it. So the log always holds a
//! turn of that member that ran inside the window and comes last, which is all that its vote has promised. If the
//! new turn fails, nothing of that batch counts, and the actor waits after all. A narrow group's member may go ahead
//! too. The new turn then replaces the old one only if that member's counts.
//!
//! What a commit has caused elsewhere must not get ahead of it here. So each commit of a wide group begins a new
//! *era*, every envelope names its sender's, and only timers go ahead of a turn that began in an earlier one. That lasts
//! until the turn's coordinator says that it is still undecided in the new era.

use super::Executor;
use crate::{
    Part,
    leader::{
        admission::stops,
        context::View,
        group::surroundings::group_of_item,
        schedule::{Queue, Schedule, Work},
    },
};

impl Executor {
    /// Whether an item may go ahead of the provisional turn that holds its actor.
    pub(in crate::leader) fn may_go_ahead(&self, view: View, schedule: &Schedule, number: u64) -> bool {
        let Some(item) = schedule.get(number) else { return false };
        let Some(actor) = self.actors.get(&item.slot) else { return false };
        let member = actor.provisional.and_then(|member| schedule.get(member)?.message());
        let (Some(era), Some((id, inbound))) = (actor.redoable_in, member) else { return false };
        // A report that waits says for how long its actor has stood still.
        let has_reports = || schedule.length(Queue::PendingReports { slot: item.slot }) > 0;
        (view.host.net.eras.is_in(era) || matches!(item.work, Work::Timer { .. }) && !has_reports())
            && view.now.upper + view.host.net.step.tick / 2 < inbound.message.expires()
            && (group_of_item(item).is_none() || actor.passer == Some(number))
            && !item.is_long()
            && actor.suspect_turns[Part::Body as usize] == 0
            && !stops::is_passed(view, id, &inbound.message)
    }
}
