//! Nobody is told that a machine has braked on the word of a gateway or a node that has missed a change.

use tidegate::{NodeId, Span, prelude::*};
use tidegate_proto::{ClientId, Peer};
use tidegate_sim::Conditions;

use super::{RELAYS, apart, button_key, port::*};

/// Cuts off this node, a new button and the first gateways together. Gives the button.
fn maroon(port: &mut Port, relay: u32) -> ClientId {
    let button = port.add_sender(button_key("west"));
    port.run(secs(2));
    port.isolate(vec![node(relay), Peer::Client(button), Peer::Client(port.gateway)], port.operator);
    button
}

fn is_told_braked(port: &mut Port, button: ClientId) -> bool {
    let stop = port.broadcast(button, "west", &Stop {}, millis(300));
    port.run(millis(300));
    port.has_braked(stop)
}

/// Whether this endpoint is handed a move, if its cart is told to send one.
fn moves(port: &mut Port, cart: u32, endpoint: &str) -> bool {
    port.handed.take();
    port.send(cart, &Command(endpoint.into()), Terms::control(millis(150)));
    port.run(millis(200));
    port.handed.take().moves.iter().any(|it| it.0 == endpoint)
}

fn resume(port: &mut Port, cart: u32) {
    port.tell(cart, &Resume {}, Terms::safety(millis(100)));
}

/// Resumes the cart and presses the button in turn, until the endpoint moves.
fn moves_only_once_the_word_has_lapsed(port: &mut Port, button: ClientId, cart: u32, endpoint: &str) {
    let began = port.world.now();
    loop {
        resume(port, cart);
        let is_braked = is_told_braked(port, button);
        if moves(port, cart, endpoint) {
            return assert!(!is_braked, "{endpoint} moves, and is called braked");
        }
        assert!(port.world.now() - began < Span::secs(20), "{endpoint} never moves");
    }
}

#[test]
fn a_replaced_gateways_word_lapses_before_its_successor_moves() {
    for relay in RELAYS {
        let mut port = Port::new(1, TRIPS, apart);
        let button = maroon(&mut port, relay);
        port.add_gateway("motor/0");
        port.run(secs(1));
        moves_only_once_the_word_has_lapsed(&mut port, button, 0, "motor/0");
    }
}

#[test]
fn a_resume_from_before_that_lapse_moves_nothing_after_it() {
    for endpoint in ["motor/0", "winch"] {
        let mut port = Port::new(1, TRIPS, apart);
        let button = maroon(&mut port, 2);
        if endpoint == "winch" {
            assert!(port.propose(WINCH) && port.join());
        }
        port.add_gateway(endpoint);
        port.run(secs(1));
        resume(&mut port, 0);
        assert!(is_told_braked(&mut port, button));
        port.run(secs(15));
        assert!(!moves(&mut port, 0, endpoint), "{endpoint} moves, though the last word was a stop");
        resume(&mut port, 0);
        assert!(moves(&mut port, 0, endpoint));
    }
}

#[test]
fn a_node_that_has_forgotten_the_successor_gets_no_word_from_the_replaced_gateway() {
    let mut port = Port::new(1, TRIPS, apart);
    let button = port.add_sender(button_key("west"));
    port.run(secs(2));
    let island = [Peer::Client(button), Peer::Client(port.gateway)];
    let cut = port.world.partition(island);
    port.add_gateway("motor/0");
    port.run(secs(1));
    resume(&mut port, 0);
    assert!(moves(&mut port, 0, "motor/0"));

    port.world.kill(node(4));
    port.isolate([&island[..], &[node(4)]].concat(), port.operator);
    port.world.heal(cut);
    port.world.restart(NodeId(4));
    for _ in 0..25 {
        assert!(!is_told_braked(&mut port, button));
    }
    assert!(port.handed.take().brakes.contains(&"motor/1".into()), "the node has passed on no trip");
}

/// How long after the crash of its gateway cart 0 moves again, if it is resumed all the time.
fn wait_after_a_crash(port: &mut Port) -> Span {
    let began = port.world.now();
    port.world.kill(Peer::Client(port.gateway));
    port.add_gateway("motor/0");
    port.handed.take();
    while port.handed.borrow().moves.is_empty() {
        assert!(port.world.now() - began < Span::secs(20), "it never moves");
        port.send(0, &Resume {}, Terms::safety(millis(20)));
        port.run(millis(5));
        port.send(0, &Drive(1), Terms::control(millis(20)));
        port.run(millis(5));
    }
    port.world.now() - began
}

#[test]
fn a_crash_costs_a_wait_only_while_a_node_that_passes_on_its_trips_is_silent() {
    for (silent, waits) in [(None, false), (Some(6), false), (Some(2), true), (Some(4), true)] {
        let mut port = Port::new(1, TRIPS, apart);
        silent.into_iter().for_each(|it| port.world.kill(node(it)));
        let wait = wait_after_a_crash(&mut port);
        println!("with node {silent:?} silent: {wait:?}");
        let least = if waits { Span::secs(12) } else { Span::ZERO };
        assert!((least..least + Span::secs(1)).contains(&wait), "{wait:?} with node {silent:?} silent");
    }
}

