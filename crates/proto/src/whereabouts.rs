//! A node that has started finds out which shards it holds. Its disk may have lost those that were moved to it.

use crate::{
    Cluster, Instant, Lane, NodeId, Peer, ShardId, Span,
    net::{Net, frame::Frame},
};

/// Leaders greet a node that has started, so it seldom has to ask.
const ASK_EVERY: Span = Span::millis(250);
/// A node that has a disk trusts it after this long, so that another shard's outage does not keep it unready.
const PATIENCE: Span = Span::secs(2);

pub(crate) struct Whereabouts {
    /// The shards that it may hold and does not, and whether each one's leader has said where it is.
    unknown: Vec<(ShardId, bool)>,
    ask_at: Instant,
    until: Instant,
}

impl Whereabouts {
    pub(crate) fn new(now: Instant, me: NodeId, cluster: &Cluster, has_disk: bool) -> Self {
        let near = cluster.shards_near(me).map(|shard| (shard, false));
        let until = if has_disk { now + PATIENCE } else { Instant::NEVER };
        Self { unknown: near.collect(), ask_at: now + ASK_EVERY, until }
    }

    pub(crate) fn hear_leader(&mut self, shard: ShardId) {
        self.unknown.iter_mut().filter(|(it, _)| *it == shard).for_each(|(_, has_heard)| *has_heard = true);
    }

    pub(crate) fn unknown(&self) -> Vec<ShardId> {
        self.unknown.iter().map(|(shard, _)| *shard).collect()
    }

    /// Call it on each tick.
    pub(crate) fn tend(&mut self, net: &mut Net, holds: impl Fn(ShardId) -> bool) {
        let (now, me) = (net.now(), net.me);
        self.unknown.retain(|&(shard, has_heard)| {
            let is_elsewhere = has_heard && net.replicas(shard).into_iter().all(|it| Peer::Node(it) != me);
            now < self.until && !holds(shard) && !is_elsewhere
        });
        if now >= self.ask_at {
            self.ask_at = now + ASK_EVERY + net.crowd_takes();
            for &(shard, _) in &self.unknown {
                for node in net.cluster.nodes_near(shard) {
                    net.send(Peer::Node(node), net.step.at_once(Lane::Lazy), Frame::Where(shard));
                }
            }
        }
    }
}
