//! What the runtime owes ends in a turn that counts, or in a report.

use tidegate::{NodeId, Span, prelude::*};

use crate::site::*;

fn still_ticks(site: &mut Site) -> bool {
    site.sim.run_for(secs(12));
    let before = site.state(0).count("tick");
    site.sim.run_for(secs(1));
    site.state(0).count("tick") >= before + 8
}

#[test]
fn a_periodic_timer_that_fails_is_reported_once_and_goes_on() {
    let mut site = Site::new("");
    site.run(0, &[Step::Every(100)]);
    site.defects.set("tick", u32::MAX);
    site.sim.run_for(secs(20));
    assert!(site.passes(0, &Drive::default()), "it holds up nothing else");
    site.defects.set("tick", 0);
    assert!(still_ticks(&mut site));
    assert_eq!(timer_reports(&site.state(0)), ["handler_failed"]);
}

#[test]
fn a_pause_in_a_timers_turn_is_not_a_hang() {
    for (pause, step) in [11, 15, 40].into_iter().flat_map(|pause| (1..4).map(move |step| (pause, step))) {
        let mut site = Site::new("");
        site.run(0, &[Step::Every(100)]);
        site.sim.world().kill(node(2));
        site.sim.run_for(secs(1));
        site.sim.world().pause_in_job(NodeId(0), step, Span::secs(pause));
        site.sim.run_for(secs(pause as u64 + 2));
        site.sim.world().restart(NodeId(2));
        assert!(still_ticks(&mut site), "a pause of {pause} s at step {step}");
        assert_eq!(site.state(0).reports, []);
    }
}

#[test]
fn a_timer_that_hangs_twice_is_reported_and_leaves_its_actor_a_thread() {
    let mut site = Site::new("");
    site.run(0, &[later("tick", 10, 10, &[Step::Spend(3_600_000)])]);
    site.sim.run_for(secs(30));
    assert_eq!(timer_reports(&site.state(0)), ["handler_failed"; 2]);
}

#[test]
fn a_hook_or_a_report_that_fails_is_tried_again() {
    for hook in ["start", "joined", "unanswered", "outcome"] {
        let defects = Defects::default();
        defects.set(hook, 3);
        defects.set("park", 1);
        let mut site = Site::with("machine", "", defects);
        site.run(0, &[Step::Ask(1), Step::Join("south".into()), later("park", 10, 10, &[])]);
        site.sim.run_for(secs(5));
        let machine = site.state(0);
        assert_eq!(["start", "joined", "unanswered"].map(|hook| machine.count(hook)), [1; 3], "{hook}");
        assert_eq!(machine.reports.len(), if matches!(hook, "start" | "outcome") { 1 } else { 2 }, "{hook}");
    }
}

#[test]
fn a_start_that_keeps_failing_is_reported_to_its_actor() {
    let defects = Defects::default();
    defects.set("start", u32::MAX);
    assert_eq!(timer_reports(&Site::with("machine", "", defects).state(0)), ["handler_failed"]);
}

#[test]
fn a_report_that_fails_holds_up_no_other() {
    let mut site = Site::new("");
    site.defects.set("park", 1);
    site.defects.set("outcome", 7);
    site.run(0, &[later("park", 10, 0, &[])]);
    site.sim.run_for(millis(800));
    site.defects.set("tick", 1);
    site.run(0, &[later("tick", 10, 0, &[])]);
    site.sim.run_for(millis(50));
    assert_eq!(site.state(0).reports.len(), 1);
    site.sim.run_for(secs(1));
    assert_eq!(site.state(0).reports.len(), 2);
}

#[test]
fn only_the_turn_that_makes_the_state_too_large_fails() {
    let mut site = Site::new("");
    let steps = |number| if number == 5 { vec![Step::Weigh(5 << 20)] } else { Vec::new() };
    let sent: Vec<_> = (0..20)
        .map(|number| site.sim.send(site.at[0], &Chat { steps: steps(number) }, Terms::normal(secs(2))))
        .collect();
    let failed: Vec<_> = (0..20).filter(|&number| !site.sim.outcome(sent[number]).is_delivered()).collect();
    assert_eq!(failed, [5]);
}

