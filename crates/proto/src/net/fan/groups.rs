//! Which nodes share a pair of relays, and which two those are. Each sender chooses for itself, so none need agree.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
};

use smallvec::SmallVec;

use crate::{Cluster, Instant, NodeId, Peer, ShardId, net::Net, wire::Party};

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

/// Chooses relays for the frames of one step, once for each group.
#[derive(Debug, Default)]
pub(crate) struct Relays {
    /// Relays that have not been heard since then give way to others.
    silent_since: Option<Instant>,
    /// By the first node of the group.
    chosen: BTreeMap<NodeId, Option<[NodeId; 2]>>,
}

impl Relays {
    pub(crate) fn other_than_silent(since: Instant) -> Self {
        Self { silent_since: Some(since), ..Self::default() }
    }

    pub(crate) fn of(&mut self, net: &mut Net, shard: ShardId) -> Option<[NodeId; 2]> {
        let group = net.group_of(shard)?;
        *self.chosen.entry(group[0]).or_insert_with(|| {
            let usual = net.choose_relays(&group, &[])?;
            let are_silent =
                self.silent_since.is_some_and(|since| usual.iter().all(|&it| net.heard(it) <= since));
            are_silent.then(|| net.choose_relays(&group, &usual)).flatten().or(Some(usual))
        })
    }
}

impl Net {
    /// That of the shard's leader. `None` for this node's own.
    fn group_of(&mut self, shard: ShardId) -> Option<Arc<[NodeId]>> {
        let group = self.fans.groups.of(&self.cluster, self.route(shard)?.leader.node)?;
        group.iter().all(|&it| Peer::Node(it) != self.me).then_some(group)
    }

    pub(crate) fn has_relays(&mut self, party: Party) -> bool {
        matches!(party, Party::Shard(shard) if self.group_of(shard).is_some())
    }

    /// Whether any node of this shard's group has been heard since then.
    pub(crate) fn has_heard_group(&mut self, shard: ShardId, since: Instant) -> bool {
        self.group_of(shard).is_some_and(|group| group.iter().any(|&node| self.heard(node) > since))
    }

    /// Those of the groups whose first nodes are among these.
    pub(crate) fn relays_among(&mut self, nodes: &[NodeId]) -> BTreeSet<NodeId> {
        let relays = |&node: &NodeId| {
            let group = self.fans.groups.of(&self.cluster, node).filter(|group| group[0] == node)?;
            self.choose_relays(&group, &[])
        };
        nodes.iter().filter_map(relays).flatten().collect()
    }

    /// The first two of a group that answer, from two failure domains if it can.
    ///
    /// They share no shard if it can, since a node that has just taken over from the other has a queue on its link.
    fn choose_relays(&self, group: &[NodeId], except: &[NodeId]) -> Option<[NodeId; 2]> {
        let mut sound = group.iter().copied().filter(|&it| !except.contains(&it) && !self.ignores_us(it));
        let first = sound.next()?;
        let is_apart = |&it: &NodeId| self.cluster.shared_domain([first, it]).is_none();
        let fellows = &self.fans.groups.fellows[first.0 as usize];
        let strangers = || sound.clone().filter(|it| !fellows.contains(it));
        let apart = strangers().find(is_apart).or_else(|| sound.clone().find(is_apart));
        Some([first, apart.or_else(|| strangers().next()).or_else(|| sound.clone().next())?])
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
