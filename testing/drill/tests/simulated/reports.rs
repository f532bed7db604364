//! A drill's report claims no more than happened.

use rayon::prelude::*;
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
    run(TERMINAL, faults)
}

fn run(terminal: &str, faults: &str) -> Report {
    simulated::run(&Scenario::parse("test", &format!("{terminal}fault = [{faults}]")).unwrap(), None).unwrap()
}

fn charged(report: &Report) -> Vec<u64> {
    report.verdict.faults.iter().map(|fault| fault.stops_charged).collect()
}

fn failed(report: &Report) -> u64 {
    report.verdict.traffic["stop"].offered - report.verdict.traffic["stop"].on_time
}

/// The failed stops in the table's row `no fault`.
fn of_no_fault(report: &Report) -> u64 {
    let text = report.to_string();
    let row = text.lines().find_map(|line| line.strip_prefix("no fault")).unwrap();
    row.split_whitespace().next().unwrap().parse().unwrap()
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
    assert_eq!(unbraked, stops.offered - stops.brakes.as_ref().unwrap().wholly_braked, "{report}");
}

#[test]
fn what_a_lossy_network_fails_is_charged_to_no_fault() {
    let lossy = format!("{TERMINAL}network = {{ loss = 0.15, delay = '4ms', jitter = '3ms' }}\n");
    for fault in [
        "{ at = '1s', do = 'clock-step', nodes = [5], by = '1s', lasts = '100ms' }",
        "{ at = '0s', do = 'clock-drift', nodes = 'all', ppm = 20 }",
    ] {
        let report = run(&lossy, fault);
        assert!(failed(&report) > 60 && charged(&report) == [0], "{report}");
        assert_eq!(of_no_fault(&report), failed(&report));
    }
    // A fault that takes time is charged by chance in some runs, so one seed says little.
    let slow = "{ at = '1s', do = 'slow-disk', nodes = [5], delay = '10us', lasts = '2s' }";
    let reports = Vec::from_iter((0..10).map(|seed| run(&format!("seed = {seed}\n{lossy}"), slow)));
    let charges = Vec::from_iter(reports.iter().map(|report| charged(report)[0]));
    for report in &reports {
        assert!(failed(report) > 60, "{report}");
        assert_eq!(of_no_fault(report), failed(report) - charged(report)[0], "{report}");
    }
    assert!(charges.iter().filter(|&&it| it > 0).count() <= 2, "{charges:?}");
    assert!(charges.iter().sum::<u64>() <= 4, "{charges:?}");
    let report = run(&lossy, "{ at = '1s', do = 'kill', nodes = 'zone:0', lasts = '2s' }");
    assert!((10..failed(&report) - 60).contains(&charged(&report)[0]), "{report}");
}

#[test]
fn a_fault_is_not_charged_with_the_outage_in_which_it_strikes() {
    let report = drill(
        "{ at = '1s', do = 'kill', nodes = [0, 1], lasts = '3s' },
         { at = '2s', do = 'slow-disk', nodes = [2], delay = '10us', lasts = '500ms' }",
    );
    assert_eq!(charged(&report), [failed(&report), 0], "{report}");
}

#[test]
fn the_fault_that_takes_the_quorum_is_charged_and_not_the_one_before() {
    let report = drill(
        "{ at = '1s', do = 'kill', nodes = [0], lasts = '3s' }, { at = '2s', do = 'kill', nodes = [1], lasts = '1s' }",
    );
    assert!(failed(&report) > 10 && charged(&report)[0] <= 2 && charged(&report)[1] > 10, "{report}");
}

#[test]
fn a_dead_sender_is_charged_with_its_stops_to_other_zones() {
    let far = TERMINAL.replace("rate = 50", "rate = 50, local = 0.0");
    let report = run(&far, "{ at = '1s', do = 'kill-client', nodes = [0], lasts = '2s' }");
    assert!(failed(&report) > 10 && charged(&report) == [failed(&report)], "{report}");
}

