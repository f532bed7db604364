//! Keeps the streams that a leader sends on in step with the outboxes in the shard's state.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use super::{Leading, commits::AfterCommit};
use crate::{
    Ticket,
    state::{Op, StreamChange},
    stream::{Epoch, Message, MessageId, Party, SEQ_MAX, Sieve, StreamKey},
};

/// No true stream gets this far, and a broken client's word must leave numbers for the rest.
const SKIP_MAX: u64 = SEQ_MAX >> 6;

impl Leading<'_> {
    /// Terms repeat after a restore, but not the nanosecond in which one began.
    pub(super) fn begin_epoch(&mut self) {
        let seed = (self.host.net.now(), self.leader.leadership.term, self.host.id);
        let epoch = Epoch((FxBuildHasher.hash_one(seed) as u32).max(1));
        self.record(Op::Stream(StreamChange::Epoch(epoch)));
        self.leader.outbound.set_epoch(epoch);
    }

    /// Call it before a message of this epoch is logged or turned away.
    pub(super) fn hear_epoch(&mut self, id: MessageId, epoch: Epoch) {
        if matches!(id.stream.party, Party::Shard(_)) && self.state.heard_epoch(id) != epoch {
            self.record(Op::Stream(StreamChange::Heard { stream: id.stream, epoch }));
        }
    }

    /// Sends again all that is unsettled. Receivers know what they have had.
    pub(super) fn resume_sends(&mut self) {
        let mut ordered = Vec::new();
        for (&stream, outbox) in self.state.outbox.iter() {
            let mut order = 0;
            for (seq, unsettled) in outbox.iter() {
                order = unsettled.as_ref().map_or(order, |unsettled| unsettled.order);
                ordered.push((order, MessageId { stream, seq }, unsettled));
            }
        }
        ordered.sort_unstable_by_key(|(order, id, _)| (*order, *id));
        let (outbound, settings) = (&mut self.leader.outbound, &self.host.net.cluster.settings);
        for (_, id, unsettled) in ordered {
            outbound.set_epoch(self.state.sent_epoch(id));
            match unsettled {
                Some(unsettled) => {
                    outbound.push(id, unsettled.outgoing.message.clone(), unsettled.outgoing.ticket, settings)
                }
                None => outbound.push(id, Message::tombstone(), Ticket(0), settings),
            }
            if unsettled.as_ref().is_none_or(|unsettled| unsettled.unconfirmed) {
                outbound.restore_told(id, unsettled.is_none(), settings);
            } else if let Some(unsettled) = unsettled {
                self.leader.wide_sends.note_sent(id, &unsettled.outgoing);
            }
        }
        outbound.set_epoch(self.state.epoch());
        let busy = self.state.outbox.iter().filter(|(_, outbox)| !outbox.is_empty());
        let busy: Vec<_> =
            busy.map(|(&stream, outbox)| (stream, outbox.first(), outbox.base, outbox.end())).collect();
        for (stream, floor, base, end) in busy {
            self.leader.outbound.pass(stream, base);
            // Their reports fall due whether or not this term has committed anything yet.
            self.leader.outbound.schedule_check(stream, &self.host.net.cluster.settings);
            self.after_commit(AfterCommit::Floor { stream, floor });
            self.after_commit(AfterCommit::Publish { stream, end });
        }
    }

    /// A shard asks about a stream that may have been idle since an earlier term. It is then told the floor.
    pub(super) fn reopen(&mut self, stream: StreamKey) {
        let floor = self.state.outbox.end(stream);
        if matches!(stream.party, Party::Shard(_)) && self.leader.outbound.open(stream, floor) {
            self.after_commit(AfterCommit::Floor { stream, floor });
        }
    }

    /// A receiver has had a stream up to `seen`. After a restore that can lie ahead, and new messages go on there.
    pub(super) fn skip_to(&mut self, stream: StreamKey, seen: u64) {
        let end = self.state.outbox.end(stream);
        // A forgotten stream to a client starts above all that the client has seen.
        let is_forgotten = end == 0 && matches!(stream.party, Party::Client(_));
        if end < seen && seen < SKIP_MAX && !is_forgotten {
            self.record(Op::Stream(StreamChange::Pass { stream, base: seen }));
            self.leader.outbound.pass(stream, seen);
            self.after_commit(AfterCommit::Publish { stream, end: seen });
        }
    }

    /// A sieve is made from the state and leaves after its commit, since the next leader may ask for all in that.
    pub(super) fn sift_sends(&mut self) {
        while let Some((stream, range)) = self.leader.outbound.poll_unsieved() {
            if self.state.outbox.get(&stream).is_some_and(|outbox| outbox.base < range.end) {
                self.record(Op::Stream(StreamChange::Pass { stream, base: range.end }));
            }
            let Some(outbox) = self.state.outbox.get(&stream) else { continue };
            let sieve = Box::new(Sieve::over(range.clone(), outbox.aside(range).map(|(seq, _)| seq)));
            self.after_commit(AfterCommit::Sieve { stream, sieve });
        }
    }
}
