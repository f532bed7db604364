//! A wide stop goes to each zone through two of its nodes, its *relays*, and its outcomes come back the same way. Its
//! sender then handles a few packets for each zone, and not for each node.
//!
//! # Why it is safe
//!
//! A relay logs and decides nothing. It passes the sender's own frames on, as a network does, so the streams keep their
//! order and deliver once, and each hop ages the frames' stamps. It screens a client's frames, and passes its grant on
//! with them. Once few shards are left to answer, a repeat goes straight to the replicas, and is answered straight back.

mod gathering;
mod groups;
mod words;

use std::collections::{BTreeMap, VecDeque};

use smallvec::SmallVec;

use self::{
    gathering::Gatherings,
    groups::Groups,
    words::{Answer, Pass, Stops},
};
pub(crate) use self::{groups::Relays, words::Fan};
use super::{
    Net, SendBy,
    frame::{Frame, StreamId, Submit},
};
use crate::{Instant, Lane, NodeId, Peer, Span, wire::Party};

/// A stop to this many shards goes through relays.
pub(crate) const FANNED_MIN: usize = 64;
/// Later answers go straight to the sender.
const WAY_LASTS: Span = Span::millis(100);
const WAYS_MAX: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Fans {
    groups: Groups,
    passes: u32,
    /// The latest comes last.
    ways: VecDeque<WayBack>,
    gatherings: Gatherings,
}

/// How a stop came to one of this node's replicas.
#[derive(Debug)]
struct WayBack {
    sender: Peer,
    stream: StreamId,
    pass: Pass,
    until: Instant,
}

impl Net {
    /// Sends these stops through relays, where a zone has any.
    pub(crate) fn fan_out(&mut self, submits: Vec<Submit>, mut choice: Relays) {
        let (send_by, mut zones) = (self.step.at_once(Lane::Safety), BTreeMap::<_, Vec<Stops>>::new());
        for submit in submits {
            let Party::Shard(shard) = submit.stream.to else { unreachable!("only shards have replicas") };
            match choice.of(self, shard).filter(|_| Stops::can_hold(&submit)) {
                Some(relays) => Stops::add(zones.entry(relays).or_default(), submit),
                None => self.send_to_replicas(shard, send_by, &Frame::Submit(submit)),
            }
        }
        let mut frames = Vec::new();
        for (relays, stops) in
            zones.into_iter().flat_map(|(relays, all)| all.into_iter().map(move |it| (relays, it)))
        {
            relays.into_iter().for_each(|relay| self.check_relay(relay));
            self.fans.passes = self.fans.passes.wrapping_add(1);
            let pass = Pass { number: self.fans.passes, relays };
            frames.push((relays, Frame::Fan(Box::new(Fan::Out { pass, stops }))));
        }
        // Every zone has one copy before any has two.
        for turn in 0..2 {
            frames.iter().for_each(|(relays, frame)| self.send_to_replica(relays[turn], send_by, frame));
        }
    }

    /// Gives the frame that has arrived, if it is for this node. The `introduction` is that of a client which sent it.
    pub(crate) fn handle_fan(&mut self, from: Peer, fan: Fan, introduction: Option<Frame>) -> Option<Frame> {
        let (now, at_once) = (self.now(), self.step.at_once(Lane::Safety));
        match fan {
            Fan::Out { pass, stops } => {
                let mut introduced = SmallVec::<[NodeId; 16]>::new();
                let mut submits = stops.into_submits();
                // The two relays begin at opposite ends, so each node has its first copy within half the time.
                if Peer::Node(pass.relays[1]) == self.me {
                    submits.reverse();
                }
                for (shard, submit) in submits {
                    self.fans.gatherings.expect(now, from, &submit);
                    let frame = Frame::Fan(Box::new(Fan::On { sender: from, pass, submit }));
                    for node in self.replicas(shard) {
                        if let Some(introduction) =
                            introduction.as_ref().filter(|_| !introduced.contains(&node))
                        {
                            introduced.push(node);
                            self.send_to_replica(node, at_once, introduction);
                        }
                        self.send_to_replica(node, at_once, &frame);
                    }
                }
            }
            Fan::On { sender, pass, submit } => {
                let (ways, stream) = (&mut self.fans.ways, submit.stream);
                ways.retain(|way| now < way.until);
                if !ways.iter().any(|way| (way.sender, way.stream, way.pass) == (sender, stream, pass)) {
                    ways.drain(..ways.len().saturating_sub(WAYS_MAX - 1));
                    ways.push_back(WayBack { sender, stream, pass, until: now + WAY_LASTS });
                    return Some(Frame::Submit(submit));
                }
            }
            Fan::Back { sender, answer } => {
                let round_trip = self.width(sender).unwrap_or_default();
                let at = self.fans.gatherings.take(now, (sender, round_trip), &answer)?;
                self.enqueue(sender, SendBy { at, ..at_once }, &answer.into_frame())
            }
        }
        None
    }

    /// A frame has come without a relay. If its sender sent it so, that may be because it hears none.
    #[inline]
    pub(crate) fn note_unfanned(&mut self, from: Peer, stream: StreamId) {
        if !self.fans.ways.is_empty() {
            self.fans.ways.retain(|way| (way.sender, way.stream) != (from, stream));
        }
    }

    /// Sends an answer back the way that its stop came. False if the frame is no such answer.
    #[inline]
    pub(super) fn fan_in(&mut self, to: Peer, send_by: SendBy, frame: &Frame) -> bool {
        !self.fans.ways.is_empty() && self.send_back(to, send_by, frame)
    }

    fn send_back(&mut self, to: Peer, send_by: SendBy, frame: &Frame) -> bool {
        let now = self.now();
        self.fans.ways.retain(|way| now < way.until);
        let answers = |way: &&WayBack| match frame {
            _ if way.sender != to => false,
            Frame::Receipt(receipt) => receipt.stream == way.stream,
            &Frame::Braked { shard, .. } => Party::Shard(shard) == way.stream.to,
            _ => false,
        };
        let Some(relays) = self.fans.ways.iter().rfind(answers).map(|way| way.pass.relays) else {
            return false;
        };
        let answer = match *frame {
            Frame::Braked { shard, ticket, slot } => Answer::Braked { shard, ticket, slot },
            Frame::Receipt(ref receipt) if receipt.vouched.is_none() => Answer::Receipt(receipt.clone()),
            // Three vouchers would save one hop, for four times the bytes. If the leader's receipt fails, a repeat brings them.
            _ => return true,
        };
        let frame = Frame::Fan(Box::new(Fan::Back { sender: to, answer }));
        relays.into_iter().for_each(|relay| self.send_shared(Peer::Node(relay), send_by, &frame));
        true
    }
}
