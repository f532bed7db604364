//! Virtual drills, and a fixed set of the swarm's seeds.

use rayon::prelude::*;
use tidegate_drill::{
    report::{Conclusion, Report},
    simulated::{self, swarm},
};
use tidegate_scenario::Scenario;

const TERMINAL: &str = r#"
name = "small"
warmup = "200ms"
duration = "3s"
cluster = { nodes = 6 }
terminal = { zones = 2, carriers = 12, cranes = 2, planners = 12 }
network = { delay = "250us", jitter = "250us" }
clocks = { offset = "5ms", drift_ppm = 50 }

[[traffic]]
name = "stop"
kind = "stop"
from = "client"
rate = 200
priority = "safety"
deadline = "20ms"
local = 0.5

[[traffic]]
name = "position"
kind = "message"
from = "carrier"
to = "planner"
rate = 500
priority = "control"
deadline = "100ms"
work = "100us"
"#;

fn drill(fault: &str, seed: u64) -> Report {
    let text =
        format!("{TERMINAL}\n[[fault]]\nat = \"1s\"\nlasts = \"500ms\"\n{}", fault.replace("; ", "\n"));
    let scenario = Scenario { seed, ..Scenario::parse("test", &text).unwrap() };
    let report = simulated::run(&scenario, None).unwrap();
    assert_eq!(report.conclusion(), Conclusion::PromisesKept, "{report}");
    report
}

fn stops_failed(report: &Report) -> u64 {
    let stops = &report.verdict.traffic["stop"];
    assert!(stops.valid > 500, "{report}");
    stops.valid - stops.on_time
}

#[test]
fn no_member_of_an_actor_s_wide_group_runs_after_it_is_reported_delivered() {
    let text = r#"
name = "wide"
warmup = "200ms"
duration = "10s"
cluster = { nodes = 12 }
terminal = { zones = 2, carriers = 60, cranes = 4, planners = 24 }
network = { delay = "250us", jitter = "250us", loss = 0.02 }
traffic = [
  { name = "near", kind = "message", from = "carrier", to = "carrier", rate = 4000, priority = "control", deadline = "50ms" },
  { name = "wide", kind = "group", from = "planner", to = "carrier", rate = 10, priority = "normal", members = 20, release = "50ms", deadline = "400ms" },
]"#;
    let report = simulated::run(&Scenario::parse("test", text).unwrap(), None).unwrap();
    assert_eq!(report.conclusion(), Conclusion::PromisesKept, "{report}");
    assert!(report.verdict.traffic["wide"].on_time > 50, "{report}");
}

#[test]
fn each_fault_of_one_node_forces_a_takeover_and_costs_no_stop() {
    let faults = [
        r#""kill""#,
        r#""power-loss""#,
        r#""wipe""#,
        r#""stale-disk"; age = "500ms""#,
        r#""corrupt-log""#,
        r#""full-disk""#,
        r#""failed-sync""#,
        r#""pause""#,
        r#""partition""#,
        r#""partition"; one_way = true"#,
        r#""slow-link"; delay = "30ms""#,
        r#""slow-disk"; delay = "200ms""#,
    ];
    faults.into_par_iter().for_each(|fault| {
        let report = drill(&format!("nodes = \"busiest\"; do = {fault}"), 1);
        assert_eq!(stops_failed(&report), 0, "{report}");
        // With a slow disk the leader can still commit on its two followers.
        assert!(report.counters["takeovers"] > 0 || fault.contains("slow-disk"), "{report}");
    });
}

#[test]
fn clocks_that_step_or_drift_within_bounds_cost_nothing() {
    for fault in [r#""clock-step"; by = "-1day""#, r#""clock-drift"; ppm = 50"#] {
        let report = drill(&format!("nodes = \"zone:0\"; do = {fault}"), 1);
        assert_eq!((stops_failed(&report), report.counters["takeovers"]), (0, 0), "{report}");
    }
}

