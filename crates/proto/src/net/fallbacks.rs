//! Which nodes pass a shard's trips on while its zone is down: its [fallback nodes](crate::brake::fallback).
//!
//! Senders and gateways each work them out from the layout. A node serves whoever asks, so it needs no list.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use smallvec::SmallVec;

use super::{
    Net,
    frame::{Frame, Submit},
};
use crate::{Cluster, Instant, Lane, NodeId, Peer, ShardId, Span, timeouts::GATEWAY_LEASE_OVER};

/// So many nodes of a zone share their fallback nodes. A larger zone's trips would queue at one pair.
const NODES_MAX: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Fallbacks {
    made_from: Weak<Cluster>,
    /// By shard. Only one whose actors have endpoints of their own can have trips.
    of_shards: Vec<Option<[NodeId; 2]>>,
    /// Those that a change of the layout has relieved, each with its shard and the time.
    former: Vec<(ShardId, NodeId, Instant)>,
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
        Self { made_from: Arc::downgrade(cluster), of_shards, former: Vec::new() }
    }

    fn of(&self, shard: ShardId) -> impl Iterator<Item = NodeId> + use<> {
        self.of_shards.get(shard.0 as usize).copied().flatten().into_iter().flatten()
    }
}

impl Net {
    /// None in a cluster of one zone.
    pub(crate) fn fallbacks(&mut self, shard: ShardId) -> SmallVec<[NodeId; 2]> {
        if self.fallbacks.made_from.as_ptr() != Arc::as_ptr(&self.cluster) {
            self.fallbacks = Fallbacks::new(&self.cluster);
        }
        let mut nodes = SmallVec::from_iter(self.fallbacks.of(shard));
        nodes.dedup();
        // A shard may borrow its replicas from other zones.
        let replicas = self.replicas(shard);
        nodes.retain(|node| !replicas.contains(node));
        nodes
    }

    /// For a node whose cluster was `old` until now.
    pub(crate) fn note_former_fallbacks(&mut self, old: &Arc<Cluster>) {
        let (now, was, mut new) = (self.now(), Fallbacks::new(old), Fallbacks::new(&self.cluster));
        new.former = std::mem::take(&mut self.fallbacks.former);
        new.former.retain(|it| now - it.2 < GATEWAY_LEASE_OVER);
        for shard in (0..old.shards.len() as u32).map(ShardId) {
            let relieved = Vec::from_iter(was.of(shard).filter(|&node| new.of(shard).all(|it| it != node)));
            new.former.extend(relieved.into_iter().map(|node| (shard, node, now)));
        }
        self.fallbacks = new;
    }

    /// The nodes to which a gateway of this shard may still confirm a trip, and which may then say that it has braked.
    pub(crate) fn relays(&mut self, shard: ShardId) -> BTreeSet<NodeId> {
        let now = self.now();
        let is_recent = |at| now - at < GATEWAY_LEASE_OVER;
        let mut nodes = BTreeSet::from_iter(self.replicas(shard).into_iter().chain(self.fallbacks(shard)));
        nodes.extend(
            self.fallbacks.former.iter().filter(|it| it.0 == shard && is_recent(it.2)).map(|it| it.1),
        );
        if self.route(shard).is_some_and(|it| is_recent(it.reseated_at)) {
            // One that has retired may run on, and not know it.
            let cluster = &self.cluster;
            let retired = cluster.retired.iter().filter(|&&it| cluster.shards_near(it).any(|it| it == shard));
            nodes.extend(cluster.nodes_near(shard).iter().chain(retired));
        }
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
