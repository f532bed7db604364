//! When a process asks for a handshake.
//!
//! One costs several datagrams, which no window can hold back. A cluster that starts has thousands to make, so if
//! each were repeated while it waits in a queue, that queue would never end.

use super::{BACK_OFF_MAX, CONNECT_EVERY, Net, link::LANES};
use crate::{Instant, Lane, NodeId, Peer, Span, Transmit};

/// So few handshakes can wait until they are needed.
const FEW_NODES: u32 = 16;
/// The pairs grow with the square of the nodes. Beyond this, most of them never speak.
const MANY_NODES: u32 = 256;
const DOUBLINGS_MAX: u32 = 2;
/// A session is replaced once so many have had no answer in it.
const QUESTIONS: u8 = 4;
/// A process that calls many nodes in vain repeats about one call in this time. Where links queue, it makes no more than
/// that for traffic that can wait.
const CALLS_APART: Span = Span::millis(20);

#[derive(Debug, Default)]
pub(super) struct Calls {
    /// How many links have frames that wait for a session.
    pub closed: i64,
    called_at: Option<Instant>,
    doubted_at: Option<Instant>,
    /// How many nodes it has been through before it needed them.
    ahead: u32,
}

impl Net {
    /// For a link with frames to send.
    pub(super) fn call_if_closed(&mut self, to: Peer) {
        let (Peer::Node(node), Some(link)) = (to, self.links.get(&to).filter(|link| !link.is_open())) else {
            return;
        };
        let (now, most) =
            (self.now(), (CALLS_APART * self.calls.closed).clamp(CONNECT_EVERY * 4, BACK_OFF_MAX));
        let wait = (CONNECT_EVERY * (1 << link.calls.saturating_sub(2).min(5))).min(most) + self.back_off(1);
        let can_wait =
            || LANES.into_iter().all(|lane| !link.has_frames(lane) || link.patience(lane).is_great());
        let is_crowded =
            || self.is_queueing() && self.calls.called_at.is_some_and(|at| now - at < CALLS_APART);
        if now - link.connected >= wait && !(is_crowded() && can_wait()) {
            self.call(node);
        }
    }

    /// Call it on each of a node's ticks. While all is calm it calls half of the others, once, and the rest call it.
    /// Otherwise the first load would bring all those handshakes at once.
    pub(crate) fn call_ahead(&mut self, me: NodeId) {
        let (now, nodes) = (self.now(), self.cluster.nodes.len() as u32);
        let is_calm = !self.step.strained && self.link_queue() < CALLS_APART;
        while self.calls.ahead < nodes / 2
            && (FEW_NODES + 1..=MANY_NODES).contains(&nodes)
            && is_calm
            && self.calls.called_at.is_some_and(|at| now - at >= CALLS_APART - self.step.tick / 2)
        {
            self.calls.ahead += 1;
            let node = NodeId((me.0 + self.calls.ahead) % nodes);
            if self.links.get(&Peer::Node(node)).is_none() && !self.cluster.retired.contains(&node) {
                return self.call(node);
            }
        }
    }

    /// Where links queue or processors are short, most answers are overdue, and each doubt costs handshakes, pings and a search.
    pub(super) fn may_doubt(&mut self) -> bool {
        let may = self.now()
            >= self.calls.doubted_at.map_or(self.now(), |at| at + self.back_off(1).max(self.unease()));
        if may {
            self.calls.doubted_at = Some(self.now());
        }
        may
    }

