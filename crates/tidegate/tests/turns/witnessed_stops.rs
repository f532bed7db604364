//! A set's stop that only one replica or fallback node received outlasts whatever then happens to that node and to the
//! gateways.

use tidegate::{Grant, NodeId, prelude::*, proto::Peer};
use tidegate_sim::World;

use crate::yard::*;

const SETS: [&str; 2] = [
    "members = ['rig/3'], may_join = ['rig'], kept_by = ['rig/0']",
    "members = ['rig/3'], may_join = ['rig'], kept_by = ['rig/3']",
];
const FAULTS: [fn(&mut World, NodeId); 3] =
    [|_, _| {}, |world, id| world.kill(Peer::Node(id)), World::cut_power];

/// Stops the set from a button that is cut off together with this node. The button and the gateway then end.
fn stop_through(port: &mut Port, witness: u32) -> tidegate_sim::Impairment {
    let (yard, motor) = (port.sim.set("yard"), port.sim.directory().endpoint("motor/3").unwrap());
    let button = port.as_client(Grant::everything(), |_| {});
    port.sim.session(|it| it.detach(motor));
    let cut = port.sim.world().partition([button, node(witness)]);
    port.act_as(button, |it| _ = it.broadcast(yard, &Stop::default(), urgent()));
    port.sim.run_for(millis(40));
    port.sim.world().kill(button);
    cut
}

#[test]
fn a_replica_that_restarts_still_tells_of_the_stop() {
    for (set, witness) in SETS.into_iter().cycle().zip(3..6) {
        for fault in FAULTS {
            let mut port = Port::new(set, &trip());
            let cut = stop_through(&mut port, witness);
            fault(port.sim.world(), NodeId(witness));
            port.sim.world().restart(NodeId(witness));
            port.sim.run_for(secs(3));
            port.sim.world().heal(cut);
            port.sim.run_for(secs(5));
            assert_eq!(port.enter(1), [""], "through node {witness}");
        }
    }
}

/// The yard's zone is down while a button stops it. The button and the tripped gateway then end.
fn stop_through_fallbacks(port: &mut Port) {
    let (yard, motor) = (port.sim.set("yard"), port.sim.directory().endpoint("motor/3").unwrap());
    let button = port.as_client(Grant::everything(), |_| {});
    let gateway = port.as_client(Grant::everything(), |it| it.attach(motor));
    port.sim.run_for(secs(1));
    port.broadcast("yard", &Resume::default(), urgent());
    (3..6).for_each(|it| port.sim.world().kill(node(it)));
    port.act_as(button, |it| _ = it.broadcast(yard, &Stop::default(), urgent()));
    port.sim.run_for(millis(40));
    let Peer::Client(client) = gateway else { unreachable!() };
    assert_eq!(port.sim.world().journal(client).trips.len(), 1);
    [button, gateway].into_iter().for_each(|it| port.sim.world().kill(it));
}

#[test]
fn fallbacks_tell_of_the_stop_when_its_zone_is_back_even_if_they_have_restarted() {
    for (set, fault) in SETS.into_iter().flat_map(|set| FAULTS.map(|fault| (set, fault))) {
        let mut port = Port::new(set, &trip());
        stop_through_fallbacks(&mut port);
        for fallback in (0..2).map(NodeId) {
            fault(port.sim.world(), fallback);
            port.sim.world().restart(fallback);
            port.sim.run_for(secs(10));
        }
        port.start(3..6);
        assert_eq!(port.enter(1), [""]);
        // They forget it once it is logged, or their next start would stop the set again.
        port.broadcast("yard", &Resume::default(), urgent());
        port.sim.world().cut_power(NodeId(0));
        port.start(0..1);
        assert!(port.enter(2).is_empty());
    }
}

#[test]
fn that_stop_undoes_no_later_resume() {
    // The replica has kept its clock, or has told of the stop before its power is cut.
    for has_told in [false, true] {
        let mut port = Port::new(SETS[0], &trip());
        let cut = stop_through(&mut port, 5);
        if !has_told {
            port.sim.world().kill(node(5));
        }
        port.sim.world().heal(cut);
        port.sim.run_for(secs(3));
        port.broadcast("yard", &Stop::default(), urgent());
        port.broadcast("yard", &Resume::default(), urgent());
        if has_told {
            port.sim.world().cut_power(NodeId(5));
        }
        port.sim.world().restart(NodeId(5));
        port.sim.run_for(secs(5));
        assert!(port.enter(1).is_empty(), "{has_told}");
    }
}

#[test]
#[should_panic(expected = "history-5")]
fn a_stop_outlasts_a_witness_that_dies_before_its_write() {
    let mut port = Port::new(SETS[0], &trip());
    let (yard, button) = (port.sim.set("yard"), port.as_client(Grant::everything(), |_| {}));
    let cut = port.sim.world().partition([button, node(5)]);
    port.act_as(button, |it| _ = it.broadcast(yard, &Stop::default(), urgent()));
    port.sim.run_for(millis(1));
    port.sim.world().kill(button);
    port.sim.world().cut_power(NodeId(5));
    port.sim.world().heal(cut);
    port.start(5..6);
    assert_eq!(port.enter(1), [""], "history-5");
}
