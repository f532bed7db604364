//! Brings the group components what happens in the shard, and carries out their actions.

use std::sync::Arc;

use super::Router;
use crate::{
    Address, Lane, Reason, ShardId, Span, Term, UpperTime,
    group::{GroupId, GroupMessage, Order, Verdict, Vote, Word},
    leader::{
        commits::AfterCommit,
        context::Context,
        execute,
        group::{
            Action, CHEAP, Committed, Joiner, Post, Present, Said, Surroundings,
            surroundings::{Around, group_of, group_of_item},
            votes_missing,
        },
        rules,
        schedule::{Item, LONG_TURN, Queue, Stage, Work},
        waits,
    },
    meter::{self, CHANGE, Slice},
    net::frame::{Frame, Stamp},
    state::Op,
    stream::{Inbound, Message, MessageId, Party, Slot, Status},
};

/// A member that has been told to go is due this soon, just after the turns that go ahead of it.
const DUE_IN: Span = Span::millis(1);

/// What it takes to take on one group of an earlier leader.
const RESUME_COST: usize = 4 * CHANGE;
/// Likewise to vet a member and enter it in its actor's calendar.
const JOIN_COST: usize = 6 * CHANGE;

/// A method would borrow the participant too.
macro_rules! around {
    ($this:ident, $cx:ident) => {
        Around {
            schedule: &$this.schedule,
            executor: &$this.executor,
            staging: &$this.staging,
            rules: &$this.rules,
            sets: &$this.sets,
            state: $cx.state(),
            net: &$cx.host.net,
            at: present($cx),
        }
    };
}

impl Router {
    fn around<'a>(&'a self, cx: &'a Context) -> Around<'a> {
        around!(self, cx)
    }

    /// A decision is kept until its group's deadline, so there may be very many, nearly all long delivered.
    pub(super) fn begin_groups(&mut self, cx: &mut Context) {
        self.unresumed_groups = cx.state().decisions.keys().copied().collect();
        self.resume_groups(cx);
    }

    pub(super) fn resume_groups(&mut self, cx: &mut Context) {
        let left = self.unresumed_groups.len().saturating_sub(Slice::begin().room(RESUME_COST));
        for group in self.unresumed_groups.drain(left..).collect::<Vec<_>>() {
            meter::add(RESUME_COST);
            self.resume_group(cx, group);
        }
        if left == 0 {
            self.unresumed_groups.shrink_to_fit();
        }
    }

    /// Call it before the coordinator hears of a group, which it would otherwise decide afresh.
    fn resume_group(&mut self, cx: &mut Context, group: GroupId) {
        let at = present(cx);
        if let Some(decision) = cx.state().decisions.get(&group).filter(|_| !self.coordinator.knows(group)) {
            self.coordinator.resume(group, decision, &at);
        }
    }

    pub(super) fn handle_applied(&mut self, cx: &mut Context, group: GroupId, shard: ShardId) {
        self.resume_group(cx, group);
        self.coordinator.handle_applied(group, shard);
    }

    pub(super) fn handle_vote(&mut self, cx: &mut Context, vote: Vote, stamp: Stamp) {
        self.resume_group(cx, vote.group);
        let (net, at) = (&*cx.host.net, present(cx));
        let age = stamp.timeline(net.drift_ppm()).at(net.now()).since(vote.sent);
        self.coordinator.handle_vote(vote, age, &at);
        self.carry_out_groups(cx);
    }

    pub(super) fn handle_call(&mut self, cx: &mut Context, call: crate::group::Call) {
        let (at, group) = (present(cx), call.group);
        let missed_by = match call.what {
            Order::Verdict { coordinator, verdict: Verdict::Abort(Status::Missed(_)) } => Some(coordinator),
            _ => None,
        };
        self.participant.handle_call(call, &at);
        self.carry_out_groups(cx);
        if let Some(coordinator) =
            missed_by.filter(|_| !self.participant.knows(group) && self.backlog.is_empty())
        {
            say_after_commit(cx, coordinator, Word::Applied { group, shard: cx.shard });
        }
    }

