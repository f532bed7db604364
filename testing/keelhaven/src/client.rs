//! A zone's client: it sends the clients' traffic, and starts and ends the drill for the zone's actors.
//! In a terminal without gateways, it also takes the commands of the zone's cranes.

use std::{collections::VecDeque, sync::Arc};

use rustc_hash::FxHashSet;
use tidegate::{Address, Command, Report, Session, Signal, Span, Ticket, proto::Instant};
use tidegate_check::{Author, Chain, Cursor, Event, MILLISECOND, MessageId, Nanos, Part, Passed, Schedule};
use tidegate_scenario::Sender;

use crate::{
    bracket::Bracket,
    messages::{Present, Relayed, RollCall},
    roll_call::Roll,
    sending::{Alarm, Dispatch, OPERATIONS_AT_ONCE},
    site::{Site, micros, recorded},
};

/// While reports are owed it asks to run this often, which keeps its two clocks closely compared.
const HEARTBEAT: Nanos = 5 * MILLISECOND;
const IDLE: Nanos = 50 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Some node is not linked, some actor of the zone has not answered, or the gateway is not attached.
    Connecting,
    Ready,
    Running,
    /// Some actor of the zone has not yet said which of its turns counted.
    Collecting,
    Done,
}

/// One traffic, as one of the client's senders.
struct Stream {
    traffic: usize,
    sender: u32,
    cursor: Cursor,
    chain: Chain,
}

/// A send that lacks a final report on some message.
struct Unsettled {
    message: MessageId,
    stream: u32,
    /// On the client's own clock.
    due: Instant,
    messages: u32,
    /// The first of its targets to be accepted. Most sends have no other.
    accepted: Option<u32>,
}

/// Unsettled sends by ticket. A client's tickets count up, so this is a queue and needs no hashing.
#[derive(Default)]
struct Sends {
    first: u64,
    sends: VecDeque<Option<Unsettled>>,
}

impl Sends {
    fn is_empty(&self) -> bool {
        self.sends.is_empty()
    }

    fn insert(&mut self, ticket: Ticket, send: Unsettled) {
        if self.is_empty() {
            self.first = ticket.0;
        }
        self.sends.resize_with((ticket.0 - self.first) as usize, || None);
        self.sends.push_back(Some(send));
    }

    fn get_mut(&mut self, ticket: Ticket) -> Option<&mut Unsettled> {
        self.sends.get_mut(ticket.0.checked_sub(self.first)? as usize)?.as_mut()
    }

    fn remove(&mut self, ticket: Ticket) {
        self.sends[(ticket.0 - self.first) as usize] = None;
        while self.sends.pop_front_if(|send| send.is_none()).is_some() {
            self.first += 1;
        }
    }
}

/// A state machine. Call [`poll`](Self::poll) whenever the client has had input, after
/// [`begin`](Self::begin) and [`collect`](Self::collect), and at the time that it last returned.
pub struct ClientLoad {
    site: Arc<Site>,
    zone: u32,
    born: Nanos,
    epoch: Option<Nanos>,
    /// The most urgent first.
    streams: Vec<Stream>,
    unsettled: Sends,
    /// Accepted targets beyond each send's first.
    accepted: FxHashSet<(Ticket, u32)>,
    roll: Roll,
    bracket: Bracket,
    chain: Chain,
    asked_to_attach: bool,
    attached: bool,
    linked: bool,
    counted_at: Instant,
}

impl ClientLoad {
    pub(crate) fn new(site: Arc<Site>, zone: u32) -> Self {
        let (plan, born) = (&site.plan, site.now());
        let traffics = plan.scenario.traffic.iter().enumerate().filter(|(_, it)| it.from == Sender::Client);
        let mut streams: Vec<_> = (traffics.map(|(traffic, _)| (traffic, plan.client_sender(zone, traffic))))
            .map(|(traffic, sender)| Stream {
                traffic,
                sender,
                cursor: Schedule::new(plan, sender).start(),
                chain: Chain::default(),
            })
            .collect();
        streams.sort_by_key(|stream| plan.scenario.traffic[stream.traffic].priority as u8);
        Self {
            zone,
            born,
            epoch: None,
            streams,
            unsettled: Sends::default(),
            accepted: FxHashSet::default(),
            roll: Roll::new(&site, &[zone], RollCall::Ready),
            bracket: Bracket::new(born, plan.scenario.clocks.drift_ppm),
            chain: Chain::default(),
            asked_to_attach: false,
            attached: site.gateway(zone).is_none(),
            linked: false,
            counted_at: Instant::LONG_AGO,
            site,
        }
    }

