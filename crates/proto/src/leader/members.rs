//! A shard's side of a group: its members run provisionally, it votes, and it follows the verdict.

use super::{
    Leading,
    agenda::{Item, Stage},
    commits::AfterCommit,
};
use crate::{
    ActorId, Instant, Lane, Moment, Reason, ShardId, Span,
    group::{Ballot, GroupId, GroupMessage, Membership, Verdict, Vote, precedence, scatter},
    net::{
        Net,
        frame::{Frame, Stamp},
    },
    state::Op,
    stream::{Message, MessageId, Party, Slot, Status},
};

const CHASE_AFTER: Span = Span::millis(12);
const CHASE_PER_MEMBER: Span = Span::micros(50);
const CHASE_WAIT_MAX: Span = Span::millis(200);
/// Most groups are decided sooner than this, so one that is in the way is first waited for.
const GIVE_WAY_AFTER: Span = Span::millis(4);

/// A group's members in this shard.
#[derive(Debug)]
pub(super) struct Members {
    membership: Membership,
    sent: Moment,
    items: Vec<u64>,
    round: u32,
    /// The latest [`GroupMessage::Go`] of this round.
    cleared: Option<u16>,
    /// How many the decider has been told are ready.
    ready: usize,
    /// After a retry, other work gets the actors first.
    not_before: Instant,
    /// The items whose provisional turns of this round are committed.
    voted: Vec<u64>,
    chase_at: Instant,
    chases: u32,
    /// Since when a group that takes precedence has been waiting for one of these actors.
    in_the_way_since: Option<Instant>,
}

