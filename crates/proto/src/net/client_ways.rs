//! [Detours](super::detour) between a leader and a client that it cannot reach, or that has never called it.
//!
//! A client goes through the shard's followers. A leader goes back the way that the client came, or asks who hears
//! the client: its followers, and for a message to one of the client's senders, every node.
//!
//! # Why it is safe
//!
//! A node passes a client's frame on only in the name of that client, and with its grant. The leader screens the
//! frame as if it had come straight.

use super::{
    Net,
    detour::Relays,
    frame::{Carried, Download, Frame, Path, Submit},
    sampling::WARM_FOR,
};
use crate::{Address, ClientId, Instant, Lane, NodeId, Peer, ShardId, Span, wire::Party};

const SEEK_EVERY: Span = Span::millis(250);
/// A client that has ended is never found, and a cluster can have a thousand nodes.
const SEEK_WIDELY_EVERY: Span = Span::secs(2);
/// The rest are repeated when they are overdue.
const WAITING_MAX: usize = 8;

/// A leader's search for a node that hears a client.
#[derive(Debug, Default)]
pub(super) struct Search {
    asked: Option<Instant>,
    asked_widely: Option<Instant>,
    /// What is to go through the first that is found.
    waiting: Vec<Carried>,
}

impl Search {
    pub(super) fn drop_old(&mut self, now: Instant) {
        if self.asked.is_some_and(|at| now - at >= SEEK_EVERY) {
            self.waiting = Vec::new();
        }
    }
}

impl Net {
    /// Also sends a frame through other nodes, if it is between a leader and a client that have no sound link.
    #[inline]
    pub(super) fn send_around_client(&mut self, to: Peer, frame: &Frame) {
        match (self.me, to) {
            (Peer::Node(_), Peer::Client(client)) => self.send_to_client_around(client, frame),
            (Peer::Client(_), Peer::Node(node)) if !self.suspects.is_empty() => {
                self.send_to_leader_around(node, frame)
            }
            _ => {}
        }
    }

    fn send_to_leader_around(&mut self, node: NodeId, frame: &Frame) {
        let Some(route) = addressee(frame).and_then(|shard| self.route(shard)) else { return };
        let to = Peer::Node(node);
        if route.leader.node != node || !self.needs_detour(to) {
            return;
        }
        let mut relays = Relays::new();
        for relay in self.suspects[&to].relays.iter().copied().chain(route.seats.seated()) {
            let is_sound = self.is_warm(relay) && !self.suspects.contains_key(&Peer::Node(relay));
            relays.extend((is_sound && relays.len() < 2 && !relays.contains(&relay)).then_some(relay));
        }
        Carried::of(frame).into_iter().for_each(|carried| self.send_through(&relays, to, carried));
    }

    fn send_to_client_around(&mut self, client: ClientId, frame: &Frame) {
        let (to, submit) =
            (Peer::Client(client), if let Frame::Submit(it) = frame { Some(it) } else { None });
        let is_overdue = submit.is_some_and(|it| it.path == Path::Again);
        // A client that keeps in touch is never silent for so long.
        if submit.is_some() && !self.has_heard(Party::Client(client), WARM_FOR * 5 / 4) {
            self.suspect_since(to, self.now() - self.patience());
        } else if is_overdue {
            self.suspect(to);
        }
        let Some(carried) = self.needs_detour(to).then(|| Carried::of(frame)).flatten() else { return };
        let relays = self.suspects[&to].relays.clone();
        if let Some(submit) = submit.filter(|_| is_overdue || relays.is_empty()) {
            self.seek(client, submit);
        }
        match self.suspects.get_mut(&to).map(|it| &mut it.search.waiting) {
            Some(waiting) if relays.is_empty() => {
                waiting.extend((submit.is_some() && waiting.len() < WAITING_MAX).then_some(carried))
            }
            _ => self.send_through(&relays, to, carried),
        }
    }

    /// A gateway has left a command of this shard unanswered. On a wire that is rare, and the command cannot wait for a
    /// ping to fail. So all goes through the followers too, until the ping is answered.
    pub(crate) fn hurry_round(&mut self, shard: ShardId, gateway: ClientId) {
        let to = Peer::Client(gateway);
        if !self.is_near(to) || self.is_queueing() || self.load.is_short() {
            return;
        }
        let (me, replicas) = (self.me, self.replicas(shard));
        if let Some(suspect) = self.suspect(to).filter(|it| it.relays.is_empty()) {
            suspect.is_cut_off = true;
            suspect.relays = replicas.into_iter().filter(|&node| Peer::Node(node) != me).collect();
        }
    }

