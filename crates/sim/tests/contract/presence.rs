//! Operators are told which machines can be braked, which have not been, and which shards commit nothing.

use tidegate_proto::{observe::*, rules::Rules, *};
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

const LINE: [(EndpointId, u32); 1] = [(GATEWAY, MACHINE.slot)];

#[test]
fn a_machine_is_braked_only_once_its_program_has_taken_the_stop() {
    for trips in [true, false] {
        at_quay(1, trips, |quay| {
            quay.hold(true);
            quay.press(if trips { STOP } else { NAMED_STOP });
            for node in 0..3 {
                let known = known(quay, node);
                assert_eq!(known.contacts, [(GATEWAY, Contact::Hung)]);
                assert!(known.unbraked == LINE && known.braked.is_empty() && known.tripped.is_empty());
            }
            quay.hold(false);
            quay.lab.kill(node(0));
            quay.lab.restart(NodeId(0));
            for node in 0..3 {
                let known = known(quay, node);
                assert!(known.braked == LINE && known.contacts == [(GATEWAY, Contact::Heard)], "{known:?}");
            }
        });
    }
}

/// These rules do not count it as a stop, so it sends no "go safe". Nor did any before 0.8.0.
#[test]
fn a_stop_that_sent_no_command_is_not_known_to_have_braked() {
    for has_line in [true, false] {
        at_quay(1, false, |quay| {
            if has_line {
                quay.press(RESUME);
                quay.lab.run_for(ms(100));
            }
            let stop = quay.lab.letter(Address::Actor(MACHINE), NAMED_STOP, 4);
            quay.lab.send(&stop, terms(Priority::Safety, 20));
            assert_eq!(known(quay, 0).unsure, LINE);
        });
    }
}

/// The stop's handler sends no command, so only the runtime's "go safe" can brake the machine.
#[test]
fn a_declared_stop_that_sent_no_command_has_braked_only_once_go_safe_is_taken() {
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Gateway {
        Well,
        Hung,
        CutOff,
    }
    for gateway in [Gateway::Well, Gateway::Hung, Gateway::CutOff] {
        for has_line in [true, false] {
            let rules = Rules::default().with_directions(vec![NAMED_STOP], Vec::new(), Vec::new());
            quay_lab_with(|_| (), 1, rules).run(|lab| {
                let quay = &mut Quay { gateway: lab.attach_gateway(), lab };
                quay.lab.run_for(ms(100));
                if has_line {
                    quay.press(RESUME);
                    quay.lab.run_for(ms(100));
                }
                quay.hold(gateway == Gateway::Hung);
                let far_end = Ends::only([quay.gateway_peer()]);
                let cut = (gateway == Gateway::CutOff)
                    .then(|| quay.lab.impair(Ends::all(), far_end, false, Conditions::CUT));
                let at = quay.lab.now();
                let stop = quay.lab.letter(Address::Actor(MACHINE), NAMED_STOP, 4);
                quay.lab.send(&stop, terms(Priority::Safety, 20));
                if gateway != Gateway::Well {
                    // All this ends before a gateway that is out of touch brakes by itself.
                    while quay.lab.now() < at + Span::secs(1) {
                        quay.lab.run_for(ms(20));
                        for node in (0..3).map(NodeId) {
                            let shards = observation(quay.lab, node).gateways;
                            assert!(shards.iter().all(|it| it.braked.is_empty()), "{gateway:?}: {shards:?}");
                        }
                    }
                    assert_eq!(known(quay, 0).unbraked, LINE, "{gateway:?}");
                    assert_eq!(quay.braked_after(at), None, "{gateway:?}");
                }
                quay.hold(false);
                cut.into_iter().for_each(|cut| quay.lab.heal(cut));
                assert!((0..3).all(|node| known(quay, node).braked == LINE), "{gateway:?}");
                assert!(quay.braked_after(at).is_some(), "{gateway:?}");
            });
        }
    }
}

