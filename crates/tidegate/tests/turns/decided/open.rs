//! Open bugs of rules and times. Each test is expected to fail.

use tidegate::{Span, prelude::*};

use crate::site::*;

#[test]
#[should_panic(expected = "rests-8")]
fn a_pause_that_one_turn_plans_ends() {
    let mut site = Site::new("");
    site.run(1, &[Step::OwnStopIn(1000), Step::ResumeIn(2000)]);
    site.sim.run_for(secs(3));
    assert_eq!(site.latch(1).stops, 1);
    assert!(!site.latch(1).stopped, "rests-8");
}

#[test]
#[should_panic(expected = "turns-13")]
fn a_heartbeat_that_runs_in_time_in_a_slow_group_meets_its_watchdog() {
    let mut site = Site::new(
        "demand = [{ after = 'tick', expect = 'permit', within = '500ms', \
                     otherwise = { send = 'stop', deadline = '20ms' } }]",
    );
    assert!(site.passes(0, &Tick::default()));
    site.sim.run_for(millis(250));
    let slow = Chat { steps: vec![Step::Spend(350)] };
    let group = Group::atomic().with(site.at[0], &Permit::default()).with(site.at[1], &slow);
    site.sim.session(|it| it.sender(5).send_group(group, control(5000))).unwrap();
    site.sim.run_for(secs(2));
    let machine = site.state(0);
    assert!(machine.time_of("permit").0 - machine.time_of("tick").0 < Span::millis(450).0);
    assert_eq!(site.latch(0).stops, 0, "turns-13");
}

#[test]
#[should_panic(expected = "known-28")]
fn a_client_cannot_skip_a_wait_by_saying_that_it_sent_earlier() {
    let mut site = Site::new("window = [{ message = 'drive', not_before = '500ms' }]");
    site.sim.send(site.at[1], &Drive::default(), Terms { backdate: Span::millis(500), ..control(2000) });
    site.sim.run_for(millis(200));
    assert_eq!(site.state(1).count("drive"), 0, "known-28");
}
