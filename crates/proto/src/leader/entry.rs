//! How changes become entries. A change is applied at once, and waits in the open entry for company.

use super::{Leader, Leading, link_share::FOLLOWERS, staged::PIECE_BYTES};
use crate::{
    Job, Lane, Pool, codec,
    net::SendBy,
    state::{Events, FragmentQueue, Op, Record, pack_cells},
    stream::{MessageId, Slot},
};

/// An entry is sealed before it would pass this size.
const ENTRY_BYTES_MAX: usize = 60 << 10;
/// Larger changes are logged in pieces, so that a stop can pass between them.
pub(super) const UNIT_BYTES_MAX: usize = 40 << 10;
/// Nothing waits in the open entry for more ticks than this.
const LINGER_TICKS_MAX: i64 = 3;

#[derive(Debug)]
pub(super) struct OpenEntry {
    ops: Vec<Op>,
    /// Each [`Op::Admit`]'s place, and the number of its first message.
    admits: Vec<(usize, u64)>,
    pub bytes: usize,
    pub send_by: SendBy,
}

impl Default for OpenEntry {
    fn default() -> Self {
        Self { ops: Vec::new(), admits: Vec::new(), bytes: 0, send_by: SendBy::NONE }
    }
}

impl Leader {
    /// Whether the state has changes that are not in the log yet.
    pub(crate) fn has_open_entry(&self) -> bool {
        !self.open.ops.is_empty()
    }
}

