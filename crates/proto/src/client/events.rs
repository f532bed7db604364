//! What a client tells its program.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::{failed_stops::FailedStops, growth::Broadcasts};
use crate::{
    EndpointId, Letter, Moment, Outcome, Report, Span, Ticket,
    brake::DEFAULT_STOP,
    sets::as_written,
    stream::{Flight, MessageId, Status, StreamKey},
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
    pub queue: VecDeque<ClientEvent>,
    pub failed_stops: FailedStops,
    pub default_stop_failed: bool,
    pub broadcasts: Broadcasts,
    /// What to report of each open group if its decider accepts it.
    unaccepted: FxHashMap<Ticket, Vec<Report>>,
}

impl Events {
    pub(super) fn reporter(&mut self, now: Moment) -> impl FnMut(MessageId, &Flight, &Status) {
        move |id, flight @ Flight { message, ticket, .. }, status| {
            // The gateway asks again until it sees the turn's command, whatever the report says.
            if message.kind == DEFAULT_STOP {
                self.default_stop_failed |= matches!(status, Status::Refused(_) | Status::Missed(_));
                return;
            }
            let mut report = flight.report(id.stream, status, now);
            if !self.broadcasts.review(&mut report) {
                return;
            }
            if id.stream.track.is_safety() {
                self.failed_stops.observe(report.to, &report.outcome);
            }
            if message.group.is_some() {
                self.unaccepted.remove(ticket);
            }
            self.queue.push_back(ClientEvent::Report(report));
        }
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
