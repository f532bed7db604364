//! The nodes' answers, put together.

use std::collections::BTreeSet;

use serde::Serialize;
use tidegate_proto::{
    Cluster, NodeId, Role, ShardId, ShardSpec, ShardStatus, Span, Wait,
    observe::{Happening, NodeEvent},
};

use super::{
    GatewayView, HoldView, JSON_VERSION, OutcomeCount, StopFigures, TroubleView,
    gateways::gateway_views,
    health,
    holds::hold_views,
    remedies::Remedies,
    totals::Totals,
    watcher::Reading,
    words::{self, hindrances, ms, node_name, node_names, seconds},
};
use crate::Layout;

const EVENTS_MAX: usize = 100;
const AT_ONCE: Span = Span::millis(100);

/// A cluster at one moment. Counts run from the start of each node that answered.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct Overview {
    /// Of this format.
    pub version: u32,
    /// The cluster's name.
    pub cluster: String,
    /// Every node answers and is ready, every shard has its three replicas, and no trouble stands.
    /// No gateway is silent, deaf or hung, and no stop has missed one, unless its machine is parked.
    pub healthy: bool,
    /// The newest version of the layout that any node has; 0 until they have agreed on the first.
    pub layout_version: u32,
    /// What the asker's own cluster file would change in that.
    pub file_differences: Vec<String>,
    /// What is wrong, apart from the shards' troubles.
    pub troubles: Vec<TroubleView>,
    /// What waits for an operator's release. A restart's hold does not make the cluster unhealthy, so that a procedure
    /// can wait for health before it gives the order.
    pub holds: Vec<HoldView>,
    /// In the cluster file's order.
    pub nodes: Vec<NodeView>,
    /// By number.
    pub shards: Vec<ShardView>,
    /// In the cluster file's order.
    pub zones: Vec<ZoneView>,
    /// In the cluster file's order.
    pub gateways: Vec<GatewayView>,
    /// The actors whose machines are [parked](crate::Client::blocking_park). Their own gateways are not listed.
    pub parked: Vec<String>,
    /// By priority.
    pub outcomes: Vec<OutcomeCount>,
    /// The newest first.
    pub events: Vec<EventView>,
}

/// Whether a node can serve.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It can.
    Ready,
    /// It answers, but something hinders it.
    Waiting,
    /// It does not answer.
    Silent,
}

/// One node. The figures of a silent one are zero.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct NodeView {
    /// Its name.
    pub name: String,
    /// Its zone.
    pub zone: String,
    /// Whether it can serve.
    pub state: NodeState,
    /// Why it is waiting.
    pub hindrances: Vec<String>,
    /// The [version](crate::App::version) of its program and of Tidegate, and the start of its binary's build id.
    pub build: String,
    /// The version of the layout that it has.
    pub layout_version: u32,
    /// How it or its files differ from that version.
    pub layout_remark: Option<String>,
    /// Since it started.
    pub uptime_s: f64,
    /// The shards that it leads.
    pub leads: usize,
    /// The shards that it holds a replica of.
    pub holds: usize,
    /// Accepted messages that have not run.
    pub backlog: u64,
    /// The widest doubt about a message's age on a link to a fellow replica.
    pub clock_bound_ms: f64,
    /// How often it has taken a shard from another node.
    pub takeovers: u64,
}

/// One shard.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct ShardView {
    /// Its number, as in `check --shards`.
    pub shard: u32,
    /// The nodes that hold it.
    pub members: Vec<String>,
    /// The node that leads it, if a second member follows and it can commit.
    pub leader: Option<String>,
    /// The members that it waits for. With a leader, it serves without them.
    pub waiting_for: Vec<String>,
    /// What is wrong, and what to do.
    pub trouble: Option<String>,
    /// The node that is copying it, in order to take a seat.
    pub learner: Option<String>,
    /// The failure domain that holds two of its members, and whose loss would halt it.
    pub shared_domain: Option<String>,
}