    pub(super) fn handle_void(&mut self, cx: &mut Context, group: GroupId) {
        self.coordinator.handle_void(group, &present(cx));
    }

    pub(super) fn tell_if_forsaken(&mut self, cx: &mut Context, group: GroupId, coordinator: ShardId) {
        if self.sender.knows_all() && self.outbound.has_forsaken(group) {
            // A deposed leader might merely not know of it, but it cannot commit even nothing.
            self.record(cx, Op::Nothing);
            let said = Said { to: coordinator, word: Word::Forsaken(group), post: Post::ToAll };
            cx.log.after_commit(AfterCommit::Group(Box::new(Committed::Say(said))));
            cx.log.seal_by(cx.host.net.step.within(Span::ZERO));
        }
    }

    pub(super) fn handle_forsaken(&mut self, cx: &mut Context, group: GroupId) {
        let at = present(cx);
        self.coordinator.handle_forsaken(group, &at);
        self.carry_out_groups(cx);
    }

    /// How much of a message's window its actor's groups may take, or `None` if it must be best-effort for their sake.
    /// A member is, since its coordinator does the accepting.
    pub(super) fn vet_for_groups(
        &self,
        cx: &Context,
        id: MessageId,
        message: &Message,
        cost: Span,
    ) -> Result<Option<Span>, Reason> {
        if message.group.is_none() && !self.participant.has_groups(message.target) {
            return Ok(Some(Span::ZERO));
        }
        let around = self.around(cx);
        let Some(new) = Joiner::of(id, message, 0, cost) else {
            return Ok(around.delay_beside_holds(&self.participant, id, message, cost));
        };
        if self.staging.has_given_way(message.target) {
            // Each further hold could undo that turn again.
            return Err(Reason::Overloaded { retry_after: around.at.retry_after });
        }
        let new = Joiner { layer: around.layer_of(message, cost), ..new };
        self.participant.vet(&new, around.round_trip(new.membership.coordinator), &around.at).map(|()| None)
    }

    pub(super) fn vote_no(&mut self, cx: &mut Context, id: MessageId, message: &Message, why: Reason) {
        if let Some(refused) = Joiner::of(id, message, 0, Span::ZERO) {
            let at = present(cx);
            self.participant.refuse(refused, why, &at);
            say_after_commit(cx, refused.membership.coordinator, Word::Void(refused.group));
        }
    }

    pub(super) fn join_group(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        inbound: &Inbound,
        number: u64,
        is_inherited: bool,
    ) {
        let message = &inbound.message;
        let (cost, at) = (self.cost_of(cx, message).time, present(cx));
        let Some(new) = Joiner::of(id, message, number, cost) else { return };
        // Over a link that has long been quiet, its vote would seem older than the group's deadline.
        cx.host
            .net
            .needs_sample(Party::Shard(new.membership.coordinator), || message.expires() - cx.now.upper);
        let is_stop = self.rules.stops(cx.view().actor(message.target), message.kind);
        let new = Joiner { layer: self.around(cx).layer_of(message, cost), is_stop, ..new };
        let group = new.group;
        meter::add(JOIN_COST);
        self.participant.join(new.logged(inbound, is_inherited), &at);
        if cx.log.is_urged(id) {
            self.participant.urge(group);
        }
    }

    pub(super) fn leave_group(
        &mut self,
        cx: &mut Context,
        id: MessageId,
        message: &Message,
        number: u64,
        status: &Status,
    ) {
        let Some((group, membership)) = group_of(id, message) else { return };
        if !matches!(status, Status::Delivered { .. }) && self.participant.take_void(group, number) {
            say_after_commit(cx, membership.coordinator, Word::Void(group));
        }
        let at = present(cx);
        self.participant.leave(group, number, status, &at);
        self.executor.unpark(cx, &mut self.schedule, message.target);
    }

