//! Sends that have ids.

use super::{Client, post};
use crate::{Instant, Letter, Priority, Reason, SendId, Terms, Ticket};

impl Client {
    /// Like [`send_called`](Self::send_called), for one letter. A repeat under the same key never runs again.
    pub fn send_with_id(
        &mut self,
        now: Instant,
        called: Instant,
        sender: u32,
        (letter, id): (Letter, SendId),
        terms: Terms,
    ) -> Ticket {
        let (ticket, at) = self.begin_send(now, called);
        let posting = if self.is_closed {
            Err(Reason::Disconnected)
        } else if terms.priority == Priority::Safety {
            Err(Reason::SafetyCannotWait)
        } else {
            self.net.shedder.weigh(std::slice::from_ref(&letter), &terms);
            self.poster(sender, at).letter(&letter, &terms)
        };
        // Even a repeat that never leaves may stand for a job that an earlier run has left waiting.
        self.outbound.has_sent_ids = true;
        match posting {
            Ok(mut posting) => {
                posting.message.send_id = Some(Box::new(id));
                post(&self.net, &mut self.outbound, ticket, posting);
            }
            Err(reason) => self.refuse(ticket, letter, reason),
        }
        ticket
    }
}
