//! A stop to many shards goes through two relays in each zone.

use std::{cell::Cell, rc::Rc, sync::Arc};

use tidegate_proto::{rules::Rules, *};
use tidegate_sim::{Conditions, World};

use crate::{lab::*, puppet::*};

const ZONE: u32 = 8;
const ALL: u32 = 9 * ZONE;
/// The one with a gateway. None of its replicas is a relay.
const MACHINE: ActorId = ActorId { shard: ShardId(2 * (ZONE + 4)), slot: 0 };
/// Of its zone.
const RELAYS: [u32; 2] = [ZONE, ZONE + 1];

/// No shard has both of a zone's first two nodes.
fn zoned(nodes: u32) -> Cluster {
    let mut cluster = cluster(nodes);
    (0..)
        .zip(&mut cluster.nodes)
        .for_each(|(node, spec): (u32, _)| spec.zone = format!("zone-{}", node / ZONE));
    for (home, shard) in (0..).map(|shard: u32| shard / 2).zip(&mut cluster.shards) {
        shard.members = [0, 2, 6].map(|step| NodeId(home / ZONE * ZONE + (home + step) % ZONE));
    }
    cluster
}

fn in_terminal(test: impl Fn(&mut Lab)) {
    let lab = Lab::new(1, |setup| {
        let mut cluster = zoned(ALL);
        (cluster.endpoints[0].shards, cluster.endpoints[0].actor) = (vec![MACHINE.shard], Some(MACHINE));
        let (default, sets) = ([0; 4][..].into(), Vec::new());
        let trip = TripSpec {
            actor: MACHINE,
            endpoint: GATEWAY,
            stop: STOP,
            default,
            has_default: false,
            resume: RESUME,
            sets,
            fixed_sets: Vec::new(),
        };
        setup.rules = Arc::new(Rules::default().with_trips([trip].into_iter().collect()));
        setup.cluster = Arc::new(cluster);
    });
    lab.run(|lab| {
        lab.run_for(Span::secs(2));
        test(lab)
    });
}

fn machines() -> impl Iterator<Item = ActorId> {
    (0..ALL).map(|home| carrier(home, 0))
}

fn braked(lab: &Lab, sent: &Sent) -> bool {
    lab.journal(lab.client)
        .braked
        .iter()
        .any(|&(at, braked)| braked == (sent.ticket, MACHINE) && at <= sent.at + ms(20))
}

fn cut(lab: &mut Lab, is_cut: impl Fn(Peer, Peer) -> bool + 'static) -> tidegate_sim::Impairment {
    lab.impair_each(move |from, to| Conditions { loss: f64::from(is_cut(from, to)), ..Conditions::PERFECT })
}

/// Counts those of these envelopes that are more than a clock sample.
fn count(lab: &mut Lab, counts: impl Fn(Peer, Peer) -> bool + 'static) -> Rc<Cell<u32>> {
    let count = Rc::new(Cell::new(0));
    let own = count.clone();
    lab.tamper(move |from, to, bytes| own.set(own.get() + u32::from(counts(from, to) && bytes.len() > 64)));
    count
}

fn send_patient_stop(lab: &mut Lab, to: impl Iterator<Item = ActorId>) -> Sent {
    let stops = to.map(|it| lab.stop(it)).collect();
    lab.send_all(stops, Together::Independent, terms(Priority::Safety, 200))
}

#[test]
fn while_all_shards_are_slow_its_repeats_take_a_few_packets_for_each_zone_and_trip_no_machine_again() {
    in_terminal(|lab| {
        let gateway = Peer::Client(lab.attach_gateway());
        lab.run_for(ms(500));
        (0..ALL).for_each(|number| lab.slow_disk(NodeId(number), ms(15)));
        let (client, by_fallbacks) = (Peer::Client(lab.client), Rc::new(Cell::new(0)));
        let own = by_fallbacks.clone();
        let by_client = count(lab, move |from, to| {
            let is_foreign = matches!(from, Peer::Node(node) if node.0 / ZONE != 1);
            own.set(own.get() + u32::from(is_foreign && to == gateway));
            from == client
        });
        let sent = send_patient_stop(lab, machines());
        lab.run_for(ms(40));
        assert!(
            by_client.get() <= 6 * ALL / ZONE && by_fallbacks.get() == 0,
            "{by_client:?} {by_fallbacks:?}"
        );
        assert!(braked(lab, &sent));
        lab.expect_delivered(&sent);
    });
}

