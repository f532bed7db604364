//! What else waits while a group or a rule holds an actor's message, and what its sender is then told.
//!
//! Nobody knows how many rounds a group will take, only when it will be over. Refusing every message that
//! is due before then would turn away many that fit, and accepting them would be a false promise. So such a
//! message is *waitlisted*: it is logged and runs if it can, but is never called accepted, and is refused
//! if its turn does not come. So is one with so little time left that an everyday delay would make it miss.

use super::{
    Leading,
    admission::VERDICT_WAIT,
    schedule::WAKE_UP,
    schedule::{Item, Queue, Work},
};
use crate::{
    Reason, Span, UpperTime,
    stream::{Message, Status},
};

/// An actor with more groups waiting than this is taken to be held by one of them.
const MEMBERS_LOOKED_AT_MAX: usize = 64;
/// What a worker's wake-up or one long step of the node may take on a calm machine, and the most that is
/// allowed for on a busy one.
pub(super) const DELAY_USUAL: Span = Span::millis(5);
const DELAY_MAX: Span = Span::millis(20);
/// What it may take to log an actor's last turn in pieces.
pub(super) const STAGING_TAKES: Span = Span::millis(200);

impl Item {
    fn holding_rule(&self) -> Option<&Reason> {
        self.held_by.as_deref().or(self.held_behind.as_deref())
    }
}

impl Leading<'_> {
    /// Whether it would fit only if nothing at all were delayed.
    pub(super) fn is_close_call(&self, message: &Message) -> bool {
        let (left, net) = (message.expires() - self.opens(message), &self.host.net);
        if left >= DELAY_MAX && self.leader.staging.is_idle() {
            return false;
        }
        // A held message has been logged by its release, and then needs only a worker.
        let usual = if message.opens() > self.now.lower { WAKE_UP * 5 / 4 } else { DELAY_USUAL };
        let may_be_delayed = left < DELAY_MAX && left < usual + net.lag() + net.unease()
            || left < STAGING_TAKES && self.leader.staging.wants_actor(message.target);
        may_be_delayed && message.group.is_none()
    }

    /// The refusal of a message that was promised nothing.
    pub(super) fn too_short(&self, message: &Message) -> Reason {
        let over = self.groups_over(message).max(self.now.upper + VERDICT_WAIT);
        Reason::DeadlineTooShort { shortest: (over - message.sent.upper).rounded_up() }
    }

    /// Whether a group that is not sure to be over in time may hold this message's actor, or it is a member that
    /// may have to give way, or it is a close call.
    pub(super) fn is_waitlisted(&mut self, message: &Message) -> bool {
        message.group.is_none() && !self.leader.groups.is_empty() && self.may_lose_to_a_group(message)
            || message.group.is_some() && self.may_give_way(message)
            || self.is_close_call(message)
    }

    fn may_lose_to_a_group(&mut self, message: &Message) -> bool {
        let over = self.groups_over(message);
        over > UpperTime::LONG_AGO
            && over + self.work_before(message) + self.plan(message.target, message.kind).1
                > message.expires()
    }

    /// When the groups that can take the message's actor before its deadline will all have had their verdicts.
    fn groups_over(&self, message: &Message) -> UpperTime {
        let Some(members) = self.leader.actors.get(&message.target).map(|actor| &actor.members) else {
            return UpperTime::LONG_AGO;
        };
        if members.len() > MEMBERS_LOOKED_AT_MAX {
            return message.expires() + VERDICT_WAIT;
        }
        let members = members.numbers().filter_map(|number| self.leader.agenda.get(number)?.message());
        let in_the_way =
            members.map(|(_, inbound)| &inbound.message).filter(|it| it.opens() < message.expired());
        in_the_way.map(|member| member.expires() + VERDICT_WAIT).max().unwrap_or(UpperTime::LONG_AGO)
    }

    /// Ends a message whose deadline has passed.
    pub(super) fn expire(&mut self, number: u64) {
        let Some(item) = self.leader.agenda.get(number) else { return };
        let (status, rule) = (self.lapse_of(item), item.holding_rule().cloned().map(Box::new));
        // The next may expire before it is ever up for a turn, and has waited for the same rule.
        let next = item.next.filter(|_| item.previous.is_none());
        if let Some(next) = next.and_then(|next| self.leader.agenda.get_mut(next)) {
            next.held_behind = rule;
        }
        self.end(number, status);
    }

    fn lapse_of(&self, item: &Item) -> Status {
        if item.message().is_some_and(|(_, inbound)| self.is_timeless(&inbound.message)) {
            return Status::missed(Reason::TimeLost);
        } else if let Some(reason) = &item.held_by {
            return Status::missed((**reason).clone());
        }
        let first = item.queue().and_then(|queue| self.leader.agenda.first_of(queue));
        if let Some(Reason::Constraint { rule, waited_for }) = first.and_then(Item::holding_rule) {
            let waited_for = format!("{waited_for}, for an earlier message of the same sender").into();
            return Status::missed(Reason::Constraint { rule: rule.clone(), waited_for });
        }
        match item.message().filter(|(_, inbound)| inbound.waitlisted && inbound.message.group.is_none()) {
            Some((_, inbound)) => Status::refused(self.too_short(&inbound.message)),
            None => Status::missed(Reason::Expired),
        }
    }

    /// A group has held this actor since then, and with it the reports in its mailbox.
    pub(super) fn note_held(&mut self, slot: u32, since: UpperTime) {
        let reports = self.leader.agenda.backwards(Queue::PendingReports { slot }).map(|(number, _)| number);
        for number in reports.collect::<Vec<_>>() {
            if let Some(item) = self.leader.agenda.get_mut(number)
                && let Work::PendingReport { logged, .. } = item.work
            {
                item.held += (self.now.upper - since.max(logged)).max(Span::ZERO);
            }
        }
    }
}
