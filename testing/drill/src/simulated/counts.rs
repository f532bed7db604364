//! A run with no faults and no checks, for `bench/cost.py` and `bench/growth.py`.

use anyhow::Result;
use serde::Serialize;
use tidegate_proto::{Peer, Span};
use tidegate_scenario::Scenario;
use tidegate_sim::World;

use super::stage::Stage;

/// What happened after the warm-up.
#[derive(Serialize)]
pub struct Counts {
    delivered: u64,
    nodes: Vec<Process>,
    clients: Vec<Process>,
    gateways: Vec<Process>,
}

#[derive(Serialize)]
struct Process {
    datagrams: u64,
    /// At the end.
    sessions: usize,
}

pub fn count(scenario: &Scenario) -> Result<Counts> {
    let stage =
        Stage::new(scenario, |setup| (setup.compares_replicas, setup.checks_invariants) = (false, false))?;
    let (measured, [clients, gateways]) = (stage.measured(), stage.clients_and_gateways());
    let mut world = stage.world;
    let peers = [world.nodes().map(Peer::Node).collect(), clients, gateways];
    let delivered = |world: &World| -> u64 {
        world.nodes().filter_map(|node| world.status(node)).flat_map(|status| status.counters.delivered).sum()
    };
    let sent = |world: &World, peer| world.datagrams_of(peer).unwrap_or_default();
    world.run_to(measured.start);
    let delivered_before = delivered(&world);
    let sent_before = peers.map(|peers| Vec::from_iter(peers.into_iter().map(|it| (it, sent(&world, it)))));
    counted(&mut world, measured.end);
    let process = |(peer, before): (Peer, u64)| Process {
        datagrams: sent(&world, peer) - before,
        sessions: world.sessions_of(peer),
    };
    let [nodes, clients, gateways] = sent_before.map(|peers| peers.into_iter().map(process).collect());
    Ok(Counts { delivered: delivered(&world) - delivered_before, nodes, clients, gateways })
}

/// The profiler finds it by its name.
#[inline(never)]
fn counted(world: &mut World, until: Span) {
    world.run_to(until);
    std::hint::black_box(world);
}
