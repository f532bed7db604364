//! When the network is the limit, urgent traffic still lands, and bulk takes what is left.

use tidegate_drill::{
    report::{Conclusion, Report},
    simulated,
};
use tidegate_scenario::Scenario;

const TERMINAL: &str = r#"
name = "narrow"
warmup = "1s"
duration = "2s"
cluster = { nodes = 6 }
terminal = { zones = 2, carriers = 12, cranes = 2, planners = 30 }
network = { delay = "250us", jitter = "250us", LIMIT }

[[traffic]]
name = "stop"
kind = "stop"
from = "client"
rate = 50
priority = "safety"
deadline = "20ms"
local = 1.0

[[traffic]]
name = "position"
kind = "message"
from = "carrier"
to = "planner"
rate = 1000
priority = "control"
deadline = "80ms"

[[traffic]]
name = "bulk"
kind = "message"
from = "planner"
to = "TARGET"
rate = 8000
priority = "bulk"
deadline = "2s"
bytes = 2000
"#;

fn drill(limit: &str, target: &str) -> Report {
    drill_seed(0, limit, target)
}

fn drill_seed(seed: u64, limit: &str, target: &str) -> Report {
    let text = TERMINAL.replace("LIMIT", limit).replace("TARGET", target);
    simulated::run(&Scenario { seed, ..Scenario::parse("test", &text).unwrap() }, None).unwrap()
}

/// In thousandths.
fn on_time(report: &Report, traffic: &str) -> u64 {
    let traffic = &report.verdict.traffic[traffic];
    traffic.on_time * 1000 / traffic.offered
}

#[test]
fn bulk_takes_only_what_a_narrow_link_leaves() {
    for limit in ["mbit_per_s = 30", "packets_per_s = 3000"] {
        let report = drill(limit, "planner");
        assert!(on_time(&report, "stop") == 1000 && on_time(&report, "position") >= 999, "{limit}: {report}");
        assert!((50..500).contains(&on_time(&report, "bulk")), "{limit}: {report}");
        assert_eq!(report.conclusion(), Conclusion::PromisesKept, "{limit}: {report}");
    }
}

#[test]
fn bulk_in_the_stops_own_logs_costs_no_stop() {
    for (seed, limit) in (0..6).zip(["mbit_per_s = 30", "packets_per_s = 3000"].into_iter().cycle()) {
        let report = drill_seed(seed, limit, "carrier");
        assert!(on_time(&report, "stop") == 1000 && on_time(&report, "position") >= 999, "{limit}: {report}");
        assert_eq!(report.conclusion(), Conclusion::PromisesKept, "{limit}: {report}");
    }
}

#[test]
fn a_link_with_room_refuses_nothing() {
    let report = drill("mbit_per_s = 1000", "planner");
    assert!(["stop", "position", "bulk"].iter().all(|name| on_time(&report, name) == 1000), "{report}");
}

#[test]
fn bulk_gives_way_to_stops_where_many_packets_are_lost() {
    let report = drill("loss = 0.15", "carrier");
    assert!(on_time(&report, "stop") >= 980, "{report}");
}
