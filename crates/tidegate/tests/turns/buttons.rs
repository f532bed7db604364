//! A zone is stopped while any of its stops stands.

mod declared;
mod lock_outs;
mod rows;
mod swarm;
mod zone;

use tidegate::prelude::*;

use self::zone::*;

const ALL: [Pairing; 3] = [Pairing::Field, Pairing::Sender, Pairing::Key];

/// The first two buttons have stopped the yard.
fn stopped_twice(yard: &str, pairing: Pairing) -> Zone {
    let mut zone = Zone::new(yard, pairing);
    (0..2).for_each(|button| zone.stop(button, "yard"));
    zone
}

#[test]
fn a_joiner_is_held_until_each_button_has_resumed() {
    for (pairing, yard) in ALL.into_iter().flat_map(|it| [(it, YARD), (it, EMPTY_YARD)]) {
        let mut zone = stopped_twice(yard, pairing);
        zone.join(0, "yard");
        zone.resume(0, "yard");
        zone.join(1, "yard");
        assert_eq!([0, 1].map(|rig| zone.moves(rig, 1)), [false; 2], "{pairing:?} {yard}");
        // Nobody else's resume frees them, however often it comes.
        [0, 2].into_iter().for_each(|button| zone.resume(button, "yard"));
        assert_eq!([0, 1].map(|rig| zone.moves(rig, 1)), [false; 2], "{pairing:?} {yard}");
        zone.resume(1, "yard");
        zone.join(2, "yard");
        assert_eq!(
            [0, 1, 2].map(|rig| zone.moves(rig, 0) && zone.moves(rig, 1)),
            [true; 3],
            "{pairing:?} {yard}"
        );
    }
}

#[test]
fn an_empty_set_remembers_the_button_that_has_not_resumed() {
    for pairing in ALL {
        let mut zone = stopped_twice(EMPTY_YARD, pairing);
        zone.resume(0, "yard");
        zone.black_out();
        zone.join(1, "yard");
        assert!(!zone.moves(1, 1), "{pairing:?}");
        zone.resume(1, "yard");
        assert!(zone.moves(1, 0) && zone.moves(1, 1), "{pairing:?}");
    }
}

#[test]
fn a_joiner_gets_each_stop_with_its_own_fields() {
    let mut zone = stopped_twice(YARD, Pairing::Field);
    zone.join(1, "yard");
    assert_eq!(zone.latch(1).stops, ["0", "1"]);
}

#[test]
fn no_command_passes_between_the_first_resume_and_the_last() {
    for pairing in [Pairing::Field, Pairing::Sender] {
        let mut zone = stopped_twice(YARD, pairing);
        zone.signals(3);
        zone.resume(0, "yard");
        assert!(!zone.latch(3).is_stopped, "the handler has run");
        zone.creep(3);
        assert_eq!(zone.signals(3), ["go safe"], "{pairing:?}");
        zone.resume(1, "yard");
        zone.creep(3);
        assert_eq!(zone.signals(3), ["unbrake", "move"], "{pairing:?}");
    }
}

#[test]
fn one_button_that_has_stopped_two_sets_must_resume_both() {
    let mut zone = Zone::new(YARD, Pairing::Sender);
    zone.join(3, "quay");
    ["yard", "quay"].into_iter().for_each(|set| zone.stop(0, set));
    zone.resume(0, "quay");
    assert!(!zone.moves(3, 0));
    assert_eq!(zone.holders(3), ["button-0"]);
    zone.resume(0, "yard");
    assert!(zone.moves(3, 0));
}

