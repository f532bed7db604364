//! A client learns from the nodes of those that were added after its cluster file was read.

use std::{collections::VecDeque, net::SocketAddr, sync::Arc};

use super::Client;
use crate::{Instant, Lane, NodeId, NodeSpec, Peer, Span, net::frame::Frame, operations::Newcomer};

/// Well within the time that a node must have answered before a sound shard moves to it.
const ASK_EVERY: Span = Span::millis(500);

pub(super) struct Census {
    ask_at: Instant,
    asked: NodeId,
    addresses: VecDeque<SocketAddr>,
    /// The last answer named no further node.
    is_complete: bool,
}

impl Census {
    pub(super) fn new() -> Self {
        Self { ask_at: Instant::LONG_AGO, asked: NodeId(0), addresses: VecDeque::new(), is_complete: false }
    }
}

impl Client {
    /// The address of the next node that has been added. Take these before any transmit.
    pub fn poll_newcomer(&mut self) -> Option<SocketAddr> {
        self.census.addresses.pop_front()
    }

    /// Whether a node has said that it knows of no more, and the client has reached all that it keeps in touch with.
    pub fn has_reached_all(&self) -> bool {
        self.census.is_complete && self.is_in_touch()
    }

    /// Asks the nodes that have been heard of late, in turn.
    pub(super) fn take_census(&mut self) {
        let (now, known) = (self.net.now(), self.net.cluster.nodes.len() as u32);
        // Gateways are many, and need to know of a new node only once a shard of theirs has moved there.
        // One that sends needs it for any shard.
        let is_content = self.census.is_complete
            && !self.contacts.needs_ticks()
            && !self.contacts.has_sent()
            && !self.net.is_searching()
            && self.contacts.nodes().iter().all(|node| node.0 < known);
        if now < self.census.ask_at || is_content {
            return;
        }
        let last = self.census.asked;
        let in_turn = || (1..=known).map(move |step| NodeId((last.0 + step) % known));
        if let Some(node) = in_turn().find(|&node| self.net.is_warm(node)) {
            (self.census.ask_at, self.census.asked) = (now + ASK_EVERY, node);
            self.net.send(Peer::Node(node), self.net.step.at_once(Lane::Lazy), Frame::Census { known });
        } else if self.net.is_searching() {
            // All the nodes that it knows in its zone may have been replaced. Those of any other know by which.
            let mut in_service = in_turn().filter(|node| !self.net.cluster.retired.contains(node));
            let Some(node) = in_service.next() else { return };
            (self.census.ask_at, self.census.asked) = (now + ASK_EVERY, node);
            self.net.call(node);
        }
    }

    pub(super) fn handle_newcomer(&mut self, newcomer: Option<Newcomer>) {
        self.census.is_complete = newcomer.is_none();
        newcomer.into_iter().for_each(|Newcomer { id, spec, address }| self.add_node(id, spec, address));
    }

    /// Takes a node that has been added, if it is the next that the client lacks.
    pub fn add_node(&mut self, id: NodeId, spec: NodeSpec, address: SocketAddr) {
        if id.0 as usize == self.net.cluster.nodes.len() {
            Arc::make_mut(&mut self.net.cluster).nodes.push(spec);
            self.census.addresses.push_back(address);
            self.contacts.relist();
            // There may be more.
            self.census.ask_at = self.net.now();
        }
    }
}
