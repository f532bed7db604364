//! Routes arriving messages through admission, the groups and the schedule.

use std::sync::Arc;

use super::Router;
use crate::{
    Job, Lane, Part, Pool, Priority, Reason, Span, UpperTime,
    brake::DEFAULT_STOP,
    leader::{
        admission::{
            self, LOG_SHARE, Vetted, Visit,
            claims::{self, Hindrances},
            stops,
        },
        context::Context,
        execute::falls_in_pause,
        forgetting, link_share,
        schedule::{Cost, Schedule, TimeClaim, Unfit, WorkerPlace},
        staged::{Arrived, Whole},
    },
    meter::{self, CHANGE, Slice},
    net::frame::Stamp,
    observe::Hold,
    state::{Alarm, FragmentQueue, Op},
    stream::{
        Arrival, Epoch, INLINE_BYTES_MAX, Inbound, Message, MessageId, PACKED_MIN, Party, Slot, Status,
        StreamKey, Track,
    },
};

/// A stop that overtakes its sender's other messages can take a pass for each recipient.
const PASSES_MAX: usize = 1024;
/// A stop waits for the step under way at each of its stages. For this long after one, a step admits only so much.
const SPARES_STOP_FOR: Span = Span::millis(6);
const BYTES_BESIDE_STOP: usize = 16 << 10;

impl Router {
    pub(super) fn begin_schedule(&mut self, cx: &mut Context) {
        let settings = &cx.host.net.cluster.settings;
        let workers = if cx.pool == Pool::Planning { settings.planning_workers.max(1) } else { 1 };
        self.schedule = Schedule::new(workers as usize, settings.shard_memory);
        self.tend_schedule(cx);
    }

    pub(super) fn tend_schedule(&mut self, cx: &mut Context) {
        self.schedule.fade(cx.now.upper, || claims::log_speed(cx.host.net, cx.log.replica(), cx.pool));
    }

    /// The cost to plan a message with.
    pub(super) fn cost_of(&mut self, cx: &mut Context, message: &Message) -> Cost {
        let cost = self.costs.plan(cx.view(), message.target, message.kind).1;
        self.with_state(cx, message, cost)
    }

    /// A large state that has yet to be loaded takes about as long again. A handler that fails needs a save of its own.
    #[inline(always)]
    fn with_state(&self, cx: &Context, message: &Message, mut cost: Cost) -> Cost {
        if self.executor.has_failing() {
            cost.time += self.executor.savepoint_takes(cx.view(), message, cost.saving);
        }
        if cost.saving > Span::ZERO && !self.executor.is_loaded(message.target) {
            cost.saving = cost.saving * 2;
        }
        if message.group.is_some() { cost.alone() } else { cost }
    }

    pub(super) fn admit_arrivals(&mut self, cx: &mut Context) {
        self.admit_streams(cx);
        if self.admission.credits.end_step(cx.host.net, self.intake.has_ready()) {
            let (inbox, plain) = (&cx.log.state().inbox, &self.executor.plain);
            let next = |stream| plain.end_of(stream).unwrap_or_else(|| inbox.end(stream));
            // A message that a rule raises may be a stop.
            self.admission.credits.review(cx.host.net, &self.intake, self.rules.raises_any(), next);
        }
    }

    fn admit_streams(&mut self, cx: &mut Context) {
        if !self.intake.has_waiting() {
            return self.admission.rest();
        }
        self.admission.begin_step(cx, &self.schedule);
        // Further passes serve the streams that waited for another.
        for _ in 0..PASSES_MAX {
            let (before, waiting) = (self.admission.left(), self.intake.waiting());
            waiting.iter().for_each(|&stream| cx.state().inbox.prefetch_end(stream));
            waiting.iter().for_each(|&stream| self.admit_stream(cx, stream));
            if !self.intake.take_deferred() && self.admission.left() == before {
                return self.admission.end_step(cx);
            }
        }
        cx.urgency.again();
    }

