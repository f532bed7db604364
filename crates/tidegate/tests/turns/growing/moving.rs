//! A parked machine moves between fixed sets, or retires.

use tidegate::{NodeId, Reason, Session, prelude::*};
use tidegate_proto::{ClientId, Obstacle, Order, Peer};

use super::{apart, button_key, port::*, wide_key, with_pairs};

fn from_west_to_dock(cart: u32) -> String {
    leaving(cart, "west") + &entering(cart, "dock")
}

fn stop(port: &mut Port, client: ClientId, set: &str) -> bool {
    let open = port.broadcast(client, set, &Stop {}, millis(20));
    port.succeeds(open)
}

#[test]
fn a_machine_moves_to_another_set_while_the_others_run_and_its_buttons_follow() {
    for rules in [TRIPS, "", &with_pairs(), &[TRIPS, LANE].concat()] {
        let mut port = Port::new(1, rules, with_dock);
        let [west, dock] = ["west", "dock"].map(|it| port.add_sender(button_key(it)));
        assert!(port.park(1) && port.propose(&from_west_to_dock(1)));
        assert!(!port.unpark(1), "a stop could still pass it by");
        for mark in 1..100 {
            assert_eq!(port.probe(mark), [0, 2, 3], "under {rules}");
            if port.has_grown() {
                break;
            }
        }
        assert!(port.unpark(1) && port.resume(west, "west"));
        assert_eq!(port.probe(100), [0, 2, 3], "under {rules}");
        assert!(port.resume(dock, "dock") && stop(&mut port, west, "west"));
        assert_eq!(port.probe(101), [1, 2, 3], "under {rules}");
        assert!(stop(&mut port, dock, "dock") && port.resume(west, "west"));
        assert_eq!(port.probe(102), [0, 2], "under {rules}");

        assert!(port.resume(dock, "dock") && port.park(1));
        port.apply(&(leaving(1, "dock") + &entering(1, "west")));
        assert!(port.unpark(1) && port.resume(west, "west") && stop(&mut port, dock, "dock"));
        assert_eq!(port.probe(103), [0, 1, 2], "under {rules}");
    }
}

#[test]
fn no_stop_of_either_set_fails_during_a_move_and_a_retirement() {
    let mut port = Port::new(1, TRIPS, with_dock);
    port.apply(&carts(1, "w", "'west'"));
    let buttons = ["west", "dock"].map(|it| (port.add_sender(button_key(it)), it));
    assert!(port.park(1) && port.park(4));
    port.run(secs(1));
    assert!(port.propose(&(from_west_to_dock(1) + &retiring("actors", "cart/4"))));
    for round in 0.. {
        for (button, set) in buttons {
            let open = port.broadcast(button, set, &Stop {}, millis(20));
            let reports = port.outcomes(open);
            assert!(reports.iter().all(Report::is_delivered), "{set} in round {round}: {reports:?}");
        }
        if port.has_grown() {
            break;
        }
        assert!(round < 2000);
        port.run(millis(10));
    }
    assert_eq!(port.failed_stops(), 0);
}

#[test]
fn a_button_that_has_missed_a_move_confirms_no_stop_that_skips_and_resumes_no_leaver() {
    let mut port = Port::new(1, TRIPS, with_dock);
    let [dock, west] = [(); 2].map(|()| port.add_sender(wide_key()));
    port.run(secs(1));
    let cuts = [dock, west].map(|it| port.world.partition([Peer::Client(it)]));
    assert!(port.park(1));
    port.apply(&from_west_to_dock(1));
    assert!(port.unpark(1) && port.resume(port.operator, "dock"));
    assert_eq!(port.probe(1), [0, 1, 2, 3]);

    let open = port.broadcast(dock, "dock", &Stop {}, secs(2));
    port.world.heal(cuts[0]);
    assert!(!port.succeeds(open));
    port.run(millis(300));
    assert_eq!(port.probe(2), [0, 2], "its stop has gone on to the new member");

    assert!(stop(&mut port, dock, "dock"));
    port.run(millis(300));
    let open = port.broadcast(west, "west", &Resume {}, secs(2));
    port.world.heal(cuts[1]);
    assert!(!port.succeeds(open));
    port.run(secs(1));
    assert_eq!(port.probe(3), [0, 2], "the old set's resume has ended the new set's stop");
    assert!(port.resume(west, "dock"));
    assert_eq!(port.probe(4), [0, 1, 2, 3]);
}

