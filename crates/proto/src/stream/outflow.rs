//! The sending end of one stream: what is on its way, and what is overdue.
//!
//! A message that waits for long is set *aside* once it has arrived or expired, so that it does not keep the
//! settled ones behind it in memory. It is never sent again, only asked about.

mod overdue;
mod tail;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque},
    ops::Range,
};

use rustc_hash::FxHashMap;

pub(crate) use self::tail::Stub;
pub(super) use self::tail::Tail;
use super::{
    Epoch, INLINE_BYTES_MAX, Message, MessageId, Party, Room, Share, Sieve, Status, StreamKey, Track,
    pace::Pace, throttle::Throttle,
};
use crate::{
    Instant, LowerTime, NodeId, Settings, Span, Term, Ticket, UpperTime,
    cache::{Prefetch, fetch, fetch_back, rewind},
    meter,
    net::{Need, SendBy, Step},
    tables::journal::{shrink, shrink_queue},
};

/// The most messages that one frame asks about.
const ASKED_MAX: usize = 1024;
/// The wait between questions doubles this many times.
const VAIN_ASKS_MAX: u32 = 8;
/// Bounds what a stop's look for its predecessors can cost.
const UNINDEXED_MAX: u64 = 4096;
/// A burst may queue for the window. Once this many messages have done so for this long, the queue is a flood
/// if at the pace so far it will take longer than [`JAM_CLEARS_WITHIN`].
const JAM_MESSAGES: u64 = 2048;
const JAM_LASTS: Span = Span::millis(40);
const JAM_CLEARS_WITHIN: Span = Span::millis(500);
/// A message is set aside after this long, if what has settled behind it is this much, and no less than the rest.
const ASIDE_AFTER: Span = Span::secs(1);
const ASIDE_FREES_MIN: usize = 16 << 10;
const ASIDE_SLICE: u64 = 4096;
/// A long stream's messages have gone cold by the time that they are answered.
const FINISHED_AHEAD: usize = 8;
/// A stream that sends this many at once is busy for a tick.
const BUSY_MESSAGES: u64 = 64;
/// A stream is stalled once so many tries in a row have had no answer.
const STALLED_TRIES: u32 = 2;
/// Fewer outcomes than this are not worth a frame to have their receiver forget them.
pub(crate) const OUTCOMES_LEFT_MAX: u64 = 64;

#[derive(Debug)]
pub(crate) struct Flight {
    pub message: Message,
    pub ticket: Ticket,
    pub(super) epoch: Epoch,
    /// What [`Room::take`] said.
    pub(super) charged: bool,
    pub(super) after: Box<[(Track, u64)]>,
    /// The receiver has logged it.
    pub(super) answered: bool,
    pub(super) told: Told,
    /// Further copies say that it is withdrawn. The receiver still knows the outcome of an earlier one.
    pub(super) withdrawn: bool,
    /// A follower that has vouched for its outcome.
    pub(super) voucher: Option<Box<(Term, NodeId)>>,
    pub(super) resend_at: Instant,
}

/// Hears what receipts say of sent messages, in the order of each stream.
pub(crate) trait Listener {
    fn tell(&mut self, id: MessageId, flight: &Flight, status: &Status);
    /// For neighbours in a [`Tail`], which share this success.
    fn tell_delivered(&mut self, to: Party, stubs: impl ExactSizeIterator<Item = Stub>, status: &Status);
}

impl<F: FnMut(MessageId, &Flight, &Status)> Listener for F {
    #[inline]
    fn tell(&mut self, id: MessageId, flight: &Flight, status: &Status) {
        self(id, flight, status);
    }

    fn tell_delivered(&mut self, _: Party, _: impl Iterator<Item = Stub>, _: &Status) {
        unreachable!("only a client's streams have tails");
    }
}

/// What the sender has been told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Told {
    Nothing,
    Unconfirmed,
    Final,
}

/// Since when published messages have waited for the window, and where two cursors were then.
#[derive(Clone, Copy, Debug)]
pub(super) struct BackedUp {
    pub since: Instant,
    pub sent: u64,
    pub closed: u64,
}

