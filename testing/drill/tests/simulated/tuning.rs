//! Cases for the ways in which a sender adapts to delay, loss and narrow links.

use rayon::prelude::*;
use tidegate_drill::{
    report::{Conclusion, Report},
    simulated,
};
use tidegate_scenario::Scenario;

const TERMINAL: &str = r#"
name = "tuning"
warmup = "500ms"
duration = "2s"
cluster = { nodes = 6 }
terminal = { zones = 1, carriers = 24, planners = 24 }
"#;

/// Each run keeps every promise.
fn drills(seeds: u64, rest: &str) -> Vec<Report> {
    let run = |seed| {
        let scenario = Scenario { seed, ..Scenario::parse("test", &format!("{TERMINAL}{rest}")).unwrap() };
        let report = simulated::run(&scenario, None).unwrap();
        assert_eq!(report.conclusion(), Conclusion::PromisesKept, "{report}");
        report
    };
    (1..=seeds).map(run).collect()
}

fn share_on_time(reports: &[Report], traffic: &str) -> f64 {
    let of =
        |report: &Report| (report.verdict.traffic[traffic].on_time, report.verdict.traffic[traffic].offered);
    let (on_time, offered) = reports.iter().map(of).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    on_time as f64 / offered as f64
}

#[test]
fn spells_of_delay_do_not_multiply_repeats() {
    let reports = drills(
        2,
        r#"
        network = { delay = "250us", jitter = "250us" }
        processors = { cores = 2, shared = false, spells = { every = "500ms", lasts = "100ms", late_by = "5ms" } }
        traffic = [
            { name = "stop", kind = "stop", from = "client", to = "equipment", rate = 50, priority = "safety", deadline = "20ms" },
            { name = "near", kind = "message", from = "carrier", to = "carrier", rate = 3000, priority = "control", deadline = "50ms" },
        ]"#,
    );
    let repeats: u64 = reports.iter().map(|report| report.counters["retransmissions"]).sum();
    assert!(repeats < 600, "{repeats}");
}

#[test]
fn where_packets_are_lost_a_message_that_cannot_wait_is_sent_twice() {
    let reports = drills(
        4,
        r#"
        network = { delay = "250us", jitter = "250us", loss = 0.05 }
        traffic = [
            { name = "near", kind = "message", from = "client", to = "planner", rate = 300, priority = "control", deadline = "50ms" },
        ]"#,
    );
    assert!(share_on_time(&reports, "near") > 0.991, "{}", share_on_time(&reports, "near"));
}

#[test]
fn a_sender_refuses_what_would_expire_behind_its_window() {
    let reports = drills(
        1,
        r#"
        network = { delay = "250us", jitter = "250us", mbit_per_s = 10 }
        traffic = [
            { name = "flood", kind = "message", from = "client", to = "planner", rate = 3000, priority = "bulk", deadline = "500ms", bytes = 2000 },
        ]"#,
    );
    assert!(share_on_time(&reports, "flood") > 0.1, "{}", reports[0]);
}

#[test]
fn where_commits_halt_the_log_is_kept_short_for_stops() {
    let reports = drills(
        2,
        r#"
        network = { delay = "250us", jitter = "250us", loss = 0.2 }
        traffic = [
            { name = "stop", kind = "stop", from = "client", to = "equipment", rate = 50, priority = "safety", deadline = "20ms" },
            { name = "flood", kind = "message", from = "planner", to = "carrier", rate = 20000, priority = "bulk", deadline = "2s", bytes = 1000 },
        ]"#,
    );
    assert!(share_on_time(&reports, "stop") > 0.95, "{}", share_on_time(&reports, "stop"));
}

#[test]
fn under_loss_on_starved_nodes_a_report_is_late_by_no_more_than_its_node_lost() {
    let reports = drills(
        3,
        r#"
        network = { delay = "250us", jitter = "250us", loss = 0.1 }
        processors = { cores = 1, busy_loops = 4, slowdown = 1.5 }
        traffic = [
            { name = "near", kind = "message", from = "carrier", to = "planner", rate = 5000, priority = "control", deadline = "50ms", bytes = 1000 },
        ]"#,
    );
    let excused: u64 = reports.iter().map(|report| report.verdict.excused_reports).sum();
    assert!(excused < 300 && share_on_time(&reports, "near") > 0.15, "{excused}: {}", reports[0]);
}

const LARGE_PAYLOADS: &str = r#"
    network = { delay = "250us", jitter = "250us", mbit_per_s = 40 }
    traffic = [
        { name = "stop", kind = "stop", from = "client", to = "equipment", rate = 50, priority = "safety", deadline = "20ms" },
        { name = "large", kind = "message", from = "planner", to = "planner", rate = 40, priority = "normal", deadline = "2s", bytes = 100000 },
    ]"#;

/// It takes many seeds, since known-30 showed in about one of a hundred.
#[test]
fn a_stop_passes_large_payloads_on_any_seed() {
    let scenario = Scenario::parse("test", &format!("{TERMINAL}{LARGE_PAYLOADS}")).unwrap();
    (1..=200).into_par_iter().for_each(|seed| {
        let report = simulated::run(&Scenario { seed, ..scenario.clone() }, None).unwrap();
        assert_eq!(share_on_time(&[report], "stop"), 1.0, "known-30, seed {seed}");
    });
}

#[test]
fn a_stop_passes_large_payloads_on_a_narrow_link() {
    let reports = drills(2, LARGE_PAYLOADS);
    assert!(
        share_on_time(&reports, "stop") == 1.0 && share_on_time(&reports, "large") > 0.3,
        "{}",
        reports[0]
    );
}

/// A known issue. Most seeds show it.
#[test]
#[should_panic(expected = "known-30")]
fn a_mixed_load_keeps_its_promises_at_20_percent_loss() {
    let mut scenario = Scenario::parse("lossy", include_str!("../../../../scenarios/lossy.toml")).unwrap();
    (scenario.network.loss, scenario.duration) = (0.2, scenario.warmup);
    for seed in 1..=12 {
        let report = simulated::run(&Scenario { seed, ..scenario.clone() }, None).unwrap();
        assert_eq!(report.conclusion(), Conclusion::PromisesKept, "known-30: {report}");
    }
}