    fn admit_stream(&mut self, cx: &mut Context, stream: StreamKey) {
        self.admission.credits.note_waiting(cx.host.net, stream);
        // Its sender may have given up on a plain message, and then the floor would move the stream past that.
        let mut plain_end = self.executor.plain.end_of(stream);
        if plain_end.take_if(|_| self.intake.floor(stream) > cx.state().inbox.end(stream)).is_some() {
            self.admit_plain(cx);
        }
        if self.is_open_to(cx, stream)
            && !self.staging.holds_stream(stream)
            && !self.has_lender(stream)
            && !self.awaits_run(stream)
            && let Some(mut visit) = self.begin_visit(cx, stream, plain_end.is_some())
        {
            if let Some(end) = plain_end {
                visit.skip_to(end);
            }
            let wait =
                visit.next().filter(|_| !stream.track.is_safety()).and_then(|id| self.intake.wait_of(id));
            if self.admission.credits.limits(stream) {
                self.refuse_expired(cx, &mut visit);
            }
            self.admit_messages(cx, &mut visit);
            if let Some(wait) = wait.filter(|_| visit.has_moved())
                && self.admission.credits.note(cx.host.net, stream, visit.taken(), wait)
            {
                self.intake.put_back(stream);
            }
            self.admission.end_visit(cx, &mut self.intake, &visit);
            self.route(cx);
        }
    }

    /// Refuses what has expired at the head of a flooding stream with one answer. Judging each message would cost as
    /// much as delivering it, and make those behind it late too.
    #[cold]
    fn refuse_expired(&mut self, cx: &mut Context, visit: &mut Visit) {
        let Some(id @ MessageId { stream, .. }) = visit.next() else { return };
        let (rules, plain, state) = (&self.rules, &self.executor.plain, cx.state());
        // A group needs its member's vote, a repeat is owed the first outcome, a rule may give a message other terms,
        // an alarm is never refused for load, and a sender's new epoch is logged with its first message.
        let is_simple = |message: &Message, epoch| {
            message.group.is_none()
                && message.send_id.is_none()
                && !rules.has_terms(message.kind)
                && !(rules.raises_any()
                    && admission::may_raise_to(cx, rules, message.kind, &message.payload).is_some())
                && !Alarm::is_hand_over(id, message)
                && state.hearing(id, epoch).is_none()
        };
        let end_of = |stream| plain.end_of(stream).unwrap_or_else(|| state.inbox.end(stream));
        let next = |track| end_of(StreamKey { track, ..stream });
        if let (count @ 1.., deadline) = self.intake.expired_run((id, cx.host.net.now()), next, is_simple) {
            let count = visit.pass_expired(count);
            forgetting::extend_horizon(cx, &self.executor, stream, deadline);
            self.route(cx);
            self.reject(cx, id, count, None, Reason::Expired, cx.now.upper);
        }
    }

    fn begin_visit(&mut self, cx: &mut Context, stream: StreamKey, has_plain: bool) -> Option<Visit> {
        self.call(cx, |it, cx| {
            let mut begin = |cx: &mut Context| it.admission.begin_visit(cx, &mut it.intake, stream);
            if has_plain && stream.track.is_long() {
                forgetting::keep_horizon(cx, stream, begin)
            } else {
                begin(cx)
            }
        })
    }

    fn is_open_to(&self, cx: &Context, stream: StreamKey) -> bool {
        self.is_open_by_itself(cx, stream)
            || self.raised(cx, stream).is_some_and(|to| self.lets_in(cx, stream.party, to))
    }

    fn is_open_by_itself(&self, cx: &Context, stream: StreamKey) -> bool {
        self.lets_in(cx, stream.party, stream.track.priority())
            && link_share::has_link_share(cx, &self.intake, &self.staging, &self.executor.plain, stream)
    }

    /// What a rule may make of a message that this stream holds up. All ahead of that one must be decided at once.
    pub(super) fn raised(&self, cx: &Context, stream: StreamKey) -> Option<Priority> {
        let next = |track: Track| cx.state().inbox.end(StreamKey { track, ..stream });
        self.rules.raises_any().then(|| self.intake.raised(stream, next))?
    }