#[test]
fn a_zone_that_is_cut_off_blocks_no_move_elsewhere_and_its_actors_resume_no_leaver() {
    let mut port = Port::new(1, TRIPS, |it| apart(it) + &entering(0, "pier"));
    let operator = port.operator;
    let cut = port.isolate(ZONES[1].1.clone().map(node).collect(), operator);
    assert!(port.park(1) && port.propose(&(leaving(1, "west") + &entering(1, "pier"))));
    port.join();
    assert!(port.unpark(1) && port.resume(operator, "pier"));
    assert!(port.probe(1).contains(&1) && stop(&mut port, operator, "pier"));

    port.run(secs(1));
    assert!(port.tell(2, &Rouse("west".into()), Terms::control(secs(1))));
    port.world.heal(cut);
    port.run(secs(4));
    assert!(!port.probe(2).contains(&1), "the old set's resume has ended the new set's stop");
    port.finish();
    assert!(port.tell(2, &Rouse("pier".into()), Terms::control(secs(1))));
    port.run(millis(300));
    assert!(port.probe(3).contains(&1));
}

#[test]
fn a_joiner_stays_parked_while_a_shard_of_its_new_set_lacks_the_fence() {
    let mut port = Port::new(1, TRIPS, with_dock);
    let cut = port.world.partition(ZONES[1].1.clone().map(node));
    assert!(port.park(1) && port.propose(&from_west_to_dock(1)));
    port.join();
    assert!(!port.unpark(1));
    port.world.heal(cut);
    port.finish();
    assert!(port.unpark(1));
}

#[test]
fn a_joiner_is_parked_by_its_shard_if_need_be_and_is_held_by_each_button_of_its_new_set() {
    let mut port = Port::new(1, &with_pairs(), with_dock);
    let buttons = [(); 2].map(|()| port.add_sender(button_key("dock")));
    port.run(secs(1));
    assert!(stop(&mut port, buttons[0], "dock") && port.propose(&from_west_to_dock(1)));
    assert!(stop(&mut port, buttons[1], "dock"));
    port.finish();
    assert!(port.parking(1).flatten().is_some() && port.unpark(1) && port.resume(buttons[1], "dock"));
    assert_eq!(port.probe(1), [0, 2]);
    assert!(port.resume(buttons[0], "dock"));
    assert_eq!(port.probe(2), [0, 1, 2, 3]);
}

#[test]
fn retired_machines_leave_their_sets_for_good() {
    for rules in [TRIPS, "", &with_pairs(), &[TRIPS, LANE].concat()] {
        let mut port = Port::new(1, rules, |it| it);
        assert!(port.park(0) && port.park(2));
        port.apply(&(retiring("actors", "cart/0") + &retiring("actors", "cart/2")));
        (0..7).for_each(|it| port.world.cut_power(NodeId(it)));
        (0..7).for_each(|it| port.world.restart(NodeId(it)));
        port.run(secs(5));
        for set in ["west", "east"] {
            let open = port.broadcast(port.operator, set, &Stop {}, millis(50));
            let reports = port.outcomes(open);
            assert!(matches!(&reports[..], [one] if one.is_delivered()), "{reports:?}");
        }
        let open = port.send(0, &Resume {}, Terms::safety(millis(50))).unwrap();
        assert_eq!(port.outcomes(open)[0].failure(), Some(&Reason::Retired));
        port.apply(&(carts(1, "w", "'west'") + &carts(1, "e", "'east'")));
        assert!(port.resume(port.operator, "west") && port.resume(port.operator, "east"));
        assert!(port.tell(1, &Join("east".into()), Terms::control(secs(1))));
        port.run(secs(3));
        assert_eq!(port.probe(1), [1, 3, 4, 5], "under {rules}");

        let unmarked = deploy(&port.file.replace(&retiring("actors", "cart/0"), ""), rules);
        assert_eq!(unmarked.version().obstacle_after(&port.agreed()), Some(Obstacle::Returns));
    }
}

