//! A link layer that keeps the duties stated on [`Transmit`](tidegate_proto::Transmit), and no others.
//!
//! It does not retransmit, filter duplicates or keep order, and in a small cluster tells only clients that a node has restarted.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use tidegate_proto::{CLIENT_IDLE_MAX, Lane, Peer, Span};

/// A `Connect` is ignored this soon after the last one.
const HELLO_GAP: Span = Span::millis(2);
/// In a cluster of up to so many nodes, all who miss a node try a handshake at once.
const SEARCHING_NODES_MAX: usize = 20;
/// As on a real link, addresses with no session share so many slots, each of which is answered at most this often.
const STRANGER_SLOTS: u64 = 256;
const STRANGER_GAP: Span = Span::millis(5);

/// One run of a process. A later run compares greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Run {
    pub(crate) count: u32,
    /// All that the protocol is told.
    pub(crate) random: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct Packet {
    pub(crate) from: Peer,
    pub(crate) from_run: Run,
    /// Only a `Hello` is for whichever run gets it.
    pub(crate) to_run: Option<Run>,
    pub(crate) lane: Lane,
    pub(crate) body: Body,
    /// When it reached its socket.
    pub(crate) arrived: Span,
}

#[derive(Clone, Debug)]
pub(crate) enum Body {
    Hello,
    Welcome,
    Confirm,
    /// From a node that has restarted, to a client of an earlier run.
    Unknown,
    /// The answer to a client whose session was ended for idleness.
    Ended,
    Envelope(Vec<u8>),
}

impl Packet {
    pub(crate) fn bytes(&self) -> usize {
        match &self.body {
            Body::Envelope(bytes) => bytes.len(),
            Body::Hello | Body::Welcome | Body::Confirm => 100,
            Body::Unknown | Body::Ended => 5,
        }
    }
}

#[derive(Default)]
struct Link {
    /// The newest run with which a session has ever begun.
    newest: Run,
    open: bool,
    /// The run that was welcomed and has not yet confirmed.
    welcomed: Option<Run>,
    hello_sent: Option<Span>,
    heard: Span,
}

/// What to do about a packet, in this order.
#[derive(Default)]
pub(crate) struct Verdict {
    pub(crate) answer: Option<Body>,
    pub(crate) begins_session: bool,
    pub(crate) deliver: bool,
}

/// The sessions of one run of one process.
#[derive(Default)]
pub(crate) struct Links {
    peers: BTreeMap<Peer, Link>,
    /// When each slot was last answered.
    strangers: BTreeMap<u64, Span>,
}

impl Links {
    /// The run of `peer` that is in session.
    pub(crate) fn session(&self, peer: Peer) -> Option<Run> {
        self.peers.get(&peer).filter(|link| link.open).map(|link| link.newest)
    }

    pub(crate) fn sessions(&self) -> usize {
        self.peers.values().filter(|link| link.open).count()
    }

    /// Whether to send a `Hello`.
    pub(crate) fn connect(&mut self, now: Span, peer: Peer) -> bool {
        let link = self.peers.entry(peer).or_default();
        let due = link.hello_sent.is_none_or(|sent| now - sent >= HELLO_GAP);
        if due {
            link.hello_sent = Some(now);
        }
        due
    }

