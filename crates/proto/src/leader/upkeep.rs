//! The rules' cells, and forgetting what can no longer matter.

use super::{Leading, quotas::Usage};
use crate::{
    Instant, Span,
    rules::{Cells, Change},
    state::{Op, Window},
    stream::Party,
};

const FADE_EVERY: Span = Span::millis(250);
pub(super) const SWEEP_EVERY: Span = Span::secs(5);
/// After a takeover, since the next may not be far off, and while room is short.
const SWEEP_SOON: Span = Span::secs(1);
/// Streams to clients that one sweep forgets.
const OUTBOXES_SLICE: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct Upkeep {
    sweep_at: Option<Instant>,
    fade_at: Instant,
    reviewed_at: Option<Instant>,
    /// An outage has left more cells due than one step can review, and any of them may raise an alarm.
    pub is_catching_up: bool,
    pub usage: Option<Usage>,
}

impl Leading<'_> {
    /// Call it before dispatch, so that after a pause or a takeover no turn gets ahead of an alarm that is overdue.
    pub(super) fn review_cells(&mut self) {
        let step = self.host.net.step;
        let is_overdue = self.leader.upkeep.is_catching_up
            || self.leader.upkeep.reviewed_at.is_none_or(|at| step.now - at >= step.tick * 2);
        if !step.on_tick && !is_overdue || self.leader.upkeep.is_catching_up && !self.has_log_room() {
            return;
        }
        let due = self.state.cells.take_due(self.now.upper);
        self.leader.upkeep.reviewed_at = Some(step.now);
        self.leader.upkeep.is_catching_up = is_overdue && due.len() >= Cells::DUE_SLICE;
        self.leader.unfinished |= self.leader.upkeep.is_catching_up;
        for key in due {
            let changes = match self.state.cells.get(&key) {
                Some(cell) if !self.is_orphan(&key) => self.leader.rules.due(&key, cell, self.now),
                _ => vec![Change::Set(key, None)],
            };
            let ops = self.compile_changes(changes);
            self.log_together(ops, 0);
        }
    }

    /// A turn that counts late, as after its group's verdict, can open a demand whose time is already up.
    pub(super) fn review_at_once_if_due(&mut self, changes: &[Change]) {
        if changes.iter().any(|change| self.leader.rules.is_lapsed(change, self.now.upper)) {
            (self.leader.upkeep.is_catching_up, self.leader.unfinished) = (true, true);
        }
    }

    pub(super) fn upkeep(&mut self) {
        let now = self.host.net.now();
        self.tend_schedule();
        if self.leader.upkeep.fade_at <= now {
            self.leader.upkeep.fade_at = now + FADE_EVERY;
            self.leader.costs.fade();
        }
        let next = *self.leader.upkeep.sweep_at.get_or_insert(now + SWEEP_SOON);
        if next <= now {
            let is_done = self.forget_clients();
            self.ask_for_floors();
            self.sweep();
            let is_pressed = self.excess_outcomes() > 0;
            let wait = match (is_done, is_pressed) {
                (false, _) => SWEEP_SOON / 10,
                (true, true) => SWEEP_SOON,
                (true, false) => SWEEP_EVERY,
            };
            self.leader.upkeep.sweep_at = Some(now + wait);
        }
    }

    fn sweep(&mut self) {
        let (now, settle_within) = (self.host.net.now(), self.host.net.cluster.settings.settle_within);
        let first = |stream| self.state.inbox.get(stream).map_or(0, Window::first);
        let passed =
            self.state.fences.iter().filter(|(channel, fence)| {
                fence.keep <= self.now.lower || fence.below <= first(&channel.stream)
            });
        let mut ops: Vec<_> = passed.map(|(&channel, _)| Op::Fence { channel, fence: None }).collect();
        let is_gone =
            |party| matches!(party, Party::Client(client) if self.host.permits.get(&client).is_none());
        let unused =
            self.state.outbox.iter().filter(|(stream, outbox)| is_gone(stream.party) && outbox.is_empty());
        for (&stream, _) in unused.take(OUTBOXES_SLICE) {
            self.leader.outbound.forget(stream);
            ops.push(Op::ForgetOutbox { stream });
        }
        ops.into_iter().for_each(|op| self.record(op));
        self.sweep_guards();
        self.leader.upkeep.usage = None;
        self.leader.intake.forget_silent(now - settle_within, |stream| self.state.inbox.contains_key(stream));
        self.leader.agenda.tidy(self.now.upper);
        if self.leader.groups.is_empty() {
            self.leader.agenda.drop_index();
        }
        for actor in self.leader.actors.values_mut() {
            actor.parked.retain(|&number| self.leader.agenda.get(number).is_some());
            actor.gated.retain(|&(_, number)| self.leader.agenda.get(number).is_some());
        }
    }
}