#[test]
fn a_retired_endpoint_goes_safe_and_takes_no_further_command() {
    let mut port = Port::new(1, TRIPS, |it| it);
    assert!(port.park(1));
    port.apply(&(retiring("endpoints", "belt") + &retiring("endpoints", "motor/1")));
    assert!(port.handed.take().brakes.contains(&"belt".to_owned()));
    assert!(port.unpark(1) && port.resume(port.operator, "west"));
    assert!(port.tell(2, &Call("west".into()), Terms::control(secs(1))));
    assert_eq!(port.probe(1), [0, 2, 3]);
    assert_eq!(port.take_belt(), [0; 0]);
}

#[test]
fn a_set_that_is_taken_out_stops_no_machine_and_no_broadcast_to_it_succeeds() {
    let mut port = Port::new(1, TRIPS, with_dock);
    let (operator, button) = (port.operator, port.add_sender(wide_key()));
    let dock = port.names(operator).set("dock").unwrap();
    port.run(secs(1));
    let cut = port.world.partition([Peer::Client(button)]);
    port.file = port.file.replace(&entering(3, "dock"), "");
    port.apply("");
    assert_eq!(port.probe(1), [0, 1, 2, 3]);

    let (names, terms) = (port.names(operator), Terms::safety(millis(20)));
    let send = |it: &mut _, now| Session::new(it, &names, now).broadcast(dock, &Stop {}, terms);
    assert!(port.world.with_client(operator, send).is_err());
    let open = port.broadcast(button, "dock", &Stop {}, secs(2));
    port.world.heal(cut);
    assert!(!port.succeeds(open));
    let again = deploy(&with_dock(port.file.clone()), TRIPS).version();
    assert_eq!(again.obstacle_after(&port.agreed()), Some(Obstacle::Reused("dock".into())));
}

#[test]
fn a_zone_retires_into_another_and_its_machines_run_on_without_its_nodes() {
    for rules in [TRIPS, &with_pairs(), &[TRIPS, LANE].concat()] {
        let mut port = Port::new(1, rules, |it| it);
        let button = port.add_sender(button_key("east"));
        port.apply(EAST_INTO_WEST);
        port.retire_east_nodes();
        port.run(secs(2));
        assert_eq!(port.probe(1), [0, 1, 2, 3], "under {rules}");
        assert_eq!(port.handed.take().brakes, [""; 0], "under {rules}");
        assert!(stop(&mut port, button, "east"));

        (0..4).for_each(|it| port.world.cut_power(NodeId(it)));
        (0..4).for_each(|it| port.world.restart(NodeId(it)));
        port.run(secs(5));
        assert_eq!(port.probe(2), [0, 1], "under {rules}");
        port.apply(&carts(1, "w", "'east'"));
        assert!(port.resume(button, "east"));
        assert_eq!(port.probe(3), [0, 1, 2, 3, 4], "under {rules}");
    }
}

#[test]
fn a_shard_that_has_missed_a_change_does_not_unpark_for_an_operator_who_knows_of_it() {
    for entries in [entering(2, "west"), retiring("endpoints", "motor/2"), retiring("actors", "cart/2")] {
        let mut port = Port::new(1, TRIPS, with_dock);
        assert!(port.park(2));
        let (mark, shard) = (port.parking(2).flatten().unwrap(), port.cart(2).shard);
        let side = ZONES[1].1.clone().map(node).chain([Peer::Client(port.gateway)]).collect();
        let cut = port.isolate(side, port.operator);
        assert!(port.propose(&entries));
        port.join();
        // The second order is that of an operator in the zone, who has missed the change too.
        for (step, moves) in [(port.agreed().head().growth().last_move_of(shard), false), (0, true)] {
            port.order(2, |slot| Order::Unpark { slot, mark, step });
            port.run(secs(1));
            assert!(port.tell(2, &Resume {}, Terms::safety(millis(50))));
            assert_eq!(port.probe(moves.into()).contains(&2), moves, "{entries}");
        }
        port.world.heal(cut);
        port.finish();
        assert_ne!(port.parking(2), Some(None), "the shard parks it again");
        assert!(!port.probe(2).contains(&2));
    }
}
