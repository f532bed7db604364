//! Nodes with nothing to do skip their ticks, and nothing is later for it.

use tidegate_proto::*;

use crate::{lab::*, puppet::STOP};

/// By then the zones have been told that their shards have started.
const RESTS_AFTER: Span = Span::secs(12);

fn steps_a_second(lab: &mut Lab) -> usize {
    let (until, mut steps) = (lab.now() + Span::secs(3), 0);
    while lab.step(until) {
        steps += lab.signs().iter().filter(|(_, sign)| matches!(sign, tidegate_sim::Sign::Woke)).count();
    }
    steps / 3 / NODES as usize
}

fn takeovers(lab: &Lab) -> u64 {
    lab.nodes().map(|it| lab.status(it).unwrap().counters.takeovers).sum()
}

/// Runs the test at several points between two heartbeats.
fn at_rest(test: impl Fn(&mut Lab)) {
    for seed in 1..=5 {
        Lab::new(seed, |_| {}).run(|lab| {
            lab.run_for(RESTS_AFTER + ms(41) * seed as i64);
            test(lab);
        });
    }
}

#[test]
fn an_idle_node_wakes_far_less_often_than_it_would_tick_and_does_so_again_after_work() {
    in_lab(|lab| {
        for _ in 0..2 {
            lab.keep_stopping(0, ms(20));
            assert!(steps_a_second(lab) > 60);
            lab.run_for(RESTS_AFTER);
            let steps = steps_a_second(lab);
            assert!(steps < 40, "{steps}");
        }
    });
}

#[test]
fn a_message_wakes_every_node_on_its_way() {
    at_rest(|lab| {
        let (first, onward) = (lab.note(carrier(0, 0)), lab.note(planner(4, 0)));
        lab.relay(&first, &onward, control(50));
        let sent = lab.send(&first, control(50));
        lab.expect_delivered(&sent);
        lab.run_for(ms(500));
        assert!(lab.turn_of(&onward).is_some());
    });
}

#[test]
fn a_resting_leader_that_dies_costs_no_stop() {
    at_rest(|lab| {
        lab.kill(node(0));
        lab.keep_stopping(0, ms(50));
        lab.pause(node(4));
        lab.run_for(ms(120));
        lab.keep_stopping(1, ms(50));
    });
}

/// Each hop and each sync takes the mean of its usual time. Were they drawn, the slowest of a few takeovers would differ
/// by more than a hop between two runs of the same cluster.
#[test]
fn the_first_stop_after_a_rest_is_no_slower_than_in_a_cluster_that_ticks() {
    const HOP_OR_SYNC: Span = Span::micros(375);
    let slowest = |rests: bool, dead_for: Option<i64>| {
        let confirm = |seed| {
            let mut took = Span::ZERO;
            let steady = |setup: &mut tidegate_sim::Setup| {
                setup.rests_after = Some(Span::secs(if rests { 5 } else { 3600 }));
                (setup.network.delay, setup.network.jitter) = (HOP_OR_SYNC, Span::ZERO);
                setup.hardware.sync_latency = Span::ZERO;
            };
            Lab::new(seed, steady).run(|lab| {
                lab.nodes().for_each(|it| lab.slow_disk(it, HOP_OR_SYNC));
                lab.run_for(RESTS_AFTER + ms(23) * seed as i64);
                if let Some(millis) = dead_for {
                    lab.kill(node(0));
                    lab.run_for(ms(millis * seed as i64));
                }
                let stop = lab.stop_zone(0);
                lab.expect_on_time(&stop);
                let last = |letter| lab.reports(&stop, letter).last().unwrap().0;
                took = (0..stop.letters.len()).map(last).max().unwrap() - stop.at;
            });
            took
        };
        (1..=8).map(confirm).max().unwrap()
    };
    for dead_for in [None, Some(0), Some(10), Some(30)] {
        let (resting, ticking) = (slowest(true, dead_for), slowest(false, dead_for));
        // Only the threads' wake-ups are still drawn.
        assert!(resting <= ticking + Span::micros(150), "{dead_for:?}: {resting:?} for {ticking:?}");
    }
}

#[test]
fn a_resting_leader_that_dies_is_replaced_unasked() {
    at_rest(|lab| {
        lab.kill(node(0));
        lab.run_for(ms(280));
        assert_eq!(lab.leaders(planner(0, 0).shard).len(), 1);
    });
}

#[test]
fn a_message_to_a_dead_leader_does_not_wait_for_its_heartbeat() {
    at_rest(|lab| {
        lab.kill(node(0));
        let sent = lab.send_note(planner(0, 0), control(160));
        lab.expect_delivered(&sent);
    });
}

#[test]
fn neither_a_rest_nor_what_ends_it_costs_a_leader_its_place() {
    at_rest(|lab| {
        for round in 0..12 {
            let unknown = lab.letter(Address::Actor(carrier(0, SLOTS)), STOP, 4);
            let group = vec![lab.note(carrier(0, 0)), lab.note(planner(4, 0))];
            match round % 4 {
                // Its refusal is logged in the step that ends the rest.
                0 => lab.send(&unknown, terms(Priority::Safety, 20)),
                1 => lab.stop_zone(0),
                2 => lab.send_note(carrier(0, 0), terms(Priority::Bulk, 2_000)),
                _ => lab.send_all(group, Together::Ordered, window(40, 200)),
            };
            lab.run_for(Span::secs(7) + ms(37) * round);
        }
        assert_eq!(takeovers(lab), 0);
    });
}

#[test]
fn lost_heartbeats_depose_nobody() {
    in_lab(|lab| {
        lab.run_for(RESTS_AFTER);
        let before = takeovers(lab);
        lab.impair_each(|_, _| tidegate_sim::Conditions { loss: 0.05, ..tidegate_sim::Conditions::PERFECT });
        lab.run_for(Span::secs(120));
        assert_eq!(takeovers(lab), before);
    });
}

#[test]
fn a_timer_is_no_later_for_a_rest_or_for_a_leader_that_dies_during_it() {
    for dies_before in [None, Some(150), Some(400), Some(650)] {
        in_lab(|lab| {
            let (setter, timer) = (lab.note(planner(0, 0)), lab.note(planner(0, 0)));
            lab.script(&setter, move |turn, _| {
                turn.set_timer(1, RESTS_AFTER, ms(20), timer.kind, timer.payload.clone())
            });
            let sent = lab.send(&setter, control(50));
            lab.expect_delivered(&sent);
            if let Some(millis) = dies_before {
                lab.run_for(RESTS_AFTER - ms(millis));
                lab.kill(node(0));
            }
            lab.run_to(sent.at + RESTS_AFTER + Span::secs(1));
            let turns = lab.history(planner(0, 0)).body;
            let [set, rang] = turns.last_chunk().unwrap();
            // Its slack, and 0.2% for drift.
            let late = rang.started - set.started - RESTS_AFTER;
            assert!(Span::ZERO <= late && late <= ms(20 + 24), "{late:?}");
        });
    }
}
