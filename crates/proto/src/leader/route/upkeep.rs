//! Forgets what can no longer matter.

use super::Router;
use crate::{
    Instant, Span,
    leader::{
        context::Context,
        forgetting::{self, SWEEP_EVERY},
        rules, send_ids, topics,
    },
    state::{Op, Window},
    stream::Party,
};

const FADE_EVERY: Span = Span::millis(250);
/// After a takeover, since the next may not be far off, and while room is short.
const SWEEP_SOON: Span = Span::secs(1);
/// Streams to clients that one sweep forgets.
const OUTBOXES_SLICE: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct Upkeep {
    sweep_at: Option<Instant>,
    fade_at: Instant,
}

impl Router {
    pub(super) fn upkeep(&mut self, cx: &mut Context) {
        let now = cx.host.net.now();
        self.tend_schedule(cx);
        cx.host.net.shedder.lateness.note_delivered(cx.host.counters.delivered);
        send_ids::forget_old(cx);
        crate::leader::stops::meet_keys(cx);
        topics::tend(cx);
        self.route(cx);
        if self.upkeep.fade_at <= now {
            self.upkeep.fade_at = now + FADE_EVERY;
            self.costs.fade();
        }
        let next = *self.upkeep.sweep_at.get_or_insert(now + SWEEP_SOON);
        if next <= now {
            // A stream must not be forgotten while one of its messages runs.
            self.admit_plain(cx);
            let excess = self.admission.excess_outcomes(cx);
            let is_done = forgetting::forget_clients(cx, &mut self.intake, excess);
            self.route(cx);
            forgetting::ask_for_floors(cx, &mut self.intake);
            self.route(cx);
            self.sweep(cx);
            let is_pressed = self.admission.excess_outcomes(cx) > 0;
            let wait = match (is_done, is_pressed) {
                (false, _) => SWEEP_SOON / 10,
                (true, true) => SWEEP_SOON,
                (true, false) => SWEEP_EVERY,
            };
            self.upkeep.sweep_at = Some(now + wait);
        }
    }

    fn sweep(&mut self, cx: &mut Context) {
        let (now, settle_within) = (cx.host.net.now(), cx.host.net.cluster.settings.settle_within);
        let first = |stream| cx.state().inbox.get(stream).map_or(0, Window::first);
        let passed =
            cx.state().fences.iter().filter(|(channel, fence)| {
                fence.keep <= cx.now.lower || fence.below <= first(&channel.stream)
            });
        let mut ops: Vec<_> = passed.map(|(&channel, _)| Op::Fence { channel, fence: None }).collect();
        ops.extend(send_ids::passed_fences(cx.view()));
        ops.extend(crate::leader::admission::stops::passed_late_fences(cx.view()));
        let expired = cx.state().added.blamed.iter().filter(|(_, blame)| blame.keep <= cx.now.lower);
        ops.extend(expired.map(|(&id, _)| Op::Stream(crate::state::StreamChange::Blame { id, blame: None })));
        let is_gone =
            |party| matches!(party, Party::Client(client) if cx.host.permits.get(&client).is_none());
        let unused =
            cx.state().outbox.iter().filter(|(stream, outbox)| is_gone(stream.party) && outbox.is_empty());
        for (&stream, _) in unused.take(OUTBOXES_SLICE) {
            self.outbound.forget(stream);
            ops.push(Op::ForgetOutbox { stream });
        }
        let wide = cx.state().added.wide_latches.keys().filter(|&&slot| !self.executor.has_open_turn(slot));
        ops.extend(wide.map(|&slot| Op::WideLatch { slot, is_wide: false }));
        ops.into_iter().for_each(|op| self.record(cx, op));
        rules::sweep_guards(cx);
        self.owed.sweep(cx, |slot| self.executor.has_open_turn(slot));
        self.route(cx);
        self.rules.gated.forget_ended(&self.schedule);
        self.admission.count_afresh();
        self.intake.forget_silent(now - settle_within, |stream| cx.state().inbox.contains_key(stream));
        self.schedule.tidy(cx.now.upper);
        self.participant.tidy(cx.now.upper);
        self.executor.forget_ended(&self.schedule);
    }

    pub(super) fn tend_sets(&mut self, cx: &mut Context) {
        for slot in self.call(cx, |it, cx| it.sets.advance(cx)) {
            self.rules.gated.wake_for_sets(cx, &mut self.schedule, slot);
            self.executor.unpark(cx, &mut self.schedule, slot);
        }
    }
}