/// One zone.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct ZoneView {
    /// Its name.
    pub name: String,
    /// As its nodes saw them.
    pub stops: StopFigures,
    /// Whether all of its nodes answered. If not, more stops may have failed.
    pub is_complete: bool,
}

/// A change of leadership, a recovery or a clock fault.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct EventView {
    /// How long ago.
    pub ago_s: f64,
    /// Where.
    pub node: String,
    /// A takeover or a clock fault.
    pub is_fault: bool,
    /// It took a shard from another node.
    pub is_takeover: bool,
    /// What that node did.
    pub text: String,
}

impl Overview {
    /// `readings` has one place for each node.
    pub(super) fn new(layout: &Layout, readings: &[Option<&Reading>]) -> Self {
        let cluster = &**layout.cluster();
        let answered =
            || (0..).map(NodeId).zip(readings).filter_map(|(node, reading)| Some((node, (*reading)?)));
        let mut replicas = vec![Vec::new(); cluster.shards.len()];
        for (node, (status, _)) in answered() {
            for shard in &status.shards {
                replicas.get_mut(shard.shard.0 as usize).into_iter().for_each(|all| all.push((node, shard)));
            }
        }
        let shards = (0..).map(ShardId).zip(&cluster.shards).zip(&replicas);
        let remedies = Remedies::new(cluster, answered().map(|(node, _)| node).collect(), &replicas);
        let shards = shards.map(|((id, spec), replicas)| {
            let view = shard_view(cluster, id, spec, replicas, &remedies);
            match view.leader.as_ref().and_then(|_| stall(cluster, readings, replicas)) {
                None => view,
                trouble => ShardView { leader: None, trouble, ..view },
            }
        });
        let shards: Vec<_> = shards.collect();
        let in_service = (0..).zip(readings).filter(|&(id, _)| !cluster.retired.contains(&NodeId(id as u32)));
        let nodes: Vec<_> = in_service.map(|(id, reading)| node_view(cluster, id, *reading)).collect();

        let totals: Vec<_> =
            readings.iter().map(|reading| reading.map(Totals::of).unwrap_or_default()).collect();
        let has_all_nodes = health::knows_more_nodes(cluster, readings).is_none();
        let zone_view = |name: &str| {
            let own = totals
                .iter()
                .zip((0..).map(NodeId))
                .filter(|(_, node)| cluster.zone_name(*node) == Some(name));
            let is_complete = has_all_nodes
                && nodes.iter().all(|node| node.zone != name || node.state != NodeState::Silent);
            ZoneView {
                name: name.into(),
                is_complete,
                stops: Totals::sum(own.map(|(totals, _)| totals)).stops(),
            }
        };
        let mut events: Vec<_> =
            answered().flat_map(|(node, reading)| event_views(cluster, node, reading, 0)).collect();
        keep_newest(&mut events);
        let troubles = health::troubles(cluster, readings);
        let (gateways, parked) = gateway_views(layout, readings);
        Self {
            version: JSON_VERSION,
            cluster: layout.name().into(),
            healthy: troubles.is_empty()
                && nodes.iter().all(|node| node.state != NodeState::Waiting)
                && shards.iter().all(|shard| shard.trouble.is_none())
                && !gateways.iter().any(GatewayView::has_failed),
            layout_version: nodes.iter().map(|node| node.layout_version).max().unwrap_or(0),
            file_differences: Vec::new(),
            zones: zones(cluster).into_iter().map(zone_view).collect(),
            troubles,
            holds: hold_views(cluster, &replicas),
            nodes,
            shards,
            gateways,
            parked,
            outcomes: Totals::sum(&totals).outcomes().filter(|outcome| outcome.count > 0).collect(),
            events,
        }
    }
}

