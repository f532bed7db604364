//! Brings the group components what happens in the shard, and carries out their actions.

use super::{
    Leading,
    commits::AfterCommit,
    group::{
        Action, CHEAP, Committed, Joiner, Post, Present, Said, Surroundings,
        surroundings::{Around, group_of, group_of_item},
        votes_missing,
    },
    schedule::{Item, Queue, Stage, Work},
};
use crate::{
    Lane, Reason, ShardId, Span, UpperTime,
    group::{GroupMessage, Vote, Word, frame},
    net::frame::Stamp,
    state::Op,
    stream::{Inbound, Message, MessageId, Party, Slot, Status},
};

/// A member that has been told to go is due this soon, just after the turns that go ahead of it.
const DUE_IN: Span = Span::millis(1);

/// A method would borrow the participant too.
macro_rules! around {
    ($this:ident) => {
        Around {
            schedule: &$this.leader.agenda,
            actors: &$this.leader.actors,

            rules: &$this.leader.rules,
            staging: &$this.leader.staging,

            state: $this.state,
            net: &$this.host.net,
            at: $this.present(),
        }
    };
}

impl Leading<'_> {
    fn present(&self) -> Present {
        let (net, step) = (&self.host.net, self.host.net.step);
        Present {
            now: self.now,
            tick: step.tick,
            drift_ppm: net.drift_ppm(),
            is_strained: step.strained,
            era: net.era,
            retry_after: net.cluster.settings.retry_after(),
        }
    }

    pub(super) fn around(&self) -> Around<'_> {
        around!(self)
    }

    pub(super) fn resume_groups(&mut self) {
        let at = self.present();
        self.state.decisions.iter().for_each(|(&group, it)| self.leader.coordinator.resume(group, it, &at));
    }

    pub(super) fn handle_vote(&mut self, vote: Vote, stamp: Stamp) {
        let (net, at) = (&self.host.net, self.present());
        let age = stamp.timeline(net.drift_ppm()).at(net.now()).since(vote.sent);
        self.leader.coordinator.handle_vote(vote, age, &at);
        self.carry_out_groups();
    }

    pub(super) fn handle_call(&mut self, call: crate::group::Call) {
        let at = self.present();
        self.leader.participant.handle_call(call, &at);
        self.carry_out_groups();
    }

    /// Whether a message must be waitlisted for a group's sake. A member is, since its decider does the accepting.
    pub(super) fn vet_for_groups(
        &self,
        id: MessageId,
        message: &Message,
        cost: Span,
    ) -> Result<bool, Reason> {
        if message.group.is_none() && !self.leader.participant.has_groups(message.target) {
            return Ok(false);
        }
        let around = self.around();
        let Some(new) = Joiner::of(id, message, 0, cost) else {
            return Ok(!around.fits_beside_holds(&self.leader.participant, id, message, cost));
        };
        self.leader
            .participant
            .vet(&new, around.round_trip(new.membership.decider), &around.at)
            .map(|()| true)
    }

    pub(super) fn vote_no(&mut self, id: MessageId, message: &Message, why: Reason) {
        if let Some(refused) = Joiner::of(id, message, 0, Span::ZERO) {
            let at = self.present();
            self.leader.participant.refuse(refused, why, &at);
        }
    }

    pub(super) fn join_group(&mut self, id: MessageId, inbound: &Inbound, number: u64, is_inherited: bool) {
        let message = &inbound.message;
        let (cost, at) = (self.cost_of(message.target, message.kind).1.time, self.present());
        let Some(new) = Joiner::of(id, message, number, cost) else { return };
        // Over a link that has long been quiet, its vote would seem older than the group's deadline.
        self.host
            .net
            .needs_sample(Party::Shard(new.membership.decider), || message.expires() - self.now.upper);
        self.leader.agenda.index_promises();
        self.leader.participant.join(new.logged(inbound, is_inherited), &at);
    }

    pub(super) fn leave_group(&mut self, id: MessageId, message: &Message, number: u64, status: &Status) {
        let Some((group, _)) = group_of(id, message) else { return };
        let at = self.present();
        self.leader.participant.leave(group, number, status, &at);
        self.unpark(message.target);
    }

    pub(super) fn round_of(&self, number: u64) -> Option<u32> {
        self.leader.participant.round(group_of_item(self.leader.agenda.get(number)?)?.0)
    }

    /// The round in which this member may run now. Otherwise it is woken when it may.
    pub(super) fn clear_member(&mut self, number: u64) -> Option<u32> {
        let item = self.leader.agenda.get_mut(number)?;
        item.held_by = Some(Box::new(votes_missing()));
        self.leader.participant.clearance(group_of_item(item)?.0, number)
    }

    /// Leaves an ordinary turn waiting if it would make a group late, and need not run yet.
    pub(super) fn yields_to_group(&mut self, number: u64) -> bool {
        let item = self.leader.agenda.get(number).filter(|item| item.cost > CHEAP);
        let Some((slot, until)) =
            item.and_then(|it| Some((it.slot, self.around().yields_until(&self.leader.participant, it)?)))
        else {
            return false;
        };
        self.leader.agenda.set_alarm(number, self.leader.timeline.when_upper(until), true);
        self.occupancy(slot).parked.push(number);
        true
    }

    pub(super) fn on_provisional(&mut self, id: MessageId) {
        let Some(Slot::Pending { inbound, arrival, .. }) = self.state.inbox.item(id.stream, id.seq) else {
            return;
        };
        let (Some((group, _)), Some(turn)) =
            (group_of(id, &inbound.message), self.state.provisionals.get(&id))
        else {
            return;
        };
        let (member, slot, round, ran) =
            (*arrival, inbound.message.target, turn.round, (turn.started, turn.ended));
        let Some(item) = self.leader.agenda.get(member).filter(|item| item.stage != Stage::Provisional)
        else {
            // It was run again, which changes nothing that its vote says.
            return;
        };
        // An earlier leader's turn may have been voted for in any era.
        let is_redoable = item.stage == Stage::Running && self.around().is_redoable(item);
        let (at, actor) = (self.present(), self.occupancy(slot));
        (actor.provisional, actor.redoable_in) = (Some(member), is_redoable.then_some(at.era));
        self.leader.agenda.start(member, Stage::Provisional);
        self.leader.agenda.get_mut(member).into_iter().for_each(|item| item.ran = Some(ran));
        self.leader.participant.handle_turn(group, member, round, &at);
    }

    pub(super) fn handle_group_commit(&mut self, committed: Committed) {
        let at = self.present();
        match committed {
            Committed::Say(said) => self.send_word(said),
            Committed::Fact(group, fact) => self.leader.participant.handle_committed(group, fact, &at),
        }
    }

    /// Does what has come due for members, and for the groups that this shard decides.
    #[inline]
    pub(super) fn tend_groups(&mut self) {
        if !self.leader.participant.is_idle() || !self.leader.coordinator.is_empty() {
            self.advance_groups();
        }
    }

    fn advance_groups(&mut self) {
        let at = self.present();
        self.leader.coordinator.advance(&at);
        loop {
            let around = around!(self);
            self.leader.participant.advance(&around, &at);
            self.carry_out_groups();
            if !self.leader.participant.is_stale() {
                return;
            }
        }
    }

    fn carry_out_groups(&mut self) {
        while let Some(action) = self.leader.coordinator.poll().or_else(|| self.leader.participant.poll()) {
            let (step, now) = (self.host.net.step, self.now.upper);
            match action {
                Action::Say(said) => self.send_word(said),
                Action::AfterCommit(committed) => self.after_commit(AfterCommit::Group(Box::new(committed))),
                Action::Seal { at_once: true } => self.seal_by(step.at_once(Lane::Prompt)),
                Action::Seal { at_once: false } => self.seal_by(step.within(Span::ZERO)),
                Action::Record(group, decision) => self.record(Op::Decision { group, decision }),
                Action::RecordNothing => self.record(Op::Nothing),
                Action::Reserve { member, until, .. } => {
                    self.leader.eager |=
                        self.leader.agenda.get(member).is_some_and(|it| it.previous.is_some());
                    self.leader.agenda.lend(now, Some(member), until);
                }
                Action::Expect => self.leader.pressed_at = step.now,
                Action::Run(member) => {
                    let Some(&Item { slot, cost, .. }) = self.leader.agenda.get(member) else { continue };
                    self.let_pass(slot);
                    self.leader.agenda.lend(now, Some(member), now + cost + DUE_IN);
                    self.leader.agenda.wake(member);
                    self.press();
                }
                Action::Resolve { member, counts } => self.resolve(member, counts),
                Action::End(member, status) => self.end(member, status),
                Action::Expire(member) => self.expire(member),
                Action::Accept(member) => {
                    let Some(item) = self.leader.agenda.get(member) else { continue };
                    let Some(((id, _), (group, _))) = item.message().zip(group_of_item(item)) else {
                        continue;
                    };
                    let accepted = frame(self.leader.shard, GroupMessage::Accepted(group.ticket));
                    self.host.net.send_to(id.stream.party, step.at_once(Lane::Lazy), accepted);
                }
                Action::EndEra(era) => self.host.net.end_era(era),
            }
        }
    }

    /// Has the actor's cheap turns run before its next hold.
    fn let_pass(&mut self, slot: u32) {
        let (now, mut work) = (self.now.upper, Span::ZERO);
        let around = self.around();
        let promised = around.promises(slot, None).take_while(|(_, it)| it.own <= CHEAP);
        let promised = promised.filter(|(_, it)| it.opens <= now).map(|(number, _)| number);
        let is_cheap = |number: &u64| {
            let item = self.leader.agenda.get(*number).filter(|item| group_of_item(item).is_none());
            item.is_some_and(|item| {
                work += item.cost;
                work <= CHEAP
            })
        };
        let parked = self.leader.actors.get(&slot).into_iter().flat_map(|actor| &actor.parked).copied();
        for number in promised.chain(parked.filter(is_cheap)).collect::<Vec<_>>() {
            self.leader.agenda.lend(now, Some(number), now);
        }
    }

    /// Makes a provisional turn count or vanish, and frees its actor.
    fn resolve(&mut self, number: u64, counts: bool) {
        let Some(item) = self.leader.agenda.get(number).filter(|item| item.stage == Stage::Provisional)
        else {
            return;
        };
        let (slot, Some((id, inbound))) = (item.slot, item.message()) else { return };
        let expires = self.leader.timeline.when_upper(inbound.message.expires());
        if let Some((_, since)) = item.ran {
            self.note_held(slot, since.upper);
        }
        self.let_pass(slot);
        self.log_deliveries(vec![Op::Resolve { id, counts }], counts.then_some(number).as_slice());
        if !counts {
            self.leader.agenda.put_back(self.now.upper, number);
            self.leader.agenda.set_alarm(number, expires, false);
        }
        let actor = self.occupancy(slot);
        (actor.provisional, actor.redoable_in) = (None, None);
        self.unpark(slot);
        // What waits was accepted beside the hold, and may have no time for a tick besides.
        self.leader.eager = true;
    }

    /// A group has held this actor since then, and with it the reports in its mailbox.
    pub(super) fn note_held(&mut self, slot: u32, since: UpperTime) {
        let reports = self.leader.agenda.backwards(Queue::PendingReports { slot }).map(|(number, _)| number);
        for number in reports.collect::<Vec<_>>() {
            if let Some(item) = self.leader.agenda.get_mut(number)
                && let Work::PendingReport { logged, .. } = item.work
            {
                item.held += (self.now.upper - since.max(logged)).max(Span::ZERO);
            }
        }
    }

    fn send_word(&mut self, Said { to, word, post }: Said) {
        let (net, leader) = (&mut self.host.net, self.leader.leadership);
        let message = match word {
            Word::Vote(vote) => GroupMessage::Vote {
                vote: Box::new(vote),
                leader,
                stamp: Stamp { at: net.now(), moment: self.now },
            },
            Word::Call(call) => GroupMessage::Call(Box::new(call)),
            Word::Applied { group, shard } => GroupMessage::Applied { group, shard },
        };
        match post {
            Post::WithTick => net.send_to(Party::Shard(to), net.step.at_once(Lane::Lazy), frame(to, message)),
            Post::ForTick => net.send_for_tick(to, frame(to, message)),
            Post::Prompt | Post::ToAll => self.tell(to, message, post == Post::ToAll),
        }
    }

    /// With `to_all`, a follower passes it on in case the shard has a new leader.
    pub(super) fn tell(&mut self, shard: ShardId, message: GroupMessage, to_all: bool) {
        let (send_by, net) = (self.host.net.step.at_once(Lane::Prompt), &mut self.host.net);
        if to_all {
            net.send_to_replicas(shard, send_by, &frame(shard, message));
            net.doubt_replicas(shard);
        } else {
            net.send_to(Party::Shard(shard), send_by, frame(shard, message));
        }
    }
}
