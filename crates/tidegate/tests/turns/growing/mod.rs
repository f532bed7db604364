//! `apply` adds, moves and retires machines, sets, endpoints and zones while the cluster serves.

mod holders;
mod leases;
mod listing;
mod moving;
mod parking;
mod port;
mod restoring;
mod retired;
mod swarm;
mod unknown_sets;

use tidegate::{Grant, NodeId, prelude::*};
use tidegate_proto::{Obstacle, Peer};

use self::port::*;

/// A key for one set's stops and resumes.
fn button_key(set: &str) -> Grant {
    Grant {
        targets: Some(vec![set.into()]),
        endpoints: Some(Vec::new()),
        operator: false,
        ..Grant::everything()
    }
}

/// One that names every target.
fn wide_key() -> Grant {
    Grant { targets: None, ..button_key("") }
}

fn with_pairs() -> String {
    [TRIPS, PAIRED].concat()
}

#[test]
fn new_machines_start_stopped_and_no_other_brakes_or_misses_a_move() {
    for rules in [TRIPS, "", &with_pairs(), &[TRIPS, LANE].concat()] {
        let mut port = Port::new(1, rules, |it| it);
        assert!(
            port.propose(&[carts(3, "w", "'west'"), carts(3, "e", "'east'"), carts(1, "e", "")].concat())
        );
        let mut mark = 1;
        while !port.has_grown() {
            mark += 1;
            assert_eq!(port.probe(mark), [0, 1, 2, 3], "under {rules}");
            assert!(mark < 100);
        }
        assert_eq!(port.probe(1), [0, 1, 2, 3]);
        let brakes = port.handed.take().brakes;
        let is_old = |name: &&String| (0..4).any(|it| **name == format!("motor/{it}"));
        assert_eq!(brakes.iter().find(is_old), None, "under {rules}");

        assert!(port.resume(port.operator, "west") && port.resume(port.operator, "east"));
        assert_eq!(port.probe(2), Vec::from_iter(0..10), "under {rules}");
        assert!(port.tell(10, &Resume {}, Terms::safety(millis(50))));
        assert_eq!(port.probe(3), Vec::from_iter(0..11));
    }
}

#[test]
fn no_stop_fails_while_its_set_gains_machines_and_a_zone() {
    for (set, seed) in [("west", 1), ("east", 2)] {
        let mut port = Port::new(seed, TRIPS, |it| it);
        let button = port.add_sender(button_key(set));
        port.run(secs(1));
        let sets = format!("'{set}'");
        assert!(port.propose(&[carts(3, "w", &sets), nodes_of(2), carts(3, "n", &sets)].concat()));
        for round in 0.. {
            if round == 300 {
                port.start_third_zone();
            }
            let stop = port.broadcast(button, set, &Stop {}, millis(20));
            let reports = port.outcomes(stop);
            assert!(reports.iter().all(Report::is_delivered), "in round {round}: {reports:?}");
            if port.has_grown() && reports.len() == 8 {
                break;
            }
            assert!(round < 2000);
            port.run(millis(10));
        }
        assert_eq!(port.failed_stops(), 0);
    }
}

#[test]
fn a_button_that_was_cut_off_brakes_the_new_machine_and_reports_no_success() {
    for (set, zone, others) in [("west", "w", [2, 3]), ("east", "e", [0, 1])] {
        let mut port = Port::new(1, TRIPS, |it| it);
        let button = port.add_sender(button_key(set));
        port.run(secs(1));
        let cut = port.world.partition([Peer::Client(button)]);
        port.apply(&carts(1, zone, &format!("'{set}'")));
        port.resume_all();
        assert_eq!(port.probe(1), [0, 1, 2, 3, 4]);

        let stop = port.broadcast(button, set, &Stop {}, secs(2));
        port.world.heal(cut);
        let reports = port.outcomes(stop);
        assert!(reports.iter().all(|it| matches!(it.outcome, Outcome::Unconfirmed { .. })), "{reports:?}");
        port.run(millis(300));
        assert_eq!(port.probe(2), others);
        let again = port.broadcast(button, set, &Stop {}, millis(20));
        assert_eq!(port.outcomes(again).iter().filter(|it| it.is_delivered()).count(), 3);
    }
}

/// Only the west's own carts may join the east's set, so the west's additions have nothing to do with the east.
fn apart(file: String) -> String {
    file.replace("may_join = ['cart']", "may_join = ['cart/0', 'cart/1']")
}

#[test]
fn a_zone_that_is_cut_off_blocks_no_addition_elsewhere_and_its_actors_confirm_no_stop_that_skips() {
    broadcast_from_a_zone_that_has_missed_an_addition(&Alarm("west".into()));
}

#[test]
fn nor_do_they_confirm_an_ordinary_broadcast_that_skips() {
    broadcast_from_a_zone_that_has_missed_an_addition(&Call("west".into()));
}