    fn lets_in(&self, cx: &Context, party: Party, priority: Priority) -> bool {
        // Less urgent traffic waits until a new leader knows all that has been promised.
        let may_enter =
            self.backlog.is_empty() || priority <= Priority::Control && self.backlog.is_ready_for(party);
        may_enter && cx.log.has_share(LOG_SHARE[priority as usize])
            || cx.host.is_safety(StreamKey { party, track: Track::of(priority, Span::ZERO) })
    }

    fn admit_messages(&mut self, cx: &mut Context, visit: &mut Visit) {
        let (mut heard, slice) = (None, Slice::begin());
        let spares_stop = cx.host.net.now() < self.spares_stop_until;
        while let Some(id @ MessageId { stream, .. }) = visit.next()
            && (heard.is_none() || self.is_open_to(cx, stream))
        {
            // One more would have them all logged, which costs several times as much. The batch's end brings a step.
            if (self.executor.plain.is_full()
                || spares_stop && self.executor.plain.bytes() >= BYTES_BESIDE_STOP)
                && self.admission.keeps_to_batches(stream)
                && !cx.host.is_safety(stream)
                && self.raised(cx, stream).is_none()
            {
                return cx.urgency.hurry();
            }
            let is_forced = self.raised(cx, stream).is_some() && !self.is_open_by_itself(cx, stream);
            let (inbox, plain) = (&cx.log.state().inbox, &self.executor.plain);
            let end_of = |stream| plain.end_of(stream).unwrap_or_else(|| inbox.end(stream));
            let next = |track: Track| end_of(StreamKey { track, ..stream });
            let Some(arrival) = self.intake.pull(&mut *cx.host.net, id, cx.now, next) else {
                return;
            };
            match arrival {
                Arrival::Expired(count) => {
                    forgetting::extend_horizon(cx, &self.executor, stream, Span::ZERO);
                    self.route(cx);
                    self.reject(cx, id, visit.pass_expired(count), None, Reason::Expired, cx.now.upper);
                }
                Arrival::Late(count) => self.refuse_packed(cx, visit, id, Some(count)),
                Arrival::Packed if self.is_shut_to(cx, stream) => self.refuse_packed(cx, visit, id, None),
                Arrival::Packed if self.may_run(cx, id) => {
                    visit.note_offered();
                    return self.executor.runner.offer(stream, visit.end());
                }
                Arrival::Packed => self.intake.leave_to_admission(stream, id.seq..id.seq + 1),
                Arrival::Outrun(message) => {
                    visit.pass(&message, false);
                    forgetting::extend_horizon(cx, &self.executor, stream, message.deadline);
                    self.route(cx);
                    self.refuse(cx, id, &message, overloaded(cx));
                }
                Arrival::Message { message, overtaken, epoch } => {
                    if heard.replace(epoch) != Some(epoch) {
                        self.hear(cx, id, epoch);
                    }
                    if message.payload.len() > INLINE_BYTES_MAX {
                        admission::urge_again(cx, id);
                    }
                    visit.pass(&message, true);
                    forgetting::extend_horizon(cx, &self.executor, stream, message.deadline);
                    self.route(cx);
                    let has_groups = self.participant.has_groups(message.target);
                    let bytes = if spares_stop { message.payload.len() } else { 0 };
                    let holds_stream = self.admit(cx, id, message, &overtaken, is_forced);
                    if !cx.host.is_safety(stream) {
                        visit.charge(if slice.is_over() { usize::MAX } else { 0 });
                        visit.charge(self.schedule.take_effort() + bytes / 64);
                        if has_groups {
                            visit.charge_for_groups(self.schedule.messages());
                        }
                    }
                    if holds_stream {
                        return;
                    }
                }
            }
        }
    }

