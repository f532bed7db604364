//! What is wrong at a node: what it reports, and what its silence or that of its peers shows.

use serde::Serialize;
use tidegate_proto::{Cluster, NodeId};

use super::{
    overview::zone_of,
    watcher::Reading,
    words::{node_name, node_names, on_ports, printable},
};

/// Something that is wrong at one node.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct TroubleView {
    /// Where it is known.
    pub node: String,
    /// Where it is. That is the node's own zone, unless a client has told the node of a stop that failed in another.
    pub zone: String,
    /// Its kind, in snake case.
    pub name: String,
    /// A recent case.
    pub detail: String,
    /// What to do.
    pub advice: String,
}

/// The first node that knows of one which the asker has yet to learn of, and so has not asked.
pub(super) fn knows_more_nodes(cluster: &Cluster, readings: &[Option<&Reading>]) -> Option<NodeId> {
    let knows_more =
        |(_, it): &Reading| it.last_node.is_some_and(|last| last.0 as usize >= cluster.nodes.len());
    (0..).map(NodeId).zip(readings).find(|(_, it)| it.is_some_and(knows_more)).map(|(node, _)| node)
}

/// `readings` has one place for each node.
pub(super) fn troubles(cluster: &Cluster, readings: &[Option<&Reading>]) -> Vec<TroubleView> {
    let answers = |node: &NodeId| readings.get(node.0 as usize).is_some_and(Option::is_some);
    let (mut troubles, informant) = (Vec::new(), knows_more_nodes(cluster, readings));
    for (node, reading) in (0..).map(NodeId).zip(readings).filter(|(node, _)| !cluster.retired.contains(node))
    {
        let view = |name: &str, detail: &str, advice: &str| TroubleView {
            node: node_name(cluster, node),
            zone: cluster.zone_name(node).unwrap_or_default().into(),
            name: name.into(),
            detail: printable(detail),
            advice: advice.into(),
        };
        let Some((_, observation)) = reading else {
            troubles.push(view(
                "node_silent",
                "no answer, so its counts are unknown",
                "start it, or check the link to it",
            ));
            continue;
        };
        if informant == Some(node) {
            let detail = "it knows of a node that has only just been added, whose counts are unknown";
            troubles.push(view("node_unlisted", detail, "ask again"));
        }
        for trouble in observation.troubles.iter().filter(|trouble| trouble.stands) {
            let own = view(&trouble.name, &trouble.detail, &trouble.advice);
            troubles.push(match trouble.shard.filter(|&it| cluster.shard(it).is_some()) {
                Some(shard) => TroubleView { zone: zone_of(cluster, shard).into(), ..own },
                None => own,
            });
        }
        // The network is not to blame for links whose ends refuse each other.
        if observation.troubles.iter().any(|trouble| {
            trouble.stands && matches!(&*trouble.name, "session_refused" | "rules_differ" | "restores_differ")
        }) {
            continue;
        }
        let unheard = node_names(cluster, observation.unanswering.iter().copied().filter(answers));
        if !unheard.is_empty() {
            let detail = format!("it does not hear {}{}", unheard.join(" or "), on_ports(observation));
            troubles.push(view("link_silent", &detail, "both ends run, so check the network between them"));
        }
        let unreached = observation.unreached.iter().filter(|node| !observation.unanswering.contains(node));
        let unreached = node_names(cluster, unreached.copied().filter(answers));
        if !unreached.is_empty() {
            let detail = format!("it has no answer from {}", unreached.join(" or "));
            troubles.push(view("link_silent", &detail, "both ends run, so check the network between them"));
        }
    }
    troubles
}

#[cfg(test)]
mod tests {
    use crate::{
        layout::{Node, Plan},
        observe::{Overview, overview::shard_view},
    };
    use tidegate_proto::{Pool, ProgramStanding, Role, ShardId, ShardSpec, ShardStatus, Wait};

    use super::*;

    #[test]
    fn a_silent_node_or_link_is_not_healthy_though_no_shard_lacks_a_replica() {
        let mut plan = Plan::default();
        for n in 0..3 {
            plan.node(Node::new(format!("node-{n}"), ([127, 0, 0, 1], 7400 + 3 * n).into()));
        }
        let (layout, well, mut deaf) = (plan.build().unwrap(), Reading::default(), Reading::default());
        deaf.1.unanswering.push(NodeId(0));
        let seen = |last| {
            let overview = Overview::new(&layout, &[Some(&well), Some(&well), last]);
            (overview.healthy, overview.troubles.into_iter().map(|it| it.name).collect::<String>())
        };
        assert_eq!(seen(Some(&well)), (true, "".into()));
        assert_eq!(seen(None), (false, "node_silent".into()));
        assert_eq!(seen(Some(&deaf)), (false, "link_silent".into()));
    }

    #[test]
    fn an_empty_disk_is_said_to_do_only_while_both_others_have_data() {
        let mut plan = Plan::default();
        for n in 0..3 {
            plan.node(Node::new(format!("node-{n}"), ([127, 0, 0, 1], 7400 + 3 * n).into()));
        }
        let mut cluster = plan.build().unwrap().cluster().as_ref().clone();
        let members = [0, 1, 2].map(NodeId);
        let spec = ShardSpec { pool: Pool::Equipment, members, actors: Vec::new() };
        cluster.shards.push(spec.clone());
        let waiting = |(is_blank, is_outdated)| ShardStatus {
            shard: ShardId(0),
            pool: spec.pool,
            members,
            out: None,
            learner: None,
            is_reseating: false,
            is_to_spread: false,
            home: members[0],
            role: Role::Recovering,
            program: ProgramStanding::Adopted,
            leader: None,
            committed: 0,
            is_blank,
            is_outdated,
            lacks_files: false,
            is_stalled: false,
            backlog: 0,
            rule_keys: 0,
            wait: Wait::Replicas,
            waiting_for: vec![members[0]],
            holds: Vec::new(),
        };
        let advice = |cluster: &Cluster, lacks| {
            let replicas = [(members[1], &waiting(lacks)), (members[2], &waiting((false, false)))];
            shard_view(cluster, ShardId(0), &spec, &replicas, &Default::default()).trouble.unwrap()
        };
        let lacks = [(false, false), (true, false), (false, true)];
        assert_eq!(
            lacks.map(|it| advice(&cluster, it).contains("an empty disk will do")),
            [true, false, false]
        );
        cluster.retired.insert(members[0]);
        assert!(advice(&cluster, lacks[0]).contains("take `retired` off node-0"));
    }

    #[test]
    fn a_retired_node_is_not_missed() {
        for is_retired in [false, true] {
            let mut plan = Plan::default();
            for n in 0..4 {
                let node = Node::new(format!("node-{n}"), ([127, 0, 0, 1], 7400 + 3 * n).into());
                plan.node(if is_retired && n == 3 { node.retired() } else { node });
            }
            let well = Reading::default();
            let seen = Overview::new(&plan.build().unwrap(), &[Some(&well), Some(&well), Some(&well), None]);
            assert_eq!((seen.healthy, seen.zones[0].is_complete), (is_retired, is_retired));
        }
    }
}