fn broadcast_from_a_zone_that_has_missed_an_addition(cue: &impl Message) {
    let mut port = Port::new(1, TRIPS, apart);
    let (east, west) = (|| ZONES[1].1.clone().map(node), || ZONES[0].1.clone().map(node));
    let cut = port.world.impair_each(move |from, to| {
        let crosses = |a, b| east().any(|it| it == a) && west().any(|it| it == b);
        if crosses(from, to) || crosses(to, from) {
            tidegate_sim::Conditions::CUT
        } else {
            tidegate_sim::Conditions::PERFECT
        }
    });
    let all = port.world.partition(east());
    assert!(port.propose(&carts(1, "w", "'west'").replace("zone = 'w'", "node = 'n0'")));
    assert!(port.join());
    assert!(port.resume(port.operator, "west"));
    assert_eq!(port.probe(1), [0, 1, 4]);

    port.world.heal(all);
    port.run(secs(2));
    assert!(port.tell(2, cue, Terms::control(secs(1))));
    port.world.heal(cut);
    port.run(secs(3));
    assert_eq!(port.take_belt(), [0, 0], "its broadcast has passed cart 4 by");

    port.finish();
    assert!(port.tell(2, cue, Terms::control(secs(1))));
    port.run(secs(1));
    assert_eq!(port.take_belt(), [1; 3]);
}

/// A replica of the west's shards, and then a fallback node of them.
const RELAYS: [u32; 2] = [2, 4];

#[test]
fn a_node_that_has_missed_an_addition_tells_no_button_that_its_set_has_braked() {
    for relay in RELAYS {
        let mut port = Port::new(1, TRIPS, apart);
        let button = port.add_sender(button_key("west"));
        port.run(secs(2));
        let cut = port.isolate(vec![node(relay), Peer::Client(button)], port.gateway);
        let stop = port.broadcast(button, "west", &Stop {}, millis(300));
        port.run(millis(300));
        assert!(port.has_braked(stop), "with no addition, the word of node {relay} is enough");
        port.run(secs(2));

        assert!(port.propose(&carts(1, "w", "'west'").replace("zone = 'w'", "node = 'n0'")));
        port.join();
        assert!(port.resume(port.operator, "west"));
        assert_eq!(port.probe(1), [0, 1, 2, 3, 4]);
        let stop = port.broadcast(button, "west", &Stop {}, millis(300));
        port.run(millis(300));
        assert_eq!(port.probe(2), [2, 3, 4], "its trips still brake the machines that it knows");
        assert!(!port.has_braked(stop), "by the word of node {relay}");
        port.world.heal(cut);
    }
}

#[test]
fn no_machine_comes_to_life_while_a_node_and_all_gateways_of_its_set_have_missed_that() {
    for (relay, is_node_first) in RELAYS.into_iter().zip([true, false]) {
        let mut port = Port::new(1, TRIPS, apart);
        let cuts = [node(relay), Peer::Client(port.gateway)].map(|it| port.world.partition([it]));
        assert!(port.propose(&carts(1, "w", "'west'").replace("zone = 'w'", "node = 'n0'")));
        port.join();
        assert!(!port.tell(4, &Resume {}, Terms::safety(millis(50))));
        port.world.heal(cuts.into_iter().nth(usize::from(!is_node_first)).unwrap());
        port.run(secs(5));
        assert!(port.tell(4, &Resume {}, Terms::safety(millis(50))), "either is enough");
    }
}

#[test]
fn new_shards_and_a_new_zone_start_while_another_zone_is_cut_off() {
    let mut port = Port::new(1, TRIPS, apart);
    port.world.partition(ZONES[1].1.clone().map(node));
    assert!(port.propose(&[carts(2, "w", "'west'"), nodes_of(2), carts(3, "n", "'west'")].concat()));
    port.start_third_zone();
    port.run(secs(3));
    assert!(port.join());
    assert!(port.resume(port.operator, "west"));
    assert_eq!(port.probe(1), [0, 1, 4, 5, 6, 7, 8]);
}

#[test]
fn a_new_machine_waits_for_a_shard_of_its_set_that_lacks_the_fence() {
    let mut port = Port::new(1, TRIPS, |it| it);
    let cut = port.world.partition(ZONES[1].1.clone().map(node));
    assert!(port.propose(&carts(1, "w", "'east'")));
    assert!(port.join());
    assert!(!port.tell(4, &Resume {}, Terms::safety(millis(50))));
    port.world.heal(cut);
    port.finish();
    assert!(port.tell(4, &Resume {}, Terms::safety(millis(50))));
    assert!(port.probe(1).contains(&4));
}

