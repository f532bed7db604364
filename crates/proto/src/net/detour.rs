//! A way round a broken link, through nodes that reach both its ends. Between two leaders those are the followers of
//! the one that does not answer. [A client's links](super::client_ways) have more to them.
//!
//! # Why it is safe
//!
//! A detour only brings a further copy of a frame, which any network may do. Each hop ages the frame's stamp.

use smallvec::SmallVec;

use super::{
    Need, Net, RETRY_WAIT,
    back_off::PINGS_APART,
    client_ways::Search,
    frame::{Carried, Detour, Frame},
};
use crate::{Instant, Lane, NodeId, Peer, ShardId, Span};

/// For the answer to a ping, on a calm network.
const PATIENCE: Span = Span::millis(100);
/// For so long after its last frame, a peer is likely to be sent another.
const LIVE_FOR: Span = Span::secs(1);
/// An answer clears a peer for this long, or two ends could keep each other on their detours.
const CLEARED_FOR: Span = Span::secs(1);
/// A peer that nothing has been sent to for this long is pinged no more. A client is, while it has a session.
const FORGET_AFTER: Span = Span::secs(60);

pub(super) type Relays = SmallVec<[NodeId; 2]>;

/// A peer that is pinged until it answers. Hearing it is not enough, since a link can fail one way.
#[derive(Debug)]
pub(super) struct Suspect {
    pub since: Instant,
    pinged: Instant,
    pub needed: Instant,
    /// When it was last sent more than a question about old messages.
    pub used: Instant,
    /// It has shown that it misses this process too, by a detour or by its pings.
    pub is_cut_off: bool,
    /// The nodes through which it was last sent something, or has last come.
    pub relays: Relays,
    pub search: Search,
}

impl Suspect {
    fn need(&self, now: Instant) -> Need {
        if now - self.used < LIVE_FOR { Need::Live } else { Need::Outcome }
    }

    pub(super) fn add_relay(&mut self, node: NodeId) {
        self.relays.retain(|it| *it != node);
        self.relays.truncate(1);
        self.relays.insert(0, node);
    }
}

impl Net {
    /// What this peer owes is overdue. `None` if it has just answered.
    pub(super) fn suspect(&mut self, peer: Peer) -> Option<&mut Suspect> {
        self.suspect_since(peer, self.now())
    }

    pub(super) fn suspect_since(&mut self, peer: Peer, since: Instant) -> Option<&mut Suspect> {
        let now = self.now();
        let is_cleared = self.links.get(&peer).is_some_and(|link| now - link.answered < CLEARED_FOR);
        if peer != self.me && !is_cleared && !self.suspects.contains_key(&peer) {
            self.send(peer, self.step.at_once(Lane::Prompt), Frame::Ping);
            if let Some(link) = self.links.get_mut(&peer).filter(|link| link.is_open() && link.tries() == 0) {
                link.note_probe(now);
            }
            let (is_cut_off, relays, search) = Default::default();
            self.suspects.insert(
                peer,
                Suspect { since, pinged: now, needed: now, used: now, is_cut_off, relays, search },
            );
        }
        self.suspects.get_mut(&peer)
    }

    pub(super) fn answer_ping(&mut self, from: Peer) {
        self.send(from, self.step.at_once(Lane::Prompt), Frame::Pong);
        // A gateway that cannot hear its leader has nothing to send round, so its pings must tell.
        let given_up = self.now() - self.patience();
        if self.is_client_link(from)
            && let Some(suspect) = self.suspect(from)
        {
            suspect.is_cut_off |= suspect.since <= given_up;
        }
    }

    fn is_client_link(&self, peer: Peer) -> bool {
        matches!(peer, Peer::Client(_)) || matches!(self.me, Peer::Client(_))
    }

    pub(super) fn clear(&mut self, peer: Peer) {
        self.suspects.remove(&peer);
        if let Some(link) = self.links.get_mut(&peer) {
            link.answered = self.step.now;
        }
    }