impl Leading<'_> {
    /// The index that the open entry will have.
    pub(super) fn index(&self) -> u64 {
        self.replica.log().last().index + 1
    }

    /// The index of the entry that holds the latest change.
    pub(super) fn last_change(&self) -> u64 {
        self.index() - u64::from(self.leader.open.ops.is_empty())
    }

    /// Logs a change that stands alone.
    pub(crate) fn record(&mut self, op: Op) {
        self.make_room(op.bytes());
        self.log(op);
    }

    /// Logs a change in an entry that leaves at once.
    pub(crate) fn record_now(&mut self, op: Op) {
        self.record(op);
        self.seal_by(self.host.net.step.at_once(Lane::Prompt));
        self.seal();
    }

    /// Call this before changes that must be in one entry.
    pub(super) fn make_room(&mut self, bytes: usize) {
        if self.leader.open.bytes + bytes > ENTRY_BYTES_MAX {
            self.seal_early();
        }
    }

    pub(super) fn seal_early(&mut self) {
        let send_by = self.leader.open.send_by;
        self.seal();
        // What asked for the early seal may be about to follow.
        self.leader.open.send_by = send_by;
    }

    /// Likewise for changes that decide these messages, which the open entry then need not carry.
    pub(super) fn make_room_deciding(&mut self, bytes: usize, decided: impl Iterator<Item = MessageId>) {
        let (index, inbox) = (self.index(), &self.state.inbox);
        let carried = |id: MessageId| match inbox.item(id.stream, id.seq)? {
            Slot::Pending { inbound, index: admitted, .. } if *admitted == index => {
                // A larger one came in pieces.
                Some(inbound.message.bytes()).filter(|bytes| bytes + Op::OVERHEAD <= UNIT_BYTES_MAX)
            }
            _ => None,
        };
        // One byte stands in for each.
        let saved: usize = decided.filter_map(carried).map(|bytes| bytes - 1).sum();
        if self.leader.open.bytes + bytes <= ENTRY_BYTES_MAX + saved {
            self.leader.open.bytes -= saved;
        } else {
            self.make_room(bytes);
        }
    }

    /// Applies a change and adds it to the open entry, with any that follow from it.
    pub(super) fn log(&mut self, op: Op) {
        let (index, mut events) = (self.index(), std::mem::take(&mut self.leader.events));
        self.state.changed_at = self.now.upper;
        if let Err(error) = self.state.apply(index, &op, &mut Events(Some(&mut events))) {
            panic!("a leader's own change does not apply: {error}");
        }
        let (step, open) = (self.host.net.step, &mut self.leader.open);
        open.send_by = open.send_by.sooner(step.within(step.tick * LINGER_TICKS_MAX));
        match (open.ops.last_mut(), op) {
            (Some(Op::Admit { stream: last, messages }), Op::Admit { stream, messages: more })
                if *last == stream =>
            {
                open.bytes += more.iter().flatten().map(|inbound| inbound.message.bytes()).sum::<usize>();
                messages.extend(more);
            }
            (
                Some(Op::Reject { stream: last, count, status: same }),
                Op::Reject { stream, count: more, status },
            ) if *last == stream && *same == status && *count + more <= crate::stream::REJECTED_MAX => {
                *count += more;
            }
            (_, op) => {
                if let Op::Admit { stream, messages } = &op {
                    open.admits.push((open.ops.len(), self.state.inbox.end(*stream) - messages.len() as u64));
                }
                open.bytes += op.bytes();
                open.ops.push(op);
            }
        }
        events.drain(..).for_each(|event| self.handle_event(event));
        self.leader.events = events;
    }

    pub(super) fn seal_by(&mut self, send_by: SendBy) {
        self.leader.open.send_by = self.leader.open.send_by.sooner(send_by);
    }

    /// An entry that fills or falls due while the next batch is out would have to carry that batch's messages.
    pub(super) fn seal_between_batches(&mut self) {
        let (open, window) = (&self.leader.open, &self.host.net.window);
        if self.leader.intake.has_waiting()
            && (open.bytes > ENTRY_BYTES_MAX / 4 || open.send_by.wake() <= self.host.net.now() + Job::BRIEF)
            || window.is_short() && open.bytes > window.size() / 2
        {
            self.seal();
        }
    }

    /// Hands the open entry to the replicas.
    pub(crate) fn seal(&mut self) {
        let index = self.index();
        let open = &mut self.leader.open;
        let lane = std::mem::replace(&mut open.send_by, SendBy::NONE).lane;
        if open.ops.is_empty() {
            return;
        }
        // In the usual case one entry both accepts and delivers a message, and need not carry it.
        for (at, first) in open.admits.drain(..) {
            let Op::Admit { stream, messages } = &mut open.ops[at] else { continue };
            let Some(inbox) = self.state.inbox.get(stream) else { continue };
            for (seq, message) in (first..).zip(messages) {
                message.take_if(|_| inbox.get(seq).is_none_or(Slot::is_done));
            }
        }
        pack_cells(&mut open.ops);
        let changes_seats = open.ops.iter().any(|op| matches!(op, Op::Seats(_)));
        let mut record = Record { changes_seats, now: self.now, ops: std::mem::take(&mut open.ops) };
        let mut bytes = Vec::with_capacity(std::mem::take(&mut open.bytes));
        codec::append(&record, &mut bytes);
        record.ops.clear();
        open.ops = record.ops;
        self.state.set_time(index, self.now);
        self.state.witness(index, &bytes);
        self.host.net.window.note_sealed(bytes.len() * FOLLOWERS);
        self.replica.propose(bytes.into());
        self.leader.sealed_until = index;
        let lane = if self.leader.draining || self.uncommitted_share() >= 50 {
            lane.min(Lane::Prompt)
        } else {
            lane
        };
        self.leader.sealed = Some(self.leader.sealed.map_or(lane, |sealed| sealed.min(lane)));
    }

    /// How much of the allowance for uncommitted bytes is used, in percent. A stop commits only after them.
    pub(super) fn uncommitted_share(&self) -> usize {
        let allowance = if self.leader.pool == Pool::Equipment { 256 << 10 } else { 4 << 20 };
        self.uncommitted_bytes() * 100 / allowance
    }

    pub(super) fn uncommitted_bytes(&self) -> usize {
        self.replica.log().bytes_after(self.replica.committed())
    }

    /// Whether anything but safety work may add to the log.
    pub(super) fn has_log_room(&self) -> bool {
        self.has_log_share(100) && !self.host.room.is_exhausted()
    }

    pub(super) fn has_log_share(&self, percent: usize) -> bool {
        !self.leader.draining && self.uncommitted_share() < percent
    }

    /// Logs changes of any size at once, to count together with up to `to_follow` bytes that they cause.
    pub(super) fn log_together(&mut self, ops: Vec<Op>, to_follow: usize) {
        let whole = ops.iter().map(Op::bytes).sum::<usize>() + to_follow;
        if whole <= ENTRY_BYTES_MAX {
            self.make_room(whole);
            return ops.into_iter().for_each(|op| self.log(op));
        }
        let mut bytes = Vec::new();
        codec::append(&ops, &mut bytes);
        for piece in bytes.chunks(PIECE_BYTES) {
            self.record(Op::Piece { queue: FragmentQueue::AtOnce, bytes: piece.into() });
        }
        self.make_room(Op::OVERHEAD + to_follow);
        self.log(Op::Assemble { queue: FragmentQueue::AtOnce, whole: None });
    }
}
