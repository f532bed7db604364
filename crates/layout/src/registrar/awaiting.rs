//! A starting node may have been retired, which it learns only when a node in service calls it.
//!
//! One with no layout may belong to a new cluster, or may have lost everything. It joins no shard until such a call would
//! have come. One with an old layout may not know that a key is revoked. It lets none read until then, or until a node
//! answers it.

use tidegate_proto::{Instant, Span};

use super::Registrar;

/// The nodes in service reach a retired one well within this.
const CALL_COMES_WITHIN: Span = Span::secs(1);

#[derive(Clone, Copy)]
pub(super) struct AwaitedCall {
    pub until: Instant,
    is_first_start: bool,
}

impl Registrar {
    /// Call it before any input, where retired nodes are called.
    pub fn await_call(&mut self, now: Instant) {
        let is_first_start = self.stored.agreed.is_none();
        self.call = Some(AwaitedCall { until: now + CALL_COMES_WITHIN, is_first_start });
    }

    /// Whether the node must let no client read its shards yet.
    pub fn awaits_call(&self) -> bool {
        self.call.is_some()
    }

    /// Whether it must also take no part in them.
    pub fn awaits_call_before_first_start(&self) -> bool {
        self.call.is_some_and(|call| call.is_first_start)
    }

    pub(super) fn tend_call(&mut self, now: Instant, has_heard_node: bool) {
        // Nodes that have lost everything answer each other, and agree on a first version.
        let is_known = self.agreed().is_some_and(|id| id.number > 1);
        let is_over = |call: &mut AwaitedCall| {
            call.until <= now || has_heard_node && (is_known || !call.is_first_start)
        };
        self.is_uninstalled |= self.call.take_if(is_over).is_some();
    }
}