#[test]
fn a_gateway_that_has_left_costs_no_wait() {
    let mut port = Port::new(1, TRIPS, apart);
    port.world.kill(node(4));
    port.detach("motor/0");
    port.run(millis(100));
    port.add_gateway("motor/0");
    port.run(millis(300));
    assert!(moves(&mut port, 0, "motor/0"));
}

#[test]
fn a_new_endpoint_moves_only_once_no_node_can_call_its_machine_braked_without_it() {
    for relay in RELAYS {
        let mut port = Port::new(1, TRIPS, apart);
        let button = port.add_sender(button_key("west"));
        port.run(secs(2));
        // The old gateway hears everybody, so its lease never lapses.
        port.isolate(vec![node(relay), Peer::Client(button)], port.gateway);
        assert!(port.propose(WINCH) && port.join());
        moves_only_once_the_word_has_lapsed(&mut port, button, 0, "winch");

        let mut port = Port::new(1, TRIPS, apart);
        let button = maroon(&mut port, relay);
        assert!(port.propose(WINCH) && port.join());
        port.add_gateway("winch");
        moves_only_once_the_word_has_lapsed(&mut port, button, 0, "winch");
    }
}

#[test]
fn a_new_endpoints_gateway_that_has_given_up_once_still_waits() {
    let mut port = Port::new(1, TRIPS, apart);
    let button = maroon(&mut port, 2);
    assert!(port.propose(WINCH));
    let hasty = port.add_gateway("winch");
    port.run(millis(700));
    port.detach_as(hasty, "winch");
    port.run(millis(100));
    assert!(port.join());
    port.add_gateway("winch");
    port.run(millis(300));
    assert!(is_told_braked(&mut port, button), "the lease has run out, so this shows nothing");
    moves_only_once_the_word_has_lapsed(&mut port, button, 0, "winch");
}

#[test]
fn a_new_endpoint_stops_no_machine_while_all_nodes_answer() {
    let mut port = Port::new(1, TRIPS, apart);
    port.apply(WINCH);
    port.run(secs(2));
    assert!(moves(&mut port, 0, "winch") && moves(&mut port, 0, "motor/0"));
}

#[test]
fn a_retired_member_lets_no_new_one_move_under_an_old_word() {
    for relay in RELAYS {
        let mut port = Port::new(1, TRIPS, apart);
        assert!(port.park(1));
        port.apply(&retiring("actors", "cart/1"));
        port.detach("motor/1");
        let button = maroon(&mut port, relay);
        assert!(port.propose(&carts(1, "w", "'west'").replace("zone = 'w'", "node = 'n0'")) && port.join());
        port.add_gateway("motor/4");
        moves_only_once_the_word_has_lapsed(&mut port, button, 4, "motor/4");
    }
}

#[test]
fn no_other_endpoint_moves_while_a_crashed_gateways_successor_waits() {
    let mut port = Port::new(1, TRIPS, |file| apart(file) + WINCH);
    port.world.kill(node(2));
    port.run(secs(1));
    assert!(moves(&mut port, 0, "winch"));
    port.detach("motor/0");
    port.run(millis(100));
    let motor = port.add_gateway("motor/0");
    port.run(secs(1));

    port.world.kill(Peer::Client(motor));
    port.add_gateway("motor/0");
    port.run(millis(100));
    assert!(port.handed.take().brakes.contains(&"winch".into()));
    for _ in 0..10 {
        resume(&mut port, 0);
        assert!(!moves(&mut port, 0, "winch"));
        port.run(millis(800));
    }
    port.run(secs(3));
    assert!(!moves(&mut port, 0, "winch"), "no resume has followed the default stop");
    resume(&mut port, 0);
    assert!(moves(&mut port, 0, "winch"));
}

#[test]
fn nor_once_that_successor_has_left() {
    let mut port = Port::new(1, TRIPS, |file| apart(file) + WINCH);
    port.world.kill(node(2));
    port.detach("motor/0");
    port.run(secs(1));
    let motor = port.add_gateway("motor/0");
    port.run(secs(1));
    port.world.kill(Peer::Client(motor));
    let successor = port.add_gateway("motor/0");
    port.run(secs(1));
    port.detach_as(successor, "motor/0");
    port.run(secs(14));
    assert!(!moves(&mut port, 0, "winch"));
    port.add_gateway("motor/0");
    port.run(secs(14));
    resume(&mut port, 0);
    assert!(moves(&mut port, 0, "winch"));
}