#[test]
fn a_fault_that_no_stop_met_has_no_outage_but_its_cost_to_the_rest() {
    let moves = TERMINAL
        .replace(r#"kind = "stop", from = "client""#, r#"kind = "message", from = "client", to = "planner""#);
    let moves = moves.replace("safety", "control").replace("20ms", "100ms");
    let report = run(&moves, "{ at = '1s', do = 'kill', nodes = 'zone:0', lasts = '2s' }");
    let fault = &report.verdict.faults[0];
    assert!(failed(&report) > 10 && fault.others_charged == failed(&report), "{report}");
    assert_eq!((fault.stops_due, fault.charged_outage_ms), (0, None));
}

#[test]
fn a_stop_that_missed_some_machines_is_not_called_braked() {
    for fault in ["do = 'kill-gateway'", "do = 'pause-gateway', lasts = '2s'"] {
        let report = drill(&format!("{{ at = '1s', nodes = [0, 1], {fault} }}"));
        let (text, charged) = (report.to_string(), report.verdict.faults[0].not_braked_charged.unwrap());
        assert!(charged > 10 && text.contains(&format!(" {charged} did NOT brake")), "{report}");
        assert!(!text.contains("(100%) braked") && !report.to_html().contains("class=\"kept\""), "{report}");
    }
}

#[test]
fn failures_that_are_too_few_to_judge_have_an_unknown_cause() {
    let lossy = TERMINAL.replace("rate = 50", "rate = 20")
        + "network = { loss = 0.05, delay = '2ms', jitter = '2ms' }\n";
    let fault = "{ at = '1s', do = 'slow-disk', nodes = 'all', delay = '10us', lasts = '2s' }";
    let mut reports = (0..40).map(|seed| run(&format!("seed = {seed}{lossy}"), fault));
    let report = reports.find(|it| it.verdict.faults[0].unclear[0] > 0).expect("a doubtful run");
    let text = report.to_string();
    let count = |row| {
        let cells = text.lines().find_map(|line| line.strip_prefix(row)).unwrap();
        cells.split_whitespace().next().unwrap().parse::<u64>().unwrap()
    };
    assert_eq!(count("unknown") + count("no fault"), failed(&report), "{report}");
}

#[test]
fn an_early_fault_is_charged_with_what_fails_only_after_it() {
    let lifts = r#"[{ name = "lift", kind = "lift", from = "planner", rate = 10, priority = "control", deadline = "100ms" }, "#;
    (1..=6).into_par_iter().for_each(|seed| {
        let terminal =
            format!("seed = {seed}{}", TERMINAL.replace('[', lifts).replace("cranes = 2", "cranes = 4"));
        let report = run(&terminal, "{ at = '500ms', do = 'kill-gateway', nodes = [0, 1] }");
        let lifts = &report.verdict.traffic["lift"];
        assert!(lifts.on_time < lifts.valid, "{report}");
        assert_eq!(report.verdict.faults[0].others_charged, lifts.valid - lifts.on_time, "{report}");
    });
}

#[test]
fn damage_that_lasts_is_charged_to_its_cause_and_not_to_a_later_fault() {
    let moves = r#"{ name = "move", kind = "message", from = "client", to = "equipment", rate = 100, priority = "control", deadline = "100ms" }, "#;
    let terminal = TERMINAL.replace("6s", "16s").replace("traffic = [", &format!("traffic = [{moves}"));
    let report = run(
        &terminal,
        "{ at = '3s', do = 'wipe', nodes = [0, 1, 2], lasts = '500ms' },
         { at = '12s', do = 'pause', nodes = [4], lasts = '30ms' }",
    );
    let (moves, [wipe, pause]) = (&report.verdict.traffic["move"], &report.verdict.faults[..]) else {
        panic!()
    };
    assert!(moves.timeline[14].on_time < moves.timeline[14].valid, "the damage has ended: {report}");
    assert!(failed(&report) > 100 && wipe.stops_charged * 100 >= failed(&report) * 95, "{report}");
    assert!(wipe.others_charged * 100 >= (moves.valid - moves.on_time) * 95, "{report}");
    assert_eq!((pause.stops_charged, pause.others_charged), (0, 0), "{report}");
}

#[test]
fn a_stop_that_was_confirmed_but_did_not_brake_is_marked_as_not_on_time() {
    let report = drill("{ at = '4s', do = 'kill-gateway', nodes = [0, 1] }");
    let (stops, page) = (&report.verdict.traffic["stop"], report.to_html());
    let brakes = stops.brakes.as_ref().unwrap();
    let unbraked = stops.offered - brakes.wholly_braked;
    assert!(failed(&report) == 0 && unbraked > 10, "{report}");
    assert!(brakes.not_braked_at_s.iter().all(|&at| (3.9..6.0).contains(&at)), "{brakes:?}");
    assert!(
        page.contains(&format!("Not on time: {unbraked} did not brake every machine in time.")),
        "{page}"
    );
    assert!(page.matches("<circle").count() > 10 && !drill("").to_html().contains("<circle"));
}

#[test]
fn a_report_tells_of_resumes_that_failed_though_every_stop_was_on_time() {
    let terminal = TERMINAL.replace("rate = 50", "rate = 5, stop = '1s', resume_after = '2s'");
    let report = run(&terminal, "{ at = '1500ms', do = 'pause', nodes = 'all', lasts = '2s' }");
    let resumes = report.verdict.traffic["stop"].resumes_failed;
    assert!(failed(&report) == 0 && resumes > 0, "{report}");
    assert!(report.to_string().ends_with(&format!("Resumes that were not confirmed in time: {resumes}.")));
    assert!(!report.to_html().contains("class=\"kept\""));
    // At this rate stops supersede many resumes, and rightly.
    let report = run(&TERMINAL.replace("rate = 50", "rate = 50, resume_after = '20ms'"), "");
    let stops = &report.verdict.traffic["stop"];
    assert!(stops.resumed < stops.offered && stops.resumes_failed == 0, "{report}");
}
