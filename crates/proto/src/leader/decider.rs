//! The shard that decides a group. Votes are kept in memory, since members repeat them; verdicts are logged.

use rustc_hash::FxHashMap;

use super::{
    Leading,
    commits::AfterCommit,
    members::{frame, votes_missing},
};
use crate::{
    Instant, Lane, LowerTime, Reason, ShardId, Span, Term, UpperTime,
    group::{Ballot, GroupId, GroupMessage, Verdict, Vote, WIDE},
    state::{Decision, Op},
    stream::{Party, Status},
};

/// Turns must end inside the window, but their votes may come this much later.
const VOTE_GRACE: Span = Span::millis(25);
/// Without a new vote for this long, plus a few round trips, the members' actors are let go.
const VOTING_TIME: Span = Span::millis(16);
/// Where nobody is held, a straggler is given time to ask again, or to be taken over.
const PATIENT_TICKS: i64 = 4;
const STRAGGLERS_MAX: usize = 8;
const REMIND_EVERY: Span = Span::millis(500);

#[derive(Clone, Copy, Debug, Default)]
struct Readiness {
    /// The term of the shard's leader, and that leader's count of its words.
    said: (Term, u32),
    count: u16,
    chain: Span,
}

#[derive(Debug)]
pub(super) struct Tally {
    /// Before a commit, each shard's yes votes in this round. After it, the shards that have not applied it.
    shards: FxHashMap<ShardId, u16>,
    /// Each shard's latest word in this round, and the longest that any shard needs.
    ready: FxHashMap<ShardId, Readiness>,
    /// Some member was waitlisted, so the group is refused if it cannot fit.
    is_doubtful: bool,
    needs: Span,
    /// Some shard has to be woken for each step.
    is_urgent: bool,
    /// When to ask the shards that have not voted, if they are few.
    ask_at: Instant,
    review_at: Instant,
    closes: UpperTime,
    keep: LowerTime,
}

impl Tally {
    fn new(now: Instant, closes: UpperTime, keep: LowerTime) -> Self {
        let (shards, ready, needs, is_urgent) = Default::default();
        Self {
            shards,
            ready,
            is_doubtful: false,
            needs,
            is_urgent,
            ask_at: Instant::NEVER,
            review_at: now + REMIND_EVERY,
            closes,
            keep,
        }
    }

    /// Refuses a group that was never accepted, once the turns that it still needs cannot end in time.
    fn refusal(&self, deadline: Span, now: UpperTime) -> Option<Status> {
        if !self.is_doubtful {
            return None;
        }
        let to_come = self.ready.iter().map(|(shard, it)| {
            let voted = self.shards.get(shard).copied().unwrap_or(0);
            it.chain * it.count.saturating_sub(voted).into() / it.count.max(1).into()
        });
        let short_by = to_come.fold(now, |end, more| end + more) - (self.closes - VOTE_GRACE);
        let why = Reason::DeadlineTooShort { shortest: (deadline + short_by.max(Span::ZERO)).rounded_up() };
        (short_by > Span::ZERO)
            .then(|| Status::refused(Reason::GroupAborted { member: None, why: Box::new(why) }))
    }
}

fn is_whole(counts: impl Iterator<Item = u16>, size: u16) -> bool {
    counts.map(u32::from).sum::<u32>() == u32::from(size)
}