#[test]
fn the_resume_of_one_set_ends_no_stop_of_another_even_if_one_is_fixed() {
    for (pairing, [stopped, other]) in
        [Pairing::Field, Pairing::Sender].into_iter().flat_map(|it| [(it, SETS), (it, ["quay", "yard"])])
    {
        let mut zone = Zone::new(FIXED_YARD, pairing);
        zone.join(3, "quay");
        zone.stop(0, stopped);
        zone.resume(0, other);
        zone.black_out();
        assert!(!zone.moves(3, 0), "{pairing:?} {stopped}");
        assert_eq!(zone.holders(3), ["button-0"]);
        zone.resume(0, stopped);
        assert!(zone.moves(3, 0), "{pairing:?} {stopped}");
        zone.stop(0, stopped);
        zone.resume_alone(0, 3);
        assert!(zone.moves(3, 0), "its own resume frees it in every set");
    }
}

#[test]
fn nor_one_that_a_rules_alarm_has_sent_to_a_set() {
    for yard in [FIXED_YARD, YARD] {
        let mut zone = Zone::with_watchdog(yard, Pairing::Field);
        zone.join(3, "quay");
        assert!(zone.moves(3, 0), "{yard}");
        zone.creep(0);
        zone.sim.run_for(secs(1));
        zone.resume(0, "quay");
        assert!(!zone.moves(3, 0), "the other set's resume has freed it: {yard}");
        zone.resume(0, "yard");
        assert!(zone.moves(3, 0), "{yard}");
    }
}

#[test]
fn a_fixed_sets_stop_awaits_that_set_at_those_whom_an_edit_adds_and_at_those_that_it_takes_out() {
    let mut zone = Zone::new("members = ['rig/3', 'rig/4']", Pairing::Sender);
    [1, 4].into_iter().for_each(|rig| zone.join(rig, "quay"));
    zone.stop(0, "yard");
    zone.edit("members = ['rig/1', 'rig/3']", Pairing::Sender);
    assert!(!zone.moves(4, 0));
    zone.resume(0, "quay");
    assert_eq!([1, 4].map(|rig| zone.moves(rig, 0)), [false, false]);
    zone.resume(0, "yard");
    zone.resume_alone(0, 4);
    assert_eq!([1, 4].map(|rig| zone.moves(rig, 0)), [true, true]);
}

/// The stops fall before and after the primary owner's answer to the joiner.
#[test]
fn a_stop_that_races_a_join_does_not_end_with_its_buttons_resume_of_another_set() {
    for (pairing, wait) in [Pairing::Field, Pairing::Sender].into_iter().cycle().zip((1100..1400).step_by(15))
    {
        let mut zone = Zone::new(YARD, pairing);
        zone.tell(4, Step::Join("quay".into()));
        zone.sim.run_for(millis(wait));
        zone.send(0, "quay", &Stop { by: "0".into() }, urgent());
        zone.sim.run_for(millis(20));
        zone.send(0, "yard", &Resume { by: "0".into() }, urgent());
        zone.sim.run_for(millis(20));
        assert!(!zone.moves(4, 0), "{pairing:?} {wait}");
        zone.sim.run_for(secs(1));
        zone.resume(0, "quay");
        assert!(zone.moves(4, 0), "{pairing:?} {wait}");
    }
}

/// A reboot sets the clock of the primary owner's host far from that of the member's. No earlier resume may pass for a
/// later one.
#[test]
fn a_member_that_a_stop_has_passed_by_gets_it_from_the_set() {
    for (pairing, (rig, primary_owner)) in ALL.into_iter().flat_map(|it| [(it, (0, 3)), (it, (3, 0))]) {
        let yard =
            format!("members = ['rig/0', 'rig/3'], may_join = ['rig'], kept_by = ['rig/{primary_owner}']");
        let mut zone = Zone::new(&yard, pairing);
        zone.reboot(primary_owner);
        zone.resume(1, "yard");
        let cut = zone.cut_off(1, rig..rig + 3);
        zone.stop(1, "yard");
        zone.sim.run_for(secs(1));
        // A fallback node has tripped it. Only the button's own stop is to hold it here.
        zone.end_default_stops();
        zone.resume(0, "yard");
        assert!(!zone.moves(rig, 1), "{pairing:?} {rig}");
        zone.sim.world().heal(cut);
        zone.sim.run_for(secs(2));
        zone.resume(1, "yard");
        assert!(zone.moves(rig, 1), "{pairing:?} {rig}");
    }
}

