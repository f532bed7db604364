//! Injects the faults that act inside a process.

use tidegate_node::{Faults, Impairment, LinkFaults, Remote};
use tidegate_proto::Span;
use tidegate_scenario::{Effect, InForce, Link, Party, Reception, Scenario, Victims};

use crate::real::host_now;

/// A node that is going to lose power holds back what it has not synced, so that a kill loses it.
pub(super) fn prepare(faults: &Faults, scenario: &Scenario, me: Party) {
    let may_strike = |victims: &Victims| match victims {
        Victims::Nodes(nodes) => nodes.iter().any(|&node| Party::Node(node) == me),
        Victims::Busiest => true,
    };
    let loses_power =
        scenario.incidents().iter().any(|it| it.effect == Effect::PowerLoss && may_strike(&it.victims));
    faults.disk().set_write_through(!loses_power);
    if let Some(mut queue) = scenario.queue_of(me) {
        faults.set_send_queue(move |now, bytes| queue.offer(now.0, bytes).map(Span));
    }
}

/// Nothing in a node reads the wall clock, so a `clock-step` has nothing to act on.
pub(super) fn inject(faults: &Faults, scenario: &Scenario, me: Party, in_force: &InForce) {
    let mut drift_ppm = scenario.clock_error(me).drift_ppm;
    if let Party::Node(node) = me {
        drift_ppm += in_force.extra_drift_ppm(node);
        faults.set_handler_factor(in_force.handler_factor(node));
        faults.disk().set_sync_delay(in_force.sync_delay(node));
        faults.disk().set_full(in_force.has(node, Effect::FullDisk));
        faults.disk().set_syncs_fail(in_force.has(node, Effect::FailedSync));
    }
    faults.set_drift(drift_ppm);
    spoil_links(faults, scenario, me, None, in_force);
}

/// Each process spoils what it receives. But a node cannot tell one client from another, so a client
/// itself does the faults' harm to what it sends, and all of the harm if some clients have radios.
pub(super) fn spoil_links(
    faults: &Faults,
    scenario: &Scenario,
    me: Party,
    radio: Option<Reception>,
    in_force: &InForce,
) {
    let none = Link::default();
    let (at_node, at_client) =
        if scenario.radio.is_some() { (none, scenario.network) } else { (scenario.network, none) };
    let (incoming, outgoing) = match me {
        _ if radio.is_some() => (none, none),
        Party::Node(_) => (scenario.network, none),
        _ => (scenario.network, at_client),
    };
    let with_node = |node| {
        let harm = if let Party::Node(_) = me { none } else { in_force.harm(scenario, me, node) };
        [incoming.then(in_force.harm(scenario, node, me)), outgoing.then(harm)]
    };
    let links: Vec<_> = (0..scenario.cluster.nodes).map(Party::Node).map(with_node).collect();
    let both = |[incoming, outgoing]: [Link; 2]| LinkFaults {
        incoming: impairment(incoming),
        outgoing: impairment(outgoing),
    };
    let (steady, clients): (Vec<_>, _) = (links.iter().copied().map(both).collect(), both([at_node, none]));
    faults.set_links(move |remote| match (remote, radio) {
        (Remote::Node(node), None) => steady[node.0 as usize],
        (Remote::Node(node), Some(radio)) => {
            let air = radio.at(host_now());
            both(links[node.0 as usize].map(|link| air.then(link)))
        }
        (Remote::Client(_), _) => clients,
    });
}

fn impairment(Link { delay, jitter, loss, duplicate }: Link) -> Impairment {
    Impairment { delay: delay.into(), jitter: jitter.into(), loss, duplicate }
}
