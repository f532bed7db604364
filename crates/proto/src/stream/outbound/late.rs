//! The safety messages that may have had no turn, which their sender repeats however late.
//!
//! # Why it is safe
//!
//! A client cannot tell a stop from a resume. So it repeats both, but on [their own path](crate::net::frame::Path::Late), which no stream takes:
//! a node reads only trips' stops from such a frame. A message keeps its number and its times, so it trips a gateway at
//! most once, and a resume that was decided after it still ends it.

use std::collections::BTreeMap;

use super::Outbound;
use crate::{
    Instant, Kind, Lane, SetId, Span, Ticket,
    net::{
        Net,
        frame::{Frame, Item, Stamp, StreamId, Submit},
    },
    sets,
    stream::{Epoch, Flight, Message, MessageId, Party, Status, StreamKey},
    timeouts::TRIP_AGE_MAX,
    wire::{FRAME_BYTES_MAX, line::DEFAULT_STOP},
};

/// The wait between repeats doubles from the first to the last.
const FIRST_WAIT: Span = Span::millis(10);
const LAST_WAIT: Span = Span::millis(640);
/// Of one stream's messages, a repeat has about this much. The next goes on from there.
const REPEAT_BYTES_MAX: usize = 4 * FRAME_BYTES_MAX;
/// The latest so many with different fields are kept for each target, scope and kind.
const VARIANTS_MAX: usize = 64;
/// Spawned actors are without number, so one stream keeps only the latest so many.
const KEPT_MAX: usize = 1 << 14;

#[derive(Debug)]
struct Kept {
    message: Message,
    ticket: Ticket,
    epoch: Epoch,
}

/// A message's sender, target, scope and kind.
type Sort = (u32, u32, Option<SetId>, Kind);

fn sort_of(message: &Message) -> Sort {
    let inner = sets::unwrap(message.kind, &message.payload);
    (message.sender, message.target, inner.map(|it| it.0), inner.map_or(message.kind, |it| it.1))
}

#[derive(Debug, Default)]
struct OfStream {
    kept: BTreeMap<u64, Kept>,
    by_sort: BTreeMap<Sort, Vec<u64>>,
    /// Where the next repeat begins.
    next: u64,
    due: Instant,
    wait: Span,
}

impl OfStream {
    fn add(&mut self, seq: u64, new: Kept) {
        let alike = self.by_sort.get(&sort_of(&new.message)).map_or(&[][..], |all| all);
        let same = alike.iter().copied().find(|it| self.kept[it].message.payload == new.message.payload);
        if same >= Some(seq) {
            return;
        }
        let oldest = || alike.iter().copied().min().filter(|_| alike.len() >= VARIANTS_MAX);
        let first = || self.kept.keys().copied().next().filter(|_| self.kept.len() >= KEPT_MAX);
        same.or_else(oldest).or_else(first).into_iter().for_each(|old| self.remove(old));
        self.by_sort.entry(sort_of(&new.message)).or_default().push(seq);
        self.kept.insert(seq, new);
        (self.due, self.wait) = (Instant::LONG_AGO, FIRST_WAIT);
    }

    fn remove(&mut self, seq: u64) {
        let Some(sort) = self.kept.remove(&seq).map(|it| sort_of(&it.message)) else { return };
        self.by_sort.entry(sort).or_default().retain(|it| *it != seq);
        if self.by_sort[&sort].is_empty() {
            self.by_sort.remove(&sort);
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Late(BTreeMap<StreamKey, OfStream>);

impl Late {
    /// Takes what the sender of any message has been told.
    #[inline]
    pub(super) fn note(&mut self, id: MessageId, flight: &Flight, status: &Status) {
        if id.stream.track.is_safety() {
            self.note_safety(id, flight, status);
        }
    }

    fn note_safety(&mut self, id @ MessageId { stream, seq }: MessageId, flight: &Flight, status: &Status) {
        // A gateway asks for its default stops until it has their commands.
        let may_trip = matches!(stream.party, Party::Shard(_)) && flight.message.kind != DEFAULT_STOP;
        if status.settles_stop() {
            self.settle(id);
        } else if may_trip && !flight.withdrawn && !matches!(status, Status::Accepted | Status::BestEffort) {
            // Its first report has put it here, and it may have been noted since.
            if *status != (Status::Unconfirmed { last: true }) || flight.is_untold() {
                let kept =
                    Kept { message: flight.message.clone(), ticket: flight.ticket, epoch: flight.epoch };
                self.0.entry(stream).or_default().add(seq, kept);
            }
        }
    }

    fn settle(&mut self, MessageId { stream, seq }: MessageId) {
        if let Some(all) = self.0.get_mut(&stream) {
            all.remove(seq);
            if all.kept.is_empty() {
                self.0.remove(&stream);
            }
        }
    }

    #[inline]
    pub(super) fn next_wake(&self) -> Instant {
        self.0.values().map(|it| it.due).min().unwrap_or(Instant::NEVER)
    }
}

impl Outbound {
    /// The log has these late messages, or they are no trips.
    pub(crate) fn handle_noted(&mut self, stream: StreamId, seqs: &[u64]) {
        seqs.iter().for_each(|&seq| self.late.settle(MessageId { stream: stream.at_sender(), seq }));
    }

    #[cold]
    pub(super) fn repeat_late(&mut self, net: &mut Net) {
        let stamp = Stamp::of(&self.timeline, net.now());
        for (stream, all) in self.late.0.iter_mut().filter(|(_, it)| it.due <= stamp.at) {
            let Party::Shard(shard) = stream.party else { continue };
            // The turn that has sent one may have yet to count. Then it leaves as soon as that does.
            let published = self.flows.get(stream).map_or(u64::MAX, |flow| flow.published);
            let is_held = all.kept.range(published..).next().is_some();
            (all.due, all.wait) =
                (stamp.at + all.wait, if is_held { FIRST_WAIT } else { (all.wait * 2).min(LAST_WAIT) });
            let (mut frames, mut bytes) = (Vec::<Submit>::new(), 0);
            let first = std::mem::take(&mut all.next).min(published);
            for (&seq, Kept { message, ticket, epoch }) in all.kept.range(first..published) {
                if bytes >= REPEAT_BYTES_MAX {
                    all.next = seq;
                    break;
                }
                bytes += message.bytes();
                let takes_it = |it: &Submit| {
                    (it.range().end, it.epoch) == (seq, *epoch) && it.bulk_bytes() < FRAME_BYTES_MAX
                };
                if !frames.last().is_some_and(takes_it) {
                    let stream = StreamId { from: self.me, to: stream.party, track: stream.track };
                    frames.push(Submit::late(stream, self.leader, stamp, (seq, *epoch)));
                }
                let frame = frames.last_mut().expect("there is one now");
                frame.items.push(Item { message: message.clone(), after: Vec::new(), large: 0 });
                frame.tickets.push(*ticket);
            }
            if !frames.is_empty() {
                net.search_for(shard);
            }
            for submit in frames {
                let age = submit.items.iter().map(|it| stamp.moment.since(it.message.given()).least).min();
                let lane = if age <= Some(TRIP_AGE_MAX) { Lane::Safety } else { Lane::Prompt };
                // A replica that is heard answers within a few repeats, unless only it can be heard.
                if net.are_replicas_silent(shard, age.unwrap_or_default().min(FIRST_WAIT))
                    || all.wait == LAST_WAIT
                {
                    net.send_to_fallbacks(shard, &submit);
                }
                net.send_to_replicas(shard, net.step.at_once(lane), &Frame::Submit(submit));
            }
        }
    }
}
