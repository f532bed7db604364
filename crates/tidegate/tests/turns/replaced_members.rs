//! A set stays stopped when the members that took its stop leave it.

use std::collections::BTreeSet;

use tidegate::prelude::*;

use crate::{added_members::drives, yard::*};

fn fixed(rigs: impl IntoIterator<Item = u32>) -> String {
    format!("members = {:?}", Vec::from_iter(rigs.into_iter().map(|it| format!("rig/{it}"))))
}

#[test]
fn a_stop_that_is_no_trip_outlasts_members_that_leave_retire_or_are_barred() {
    let dynamic =
        |members, may_join| format!("members = [{members}], may_join = [{may_join}], kept_by = ['rig/0']");
    for step in [leave("yard"), Step::Retire, Step::Spend(0)] {
        for is_resumed in [false, true] {
            let mut port = Port::new(&dynamic("", "'rig/4'"), "");
            port.enter(4);
            assert_eq!(port.broadcast("yard", &Stop::default(), urgent()), 1);
            if is_resumed {
                port.broadcast("yard", &Resume::default(), urgent());
            }
            port.tell(4, [step.clone()]);
            port.sim.run_for(secs(3));
            port.edit(&dynamic("'rig/2'", "'rig/2'"), "");
            assert_eq!(drives(&mut port, 2), is_resumed);
        }
    }
}

#[test]
fn a_member_with_no_trip_is_held_by_the_trip_of_an_empty_set() {
    let rules = synchronizer("'rig/5'", "trips = [{ message = 'stop', resume = 'resume' }]");
    for is_stopped in [false, true] {
        let mut port = Port::new(EMPTY_YARD, &rules);
        if is_stopped {
            port.broadcast("yard", &Stop::default(), urgent());
        }
        port.edit(&EMPTY_YARD.replace("[]", "['rig/2']"), &rules);
        assert_eq!(drives(&mut port, 2), !is_stopped);
    }
}

/// Stops, resumes and edits a fixed set at random. Each new member must be stopped exactly if the set is.
fn edit_at_random(seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    let rules = if random.bool() { trip() } else { String::new() };
    let mut unused = Vec::from_iter(0..6);
    random.shuffle(&mut unused);
    let mut members = BTreeSet::from_iter(unused.split_off(random.usize(4..6)));
    let (mut port, mut is_stopped) = (Port::new(&fixed(members.clone()), &rules), false);
    while !unused.is_empty() {
        if random.bool() {
            is_stopped = !is_stopped;
            let taken = match is_stopped {
                true => port.broadcast("yard", &Stop::default(), urgent()),
                false => port.broadcast("yard", &Resume::default(), urgent()),
            };
            assert_eq!(taken, members.len(), "seed {seed}");
            port.sim.run_for(secs(2));
        }
        members.retain(|_| random.u8(..3) == 0);
        let added = unused.split_off(unused.len().saturating_sub(random.usize(1..3)));
        members.extend(&added);
        port.edit(&fixed(members.clone()), &rules);
        for rig in added {
            let runs = if rules.is_empty() { drives(&mut port, rig) } else { port.flags(rig).is_empty() };
            assert_eq!(runs, !is_stopped, "seed {seed}: rig {rig} of {members:?}");
        }
    }
}

#[test]
fn a_new_member_is_stopped_exactly_if_its_set_is() {
    (0..6).for_each(edit_at_random);
}

#[test]
#[ignore = "takes minutes"]
fn so_it_is_on_many_seeds() {
    (6..1006).for_each(edit_at_random);
}
