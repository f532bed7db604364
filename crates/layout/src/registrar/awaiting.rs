//! A starting node with no layout may belong to a new cluster, or may have been retired and have lost everything.
//!
//! It learns the second only when a node in service calls it. So it joins no shard until such a call would have come.

use tidegate_proto::{Instant, Span};

use super::Registrar;

/// The nodes in service reach a retired one well within this.
const CALL_COMES_WITHIN: Span = Span::secs(1);

impl Registrar {
    /// Call it before any input, where retired nodes are called.
    pub fn await_call(&mut self, now: Instant) {
        self.call_due = self.stored.agreed.is_none().then_some(now + CALL_COMES_WITHIN);
    }

    /// Whether the node must take no part in any shard yet.
    pub fn awaits_call(&self) -> bool {
        self.call_due.is_some()
    }

    pub(super) fn tend_call(&mut self, now: Instant, has_heard_node: bool) {
        // Nodes that have lost everything answer each other, and agree on a first version.
        let is_known = has_heard_node && self.agreed().is_some_and(|id| id.number > 1);
        self.is_uninstalled |= self.call_due.take_if(|due| *due <= now || is_known).is_some();
    }
}
