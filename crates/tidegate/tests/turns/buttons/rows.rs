//! A stop stands by itself, with its scope and its holder, until a resume that may end it.

use tidegate::prelude::*;

use super::zone::*;

const PAIRED: [Pairing; 3] = [Pairing::Field, Pairing::Sender, Pairing::Key];

#[test]
fn a_leaver_keeps_each_stop_though_no_rule_binds_it() {
    for pairing in PAIRED {
        let mut zone = Zone::new(YARD, pairing);
        (0..2).for_each(|button| zone.stop(button, "yard"));
        zone.leave(4, "yard");
        assert_eq!(zone.holders(4), ["button-0", "button-1"], "{pairing:?}");
        zone.resume_alone(0, 4);
        assert!(!zone.moves(4, 1) && !zone.creeps(4), "{pairing:?}");
        zone.resume_alone(1, 4);
        assert!(zone.moves(4, 1), "{pairing:?}");
    }
}

#[test]
fn the_resume_of_a_set_ends_no_stop_of_a_set_that_was_left_nor_of_the_machine_alone() {
    for (pairing, has_left) in
        [Pairing::Field, Pairing::Sender].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let mut zone = Zone::new(YARD, pairing);
        zone.join(4, "quay");
        zone.stop(0, "quay");
        if has_left {
            zone.stop(0, "yard");
            zone.leave(4, "yard");
        } else {
            zone.stop_alone(0, 4);
        }
        zone.resume(0, "quay");
        assert!(!zone.moves(4, 0) && !zone.creeps(4), "{pairing:?} {has_left}");
        zone.resume_alone(0, 4);
        assert!(zone.moves(4, 0), "{pairing:?} {has_left}");
    }
}

#[test]
fn one_lane_that_is_stopped_in_two_sets_needs_both_resumes() {
    for yard in [YARD, FIXED_YARD] {
        let mut zone = Zone::new(yard, Pairing::Key);
        zone.join(3, "quay");
        SETS.into_iter().for_each(|set| zone.press(0, set, &Stop { by: "0".into() }));
        zone.press(0, "quay", &Resume { by: "0".into() });
        assert_eq!([0, 1].map(|lane| zone.moves(3, lane)), [false, true], "{yard}");
        zone.resume(0, "yard");
        assert!(zone.moves(3, 0), "{yard}");
    }
}

#[test]
fn an_edit_that_renames_or_adds_an_interlock_ends_no_stop() {
    let second = "[[synchronizer]]\nname = 'second'\nscope = ['rig']
         interlock = [{ message = 'drive', after = 'stop', until = 'resume', paired_by = '@sender' }]";
    for (first, holders) in [(Pairing::Sender, [0, 0]), (Pairing::None, [0, 1])] {
        let mut zone = Zone::new(FIXED_YARD, Pairing::Sender);
        holders.into_iter().zip(SETS).for_each(|(button, set)| zone.stop(button, set));
        zone.edit_with(FIXED_YARD, first, second);
        zone.resume(0, "yard");
        assert!(!zone.creeps(2) && zone.holders(2).len() == 1, "{first:?}");
        zone.resume(holders[1], "quay");
        assert!(zone.creeps(2), "{first:?}");
    }
}

/// Only the first zone knows of the stop, and the edit adds a member in the second.
#[test]
fn a_new_member_takes_no_resume_while_it_may_lack_a_stop() {
    let mut zone = Zone::new("members = ['rig/0']", Pairing::Sender);
    zone.stop(1, "yard");
    let cut = zone.edit_apart("members = ['rig/0', 'rig/5']", Pairing::Sender);
    zone.signals(5);
    zone.resume_alone(0, 5);
    assert!(!zone.signals(5).contains(&"unbrake"));
    zone.sim.world().heal(cut);
    zone.sim.run_for(secs(3));
    assert_eq!(zone.holders(5), ["button-1"]);
    zone.resume(1, "yard");
    assert!(zone.moves(5, 0));
}

