//! Workloads with no fault that once broke a promise of admission. Most were drawn by the swarm.

use std::path::Path;

use rayon::prelude::*;
use tidegate_check::Violation;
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
        .filter(|scenario| scenario.name != "backlog-beside-holds")
        .for_each(|scenario| _ = keeps_its_promises(&scenario));
}

/// While known-31 is open, any one seed passes by luck. 0.6.0 misses on 50 of these, and the limit is three standard
/// deviations above that.
#[test]
fn a_backlog_beside_holds_misses_no_more_often_than_it_did() {
    let scenario = read("tests/workloads/backlog-beside-holds.toml");
    let has_missed = |&seed: &u64| {
        let report = simulated::run(&Scenario { seed, ..scenario.clone() }, None).unwrap();
        let missed = report.verdict.violations[&Violation::BrokenAdmission];
        assert_eq!(report.verdict.violations.values().sum::<u64>(), missed, "{report}");
        assert!(missed > 0 || report.conclusion() == Conclusion::PromisesKept, "{report}");
        missed > 0
    };
    let seeds = (1..=200).into_par_iter().filter(has_missed).count();
    assert!(seeds <= 68, "{seeds} seeds of 200 missed accepted work");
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

/// About one seed in four shows this open bug, and the search ends at the first.
#[test]
#[should_panic(expected = "known-31")]
fn a_backlog_beside_holds_misses_nothing_on_any_seed() {
    let scenario = read("tests/workloads/backlog-beside-holds.toml");
    for seed in 1..=64 {
        let report = simulated::run(&Scenario { seed, ..scenario.clone() }, None).unwrap();
        let missed: u64 = report.verdict.traffic.values().map(|it| it.accepted_then_missed).sum();
        assert_eq!(missed, 0, "known-31, seed {seed}: {report}");
    }
}