#[test]
fn a_relay_passes_its_zone_s_receipts_on_together() {
    in_terminal(|lab| {
        // Each shard has a second disk among the slower ones, so they answer one by one.
        (0..ALL)
            .for_each(|number| lab.slow_disk(NodeId(number), Span::micros(350) * i64::from(number % ZONE)));
        let client = Peer::Client(lab.client);
        let answers = count(lab, move |_, to| to == client);
        let sent = lab.send_stop(machines());
        lab.expect_on_time(&sent);
        assert!(answers.get() <= 2 * ALL / ZONE, "{answers:?}");
    });
}

#[test]
fn nothing_is_repeated_while_its_receipts_keep_coming() {
    in_terminal(|lab| {
        // Too few for relays.
        const SHARDS: u32 = 3 * ZONE;
        let delay = |number: u32| Span::micros(450) * i64::from(number % ZONE * 3 + number / ZONE);
        (0..SHARDS).for_each(|number| lab.slow_disk(NodeId(number), delay(number)));
        let client = Peer::Client(lab.client);
        let by_client = count(lab, move |from, _| from == client);
        let sent = send_patient_stop(lab, machines().take(SHARDS as usize));
        lab.run_for(ms(30));
        assert_eq!(by_client.get(), SHARDS);
        lab.expect_delivered(&sent);
    });
}

#[test]
fn it_brakes_in_time_though_most_zones_have_just_died() {
    in_terminal(|lab| {
        lab.attach_gateway();
        lab.run_for(ms(500));
        // One of the machine's fallback nodes is in the first zone.
        (ZONE..7 * ZONE).for_each(|number| lab.kill(node(number)));
        let (stops, button, at) = (Vec::from_iter(machines().map(|it| lab.stop(it))), lab.client, lab.now());
        let ticket = World::send(lab, button, stops, Together::Independent, terms(Priority::Safety, 20));
        lab.run_to(at + ms(20));
        assert!(lab.journal(button).braked.iter().any(|(_, it)| *it == (ticket, MACHINE)));
    });
}

#[test]
fn a_new_client_calls_the_relays_first_and_needs_no_others_to_stop_all() {
    in_terminal(|lab| {
        let button = lab.add_client(Grant::everything());
        let can_stop = |client: &mut Client, _| client.can_stop_through_relays(machines().map(|it| it.shard));
        assert!((0..90).any(|_| {
            lab.run_for(Span::micros(100));
            lab.with_client(button, can_stop)
        }));
        assert!(lab.sessions_of(Peer::Client(button)) < ALL as usize / 2);
        let stops = Vec::from_iter(machines().map(|it| lab.stop(it)));
        World::send(lab, button, stops, Together::Independent, terms(Priority::Safety, 20));
        lab.run_for(ms(20));
        let journal = lab.journal(button);
        let delivered = journal.reports.iter().filter(|it| matches!(it.1.outcome, Outcome::Delivered(_)));
        assert_eq!(delivered.count(), ALL as usize);
    });
}

#[test]
fn its_sender_speaks_to_two_nodes_of_each_zone_and_hears_who_has_braked() {
    in_terminal(|lab| {
        lab.attach_gateway();
        let client = Peer::Client(lab.client);
        let is_no_relay = |peer| matches!(peer, Peer::Node(node) if node.0 % ZONE >= 2);
        let others =
            cut(lab, move |from, to| from == client && is_no_relay(to) || to == client && is_no_relay(from));
        let sent_by_client = count(lab, move |from, _| from == client);
        let sent = lab.send_stop(machines());
        lab.expect_on_time(&sent);
        lab.run_to(sent.at + ms(20));
        assert!(braked(lab, &sent));
        assert_eq!(sent_by_client.get(), 2 * ALL / ZONE);
        lab.heal(others);
    });
}