    pub(super) fn round_of(&self, number: u64) -> Option<u32> {
        execute::round_of(&self.participant, &self.schedule, number)
    }

    /// The round in which this member may run now. Otherwise it is woken when it may.
    pub(super) fn clear_member(&mut self, now: UpperTime, number: u64) -> Option<u32> {
        self.schedule.watch_member(now, number);
        let item = self.schedule.get_mut(number)?;
        item.held_by = Some(Box::new(votes_missing()));
        self.participant.clearance(group_of_item(item)?.0, number)
    }

    /// Leaves an ordinary turn waiting if it would make a group late, and need not run yet.
    pub(super) fn yields_to_group(&mut self, cx: &mut Context, number: u64) -> bool {
        let item = self.schedule.get(number).filter(|item| item.cost > CHEAP || item.is_long());
        let Some((slot, until)) =
            item.and_then(|it| Some((it.slot, self.around(cx).yields_until(&self.participant, number, it)?)))
        else {
            return false;
        };
        self.schedule.set_alarm(number, cx.timeline.when_upper(until), true);
        self.executor.park(slot, number);
        true
    }

    pub(super) fn on_provisional(&mut self, cx: &mut Context, id: MessageId) {
        let Some(Slot::Pending { inbound, arrival, .. }) = cx.state().inbox.item(id.stream, id.seq) else {
            return;
        };
        let (Some((group, membership)), Some(turn)) =
            (group_of(id, &inbound.message), cx.state().provisionals.get(&id))
        else {
            return;
        };
        let (member, slot, round, ran) =
            (*arrival, inbound.message.target, turn.round, (turn.started, turn.ended));
        let Some(item) = self.schedule.get(member).filter(|item| item.stage != Stage::Provisional) else {
            // It was run again, which changes nothing that its vote says.
            return;
        };
        // An earlier leader's turn may have been voted for in any era.
        let is_redoable = item.stage == Stage::Running && self.around(cx).is_redoable(item);
        let at = present(cx);
        // An earlier leader's turn may also have gone ahead in any era.
        let passed = self.executor.holder(slot).filter(|_| !membership.is_wide());
        let passed_in =
            (passed.is_some() || turn.redone().is_some()).then(|| passed.and_then(|it| it.1).unwrap_or(0));
        self.executor.add_holder(slot, member, membership.is_wide(), is_redoable.then_some(at.era));
        self.schedule.start(member, Stage::Provisional);
        if let Some(item) = self.schedule.get_mut(member) {
            item.ran = Some(ran);
            self.rules.note_decision(cx.view(), item);
        }
        self.participant.handle_turn(group, member, round, passed_in, &at);
    }

    pub(super) fn handle_group_commit(&mut self, cx: &mut Context, committed: Committed) {
        let at = present(cx);
        match committed {
            Committed::Say(said) => self.send_word(cx, said),
            Committed::Vouch(_) => {}
            Committed::Fact(group, fact) => self.participant.handle_committed(group, fact, &at),
        }
    }

    /// Does what has come due for members, and for the groups that this shard decides.
    #[inline]
    pub(super) fn tend_groups(&mut self, cx: &mut Context) {
        if !self.participant.is_idle() || !self.coordinator.is_empty() {
            self.advance_groups(cx);
        }
    }

    /// A best-effort group's members are refused just before they would expire as missed. A step that comes late must
    /// keep that order.
    #[inline]
    pub(super) fn tend_overdue_groups(&mut self, cx: &mut Context) {
        if !self.participant.is_idle() && self.participant.next_alarm(false) + CHEAP <= cx.now.upper {
            self.advance_groups(cx);
        }
    }

    /// Goes on with what large groups have left from earlier steps.
    #[inline]
    pub(super) fn tend_large_groups(&mut self, cx: &mut Context) {
        if self.participant.is_behind() {
            self.catch_up_on_groups(cx);
        }
    }