/// What a stream keeps only while messages settle out of order, or are overdue.
#[derive(Debug)]
struct Stragglers {
    aside: BTreeMap<u64, Flight>,
    /// No outcome of those is overdue before this.
    review_aside_at: LowerTime,
    /// Those set aside that have just become final.
    final_aside: Vec<u64>,
    /// Of the other flights that are final.
    final_bytes: usize,
    finals: usize,
    /// How many are `Unconfirmed`, and when that becomes final. Some of these may have settled since.
    unconfirmed: usize,
    last_words: BinaryHeap<Reverse<(LowerTime, u64)>>,
    /// The first of those is about to be given up.
    is_last_call: bool,
}

impl Stragglers {
    const fn new() -> Self {
        Self {
            aside: BTreeMap::new(),
            review_aside_at: LowerTime::NEVER,
            final_aside: Vec::new(),
            final_bytes: 0,
            finals: 0,
            is_last_call: false,
            unconfirmed: 0,
            last_words: BinaryHeap::new(),
        }
    }

    #[cold]
    fn get(&self, seq: u64) -> Option<&Flight> {
        self.aside.get(&seq)
    }

    #[cold]
    fn get_mut(&mut self, seq: u64) -> Option<&mut Flight> {
        self.aside.get_mut(&seq)
    }
}

/// Its cursors are sequence numbers, none below `base`. A message finds it cold four times, so what is rare is boxed.
#[derive(Debug)]
pub(super) struct Outflow {
    pub base: u64,
    flights: VecDeque<Flight>,
    /// Of `flights`.
    bytes: usize,
    /// The messages after those, which no cursor has reached.
    pub tail: Option<Box<Tail>>,
    stragglers: Option<Box<Stragglers>>,
    /// Only while it has many messages.
    blocks: Option<Box<overdue::Blocks>>,
    /// What the receiver may forget, and what it was last told of that.
    pub floor: u64,
    pub floor_said: u64,
    /// Its first number. The log has nothing unsettled below.
    pub began_at: u64,
    /// Outcomes above the floor that the receiver could forget, and where the next sieve starts.
    pub unsieved: u64,
    pub sieve_from: u64,
    /// For the next frame.
    pub sieve: Option<Box<Sieve>>,
    /// The outcomes of those set aside may have come and gone unheard.
    pub asks_aside: bool,
    pub has_chores: bool,
    /// Below this, each has a final outcome, has expired or is set aside.
    pub closed: u64,
    /// Below this, each is answered or closed.
    pub unanswered: u64,
    pub sent: u64,
    /// The furthest that it had been before a rewind.
    once_sent: u64,
    /// Below this, each may be sent.
    pub published: u64,
    pub bytes_in_flight: usize,
    pub backed_up: Option<BackedUp>,
    /// Only a client's, once it has been backed up.
    pub pace: Option<Box<Pace>>,
    /// Since when each of a client's steps has sent only a slice of it, and the first number that had not left then.
    pub sliced: Option<(Instant, u64)>,
    /// It waits for the process's window, and not its own.
    pub is_held: bool,
    /// Some of what is unanswered may be lingering on a trunk.
    pub is_on_trunk: bool,
    /// Each channel's latest message below `indexed`. Entries below `unanswered` mean nothing.
    latest: FxHashMap<(u32, u32), u64>,
    indexed: u64,
    pub throttle: Option<Box<Throttle>>,
    pub send_by: SendBy,
    pub listed: bool,
    /// Of the most urgent that has been published since it last sent.
    pub wanted_by: UpperTime,
    /// It has lately sent many messages at once.
    pub busy_until: Instant,
    /// The messages below this have been made older by the length of an outage.
    dated_until: u64,
    /// No open flight's outcome is overdue before this.
    review_at: LowerTime,
    /// When an overdue one must be reported, and the exact alarm for that.
    pub give_up_at: LowerTime,
    pub alarm_at: Instant,
    /// No unanswered flight is overdue before this.
    pub resend_at: Instant,
    /// Retries back off until something is answered.
    pub tries: u32,
    pub is_listed_as_stalled: bool,
    pub quiet_until: Instant,
    /// When it last tried its present leader.
    pub tried_at: Instant,
    /// When a receipt last took it further.
    pub answered_at: Instant,
    /// The tries that lengthen the wait for the next. A new stop starts them afresh.
    pub back_off: u32,
    /// When to ask for outcomes that may have been lost, and how often in a row that has been in vain.
    pub ask_at: Instant,
    vain_asks: u32,
    pub check_at: Instant,
    pub check_place: u32,
}

