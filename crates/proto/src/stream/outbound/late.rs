//! The safety messages that may have had no turn, which their sender repeats however late.
//!
//! # Why it is safe
//!
//! A client cannot tell a stop from a resume. So it repeats both, but on [their own path](crate::net::frame::Path::Late), which no stream takes:
//! a node reads only trips' stops from such a frame. A message keeps its number and its times, so it trips a gateway at
//! most once, and a resume that was decided after it still ends it.
//!
//! Of like messages only the latest is kept. A dynamic set's then says how long they have lasted, so a member that has left
//! meanwhile still gets it.
//!
//! # What it costs
//!
//! Each message goes once at once. After that only the latest of each [sort](Sort) is pressed, since that brakes its machine.
//! The earlier ones are repeated together and seldom, so a backlog adds little to the load that has caused it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Outbound;
use crate::{
    ActorId, Instant, Kind, Lane, Reason, SetId, Span, Ticket,
    net::{
        Net,
        frame::{Frame, Item, Stamp, StreamId, Submit},
    },
    sets::{self, Listing},
    stream::{Epoch, Flight, Message, MessageId, Party, Status, StreamKey},
    timeouts::TRIP_AGE_MAX,
    wire::{
        FRAME_BYTES_MAX,
        line::DEFAULT_STOP,
        stop::{Noted, lasted_with},
    },
};

/// The wait between repeats doubles from the first to the last.
const FIRST_WAIT: Span = Span::millis(10);
const LAST_WAIT: Span = Span::millis(640);
/// The same for the repeat of a stream's whole backlog. It is this again after each answer.
const FIRST_BACKLOG_WAIT: Span = Span::millis(160);
/// Of one stream's messages, a repeat has about this much, the latest first. The next has the rest.
const REPEAT_BYTES_MAX: usize = FRAME_BYTES_MAX;
/// The latest so many with different fields are kept for each target, scope and kind.
const VARIANTS_MAX: usize = 64;
/// Spawned actors are without number, so one stream keeps only the latest so many.
const KEPT_MAX: usize = 1 << 14;

/// Part of the disk format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LateSend {
    pub message: Message,
    ticket: Ticket,
    epoch: Epoch,
    /// As in [`OwedStop`](crate::wire::stop::OwedStop::lasted).
    lasted: Span,
}

/// A message's sender, target, scope and kind.
type Sort = (u32, u32, Option<SetId>, Kind);

fn sort_of(message: &Message) -> Sort {
    let inner = sets::unwrap(message.kind, &message.payload);
    (message.sender, message.target, inner.map(|it| it.0), inner.map_or(message.kind, |it| it.1))
}

#[derive(Debug, Default)]
struct OfStream {
    kept: BTreeMap<u64, LateSend>,
    /// Each in order.
    by_sort: BTreeMap<Sort, Vec<u64>>,
    /// Those that are to go with the next repeat.
    wanted: BTreeSet<u64>,
    /// The last repeat had no room for all that was wanted.
    is_cut: bool,
    due: Instant,
    wait: Span,
    /// When the whole backlog was last wanted.
    backlog_at: Option<Instant>,
    backlog_wait: Span,
}

impl OfStream {
    /// Gives the message that has made room, and the one that has come to stand for it, if that has changed.
    fn add(&mut self, seq: u64, new: LateSend) -> (Option<u64>, Option<u64>) {
        if self.kept.contains_key(&seq) {
            return (None, None);
        }
        let alike = self.by_sort.entry(sort_of(&new.message)).or_default();
        let same = alike.iter().copied().find(|it| self.kept[it].message.payload == new.message.payload);
        alike.insert(alike.partition_point(|&it| it < seq), seq);
        let (dropped, heir) = match same {
            Some(same) => (Some(same.min(seq)), Some(same.max(seq))),
            None if alike.len() > VARIANTS_MAX => (Some(alike[0]), Some(alike[1])),
            None if self.kept.len() < KEPT_MAX => (None, None),
            // A heartbeat with changing fields must not push out the only stop of its sort.
            None if alike.len() > 1 => (Some(alike[0]), Some(alike[1])),
            None => {
                let spare = || self.by_sort.values().find(|it| it.len() > 1);
                match (self.kept.len() >= self.by_sort.len()).then(spare).flatten() {
                    Some(alike) => (Some(alike[0]), Some(alike[1])),
                    None => (self.kept.keys().copied().next(), None),
                }
            }
        };
        self.kept.insert(seq, new);
        let heir = heir.filter(|&heir| dropped.is_some_and(|dropped| self.extend(heir, dropped)));
        self.wanted.extend(heir.into_iter().chain([seq]));
        dropped.into_iter().for_each(|it| self.remove(it));
        if dropped != Some(seq) || heir.is_some() {
            (self.due, self.wait) = (Instant::LONG_AGO, FIRST_WAIT);
        }
        (dropped, heir)
    }

