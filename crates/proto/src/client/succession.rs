//! A new gateway takes no move while a node may still say that its machine has braked on another gateway's word.
//!
//! # Why it is safe
//!
//! The welcome names every node that such a gateway may [confirm](super::touch) a trip to. A node that has answered this
//! one's call takes that word no longer. If one does not answer, the other gateway's lease runs out, since no quorum
//! renews it after the welcome.
//!
//! Until then the other gateway may be handed a stop that nobody else hears of. So the default stop that stands for it is
//! asked for only afterwards, and no earlier resume moves the machine.

use crate::{
    Instant, NodeId, ShardId, Span, brake::gate::Gate, net::Net, timeouts::GATEWAY_LEASE_OVER,
    wire::gateway::Predecessor,
};

/// An unanswered call is repeated after this long, and then ever more slowly.
const REPEAT_AFTER: Span = Span::millis(20);
const REPEAT_AFTER_MAX: Span = Span::millis(500);
/// A node that has not answered by then may have been cut off with the other gateway.
const CUT_OFF_AFTER: Span = Span::secs(1);

#[derive(Debug)]
pub(super) struct Succession {
    /// With only the nodes that have yet to answer.
    predecessor: Box<Predecessor>,
    welcomed_at: Instant,
    call_at: Instant,
    /// A node has been cut off, or had a stop that the log lacked. So the other gateway may have a trip open.
    is_doubtful: bool,
}

impl Succession {
    pub(super) fn new(now: Instant, predecessor: Box<Predecessor>) -> Self {
        Self { predecessor, welcomed_at: now, call_at: now, is_doubtful: false }
    }

    /// A stop that the node `has_untold` must reach the log first, unless a default stop follows in any case.
    pub(super) fn hear(&mut self, node: NodeId, has_untold: bool) {
        self.is_doubtful |= has_untold;
        if self.predecessor.is_replaced || !has_untold {
            self.predecessor.relays.retain(|other| *other != node);
        }
    }

    pub(super) fn next_wake(&self) -> Instant {
        self.call_at.min(self.welcomed_at + GATEWAY_LEASE_OVER)
    }

    pub(super) fn is_over(&self, now: Instant) -> bool {
        self.predecessor.relays.is_empty() || now - self.welcomed_at >= GATEWAY_LEASE_OVER
    }

    /// If all have answered at once, a stop can be lost only with a gateway that was replaced.
    pub(super) fn finish(self, gate: &mut Gate, shard: ShardId) {
        let Predecessor { relays, stops, is_replaced } = *self.predecessor;
        gate.succeed(shard, if is_replaced || self.is_doubtful || !relays.is_empty() { &stops } else { &[] });
    }

    /// The nodes to call now.
    pub(super) fn due(&mut self, net: &mut Net) -> Vec<NodeId> {
        let (now, mut nodes) = (net.now(), Vec::new());
        if self.call_at <= now {
            self.is_doubtful |= now - self.welcomed_at >= CUT_OFF_AFTER;
            nodes.extend(
                self.predecessor.relays.iter().filter(|it| (it.0 as usize) < net.cluster.nodes.len()),
            );
            if self.call_at > self.welcomed_at {
                nodes.iter().for_each(|&node| net.doubt(node));
            }
            self.call_at = now + (now - self.welcomed_at).clamp(REPEAT_AFTER, REPEAT_AFTER_MAX);
        }
        nodes
    }
}
