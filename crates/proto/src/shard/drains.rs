//! Passes each drain on to the shards that could use its node, and have not had the order.
//!
//! A command orders the shards that are near the node at the time. Others come later: they are added, their zone retires
//! into the node's, or they start again with no data.
//!
//! A shard logs each node that it was told to undrain, and takes no other shard's word on that node. So a shard that an
//! `undrain` has yet to reach does not undo it in the others.

use super::{Shard, membership::TELL_ZONE_EVERY};
use crate::{
    Moment, NodeId, Order, Peer, ShardId,
    host::Host,
    operations::Operation,
    state::{Fact, Op, SetChange},
};

impl Shard {
    pub(super) fn tell_drains(&mut self, host: &mut Host) {
        let (now, cluster) = (host.net.now(), host.net.cluster.clone());
        if now - self.membership.drains_told_at < TELL_ZONE_EVERY {
            return;
        }
        self.membership.drains_told_at = now;
        let mut drained = self.wishes().drained;
        drained.retain(|node| {
            !cluster.retired.contains(node)
                && self.state.added.vacated.get(node).is_none_or(|&(_, was_drained)| was_drained)
        });
        if drained.is_empty() {
            return;
        }
        let zone = |node: &NodeId| cluster.zone_name(*node);
        for (shard, spec) in (0..).map(ShardId).zip(&cluster.shards).filter(|it| it.0 != self.id) {
            let is_near = |node: &NodeId| spec.members.iter().any(|member| zone(member) == zone(node));
            let near = Vec::from_iter(drained.iter().copied().filter(is_near));
            if !near.is_empty() {
                for node in host.net.replicas(shard) {
                    host.send_operation(Peer::Node(node), shard, Operation::Drained(near.clone()));
                }
            }
        }
    }

    pub(super) fn inherit_drains(&mut self, host: &mut Host, drained: Vec<NodeId>) {
        let mut wishes = self.wishes();
        for node in drained.into_iter().filter(|&node| !self.has_undrained(node)) {
            wishes.obey(Order::Drain(node), &host.net.cluster);
        }
        if wishes != self.wishes() {
            self.record(host, Op::Wishes(wishes));
        }
    }

    /// Call it before the wishes take an order.
    pub(super) fn note_undrain(&mut self, host: &mut Host, order: Order) {
        if let Order::Undrain(node) = order
            && (node.0 as usize) < host.net.cluster.nodes.len()
            && !self.has_undrained(node)
        {
            let at = Some(Moment::default());
            self.record(host, Op::Set(SetChange::Fact { fact: Fact::Undrained(node), at }));
        }
    }

    fn has_undrained(&self, node: NodeId) -> bool {
        self.state.added.set_facts.contains_key(&Fact::Undrained(node))
    }
}