    fn catch_up_on_groups(&mut self, cx: &mut Context) {
        self.carry_out_groups(cx);
        self.participant.follow_further(&present(cx));
        self.carry_out_groups(cx);
        let slice = Slice::begin();
        while let Some(action) = self.participant.poll_put_off(slice) {
            self.carry_out(cx, action);
        }
    }

    fn advance_groups(&mut self, cx: &mut Context) {
        let at = present(cx);
        self.coordinator.advance(&at);
        loop {
            let around = around!(self, cx);
            self.participant.advance(&around, &at);
            self.carry_out_groups(cx);
            if !self.participant.is_stale() {
                return;
            }
        }
    }

    fn carry_out_groups(&mut self, cx: &mut Context) {
        while let Some(action) = self.coordinator.poll().or_else(|| self.participant.poll()) {
            self.carry_out(cx, action);
        }
    }

    fn carry_out(&mut self, cx: &mut Context, action: Action) {
        let (step, now) = (cx.host.net.step, cx.now.upper);
        match action {
            Action::Say(said) => self.send_word(cx, said),
            Action::AfterCommit(committed) => cx.log.after_commit(AfterCommit::Group(Box::new(committed))),
            Action::Seal { at_once: true } => cx.log.seal_by(step.at_once(Lane::Prompt)),
            Action::Seal { at_once: false } => cx.log.seal_by(step.within(Span::ZERO)),
            Action::Record(group, decision) => self.record(cx, Op::Decision { group, decision }),
            Action::RecordNothing => {
                cx.log.era = cx.host.net.eras.latest();
                self.record(cx, Op::Nothing)
            }
            Action::Renew { member, era } => {
                let Some(&Item { slot, .. }) = self.schedule.get(member) else { return };
                self.executor.renew_holder(slot, member, era);
                self.executor.unpark(cx, &mut self.schedule, slot);
                self.participant.stir(slot);
            }
            Action::Reserve { member, from, until } => {
                let previous = self.schedule.get(member).and_then(|it| it.previous);
                cx.urgency.hurry_if(previous.is_some());
                // Its actor is granted only once its sender's earlier messages have run.
                let is_message = |&it: &u64| self.schedule.get(it).is_some_and(|it| !it.is_member());
                self.schedule.lend(now, previous.filter(is_message), from);
                self.schedule.postpone(now, member, until);
                self.schedule.pin(now, member, from, until);
            }
            Action::Expect => self.executor.expect_pressing(step.now),
            Action::Run(member) => {
                let Some(&Item { slot, cost, .. }) = self.schedule.get(member) else { return };
                if self
                    .schedule
                    .get(member)
                    .and_then(group_of_item)
                    .is_some_and(|it| self.participant.may_pass(it.0))
                {
                    self.executor.let_member_pass(slot, member);
                }
                self.let_pass(cx, slot, true);
                self.schedule.visit(now, member);
                self.schedule.postpone(now, member, now + cost);
                self.schedule.pin(now, member, now, self.schedule.soonest(now, member, now + cost + DUE_IN));
                self.schedule.wake(member);
                self.executor.press(cx);
            }
            Action::Resolve { member, counts } => self.resolve(cx, member, counts),
            Action::End(member, status) => self.end(cx, member, status),
            Action::Expire(member) => {
                waits::expire(cx, &mut self.schedule, member);
                self.route(cx);
            }
            Action::Accept(member) => {
                let Some(item) = self.schedule.get(member) else { return };
                let Some(((id, _), (group, _))) = item.message().zip(group_of_item(item)) else {
                    return;
                };
                let accepted = Frame::group(cx.shard, GroupMessage::Accepted(group.ticket));
                cx.host.net.send_to(id.stream.party, step.at_once(Lane::Lazy), accepted);
            }
            // A group that a rule has gathered has no sender.
            Action::Remind { group, .. } if group.term != Term(0) => {}
            Action::Remind { group, heard, is_repeat } => {
                let sender = match group.from {
                    Address::Actor(sender) => Party::Shard(sender.shard),
                    Address::Client { client, .. } => Party::Client(client),
                    Address::Endpoint(_) => return,
                };
                let to = if let Party::Shard(shard) = sender { shard } else { cx.shard };
                let answer_to = is_repeat.then_some(cx.shard);
                let incomplete = Frame::group(to, GroupMessage::Incomplete { group, heard, answer_to });
                cx.host.net.send_to(sender, step.at_once(Lane::Prompt), incomplete);
            }
            Action::EndEra(era) => {
                cx.host.net.eras.end(era);
                cx.log.era = cx.host.net.eras.latest();
            }
        }
    }

