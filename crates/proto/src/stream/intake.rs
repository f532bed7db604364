//! Puts arriving messages in order: within their stream, and behind their predecessors on others.

use std::{collections::VecDeque, ops::Range};

use super::{
    Epoch, MESSAGE_OVERHEAD, Message, MessageId, Packed, Party, REJECTED_MAX, Record, Seen, Sieve, StreamKey,
    Track,
};
use crate::{
    Blob, Instant, Lane, Moment, Priority, Span, Timeline,
    net::{
        Net, SendBy, Step,
        download::{Downloader, ROUND_BYTES, widened},
        frame::{Advice, Credit, Download, Frame, Item, Leadership, Path, Receipt, Stamp, StreamId, Submit},
    },
    sizes::WRAPPED_BYTES_MAX,
    tables::direct::DirectMap,
};

/// What one stream may have waiting here. The sender repeats whatever is dropped.
const WAITING_BYTES_MAX: usize = 6 << 20;
/// What all clients' streams together may have waiting. It is checked whenever a quarter as much has come.
const CLIENT_BYTES_MAX: usize = 64 << 20;
const BURST_BYTES_MIN: usize = 24 << 10;
/// What waits this soon after is the end of the same burst.
const BURST_TAIL: Span = Span::millis(500);
/// Chunks share a socket with all that is urgent, so a download waits while this many others go on that are no
/// less urgent. One whose sender has been silent for a while does not count.
const DOWNLOADS_MAX: usize = 4;
const DOWNLOAD_STALLS_AFTER: Span = Span::millis(50);
/// From its first chunk until it is logged, a payload takes about this many times as long as its download.
const LOGGING_FACTOR: i64 = 3;
/// With less time left, a packed message could not wait for the run ahead of it and then for its own. To refuse it alone
/// costs ten times what its turn in a run does, so a leader that did so would never catch up.
const LATE_FROM: Span = Span::millis(2);
/// So much doubt about a message's age more likely comes from a stall during a clock sample than from the link.
const POOR_SAMPLE: Span = Span::millis(50);
/// A link may really be that slow, so a better sample is sought for only this many times the doubt.
const RESAMPLES_MAX: i64 = 4;

/// The next thing in a stream.
pub(crate) enum Arrival {
    /// Its times are on the receiver's timeline. Only a safety message goes ahead of any predecessor, and only
    /// of ordinary ones.
    Message { message: Message, overtaken: Vec<(Track, u64)>, epoch: Epoch },
    /// This many messages never came, and have expired.
    Expired(u32),
    /// Its payload was not fetched. It would have come too late, and made those behind it late too.
    Outrun(Message),
    /// It is packed with others, and stays here until a run has [read](Intake::packed_at) it, or it is refused or
    /// [left to admission](Intake::leave_to_admission). Only a leader is told this.
    Packed,
    /// Likewise, but this many from it on have too little time left to be worth unpacking.
    Late(u32),
}

/// How long a message has been at this process.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Wait {
    /// When it reached the socket, and how long it lay there.
    pub arrived: Instant,
    pub unread: Span,
    /// The time that its sender has given it.
    pub deadline: Span,
}

