//! A repeat that waits for the first message with its id has a *placeholder* in its own sender's order.
//!
//! # Why it is safe
//!
//! A placeholder is admitted like any message, so it outlives a takeover. It is never ready and does not expire. It ends
//! with the first's outcome, and until then its sender's later messages to that actor wait behind it. The first arrived
//! earlier, so no two messages wait for each other.
//!
//! A safety message treats a placeholder as the first itself. So it supersedes that one, whoever sent it, and a fence
//! that covers the placeholder keeps the first from starting.

use super::{Ends, Item, Queue, Schedule};
use crate::{
    Kind, Span, UpperTime, codec, name_hash,
    state::State,
    stream::{Message, MessageId, Slot},
};

/// A placeholder's kind, which no rule or handler has. Its payload is the first's [`MessageId`].
const PLACEHOLDER: Kind = Kind(name_hash("tidegate/repeat"));

/// For a repeat of this sender.
pub(in crate::leader) fn message(sender: u32, (id, first): (MessageId, &Message)) -> Message {
    let (kind, payload) = (PLACEHOLDER, codec::exactly(&id));
    Message { sender, kind, payload, release: Span::ZERO, group: None, send_id: None, ..*first }
}

impl Item {
    #[inline]
    pub(in crate::leader) fn is_placeholder(&self) -> bool {
        self.message().is_some_and(|(_, it)| it.message.kind == PLACEHOLDER)
    }
}

impl Ends {
    #[cold]
    pub(super) fn note_placeholder(&mut self, item: &Item) {
        let expires = item.message().map(|(_, it)| it.message.expires());
        self.repeats_due = expires.into_iter().fold(self.repeats_due, UpperTime::max);
    }
}

impl Schedule {
    /// Whether a placeholder may hold this queue up beyond that time.
    pub(in crate::leader) fn has_repeat_after(&self, queue: Queue, time: UpperTime) -> bool {
        self.queues.get(&queue).is_some_and(|ends| ends.repeats_due > time)
    }
}

/// The first message's item, if this is a placeholder and that one is on the schedule. Otherwise the item itself.
pub(in crate::leader) fn resolve<'a>(
    state: &State,
    schedule: &'a Schedule,
    own: (u64, &'a Item),
) -> (u64, &'a Item) {
    let first = || {
        let (_, inbound) = own.1.message().filter(|_| own.1.is_placeholder())?;
        let first: MessageId = postcard::from_bytes(&inbound.message.payload).ok()?;
        let &Slot::Pending { arrival, .. } = state.inbox.item(first.stream, first.seq)? else { return None };
        Some((arrival, schedule.get(arrival)?))
    };
    first().unwrap_or(own)
}
