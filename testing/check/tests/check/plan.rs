//! The plan offers what the scenario says.

use std::collections::{BTreeMap, BTreeSet};

use super::*;

fn scenario(keys: &str) -> String {
    format!(
        r#"name = "one"
        seed = 9
        warmup = "1s"
        duration = "9s"
        cluster = {{ nodes = 20 }}
        terminal = {{ zones = 2, carriers = 120, cranes = 6, planners = 100 }}
        traffic = [{{ name = "it", priority = "control", deadline = "100ms", {keys} }}]"#
    )
}

/// Each operation with its targets.
fn offered(keys: &str) -> (Plan, Vec<(Operation, Vec<u32>)>) {
    let plan = plan(&scenario(keys));
    let with_targets = |operation: Operation| {
        let mut targets = Vec::new();
        plan.targets(operation.id, &mut targets);
        (operation, targets)
    };
    let all = operations(&plan, "it").into_iter().map(with_targets).collect();
    (plan, all)
}

#[track_caller]
fn assert_near(count: usize, expected: f64) {
    assert!((count as f64 - expected).abs() < 4.0 * expected.sqrt(), "{count} is not about {expected}");
}

const MESSAGE: &str = r#"kind = "message", from = "carrier", to = "planner", rate = 5000"#;

#[test]
fn every_arrival_keeps_the_rate_and_its_own_rhythm() {
    let moments =
        |all: &[(Operation, Vec<u32>)]| all.iter().map(|it| it.0.due).collect::<BTreeSet<_>>().len();
    let (_, poisson) = offered(MESSAGE);
    assert_near(poisson.len(), 50_000.0);
    assert_near(moments(&poisson), 50_000.0);
    let (_, periodic) = offered(&format!(r#"{MESSAGE}, arrival = "periodic""#));
    assert_eq!((periodic.len(), moments(&periodic)), (417 * 120, 417));
    let (_, bursts) = offered(&format!(r#"{MESSAGE}, arrival = "burst", burst = 10"#));
    assert_near(moments(&bursts), 5000.0);
    assert_eq!(bursts.len(), 10 * moments(&bursts));
}

#[test]
fn a_phase_counts_from_the_end_of_the_warm_up() {
    let (plan, all) = offered(&format!(r#"{MESSAGE}, start = "2s", stop = "3s", target_node = 7"#));
    assert_near(all.len(), 5000.0);
    assert!(
        all.iter().all(|(it, to)| (3000 * MS..4000 * MS).contains(&it.due) && plan.roster.home(to[0]) == 7)
    );
    assert_eq!(plan.busiest_home(3500 * MS), 7);
}

#[test]
fn the_rest_of_local_goes_anywhere() {
    let (plan, all) = offered(&format!("{MESSAGE}, local = 0.8"));
    let zone = |actor| plan.roster.zone(actor);
    let away = all.iter().filter(|(it, to)| zone(plan.sender(it.id).unwrap()) != zone(to[0]));
    assert_near(away.count(), 0.1 * all.len() as f64);
}

#[test]
fn targets_follow_zipf_and_sizes_are_log_uniform() {
    let (plan, all) = offered(&format!("{MESSAGE}, zipf = 1.0, bytes = [100, 10000]"));
    let mut counts = BTreeMap::<u32, usize>::new();
    all.iter().for_each(|(_, to)| *counts.entry(to[0]).or_default() += 1);
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort_by(|a, b| b.cmp(a));
    let first = all.len() as f64 / (1..=100).map(|rank| 1.0 / f64::from(rank)).sum::<f64>();
    assert_near(counts[0], first);
    assert_near(counts[3], first / 4.0);
    let sizes: Vec<_> = all.iter().map(|it| plan.bytes(it.0.id)).collect();
    assert!(sizes.iter().all(|size| (100..=10_000).contains(size)));
    assert_near(sizes.iter().filter(|&&size| size < 1000).count(), all.len() as f64 / 2.0);
}

#[test]
fn a_group_has_distinct_members_over_its_span_however_uneven() {
    let (plan, all) = offered(
        r#"kind = "group", from = "client", to = "equipment", rate = 20, members = 18, span = 17, zipf = 9.0, local = 1.0"#,
    );
    assert_near(all.len(), 200.0);
    for (_, members) in all {
        assert_eq!(BTreeSet::from_iter(&members).len(), 18);
        assert!(BTreeSet::from_iter(members.iter().map(|&it| plan.roster.home(it))).len() >= 17);
    }
}

#[test]
fn a_stop_reaches_all_equipment_of_its_zones() {
    for zones in [1, 2] {
        let (_, all) = offered(&format!(r#"kind = "stop", from = "client", rate = 20, zones = {zones}"#));
        assert_near(all.len(), 200.0);
        assert!(all.iter().all(|(_, to)| BTreeSet::from_iter(to).len() == 63 * zones));
    }
}

#[test]
fn carriers_confirm_lifts_within_the_gap_and_in_order_of_due_time() {
    let (plan, lifts) =
        offered(r#"kind = "lift", from = "client", rate = 500, gap = ["-10ms", "180ms"], unconfirmed = 0.2"#);
    let mut confirmations = BTreeMap::new();
    for carrier in 0..120 {
        let sent: Vec<_> = Schedule::new(&plan, carrier).all().collect();
        assert!(sent.is_sorted() && sent.iter().all(|it| it.due >= 0 && plan.sender(it.id) == Some(carrier)));
        confirmations.extend(sent.iter().map(|it| (it.id.operation(), it.due)));
    }
    let gaps: Vec<_> = lifts.iter().filter_map(|(it, _)| Some(it.due - confirmations.get(&it.id)?)).collect();
    assert_near(lifts.len() - gaps.len(), 0.2 * lifts.len() as f64);
    assert!(gaps.iter().all(|gap| (-10 * MS..=180 * MS).contains(gap)));

    let measured = lifts.iter().filter(|(it, _)| it.due >= 1000 * MS);
    let valid =
        measured.filter(|(it, _)| confirmations.get(&it.id).is_some_and(|due| it.due - due <= 130 * MS));
    assert_eq!(check(&plan, &Run::default(), &[]).traffic["it"].valid, valid.count() as u64);
}

#[test]
fn a_traffic_without_enough_targets_is_an_error() {
    let text = scenario(r#"kind = "message", from = "client", to = "crane", rate = 1, target_node = 9"#);
    let error = Plan::new(&Scenario::parse("test.toml", &text).unwrap()).unwrap_err();
    assert!(error.to_string().contains("`target_node`"));
}
