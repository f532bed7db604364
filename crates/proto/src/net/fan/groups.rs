//! Which nodes share a pair of relays, and which two those are. Each sender chooses for itself, so none need agree.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use smallvec::SmallVec;

use crate::{Cluster, NodeId, Peer, net::Net, wire::Party};

/// Two relays would save a smaller zone's sender next to nothing.
const NODES_MIN: usize = 5;
/// A larger zone is divided, or its relays would have the sender's problem.
const NODES_MAX: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Groups {
    made_from: Weak<Cluster>,
    /// By node.
    groups: Vec<Option<Arc<[NodeId]>>>,
    /// By node: those that the layout gives a shard with it.
    fellows: Vec<SmallVec<[NodeId; 4]>>,
}

impl Groups {
    fn of(&mut self, cluster: &Arc<Cluster>, node: NodeId) -> Option<Arc<[NodeId]>> {
        if self.made_from.as_ptr() != Arc::as_ptr(cluster) {
            *self = Self::new(cluster);
        }
        self.groups.get(node.0 as usize)?.clone()
    }

    fn new(cluster: &Arc<Cluster>) -> Self {
        let (mut zones, mut groups) = (BTreeMap::<_, Vec<_>>::new(), vec![None; cluster.nodes.len()]);
        for (node, spec) in (0..).map(NodeId).zip(&cluster.nodes) {
            zones.entry(&spec.zone).or_default().extend((!cluster.retired.contains(&node)).then_some(node));
        }
        for zone in zones.values().filter(|zone| zone.len() >= NODES_MIN) {
            let parts = zone.len().div_ceil(NODES_MAX);
            for part in 0..parts {
                let group: Arc<[NodeId]> =
                    zone[zone.len() * part / parts..zone.len() * (part + 1) / parts].into();
                group.iter().for_each(|node| groups[node.0 as usize] = Some(group.clone()));
            }
        }
        let mut fellows = vec![SmallVec::new(); groups.len()];
        for members in cluster.shards.iter().map(|shard| shard.members) {
            for node in members {
                let Some(own) = fellows.get_mut(node.0 as usize) else { continue };
                for other in members {
                    own.extend((!own.contains(&other)).then_some(other));
                }
            }
        }
        Self { made_from: Arc::downgrade(cluster), groups, fellows }
    }
}

impl Net {
    pub(crate) fn relays_for(&mut self, party: Party) -> Option<[NodeId; 2]> {
        if let Peer::Node(leader) = self.peer_of(party)? { self.relays_to(leader) } else { None }
    }

    /// The first two of its group that answer, from two failure domains if it can. `None` for this node's own group.
    ///
    /// They share no shard if it can, since a node that has just taken over from the other has a queue on its link.
    pub(crate) fn relays_to(&mut self, node: NodeId) -> Option<[NodeId; 2]> {
        let group = self.fans.groups.of(&self.cluster, node)?;
        if group.iter().any(|&it| Peer::Node(it) == self.me) {
            return None;
        }
        let mut sound = group.iter().copied().filter(|&it| !self.ignores_us(it));
        let first = sound.next()?;
        let is_apart = |&it: &NodeId| self.cluster.shared_domain([first, it]).is_none();
        let fellows = &self.fans.groups.fellows[first.0 as usize];
        let strangers = || {
            group.iter().copied().filter(|it| !fellows.contains(it) && *it != first && !self.ignores_us(*it))
        };
        let apart = strangers().find(is_apart).or_else(|| sound.clone().find(is_apart));
        Some([first, apart.or_else(|| strangers().next()).or_else(|| sound.next())?])
    }

    /// Whether this node is its group's first relay while all answer.
    pub(in crate::net) fn is_first_relay(&mut self, node: NodeId) -> bool {
        self.fans.groups.of(&self.cluster, node).is_some_and(|group| group[0] == node)
    }

    /// One that has not answered the last stop is pinged, and passed over until it answers.
    pub(super) fn check_relay(&mut self, node: NodeId) {
        let (peer, given_up) = (Peer::Node(node), self.now() - self.patience());
        if self.links.get(&peer).and_then(|link| link.asked).is_some_and(|at| at <= given_up) {
            self.suspect(peer);
        }
    }

    fn ignores_us(&self, node: NodeId) -> bool {
        let (peer, given_up) = (Peer::Node(node), self.now() - self.patience());
        self.has_other_rules(peer) || self.suspects.get(&peer).is_some_and(|it| it.since <= given_up)
    }
}
