//! Workloads with no fault that once broke a promise of admission. Most were drawn by the swarm.

use std::path::Path;

use rayon::prelude::*;
use tidegate_drill::{
    report::{Conclusion, Report},
    simulated,
};
use tidegate_scenario::Scenario;

fn read(path: impl AsRef<Path>) -> Scenario {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(path);
    Scenario::parse("workload", &std::fs::read_to_string(path).unwrap()).unwrap()
}

fn keeps_its_promises(scenario: &Scenario) -> Report {
    let report = simulated::run(scenario, None).unwrap();
    let missed: u64 = report.verdict.traffic.values().map(|it| it.accepted_then_missed).sum();
    assert_eq!((report.conclusion(), missed), (Conclusion::PromisesKept, 0), "{report}");
    report
}

#[test]
fn nothing_that_is_accepted_misses() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/workloads");
    folder
        .read_dir()
        .unwrap()
        .par_bridge()
        .map(|file| read(file.unwrap().path()))
        .for_each(|scenario| _ = keeps_its_promises(&scenario));
}

#[test]
fn no_accepted_message_misses_behind_a_turn_that_is_larger_than_planned() {
    let scenario = read("../bugs/drills/large-turn-accepted-miss.toml");
    for seed in 1..=10 {
        keeps_its_promises(&Scenario { seed, ..scenario.clone() });
    }
}

#[test]
fn a_long_turn_is_not_refused_for_a_booking_at_its_deadline() {
    let report = keeps_its_promises(&read("tests/workloads/long-turns-between-bookings.toml"));
    let flow = &report.verdict.traffic["flow-2"];
    assert_eq!(flow.on_time, flow.offered, "{report}");
}

/// One seed in four used to miss, so the workload's own seed proves little.
#[test]
fn a_backlog_beside_holds_misses_nothing_on_any_seed() {
    let scenario = read("tests/workloads/backlog-beside-holds.toml");
    (1..=64).into_par_iter().for_each(|seed| _ = keeps_its_promises(&Scenario { seed, ..scenario.clone() }));
}