#[derive(Debug)]
struct Batch {
    arrived: Instant,
    unread: Span,
    first: u64,
    items: VecDeque<Item>,
    /// In place of those, until one must be pulled alone.
    packed: Option<Box<Packed>>,
    may_run: bool,
    timeline: Timeline,
    epoch: Epoch,
    bytes: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Inflow {
    floor: u64,
    pub heard: Instant,
    closed: u64,
    sieve: Option<Box<Sieve>>,
    /// In order, though they may overlap.
    batches: VecDeque<Batch>,
    download: Option<Downloader>,
    /// When the download began, and when it last got a chunk.
    download_began: Instant,
    chunk_at: Instant,
    /// What each round trip of the last download took.
    round_took: Span,
    /// What holds the stream up, and when to ask for it.
    missing: Option<(Track, Range<u64>, Instant)>,
    /// When it last waited for that, or for a payload.
    blocked_at: Instant,
    /// The safety message that has let other streams go first once.
    deferred: Option<u64>,
    listed: bool,
    /// Its place among the streams of its priority.
    rank: u64,
    window_use: super::window_use::WindowUse,
    /// When a full frame last waited.
    burst_at: Option<Instant>,
    /// The end of the messages that a rule may raise to safety, and to control.
    raised_until: [u64; 2],
    /// Since when its frames have been asked for again, for want of a good clock sample.
    resampling_since: Option<Instant>,
}

pub(crate) struct Intake {
    me: Party,
    leader: Option<Leadership>,
    pub timeline: Timeline,
    flows: DirectMap<StreamKey, Inflow>,
    listed: Vec<StreamKey>,
    /// How often a stream has been [put back](Self::put_back).
    put_backs: u64,
    /// The parties whose safety messages have stood back in this pass.
    deferred: Vec<Party>,
    /// Bytes that have come since the last check of their total.
    unchecked: usize,
}

impl Batch {
    fn range(&self) -> Range<u64> {
        self.first..self.first + self.packed.as_ref().map_or(self.items.len(), |it| it.count()) as u64
    }

    /// When the first message from `seq` on was sent, and its deadline.
    fn terms_from(&self, seq: u64) -> Option<(Moment, Span)> {
        let place = seq.saturating_sub(self.first) as usize;
        match &self.packed {
            Some(packed) => packed.records().nth(place).map(|it| (it.sent, it.deadline)),
            None => self.items.get(place).map(|it| (it.message.sent, it.message.deadline)),
        }
    }

    /// With its times on the timeline on which it is `now`.
    fn packed_on(&self, local: Instant, now: Moment) -> Option<Packed> {
        let mut packed = self.packed.as_deref()?.clone();
        packed.base = now.before(self.timeline.at(local).since(packed.base));
        Some(packed)
    }

    /// The packed messages from `seq` on that have used nearly all of their time.
    fn late(&self, seq: u64, local: Instant, now: Moment) -> Option<Arrival> {
        let packed = self.packed_on(local, now)?;
        let is_late = |it: &Record| it.sent.upper + it.deadline - now.upper < LATE_FROM.min(it.deadline / 8);
        let mut late = packed.records().skip(seq.checked_sub(self.first)? as usize).take_while(is_late);
        late.next().map(|_| Arrival::Late(1 + late.count() as u32))
    }

    /// Leaves out the messages below `seq`.
    #[cold]
    fn unpack_from(&mut self, seq: u64) {
        if let Some(packed) = self.packed.take() {
            self.items =
                packed.records().skip(seq.saturating_sub(self.first) as usize).map(Item::from).collect();
            self.first = self.first.max(seq);
        }
    }

    /// Its first message, moved to the timeline on which it is `now`, and that one's predecessors.
    fn pop(&mut self, local: Instant, now: Moment) -> Option<(Message, Vec<(Track, u64)>)> {
        let Item { mut message, after, .. } = self.items.pop_front()?;
        self.first += 1;
        message.sent = now.before(self.timeline.at(local).since(message.sent));
        Some((message, after))
    }
}

impl Inflow {
    fn bytes(&self) -> usize {
        let fetching = self.download.as_ref().and_then(|_| self.batches.front()?.items.front());
        let large = fetching.map_or(0, |item| WRAPPED_BYTES_MAX.min(item.large as usize));
        large + self.batches.iter().map(|batch| batch.bytes).sum::<usize>()
    }

    fn drop_waiting(&mut self) {
        (self.batches, self.download) = Default::default();
    }
}

impl Intake {
    pub(crate) fn new(me: Party, leader: Option<Leadership>, timeline: Timeline) -> Self {
        Self {
            me,
            leader,
            timeline,
            flows: DirectMap::default(),
            listed: Vec::new(),
            put_backs: 0,
            deferred: Vec::new(),
            unchecked: 0,
        }
    }

