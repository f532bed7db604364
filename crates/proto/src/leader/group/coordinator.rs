//! The shard that decides a group: it books it, accepts it, says go, and logs one verdict.
//!
//! **Why a group is whole.** A commit needs a yes for every member in the present round, and a yes rests on a
//! committed turn that only a verdict or a later round removes. Verdicts and rounds are logged, never changed, and
//! told only once committed. A commit is kept until every voter has logged it, and any record until no vote is in
//! time, so a forgotten group can only abort.
//!
//! **Why an ordered group keeps its order**, although members hand on before they commit. Go is said once in an
//! attempt, and names one leader of each shard, which runs a member at most once. A yes counts only if it is that
//! leader's, in that attempt. So the turns that count are the ones that handed on.
//!
//! **Why what is accepted is never refused.** A client is told only once a record is committed, and any record
//! short of a verdict means that the group is accepted.
//!
//! Votes are kept in memory, since members repeat them.

use std::collections::{BTreeMap, VecDeque};

use super::{
    Present,
    action::{Action, Committed, Fact, Post, Said},
    alarms::{Alarm, Alarms},
    choice::{Choice, Request},
    votes_missing,
};
use crate::{
    Address, Age, HORIZON, LowerTime, Reason, ShardId, Span, Term, UpperTime,
    group::{Attempt, Ballot, Booking, Call, GroupId, Offer, Order, Verdict, Vote, WIDE, Word, scatter},
    state::Decision,
    stream::Status,
};

/// Turns must end inside the window, but their votes may come this much later.
const VOTE_GRACE: Span = Span::millis(25);
/// If a hold lasts this much longer than its booking and two repeats, the members' actors are let go.
const STALL: Span = Span::millis(10);
/// A group that is not accepted this long before its deadline is refused, so that its members hear in time.
const REFUSE_BEFORE: Span = Span::millis(5);
/// If more answers are late, the cause is not loss.
const STRAGGLERS_MAX: usize = 8;
const REMIND_EVERY: Span = Span::millis(500);

/// How far a shard has got in the present attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Progress {
    Heard,
    Offered,
    /// It has answered the booking with a fresh offer.
    Clashed,
    Booked,
    Granted,
}

#[derive(Clone, Debug, Hash)]
struct Voter {
    said: (Term, u32),
    count: u16,
    progress: Progress,
    offer: Option<Box<Offer>>,
    yes: u16,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Plan {
    booking: Booking,
    repeat: Span,
    /// From the word to go, or from one vote, until the next vote.
    vote_takes: Span,
}

#[derive(Clone, Debug, Hash)]
enum Phase {
    /// It needs every shard's offer from this attempt on.
    Gathering(Attempt),
    Booking(Plan),
    /// An ordered group has got as far as `index`.
    Going {
        plan: Plan,
        index: u16,
    },
    /// An earlier leader said go.
    Counting,
    /// After a commit, `voters` has those that have not applied it.
    Decided(Verdict),
}

#[derive(Clone, Debug, Hash)]
struct Tally {
    size: u16,
    ordered: bool,
    deadline: Span,
    phase: Phase,
    round: u32,
    attempt: Attempt,
    voters: BTreeMap<ShardId, Voter>,
    is_accepted: bool,
    is_logged: bool,
    is_patient: bool,
    /// When its window began, as nearly as is known, and when it may have ended.
    origin: UpperTime,
    expires: UpperTime,
    keep: LowerTime,
    /// When to repeat itself, and how often it has.
    ask_at: UpperTime,
    asks: u32,
    stalls_at: UpperTime,
    alarm: Alarm,
}

#[derive(Clone, Debug, Hash)]
pub struct Coordinator {
    shard: ShardId,
    term: Term,
    tallies: BTreeMap<GroupId, Tally>,
    alarms: Alarms,
    actions: VecDeque<Action>,
}

/// One group, while the coordinator works on it.
struct Deciding<'a> {
    group: GroupId,
    shard: ShardId,
    tally: &'a mut Tally,
    actions: &'a mut VecDeque<Action>,
    at: &'a Present,
}

