//! A client tells the cluster of a stop that failed. No node may know: it may never have arrived, or its
//! receipt may have been lost.

use crate::{
    ActorId, Address, Instant, Lane, NodeId, Outcome, Peer, Reason, ShardId, Span,
    net::{Net, frame::Frame},
    observe::Question,
};

const TELL_EVERY: Span = Span::millis(250);

/// Only the latest is kept, and it is told until a node has noted it.
#[derive(Debug, Default)]
pub(super) struct FailedStops {
    untold: Option<ActorId>,
    tries: usize,
    told: Option<Instant>,
}

impl FailedStops {
    /// Takes a report on a safety message.
    pub(super) fn observe(&mut self, to: Address, outcome: &Outcome) {
        let has_failed = match outcome {
            // That is right for a stale resume, and its shard tells of any other.
            Outcome::Missed(Reason::Superseded) => false,
            Outcome::Refused(reason) | Outcome::Missed(reason) => *reason != Reason::NotAMember,
            Outcome::Unconfirmed { .. } => true,
            Outcome::Accepted | Outcome::Delivered(_) => false,
        };
        if let (true, Address::Actor(actor)) = (has_failed, to) {
            self.untold = Some(actor);
        }
    }

    pub(super) fn handle_noted(&mut self, actor: ActorId) {
        self.untold.take_if(|untold| *untold == actor);
        self.tries = 0;
    }

    /// Tries the nodes that are alive in turn, beginning with the actor's own.
    pub(super) fn tell(&mut self, net: &mut Net) {
        let (Some(actor), now) = (self.untold, net.now()) else { return };
        if self.told.is_some_and(|told| now - told < TELL_EVERY) {
            return;
        }
        self.told = Some(now);
        let node = nearest_first(net, actor.shard).filter(|&node| net.is_warm(node)).nth(self.tries);
        self.tries = if node.is_some() { self.tries + 1 } else { 0 };
        if let Some(node) = node {
            let frame = Frame::Question(Box::new(Question::StopFailed(actor)));
            net.send(Peer::Node(node), net.step.at_once(Lane::Lazy), frame);
        }
    }
}

fn nearest_first(net: &Net, shard: ShardId) -> impl Iterator<Item = NodeId> + use<> {
    let route = net.route(shard);
    let own = route.into_iter().flat_map(|route| [route.leader.node].into_iter().chain(route.seats.members));
    own.chain((0..net.cluster.nodes.len() as u32).map(NodeId))
}