    /// Has the actor's cheap turns run before its next hold.
    ///
    /// A group frees many actors at once, and their cheap turns together can take the time of a message that has waited
    /// for it. So on a worker with no time to spare, accepted ones keep their places until the next word to go.
    fn let_pass(&mut self, cx: &mut Context, slot: u32, is_last_chance: bool) {
        let (now, mut work) = (cx.now.upper, Span::ZERO);
        let around = self.around(cx);
        let promised = around.promises(slot, None).take_while(|(_, it)| it.own <= CHEAP);
        let promised = promised.filter(|(_, it)| it.opens <= now).map(|(number, _)| number);
        let is_cheap = |number: &u64| {
            let item = self.schedule.get(*number).filter(|item| group_of_item(item).is_none());
            item.is_some_and(|item| {
                work += item.cost;
                work <= CHEAP
            })
        };
        let parked = self.executor.parked(slot);
        // What they take along must leave the worker's held messages their time.
        let mut spare = ((self.schedule.rigid_must_start(slot) - now) / 2).max(CHEAP);
        for number in promised.chain(parked.filter(is_cheap)).collect::<Vec<_>>() {
            if let Some(along) = self.around(cx).taken_along(number).filter(|&along| along <= spare)
                && (is_last_chance || !self.schedule.should_keep_its_place(now, number, along))
            {
                spare = spare - along;
                self.schedule.visit(now, number);
                self.schedule.lend(now, Some(number), now);
            }
        }
    }

    /// A message that is due early only for its successor's sake was planned as if its actor were free. After a hold
    /// there may be no time for it before the actor's first real deadline, so that message goes first.
    fn put_deadlines_first(&mut self, cx: &mut Context, slot: u32) {
        let (now, around) = (cx.now.upper, self.around(cx));
        let mut promises = around.promises(slot, None).filter(|(_, it)| it.opens <= now);
        let Some((first, _)) = promises.next().filter(|(_, it)| it.free_by() <= now + LONG_TURN) else {
            return;
        };
        let lent = promises.filter_map(|(number, _)| self.schedule.get(number)).map(|it| it.due).min();
        if let Some(due) = lent {
            self.schedule.lend(now, Some(first), due - Span(1));
        }
    }

    /// Makes a provisional turn count or vanish, and frees its actor.
    fn resolve(&mut self, cx: &mut Context, number: u64, counts: bool) {
        let Some(item) = self.schedule.get(number).filter(|item| item.stage == Stage::Provisional) else {
            return;
        };
        let (slot, Some((id, inbound))) = (item.slot, item.message()) else { return };
        let expires = cx.timeline.when_upper(inbound.message.expires());
        if let Some((_, since)) = item.ran {
            self.note_held(cx, slot, since.upper);
        }
        if let Some(turn) = cx.state().provisionals.get(&id).filter(|_| counts) {
            self.executor.late_sends.note(cx.now, slot, turn.started.upper, &turn.ops);
        }
        let is_last_chance = self.participant.has_begun_another(slot, number);
        if counts {
            assert_eq!(
                self.executor.holder(slot).map(|it| it.0),
                Some(number),
                "a turn counts before one ahead of it"
            );
            self.let_pass(cx, slot, is_last_chance);
            self.log_deliveries(cx, vec![Op::Resolve { id, counts }], &[number]);
        } else {
            self.log_deliveries(cx, vec![Op::Resolve { id, counts }], &[]);
            self.schedule.put_back(cx.now.upper, number);
            self.schedule.set_alarm(number, expires, false);
            self.let_pass(cx, slot, is_last_chance);
        }
        self.put_deadlines_first(cx, slot);
        self.executor.remove_holder(slot, number);
        self.rules.on_released(cx, slot);
        self.executor.unpark(cx, &mut self.schedule, slot);
        // What waits was accepted beside the hold, and may have no time for a tick besides.
        cx.urgency.hurry();
    }