    /// Call it on each tick.
    pub(super) fn tend_suspects(&mut self) {
        let (now, mut suspects) = (self.now(), std::mem::take(&mut self.suspects));
        suspects.retain(|peer, it| match peer {
            Peer::Node(node) => now - it.needed < FORGET_AFTER && !self.cluster.retired.contains(node),
            Peer::Client(_) => now - it.needed < FORGET_AFTER || self.links.get(peer).is_some(),
        });
        self.suspects = suspects;
        let every = RETRY_WAIT + self.back_off(2).max(self.unease() * self.suspects.len().min(8) as i64);
        let is_due = |(&peer, suspect): (&Peer, &Suspect)| {
            let is_due = match (peer, self.links.get(&peer)) {
                (Peer::Node(_), Some(link)) => self.is_probe_due(link, suspect.need(now)),
                _ => now - suspect.pinged >= every.max(PINGS_APART * self.suspects.len() as i64),
            };
            is_due.then_some((peer, suspect.need(now)))
        };
        for (peer, need) in Vec::from_iter(self.suspects.iter().filter_map(is_due)) {
            if !matches!(peer, Peer::Node(node) if self.probe(node, need)) {
                self.ping(peer);
            }
        }
    }

    /// Pings a suspect, and keeps the way round it ready.
    pub(super) fn ping(&mut self, peer: Peer) {
        let now = self.now();
        let Some(suspect) = self.suspects.get_mut(&peer) else { return };
        suspect.pinged = now;
        suspect.search.drop_old(now);
        let (relays, need) = (suspect.relays.clone(), suspect.need(now));
        self.send(peer, self.step.at_once(Lane::Prompt), Frame::Ping);
        relays.into_iter().for_each(|relay| self.keep_fresh_for(relay, need));
    }

    /// The nodes that have answered no ping for this long.
    pub(crate) fn unreached(&self, span: Span) -> impl Iterator<Item = NodeId> {
        let unreached = self.suspects.iter().filter(move |(_, it)| self.now() - it.since > span);
        unreached.filter_map(|(peer, _)| if let Peer::Node(node) = *peer { Some(node) } else { None })
    }

    pub(super) fn patience(&self) -> Span {
        PATIENCE + self.unease().max(self.back_off(1))
    }

    /// Also sends a node's frame through a shard's followers, if its leader does not answer.
    #[inline]
    pub(super) fn send_around(&mut self, shard: ShardId, frame: &Frame) {
        let (false, Peer::Node(from)) = (self.suspects.is_empty(), self.me) else { return };
        let Some(route) = self.route(shard) else { return };
        let (now, to, patience) = (self.now(), route.leader.node, self.patience());
        let Some(suspect) = self.suspects.get_mut(&Peer::Node(to)) else { return };
        suspect.needed = now;
        if !matches!(frame, Frame::Submit(submit) if submit.range().is_empty()) {
            suspect.used = now;
        }
        // Where the link is short, the answer is probably just late, and copies would make it later.
        if now - suspect.since < patience || self.window.is_short() || self.load.is_short() {
            return;
        }
        let Some(carried @ (Carried::Submit(_) | Carried::Receipt(_) | Carried::Group { .. })) =
            Carried::of(frame)
        else {
            return;
        };
        suspect.relays = route.seats.seated().filter(|node| ![from, to].contains(node)).collect();
        let mut relays = suspect.relays.clone();
        relays.retain(|relay| !self.is_spared(*relay, Need::Live));
        self.send_through(&relays, Peer::Node(to), carried);
    }

    pub(super) fn send_through(&mut self, relays: &[NodeId], to: Peer, carried: Carried) {
        let frame = Frame::Detour(Box::new(Detour { from: self.me, to, carried }));
        for &relay in relays {
            self.send_shared(Peer::Node(relay), self.step.at_once(Lane::Prompt), &frame);
        }
    }

    /// Passes it on, or gives its sender and its frame if it has arrived.
    pub(crate) fn handle_detour(&mut self, via: Peer, detour: Box<Detour>) -> Option<(Peer, Frame)> {
        if detour.to != self.me {
            // All who miss a node come this way, and a fellow replica knows that they would miss it too.
            if !matches!(detour.to, Peer::Node(node) if self.is_spared(node, Need::Live)) {
                self.send(detour.to, self.step.at_once(Lane::Prompt), Frame::Detour(detour));
            }
            return None;
        }
        // Its sender has waited already, and the answer may need the same way.
        if let Some(suspect) = self.suspect_since(detour.from, self.now() - self.patience()) {
            suspect.is_cut_off = true;
        }
        if self.is_client_link(detour.from) {
            self.learn_relay(detour.from, via);
        }
        Some((detour.from, detour.carried.into_frame()))
    }
}