    /// Turns away so many packed messages that are late, or else the rest of their frame as overloaded.
    fn refuse_packed(&mut self, cx: &mut Context, visit: &mut Visit, id: MessageId, late: Option<u32>) {
        let (first, (rest, longest), epoch) =
            self.intake.peek(id, cx.host.net.now(), cx.now).expect("it is packed");
        self.hear(cx, id, epoch);
        forgetting::extend_horizon(cx, &self.executor, id.stream, longest);
        self.route(cx);
        let reason = if late.is_some() { claims::too_short(cx.view(), &first) } else { overloaded(cx) };
        if late.is_none() {
            self.intake.put_back(id.stream);
        }
        let count = visit.pass_expired(late.unwrap_or(rest));
        if late.is_some() && self.was_kept_waiting(cx, id, &first, Span::ZERO) {
            note_late(cx, id.stream.track.priority(), count);
        }
        // The sender of many would otherwise repeat them, which is the last thing that this node needs.
        let needed =
            if count < PACKED_MIN as u32 { admission::refusal_needed(cx, &first) } else { cx.now.upper };
        self.reject(cx, id, count, Some(&first).filter(|_| count == 1), reason, needed);
    }

    /// Call it before anything is logged of a message with this epoch.
    fn hear(&mut self, cx: &mut Context, id: MessageId, epoch: Epoch) {
        if let Some(op) = cx.state().hearing(id, epoch) {
            self.admit_plain_before(cx, id);
            self.record(cx, op);
        }
    }

    /// True if its stream must wait for it. `is_forced` says that it would have waited itself, but for a raised message.
    fn admit(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        mut message: Message,
        overtaken: &[(Track, u64)],
        is_forced: bool,
    ) -> bool {
        let fences_ids = message.send_id.take_if(|_| id.stream.track.is_safety());
        // A repeat is answered even if its actor has retired since, or the shard is overloaded.
        if self.adopt_alarm(cx, id, &message)
            || message.send_id.is_some() && self.answer_by_id(cx, id, &mut message)
        {
            return false;
        }
        let vetted = admission::vet(cx, &mut self.rules, &mut self.costs, id, &mut message);
        self.route(cx);
        let reason = match vetted {
            Ok(vetted) if is_forced && !self.lets_in(cx, id.stream.party, vetted.priority) => overloaded(cx),
            Ok(vetted) => {
                if let Some(reach) = fences_ids {
                    self.fence_ids(cx, id, &message, *reach);
                }
                let vetted = Vetted { cost: self.with_state(cx, &message, vetted.cost), ..vetted };
                let left = self.take_plain(cx, id, message, vetted);
                return left.is_some_and(|message| self.judge(cx, id, message, vetted, overtaken));
            }
            Err(reason) => reason,
        };
        // A gateway's request may have brought a late stop, whose fence covers no plain message.
        if id.stream.track.is_safety() {
            self.admit_plain(cx);
        }
        self.refuse(cx, id, &message, reason);
        false
    }

