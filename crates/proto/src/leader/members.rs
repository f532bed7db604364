//! A shard's side of a group: its members run provisionally, it votes, and it follows the verdict.

use rustc_hash::FxHashSet;

use super::{
    Leading,
    agenda::{Item, Stage},
    commits::AfterCommit,
};
use crate::{
    ActorId, Instant, Lane, Moment, Reason, ShardId, Span,
    group::{Ballot, GroupId, GroupMessage, Membership, Verdict, Vote, scatter},
    net::{
        Haste, Net,
        frame::{Frame, Stamp},
    },
    state::Op,
    stream::{Message, MessageId, Party, Slot, Status},
};

const CHASE_AFTER: Span = Span::millis(12);
const CHASE_PER_MEMBER: Span = Span::micros(50);
const CHASE_WAIT_MAX: Span = Span::millis(200);
/// With this many ticks left, the word that members are ready waits for one at each end.
const LAZY_TICKS: i64 = 8;

/// A group's members in this shard.
#[derive(Debug)]
pub(super) struct Members {
    membership: Membership,
    sent: Moment,
    items: Vec<u64>,
    round: u32,
    /// The latest [`GroupMessage::Go`] of this round.
    cleared: Option<u16>,
    /// The items that could run in this round.
    ready: FxHashSet<u64>,
    /// When one of them first could.
    eligible_at: Option<Instant>,
    /// After a retry, other work gets the actors first.
    not_before: Instant,
    /// The items whose provisional turns of this round are committed.
    voted: Vec<u64>,
    chase_at: Instant,
    chases: u32,
    /// When it last asked for a new round.
    gave_way_at: Instant,
}

impl Members {
    /// A shard's new leader has heard neither the votes nor the word to go.
    pub(super) fn reroute(&mut self, now: Instant, shard: ShardId) {
        if self.chase_at != Instant::NEVER && (self.membership.decider == shard || self.membership.ordered) {
            self.chase_at = now;
        }
    }

    /// All the shards of a wide group ask the same decider, which on a busy machine is only slowed by that.
    fn next_chase(&self, net: &Net) -> Instant {
        let wait = CHASE_AFTER + CHASE_PER_MEMBER * i64::from(self.membership.size) + net.unease();
        net.now() + (wait * i64::from(self.chases + 1)).min(CHASE_WAIT_MAX)
    }
}

fn group_of(id: MessageId, message: &Message) -> Option<(GroupId, Membership)> {
    let membership = *message.group.as_deref()?;
    Some((membership.group(id.stream.party.address(message.sender)), membership))
}

pub(super) fn group_of_item(item: &Item) -> Option<(GroupId, Membership)> {
    item.message().and_then(|(id, inbound)| group_of(id, &inbound.message))
}

