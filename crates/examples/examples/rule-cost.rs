//! What rules cost: the same lifts through the whole protocol in the simulator, under different rules.
//!
//! `cargo run --release -p tidegate-examples --example rule-cost`

use serde::{Deserialize, Serialize};
use tidegate::{
    Error,
    prelude::*,
    proto::Peer,
    testing::{Simulation, World},
};
use tidegate_examples::message;

const CRANES: u32 = 1_000;
const SECONDS: u32 = 10;
/// Each lift is sent this many milliseconds after its confirmation.
const GAP: u32 = 20;

message!("locked", Locked { container: u32 });
message!("lift", Lift { container: u32 });

#[derive(Default, Serialize, Deserialize)]
struct Crane {
    lifted: u32,
}

impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = ();
}

impl Handle<Locked> for Crane {
    const BUDGET: Duration = micros(2);
    fn handle(&mut self, _: Locked, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

impl Handle<Lift> for Crane {
    const BUDGET: Duration = micros(2);
    fn handle(&mut self, _: Lift, _: &mut Context<Self>) -> Handled {
        self.lifted += 1;
        Ok(())
    }
}

fn rule(scope: &str, shared: bool) -> String {
    format!(
        "[[synchronizer]]\nname = '{scope}'\nscope = '{scope}'\nrequires = {{ message = 'lift', after = 'locked', \
         key = 'container', within = '60s', once = true, shared = {shared} }}\n"
    )
}

/// Calls `send` with each number, `rate` times a second.
fn offer(
    sim: &mut Simulation,
    numbers: std::ops::Range<u32>,
    rate: u32,
    send: impl Fn(&mut Simulation, u32),
) {
    for number in numbers {
        send(sim, number);
        sim.run_for(secs(1) / rate);
    }
    sim.run_for(millis(200));
}

fn cpu_nanos() -> f64 {
    let stats = std::fs::read_to_string("/proc/thread-self/schedstat").expect("this runs on Linux");
    stats.split(' ').next().and_then(|nanos| nanos.parse().ok()).expect("it starts with a number")
}

fn datagrams_of_nodes(world: &World) -> u64 {
    world.nodes().filter_map(|node| world.datagrams_of(Peer::Node(node))).sum()
}

fn live_keys(sim: &mut Simulation) -> u64 {
    let world = sim.world();
    let shards = world.nodes().filter_map(|node| world.status(node)).flat_map(|status| status.shards);
    shards.map(|shard| shard.rule_keys).sum::<u64>() / 3
}

fn measure(label: &str, rules: &str, cranes: u32, unused_permits: u32, rate: u32) -> Result<(), Error> {
    let app = App::new().actor(ActorDef::<Crane>::default().handles::<Locked>().handles::<Lift>());
    let mut sim =
        Simulation::new(&app, &format!("actors = [{{ type = 'crane', count = {cranes} }}]"), rules)?;
    let cranes: Vec<_> = sim.directory().all::<Crane>().collect();
    let (crane, terms) = (|container| cranes[container as usize % cranes.len()], Terms::control(millis(100)));
    let confirm =
        |sim: &mut Simulation, container| _ = sim.send(crane(container), &Locked { container }, terms);
    let (lifts, behind) = (rate * SECONDS, rate * GAP / 1_000);
    offer(&mut sim, lifts..lifts + unused_permits, 10_000, confirm);

    let (started, before) = (cpu_nanos(), datagrams_of_nodes(sim.world()));
    offer(&mut sim, 0..lifts + behind, rate, |sim, next| {
        if next < lifts {
            confirm(sim, next);
        }
        if let Some(container) = next.checked_sub(behind) {
            sim.send(crane(container), &Lift { container }, terms);
        }
    });
    let micros = (cpu_nanos() - started) / 1e3 / f64::from(2 * lifts);
    let (datagrams, keys) = (datagrams_of_nodes(sim.world()) - before, live_keys(&mut sim));
    let lifted: u32 = cranes.iter().map(|&crane| sim.state(crane).lifted).sum();
    sim.run_for(secs(61));
    println!("{label:<24} {lifted:>7} {micros:>11.2} {datagrams:>10} {keys:>10} {:>11}", live_keys(&mut sim));
    Ok(())
}

fn main() -> Result<(), Error> {
    let one_each: String = (0..CRANES).map(|n| rule(&format!("crane/{n}"), false)).collect();
    for rate in [500, 10_000] {
        println!(
            "\n{:<24}   lifts  us/message  datagrams  live keys  61 s later",
            format!("{rate} lifts a second")
        );
        measure("no rule", "", CRANES, 0, rate)?;
        measure("1 rule", &rule("crane", false), CRANES, 0, rate)?;
        measure("1,000 rules", &one_each, CRANES, 0, rate)?;
        measure("1 rule, 100,000 keys", &rule("crane", false), CRANES, 100_000, rate)?;
        measure("1 rule, 3 cranes", &rule("crane", false), 3, 0, rate)?;
        measure("1 rule across actors", &rule("crane", true), CRANES, 0, rate)?;
    }
    Ok(())
}
