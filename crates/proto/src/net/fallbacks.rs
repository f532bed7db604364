//! Which nodes pass a shard's trips on while its zone is down: its [fallback nodes](crate::brake::fallback).
//!
//! Senders and gateways each work them out from the layout. A node serves whoever asks, so it needs no list.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use smallvec::SmallVec;

use super::{
    Net,
    frame::{Frame, Submit},
};
use crate::{Cluster, Lane, NodeId, Peer, ShardId, Span};

/// So many nodes of a zone share their fallback nodes. A larger zone's trips would queue at one pair.
const NODES_MAX: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Fallbacks {
    made_from: Weak<Cluster>,
    /// By shard. Only one whose actors have endpoints of their own can have trips.
    of_shards: Vec<Option<[NodeId; 2]>>,
}

impl Fallbacks {
    /// One is in the next zone and one in the previous, so that a zone and its neighbour may be down together.
    fn new(cluster: &Arc<Cluster>) -> Self {
        let (mut numbers, mut zones) = (BTreeMap::new(), Vec::<Vec<NodeId>>::new());
        let mut places = Vec::with_capacity(cluster.nodes.len());
        for node in (0..cluster.nodes.len() as u32).map(NodeId) {
            let zone = *numbers.entry(cluster.zone_name(node)).or_insert(zones.len());
            zones.resize_with(numbers.len(), Vec::new);
            places.push((zone, zones[zone].len() / NODES_MAX));
            zones[zone].extend((!cluster.retired.contains(&node)).then_some(node));
        }
        let mut of_shards = vec![None; cluster.shards.len()];
        for shard in cluster.endpoints.iter().filter_map(|endpoint| Some(endpoint.actor?.shard)) {
            let home = cluster.shard(shard).and_then(|spec| places.get(spec.members[0].0 as usize));
            let Some(&(own, part)) = home else { continue };
            let others = || zones[own + 1..].iter().chain(&zones[..own]).filter(|zone| !zone.is_empty());
            let pick = |zone: &Vec<NodeId>, which: usize| zone[(2 * part + which) % zone.len()];
            of_shards[shard.0 as usize] =
                others().next().zip(others().next_back()).map(|(next, last)| [pick(next, 0), pick(last, 1)]);
        }
        Self { made_from: Arc::downgrade(cluster), of_shards }
    }
}

impl Net {
    /// None in a cluster of one zone.
    pub(crate) fn fallbacks(&mut self, shard: ShardId) -> SmallVec<[NodeId; 2]> {
        if self.fallbacks.made_from.as_ptr() != Arc::as_ptr(&self.cluster) {
            self.fallbacks = Fallbacks::new(&self.cluster);
        }
        let pair = self.fallbacks.of_shards.get(shard.0 as usize).copied().flatten();
        let mut nodes = SmallVec::from_iter(pair.into_iter().flatten());
        nodes.dedup();
        // A shard may borrow its replicas from other zones.
        nodes.retain(|node| !self.replicas(shard).contains(node));
        nodes
    }

    /// Whether none of this shard's replicas has been heard for so long.
    pub(crate) fn are_replicas_silent(&self, shard: ShardId, span: Span) -> bool {
        let is_silent = |node| Peer::Node(node) != self.me && self.now() - self.heard(node) >= span;
        self.replicas(shard).into_iter().all(is_silent)
    }

    #[cold]
    pub(crate) fn send_to_fallbacks(&mut self, shard: ShardId, submit: &Submit) {
        for node in self.fallbacks(shard) {
            let frame = Frame::ForFallback(Box::new(submit.clone()));
            self.send(Peer::Node(node), self.step.at_once(Lane::Safety), frame);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ActorId, EndpointSpec, NodeSpec, Pool, ShardSpec};

    /// Each node is the home of one shard, which has one machine.
    fn fallbacks(zones: &str, retired: &[u32]) -> Vec<Option<[u32; 2]>> {
        let mut cluster =
            Cluster { retired: retired.iter().copied().map(NodeId).collect(), ..Cluster::default() };
        for (home, zone) in (0..).zip(zones.chars()) {
            let actor = ActorId { shard: ShardId(home), slot: 0 };
            cluster.nodes.push(NodeSpec { name: String::new(), zone: zone.into(), domain: None });
            cluster.shards.push(ShardSpec {
                pool: Pool::Equipment,
                members: [NodeId(home); 3],
                actors: vec![],
            });
            cluster.endpoints.push(EndpointSpec { name: String::new(), shards: vec![], actor: Some(actor) });
        }
        let all = Fallbacks::new(&Arc::new(cluster)).of_shards.into_iter();
        all.map(|pair| pair.map(|pair| pair.map(|node| node.0))).collect()
    }

    #[test]
    fn fallbacks_are_in_two_other_zones_and_not_retired() {
        assert_eq!(fallbacks("aaa", &[]), [None; 3]);
        assert_eq!(fallbacks("aaabbb", &[])[2..4], [Some([3, 4]), Some([0, 1])]);
        assert_eq!(fallbacks("aaabbbccc", &[])[0], Some([3, 7]));
        assert_eq!(fallbacks("aaabbbccc", &[3])[0], Some([4, 7]));
        assert_eq!(fallbacks("aaabbbccc", &[3, 4, 5])[0], Some([6, 7]));
        assert_eq!(fallbacks(&("a".repeat(17) + "bbbb"), &[])[15..17], [Some([17, 18]), Some([19, 20])]);
    }

    #[test]
    fn a_node_that_is_added_to_a_zone_changes_nobody_s_fallbacks() {
        assert_eq!(fallbacks("aaabbbcccb", &[])[..9], fallbacks("aaabbbccc", &[]));
    }
}
