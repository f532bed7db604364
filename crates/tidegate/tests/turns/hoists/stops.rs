//! A stop for an endpoint brakes it whoever sends it, and no earlier stop's move follows.

use tidegate::prelude::*;
use tidegate_proto::Peer;

use super::{Alert, Beat, Command, Quay};

fn watchdog(to: &str) -> String {
    format!(
        "demand = [{{ after = 'beat', expect = 'beat', within = '300ms', shared = true, kept_by = ['crane/0'], \
         otherwise = {{ send = 'stop', to = ['{to}'], deadline = '100ms' }} }}]"
    )
}

fn fall_silent(quay: &mut Quay) {
    assert!(quay.sim.deliver(quay.cranes[2], &Beat {}, Terms::control(millis(100))).is_delivered());
    quay.sim.run_for(millis(500));
}

#[test]
fn an_alarm_at_its_default_priority_brakes_at_once_and_no_older_move_follows() {
    for mover in 0..3 {
        let mut quay = Quay::new(&watchdog("belt"));
        quay.work(mover, vec![Command::Lift("belt".into(), 3000)]);
        fall_silent(&mut quay);
        assert_eq!(quay.taken("belt"), ["stop"], "{mover}");
        quay.sim.run_for(secs(5));
        assert_eq!(quay.taken("belt"), [""; 0], "{mover}");
    }
}

#[test]
fn so_does_a_stop_that_an_ordinary_turn_sends_at_control() {
    let permit = "interlock = [{ message = 'work', after = 'halt', until = 'go' }]";
    let cases =
        [("", 0, &["stop"][..]), ("", 20_000, &["go safe", "stop"]), (permit, 0, &["go safe", "stop"])];
    for (mover, (rules, length, expected)) in (0..3).flat_map(|mover| cases.map(|case| (mover, case))) {
        let mut quay = Quay::new(rules);
        quay.work(mover, vec![Command::Lift("belt".into(), 3000)]);
        quay.work(0, vec![Command::Stop("belt".into(), 0, length)]);
        quay.sim.run_for(millis(200));
        assert_eq!(quay.taken("belt"), expected, "{mover} {rules} {length}");
        quay.sim.run_for(secs(5));
        assert_eq!(quay.taken("belt"), [""; 0], "{mover} {rules} {length}");
    }
}

#[test]
fn a_stop_with_a_release_time_ends_the_move_before_it_only_then() {
    let mut quay = Quay::new("");
    quay.work(0, vec![Command::Lift("belt".into(), 0), Command::Stop("belt".into(), 2000, 0)]);
    quay.sim.run_for(secs(1));
    assert_eq!(quay.taken("belt"), ["lift"]);
    quay.sim.run_for(secs(2));
    assert_eq!(quay.taken("belt"), ["stop"]);
}

#[test]
fn a_stop_passes_a_parking_and_a_hold() {
    let troubles: [fn(&mut Quay); 3] =
        [|quay| quay.park(0), |quay| quay.restart_zone(0), |quay| quay.restart_zone(1)];
    for (at, trouble) in troubles.into_iter().enumerate() {
        let mut quay = Quay::new(&watchdog("belt"));
        trouble(&mut quay);
        fall_silent(&mut quay);
        assert_eq!(quay.taken("belt"), ["stop"], "{at}");
        quay.work(0, vec![Command::Stop("belt".into(), 0, 0)]);
        quay.sim.run_for(millis(200));
        assert_eq!(quay.taken("belt"), ["stop"], "{at}");
    }
}

/// A stop whose handler sends the belt these safety commands.
fn alert(quay: &mut Quay, crane: usize, commands: &[Command]) {
    let report = quay.sim.deliver(quay.cranes[crane], &Alert(commands.into()), Terms::safety(millis(100)));
    assert!(report.is_delivered());
}

#[test]
fn a_later_stop_makes_an_earlier_stops_waiting_move_go_safe() {
    let (lower, stop) = (Command::Lower("belt".into()), Command::Stop("belt".into(), 0, 0));
    for (second, waits) in (0..3).flat_map(|second| [(second, 10), (second, 1500)]) {
        let mut quay = Quay::new("");
        quay.set_hung("belt", true);
        alert(&mut quay, 0, std::slice::from_ref(&lower));
        // Beyond the clocks' doubt, in which another shard's stop would become "go safe" too.
        quay.sim.run_for(millis(20));
        alert(&mut quay, second, std::slice::from_ref(&stop));
        quay.sim.run_for(millis(waits));
        quay.set_hung("belt", false);
        quay.sim.run_for(millis(200));
        assert_eq!(quay.taken("belt"), ["go safe", "stop"], "{second} {waits}");
    }
}

#[test]
fn one_stops_commands_all_wait_for_a_busy_program() {
    let mut quay = Quay::new("");
    quay.set_hung("belt", true);
    alert(&mut quay, 0, &[Command::Lower("belt".into()), Command::Stop("belt".into(), 0, 0)]);
    quay.sim.run_for(millis(1500));
    quay.set_hung("belt", false);
    quay.sim.run_for(millis(200));
    assert_eq!(quay.taken("belt"), ["lower", "stop"]);
}

#[test]
fn a_gateway_that_cannot_hear_of_a_later_stop_hands_over_no_old_move_of_the_first() {
    let mut quay = Quay::new("");
    quay.set_hung("belt", true);
    alert(&mut quay, 0, &[Command::Lower("belt".into())]);
    quay.sim.run_for(millis(10));
    let gateway = Peer::Client(quay.gateway("belt").0);
    quay.sim.world().partition([gateway]);
    alert(&mut quay, 0, &[]);
    quay.sim.run_for(millis(200));
    quay.set_hung("belt", false);
    quay.sim.run_for(millis(1));
    assert_eq!(quay.taken("belt"), ["go safe"]);
}
