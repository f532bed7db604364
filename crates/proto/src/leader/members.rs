//! A shard's side of a group: its members run provisionally, it votes, and it follows the verdict.

use rustc_hash::FxHashSet;

use super::{
    Leading,
    agenda::{Item, Stage},
    commits::AfterCommit,
    roster::Standing,
};
use crate::{
    ActorId, Instant, Lane, Moment, Reason, ShardId, Span, UpperTime,
    group::{Ballot, GroupId, GroupMembership, GroupMessage, Verdict, Vote, scatter},
    net::{
        Net, SendBy,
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
/// With fewer ticks left, a word that has no answer is repeated as soon as that is overdue.
const HURRIED_TICKS: i64 = 6;
/// Behind this many rivals, a member makes itself known, so that it hears at once if its group is refused.
const QUEUED: usize = 2;
const CROWDED_FOR: Span = Span::secs(1);

/// A group's members in this shard.
#[derive(Debug)]
pub(super) struct Members {
    membership: GroupMembership,
    sent: Moment,
    items: Vec<u64>,
    round: u32,
    /// The latest [`GroupMessage::Go`] of this round.
    cleared: Option<u16>,
    /// The items that could run in this round.
    ready: FxHashSet<u64>,
    /// How many the decider was last told are ready, and how often it has been told.
    told: Option<u16>,
    serial: u32,
    /// If one was waitlisted, when the group is refused unless they have begun their turns.
    gives_up: Option<UpperTime>,
    /// After a retry, other work gets the actors first.
    not_before: Instant,
    /// The items whose provisional turns of this round are committed.
    voted: Vec<u64>,
    chase_at: Instant,
    chases: u32,
    /// It does not wait for a tick to ask again.
    is_hurried: bool,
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
}

/// All the shards of a wide group ask the same decider, which on a busy machine is only slowed by that.
fn chase_wait(membership: &GroupMembership, chases: u32, net: &Net) -> Span {
    let wait = CHASE_AFTER + CHASE_PER_MEMBER * i64::from(membership.size) + net.unease();
    (wait * i64::from(chases.max(1))).min(CHASE_WAIT_MAX)
}

fn group_of(id: MessageId, message: &Message) -> Option<(GroupId, GroupMembership)> {
    let membership = *message.group.as_deref()?;
    Some((membership.group(id.stream.party.address(message.sender)), membership))
}

pub(super) fn group_of_item(item: &Item) -> Option<(GroupId, GroupMembership)> {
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
            told: None,
            serial: 0,
            gives_up: None,
            not_before: Instant::LONG_AGO,
            voted: Vec::new(),
            chase_at: Instant::NEVER,
            chases: 0,
            is_hurried: false,
            gave_way_at: Instant::LONG_AGO,
        });
        members.items.push(number);
        // Over a link that has long been quiet, its vote would seem older than the group's deadline.
        self.host.net.needs_sample(Party::Shard(membership.decider), || message.expires() - self.now.upper);
        self.leader.agenda.index_promises();
        let booking = self.booking(group, &membership, message);
        let rivals = self.occupancy(message.target).members.add(number, booking);
        let is_waitlisted = membership.formed.is_none()
            && matches!(self.state.inbox.item(id.stream, id.seq), Some(Slot::Pending { inbound, .. }) if inbound.waitlisted);
        if is_waitlisted {
            // The other shards must hear of it before they give up on their own.
            let at = message.expires()
                - self.plan(message.target, message.kind).1
                - self.steps(&membership).spare();
            self.leader.groups.entry(group).and_modify(|members| members.gives_up = Some(at));
            self.leader.groups_due = self.leader.groups_due.min(self.leader.timeline.when_upper(at));
        }
        if rivals >= QUEUED {
            self.leader.crowded_until = self.host.net.now() + CROWDED_FOR;
            if !membership.is_wide() {
                self.vote_soon(group);
            }
        }
        self.leader.eager |= self.is_crowded()
            || booking.last_start - self.now.upper < self.host.net.step.tick * HURRIED_TICKS;
    }

    pub(super) fn leave_group(&mut self, id: MessageId, message: &Message, number: u64, status: &Status) {
        let Some((group, _)) = group_of(id, message) else { return };
        self.set_standing(number, message.target, Standing::Away);
        let waiting = &mut self.occupancy(message.target).members;
        waiting.remove(number);
        // The next group need not wait for a tick.
        let has_next = waiting.len() > 0;
        self.leader.eager |= has_next;
        if let Some(members) = self.leader.groups.get_mut(&group) {
            members.items.retain(|&item| item != number);
            members.ready.remove(&number);
            if members.items.is_empty() {
                self.leader.groups.remove(&group);
            }
        }
        match status {
            Status::Missed(reason) | Status::Refused(reason)
                if !matches!(**reason, Reason::GroupAborted { .. }) =>
            {
                self.vote_no(id, message, (**reason).clone(), matches!(status, Status::Refused(_)))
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
        // The other members should hear of it before their windows close, or they take a turn in a queue.
        let step = self.host.net.step;
        let is_urgent = self.is_crowded() || message.expires() - self.now.upper < step.tick * LAZY_TICKS;
        self.seal_by(if is_urgent && !step.strained {
            step.at_once(Lane::Prompt)
        } else {
            step.within(Span::ZERO)
        });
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
        let pressing = self.pressed_by(number).map(|other| other.to_hurry());
        self.leader.agenda.lend(self.now.upper, pressing.flatten(), due);
        if pressing.is_some() {
            self.step_back(number, Standing::Away);
            self.leader.agenda.set_alarm(number, now + self.host.net.step.tick / 4, false);
            self.occupancy(slot).parked.push(number);
        } else if let Some(cleared) = cleared {
            self.set_standing(number, slot, Standing::Begun);
            if !membership.ordered || membership.index <= cleared {
                return Some(round);
            }
        } else if let Some(until) =
            self.leader.actors.get(&slot)?.members.blocked_until(number, self.now.upper)
        {
            self.step_back(number, Standing::Waiting);
            self.recall_at(number, until);
            self.occupancy(slot).parked.push(number);
        } else if self.leader.groups.get_mut(&group)?.ready.insert(number) {
            self.set_standing(number, slot, Standing::Ready);
            // The word to go should not find the worker in a long batch.
            self.leader.pressed_at = now;
            self.vote_soon(group);
        }
        self.leader.agenda.get_mut(number)?.held_by = Some(Box::new(votes_missing()));
        None
    }

    /// Takes back the word that this member is ready. The decider may have said go already.
    pub(super) fn step_back(&mut self, number: u64, standing: Standing) {
        let Some(item) = self.leader.agenda.get(number) else { return };
        let (slot, Some((group, _))) = (item.slot, group_of_item(item)) else { return };
        let members = self.leader.groups.get_mut(&group);
        if members.is_some_and(|members| members.cleared.is_none() && members.ready.remove(&number)) {
            self.vote_soon(group);
        }
        self.set_standing(number, slot, standing);
    }

    pub(super) fn has_begun(&self, number: u64) -> bool {
        let group = self.leader.agenda.get(number).and_then(group_of_item);
        group.and_then(|(group, _)| self.leader.groups.get(&group)).is_some_and(|it| it.cleared.is_some())
    }

    /// Whether an item is a member that cannot wait for a tick, with this much time left.
    pub(super) fn is_hurried_member(&self, item: &Item, left: Span) -> bool {
        group_of_item(item).is_some_and(|(_, membership)| {
            let hold = self.steps(&membership).hold(&membership, item.cost);
            self.is_crowded() || left < self.host.net.step.tick * LAZY_TICKS + hold
        })
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.host.net.now() < self.leader.crowded_until && !self.host.net.step.strained
    }

    /// Asks for a new round of this member's group, which frees all its actors.
    pub(super) fn give_way(&mut self, number: u64) {
        let Some((group, _)) = self.leader.agenda.get(number).and_then(group_of_item) else { return };
        let Some(members) = self.leader.groups.get_mut(&group) else { return };
        let (&mut Members { membership, sent, round, .. }, step) = (&mut *members, self.host.net.step);
        if step.now - members.gave_way_at >= step.tick / 2 {
            members.gave_way_at = step.now;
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
        self.set_standing(member, slot, Standing::Begun);
        // The actor is held until the verdict, so nothing on the way to that may linger.
        self.seal_by(self.host.net.step.at_once(Lane::Prompt));
        self.after_commit(AfterCommit::Vote { group, round, member });
    }

    pub(super) fn count_committed(&mut self, group: GroupId, round: u32, member: u64) {
        if let Some(members) = self.leader.groups.get_mut(&group).filter(|members| members.round == round) {
            members.voted.push(member);
            if let Some((_, ended)) = self.leader.agenda.get(member).and_then(|item| item.ran) {
                self.leader.commit_time.observe(self.now.lower - ended.lower);
            }
            self.vote_soon(group);
        }
    }

    fn vote_soon(&mut self, group: GroupId) {
        if !self.leader.new_votes.contains(&group) {
            self.leader.new_votes.push(group);
        }
    }

    pub(super) fn send_new_votes(&mut self) {
        while let Some(group) = self.leader.new_votes.pop() {
            self.send_vote(group, false);
        }
    }

    /// Does what has come due for members and for the groups that this shard decides.
    pub(super) fn tend_groups(&mut self) {
        let step = self.host.net.step;
        if step.on_tick || self.leader.groups_due <= step.now {
            self.leader.groups_due = Instant::NEVER;
            self.chase_verdicts();
            self.ask_stragglers();
        }
        if step.on_tick {
            self.review_tallies();
        }
    }

    /// Members that hear nothing ask again, and give way to what cannot wait any longer.
    fn chase_verdicts(&mut self) {
        let (now, mut next) = (self.host.net.now(), Instant::NEVER);
        let (mut overdue, mut holding, mut hopeless) = (Vec::new(), Vec::new(), Vec::new());
        for (&group, members) in &mut self.leader.groups {
            if members.chase_at <= now {
                members.chases += 1;
                overdue.push(group);
            } else if members.is_hurried {
                next = next.min(members.chase_at);
            }
            match members.gives_up {
                Some(at) if self.now.upper < at => {
                    next = next.min(self.leader.timeline.when_upper(at + Span(1)))
                }
                Some(_) => hopeless.extend_from_slice(&members.items),
                None => {}
            }
            holding.extend_from_slice(&members.voted);
        }
        self.leader.groups_due = next;
        overdue.into_iter().for_each(|group| self.send_vote(group, true));
        holding.retain(|&member| self.pressed_by(member).is_some());
        holding.into_iter().for_each(|member| self.give_way(member));
        for number in hopeless {
            let waiting = self.leader.agenda.get(number).filter(|item| item.is_waiting());
            if let Some((_, inbound)) = waiting.and_then(Item::message) {
                self.end(number, Status::refused(self.too_short(&inbound.message)));
            }
        }
    }

    /// `again` is for a vote that has had no answer.
    fn send_vote(&mut self, group: GroupId, again: bool) {
        let Some(members) = self.leader.groups.get(&group) else { return };
        let (&Members { membership, sent, round, serial, .. }, net) = (members, &self.host.net);
        let (has_run, steps, step) = (!members.voted.is_empty(), self.steps(&membership), net.step);
        let numbers = if has_run { &members.voted } else { &members.items };
        let items = || numbers.iter().filter_map(|&number| self.leader.agenda.get(number));
        // Some of its members are of no use to the decider.
        let stands = has_run || members.cleared.is_some() || members.ready.len() == numbers.len();
        let count = if stands { numbers.len() as u16 } else { 0 };
        let is_first_word = serial == 0 && members.ready.is_empty();
        if !has_run && !again && members.told.unwrap_or(0) == count && !is_first_word {
            return;
        }
        let needs = items().fold(Span::ZERO, |sum, it| sum + it.cost);
        let hold = steps.hold(&membership, items().map(|item| item.cost).max().unwrap_or_default());
        let left = items().map(|item| item.due - self.now.upper).min().unwrap_or_default();
        // Where groups queue for an actor, each one's wait adds to the next one's.
        let is_alone =
            items().all(|item| self.leader.actors.get(&item.slot).is_none_or(|it| it.members.len() == 1));
        let has_time = is_alone && !self.is_crowded() && left > step.tick * LAZY_TICKS + hold * 2;
        // Other turns go ahead of a wide group's, but other groups do not.
        let patient = !self.is_crowded() && items().all(|item| self.holds_up_nothing(item));
        let chain = if membership.ordered { needs + steps.hand_on() * count.into() } else { Span::ZERO };
        let ballot = match has_run {
            true => Ballot::Yes(count),
            false => Ballot::Ready { count, needs, chain, is_doubtful: members.gives_up.is_some(), serial },
        };
        let vote = Vote { patient, ..self.vote(group, membership, sent, round, ballot) };
        let places = items().filter(|_| has_run).filter_map(group_of_item);
        let latest = places.map(|(_, membership)| membership).max_by_key(|membership| membership.index);
        let is_lazy = if again { patient } else { !has_run && (has_time || patient) };
        let chases = if again { members.chases } else { 0 };
        // The first repeat is for a lost packet, and the later ones for a lost leader.
        let to_all = again && !(members.is_hurried && chases == 1);
        let is_hurried = !patient
            && !membership.is_wide()
            && chases == 0
            && (left < step.tick * HURRIED_TICKS || has_run && !is_alone);
        let wait = match (is_hurried, has_run) {
            (true, true) => steps.hand_on() * 3 + needs + net.unease(),
            (true, false) => steps.round_trip * 3 + net.unease(),
            (false, _) => chase_wait(&membership, chases, net) + step.tick * if is_lazy { 2 } else { 0 },
        };
        let send_by = step.at_once(if is_lazy { Lane::Lazy } else { Lane::Prompt });
        self.tell_with(send_by, membership.decider, GroupMessage::Vote(vote), to_all);
        if let Some(GroupMembership { next: Some(next), index, .. }) = latest {
            self.tell(next, GroupMessage::Go { group, round, index: index + 1 }, to_all);
        }
        let Some(members) = self.leader.groups.get_mut(&group) else { return };
        (members.told, members.serial, members.chases) = (Some(count), serial + 1, chases);
        members.chase_at = if stands { step.now + wait } else { Instant::NEVER };
        members.is_hurried = is_hurried;
        if is_hurried {
            self.leader.groups_due = self.leader.groups_due.min(members.chase_at);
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
            // One that keeps failing leaves its actors to others for longer.
            Verdict::Retry => {
                let pause = Span::micros(3_000 + scatter((group, round), 8_000) as i64);
                self.enter_round(group, round, if round == 1 { pause / 8 } else { pause })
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
        members.told = None;
        for number in members.items.clone() {
            self.step_back(number, Standing::Away);
            self.leader.agenda.wake(number);
        }
        self.leader.eager = true;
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
            let expires = self.leader.timeline.when_upper(inbound.message.expires());
            if let Some((_, since)) = item.ran {
                self.note_held(slot, since.upper);
            }
            self.log_deliveries(vec![Op::Resolve { id, counts }], counts.then_some(number).as_slice());
            if !counts {
                self.leader.agenda.put_back(self.now.upper, number);
                self.leader.agenda.set_alarm(number, expires, false);
            }
            let actor = self.occupancy(slot);
            (actor.provisional, actor.redoable_in) = (None, None);
            self.unpark(slot);
        }
    }

    fn vote(
        &self,
        group: GroupId,
        membership: GroupMembership,
        sent: Moment,
        round: u32,
        ballot: Ballot,
    ) -> Vote {
        let (stamp, GroupMembership { size, deadline, .. }) =
            (Stamp { at: self.host.net.now(), moment: self.now }, membership);
        let (shard, leader) = (self.leader.shard, self.leader.leadership);
        Vote { group, shard, leader, round, size, ballot, patient: false, stamp, sent, deadline }
    }

    /// With `to_all`, a follower passes it on in case the shard has a new leader.
    pub(super) fn tell(&mut self, shard: ShardId, message: GroupMessage, to_all: bool) {
        self.tell_with(self.host.net.step.at_once(Lane::Prompt), shard, message, to_all);
    }

    fn tell_with(&mut self, send_by: SendBy, shard: ShardId, message: GroupMessage, to_all: bool) {
        let (net, frame) = (&mut self.host.net, frame(shard, message));
        if to_all {
            net.send_to_replicas(shard, send_by, &frame);
            net.doubt_replicas(shard);
        } else {
            net.send_to(Party::Shard(shard), send_by, frame);
        }
    }
}

pub(super) fn votes_missing() -> Reason {
    Reason::GroupAborted { member: None, why: Box::new(Reason::VotesMissing) }
}

pub(super) fn frame(to: ShardId, message: GroupMessage) -> Frame {
    Frame::Group { to, forwarded: false, message }
}