    /// An answer is overdue. If the node has been silent too, it may have restarted.
    ///
    /// A new run answers any envelope by saying that it has no such session. So a question does for a start, which
    /// costs a node that is only slow a fifth of a handshake.
    pub(crate) fn doubt(&mut self, node: NodeId) {
        let (now, silence) = (self.now(), CONNECT_EVERY * 4 + self.back_off(3));
        let Some(link) = self.links.get_mut(&Peer::Node(node)) else { return };
        if link.heard > link.connected {
            (link.calls, link.questions) = (0, 0);
        }
        // One that is only stalled has to answer them all when it wakes.
        let wait = silence * (1 << link.calls.saturating_sub(1).min(DOUBLINGS_MAX));
        if now - link.heard <= silence || now - link.connected <= wait.min(BACK_OFF_MAX) {
            return;
        }
        if link.is_open() && link.questions < QUESTIONS {
            link.questions += 1;
            (link.calls, link.connected, link.wants_reply) = (link.calls + 1, now, true);
            self.schedule(Peer::Node(node), self.step.at_once(Lane::Prompt));
        } else {
            self.call(node);
        }
    }

    /// Tries once for a session with a node, which then counts as heard.
    pub(crate) fn call(&mut self, node: NodeId) {
        if let Some(link) = self.links.get_mut(&Peer::Node(node)) {
            (link.calls, link.connected) = (link.calls.saturating_add(1), self.step.now);
        }
        self.calls.called_at = Some(self.step.now);
        self.transmits.push_back(Transmit::Connect(node));
    }
}

#[cfg(test)]
mod tests {
    use std::{ops::Range, sync::Arc};

    use super::*;
    use crate::{ClientId, Cluster, net::frame::Frame};

    #[test]
    fn many_calls_that_are_not_answered_are_each_repeated_about_once_a_second() {
        let mut net = Net::new(Instant(0), Peer::Node(NodeId(100)), Arc::new(Cluster::default()));
        (0..100)
            .for_each(|node| net.send(Peer::Node(NodeId(node)), net.step.at_once(Lane::Prompt), Frame::Ping));
        let calls = Vec::from_iter((0..500).map(|tick| {
            net.begin_step(Instant(0) + Span::millis(10) * tick);
            net.flush(true);
            std::iter::from_fn(|| net.poll_transmit()).count()
        }));
        assert_eq!((calls[0], calls[200..].iter().sum()), (100, 300));
    }

    /// The ticks at which `me` sends to a node that has greeted it and fallen silent, and whether that is a call.
    fn sent_to_a_silent_node(me: Peer, ticks: Range<i64>, tend: fn(&mut Net, NodeId)) -> Vec<(i64, bool)> {
        let peers = [me, Peer::Node(NodeId(1))];
        let [mut net, mut other] = peers.map(|me| Net::new(Instant(0), me, Arc::new(Cluster::default())));
        net.handle_session(peers[1], 1);
        other.handle_session(peers[0], 1);
        let Some(Transmit::Envelope { bytes, .. }) = other.poll_transmit() else { panic!("no greeting") };
        net.receive(peers[1], &bytes, Span::ZERO, &mut Vec::new()).unwrap();
        let mut sent = Vec::new();
        for tick in ticks.clone() {
            net.begin_step(Instant(0) + Span::millis(10) * tick);
            tend(&mut net, NodeId(1));
            net.flush(true);
            let transmits = std::iter::from_fn(|| net.poll_transmit()).filter(|_| tick > ticks.start);
            sent.extend(transmits.map(|it| (tick, matches!(it, Transmit::Connect(_)))));
        }
        sent
    }

    #[test]
    fn a_silent_node_is_asked_in_its_session_for_two_seconds_before_it_is_called_anew() {
        let sent = sent_to_a_silent_node(Peer::Node(NodeId(0)), 0..300, Net::doubt);
        assert_eq!(sent[..5], [(21, false), (42, false), (83, false), (164, false), (245, true)]);
    }

    #[test]
    fn a_client_that_has_long_been_cut_off_calls_anew_several_times_a_second() {
        let sent = sent_to_a_silent_node(Peer::Client(ClientId(1)), 6000..6300, Net::keep_fresh);
        assert!(sent.iter().filter(|&&(tick, is_call)| is_call && tick >= 6200).count() >= 2, "{sent:?}");
    }
}
