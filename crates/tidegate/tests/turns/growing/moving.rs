//! A parked machine moves between fixed sets, or retires.

use tidegate::{NodeId, Reason, Session, prelude::*};
use tidegate_proto::{ClientId, Obstacle, Peer, Span};
use tidegate_sim::Impairment;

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
    // Only an operator's resume could end the other's stop.
    let [dock, west] = [wide_key(), tidegate::Grant::everything()].map(|it| port.add_sender(it));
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
    assert!(stop(&mut port, buttons[0], "dock"));
    // A shard that has gone back to a backup lacks the parking and the pin.
    let plan = port.plan(&from_west_to_dock(1));
    assert!(port.offer(plan));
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
fn a_shard_that_has_missed_a_change_does_not_unpark() {
    for entries in [entering(2, "west"), retiring("endpoints", "motor/2"), retiring("actors", "cart/2")] {
        let mut port = Port::new(1, TRIPS, with_dock);
        assert!(port.park(2));
        let (mark, cut) = (port.parking(2).flatten().unwrap(), port.isolate_east());
        assert!(port.propose(&entries));
        port.join();
        port.insist_on_unpark(2, mark, secs(10));
        assert!(port.tell(2, &Resume {}, Terms::safety(millis(50))));
        assert_eq!(port.probe(1), [0, 1, 3], "{entries}");
        port.world.heal(cut);
        port.finish();
        assert_ne!(port.parking(2), Some(None), "{entries}");
        assert!(!port.probe(2).contains(&2));
        assert!(port.unpark(2) || port.parking(2).is_none(), "{entries}");
    }
}

#[test]
fn an_unpark_after_the_pin_ends_the_change_however_long_its_command_pauses() {
    let mut port = Port::new(1, TRIPS, with_dock);
    assert!(port.park(1));
    let plan = port.plan(&from_west_to_dock(1));
    assert!(port.pin(&plan));
    // The pin is on the disks.
    (0..7).for_each(|it| port.world.cut_power(NodeId(it)));
    (0..7).for_each(|it| port.world.restart(NodeId(it)));
    port.run(secs(5));
    let mark = port.parking(1).flatten().unwrap();
    port.insist_on_unpark(1, mark, secs(8));
    assert!(port.parking(1) == Some(None) && port.resume(port.operator, "west"));
    assert!(!port.offer(plan), "a running machine has moved to another set");
    assert!(!port.propose(&from_west_to_dock(1)), "a running machine was pinned");
    let operator = port.operator;
    assert!(port.probe(1).contains(&1) && stop(&mut port, operator, "west"));
    assert!(!port.probe(2).contains(&1));
}

#[test]
fn a_machine_that_has_yet_to_come_to_life_does_not_move() {
    let mut port = Port::new(1, TRIPS, with_dock);
    assert!(port.propose(&carts(1, "e", "")));
    assert!(!port.propose(&entering(4, "west")), "it could start, and be resumed, under the earlier version");
    port.finish();
    assert!(port.park(4) && port.propose(&entering(4, "west")));
}

/// Cart 1 has left the west while the east was cut off, and stands.
fn leave_unseen_by_the_east(rules: &str) -> (Port, Impairment) {
    let mut port = Port::new(1, rules, |it| apart(it) + &entering(0, "pier"));
    let cut = port.isolate_east();
    assert!(port.park(1) && port.propose(&(leaving(1, "west") + &entering(1, "pier"))));
    port.join();
    assert!(port.unpark(1) && port.resume(port.operator, "pier") && port.probe(1).contains(&1));
    let operator = port.operator;
    assert!(stop(&mut port, operator, "pier"));
    port.run(secs(1));
    (port, cut)
}

#[test]
fn the_alarm_of_a_zone_that_has_missed_a_move_resumes_no_leaver() {
    for trips in [TRIPS, ""] {
        let (mut port, cut) =
            leave_unseen_by_the_east(&(trips.to_owned() + &demand("wake", "resume", "west")));
        assert!(port.tell(2, &Wake, Terms::control(secs(1))));
        port.run(secs(1));
        port.world.heal(cut);
        port.finish();
        port.run(secs(2));
        assert_eq!(port.probe(2), [0, 2, 3], "under {trips}");
    }
}

#[test]
fn a_new_member_waits_for_each_shard_whose_alarm_could_skip_it() {
    let rules = TRIPS.to_owned() + &demand("watch", "stop", "pier");
    for (entries, new) in
        [(entering(1, "pier"), 1), (carts(1, "w", "'pier'").replace("zone = 'w'", "node = 'n0'"), 4)]
    {
        let mut port = Port::new(1, &rules, |it| apart(it) + &entering(0, "pier"));
        let cut = port.isolate_east();
        assert!(port.park(1) && port.propose(&entries));
        port.join();
        port.unpark(new);
        port.resume(port.operator, "pier");
        assert!(port.tell(2, &Watch, Terms::control(secs(1))));
        port.run(secs(1));
        port.world.heal(cut);
        port.finish();
        port.run(secs(2));
        assert_eq!(port.probe(1), [2, 3], "{entries}");
        assert!(port.unpark(new) && port.resume(port.operator, "pier"));
        assert!(port.probe(2).contains(&new));
    }
}

#[test]
fn a_resume_from_before_a_move_does_not_end_the_stop_that_follows_it() {
    for rules in [TRIPS, "", &with_pairs()] {
        let mut port = Port::new(1, rules, with_dock);
        assert!(port.tell(1, &Nap(20), Terms::control(secs(1))) && port.park(1));
        let (names, terms) = (port.names(port.operator), Terms::safety(secs(30)).release(secs(20)));
        let send = |it: &mut _, now| {
            Session::new(it, &names, now).broadcast(names.set("west").unwrap(), &Resume {}, terms)
        };
        port.world.with_client(port.operator, send).unwrap();
        let began = port.world.now();
        port.apply(&from_west_to_dock(1));
        assert!(port.unpark(1) && port.world.now() - began < Span::secs(15));
        port.run(secs(25));
        assert_eq!(port.probe(1), [0, 2, 3], "under {rules}");
    }
}