    /// A group has held this actor since then, and with it the reports in its mailbox.
    pub(super) fn note_held(&mut self, cx: &mut Context, slot: u32, since: UpperTime) {
        let reports = self.schedule.backwards(Queue::PendingReports { slot }).map(|(number, _)| number);
        for number in reports.collect::<Vec<_>>() {
            if let Some(item) = self.schedule.get_mut(number)
                && let Work::PendingReport { logged, .. } = item.work
            {
                item.held += (cx.now.upper - since.max(logged)).max(Span::ZERO);
            }
        }
    }

    fn send_word(&mut self, cx: &mut Context, Said { to, word, post }: Said) {
        let (net, leader) = (&mut *cx.host.net, cx.leadership);
        let message = GroupMessage::of(word, leader, Stamp { at: net.now(), moment: cx.now });
        match post {
            Post::WithTick => {
                net.send_to(Party::Shard(to), net.step.at_once(Lane::Lazy), Frame::group(to, message))
            }
            Post::ForTick => net.send_for_tick(to, Frame::group(to, message)),
            Post::Prompt | Post::ToAll => self.tell(cx, to, message, post == Post::ToAll),
        }
    }

    /// With `to_all`, a follower passes it on in case the shard has a new leader.
    pub(super) fn tell(&mut self, cx: &mut Context, shard: ShardId, message: GroupMessage, to_all: bool) {
        let (send_by, net) = (cx.host.net.step.at_once(Lane::Prompt), &mut *cx.host.net);
        if to_all {
            let need = message.need();
            net.repeat_to_replicas(shard, send_by, &Frame::group(shard, message), need);
        } else {
            net.send_to(Party::Shard(shard), send_by, Frame::group(shard, message));
        }
    }

    /// A waiting message has become a member of a gathered group.
    pub(super) fn on_joined(&mut self, cx: &mut Context, id: MessageId) {
        let Some(Slot::Pending { inbound, arrival, .. }) = cx.state().inbox.item(id.stream, id.seq) else {
            return;
        };
        let (inbound, number) = (Arc::clone(inbound), *arrival);
        let expires = inbound.message.expires();
        self.join_group(cx, id, &inbound, number, false);
        self.schedule.amend(number, Work::Message { id, inbound });
        self.schedule.lend(cx.now.upper, Some(number), expires);
        self.schedule.set_alarm(number, cx.timeline.when_upper(expires), false);
        rules::wake_now(cx, &mut self.schedule, number);
    }
}

/// For what only lets a coordinator forget.
fn say_after_commit(cx: &mut Context, to: ShardId, word: Word) {
    cx.log.after_commit(AfterCommit::Group(Box::new(Committed::Say(Said {
        to,
        word,
        post: Post::WithTick,
    }))));
}

fn present(cx: &Context) -> Present {
    let (net, step) = (&*cx.host.net, cx.host.net.step);
    Present {
        now: cx.now,
        tick: step.tick,
        drift_ppm: net.drift_ppm(),
        is_strained: step.strained,
        link_queue: net.planned_queue(),
        era: net.eras.latest(),
        retry_after: net.cluster.settings.retry_after(),
    }
}