    #[inline]
    pub(crate) fn prefetch(&self, stream: StreamKey) {
        self.flows.prefetch(stream);
    }

    pub(crate) fn flow(&self, stream: StreamKey) -> Option<&Inflow> {
        self.flows.get(&stream)
    }

    pub(crate) fn floor(&self, stream: StreamKey) -> u64 {
        self.flows.get(&stream).map_or(0, |flow| flow.floor)
    }

    /// What a stream's sender no longer needs.
    pub(crate) fn take_floor(&mut self, stream: StreamKey) -> (u64, Option<Box<Sieve>>) {
        self.flows.get_mut(&stream).map_or((0, None), |flow| (flow.floor, flow.sieve.take()))
    }

    pub(crate) fn streams(&self) -> impl Iterator<Item = StreamKey> {
        self.flows.keys().copied()
    }

    pub(crate) fn forget(&mut self, stream: StreamKey) {
        self.flows.remove(&stream);
    }

    /// Forgets the streams that have been silent since then. Of those in the log, it keeps when that was.
    pub(crate) fn forget_silent(&mut self, since: Instant, is_logged: impl Fn(&StreamKey) -> bool) {
        self.flows.retain(|stream, flow| flow.heard >= since || is_logged(stream));
        self.flows.values_mut().filter(|flow| flow.heard < since).for_each(Inflow::drop_waiting);
        self.flows.shrink();
    }

    /// The clients' streams that hold the most lose it, and their senders repeat it.
    fn limit_clients(&mut self) {
        if self.unchecked < CLIENT_BYTES_MAX / 4 {
            return;
        }
        self.unchecked = 0;
        let of_clients = self
            .flows
            .iter_mut()
            .filter(|(stream, flow)| flow.listed && matches!(stream.party, Party::Client(_)));
        let mut flows: Vec<_> = of_clients.map(|(&stream, flow)| (flow.bytes(), stream, flow)).collect();
        flows.sort_unstable_by_key(|&(bytes, stream, _)| (bytes, stream));
        let mut total = 0;
        for (bytes, _, flow) in flows {
            total += bytes;
            if total > CLIENT_BYTES_MAX {
                flow.drop_waiting();
            }
        }
    }

    /// A message keeps the doubt about its age with which it is admitted. If that may cost one its window, this takes
    /// from the frame's end all that can wait, and asks for that again. The question and its answer are fresh samples.
    pub(crate) fn turn_back_if_vague(&mut self, net: &mut Net, submit: &mut Submit) {
        let (stream, now) = (submit.stream.at_receiver(), submit.stamp.moment);
        let packed = || submit.packed.as_ref().map(|packed| packed.base);
        let first = submit.items.first().map(|item| item.message.sent).or_else(packed);
        let Some(sent) = first.filter(|_| !stream.track.is_safety()) else { return };
        let width = now.since(sent).width();
        if width < POOR_SAMPLE {
            return self.flows.get_mut(&stream).into_iter().for_each(|flow| flow.resampling_since = None);
        }
        // No sample removes a doubt that comes from a shard's own timeline, as after a takeover. But a frame that was
        // passed on has the doubt of another link.
        if matches!(stream.party, Party::Shard(_))
            && submit.path != Path::Forwarded
            && net.peer_of(stream.party).and_then(|peer| net.clock_doubt(peer)) < Some(POOR_SAMPLE)
        {
            return;
        }
        submit.unpack();
        let since = self.flows.get(&stream).and_then(|flow| flow.resampling_since).unwrap_or(net.now());
        let (waited, left) = (net.now() - since, |it: &Message| it.expires() - now.upper);
        let held_for = |it: &Message| (it.opens() - now.lower).max(Span::ZERO);
        // One that would be refused now loses nothing by one more round trip.
        let can_wait = |it: &Message| left(it) >= width * 2 || left(it) <= held_for(it) && waited < width;
        // A group's shards may each be out by that much, in opposite directions.
        let may_gain = |it: &Message| {
            it.deadline - it.release < width * if it.group.is_some() { 4 } else { 2 }
                && (left(it) >= width * 2 || held_for(it) > Span::ZERO)
        };
        let kept = submit.items.iter().rposition(|item| !can_wait(&item.message)).map_or(0, |at| at + 1);
        if waited < width * RESAMPLES_MAX && submit.items[kept..].iter().any(|item| may_gain(&item.message)) {
            self.flows.get_or_insert_with(stream, Inflow::default).resampling_since = Some(since);
            let end = submit.range().end;
            submit.items.truncate(kept);
            self.ask_for(net, stream, submit.range().end..end, net.step.at_once(Lane::Prompt));
        }
    }