#[test]
fn a_stop_that_is_no_trip_keeps_its_set_too() {
    let mut zone = Zone::without_trips(YARD, Pairing::Sender);
    zone.join(3, "quay");
    SETS.into_iter().for_each(|set| zone.stop(0, set));
    zone.resume(0, "quay");
    assert!(!zone.moves(3, 0));
    zone.resume(0, "yard");
    assert!(zone.moves(3, 0));
}

#[test]
fn a_key_may_resume_a_leaver_that_it_holds_and_ends_only_its_own_stop_there() {
    let mut zone = Zone::new(YARD, Pairing::Sender);
    zone.issue_key(0, &["stop", "resume"], Some(&["yard"]));
    zone.issue_key(1, &["stop"], None);
    zone.stop(0, "yard");
    [3, 4].into_iter().for_each(|rig| zone.leave(rig, "yard"));
    zone.sim.run_for(secs(2));
    // No rule binds these two, so any key that names them could end such a stop.
    [1, 3].into_iter().for_each(|rig| zone.stop_alone(1, rig));
    // The second of these is let in while the first has yet to end the key's own stop.
    let (to, resume) = (zone.rig(3), Resume { by: "0".into() });
    zone.act(0, |it| [(); 2].map(|()| it.send(to, &resume, urgent()).unwrap()));
    [1, 3, 4].into_iter().for_each(|rig| zone.resume_alone(0, rig));
    assert_eq!([1, 3, 4].map(|rig| zone.creeps(rig)), [false, false, true]);
    assert_eq!(zone.holders(3), ["button-1"]);
}

#[test]
fn any_resume_ends_an_alarms_stop_and_no_other_holders() {
    for yard in [YARD, FIXED_YARD] {
        let mut zone = Zone::with_watchdog(yard, Pairing::Sender).with_plain_keys();
        zone.creep(0);
        zone.sim.run_for(secs(1));
        zone.stop_alone(1, 4);
        assert!(!zone.moves(3, 0), "{yard}");
        zone.resume(0, "yard");
        assert_eq!([3, 4].map(|rig| zone.moves(rig, 0)), [true, false], "{yard}");
        if yard == YARD {
            zone.join(5, "yard");
            assert!(zone.moves(5, 0), "the set's stop has ended too");
        }
    }
}

#[test]
fn a_stop_that_no_rule_has_paired_leaves_nothing_behind_in_a_zone_that_would() {
    let mut zone = Zone::under(YARD, Pairing::Sender, "'yard'", 0);
    zone.end_default_stops();
    zone.stop_alone(0, 1);
    zone.resume_alone(1, 1);
    zone.join(1, "yard");
    assert!(zone.moves(1, 0) && zone.holders(1).is_empty());
}

/// The old resume waits for the link, and the stop that follows it reaches the member only by way of the set.
#[test]
fn a_stop_that_passes_a_stopped_member_by_still_outdates_an_earlier_resume() {
    let mut zone =
        Zone::new("members = ['rig/0', 'rig/3'], may_join = ['rig'], kept_by = ['rig/3']", Pairing::Sender);
    zone.stop(0, "yard");
    zone.sim.run_for(secs(1));
    let cut = zone.cut_off(0, 0..3);
    zone.send(0, "yard", &Resume { by: "0".into() }, Terms::safety(secs(8)));
    zone.sim.run_for(millis(200));
    // A second process with the same key, which reaches only the other member.
    zone.issue_key(0, &["stop", "resume"], None);
    let (first, other) = (zone.buttons[0], zone.rig(3));
    zone.cut_off(0, 0..3);
    zone.stop(0, "yard");
    zone.sim.run_for(secs(1));
    zone.sim.world().kill(tidegate::proto::Peer::Client(first));
    zone.sim.world().heal(cut);
    zone.sim.run_for(secs(3));
    assert!(zone.sim.latch(other).is_stopped && !zone.moves(0, 0));
}