#[test]
fn slow_handlers_cost_planning_and_no_stop() {
    let report = drill(r#"nodes = "all"; do = "slow-handler"; factor = 500"#, 1);
    let positions = &report.verdict.traffic["position"];
    assert!(positions.on_time < positions.valid && stops_failed(&report) == 0, "{report}");
}

#[test]
fn a_blackout_or_a_dead_client_costs_stops_and_no_promise() {
    for fault in [r#"nodes = "all"; do = "power-loss""#, r#"nodes = [0]; do = "kill-client""#] {
        let report = drill(fault, 1);
        assert!((20..200).contains(&stops_failed(&report)), "{report}");
    }
}

#[test]
fn one_seed_gives_one_report() {
    let json = |seed| drill(r#"nodes = "random:2"; do = "kill""#, seed).to_json();
    assert_eq!(json(1), json(1));
    assert_ne!(json(1).replace("\"seed\": 1", "\"seed\": 2"), json(2));
}

#[test]
fn lifts_at_the_edge_of_their_freshness_are_on_time() {
    let lifts = r#"nodes = [0]; do = "clock-step"; by = "1s"
        [[traffic]]; name = "lift"; kind = "lift"; from = "planner"; rate = 100; priority = "control"
        deadline = "200ms"; fresh = "150ms"; gap = ["125ms", "130ms"]"#;
    let report = drill(lifts, 1);
    let lifts = &report.verdict.traffic["lift"];
    assert!(lifts.valid > 200 && lifts.on_time == lifts.valid, "{report}");
}

#[test]
fn the_first_seeds_of_the_swarm_pass_and_so_do_those_that_once_failed() {
    let once_failed = [224, 595, 624, 822, 841, 2_011, 2_308, 2_437, 3_953, 7_910, 9_608, 11_207, 11_461];
    let failed = swarm::search(
        (0..60)
            .chain((60..180).filter(|&seed| swarm::has_gateways(seed)))
            .chain(once_failed)
            .chain((swarm::SHORT_FROM..).take(12))
            .chain((swarm::STARVED_FROM..).take(8))
            .chain((swarm::WIDE_FROM..).take(8)),
        |_| {},
    );
    assert!(failed.is_empty(), "{}", failed.iter().map(ToString::to_string).collect::<String>());
}

#[test]
fn random_workloads_miss_nothing_that_was_accepted_and_are_not_refused_needlessly() {
    // These once failed.
    let seeds = (0..24).chain([38, 48, 151, 212, 266, 282, 362, 824, 836, 1560, 1727, 1857, 2431, 2907]);
    let seeds =
        seeds.chain([574, 852, 2908, 3014, 3211, 10389, 10459, 10572]).map(|seed| swarm::LOADS_FROM + seed);
    let failed =
        swarm::search(seeds.chain((0..12).chain([230, 813]).map(|seed| swarm::MIXED_FROM + seed)), |_| {});
    assert!(failed.is_empty(), "{}", failed.iter().map(ToString::to_string).collect::<String>());
}

#[test]
fn gateways_get_their_stops_and_lifts_through_every_single_fault() {
    let lifts = r#"[[traffic]]; name = "lift"; kind = "lift"; from = "planner"; rate = 100; priority = "control"
        deadline = "100ms"; gap = ["50ms", "60ms"]"#;
    let faults = ["kill", "pause", "power-loss", "partition", "kill-gateway", "pause-gateway"];
    faults.into_par_iter().flat_map(|fault| [(fault, true), (fault, false)]).for_each(|(fault, trips)| {
        let terminal = TERMINAL
            .replace("planners = 12 }", &format!("planners = 12, gateways = true, trips = {trips} }}"));
        // Node 2 has no crane.
        let text =
            format!("{terminal}{lifts}\n[[fault]]; at = '1s'; lasts = '300ms'; nodes = [2]; do = '{fault}'");
        let report =
            simulated::run(&Scenario::parse("test", &text.replace("; ", "\n")).unwrap(), None).unwrap();
        assert_eq!(report.conclusion(), Conclusion::PromisesKept, "{report}");
        let (stops, lifts) = (&report.verdict.traffic["stop"], &report.verdict.traffic["lift"]);
        let brakes = stops.brakes.as_ref().unwrap();
        assert!(stops.offered > 500 && brakes.braked == stops.offered, "{report}");
        assert_eq!(brakes.gateways_left_out > 0, fault.ends_with("gateway"), "{report}");
        // Each crane is stopped a hundred times a second, so a command that lingers is superseded.
        assert!(lifts.valid * 2 > lifts.offered && lifts.on_time * 100 >= lifts.valid * 99, "{report}");
    });
}

#[test]
fn a_brake_costs_its_gateway_one_answer_to_each_replica() {
    let text = TERMINAL.replace("planners = 12 }", "planners = 12, gateways = true }");
    let report = simulated::run(&Scenario::parse("test", &text).unwrap(), None).unwrap();
    let gateways = report.gateways.as_ref().unwrap();
    let brakes_per_s = report.verdict.traffic["stop"].offered as f64 * 7.0 / report.seconds;
    assert!(gateways.sent_per_s - gateways.idle_sent_per_s.unwrap() <= brakes_per_s * 3.2, "{report}");
}

#[test]
fn a_narrow_link_delays_stops_and_a_radio_delays_only_gateways() {
    let run = |from: &str, to: &str| {
        simulated::run(&Scenario::parse("test", &TERMINAL.replace(from, to)).unwrap(), None).unwrap()
    };
    let median = |packets: u32| {
        let report = run("\"250us\" }", &format!("\"250us\", packets_per_s = {packets} }}"));
        report.verdict.traffic["stop"].latency.p50_ms.unwrap_or(f64::INFINITY)
    };
    // Each of a stop's three hops takes 1.25 ms more, even with no queue.
    assert!(median(100_000) < 3.0 && median(800) > 4.5 && median(200) > 15.0);

    let radio = run("planners = 12 }", "planners = 12, gateways = true }\nradio = { delay = \"6ms\" }");
    let stops = &radio.verdict.traffic["stop"];
    let brakes = stops.brakes.as_ref().unwrap();
    assert!(
        stops.latency.p50_ms < Some(4.0) && (6.0..10.0).contains(&brakes.brake_p50_ms.unwrap()),
        "{radio}"
    );
}