impl Outflow {
    pub(super) fn starting_at(base: u64, check_place: u32) -> Self {
        Self {
            base,
            flights: VecDeque::new(),
            bytes: 0,
            tail: None,
            stragglers: None,
            blocks: None,
            floor: 0,
            floor_said: 0,
            began_at: base,
            unsieved: 0,
            sieve_from: 0,
            sieve: None,
            asks_aside: false,
            has_chores: false,
            closed: base,
            unanswered: base,
            sent: base,
            once_sent: base,
            published: base,
            bytes_in_flight: 0,
            backed_up: None,
            pace: None,
            sliced: None,
            is_held: false,
            is_on_trunk: false,
            latest: FxHashMap::default(),
            indexed: base,
            throttle: None,
            send_by: SendBy::NONE,
            listed: false,
            wanted_by: UpperTime::NEVER,
            busy_until: Instant::LONG_AGO,
            dated_until: 0,
            review_at: LowerTime::NEVER,
            give_up_at: LowerTime::NEVER,
            alarm_at: Instant::NEVER,
            resend_at: Instant::NEVER,
            tries: 0,
            is_listed_as_stalled: false,
            quiet_until: Instant::LONG_AGO,
            tried_at: Instant::LONG_AGO,
            answered_at: Instant::LONG_AGO,
            back_off: 0,
            ask_at: Instant::NEVER,
            vain_asks: 0,
            check_at: Instant::NEVER,
            check_place,
        }
    }

    fn stragglers(&self) -> &Stragglers {
        static NONE: Stragglers = Stragglers::new();
        self.stragglers.as_deref().unwrap_or(&NONE)
    }

    fn stragglers_mut(&mut self) -> &mut Stragglers {
        self.stragglers.get_or_insert_with(|| Box::new(Stragglers::new()))
    }

    fn has_aside(&self) -> bool {
        self.stragglers.as_ref().is_some_and(|it| !it.aside.is_empty())
    }

    pub(super) fn end(&self) -> u64 {
        self.base + self.flights.len() as u64
    }

    /// Of its messages, but for a tail and those set aside.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The lowest number that it has, or else its end.
    pub(super) fn first(&self) -> u64 {
        self.stragglers().aside.first_key_value().map_or(self.base, |(&seq, _)| seq)
    }

    /// How many have been published and have not left.
    pub(super) fn unsent(&self) -> u64 {
        self.published.saturating_sub(self.sent) + self.tail.as_ref().map_or(0, |tail| tail.unsent)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.flights.is_empty() && !self.has_aside()
    }

    pub(super) fn has_unconfirmed(&self) -> bool {
        self.stragglers().unconfirmed > 0
    }

    /// How many have had no report of an outcome.
    pub(super) fn untold(&self) -> usize {
        let Stragglers { aside, finals, final_aside, unconfirmed, .. } = self.stragglers();
        (self.flights.len() + aside.len()).saturating_sub(finals + final_aside.len() + unconfirmed)
    }

    /// What waits for its receiver's answer.
    pub(super) fn need(&self, track: Track) -> Need {
        match self.untold() {
            _ if track.is_safety() => Need::Urgent,
            _ if self.stragglers().is_last_call => Need::LastCall,
            0 => Need::Outcome,
            _ => Need::Live,
        }
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.tries >= STALLED_TRIES
    }