    pub(crate) fn offer(&mut self, net: &Net, mut submit: Submit) {
        let (stream, range) = (submit.stream.at_receiver(), submit.range());
        self.limit_clients();
        let flow = self.flows.get_or_insert_with(stream, Inflow::default);
        flow.heard = net.now();
        flow.floor = flow.floor.max(submit.floor);
        flow.closed = flow.closed.max(submit.floor.saturating_add(submit.closed));
        flow.sieve = submit.sieve.take().or(flow.sieve.take());
        let covered = |batch: &Batch| batch.first <= range.start && range.end <= batch.range().end;
        let mut waiting: usize = flow.batches.iter().map(|batch| batch.bytes).sum();
        let fills_gap = flow.batches.iter().all(|batch| batch.first > range.start);
        if !range.is_empty()
            && (waiting < WAITING_BYTES_MAX || fills_gap)
            && !flow.batches.iter().any(covered)
        {
            let bytes = match &submit.packed {
                Some(packed) => packed.bytes().len() + packed.count() * MESSAGE_OVERHEAD,
                None => submit.items.iter().map(|item| item.message.bytes()).sum(),
            };
            self.unchecked += bytes;
            if waiting + bytes >= BURST_BYTES_MIN {
                flow.burst_at = Some(net.now());
            }
            let timeline = submit.stamp.timeline(net.drift_ppm());
            let at = flow.batches.iter().rposition(|batch| batch.first <= range.start).map_or(0, |at| at + 1);
            flow.batches.insert(
                at,
                Batch {
                    arrived: net.now() - net.unread,
                    unread: net.unread,
                    first: range.start,
                    items: submit.items.into(),
                    packed: submit.packed,
                    may_run: self.leader.is_some(),
                    timeline,
                    epoch: submit.epoch,
                    bytes,
                },
            );
        }
        // What fills a gap is always taken, so the furthest must make room for it.
        while waiting > 2 * WAITING_BYTES_MAX
            && let Some(furthest) = flow.batches.pop_back()
        {
            waiting = waiting.saturating_sub(furthest.bytes);
        }
        if !std::mem::replace(&mut flow.listed, true) {
            self.listed.push(stream);
        }
    }

    pub(crate) fn handle_chunk(&mut self, now: Instant, what: Download, offset: u64, bytes: Blob) {
        let Download::Payload { stream, .. } = what;
        let Some(flow) = self.flows.get_mut(&stream.at_receiver()) else { return };
        if let Some(download) = flow.download.as_mut().filter(|download| download.what == what) {
            download.handle_chunk(now, offset, bytes);
            flow.chunk_at = now;
        }
    }

    pub(crate) fn has_waiting(&self) -> bool {
        !self.listed.is_empty()
    }

    /// Whether any message waits only for this process, and not for one that is missing or for its payload.
    pub(crate) fn has_ready(&self) -> bool {
        let is_ready = |flow: &Inflow| flow.listed && flow.missing.is_none() && flow.download.is_none();
        self.listed.iter().any(|stream| self.flows.get(stream).is_some_and(is_ready))
    }

