//! When a shard may start with two empty replicas.
//!
//! It may be new, or it may have left these nodes, which were then wiped. So the nodes near it are asked first:
//! each answer to an invitation brings the latest seats that its sender knows. Two of them would have the shard
//! on a good disk, so one may stay silent.

use super::Shard;
use crate::{NodeId, Peer, Span, host::Host, operations::Operation};

impl Shard {
    pub(super) fn tend_founding(&mut self, host: &mut Host) {
        if self.replica.waits_to_found() {
            for node in host.net.cluster.nodes_near(self.id) {
                host.send_operation(Peer::Node(node), self.id, Operation::Invite);
            }
            self.consider_founding(host);
        } else if !self.replica.would_found() {
            // What they said holds for one start only.
            self.replica.allow_founding(false);
            self.steward.silent.clear();
        }
    }

    pub(super) fn consider_founding(&mut self, host: &Host) {
        if !self.replica.waits_to_found() {
            return;
        }
        let is_silent = |&node: &NodeId| {
            self.replica.rank(node).is_none() && !self.steward.has_answered_for(node, Span::ZERO)
        };
        self.steward.silent = host.net.cluster.nodes_near(self.id).into_iter().filter(is_silent).collect();
        self.replica.allow_founding(self.steward.silent.len() <= 1);
    }

    /// The nodes that keep a recovering replica from starting.
    pub(super) fn waiting_for(&self) -> Vec<NodeId> {
        if self.replica.waits_to_found() { self.steward.silent.clone() } else { self.replica.unheard() }
    }
}