    /// It leaves the gateway to the zone's own client.
    pub(crate) fn auditor(site: Arc<Site>, zones: &[u32]) -> Self {
        let roll = Roll::new(&site, zones, RollCall::Collect);
        Self { roll, asked_to_attach: true, ..Self::new(site, 0) }
    }

    pub fn phase(&self) -> Phase {
        match (self.roll.call, self.roll.absent()) {
            (RollCall::Ready, 0) if self.attached && self.linked => Phase::Ready,
            (RollCall::Ready, _) => Phase::Connecting,
            (RollCall::Begin(_), _) => Phase::Running,
            (RollCall::CollectAgain, 0) => Phase::Done,
            (RollCall::Collect | RollCall::CollectAgain, _) => Phase::Collecting,
        }
    }

    /// How many actors of the zone have not answered in this phase.
    pub fn absent_actors(&self) -> usize {
        self.roll.absent()
    }

    /// Starts the warm-up at this true time. A client that was restarted is given the same epoch again,
    /// and leaves out what was due before it ran.
    pub fn begin(&mut self, epoch: Nanos) {
        for stream in &mut self.streams {
            let schedule = Schedule::new(&self.site.plan, stream.sender);
            while schedule.pop(&mut stream.cursor, self.born - epoch - 1).is_some() {}
        }
        self.epoch = Some(epoch);
        self.roll = Roll::new(&self.site, &[self.zone], RollCall::Begin(epoch));
    }

    /// Asks the zone's actors which of their turns counted.
    pub fn collect(&mut self) {
        self.roll = Roll::new(&self.site, &[self.zone], RollCall::Collect);
    }

    /// Does all that is due, and returns when to call again. The session's time must have been read
    /// after the last call returned.
    pub fn poll(&mut self, session: &mut Session<'_>) -> Instant {
        let now = self.site.now();
        let earliest = self.bracket.update(session.now(), now);
        let next_send = self.epoch.and_then(|epoch| self.send_due(session, epoch, now, now - earliest));
        let mut next_round = self.roll.advance(&self.site, session, now);
        self.connect(session);
        while let Some(event) = session.next_event() {
            match event {
                tidegate::Event::Report(report) => self.take_report(&report, session.now(), now),
                tidegate::Event::Attached(_) => self.attached = true,
                tidegate::Event::Detached(_) => self.attached = false,
            }
        }
        // It stands for no machine that is sent stops, so there is nothing to brake.
        while let Some((_, signal)) = session.next_signal() {
            if let Signal::Command(command) = signal {
                self.take_command(&command, earliest);
            }
        }
        if (self.roll.call, self.roll.absent()) == (RollCall::Collect, 0) {
            self.roll = Roll::new(&self.site, &self.roll.zones, RollCall::CollectAgain);
            next_round = Some(now);
        }
        let patience = match self.bracket.wants_a_second_reading() {
            true => 0,
            false if self.unsettled.is_empty() => IDLE,
            false => HEARTBEAT,
        };
        let wake = [next_send, next_round].into_iter().flatten().fold(now + patience, Nanos::min);
        // A clock that runs fast would otherwise wake it just before the time.
        session.now() + Span((wake - now).max(0) + 1000)
    }

    fn record(&mut self, at: Nanos, event: Event) {
        self.site.record(&mut self.chain, Author::Client(self.zone), at, event);
    }