    /// The streams that may have something to pull, the most urgent first.
    pub(crate) fn waiting(&mut self) -> Vec<StreamKey> {
        self.listed.retain(|stream| self.flows.get(stream).is_some_and(|flow| flow.listed));
        self.listed.sort_unstable_by_key(|stream| (stream.track.priority(), stream.track, stream.party));
        self.listed.dedup();
        if self.put_backs > 0 {
            self.listed.sort_by_key(|it| (it.track.priority(), self.flows.get(it).map(|flow| flow.rank)));
        }
        self.listed.clone()
    }

    /// A stream that wants more than it can have goes last in its priority, or it would take all there is.
    pub(crate) fn put_back(&mut self, stream: StreamKey) {
        self.put_backs += 1;
        self.flows.get_mut(&stream).into_iter().for_each(|flow| flow.rank = self.put_backs);
    }

    /// Of message `id`, if it is here with its payload. The time in which its stream lacked anything is left out.
    #[inline]
    pub(crate) fn wait_of(&self, id: MessageId) -> Option<Wait> {
        let flow = self.flows.get(&id.stream).filter(|flow| flow.missing.is_none())?;
        let batch = flow.batches.iter().find(|it| it.range().contains(&id.seq))?;
        let deadline = match batch.items.get((id.seq - batch.first) as usize) {
            Some(item) => Some(item.message.deadline).filter(|_| item.large == 0)?,
            None => batch.terms_from(batch.first)?.1,
        };
        Some(Wait { arrived: batch.arrived.max(flow.blocked_at), unread: batch.unread, deadline })
    }

    /// Likewise, since when the frame has waited from which a message was last pulled, or one that came later.
    pub(crate) fn front_arrived(&self, stream: StreamKey) -> Option<Instant> {
        let flow = self.flows.get(&stream)?;
        Some(flow.batches.front()?.arrived.max(flow.blocked_at))
    }

    /// Whether a message of another stream waits for this one.
    pub(crate) fn is_awaited(&self, stream: StreamKey) -> bool {
        self.awaiting(stream).next().is_some()
    }

    fn awaiting(&self, stream: StreamKey) -> impl Iterator<Item = (Track, &Inflow)> {
        let others = Track::used_by(stream.party).filter(move |&track| track != stream.track);
        let flows =
            others.filter_map(move |track| Some((track, self.flows.get(&StreamKey { track, ..stream })?)));
        flows.filter(move |(_, flow)| flow.missing.as_ref().is_some_and(|(track, ..)| *track == stream.track))
    }

    /// A rule may give this message, which has been offered, the priority safety or control.
    pub(crate) fn note_raised(&mut self, id: MessageId, to: Priority) {
        let flow = self.flows.get_mut(&id.stream);
        if let Some(until) = flow.and_then(|flow| flow.raised_until.get_mut(to as usize)) {
            *until = id.seq.saturating_add(1).max(*until);
        }
    }

    /// The most urgent of those that wait in this stream or for it, if that is above the stream's own priority.
    /// `next` gives the first unseen on each track.
    pub(crate) fn raised(&self, stream: StreamKey, next: impl Fn(Track) -> u64) -> Option<Priority> {
        let own = self.flows.get(&stream).map(|flow| (stream.track, flow));
        let raised = own.into_iter().chain(self.awaiting(stream)).filter_map(|(track, flow)| {
            flow.raised_until.iter().position(|&until| until > 0 && next(track) < until)
        });
        raised.min().map(|at| Priority::ALL[at]).filter(|&to| to < stream.track.priority())
    }

    /// Whether at least a full frame of this stream waits, or just has.
    pub(crate) fn is_burst(&self, stream: StreamKey, now: Instant) -> bool {
        self.flows.get(&stream).is_some_and(|flow| {
            flow.bytes() >= BURST_BYTES_MIN || flow.burst_at.is_some_and(|at| now - at < BURST_TAIL)
        })
    }

