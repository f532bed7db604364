//! What the rest of a leader means for its groups: the members' workers, and their actors' accepted messages.

use super::{
    Joiner, Outlook, Participant, Present, Promise, Surroundings,
    calendar::{BACKLOG, CHEAP},
};
use crate::{
    Job, Part, ShardId, Span, UpperTime,
    group::{GroupId, GroupMembership, Layer},
    leader::{
        admission::claims::VERDICT_WAIT,
        execute::Executor,
        schedule::{Item, LONG_TURN, Queue, Schedule, WAKE_UP, Work},
        sets::Sets,
        staged::Staging,
    },
    net::Net,
    rules::Rules,
    state::State,
    stream::{Inbound, Message, MessageId, Party},
};

/// Of an actor's accepted messages, or of a member's predecessors, only this many are looked at one by one.
const LOOKED_AT_MAX: usize = 64;
/// Each batch that goes ahead of a member loads and saves the state once more.
const REDONE_BYTES_MAX: usize = 16 << 10;

pub(in crate::leader) fn group_of(id: MessageId, message: &Message) -> Option<(GroupId, GroupMembership)> {
    let membership = *message.group.as_deref()?;
    Some((membership.group(id.stream.party.address(message.sender)), membership))
}

pub(in crate::leader) fn group_of_item(item: &Item) -> Option<(GroupId, GroupMembership)> {
    item.message().and_then(|(id, inbound)| group_of(id, &inbound.message))
}

impl Joiner {
    /// It is taken to be new, promised nothing, no stop, and to share its actor with no other group.
    pub(in crate::leader) fn of(id: MessageId, message: &Message, number: u64, cost: Span) -> Option<Self> {
        let (group, membership) = group_of(id, message)?;
        Some(Self {
            group,
            membership,
            number,
            actor: message.target,
            sender: id.stream.party.address(message.sender),
            priority: id.stream.track.priority(),
            cost,
            layer: Layer::Both,
            sent: membership.began(message.sent),
            opens: message.opens(),
            expires: message.expires(),
            is_promised: false,
            is_inherited: false,
            is_stop: false,
        })
    }

    pub(in crate::leader) fn logged(self, inbound: &Inbound, is_inherited: bool) -> Self {
        let is_promised = self.membership.formed.is_some() || !inbound.best_effort;
        Self { priority: inbound.priority, is_promised, is_inherited, ..self }
    }
}

/// The parts of a leader that its groups read.
pub(in crate::leader) struct Around<'a> {
    pub schedule: &'a Schedule,
    pub executor: &'a Executor,
    pub staging: &'a Staging,
    pub rules: &'a Rules,
    pub sets: &'a Sets,
    pub state: &'a State,
    pub net: &'a Net,
    pub at: Present,
}

