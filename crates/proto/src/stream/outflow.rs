//! The sending end of one stream: what is on its way, and what is overdue.

use std::{collections::VecDeque, ops::Range};

use rustc_hash::FxHashMap;

use super::{Message, Party, Status, Track, throttle::Throttle};
use crate::{Fast, Instant, Moment, NodeId, Settings, Slow, Span, Term, Ticket, net::Haste};

/// The most messages that one frame asks about.
const ASKED_MAX: usize = 1024;
/// Bounds what a stop's look for its predecessors can cost.
const UNINDEXED_MAX: u64 = 4096;
/// A burst may queue for the window. Once this many messages have done so for this long, the queue is a flood
/// if at the pace so far it will take longer than [`JAM_CLEARS_WITHIN`].
const JAM_MESSAGES: u64 = 2048;
const JAM_LASTS: Span = Span::millis(40);
const JAM_CLEARS_WITHIN: Span = Span::millis(500);

#[derive(Debug)]
pub(crate) struct Flight {
    pub message: Message,
    pub ticket: Ticket,
    pub(super) after: Vec<(Track, u64)>,
    /// The receiver has logged it.
    pub(super) answered: bool,
    pub(super) told: Told,
    /// Further copies say that it has expired. The receiver still knows the outcome of an earlier one.
    pub(super) withdrawn: bool,
    /// A follower that has vouched for its outcome.
    pub(super) voucher: Option<(Term, NodeId)>,
    pub(super) resend_at: Instant,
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

/// Its cursors are sequence numbers, none below `base`.
#[derive(Debug)]
pub(super) struct Outflow {
    pub base: u64,
    pub flights: VecDeque<Flight>,
    /// What the receiver may forget.
    pub floor: u64,
    /// Below this, each has a final outcome or has expired.
    pub closed: u64,
    /// Below this, each is answered or closed.
    pub unanswered: u64,
    pub sent: u64,
    /// Below this, each may be sent.
    pub published: u64,
    pub bytes_in_flight: usize,
    pub backed_up: Option<BackedUp>,
    /// Each channel's latest message below `indexed`. Entries below `unanswered` mean nothing.
    latest: FxHashMap<(u32, u32), u64>,
    indexed: u64,
    pub throttle: Option<Throttle>,
    /// Until then, the receiver is taken to have no use for a message whose time is nearly up.
    pub sheds_until: Fast,
    pub haste: Haste,
    pub listed: bool,
    /// No open flight's outcome is overdue before this.
    pub review_at: Slow,
    /// No unanswered flight is overdue before this.
    pub resend_at: Instant,
    /// Retries back off until something is answered.
    pub tries: u32,
    pub quiet_until: Instant,
    pub check_at: Instant,
}

impl Outflow {
    pub(super) fn starting_at(base: u64) -> Self {
        Self {
            base,
            flights: VecDeque::new(),
            floor: 0,
            closed: base,
            unanswered: base,
            sent: base,
            published: base,
            bytes_in_flight: 0,
            backed_up: None,
            latest: FxHashMap::default(),
            indexed: base,
            throttle: None,
            sheds_until: Fast::LONG_AGO,
            haste: Haste::NONE,
            listed: false,
            review_at: Slow::NEVER,
            resend_at: Instant::NEVER,
            tries: 0,
            quiet_until: Instant::LONG_AGO,
            check_at: Instant::NEVER,
        }
    }

    pub(super) fn end(&self) -> u64 {
        self.base + self.flights.len() as u64
    }

    pub(super) fn range_mut(&mut self, range: Range<u64>) -> impl Iterator<Item = (u64, &mut Flight)> {
        let start = range.start.clamp(self.base, self.end());
        let end = range.end.clamp(start, self.end());
        (start..).zip(self.flights.range_mut((start - self.base) as usize..(end - self.base) as usize))
    }

    pub(super) fn flight(&self, seq: u64) -> Option<&Flight> {
        self.flights.get(seq.checked_sub(self.base)? as usize)
    }

    pub(super) fn push(&mut self, flight: Flight) {
        self.flights.push_back(flight);
        self.index_until(self.end().saturating_sub(UNINDEXED_MAX));
    }

    /// The latest unanswered message from this sender to this target.
    pub(super) fn latest(&mut self, channel: (u32, u32)) -> Option<u64> {
        self.index_until(self.end());
        self.latest.get(&channel).copied().filter(|&seq| seq >= self.unanswered)
    }

