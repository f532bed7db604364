//! A drill's report claims no more than happened.

use tidegate_drill::{report::Report, simulated};
use tidegate_scenario::Scenario;

const TERMINAL: &str = r#"
name = "small"
warmup = "1s"
duration = "6s"
cluster = { nodes = 6 }
terminal = { zones = 2, carriers = 12, cranes = 2, planners = 6, gateways = true }
traffic = [{ name = "stop", kind = "stop", from = "client", rate = 50, priority = "safety", deadline = "20ms" }]
"#;

fn drill(faults: &str) -> Report {
    simulated::run(&Scenario::parse("test", &format!("{TERMINAL}fault = [{faults}]")).unwrap(), None).unwrap()
}

#[test]
fn a_stop_that_has_no_gateway_left_is_not_braked() {
    let report = drill("{ at = '0s', do = 'kill-gateway', nodes = 'all' }");
    let brakes = report.verdict.traffic["stop"].brakes.as_ref().unwrap();
    assert_eq!((brakes.braked, brakes.brake_p50_ms), (0, None), "{report}");
    assert!(report.to_string().contains("did NOT brake"), "{report}");
}

#[test]
fn each_failed_stop_is_charged_once_and_not_to_a_harmless_fault() {
    let report = drill(
        "{ at = '1s', do = 'kill', nodes = [0, 1], lasts = '1s' },
         { at = '1500ms', do = 'clock-step', nodes = [5], by = '1s' },
         { at = '4s', do = 'partition', nodes = [3, 4], lasts = '1s' }",
    );
    let (stops, faults) = (&report.verdict.traffic["stop"], &report.verdict.faults);
    let [kill, step, partition] = [0, 1, 2].map(|at| faults[at].stops_charged);
    assert!(kill > 0 && step == 0 && partition > 0, "{report}");
    assert_eq!(kill + partition, stops.offered - stops.on_time);
    let unbraked: u64 = faults.iter().filter_map(|fault| fault.not_braked_charged).sum();
    assert_eq!(unbraked, stops.offered - stops.brakes.as_ref().unwrap().braked, "{report}");
}
