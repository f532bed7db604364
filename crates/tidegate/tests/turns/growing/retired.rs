//! A set's stop is for those who have not retired, and fails if there is nobody.

use tidegate::{Reason, prelude::*};
use tidegate_proto::Peer;

use super::{button_key, port::*};

fn retire(port: &mut Port, carts: &[u32]) {
    assert!(carts.iter().all(|&cart| port.park(cart)));
    port.apply(&String::from_iter(carts.iter().map(|cart| retiring("actors", &format!("cart/{cart}")))));
    port.run(secs(2));
}

/// The set `yard` is empty, and is kept by the shard of carts 4 to 6. Carts 0 and 1 may join it too.
fn with_yard(file: String) -> String {
    let yard = "[[set]]\nname = 'yard'\nmembers = []\nmay_join = ['cart']\nkept_by = ['cart/5']\n";
    file + &carts(3, "e", "").replace("zone = 'e'", "node = 'n6'") + yard
}

fn port_with_yard() -> Port {
    Port::with_carts(1, TRIPS, with_yard, 7)
}

#[test]
fn a_joiner_gets_the_stop_of_an_empty_set_whose_witness_has_retired() {
    let mut port = port_with_yard();
    let button = port.add_sender(button_key("yard"));
    retire(&mut port, &[4]);
    assert!(port.resume(button, "yard"));
    port.run(secs(12));
    assert!(port.tell(6, &Join("yard".into()), Terms::control(secs(1))));
    port.run(secs(3));
    assert!(port.tell(6, &Leave("yard".into()), Terms::control(secs(1))));
    port.run(secs(3));

    port.isolate_but_for(ZONES[1].1.clone().map(node).collect(), vec![button, port.operator, port.gateway]);
    let stop = port.broadcast(button, "yard", &Stop {}, secs(1));
    assert!(port.succeeds(stop));
    assert!(port.tell(5, &Join("yard".into()), Terms::control(secs(1))));
    port.run(secs(15));
    assert_eq!(port.probe(1), [0, 1, 2, 3, 6]);
}

#[test]
fn a_set_whose_members_have_retired_can_be_resumed() {
    let mut port = Port::new(1, TRIPS, |it| it);
    retire(&mut port, &[2, 3]);
    let stop = port.broadcast(port.operator, "east", &Stop {}, millis(200));
    assert!(port.succeeds(stop));
    assert!(port.tell(0, &Join("east".into()), Terms::control(secs(1))));
    port.run(secs(3));
    assert_eq!(port.probe(1), [1]);
    assert!(port.tell(0, &Leave("east".into()), Terms::control(secs(1))));
    port.run(secs(3));

    assert!(port.resume(port.operator, "east"));
    assert!(port.tell(1, &Join("east".into()), Terms::control(secs(1))));
    port.run(secs(3));
    assert_eq!(port.probe(2), [1]);
}

#[test]
fn a_stop_fails_if_all_who_may_be_in_its_set_have_retired() {
    for set in ["west", "east"] {
        let mut port = Port::new(1, TRIPS, |it| it.replace("may_join = ['cart']", "may_join = ['cart/2']"));
        retire(&mut port, if set == "west" { &[0, 1] } else { &[2, 3] });
        let stop = port.broadcast(port.operator, set, &Stop {}, millis(200));
        let reports = port.outcomes(stop);
        assert!(!reports.is_empty(), "nobody has answered for {set}");
        assert!(reports.iter().all(|it| it.failure() == Some(&Reason::Retired)), "{reports:?}");
        assert!(!port.has_braked(stop));
    }
}

#[test]
fn a_stop_fails_while_its_set_has_only_members_that_are_yet_to_join() {
    let leavers = [leaving(0, "west"), leaving(1, "west")].concat();
    for old in [retiring("actors", "cart/0") + &retiring("actors", "cart/1"), leavers] {
        let mut port = Port::new(1, TRIPS, |it| it);
        let button = port.add_sender(button_key("west"));
        assert!(port.park(0) && port.park(1));
        assert!(port.propose(&[nodes_of(2), carts(1, "n", "'west'"), old].concat()));
        port.run(secs(3));
        let stop = port.broadcast(button, "west", &Stop {}, millis(200));
        assert!(!port.succeeds(stop) && !port.has_braked(stop));

        port.world.partition([Peer::Client(button)]);
        port.start_third_zone();
        port.finish();
        assert!(port.resume(port.operator, "west"));
        assert!(port.probe(1).contains(&4));
        let stop = port.broadcast(button, "west", &Stop {}, millis(200));
        assert!(!port.succeeds(stop) && !port.has_braked(stop));
    }
}

#[test]
fn a_sender_that_has_missed_a_retirement_still_stops_the_set() {
    for (set, cart) in [("west", 0), ("east", 2)] {
        let mut port = Port::new(1, TRIPS, |it| it);
        retire(&mut port, &[cart]);
        // It sends before it has heard of the newer layout.
        let button = port.add_sender(button_key(set));
        let stop = port.broadcast(button, set, &Stop {}, secs(1));
        let reports = port.outcomes(stop);
        assert!(matches!(&reports[..], [it] if it.is_delivered()), "{reports:?}");
    }
}

#[test]
fn a_machine_is_braked_without_the_word_of_a_retired_endpoint() {
    let mut port = Port::new(1, TRIPS, |it| it + WINCH);
    assert!(port.park(0));
    port.apply(&retiring("endpoints", "winch"));
    assert!(port.unpark(0));
    port.detach("winch");
    port.run(secs(1));
    let stop = port.broadcast(port.operator, "west", &Stop {}, millis(200));
    assert!(port.succeeds(stop));
    port.run(millis(100));
    assert!(port.has_braked(stop));
}

#[test]
fn a_shared_endpoint_lists_no_actor_that_has_retired() {
    let mut port = Port::new(1, TRIPS, |it| it);
    assert!(port.tell(3, &Command("belt".into()), Terms::control(secs(1))));
    let cart = port.cart(3);
    let is_listed = |port: &Port| {
        let shards =
            port.world.nodes().filter_map(|it| port.world.observation(it)).flat_map(|it| it.gateways);
        let mut lines = shards
            .filter(|it| it.shard == cart.shard)
            .flat_map(|it| [it.braked, it.unbraked, it.unsure].concat());
        lines.any(|(_, slot)| slot == cart.slot)
    };
    assert!(port.park(3));
    port.run(secs(1));
    assert!(is_listed(&port));
    retire(&mut port, &[3]);
    assert!(!is_listed(&port));
}
