//! Gateways that come, go and take each other's place.

use tidegate_proto::{rules::Rules, *};
use tidegate_sim::{Conditions, DiskImage, Ends, World};

use crate::{brakes::*, lab::*, puppet::*, seats::*};

fn take(lab: &mut Lab, gateway: ClientId) -> Option<Signal> {
    lab.with_client(gateway, |client, now| client.take_signal(now, Address::Endpoint(GATEWAY)))
}

#[test]
fn a_gateway_that_was_replaced_in_a_short_fade_is_told_within_a_round() {
    for moment in (0..5_000).step_by(700) {
        at_quay(1, false, |quay| {
            quay.lab.run_for(ms(moment));
            let cut = quay.lab.partition([Peer::Client(quay.gateway)]);
            quay.lab.attach_gateway();
            quay.lab.heal(cut);
            quay.lab.run_for(ms(1_010));
            assert_eq!(quay.lab.journal(quay.gateway).detached.len(), 1, "at {moment} ms");
        });
    }
}

#[test]
fn a_refusal_detaches_a_gateway_only_while_it_hears_no_replica() {
    // A node that has refused a key while the others took it says nothing new when they fall silent.
    for (before, after, detaches) in [(None, 1, true), (Some(1), 2, true), (Some(1), 1, false)] {
        at_quay(1, false, |quay| {
            let refuse_for_a_while = |quay: &mut Quay<'_>, node| {
                for _ in 0..15 {
                    quay.lab
                        .with_client(quay.gateway, |client, now| client.handle_refusal(now, NodeId(node)));
                    quay.lab.run_for(ms(200));
                }
                quay.lab.journal(quay.gateway).detached.len()
            };
            assert_eq!(refuse_for_a_while(quay, after), 0);
            if let Some(before) = before {
                let gateway = Ends::only([quay.gateway_peer()]);
                quay.lab.impair(gateway, Ends::only([node(before)]), false, Conditions::CUT);
                assert_eq!(refuse_for_a_while(quay, before), 0);
            }
            quay.lab.partition([Peer::Client(quay.gateway)]);
            assert_eq!(refuse_for_a_while(quay, after), usize::from(detaches), "{before:?} {after}");
        });
    }
}

#[test]
fn of_two_gateways_that_start_together_on_several_shards_one_stays() {
    for (seed, lag) in (1..).zip((0..4_000).step_by(200)) {
        Lab::new(seed, |_| {}).run(|lab| {
            let pair = [(); 2].map(|()| lab.add_client(Grant::everything()));
            lab.run_for(ms(300));
            // Each is the slower one to another node.
            for (gateway, far) in pair.into_iter().zip([0, 1]) {
                let slow = Conditions { delay: Span::micros(lag), ..Conditions::PERFECT };
                lab.impair(Ends::only([Peer::Client(gateway)]), Ends::only([node(far)]), false, slow);
                lab.with_client(gateway, |client, now| client.attach(now, GATEWAY));
            }
            lab.run_for(Span::secs(3));
            let stay: Vec<_> = pair.into_iter().filter(|&it| lab.journal(it).detached.is_empty()).collect();
            let [gateway] = stay[..] else { panic!("{stay:?} with {lag} us") };
            for home in 0..3 {
                let (trigger, command) = (lab.note(carrier(home, 0)), lab.command());
                lab.relay(&trigger, &command, control(100));
                lab.send(&trigger, control(100));
            }
            lab.run_for(ms(300));
            assert_eq!(lab.handed_to(gateway).len(), 3);
        });
    }
}

#[test]
fn a_gateway_that_leaves_right_after_a_stop_gives_its_receipts_and_its_successor_no_trip() {
    with_trips(|quay| {
        quay.hold(true);
        let (stop, command) = (quay.lab.stop(MACHINE), quay.lab.letter(Address::Endpoint(GATEWAY), BRAKE, 4));
        quay.lab.relay(&stop, &command, terms(Priority::Safety, 500));
        quay.lab.send(&stop, terms(Priority::Safety, 500));
        quay.lab.run_for(ms(50));
        quay.lab.with_client(quay.gateway, |client, now| {
            let taken = std::iter::from_fn(|| client.take_signal(now, Address::Endpoint(GATEWAY)));
            assert_eq!(taken.count(), 2);
            client.detach(now, GATEWAY);
        });
        quay.lab.run_for(ms(100));
        quay.gateway = quay.lab.attach_gateway();
        quay.lab.run_for(Span::secs(2));
        assert!(!quay.lab.journal(quay.lab.client).braked.is_empty());
        assert_eq!((quay.late_stops(), quay.lab.reports_to(MACHINE)), (0, vec![]));
    });
}

