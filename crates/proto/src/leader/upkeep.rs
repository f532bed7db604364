//! Forgets what can no longer matter.

use super::Leading;
use crate::{
    Instant, Span,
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
}

impl Leading<'_> {
    pub(super) fn upkeep(&mut self) {
        let now = self.host.net.now();
        self.tend_schedule();
        if self.leader.upkeep.fade_at <= now {
            self.leader.upkeep.fade_at = now + FADE_EVERY;
            self.leader.costs.fade();
        }
        let next = *self.leader.upkeep.sweep_at.get_or_insert(now + SWEEP_SOON);
        if next <= now {
            let excess = routed!(self, cx => self.leader.admission.excess_outcomes(cx));
            let is_done = self.forget_clients(excess);
            self.ask_for_floors();
            self.sweep();
            let is_pressed = routed!(self, cx => self.leader.admission.excess_outcomes(cx)) > 0;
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
        self.leader.rules.forget_ended(&self.leader.agenda);
        self.leader.admission.count_afresh();
        self.leader.intake.forget_silent(now - settle_within, |stream| self.state.inbox.contains_key(stream));
        self.leader.agenda.tidy(self.now.upper);
        self.leader.participant.tidy(self.now.upper);
        if self.leader.participant.is_idle() {
            self.leader.agenda.drop_index();
        }
        for actor in self.leader.actors.values_mut() {
            actor.parked.retain(|&number| self.leader.agenda.get(number).is_some());
        }
    }
}
