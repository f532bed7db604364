//! Streams to clients are forgotten when the client has gone.
//!
//! One that was only cut off may come back, and would take a number that it has seen for a repeat. So a new
//! stream to a client starts above the end of every forgotten one.

use super::{Event, Events, State};
use crate::{
    Priority, ShardId, Span,
    stream::{Party, StreamKey, Track},
};

/// No shard has this number. Its empty outbox starts where new streams to clients do.
fn high_water() -> StreamKey {
    StreamKey { party: Party::Shard(ShardId(u32::MAX)), track: Track::of(Priority::Bulk, Span::ZERO) }
}

impl State {
    pub(super) fn forget_outbox(&mut self, index: u64, stream: StreamKey) {
        if self.outbox.get(&stream).is_none_or(|outbox| outbox.is_empty()) {
            let end = self.outbox.end(stream).max(self.outbox.end(high_water()));
            self.outbox.edit(index, high_water()).rebase(end);
            self.outbox.remove(index, stream);
        }
    }

    /// The streams to clients, and the one at whose end new ones start.
    pub(crate) fn streams_to_clients(&self) -> impl Iterator<Item = StreamKey> {
        let open = self.outbox.keys().copied().filter(|it| matches!(it.party, Party::Client(_)));
        open.chain([high_water()])
    }

    /// Comes before each message that is put in an outbox.
    pub(super) fn open_outbox(&mut self, index: u64, stream: StreamKey, events: &mut Events<'_>) {
        let is_idle = || self.outbox.get(&stream).is_none_or(|outbox| outbox.is_empty());
        if !matches!(stream.party, Party::Client(_)) || !is_idle() {
            return;
        }
        if self.outbox.end(stream) == 0 {
            let start = self.outbox.end(high_water());
            self.outbox.edit(index, stream).rebase(start);
        }
        // The first frame must tell the client that nothing below is to come.
        events.emit(|| Event::OutboxFloor { stream, floor: self.outbox.end(stream) });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ClientId, Ticket,
        state::{Author, Op, Outgoing, Reports},
        stream::{Message, MessageId, Status},
    };

    /// Sends a client one message that settles, and forgets the stream. Gives the message's number.
    fn answer_and_forget(state: &mut State, index: u64, client: u64) -> u64 {
        let stream = StreamKey { party: Party::Client(ClientId(client)), ..high_water() };
        let outgoing = Outgoing { message: Message::tombstone(), ticket: Ticket(0), reports: Reports::None };
        let apply = |state: &mut State, op| state.apply(index, &op, &mut Events(None)).unwrap();
        apply(state, Op::Send { author: Author::Rule, whole: false, posts: vec![(stream, outgoing)] });
        apply(state, Op::ForgetOutbox { stream });
        let first = MessageId { stream, seq: state.outbox[&stream].base };
        apply(state, Op::Settle { first, count: 1, status: Status::Unconfirmed { last: true } });
        apply(state, Op::ForgetOutbox { stream });
        first.seq
    }

    #[test]
    fn clients_that_have_gone_leave_nothing_and_no_number_is_used_twice() {
        let mut state = State::default();
        for round in 0..1000 {
            assert_eq!(answer_and_forget(&mut state, round + 1, round % 400), round);
        }
        assert_eq!(state.outbox.len(), 1);
        state.undo(990);
        assert_eq!(answer_and_forget(&mut state, 991, 3), 990);
    }
}
