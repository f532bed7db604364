//! The rules' cells, and forgetting what can no longer matter.

use super::{Leading, quotas::Usage};
use crate::{
    HORIZON, Instant, Span,
    rules::Change,
    state::Op,
    stream::{Party, SHORT_DEADLINE_MAX, Slot},
};

const FADE_EVERY: Span = Span::millis(250);
pub(super) const SWEEP_EVERY: Span = Span::secs(5);
/// Streams to clients that one sweep forgets.
const OUTBOXES_SLICE: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct Upkeep {
    /// When this leader had its first tick, and when it will next sweep.
    sweeps: Option<(Instant, Instant)>,
    fade_at: Instant,
    reviewed_at: Option<Instant>,
    pub usage: Option<Usage>,
}

impl Leading<'_> {
    /// Call it before dispatch, so that after a pause or a takeover no turn gets ahead of an alarm that is overdue.
    pub(super) fn review_cells(&mut self) {
        let pace = self.host.net.pace;
        if !pace.on_tick && self.leader.upkeep.reviewed_at.is_some_and(|at| pace.now - at < pace.tick * 2) {
            return;
        }
        self.leader.upkeep.reviewed_at = Some(pace.now);
        for key in self.state.cells.take_due(self.now.fast) {
            let changes = match self.state.cells.get(&key) {
                Some(cell) if !self.is_orphan(&key) => self.host.rules.due(&key, cell, self.now),
                _ => vec![Change::Set(key, None)],
            };
            let ops = self.compile_changes(changes);
            self.log_together(ops, 0);
        }
    }

    pub(super) fn upkeep(&mut self) {
        let now = self.host.net.now();
        if self.leader.upkeep.fade_at <= now {
            self.leader.upkeep.fade_at = now + FADE_EVERY;
            self.leader.costs.fade();
            self.leader.tempo.fade();
        }
        let (first, next) = self.leader.upkeep.sweeps.get_or_insert((now, now + SWEEP_EVERY));
        if *next <= now {
            *next = now + SWEEP_EVERY;
            let first = *first;
            self.sweep(first);
        }
    }

    fn sweep(&mut self, leading_since: Instant) {
        let (now, settle_within) = (self.host.net.now(), self.host.net.cluster.settings.settle_within);
        let passed = self.state.fences.iter().filter(|(_, fence)| fence.keep <= self.now.slow);
        let mut ops: Vec<_> = passed.map(|(&channel, _)| Op::Fence { channel, fence: None }).collect();
        for (&stream, inbox) in
            self.state.inbox.iter().filter(|(stream, _)| matches!(stream.party, Party::Client(_)))
        {
            // By then every message has expired, and the client has stopped asking about it.
            let life = if stream.track.is_long() { HORIZON } else { SHORT_DEADLINE_MAX } + settle_within;
            let heard = self.leader.intake.flow(stream).map_or(leading_since, |flow| flow.heard);
            if now - heard > life + life / 8 && inbox.items.iter().all(Slot::is_done) {
                self.leader.intake.forget(stream);
                ops.push(Op::Forget { stream });
            }
        }
        let is_gone =
            |party| matches!(party, Party::Client(client) if !self.host.permits.contains_key(&client));
        let unused = self
            .state
            .outbox
            .iter()
            .filter(|(stream, outbox)| is_gone(stream.party) && outbox.items.is_empty());
        for (&stream, _) in unused.take(OUTBOXES_SLICE) {
            self.leader.outbound.forget(stream);
            ops.push(Op::ForgetOutbox { stream });
        }
        ops.into_iter().for_each(|op| self.record(op));
        self.sweep_guards();
        self.leader.upkeep.usage = None;
        self.leader.intake.forget_silent(now - settle_within, |stream| self.state.inbox.contains_key(stream));
        self.leader.agenda.tidy_lines();
        if self.leader.groups.is_empty() {
            self.leader.agenda.drop_index();
        }
        for actor in self.leader.actors.values_mut() {
            actor.parked.retain(|&number| self.leader.agenda.get(number).is_some());
            actor.gated.retain(|&(_, number)| self.leader.agenda.get(number).is_some());
        }
    }
}