impl Coordinator {
    pub fn new(shard: ShardId, term: Term) -> Self {
        Self { shard, term, tallies: BTreeMap::new(), alarms: Alarms::default(), actions: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.tallies.is_empty()
    }

    pub(crate) fn len(&self) -> usize {
        self.tallies.len()
    }

    /// Takes on what an earlier leader has logged.
    pub fn resume(&mut self, group: GroupId, decision: &Decision, at: &Present) {
        let mut tally = Tally::new(self.term, decision.keep);
        (tally.round, tally.is_logged, tally.is_accepted) = (decision.round, true, true);
        tally.voters = decision.voters.iter().map(|&shard| (shard, Voter::NEW)).collect();
        if decision.verdict != Verdict::Retry {
            (tally.phase, tally.ask_at) =
                (Phase::Decided(decision.verdict.clone()), at.now.upper + REMIND_EVERY);
        }
        self.tallies.insert(group, tally);
        self.work_on(group, at, |_| {});
    }

    /// `age` is that of the group's window.
    pub fn handle_vote(&mut self, vote: Vote, age: Age, at: &Present) {
        // It has crossed a link that was long quiet, and may only seem late. Its repeat will follow a sample.
        let seems_late = age.least <= vote.deadline && age.most > vote.deadline + VOTE_GRACE / 4;
        let is_vague =
            seems_late && age.width() > vote.deadline / 2 && !matches!(vote.ballot, Ballot::No { .. });
        let sent = at.now.before(age);
        // No member with a deadline further off is admitted.
        let keep = (sent.lower + vote.deadline + VOTE_GRACE).min(at.now.lower + HORIZON * 2);
        let tally = self.tallies.entry(vote.group).or_insert_with(|| Tally::new(self.term, keep));
        if !is_vague {
            (tally.size, tally.ordered, tally.deadline) = (vote.size, vote.ordered, vote.deadline);
            (tally.origin, tally.expires) = (sent.upper + age.width() / 2, sent.upper + vote.deadline);
        }
        self.work_on(vote.group, at, |it| it.hear(vote, is_vague));
    }

    pub fn handle_applied(&mut self, group: GroupId, shard: ShardId) {
        let is_committed =
            |it: &&mut Tally| matches!(&it.phase, Phase::Decided(verdict) if verdict.commits());
        if let Some(tally) = self.tallies.get_mut(&group).filter(is_committed) {
            tally.voters.remove(&shard);
        }
    }

    /// Does what has come due.
    pub fn advance(&mut self, at: &Present) {
        while let Some(group) = self.alarms.ringing(at.now.upper) {
            let tally = self.tallies.get_mut(&group).expect("an alarm has its tally");
            if !tally.is_awaited() && tally.keep <= at.now.lower {
                self.alarms.replace(group, &mut tally.alarm, Alarm::NONE);
                self.actions.extend(tally.is_logged.then_some(Action::Record(group, None)));
                self.tallies.remove(&group);
            } else {
                self.work_on(group, at, |it| it.ring());
            }
        }
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// The next time that is worth a wake-up, or with `is_patient` the next that is not.
    pub fn next_alarm(&self, is_patient: bool) -> UpperTime {
        self.alarms.next(is_patient)
    }

    /// `logged` gives the shard's record of a group.
    pub fn check_invariants<'a>(&self, logged: impl Fn(GroupId) -> Option<&'a Decision>) {
        for (&group, tally) in &self.tallies {
            let (record, verdict) = (logged(group), tally.verdict());
            assert!(
                tally.alarm != Alarm::NONE && self.alarms.has(group, tally.alarm),
                "{tally:?} is forgotten"
            );
            assert_eq!(record.is_some(), tally.is_logged, "{tally:?}");
            assert_eq!(
                record.map_or((0, &Verdict::Retry), |it| (it.round, &it.verdict)),
                (tally.round, &verdict)
            );
            assert!(
                tally.is_accepted || !matches!(tally.phase, Phase::Going { .. }),
                "{tally:?} goes unbooked"
            );
        }
    }

    fn work_on(&mut self, group: GroupId, at: &Present, work: impl FnOnce(&mut Deciding<'_>)) {
        let tally = self.tallies.get_mut(&group).expect("the caller has found it");
        work(&mut Deciding { group, shard: self.shard, tally, actions: &mut self.actions, at });
        let alarm = tally.next_alarm(at);
        self.alarms.replace(group, &mut tally.alarm, alarm);
    }
}

impl Voter {
    const NEW: Self = Self { said: (Term(0), 0), count: 0, progress: Progress::Heard, offer: None, yes: 0 };
}

impl Tally {
    fn new(term: Term, keep: LowerTime) -> Self {
        Self {
            size: 0,
            ordered: false,
            deadline: Span::ZERO,
            phase: Phase::Gathering(Attempt::default()),
            round: 0,
            attempt: Attempt { term, number: 0 },
            voters: BTreeMap::new(),
            is_accepted: false,
            is_logged: false,
            is_patient: true,
            origin: UpperTime::NEVER,
            expires: UpperTime::NEVER,
            keep,
            ask_at: UpperTime::NEVER,
            asks: 0,
            stalls_at: UpperTime::NEVER,
            alarm: Alarm::NONE,
        }
    }

    fn verdict(&self) -> Verdict {
        if let Phase::Decided(verdict) = &self.phase { verdict.clone() } else { Verdict::Retry }
    }

    /// Whether a member may be waiting with a turn that counts, or for a new round.
    fn is_awaited(&self) -> bool {
        match &self.phase {
            Phase::Decided(verdict) => verdict.commits() && !self.voters.is_empty(),
            _ => self.stalls_at != UpperTime::NEVER,
        }
    }

    fn refuses_at(&self) -> UpperTime {
        let is_open = !self.is_accepted && !matches!(self.phase, Phase::Decided(_));
        if is_open && self.expires != UpperTime::NEVER {
            self.expires - REFUSE_BEFORE
        } else {
            UpperTime::NEVER
        }
    }

    fn all(&self, progress: Progress) -> bool {
        self.voters.values().all(|it| it.progress >= progress)
            && self.sum(|it| it.count) == u32::from(self.size)
    }

    fn sum(&self, of: impl Fn(&Voter) -> u16) -> u32 {
        self.voters.values().map(|it| u32::from(of(it))).sum()
    }

    fn next_alarm(&self, at: &Present) -> Alarm {
        let mut alarm = Alarm::NONE;
        let is_slow = match self.phase {
            Phase::Going { plan, .. } => plan.booking.is_slow,
            Phase::Booking(plan) => {
                self.ask_at + at.tick < self.origin + plan.booking.start && self.is_patient
            }
            _ => true,
        };
        alarm.add(self.ask_at, is_slow);
        alarm.add(self.stalls_at.min(self.refuses_at()), false);
        if !self.is_awaited() {
            alarm.add(at.now.upper + (self.keep - at.now.lower).max(Span::ZERO) + at.tick, true);
        }
        alarm
    }
}

impl Deciding<'_> {
    fn hear(&mut self, vote: Vote, is_vague: bool) {
        let (tally, is_no) = (&mut *self.tally, matches!(vote.ballot, Ballot::No { .. }));
        if matches!(tally.phase, Phase::Decided(_)) || vote.round < tally.round && !is_no {
            // The answer waits for the open entry, which may be a lazy one.
            self.actions.push_back(Action::Seal { at_once: !vote.patient });
            return self.announce([vote.shard], Post::of(vote.patient));
        } else if is_vague {
            return;
        }
        // Whoever has spoken is told the verdict.
        let voter = tally.voters.entry(vote.shard).or_insert(Voter::NEW);
        let (is_news, has_new_leader) = (vote.said >= voter.said, vote.said.0 != voter.said.0);
        tally.is_patient &= vote.patient;
        match vote.ballot {
            Ballot::No { member, why, refused } => {
                self.abort(Reason::GroupAborted { member: Some(member), why: Box::new(why) }, refused)
            }
            // A round above the record's means that this group was aborted and forgotten long ago.
            _ if tally.expires + VOTE_GRACE <= self.at.now.upper || vote.round > tally.round => {
                self.abort(votes_missing(), false)
            }
            Ballot::GiveWay => self.retry(),
            Ballot::Yes { count, next, is_inherited } => self.count(&vote, count, next, is_inherited),
            _ if !is_news || vote.attempt > tally.attempt => {}
            ref ballot
                if matches!(tally.phase, Phase::Going { .. }) && !has_new_leader && ballot.may_go() =>
            {
                self.prompt(vote.shard, Post::of(vote.patient))
            }
            // Others may have run, and this shard will not.
            _ if matches!(tally.phase, Phase::Going { .. } | Phase::Counting) => self.retry(),
            _ => {
                (voter.said, voter.count) = (vote.said, vote.count);
                self.book(vote, has_new_leader);
            }
        }
    }

    /// Takes a shard's latest word from before the word to go.
    fn book(&mut self, vote: Vote, has_new_leader: bool) {
        let (tally, now) = (&mut *self.tally, self.at.now.upper);
        let voter = tally.voters.get_mut(&vote.shard).expect("it has spoken");
        let is_current = vote.attempt == tally.attempt;
        match (&tally.phase, vote.ballot) {
            (_, Ballot::Queued) => voter.progress = Progress::Heard,
            (&Phase::Gathering(since), Ballot::Offer(offer)) if vote.attempt >= since => {
                tally.is_accepted |= offer.is_promised;
                (voter.progress, voter.offer) = (Progress::Offered, Some(offer));
                if tally.all(Progress::Offered) {
                    self.choose();
                } else if !tally.is_accepted {
                    // One offer can show that nothing fits.
                    let offer = self.tally.voters[&vote.shard].offer.as_deref();
                    self.refuses(&self.request(offer.into_iter()).choose());
                }
            }
            (Phase::Gathering(_), Ballot::Recall) => {
                voter.offer.iter_mut().for_each(|offer| offer.grants = None);
                self.call(vote.shard, Order::Return { said: vote.said }, Post::Prompt);
            }
            (&Phase::Booking(plan), Ballot::Offer(offer)) => {
                voter.offer = Some(offer);
                voter.progress = if is_current { Progress::Clashed } else { Progress::Offered };
                tally.ask_at = tally.ask_at.min(now + plan.repeat);
                if !is_current && has_new_leader {
                    self.prompt(vote.shard, Post::Prompt);
                }
                self.go_on(plan);
            }
            (&Phase::Booking(plan), ballot) if is_current => {
                voter.progress = if ballot == Ballot::Granted { Progress::Granted } else { Progress::Booked };
                if ballot == Ballot::Recall {
                    self.call(vote.shard, Order::Return { said: vote.said }, Post::Prompt);
                }
                self.go_on(plan);
            }
            (Phase::Booking(_), _) => {}
            _ => {
                voter.progress = Progress::Heard;
                self.prompt(vote.shard, Post::Prompt);
            }
        }
    }

    /// Takes the next step, if every shard has answered the booking.
    fn go_on(&mut self, plan: Plan) {
        let (now, start) = (self.at.now.upper, self.tally.origin + plan.booking.start);
        if self.tally.all(Progress::Booked) {
            self.accept();
            let is_granted = self.tally.all(Progress::Granted);
            if is_granted && (!plan.booking.is_slow || start <= now) {
                self.go(plan);
            } else if is_granted {
                self.tally.ask_at = start;
            } else if self.tally.asks == 0 {
                self.tally.ask_at = start.max(now) + plan.repeat;
            }
        } else if self.tally.all(Progress::Clashed) {
            self.book_again(plan);
        }
    }

    fn book_again(&mut self, plan: Plan) {
        if self.tally.origin + plan.booking.start + plan.booking.length < self.at.now.upper {
            // Somebody is stuck, and the group should keep no other waiting until all are back.
            self.gather();
        } else {
            self.choose();
        }
    }

    fn request<'a, I: Iterator<Item = &'a Offer> + Clone>(&self, offers: I) -> Request<'a, I> {
        let (&Tally { size, ordered, deadline, attempt, .. }, now) = (&*self.tally, self.at.now.upper);
        let clashes = i64::from(attempt.number.min(2));
        Request {
            offers,
            size,
            ordered,
            now: now - self.tally.origin,
            deadline,
            tick: (self.tally.is_patient && clashes == 0).then_some(self.at.tick),
            lead: clashes + if size >= WIDE { 2 } else { 0 },
            // Two groups that clash again must not go on moving in step.
            skips: clashes > 1 && scatter((self.group, attempt), 2) == 0,
            is_owed: self.tally.is_accepted,
        }
    }

