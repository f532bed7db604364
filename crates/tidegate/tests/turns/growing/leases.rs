//! Nobody is told that a machine has braked on the word of a gateway or a node that has missed a change.

use tidegate::{NodeId, Span, prelude::*};
use tidegate_proto::{ClientId, Peer};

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
