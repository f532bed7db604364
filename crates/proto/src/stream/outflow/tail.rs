//! The latest messages of a client's busy stream, which it keeps only as the frames that carry them.
//!
//! A flight and a payload for each would outgrow the cache long before they are answered.
//!
//! # Why it is safe
//!
//! A tail's numbers follow those of its stream's flights. It can only grow, leave once, and settle from its front by
//! final outcomes. For anything else it is *spilled*: its messages become the flights that they would have been. That
//! happens before any other message joins the stream, and before any of them is due to be repeated or asked about.

use std::collections::VecDeque;

use super::{Flight, Outflow, Told};
use crate::{
    Instant, LowerTime, Settings, Ticket, UpperTime,
    stream::{Epoch, MESSAGE_OVERHEAD, Message, Record, Room, Status, StreamKey, Track},
    wire::{Cursor, FRAME_BYTES_MAX, Packed, Packer},
};

#[derive(Debug, Default)]
pub(in crate::stream) struct Tail {
    frames: VecDeque<TailFrame>,
    /// How many of those have left.
    sent: usize,
    /// The next frame.
    packer: Packer,
    open: Summary,
    /// Of all its messages.
    tickets: VecDeque<Ticket>,
    bytes: usize,
    pub unsent: u64,
    /// Another stream has asked for its channels, so each new message is noted as it comes.
    is_indexed: bool,
}

#[derive(Debug)]
struct TailFrame {
    packed: Packed,
    summary: Summary,
    /// Its first message that is still in the tail, and how many there are from that on.
    cursor: Cursor,
    left: usize,
    resend_at: Instant,
}

/// Of some messages.
#[derive(Clone, Copy, Debug)]
pub(in crate::stream) struct Summary {
    /// The earliest of each.
    pub wanted_by: UpperTime,
    expired: LowerTime,
    /// The tracks of their predecessors, as bits.
    pub lenders: u64,
}

impl Default for Summary {
    fn default() -> Self {
        Self { wanted_by: UpperTime::NEVER, expired: LowerTime::NEVER, lenders: 0 }
    }
}

impl Tail {
    fn close_frame(&mut self) {
        if self.packer.bytes() > 0 {
            let (packed, summary) = (self.packer.finish(), std::mem::take(&mut self.open));
            let (cursor, left, resend_at) = (Cursor::default(), packed.count(), Instant::NEVER);
            self.frames.push_back(TailFrame { packed, summary, cursor, left, resend_at });
        }
    }

    /// What its unsent messages take of frames, and all of them of their stream's window.
    pub(in crate::stream) fn bytes(&self) -> (usize, usize) {
        let closed: usize = self.frames.range(self.sent..).map(|it| it.packed.bytes().len()).sum();
        (closed + self.packer.bytes(), self.bytes)
    }

    /// Whether a message will have to be repeated or asked about by then, unless it is answered.
    pub(in crate::stream) fn is_due(&self, local: Instant, expired_by: LowerTime) -> bool {
        self.open.expired <= expired_by
            || self.frames.iter().any(|it| it.resend_at <= local || it.summary.expired <= expired_by)
    }

    /// Gives the first message to `take`, with its ticket and its time for a repeat, and says what memory it had.
    /// Its frame must be closed.
    #[inline(always)]
    fn pop(&mut self, take: impl FnOnce(Record, Ticket, Instant)) -> usize {
        let frame = &mut self.frames[0];
        let record = frame.packed.read(&mut frame.cursor).expect("a frame goes with its last message");
        let bytes = record.payload.len() + MESSAGE_OVERHEAD;
        take(record, self.tickets.pop_front().expect("each has a ticket"), frame.resend_at);
        (frame.left, self.bytes) = (frame.left - 1, self.bytes - bytes);
        self.unsent -= u64::from(self.sent == 0);
        if frame.left == 0 {
            self.frames.pop_front();
            self.sent = self.sent.saturating_sub(1);
        }
        bytes
    }
}

#[inline(always)]
fn flight(message: Message, ticket: Ticket, after: Box<[(Track, u64)]>, resend_at: Instant) -> Flight {
    let (epoch, told) = (Epoch::default(), Told::Nothing);
    let (charged, answered, withdrawn, voucher) = Default::default();
    Flight { message, ticket, epoch, charged, after, answered, told, withdrawn, voucher, resend_at }
}

impl Outflow {
    /// The number that its next message gets.
    #[inline]
    pub(in crate::stream) fn next(&self) -> u64 {
        self.end() + self.tail.as_ref().map_or(0, |tail| tail.tickets.len() as u64)
    }