    /// An accepted group that has lost its booking takes one that is too late, and runs sooner if it finds a gap.
    fn refuses(&mut self, choice: &Choice) -> bool {
        let Some(lack) = choice.lack.filter(|_| !self.tally.is_accepted) else { return false };
        let why = Box::new(lack.reason(self.tally.deadline, self.at.retry_after));
        self.abort(Reason::GroupAborted { member: None, why }, true);
        true
    }

    fn choose(&mut self) {
        let choice = self.request(self.tally.voters.values().filter_map(|it| it.offer.as_deref())).choose();
        if self.refuses(&choice) {
            return;
        }
        let (Choice { booking, speeds, work, .. }, tally, tick) = (&choice, &mut *self.tally, self.at.tick);
        let (now, start) = (self.at.now.upper, tally.origin + booking.start);
        let vote_takes =
            speeds.hop * 2 + speeds.commit + *work + if booking.is_slow { tick } else { Span::ZERO };
        let plan = Plan { booking: *booking, repeat: speeds.repeat(), vote_takes };
        tally.is_patient &= tally.attempt.number == 0 && now + tick * 2 < start;
        tally.attempt.number += 1;
        for voter in tally.voters.values_mut() {
            voter.progress = Progress::Offered;
            voter.offer.iter_mut().for_each(|offer| offer.grants = None);
        }
        if choice.is_granted {
            tally.is_accepted = true;
            return self.go(plan);
        }
        // A client's group is booked only once its members are committed.
        let answers = if tally.is_patient { start.min(now + tick * 5) } else { now + speeds.commit };
        (tally.phase, tally.ask_at, tally.asks) = (Phase::Booking(plan), answers + speeds.repeat(), 0);
        self.prompt_all(Post::of(self.tally.is_patient));
    }