    /// Whether the first message that waits in this stream has over half its time left.
    pub(crate) fn is_patient(&self, stream: StreamKey, now: Instant) -> bool {
        self.flows.get(&stream).and_then(|flow| flow.batches.front()).is_some_and(|batch| {
            let has_time = |(sent, deadline): (Moment, Span)| {
                sent.upper + deadline - batch.timeline.at(now).upper > deadline / 2
            };
            batch.terms_from(batch.first).is_none_or(has_time)
        })
    }

    pub(crate) fn has(&self, id: MessageId) -> bool {
        self.flows
            .get(&id.stream)
            .is_some_and(|flow| flow.batches.iter().any(|it| it.range().contains(&id.seq)))
    }

    /// If a run may read message `id`: the number of its frame's first, that frame, and its epoch. The frame's times are
    /// moved to the timeline on which it is `now`.
    pub(crate) fn packed_at(
        &self,
        id: MessageId,
        local: Instant,
        now: Moment,
    ) -> Option<(u64, Packed, Epoch)> {
        let batch = self.flows.get(&id.stream)?.batches.iter().find(|it| it.range().end > id.seq)?;
        let packed = batch.packed_on(local, now).filter(|_| batch.may_run && batch.first <= id.seq)?;
        Some((batch.first, packed, batch.epoch))
    }

    /// For a message that is packed: a copy on the timeline on which it is `now`, how many its frame has from it on and
    /// their longest deadline, and its epoch.
    pub(crate) fn peek(
        &self,
        id: MessageId,
        local: Instant,
        now: Moment,
    ) -> Option<(Message, (u32, Span), Epoch)> {
        let batch = self.flows.get(&id.stream)?.batches.iter().find(|it| it.range().contains(&id.seq))?;
        let packed = batch.packed_on(local, now)?;
        let mut rest = packed.records().skip((id.seq - batch.first) as usize);
        let first = rest.next()?;
        let rest =
            rest.fold((1, first.deadline), |(count, longest), it| (count + 1, longest.max(it.deadline)));
        Some((first.message(), rest, batch.epoch))
    }

    /// The frames that have any of these messages are pulled one message at a time.
    pub(crate) fn leave_to_admission(&mut self, stream: StreamKey, range: Range<u64>) {
        for batch in self.flows.get_mut(&stream).into_iter().flat_map(|flow| &mut flow.batches) {
            batch.may_run &= batch.range().end <= range.start || range.end <= batch.first;
        }
    }

    /// How many unpacked messages from `id` on have expired and can be refused as one run, and the longest of their deadlines.
    /// The run ends at one that is not `is_simple`, or whose predecessor on another track is unseen: later ones rely on
    /// that message to wait for it. `next` gives the first unseen on each track.
    pub(crate) fn expired_run(
        &self,
        (id, now): (MessageId, Instant),
        next: impl Fn(Track) -> u64,
        is_simple: impl Fn(&Message, Epoch) -> bool,
    ) -> (u32, Span) {
        let (mut end, mut longest) = (id.seq, Span::ZERO);
        let flow = self.flows.get(&id.stream).filter(|flow| flow.closed <= id.seq);
        'run: for batch in flow.into_iter().flat_map(|flow| &flow.batches) {
            let Some(passed) = end.checked_sub(batch.first) else { break };
            let upper = batch.timeline.at(now).upper;
            for Item { message, after, .. } in batch.items.iter().skip(passed as usize) {
                if end - id.seq == u64::from(REJECTED_MAX)
                    || message.expires() > upper
                    || after.iter().any(|&(track, seq)| seq >= next(track))
                    || !is_simple(message, batch.epoch)
                {
                    break 'run;
                }
                (end, longest) = (end + 1, longest.max(message.deadline));
            }
        }
        ((end - id.seq) as u32, longest)
    }

    /// Counts what was pulled. True if the sender [may run out](super::window_use) of its window.
    pub(crate) fn fills_window(&mut self, step: Step, stream: StreamKey, bytes: usize) -> bool {
        let Some(flow) = self.flows.get_mut(&stream) else { return false };
        let window = stream.track.window(stream.party);
        match stream.party {
            Party::Shard(_) => flow.window_use.fills(step.now, bytes, window),
            Party::Client(_) => flow.window_use.fills_within_tick(step, bytes, window),
        }
    }

