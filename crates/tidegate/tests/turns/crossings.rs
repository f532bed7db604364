//! Who is in which set, after crossings that are called off, edits and restores.

use tidegate::{Grant, NodeId, Outcome, prelude::*};
use tidegate_sim::DiskImage;

use crate::yard::*;

/// Where rig 1, which starts in the quay, ends after these turns.
fn after(turns: &[&[Step]]) -> Vec<&'static str> {
    let mut port = Port::new(YARD, &trip());
    for &steps in turns {
        port.tell(1, steps);
        port.sim.run_for(millis(200));
    }
    port.sets_of(1)
}

#[test]
fn a_refusal_in_the_crossings_own_job_calls_it_off() {
    let turn = [join("yard"), leave("quay"), Step::OnReport(vec![leave("yard")]), Step::SendInVain];
    assert_eq!(after(&[&turn]), ["quay"]);
    assert_eq!(after(&[&[join("yard"), leave("quay"), leave("yard")]]), ["quay"]);
}

#[test]
fn a_second_crossing_that_is_called_off_leaves_the_first_standing() {
    let cross = [join("yard"), leave("quay")];
    assert_eq!(after(&[&cross, &[join("chargers"), leave("yard")], &[leave("chargers")]]), ["yard"]);
    let both_off: [&[Step]; 4] =
        [&cross, &[join("chargers"), leave("yard")], &[leave("chargers")], &[leave("yard")]];
    assert_eq!(after(&both_off), ["quay"]);

    let mut port = Port::new(YARD, &trip());
    port.tell(1, cross);
    port.sim.run_for(millis(300));
    port.sim.send(port.rig(1), &Do(vec![join("quay"), leave("yard")]), patient());
    port.tell(1, [leave("quay")]);
    assert_eq!(port.sets_of(1), ["yard"]);
    assert_eq!(port.sim.state(port.rig(1)).joined, [(port.sim.set("yard"), Default::default())]);
}

#[test]
fn a_leave_belongs_to_its_own_join() {
    let (charge, cross) = ([join("chargers")], [join("yard"), leave("quay")]);
    assert_eq!(after(&[&charge, &cross, &[leave("yard")]]), ["quay", "chargers"]);
    assert_eq!(after(&[&charge, &[join("yard")], &[leave("quay")], &[leave("yard")]]), ["quay", "chargers"]);
    assert_eq!(after(&[&charge, &cross, &[leave("chargers")]]), ["yard"]);
    assert_eq!(after(&[&cross, &[leave("yard"), leave("quay")]]), [""; 0]);
}

#[test]
fn an_added_first_member_is_in_and_stopped_until_it_leaves() {
    let larger = YARD.replace("'rig/4'", "'rig/4', 'rig/1', 'rig/2'");
    let mut port = Port::new(YARD, &trip());
    port.enter(1);
    port.tell(1, [leave("yard")]);
    port.tell(4, [leave("yard")]);
    port.sim.run_for(secs(1));
    assert_eq!(port.broadcast("yard", &Stop::default(), urgent()), 1);
    let disks = port.back_up();
    port.lay_out(&larger, &trip(), disks);
    port.start(0..3);
    let runs =
        [0, 1, 2].map(|rig| port.sim.deliver(port.rig(rig), &Beat, Terms::control(secs(1))).is_delivered());
    assert_eq!(runs, [true, false, false], "the owner's zone is still down");
    let waiting = port.sim.send(port.rig(2), &Beat, Terms::control(secs(9)));
    port.start(3..6);
    assert!(port.sim.outcome(waiting).is_delivered());
    assert_eq!([1, 2, 4].map(|rig| port.sets_of(rig).contains(&"yard")), [true, true, false]);
    assert_eq!([1, 2, 4].map(|rig| port.flags(rig).len()), [1, 1, 0]);
    port.tell(2, [leave("yard")]);
    port.edit(&larger, &trip());
    assert_eq!(port.sets_of(2), [""; 0]);
}

#[test]
fn one_in_a_shard_that_is_new_itself_waits_for_the_owner_too() {
    let mut port = Port::new(YARD, &trip());
    assert_eq!(port.broadcast("yard", &Stop::default(), urgent()), 2);
    let mut disks = port.back_up();
    disks[..3].fill_with(Default::default);
    port.lay_out(&YARD.replace("'rig/4'", "'rig/4', 'rig/2'"), &trip(), disks);
    let runs = |port: &mut Port| {
        [1, 2].map(|rig| port.sim.deliver(port.rig(rig), &Beat, Terms::control(secs(1))).is_delivered())
    };
    crate::edited_sets::start_alone(&mut port, 0..3);
    assert_eq!(runs(&mut port), [true, false]);
    (0..3).for_each(|it| port.sim.world().kill(node(it)));
    port.start(0..3);
    assert_eq!(runs(&mut port), [true, false]);
    port.start(3..6);
    assert_eq!((runs(&mut port), port.flags(2).len()), ([true; 2], 1));
}

#[test]
fn members_and_rolls_agree_after_a_restore_from_different_moments() {
    // The rig's disks and the owner's are from before its join, after that, or after its leave.
    for (rigs, owners) in [(0, 2), (1, 2), (1, 0)] {
        let mut port = Port::new(YARD, &trip());
        let mut copies = vec![port.back_up()];
        for step in [join("yard"), leave("yard")] {
            port.tell(1, [step]);
            port.sim.run_for(secs(3));
            copies.push(port.back_up());
        }
        port.restore(YARD, &trip(), [&copies[rigs][..3], &copies[owners][3..]].concat());
        if rigs == 0 {
            port.enter(1);
        }
        assert_eq!(port.sets_of(1), ["quay", "yard"], "{rigs} {owners}");
    }
}