    fn gather(&mut self) {
        let tally = &mut *self.tally;
        tally.attempt.number += 1;
        (tally.phase, tally.is_patient) = (Phase::Gathering(tally.attempt), false);
        (tally.ask_at, tally.asks) = (UpperTime::NEVER, 0);
        tally.voters.values_mut().for_each(|it| it.progress = Progress::Heard);
        self.prompt_all(Post::Prompt);
    }

    /// That a group is accepted is no news to an actor, so only a client's is logged.
    fn accept(&mut self) {
        let was_accepted = std::mem::replace(&mut self.tally.is_accepted, true);
        if !was_accepted && !matches!(self.group.from, Address::Actor(_)) {
            self.record(Vec::new(), !self.tally.is_patient);
            self.actions.push_back(Action::AfterCommit(Committed::Fact(self.group, Fact::Accepted)));
        }
    }

    fn go(&mut self, plan: Plan) {
        let (tally, now) = (&mut *self.tally, self.at.now.upper);
        (tally.phase, tally.ask_at, tally.asks) =
            (Phase::Going { plan, index: 0 }, now + plan.vote_takes + plan.repeat, 0);
        // A handler that takes longer than its budget gets more time in each round.
        self.stall_after((plan.booking.length + plan.booking.spare + STALL) * (1 << self.tally.round.min(3)));
        self.prompt_all(Post::of(plan.booking.is_slow));
    }

