//! When a group may take an actor, and when it must let go.
//!
//! Nobody knows how long a group will hold an actor, but a new round frees it within two round trips. So a group
//! does not start while an accepted message is running out of time, and gives way to one that begins to.
//!
//! Groups that want the same actors take turns *before* they say that they are ready, which holds nobody. That
//! order is only advice, with a limit on every wait. If two start together all the same, one gives way at once.

use super::{
    Leading,
    admission::VERDICT_WAIT,
    agenda::{Item, Stage},
    members::group_of_item,
};
use crate::{
    Fast, Part, Reason, Span,
    group::precedence,
    stream::{Message, Party},
};

/// Of an actor's accepted messages, only this many are looked at one by one.
const LOOKED_AT_MAX: usize = 64;
/// A group waits for a rival that takes precedence for half of its time, and for any other for an eighth.
const PATIENCE: [i64; 2] = [2, 8];

/// An accepted message that a group may keep from its actor for too long.
pub(super) struct Endangered<'a> {
    number: u64,
    item: &'a Item,
    /// When the actor must be free, for this and all that is due before it to end in time.
    free_by: Fast,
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
        let (agenda, over, mut work) = (&self.leader.agenda, member.expires() + VERDICT_WAIT, Span::ZERO);
        let promised = agenda.promised(member.target).take(LOOKED_AT_MAX).enumerate();
        promised.filter_map(move |(count, (number, item, expires))| {
            work += item.cost;
            let mut free_by = expires - work;
            if count + 1 == LOOKED_AT_MAX {
                // It stands for all the rest.
                let backlog = self.backlog_at_most(member.target);
                free_by = free_by.min(agenda.demand[Part::Body as usize].latest_start(expires, backlog));
            }
            let is_backlog = expires - item.cost >= over;
            (free_by < over).then_some(Endangered { number, item, free_by, is_backlog })
        })
    }

    /// No less than the accepted work that this message's actor has to do before it.
    pub(super) fn work_before(&self, message: &Message) -> Span {
        let promised = self.leader.agenda.promised(message.target).take(LOOKED_AT_MAX);
        let earlier = promised.take_while(|&(_, _, expires)| expires <= message.expires());
        match earlier.fold((0, Span::ZERO), |(count, work), (_, item, _)| (count + 1, work + item.cost)) {
            (LOOKED_AT_MAX, _) => self.backlog_at_most(message.target),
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
        let opens = member.opens().max(self.now.slow);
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
        let free = self.now.fast + member.cost + VERDICT_WAIT + round_trip * 3;
        self.endangered(message).find(|&Endangered { number: other, item, free_by, .. }| {
            // Two members never wait for each other, and nothing waits for its own successor.
            let is_behind = item.queue() == member.queue() || group_of_item(item).is_some();
            free > free_by && (other < number || !is_behind) && !self.waits_for_rule(item)
        })
    }

    /// The group may be the very thing that the rule waits for.
    fn waits_for_rule(&self, item: &Item) -> bool {
        self.with_predecessors(item).any(|item| {
            item.stage == Stage::Blocked && matches!(item.held_by.as_deref(), Some(Reason::Constraint { .. }))
        })
    }

    /// Whether the first member was accepted before the second arrived.
    fn has_prior_claim(&self, first: u64, second: u64) -> bool {
        let message = self.leader.agenda.get(first).and_then(Item::message);
        first < second && message.is_some_and(|(_, inbound)| !inbound.waitlisted)
    }

    fn takes_precedence(&self, first: u64, second: u64) -> bool {
        let of = |number| {
            let (group, membership) = group_of_item(self.leader.agenda.get(number)?)?;
            Some(precedence(group, membership.size))
        };
        of(first) < of(second)
    }

    /// Whether a member should let another group go first, having waited this long.
    pub(super) fn defers(&self, number: u64, waited: Span) -> bool {
        let Some(item) = self.leader.agenda.get(number) else { return false };
        let spare = item.due - self.now.fast - VERDICT_WAIT + waited;
        let rivals = self.leader.actors.get(&item.slot).map_or(&[][..], |actor| &actor.members);
        let is_wide = |number| {
            self.leader.agenda.get(number).and_then(group_of_item).is_some_and(|(_, it)| it.is_wide())
        };
        rivals.iter().take(LOOKED_AT_MAX).any(|&rival| {
            let Some(has_begun) = self.is_under_way(rival).filter(|_| rival != number) else { return false };
            let precedes = self.takes_precedence(rival, number);
            // A rival that has not begun may be waiting elsewhere, and only a wide group is dear to run again.
            let is_ahead =
                is_wide(number) && is_wide(rival) && (precedes || self.has_prior_claim(rival, number));
            (has_begun || is_ahead)
                && !self.has_prior_claim(number, rival)
                && waited < spare / PATIENCE[usize::from(!precedes)]
        })
    }

    /// An item finds its actor taken. If both belong to groups that have begun, one of them may have to let go.
    pub(super) fn contend(&mut self, number: u64, slot: u32) {
        let Some(holder) = self.leader.actors.get(&slot).and_then(|actor| actor.provisional) else { return };
        let Some(item) = self.leader.agenda.get_mut(number) else { return };
        if group_of_item(item).is_none() {
            // A rule that held it may have let go, which only a free actor can show.
            let is_accepted = item.message().is_some_and(|(_, inbound)| !inbound.waitlisted);
            item.held_by.take_if(|_| is_accepted);
        } else if self.has_prior_claim(number, holder) {
            if self.clear_member(number).is_some() {
                self.give_way(holder);
            }
        } else if self.is_under_way(number) == Some(true) && self.takes_precedence(holder, number) {
            self.give_way(number);
        }
    }
}