#[test]
fn both_bounds_on_elapsed_time_hold_through_a_power_cut() {
    let mut site = Site::new("");
    let began = site.sim.now();
    assert!(site.passes(0, &Park::default()));
    site.sim.run_for(secs(2));
    site.black_out(secs(4));
    site.sim.run_for(secs(3));
    assert!(site.passes(0, &Drive::default()));
    let (took, machine) = (Span::from(site.sim.now() - began), site.state(0));
    let age = machine.time_of("drive") - machine.time_of("park");
    assert!(Span::secs(3) < age.least && age.least < took && took - Span::millis(200) < age.most, "{age:?}");
}

#[test]
fn a_crossing_that_is_called_off_leaves_its_actor_where_it_was() {
    let [join, leave] = [Step::Join, Step::Leave].map(|step| move |set: &str| step(set.into()));
    let cases = [
        (300, 0, vec![leave("south")], [true, false, false]),
        // The join is confirmed, but the actor has not heard.
        (2500, u32::MAX, vec![leave("south")], [true, false, false]),
        (300, 0, vec![leave("south"), join("east")], [false, false, true]),
        (300, 0, vec![leave("north"), leave("south")], [false; 3]),
    ];
    for (after, failures, steps, wanted) in cases {
        let mut site = Site::new("");
        site.defects.set("joined", failures);
        site.run(0, &[join("south"), leave("north")]);
        site.sim.run_for(millis(after));
        site.run(0, &steps);
        site.sim.run_for(secs(3));
        let reached = ["north", "south", "east"].map(|set| {
            let reports = site.sim.broadcast(site.sim.set(set), &Stop {}, safety());
            reports.iter().any(|report| report.to == site.at[0].into() && report.is_delivered())
        });
        assert_eq!(reached, wanted, "{steps:?} after {after} ms");
    }
}

#[test]
fn a_new_leader_takes_on_owed_reports_in_slices_and_each_is_told_once() {
    const REPORTS: usize = 3000;
    let mut site = Site::new("");
    site.run(1, &[Step::Retire]);
    let mut steps = vec![Step::Tell { to: 1, release: 0, limited: false }; REPORTS];
    // This turn keeps the actor from its reports.
    steps.push(later("park", 0, 0, &[Step::Spend(900)]));
    site.run(0, &steps);
    site.sim.run_for(millis(500));
    let world = site.sim.world();
    world.kill(node(0));
    let (mut before, mut rises, end) = (world.footprint(), Vec::new(), world.now() + Span::millis(500));
    while world.step(end) {
        let after = world.footprint();
        rises.extend(after.growth_since(&before).get("scheduled reports"));
        before = after;
    }
    assert!(rises.iter().sum::<u64>() > 2000 && rises.iter().all(|&rise| rise <= 1024), "{rises:?}");
    site.sim.run_for(secs(3));
    assert_eq!(site.state(0).reports.len(), REPORTS);
}

#[test]
fn a_held_send_ahead_of_many_that_were_never_answered_does_not_end_its_stream() {
    let mut site = Site::apart("");
    let terms = control(40_000).release(secs(30));
    let held = site.sim.session(|it| it.sender(6).send(site.at[1], &Chat::default(), terms)).unwrap();
    site.sim.run_for(secs(1));
    (3..6).for_each(|number| site.sim.world().pause(node(number)));
    let lost = |site: &mut Site| {
        site.sim.session(|it| it.sender(5).send(site.at[1], &Chat::default(), control(10_500))).unwrap()
    };
    (0..300).for_each(|_| _ = lost(&mut site));
    site.sim.run_for(secs(14));
    (3..6).for_each(|number| site.sim.world().resume(node(number)));
    site.sim.run_for(secs(2));
    (1..3).for_each(|machine| assert!(site.sim.deliver(site.at[machine], &Stop {}, safety()).is_delivered()));
    assert!(site.sim.outcome(held).is_delivered());
}
