//! Acts on the cells whose time has come.

use super::{RuleGate, raise, resumes};
use crate::{
    Span, UpperTime,
    leader::{context::Context, schedule::Item},
    rules::{Cell, CellKey, Cells, Change, DATE_KEPT},
    state::{GuardChange, Op},
};

/// A leader that has not looked at its cells for this long has been through an outage.
const OUTAGE: Span = Span::secs(1);

impl RuleGate {
    /// Call it before dispatch, so that after a pause or a takeover no turn gets ahead of an alarm that is overdue.
    /// `holder` gives the member whose provisional turn holds an actor.
    pub(in crate::leader) fn review_cells<'a>(
        &mut self,
        cx: &mut Context,
        holder: impl Fn(u32) -> Option<&'a Item>,
    ) {
        let step = cx.host.net.step;
        let is_overdue =
            self.is_catching_up || self.reviewed_at.is_none_or(|at| step.now - at >= step.tick * 2);
        let is_due = step.on_tick || is_overdue || self.has_lapsed && cx.has_log_room();
        if !is_due || self.is_catching_up && !cx.has_log_room() {
            return;
        }
        if self.reviewed_at.is_none() {
            resumes::begin_dating(cx);
            let upgrade = cx.state().added.dates_every_stop.get(&()).copied().flatten();
            self.openings.logged_from = upgrade.map_or(UpperTime::LONG_AGO, |it| it.ended.upper);
        }
        let (aside, due) = (cx.state().cells.aside().len(), cx.log.take_due_cells());
        if self.reviewed_at.is_none_or(|at| step.now - at >= OUTAGE) {
            self.forgets_from = cx.now.lower + DATE_KEPT;
        }
        self.reviewed_at = Some(step.now);
        self.woke_at = if is_overdue { cx.now.upper } else { self.woke_at };
        self.is_catching_up = is_overdue && due.len() >= aside + Cells::DUE_SLICE;
        self.has_lapsed = cx.state().cells.has_lapsed(cx.now.upper);
        cx.urgency.again_if(self.is_catching_up());
        for key in due {
            if holder(key.slot)
                .is_some_and(|it| has_lapsed(cx, &key) && self.awaits_verdict(cx.view(), &key, it))
            {
                cx.log.set_cell_aside(key);
                continue;
            }
            let cell = cx.state().cells.get(&key);
            if let Some((&date, until)) = cell.and_then(Cell::kept_date) {
                let until = Some(until.max(self.forgets_from)).filter(|&until| cx.now.lower < until);
                let is_wanted = !self.is_orphan(cx.view(), &key);
                let spared = date.spared_until(cx.state().cells.len(), cx.now.lower).filter(|_| is_wanted);
                self.revise_cell(cx, key, until.or(spared).map(|until| Cell::of_date(date, until, cx.now)));
                continue;
            }
            if let Some(cell) = cell.filter(|cell| cell.has_permits()) {
                self.holds.permits_dropped = self.holds.permits_dropped.max(Some(cell.due()));
            }
            if let Some(at) = cell.and_then(|cell| self.in_force.lifted_at(&key, cell, cx.now)) {
                self.holds.separations_dropped = self.holds.separations_dropped.max(Some(at));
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

    /// Changes a cell outside any turn. A date that goes counts for every key from then on.
    pub(super) fn revise_cell(&self, cx: &mut Context, key: CellKey, cell: Option<Cell>) {
        let dropped = cx.state().cells.get(&key).filter(|_| cell.is_none()).and_then(Cell::date);
        if let Some(dates) = dropped.and_then(|date| date.remainder(cx.shard)) {
            let slot = Some(key.slot).filter(|_| !self.is_shared(key.rule));
            cx.log.record(Op::Guard(GuardChange::Forgotten { slot, dates }));
        }
        cx.log.record(Op::Cell { key, cell });
    }

    /// A turn that counts late, as after its group's verdict, can open a demand whose time is already up.
    pub(super) fn review_at_once_if_due(&mut self, cx: &mut Context, changes: &[Change]) {
        if changes.iter().any(|change| self.in_force.is_lapsed(change, cx.now.upper)) {
            self.is_catching_up = true;
            cx.urgency.again();
        }
    }
}

fn has_lapsed(cx: &Context, key: &CellKey) -> bool {
    cx.state().cells.get(key).is_some_and(|cell| cell.lapses() <= cx.now.upper)
}
