//! An operator's orders, for the commands that move shards.

use tidegate_proto::{Lane, NodeId, Order, Seating, ShardId};

use super::Client;

impl Client {
    pub(crate) fn order(&self, shard: ShardId, orders: &[Order]) {
        self.connection().handle.with(Lane::Prompt, |_, client, now| {
            orders.iter().for_each(|&order| client.order(now, shard, order))
        });
    }

    pub(crate) fn ask_zone(&self, shard: ShardId) {
        self.connection().handle.with(Lane::Prompt, |_, client, now| client.ask_zone(now, shard));
    }

    /// The answers since the last call.
    pub(crate) fn seatings(&self) -> Vec<(NodeId, Seating)> {
        let handle = &self.connection().handle;
        handle.with(Lane::Lazy, |_, client, _| std::iter::from_fn(|| client.poll_seating()).collect())
    }

    /// Whether the node has answered this client at all.
    pub(crate) fn has_reached(&self, node: NodeId) -> bool {
        self.connection().handle.with(Lane::Lazy, |_, client, _| client.has_reached(node))
    }
}