    fn stall_after(&mut self, wait: Span) {
        // Messages behind the members count on a verdict soon after the deadline.
        self.tally.stalls_at = (self.at.now.upper + wait).min(self.tally.expires + VOTE_GRACE / 2);
    }

    fn count(&mut self, vote: &Vote, count: u16, next: u16, is_inherited: bool) {
        let (tally, now) = (&mut *self.tally, self.at.now.upper);
        let is_going = matches!(tally.phase, Phase::Going { .. });
        let is_on_its_word = is_going && vote.attempt == tally.attempt && !is_inherited;
        let is_booking = !matches!(tally.phase, Phase::Going { .. } | Phase::Counting)
            && tally.voters.values().any(|it| it.count > 0);
        tally.is_accepted = true;
        if vote.ordered && !is_on_its_word || is_booking {
            return self.retry();
        }
        let voter = tally.voters.get_mut(&vote.shard).expect("it has spoken");
        let is_news = count > voter.yes;
        (voter.yes, voter.said.1) = (voter.yes.max(count), voter.said.1.max(vote.said.1));
        if tally.sum(|it| it.yes) == u32::from(vote.size) {
            // The votes have brought the era of every member.
            self.decide(if vote.size >= WIDE {
                Verdict::WideCommit { era: self.at.era }
            } else {
                Verdict::Commit
            });
        } else if let Phase::Going { plan, index } = &mut tally.phase {
            *index = next.max(*index);
            if is_news {
                tally.stalls_at = tally.stalls_at.max((now + STALL).min(tally.expires));
            }
            if is_news && vote.ordered {
                (tally.ask_at, tally.asks) = (now + plan.vote_takes + plan.repeat, 0);
            }
        } else if is_news {
            tally.phase = Phase::Counting;
            self.stall_after(STALL * 3);
        }
    }

