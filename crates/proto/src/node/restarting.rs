//! When a node that must restart may do so.

use super::Node;
use crate::{Instant, Peer, Role, host::restarting::Next, operations::Operation};

impl Node {
    /// Call it in each cycle while the node should restart, and can go on meanwhile. True once its turn has come, and
    /// its shards can spare it.
    pub fn ask_to_restart(&mut self, now: Instant) -> bool {
        self.host.net.set_now(now);
        let shards = self.status(now).shards;
        let can_be_spared = shards.iter().all(|it| it.out.is_none() && it.role != Role::Recovering);
        let next = self.host.restarting.next(now, can_be_spared);
        if next == Next::Tell {
            let me = self.host.id();
            for shard in shards {
                for fellow in shard.members.into_iter().filter(|&it| it != me) {
                    self.host.send_operation(Peer::Node(fellow), shard.shard, Operation::Restarting);
                }
            }
        }
        next == Next::Go
    }
}
