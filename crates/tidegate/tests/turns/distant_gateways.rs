//! Gateways whose round trip is longer than a stop's deadline.

use tidegate::{Grant, prelude::*};
use tidegate_sim::{Conditions, Ends};

use crate::yard::*;

#[test]
fn a_deadline_rule_on_the_stop_does_not_fail_a_gateways_default_stop() {
    let rule = synchronizer("'rig'", "deadline = [{ message = 'stop', within = '20ms' }]");
    let mut port = Port::new(YARD, &(trip() + &rule));
    let motor = port.sim.directory().endpoint("motor/3").unwrap();
    let successor = port.as_client(Grant::everything(), |_| {});
    let radio = Conditions { delay: millis(25).into(), ..Conditions::PERFECT };
    port.sim.world().impair(Ends::only([successor]), Ends::all(), false, radio);
    port.act_as(successor, |it| it.attach(motor));
    port.sim.run_for(secs(3));
    assert_eq!(port.flags(3), [""]);
}
