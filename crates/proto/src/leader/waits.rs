//! What a sender is told of a message whose turn does not come.
//!
//! A message that may not fit beside its actor's holds is *waitlisted*: it is logged and runs if it can, but is never
//! called accepted, and is refused if its turn does not come. So is one with so little time left that an everyday
//! delay would make it miss.

use super::{
    Leading,
    admission::VERDICT_WAIT,
    schedule::{Item, WAKE_UP},
};
use crate::{
    Reason, Span,
    stream::{Message, Status},
};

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
        let over = self.now.upper + VERDICT_WAIT;
        Reason::DeadlineTooShort { shortest: (over - message.sent.upper).rounded_up() }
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
}