    fn ring(&mut self) {
        let (tally, now) = (&mut *self.tally, self.at.now.upper);
        if tally.refuses_at() <= now {
            self.abort(votes_missing(), true);
        } else if tally.stalls_at <= now {
            self.retry();
        } else if tally.ask_at <= now {
            if let Phase::Booking(plan) = tally.phase {
                if tally.all(Progress::Granted) {
                    return self.go(plan);
                } else if tally.voters.values().any(|it| it.progress == Progress::Clashed) {
                    return self.book_again(plan);
                }
            }
            let is_late = |it: &Voter| match tally.phase {
                Phase::Booking(plan) if now < tally.origin + plan.booking.start => {
                    it.progress < Progress::Booked
                }
                Phase::Booking(_) => it.progress < Progress::Granted,
                _ => it.yes < it.count,
            };
            let late = tally.voters.iter().filter(|(_, it)| is_late(it)).map(|(&shard, _)| shard);
            let (late, asks): (Vec<_>, _) = (late.collect(), tally.asks);
            let (Phase::Booking(plan) | Phase::Going { plan, .. }) = tally.phase else {
                let shards: Vec<_> = tally.voters.keys().copied().collect();
                tally.ask_at = if shards.is_empty() { UpperTime::NEVER } else { now + REMIND_EVERY };
                return self.announce(shards, Post::ToAll);
            };
            (tally.ask_at, tally.asks) =
                (now + (plan.repeat * (1 << asks.min(8))).min(REMIND_EVERY), asks + 1);
            if late.len() <= STRAGGLERS_MAX << asks.saturating_sub(1).min(8) {
                // The first repeats are for a lost packet, and the later ones for a lost leader.
                let post = if asks < 2 { Post::Prompt } else { Post::ToAll };
                late.into_iter().for_each(|shard| self.prompt(shard, post));
            }
        }
    }