    /// Most messages are answered before another stream asks about them, and are never indexed.
    fn index_until(&mut self, end: u64) {
        for seq in self.indexed.max(self.unanswered)..end {
            let message = &self.flights[(seq - self.base) as usize].message;
            self.latest.insert((message.sender, message.target), seq);
        }
        self.indexed = self.indexed.max(end);
    }

    /// When the first message was sent that waits for the window to open.
    pub(super) fn stuck_since(&self, track: Track, from: Party) -> Option<Slow> {
        let is_shut = !track.is_safety() && self.bytes_in_flight >= track.window(from);
        self.flight(self.sent).filter(|_| is_shut).map(|first| first.message.sent.slow)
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

    /// If a later message is answered first, a receipt is lost or late, and the window must not wait long for it.
    pub(super) fn doubt_hole(&mut self, answered_until: u64, at: Instant) {
        if self.unanswered < answered_until
            && let Some(flight) = self.flights.get_mut((self.unanswered - self.base) as usize)
        {
            flight.resend_at = flight.resend_at.min(at);
            self.resend_at = self.resend_at.min(at);
        }
    }

    /// Takes everything unanswered to be lost.
    pub(super) fn rewind(&mut self) {
        (self.sent, self.bytes_in_flight) = (self.unanswered, 0);
    }

    /// Moves the cursors past what is settled, and gives the bytes that this frees.
    pub(super) fn tidy(&mut self) -> usize {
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
        let mut freed = 0;
        while let Some(flight) = self.flights.pop_front_if(|flight| flight.told == Told::Final) {
            freed += flight.message.bytes();
            self.base += 1;
        }
        let open = (self.end() - self.unanswered) as usize;
        if open == 0 {
            self.latest.clear();
            self.resend_at = Instant::NEVER;
        } else if self.latest.len() > 2 * open + 64 {
            self.latest.retain(|_, seq| *seq >= self.unanswered);
        }
        if self.flights.is_empty() {
            self.review_at = Slow::NEVER;
        }
        freed
    }

    /// Reports what can wait no longer. True if some outcome should be asked for.
    pub(super) fn review(
        &mut self,
        now: Moment,
        settings: &Settings,
        tell: &mut impl FnMut(u64, &Flight, &Status),
    ) -> bool {
        for (seq, flight) in self.range_mut(self.base..self.closed) {
            if flight.message.expired() + settings.settle_within > now.slow {
                break;
            }
            if std::mem::replace(&mut flight.told, Told::Final) != Told::Final {
                tell(seq, flight, &Status::Unconfirmed { last: true });
            }
        }
        if now.slow < self.review_at {
            return self.base < self.closed;
        }
        let (mut next, mut overdue) = (Slow::NEVER, self.base < self.closed);
        for (seq, flight) in
            self.range_mut(self.closed..u64::MAX).filter(|(_, flight)| flight.told == Told::Nothing)
        {
            let expired = flight.message.expired();
            if expired + settings.ask_after() > now.slow {
                next = next.min(expired + settings.ask_after());
                continue;
            }
            overdue = true;
            if expired + settings.give_up_after() > now.slow {
                next = next.min(expired + settings.give_up_after());
            } else {
                flight.told = Told::Unconfirmed;

                tell(seq, flight, &Status::Unconfirmed { last: false });
            }
        }
        self.review_at = next;
        overdue
    }

    /// The first messages that are past their deadline without an outcome.
    pub(super) fn overdue(&mut self, now: Moment) -> Vec<Range<u64>> {
        let mut asks: Vec<Range<u64>> = Vec::new();
        let overdue = |flight: &Flight| flight.told != Told::Final && flight.message.expired() <= now.slow;
        for (seq, _) in
            self.range_mut(self.base..self.published).filter(|(_, flight)| overdue(flight)).take(ASKED_MAX)
        {
            match asks.last_mut() {
                Some(last) if last.end == seq => last.end += 1,
                _ => asks.push(seq..seq + 1),
            }
        }
        asks
    }
}

impl Settings {
    /// When a sender that was refused as overloaded should try again.
    pub(crate) fn retry_after(&self) -> Span {
        self.tick * 2
    }

    /// How long after the deadline a sender asks for an outcome that has not come.
    pub(crate) fn ask_after(&self) -> Span {
        self.report_bound * 3 / 10
    }

    /// How long after the deadline it reports `Unconfirmed`. The rest of the bound is for logging that.
    pub(crate) fn give_up_after(&self) -> Span {
        self.report_bound * 6 / 10
    }
}