/// Why a shard that has a leader commits nothing, if it does not. An idle one has nothing to commit, and so no stall.
fn stall(
    cluster: &Cluster,
    readings: &[Option<&Reading>],
    replicas: &[(NodeId, &ShardStatus)],
) -> Option<String> {
    let has_hung = |node: &NodeId| {
        let troubles = readings[node.0 as usize].iter().flat_map(|(_, observation)| &observation.troubles);
        troubles.into_iter().any(|it| it.stands && it.name == "disk_hung")
    };
    let (hung, sound): (Vec<_>, Vec<_>) = replicas.iter().map(|(node, _)| *node).partition(has_hung);
    let leader = replicas.iter().filter(|(_, it)| it.role == Role::Leader).max_by_key(|(_, it)| it.committed);
    if sound.len() < 2 {
        let hung = node_names(cluster, hung.into_iter().collect::<BTreeSet<_>>()).join(" and ");
        Some(format!("stopped: no two of its disks sync; check those of {hung}"))
    } else {
        let advice = "stopped: it has committed nothing for a second; check the disks and links of its nodes";
        leader.is_some_and(|(_, it)| it.is_stalled).then(|| advice.into())
    }
}

pub(super) fn zone_of(cluster: &Cluster, shard: ShardId) -> &str {
    cluster.zone_name(cluster.shards[shard.0 as usize].members[0]).unwrap_or_default()
}

pub(super) fn zones(cluster: &Cluster) -> Vec<&str> {
    let mut zones = Vec::new();
    for zone in (0..).map_while(|node| cluster.zone_name(NodeId(node))) {
        if !zones.contains(&zone) {
            zones.push(zone);
        }
    }
    zones
}

/// A node's events with a number above `after`. What befell several shards at once is one event.
pub(super) fn event_views(
    cluster: &Cluster,
    node: NodeId,
    (_, observation): &Reading,
    after: u64,
) -> Vec<EventView> {
    let mut events: Vec<_> = observation.events.iter().rev().filter(|event| event.number > after).collect();
    let (text, mut views) = (|event: &NodeEvent| words::happening(&event.what).1, Vec::new());
    while let Some(&first) = events.first() {
        let alike =
            events.extract_if(.., |other| text(other) == text(first) && first.at - other.at < AT_ONCE);
        let shards: BTreeSet<_> = alike.filter_map(|event| words::happening(&event.what).2).collect();
        let numbers: Vec<_> = shards.iter().map(|shard| shard.0.to_string()).collect();
        let shards = format!("shard{} {}", if shards.len() > 1 { "s" } else { "" }, numbers.join(", "));
        views.push(EventView {
            ago_s: seconds(observation.now - first.at),
            node: node_name(cluster, node),
            is_fault: words::happening(&first.what).0,
            is_takeover: matches!(first.what, Happening::TookLead { cause: Some(_), .. }),
            text: text(first).replace("{}", &shards),
        });
    }
    views
}

pub(super) fn keep_newest(events: &mut Vec<EventView>) {
    events.sort_by(|a, b| a.ago_s.total_cmp(&b.ago_s));
    events.truncate(EVENTS_MAX);
}

fn node_view(cluster: &Cluster, id: usize, reading: Option<&Reading>) -> NodeView {
    let hindrances = reading.map(|reading| hindrances(cluster, reading));
    let (spec, nothing) = (&cluster.nodes[id], Reading::default());
    let (status, observation) = reading.unwrap_or(&nothing);
    NodeView {
        name: spec.name.clone(),
        zone: cluster.zone_name(NodeId(id as u32)).unwrap_or_default().into(),
        state: match hindrances.as_deref() {
            None => NodeState::Silent,
            Some([]) => NodeState::Ready,
            Some(_) => NodeState::Waiting,
        },
        hindrances: hindrances.unwrap_or_default(),
        build: observation.build.clone(),
        layout_version: observation.layout,
        layout_remark: observation.layout_remark.as_deref().map(words::printable),
        uptime_s: seconds(observation.now - observation.started),
        leads: status.shards.iter().filter(|shard| shard.role == Role::Leader).count(),
        holds: status.shards.len(),
        backlog: status.shards.iter().map(|shard| shard.backlog).sum(),
        clock_bound_ms: ms(status.clock_width),
        takeovers: status.counters.takeovers,
    }
}

