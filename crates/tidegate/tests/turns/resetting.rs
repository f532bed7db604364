//! Several turns, or several changes of one turn, meet at one timer.

use tidegate::prelude::*;

use crate::site::*;

/// What an ordinary turn and a safety turn do to the timer, and whether it rings if the safety turn is the later.
const CLASHES: [(Step, Option<u64>, bool); 3] = [
    (Step::CallOff, Some(2000), true),
    (Step::StopIn(60_000), Some(2000), true),
    (Step::StopIn(2000), None, false),
];

fn rings_after(site: &mut Site, after: Option<u64>) -> bool {
    site.sim.session(|it| it.sender(5).send(site.at[0], &Arm(after), Terms::safety(secs(1)))).unwrap();
    site.sim.run_for(secs(4));
    site.latch(2).stopped
}

#[test]
fn a_safety_turns_timer_holds_over_that_of_a_turn_that_began_before_it() {
    for ((step, after, rings), bytes) in CLASHES.into_iter().flat_map(|it| [(it.clone(), 0), (it, 100_000)]) {
        let mut site = Site::new("");
        let steps = vec![step.clone(), Step::Spend(200), Step::Weigh(bytes)];
        site.sim.send(site.at[0], &Park { steps }, control(2000));
        site.sim.run_for(millis(100));
        assert_eq!(rings_after(&mut site, after), rings, "{step:?} with {bytes} bytes");
        assert_eq!(site.state(0).count("park"), 1);
    }
}

#[test]
fn a_groups_turn_has_the_last_word_on_a_timer_only_if_it_saw_the_safety_turn() {
    let mut seen = [0; 2];
    for ((step, after, rings), moment) in
        CLASHES.into_iter().flat_map(|it| (0..120).map(move |n| (it.clone(), n * 500)))
    {
        let mut site = Site::new("");
        let group = Group::atomic()
            .with(site.at[0], &Park { steps: vec![step.clone()] })
            .with(site.at[1], &Park::default());
        site.sim.session(|session| session.send_group(group, control(500))).unwrap();
        site.sim.run_for(micros(moment));
        // The verdict has to wait for a takeover, of the turn's own shard or of the other.
        site.sim.world().kill(node((moment / 500 % 2) as u32));
        let (rang, machine) = (rings_after(&mut site, after), site.state(0));
        if machine.count("park") == 1 {
            assert_eq!(rang, rings == (machine.arms_seen == 0), "{step:?} at {moment} us");
            seen[machine.arms_seen as usize] += 1;
        }
    }
    assert!(seen.iter().all(|&count| count > 0), "{seen:?}");
}

#[test]
fn a_timer_that_a_large_turn_or_a_group_cancels_and_sets_again_runs_once() {
    for in_group in [false, true] {
        let mut site = Site::new("");
        assert!(site.passes(0, &Park { steps: vec![Step::Many { count: 1, after: 60_000 }] }));
        let weight = Step::Weigh(if in_group { 0 } else { 100_000 });
        let again = Park { steps: vec![Step::Cancel(0), Step::Many { count: 1, after: 20 }, weight] };
        let group = Group::atomic().with(site.at[0], &again).with(site.at[1], &Park::default());
        assert!(if in_group {
            site.sim.deliver_group(group, control(500)).is_delivered()
        } else {
            site.passes(0, &again)
        });
        site.sim.run_for(secs(1));
        assert_eq!(site.state(0).chats, 1);
    }
}

#[test]
fn a_timer_that_is_set_again_in_the_large_batch_of_its_own_turn_runs_once_more() {
    let mut site = Site::new("");
    assert!(site.passes(0, &Park { steps: vec![Step::Many { count: 1, after: 50 }] }));
    site.sim.send(site.at[0], &Park { steps: vec![Step::Spend(100)] }, control(500));
    site.sim.run_for(millis(30));
    let again = Park { steps: vec![Step::Many { count: 1, after: 20 }, Step::Weigh(100_000)] };
    site.sim.session(|it| it.sender(5).send(site.at[0], &again, control(900))).unwrap();
    site.sim.run_for(secs(1));
    assert_eq!(site.state(0).chats, 2);
}

#[test]
fn a_timers_failure_is_told_once_however_many_leaders_try_it() {
    let mut site = Site::new("");
    site.defects.set("tick", u32::MAX);
    site.run(0, &[later("tick", 10, 0, &[])]);
    site.sim.run_for(secs(1));
    site.black_out(secs(1));
    site.sim.run_for(secs(1));
    assert_eq!(timer_reports(&site.state(0)), ["handler_failed"]);
    site.run(0, &[later("tick", 10, 0, &[])]);
    site.sim.run_for(secs(1));
    assert_eq!(timer_reports(&site.state(0)), ["handler_failed"; 2]);
}

#[test]
fn a_safety_timer_that_cancels_its_own_key_holds_over_an_earlier_turn() {
    let mut site = Site::new("");
    site.run(0, &[Step::FuseIn(100)]);
    site.run(0, &[Step::FuseIn(1000), Step::Spend(300)]);
    site.sim.run_for(secs(2));
    assert_eq!(site.latch(0).stops, 1);
}
