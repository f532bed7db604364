//! A leader's part in rules across actors: it carries out what its claims and its keeper ask for.

use std::sync::Arc;

use super::{
    Leading,
    agenda::{Stage, Work},
    commits::AfterCommit,
    members::frame,
};
use crate::{
    Address, Lane, Part, ShardId, Span, Term, UpperTime,
    group::{GroupMembership, GroupMessage},
    net::frame::{Leadership, Stamp},
    rules::{
        Rules, Timing,
        across::{Action, Claims, Keeper, Kept, Present, REPEAT, RuleMessage, Standing, ToKeeper},
    },
    state::{Op, State},
    stream::{Message, MessageId, Party, Slot},
};

/// What a message waits for until its keeper has answered.
pub(super) const A_PASS: &str = "a pass for its key";

pub(super) struct Across {
    claims: Claims,
    keeper: Keeper,
    sweep_at: UpperTime,
}

impl Across {
    pub(super) fn new(shard: ShardId, term: Term) -> Self {
        Self {
            claims: Claims::new(shard, term),
            keeper: Keeper::new(shard, term),
            sweep_at: UpperTime::LONG_AGO,
        }
    }

    fn is_idle(&self, state: &State) -> bool {
        self.claims.is_empty() && self.keeper.is_empty() && state.uses.is_empty()
    }
}

fn kept<'a>(rules: &'a Rules, state: &'a State) -> Kept<'a> {
    Kept { rules, cells: &state.cells, loans: &state.loans, permitted: &state.added.permitted }
}