#[test]
fn a_machine_whose_gateway_is_cut_off_is_not_said_to_have_braked() {
    in_terminal(|lab| {
        let gateway = lab.attach_gateway();
        lab.partition([Peer::Client(gateway)]);
        let sent = lab.send_stop(machines());
        lab.expect_on_time(&sent);
        lab.run_for(ms(100));
        assert!(lab.journal(lab.client).braked.is_empty());
    });
}

#[test]
fn it_is_on_time_though_either_relay_or_both_have_just_died() {
    for dead in [&RELAYS[..1], &RELAYS[1..], &RELAYS] {
        in_terminal(|lab| {
            lab.attach_gateway();
            dead.iter().for_each(|&relay| lab.kill(node(relay)));
            for _ in 0..3 {
                let sent = lab.send_stop(machines());
                lab.expect_on_time(&sent);
                lab.run_for(ms(150));
                assert!(braked(lab, &sent), "{dead:?}");
            }
        });
    }
}

#[test]
fn one_relay_s_death_does_not_leave_it_to_the_node_that_takes_over() {
    let in_cells = |setup: &mut tidegate_sim::Setup| {
        let mut cluster = cluster(ALL);
        (0..)
            .zip(&mut cluster.nodes)
            .for_each(|(node, spec): (u32, _)| spec.zone = format!("zone-{}", node / 9));
        setup.cluster = Arc::new(cluster);
    };
    Lab::new(1, in_cells).run(|lab| {
        lab.kill(node(9));
        let client = Peer::Client(lab.client);
        // The sender's repeats would go straight to the replicas.
        let is_slow =
            move |from, to| from == node(10) || from == client && (13..18).map(node).any(|it| it == to);
        let slow = lab.impair_each(move |from, to| Conditions {
            delay: ms(25) * i64::from(is_slow(from, to)),
            ..Conditions::PERFECT
        });
        let sent = lab.send_stop(machines().filter(|it| !(9..12).any(|home| *it == carrier(home, 0))));
        lab.expect_on_time(&sent);
        lab.heal(slow);
        lab.restart(NodeId(9));
    });
}

#[test]
fn it_brakes_the_machines_of_a_zone_that_has_just_died() {
    in_terminal(|lab| {
        lab.attach_gateway();
        lab.run_for(ms(500));
        (ZONE..2 * ZONE).for_each(|number| lab.kill(node(number)));
        for _ in 0..3 {
            // The lab's audit would ask the dead zone's actors.
            let (stops, button) = (Vec::from_iter(machines().map(|it| lab.stop(it))), lab.client);
            let ticket = World::send(lab, button, stops, Together::Independent, terms(Priority::Safety, 20));
            lab.run_for(ms(20));
            assert!(lab.journal(button).braked.iter().any(|(_, it)| *it == (ticket, MACHINE)));
            lab.run_for(ms(130));
        }
    });
}

#[test]
fn it_is_on_time_though_its_sender_hears_no_relay() {
    in_terminal(|lab| {
        let client = Peer::Client(lab.client);
        let deaf = cut(lab, move |from, to| to == client && RELAYS.map(node).contains(&from));
        let sent = lab.send_stop(machines());
        lab.expect_on_time(&sent);
        lab.heal(deaf);
    });
}

#[test]
fn a_zone_that_is_cut_off_is_reported_and_holds_back_no_other() {
    in_terminal(|lab| {
        let zone = 2 * ZONE..3 * ZONE;
        let apart = lab.partition(zone.clone().map(node));
        let sent = lab.send_stop(machines());
        lab.run_for(ms(12));
        for home in (0..ALL).filter(|home| !zone.contains(home)) {
            assert!(matches!(lab.reports(&sent, home as usize).last(), Some((_, Outcome::Delivered(_)))));
        }
        let outcomes = lab.outcomes(&sent);
        assert!(zone.into_iter().all(|home| matches!(outcomes[home as usize], Outcome::Unconfirmed { .. })));
        lab.heal(apart);
        lab.run_for(Span::secs(2));
    });
}

