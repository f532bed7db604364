//! The envelopes that have lately left, by number, until their receivers have said how long each waited.

use std::collections::VecDeque;

use super::{
    bottleneck::Place,
    gauge::{Traffic, TrafficMark},
};
use crate::{Instant, Lane, Peer, Span};

const KEPT_MAX: usize = 4096;
/// Envelopes are compared with those that left at most so many places, and so much time, from them.
const NEIGHBOURS: usize = 3;
const TOGETHER: Span = Span::micros(500);
/// A peer whose envelopes have all been queued takes some of that for its best, and has a longer round trip.
const ALIKE_WITHIN: Span = Span::millis(2);

#[derive(Clone, Copy, Debug)]
pub(super) struct Departure {
    pub to: Peer,
    /// It is itself the last of that.
    pub sent: TrafficMark,
    /// Where its step began, and where the queue was last empty.
    pub follows: [TrafficMark; 2],
    /// How long the window kept it after it was stamped.
    pub held: Span,
    /// How long it should wait behind this process's own envelopes.
    pub expected: Span,
    /// The longest that it can, whatever rate the window keeps to.
    pub own_max: Span,
    /// If its burst began with none of this process's envelopes still queued.
    pub place: Option<Place>,
    /// It is urgent, and the shell or the link may have let it pass what was ahead.
    pub may_overtake: bool,
    /// Once it has been told, and the round trip by which that may be too little.
    pub waited: Option<(Span, Span)>,
}

/// What is foreseen of an envelope as it leaves.
#[derive(Clone, Copy, Debug)]
pub(super) struct Forecast {
    /// None of this process's envelopes should still be queued.
    pub is_clear: bool,
    /// These are as in [`Departure`].
    pub held: Span,
    pub expected: Span,
    pub own_max: Span,
}

#[derive(Debug)]
pub(super) struct Departures {
    kept: VecDeque<Departure>,
    first: u16,
    total: Traffic,
    /// Where the present step began to send, and where the queue was last empty.
    marks: [TrafficMark; 2],
    /// When something last left on the lazy lane, which any other overtakes.
    lazy_at: Instant,
}

impl Default for Departures {
    fn default() -> Self {
        let (total, long_ago) = (Traffic::default(), Instant::LONG_AGO);
        Self { kept: VecDeque::new(), first: 0, total, marks: [(long_ago, total); 2], lazy_at: long_ago }
    }
}

impl Departures {
    /// All that has left after this one.
    pub(super) fn behind(&self, departure: &Departure) -> Traffic {
        self.total.since(departure.sent.1)
    }

    /// Gives its number.
    pub(super) fn add(
        &mut self,
        now: Instant,
        to: Peer,
        lane: Lane,
        traffic: Traffic,
        forecast: Forecast,
    ) -> u16 {
        let Forecast { is_clear, held, expected, own_max } = forecast;
        if now > self.marks[0].0 {
            self.marks[0] = (now, self.total);
            if is_clear {
                self.marks[1] = self.marks[0];
            }
        }
        if lane == Lane::Lazy {
            self.lazy_at = now;
        }
        let follows @ [(began, before), (was_clear, _)] = self.marks;
        let may_overtake = lane != Lane::Lazy && self.lazy_at >= was_clear;
        // Behind a queue that the window tops up, a longer burst only means that the queue was shorter.
        let place =
            (began == was_clear && !may_overtake).then(|| Place::new(self.total.since(before), traffic));
        self.total = self.total.plus(traffic);
        let sent = (now, self.total);
        let departure =
            Departure { to, sent, follows, held, expected, own_max, place, may_overtake, waited: None };
        if self.kept.len() == KEPT_MAX {
            self.forget(1);
        }
        self.kept.push_back(departure);
        self.first.wrapping_add(self.kept.len() as u16 - 1)
    }

    pub(super) fn forget_before(&mut self, at: Instant) {
        self.forget(self.kept.partition_point(|it| it.sent.0 < at));
    }

    fn forget(&mut self, count: usize) {
        self.kept.drain(..count);
        self.first = self.first.wrapping_add(count as u16);
    }

    /// Only its own receiver may speak for an envelope, and only once.
    pub(super) fn untold(&self, from: Peer, number: u16) -> Option<Departure> {
        self.kept.get(self.place(number)).filter(|it| it.to == from && it.waited.is_none()).copied()
    }

    fn place(&self, number: u16) -> usize {
        number.wrapping_sub(self.first).into()
    }

    /// Takes the wait of one that is [`untold`](Self::untold). If a neighbour's is known too, gives by how much the later
    /// of the two arrived first. No queue can do that.
    pub(super) fn note_wait(&mut self, number: u16, waited: Span, round_trip: Span) -> Option<Span> {
        let at = self.place(number);
        self.kept[at].waited = Some((waited, round_trip));
        let overtaken = |(earlier, later): (usize, usize)| {
            let (earlier, later) = (self.kept.get(earlier)?, self.kept.get(later)?);
            let apart = later.sent.0 - earlier.sent.0;
            let ((first, first_trip), (second, second_trip)) = (earlier.waited?, later.waited?);
            let (lead, unlike) =
                (first - second - apart, (first_trip - second_trip).max(second_trip - first_trip));
            (apart <= TOGETHER && unlike <= ALIKE_WITHIN && !later.may_overtake)
                .then_some(lead.max(Span::ZERO))
        };
        (1..=NEIGHBOURS).flat_map(|by| [(at.wrapping_sub(by), at), (at, at + by)]).find_map(overtaken)
    }
}
