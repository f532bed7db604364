//! The program around a simulated client.

use std::{cell::RefCell, rc::Rc};

use tidegate_proto::{
    ActorId, Client, ClientEvent, Command, EndpointId, GoSafe, Instant, Report, Signal, Span, Ticket, Trip,
};

use crate::TrueClock;

/// Runs each time that its client is awake, after the client's inputs. It may send, poll events and
/// take commands.
pub trait Driver {
    /// Returns when it next wants to run, on the client's clock.
    fn drive(&mut self, client: &mut Client, now: Instant) -> Instant;
}

impl<F: FnMut(&mut Client, Instant) -> Instant> Driver for F {
    fn drive(&mut self, client: &mut Client, now: Instant) -> Instant {
        self(client, now)
    }
}

/// All that a scripted client has heard, with the true time of each.
#[derive(Debug, Default)]
pub struct Journal {
    pub reports: Vec<(Span, Report)>,
    pub commands: Vec<(Span, Command)>,
    pub trips: Vec<(Span, Trip)>,
    pub go_safes: Vec<(Span, GoSafe)>,
    /// The actors whose gateways have been handed this client's trips, once for each replica that said so.
    pub braked: Vec<(Span, (Ticket, ActorId))>,
    pub attached: Vec<(Span, EndpointId)>,
    pub detached: Vec<(Span, EndpointId)>,
    /// While set, commands are left waiting in the client.
    pub holds_commands: bool,
}

pub(crate) struct Recorder {
    pub(crate) journal: Rc<RefCell<Journal>>,
    pub(crate) true_clock: TrueClock,
}

impl Driver for Recorder {
    fn drive(&mut self, client: &mut Client, now: Instant) -> Instant {
        let (mut journal, time) = (self.journal.borrow_mut(), self.true_clock.now());
        if !journal.holds_commands {
            for to in client.addresses_with_commands().collect::<Vec<_>>() {
                while let Some(signal) = client.take_signal(now, to) {
                    match signal {
                        Signal::Command(command) => journal.commands.push((time, command)),
                        Signal::Trip(trip) => journal.trips.push((time, trip)),
                        Signal::GoSafe(go_safe) => journal.go_safes.push((time, go_safe)),
                    }
                }
            }
        }
        journal.braked.extend(std::iter::from_fn(|| client.poll_braked()).map(|braked| (time, braked)));
        while let Some(event) = client.poll_event() {
            match event {
                ClientEvent::Report(report) => journal.reports.push((time, report)),
                ClientEvent::Attached(endpoint) => journal.attached.push((time, endpoint)),
                ClientEvent::Detached(endpoint) => journal.detached.push((time, endpoint)),
            }
        }
        Instant::NEVER
    }
}
