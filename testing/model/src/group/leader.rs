//! A shard's leader: the real components, and a log that carries out their actions.

use std::collections::VecDeque;

use tidegate_proto::{
    Age, Moment, Reason, ShardId, Span, Term, UpperTime,
    groups::{
        Action, Ballot, Committed, Coordinator, Decision, Fact, Outlook, Participant, Present, Promise, Said,
        Status, Surroundings, Word,
    },
};

use super::{
    Group, Rule,
    cast::{CAST, DEADLINE, EXTRAS, GROUPS, MEMBERS, group_id},
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub(super) enum Member {
    #[default]
    Absent,
    Waiting,
    /// `early` is for the checker: the member before this one has run since. With `ahead` it ran beside the wide group's turn.
    Provisional {
        round: u32,
        early: bool,
        ahead: bool,
    },
    Counted {
        early: bool,
    },
    Missed,
    Refused,
}

/// What a shard's log says. Other shards' members stay absent.
#[derive(Clone, Default, PartialEq, Hash)]
pub(super) struct Logged {
    pub members: [Member; MEMBERS],
    pub decisions: [Option<Decision>; GROUPS],
    /// For the checker: the member counted while the other group's member for its actor had not.
    pub counted_first: [bool; MEMBERS],
    era: u64,
}

/// What a step of a leader means for the world.
#[derive(Default)]
pub(super) struct Effects {
    pub said: Vec<Said>,
    pub accepted: [bool; GROUPS],
}

#[derive(Clone, Hash)]
pub(super) struct Leader {
    shard: ShardId,
    term: Term,
    participant: Participant,
    coordinator: Coordinator,
    pub committed: Logged,
    /// The state after each entry, and what waits for that entry.
    uncommitted: VecDeque<(Logged, Vec<Committed>)>,
    /// The last of those takes further changes.
    is_open: bool,
    /// Messages are numbered by arrival.
    arrivals: Vec<usize>,
    pub era: u64,
    /// The era in which others may go ahead of each wide group's member that this leader has run.
    pub redoable_in: [Option<u64>; MEMBERS],
}

/// An idle shard, unless an accepted message has run out of time.
struct Around {
    promise: Option<Promise>,
    /// By arrival.
    cannot_pass: Vec<bool>,
}

impl Surroundings for Around {
    fn round_trip(&self, _: ShardId) -> Span {
        Span::millis(1)
    }

    fn first_room(&self, _: u64, from: UpperTime, _: Span) -> UpperTime {
        from
    }

    fn first_lull(&self, _: u64, from: UpperTime, _: Span) -> UpperTime {
        from
    }

    fn can_go_first(&self, _: u64, _: Span) -> bool {
        true
    }

    fn outlook(&self, member: u64) -> Outlook {
        let cannot_pass = self.cannot_pass[member as usize];
        Outlook { promises: self.promise.into_iter().collect(), cannot_pass, ..Outlook::default() }
    }
}

impl Leader {
    pub(super) fn new(shard: ShardId, term: Term) -> Self {
        let (participant, coordinator) = (Participant::new(shard, term), Coordinator::new(shard, term));
        let (committed, uncommitted, is_open, arrivals, era, redoable_in) = Default::default();
        Self {
            shard,
            term,
            participant,
            coordinator,
            committed,
            uncommitted,
            is_open,
            arrivals,
            era,
            redoable_in,
        }
    }

    /// It has this many of the uncommitted entries, and nothing that was in memory.
    pub(super) fn successor(&self, model: &Group, kept: usize, at: &Present) -> Self {
        let mut next = Self::new(self.shard, Term(self.term.0 + 1));
        next.committed =
            kept.checked_sub(1).map_or(&self.committed, |last| &self.uncommitted[last].0).clone();
        next.era = next.committed.era;
        next.arrivals
            .extend(self.arrivals.iter().filter(|&&it| next.committed.members[it] != Member::Absent));
        for member in next.arrivals.clone() {
            if matches!(next.committed.members[member], Member::Waiting | Member::Provisional { .. }) {
                next.participant.join(model.joiner(member, next.number(member), true), at);
            }
        }
        for member in next.arrivals.clone() {
            if let Member::Provisional { round, ahead, .. } = next.committed.members[member] {
                let (group, number) = (group_id(CAST[member].group), next.number(member));
                next.participant.handle_turn(group, number, round, ahead.then_some(0), at);
            }
        }
        for (group, decision) in next.committed.decisions.iter().enumerate() {
            decision.iter().for_each(|decision| next.coordinator.resume(group_id(group), decision, at));
        }
        next
    }

    pub(super) fn latest(&self) -> &Logged {
        self.uncommitted.back().map_or(&self.committed, |(logged, _)| logged)
    }

    pub(super) fn in_flight(&self) -> usize {
        self.uncommitted.len()
    }

    pub(super) fn next_alarm(&self) -> UpperTime {
        let of =
            |is_patient| self.participant.next_alarm(is_patient).min(self.coordinator.next_alarm(is_patient));
        of(false).min(of(true))
    }

    pub(super) fn is_idle(&self) -> bool {
        self.participant.is_idle() && self.coordinator.is_empty()
    }

    fn number(&self, member: usize) -> u64 {
        self.arrivals.iter().position(|&it| it == member).expect("it has arrived") as u64
    }

    fn change(&mut self) -> &mut Logged {
        if !std::mem::replace(&mut self.is_open, true) {
            self.uncommitted.push_back((self.latest().clone(), Vec::new()));
        }
        let (logged, _) = self.uncommitted.back_mut().expect("one is open");
        logged.era = self.era;
        logged
    }

    pub(super) fn admit(&mut self, model: &Group, member: usize, at: &Present) {
        self.change().members[member] = Member::Waiting;
        self.arrivals.push(member);
        self.participant.join(model.joiner(member, self.number(member), false), at);
    }

    /// The member whose provisional turn holds this one's actor.
    fn holder(&self, member: usize) -> Option<usize> {
        let holds = |&other: &usize| matches!(self.latest().members[other], Member::Provisional { .. });
        (0..MEMBERS).filter(|&it| it != member && CAST[it].actor == CAST[member].actor).find(holds)
    }

    /// Runs a member, if the participant lets it and its actor is free, or it can go ahead of the turn that holds that.
    pub(super) fn run(&mut self, model: &Group, member: usize, at: &Present) -> bool {
        let (members, group) = (self.latest().members, group_id(CAST[member].group));
        let holder = self.holder(member);
        let passed_in = holder.and_then(|it| self.redoable_in[it]);
        let is_free = holder.is_none() || passed_in == Some(self.era) && self.participant.may_pass(group);
        let is_in_window =
            model.release(member) <= at.now.upper - UpperTime(0) && at.now.upper - UpperTime(0) < DEADLINE;
        if members[member] != Member::Waiting || !is_free || !is_in_window {
            return false;
        }
        let Some(round) = self.participant.clearance(group, self.number(member)) else { return false };
        self.change().members[member] = Member::Provisional { round, early: false, ahead: holder.is_some() };
        self.redoable_in[member] = model.is_wide(member).then_some(self.era);
        self.participant.handle_turn(group, self.number(member), round, passed_in, at);
        true
    }

    /// Ends a member that has no turn.
    pub(super) fn end(&mut self, member: usize, status: &Status, at: &Present) -> bool {
        let waits = self.latest().members[member] == Member::Waiting;
        if waits {
            self.change().members[member] =
                if let Status::Refused(_) = status { Member::Refused } else { Member::Missed };
            self.participant.leave(group_id(CAST[member].group), self.number(member), status, at);
        }
        waits
    }

    pub(super) fn mark_early(&mut self, member: usize) {
        for logged in self.uncommitted.iter_mut().map(|(logged, _)| logged).chain([&mut self.committed]) {
            if let Member::Provisional { early, .. } | Member::Counted { early } = &mut logged.members[member]
            {
                *early = true;
            }
        }
    }

    pub(super) fn hear(&mut self, word: Word, at: &Present) {
        match word {
            Word::Vote(mut vote) => {
                if vote.size > EXTRAS && vote.shard == ShardId(1) {
                    vote.count += EXTRAS;
                    if let Ballot::Yes { count, .. } = &mut vote.ballot {
                        *count += EXTRAS;
                    }
                }
                let age: Age = at.now.since(vote.sent);
                self.coordinator.handle_vote(vote, age, at)
            }
            Word::Call(call) => self.participant.handle_call(call, at),
            Word::Forsaken(_) => unreachable!("the model has no sender"),
            Word::Void(_) => unreachable!("the model keeps an abort until its deadline"),
            Word::Applied { group, shard } => self.coordinator.handle_applied(group, shard),
        }
    }

    pub(super) fn reroute(&mut self, shard: ShardId) {
        self.participant.reroute(shard);
    }

    /// Commits the oldest entry.
    pub(super) fn commit(&mut self, at: &Present, effects: &mut Effects) -> bool {
        let Some((logged, waiting)) = self.uncommitted.pop_front() else { return false };
        self.committed = logged;
        waiting.into_iter().for_each(|it| self.release(it, at, effects));
        true
    }

    fn release(&mut self, committed: Committed, at: &Present, effects: &mut Effects) {
        match committed {
            Committed::Say(said) | Committed::Vouch(said) => effects.said.push(said),
            // The coordinator has no member here, through which it would tell the client.
            Committed::Fact(group, Fact::Accepted) => effects.accepted[group.ticket.0 as usize] = true,
            Committed::Fact(group, fact) => self.participant.handle_committed(group, fact, at),
        }
    }

    /// Does all that follows from an input, in one entry. With `is_pressed`, a message cannot wait for a verdict.
    pub(super) fn work(&mut self, model: &Group, at: &Present, is_pressed: bool, effects: &mut Effects) {
        let (Moment { upper: now, .. }, cost) = (at.now, Span::millis(1));
        let promise = Promise {
            opens: now + cost,
            expires: now + cost * 2,
            cost,
            own: cost,
            work: cost,
            can_pass: false,
        };
        CAST.iter().filter(|_| is_pressed).for_each(|it| self.participant.stir(it.actor));
        self.carry_out(model, at, effects);
        for member in (0..MEMBERS).filter(|_| UpperTime(0) + DEADLINE <= now) {
            self.end(member, &Status::missed(Reason::Expired), at);
        }
        self.coordinator.advance(at);
        loop {
            let is_closed =
                |holder: usize| model.is_wide(holder) && self.redoable_in[holder] != Some(self.era);
            let cannot_pass =
                self.arrivals.iter().map(|&it| self.holder(it).is_some_and(is_closed)).collect();
            self.participant.advance(&Around { promise: is_pressed.then_some(promise), cannot_pass }, at);
            self.carry_out(model, at, effects);
            if !self.participant.is_stale() {
                break;
            }
        }
        self.is_open = false;
        let logged = self.latest();
        let has_turn = |number: u64| {
            matches!(logged.members[self.arrivals[number as usize]], Member::Provisional { .. })
        };
        self.participant.check_invariants(has_turn);
        self.coordinator.check_invariants(|group| logged.decisions[group.ticket.0 as usize].as_ref());
    }

    fn carry_out(&mut self, model: &Group, at: &Present, effects: &mut Effects) {
        while let Some(action) = self.coordinator.poll().or_else(|| self.participant.poll()) {
            match action {
                Action::Say(said) => effects.said.push(said),
                Action::AfterCommit(committed) => match self.uncommitted.back_mut() {
                    Some((_, waiting)) if model.without != Some(Rule::behind(&committed)) => {
                        waiting.push(committed)
                    }
                    _ => self.release(committed, at, effects),
                },
                Action::Record(group, decision) => {
                    self.change().decisions[group.ticket.0 as usize] = decision
                }
                Action::RecordNothing => _ = self.change(),
                Action::Resolve { member: number, counts } => {
                    let member = self.arrivals[number as usize];
                    let Member::Provisional { early, .. } = self.latest().members[member] else { continue };
                    self.change().members[member] =
                        if counts { Member::Counted { early } } else { Member::Waiting };
                    if counts {
                        let is_passed = model.is_wide(member) && self.holder(member).is_some();
                        assert!(!is_passed, "a turn counts before one that has gone ahead of it");
                        let beneath = model.beneath(member).map(|it| self.latest().members[it]);
                        self.change().counted_first[member] =
                            !matches!(beneath, Some(Member::Counted { .. }));
                        let delivered = Status::Delivered { from: at.now.upper, until: at.now.lower };
                        self.participant.leave(group_id(CAST[member].group), number, &delivered, at);
                    }
                }
                Action::End(number, status) => _ = self.end(self.arrivals[number as usize], &status, at),
                Action::Renew { member, era } => {
                    let redoable_in = &mut self.redoable_in[self.arrivals[member as usize]];
                    *redoable_in = redoable_in.map(|old| old.max(era));
                }
                Action::EndEra(era) => self.era = self.era.max(era + 1),
                _ => {}
            }
        }
    }
}
