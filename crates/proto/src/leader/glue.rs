//! Calls components for the code that is not yet one, and routes what their changes mean.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use super::{
    Leading,
    context::View,
    owed::{Again, Debt},
    rules::Passage,
    schedule::{Item, Work},
};
use crate::{
    Address, Instant, Kind, LowerTime, Moment, Part, Peer, Reason, SetId, ShardId, Span, UpperTime,
    brake::{Addressed, FromGateway, Line},
    job::Cause,
    net::frame::{Leadership, SendTimes, Stamp, Submit},
    program::Effect,
    rules::{CellKey, Fields, Subject, across::RuleMessage},
    sets::{SetWord, StopWord},
    state::{Author, Op, Timer, TimerId},
    stream::{Message, MessageId, Party, Slot, Status, StreamKey},
};

impl Leading<'_> {
    pub(super) fn view(&self) -> View<'_> {
        view!(self)
    }

    pub(super) fn note_rejected(
        &mut self,
        id: MessageId,
        count: u32,
        message: Option<&Message>,
        status: &Status,
    ) {
        let priority = id.stream.track.priority();
        let Some(failure) = routed!(self, cx => cx.traces.count_rejected(&cx.log, priority, count, status))
        else {
            return;
        };
        let refused = message.map(|message| {
            let hold = matches!(failure.reason, Some(Reason::Overloaded { .. }))
                .then(|| self.spent_share(id.stream.party, message, priority));
            (message, self.cost_of(message.target, message.kind).1.time, hold)
        });
        routed!(self, cx => cx.traces.note_rejected(&cx.log, &self.leader.agenda, failure, id, refused));
    }

    pub(super) fn note_decided(&mut self, arrival: u64, item: &Item, status: &Status) {
        let actor = self.leader.actors.get(&item.slot);
        let is_busy =
            actor.is_some_and(|actor| actor.job.iter().any(Option::is_some) || actor.provisional.is_some());
        routed!(self, cx => cx.traces.note_decided(&cx.log, &self.leader.agenda, arrival, item, status, is_busy));
    }

    pub(crate) fn note_inherited(
        &mut self,
        waiting: &[Submit],
        vouchings: &[(StreamKey, Range<u64>, Instant)],
    ) {
        routed!(self, cx => cx.traces.note_inherited(&cx.log, &self.leader.agenda, &cx.host.net, &mut cx.host.observer, waiting, vouchings));
    }

    pub(super) fn note_unconfirmed(&mut self, first: MessageId, count: u32) {
        routed!(self, cx => cx.traces.note_unconfirmed(&cx.log, first, count));
    }

    pub(super) fn note_unbraked(&mut self, line: Line, command: &Message, status: &Status) {
        routed!(self, cx => cx.traces.note_unbraked(&cx.log, line, command, status));
    }

    pub(super) fn begin_traces(&mut self) {
        routed!(self, cx => cx.traces.begin(&cx.log));
    }

    pub(super) fn publish_traces(&mut self) {
        routed!(self, cx => cx.traces.publish(&cx.log, &mut cx.host.observer));
    }

    pub(super) fn mark_arrivals(&mut self) {
        routed!(self, cx => cx.traces.mark_arrivals(&cx.log, &self.leader.agenda));
    }

    pub(super) fn tend_sets(&mut self) {
        for slot in routed!(self, cx => self.leader.sets.advance(cx)) {
            self.wake_gated(slot, 0..=u64::MAX);
        }
    }

    /// The turn's limit, if it may start. Otherwise it is left with something to wake it.
    pub(super) fn pass_gate(&mut self, number: u64, part: Part, work: &Work) -> Option<UpperTime> {
        // No rule can name a report or a hook.
        let Some((from, message)) = work.seen() else { return Some(UpperTime::NEVER) };
        match routed!(self, cx => self.leader.rules.pass(cx, &mut self.leader.agenda, number, part, work)) {
            Passage::Open { until } => return Some(until.min(self.standing_limit(from, message))),
            Passage::Closed { retry } => self.wake_at(number, retry, message.expires()),
            Passage::Waiting => {}
        }
        self.hold_owed(number);
        None
    }

    pub(super) fn is_early_resume(&mut self, number: u64) -> bool {
        self.leader.agenda.get(number).is_some_and(|item| self.leader.owed.holds(item.slot))
            && routed!(self, cx => self.leader.rules.must_follow_alarm(cx, &self.leader.agenda, number))
    }

    pub(super) fn log_deliveries(&mut self, ops: Vec<Op>, items: &[u64]) {
        let ops =
            routed!(self, cx => self.leader.rules.fit_deliveries(cx, &mut self.leader.agenda, ops, items));
        ops.into_iter().for_each(|op| self.log(op));
    }

    pub(super) fn work_across(&mut self) {
        let actors = &self.leader.actors;
        let is_held = |slot| {
            actors.get(&slot).is_some_and(|actor| actor.provisional.is_some() || actor.is_stuck(Part::Body))
        };
        routed!(self, cx => self.leader.rules.advance_across(cx, &mut self.leader.agenda, &is_held));
    }

    pub(super) fn begin_backlog(&mut self) {
        self.leader.unresumed.begin(view!(self));
        self.schedule_resumed();
    }

    pub(super) fn resume_backlog(&mut self) {
        self.leader.unfinished |= !self.leader.unresumed.resume_slice(view!(self));
        self.schedule_resumed();
    }

    /// Call it before taking on a message from this sender.
    pub(super) fn resume_sender(&mut self, party: Party, sender: u32) {
        if !self.leader.unresumed.is_empty() {
            self.leader.unresumed.resume_for(view!(self), party, sender);
            self.schedule_resumed();
        }
    }

    fn schedule_resumed(&mut self) {
        while let Some(id) = self.leader.unresumed.poll() {
            self.leader.eager = true;
            if let Some(Slot::Pending { inbound, arrival, .. }) = self.state.inbox.item(id.stream, id.seq) {
                self.schedule_message(
                    id,
                    self.leader.rules.with_present_terms(self.view(), id, inbound),
                    *arrival,
                );
            }
        }
    }

    /// A waiting message has become a member of a gathered group.
    pub(super) fn on_joined(&mut self, id: MessageId) {
        let Some(Slot::Pending { inbound, arrival, .. }) = self.state.inbox.item(id.stream, id.seq) else {
            return;
        };
        let (inbound, number) = (Arc::clone(inbound), *arrival);
        let expires = inbound.message.expires();
        self.join_group(id, &inbound, number, false);
        self.leader.agenda.amend(number, Work::Message { id, inbound });
        self.leader.agenda.lend(self.now.upper, Some(number), expires);
        self.leader.agenda.set_alarm(number, self.leader.timeline.when_upper(expires), false);
        routed!(self, cx => super::rules::wake_now(cx, &mut self.leader.agenda, number));
    }

    /// The state no longer has this debt. False if the schedule did not have it either.
    pub(super) fn on_settled(&mut self, debt: Debt) -> bool {
        let Some(number) = self.leader.owed.settle(debt) else { return false };
        let Some(item) = self.leader.agenda.remove(number) else { return true };
        self.conclude(number, &item, true);
        if item.part == Part::Latch {
            self.on_safety_decided(item.slot, number);
        } else if let Debt::Start { slot } = debt {
            self.unpark(slot);
        }
        true
    }

    pub(super) fn on_alarm_done(&mut self, key: u64) {
        self.on_settled(Debt::Alarm { key });
        self.schedule_alarm(key);
    }

    /// A timer has been set, has been cancelled or has had its turn.
    pub(super) fn on_timer(&mut self, id: TimerId, old: Option<Timer>) {
        if let Some(old) = old
            && !self.on_settled(Debt::Timer(id))
        {
            self.leader.owed.strike_timer(view!(self), &self.leader.rules, id, &old);
        }
        self.leader.owed.enter_timer(
            view!(self),
            &mut self.leader.agenda,
            &mut self.leader.costs,
            &self.leader.rules,
            id,
        );
    }

    pub(super) fn tend_timers(&mut self) {
        if !self.state.added.timer_lists.is_empty()
            && let Some(slot) = routed!(self, cx => super::owed::set_listed_timers(cx, &self.leader.rules))
        {
            self.unpark(slot);
        }
        routed!(self, cx => self.leader.owed.advance_timers(cx, &mut self.leader.agenda, &mut self.leader.costs, &self.leader.rules));
    }

    /// Whether an owed item that dispatch has taken is ready for a turn here.
    pub(super) fn take_owed(&mut self, number: u64, debt: Debt) -> bool {
        self.leader.owed.seen(debt);
        match debt {
            Debt::Alarm { key } => {
                let is_ready = self.take_alarm(number);
                if !is_ready {
                    self.schedule_alarm(key);
                }
                is_ready
            }
            Debt::Timer(id) => self.take_timer(number, id),
            Debt::Start { .. } | Debt::PendingReport { .. } => true,
        }
    }

    /// Ends an item whose actor has retired.
    pub(super) fn dismiss(&mut self, number: u64) {
        match self.leader.agenda.get(number).and_then(Item::debt) {
            None => self.miss(number, Reason::Retired),
            Some(debt @ Debt::Start { .. }) => _ = self.on_settled(debt),
            Some(debt) => self.forgo(number, debt),
        }
    }

    /// Takes over the alarm that this message hands over, if it is such a message.
    pub(super) fn adopt_alarm(&mut self, id: MessageId, message: &Message) -> bool {
        let is_alarm = super::owed::is_hand_over(id, message);
        if is_alarm && let Err(reason) = routed!(self, cx => super::owed::take_over_alarm(cx, id, message)) {
            self.refuse(id, message, reason);
        }
        is_alarm
    }

    pub(super) fn resume_sets(&mut self) {
        self.leader.sets.resume_sets(view!(self))
    }

    pub(super) fn call_off(slot: u32, effects: &[Effect]) -> Option<Op> {
        super::sets::call_off(slot, effects)
    }

    pub(super) fn answer_roll_call(&mut self, from: Peer, set: SetId, asked: Instant) {
        routed!(self, cx => super::sets::answer_roll_call(cx, from, set, asked))
    }

    pub(super) fn handle_set_word(&mut self, word: SetWord) {
        routed!(self, cx => self.leader.sets.handle_set_word(cx, word))
    }

    pub(super) fn tend_set_stops(&mut self) {
        routed!(self, cx => self.leader.sets.tend_set_stops(cx))
    }

    pub(super) fn handle_stop_word(&mut self, word: StopWord) {
        routed!(self, cx => self.leader.sets.handle_stop_word(cx, word))
    }

    pub(super) fn finish_commands(&self, item: &Item, author: Author, ops: &mut Vec<Op>, first: usize) {
        super::gateways::finish_commands(self.view(), item, author, ops, first)
    }

    pub(super) fn is_resume(&self, slot: u32, kind: Kind) -> bool {
        super::gateways::is_resume(self.view(), slot, kind)
    }

    pub(super) fn crosses_stop(&self, message: &Message) -> bool {
        super::gateways::crosses_stop(self.view(), message)
    }

    pub(crate) fn handle_gateway(&mut self, said: Addressed<FromGateway>) {
        routed!(self, cx => super::gateways::handle_gateway(cx, said))
    }

    pub(super) fn on_issued(&mut self, line: Line, expired: LowerTime) {
        routed!(self, cx => self.leader.gateways.on_issued(cx, line, expired))
    }

    pub(super) fn resume_lines(&mut self) {
        self.leader.gateways.resume_lines(view!(self))
    }

    pub(super) fn review_lines(&mut self) {
        routed!(self, cx => self.leader.gateways.review_lines(cx))
    }

    pub(super) fn standing_limit(&self, from: Address, message: &Message) -> UpperTime {
        self.leader.rules.standing_limit(self.view(), from, message)
    }

    pub(super) fn expire_promptly(&mut self, number: u64) {
        super::rules::expire_promptly(view!(self), &mut self.leader.agenda, number)
    }

    pub(super) fn wake_gated(&mut self, slot: u32, cells: RangeInclusive<u64>) {
        routed!(self, cx => self.leader.rules.wake_gated(cx, &mut self.leader.agenda, slot, cells))
    }

    pub(super) fn subject_from<'a>(&'a self, from: Address, message: &'a Message) -> Subject<'a> {
        self.leader.rules.subject_from(self.view(), from, message)
    }

    pub(super) fn is_orphan(&self, cell: &CellKey) -> bool {
        self.leader.rules.is_orphan(self.view(), cell)
    }

    pub(super) fn resume_rules(&mut self) {
        routed!(self, cx => self.leader.rules.resume_rules(cx))
    }

    pub(super) fn handle_word(&mut self, a0: (ShardId, Leadership), stamp: Stamp, word: RuleMessage) {
        routed!(self, cx => self.leader.rules.handle_word(cx, &mut self.leader.agenda, a0, stamp, word))
    }

    pub(super) fn tend_rules(&mut self) {
        routed!(self, cx => self.leader.rules.tend_rules(cx, &mut self.leader.agenda))
    }

    pub(super) fn guard_commands(&mut self, number: u64, ops: &[Op]) {
        routed!(self, cx => self.leader.rules.guard_commands(cx, &self.leader.agenda, number, ops))
    }

    pub(super) fn resume_guards(&mut self) {
        super::rules::resume_guards(view!(self), &mut self.leader.outbound)
    }

    pub(super) fn sweep_guards(&mut self) {
        routed!(self, cx => super::rules::sweep_guards(cx))
    }

    pub(crate) fn handle_keys(&mut self, fields: Box<Fields>) {
        routed!(self, cx => self.leader.rules.handle_keys(cx, &mut self.leader.agenda, fields))
    }

    pub(super) fn rule_bytes(&self, item: &Item) -> usize {
        self.leader.rules.rule_bytes(self.view(), item)
    }

    pub(super) fn conclude(&mut self, number: u64, item: &Item, counts: bool) {
        routed!(self, cx => self.leader.rules.conclude(cx, &mut self.leader.agenda, number, item, counts))
    }

    pub(super) fn review_cells(&mut self) {
        routed!(self, cx => self.leader.rules.review_cells(cx))
    }

    pub(super) fn compile_effect(
        &mut self,
        effect: &Effect,
        slot: u32,
        author: Author,
        at: Moment,
        ops: &mut Vec<Op>,
    ) {
        routed!(self, cx => super::effects::compile_effect(cx, &self.leader.rules, &mut self.leader.outbound, effect, (slot, author), at, ops))
    }

    pub(super) fn extend_horizon(&mut self, stream: StreamKey, deadline: Span) {
        routed!(self, cx => super::forgetting::extend_horizon(cx, stream, deadline))
    }

    pub(super) fn ask_for_floors(&mut self) {
        routed!(self, cx => super::forgetting::ask_for_floors(cx, &mut self.leader.intake))
    }

    pub(super) fn forget_clients(&mut self, excess: u64) -> bool {
        routed!(self, cx => super::forgetting::forget_clients(cx, &mut self.leader.intake, excess))
    }

    pub(super) fn resume_owed(&mut self) {
        routed!(self, cx => self.leader.owed.resume_owed(cx, &mut self.leader.agenda, &mut self.leader.costs, &self.leader.rules))
    }

    pub(super) fn schedule_soon(&mut self, slot: u32, notice: Option<u64>) {
        self.leader.owed.schedule_soon(
            view!(self),
            &mut self.leader.agenda,
            &mut self.leader.costs,
            slot,
            notice,
        )
    }

    pub(super) fn cause_of(&self, number: u64, slot: u32, work: Work) -> Option<Cause> {
        super::owed::cause_of(self.view(), &self.leader.agenda, number, slot, work)
    }

    pub(super) fn settling(debt: Debt) -> Op {
        super::owed::settling(debt)
    }

    pub(super) fn fail_turn(&mut self, number: u64, reason: Reason, again: Again) {
        routed!(self, cx => self.leader.owed.fail_turn(cx, &mut self.leader.agenda, &mut self.leader.rules, number, reason, again))
    }

    pub(super) fn forgo(&mut self, number: u64, debt: Debt) {
        routed!(self, cx => super::owed::forgo(cx, &mut self.leader.agenda, number, debt))
    }

    pub(super) fn hold_owed(&mut self, number: u64) {
        routed!(self, cx => super::owed::hold_owed(cx, &mut self.leader.agenda, number))
    }

    pub(super) fn take_timer(&mut self, number: u64, a1: TimerId) -> bool {
        routed!(self, cx => super::owed::take_timer(cx, &mut self.leader.agenda, &self.leader.rules, &mut self.leader.outbound, number, a1))
    }

    pub(super) fn schedule_alarm(&mut self, key: u64) {
        routed!(self, cx => self.leader.owed.schedule_alarm(cx, &mut self.leader.agenda, &mut self.leader.costs, &self.leader.rules, key))
    }

    pub(super) fn on_alarm_owed(&mut self, key: u64, failed: bool) {
        routed!(self, cx => self.leader.owed.on_alarm_owed(cx, &mut self.leader.agenda, &mut self.leader.costs, &self.leader.rules, key, failed))
    }

    pub(super) fn take_alarm(&mut self, number: u64) -> bool {
        routed!(self, cx => self.leader.owed.take_alarm(cx, &mut self.leader.agenda, &mut self.leader.costs, &mut self.leader.rules, &mut self.leader.outbound, number))
    }

    pub(super) fn is_timeless(&self, message: &Message) -> bool {
        super::backlog::is_timeless(self.view(), message)
    }

    pub(super) fn may_pass_timeless(&mut self, submit: &Submit) -> bool {
        routed!(self, cx => self.leader.unresumed.may_pass_timeless(cx, submit))
    }

    pub(super) fn ask_for_send_times(&mut self) {
        routed!(self, cx => self.leader.unresumed.ask_for_send_times(cx))
    }

    pub(super) fn handle_send_times(&mut self, a0: SendTimes) {
        routed!(self, cx => self.leader.unresumed.handle_send_times(cx, a0))
    }
}
