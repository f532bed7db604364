//! A machine whose zone's nodes are all down is braked through its fallback nodes, in the other zone.

use std::{cell::Cell, rc::Rc};

use tidegate_proto::*;
use tidegate_sim::{Conditions, World};

use crate::{brakes::*, lab::*, puppet::*};

const FALLBACKS: [u32; 2] = [3, 4];
const YARD: SetId = SetId(7);

/// The gateway has had time to call its fallback nodes. The machine may join the yard, and is in it if it is `listed`.
fn at_quay(listed: bool, test: impl Fn(&mut Quay<'_>)) {
    let yard = |cluster: &mut Cluster| {
        let (candidates, owners) = (vec![MACHINE, carrier(5, 0)], vec![carrier(5, 0).shard]);
        let founders = candidates[usize::from(!listed)..].to_vec();
        cluster.dynamic_sets.insert(YARD, DynamicSet { name: "yard".into(), candidates, founders, owners });
    };
    for seed in 1..=3 {
        quay_lab(yard, seed, true).run(|lab| {
            let gateway = lab.attach_gateway();
            lab.run_for(ms(500) + Span::micros(seed as i64 * 3_700));
            test(&mut Quay { lab, gateway });
        });
    }
}

fn kill_zone(lab: &mut Lab) {
    (0..3).for_each(|number| lab.kill(node(number)));
}

fn trips(quay: &Quay<'_>) -> usize {
    quay.lab.journal(quay.gateway).trips.len()
}

/// Whether a trip was handed over within 20 ms of `at`, and `button` was told so by then.
fn is_braked_in_time(quay: &mut Quay<'_>, button: ClientId, at: Span) -> bool {
    quay.lab.run_to(at + ms(20));
    let is_tripped = quay.lab.journal(quay.gateway).trips.iter().any(|(came, _)| *came >= at);
    let is_told = quay.lab.journal(button).braked.iter().any(|(came, it)| *came >= at && it.1 == MACHINE);
    assert!(is_tripped || !is_told, "it was called braked with no trip");
    is_told
}

/// The send is kept from the lab's audit, which would ask the actor.
fn stop_brakes(quay: &mut Quay<'_>) -> bool {
    let (stop, button, at) = (quay.lab.stop(MACHINE), quay.lab.client, quay.lab.now());
    World::send(quay.lab, button, [stop], Together::Independent, terms(Priority::Safety, 20));
    is_braked_in_time(quay, button, at)
}

fn broadcast(lab: &mut Lab, button: ClientId) -> Span {
    let stop = lab.stop(MACHINE);
    let terms = terms(Priority::Safety, 20);
    lab.with_client(button, |it, now| it.broadcast(now, now, 0, YARD, (STOP, &stop.payload), terms));
    lab.now()
}

fn key_for(target: &str) -> Grant {
    Grant { targets: Some(vec![target.into()]), operator: false, ..Grant::everything() }
}

#[test]
fn a_stop_brakes_in_time_however_long_the_zone_has_been_down() {
    at_quay(false, |quay| {
        kill_zone(quay.lab);
        for (wait, has_lease) in [(0, true), (30, true), (1_000, true), (7_000, true), (70_000, false)] {
            quay.lab.run_for(ms(wait));
            let before = trips(quay);
            assert_eq!((stop_brakes(quay), trips(quay)), (has_lease, before + 1), "after {wait} ms more");
        }
    });
}

#[test]
fn either_fallback_is_enough_and_one_that_restarts_serves_again() {
    for [first, second] in [FALLBACKS, [4, 3]] {
        at_quay(false, |quay| {
            kill_zone(quay.lab);
            quay.lab.kill(node(first));
            assert!(stop_brakes(quay));
            quay.lab.restart(NodeId(first));
            quay.lab.run_for(Span::secs(9));
            quay.lab.kill(node(second));
            // That node may have forgotten a later gateway, so it gets no word that the machine has braked.
            let before = trips(quay);
            assert_eq!((stop_brakes(quay), trips(quay)), (false, before + 1));
        });
    }
}

#[test]
fn an_actor_s_stop_brakes_too() {
    at_quay(false, |quay| {
        kill_zone(quay.lab);
        for home in 3..6 {
            let (alarm, stop) = (quay.lab.stop(carrier(home, 1)), quay.lab.stop(MACHINE));
            quay.lab.relay(&alarm, &stop, terms(Priority::Safety, 20));
            let before = trips(quay);
            quay.lab.send(&alarm, terms(Priority::Safety, 20));
            quay.lab.run_for(ms(20));
            assert_eq!(trips(quay), before + 1);
            quay.lab.run_for(ms(300));
        }
    });
}

#[test]
fn the_trip_stays_open_until_the_machine_s_own_shard_has_run_a_stop() {
    for crashes in [false, true] {
        at_quay(false, |quay| {
            let (before, apart) = (quay.late_stops(), quay.lab.partition((0..3).map(node)));
            // It reaches the shard after the stop has braked the machine, and before any stop has run there.
            let resume = quay.lab.letter(Address::Actor(MACHINE), RESUME, 4);
            let (other, resumed) = (quay.lab.add_client(Grant::everything()), note_of(&resume.payload));
            quay.lab.with_client(other, |it, now| {
                it.send(now, 0, [resume], Together::Independent, terms(Priority::Safety, 5_000))
            });
            assert!(stop_brakes(quay));
            if crashes {
                quay.lab.kill(Peer::Client(quay.gateway));
            }
            quay.lab.run_for(Span::secs(1));
            quay.lab.heal(apart);
            quay.lab.run_for(Span::secs(3));
            if crashes {
                quay.gateway = quay.lab.attach_gateway();
                quay.lab.run_for(Span::secs(1));
            }
            assert!(quay.late_stops() > before);
            let last = quay.lab.history(MACHINE).latch.last().map(|turn| turn.cause.clone());
            assert!(matches!(last, Some(Cause::Replay(_) | Cause::Message(DEFAULT_NOTE))), "{last:?}");
            assert_ne!(last, Some(Cause::Replay(resumed)));
            assert!(quay.drives());
        });
    }
}

#[test]
fn the_shard_runs_the_stop_when_its_zone_has_restarted() {
    at_quay(false, |quay| {
        let before = quay.late_stops();
        kill_zone(quay.lab);
        assert!(stop_brakes(quay));
        quay.lab.run_for(Span::secs(30));
        (0..3).for_each(|number| quay.lab.restart(NodeId(number)));
        quay.lab.run_for(Span::secs(5));
        assert!(quay.late_stops() > before);
    });
}

#[test]
fn a_fallback_holds_the_sender_to_its_key_and_passes_only_declared_stops() {
    at_quay(false, |quay| {
        let name = |slot: usize| quay.lab.cluster().shards[0].actors[slot].name.clone();
        let keys = [
            (key_for(&name(1)), STOP, false),
            (key_for("yard"), STOP, false),
            (Grant { priority: Priority::Control, ..Grant::everything() }, STOP, false),
            (key_for(&name(0)), RESUME, false),
            (key_for(&name(0)), STOP, true),
        ];
        let buttons = keys.map(|(grant, kind, brakes)| (quay.lab.add_client(grant), kind, brakes));
        quay.lab.run_for(Span::secs(1));
        kill_zone(quay.lab);
        for (button, kind, brakes) in buttons {
            let (letter, at) = (quay.lab.letter(Address::Actor(MACHINE), kind, 4), quay.lab.now());
            quay.lab.with_client(button, |it, now| {
                it.send(now, 0, [letter], Together::Independent, terms(Priority::Safety, 20))
            });
            assert_eq!((is_braked_in_time(quay, button, at), trips(quay)), (brakes, brakes.into()));
        }
    });
}

#[test]
fn a_gateway_that_has_been_replaced_does_not_count_as_braked() {
    at_quay(false, |quay| {
        let old = quay.gateway_peer();
        let in_zone = |peer| (0..3).any(|number| node(number) == peer);
        quay.lab.impair_each(move |from, to| Conditions {
            loss: f64::from(in_zone(from) && to == old),
            ..Conditions::PERFECT
        });
        let successor = quay.lab.attach_gateway();
        quay.lab.run_for(Span::secs(1));
        quay.lab.kill(Peer::Client(successor));
        kill_zone(quay.lab);
        assert!(!stop_brakes(quay));
        assert_eq!(trips(quay), 1);
    });
}

#[test]
fn a_dynamic_set_s_stop_brakes_those_on_the_sender_s_list() {
    for listed in [false, true] {
        at_quay(listed, |quay| {
            let button = quay.lab.add_client(key_for("yard"));
            quay.lab.run_for(Span::secs(1));
            kill_zone(quay.lab);
            let at = broadcast(quay.lab, button);
            assert_eq!((is_braked_in_time(quay, button, at), trips(quay)), (listed, listed.into()));
        });
    }
}

#[test]
fn with_no_list_it_brakes_all_who_may_have_joined_but_only_if_their_zone_is_down() {
    for is_down in [false, true] {
        at_quay(false, |quay| {
            let button = quay.lab.add_client(key_for("yard"));
            quay.lab.run_for(Span::secs(1));
            // The sender hears nothing, so its list runs out, and every zone seems to it to be down.
            let deaf = quay.lab.deafen(button);
            quay.lab.run_for(Span::secs(2));
            if is_down {
                kill_zone(quay.lab);
            }
            broadcast(quay.lab, button);
            quay.lab.run_for(ms(20));
            assert_eq!(trips(quay), is_down.into());
            quay.lab.heal(deaf);
        });
    }
}

#[test]
fn fallbacks_hear_nothing_of_ordinary_stops_and_cost_a_gateway_a_call_in_eight_seconds() {
    at_quay(false, |quay| {
        let (gateway, button) = (quay.gateway_peer(), Peer::Client(quay.lab.client));
        let (calls, stops) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
        let counts = (calls.clone(), stops.clone());
        quay.lab.run_for(Span::secs(1));
        quay.lab.tamper(move |from, to, bytes| {
            if to == node(FALLBACKS[0]) {
                counts.0.update(|count| count + u32::from(from == gateway));
                counts.1.update(|count| count + u32::from(from == button && bytes.len() > 200));
            }
        });
        for _ in 0..32 {
            let stop = quay.lab.letter(Address::Actor(MACHINE), STOP, 200);
            let sent = quay.lab.send(&stop, terms(Priority::Safety, 20));
            quay.lab.expect_on_time(&sent);
            quay.lab.run_to(sent.at + Span::secs(1));
        }
        assert_eq!((calls.get(), stops.get()), (4, 0));
    });
}

#[test]
fn a_gateway_calls_new_fallback_nodes_as_soon_as_it_has_their_layout() {
    at_quay(false, |quay| {
        let mut layout = quay.lab.cluster().clone();
        layout.retired.extend(FALLBACKS.map(NodeId));
        let layout = std::sync::Arc::new(layout);
        for client in [quay.gateway, quay.lab.client] {
            quay.lab.with_client(client, |it, _| it.set_layout(layout.clone(), Edition::default()));
        }
        quay.lab.run_for(ms(50));
        kill_zone(quay.lab);
        assert!(stop_brakes(quay));
    });
}
