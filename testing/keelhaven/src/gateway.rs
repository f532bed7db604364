//! The gateway of one carrier or crane: a client that writes down all that its machine is told.

use std::sync::Arc;

use tidegate::{Command, Endpoint, Grant, Priority, Session, proto::Instant};
use tidegate_check::{Author, Chain, Event, Nanos, Signal};

use crate::{
    bracket::Bracket,
    messages::Relayed,
    site::{Site, micros, trip_name},
};

/// One run of a gateway. Call [`poll`](Self::poll) whenever its client has had input, and at the time
/// that it last returned.
pub struct Gateway {
    site: Arc<Site>,
    machine: u32,
    endpoint: Endpoint,
    bracket: Bracket,
    chain: Chain,
    asked_to_attach: bool,
    attached: bool,
}

impl Gateway {
    pub(crate) fn new(site: Arc<Site>, machine: u32) -> Self {
        Self {
            machine,
            endpoint: site.endpoint_of(machine).expect("the terminal has gateways"),
            bracket: Bracket::new(site.now(), site.plan.scenario.clocks.drift_ppm),
            chain: Chain::default(),
            asked_to_attach: false,
            attached: false,
            site,
        }
    }

    /// For its key.
    pub fn name(&self) -> String {
        format!("gateway-{}", self.machine)
    }

    /// It may attach to its own endpoint, and send nothing.
    pub fn grant(&self) -> Grant {
        let (targets, endpoints) = (Some(Vec::new()), Some(vec![self.endpoint.0]));
        Grant { priority: Priority::Control, targets, endpoints, operator: false, ..Grant::everything() }
    }

    pub fn is_attached(&self) -> bool {
        self.attached
    }

    /// Takes all that has come, and returns when to call again. The session's time must have been read
    /// after the last call returned.
    pub fn poll(&mut self, session: &mut Session<'_>) -> Instant {
        let now = self.site.now();
        let earliest = self.bracket.update(session.now(), now);
        if !std::mem::replace(&mut self.asked_to_attach, true) {
            session.attach(self.endpoint);
        }
        while let Some(signal) = self.take_signal(session) {
            let at = self.site.now();
            self.record(at, Event::Signal { signal, doubt_us: micros(at - earliest + 999) });
        }
        while let Some(event) = session.next_event() {
            match event {
                tidegate::Event::Attached(_) => self.attached = true,
                tidegate::Event::Detached(_) => self.attached = false,
                tidegate::Event::Report(_) => {}
            }
        }
        Instant::NEVER
    }

    fn take_signal(&self, session: &mut Session<'_>) -> Option<Signal> {
        let passed = |command: &Command| command.message::<Relayed>().expect("actors send nothing else").0;
        Some(match session.take_signal(self.endpoint)? {
            tidegate::Signal::Command(command) => Signal::Command(passed(&command)),
            tidegate::Signal::Trip(trip) => Signal::Trip(trip_name(trip.from, trip.ticket)),
            tidegate::Signal::GoSafe(go_safe) => Signal::GoSafe(go_safe.stands_for().map(passed)),
            other => unreachable!("a session is never told {other:?}"),
        })
    }

    fn record(&mut self, at: Nanos, event: Event) {
        self.site.record(&mut self.chain, Author::Gateway(self.machine), at, event);
    }
}