impl Around<'_> {
    /// Whether this member's turn can be run again at no great cost.
    pub(in crate::leader) fn is_redoable(&self, member: &Item) -> bool {
        member.message().is_some_and(|(_, it)| self.layer_of(&it.message, member.cost) == Layer::Lower)
    }

    /// The layer that a member of this cost allows. Rules, and the next member of an ordered group, rest on when a turn
    /// ran, so it is not run again. Nor is a resume, which would undo any stop that has run meanwhile.
    pub(in crate::leader) fn layer_of(&self, message: &Message, cost: Span) -> Layer {
        let saved =
            self.state.actors.get(&message.target).map(|actor| actor.saved[Part::Body as usize].len());
        let is_light = cost <= Job::BRIEF && saved.is_some_and(|bytes| bytes <= REDONE_BYTES_MAX);
        match message.group.as_deref().filter(|_| is_light) {
            Some(group) if !group.is_wide() => Layer::Upper,
            Some(group)
                if group.is_wide()
                    && !group.ordered
                    && !self.rules.watches(message.kind)
                    && !self.rules.may_resume(message.kind) =>
            {
                Layer::Lower
            }
            _ => Layer::Both,
        }
    }

    /// The wide group's member that has a provisional turn of this actor, and whether others can go ahead of it now.
    fn wide_holder(&self, slot: u32) -> Option<(&Item, bool)> {
        let (member, redoable_in) = self.executor.lowest_holder(slot)?;
        let holder = self.schedule.get(member)?;
        group_of_item(holder).filter(|(_, membership)| membership.is_wide())?;
        Some((holder, redoable_in.is_some_and(|era| self.net.eras.is_in(era))))
    }

    /// Whether a short turn from this queue can go ahead of a wide group's provisional one.
    fn can_pass(&self, slot: u32, queue: Option<Queue>, cost: Span) -> bool {
        cost <= LONG_TURN
            && self.wide_holder(slot).is_some_and(|(it, is_open)| is_open && it.queue() != queue)
    }

    /// An actor's accepted messages that could run, apart from those that must follow this member.
    pub(in crate::leader) fn promises(
        &self,
        slot: u32,
        member: Option<u64>,
    ) -> impl Iterator<Item = (u64, Promise)> {
        let schedule = self.schedule;
        self.runnable(slot, member).map(move |(number, item, expires, own, is_last)| {
            let mut work = schedule.work_due_by(slot, expires).max(own);
            if is_last {
                work = work.max(expires - schedule.latest_start(slot, expires));
            }
            let own = match item.previous.and_then(|previous| schedule.get(previous)) {
                _ if is_last => schedule.backlog_at_most(slot),
                // Those ahead of it have later deadlines of their own, and so are not counted yet.
                Some(ahead) if ahead.message().is_some_and(|(_, it)| it.message.expires() > expires) => {
                    own.max(self.queue_takes(ahead).min(work))
                }
                _ => own,
            };
            let (opens, can_pass) = (item.opens(), self.can_pass(slot, item.queue(), item.cost));
            (number, Promise { opens, expires, cost: item.cost, own, work, can_pass })
        })
    }

    /// About what the messages of this one's queue take.
    fn queue_takes(&self, item: &Item) -> Span {
        let queue = item.queue().filter(|_| item.is_waiting() && group_of_item(item).is_none());
        item.cost * queue.map_or(0, |queue| self.schedule.length(queue)) as i64
    }

    /// Those messages, each with its deadline, the cost of all so far, and whether it stands for all the rest.
    fn runnable(
        &self,
        slot: u32,
        member: Option<u64>,
    ) -> impl Iterator<Item = (u64, &Item, UpperTime, Span, bool)> {
        let (schedule, mut own) = (self.schedule, Span::ZERO);
        let line = member.and_then(|it| schedule.get(it)?.queue());
        schedule.promised(slot).take(LOOKED_AT_MAX).enumerate().filter_map(
            move |(count, (number, item, expires))| {
                let first = item.queue().and_then(|queue| schedule.first_of(queue))?;
                let follows = item.queue() == line && Some(number) > member;
                // The group may be the very thing that a rule waits for.
                if follows || first.is_held_by_rule() || !item.is_waiting() || group_of_item(item).is_some() {
                    return None;
                }
                own += item.cost;
                Some((number, item, expires, own, count + 1 == LOOKED_AT_MAX))
            },
        )
    }

    /// The work that hurrying this turn would take along, unless that is a backlog, or includes a member, which would
    /// then pass the very turns that should go first. Predecessors that have begun, or have been hurried, add nothing.
    pub(in crate::leader) fn taken_along(&self, number: u64) -> Option<Span> {
        let (schedule, now) = (self.schedule, self.at.now.upper);
        let before = std::iter::successors(schedule.get(number), |it| schedule.get(it.previous?)).skip(1);
        let taken_along = before.take_while(|it| (it.due > now || it.is_member()) && it.is_waiting());
        taken_along.enumerate().try_fold(Span::ZERO, |work, (count, earlier)| {
            Some(work + earlier.cost)
                .filter(|&work| work <= BACKLOG && count < LOOKED_AT_MAX && !earlier.is_member())
        })
    }

    /// How much of its window its actor's groups may take from a message that is no member, if it ends in time
    /// however they run.
    pub(in crate::leader) fn delay_beside_holds(
        &self,
        participant: &Participant,
        id: MessageId,
        message: &Message,
        cost: Span,
    ) -> Option<Span> {
        let (slot, expires) = (message.target, message.expires());
        let queue = Queue::Channel { party: id.stream.party, sender: message.sender, slot, part: Part::Body };
        let own = cost
            + match self.runnable(slot, None).take_while(|&(_, _, due, ..)| due <= expires).last() {
                Some((.., true)) => self.schedule.backlog_at_most(slot),
                Some((.., own, false)) => own,
                None => Span::ZERO,
            };
        let last = self.schedule.backwards(queue).next().map(|(_, last)| last);
        let lent_to = last.filter(|last| last.due > expires);
        let own = own.max(cost + lent_to.map_or(Span::ZERO, |last| self.queue_takes(last)));
        let last = last.map_or(UpperTime::LONG_AGO, Item::opens);
        // A booking can move until its group is accepted, so only the deadline bounds the wait for one.
        let members = participant.last_deadline(slot, id.stream.party.address(message.sender));
        let opens = self.at.upper(message.opens()).max(last).max(members + VERDICT_WAIT);
        let (work, can_pass) = (
            (self.schedule.work_due_by(slot, expires) + cost).max(own),
            self.can_pass(slot, Some(queue), cost),
        );
        let promise = Promise { opens, expires, cost, own, work, can_pass };
        participant.delay(slot, &promise, &self.at).filter(|&delay| opens + delay + work <= expires)
    }

    /// If an ordinary turn would make a group late and can wait for it, until when.
    pub(in crate::leader) fn yields_until(
        &self,
        participant: &Participant,
        number: u64,
        item: &Item,
    ) -> Option<UpperTime> {
        let (now, shares_worker) =
            (self.at.now.upper, |member| self.schedule.share_a_worker([member, number]));
        // A timer that names no deadline cannot miss.
        if item.is_long()
            && matches!(item.work, Work::Timer { carried: None, .. })
            && let Some(deadline) = participant.would_miss(item.slot, now, now + item.takes())
        {
            return Some(deadline);
        }
        if item.cost <= CHEAP {
            return None;
        }
        let over = participant
            .in_the_way(item.slot, item.cost, now)
            .or_else(|| item.is_long().then(|| participant.expected_until(shares_worker, now))?)
            .or_else(|| {
                item.is_long().then(|| participant.in_the_way_on_worker(shares_worker, item.cost, now))?
            })?;
        // A large timer turn that has given way would only be undone again. Its actor takes no new group meanwhile.
        let would_be_undone = item.work.seen().is_none()
            && self.staging.has_given_way(item.slot)
            && participant.is_held(item.slot);
        if would_be_undone || item.is_long() && item.next.is_none() && item.is_best_effort() {
            return Some(over);
        }
        let schedule = self.schedule;
        let mut latest = item.due - schedule.work_due_by(item.slot, item.due).max(item.cost);
        if item.is_long() {
            // A timer that names no deadline cannot miss, and the group can.
            let grace = if item.work.seen().is_none() { VERDICT_WAIT } else { Span::ZERO };
            // Its worker may stand idle meanwhile, at the cost of the turns that are due after it.
            latest = (latest + grace).min(schedule.latest_start_for_later(item));
        }
        (over <= latest).then_some(over)
    }
}