#[test]
fn leaving_and_attaching_again_at_once_costs_no_stop() {
    with_trips(|quay| {
        for _ in 0..3 {
            quay.lab.with_client(quay.gateway, |client, now| {
                client.detach(now, GATEWAY);
                client.attach(now, GATEWAY);
            });
            quay.lab.run_for(ms(500));
        }
        assert!(quay.drives() && quay.late_stops() == 0);
    });
}

#[test]
fn a_second_attachment_begins_with_go_safe_whatever_waits() {
    for trips in [false, true] {
        at_quay(1, trips, |quay| {
            quay.hold(true);
            quay.press(STOP);
            quay.lab.run_for(ms(10));
            quay.lab.with_client(quay.gateway, |client, now| client.attach(now, GATEWAY));
            assert!(matches!(
                take(quay.lab, quay.gateway),
                Some(Signal::GoSafe(GoSafe { is_first: true, .. }))
            ));
            assert!(matches!(take(quay.lab, quay.gateway), Some(Signal::Trip(_) | Signal::Command(_))));
        });
    }
}

#[test]
fn an_attachment_begins_with_go_safe_though_a_trip_comes_before_its_program_looks() {
    with_trips(|quay| {
        quay.gateway = quay.lab.add_client(Grant::everything());
        quay.hold(true);
        quay.lab.with_client(quay.gateway, |client, now| client.attach(now, GATEWAY));
        quay.lab.run_for(ms(300));
        quay.press(STOP);
        quay.lab.run_for(ms(10));
        assert!(matches!(take(quay.lab, quay.gateway), Some(Signal::GoSafe(GoSafe { is_first: true, .. }))));
        assert!(matches!(take(quay.lab, quay.gateway), Some(Signal::Trip(_))));
    });
}

#[test]
fn a_gateway_that_owes_a_default_stop_is_not_barred_when_its_trip_is_edited() {
    for is_renamed in [false, true] {
        at_quay(1, true, |quay| {
            (0..2).for_each(|number| quay.lab.terminate(NodeId(number)));
            quay.lab.run_for(Span::secs(2));
            quay.press(STOP);
            quay.lab.run_for(ms(300));
            assert_eq!(quay.lab.journal(quay.gateway).trips.len(), 1);
            (0..NODES).for_each(|number| quay.lab.kill(node(number)));
            let default = 77_777_u32.to_le_bytes()[..].into();
            let spec = TripSpec {
                actor: MACHINE,
                endpoint: GATEWAY,
                stop: RESUME,
                default,
                has_default: false,
                resume: STOP,
                sets: Vec::new(),
                fixed_sets: Vec::new(),
            };
            quay.lab.set_rules(Rules::default().with_trips(is_renamed.then_some(spec).into_iter().collect()));
            (0..NODES).for_each(|number| quay.lab.restart(NodeId(number)));
            quay.lab.run_for(Span::secs(5));
            if !is_renamed {
                assert!(!quay.drives(), "a hold stands for the stop that has had no turn");
                let operator = quay.lab.add_client(Grant::everything());
                quay.lab.run_for(Span::secs(1));
                quay.lab.release(operator, MACHINE.shard, "machines");
                quay.lab.run_for(Span::secs(1));
            }
            assert!(quay.drives());
            let latch = quay.lab.history(MACHINE).latch;
            assert_eq!(latch.iter().any(|seen| seen.cause == Cause::Message(77_777)), is_renamed);
        });
    }
}

#[test]
fn a_witnessed_stop_holds_its_machine_if_an_edit_has_removed_its_trip_and_its_gateway_is_new() {
    at_quay(1, true, |quay| {
        (0..2).for_each(|number| quay.lab.terminate(NodeId(number)));
        quay.lab.run_for(Span::secs(2));
        quay.press(STOP);
        quay.lab.run_for(ms(300));
        (0..NODES).for_each(|number| quay.lab.kill(node(number)));
        let gateway = quay.gateway_peer();
        quay.lab.kill(gateway);
        quay.lab.set_rules(Rules::default());
        (0..NODES).for_each(|number| quay.lab.restart(NodeId(number)));
        quay.lab.run_for(Span::secs(5));
        quay.gateway = quay.lab.attach_gateway();
        quay.lab.run_for(Span::secs(2));
        assert!(!quay.drives());
        let operator = quay.lab.add_client(Grant::everything());
        quay.lab.run_for(Span::secs(1));
        quay.lab.release(operator, MACHINE.shard, "machines");
        quay.lab.run_for(Span::secs(1));
        assert!(quay.drives());
    });
}

