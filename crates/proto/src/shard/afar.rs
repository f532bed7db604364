//! A shard that has left the cluster file's nodes tells the nodes of other zones where it is.
//!
//! Their actors may send it a stop at any time, and a search would take longer than a stop has. They are told a few at a
//! time, since each may need a handshake, and then slowly for ever, since any of them may have been cut off.
//! A new leader tells those in the same way that were too many to call at once.

use crate::{Instant, NodeId, ShardId, Span, net::Net};

/// After a move, each node is told this often at the quick pace.
const QUICK_ROUNDS: usize = 2;
const QUICK_BATCH: usize = 8;
const SLOW_GAP: Span = Span::secs(1);

#[derive(Clone, Debug)]
pub(super) struct Afar {
    /// How many nodes have had their turn since the last move.
    turns: usize,
    told_at: Instant,
    /// A move back to the first nodes is news too.
    has_moved: bool,
    /// Those that this leader has yet to tell that it leads.
    untold: Vec<NodeId>,
}

impl Afar {
    pub(super) fn new(now: Instant) -> Self {
        Self { turns: 0, told_at: now, has_moved: false, untold: Vec::new() }
    }

    pub(super) fn after_move(now: Instant) -> Self {
        Self { has_moved: true, ..Self::new(now) }
    }

    pub(super) fn tell_later(&mut self, nodes: Vec<NodeId>) {
        self.untold = nodes;
    }

    /// For a leader, at each review of its members.
    pub(super) fn tell(&mut self, net: &mut Net, shard: ShardId, members: [NodeId; 3]) {
        let (now, nodes) = (net.now(), net.cluster.nodes.len());
        self.untold.pop().into_iter().for_each(|node| net.offer_route(node, shard));
        let is_quick = self.turns < QUICK_ROUNDS * nodes;
        let is_away = net.cluster.shard(shard).is_some_and(|spec| spec.members != members);
        let is_due =
            if is_quick { is_away || self.has_moved } else { is_away && now - self.told_at >= SLOW_GAP };
        if !is_due {
            return;
        }
        self.told_at = now;
        let near = net.cluster.nodes_near(shard);
        for _ in 0..if is_quick { QUICK_BATCH.min(nodes) } else { 1 } {
            self.turns += 1;
            let node = NodeId((self.turns % nodes) as u32);
            if !near.contains(&node) && !net.cluster.retired.contains(&node) {
                net.offer_route(node, shard);
            }
        }
    }
}
