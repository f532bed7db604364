//! A demand that a member of a group has met in time waits for that group's verdict.
//!
//! # Why it is safe
//!
//! The cell stays as it is, so the alarm is raised as soon as the turn is undone. The actor takes no ordinary turn
//! meanwhile. The wait ends once the verdict is overdue, and no later than the demand's limit after the member's turn.

use super::RuleGate;
use crate::{
    leader::{
        context::{Context, View},
        schedule::Item,
    },
    rules::{CellKey, Timing},
};

impl RuleGate {
    /// Whether this cell's alarm waits for the verdict on the provisional turn of this `member`.
    pub(super) fn awaits_verdict(&self, view: View, key: &CellKey, member: &Item) -> bool {
        let Some(((_, message), (started, ended))) = member.work.seen().zip(member.ran) else { return false };
        if message.expires() + view.host.net.cluster.settings.report_bound <= view.now.upper {
            return false;
        }
        let (read, turn) = (self.read_footprint(view, member), Timing { sent: message.sent, started, ended });
        let footprint = member.footprint.as_deref().or(read.as_ref());
        footprint
            .is_some_and(|it| self.would_meet(&view.state.cells, key, it.touches(), &turn, view.now.upper))
    }

    /// Whether an alarm of this actor waits for a verdict.
    #[inline]
    pub(in crate::leader) fn has_undecided_alarm(&self, view: View, slot: u32) -> bool {
        view.state.cells.aside().iter().any(|key| key.slot == slot)
    }

    /// No group holds this actor any more. An alarm that has waited for that comes before its next turn.
    #[inline]
    pub(in crate::leader) fn on_released(&mut self, cx: &mut Context, slot: u32) {
        if self.has_undecided_alarm(cx.view(), slot) {
            self.is_catching_up = true;
            cx.urgency.again();
        }
    }
}