    fn connect(&mut self, session: &mut Session<'_>) {
        if !std::mem::replace(&mut self.asked_to_attach, true)
            && let Some(gateway) = self.site.gateway(self.zone)
        {
            session.attach(gateway);
        }
        let nodes = self.site.plan.scenario.founders() as usize;
        // To count very many in every step would take cores from their start.
        let is_due = nodes <= 256 || !self.linked && self.counted_at + Span::millis(100) <= session.now();
        if self.roll.call == RollCall::Ready && is_due {
            self.counted_at = session.now();
            self.linked = session.nodes_connected() >= nodes;
        }
    }

    /// Returns the true time at which there is more to send.
    fn send_due(
        &mut self,
        session: &mut Session<'_>,
        epoch: Nanos,
        at: Nanos,
        doubt: Nanos,
    ) -> Option<Nanos> {
        let (site, local) = (&*self.site, session.now());
        let alarms = self.streams.iter_mut().enumerate().filter_map(|(index, stream)| {
            let schedule = Schedule::new(&site.plan, stream.sender);
            let me = session.sender(stream.traffic as u32).address();
            let (first, mut count) = (stream.cursor.position(), 0);
            while count < OPERATIONS_AT_ONCE * 8
                && let Some(operation) = schedule.pop(&mut stream.cursor, at - epoch)
            {
                let (message, due) = (operation.id, epoch + operation.due);
                let sent = Dispatch { at, doubt }.send(site, session, (message, due), |ticket, messages| {
                    let unsettled = Unsettled {
                        message,
                        stream: index as u32,
                        due: local - Span(at - due),
                        messages: messages as u32,
                        accepted: None,
                    };
                    self.unsettled.insert(ticket, unsettled);
                    if let Some(event) = site.naming(message, me, ticket) {
                        site.record(&mut self.chain, Author::Client(self.zone), at, event);
                    }
                });
                sent.expect("an order can be encoded");
                count += 1;
            }
            // Nothing leaves before this poll returns, so a kill cannot part the sends from their record.
            if count > 0 {
                let event = Event::Sent { first, count };
                site.record(&mut stream.chain, Author::ClientSender(stream.sender), at, event);
            }
            Alarm::of(site, schedule, &stream.cursor).map(|alarm| epoch + alarm.earliest)
        });
        alarms.min()
    }

    fn take_report(&mut self, report: &Report, local: Instant, now: Nanos) {
        let (Address::Actor(to), Some(unsettled)) = (report.to, self.unsettled.get_mut(report.ticket)) else {
            return;
        };
        let (message, target) = (unsettled.message, self.site.number(to));
        let Some(outcome) = recorded(&report.outcome) else {
            if *unsettled.accepted.get_or_insert(target) != target {
                self.accepted.insert((report.ticket, target));
            }
            return;
        };
        let was_first = unsettled.accepted == Some(target);
        let accepted = was_first || self.accepted.contains(&(report.ticket, target));
        let waited_us = micros((local - unsettled.due).0 + 999);
        let stream = &mut self.streams[unsettled.stream as usize];
        let event = Event::Report { message, target, outcome, accepted, waited_us };
        self.site.record(&mut stream.chain, Author::ClientSender(stream.sender), now, event);
        if report.outcome.is_final() {
            if accepted && !was_first {
                self.accepted.remove(&(report.ticket, target));
            }
            unsettled.messages -= 1;
            if unsettled.messages == 0 {
                self.unsettled.remove(report.ticket);
            }
        }
    }

    /// The runtime checked the command's expiry no earlier than the true time `earliest`.
    fn take_command(&mut self, command: &Command, earliest: Nanos) {
        let actor = self.site.number(command.from);
        if let Some(Relayed(Passed { message, turn, stamp })) = command.message() {
            self.record(earliest, Event::HandOver { message, crane: actor, turn, stamp });
        } else if let Some(Present { call, at, body, latch, moves, intact }) = command.message()
            && self.roll.tick_off(actor, call)
            && matches!(call, RollCall::Collect | RollCall::CollectAgain)
        {
            for (part, chains) in [Part::Body, Part::Latch].into_iter().zip(moves) {
                chains.into_iter().for_each(|chain| self.record(at, Event::Moved { actor, part, chain }));
            }
            self.record(at, Event::Head { actor, body, latch, intact });
        }
    }
}