impl Members {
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

fn group_of_item(item: &Item) -> Option<(GroupId, Membership)> {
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
            ready: 0,
            not_before: Instant::LONG_AGO,
            voted: Vec::new(),
            chase_at: Instant::NEVER,
            chases: 0,
            in_the_way_since: None,
        });
        members.items.push(number);
        self.occupancy(message.target).members.push(number);
    }

    pub(super) fn leave_group(&mut self, id: MessageId, message: &Message, number: u64, status: &Status) {
        let Some((group, _)) = group_of(id, message) else { return };
        self.occupancy(message.target).members.retain(|&item| item != number);
        if let Some(members) = self.leader.groups.get_mut(&group) {
            members.items.retain(|&item| item != number);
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
        self.send_after_commit(Party::Shard(membership.decider), frame(membership.decider, vote));
    }

    pub(super) fn round_of(&self, number: u64) -> Option<u32> {
        let (group, _) = group_of_item(self.leader.agenda.get(number)?)?;
        self.leader.groups.get(&group).map(|members| members.round)
    }

    /// The round in which this member may run now. Otherwise it is woken when that changes.
    pub(super) fn clear_member(&mut self, number: u64, id: MessageId, message: &Message) -> Option<u32> {
        let (group, membership) = group_of(id, message)?;
        let members = self.leader.groups.get_mut(&group)?;
        if members.not_before > self.host.net.now() {
            self.leader.agenda.set_alarm(number, members.not_before, true);
            return None;
        }
        if members.cleared.is_some_and(|cleared| !membership.ordered || membership.index <= cleared) {
            return Some(members.round);
        }
        if members.cleared.is_none() && members.ready < members.items.len() {
            (members.ready, members.chase_at) = (members.items.len(), members.next_chase(&self.host.net));
            self.send_vote(group, false);
        }
        self.leader.agenda.get_mut(number)?.held_by = Some(Box::new(votes_missing()));
        None
    }

    /// An item waits for its actor. If both belong to groups, the one that takes precedence is remembered.
    pub(super) fn note_contention(&mut self, number: u64, slot: u32) {
        let Some(holder) = self.leader.actors.get(&slot).and_then(|actor| actor.provisional) else { return };
        let Some((group, membership)) = self.leader.agenda.get(number).and_then(group_of_item) else {
            return;
        };
        if let Some(held) = self.leader.groups.get_mut(&holder)
            && precedence(group, membership.size) < precedence(holder, held.membership.size)
        {
            held.in_the_way_since.get_or_insert(self.host.net.now());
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
        self.leader.agenda.start(member, Stage::Provisional);
        if let (Some(item), Some(members)) =
            (self.leader.agenda.get_mut(member), self.leader.groups.get_mut(&group))
        {
            (item.ran, members.round) = (Some(ran), members.round.max(round));
        }
        self.occupancy(slot).provisional = Some(group);
        // The actor is held until the verdict, so nothing on the way to that may linger.
        self.hasten(self.host.net.pace.at_once(Lane::Prompt));
        self.after_commit(AfterCommit::Vote { group, round, member });
    }

    pub(super) fn count_committed(&mut self, group: GroupId, round: u32, member: u64) {
        if let Some(members) = self.leader.groups.get_mut(&group).filter(|members| members.round == round) {
            members.voted.push(member);
            members.chases = 0;
            members.chase_at = members.next_chase(&self.host.net);
            if !self.leader.new_votes.contains(&group) {
                self.leader.new_votes.push(group);
            }
        }
    }

    pub(super) fn send_new_votes(&mut self) {
        while let Some(group) = self.leader.new_votes.pop() {
            self.send_vote(group, false);
        }
    }

    /// Members that hear nothing ask again.
    pub(super) fn chase_verdicts(&mut self) {
        let now = self.host.net.now();
        let (mut overdue, mut in_the_way) = (Vec::new(), Vec::new());
        for (&group, members) in &mut self.leader.groups {
            if members.chase_at <= now {
                members.chase_at = members.next_chase(&self.host.net);
                members.chases += 1;
                overdue.push(group);
            }
            if members.in_the_way_since.take_if(|since| now - *since >= GIVE_WAY_AFTER).is_some() {
                in_the_way.push((group, members.membership, members.sent, members.round));
            }
        }
        overdue.into_iter().for_each(|group| self.send_vote(group, true));
        for (group, membership, sent, round) in in_the_way {
            self.tell(membership.decider, self.vote(group, membership, sent, round, Ballot::GiveWay), false);
        }
    }

    fn send_vote(&mut self, group: GroupId, to_all: bool) {
        let Some(members) = self.leader.groups.get(&group) else { return };
        let Members { membership, sent, round, .. } = *members;
        let ballot = if members.voted.is_empty() {
            let costs =
                members.items.iter().filter_map(|&item| self.leader.agenda.get(item)).map(|item| item.cost);
            Ballot::Ready {
                count: members.items.len() as u16,
                needs: costs.fold(Span::ZERO, |sum, cost| sum + cost),
            }
        } else {
            Ballot::Yes(members.voted.len() as u16)
        };
        let vote = self.vote(group, membership, sent, round, ballot);
        let places = members.voted.iter().filter_map(|&item| group_of_item(self.leader.agenda.get(item)?));
        let latest = places.map(|(_, membership)| membership).max_by_key(|membership| membership.index);
        self.tell(membership.decider, vote, to_all);
        if let Some(Membership { next: Some(next), index, .. }) = latest {
            self.tell(next, GroupMessage::Go { group, round, index: index + 1 }, to_all);
        }
    }

    pub(super) fn handle_go(&mut self, group: GroupId, round: u32, index: u16) {
        self.enter_round(group, round, Span::ZERO);
        if let Some(members) = self.leader.groups.get_mut(&group).filter(|members| members.round == round) {
            (members.cleared, members.not_before) = (members.cleared.max(Some(index)), Instant::LONG_AGO);
            members.items.iter().for_each(|&item| self.leader.agenda.wake(item));
            self.leader.eager = true;
        }
    }

    pub(super) fn handle_verdict(&mut self, group: GroupId, decider: ShardId, round: u32, verdict: Verdict) {
        match verdict {
            // Groups that were in each other's way come back at different times.
            Verdict::Retry => {
                self.enter_round(group, round, Span::micros(3_000 + scatter((group, round), 8_000) as i64))
            }
            Verdict::Commit => {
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
        (members.chase_at, members.in_the_way_since) = (Instant::NEVER, None);
        members.voted.clear();
        members.ready = 0;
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
            self.occupancy(slot).provisional = None;
            self.unpark(slot);
        }
    }

    fn vote(
        &self,
        group: GroupId,
        membership: Membership,
        sent: Moment,
        round: u32,
        ballot: Ballot,
    ) -> GroupMessage {
        let (stamp, Membership { size, deadline, .. }) =
            (Stamp { at: self.host.net.now(), moment: self.now }, membership);
        GroupMessage::Vote(Vote {
            group,
            shard: self.leader.shard,
            leader: self.leader.leadership,
            round,
            size,
            ballot,
            stamp,
            sent,
            deadline,
        })
    }

    /// With `to_all`, a follower passes it on in case the shard has a new leader.
    pub(super) fn tell(&mut self, shard: ShardId, message: GroupMessage, to_all: bool) {
        let (net, frame) = (&mut self.host.net, frame(shard, message));
        let haste = net.pace.at_once(Lane::Prompt);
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
