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
    members::group_of_item,
    schedule::{Item, Queue, Stage, Work},
    workers::Occupancy,
};
use crate::{Job, Part, state::Actor};

/// Each batch that goes ahead loads and saves the state once more.
const STATE_BYTES_MAX: usize = 16 << 10;
/// What a round takes when each step waits for a tick, with some to spare.
const ROUND_TICKS: i64 = 6;

impl Leading<'_> {
    /// Whether this member's turn can be run again at no great cost. Rules, and the next member of an ordered
    /// group, rest on when it ran.
    pub(super) fn is_redoable(&self, member: &Item) -> bool {
        let is_small = |actor: &Actor| actor.saved[Part::Body as usize].len() <= STATE_BYTES_MAX;
        group_of_item(member).is_some_and(|(_, membership)| membership.is_wide() && !membership.ordered)
            && member.message().is_some_and(|(_, inbound)| !self.leader.rules.watches(inbound.message.kind))
            && member.cost <= Job::BRIEF
            && self.state.actors.get(&member.slot).is_some_and(is_small)
    }

    /// Whether this member leaves its actor free for long enough that its group can go by ticks.
    pub(super) fn holds_up_nothing(&self, member: &Item) -> bool {
        let is_free = |actor: &Occupancy| actor.redoable_in.is_some_and(|era| self.host.net.is_in_era(era));
        self.is_redoable(member)
            && member.due - self.now.upper > self.host.net.step.tick * ROUND_TICKS
            && (member.stage != Stage::Provisional
                || self.leader.actors.get(&member.slot).is_some_and(is_free))
    }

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
            && !self.is_fenced(id, &inbound.message)
    }
}
