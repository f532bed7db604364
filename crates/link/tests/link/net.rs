use std::{collections::VecDeque, net::SocketAddr};

use tidegate_base::{Grant, Instant, Lane, NodeId, Peer, Span, Transmit};
use tidegate_link::*;

pub(crate) const A: usize = 0;
pub(crate) const B: usize = 1;
pub(crate) const CLIENT: usize = 2;

#[derive(Clone, Debug)]
pub(crate) struct Datagram {
    pub(crate) from: SocketAddr,
    pub(crate) to: SocketAddr,
    pub(crate) bytes: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Seen {
    Session(NewSession),
    Envelope(Peer, Vec<u8>),
}

/// Two nodes and a client.
pub(crate) struct Net {
    pub(crate) now: Instant,
    pub(crate) keys: NodeKeys,
    pub(crate) links: [Link; 3],
    pub(crate) seen: [Vec<Seen>; 3],
    pub(crate) in_flight: VecDeque<Datagram>,
    /// Everything that was ever sent.
    pub(crate) history: Vec<Datagram>,
}

pub(crate) fn address(end: usize) -> SocketAddr {
    ([127, 0, 0, 1], 10 * (end as u16 + 1)).into()
}

pub(crate) fn network() -> Network {
    let nodes = vec![address(A), address(B)];
    Network { nodes, host_names: Default::default(), mtu: MTU_DEFAULT, cluster: Digest::of("cluster") }
}

pub(crate) fn node(end: usize, network: Network, keys: &NodeKeys) -> Link {
    Link::node(NodeId(end as u32), network, keys.clone()).unwrap()
}

pub(crate) fn client(keys: &NodeKeys, name: &str, grant: Grant) -> Link {
    Link::client(network(), keys.issue(name, grant).unwrap()).unwrap()
}

impl Net {
    pub(crate) fn new() -> Self {
        let keys = NodeKeys::generate();
        let links = [
            node(A, network(), &keys),
            node(B, network(), &keys),
            client(&keys, "gate", Grant::everything()),
        ];
        let (seen, in_flight, history) = Default::default();
        Self { now: Instant(0), keys, links, seen, in_flight, history }
    }

    /// With `from` in session with `to`, and nothing seen yet.
    pub(crate) fn joined(from: usize, to: usize) -> Self {
        let mut net = Self::new();
        assert!(net.opens(from, to));
        net
    }

    /// Whether both ends report a new session.
    pub(crate) fn opens(&mut self, from: usize, to: usize) -> bool {
        self.pass(Span::secs(1));
        self.seen = Default::default();
        self.connect(from, to);
        self.settle();
        let seen = std::mem::take(&mut self.seen);
        assert_eq!(seen[from].len(), seen[to].len());
        matches!(seen[from][..], [Seen::Session(_)])
    }

    /// Whether an envelope gets through at the first try.
    pub(crate) fn carries(&mut self, from: usize, to: usize) -> bool {
        self.seen[to].clear();
        self.send(from, to, Lane::Safety, b"probe");
        self.settle();
        self.envelopes(to) == [b"probe"]
    }

    pub(crate) fn restart(&mut self, end: usize) {
        self.links[end] = node(end, network(), &self.keys);
        self.seen[end].clear();
    }

    pub(crate) fn pass(&mut self, time: Span) {
        self.now += time;
    }

    pub(crate) fn connect(&mut self, from: usize, to: usize) {
        self.links[from].transmit(self.now, Transmit::Connect(NodeId(to as u32)));
        self.collect(from);
    }

    pub(crate) fn send(&mut self, from: usize, to: usize, lane: Lane, bytes: &[u8]) {
        let to = self.links[to].id();
        self.links[from].transmit(self.now, Transmit::Envelope { to, lane, bytes: bytes.into() });
        self.collect(from);
    }

    pub(crate) fn rekey(&mut self, end: usize, is_busy: bool) {
        self.links[end].rekey(self.now, is_busy);
        self.collect(end);
    }

    pub(crate) fn deliver(&mut self, mut datagram: Datagram) {
        let end = usize::from(datagram.to.port() / 10 - 1);
        let Received { session, envelope } =
            self.links[end].receive(self.now, datagram.from, &mut datagram.bytes);
        self.seen[end].extend(session.map(Seen::Session));
        self.seen[end].extend(envelope.map(|(from, bytes)| Seen::Envelope(from, bytes.into())));
        self.collect(end);
    }

    pub(crate) fn deliver_next(&mut self) {
        let next = self.in_flight.pop_front().unwrap();
        self.deliver(next);
    }

    pub(crate) fn settle(&mut self) {
        while !self.in_flight.is_empty() {
            self.deliver_next();
        }
    }

    pub(crate) fn hold(&mut self) -> Vec<Datagram> {
        self.in_flight.drain(..).collect()
    }

    pub(crate) fn envelopes(&self, end: usize) -> Vec<&[u8]> {
        let seen = self.seen[end].iter();
        seen.filter_map(|seen| if let Seen::Envelope(_, bytes) = seen { Some(&bytes[..]) } else { None })
            .collect()
    }

    pub(crate) fn sessions(&self, end: usize) -> Vec<&NewSession> {
        let seen = self.seen[end].iter();
        seen.filter_map(|seen| if let Seen::Session(session) = seen { Some(session) } else { None }).collect()
    }

    fn collect(&mut self, end: usize) {
        for lane in LANES {
            let (from, outbox) = (lane_address(address(end), lane), self.links[end].outbox(lane));
            for burst in outbox.bursts() {
                let datagrams =
                    burst.datagrams().map(|bytes| Datagram { from, to: burst.to, bytes: bytes.into() });
                self.in_flight.extend(datagrams.inspect(|datagram| self.history.push(datagram.clone())));
            }
            outbox.clear();
        }
    }
}
