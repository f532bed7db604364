//! A crossing into a living zone, while a member of its set belongs to a zone that is down.

use tidegate::prelude::*;

use crate::yard::*;

/// Rig 0 of the west is at work in the yard when the west's nodes die.
fn yard_with_a_lost_visitor() -> Port {
    let mut port = Port::new(YARD, &trip());
    assert!(port.enter(0).is_empty());
    (0..3).for_each(|number| port.sim.world().kill(node(number)));
    port
}

fn flags_at_joining(port: &mut Port, rig: u32) -> Vec<Vec<String>> {
    port.sim.state(port.rig(rig)).joined.into_iter().map(|(_, flags)| Vec::from_iter(flags)).collect()
}

#[test]
fn a_joiner_enters_stopped_after_ten_seconds_and_can_be_resumed() {
    let mut port = yard_with_a_lost_visitor();
    port.tell(5, [join("yard")]);
    port.sim.run_for(secs(13));
    assert_eq!(flags_at_joining(&mut port, 5), [[""]]);
    assert!(port.flags(3).is_empty());
    assert!(port.sim.deliver(port.rig(5), &Resume::default(), urgent()).is_delivered());
    port.start(0..3);
    assert!(port.flags(5).is_empty());
}

#[test]
fn a_zone_that_only_restarts_costs_the_joiner_no_stop() {
    let mut port = yard_with_a_lost_visitor();
    port.tell(5, [join("yard")]);
    port.sim.run_for(secs(6));
    assert!(flags_at_joining(&mut port, 5).is_empty());
    port.start(0..3);
    assert_eq!(flags_at_joining(&mut port, 5), [[""; 0]]);
}
