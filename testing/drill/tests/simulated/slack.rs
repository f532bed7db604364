//! Short deadlines leave room for a lost packet, and share packets once they are common.

use rayon::prelude::*;
use tidegate_drill::simulated;
use tidegate_scenario::Scenario;

/// It loses far more than a sound network, so that a short run shows each case in which one loss is too many.
const TERMINAL: &str = r#"
name = "slack"
warmup = "500ms"
duration = "SECONDSs"
cluster = { nodes = 9 }
terminal = { zones = 3, carriers = 9, planners = 9 }
network = { delay = "125us", jitter = "250us", loss = LOSS }
clocks = { offset = "5ms", drift_ppm = 50 }

[[traffic]]
name = "near"
kind = "message"
from = "SENDER"
to = "planner"
rate = RATE
priority = "control"
deadline = "25ms"
local = 0.3
"#;

/// How many were late, and how many were sent.
fn late(sender: &str, (rate, seconds): (u32, u32), loss: f64) -> (u64, u64) {
    let text = TERMINAL.replace("SENDER", sender).replace("RATE", &rate.to_string());
    let text = text.replace("SECONDS", &seconds.to_string()).replace("LOSS", &loss.to_string());
    let report = simulated::run(&Scenario::parse("test", &text).unwrap(), None).unwrap();
    let near = &report.verdict.traffic["near"];
    (near.offered - near.on_time, near.offered)
}

#[test]
fn one_lost_packet_costs_no_message_of_25_ms_at_any_rate() {
    ["client", "carrier"].into_par_iter().for_each(|sender| {
        // A message and its echo are both lost once in 40,000, so a run must be long enough to allow for one such.
        [(3, 720), (10_000, 2)].into_par_iter().for_each(|load| {
            let (late, sent) = late(sender, load, 0.005);
            // One in 200 would be late if one loss were enough, and more where a clock sample has to go first.
            assert!(late * 2_000 <= sent, "{sender} at {load:?}: {late} of {sent}");
        });
    });
}

/// One zone, in which each node sends 1,000 small messages a second.
const BUSY_ZONE: &str = r#"
name = "busy-zone"
warmup = "500ms"
duration = "2s"
cluster = { nodes = 6 }
terminal = { zones = 1, carriers = 36, planners = 36 }
network = { delay = "250us", jitter = "250us", loss = LOSS }
traffic = [
    { name = "near", kind = "message", from = "carrier", to = "planner", rate = 3000, priority = "control", deadline = "MILLISms" },
    { name = "back", kind = "message", from = "planner", to = "carrier", rate = 3000, priority = "control", deadline = "MILLISms" },
]
"#;

fn busy_zone(millis: u32, loss: f64) -> Scenario {
    let text = BUSY_ZONE.replace("MILLIS", &millis.to_string()).replace("LOSS", &format!("{loss:?}"));
    Scenario::parse("test", &text).unwrap()
}

#[test]
fn a_short_deadline_takes_no_more_packets_than_its_shorter_ticks() {
    let datagrams = |millis| {
        let counts = serde_json::to_value(simulated::count(&busy_zone(millis, 0.0)).unwrap()).unwrap();
        counts["nodes"].as_array().unwrap().iter().map(|it| it["datagrams"].as_u64().unwrap()).sum::<u64>()
    };
    let at_50 = datagrams(50);
    [44, 37, 30, 25].into_par_iter().for_each(|millis| {
        let (sent, allowed) = (datagrams(millis), at_50 * 50 / u64::from(millis) * 4 / 3);
        assert!(sent <= allowed, "{millis} ms: {sent} datagrams, against {at_50} at 50 ms");
    });
}

#[test]
fn one_lost_packet_costs_no_short_deadline_that_shares_packets() {
    [44, 37, 30, 20].into_par_iter().for_each(|millis| {
        let report = simulated::run(&busy_zone(millis, 0.002), None).unwrap();
        let all = report.verdict.traffic.values();
        let (late, sent) = all.fold((0, 0), |sum, it| (sum.0 + it.offered - it.on_time, sum.1 + it.offered));
        // One in 500 would be late if one loss were enough.
        assert!(late * 2_000 <= sent, "{millis} ms: {late} of {sent}");
    });
}