    /// Accepts or refuses a sound message. True if its stream must wait, while it lends its deadline or is logged in pieces.
    pub(super) fn judge(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        message: Message,
        vetted: Vetted,
        overtaken: &[(Track, u64)],
    ) -> bool {
        let (Vetted { priority, cost }, party) = (vetted, id.stream.party);
        if priority != Priority::Safety || self.executor.plain.concerns(party, message.target) {
            self.admit_plain(cx);
        }
        let (is_safety, is_in_order) =
            (priority == Priority::Safety, self.resume_ahead_of(cx, party, &message, u64::MAX));
        if !is_in_order && !is_safety {
            self.refuse(cx, id, &message, overloaded(cx));
            return false;
        }
        let hindrances = self.hindrances(cx, &message, vetted.priority);
        let judged = self.reserve(cx, id, &message, vetted, hindrances).and_then(|(claim, mut place)| {
            let passed = if is_in_order { 0 } else { stops::ordinary_streams(cx.state(), party).count() };
            self.admission.reserve_fences(cx.state(), party, overtaken.len() + passed)?;
            let delay = self.vet_for_groups(cx, id, &message, cost.time)?;
            if let Some(delay) = delay.filter(|&delay| delay > Span::ZERO && !is_safety) {
                self.schedule.allow_for_holds(&claim, &mut place, delay);
            }
            Ok((place, !is_safety && (delay.is_none() || !claim.is_promised)))
        });
        let (place, best_effort) = match judged {
            Ok(judged) => judged,
            Err(Reason::Overloaded { .. }) if let Some(loan) = self.long_loan(cx, id, &message, vetted) => {
                self.add_lender(cx, id, message, vetted, loan);
                return true;
            }
            Err(reason) => {
                self.refuse(cx, id, &message, reason);
                return false;
            }
        };
        let arrival = (cx.now.lower, self.rules.has_terms(message.kind));
        let mut inbound = Inbound::new((party, message), priority, best_effort, arrival);
        if place.is_best_effort
            || claims::is_at_risk(cx.view(), &inbound, |slot| self.participant.is_held(slot), &self.sets)
        {
            inbound.withhold_acceptance();
        }
        let was_kept_waiting = best_effort && self.was_kept_waiting(cx, id, &inbound.message, cost.time);
        let (inbound, number) = (Arc::new(inbound), cx.state().next_arrival());
        let large = self.call(cx, |it, cx| {
            if !is_in_order {
                stops::fence_earlier(cx, party, &inbound.message, u64::MAX);
            }
            admission::accept(cx, &mut it.schedule, (id, inbound), (cost, place), overtaken)
        });
        if was_kept_waiting && let Some(item) = self.schedule.get_mut(number) {
            item.was_kept_waiting = true;
        }
        large.map(|large| self.staging.add_arrival(id, large)).is_some()
    }

    #[inline]
    pub(super) fn hindrances(&self, cx: &Context, message: &Message, priority: Priority) -> Hindrances {
        Hindrances {
            is_actor_logging: !self.staging.is_idle() && self.staging.wants_actor(message.target),
            has_groups: self.participant.has_groups(message.target),
            is_flooded: self.admission.credits.is_flooded(),
            is_log_full: !cx.host.room.admits(cx.shard, priority)
                || link_share::is_lost_on(cx, priority, message.bytes()),
        }
    }

    #[inline]
    fn reserve(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        message: &Message,
        vetted: Vetted,
        hindrances: Hindrances,
    ) -> Result<(TimeClaim, WorkerPlace), Reason> {
        if let Some(until) = self.executor.paused_until(message.target)
            && vetted.priority != Priority::Safety
            && falls_in_pause(cx.view(), until, message.expires(), vetted.cost.time)
        {
            let retry_after = (until - cx.host.net.now()).max(cx.host.net.cluster.settings.retry_after());
            return Err(Reason::Overloaded { retry_after });
        }
        let claim = claims::claim(cx.view(), id, message, vetted, hindrances);
        let place = claims::reserve(cx.view(), &mut self.schedule, (id, message), &claim, hindrances)
            .map_err(|unfit| self.handle_unfit(cx, (id, message), &claim, unfit))?;
        let is_promised = claims::is_promised(cx.view(), &self.schedule, message, &claim);
        Ok((TimeClaim { is_promised, ..claim }, place))
    }

    /// Gives the reason for which a message is refused, and has lower priorities give way if that would help the next.
    #[cold]
    pub(super) fn handle_unfit(
        &self,
        cx: &mut Context,
        (id, message): (MessageId, &Message),
        claim: &TimeClaim,
        unfit: Unfit,
    ) -> Reason {
        match unfit {
            Unfit::Full => cx.host.net.shedder.note_refusal(cx.host.net.step.now, claim.priority),
            Unfit::TooShort(_) | Unfit::Hurried
                if self.was_kept_waiting(cx, id, message, claim.cost.time) =>
            {
                note_late(cx, claim.priority, 1)
            }
            Unfit::TooShort(_) | Unfit::Hurried | Unfit::Overloaded => {}
        }
        claims::reason(cx.view(), message, unfit)
    }