    fn prompt_all(&mut self, post: Post) {
        for shard in self.tally.voters.keys().copied().collect::<Vec<_>>() {
            self.prompt(shard, post);
        }
    }

    /// Tells a shard what is wanted of it now. It has voted in this round, so the round's record is committed.
    fn prompt(&mut self, shard: ShardId, post: Post) {
        let attempt = self.tally.attempt;
        let order = match self.tally.phase {
            Phase::Gathering(_) => Order::Offer(attempt),
            Phase::Booking(plan) => Order::Book(attempt, plan.booking),
            Phase::Going { index, plan } => {
                Order::Go { attempt, booking: plan.booking, to: self.tally.voters[&shard].said.0, index }
            }
            Phase::Counting | Phase::Decided(_) => return,
        };
        self.call(shard, order, post);
    }

    fn call(&mut self, to: ShardId, what: Order, post: Post) {
        self.actions.push_back(Action::Say(self.said(to, what, post)));
    }

    fn said(&self, to: ShardId, what: Order, post: Post) -> Said {
        Said { to, word: Word::Call(Call { group: self.group, round: self.tally.round, what }), post }
    }

    fn retry(&mut self) {
        self.tally.is_accepted = true;
        if self.tally.expires <= self.at.now.upper {
            return self.abort(votes_missing(), false);
        }
        self.tally.round += 1;
        self.decide(Verdict::Retry);
    }

    fn abort(&mut self, reason: Reason, refused: bool) {
        let is_refused = refused && !self.tally.is_accepted;
        if is_refused && !self.tally.is_patient {
            let shards: Vec<_> = self.tally.voters.keys().copied().collect();
            shards.into_iter().for_each(|shard| self.call(shard, Order::Unbook, Post::Prompt));
        }
        self.decide(Verdict::Abort(if is_refused {
            Status::refused(reason)
        } else {
            Status::missed(reason)
        }));
    }

    fn decide(&mut self, verdict: Verdict) {
        let tally = &mut *self.tally;
        let is_slow = matches!(tally.phase, Phase::Going { plan, .. } if plan.booking.is_slow);
        let (shards, commits): (Vec<_>, _) = (tally.voters.keys().copied().collect(), verdict.commits());
        tally.voters.retain(|_, voter| {
            voter.offer = None;
            commits
        });
        tally.ask_at = if commits { self.at.now.upper + REMIND_EVERY } else { UpperTime::NEVER };
        (tally.stalls_at, tally.is_patient) = (UpperTime::NEVER, false);
        tally.phase = match verdict {
            Verdict::Retry => Phase::Gathering(Attempt::default()),
            verdict => Phase::Decided(verdict),
        };
        self.record(if commits { shards.clone() } else { Vec::new() }, true);
        self.announce(shards, Post::of(is_slow && commits));
    }

    fn record(&mut self, voters: Vec<ShardId>, at_once: bool) {
        let tally = &mut *self.tally;
        let decision = Decision { round: tally.round, verdict: tally.verdict(), voters, keep: tally.keep };
        tally.is_logged = true;
        self.actions.extend([Action::Record(self.group, Some(decision)), Action::Seal { at_once }]);
    }

    fn announce(&mut self, shards: impl IntoIterator<Item = ShardId>, post: Post) {
        for shard in shards {
            let said =
                self.said(shard, Order::Verdict { decider: self.shard, verdict: self.tally.verdict() }, post);
            self.actions.push_back(Action::AfterCommit(Committed::Say(said)));
        }
    }
}