#[test]
fn a_new_machine_is_held_by_each_button_that_holds_its_set() {
    for (set, zone, held) in [("west", "w", [0, 1, 4]), ("east", "e", [2, 3, 4])] {
        let mut port = Port::new(1, &with_pairs(), |it| it);
        let buttons = [(); 2].map(|()| port.add_sender(button_key(set)));
        port.run(secs(1));
        let stop = |port: &mut Port, button| {
            let open = port.broadcast(button, set, &Stop {}, millis(20));
            assert!(port.succeeds(open));
        };
        stop(&mut port, buttons[0]);
        assert!(port.propose(&carts(1, zone, &format!("'{set}'"))));
        stop(&mut port, buttons[1]);
        port.finish();
        port.run(secs(1));
        assert!(port.resume(buttons[0], set));
        assert!(port.probe(1).iter().all(|it| !held.contains(it)));
        assert!(port.resume(buttons[1], set));
        assert_eq!(port.probe(2), [0, 1, 2, 3, 4]);
    }
}

#[test]
fn a_stopped_new_member_stops_no_machine_that_joins_its_set() {
    let mut port = Port::new(1, TRIPS, |it| it);
    port.apply(&carts(1, "e", "'east'"));
    assert!(port.tell(0, &Join("east".into()), Terms::control(secs(1))));
    port.run(secs(3));
    assert_eq!(port.probe(1), [0, 1, 2, 3]);
}

#[test]
fn a_shared_interlock_keeps_its_holder_and_binds_the_new_machines() {
    let mut port = Port::new(1, &[TRIPS, LANE].concat(), |it| it);
    let terms = Terms::control(millis(300));
    assert!(port.tell(1, &Enter, terms));
    assert!(port.propose(&carts(3, "w", "'west'")));
    while !port.has_grown() {
        assert!(!port.tell(0, &Enter, terms));
    }
    assert!((4..7).all(|cart| !port.tell(cart, &Enter, terms)));
    assert!(port.tell(1, &Cleared, terms) && port.tell(5, &Enter, terms));
    assert!(!port.tell(0, &Enter, terms) && !port.tell(6, &Enter, terms));
}

#[test]
fn additions_outlast_a_full_outage_of_nodes_that_have_only_the_first_file() {
    let mut port = Port::new(1, TRIPS, |it| it);
    port.apply(&carts(4, "w", "'west'"));
    assert!(port.tell(5, &Resume {}, Terms::safety(millis(50))));
    port.run(secs(1));
    (0..7).for_each(|it| port.world.cut_power(NodeId(it)));
    (0..7).for_each(|it| port.world.restart(NodeId(it)));
    port.run(secs(5));
    assert_eq!(port.probe(1), [0, 1, 2, 3, 5]);
}

#[test]
fn a_node_that_was_down_may_return_with_the_new_file() {
    let mut port = Port::new(1, TRIPS, |it| it);
    port.world.kill(node(1));
    assert!(port.propose(&carts(3, "w", "'west'").replace("zone = 'w'", "node = 'n1'")));
    port.world.give_files(NodeId(1), deploy(&port.file, TRIPS).version());
    port.world.restart(NodeId(1));
    while port.agreed().head().growth().is_building() {
        assert!(!port.tell(4, &Resume {}, Terms::safety(millis(50))), "it has come to life unfenced");
        port.run(millis(50));
    }
    port.finish();
    assert_eq!(port.probe(1), [0, 1, 2, 3]);
    port.resume_all();
    assert_eq!(port.probe(2), Vec::from_iter(0..7));
}

#[test]
fn a_shared_interlock_binds_new_machines_while_another_zone_is_cut_off() {
    let (mut port, terms) = (Port::new(1, &[TRIPS, LANE].concat(), apart), Terms::control(millis(300)));
    port.world.partition(ZONES[1].1.clone().map(node));
    assert!(port.propose(&carts(1, "w", "'west'").replace("zone = 'w'", "node = 'n0'")));
    assert!(port.join());
    assert!(port.has_grown_on(0..4));
    assert!(port.tell(4, &Enter, terms) && !port.tell(1, &Enter, terms));
    assert!(port.tell(4, &Cleared, terms) && port.tell(1, &Enter, terms));
}

#[test]
fn what_no_running_cluster_can_take_is_named() {
    let port = Port::new(1, TRIPS, |it| it + "[[set]]\nname = 'none'\nmembers = []\n");
    let why = |file: String| deploy(&file, TRIPS).version().obstacle_after(&port.agreed());
    let with = |entries: &str| why(port.file.clone() + entries);
    assert_eq!(with(&entering(0, "east")), Some(Obstacle::Moves("east".into())));
    assert_eq!(with(&carts(1, "w", "'none'")), Some(Obstacle::Empty("none".into())));
    let owner = carts(3, "w", "") + "[[set]]\nname = 'east'\nmembers = []\nkept_by = ['cart/4']\n";
    assert_eq!(with(&owner), Some(Obstacle::Owners("east".into())));
    assert_eq!(why(port.file.replacen("count = 2", "count = 3", 1)), Some(Obstacle::Renumbers));
    assert_eq!(
        why(port.file.replace("'cart/2', 'cart/3'", "'cart/2'")),
        Some(Obstacle::Senders("belt".into()))
    );
}
