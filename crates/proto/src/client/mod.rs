//! A program outside the cluster: a sender, and perhaps an endpoint.

mod census;
mod commands;
mod events;
mod failed_stops;
mod sets;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use self::{census::Census, commands::Commands, events::Events, sets::Roll};
pub use self::{commands::Command, events::ClientEvent};
use crate::{
    Address, ClientId, Cluster, EndpointId, Instant, Lane, Letter, Moment, NodeId, Order, Outcome, Peer,
    Reason, Report, Seating, SetId, ShardId, Span, Terms, Ticket, Timeline, Together, Transmit,
    net::{
        Net, Pace, download,
        frame::{Download, Frame},
    },
    observe::{Answer, Question},
    operations::Operation,
    sets::as_written,
    stream::{Flight, MessageId, Outbound, Party, Poster, Posting, Status, StreamKey},
};

const ATTACH_EVERY: Span = Span::millis(200);
/// Links looked after in one tick, so that a large cluster is greeted in stages.
const WARMED_PER_TICK: usize = 32;

/// Driven like a [`Node`](crate::Node).
pub struct Client {
    id: ClientId,
    net: Net,
    timeline: Timeline,
    outbound: Outbound,
    commands: Commands,
    /// Each endpoint, with the shards that have not confirmed it yet.
    endpoints: Vec<(EndpointId, Vec<ShardId>)>,
    attach_at: Instant,
    next_warmed: usize,
    tickets: u64,
    events: Events,
    rolls: BTreeMap<SetId, Roll>,
    seatings: VecDeque<(NodeId, Seating)>,
    answers: VecDeque<(NodeId, Answer)>,
    census: Census,
    is_closed: bool,
}

impl Client {
    /// Starts connecting to every node, and keeps those links warm.
    pub fn new(now: Instant, id: ClientId, cluster: Arc<Cluster>) -> Self {
        let timeline = Timeline::new(now, Moment::default(), cluster.settings.drift_ppm);
        let rolls =
            cluster.changing_sets.iter().map(|(&set, spec)| (set, Roll::new(id, set, spec))).collect();
        Self {
            id,
            rolls,
            net: Net::new(now, Peer::Client(id), cluster),
            timeline,
            outbound: Outbound::new(Party::Client(id), None, timeline),
            commands: Commands::new(id, timeline),
            endpoints: Vec::new(),
            attach_at: now,
            next_warmed: 0,
            tickets: 0,
            events: Events::default(),
            seatings: VecDeque::new(),
            answers: VecDeque::new(),
            census: Census::new(),
            is_closed: false,
        }
    }

    /// Send order is kept for each `sender` and target. Even a local refusal comes as an event.
    pub fn send(
        &mut self,
        now: Instant,
        sender: u32,
        letters: impl IntoIterator<Item = Letter>,
        together: Together,
        terms: Terms,
    ) -> Ticket {
        self.net.set_now(now);
        self.tickets += 1;
        let ticket = Ticket(self.tickets);
        if self.is_closed {
            letters.into_iter().for_each(|letter| self.refuse(ticket, letter, Reason::Disconnected));
        } else if together == Together::Independent {
            for letter in letters {
                match self.poster(sender).letter(&letter, &terms) {
                    Ok(posting) => self.post(ticket, posting),
                    Err(reason) => {
                        if terms.priority == crate::Priority::Safety {
                            self.events.failed_stops.observe(letter.to, &Outcome::Refused(reason.clone()));
                        }
                        self.refuse(ticket, letter, reason)
                    }
                }
            }
        } else {
            let letters: Vec<_> = letters.into_iter().collect();
            match self.poster(sender).group(ticket, &letters, together == Together::Ordered, &terms) {
                Ok(postings) => postings.into_iter().for_each(|posting| self.post(ticket, posting)),
                Err(reason) => {
                    letters.into_iter().for_each(|letter| self.refuse(ticket, letter, reason.clone()))
                }
            }
        }
        ticket
    }

    /// For when nothing drives it any more: later sends are refused. Gives the last report on each open
    /// message, with the time from which that is true. Until its deadline, one may still run.
    pub fn close(&mut self) -> Vec<(Instant, Report)> {
        self.is_closed = true;
        let last_word = |(stream, flight): (StreamKey, &Flight)| {
            let report = flight.report(stream, &Status::Unconfirmed { last: true }, Moment::default());
            (self.timeline.when_slow(flight.message.expired()), report)
        };
        self.outbound.unsettled().map(last_word).collect()
    }

