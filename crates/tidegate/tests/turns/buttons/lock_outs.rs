//! With no rule that pairs them, one button's resume still ends no other button's stop.

use tidegate::prelude::*;

use super::zone::*;

const OPERATOR: usize = 2;

fn stopped_twice(yard: &str, pairing: Pairing) -> Zone {
    let mut zone = Zone::new(yard, pairing).with_plain_keys();
    (0..2).for_each(|button| zone.stop(button, "yard"));
    zone
}

#[test]
fn a_button_ends_only_its_own_stop_and_the_list_has_both() {
    for yard in [YARD, FIXED_YARD] {
        let mut zone = stopped_twice(yard, Pairing::None);
        assert_eq!(zone.holders(3), ["button-0", "button-1"], "{yard}");
        zone.signals(3);
        zone.resume(0, "yard");
        zone.resume_alone(0, 3);
        assert!(!zone.signals(3).contains(&"unbrake") && !zone.moves(3, 0) && !zone.creeps(3), "{yard}");
        assert_eq!(zone.holders(3), ["button-1"], "{yard}");
        zone.resume(1, "yard");
        assert!(zone.moves(3, 0) && zone.creeps(3) && zone.holders(3).is_empty(), "{yard}");
    }
}

#[test]
fn nor_another_buttons_stop_of_the_same_lane() {
    for yard in [YARD, EMPTY_YARD] {
        let mut zone = Zone::new(yard, Pairing::Key).with_plain_keys();
        (0..2).for_each(|button| zone.press(button, "yard", &Stop { by: "0".into() }));
        zone.resume(0, "yard");
        zone.join(3, "yard");
        zone.resume(0, "yard");
        assert_eq!([0, 1].map(|lane| zone.moves(3, lane)), [false, true], "{yard}");
        zone.press(1, "yard", &Resume { by: "0".into() });
        assert!(zone.moves(3, 0), "{yard}");
    }
}

#[test]
fn an_operator_ends_every_buttons_stop_and_no_button_ends_an_operators() {
    let mut zone = stopped_twice(YARD, Pairing::None);
    zone.resume(OPERATOR, "yard");
    zone.join(1, "yard");
    assert_eq!([1, 3].map(|rig| zone.moves(rig, 0)), [true; 2]);
    zone.stop(OPERATOR, "yard");
    zone.resume(0, "yard");
    assert_eq!([1, 3].map(|rig| zone.moves(rig, 0)), [false; 2]);
}

#[test]
fn any_key_ends_the_stop_of_one_that_cannot_resume() {
    let mut zone = Zone::new(YARD, Pairing::None).with_plain_keys();
    zone.issue_key(1, &["stop"], None);
    zone.stop(1, "yard");
    zone.join(0, "yard");
    assert!(!zone.moves(0, 0));
    zone.resume(0, "yard");
    zone.join(1, "yard");
    assert_eq!([0, 1, 3].map(|rig| zone.moves(rig, 0)), [true; 3]);
}

#[test]
fn a_joiner_is_locked_out_too() {
    for yard in [YARD, EMPTY_YARD] {
        let mut zone = stopped_twice(yard, Pairing::None);
        zone.join(0, "yard");
        zone.resume(0, "yard");
        zone.black_out();
        zone.join(1, "yard");
        zone.resume(0, "yard");
        assert_eq!([0, 1].map(|rig| zone.moves(rig, 0) || zone.creeps(rig)), [false; 2], "{yard}");
        zone.resume(1, "yard");
        zone.join(2, "yard");
        assert_eq!([0, 1, 2].map(|rig| zone.moves(rig, 0)), [true; 3], "{yard}");
    }
}

#[test]
fn and_so_is_a_member_that_an_edit_adds() {
    for yard in ["members = ['rig/3', 'rig/4']", YARD] {
        let mut zone = stopped_twice(yard, Pairing::None);
        zone.edit(&yard.replace("'rig/4'", "'rig/4', 'rig/1'"), Pairing::None);
        let mut zone = zone.with_plain_keys();
        zone.resume(0, "yard");
        assert!(!zone.moves(1, 0) && !zone.creeps(1), "{yard}");
        zone.resume(1, "yard");
        assert!(zone.moves(1, 0), "{yard}");
    }
}

/// The yard's only member lives in the first zone, and its primary owner in the second.
fn parted_under_two_stops(pairing: Pairing) -> Zone {
    let mut zone =
        Zone::new("members = ['rig/0'], may_join = ['rig'], kept_by = ['rig/3']", pairing).with_plain_keys();
    zone.sim.run_for(secs(2));
    zone.part_zones();
    (0..2).for_each(|button| zone.stop(button, "yard"));
    zone.tell(4, Step::Join("yard".into()));
    zone.sim.run_for(secs(15));
    zone
}

#[test]
fn one_that_joins_while_a_shard_is_silent_needs_an_operators_resume() {
    let mut zone = parted_under_two_stops(Pairing::None);
    assert!(zone.sim.state(zone.rig(4)).sets.contains_key("yard"));
    zone.resume(0, "yard");
    assert!(!zone.moves(4, 0) && !zone.creeps(4));
    zone.resume_alone(OPERATOR, 4);
    assert!(zone.moves(4, 0));
}

#[test]
fn and_where_rules_pair_the_stops_it_waits_for_a_release() {
    let mut zone = parted_under_two_stops(Pairing::Sender);
    assert!(zone.sim.state(zone.rig(4)).sets.is_empty());
    zone.release("machines");
    zone.sim.run_for(secs(1));
    assert!(zone.sim.state(zone.rig(4)).sets.contains_key("yard") && !zone.moves(4, 0));
}