#[test]
fn the_gateway_of_an_actor_that_has_retired_does_not_ask_for_default_stops_for_ever() {
    at_quay(1, true, |quay| {
        let (last, stop) = (quay.lab.note(MACHINE), quay.lab.stop(MACHINE));
        quay.lab.script(&last, |turn, _| turn.retire());
        let client = quay.lab.add_client(Grant::everything());
        for (letter, terms) in [(last, control(500)), (stop, terms(Priority::Safety, 20))] {
            quay.lab.run_for(ms(300));
            World::send(quay.lab, client, [letter], Together::Independent, terms);
        }
        quay.lab.run_for(Span::secs(2));
        let before = quay.lab.datagrams_of(quay.gateway_peer()).unwrap();
        quay.lab.run_for(Span::secs(5));
        let datagrams = quay.lab.datagrams_of(quay.gateway_peer()).unwrap() - before;
        assert!(datagrams < 60, "{datagrams}");
    });
}

#[test]
fn of_two_gateways_that_start_together_one_stays_though_word_of_its_rival_overtakes_its_welcome() {
    for lag in (0..8_000).step_by(250) {
        at_quay(1, false, |quay| {
            let pair = [(); 2].map(|()| quay.lab.add_client(Grant::everything()));
            quay.lab.run_for(ms(300));
            (0..3).for_each(|node| quay.lab.slow_disk(NodeId(node), ms(10)));
            // The first one's request comes again, by way of a follower.
            let slow = Conditions { delay: ms(4), ..Conditions::PERFECT };
            quay.lab.impair(Ends::only([Peer::Client(pair[0])]), Ends::only([node(1)]), true, slow);
            for gateway in pair {
                quay.lab.with_client(gateway, |client, now| client.attach(now, GATEWAY));
                quay.lab.run_for(Span::micros(lag));
            }
            quay.lab.run_for(Span::secs(3));
            let stay = pair.into_iter().filter(|&it| quay.lab.journal(it).detached.is_empty());
            assert_eq!(stay.count(), 1, "{lag} us");
        });
    }
}

#[test]
fn a_replica_that_hears_late_of_a_stop_or_its_answer_does_not_trip_the_next_gateway() {
    for is_stop_late in [false, true] {
        at_quay(1, true, |quay| {
            let late = if is_stop_late { quay.lab.client } else { quay.gateway };
            let slow = Conditions { delay: ms(15), ..Conditions::PERFECT };
            quay.lab.impair(Ends::only([Peer::Client(late)]), Ends::only([node(2)]), true, slow);
            quay.hold(true);
            quay.press(STOP);
            quay.lab.run_for(ms(8));
            quay.lab.with_client(quay.gateway, |client, now| {
                while client.take_signal(now, Address::Endpoint(GATEWAY)).is_some() {}
                client.detach(now, GATEWAY);
            });
            quay.lab.run_for(ms(100));
            quay.gateway = quay.lab.attach_gateway();
            quay.lab.run_for(Span::secs(2));
            assert!(quay.lab.journal(quay.gateway).trips.is_empty(), "{is_stop_late}");
        });
    }
}

#[test]
fn a_gateway_that_was_replaced_long_ago_does_not_displace_its_successor_at_another_shard() {
    let far = carrier(3, 0).shard;
    let lab = Lab::new(1, |setup| std::sync::Arc::make_mut(&mut setup.cluster).endpoints[0].shards.push(far));
    lab.run(|lab| {
        (3..6).for_each(|number| lab.kill(node(number)));
        let old = lab.attach_gateway();
        let cut = |lab: &mut Lab, nodes: std::ops::Range<u32>| {
            lab.impair(Ends::only([Peer::Client(old)]), Ends::only(nodes.map(node)), false, Conditions::CUT)
        };
        let cuts = [cut(lab, 3..6), cut(lab, 0..3)];
        let new = lab.attach_gateway();
        (3..6).for_each(|number| lab.restart(NodeId(number)));
        lab.run_for(Span::secs(6));
        for cut in cuts {
            lab.heal(cut);
            lab.run_for(Span::secs(3));
        }
        assert_eq!((lab.journal(old).detached.len(), lab.journal(new).detached.len()), (1, 0));
    });
}

