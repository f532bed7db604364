//! The most that a scenario may offer.

use tidegate_drill::simulated;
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