impl Leading<'_> {
    pub(super) fn join_group(&mut self, id: MessageId, message: &Message, number: u64) {
        let Some((group, membership)) = group_of(id, message) else { return };
        let members = self.leader.groups.entry(group).or_insert_with(|| Members {
            membership,
            sent: membership.began(message.sent),
            items: Vec::new(),
            round: 0,
            cleared: None,
            ready: FxHashSet::default(),
            eligible_at: None,
            not_before: Instant::LONG_AGO,
            voted: Vec::new(),
            chase_at: Instant::NEVER,
            chases: 0,
            gave_way_at: Instant::LONG_AGO,
        });
        members.items.push(number);
        // Over a link that has long been quiet, its vote would seem older than the group's deadline.
        self.host.net.needs_sample(Party::Shard(membership.decider), message.expires() - self.now.fast);
        self.leader.agenda.index_promises();
        self.occupancy(message.target).members.push(number);
    }

    pub(super) fn leave_group(&mut self, id: MessageId, message: &Message, number: u64, status: &Status) {
        let Some((group, _)) = group_of(id, message) else { return };
        let waiting = &mut self.occupancy(message.target).members;
        waiting.retain(|&item| item != number);
        // The next group need not wait for a tick.
        let has_next = !waiting.is_empty();
        self.leader.eager |= has_next;
        if let Some(members) = self.leader.groups.get_mut(&group) {
            members.items.retain(|&item| item != number);
            members.ready.remove(&number);
            if members.items.is_empty() {
                self.leader.groups.remove(&group);
            }
        }
        match status {
            Status::Missed(reason) if !matches!(**reason, Reason::GroupAborted { .. }) => {
                self.vote_no(id, message, (**reason).clone(), false)
            }
            _ => {}
        }
    }

    /// If this is lost, the group aborts when its time is up.
    pub(super) fn vote_no(&mut self, id: MessageId, message: &Message, why: Reason, refused: bool) {
        let Some((group, membership)) = group_of(id, message) else { return };
        let member = ActorId { shard: self.leader.shard, slot: message.target };
        let vote = self.vote(
            group,
            membership,
            membership.began(message.sent),
            0,
            Ballot::No { member, why, refused },
        );
        self.hasten(self.host.net.pace.within(Span::ZERO));
        self.send_after_commit(
            Party::Shard(membership.decider),
            frame(membership.decider, GroupMessage::Vote(vote)),
        );
    }

    pub(super) fn round_of(&self, number: u64) -> Option<u32> {
        let (group, _) = group_of_item(self.leader.agenda.get(number)?)?;
        self.leader.groups.get(&group).map(|members| members.round)
    }

    /// The round in which this member may run now. Otherwise it is woken when that changes.
    pub(super) fn clear_member(&mut self, number: u64) -> Option<u32> {
        let (now, item) = (self.host.net.now(), self.leader.agenda.get(number)?);
        let ((group, membership), slot, due) = (group_of_item(item)?, item.slot, item.due);
        let members = self.leader.groups.get_mut(&group)?;
        if members.not_before > now {
            self.leader.agenda.set_alarm(number, members.not_before, true);
            return None;
        }
        let (round, cleared) = (members.round, members.cleared);
        let (waited, is_ready) =
            (now - *members.eligible_at.get_or_insert(now), members.ready.contains(&number));
        let pressing = self.pressed_by(number).map(|other| other.to_hurry());
        self.leader.agenda.lend(self.now.fast, pressing.flatten(), due);
        if pressing.is_some() || cleared.is_none() && !is_ready && self.defers(number, waited) {
            self.leader.agenda.set_alarm(number, now + self.host.net.pace.tick / 4, false);
            self.occupancy(slot).parked.push(number);
        } else if cleared.is_some_and(|cleared| !membership.ordered || membership.index <= cleared) {
            return Some(round);
        } else if cleared.is_none() && !is_ready {
            self.leader.groups.get_mut(&group)?.ready.insert(number);
            self.vote_soon(group);
        }
        self.leader.agenda.get_mut(number)?.held_by = Some(Box::new(votes_missing()));
        None
    }

    /// If this member is ready, whether its group has begun to run.
    pub(super) fn is_under_way(&self, number: u64) -> Option<bool> {
        let (group, _) = group_of_item(self.leader.agenda.get(number)?)?;
        let members = self.leader.groups.get(&group)?;
        members.ready.contains(&number).then_some(members.cleared.is_some())
    }

    /// Asks for a new round of this member's group, which frees all its actors.
    pub(super) fn give_way(&mut self, number: u64) {
        let Some((group, _)) = self.leader.agenda.get(number).and_then(group_of_item) else { return };
        let Some(members) = self.leader.groups.get_mut(&group) else { return };
        let (&mut Members { membership, sent, round, .. }, pace) = (&mut *members, self.host.net.pace);
        if pace.now - members.gave_way_at >= pace.tick / 2 {
            members.gave_way_at = pace.now;
            let vote = self.vote(group, membership, sent, round, Ballot::GiveWay);
            self.tell(membership.decider, GroupMessage::Vote(vote), false);
        }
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
        let is_redoable = item.stage == Stage::Running && self.is_redoable(item);
        self.occupancy(slot).redoable_in = is_redoable.then_some(self.host.net.era);
        self.leader.agenda.start(member, Stage::Provisional);
        if let (Some(item), Some(members)) =
            (self.leader.agenda.get_mut(member), self.leader.groups.get_mut(&group))
        {
            (item.ran, members.round) = (Some(ran), members.round.max(round));
        }
        self.occupancy(slot).provisional = Some(member);
        // The actor is held until the verdict, so nothing on the way to that may linger.
        self.hasten(self.host.net.pace.at_once(Lane::Prompt));
        self.after_commit(AfterCommit::Vote { group, round, member });
    }

    pub(super) fn count_committed(&mut self, group: GroupId, round: u32, member: u64) {
        if let Some(members) = self.leader.groups.get_mut(&group).filter(|members| members.round == round) {
            members.voted.push(member);
            self.vote_soon(group);
        }
    }

    fn vote_soon(&mut self, group: GroupId) {
        let Some(members) = self.leader.groups.get_mut(&group) else { return };
        members.chases = 0;
        members.chase_at = members.next_chase(&self.host.net);
        if !self.leader.new_votes.contains(&group) {
            self.leader.new_votes.push(group);
        }
    }

    pub(super) fn send_new_votes(&mut self) {
        while let Some(group) = self.leader.new_votes.pop() {
            self.send_vote(group, false);
        }
    }

    /// Members that hear nothing ask again, and give way to what cannot wait any longer.
    pub(super) fn chase_verdicts(&mut self) {
        let now = self.host.net.now();
        let (mut overdue, mut holding) = (Vec::new(), Vec::new());
        for (&group, members) in &mut self.leader.groups {
            if members.chase_at <= now {
                members.chase_at = members.next_chase(&self.host.net);
                members.chases += 1;
                overdue.push(group);
            }
            holding.extend_from_slice(&members.voted);
        }
        overdue.into_iter().for_each(|group| self.send_vote(group, true));
        holding.retain(|&member| self.pressed_by(member).is_some());
        holding.into_iter().for_each(|member| self.give_way(member));
    }

    /// `again` is for a vote that has had no answer.
    fn send_vote(&mut self, group: GroupId, again: bool) {
        let Some(members) = self.leader.groups.get(&group) else { return };
        let (&Members { membership, sent, round, .. }, net) = (members, &self.host.net);
        let has_run = !members.voted.is_empty();
        let numbers = members.voted.iter().chain(members.ready.iter().filter(|_| !has_run));
        let items = || numbers.clone().filter_map(|&number| self.leader.agenda.get(number));
        let (count, needs) =
            (numbers.clone().count() as u16, items().fold(Span::ZERO, |sum, it| sum + it.cost));
        let steps = if membership.ordered { membership.size.into() } else { 1 };
        let takes = (needs + net.round_trip(Party::Shard(membership.decider)) * 4) * steps;
        // Where groups queue for an actor, each one's wait adds to the next one's.
        let is_alone =
            |item: &Item| self.leader.actors.get(&item.slot).is_none_or(|actor| actor.members.len() == 1);
        let has_time = items()
            .all(|item| item.due - self.now.fast > net.pace.tick * LAZY_TICKS + takes && is_alone(item));
        let patient = items().all(|item| self.holds_up_nothing(item));
        let ballot = if has_run { Ballot::Yes(count) } else { Ballot::Ready { count, needs } };
        let vote = Vote { patient, ..self.vote(group, membership, sent, round, ballot) };
        let places = items().filter(|_| has_run).filter_map(group_of_item);
        let latest = places.map(|(_, membership)| membership).max_by_key(|membership| membership.index);
        let is_lazy = if again { patient } else { !has_run && (has_time || patient) };
        let haste = net.pace.at_once(if is_lazy { Lane::Lazy } else { Lane::Prompt });
        self.tell_with(haste, membership.decider, GroupMessage::Vote(vote), again);
        if let Some(Membership { next: Some(next), index, .. }) = latest {
            self.tell(next, GroupMessage::Go { group, round, index: index + 1 }, again);
        }
        if let Some(members) = self.leader.groups.get_mut(&group).filter(|_| is_lazy) {
            members.chase_at += self.host.net.pace.tick * 2;
        }
    }

    pub(super) fn handle_go(&mut self, group: GroupId, round: u32, index: u16) {
        self.enter_round(group, round, Span::ZERO);
        if let Some(members) = self.leader.groups.get_mut(&group).filter(|members| members.round == round) {
            (members.cleared, members.not_before) = (members.cleared.max(Some(index)), Instant::LONG_AGO);
            members.items.iter().for_each(|&item| self.leader.agenda.wake(item));
            self.leader.eager = true;
            if !members.membership.ordered && !members.voted.is_empty() {
                // The decider is asking for a vote that it lacks.
                self.vote_soon(group);
            }
        }
    }

    pub(super) fn handle_verdict(&mut self, group: GroupId, decider: ShardId, round: u32, verdict: Verdict) {
        match verdict {
            // Groups that were in each other's way come back at different times.
            Verdict::Retry => {
                self.enter_round(group, round, Span::micros(3_000 + scatter((group, round), 8_000) as i64))
            }
            Verdict::Commit | Verdict::WideCommit { .. } => {
                if let Verdict::WideCommit { era } = verdict {
                    self.host.net.end_era(era);
                }
                self.resolve(group, true);
                // A deposed leader might merely not know of the turns, but it cannot commit even nothing.
                self.record(Op::Nothing);
                let applied = frame(decider, GroupMessage::Applied { group, shard: self.leader.shard });
                self.after_commit(AfterCommit::Send {
                    to: Party::Shard(decider),
                    lane: Lane::Lazy,
                    frame: Box::new(applied),
                });
            }
            Verdict::Abort(status) => {
                self.resolve(group, false);
                let items = self.leader.groups.get(&group).map(|members| members.items.clone());
                items.into_iter().flatten().for_each(|item| self.end(item, status.clone()));
            }
        }
    }

    fn enter_round(&mut self, group: GroupId, round: u32, pause: Span) {
        let Some(members) = self.leader.groups.get_mut(&group).filter(|members| members.round < round) else {
            return;
        };
        (members.round, members.cleared, members.not_before) = (round, None, self.host.net.now() + pause);
        (members.chase_at, members.gave_way_at) = (Instant::NEVER, Instant::LONG_AGO);
        members.voted.clear();
        members.ready.clear();
        members.items.iter().for_each(|&item| self.leader.agenda.wake(item));
        self.resolve(group, false);
    }

    /// Makes the group's provisional turns count or vanish, and frees their actors.
    fn resolve(&mut self, group: GroupId, counts: bool) {
        for number in self.leader.groups.get(&group).map(|members| members.items.clone()).unwrap_or_default()
        {
            let Some(item) = self.leader.agenda.get(number).filter(|item| item.stage == Stage::Provisional)
            else {
                continue;
            };
            let (slot, Some((id, inbound))) = (item.slot, item.message()) else { continue };
            let expires = self.leader.timeline.when_fast(inbound.message.expires());
            if let Some((_, since)) = item.ran {
                self.note_held(slot, since.fast);
            }
            self.log_deliveries(vec![Op::Resolve { id, counts }], counts.then_some(number).as_slice());
            if !counts {
                self.leader.agenda.put_back(self.now.fast, number);
                self.leader.agenda.set_alarm(number, expires, false);
            }
            let actor = self.occupancy(slot);
            (actor.provisional, actor.redoable_in) = (None, None);
            self.unpark(slot);
        }
    }

    fn vote(&self, group: GroupId, membership: Membership, sent: Moment, round: u32, ballot: Ballot) -> Vote {
        let (stamp, Membership { size, deadline, .. }) =
            (Stamp { at: self.host.net.now(), moment: self.now }, membership);
        let (shard, leader) = (self.leader.shard, self.leader.leadership);
        Vote { group, shard, leader, round, size, ballot, patient: false, stamp, sent, deadline }
    }

    /// With `to_all`, a follower passes it on in case the shard has a new leader.
    pub(super) fn tell(&mut self, shard: ShardId, message: GroupMessage, to_all: bool) {
        self.tell_with(self.host.net.pace.at_once(Lane::Prompt), shard, message, to_all);
    }

    fn tell_with(&mut self, haste: Haste, shard: ShardId, message: GroupMessage, to_all: bool) {
        let (net, frame) = (&mut self.host.net, frame(shard, message));
        if to_all {
            net.send_to_replicas(shard, haste, &frame);
            net.doubt_replicas(shard);
        } else {
            net.send_to(Party::Shard(shard), haste, frame);
        }
    }
}

pub(super) fn votes_missing() -> Reason {
    Reason::GroupAborted { member: None, why: Box::new(Reason::VotesMissing) }
}

pub(super) fn frame(to: ShardId, message: GroupMessage) -> Frame {
    Frame::Group { to, forwarded: false, message }
}