    /// Whether a safety message has stood back for one pass over the streams, and must be pulled again.
    pub(crate) fn take_deferred(&mut self) -> bool {
        self.deferred.drain(..).count() > 0
    }

    /// Whether one of this party's has, so that its predecessors must be pulled now or be superseded.
    #[inline]
    pub(crate) fn has_deferred(&self, party: Party) -> bool {
        self.deferred.contains(&party)
    }

    /// Message `id`, if it is here and its turn has come. `next` gives the first unseen on each track.
    pub(crate) fn pull(
        &mut self,
        net: &mut Net,
        id: MessageId,
        now: Moment,
        next: impl Fn(Track) -> u64,
    ) -> Option<Arrival> {
        let flow = self.flows.get_mut(&id.stream)?;
        while let Some(batch) = flow.batches.front_mut() {
            while batch.first < id.seq && batch.items.pop_front().is_some() {
                batch.first += 1;
            }
            if batch.range().end > id.seq {
                break;
            }
            flow.batches.pop_front();
        }
        if flow.closed > id.seq {
            flow.download = None;
            return Some(Arrival::Expired((flow.closed - id.seq).min(REJECTED_MAX.into()) as u32));
        }
        let Some(batch) = flow.batches.front_mut() else {
            (flow.listed, flow.missing) = (false, None);
            return None;
        };
        if let Some(late) = batch
            .packed
            .as_ref()
            .filter(|_| self.leader.is_some())
            .and_then(|_| batch.late(id.seq, net.now(), now))
        {
            return Some(late);
        } else if batch.packed.is_some() && !batch.may_run {
            batch.unpack_from(id.seq);
        }
        let record =
            batch.packed.as_ref().and_then(|it| it.records().nth(id.seq.checked_sub(batch.first)? as usize));
        let (packed, mut after) = (record.map(|_| Arrival::Packed), Vec::new());
        after.extend(record.iter().flat_map(Record::after));
        let after = batch.items.front_mut().map_or(&mut after, |item| &mut item.after);
        after.retain(|&(track, seq)| seq >= next(track));
        let awaited = after.iter().find(|(track, _)| track.is_safety() || !id.stream.track.is_safety());
        let missing = match awaited {
            _ if batch.first > id.seq => Some((id.stream.track, id.seq..batch.first)),
            Some(&(track, _)) => Some((track, next(track)..u64::MAX)),
            None => None,
        };
        let stream = StreamId { from: id.stream.party, to: self.me, track: id.stream.track };
        if missing.is_some() || flow.missing.is_some() || flow.download.is_some() {
            flow.blocked_at = net.now();
        }
        if let Some((track, wanted)) = missing {
            // Packets that merely overtook each other sort themselves out within a tick.
            match &mut flow.missing {
                Some((was, range, ask_at)) if (*was, range.start) == (track, wanted.start) => {
                    if *ask_at <= net.now() {
                        *ask_at = net.now() + net.step.tick + net.round_trip(stream.from);
                        self.ask_for(
                            net,
                            StreamKey { track, ..id.stream },
                            wanted,
                            net.step.at_once(Lane::Prompt),
                        );
                    }
                }
                other => *other = Some((track, wanted, net.now() + net.step.tick / 4)),
            }
            // The same run may take its predecessor.
            return packed;
        }
        flow.missing = None;
        if packed.is_some() {
            return packed;
        }
        let item = &batch.items[0];
        // Its predecessors may be here already, on a stream that is pulled later.
        if !item.after.is_empty() && flow.deferred.replace(id.seq) != Some(id.seq) {
            self.deferred.push(id.stream.party);
            return None;
        }
        if item.large > 0 {
            return self.pull_large(net, id, stream, now);
        }
        let (message, overtaken) = batch.pop(net.now(), now)?;
        Some(Arrival::Message { message, overtaken, epoch: batch.epoch })
    }