    pub fn attach(&mut self, now: Instant, endpoint: EndpointId) {
        self.endpoints.retain(|(known, _)| *known != endpoint);
        match self.net.cluster.endpoints.get(endpoint.0 as usize) {
            Some(spec) if spec.shards.is_empty() => {
                self.events.queue.push_back(ClientEvent::Attached(endpoint))
            }
            Some(spec) => self.endpoints.push((endpoint, spec.shards.clone())),
            None => self.events.queue.push_back(ClientEvent::Detached(endpoint)),
        }
        self.attach_at = now;
    }

    /// Sends an operator's order to a shard's replicas, once. Repeat it until their answers show its effect.
    pub fn order(&mut self, now: Instant, shard: ShardId, order: Order) {
        self.net.set_now(now);
        let frame = Frame::Operation { shard, what: Box::new(Operation::Order(order)) };
        self.net.send_to_replicas(shard, self.net.pace.at_once(Lane::Prompt), &frame);
    }

    /// A replica's answer to an [order](Self::order).
    pub fn poll_seating(&mut self) -> Option<(NodeId, Seating)> {
        self.seatings.pop_front()
    }

    /// Asks a node about itself, once. The question or its answer may be lost.
    pub fn ask(&mut self, now: Instant, node: NodeId, question: Question) {
        self.net.set_now(now);
        self.net.send(
            Peer::Node(node),
            self.net.pace.at_once(Lane::Lazy),
            Frame::Question(Box::new(question)),
        );
    }

    /// A node's answer to [`ask`](Self::ask).
    pub fn poll_answer(&mut self) -> Option<(NodeId, Answer)> {
        self.answers.pop_front()
    }

    /// Hands over the next command for `to` that has not expired; only this makes it `Delivered`.
    pub fn take_command(&mut self, now: Instant, to: Address) -> Option<Command> {
        self.net.set_now(now);
        self.commands.take(&self.net, to)
    }

