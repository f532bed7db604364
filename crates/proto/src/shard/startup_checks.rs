//! Paces a replica's startup check. It repeats that with each probe, and at a first start every shard asks the same few
//! nodes.

use crate::{Instant, NodeId, Span, net::Net};

/// The nodes that very many ask and that owe this replica an answer, each with when it may be asked again.
#[derive(Debug, Default)]
pub(super) struct StartupChecks(Vec<(NodeId, Instant)>);

impl StartupChecks {
    pub(super) fn may_ask(&mut self, net: &Net, node: NodeId) -> bool {
        self.0.retain(|&(_, until)| net.now() < until);
        let (may, wait) = (self.0.iter().all(|&(other, _)| other != node), net.repeats_after(node));
        self.0.extend((may && wait > Span::ZERO).then_some((node, net.now() + wait)));
        may
    }

    /// It has answered, or restarted.
    pub(super) fn close(&mut self, node: NodeId) {
        self.0.retain(|&(other, _)| other != node);
    }
}