    /// Makes a dynamic set's broadcast stand for an earlier one too. False if that changes nothing.
    fn extend(&mut self, heir: u64, earlier: u64) -> bool {
        let [own, earlier] =
            [heir, earlier].map(|it| (self.kept[&it].message.given(), self.kept[&it].lasted));
        let heir = self.kept.get_mut(&heir).expect("it is kept");
        if Listing::of(heir.message.kind).is_some_and(|it| it != Listing::Fixed) {
            heir.lasted = lasted_with(own, earlier);
        }
        heir.lasted > own.1
    }

    fn remove(&mut self, seq: u64) {
        let Some(sort) = self.kept.remove(&seq).map(|it| sort_of(&it.message)) else { return };
        self.wanted.remove(&seq);
        self.by_sort.entry(sort).or_default().retain(|it| *it != seq);
        if self.by_sort[&sort].is_empty() {
            self.by_sort.remove(&sort);
        }
    }

    fn due(&self) -> Instant {
        let backlog_at = self.backlog_at.filter(|_| !self.is_cut && self.kept.len() > self.by_sort.len());
        backlog_at.map_or(self.due, |at| self.due.min(at + self.backlog_wait))
    }

    /// The messages of the repeat that is due, in order. Those from `published` on may not leave yet.
    fn take_repeat(&mut self, now: Instant, published: u64) -> Vec<u64> {
        if !self.is_cut && self.backlog_at.is_none_or(|at| at + self.backlog_wait <= now) {
            self.wanted.extend(self.kept.keys());
            self.backlog_at = Some(now);
            self.backlog_wait = (self.backlog_wait * 2).clamp(FIRST_BACKLOG_WAIT, LAST_WAIT);
        } else if !self.is_cut {
            self.wanted.extend(self.by_sort.values().filter_map(|alike| alike.last()));
        }
        let (mut taken, mut bytes) = (Vec::new(), 0);
        while bytes < REPEAT_BYTES_MAX
            && let Some(&seq) = self.wanted.range(..published).next_back()
        {
            self.wanted.remove(&seq);
            bytes += self.kept[&seq].message.bytes();
            taken.push(seq);
        }
        self.is_cut = self.wanted.range(..published).next().is_some();
        let is_held = self.kept.range(published..).next().is_some();
        self.due = now + if self.is_cut { FIRST_WAIT } else { self.wait };
        if is_held {
            self.wait = FIRST_WAIT;
        } else if !self.is_cut {
            self.wait = (self.wait * 2).min(LAST_WAIT);
        }
        taken.reverse();
        taken
    }
}

#[derive(Debug, Default)]
pub(super) struct Late {
    streams: BTreeMap<StreamKey, OfStream>,
    /// Those that a shard keeps in its log too, for its next leader.
    logged: BTreeSet<MessageId>,
    /// Those of them that need no further repeat.
    ended: Vec<MessageId>,
    /// Those that have come to stand for earlier ones since a shard last logged them.
    extended: BTreeSet<MessageId>,
}

impl Late {
    /// Takes what the sender of any message has been told.
    #[inline]
    pub(super) fn note(&mut self, id: MessageId, flight: &Flight, status: &Status) {
        if id.stream.track.is_safety() {
            self.note_safety(id, flight, status);
        }
    }

    fn note_safety(&mut self, id: MessageId, flight: &Flight, status: &Status) {
        // A gateway asks for its default stops until it has their commands.
        let may_trip = matches!(id.stream.party, Party::Shard(_)) && flight.message.kind != DEFAULT_STOP;
        if status.settles_stop() {
            // The target may have been a member for the earlier ones that this one stands for.
            let is_own_only = matches!(status, Status::Refused(why) if **why == Reason::NotAMember);
            self.settle(if is_own_only { Noted { name: id, lasted: Span::ZERO } } else { Noted::wholly(id) });
        } else if may_trip && !flight.withdrawn && !matches!(status, Status::Accepted | Status::BestEffort) {
            // Its first report has put it here, and it may have been noted since.
            if *status != (Status::Unconfirmed { last: true }) || flight.is_untold() {
                let (message, lasted) = (flight.message.clone(), Span::ZERO);
                self.add(id, LateSend { message, ticket: flight.ticket, epoch: flight.epoch, lasted });
            }
        }
    }

