//! What else waits while a group or a rule holds an actor's message, and what its sender is then told.
//!
//! Nobody knows how many rounds a group will take, only when it will be over. Refusing every message that
//! is due before then would turn away many that fit, and accepting them would be a false promise. So such a
//! message is *waitlisted*: it is logged and runs if it can, but is never called accepted, and is refused
//! if its turn does not come.

use super::{
    Leading,
    admission::VERDICT_WAIT,
    agenda::{Item, Queue, Work},
};
use crate::{
    Fast, Reason, Span,
    stream::{Message, Status},
};

/// An actor with more groups waiting than this is taken to be held by one of them.
const MEMBERS_LOOKED_AT_MAX: usize = 64;

impl Leading<'_> {
    /// Whether a group that is not sure to be over in time may hold this message's actor, or it is a member that
    /// may have to give way.
    pub(super) fn is_waitlisted(&mut self, message: &Message) -> bool {
        !self.leader.groups.is_empty()
            && self.groups_over(message) + self.plan(message.target, message.kind).1 > message.expires()
            || message.group.is_some() && self.may_give_way(message)
    }

    /// When the groups that can take the message's actor before its deadline will all have had their verdicts.
    fn groups_over(&self, message: &Message) -> Fast {
        let members = self.leader.actors.get(&message.target).map_or(&[][..], |actor| &actor.members);
        if members.len() > MEMBERS_LOOKED_AT_MAX {
            return message.expires() + VERDICT_WAIT;
        }
        let members = members.iter().filter_map(|&number| self.leader.agenda.get(number)?.message());
        let in_the_way =
            members.map(|(_, inbound)| &inbound.message).filter(|it| it.opens() < message.expired());
        in_the_way.map(|member| member.expires() + VERDICT_WAIT).max().unwrap_or(Fast::LONG_AGO)
    }

    /// What becomes of a message whose deadline has passed.
    pub(super) fn lapse_of(&self, item: &Item) -> Status {
        if let Some(reason) = &item.held_by {
            return Status::missed((**reason).clone());
        }
        let previous = item.previous.and_then(|previous| self.leader.agenda.get(previous));
        if let Some(Reason::Constraint { rule, waited_for }) = previous.and_then(|it| it.held_by.as_deref()) {
            let waited_for = format!("{waited_for}, for an earlier message of the same sender").into();
            return Status::missed(Reason::Constraint { rule: rule.clone(), waited_for });
        }
        match item.message().filter(|(_, inbound)| inbound.waitlisted && inbound.message.group.is_none()) {
            Some((_, inbound)) => {
                let message = &inbound.message;
                let over = self.groups_over(message).max(self.now.fast + VERDICT_WAIT);
                Status::refused(Reason::DeadlineTooShort {
                    shortest: (over - message.sent.fast).rounded_up(),
                })
            }
            None => Status::missed(Reason::Expired),
        }
    }

    /// A group has held this actor since then, and with it the reports in its mailbox.
    pub(super) fn note_held(&mut self, slot: u32, since: Fast) {
        let reports = self.leader.agenda.backwards(Queue::Notices { slot }).map(|(number, _)| number);
        for number in reports.collect::<Vec<_>>() {
            if let Some(item) = self.leader.agenda.get_mut(number)
                && let Work::Notice { logged, .. } = item.work
            {
                item.held += (self.now.fast - since.max(logged)).max(Span::ZERO);
            }
        }
    }
}