    /// For the message that was last pulled from its stream.
    fn was_kept_waiting(&self, cx: &Context, id: MessageId, message: &Message, cost: Span) -> bool {
        let arrived = self.intake.front_arrived(id.stream);
        arrived.is_some_and(|at| claims::was_kept_waiting(cx.view(), message, cost, cx.host.net.now() - at))
    }

    fn spent_share(&self, cx: &Context, from: StreamKey, message: &Message, priority: Priority) -> Hold {
        if priority != Priority::Safety && self.executor.paused_until(message.target).is_some() {
            return Hold::Actor;
        }
        claims::spent_share(
            cx.view(),
            &self.schedule,
            (from, message),
            priority,
            self.hindrances(cx, message, priority),
        )
    }

    /// For a message that an earlier leader accepted, or a stand-in.
    pub(super) fn schedule_message(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        inbound: Arc<Inbound>,
        arrival: u64,
    ) {
        let (message, priority) = (&inbound.message, inbound.priority);
        let (cost, hindrances) = (self.cost_of(cx, message), self.hindrances(cx, message, priority));
        let claim = claims::claim(cx.view(), id, message, Vetted { priority, cost }, hindrances);
        let claim = TimeClaim { is_promised: inbound.is_promised(), ..claim };
        let place = self.schedule.place_anyway(cx.now.upper, cx.host.net.step, &claim);
        self.schedule.insert(cx.now.upper, arrival, (id, inbound.clone()), cost, place);
        self.on_scheduled(cx, id, &inbound, arrival);
    }

    pub(super) fn refuse(&mut self, cx: &mut Context, id: MessageId, message: &Message, reason: Reason) {
        if matches!(reason, Reason::Overloaded { .. }) {
            self.intake.put_back(id.stream);
        }
        let needed = admission::refusal_needed(cx, message);
        self.reject(cx, id, 1, Some(message), reason.clone(), needed);
        self.vote_no(cx, id, message, reason);
    }

    fn reject(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        count: u32,
        message: Option<&Message>,
        reason: Reason,
        needed: UpperTime,
    ) {
        self.admit_plain_before(cx, id);
        // A gateway's request that another turn answers is no failure.
        let is_answered = reason == Reason::Superseded && message.is_some_and(|it| it.kind == DEFAULT_STOP);
        let status = admission::reject(cx, id, count, reason, needed);
        self.route(cx);
        if is_answered {
            return;
        }
        self.note_rejected(cx, id, count, message, &status);
        let (run, sent) =
            ((id.stream.track.priority(), count), message.map(|it| (id.stream.party.address(it.sender), it)));
        cx.recorder.handle_failed(&mut cx.log, &cx.host, run, sent, &status);
        self.route(cx);
    }

    /// Logs the next pieces of large changes, and ends those that are whole.
    pub(super) fn feed_staged(&mut self, cx: &mut Context) {
        if !self.staging.has_work() {
            return;
        }
        cx.urgency.hurry_if(self.schedule.end_waits_for_log(cx.now.upper));
        match self.call(cx, |it, cx| it.staging.feed(cx, &it.schedule)) {
            Some(Whole::Arrival(arrived)) => self.finish_arrival(cx, arrived),
            Some(Whole::Turns(ops, actor)) => self.finish_turns(cx, ops, actor),
            None => {}
        }
    }

