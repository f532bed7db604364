//! Acts on the cells whose time has come.

use super::{RuleGate, raise};
use crate::{
    leader::context::Context,
    rules::{Cells, Change},
};

impl RuleGate {
    /// Call it before dispatch, so that after a pause or a takeover no turn gets ahead of an alarm that is overdue.
    pub(in crate::leader) fn review_cells(&mut self, cx: &mut Context) {
        let step = cx.host.net.step;
        let is_overdue =
            self.is_catching_up || self.reviewed_at.is_none_or(|at| step.now - at >= step.tick * 2);
        let is_due = step.on_tick || is_overdue || self.has_lapsed && cx.has_log_room();
        if !is_due || self.is_catching_up && !cx.has_log_room() {
            return;
        }
        let due = cx.log.take_due_cells();
        self.reviewed_at = Some(step.now);
        self.woke_at = if is_overdue { cx.now.upper } else { self.woke_at };
        self.is_catching_up = is_overdue && due.len() >= Cells::DUE_SLICE;
        self.has_lapsed = cx.state().cells.has_lapsed(cx.now.upper);
        cx.urgency.again_if(self.is_catching_up());
        for key in due {
            let cell = cx.state().cells.get(&key);
            if let Some(at) = cell.and_then(|cell| self.in_force.lifted_at(&key, cell, cx.now)) {
                self.note_opening(cx, &key, at);
            }
            let changes = match cx.state().cells.get(&key) {
                Some(cell) if !self.is_orphan(cx.view(), &key) => self.in_force.due(&key, cell, cx.now),
                _ => vec![Change::Set(key, None)],
            };
            let ops = raise::compile_changes(cx.view(), changes);
            cx.log.append_together(ops, 0);
        }
    }

    /// A turn that counts late, as after its group's verdict, can open a demand whose time is already up.
    pub(super) fn review_at_once_if_due(&mut self, cx: &mut Context, changes: &[Change]) {
        if changes.iter().any(|change| self.in_force.is_lapsed(change, cx.now.upper)) {
            self.is_catching_up = true;
            cx.urgency.again();
        }
    }
}
