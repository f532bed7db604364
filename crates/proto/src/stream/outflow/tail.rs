//! The latest messages of a client's busy stream, which it keeps only as the frames that carry them.
//!
//! A flight and a payload for each would outgrow the cache long before they are answered.
//!
//! # Why it is safe
//!
//! A tail's numbers follow those of its stream's flights. It can only grow, leave once, and settle from its front by
//! final outcomes. For anything else it is *spilled*: its messages become the flights that they would have been. That
//! happens before any other message joins the stream, and before any of them is due to be repeated or asked about.

use std::collections::{VecDeque, vec_deque::Drain};

use super::{Flight, Listener, Outflow, Told};
use crate::{
    Instant, Kind, LowerTime, Settings, Ticket, UpperTime,
    stream::{Epoch, Message, MessageId, Record, Room, Status, StreamKey, Track},
    wire::{FRAME_BYTES_MAX, Packed, Packer},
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
    stubs: VecDeque<Stub>,
    bytes: usize,
    pub unsent: u64,
}

/// What is needed of a message that goes well. By then its frame has gone cold.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stub {
    pub ticket: Ticket,
    sender: u32,
    pub target: u32,
    pub kind: Kind,
    /// What it takes of its sender's memory.
    bytes: u32,
}

#[derive(Debug)]
struct TailFrame {
    packed: Packed,
    summary: Summary,
    /// So many of its last messages are still in the tail.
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
            let (left, resend_at) = (packed.count(), Instant::NEVER);
            self.frames.push_back(TailFrame { packed, summary, left, resend_at });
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

    /// The sender and target of each message from this place on.
    pub(super) fn channels(&self, from: usize) -> impl Iterator<Item = (u32, u32)> {
        self.stubs.range(from..).map(|it| (it.sender, it.target))
    }

    /// The flights that the messages of its first frame would be. That frame must be closed.
    fn first_flights(&self) -> impl Iterator<Item = Flight> {
        let TailFrame { ref packed, left, resend_at, .. } = self.frames[0];
        let records = packed.records().skip(packed.count() - left).zip(&self.stubs);
        records.map(move |(it, stub)| flight(it.message(), stub.ticket, it.after().collect(), resend_at))
    }

    /// Takes out so many messages of its first frame. Also says what memory they had.
    fn pop(&mut self, count: usize) -> (Drain<'_, Stub>, usize) {
        let bytes = self.stubs.range(..count).map(|it| it.bytes as usize).sum();
        self.bytes -= bytes;
        self.unsent -= if self.sent == 0 { count as u64 } else { 0 };
        self.frames[0].left -= count;
        if self.frames.pop_front_if(|it| it.left == 0).is_some() {
            self.sent = self.sent.saturating_sub(1);
        }
        (self.stubs.drain(..count), bytes)
    }
}

fn flight(message: Message, ticket: Ticket, after: Box<[(Track, u64)]>, resend_at: Instant) -> Flight {
    let (epoch, told) = (Epoch::default(), Told::Nothing);
    let (charged, answered, withdrawn, voucher) = Default::default();
    Flight { message, ticket, epoch, charged, after, answered, told, withdrawn, voucher, resend_at }
}

impl Outflow {
    /// The number that its next message gets.
    #[inline]
    pub(in crate::stream) fn next(&self) -> u64 {
        self.end() + self.tail.as_ref().map_or(0, |tail| tail.stubs.len() as u64)
    }

    /// Adds a message that a record can say all of, and whose memory is charged to nobody. Gives how many wait to leave.
    #[inline]
    pub(in crate::stream) fn append(
        &mut self,
        (message, wanted_by): (&Record, UpperTime),
        after: &[(Track, u64)],
        ticket: Ticket,
    ) -> u64 {
        let tail = self.tail.get_or_insert_default();
        while tail.packer.bytes() >= FRAME_BYTES_MAX || !tail.packer.push(message, after) {
            tail.close_frame();
        }
        tail.open.wanted_by = tail.open.wanted_by.min(wanted_by);
        tail.open.expired = tail.open.expired.min(message.sent.lower + message.deadline);
        after.iter().for_each(|(track, _)| tail.open.lenders |= track.bit());
        let &Record { sender, target, kind, .. } = message;
        tail.stubs.push_back(Stub { ticket, sender, target, kind, bytes: message.bytes() as u32 });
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
        listener: &mut impl Listener,
    ) -> u64 {
        let mut seq = self.base;
        let Some(tail) = self.tail.as_mut().filter(|_| self.flights.is_empty()) else { return seq };
        while seq < end && tail.sent > 0 && tail.frames[0].summary.expired > expires_after {
            let next = end.min(seq + tail.frames[0].left as u64);
            let is_delivered = matches!(status, Status::Delivered { .. });
            // Only a failure gives its payload back.
            if !is_delivered {
                let failed = (seq..next).zip(tail.first_flights());
                failed.for_each(|(seq, flight)| listener.tell(MessageId { stream, seq }, &flight, status));
            }
            let (stubs, bytes) = tail.pop((next - seq) as usize);
            if is_delivered {
                listener.tell_delivered(stream.party, stubs, status);
            }
            room.give_back_uncharged(stream.track.priority(), bytes);
            seq = next;
        }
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
        while self.end() < end {
            let (first, has_left) = (self.end(), tail.sent > 0);
            for flight in tail.first_flights().take((end - first) as usize) {
                self.resend_at = self.resend_at.min(flight.resend_at);
                self.push(flight, settings);
            }
            let (_, bytes) = tail.pop((self.end() - first) as usize);
            self.published = self.end();
            if has_left && self.sent == first {
                (self.sent, self.bytes_in_flight) = (self.end(), self.bytes_in_flight + bytes);
            } else if has_left {
                self.once_sent = self.end();
            }
        }
        self.tail = Some(tail);
    }
}

#[cfg(test)]
mod tests;
