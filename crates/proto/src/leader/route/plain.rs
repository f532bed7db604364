//! Takes [plain messages](crate::leader::execute::Plain) and timers past the schedule, or admits them after all.

use std::sync::Arc;

use super::Router;
use crate::{
    Kind, Priority, Span,
    leader::{
        admission::{self, Vetted, claims},
        context::Context,
        execute::{Draft, PlainMessage, PlainRun, Returned},
        schedule::{Cost, PlainTimer, WorkerId},
    },
    stream::{INLINE_BYTES_MAX, Inbound, Message, MessageId},
};

impl Router {
    /// Gives back a sound message that is not plain.
    #[inline]
    pub(super) fn take_plain(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        message: Message,
        vetted @ Vetted { priority, cost }: Vetted,
    ) -> Option<Message> {
        let memory = self.schedule.spare_memory(cx.host.net.cluster.settings.shard_memory);
        let is_simple = priority != Priority::Safety
            && message.group.is_none()
            && message.release <= Span::ZERO
            && message.payload.len() <= INLINE_BYTES_MAX
            && self.executor.plain.has_room_for(&message, memory)
            && !self.rules.names(message.kind)
            && self.backlog.is_empty()
            && cx.state().blame_of(id).is_none()
            && self.executor.paused_until(message.target).is_none();
        if !is_simple {
            return Some(message);
        }
        let hindrances = self.hindrances(cx, &message, priority);
        let claim = claims::claim(cx.view(), id, &message, vetted, hindrances);
        let (step, ahead) = (cx.host.net.step, self.executor.plain.takes());
        let takes = self.schedule.place_at_once(cx.now.upper, step, &claim, ahead).filter(|_| {
            !hindrances.has_groups
                && claims::has_room(cx.view(), &self.schedule, (id, &message), priority, hindrances)
        });
        let Some(takes) = takes else { return Some(message) };
        self.schedule.note_window(cx.now.upper, message.target, priority, claim.window);
        let best_effort = !claims::is_promised(cx.view(), &self.schedule, &message, &claim);
        let inbound =
            Arc::new(Inbound::new((id.stream.party, message), priority, best_effort, (cx.now.lower, false)));
        self.set_pace_for(cx, &inbound);
        self.executor.plain.add(PlainMessage { id, inbound, cost, takes, ran: None });
        None
    }

    /// Whether a plain turn could start.
    #[inline]
    pub(super) fn has_plain(&self) -> bool {
        self.executor.plain.next().is_some() || self.schedule.plain_timers.next().is_some()
    }

    /// Adds them to a batch that has all other turns that could start. Timers and messages each go in order, up to
    /// the first that has to wait.
    pub(super) fn draft_plain(&mut self, cx: &Context, draft: &mut Draft) {
        while let Some(&PlainTimer { id, .. }) = self.schedule.plain_timers.next()
            && let Some(timer) = cx.state().timers.get(&id)
            && self.is_clear_for(cx, id.0, timer.kind)
            && self.executor.add_plain_timer(cx.view(), &mut self.schedule, draft, timer)
        {}
        while let Some(PlainMessage { inbound, .. }) = self.executor.plain.next()
            && self.is_clear_for(cx, inbound.message.target, inbound.message.kind)
            && self.executor.add_plain_message(cx.view(), &mut self.schedule, draft)
        {}
    }

    pub(super) fn is_clear_for(&self, cx: &Context, slot: u32, kind: Kind) -> bool {
        self.staging.is_idle()
            && !(self.rules.names(kind) || self.holds_body(cx, slot) || self.participant.has_groups(slot))
    }

    /// Makes items of the timers that have rung and are in no job.
    #[inline]
    pub(super) fn schedule_rung(&mut self, cx: &Context) {
        if self.schedule.plain_timers.next().is_some() {
            self.owed.schedule_plain(cx.view(), &mut self.schedule, |it| it.rings <= cx.host.net.now());
        }
    }

    /// Logs them all: those in a job as its running items, and the others as the test now says.
    #[inline]
    pub(super) fn admit_plain(&mut self, cx: &mut Context) {
        if !self.executor.plain.is_empty() {
            self.admit_all_plain(cx);
        }
    }

