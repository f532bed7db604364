//! The drain by which a command prepares to retire a node. It ends by itself if the node is not retired after all.
//!
//! The command asks for the version of the layout that follows the one in its order. The drain is logged, and ends only
//! once that next version is agreed with the node still in service. So however long the command pauses, it cannot
//! retire a node that has its seats back. If it falls silent, the nodes agree on a version that changes nothing.

use super::Shard;
use crate::{LayoutNews, NodeId, Order, Span, host::Host, state::Op};

/// A command has this long from its last order to its vote. If it takes longer, it must drain again.
const ABANDONED_AFTER: Span = Span::secs(3);

impl Shard {
    pub(super) fn vacated(&self) -> Vec<(NodeId, u32)> {
        let mut vacated =
            Vec::from_iter(self.state.added.vacated.iter().map(|(&node, &(version, _))| (node, version)));
        vacated.sort_unstable();
        vacated
    }

    /// Call it before the wishes take an order. A drain that an operator has ordered for its own sake is held
    /// in the same way, but does not end by itself.
    pub(super) fn note_purpose(&mut self, host: &mut Host, order: Order) {
        let Order::Vacate { node, version } = order else { return };
        let before = self.state.added.vacated.get(&node).copied();
        let was_drained = before.map_or_else(|| self.wishes().drained.contains(&node), |(_, was)| was);
        let before = before.map(|(version, _)| version);
        self.membership.vacate_ordered_at = host.net.now();
        let after = before.max(Some(version.max(host.net.edition().number)));
        if after != before {
            self.record(host, Op::Vacated { node, version: after, was_drained });
        }
    }

    pub(super) fn review_vacated(&mut self, host: &mut Host) {
        for (node, version) in self.vacated() {
            if host.net.edition().number > version {
                let was_drained = self.state.added.vacated.get(&node).is_some_and(|&(_, was)| was);
                if !was_drained && !host.net.cluster.retired.contains(&node) {
                    let mut wishes = self.wishes();
                    wishes.obey(Order::Undrain(node), &host.net.cluster);
                    self.record(host, Op::Wishes(wishes));
                }
                self.record(host, Op::Vacated { node, version: None, was_drained });
            } else if host.net.now() - self.membership.vacate_ordered_at >= ABANDONED_AFTER {
                host.net.add_news(LayoutNews::Abandoned(version));
            }
        }
    }
}
