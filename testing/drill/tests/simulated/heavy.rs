//! A fast link carries large bulk although it loses a datagram now and then.

use tidegate_drill::{report::Conclusion, simulated};
use tidegate_scenario::Scenario;

const HEAVY: &str = r#"
name = "heavy"
warmup = "1s"
duration = "2s"
cluster = { nodes = 3 }
terminal = { zones = 1, carriers = 12, cranes = 2, planners = 30 }
network = { delay = "250us", jitter = "250us", loss = 0.0001 }

[[traffic]]
name = "bulk"
kind = "message"
from = "client"
to = "planner"
rate = 120
priority = "bulk"
deadline = "3s"
bytes = 1000000
target_node = 1
"#;

#[test]
fn a_follower_that_loses_a_datagram_keeps_up_with_a_fast_log() {
    let report = simulated::run(&Scenario::parse("test", HEAVY).unwrap(), None).unwrap();
    let bulk = &report.verdict.traffic["bulk"];
    assert_eq!((bulk.on_time, report.conclusion()), (bulk.offered, Conclusion::PromisesKept), "{report}");
}