impl Leading<'_> {
    pub(super) fn resume_tallies(&mut self) {
        for (&group, decision) in self.state.decisions.iter() {
            let shards = decision.voters.iter().map(|&shard| (shard, 0)).collect();
            let tally = Tally { shards, ..Tally::new(self.host.net.now(), UpperTime::NEVER, decision.keep) };
            self.leader.tallies.insert(group, tally);
        }
    }

    pub(super) fn handle_vote(&mut self, vote: Vote) {
        let (group, net) = (vote.group, &self.host.net);
        let decision = self.state.decisions.get(&group);
        let round = decision.map_or(0, |decision| decision.round);
        let is_no = matches!(vote.ballot, Ballot::No { .. });
        if decision.is_some_and(|decision| decision.verdict != Verdict::Retry || vote.round < round && !is_no)
        {
            if !vote.patient {
                // The answer waits for the open entry, which may be a lazy one.
                self.seal_by(self.host.net.step.at_once(Lane::Prompt));
            }
            return self.announce(group, vec![vote.shard], !vote.patient);
        }
        let sent = self.now.before(vote.stamp.timeline(net.drift_ppm()).at(net.now()).since(vote.sent));
        let (closes, keep) =
            (sent.upper + vote.deadline + VOTE_GRACE, sent.lower + vote.deadline + VOTE_GRACE);
        // It has crossed a link that was long quiet, and may only seem late. Its repeat will follow a sample.
        let age = self.now.since(sent);
        let seems_late = age.least <= vote.deadline && age.most > vote.deadline + VOTE_GRACE / 4;
        if !is_no && seems_late && age.width() > vote.deadline / 2 {
            return;
        }
        let tally = self.leader.tallies.entry(group).or_insert_with(|| Tally::new(net.now(), closes, keep));
        let review_at = net.now()
            + VOTING_TIME
            + tally.needs * 2
            + net.step.tick * if tally.is_urgent { 0 } else { PATIENT_TICKS }
            + net.round_trip(Party::Shard(vote.shard)) * 3
            + net.unease() / 4;
        // Others count on the actors being free soon after the group closes, and a review waits for a tick.
        let last_review = closes - (net.step.tick * 3 / 2).min(VOTE_GRACE);
        let review_at = review_at.min(self.leader.timeline.when_upper(last_review));
        let was_ready = is_whole(tally.ready.values().map(|it| it.count), vote.size);
        (tally.closes, tally.is_urgent) = (closes, tally.is_urgent || !vote.patient);
        // Whoever has spoken is told the verdict.
        let ready = tally.ready.entry(vote.shard).or_default();
        match vote.ballot {
            Ballot::No { member, why, refused } => {
                let reason = Reason::GroupAborted { member: Some(member), why: Box::new(why) };
                self.abort(group, if refused { Status::refused(reason) } else { Status::missed(reason) });
            }
            // A round above the record's means that this group was aborted and forgotten long ago.
            _ if closes <= self.now.upper || vote.round > round => self.time_out(group),
            Ballot::GiveWay => self.decide(group, round + 1, Verdict::Retry),
            Ballot::Ready { count, needs, chain, is_doubtful, serial } => {
                // It is too late to step back once all have been told to go.
                if !was_ready && (vote.leader.term, serial) >= ready.said {
                    *ready = Readiness { said: (vote.leader.term, serial), count, chain };
                }
                (tally.needs, tally.is_doubtful) = (needs.max(tally.needs), tally.is_doubtful || is_doubtful);
                if !is_whole(tally.ready.values().map(|it| it.count), vote.size) {
                    return;
                }
                if let Some(status) = tally.refusal(vote.deadline, self.now.upper).filter(|_| !was_ready) {
                    return self.abort(group, status);
                }
                let is_urgent = tally.is_urgent;
                if !was_ready && !is_urgent {
                    tally.ask_at = net.now() + net.step.tick * 3 / 2;
                } else if !was_ready && vote.size >= WIDE {
                    tally.ask_at = net.now() + net.step.tick / 2 + tally.needs + net.lag() + net.unease();
                    self.leader.groups_due = self.leader.groups_due.min(tally.ask_at);
                }
                let shards = tally.ready.keys().copied().filter(|&shard| !was_ready || shard == vote.shard);
                let (shards, go): (Vec<_>, _) =
                    (shards.collect(), GroupMessage::Go { group, round, index: 0 });
                if round == 0 && is_urgent {
                    // The first round voids nothing, so it rests on no entry.
                    shards.into_iter().for_each(|shard| self.tell(shard, go.clone(), false));
                } else {
                    // The word to go waits for the open entry, which may be a lazy one.
                    self.seal_by(self.host.net.step.at_once(Lane::Prompt));
                    self.tell_after_commit(shards, &go, is_urgent);
                }
            }
            Ballot::Yes(count) if tally.shards.get(&vote.shard).is_none_or(|&counted| count > counted) => {
                tally.shards.insert(vote.shard, count);
                tally.review_at = review_at;
                if is_whole(tally.shards.values().copied(), vote.size) {
                    // The votes have brought the era of every member.
                    let wide = Verdict::WideCommit { era: self.host.net.era };
                    self.decide(group, round, if vote.size >= WIDE { wide } else { Verdict::Commit });
                } else if let Some(status) = tally.refusal(vote.deadline, self.now.upper) {
                    self.abort(group, status);
                }
            }
            Ballot::Yes(_) => {}
        }
    }

    pub(super) fn handle_applied(&mut self, group: GroupId, shard: ShardId) {
        let committed = self.state.decisions.get(&group).is_some_and(|decision| decision.verdict.commits());
        if let Some(tally) = self.leader.tallies.get_mut(&group).filter(|_| committed) {
            tally.shards.remove(&shard);
        }
    }

    /// One lost packet in a thousand would stall most wide groups. If many votes are late, the cause is not loss.
    pub(super) fn ask_stragglers(&mut self) {
        let (step, mut asked) = (self.host.net.step, Vec::new());
        for (&group, tally) in &mut self.leader.tallies {
            if step.now < tally.ask_at {
                if tally.is_urgent {
                    self.leader.groups_due = self.leader.groups_due.min(tally.ask_at);
                }
                continue;
            }
            let lacking =
                || tally.ready.iter().filter(|(shard, it)| tally.shards.get(shard) < Some(&it.count));
            if lacking().count() <= STRAGGLERS_MAX {
                asked.extend(lacking().map(|(&shard, _)| (group, shard)));
            }
            tally.ask_at = step.now + step.tick / 2;
        }
        for (group, shard) in asked {
            let round = self.state.decisions.get(&group).map_or(0, |decision| decision.round);
            self.tell(shard, GroupMessage::Go { group, round, index: 0 }, true);
        }
    }

    pub(super) fn review_tallies(&mut self) {
        let now = self.host.net.now();
        let due: Vec<_> = self
            .leader
            .tallies
            .iter()
            .filter(|(_, tally)| tally.review_at <= now)
            .map(|(&group, _)| group)
            .collect();
        for group in due {
            let Some(tally) = self.leader.tallies.get_mut(&group) else { continue };
            tally.review_at = now + REMIND_EVERY;
            let decision = self.state.decisions.get(&group);
            let (round, verdict) =
                decision.map_or((0, Verdict::Retry), |decision| (decision.round, decision.verdict.clone()));
            if tally.shards.is_empty() {
                if tally.keep <= self.now.lower {
                    self.leader.tallies.remove(&group);
                    self.record(Op::Decision { group, decision: None });
                }
            } else if verdict.commits() {
                for shard in tally.shards.keys().copied().collect::<Vec<_>>() {
                    let message = GroupMessage::Verdict {
                        group,
                        decider: self.leader.shard,
                        round,
                        verdict: verdict.clone(),
                    };
                    self.after_commit(AfterCommit::Repeat { shard, message: Box::new(message) });
                }
            } else if tally.closes - VOTE_GRACE <= self.now.upper {
                self.time_out(group);
            } else {
                self.decide(group, round + 1, Verdict::Retry);
            }
        }
    }

    fn time_out(&mut self, group: GroupId) {
        self.abort(group, Status::missed(votes_missing()));
    }

    fn abort(&mut self, group: GroupId, status: Status) {
        let round = self.state.decisions.get(&group).map_or(0, |decision| decision.round);
        self.decide(group, round, Verdict::Abort(status));
    }

    fn decide(&mut self, group: GroupId, round: u32, verdict: Verdict) {
        let Some(tally) = self.leader.tallies.get_mut(&group) else { return };
        let shards: Vec<_> = tally.ready.drain().map(|(shard, _)| shard).collect();
        let is_urgent = tally.is_urgent || !verdict.commits();
        let voters = if verdict.commits() { shards.clone() } else { Vec::new() };
        if !verdict.commits() {
            tally.shards.clear();
        }
        (tally.review_at, tally.ask_at) = (self.host.net.now() + REMIND_EVERY, Instant::NEVER);
        let decision = Some(Decision { round, verdict, voters, keep: tally.keep });
        self.record(Op::Decision { group, decision });
        self.seal_by(self.host.net.step.at_once(Lane::Prompt));
        self.announce(group, shards, is_urgent);
    }

    fn announce(&mut self, group: GroupId, shards: Vec<ShardId>, is_urgent: bool) {
        let Some(Decision { round, verdict, .. }) = self.state.decisions.get(&group).cloned() else { return };
        let message = GroupMessage::Verdict { group, decider: self.leader.shard, round, verdict };
        self.tell_after_commit(shards, &message, is_urgent);
    }

    fn tell_after_commit(&mut self, shards: Vec<ShardId>, message: &GroupMessage, is_urgent: bool) {
        for shard in shards {
            if is_urgent {
                self.send_after_commit(Party::Shard(shard), frame(shard, message.clone()));
            } else {
                self.after_commit(AfterCommit::Leave { shard, message: Box::new(message.clone()) });
            }
        }
    }
}
