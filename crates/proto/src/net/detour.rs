//! A way round a broken link between two leaders, through the followers of the one that does not answer.
//!
//! # Why it is safe
//!
//! A detour only brings a further copy of a frame, which any network may do. Each hop ages the frame's stamp.

use smallvec::SmallVec;

use super::{
    Net,
    frame::{Carried, Detour, Frame},
};
use crate::{Instant, Lane, NodeId, Peer, ShardId, Span};

/// For the answer to a ping, on a calm network.
const PATIENCE: Span = Span::millis(100);
const PING_EVERY: Span = Span::millis(250);
/// An answer clears a node for this long, or two ends could keep each other on their detours.
const CLEARED_FOR: Span = Span::secs(1);
/// A node that nothing has been sent to for this long is pinged no more.
const FORGET_AFTER: Span = Span::secs(60);

/// A node that is pinged until it answers. Hearing it is not enough, since a link can fail one way.
#[derive(Debug)]
pub(super) struct Suspect {
    node: NodeId,
    since: Instant,
    pinged: Instant,
    needed: Instant,
    /// The followers through which it was last sent something.
    relays: SmallVec<[NodeId; 2]>,
}

impl Net {
    /// What a leader owes this node is overdue.
    pub(super) fn suspect(&mut self, node: NodeId) {
        self.suspect_since(node, self.now());
    }

    fn suspect_since(&mut self, node: NodeId, since: Instant) {
        let (now, peer) = (self.now(), Peer::Node(node));
        let is_cleared = self.links.get(&peer).is_some_and(|link| now - link.answered < CLEARED_FOR);
        if matches!(self.me, Peer::Node(me) if me != node)
            && !is_cleared
            && self.suspects.iter().all(|it| it.node != node)
        {
            self.suspects.push(Suspect { node, since, pinged: now, needed: now, relays: SmallVec::new() });
            self.send(peer, self.step.at_once(Lane::Prompt), Frame::Ping);
        }
    }

    pub(super) fn clear(&mut self, peer: Peer) {
        self.suspects.retain(|it| Peer::Node(it.node) != peer);
        if let Some(link) = self.links.get_mut(&peer) {
            link.answered = self.step.now;
        }
    }

    /// Call it on each tick.
    pub(super) fn tend_suspects(&mut self) {
        let (now, mut suspects) = (self.now(), std::mem::take(&mut self.suspects));
        suspects.retain(|it| now - it.needed < FORGET_AFTER && !self.cluster.retired.contains(&it.node));
        for suspect in suspects.iter_mut().filter(|it| now - it.pinged >= PING_EVERY) {
            suspect.pinged = now;
            self.send(Peer::Node(suspect.node), self.step.at_once(Lane::Prompt), Frame::Ping);
            self.doubt(suspect.node);
            suspect.relays.iter().for_each(|&relay| self.keep_fresh(relay));
        }
        self.suspects = suspects;
    }

    /// The nodes that have answered no ping for this long.
    pub(crate) fn unreached(&self, span: Span) -> impl Iterator<Item = NodeId> {
        self.suspects.iter().filter(move |it| self.now() - it.since > span).map(|it| it.node)
    }

    /// Also sends a frame through a shard's followers, if its leader does not answer.
    #[inline]
    pub(super) fn send_around(&mut self, shard: ShardId, frame: &Frame) {
        let (false, Peer::Node(from)) = (self.suspects.is_empty(), self.me) else { return };
        let Some(route) = self.route(shard) else { return };
        let (now, to, patience) = (self.now(), route.leader.node, PATIENCE + self.unease());
        let Some(suspect) = self.suspects.iter_mut().find(|it| it.node == to) else { return };
        suspect.needed = now;
        // Where the link is short, the answer is probably just late, and copies would make it later.
        if now - suspect.since < patience || self.window.is_short() {
            return;
        }
        let carried = match frame.clone() {
            Frame::Submit(submit) => Carried::Submit(submit),
            Frame::Receipt(receipt) => Carried::Receipt(receipt),
            Frame::Group { to, message, .. } => Carried::Group { to, message },
            _ => return,
        };
        suspect.relays = route.seats.seated().filter(|node| ![from, to].contains(node)).collect();
        let frame = Frame::Detour(Box::new(Detour { from, to, carried }));
        for relay in suspect.relays.clone() {
            self.send_shared(Peer::Node(relay), self.step.at_once(Lane::Prompt), &frame);
        }
    }

    /// Passes it on, or gives its sender and its frame if it has arrived.
    pub(crate) fn handle_detour(&mut self, detour: Box<Detour>) -> Option<(Peer, Frame)> {
        let to = Peer::Node(detour.to);
        if to != self.me {
            self.send(to, self.step.at_once(Lane::Prompt), Frame::Detour(detour));
            return None;
        }
        // Its sender has waited already, and the answer may need the same way.
        self.suspect_since(detour.from, self.now() - PATIENCE - self.unease());
        let frame = match detour.carried {
            Carried::Submit(submit) => Frame::Submit(submit),
            Carried::Receipt(receipt) => Frame::Receipt(receipt),
            Carried::Group { to, message } => Frame::group(to, message),
        };
        Some((Peer::Node(detour.from), frame))
    }
}