#[test]
fn members_that_have_had_a_stop_do_not_get_it_again() {
    let mut zone = stopped_twice(YARD, Pairing::Field);
    let before = zone.latch(3).stops;
    zone.resume_alone(1, 3);
    zone.reboot(3);
    zone.reboot(4);
    assert_eq!(zone.latch(3).stops, before);
}

#[test]
fn a_member_that_has_missed_a_resume_keeps_that_stop_standing() {
    let mut zone = Zone::new(YARD, Pairing::Sender);
    zone.join(0, "yard");
    zone.stop(1, "yard");
    let cut = zone.cut_off(1, 0..3);
    zone.resume(1, "yard");
    zone.sim.run_for(secs(1));
    zone.sim.world().heal(cut);
    zone.join(1, "yard");
    zone.resume(0, "yard");
    assert_eq!([0, 1, 3].map(|rig| zone.moves(rig, 0)), [false, false, true]);
    zone.resume(1, "yard");
    assert_eq!([0, 1, 3].map(|rig| zone.moves(rig, 0)), [true; 3]);
}

#[test]
fn one_that_left_stopped_needs_its_holders_resume_and_stops_no_other() {
    let mut zone = stopped_twice(YARD, Pairing::Field);
    zone.leave(4, "yard");
    (0..2).for_each(|button| zone.resume(button, "yard"));
    zone.join(4, "yard");
    zone.join(1, "yard");
    assert_eq!([1, 4].map(|rig| zone.moves(rig, 0)), [true, false]);
    (0..2).for_each(|button| zone.resume_alone(button, 4));
    assert!(zone.moves(4, 0));
}

#[test]
fn a_resume_that_races_a_join_ends_only_its_own_stop() {
    for wait in (900..1700).step_by(40) {
        let mut zone = stopped_twice(YARD, Pairing::Field);
        zone.tell(1, Step::Join("yard".into()));
        zone.sim.run_for(millis(wait));
        zone.resume(0, "yard");
        zone.sim.run_for(secs(2));
        assert!(!zone.moves(1, 0), "{wait}");
        assert_eq!(zone.holders(1), ["button-1"], "{wait}");
    }
}

#[test]
fn the_stop_of_a_first_start_is_not_hidden_by_a_buttons() {
    let mut zone = Zone::at_first_start(EMPTY_YARD, Pairing::Key);
    zone.stop(0, "yard");
    zone.join(1, "yard");
    assert_eq!([0, 1].map(|key| zone.moves(1, key)), [false; 2]);
}

#[test]
fn a_member_that_an_edit_adds_gets_each_stop() {
    let (fixed, dynamic) = ("members = ['rig/3', 'rig/4']", YARD);
    for (pairing, yard) in ALL.into_iter().flat_map(|it| [(it, fixed), (it, dynamic)]) {
        let mut zone = stopped_twice(yard, pairing);
        zone.resume(0, "yard");
        zone.edit(&yard.replace("'rig/4'", "'rig/4', 'rig/1'"), pairing);
        zone.resume(2, "yard");
        assert!(!zone.moves(1, 1), "{pairing:?} {yard}");
        zone.resume(1, "yard");
        assert!(zone.moves(1, 0) && zone.moves(1, 1), "{pairing:?} {yard}");
    }
}

#[test]
fn even_if_all_who_took_those_have_left() {
    let mut zone = stopped_twice("members = ['rig/3']", Pairing::Sender);
    zone.resume(0, "yard");
    zone.edit("members = ['rig/1']", Pairing::Sender);
    zone.resume(0, "yard");
    assert!(!zone.moves(1, 0));
    zone.resume(1, "yard");
    assert!(zone.moves(1, 0));
}