    /// The endpoints and senders for which a command waits.
    pub fn addresses_with_commands(&self) -> impl Iterator<Item = Address> + '_ {
        self.commands.addresses()
    }

    /// How many nodes it has a clock bound with, and has heard in the last four seconds.
    pub fn nodes_connected(&self) -> usize {
        let nodes = (0..self.net.cluster.nodes.len() as u32).map(NodeId);
        nodes.filter(|&node| self.has_reached(node) && self.net.is_warm(node)).count()
    }

    /// Whether it has a link and a clock bound with this node.
    pub fn has_reached(&self, node: NodeId) -> bool {
        self.net.width(Peer::Node(node)).is_some()
    }

    pub fn handle_session(&mut self, now: Instant, node: NodeId, run: u64) {
        self.net.set_now(now);
        self.net.handle_session(Peer::Node(node), run);
    }

    pub fn handle_envelope(&mut self, now: Instant, from: NodeId, bytes: &[u8]) {
        self.net.set_now(now);
        let mut frames = Vec::new();
        // The frames before a malformed one are whole, and there is nobody to complain to.
        let _ = self.net.receive(Peer::Node(from), bytes, &mut frames);
        frames.into_iter().for_each(|frame| self.handle_frame(Peer::Node(from), frame));
    }

    pub fn advance(&mut self, now: Instant) {
        self.net.begin_step(now);
        while let Some(shard) = self.net.poll_rerouted() {
            self.outbound.reroute(self.net.pace, shard);
            self.outbound.ask_new_leader(&mut self.net, shard);
        }
        let now = self.timeline.at(self.net.now());
        self.outbound.advance(&mut self.net, &mut self.events.reporter(now));
        self.commands.advance(&mut self.net);
        if self.net.pace.on_tick {
            self.keep_in_touch();
            self.renew_rolls();
            self.take_census();
            self.events.failed_stops.tell(&mut self.net);
        }
        self.net.flush(self.net.pace.on_tick);
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.net.poll_transmit()
    }

    pub fn poll_event(&mut self) -> Option<ClientEvent> {
        self.events.queue.pop_front()
    }

    pub fn next_wake(&self) -> Instant {
        self.net.next_wake().min(self.outbound.next_wake()).min(self.commands.next_wake()).max(self.net.now())
    }

    fn poster(&mut self, sender: u32) -> Poster<'_> {
        let (from, at) = (Address::Client { client: self.id, sender }, self.timeline.at(self.net.now()));
        Poster { from, at, cluster: &self.net.cluster, outbound: &mut self.outbound, attached: &|_| None }
    }

    fn post(&mut self, ticket: Ticket, Posting { stream, message }: Posting) {
        let seq = self.outbound.end(stream);
        self.outbound.push(MessageId { stream, seq }, message, ticket, &self.net.cluster.settings);
        // Its tick may have passed by the time that this is flushed.
        self.outbound.publish(Pace { on_tick: false, ..self.net.pace }, stream, seq + 1);
    }

    fn refuse(&mut self, ticket: Ticket, Letter { to, kind, payload }: Letter, reason: Reason) {
        let (kind, payload) = as_written(kind, &payload, true);
        self.events.queue.push_back(ClientEvent::Report(Report {
            held: Span::ZERO,
            ticket,
            to,
            kind,
            outcome: Outcome::Refused(reason),
            payload,
        }));
    }

    fn handle_frame(&mut self, from: Peer, frame: Frame) {
        match frame {
            Frame::Receipt(receipt) => {
                self.net.learn_leader(receipt.stream.to, receipt.leader);
                let now = self.timeline.at(self.net.now());
                self.outbound.handle_receipt(&mut self.net, from, receipt, &mut self.events.reporter(now));
            }
            Frame::Submit(submit) => {
                self.net.learn_leader(submit.stream.from, submit.leader);
                self.commands.handle_submit(&mut self.net, submit);
            }
            Frame::Route { shard, leader, seats } => self.net.learn_route(shard, leader, seats),
            Frame::Answer(Answer::Noted(actor)) => self.events.failed_stops.handle_noted(actor),
            Frame::Answer(answer) => {
                if let Peer::Node(node) = from {
                    self.answers.push_back((node, answer));
                }
            }
            Frame::Operation { what, .. } => {
                if let (Peer::Node(node), Operation::Seating(seating)) = (from, *what) {
                    self.seatings.push_back((node, seating));
                }
            }
            Frame::Fetch { what: what @ Download::Payload { stream, seq }, offset } => {
                if let Some(flight) = self.outbound.flight(MessageId { stream: stream.at_sender(), seq }) {
                    download::serve(&mut self.net, from, what, offset, &flight.message.payload);
                }
            }
            Frame::Chunk { what, offset, bytes } => {
                self.commands.handle_chunk(self.net.now(), what, offset, bytes)
            }
            Frame::Newcomer(newcomer) => self.handle_newcomer(newcomer.map(|boxed| *boxed)),
            Frame::Roll { set, asked, bits } => self.handle_roll(set, asked, &bits),
            Frame::Attached { shard, endpoint } => {
                let waiting = self
                    .endpoints
                    .iter_mut()
                    .find(|(known, shards)| *known == endpoint && shards.contains(&shard));
                if let Some((_, shards)) = waiting {
                    shards.retain(|&waiting| waiting != shard);
                    self.events.queue.extend(shards.is_empty().then_some(ClientEvent::Attached(endpoint)));
                }
            }
            Frame::Detached { endpoint } => {
                let detached = self.endpoints.extract_if(.., |(known, _)| *known == endpoint);
                self.events.queue.extend(detached.map(|_| ClientEvent::Detached(endpoint)));
            }
            _ => {}
        }
    }

    fn keep_in_touch(&mut self) {
        let nodes = self.net.cluster.nodes.len();
        let cluster = self.net.cluster.clone();
        let attached =
            self.endpoints.iter().filter_map(|(endpoint, _)| cluster.endpoints.get(endpoint.0 as usize));
        for &shard in attached.flat_map(|spec| &spec.shards) {
            let members = self.net.route(shard).into_iter().flat_map(|route| route.seats.members);
            members.for_each(|node| self.net.keep_fresh(node));
        }
        // A sender's stop may go anywhere. Gateways are too many to sample every node as often.
        let keep = if self.endpoints.is_empty() { Net::keep_fresh } else { Net::keep_warm };
        for _ in 0..nodes.min(WARMED_PER_TICK) {
            keep(&mut self.net, NodeId(self.next_warmed as u32));
            self.next_warmed = (self.next_warmed + 1) % nodes;
        }
        if self.attach_at <= self.net.now() {
            self.attach_at = self.net.now() + ATTACH_EVERY;
            for (endpoint, shards) in &self.endpoints {
                for &shard in shards {
                    let attach = Frame::Attach { shard, endpoint: *endpoint };
                    self.net.send_to_replicas(shard, self.net.pace.at_once(Lane::Prompt), &attach);
                }
            }
        }
    }
}