    /// Asks a sender for messages that seem to have been lost. With none, it still answers with its floor.
    pub(crate) fn ask_for(&self, net: &mut Net, stream: StreamKey, wanted: Range<u64>, send_by: SendBy) {
        let receipt = Receipt { wanted: Some(wanted), ..self.empty_receipt(net, stream) };
        net.send_to(stream.party, send_by, Frame::Receipt(receipt));
    }

    /// Tells a sender how far it may go.
    pub(crate) fn grant(&self, net: &mut Net, stream: StreamKey, credit: Credit) {
        let receipt =
            Receipt { advice: Some(Box::new(Advice::Credit(credit))), ..self.empty_receipt(net, stream) };
        // A shard reads its receipts only at a tick.
        let lane = if let Party::Shard(_) = stream.party { Lane::Lazy } else { Lane::Prompt };
        net.send_to(stream.party, net.step.at_once(lane), Frame::Receipt(receipt));
    }

    fn empty_receipt(&self, net: &Net, stream: StreamKey) -> Receipt {
        Receipt {
            stream: StreamId { from: stream.party, to: self.me, track: stream.track },
            leader: self.leader,
            stamp: Stamp::of(&self.timeline, net.now()),
            vouched: None,
            runs: Default::default(),
            seen: Seen::default(),
            wanted: None,
            advice: None,
        }
    }

    /// Like [`pull`](Self::pull), once it is the turn of a message whose payload must be fetched.
    fn pull_large(&mut self, net: &mut Net, id: MessageId, stream: StreamId, now: Moment) -> Option<Arrival> {
        let what = Download::Payload { stream, seq: id.seq };
        let flow = self.flows.get_mut(&id.stream)?;
        flow.download.take_if(|download| download.what != what);
        let batch = flow.batches.front()?;
        let (item, has_successor) = (batch.items.front()?, batch.items.len() > 1 || flow.batches.len() > 1);
        let bytes = WRAPPED_BYTES_MAX.min(item.large as usize);
        let rounds = bytes.div_ceil(ROUND_BYTES).max(1) as i64;
        if flow.download.is_none() {
            let left = item.message.expires() - batch.timeline.at(net.now()).upper;
            let is_outrun = has_successor
                && left < item.message.deadline / 2
                && left < flow.round_took * rounds * LOGGING_FACTOR;
            if is_outrun && self.leader.is_some() {
                return Some(Arrival::Outrun(flow.batches.front_mut()?.pop(net.now(), now)?.0));
            } else if !self.may_download(net, id.stream) {
                return None;
            }
        }
        let flow = self.flows.get_mut(&id.stream)?;
        let download = flow.download.get_or_insert_with(|| {
            (flow.download_began, flow.chunk_at) = (net.now(), net.now());
            self.unchecked += bytes;
            Downloader::new(what, bytes, net.now())
        });
        let payload = download.advance(net, net.peer_of(stream.from)?)?.into();
        (flow.download, flow.round_took) = (None, (net.now() - flow.download_began) / rounds);
        let batch = flow.batches.front_mut()?;
        let (message, overtaken) = batch.pop(net.now(), now)?;
        Some(Arrival::Message { message: Message { payload, ..message }, overtaken, epoch: batch.epoch })
    }

    fn may_download(&self, net: &Net, StreamKey { party, track }: StreamKey) -> bool {
        let (now, most) =
            (net.now(), widened(DOWNLOADS_MAX, net.peer_of(party).and_then(|peer| net.width(peer))));
        let rivals = self.listed.iter().filter(|other| other.track.priority() <= track.priority());
        let goes_on = |flow: &&Inflow| flow.download.is_some() && now - flow.chunk_at < DOWNLOAD_STALLS_AFTER;
        rivals.filter_map(|other| self.flows.get(other)).filter(goes_on).nth(most - 1).is_none()
    }
}
