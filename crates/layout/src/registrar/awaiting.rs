//! A starting node with no layout may belong to a new cluster, or may have been retired and have lost everything.
//!
//! Nothing that it has tells the two apart, since any file that began the cluster can be given to it again. So it joins
//! no shard and proposes no first version until an operator says that the cluster is new, or a node gives it a version.
//!
//! Nodes on loopback are all on one machine, where each leaves a copy of its layout. So there a cluster is new if no node
//! has left one. Since they may keep those in different places, such a node also waits until a call from the nodes in
//! service would have come.

use tidegate_proto::{Instant, Span};

use super::Registrar;

/// The nodes in service reach a retired one well within this.
const CALL_COMES_WITHIN: Span = Span::secs(1);

impl Registrar {
    /// Call it before any input, where retired nodes are called.
    pub fn await_call(&mut self, now: Instant) {
        self.call_due = self.stored.agreed.is_none().then_some(now + CALL_COMES_WITHIN);
    }

    /// Call it before any input, if the node has no log. `is_founded` if another node's copy shows that.
    pub fn await_founding(&mut self, is_founded: bool) {
        let is_reachable = !self.running.head().nodes[self.me.0 as usize].address.ip().is_loopback();
        self.awaits_founding = self.stored.agreed.is_none() && (is_reachable || is_founded);
    }

    /// Whether the node must take no part in any shard yet.
    pub fn awaits_word(&self) -> bool {
        self.call_due.is_some() || self.awaits_founding
    }

    pub(super) fn stop_awaiting_founding(&mut self) {
        self.is_uninstalled |= std::mem::take(&mut self.awaits_founding);
    }

    pub(super) fn tend_call(&mut self, now: Instant, has_heard_node: bool) {
        // Nodes that have lost everything answer each other, and agree on a first version.
        let is_known = has_heard_node && self.agreed().is_some_and(|id| id.number > 1);
        self.is_uninstalled |= self.call_due.take_if(|due| *due <= now || is_known).is_some();
    }
}
