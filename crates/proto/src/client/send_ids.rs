//! Sends that have ids.

use super::{Client, post};
use crate::{
    ActorId, Address, Instant, Letter, Priority, Reason, SendId, Terms, Ticket,
    stream::{Party, local_part},
};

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
        let (from, to) = (local_part(Address::Client { client: self.id(), sender }), letter.to);
        let posted = match posting {
            Ok(mut posting) => {
                posting.message.send_id = Some(Box::new(id));
                Some(post(&self.net, &mut self.outbound, ticket, posting))
            }
            Err(reason) => {
                self.refuse(ticket, letter, reason);
                None
            }
        };
        // Even a repeat that never leaves may stand for a job that waits.
        if let Address::Actor(ActorId { shard, slot }) = to {
            self.outbound.note_try(from, (Party::Shard(shard), slot), &id, posted);
        }
        ticket
    }
}