    /// Call it before logging a change that takes this message to be its stream's next.
    pub(super) fn admit_plain_before(&mut self, cx: &mut Context, id: MessageId) {
        if cx.state().inbox.end(id.stream) < id.seq {
            self.admit_plain(cx);
        }
    }

    #[inline(never)]
    fn admit_all_plain(&mut self, cx: &mut Context) {
        self.owed.schedule_running(cx.view(), &mut self.schedule);
        let (first, started) = (cx.state().next_arrival(), self.executor.plain.started().len() as u64);
        for (number, PlainMessage { id, inbound, cost, ran, .. }) in
            (first..).zip(self.executor.end_plain(first))
        {
            assert_eq!(cx.state().inbox.end(id.stream), id.seq, "a stream has moved past a plain message");
            let (weight, inbound) = (admission::weight(cx.state(), id.stream), Arc::unwrap_or_clone(inbound));
            if number < first + started {
                self.accept_running(cx, id, inbound, cost);
                self.schedule.adopt_running(number, ran);
            } else {
                // Too few are ahead of it for a loan, so it does not hold its stream.
                self.judge(cx, id, inbound.message, Vetted { priority: inbound.priority, cost }, &[]);
            }
            self.admission.recount(cx.state(), id.stream, weight);
        }
        self.route(cx);
    }

    /// Its sender has yet to hear anything, so it is promised only what the time that is now left allows.
    fn accept_running(&mut self, cx: &mut Context, id: MessageId, mut inbound: Inbound, cost: Cost) {
        let (message, priority) = (&inbound.message, inbound.priority);
        let hindrances = self.hindrances(cx, message, priority);
        let claim = claims::claim(cx.view(), id, message, Vetted { priority, cost }, hindrances);
        inbound.best_effort |= !claims::is_promised(cx.view(), &self.schedule, message, &claim);
        let place = self.schedule.place_anyway(cx.now.upper, cx.host.net.step, &claim);
        admission::accept(cx, &mut self.schedule, (id, Arc::new(inbound)), (cost, place), &[]);
    }

    /// Admits them before a hand-over, or if their worker is slow to come back.
    pub(super) fn watch_plain(&mut self, cx: &mut Context) {
        let step = cx.host.net.step;
        if !self.executor.plain.is_empty()
            && (step.on_tick && !self.schedule.is_free(WorkerId::FIRST)
                || cx.log.is_draining()
                || self.executor.plain_until() <= step.now)
        {
            self.admit_all_plain(cx);
        }
    }

    /// Admits them if a turn did not end well, or if a rule has come since that must hear of one.
    pub(super) fn review_plain(&mut self, cx: &mut Context, returned: &mut Returned) {
        let (plain, rules) = (&self.executor.plain, &self.rules);
        if plain.is_in(returned.job())
            && (!returned.has_run_all()
                || plain.started().iter().any(|it| rules.names(it.inbound.message.kind)))
        {
            self.admit_all_plain(cx);
        }
        self.executor.renumber(returned);
    }

    /// True if all their turns count together. Otherwise they are admitted.
    pub(super) fn part_plain(&mut self, cx: &mut Context, returned: &mut Returned) -> bool {
        if !self.executor.plain.is_in(returned.job()) {
            return false;
        } else if returned.take_plain(cx.state(), self.executor.plain.started().len()) {
            return true;
        }
        self.admit_all_plain(cx);
        self.executor.renumber(returned);
        false
    }

    /// Moves their streams past them. Their turns must follow in the same entry.
    pub(super) fn deliver_plain(&mut self, cx: &mut Context) {
        for PlainRun { stream, range, status, expires } in self.executor.plain.runs() {
            self.admission.deliver_at_once(cx, stream, range, status, cx.outcome_needed(expires));
        }
        cx.host.counters.ran_at_once += self.executor.plain.started().len() as u64;
        let best_effort = self.executor.plain.started().iter().filter(|it| it.inbound.best_effort);
        cx.host.counters.waitlisted += best_effort.count() as u64;
        self.executor.plain.drop_started();
    }
}
