//! What is no queue is not taken for one, and no queue or lost copy costs a brake.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends};

use crate::{brakes::*, lab::*, puppet::*};

#[test]
fn a_client_whose_link_is_only_slow_or_uneven_refuses_nothing() {
    for (delay, jitter) in [(0, 20), (40, 0)] {
        Lab::new(1, |_| {}).run(|lab| {
            let client = Ends::only([Peer::Client(lab.client)]);
            let slow = Conditions { delay: ms(delay), jitter: ms(jitter), ..Conditions::PERFECT };
            lab.impair(client.clone(), client.rest(), false, slow);
            let send = |n| {
                lab.run_for(ms(5));
                lab.send_note(planner(n % 3, n % SLOTS), terms(Priority::Bulk, 1000))
            };
            let sent: Vec<_> = (0..400).map(send).collect();
            sent.iter().for_each(|it| lab.expect_on_time(it));
        });
    }
}

#[test]
fn a_spell_of_delay_that_is_over_keeps_no_follower_from_replacing_a_dead_leader() {
    for seed in 1..=4 {
        at_quay(seed, true, |quay| {
            let work = |lab: &mut Lab, count| {
                for n in 0..count {
                    lab.send_note(planner(n % 3, 1), control(2000));
                    lab.run_for(ms(5));
                }
            };
            work(quay.lab, 40);
            let (nodes, slow) =
                (Ends::only((0..NODES).map(node)), Conditions { delay: ms(10), ..Conditions::PERFECT });
            let spell = quay.lab.impair(nodes.clone(), nodes, true, slow);
            work(quay.lab, 10);
            quay.lab.heal(spell);
            work(quay.lab, 30);
            let leader = quay.lab.leaders(MACHINE.shard)[0];
            quay.lab.kill(Peer::Node(leader));
            let (stop, _) = quay.press(STOP);
            quay.lab.expect_on_time(&stop);
            quay.lab.restart(leader);
        });
    }
}

#[test]
fn a_trip_brakes_in_time_over_any_one_replica_s_link() {
    for (seed, open) in (1..=6).zip((0..3).cycle()) {
        at_quay(seed, true, |quay| {
            let others = Ends::only((0..3).filter(|&it| it != open).map(node));
            let gateway = Ends::only([quay.gateway_peer()]);
            let cut = quay.lab.impair(others, gateway, true, Conditions::CUT);
            let (stop, _) = quay.press(STOP);
            quay.lab.run_for(ms(20));
            assert!(quay.braked_after(stop.at).is_some_and(|it| it < ms(20)), "through node {open}");
            quay.lab.heal(cut);
        });
    }
}

#[test]
fn a_leader_that_dies_during_or_just_after_jitter_costs_no_stop() {
    for (seed, (jitter, is_over)) in (1..=12).zip([(30, true), (30, true), (4, false)].into_iter().cycle()) {
        at_quay(seed, true, |quay| {
            quay.lab.run_for(ms(400));
            let (nodes, jitter) =
                (Ends::only((0..6).map(node)), Conditions { jitter: ms(jitter), ..Conditions::PERFECT });
            let spell = quay.lab.impair(nodes.clone(), nodes, true, jitter);
            for n in 0..200 {
                quay.lab.send_note(planner(n % 3, 1), control(2000));
                quay.lab.run_for(ms(5));
            }
            if is_over {
                quay.lab.heal(spell);
                quay.lab.run_for(ms(50));
            }
            let leader = *quay.lab.leaders(MACHINE.shard).last().unwrap();
            quay.lab.kill(node(leader.0));
            let (stop, _) = quay.press(STOP);
            quay.lab.run_for(ms(1000));
            let reports = quay.lab.reports(&stop, 0);
            assert!(
                reports.iter().any(|it| matches!(it.1, Outcome::Delivered(_))),
                "seed {seed}: {reports:?}"
            );
            quay.lab.heal(spell);
            quay.lab.restart(leader);
        });
    }
}

#[test]
fn nor_does_one_that_dies_just_after_a_queue() {
    for (seed, delay) in (1..=4).flat_map(|seed| [30, 8, 15, 60].map(|delay| (seed, delay))) {
        at_quay(seed, true, |quay| {
            quay.lab.run_for(ms(400));
            let (nodes, queue) =
                (Ends::only((0..6).map(node)), Conditions { delay: ms(delay), ..Conditions::PERFECT });
            let spell = quay.lab.impair(nodes.clone(), nodes, true, queue);
            for n in 0..60 {
                quay.lab.send_note(planner(n % 3, 1), control(2000));
                quay.lab.run_for(ms(5));
            }
            quay.lab.heal(spell);
            let leader = *quay.lab.leaders(MACHINE.shard).last().unwrap();
            quay.lab.kill(node(leader.0));
            let (stop, _) = quay.press(STOP);
            quay.lab.run_for(ms(1000));
            let reports = quay.lab.reports(&stop, 0);
            assert!(reports.iter().any(|it| matches!(it.1, Outcome::Delivered(_))), "queues-1: {reports:?}");
        });
    }
}

#[test]
fn a_queue_between_zones_holds_up_no_second_chance_to_brake() {
    let swell = |lab: &mut Lab| {
        for delay in (1..20).chain((1..=20).rev()) {
            let [west, east] = [0..3, 3..6].map(|zone| Ends::only(zone.map(node)));
            let spell =
                lab.impair(west, east, false, Conditions { delay: ms(2 + delay), ..Conditions::PERFECT });
            for (from, to) in (0..3).flat_map(|from| (3..6).map(move |to| (from, to))) {
                let (first, onward) = (lab.note(planner(from, 1)), lab.note(planner(to, 1)));
                lab.relay(&first, &onward, control(100));
                lab.send(&first, control(100));
            }
            lab.run_for(ms(5));
            lab.heal(spell);
        }
    };
    for unheard in [1, 2] {
        at_quay(1, true, |quay| {
            quay.lab.run_for(ms(500));
            (0..10).for_each(|_| swell(quay.lab));
            let gateway = Ends::only([quay.gateway_peer()]);
            let cut = quay.lab.impair(Ends::only([node(unheard)]), gateway, true, Conditions::CUT);
            let (stop, _) = quay.press(STOP);
            quay.lab.run_for(ms(50));
            let took = quay.braked_after(stop.at);
            assert!(took.is_some_and(|it| it < ms(20)), "without node {unheard}: {took:?}");
            quay.lab.heal(cut);
        });
    }
}

#[test]
fn a_gateway_that_loses_its_link_to_a_leader_is_reached_through_the_followers_at_once() {
    with_trips(|quay| {
        quay.lab.run_for(Span::secs(2));
        assert!(quay.drives());
        let gateway = Ends::only([quay.gateway_peer()]);
        let cut = quay.lab.impair(gateway, Ends::only([node(0)]), false, Conditions::CUT);
        let is_lost = |_: &u32| {
            let drive = quay.drive(20);
            quay.lab.run_for(ms(20));
            !quay.handed().contains(&drive)
        };
        let lost = (0..50).filter(is_lost).count();
        assert_eq!(lost, 0);
        quay.lab.heal(cut);
    });
}