    /// Those that may leave, and that this sender has never put in a frame.
    pub(super) fn never_sent(&self) -> Range<u64> {
        self.sent.max(self.once_sent)..self.published.min(self.end())
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (u64, &Flight)> {
        let aside = self.stragglers().aside.iter().map(|(&seq, flight)| (seq, flight));
        aside.chain((self.base..).zip(&self.flights))
    }

    pub(super) fn aside_from(&self, from: u64) -> impl Iterator<Item = u64> {
        self.stragglers().aside.range(from..).map(|(&seq, _)| seq)
    }

    /// The numbers that it has of this range.
    pub(super) fn numbers(&self, range: Range<u64>) -> impl Iterator<Item = u64> + use<> {
        let mut aside = Vec::new();
        if range.start < self.base {
            aside.extend(self.aside_from(range.start).take_while(|&seq| seq < range.end));
        }
        aside.into_iter().chain(range.start.max(self.base)..range.end.min(self.end()))
    }

    /// Among its flights, of those that it has of this range.
    #[inline]
    fn places(&self, range: Range<u64>) -> Range<usize> {
        let end = (range.end.saturating_sub(self.base) as usize).min(self.flights.len());
        (range.start.saturating_sub(self.base) as usize).min(end)..end
    }

    /// Leaves out those set aside.
    #[inline]
    pub(super) fn range_mut(&mut self, range: Range<u64>) -> impl Iterator<Item = (u64, &mut Flight)> {
        let places = self.places(range);
        meter::walk((self.base + places.start as u64..).zip(self.flights.range_mut(places)))
    }

    /// Fetches the place of its next message.
    pub(super) fn prefetch_end(&self) {
        fetch_back(&self.flights);
    }

    /// Leaves out those set aside.
    #[inline]
    pub(super) fn range(&self, range: Range<u64>) -> impl Iterator<Item = &Flight> + Clone {
        self.flights.range(self.places(range))
    }

    #[inline]
    pub(super) fn flight(&self, seq: u64) -> Option<&Flight> {
        match seq.checked_sub(self.base) {
            Some(at) => self.flights.get(at as usize),
            None => self.stragglers().get(seq),
        }
    }

    pub(super) fn flight_mut(&mut self, seq: u64) -> Option<&mut Flight> {
        match seq.checked_sub(self.base) {
            Some(at) => self.flights.get_mut(at as usize),
            None => self.stragglers.as_mut()?.get_mut(seq),
        }
    }

    /// Notes that its sender has been told more than before.
    pub(super) fn mark(&mut self, seq: u64, told: Told, settings: &Settings) -> &Flight {
        let flight = self.flight_mut(seq).expect("it is still here");
        let (before, bytes, expired) =
            (std::mem::replace(&mut flight.told, told), flight.message.bytes(), flight.message.expired());
        let (is_aside, stragglers) = (seq < self.base, self.stragglers_mut());
        stragglers.unconfirmed -= usize::from(before == Told::Unconfirmed);
        if told == Told::Unconfirmed {
            stragglers.unconfirmed += 1;
            stragglers.last_words.push(Reverse((expired + settings.settle_within, seq)));
        } else if is_aside {
            stragglers.final_aside.push(seq);
        } else {
            stragglers.final_bytes += bytes;
            stragglers.finals += 1;
        }
        self.flight(seq).expect("it is still here")
    }

    /// Finishes the first messages below `end` in one pass, as long as `settle` takes them. Gives the number after those.
    #[inline]
    pub(super) fn finish_first(
        &mut self,
        stream: StreamKey,
        end: u64,
        room: &mut Room,
        mut settle: impl FnMut(u64, &Flight) -> bool,
    ) -> u64 {
        let (mut seq, mut landed) = (self.base, 0);
        while seq < end
            && let Some(flight) = self.flights.pop_front_if(|it| it.told == Told::Nothing && settle(seq, it))
        {
            self.flights.get(2 * FINISHED_AHEAD).into_iter().for_each(fetch);
            self.flights.get(FINISHED_AHEAD).into_iter().for_each(|it| it.message.payload.prefetch());
            landed +=
                if (self.unanswered..self.sent).contains(&seq) { flight.message.window_bytes() } else { 0 };
            self.bytes -= flight.message.bytes();
            flight.give_back(stream, room);
            seq += 1;
        }
        self.bytes_in_flight = self.bytes_in_flight.saturating_sub(landed);
        self.unsieved += seq - self.base;
        self.raise_cursors(seq);
        seq
    }

    /// When something may next have to be asked about or reported.
    pub(super) fn review_at(&self) -> LowerTime {
        let Some(stragglers) = &self.stragglers else { return self.review_at };
        let last_word = stragglers.last_words.peek().map_or(LowerTime::NEVER, |first| first.0.0);
        self.review_at.min(stragglers.review_aside_at).min(last_word)
    }

    #[inline]
    pub(super) fn push(&mut self, flight: Flight, settings: &Settings) {
        meter::add(meter::CHANGE);
        self.review_at = self.review_at.min(flight.message.expired() + settings.ask_after());
        self.bytes += flight.message.bytes();
        self.flights.push_back(flight);
        if self.flights.len() as u64 > UNINDEXED_MAX {
            self.note_last_block();
            self.index_until(self.end() - UNINDEXED_MAX);
        }
    }

    /// The latest unanswered message from this sender to this target.
    pub(super) fn latest(&mut self, channel: (u32, u32)) -> Option<u64> {
        if self.unanswered == self.next() {
            return None;
        }
        self.index_until(self.next());
        self.latest.get(&channel).copied().filter(|&seq| seq >= self.unanswered)
    }

    /// Most messages are answered before another stream asks about them, and are never indexed.
    fn index_until(&mut self, end: u64) {
        let (first, tail_from) = (self.indexed.max(self.unanswered), self.end());
        for seq in first..end.min(tail_from) {
            let message = &self.flights[(seq - self.base) as usize].message;
            self.latest.insert((message.sender, message.target), seq);
        }
        if let Some(tail) = &self.tail {
            let first = first.max(tail_from);
            for (seq, channel) in (first..end).zip(tail.channels((first - tail_from) as usize)) {
                self.latest.insert(channel, seq);
            }
        }
        self.indexed = self.indexed.max(end);
    }

    fn is_shut(&self, track: Track, from: Party) -> bool {
        self.is_held || !track.is_safety() && self.bytes_in_flight >= track.window(from)
    }

    /// Whether nothing holds its messages back.
    pub(super) fn is_free(&self, track: Track, from: Party) -> bool {
        self.sliced.is_none() && self.is_free_but_sliced(track, from)
    }

    /// Likewise, except perhaps its client's own thread.
    #[inline]
    pub(super) fn is_free_but_sliced(&self, track: Track, from: Party) -> bool {
        self.throttle.is_none()
            && self.backed_up.is_none()
            && self.pace.is_none()
            && !self.is_shut(track, from)
    }

    /// When the first message was sent that waits for the window to open.
    pub(super) fn stuck_since(&self, track: Track, from: Party) -> Option<LowerTime> {
        self.flight(self.sent).filter(|_| self.is_shut(track, from)).map(|first| first.message.sent.lower)
    }

    /// Whether a new message would wait long: for the window, or for a large payload.
    pub(super) fn is_slow(&self) -> bool {
        self.flight(self.unanswered).is_some_and(|Flight { message, .. }| {
            self.backed_up.is_some()
                || self.end() - self.sent > JAM_MESSAGES
                || message.payload.len() > INLINE_BYTES_MAX
        })
    }

    /// All that an actor queues is replicated, and whatever it sends next to the same actors waits behind it.
    pub(super) fn is_jammed(&self, now: Instant) -> bool {
        let Some(BackedUp { since, sent, .. }) = self.backed_up else { return false };
        let (queued, left) = (self.end() - self.sent, self.sent.saturating_sub(sent));
        queued > JAM_MESSAGES
            && now - since > JAM_LASTS
            && (now - since) / (left as i64 + 1) * queued as i64 > JAM_CLEARS_WITHIN
            && !self.flights.back().is_some_and(|last| self.gets_done_in(now, last.message.deadline))
    }

    /// Whether the receiver refuses nothing, and at the pace at which it has been finishing this stream's
    /// messages will be through them well within this deadline. That tells a burst from a flood.
    pub(super) fn gets_done_in(&self, now: Instant, deadline: Span) -> bool {
        let Some(BackedUp { since, closed, .. }) = self.backed_up else { return false };
        let (open, done) = (self.end() - self.closed, self.closed - closed);
        self.throttle.is_none() && done > 0 && (now - since) / done as i64 * open as i64 <= deadline * 3 / 4
    }

    /// Whether a new message of these `bytes` would wait for a `window`, and use most of its time before it is taken.
    pub(super) fn is_too_long_for(
        &mut self,
        now: Instant,
        window: usize,
        (bytes, deadline): (usize, Span),
    ) -> bool {
        self.pace.take_if(|pace| pace.is_stale(now));
        let (open, Some(pace)) = (self.next() - self.unanswered, &self.pace) else { return false };
        open as usize * bytes >= window && pace.time_for(open).is_some_and(|takes| takes > deadline * 3 / 4)
    }

    /// A step has sent some of it. `is_cut` says that the rest waits only for the next.
    pub(super) fn note_slice(&mut self, now: Instant, is_cut: bool) {
        self.sliced = is_cut.then(|| self.sliced.unwrap_or((now, self.next() - self.unsent())));
    }

    /// Whether its client's own thread would need a third of this deadline to send what waits.
    pub(super) fn outruns_thread(&self, now: Instant, deadline: Span) -> bool {
        let Some((since, first)) = self.sliced else { return false };
        let left = (self.next() - self.unsent()).saturating_sub(first);
        left > 0 && (now - since) / left as i64 * self.unsent() as i64 > deadline / 3
    }

    pub(super) fn has_credit(&self) -> bool {
        self.throttle.as_ref().is_some_and(|throttle| throttle.has_credit())
    }

    /// If a later message is answered first, a receipt is lost or late, and the window must not wait long for it.
    pub(super) fn doubt_hole(&mut self, answered_until: u64, at: Instant) {
        if self.unanswered < answered_until
            && let Some(flight) = self.flights.get_mut((self.unanswered - self.base) as usize)
        {
            flight.resend_at = flight.resend_at.min(at);
            self.resend_at = self.resend_at.min(at);
        }
    }

    /// After a receipt. Nothing else would show that the next is lost, until the deadline.
    pub(super) fn await_outcomes(&mut self, until: Instant, has_got_on: bool) {
        if self.closed == self.unanswered && !self.has_aside() {
            self.ask_at = Instant::NEVER;
        } else if has_got_on || self.ask_at == Instant::NEVER {
            (self.ask_at, self.vain_asks) = (until, 0);
        }
    }

    /// The accepted messages to ask about now, if the stream has been quiet for long enough.
    pub(super) fn take_unheard(&mut self, local: Instant, now: LowerTime, patience: Span) -> Vec<Range<u64>> {
        if local < self.ask_at {
            return Vec::new();
        }
        let (mut asks, mut next) = (Vec::<Range<u64>>::new(), Instant::NEVER);
        for (seq, flight) in
            self.iter().take(ASKED_MAX).filter(|(_, it)| it.answered && it.told == Told::Nothing)
        {
            match asks.last_mut() {
                _ if flight.message.opens() + patience > now => {
                    next = next.min(local + (flight.message.opens() + patience - now))
                }
                Some(last) if last.end == seq => last.end += 1,
                _ => asks.push(seq..seq + 1),
            }
        }
        if !asks.is_empty() {
            self.vain_asks = (self.vain_asks + 1).min(VAIN_ASKS_MAX);
            next = next.min(local + patience * (1 << self.vain_asks));
        }
        self.ask_at = next.max(local + patience);
        asks
    }

    /// This many have left at once, and with them all that may.
    pub(super) fn note_sent(&mut self, step: Step, count: u64) {
        self.wanted_by = UpperTime::NEVER;
        if count >= BUSY_MESSAGES {
            self.busy_until = step.now + step.tick;
        }
    }

    /// Takes everything unanswered to be lost.
    pub(super) fn rewind(&mut self) {
        self.once_sent = self.once_sent.max(self.sent);
        (self.sent, self.bytes_in_flight) = (self.unanswered, 0);
    }

    /// Frees what is settled.
    pub(super) fn tidy(&mut self, stream: StreamKey, room: &mut Room, now: LowerTime) {
        self.move_cursors();
        if self.has_stragglers() {
            self.free_stragglers(stream, room, now);
        }
        if self.unanswered == self.end() {
            self.resend_at = Instant::NEVER;
        }
        let open = (self.next() - self.unanswered) as usize;
        if open == 0 {
            self.latest.clear();
        } else if self.latest.len() > 2 * open + 64 {
            self.latest.retain(|_, seq| *seq >= self.unanswered);
        }
        if self.flights.is_empty() {
            rewind(&mut self.flights);
            self.review_at = LowerTime::NEVER;
            shrink(&mut self.latest);
            if !self.has_aside() {
                self.blocks = None;
            }
        }
        if !self.has_aside() {
            self.unsieved = 0;
        }
        shrink_queue(&mut self.flights);
    }

    #[inline]
    pub(super) fn has_stragglers(&self) -> bool {
        self.stragglers.is_some()
    }

    #[cold]
    fn free_stragglers(&mut self, stream: StreamKey, room: &mut Room, now: LowerTime) {
        let Some(stragglers) = self.stragglers.as_deref_mut() else { return };
        for seq in stragglers.final_aside.drain(..) {
            stragglers.aside.remove(&seq).into_iter().for_each(|flight| flight.give_back(stream, room));
            self.unsieved += 1;
        }
        let slice_end = self.base + ASIDE_SLICE;
        while let Some(first) = self.flights.front() {
            let is_in_the_way = || {
                self.stragglers().final_bytes >= ASIDE_FREES_MIN.max(self.bytes / 2)
                    && self.base < self.unanswered.min(self.published).min(slice_end)
                    && now - first.message.sent.lower > ASIDE_AFTER
            };
            let is_final = first.told == Told::Final;
            if !is_final && !is_in_the_way() {
                break;
            }
            self.pass_first(stream, room);
            if !is_final {
                // It held the cursors back, and they must pass what follows before that is dropped.
                self.move_cursors();
            }
        }
        self.move_cursors();
        let stragglers = self.stragglers_mut();
        if stragglers.aside.is_empty() {
            stragglers.review_aside_at = LowerTime::NEVER;
        }
        if stragglers.unconfirmed == 0 {
            stragglers.last_words = BinaryHeap::new();
        }
        self.stragglers.take_if(|it| it.aside.is_empty() && it.finals == 0 && it.unconfirmed == 0);
    }

    /// Moves on to `base`, which may lie past its end. All below have arrived or expired.
    pub(super) fn pass(&mut self, stream: StreamKey, room: &mut Room, base: u64) {
        self.closed = self.closed.max(base.min(self.end()));
        self.move_cursors();
        while self.base < base.min(self.end()) {
            self.pass_first(stream, room);
            self.asks_aside = true;
        }
        self.raise_cursors(base);
    }

    fn raise_cursors(&mut self, base: u64) {
        for cursor in [&mut self.base, &mut self.closed, &mut self.unanswered, &mut self.sent] {
            *cursor = base.max(*cursor);
        }
    }

    fn pass_first(&mut self, stream: StreamKey, room: &mut Room) {
        let flight = self.flights.pop_front().expect("there is a first");
        self.bytes -= flight.message.bytes();
        let (seq, review_at, stragglers) = (self.base, self.review_at, self.stragglers_mut());
        if flight.told == Told::Final {
            stragglers.final_bytes -= flight.message.bytes();
            stragglers.finals -= 1;
            self.unsieved += 1;
            flight.give_back(stream, room);
        } else {
            stragglers.review_aside_at =
                stragglers.review_aside_at.min(flight.message.expired().max(review_at));
            stragglers.aside.insert(seq, flight);
        }
        self.base += 1;
    }

    pub(super) fn needs_sieve(&self) -> bool {
        self.unsieved >= OUTCOMES_LEFT_MAX
    }

    /// Whether no frame may follow soon, and the receiver would keep much, or keep it for long.
    pub(super) fn owes_floor(&self, track: Track) -> bool {
        let unsaid = self.floor - self.floor_said;
        self.base == self.next() && unsaid >= if track.is_long() { 1 } else { OUTCOMES_LEFT_MAX }
    }

    fn move_cursors(&mut self) {
        self.closed = self.closed.max(self.base);
        while self.flight(self.closed).is_some_and(|flight| flight.told != Told::Nothing) {
            self.closed += 1;
        }
        while let Some(flight) =
            self.flight(self.unanswered).filter(|flight| flight.answered || self.unanswered < self.closed)
        {
            if self.unanswered < self.sent {
                self.bytes_in_flight = self.bytes_in_flight.saturating_sub(flight.message.window_bytes());
            }
            self.unanswered += 1;
        }
        self.sent = self.sent.max(self.unanswered);
    }
}

impl Flight {
    pub(super) fn is_untold(&self) -> bool {
        self.told == Told::Nothing
    }

    #[inline]
    fn give_back(&self, stream: StreamKey, room: &mut Room) {
        room.give_back(Share::sent(stream.party, stream.track.priority(), &self.message), self.charged);
    }
}
