//! A machine that an edit adds to a stopped set does not move, even if the set is fixed or the stop is no trip.

use tidegate::prelude::*;
use tidegate_proto::Grant;

use crate::yard::*;

const FIXED: &str = "members = ['rig/3', 'rig/4']";
const FIXED_WIDER: &str = "members = ['rig/1', 'rig/3', 'rig/4']";
const WIDER: &str = "members = ['rig/1', 'rig/3', 'rig/4'], may_join = ['rig'], kept_by = ['rig/3']";

pub(crate) fn drives(port: &mut Port, rig: u32) -> bool {
    let name = format!("motor/{rig}");
    let motor = port.sim.directory().endpoint(&name).unwrap();
    port.sim.session(|it| it.attach(motor));
    port.sim.run_for(secs(1));
    port.sim.deliver(port.rig(rig), &Do(vec![Step::Drive]), Terms::control(secs(1)));
    port.sim.run_for(secs(1));
    !port.sim.commands(&name).is_empty()
}

#[test]
fn a_member_with_no_trip_is_held_if_it_is_added_to_a_stopped_set_and_only_then() {
    for (before, after) in [(FIXED, FIXED_WIDER), (YARD, WIDER), (FIXED, WIDER)] {
        for story in ["nothing", "stop", "stop and resume", "a stop of another name"] {
            let mut port = Port::new(before, "");
            match story {
                "nothing" => {}
                "a stop of another name" => _ = port.broadcast("yard", &Switch { on: true }, urgent()),
                _ => _ = port.broadcast("yard", &Stop::default(), urgent()),
            }
            if story == "stop and resume" {
                port.broadcast("yard", &Resume::default(), urgent());
            }
            port.edit(after, "");
            assert_eq!(
                drives(&mut port, 1),
                ["nothing", "stop and resume"].contains(&story),
                "{story}: {after}"
            );
            port.broadcast("yard", &Resume::default(), urgent());
            port.edit(after, "");
            assert!(drives(&mut port, 1), "{story}: {after}");
        }
    }
}

#[test]
fn one_with_a_trip_gets_its_default_stop_in_a_fixed_set_too() {
    for is_stopped in [false, true] {
        let mut port = Port::new(FIXED, &trip());
        if is_stopped {
            port.broadcast("yard", &Stop::default(), urgent());
        }
        port.edit(FIXED_WIDER, &trip());
        assert_eq!(port.flags(1).len(), usize::from(is_stopped));
    }
}

#[test]
fn one_that_was_out_of_the_set_during_the_stop_is_held() {
    let mut port = Port::new(FIXED_WIDER, "");
    port.edit(FIXED, "");
    port.broadcast("yard", &Stop::default(), urgent());
    port.edit(FIXED_WIDER, "");
    assert!(!drives(&mut port, 1));
}

#[test]
fn it_waits_while_the_other_members_are_down_unless_it_is_released() {
    let mut port = Port::new(FIXED, "");
    let disks = port.back_up();
    port.lay_out(FIXED_WIDER, "", disks);
    port.start(0..3);
    assert!(!drives(&mut port, 1));
    let (operator, shard) = (port.sim.world().add_client(Grant::everything()), port.rig(1).id().shard);
    port.sim.run_for(secs(1));
    port.sim.world().release(operator, shard, "machines");
    assert!(drives(&mut port, 1));
}

#[test]
fn one_that_replaces_all_the_stopped_members_is_held() {
    let mut port = Port::new(FIXED, "");
    port.broadcast("yard", &Stop::default(), urgent());
    port.edit("members = ['rig/1']", "");
    assert!(!drives(&mut port, 1));
}
