//! A member that a rule closes on while it waits to be gathered.

use tidegate::{prelude::*, testing::Simulation};

use crate::site::*;

fn is_delivered(stops_first: bool) -> bool {
    let rules = "atomic = [{ members = ['drive', 'drive'], within = '2s' }]
                 interlock = [{ message = 'drive', after = 'stop', until = 'park' }]";
    let (entries, rules) = (
        "actors = [{ type = 'machine', count = 3, equipment = true }]",
        synchronizer("site", "machine", rules),
    );
    let mut sim = Simulation::new(&app(&Defects::default()), entries, &rules).unwrap();
    sim.run_for(secs(1));
    let at: [Addr<Machine>; 2] = ["machine/0", "machine/1"].map(|name| sim.find(name));
    assert!(!stops_first || sim.deliver(at[0], &Stop {}, safety()).is_delivered());
    let first =
        sim.session(|session| session.sender(4).send(at[0], &Drive::default(), control(9_000))).unwrap();
    sim.run_for(millis(200));
    assert!(stops_first || sim.deliver(at[0], &Stop {}, safety()).is_delivered());
    sim.run_for(millis(500));
    sim.send(at[1], &Drive::default(), control(9_000));
    sim.run_for(secs(3));
    assert!(sim.deliver(at[0], &Park::default(), control(200)).is_delivered());
    sim.outcome(first).is_delivered()
}

#[test]
#[should_panic(expected = "books-4")]
fn a_member_is_not_gathered_while_an_interlock_holds_it() {
    assert!(is_delivered(true));
    assert!(is_delivered(false), "books-4");
}
