//! Backups beside a terminal's load.

use std::{path::Path, time::Duration};

use tidegate_drill::{report::Conclusion, simulated};
use tidegate_scenario::Scenario;

/// Runs `two-zones-equipment` without its faults, and takes a backup each second.
fn back_up_for(seconds: u64) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/two-zones-equipment.toml");
    let text = std::fs::read_to_string(path).unwrap();
    let (warmup, duration) = (Duration::from_millis(300), Duration::from_secs(seconds));
    let scenario =
        Scenario { warmup, duration, faults: Vec::new(), ..Scenario::parse("backups", &text).unwrap() };
    let starts = Vec::from_iter((0..seconds).map(Duration::from_secs));
    let (report, backups) = simulated::run_with_backups(&scenario, &starts).unwrap();
    println!("{report}");
    assert_eq!(report.conclusion(), Conclusion::PromisesKept);
    assert!(backups.len() == starts.len() && backups.iter().all(|it| it.is_whole && it.setbacks.is_empty()));
    let stops = &report.verdict.traffic["zone-stop"];
    assert!(stops.valid > 50 * seconds && stops.on_time == stops.valid);
}

#[test]
fn a_backup_beside_two_zones_of_equipment_fails_no_stop() {
    back_up_for(1);
}

#[test]
#[ignore = "takes minutes"]
fn nor_do_thirty() {
    back_up_for(30);
}