    /// Logging took time in which nothing was reserved for it, so it is judged again.
    fn finish_arrival(&mut self, cx: &mut Context, Arrived { id, inbound, ops, has_pieces }: Arrived) {
        let (message, priority) = (&inbound.message, inbound.priority);
        let cost = self.cost_of(cx, message);
        admission::urge_again(cx, id);
        cx.log.make_room(Op::OVERHEAD);
        self.route(cx);
        self.admission.count_assembled(id.stream);
        let mut hindrances = self.hindrances(cx, message, priority);
        // Its bytes are in the log by now, so a refusal would help neither a lossy link nor disks that are behind.
        let room = &cx.host.room;
        hindrances.is_log_full =
            !room.admits(cx.shard, priority) && !room.is_behind(cx.host.net.now(), cx.shard, priority);
        let reserved = match cx.state().actors.contains_key(&message.target) {
            true => self.reserve(cx, id, message, Vetted { priority, cost }, hindrances),
            false => Err(cx.state().absence(message.target)),
        };
        let reason = match reserved {
            Ok((claim, place)) if claim.is_promised || inbound.best_effort => {
                self.schedule.insert(cx.now.upper, cx.state().next_arrival(), (id, inbound), cost, place);
                return self.log(cx, Op::Assemble { queue: FragmentQueue::Arrival, whole: Some(ops) });
            }
            Ok(_) => claims::too_short(cx.view(), message),
            Err(reason) => reason,
        };
        if has_pieces {
            self.staging.drop_pieces(&mut cx.log);
            self.route(cx);
        }
        self.refuse(cx, id, message, reason);
    }

    pub(super) fn on_safety_admitted(&mut self, cx: &mut Context, slot: u32, number: u64) {
        self.executor.add_stop(slot, number);
        self.spares_stop_until = cx.host.net.now() + SPARES_STOP_FOR;
        if self.owed.holds(slot)
            || self.executor.has_open_turn(slot)
                && self.schedule.get(number).is_some_and(|it| it.previous.is_some())
        {
            // Its sender's resume may be waiting for an alarm, or for an ordinary stop to count.
            self.executor.unpark(cx, &mut self.schedule, slot);
        }
        if stops::hurry_predecessors(cx.now.upper, &mut self.schedule, number) {
            cx.urgency.hurry();
        } else if self.executor.is_in_job(slot, Part::Body) {
            // Any turn of this actor that begins from now on would be undone, with its earlier ones.
            self.executor.cut_short(Job::BRIEF);
        }
    }

    pub(super) fn on_safety_decided(&mut self, cx: &mut Context, slot: u32, number: u64) {
        cx.log.seal_by(cx.host.net.step.at_once(Lane::Safety));
        self.executor.remove_stop(slot, number);
        self.executor.unpark(cx, &mut self.schedule, slot);
    }

    /// True once the safety message may run.
    pub(super) fn make_way_for(&mut self, cx: &mut Context, slot: u32, number: u64) -> bool {
        if let Some((id, inbound)) = self.schedule.get(number).and_then(|item| item.message())
            && self.backlog.passes_timeless_stop(cx.view(), id.stream.party, &inbound.message)
        {
            self.miss(cx, number, Reason::Superseded);
            return false;
        }
        let is_undecided = self.executor.holder(slot).is_some();
        self.call(cx, |it, cx| {
            stops::make_way(cx, &mut it.schedule, &mut it.superseded, number, is_undecided)
        })
    }

    pub(super) fn end_superseded(&mut self, cx: &mut Context) {
        self.call(cx, |it, cx| it.superseded.end_slice(cx, &it.schedule));
    }

    /// A stop that waits for a message that a rule now holds need wait no longer, nor keep other turns waiting.
    pub(super) fn wake_stops(&mut self, cx: &mut Context, slot: u32) {
        if self.executor.has_stops(slot) {
            self.executor.unpark(cx, &mut self.schedule, slot);
            cx.urgency.again();
        }
    }

    fn note_rejected(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        count: u32,
        message: Option<&Message>,
        status: &Status,
    ) {
        let priority = id.stream.track.priority();
        let Some(failure) = cx.traces.count_rejected(&cx.log, id, count, message, status) else {
            return;
        };
        let refused = message.map(|message| {
            let hold = matches!(failure.reason, Some(Reason::Overloaded { .. }))
                .then(|| self.spent_share(cx, id.stream, message, priority));
            (message, self.cost_of(cx, message).time, hold)
        });
        cx.traces.note_rejected(&cx.log, &self.schedule, failure, id, refused);
    }

    pub(super) fn begin_backlog(&mut self, cx: &mut Context) {
        self.backlog.begin(cx.view()).into_iter().for_each(|id| self.resume(cx, id));
    }

