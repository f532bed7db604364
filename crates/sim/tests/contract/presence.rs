//! Operators are told which machines can be braked, which have not been, and which shards commit nothing.

use tidegate_proto::{observe::*, *};
use tidegate_sim::{Conditions, Ends};

use crate::{brakes::*, lab::*, observing::observation, puppet::*};

/// As the node says once all that it will hear has come.
fn known(quay: &mut Quay<'_>, node: u32) -> ShardGateways {
    quay.lab.run_for(Span::secs(5));
    observation(quay.lab, NodeId(node)).gateways.into_iter().find(|it| it.shard == MACHINE.shard).unwrap()
}

#[test]
fn every_replica_knows_a_dead_gateway_although_nothing_is_sent() {
    at_quay(1, true, |quay| {
        assert!((0..3).all(|node| known(quay, node).contacts == [(GATEWAY, Contact::Heard)]));
        quay.lab.kill(Peer::Client(quay.gateway));
        assert!((0..3).all(|node| known(quay, node).contacts == [(GATEWAY, Contact::Silent)]));
        quay.lab.kill(node(0));
        quay.lab.restart(NodeId(0));
        assert_eq!(known(quay, 0).contacts, [(GATEWAY, Contact::Silent)]);
    });
}

#[test]
fn a_gateway_that_calls_but_cannot_hear_is_not_taken_for_well() {
    at_quay(1, true, |quay| {
        let deaf =
            quay.lab.impair(Ends::all(), Ends::only([Peer::Client(quay.gateway)]), true, Conditions::CUT);
        assert_eq!(known(quay, 0).contacts, [(GATEWAY, Contact::Deaf)]);
        quay.lab.heal(deaf);
        assert_eq!(known(quay, 0).contacts, [(GATEWAY, Contact::Heard)]);
    });
}

#[test]
fn a_machine_is_not_braked_from_a_stop_that_its_gateway_missed_until_another_attaches() {
    at_quay(1, true, |quay| {
        quay.press(STOP);
        assert_eq!(known(quay, 0).unbraked, []);
        quay.press(RESUME);
        quay.lab.run_for(ms(100));
        quay.lab.kill(Peer::Client(quay.gateway));
        quay.press(STOP);
        quay.lab.run_for(Span::secs(70));
        assert!((0..3).all(|node| known(quay, node).unbraked == [(GATEWAY, MACHINE.slot)]));
        quay.gateway = quay.lab.attach_gateway();
        assert_eq!(known(quay, 0).unbraked, []);
    });
}

#[test]
fn a_leader_that_can_commit_nothing_says_so() {
    at_quay(1, false, |quay| {
        let stalls = |quay: &Quay<'_>| {
            let replicas = (0..3).flat_map(|node| quay.lab.status(NodeId(node)).unwrap().shards);
            replicas.filter(|it| it.shard == MACHINE.shard).any(|it| it.is_stalled)
        };
        (0..3).for_each(|node| quay.lab.stall_disk(NodeId(node), Span::secs(8)));
        quay.press(STOP);
        quay.lab.run_for(Span::secs(5));
        assert!(stalls(quay));
        quay.lab.run_for(Span::secs(5));
        assert!(!stalls(quay));
    });
}

#[test]
fn a_lone_replica_knows_who_is_tripped() {
    at_quay(1, true, |quay| {
        [0, 1].into_iter().for_each(|number| quay.lab.kill(node(number)));
        quay.press(STOP);
        assert_eq!(known(quay, 2).tripped, [GATEWAY]);
        [0, 1].into_iter().for_each(|number| quay.lab.restart(NodeId(number)));
        assert_eq!(known(quay, 2).tripped, []);
    });
}
