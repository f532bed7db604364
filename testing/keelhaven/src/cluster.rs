//! The terminal's cluster description and its synchronizers.

use std::{net::SocketAddr, time::Duration};

use tidegate::{
    Layout,
    layout::{self, Actors, Endpoints, Node, Placement, PlanError},
};
use tidegate_check::{Plan, Role};
use tidegate_scenario::{self as scenario, Kind, Party, Scenario, Target};

use crate::messages::{Order, Step};

pub(crate) fn zone_equipment(zone: u32) -> String {
    format!("zone-{zone}-equipment")
}

pub(crate) fn node_equipment(node: u32) -> String {
    format!("node-{node}-equipment")
}

/// The endpoint of one carrier or crane.
pub(crate) fn endpoint(machine: u32) -> String {
    format!("machine-{machine}")
}

/// Without gateways, the endpoint that takes the commands of a zone's cranes.
pub(crate) fn gateway(zone: u32) -> String {
    format!("zone-{zone}-gateway")
}

/// `purchases` are the nodes of each `apply` fault so far.
pub(crate) fn layout(
    plan: &Plan,
    address: impl Fn(u32) -> SocketAddr,
    purchases: &[Vec<u32>],
) -> Result<Layout, PlanError> {
    let Plan { scenario, roster, .. } = plan;
    let mut cluster = configured(&scenario.cluster);
    let name = |node| Party::Node(node).to_string();
    let entry = |node| Node::new(name(node), address(node)).zone(format!("zone-{}", scenario.zone_of(node)));
    for node in 0..scenario.founders() {
        cluster.node(entry(node));
    }
    for actor in roster.actors() {
        let (role, home) = (roster.role(actor), roster.home(actor));
        let mut one = Actors::new(role.to_string(), 1).node(name(home));
        if role != Role::Planner {
            one = one.equipment().set(zone_equipment(roster.zone(actor)));
            if scenario.traffic.iter().any(|it| it.target_node == Some(home)) {
                one = one.set(node_equipment(home));
            }
        } else if planners_have_a_latch(scenario) {
            one = one.equipment();
        }
        cluster.actors(one);
    }
    for machine in 0..scenario.terminal.gateway_count() {
        cluster.endpoints(Endpoints::one(endpoint(machine), [roster.name(machine)]));
    }
    for zone in (0..scenario.terminal.zones).filter(|_| !scenario.terminal.gateways) {
        let cranes = roster.targets(Target::Crane).filter(|&crane| roster.zone(crane) == zone);
        let cranes: Vec<_> = cranes.map(|crane| roster.name(crane)).collect();
        if !cranes.is_empty() {
            cluster.endpoints(Endpoints::one(gateway(zone), cranes));
        }
    }
    for spare in scenario.founders()..scenario.cluster.nodes {
        cluster.node(entry(spare));
    }
    let retired = purchases.iter().rev().skip(1).flatten().count();
    for (number, &home) in purchases.iter().flatten().enumerate() {
        let one = Actors::new("reserve", 1)
            .node(name(home))
            .equipment()
            .set(zone_equipment(scenario.zone_of(home)));
        cluster.actors(one.retired((number < retired).then(|| format!("reserve/{number}"))));
    }
    cluster.build()
}

fn planners_have_a_latch(scenario: &Scenario) -> bool {
    scenario.traffic.iter().any(|it| it.to == Target::Planner && it.priority == scenario::Priority::Safety)
}

fn configured(wanted: &scenario::Cluster) -> layout::Plan {
    let mut cluster = layout::Plan::default();
    cluster.name = "keelhaven".into();
    let settings = &mut cluster.settings;
    settings.planning_workers = wanted.planning_workers;
    settings.tick = wanted.tick.map_or(settings.tick, Into::into);
    settings.takeover_delay = wanted.takeover_delay.map_or(settings.takeover_delay, Into::into);
    settings.replace_after = wanted.replace_after.map_or(settings.replace_after, Into::into);
    cluster.mtu = wanted.mtu.map_or(cluster.mtu, |mtu| mtu as usize);
    cluster.placement = match wanted.placement {
        Some(scenario::Placement::Triples) => Placement::Triples,
        Some(scenario::Placement::Ring) => Placement::Ring,
        None => cluster.placement,
    };
    cluster
}

pub(crate) fn rules(scenario: &Scenario) -> String {
    let rule = |(index, traffic): (usize, &scenario::Traffic)| match traffic.kind {
        Kind::Lift { fresh, .. } => Some(twistlock(index, fresh)),
        Kind::Group { members, gathered: true, .. } => Some(gathering(index, traffic, members)),
        Kind::Stop { .. }
            if scenario.terminal.has_trips() && traffic.priority == scenario::Priority::Safety =>
        {
            Some(trip(index, &scenario.terminal))
        }
        _ => None,
    };
    scenario.traffic.iter().enumerate().filter_map(rule).collect::<Vec<_>>().join("\n")
}

fn trip(index: usize, terminal: &scenario::Terminal) -> String {
    let types = [("carrier", terminal.carriers), ("crane", terminal.cranes)];
    let scope: Vec<_> = types.into_iter().filter(|&(_, count)| count > 0).map(|(name, _)| name).collect();
    let (stop, default, resume) =
        (Step::Main.name(index), Order::default_stop(index), Step::Resume.name(index));
    format!(
        r#"[[synchronizer]]
name = "trip-{index}"
scope = {scope:?}
trips = [{{ message = "{stop}", default = {default}, resume = "{resume}" }}]
"#
    )
}

fn twistlock(index: usize, fresh: Duration) -> String {
    let (lift, confirmation) = (Step::Main.name(index), Step::Confirmation.name(index));
    format!(
        r#"[[synchronizer]]
name = "twistlock-{index}"
scope = ["crane"]

[[synchronizer.requires]]
message = "{lift}"
after = "{confirmation}"
key = "container"
within = "{}ns"
once = true
"#,
        fresh.as_nanos()
    )
}

fn gathering(index: usize, traffic: &scenario::Traffic, members: u32) -> String {
    let scope: &[_] = match traffic.to {
        Target::Carrier => &["carrier"],
        Target::Crane => &["crane"],
        Target::Planner => &["planner"],
        Target::Equipment => &["carrier", "crane"],
    };
    let members = vec![Step::Main.name(index); members as usize];
    format!(
        r#"[[synchronizer]]
name = "together-{index}"
scope = {scope:?}

[[synchronizer.atomic]]
members = {members:?}
key = "container"
within = "{}ns"
"#,
        traffic.deadline.as_nanos()
    )
}