#[test]
fn a_successor_waits_for_a_node_that_has_only_just_retired() {
    let mut port = Port::new(1, TRIPS, apart);
    let button = maroon(&mut port, 2);
    port.retire_nodes(&[NodeId(2)], Some(NodeId(2)));
    port.add_gateway("motor/0");
    port.run(millis(300));
    assert!(is_told_braked(&mut port, button), "the lease has run out, so this shows nothing");
    moves_only_once_the_word_has_lapsed(&mut port, button, 0, "motor/0");
}

#[test]
fn what_has_queued_on_a_link_prolongs_no_lease() {
    for (relay, queue) in [(0, 5), (1, 4), (2, 6)] {
        let mut port = Port::new(1, TRIPS, apart);
        let button = port.add_sender(button_key("west"));
        let side = [node(relay), Peer::Client(button), Peer::Client(port.gateway)];
        // The queue grows too slowly to make a gap in what arrives.
        for _ in 0..queue * 20 {
            port.world.impair_each(move |from, to| match (from, to) {
                (Peer::Node(_), to) if to == node(relay) => {
                    Conditions { delay: Span::millis(50), ..Conditions::PERFECT }
                }
                _ => Conditions::PERFECT,
            });
            port.run(millis(100));
        }
        port.isolate(side.into(), port.operator);
        port.add_gateway("motor/0");
        port.run(secs(1));
        moves_only_once_the_word_has_lapsed(&mut port, button, 0, "motor/0");
    }
}

#[test]
fn a_stop_brakes_an_endpoint_that_its_actor_commanded_before_a_trip_forbade_that() {
    let narrow = TRIPS.replace("resume' }", "resume', endpoint = 'motor' }");
    let together = |file: String| apart(file).replace("zone = 'w'\nsets", "node = 'n0'\nsets") + WINCH;
    let mut port = Port::new(1, &narrow, together);
    assert!(moves(&mut port, 1, "winch"));
    port.rules = TRIPS.into();
    port.apply("");
    port.run(secs(1));
    assert!(!moves(&mut port, 1, "winch"));
    assert!(port.tell(1, &Stop {}, Terms::safety(millis(100))));
    port.run(millis(100));
    assert!(port.handed.take().brakes.contains(&"winch".into()));
}

#[test]
fn a_node_that_has_missed_a_wider_trip_calls_no_machine_braked() {
    for relay in RELAYS {
        let narrow = TRIPS.replace("resume' }", "resume', endpoint = 'motor' }");
        let mut port = Port::new(1, &narrow, |file| apart(file) + WINCH);
        port.detach("winch");
        let button = port.add_sender(button_key("west"));
        port.run(secs(2));
        port.isolate(vec![node(relay), Peer::Client(button)], port.gateway);
        assert!(is_told_braked(&mut port, button));
        port.rules = TRIPS.into();
        assert!(port.propose(""));
        port.run(secs(4));
        assert!(!is_told_braked(&mut port, button), "node {relay} does not wait for the winch");
    }
}

#[test]
fn a_gateway_that_leaves_with_a_trip_open_brakes_the_machines_other_endpoints() {
    let mut port = Port::new(1, TRIPS, |file| apart(file) + WINCH);
    port.detach("motor/0");
    port.run(secs(1));
    let motor = port.add_gateway("motor/0");
    let button = port.add_sender(button_key("west"));
    port.run(secs(1));
    assert!(moves(&mut port, 0, "winch"));
    let (lone, ends) = (node(2), [Peer::Client(button), Peer::Client(motor)]);
    port.world.impair_each(move |from, to| {
        let is_lost = if from == lone { !ends.contains(&to) } else { from == ends[0] && to != lone };
        if is_lost { Conditions::CUT } else { Conditions::PERFECT }
    });
    port.handed.take();
    port.broadcast(button, "west", &Stop {}, secs(1));
    port.run(millis(20));
    let brakes = port.handed.take().brakes;
    assert!(brakes.contains(&"motor/0".into()) && !brakes.contains(&"winch".into()));
    port.detach_as(motor, "motor/0");
    port.run(millis(100));
    assert!(port.handed.take().brakes.contains(&"winch".into()));
}

#[test]
#[should_panic(expected = "another button has moved the new member")]
fn a_late_stop_that_only_a_witness_has_reaches_a_new_member() {
    let mut port = Port::new(1, TRIPS, apart);
    let [button, other] = [(); 2].map(|()| port.add_sender(button_key("west")));
    port.run(secs(2));
    let cut = port.isolate(vec![node(2), Peer::Client(button)], port.operator);
    port.broadcast(button, "west", &Stop {}, millis(20));
    port.run(millis(100));
    port.world.kill(Peer::Client(button));
    assert!(port.propose(&carts(1, "w", "'west'").replace("zone = 'w'", "node = 'n0'")) && port.join());
    port.run(secs(15));
    port.world.heal(cut);
    port.run(secs(5));
    assert!(port.resume(other, "west"));
    assert!(!moves(&mut port, 0, "motor/0"));
    assert!(!moves(&mut port, 4, "motor/4"), "another button has moved the new member");
}