#[test]
fn a_dead_gateway_is_not_tripped() {
    at_quay(1, true, |quay| {
        [0, 1].into_iter().for_each(|number| quay.lab.kill(node(number)));
        quay.press(STOP);
        assert_eq!(known(quay, 2).tripped, [GATEWAY]);
        quay.lab.kill(Peer::Client(quay.gateway));
        [0, 1].into_iter().for_each(|number| quay.lab.restart(NodeId(number)));
        assert_eq!(known(quay, 2).tripped, []);
    });
}

#[test]
fn a_machine_that_a_trip_has_braked_is_never_called_not_braked() {
    at_quay(1, true, |quay| {
        (0..3).for_each(|node| quay.lab.stall_disk(NodeId(node), Span::secs(8)));
        quay.press(STOP);
        let of_leader = |quay: &mut Quay<'_>| {
            quay.lab.run_for(ms(50));
            observation(quay.lab, NodeId(0))
                .gateways
                .into_iter()
                .find(|it| it.shard == MACHINE.shard)
                .unwrap()
        };
        (0..20).for_each(|_| assert_eq!(of_leader(quay).unbraked, []));
        assert_eq!(of_leader(quay).braked, LINE);
        // Its default stops all have one note, and the lab lets no note count twice. None has been synced.
        quay.lab.kill(Peer::Client(quay.gateway));
        (0..3).for_each(|node| quay.lab.cut_power(NodeId(node)));
        (0..3).for_each(|node| quay.lab.restart(NodeId(node)));
        quay.lab.run_for(Span::secs(10));
    });
}

#[test]
fn a_stop_fails_once_whatever_becomes_of_its_command_and_default_stops() {
    for stall in [30, 300, 900] {
        at_quay(1, true, |quay| {
            (1..3).for_each(|node| quay.lab.stall_disk(NodeId(node), ms(stall)));
            quay.press(STOP);
            quay.lab.run_for(Span::secs(8));
            let failed = |node| {
                let seen = observation(quay.lab, NodeId(node));
                seen.failures.iter().map(|it| it.count).sum::<u64>() - seen.repeats
            };
            assert_eq!((0..3).map(failed).sum::<u64>(), 1, "{stall} ms");
        });
    }
}

#[test]
fn default_stops_that_never_arrived_are_no_failed_stops() {
    at_quay(1, true, |quay| {
        [1, 2].into_iter().for_each(|number| quay.lab.kill(node(number)));
        quay.press(STOP);
        quay.lab.run_for(Span::secs(15));
        [1, 2].into_iter().for_each(|number| quay.lab.restart(NodeId(number)));
        quay.lab.run_for(Span::secs(5));
        let seen = [0, 1, 2].map(|node| observation(quay.lab, NodeId(node)));
        let all: u64 = seen.iter().flat_map(|it| &it.failures).map(|it| it.count).sum();
        let repeats: u64 = seen.iter().map(|it| it.repeats).sum();
        assert!(all > 10 && all - repeats <= 1, "{all} failures, of which {repeats} are repeats");
    });
}

#[test]
fn a_program_that_lets_a_command_expire_is_hung_until_it_takes_one() {
    for deadline_ms in [30, 100, 2_000] {
        at_quay(1, true, |quay| {
            quay.hold(true);
            quay.drive(deadline_ms);
            assert!((0..3).all(|node| known(quay, node).contacts == [(GATEWAY, Contact::Hung)]));
            quay.hold(false);
            assert_eq!(known(quay, 0).contacts, [(GATEWAY, Contact::Hung)]);
            assert!(quay.drives());
            assert_eq!(known(quay, 0).contacts, [(GATEWAY, Contact::Heard)]);
        });
    }
}

#[test]
fn a_program_is_not_hung_for_a_command_that_its_gate_held_back() {
    at_quay(1, true, |quay| {
        // The next gateway's commands wait until this one has expired.
        quay.lab.kill(Peer::Client(quay.gateway));
        quay.drive(3_000);
        quay.lab.run_for(ms(50));
        quay.gateway = quay.lab.attach_gateway();
        quay.lab.run_for(ms(500));
        quay.press(RESUME);
        quay.lab.run_for(ms(100));
        assert!(!quay.drives());
        assert_eq!(known(quay, 0).contacts, [(GATEWAY, Contact::Heard)]);
    });
}