#[test]
fn a_later_message_that_goes_straight_does_not_pass_it() {
    in_terminal(|lab| {
        let late = Conditions { delay: ms(1), ..Conditions::PERFECT };
        lab.impair_each(move |_, to| if RELAYS.map(node).contains(&to) { late } else { Conditions::PERFECT });
        let before = lab.send_note(carrier(ZONE + 5, 0), control(100));
        let stop = lab.send_stop(machines());
        lab.run_for(Span::micros(300));
        let resume = lab.letter(Address::Actor(MACHINE), STOP, 4);
        let after = [
            lab.send(&resume, terms(Priority::Safety, 20)),
            lab.send_note(carrier(ZONE + 5, 0), control(20)),
        ];
        // The lab's audit checks the order of the turns.
        [before, stop].iter().chain(&after).for_each(|sent| lab.expect_delivered(sent));
    });
}

#[test]
fn a_copy_that_paused_relays_have_kept_does_not_run_late() {
    in_terminal(|lab| {
        let client = Peer::Client(lab.client);
        let straight =
            cut(lab, move |from, to| from == client && (ZONE + 2..2 * ZONE).any(|it| node(it) == to));
        RELAYS.into_iter().for_each(|relay| lab.pause(node(relay)));
        let sent = lab.send_stop(machines());
        lab.run_for(ms(25));
        RELAYS.into_iter().for_each(|relay| lab.resume(node(relay)));
        let outcome = &lab.outcomes(&sent)[ZONE as usize + 4];
        assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
        lab.heal(straight);
    });
}

#[test]
fn a_relay_lends_a_client_no_rights() {
    in_terminal(|lab| {
        let name = |home: u32| lab.cluster().shards[2 * home as usize].actors[0].name.clone();
        let targets = Some((0..ALL).filter(|&home| carrier(home, 0) != MACHINE).map(name).collect());
        let button = lab.add_client(Grant { targets, ..Grant::everything() });
        lab.attach_gateway();
        lab.run_for(ms(500));
        let stops: Vec<_> = machines().map(|it| lab.stop(it)).collect();
        let forbidden = stops[ZONE as usize + 4].clone();
        lab.with_client(button, |it, now| {
            it.send(now, 0, stops, Together::Independent, terms(Priority::Safety, 20))
        });
        lab.run_for(ms(20));
        let delivered = lab
            .journal(button)
            .reports
            .iter()
            .filter(|it| matches!(it.1.outcome, Outcome::Delivered(_)))
            .count();
        assert_eq!(delivered, ALL as usize - 1);
        assert!(lab.turn_of(&forbidden).is_none() && lab.journal(button).braked.is_empty());
    });
}

#[test]
fn an_actor_stops_every_machine_with_copies_of_one_letter() {
    in_terminal(|lab| {
        let (alarm, stop) = (lab.stop(carrier(5, 1)), lab.stop(MACHINE));
        let all = || (0..ALL).flat_map(|home| [carrier(home, 2), carrier(home, 3 + home % 2)]);
        let copies: Vec<_> = all().map(|to| Letter { to: Address::Actor(to), ..stop.clone() }).collect();
        let sent = copies.clone();
        lab.script(&alarm, move |turn, _| {
            _ = turn.send(sent.clone(), Together::Independent, terms(Priority::Safety, 20))
        });
        lab.send(&alarm, terms(Priority::Safety, 20));
        lab.run_for(ms(200));
        assert_eq!(lab.reports_to(carrier(5, 1)), []);
        assert!(copies.iter().all(|copy| lab.turn_of(copy).is_some()));
    });
}