#[test]
fn a_gateway_is_attached_though_one_of_its_shards_is_out_of_reach() {
    let far = carrier(3, 0).shard;
    let lab = Lab::new(1, |setup| std::sync::Arc::make_mut(&mut setup.cluster).endpoints[0].shards.push(far));
    lab.run(|lab| {
        (3..6).for_each(|number| lab.kill(node(number)));
        let gateway = lab.attach_gateway();
        (3..6).for_each(|number| lab.restart(NodeId(number)));
        lab.run_for(Span::secs(4));
        let (trigger, command) = (lab.note(carrier(3, 0)), lab.command());
        lab.relay(&trigger, &command, control(100));
        lab.send(&trigger, control(100));
        lab.run_for(ms(200));
        assert_eq!((lab.handed_to(gateway).len(), lab.journal(gateway).attached.len()), (1, 1));
    });
}

#[test]
fn a_restarted_node_awaits_a_gateway_until_it_calls_and_a_dead_one_not_for_long() {
    for is_dead in [false, true] {
        at_quay(1, true, |quay| {
            let awaits = |world: &World| world.status(NodeId(1)).unwrap().awaited_gateways == [GATEWAY];
            quay.lab.pause(Peer::Client(quay.gateway));
            quay.lab.kill(node(1));
            quay.lab.replace_disk(NodeId(1), DiskImage::default());
            quay.lab.restart(NodeId(1));
            quay.lab.run_for(ms(1_000));
            assert!(awaits(quay.lab));
            if !is_dead {
                quay.lab.resume(Peer::Client(quay.gateway));
            }
            quay.lab.run_for(ms(if is_dead { 510 } else { 250 }));
            assert!(!awaits(quay.lab));
            quay.lab.resume(Peer::Client(quay.gateway));
        });
    }
}

#[test]
fn a_node_that_has_just_got_a_seat_passes_trips_on() {
    let one_zone = |cluster: &mut Cluster| cluster.nodes.iter_mut().for_each(|it| it.zone = "zone".into());
    for moment in (0..1_000).step_by(250) {
        quay_lab(one_zone, 1, true).run(|lab| {
            let gateway = lab.attach_gateway();
            lab.run_for(ms(moment));
            lab.order_as(lab.client, SHARD, Order::Drain(NodeId(1)));
            assert!(lab.run_until(CHANGES, |world| {
                world.status(NodeId(0)).unwrap().shards[0].members.iter().all(|&it| it != NodeId(1))
            }));
            lab.run_for(ms(150));
            let lost = Conditions { loss: 1.0, ..Conditions::PERFECT };
            let old = Ends::only([0, 1, 2].map(node));
            let cut = lab.impair(old, Ends::only([Peer::Client(gateway)]), false, lost);
            let (sent, mut quay) = (lab.now(), Quay { lab, gateway });
            quay.press(STOP);
            quay.lab.run_for(ms(20));
            assert!(quay.braked_after(sent).is_some(), "at {moment} ms");
            quay.lab.heal(cut);
        });
    }
}

#[test]
fn stops_reach_an_idle_gateway_as_soon_as_its_three_replicas_are_back() {
    for moment in (0..1_000).step_by(250) {
        at_quay(1, true, |quay| {
            quay.lab.run_for(ms(moment));
            (0..3).for_each(|number| quay.lab.kill(node(number)));
            (0..3).for_each(|number| quay.lab.restart(NodeId(number)));
            quay.lab.run_for(ms(20));
            let sent = quay.lab.now();
            quay.press(STOP);
            quay.lab.run_for(ms(20));
            assert!(quay.braked_after(sent).is_some(), "at {moment} ms");
        });
    }
}

#[test]
fn a_gateway_finds_replicas_that_have_lost_their_lists_of_clients_within_a_round() {
    for moment in (0..1_000).step_by(250) {
        at_quay(1, true, |quay| {
            quay.lab.run_for(ms(moment));
            let at = quay.lab.now();
            (0..3).for_each(|number| quay.lab.cut_power(NodeId(number)));
            (0..3).for_each(|number| quay.lab.restart(NodeId(number)));
            for _ in 0..23 {
                quay.press(STOP);
                quay.lab.run_for(ms(50));
            }
            assert!(quay.braked_after(at).is_some_and(|took| took <= ms(1_100)), "at {moment} ms");
        });
    }
}