    /// A peer that is heard is probably just slow, and copies would slow it more. If not, it will soon show that.
    fn needs_detour(&mut self, peer: Peer) -> bool {
        let Some(suspect) = self.suspects.get_mut(&peer) else { return false };
        (suspect.needed, suspect.used) = (self.step.now, self.step.now);
        let (since, is_cut_off) = (suspect.since, suspect.is_cut_off);
        let is_silent = |heard: Instant| self.now() - since.max(heard) >= self.patience();
        is_cut_off
            || self.links.get(&peer).is_none_or(|link| is_silent(link.heard) && !self.window.is_short())
    }

    fn seek(&mut self, client: ClientId, submit: &Submit) {
        let (now, to, Party::Shard(shard)) = (self.now(), Peer::Client(client), submit.stream.from) else {
            return;
        };
        let has_link = self.links.get(&to).is_some();
        let Some(search) = self.suspects.get_mut(&to).map(|it| &mut it.search) else { return };
        let is_due = |at: Option<Instant>, every| at.is_none_or(|at| now - at >= every);
        // A gateway keeps in touch with the replicas of its endpoints, but a sender may be given anybody's answer.
        let is_for_sender = |target| matches!(submit.stream.to.address(target), Address::Client { .. });
        let is_wide = submit.items.iter().any(|item| is_for_sender(item.message.target))
            && is_due(search.asked_widely, SEEK_WIDELY_EVERY)
            && (!has_link || search.asked.is_some_and(|at| now - at >= SEEK_EVERY));
        let nodes: Vec<_> = if is_wide {
            (search.asked, search.asked_widely) = (Some(now), Some(now));
            (0..self.cluster.nodes.len() as u32).map(NodeId).collect()
        } else if is_due(search.asked, SEEK_EVERY) {
            search.asked = Some(now);
            self.replicas(shard).into_vec()
        } else {
            return;
        };
        for node in nodes {
            if Peer::Node(node) != self.me && !self.cluster.retired.contains(&node) {
                self.send(Peer::Node(node), self.step.at_once(Lane::Prompt), Frame::Seek(client));
            }
        }
    }

    pub(super) fn answer_seek(&mut self, from: Peer, client: ClientId) {
        if self.has_heard(Party::Client(client), WARM_FOR * 2) {
            self.send(from, self.step.at_once(Lane::Prompt), Frame::Found(client));
        }
    }

    /// A node has passed on this client's stop, and its receipts may need the same way.
    pub(crate) fn note_introduction(&mut self, client: ClientId, via: Peer) {
        let peer = Peer::Client(client);
        if self.links.get(&peer).is_none() {
            self.suspect(peer);
            self.learn_relay(peer, via);
        }
    }

    /// `via` is in touch with `peer`.
    pub(super) fn learn_relay(&mut self, peer: Peer, via: Peer) {
        if let (Some(suspect), Peer::Node(via)) = (self.suspects.get_mut(&peer), via) {
            suspect.add_relay(via);
            for carried in std::mem::take(&mut suspect.search.waiting) {
                self.send_through(&[via], peer, carried);
            }
        }
    }
}

/// The shard whose leader a client's frame is for. Followers pass a stop on by themselves.
fn addressee(frame: &Frame) -> Option<ShardId> {
    let party = match frame {
        Frame::Submit(submit) if !submit.stream.track.is_safety() => submit.stream.to,
        Frame::Receipt(receipt) => receipt.stream.from,
        Frame::Fetch { what: Download::Payload { stream, .. }, .. } => stream.from,
        Frame::Chunk { what: Download::Payload { stream, .. }, .. } => stream.to,
        Frame::SendTimes(answer) => answer.stream.to,
        Frame::FromGateway(said) => return Some(said.shard),
        Frame::AskRoll { shard, .. } | Frame::Operation { shard, .. } => return Some(*shard),
        _ => return None,
    };
    if let Party::Shard(shard) = party { Some(shard) } else { None }
}
