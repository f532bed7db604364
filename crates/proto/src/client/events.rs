//! What a client tells its program.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::{failed_stops::FailedStops, growth::Broadcasts};
use crate::{
    Age, EndpointId, Letter, Moment, Outcome, Report, Span, Ticket,
    brake::DEFAULT_STOP,
    sets::as_written,
    stream::{Flight, Listener, MessageId, Party, Status, StreamKey, Stub},
};

#[derive(Debug)]
pub enum ClientEvent {
    /// Each letter of a send is reported on its own, a group's too.
    Report(Report),
    /// Every shard that may send to this endpoint now sends here, or one has for half a second and others are out of reach.
    Attached(EndpointId),
    /// Another client has attached under this name, or the key does not allow it.
    Detached(EndpointId),
}

#[derive(Debug, Default)]
pub(super) struct Events {
    /// Others only add to its end.
    pub queue: VecDeque<ClientEvent>,
    /// How many have left that.
    polled: u64,
    successes: VecDeque<Successes>,
    /// Of all those.
    stubs: VecDeque<Stub>,
    pub failed_stops: FailedStops,
    pub default_stop_failed: bool,
    pub broadcasts: Broadcasts,
    /// What to report of each open group if its coordinator accepts it.
    unaccepted: FxHashMap<Ticket, Vec<Report>>,
}

/// Successes of a busy stream. Thousands come at once, and as reports they would not fit the cache.
#[derive(Debug)]
struct Successes {
    /// So many events of the queue come before them.
    after: u64,
    to: Party,
    count: usize,
    age: Age,
}

/// Makes events of what a client hears at one moment.
pub(super) struct Reporter<'a> {
    events: &'a mut Events,
    now: Moment,
}

impl Listener for Reporter<'_> {
    fn tell(&mut self, id: MessageId, flight @ Flight { message, ticket, .. }: &Flight, status: &Status) {
        let events = &mut *self.events;
        // The gateway asks again until it sees the turn's command, whatever the report says.
        if message.kind == DEFAULT_STOP {
            events.default_stop_failed |= matches!(status, Status::Refused(_) | Status::Missed(_));
            return;
        }
        let mut report = flight.report(id.stream, status, self.now);
        if !events.broadcasts.review(&mut report) {
            return;
        }
        if id.stream.track.is_safety() {
            events.failed_stops.observe(report.to, &report.outcome);
        }
        if message.group.is_some() {
            events.unaccepted.remove(ticket);
        }
        events.queue.push_back(ClientEvent::Report(report));
    }

    fn tell_delivered(&mut self, to: Party, stubs: impl ExactSizeIterator<Item = Stub>, status: &Status) {
        let Outcome::Delivered(age) = status.outcome(self.now) else { unreachable!("they are successes") };
        let (events, mut stubs) = (&mut *self.events, stubs.peekable());
        // Tickets rise along a stream.
        while let Some(stub) = stubs.next_if(|it| events.broadcasts.may_doubt(it.ticket)) {
            let mut report = success(to, stub, age);
            if events.broadcasts.review(&mut report) {
                events.queue.push_back(ClientEvent::Report(report));
            }
        }
        if let count @ 1.. = stubs.len() {
            let after = events.polled + events.queue.len() as u64;
            events.successes.push_back(Successes { after, to, count, age });
            events.stubs.extend(stubs);
        }
    }
}

#[inline]
fn success(to: Party, Stub { ticket, target, kind, .. }: Stub, age: Age) -> Report {
    let (to, outcome) = (to.address(target), Outcome::Delivered(age));
    Report { ticket, to, kind, outcome, payload: None, held: Span::ZERO, before_takeover: Span::ZERO }
}

impl Events {
    pub(super) fn reporter(&mut self, now: Moment) -> Reporter<'_> {
        Reporter { events: self, now }
    }

    #[inline]
    pub(super) fn poll(&mut self) -> Option<ClientEvent> {
        let Some(next) = self.successes.front_mut().filter(|it| it.after == self.polled) else {
            return self.queue.pop_front().inspect(|_| self.polled += 1);
        };
        let report = success(next.to, self.stubs.pop_front().expect("each success has one"), next.age);
        next.count -= 1;
        if next.count == 0 {
            self.successes.pop_front();
        }
        Some(ClientEvent::Report(report))
    }

    pub(super) fn expect_group(&mut self, ticket: Ticket, letters: &[Letter]) {
        let report = |letter: &Letter| {
            let (kind, _) = as_written(letter.kind, &letter.payload, false);
            Report {
                ticket,
                to: letter.to,
                kind,
                outcome: Outcome::Accepted,
                payload: None,
                held: Span::ZERO,
                before_takeover: Span::ZERO,
            }
        };
        if !letters.is_empty() {
            self.unaccepted.insert(ticket, letters.iter().map(report).collect());
        }
    }

    pub(super) fn accept_group(&mut self, ticket: Ticket) {
        self.queue.extend(self.unaccepted.remove(&ticket).into_iter().flatten().map(ClientEvent::Report));
    }
}

impl Flight {
    #[inline]
    pub(super) fn report(&self, stream: StreamKey, status: &Status, now: Moment) -> Report {
        let failed = !matches!(status, Status::Accepted | Status::Delivered { .. });
        let (kind, payload) = as_written(self.message.kind, &self.message.payload, failed);
        let to = stream.party.address(self.message.target);
        Report {
            ticket: self.ticket,
            to,
            kind,
            outcome: status.outcome(now),
            payload,
            held: Span::ZERO,
            before_takeover: Span::ZERO,
        }
    }
}
