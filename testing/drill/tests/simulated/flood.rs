//! Nodes that are offered more than they can deliver.

use rayon::prelude::*;
use tidegate_drill::{report::Report, simulated};
use tidegate_scenario::Scenario;

#[test]
fn a_node_that_is_flooded_at_the_highest_rate_is_not_taken_to_spin() {
    let text = r#"
name = "flood"
seed = 1
duration = "200ms"
cluster = { nodes = 3 }
terminal = { zones = 1, planners = 4260 }

[[traffic]]
name = "flood"
kind = "message"
from = "client"
to = "planner"
target_node = 0
zipf = 1.0
arrival = "burst"
burst = 1000000
rate = 1e7
priority = "control"
deadline = "20ms"
"#;
    let report = simulated::run(&Scenario::parse("test", text).unwrap(), None).unwrap();
    assert!(report.verdict.traffic["flood"].on_time > 10_000, "{report}");
}

/// Each zone's client sends its part of `traffic` to the planners of one slow node, and stops its own zone.
fn on_a_slow_node(zones: u32, traffic: &str) -> Report {
    let (nodes, carriers) = (zones * 3, zones * 6);
    let text = format!(
        "name = 'flood'
        warmup = '400ms'
        duration = '500ms'
        cluster = {{ nodes = {nodes} }}
        terminal = {{ zones = {zones}, carriers = {carriers}, planners = 300 }}
        network = {{ delay = '250us' }}
        processors = {{ cores = 2, shared = false, slowdown = 4 }}
        traffic = [
            {{ name = 'flood', kind = 'message', from = 'client', to = 'planner', target_node = 0, {traffic} }},
            {{ name = 'stop', kind = 'stop', from = 'client', rate = 40, priority = 'safety', deadline = '20ms' }},
        ]"
    );
    simulated::run(&Scenario::parse("test", &text).unwrap(), None).unwrap()
}

/// The node delivers all of `capacity` messages a second, and four fifths of that when it is offered ten times as many.
fn expect_its_rate_in_a_flood(zones: u32, priority: &str, deadline: &str, bytes: u32, capacity: u64) {
    for (rate, least) in [(capacity, capacity * 97 / 100), (capacity * 10, capacity * 8 / 10)] {
        let traffic =
            format!("priority = '{priority}', bytes = {bytes}, rate = {rate}, deadline = '{deadline}'");
        let report = on_a_slow_node(zones, &traffic);
        let (flood, stops) = (&report.verdict.traffic["flood"], &report.verdict.traffic["stop"]);
        assert!(flood.on_time * rate / flood.offered >= least, "{report}");
        assert!(stops.on_time == stops.offered && flood.accepted_then_missed == 0, "{report}");
    }
}

#[test]
fn a_node_that_one_client_floods_keeps_its_rate_and_every_stop() {
    expect_its_rate_in_a_flood(1, "control", "50ms", 4_000, 16_000);
}

#[test]
fn so_it_does_when_many_clients_flood_it() {
    expect_its_rate_in_a_flood(6, "control", "50ms", 4_000, 15_000);
}

/// These wait for no tick, so their credit comes back soon and must be smaller.
#[test]
fn and_with_short_deadlines() {
    expect_its_rate_in_a_flood(1, "control", "20ms", 1_000, 60_000);
}

/// Here the excess waits at the sender, for the stream's window.
#[test]
fn and_in_a_flood_of_a_lower_priority() {
    expect_its_rate_in_a_flood(1, "normal", "50ms", 4_000, 10_000);
}

#[test]
fn a_node_that_the_actors_of_many_shards_flood_keeps_its_rate_and_misses_nothing_that_it_has_accepted() {
    // It can deliver 50,000 a second.
    let text = "name = 'actors'
        warmup = '400ms'
        duration = '1s'
        cluster = { nodes = 24 }
        terminal = { zones = 8, carriers = 240, planners = 300 }
        network = { delay = '250us' }
        processors = { cores = 2, shared = false, slowdown = 4 }
        traffic = [
            { name = 'flood', kind = 'message', from = 'carrier', to = 'planner', target_node = 0, bytes = 1000, rate = 100000, priority = 'control', deadline = '50ms' },
            { name = 'stop', kind = 'stop', from = 'client', rate = 40, priority = 'safety', deadline = '20ms' },
        ]";
    let on_time = |seed| {
        let report =
            simulated::run(&Scenario { seed, ..Scenario::parse("test", text).unwrap() }, None).unwrap();
        let (flood, stops) = (&report.verdict.traffic["flood"], &report.verdict.traffic["stop"]);
        assert!(flood.accepted_then_missed == 0 && stops.on_time == stops.offered, "{report}");
        assert!(flood.on_time > 30_000, "{report}");
        flood.on_time
    };
    let all: Vec<u64> = (0..4).into_par_iter().map(on_time).collect();
    assert!(all.iter().sum::<u64>() / 4 >= 40_000, "{all:?}");
}

#[test]
fn what_queues_during_a_stall_is_no_flood() {
    let text = "name = 'stalls'
        duration = '3s'
        cluster = { nodes = 6 }
        terminal = { zones = 1, carriers = 36, planners = 60 }
        network = { delay = '1ms', jitter = '2ms' }
        processors = { cores = 2, shared = false }
        traffic = [
            { name = 'near', kind = 'message', from = 'carrier', to = 'planner', rate = 3000, priority = 'control', deadline = '50ms' },
            { name = 'bulk', kind = 'message', from = 'planner', to = 'planner', rate = 3000, priority = 'bulk', deadline = '2s' },
        ]
        fault = [{ at = '10ms', do = 'pause', nodes = 'random:1', lasts = '25ms', every = '73ms' }]";
    let report = simulated::run(&Scenario::parse("test", text).unwrap(), None).unwrap();
    let bulk = &report.verdict.traffic["bulk"];
    assert_eq!(bulk.on_time, bulk.offered, "{report}");
}

/// One zone of the port, on hosts so slow that a node's step takes longer than a tick.
#[test]
fn nodes_that_fall_far_behind_their_sockets_keep_delivering_and_answer_at_the_end() {
    let text = "name = 'behind'
        warmup = '1s'
        duration = '5s'
        cluster = { nodes = 10 }
        terminal = { zones = 1, carriers = 60, planners = 150, gateways = true }
        network = { delay = '250us', jitter = '250us' }
        processors = { cores = 1, shared = false, real_time = true, slowdown = 52 }
        traffic = [
            { name = 'stop', kind = 'stop', from = 'client', rate = 2, priority = 'safety', deadline = '20ms' },
            { name = 'position', kind = 'message', from = 'carrier', to = 'planner', zipf = 1.0, rate = 1800, priority = 'control', deadline = '100ms' },
            { name = 'planning', kind = 'message', from = 'planner', to = 'planner', zipf = 0.9, bytes = [64, 1024], rate = 2100, priority = 'bulk', deadline = '2s' },
        ]";
    (0..4).into_par_iter().for_each(|seed| {
        let report =
            simulated::run(&Scenario { seed, ..Scenario::parse("test", text).unwrap() }, None).unwrap();
        let position = &report.verdict.traffic["position"];
        assert!(report.verdict.unanswered_actors == 0 && position.on_time * 4 > position.offered, "{report}");
    });
}