pub(super) fn shard_view(
    cluster: &Cluster,
    id: ShardId,
    spec: &ShardSpec,
    replicas: &[(NodeId, &ShardStatus)],
    remedies: &Remedies,
) -> ShardView {
    // A leader that is cut off goes on claiming the lead.
    let is_followed = |leader| replicas.iter().any(|(node, it)| *node != leader && it.leader == Some(leader));
    let can_commit = |it: &ShardStatus| it.wait != Wait::Replicas || it.waiting_for.is_empty();
    let leader =
        replicas.iter().find(|(node, it)| it.role == Role::Leader && is_followed(*node) && can_commit(it));
    let best = leader.or_else(|| replicas.iter().max_by_key(|(_, it)| it.committed));
    let members = best.map_or(spec.members, |(_, it)| it.members);
    let of = |member| replicas.iter().find(|(node, _)| *node == member).map(|(_, it)| *it);
    let out = best.and_then(|(_, it)| it.out);
    // A pair serves without the member that is out, and starts without it.
    let is_missed =
        |&member: &NodeId| if out == Some(member) { leader.is_some() } else { of(member).is_none() };
    let silent = node_names(cluster, members.into_iter().filter(is_missed));
    let recovering = members
        .into_iter()
        .filter(|&member| out != Some(member))
        .filter(|&member| of(member).is_some_and(|it| it.role == Role::Recovering));
    let unheard = |member: &NodeId| replicas.iter().any(|(_, it)| it.waiting_for.contains(member));
    let (recovering, unheard) =
        (node_names(cluster, recovering), node_names(cluster, members.into_iter().filter(unheard)));

    let stuck = replicas.iter().map(|(_, it)| it).filter(|it| leader.is_none() && it.wait != Wait::Replicas);
    let stuck = stuck.max_by_key(|it| it.wait).filter(|it| silent.is_empty() || it.wait == Wait::History);
    let waiting_for = match (leader, silent.is_empty()) {
        // Each side of a rivalry names others, and any of them may have the wrong disk.
        _ if stuck.is_some_and(|it| it.wait == Wait::History) => {
            let doubters = replicas.iter().filter(|(_, it)| it.wait == Wait::History);
            let named: BTreeSet<_> = doubters.flat_map(|(_, it)| it.waiting_for.iter().copied()).collect();
            node_names(cluster, named)
        }
        _ if let Some(stuck) = stuck => node_names(cluster, stuck.waiting_for.iter().copied()),
        (Some(_), _) => [&silent[..], &recovering].concat(),
        (None, false) => silent.clone(),
        (None, true) => unheard,
    };
    let (all, any) = (waiting_for.join(" and "), waiting_for.join(" or "));
    let is_awaited = |node: &NodeId| cluster.retired.contains(node) && leader.is_none() && is_missed(node);
    let retired = node_names(cluster, members.into_iter().filter(is_awaited));
    let is_changing = replicas.iter().any(|(_, it)| it.role == Role::Leader && !can_commit(it));
    let has_spare = remedies.has_spare(cluster, id, members, out);
    let command = remedies.command(cluster, id);
    let learner = leader.and_then(|(_, it)| it.learner).map(|node| node_name(cluster, node));
    let last_resort = match has_spare && replicas.iter().any(|(node, _)| out != Some(*node)) {
        true => format!("run `{command}`"),
        false => "use any machine and an empty data directory, and run `status` again".into(),
    };
    let lacking =
        node_names(cluster, replicas.iter().filter(|(_, it)| it.lacks_files).map(|(node, _)| *node));
    let trouble = match (leader, waiting_for.len()) {
        _ if members.iter().any(|node| node.0 as usize >= cluster.nodes.len()) => {
            Some("on a node that has only just been added; ask again".into())
        }
        _ if let Some(stuck) = stuck.filter(|_| !waiting_for.is_empty()) => Some(match stuck.wait {
            Wait::Data => format!(
                "stopped: its data is missing on {all}; restart them with their disks, or if those are gone for \
                 good run `{command}`"
            ),
            Wait::History => format!(
                "stopped: its history is in doubt on {all}, as after a restore; see `go-on-without` for the \
                 node whose disk is not the present one"
            ),
            _ if remedies.are_running(&stuck.waiting_for) => {
                format!(
                    "stopped: waiting for {all} to say that it has not moved; if this lasts, check the links"
                )
            }
            _ => format!(
                "stopped: waiting for {all} to say that it has not moved or lost its data; start them, or if they \
                 are gone for good run `{command}`"
            ),
        }),
        (Some(_), 0) if !lacking.is_empty() => Some(format!(
            "serving, while files of records are checked or copied on {}",
            lacking.join(" and ")
        )),
        (Some((_, it)), 0) => cluster.fatal_domain(members).filter(|_| it.is_to_spread).map(|domain| {
            format!("serving with two members in {domain}, whose loss would halt it, until it has moved back")
        }),
        (Some(_), _) if silent.is_empty() => Some(format!("serving, while {all} catches up")),
        (Some(_), _) if !has_spare => Some(format!("serving on two nodes; start {all} before another fails")),
        (Some(_), _) if let Some(learner) = &learner => {
            Some(format!("serving on two nodes, while {learner} copies it to stand in for {all}"))
        }
        (Some(_), _) => Some(format!("serving on two nodes until {all} is back or replaced")),
        (None, 0) => Some("choosing a leader; if this lasts, check the links among its nodes".into()),
        (None, _) if silent.is_empty() => {
            Some(format!("stopped: waiting to hear from {all}; check the links"))
        }
        (None, 1) if recovering.is_empty() && out.is_none() && !is_changing => {
            Some(format!("choosing a leader without {all}"))
        }
        // With no replica left, `go-on-without` can only start a shard that has never run.
        (None, _) if !retired.is_empty() && replicas.is_empty() && cluster.has_only_retired(id) => {
            Some(format!(
                "stopped: waiting for {all}; take `retired` off {}, and start each on any machine, with its copy after \
             a restore, or else with an empty data directory. `go-on-without` helps before that only if the shard \
             has never run",
                retired.join(" and ")
            ))
        }
        (None, _) if !retired.is_empty() => Some(format!(
            "stopped: waiting for {all}; take `retired` off {}, and start each on any machine, with its copy after \
             a restore; or run `{command}`",
            retired.join(" and ")
        )),
        (None, 1)
            if members.into_iter().any(|node| {
                out != Some(node) && of(node).is_some_and(|it| it.is_blank || it.is_outdated)
            }) =>
        {
            Some(format!(
                "stopped: waiting for {all}; start it with its disk, which may have the only copy of the latest turns. If that is gone for good, {last_resort}"
            ))
        }
        (None, 1) if !has_spare => {
            Some(format!("stopped: waiting for {all}; start it, on any machine (an empty disk will do)"))
        }
        (None, 1) => Some(format!(
            "stopped: waiting for {all}; start it (an empty disk will do), or if it is gone for good run `{command}`"
        )),
        (None, 2) if recovering.is_empty() && out.is_none() => {
            Some(format!("stopped: waiting for {any}; start them. If both are gone for good, {last_resort}"))
        }
        (None, _) => {
            Some(format!("stopped: waiting for {all}; start them. If they are gone for good, {last_resort}"))
        }
    };
    ShardView {
        shard: id.0,
        members: node_names(cluster, members),
        leader: leader.map(|(node, _)| node_name(cluster, *node)),
        waiting_for,
        trouble,
        learner,
        shared_domain: cluster.fatal_domain(members).map(Into::into),
    }
}
