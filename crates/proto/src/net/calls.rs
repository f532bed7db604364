//! When a process asks for a handshake.
//!
//! One costs about seven datagrams, which no window can hold back. A cluster that starts has thousands to make, so if
//! each were repeated while it waits in a queue, that queue would never end.

use super::{
    Need, Net, SendBy,
    back_off::CALLS_APART,
    frame::Frame,
    link::{LANES, Link},
};
use crate::{Instant, NodeId, Peer, Span, Transmit};

/// So few handshakes can wait until they are needed.
const FEW_NODES: u32 = 16;
/// The pairs grow with the square of the nodes. Beyond this, most of them never speak.
pub(super) const MANY_NODES: u32 = 256;
/// A node that every other asks is given this long for each of them beyond the first so many, before a question is repeated.
const PATIENCE_EACH: Span = Span::millis(2);
const IMPATIENT_NODES: usize = 64;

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
    /// How long a node may take to answer while all others ask it too. Repeats would bury it, and it would answer none.
    pub(crate) fn crowd_takes(&self) -> Span {
        PATIENCE_EACH * self.cluster.nodes.len().saturating_sub(IMPATIENT_NODES) as i64
    }

    /// That, if this is one of very many nodes and it queues for a core. The others' silence is then only their own wait.
    pub(crate) fn crowd_delay(&self) -> Span {
        let is_crowded = self.load.is_waiting() && self.cluster.nodes.len() > MANY_NODES as usize;
        if is_crowded { self.crowd_takes() } else { Span::ZERO }
    }

    /// All others ask this node too.
    pub(crate) fn note_crowded(&mut self, node: NodeId) {
        let takes = self.crowd_takes();
        self.links.get_or_insert_with(Peer::Node(node), Link::new).repeats_after = takes;
    }

    /// The least time before a question or a call to this node is repeated, unless a stop waits.
    pub(crate) fn repeats_after(&self, node: NodeId) -> Span {
        self.links.get(&Peer::Node(node)).map_or(Span::ZERO, |link| link.repeats_after)
    }

    /// For one of many frames whose times are spread, so that no stop queues behind them. If its link needs a handshake,
    /// that waits for the frame's time too, unless anything else needs the link.
    pub(crate) fn send_in_turn(&mut self, to: Peer, send_by: SendBy, frame: Frame) {
        let waiting = self.links.get(&to).filter(|link| !link.is_idle());
        let call_from = waiting.map_or(send_by.at, |link| link.call_from.min(send_by.at));
        self.send(to, send_by, frame);
        self.links.get_mut(&to).into_iter().for_each(|link| link.call_from = call_from);
    }

    /// For a link with frames to send.
    pub(super) fn call_if_closed(&mut self, to: Peer) {
        let (Peer::Node(node), Some(link)) = (to, self.links.get(&to).filter(|link| !link.is_open())) else {
            return;
        };
        let (now, need) = (self.now(), if link.has_news { Need::Live } else { Need::Outcome });
        // Where links queue, it spreads its calls for traffic that can wait.
        let can_wait =
            || LANES.into_iter().all(|lane| !link.has_frames(lane) || link.patience(lane).is_great());
        let is_crowded =
            || self.is_queueing() && self.calls.called_at.is_some_and(|at| now - at < CALLS_APART);
        if self.is_probe_due(link, need) && link.call_from <= now && !(is_crowded() && can_wait()) {
            self.call(node);
        }
    }

    /// Call it on each of a node's ticks. While all is calm it calls half of the others, once, and the rest call it.
    /// Otherwise the first load would bring all those handshakes at once.
    pub(crate) fn call_ahead(&mut self) {
        let Peer::Node(me) = self.me else { return };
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

    /// Tries once for a session with a node, which then counts as heard.
    pub(crate) fn call(&mut self, node: NodeId) {
        if let Some(link) = self.links.get_mut(&Peer::Node(node)) {
            link.note_probe(self.step.now);
            link.has_news = false;
        }
        self.calls.called_at = Some(self.step.now);
        self.transmits.push_back(Transmit::Connect(node));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{Cluster, Lane};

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
}
