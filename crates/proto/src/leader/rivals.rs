//! When a group may take an actor, and when it must let go.
//!
//! Nobody knows how long a group will hold an actor, but a new round frees it within two round trips. So a group
//! does not start while an accepted message is running out of time, and gives way to one that begins to.
//!
//! Groups that want the same actors take turns by its [roster](super::roster). If two start together all the same,
//! one gives way at once.

use super::{
    Leading,
    admission::VERDICT_WAIT,
    members::group_of_item,
    roster::Standing,
    schedule::{Item, Stage},
};
use crate::{
    Reason, Span, UpperTime,
    stream::{Message, Party},
};

/// Of an actor's accepted messages, only this many are looked at one by one.
const LOOKED_AT_MAX: usize = 64;
/// A wait for a rival that would leave fewer ticks than this does not end by a tick.
const EXACT_TICKS: i64 = 4;

/// An accepted message that a group may keep from its actor for too long.
pub(super) struct Endangered<'a> {
    number: u64,
    item: &'a Item,
    /// When the actor must be free, for this and all that is due before it to end in time.
    free_by: UpperTime,
    /// It would have time to run after the group, if it were the only one.
    is_backlog: bool,
}

impl Endangered<'_> {
    /// A whole backlog that took on the group's deadline would make other actors' messages miss.
    pub(super) fn to_hurry(&self) -> Option<u64> {
        (!self.is_backlog).then_some(self.number)
    }
}

impl Leading<'_> {
    /// The accepted messages that would miss if this member's group held their actor to its end.
    fn endangered<'a>(&'a self, member: &'a Message) -> impl Iterator<Item = Endangered<'a>> {
        let (schedule, over, mut work) = (&self.leader.agenda, member.expires() + VERDICT_WAIT, Span::ZERO);
        let promised = schedule.promised(member.target).take(LOOKED_AT_MAX).enumerate();
        promised.filter_map(move |(count, (number, item, expires))| {
            work += item.cost;
            let mut free_by = expires - work;
            if count + 1 == LOOKED_AT_MAX {
                // It stands for all the rest.
                free_by = free_by.min(schedule.latest_start(member.target, expires));
            }
            let is_backlog = expires - item.cost >= over;
            (free_by < over && group_of_item(item).is_none()).then_some(Endangered {
                number,
                item,
                free_by,
                is_backlog,
            })
        })
    }

    /// No less than the accepted work that this message's actor has to do before it.
    pub(super) fn work_before(&self, message: &Message) -> Span {
        let promised = self.leader.agenda.promised(message.target).take(LOOKED_AT_MAX);
        let earlier = promised.take_while(|&(_, _, expires)| expires <= message.expires());
        match earlier.fold((0, Span::ZERO), |(count, work), (_, item, _)| (count + 1, work + item.cost)) {
            (LOOKED_AT_MAX, _) => self.leader.agenda.backlog_at_most(message.target),
            (_, work) => work,
        }
    }

    /// An item, and those that must run before it.
    fn with_predecessors<'a>(&'a self, item: &'a Item) -> impl Iterator<Item = &'a Item> {
        std::iter::successors(Some(item), |item| self.leader.agenda.get(item.previous?)).take(LOOKED_AT_MAX)
    }

    /// Whether a member that is arriving may lose its window to what was accepted before it.
    pub(super) fn may_give_way(&mut self, member: &Message) -> bool {
        self.leader.agenda.index_promises();
        let opens = member.opens().max(self.now.lower);
        let opens_later = |item: &Item| item.message().is_some_and(|(_, it)| it.message.opens() > opens);
        self.endangered(member).enumerate().any(|(count, other)| {
            count + 1 == LOOKED_AT_MAX
                || other.is_backlog
                || self.with_predecessors(other.item).any(opens_later)
        })
    }

    /// An accepted message that cannot wait for this member to run and then give way.
    pub(super) fn pressed_by(&self, number: u64) -> Option<Endangered<'_>> {
        let member = self.leader.agenda.get(number)?;
        let (message, (_, membership)) = (&member.message()?.1.message, group_of_item(member)?);
        let round_trip = self.host.net.round_trip(Party::Shard(membership.decider));
        let free = self.now.upper + member.cost + VERDICT_WAIT + round_trip * 3;
        self.endangered(message).find(|&Endangered { number: other, item, free_by, .. }| {
            // Nothing waits for its own successor.
            let is_behind = item.queue() == member.queue();
            free > free_by && (other < number || !is_behind) && !self.waits_for_rule(item)
        })
    }

    /// The group may be the very thing that the rule waits for.
    fn waits_for_rule(&self, item: &Item) -> bool {
        self.with_predecessors(item).any(|item| {
            item.stage == Stage::Blocked && matches!(item.held_by.as_deref(), Some(Reason::Constraint { .. }))
        })
    }

    /// Notes a member's standing, and has its rivals step back or try again.
    pub(super) fn set_standing(&mut self, number: u64, slot: u32, standing: Standing) {
        let now = self.now.upper;
        let roster = &mut self.occupancy(slot).members;
        if roster.set(number, standing, now).is_none_or(|before| before == standing) {
            return;
        }
        match standing {
            Standing::Away if roster.len() > 1 => self.unpark(slot),
            Standing::Away | Standing::Waiting => {}
            Standing::Ready | Standing::Begun => {
                for rival in roster.displaced_by(number, now) {
                    self.step_back(rival, Standing::Waiting);
                    self.leader.agenda.wake(rival);
                    self.leader.eager = true;
                }
            }
        }
    }

    /// Has a member looked at again by then.
    pub(super) fn recall_at(&mut self, number: u64, at: UpperTime) {
        let Some(item) = self.leader.agenda.get(number) else { return };
        let exact = item.due - at < self.host.net.step.tick * EXACT_TICKS;
        self.leader.agenda.set_alarm(number, self.leader.timeline.when_upper(at), exact);
    }

    /// An item finds its actor taken. If both belong to groups, one of them may have to let go.
    pub(super) fn contend(&mut self, number: u64, slot: u32) {
        let Some(holder) = self.leader.actors.get(&slot).and_then(|actor| actor.provisional) else { return };
        let Some(item) = self.leader.agenda.get_mut(number) else { return };
        if group_of_item(item).is_none() {
            // A rule that held it may have let go, which only a free actor can show.
            let is_accepted = item.message().is_some_and(|(_, inbound)| !inbound.waitlisted);
            item.held_by.take_if(|_| is_accepted);
            return;
        }
        item.held_by.get_or_insert_with(|| Box::new(super::members::votes_missing()));
        let (now, roster) = (self.now.upper, &self.leader.actors[&slot].members);
        let (Some(own), Some(held)) = (roster.booking(number), roster.booking(holder)) else { return };
        let last_call = roster.last_call(holder, &own);
        let can_run_again = now + own.hold < held.last_start;
        if last_call <= now && can_run_again {
            self.give_way(holder);
            self.clear_member(number);
        } else if self.has_begun(number) && held.outweighs(&own) {
            self.give_way(number);
        }
        if now < last_call {
            self.recall_at(number, last_call);
        }
    }
}
