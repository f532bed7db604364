//! A member that can no longer run is not gathered, so it takes no partner down with it.

use tidegate::{prelude::*, testing::Simulation};

use crate::site::*;

const INTERLOCK: &str = "interlock = [{ message = 'drive', after = 'stop', until = 'park' }]";

/// Any two drives make a group.
fn under(rule: &str) -> (Simulation, [Addr<Machine>; 3]) {
    let rules = format!("atomic = [{{ members = ['drive', 'drive'], within = '2s' }}]\n{rule}");
    let (entries, rules) = (
        "actors = [{ type = 'machine', count = 3, equipment = true }]
         endpoint = [{ name = 'motor', each = 'machine' }]",
        synchronizer("site", "machine", &rules),
    );
    let mut sim = Simulation::new(&app(&Defects::default()), entries, &rules).unwrap();
    sim.run_for(secs(1));
    let at = ["machine/0", "machine/1", "machine/2"].map(|name| sim.find(name));
    (sim, at)
}

/// From a sender of its own, so that nothing waits behind it.
fn drive(sim: &mut Simulation, to: Addr<Machine>) -> tidegate::Ticket {
    sim.session(|session| session.sender(4).send(to, &Drive::default(), control(9_000))).unwrap()
}

#[test]
fn a_member_is_not_gathered_while_an_interlock_holds_it() {
    for (stops_first, works) in [(true, 0), (false, 0), (false, 1500)] {
        let (mut sim, at) = under(INTERLOCK);
        assert!(!stops_first || sim.deliver(at[0], &Stop {}, safety()).is_delivered());
        let first = drive(&mut sim, at[0]);
        sim.run_for(millis(100));
        sim.send(at[0], &Chat { steps: vec![Step::Spend(works)] }, control(9_000));
        sim.run_for(millis(100));
        assert!(stops_first || sim.deliver(at[0], &Stop {}, safety()).is_delivered());
        sim.run_for(millis(500));
        drive(&mut sim, at[1]);
        sim.run_for(secs(3));
        assert!(sim.deliver(at[0], &Park::default(), control(200)).is_delivered());
        assert!(sim.outcome(first).is_delivered(), "{stops_first} {works}");
    }
}

#[test]
fn nor_while_its_permit_is_stale() {
    let (mut sim, at) = under("requires = [{ message = 'drive', after = 'permit', within = '4s' }]");
    assert!(sim.deliver(at[0], &Permit::default(), control(200)).is_delivered());
    let first = drive(&mut sim, at[0]);
    sim.run_for(millis(4100));
    assert!(sim.deliver(at[1], &Permit::default(), control(200)).is_delivered());
    drive(&mut sim, at[1]);
    sim.run_for(secs(3));
    assert!(sim.deliver(at[0], &Permit::default(), control(200)).is_delivered());
    assert!(sim.outcome(first).is_delivered());
}

#[test]
fn nor_once_its_actor_has_retired_or_a_stop_has_superseded_it() {
    for retires in [true, false] {
        let (mut sim, at) = under("interlock = [{ message = 'park', after = 'stop', until = 'drive' }]");
        let first = drive(&mut sim, at[0]);
        sim.run_for(millis(200));
        match retires {
            true => sim.deliver(at[0], &Chat { steps: vec![Step::Retire] }, control(200)),
            false => sim.deliver(at[0], &Stop {}, safety()),
        };
        sim.run_for(millis(20));
        let second = drive(&mut sim, at[1]);
        sim.run_for(secs(3));
        drive(&mut sim, at[2]);
        assert!(sim.outcome(second).is_delivered(), "{retires}");
        assert!(!sim.outcome(first).is_delivered());
    }
}

#[test]
fn a_brief_closing_costs_no_group_that_forms_meanwhile() {
    for (machine, after) in (0..3).flat_map(|machine| (0..60).map(move |after| (machine, after))) {
        let (mut sim, at) = under(INTERLOCK);
        drive(&mut sim, at[machine]);
        sim.run_for(millis(200));
        let terms = control(9_000).release(micros(20_000 + 250 * after));
        let second = sim.send(at[(machine + 1) % 3], &Drive::default(), terms);
        sim.run_for(micros(20_000 + 170 * after));
        let stop = sim.deliver(at[machine], &Stop {}, safety());
        assert!(stop.is_delivered(), "{machine} {after} {stop:?}");
        sim.run_for(millis(300));
        assert!(sim.deliver(at[machine], &Park::default(), control(200)).is_delivered());
        assert!(sim.outcome(second).is_delivered(), "{machine} {after}");
    }
}