    fn add(&mut self, MessageId { stream, seq }: MessageId, send: LateSend) {
        let (dropped, heir) = self.streams.entry(stream).or_default().add(seq, send);
        self.extended.extend(heir.map(|seq| MessageId { stream, seq }));
        dropped.into_iter().for_each(|seq| self.end(MessageId { stream, seq }));
    }

    fn settle(&mut self, Noted { name: id @ MessageId { stream, seq }, lasted }: Noted<MessageId>) {
        let Some(all) = self.streams.get_mut(&stream) else { return };
        all.backlog_wait = FIRST_BACKLOG_WAIT;
        if all.kept.get(&seq).is_some_and(|it| it.lasted <= lasted) {
            all.remove(seq);
            if all.kept.is_empty() {
                self.streams.remove(&stream);
            }
            self.end(id);
        }
    }

    fn end(&mut self, id: MessageId) {
        self.extended.remove(&id);
        self.ended.extend(self.logged.take(&id));
    }

    #[inline]
    pub(super) fn next_wake(&self) -> Instant {
        self.streams.values().map(OfStream::due).min().unwrap_or(Instant::NEVER)
    }
}

impl Outbound {
    /// The log has these late messages, or they are no trips.
    pub(crate) fn handle_noted(&mut self, stream: StreamId, seqs: &[Noted<u64>]) {
        for &Noted { name: seq, lasted } in seqs {
            self.late.settle(Noted { name: MessageId { stream: stream.at_sender(), seq }, lasted });
        }
    }

    /// The tickets of those among these messages that it still repeats.
    pub(crate) fn late_tickets(&self, stream: StreamId, seqs: &[Noted<u64>]) -> Vec<Ticket> {
        let all = self.late.streams.get(&stream.at_sender());
        seqs.iter().filter_map(|it| Some(all?.kept.get(&it.name)?.ticket)).collect()
    }

    pub(crate) fn all_late_tickets(&self) -> impl Iterator<Item = Ticket> {
        self.late.streams.values().flat_map(|all| all.kept.values().map(|it| it.ticket))
    }

    /// Gives a late message that `is_stop`, for the log. [`poll_late_ended`](Self::poll_late_ended) then says until when.
    pub(crate) fn log_late(
        &mut self,
        id: MessageId,
        is_stop: impl Fn(ActorId, Kind, &[u8]) -> bool,
    ) -> Option<LateSend> {
        let send = self.late.streams.get(&id.stream)?.kept.get(&id.seq)?;
        let (Message { kind, payload, target, .. }, Party::Shard(shard)) = (&send.message, id.stream.party)
        else {
            return None;
        };
        let (to, kind) = (ActorId { shard, slot: *target }, *kind);
        let (kind, payload) = sets::unwrap(kind, payload).map_or((kind, &payload[..]), |it| (it.1, it.2));
        is_stop(to, kind, payload).then(|| {
            self.late.logged.insert(id);
            send.clone()
        })
    }

    /// The next that must be logged anew, since the log may be about to lose one that it stands for.
    pub(crate) fn poll_late_extended(&mut self) -> Option<MessageId> {
        self.late.extended.pop_first()
    }

    pub(crate) fn poll_late_ended(&mut self) -> Option<MessageId> {
        self.late.ended.pop()
    }

    /// After a takeover: the log has this late message. Call it in the order of their numbers, ahead of the outboxes.
    pub(crate) fn restore_late(&mut self, id: MessageId, send: LateSend) {
        self.late.logged.insert(id);
        self.late.add(id, send);
    }

    #[cold]
    pub(super) fn repeat_late(&mut self, net: &mut Net) {
        let stamp = Stamp::of(&self.timeline, net.now());
        for (stream, all) in self.late.streams.iter_mut().filter(|(_, it)| it.due() <= stamp.at) {
            let Party::Shard(shard) = stream.party else { continue };
            // The turn that has sent one may have yet to count. Then it leaves as soon as that does.
            let published = self.flows.get(stream).map_or(u64::MAX, |flow| flow.published);
            let mut frames = Vec::<Submit>::new();
            for seq in all.take_repeat(stamp.at, published) {
                let LateSend { message, ticket, epoch, lasted } = &all.kept[&seq];
                let takes_it = |it: &Submit| {
                    (it.range().end, it.epoch, it.lasted()) == (seq, *epoch, *lasted)
                        && it.bulk_bytes() < FRAME_BYTES_MAX
                };
                if !frames.last().is_some_and(takes_it) {
                    let stream = StreamId { from: self.me, to: stream.party, track: stream.track };
                    frames.push(Submit::late(stream, self.leader, stamp, (seq, *epoch, *lasted)));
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