    /// Adds a message that a record can say all of, and whose memory is charged to nobody. Gives how many wait to leave.
    #[inline]
    pub(in crate::stream) fn append(
        &mut self,
        (message, wanted_by): (&Message, UpperTime),
        after: &[(Track, u64)],
        ticket: Ticket,
    ) -> u64 {
        let (seq, tail) = (self.next(), self.tail.get_or_insert_default());
        // Flights may have joined while the tail was empty, and the index must not pass over them.
        tail.is_indexed &= self.indexed == seq;
        if tail.is_indexed {
            self.latest.insert((message.sender, message.target), seq);
            self.indexed = seq + 1;
        }
        while tail.packer.bytes() >= FRAME_BYTES_MAX || !tail.packer.push(message, after) {
            tail.close_frame();
        }
        tail.open.wanted_by = tail.open.wanted_by.min(wanted_by);
        tail.open.expired = tail.open.expired.min(message.expired());
        after.iter().for_each(|(track, _)| tail.open.lenders |= track.bit());
        tail.tickets.push_back(ticket);
        (tail.bytes, tail.unsent) = (tail.bytes + message.bytes(), tail.unsent + 1);
        tail.unsent
    }

    /// The first `most` frames of its tail that have not left, each with its first number. `resend_at` is asked for each.
    pub(in crate::stream) fn take_unsent(
        &mut self,
        most: usize,
        resend_at: impl Fn(UpperTime) -> Instant,
    ) -> Vec<(u64, Packed, Summary)> {
        let next = self.next();
        let Some(tail) = self.tail.as_mut().filter(|tail| tail.unsent > 0) else { return Vec::new() };
        tail.close_frame();
        tail.is_indexed = false;
        let mut first = next - tail.unsent;
        let leaving = tail.sent..tail.frames.len().min(tail.sent.saturating_add(most));
        tail.sent = leaving.end;
        let leave = |frame: &mut TailFrame| {
            frame.resend_at = resend_at(frame.summary.wanted_by);
            first += frame.left as u64;
            tail.unsent -= frame.left as u64;
            (first - frame.left as u64, frame.packed.clone(), frame.summary)
        };
        tail.frames.range_mut(leaving).map(leave).collect()
    }

    /// Settles its tail's messages below `end`, as far as they have left and expire after then. They must be its first.
    /// Gives the number after those.
    #[inline]
    pub(in crate::stream) fn settle_tail(
        &mut self,
        (stream, end, status): (StreamKey, u64, &Status),
        (room, expires_after): (&mut Room, LowerTime),
        mut tell: impl FnMut(u64, &Flight),
    ) -> u64 {
        let (mut seq, mut bytes) = (self.base, 0);
        let Some(tail) = self.tail.as_mut().filter(|_| self.flights.is_empty()) else { return seq };
        let is_delivered = matches!(status, Status::Delivered { .. });
        while seq < end && tail.sent > 0 && tail.frames[0].summary.expired > expires_after {
            let report = |mut record: Record, ticket, resend_at| {
                // Only a failure gives its payload back.
                record.payload = if is_delivered { &[] } else { record.payload };
                tell(seq, &flight(record.message(), ticket, Box::default(), resend_at));
            };
            (bytes, seq) = (bytes + tail.pop(report), seq + 1);
        }
        room.give_back_uncharged(stream.track.priority(), bytes);
        self.unsieved += seq - self.base;
        self.published = self.published.max(seq);
        self.raise_cursors(seq);
        seq
    }

    /// Makes flights of its tail's messages below `end`. If any of those has not left, it does so with all.
    #[cold]
    pub(in crate::stream) fn spill(&mut self, mut end: u64, settings: &Settings) {
        let next = self.next();
        let Some(mut tail) = self.tail.take() else { return };
        if end > next - tail.unsent {
            tail.close_frame();
            end = next;
        }
        for seq in self.end()..end {
            let has_left = tail.sent > 0;
            let bytes = tail.pop(|record, ticket, resend_at| {
                self.push(flight(record.message(), ticket, record.after().collect(), resend_at), settings);
                self.resend_at = self.resend_at.min(resend_at);
            });
            self.published = seq + 1;
            if has_left && self.sent == seq {
                (self.sent, self.bytes_in_flight) = (seq + 1, self.bytes_in_flight + bytes);
            } else if has_left {
                self.once_sent = seq + 1;
            }
        }
        // A flight may join the stream next, which no later message must pass in the index.
        tail.is_indexed = false;
        self.tail = Some(tail);
    }

    /// Notes the latest message of each channel in its tail, until that next sends. All flights must have been noted.
    #[inline]
    pub(super) fn index_tail(&mut self) {
        let mut first = self.end();
        let Some(tail) = self.tail.as_mut().filter(|tail| !tail.is_indexed) else { return };
        tail.close_frame();
        for frame in &tail.frames {
            let (mut cursor, end) = (frame.cursor, first + frame.left as u64);
            let records =
                std::iter::from_fn(|| frame.packed.read(&mut cursor)).take_while(|_| end > self.indexed);
            for (seq, record) in (first..).zip(records).filter(|(seq, _)| *seq >= self.indexed) {
                self.latest.insert((record.sender, record.target), seq);
            }
            first = end;
        }
        (self.indexed, tail.is_indexed) = (first, true);
    }
}