impl Surroundings for Around<'_> {
    fn round_trip(&self, shard: ShardId) -> Span {
        self.net.round_trip(Party::Shard(shard))
    }

    fn first_room(&self, member: u64, from: UpperTime, width: Span) -> UpperTime {
        self.schedule.first_room(self.at.now.upper, member, from, width)
    }

    fn first_lull(&self, member: u64, mut from: UpperTime, length: Span) -> UpperTime {
        let Some(slot) = self.schedule.get(member).map(|item| item.slot) else { return from };
        let Some((.., unseen)) = self.schedule.promised(slot).nth(LOOKED_AT_MAX) else { return from };
        for (_, item, expires) in
            self.schedule.promised_after(slot, Some((slot, from.max(unseen), 0))).take(LOOKED_AT_MAX * 4)
        {
            if from + length + item.cost <= expires {
                break;
            } else if from < item.opens() + WAKE_UP + item.cost && self.at.now.upper < item.opens() {
                from = expires.min(item.opens() + WAKE_UP + item.cost);
            }
        }
        from
    }

    fn can_go_first(&self, member: u64, work: Span) -> bool {
        self.schedule.can_go_first(self.at.now.upper, member, work)
    }

    fn outlook(&self, member: u64) -> Outlook {
        let (schedule, now) = (self.schedule, self.at.now.upper);
        let Some(item) = schedule.get(member) else { return Outlook::default() };
        let before =
            std::iter::successors(Some(item), |it| schedule.get(it.previous?)).skip(1).take(LOOKED_AT_MAX);
        let (mut wait, mut ahead, mut is_behind) = (Span::ZERO, Span::ZERO, false);
        let is_cut_short = before.clone().count() == LOOKED_AT_MAX;
        for earlier in before.filter(|it| group_of_item(it).is_none()) {
            (ahead, is_behind) = (ahead + earlier.cost, true);
            wait = wait.max(earlier.opens().max(now) + ahead - now);
        }
        if is_behind && is_cut_short {
            // All that are ahead of it are due no later than it is.
            wait = wait.max(schedule.work_due_by(item.slot, item.due));
        }
        let is_held = item.is_held_by_rule()
            || item.queue().and_then(|it| schedule.first_of(it)).is_some_and(Item::is_held_by_rule);
        Outlook {
            wait,
            start_up: (schedule.backlog_at_most(item.slot) - item.takes() * 2).clamp(Span::ZERO, LONG_TURN),
            is_blocked: is_behind
                || is_held
                || schedule.long_turn_until(member) > now + LONG_TURN && !schedule.could_visit(member)
                || self.state.actors.get(&item.slot).is_none_or(|actor| !actor.started),
            is_held_by_rule: is_held,
            awaits_set: self.sets.holds(item.slot),
            has_long_turn: schedule.long_turn_until(member) > now,
            has_large_turn: self.staging.wants_actor(item.slot),
            cannot_pass: self.wide_holder(item.slot).is_some_and(|(holder, is_open)| {
                !is_open || holder.message().is_some_and(|(_, it)| it.message.expires() <= now + self.at.tick)
            }),
            promises: self.promises(item.slot, Some(member)).map(|(_, promise)| promise).collect(),
            timers: item
                .message()
                .map_or(Span::ZERO, |(_, it)| schedule.long_timers_take(item.slot, it.message.expires())),
        }
    }
}