    pub(crate) fn receive(&mut self, now: Span, own_run: Run, packet: &Packet, nodes: usize) -> Verdict {
        let link = self.peers.entry(packet.from).or_default();
        let mut verdict = Verdict::default();
        if packet.to_run.is_some_and(|run| run != own_run) || packet.from_run < link.newest {
            // A real node answers on every lane. A gateway's round needs only this one, and so the clients' own search
            // for a node that has restarted is still put to the test. A large cluster relies on the answer.
            let is_question = matches!((packet.from, packet.lane), (Peer::Client(_), Lane::Safety))
                || nodes > SEARCHING_NODES_MAX && matches!(packet.body, Body::Envelope(_));
            let answers =
                is_question && packet.from_run >= link.newest && self.may_answer_stranger(now, packet);
            verdict.answer = answers.then_some(Body::Unknown);
            return verdict;
        }
        match packet.body {
            Body::Hello => {
                link.welcomed = link.welcomed.max(Some(packet.from_run));
                verdict.answer = Some(Body::Welcome);
            }
            Body::Unknown if link.newest < packet.from_run => {
                link.hello_sent = Some(now);
                verdict.answer = Some(Body::Hello);
            }
            Body::Unknown => return verdict,
            Body::Ended => {
                verdict.answer = self.connect(now, packet.from).then_some(Body::Hello);
                return verdict;
            }
            Body::Welcome => {
                verdict.begins_session = link.hello_sent.take().is_some();
                verdict.answer = verdict.begins_session.then_some(Body::Confirm);
            }
            Body::Confirm | Body::Envelope(_) => {
                verdict.begins_session = link.welcomed.take_if(|run| *run == packet.from_run).is_some();
            }
        }
        let in_session = verdict.begins_session || (link.open && link.newest == packet.from_run);
        if in_session {
            link.heard = now;
            verdict.deliver = matches!(packet.body, Body::Envelope(_));
        } else if link.newest == packet.from_run && matches!(packet.body, Body::Envelope(_)) {
            verdict.answer = Some(Body::Ended);
        }
        verdict
    }

    fn may_answer_stranger(&mut self, now: Span, packet: &Packet) -> bool {
        let address = (packet.from, packet.lane as u8);
        let slot = BuildHasherDefault::<DefaultHasher>::default().hash_one(address) % STRANGER_SLOTS;
        let is_due = self.strangers.get(&slot).is_none_or(|&at| now - at >= STRANGER_GAP);
        if is_due {
            self.strangers.insert(slot, now);
        }
        is_due
    }

    pub(crate) fn forget(&mut self, peer: Peer) {
        self.peers.remove(&peer);
    }

    pub(crate) fn begin(&mut self, peer: Peer, run: Run) {
        let link = self.peers.entry(peer).or_default();
        (link.newest, link.open) = (run, true);
    }

    pub(crate) fn end_idle(&mut self, now: Span) -> Vec<Peer> {
        let idle = self.peers.iter_mut().filter(|(peer, link)| {
            matches!(peer, Peer::Client(_)) && link.open && now - link.heard > CLIENT_IDLE_MAX
        });
        idle.map(|(peer, link)| {
            link.open = false;
            *peer
        })
        .collect()
    }
}

#[cfg(test)]
mod tests {
    use tidegate_proto::NodeId;

    use super::*;

    const PEER: Peer = Peer::Node(NodeId(1));

    fn run(count: u32) -> Run {
        Run { count, random: 100 - u64::from(count) }
    }

    /// Whether run 5 of a process takes an envelope, after these runs of its peer have shaken hands.
    fn delivers(handshakes: &[u32], from: u32, to: u32) -> bool {
        let mut links = Links::default();
        let mut receive = |from, to: Option<u32>, body| {
            let packet = Packet {
                from: PEER,
                from_run: run(from),
                to_run: to.map(run),
                lane: Lane::Prompt,
                body,
                arrived: Span::ZERO,
            };
            let verdict = links.receive(Span::ZERO, run(5), &packet, 3);
            if verdict.begins_session {
                links.begin(PEER, run(from));
            }
            verdict.deliver
        };
        for &count in handshakes {
            receive(count, None, Body::Hello);
            receive(count, Some(5), Body::Confirm);
        }
        receive(from, Some(to), Body::Envelope(Vec::new()))
    }

    #[test]
    fn an_envelope_needs_a_session_between_the_same_two_runs() {
        assert!(delivers(&[1], 1, 5));
        assert!(!delivers(&[], 1, 5));
        assert!(!delivers(&[1], 2, 5));
        assert!(!delivers(&[1], 1, 4));
    }

    #[test]
    fn an_older_run_cannot_come_back() {
        assert!(!delivers(&[1, 2, 1], 1, 5));
        assert!(delivers(&[1, 2, 1], 2, 5));
    }
}