impl Leading<'_> {
    /// Takes over the passes that are out, and the shard's rules.
    pub(super) fn resume_rules(&mut self) {
        self.leader.across.keeper.resume(&self.state.loans);
        self.take_up_rules();
    }

    pub(super) fn stir_keeper(&mut self) {
        self.leader.across.keeper.stir();
    }

    /// Until when the message's passes let it run. Otherwise it is woken when it has them.
    pub(super) fn claim(&mut self, number: u64, from: Address, message: &Message) -> Option<UpperTime> {
        let (subject, now) = (self.subject_from(from, message), self.now.upper);
        let (rules, claims, actor) = (&self.leader.rules, &self.leader.across.claims, subject.to);
        match message.group.as_deref() {
            None => {}
            // A member of a gathered group has had its claim.
            Some(GroupMembership { formed: Some(_), .. }) => return Some(UpperTime::NEVER),
            Some(_) => {
                // It would have been refused, had its actor been in the rule's scope by then.
                let Some(reason) = rules.bars_from_group(&subject) else { return Some(UpperTime::NEVER) };
                self.miss(number, reason);
                return None;
            }
        }
        let Some(reason) = rules.shared_rule(&subject, A_PASS) else {
            self.end_claim(number, None);
            return Some(UpperTime::NEVER);
        };
        let (roams, needed) =
            (rules.follow_sets(message.kind), || rules.shared_touches(&*self.host.program, &subject));
        let outdated = roams && !needed().is_ok_and(|touches| claims.is_for(number, &touches));
        match if outdated { Standing::Unclaimed } else { claims.standing(number, now) } {
            Standing::Passed { until } => return Some(until),
            Standing::Waiting => {}
            Standing::Unclaimed => {
                let touches = needed();
                self.end_claim(number, None);
                let mut actions =
                    vec![Action::Held(number, touches.as_ref().err().cloned().unwrap_or(reason))];
                if let Ok(touches) = touches {
                    self.leader.across.claims.open(
                        number,
                        actor,
                        message.expires(),
                        &touches,
                        now,
                        &mut actions,
                    );
                }
                self.perform(actions, false);
            }
        }
        if roams {
            self.occupancy(actor.slot).gated.insert((0, number));
        }
        None
    }

    /// Gives the message's passes back: with its turn, in the entry of that turn, or else unused.
    pub(super) fn end_claim(&mut self, number: u64, turn: Option<Timing>) {
        let (claims, mut actions) = (&mut self.leader.across.claims, Vec::new());
        if claims.is_empty() {
            return;
        }
        match turn {
            Some(timing) => claims.spend(number, timing, &mut actions),
            None => claims.close(number, &mut actions),
        }
        self.perform(actions, false);
    }

    pub(super) fn handle_word(
        &mut self,
        (shard, leader): (ShardId, Leadership),
        stamp: Stamp,
        word: RuleMessage,
    ) {
        self.host.net.learn_leader(Party::Shard(shard), Some(leader));
        let net = &self.host.net;
        let present = Present { ours: self.now, theirs: stamp.timeline(net.drift_ppm()).at(net.now()) };
        let (across, state, mut actions) = (&mut self.leader.across, &*self.state, Vec::new());
        match word {
            RuleMessage::Poll(poll) => return self.handle_poll((shard, leader), poll),
            RuleMessage::ToClaimant(word) => across.claims.hear(word, &state.uses, present, &mut actions),
            RuleMessage::ToKeeper(word) => {
                across.keeper.hear(word, kept(&self.leader.rules, state), present, &mut actions)
            }
            RuleMessage::Recall(recall) => recall.answer(self.leader.shard, state, present, &mut actions),
        }
        self.perform_apart(actions, false);
    }

    pub(super) fn work_across(&mut self) {
        if self.leader.across.is_idle(self.state) {
            return;
        }
        let (across, mut actions) = (&mut self.leader.across, Vec::new());
        if across.sweep_at <= self.now.upper {
            across.sweep_at = self.now.upper + REPEAT / 2;
            across.claims.sweep(&self.state.uses, self.now, &mut actions);
            across.keeper.sweep(kept(&self.leader.rules, self.state), self.now, &mut actions);
            self.perform_apart(std::mem::take(&mut actions), true);
            self.give_back_idle_passes();
        }
        if self.has_log_room() {
            self.leader.across.keeper.serve(kept(&self.leader.rules, self.state), self.now, &mut actions);
            self.perform_apart(actions, false);
        }
    }

    /// A message that has its passes but waits for more than a worker could be waiting for their keys.
    fn give_back_idle_passes(&mut self) {
        for number in self.leader.across.claims.idle(self.now.upper) {
            let Some(item) = self.leader.agenda.get(number).filter(|item| item.stage == Stage::Blocked)
            else {
                continue;
            };
            let actor = self.leader.actors.get(&item.slot);
            if item.previous.is_some()
                || actor.is_some_and(|actor| actor.provisional.is_some() || actor.is_stuck(Part::Body))
            {
                self.end_claim(number, None);
            }
        }
    }

    fn perform_apart(&mut self, actions: Vec<Action>, to_all: bool) {
        for action in actions {
            self.make_room(action.bytes());
            self.perform([action], to_all);
        }
    }

    /// All in one entry. With `to_all`, what waits for a commit goes to every replica of its shard.
    pub(super) fn perform(&mut self, actions: impl IntoIterator<Item = Action>, to_all: bool) {
        let (stamp, prompt) =
            (Stamp { at: self.host.net.now(), moment: self.now }, self.host.net.step.at_once(Lane::Prompt));
        let from = (self.leader.shard, self.leader.leadership);
        let message = |word| GroupMessage::Rule { from, stamp, word };
        for action in actions {
            match action {
                Action::Say(shard, word) => self.tell(shard, message(word), false),
                Action::Insist(shard, word) => self.tell(shard, message(word), true),
                Action::Vouch(shard, word) => {
                    self.seal_by(prompt);
                    if to_all {
                        self.after_commit(AfterCommit::Repeat { shard, message: Box::new(message(word)) });
                    } else {
                        self.send_after_commit(Party::Shard(shard), frame(shard, message(word)));
                    }
                }
                Action::Lend(pass, loan) => self.log(Op::Loan { pass, loan: Some(loan) }),
                Action::TakeBack(pass, changes) => {
                    let mut ops = self.compile_changes(changes);
                    ops.push(Op::Loan { pass, loan: None });
                    self.log_together(ops, 0);
                }
                Action::Use(pass, timing) => self.log(Op::Use { pass, timing: timing.map(Box::new) }),
                Action::Return(pass, used) => {
                    let lasts = |turn: Timing| self.state.commands_last(turn.ended.upper, self.now.upper);
                    let commands_last = used.map_or(Span::ZERO, lasts);
                    let word = ToKeeper::Return { pass, from: from.0, used, commands_last };
                    self.perform([Action::Vouch(pass.shard, RuleMessage::ToKeeper(word))], to_all);
                }
                Action::Record(op) => self.log(op),
                Action::Held(number, reason) => {
                    if let Some(item) = self.leader.agenda.get_mut(number) {
                        let is_news = item.held_by.as_deref().is_some_and(|known| *known != reason);
                        item.held_by = Some(Box::new(reason));
                        if is_news && item.message().is_none() {
                            // A timer's slack may have run out.
                            self.leader.agenda.wake(number);
                            self.leader.eager = true;
                        }
                    }
                }
                Action::Wake(number) => self.wake_now(number),
                Action::Join(number, place) => {
                    if let Some((id, _)) = self.leader.agenda.get(number).and_then(|item| item.message()) {
                        self.seal_by(prompt);
                        self.log(Op::Join { id, membership: Box::new(GroupMembership::gathered(place)) });
                    }
                }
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
        self.join_group(id, &inbound.message, number);
        self.leader.agenda.amend(number, Work::Message { id, inbound });
        self.leader.agenda.lend(self.now.upper, Some(number), expires);
        self.leader.agenda.set_alarm(number, self.leader.timeline.when_upper(expires), false);
        self.wake_now(number);
    }

    fn wake_now(&mut self, number: u64) {
        if let Some(item) = self.leader.agenda.get_mut(number) {
            item.held_by = None;
        }
        self.leader.agenda.wake(number);
        self.leader.eager = true;
    }
}