    pub(super) fn resume_backlog(&mut self, cx: &mut Context) {
        if self.backlog.is_empty() {
            return;
        }
        self.backlog.begin_step(cx.view());
        let (slice, mut lender) = (Slice::begin(), self.backlog.lender.take());
        while slice.takes(CHANGE)
            && let Some((id, loan)) = lender.take().or_else(|| Some((self.backlog.next(cx.view())?, None)))
        {
            if let Some(mut loan) = loan.or_else(|| self.inherited_loan(cx, id)) {
                let is_pending = self.schedule.advance_loan(cx.now.upper, &mut loan, None).is_pending();
                self.backlog.lender = Some((id, is_pending.then_some(loan)));
                break;
            }
            self.resume(cx, id);
            meter::add(self.schedule.take_effort() * CHANGE);
        }
        cx.urgency.again_if(!self.backlog.is_empty());
    }

    pub(crate) fn awaits_old_time(&self) -> bool {
        self.backlog.awaits_old_time()
    }

    /// With the shard's clocks as they would have run on, had it not lost the time, or none if no member can say.
    pub(crate) fn take_old_time(&mut self, cx: &mut Context, old_time: Option<Stamp>) {
        self.backlog.take_old_time(old_time);
        cx.urgency.again();
    }

    /// Schedules the inherited messages that this one must follow. False if that would take too long.
    pub(super) fn resume_ahead_of(
        &mut self,
        cx: &mut Context,
        party: Party,
        message: &Message,
        arrival: u64,
    ) -> bool {
        let Some(ahead) = self.backlog.ahead_of(party, message, arrival) else { return false };
        ahead.into_iter().for_each(|id| self.resume(cx, id));
        true
    }

    /// Schedules an inherited message, unless it has ended or is there already.
    fn resume(&mut self, cx: &mut Context, id: MessageId) {
        cx.urgency.hurry();
        let Some(Slot::Pending { inbound, arrival, .. }) = cx.state().inbox.item(id.stream, id.seq) else {
            return;
        };
        let (logged, arrival, party) = (inbound.clone(), *arrival, id.stream.party);
        if id.stream.track.is_safety() && !self.resume_ahead_of(cx, party, &logged.message, arrival) {
            self.call(cx, |_, cx| stops::fence_earlier(cx, party, &logged.message, arrival));
        }
        if self.schedule.get(arrival).is_some() {
            return;
        }
        self.call(cx, |it, cx| it.backlog.restore_time(cx, id, &logged.message));
        let Some(Slot::Pending { inbound: logged, .. }) = cx.state().inbox.item(id.stream, id.seq).cloned()
        else {
            return;
        };
        let inbound = self.rules.with_present_terms(cx.view(), id, &logged);
        // A rule has made it a safety message, and a later one may have run already.
        let is_passed =
            inbound.priority == Priority::Safety && stops::is_superseded(cx.view(), id, &inbound.message);
        self.schedule_message(cx, id, inbound, arrival);
        if is_passed {
            self.miss(cx, arrival, Reason::Superseded);
        }
    }

    /// Takes over the alarm that this message hands over, if it is such a message.
    fn adopt_alarm(&mut self, cx: &mut Context, id: MessageId, message: &Message) -> bool {
        if !Alarm::is_hand_over(id, message) {
            return false;
        }
        self.admit_plain(cx);
        if let Err(reason) = self.call(cx, |it, cx| it.owed.take_over_alarm(cx, id, message)) {
            self.refuse(cx, id, message, reason);
        }
        true
    }
}

/// Messages have failed for the time that they waited here. That presses on lower priorities if the node has too much to
/// do. After a stall of an idle node, refusing them would not help.
pub(super) fn note_late(cx: &mut Context, priority: Priority, count: u32) {
    let net = &mut *cx.host.net;
    if net.step.strained || net.load.is_short() {
        net.shedder.lateness.note_late(priority, count);
    }
}

fn overloaded(cx: &Context) -> Reason {
    Reason::Overloaded { retry_after: cx.host.net.cluster.settings.retry_after() }
}