#[test]
fn a_fixed_set_that_gets_may_join_keeps_its_holders() {
    let mut zone = stopped_twice("members = ['rig/3', 'rig/4']", Pairing::Sender);
    zone.edit(YARD, Pairing::Sender);
    zone.resume(0, "yard");
    zone.join(1, "yard");
    assert!(!zone.moves(1, 0));
    zone.resume(1, "yard");
    assert!(zone.moves(1, 0));
}

#[test]
fn an_edit_that_pairs_stops_otherwise_keeps_them() {
    let mut zone = stopped_twice(EMPTY_YARD, Pairing::Sender);
    zone.edit(EMPTY_YARD, Pairing::Field);
    zone.resume(0, "yard");
    zone.join(1, "yard");
    assert_eq!(zone.latch(1).stops, ["1"]);
}

#[test]
fn stops_from_before_the_rules_paired_any_are_paired_too() {
    for yard in [EMPTY_YARD, YARD] {
        let mut zone = stopped_twice(yard, Pairing::None);
        zone.edit(yard, Pairing::Sender);
        [0, 2].into_iter().for_each(|button| zone.resume(button, "yard"));
        zone.join(1, "yard");
        assert!(!zone.moves(1, 0) && (yard == EMPTY_YARD || !zone.moves(3, 0)), "{yard}");
        zone.resume(1, "yard");
        assert!(zone.moves(1, 0) && zone.moves(3, 0), "{yard}");
    }
}

#[test]
fn a_shard_that_is_restored_gets_the_stops_that_it_lost() {
    let mut zone = Zone::new(YARD, Pairing::Sender);
    zone.join(0, "yard");
    let disks = zone.back_up(0..3);
    zone.stop(1, "yard");
    zone.restore(0..3, disks);
    zone.attach(true);
    zone.resume(0, "yard");
    assert!(!zone.moves(0, 0));
    zone.resume(1, "yard");
    assert!(zone.moves(0, 0));
}

#[test]
fn nobody_joins_a_set_that_has_lost_count_of_its_stops() {
    let mut zone = Zone::new(EMPTY_YARD, Pairing::Field);
    let names = || (0..100).map(|number| format!("{number:0>250}"));
    names().for_each(|by| zone.press(0, "yard", &Stop { by }));
    names().take(99).for_each(|by| zone.press(0, "yard", &Resume { by }));
    zone.tell(1, Step::Join("yard".into()));
    zone.sim.run_for(secs(5));
    assert!(zone.sim.state(zone.rig(1)).sets.is_empty());
    zone.release("stops");
    zone.sim.run_for(secs(2));
    assert_eq!(zone.sim.state(zone.rig(1)).sets.len(), 1);
}

#[test]
fn inspect_and_the_list_of_stops_name_each_holder_that_is_left() {
    for pairing in ALL {
        let mut zone = stopped_twice(YARD, pairing);
        zone.join(1, "yard");
        assert_eq!([1, 3].map(|rig| zone.holders(rig)), [["button-0", "button-1"]; 2], "{pairing:?}");
        zone.resume(0, "yard");
        assert_eq!([1, 3].map(|rig| zone.holders(rig)), [["button-1"]; 2], "{pairing:?}");
        zone.resume(1, "yard");
        assert!(zone.holders(1).is_empty() && zone.holders(3).is_empty(), "{pairing:?}");
    }
}

#[test]
fn the_list_of_stops_has_an_interlock_that_has_left_the_file_while_it_holds_a_machine() {
    let mut zone = stopped_twice(YARD, Pairing::Sender);
    assert!(!zone.has_former_interlock(3));
    zone.edit(YARD, Pairing::None);
    zone.resume(0, "yard");
    assert!(!zone.moves(3, 0) && zone.has_former_interlock(3) && !zone.has_former_interlock(2));
    zone.resume(1, "yard");
    assert!(zone.moves(3, 0) && !zone.has_former_interlock(3));
}
