//! The one command that makes all of a zone's halted shards go on.

use std::collections::{BTreeMap, BTreeSet};

use tidegate_proto::{Cluster, NodeId, Role, ShardId, ShardStatus, Wait};

use super::{overview::zone_of, words::node_names};

#[derive(Default)]
pub(super) struct Remedies {
    running: BTreeSet<NodeId>,
    /// For each zone, the nodes that the command names.
    given_up: BTreeMap<String, BTreeSet<NodeId>>,
}

impl Remedies {
    /// `replicas` has the answers for each shard.
    pub(super) fn new(
        cluster: &Cluster,
        running: BTreeSet<NodeId>,
        replicas: &[Vec<(NodeId, &ShardStatus)>],
    ) -> Self {
        let mut given_up = BTreeMap::<_, BTreeSet<_>>::new();
        for ((id, spec), replicas) in (0..).map(ShardId).zip(&cluster.shards).zip(replicas) {
            let answers = || replicas.iter().map(|(_, it)| it);
            if answers().any(|it| it.role == Role::Leader && it.waiting_for.is_empty()) {
                continue;
            }
            // Once it has members again, its startup check would wait for the rest of the zone's dead.
            let awaited =
                answers().flat_map(|it| it.waiting_for.iter().copied()).chain(cluster.nodes_near(id));
            let awaited = awaited.chain(spec.members.into_iter().filter(|_| replicas.is_empty()));
            let empty = answers().filter(|it| it.wait == Wait::Data).find_map(|it| it.waiting_for.first());
            let nodes = given_up.entry(zone_of(cluster, id).to_owned()).or_default();
            nodes.extend(awaited.filter(|node| !running.contains(node)).chain(empty.copied()));
        }
        Self { running, given_up }
    }

    pub(super) fn command(&self, cluster: &Cluster, shard: ShardId) -> String {
        let nodes = self.given_up.get(zone_of(cluster, shard)).into_iter().flatten().copied();
        format!("go-on-without {} --accept-loss", node_names(cluster, nodes).join(" "))
    }

    /// Whether a running node could take a seat.
    pub(super) fn has_spare(
        &self,
        cluster: &Cluster,
        shard: ShardId,
        members: [NodeId; 3],
        out: Option<NodeId>,
    ) -> bool {
        let mut zone = cluster.zone_of(cluster.shards[shard.0 as usize].members[0]);
        zone.any(|node| self.running.contains(&node) && (!members.contains(&node) || out == Some(node)))
    }

    pub(super) fn are_running(&self, nodes: &[NodeId]) -> bool {
        nodes.iter().all(|node| self.running.contains(node))
    }
}