#[test]
fn a_crossing_ends_though_its_old_sets_owner_is_restored_from_before_it_joined() {
    let mut port = Port::new(YARD, &trip());
    let before = port.back_up();
    port.tell(1, [join("yard")]);
    port.sim.run_for(secs(3));
    port.tell(1, [join("chargers"), leave("yard")]);
    let crossing = port.back_up();
    port.restore(YARD, &trip(), [&crossing[..3], &before[3..]].concat());
    assert!(port.sim.deliver(port.rig(1), &Beat, Terms::control(secs(1))).is_delivered());
    assert_eq!(port.sets_of(1), ["quay", "chargers"]);
}

#[test]
fn a_join_ends_though_no_leader_of_its_shard_lasts_for_a_second() {
    let mut port = Port::new(YARD, &trip());
    port.tell(1, [join("yard")]);
    let shard = port.rig(1).id().shard;
    for _ in 0..4 {
        let leader = port.sim.world().leaders(shard)[0];
        port.sim.world().kill(node(leader.0));
        port.sim.run_for(millis(400));
        port.sim.world().restart(leader);
        port.sim.run_for(millis(400));
    }
    assert_eq!(port.sim.state(port.rig(1)).joined.len(), 1);
}

/// Gives these nodes their older disks, while the others run on.
fn roll_back(port: &mut Port, nodes: std::ops::Range<u32>, disks: Vec<DiskImage>) {
    let world = port.sim.world();
    nodes.clone().for_each(|it| world.kill(node(it)));
    for (it, disk) in (0..).zip(disks).filter(|(it, _)| nodes.contains(it)) {
        world.replace_disk(NodeId(it), disk);
    }
    nodes.for_each(|it| world.restart(NodeId(it)));
}

#[test]
fn an_owner_that_has_lost_a_join_learns_of_it_from_a_shard_that_ran_on() {
    // The join has ended by then, or only the owner has had its part.
    for wait in [3000, 200] {
        let mut port = Port::new(YARD, &trip());
        let before = port.back_up();
        port.tell(1, [join("yard")]);
        port.sim.run_for(millis(wait));
        roll_back(&mut port, 3..6, before);
        port.sim.run_for(secs(6));
        assert_eq!(port.broadcast("yard", &Stop::default(), urgent()), 3, "{wait}");
    }
}

#[test]
fn one_that_waits_to_cross_gets_the_stops_of_a_set_whose_owner_has_lost_it() {
    for changes_leader in [false, true] {
        let mut port = Port::with_a_far_owner(&trip());
        let before = port.back_up();
        port.enter(1);
        (6..9).for_each(|it| port.sim.world().kill(node(it)));
        port.tell(1, [join("dock"), leave("yard")]);
        (0..3).for_each(|it| port.sim.world().kill(node(it)));
        roll_back(&mut port, 3..6, before);
        port.sim.run_for(secs(3));
        (0..3).for_each(|it| port.sim.world().restart(NodeId(it)));
        port.sim.run_for(millis(600));
        if changes_leader {
            port.sim.world().kill(node(1));
        }
        port.sim.run_for(secs(6));
        assert_eq!(port.broadcast("yard", &Stop::default(), urgent()), 3, "{changes_leader}");
        assert_eq!(port.flags(1), [""]);
    }
}

#[test]
fn a_crossing_whose_turn_is_running_when_that_owner_is_heard_still_ends() {
    let mut port = Port::new(YARD, &trip());
    let before = port.back_up();
    port.enter(1);
    let after = port.back_up();
    for lasts in (400..2400).step_by(400) {
        port.lay_out(YARD, &trip(), [&after[..3], &before[3..]].concat());
        port.start(0..3);
        port.sim.send(port.rig(1), &Do(vec![Step::Spend(lasts), join("chargers"), leave("yard")]), patient());
        port.start(3..6);
        assert_eq!(port.sets_of(1), ["quay", "chargers"], "{lasts}");
    }
}

#[test]
fn a_stop_behind_its_senders_join_holds_up_nothing() {
    let mut port =
        Port::new(YARD, &synchronizer("'yard'", "deadline = [{ message = 'stop', within = '20ms' }]"));
    port.sim.send(port.rig(1), &Do(vec![Step::Spend(3), join("yard")]), patient());
    port.sim.send(port.rig(1), &Do(vec![Step::Spend(30)]), patient());
    let (stop, sent) = (port.sim.send(port.rig(1), &Stop::default(), Terms::safety(secs(9))), port.sim.now());
    let outcome = port.sim.outcome(stop).outcome;
    assert!(port.sim.now() - sent < millis(200), "{outcome:?}");
    assert!(matches!(outcome, Outcome::Delivered(_)), "{outcome:?}");
    assert!(port.sim.deliver(port.rig(1), &Stop::default(), urgent()).is_delivered());
}

#[test]
fn a_key_for_a_set_does_not_reach_back_to_a_former_member() {
    let mut port = Port::new(YARD, &trip());
    port.tell(4, [leave("yard")]);
    port.sim.run_for(secs(2));
    let (rigs, long_ago) = ([3, 4].map(|rig| port.rig(rig)), secs(4));
    port.as_client(Grant { targets: Some(vec!["yard".into()]), ..Grant::everything() }, |session| {
        for rig in rigs {
            session.send(rig, &Do(vec![join("chargers")]), patient().backdate(long_ago)).unwrap();
            session.sender(1).send(rig, &Stop::default(), Terms::safety(secs(5)).backdate(long_ago)).unwrap();
            session.sender(0);
        }
    });
    assert_eq!([3, 4].map(|rig| port.sets_of(rig).contains(&"chargers")), [true, false]);
    assert_eq!([3, 4].map(|rig| port.flags(rig).len()), [1, 0]);
}
