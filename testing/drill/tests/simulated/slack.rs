//! Short deadlines leave room for a lost packet.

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
