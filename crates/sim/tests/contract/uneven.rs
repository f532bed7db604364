//! Large payloads, bursts, and deadlines that barely fit.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Processors, Spells, World};

use crate::{lab::*, puppet::*};

fn sized(lab: &mut Lab, to: ActorId, bytes: usize) -> Letter {
    lab.letter(Address::Actor(to), kind_with_budget(Span::micros(5)), bytes)
}

fn expect_none_missed(lab: &mut Lab, sends: &[Sent]) -> usize {
    let outcomes: Vec<_> = sends.iter().map(|sent| lab.outcome(sent)).collect();
    assert!(!outcomes.iter().any(|outcome| matches!(outcome, Outcome::Missed(_))), "{outcomes:?}");
    outcomes.iter().filter(|outcome| matches!(outcome, Outcome::Delivered(_))).count()
}

/// Each of several clients sends the shard of node 0's carriers four megabytes of bulk, which it begins to log.
fn bury_in_bulk(lab: &mut Lab) {
    let clients = [(); 4].map(|()| lab.add_client(Grant::everything()));
    lab.await_settled(Span::secs(1));
    for client in clients {
        let letter = sized(lab, carrier(0, 7), 4_000_000);
        World::send(lab, client, [letter], Together::Independent, terms(Priority::Bulk, 5_000));
    }
    lab.run_for(ms(40));
}

#[test]
fn a_large_turn_and_its_reports_do_not_wait_for_the_bulk_that_others_send() {
    in_lab(|lab| {
        bury_in_bulk(lab);
        let (trigger, large) = (lab.note(carrier(0, 0)), sized(lab, planner(1, 0), 100_000));
        let urgent = lab.note(carrier(1, 0));
        let onward = urgent.clone();
        lab.script(&trigger, move |turn, _| {
            turn.send([large.clone()], Together::Independent, terms(Priority::Bulk, 5_000));
            turn.send([onward.clone()], Together::Independent, control(50));
        });
        let sent = lab.send(&trigger, control(50));
        lab.expect_delivered(&sent);
        lab.run_for(ms(500));
        assert!(lab.turn_of(&urgent).is_some(), "{:?}", lab.reports_to(carrier(0, 0)));
    });
}

#[test]
fn a_large_control_message_goes_ahead_of_bulk_that_waits_to_be_logged() {
    in_lab(|lab| {
        bury_in_bulk(lab);
        let letter = sized(lab, carrier(0, 0), 100_000);
        let sent = lab.send(&letter, control(100));
        lab.expect_delivered(&sent);
    });
}

#[test]
fn more_megabytes_than_a_shard_can_log_are_refused_and_the_rest_are_delivered() {
    Lab::new(1, |_| {}).run(|lab| {
        let send = |_| {
            let letter = sized(lab, carrier(0, 0), 1_000_000);
            lab.run_for(ms(8));
            lab.send(&letter, control(150))
        };
        let sends: Vec<_> = (0..120).map(send).collect();
        let delivered = expect_none_missed(lab, &sends);
        assert!((35..120).contains(&delivered), "{delivered}");
    });
}

#[test]
fn a_message_that_a_slow_wake_up_can_make_late_is_never_accepted_and_then_missed() {
    Lab::new(1, |setup| setup.hardware.wake_latency = Span::micros(700)).run(|lab| {
        let send = |step| {
            let letter = lab.work(planner(0, 0), ms(1), Span::micros(900));
            lab.run_for(ms(7));
            lab.send(&letter, Terms { deadline: ms(2) + Span::micros(25) * step, ..control(0) })
        };
        let sends: Vec<_> = (0..400).map(send).collect();
        let delivered = expect_none_missed(lab, &sends);
        assert!((150..400).contains(&delivered), "{delivered}");
    });
}

#[test]
fn an_actor_s_burst_that_takes_over_a_second_to_leave_is_delivered_whole() {
    Lab::new(1, |setup| setup.network.delay = ms(3)).run(|lab| {
        for _ in 0..40 {
            let letters: Vec<_> = (0..160).map(|n| sized(lab, planner(1, n % SLOTS), 1_500)).collect();
            let trigger = lab.note(planner(0, 0));
            lab.script(&trigger, move |turn, _| {
                turn.send(letters.clone(), Together::Independent, terms(Priority::Bulk, 9_000));
            });
            lab.send(&trigger, control(500));
            lab.run_for(ms(10));
        }
        lab.run_for(Span::secs(9));
        assert_eq!(lab.reports_to(planner(0, 0)).len(), 0);
    });
}

#[test]
fn a_client_may_send_behind_its_own_burst_while_there_is_time_for_both() {
    Lab::new(1, |setup| setup.network.delay = ms(3)).run(|lab| {
        let send = |lab: &mut Lab, n| {
            let letter = sized(lab, planner(0, n % SLOTS), 8_000);
            lab.send(&letter, terms(Priority::Bulk, 3_000))
        };
        let mut sends: Vec<_> = (0..3_000).map(|n| send(lab, n)).collect();
        lab.run_for(ms(800));
        assert!(lab.reports(&sends[2_999], 0).is_empty(), "the burst should still be leaving");
        sends.push(send(lab, 0));
        sends.iter().for_each(|sent| lab.expect_delivered(sent));
    });
}

#[test]
fn a_wide_stop_is_not_repeated_while_its_receipts_are_still_coming_in() {
    const NODES: u32 = 96;
    Lab::new(1, |setup| setup.cluster = cluster(NODES).into()).run(|lab| {
        // The simulator charges nothing for reading, so the queue at the sender is made of delays.
        lab.impair_each(|from, to| match (from, to) {
            (Peer::Node(node), Peer::Client(_)) => {
                Conditions { delay: Span::micros(80) * node.0.into(), ..Conditions::PERFECT }
            }
            _ => Conditions::PERFECT,
        });
        let datagrams = |lab: &Lab| lab.datagrams_of(Peer::Client(lab.client)).unwrap();
        let before = datagrams(lab);
        let stop = lab.send_stop((0..NODES).map(|home| carrier(home, 0)));
        lab.expect_on_time(&stop);
        assert!(datagrams(lab) - before <= u64::from(NODES) + 4, "{} datagrams", datagrams(lab) - before);
    });
}

#[test]
fn an_urgent_message_passes_a_large_one_of_its_priority_unless_that_is_its_own_predecessor() {
    in_lab(|lab| {
        let (first, second) = (sized(lab, carrier(0, 0), 4_000_000), lab.note(carrier(0, 0)));
        let large = lab.send(&first, control(900));
        let urgent = lab.send_note(carrier(0, 1), control(30));
        let behind = lab.send(&second, control(900));
        [urgent, large, behind].iter().for_each(|sent| lab.expect_delivered(sent));
        assert!(lab.turn_of(&first).unwrap().ended <= lab.turn_of(&second).unwrap().started);
    });
}

#[test]
fn a_node_that_has_had_no_rest_takes_a_burst_more_slowly_and_refuses_none_of_it() {
    Lab::new(1, |_| {}).run(|lab| {
        let send = |n| {
            let letter = sized(lab, planner(0, n % SLOTS), 2_000);
            lab.send(&letter, terms(Priority::Bulk, 9_000))
        };
        let sends: Vec<_> = (0..3_000).map(send).collect();
        lab.expect_delivered(&sends[600]);
        lab.deny_rest(NodeId(0), 8);
        sends.iter().for_each(|sent| lab.expect_delivered(sent));
    });
}

#[test]
fn a_flood_leaves_room_for_the_work_that_urgent_messages_bring_forward() {
    Lab::new(1, |_| {}).run(|lab| {
        let flooder = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        let mut urgent = Vec::new();
        for round in 0..5_000 {
            for _ in 0..if round < 1_000 { 0 } else { 3 } {
                let letter = lab.work(planner(0, 0), ms(1), ms(1));
                World::send(lab, flooder, [letter], Together::Independent, terms(Priority::Bulk, 2_000));
            }
            // Half of the worker goes to work that passes the flood, ahead of its sender's next message.
            if round % 10 == 0 {
                for _ in 0..5 {
                    let letter = lab.work(planner(0, 1), ms(1), ms(1));
                    lab.send(&letter, terms(Priority::Normal, 3_000));
                }
                urgent.push(lab.send_note(planner(0, 1), control(100)));
            }
            lab.run_for(ms(1));
        }
        urgent.iter().for_each(|sent| lab.expect_delivered(sent));
    });
}

#[test]
fn a_turn_that_ran_in_time_counts_though_logging_it_takes_past_the_deadline() {
    in_lab(|lab| {
        let letter = lab.note(carrier(0, 0));
        lab.script(&letter, |_, state| state.ballast = vec![1; 2_800_000]);
        let sent = lab.send(&letter, control(10));
        lab.run_for(ms(200));
        let reports = lab.reports(&sent, 0);
        assert!(matches!(reports[..], [.., (_, Outcome::Delivered(_))]), "{reports:?}");
    });
}

#[test]
fn a_lost_piece_does_not_halt_its_shard() {
    Lab::new(1, |setup| setup.network.loss = 0.001).run(|lab| {
        let mut urgent = Vec::new();
        for round in 0..300 {
            if round % 10 == 0 {
                let letter = sized(lab, planner(0, 0), 3_000_000);
                lab.send(&letter, terms(Priority::Bulk, 9_000));
            }
            urgent.push(lab.send_note(planner(0, 1), control(100)));
            lab.run_for(ms(10));
        }
        urgent.iter().for_each(|sent| lab.expect_delivered(sent));
    });
}

/// An idle cluster whose nodes all wake so late that they count as strained.
fn with_late_wake_ups(test: impl FnOnce(&mut Lab)) {
    let spells = Spells { every: Span::secs(1), lasts: Span::secs(1), late_by: Span::micros(400) };
    let processors = Processors { spells: Some(spells), ..Processors::shared(16) };
    Lab::new(1, |setup| setup.hardware.processors = Some(processors)).run(|lab| {
        lab.run_for(Span::secs(1));
        test(lab)
    });
}

#[test]
fn a_node_that_wakes_late_misses_no_held_message_that_it_has_accepted() {
    with_late_wake_ups(|lab| {
        let send = |step| {
            lab.run_for(Span::micros(31_700));
            lab.send_note(planner(0, step % SLOTS), window(100, 102 + i64::from(step % 30)))
        };
        let sends: Vec<_> = (0..300).map(send).collect();
        assert!(expect_none_missed(lab, &sends) >= 250);
    });
}

#[test]
fn a_node_that_wakes_late_misses_no_message_that_it_has_accepted_behind_a_held_one() {
    with_late_wake_ups(|lab| {
        let send = |step| {
            lab.send_note(planner(0, 0), window(114, 1_000));
            lab.run_for(ms(100));
            let sent = lab.send_note(planner(0, 0), control(18 + i64::from(step % 20_u32)));
            lab.run_for(Span::micros(51_700));
            sent
        };
        let sends: Vec<_> = (0..100).map(send).collect();
        assert!(expect_none_missed(lab, &sends) >= 60);
    });
}

#[test]
fn a_node_that_wakes_late_rings_timers_within_their_deadlines() {
    with_late_wake_ups(|lab| {
        for within in (10_000..11_000).step_by(2) {
            let (arm, ring) = (lab.note(planner(0, 0)), lab.note(planner(0, 0)));
            lab.script(&arm, move |turn, _| {
                turn.set_timer(0, ms(50), ms(100), ring.kind, ring.payload.clone());
                turn.set_timer_deadline(Span::micros(within));
            });
            lab.send(&arm, control(100));
            lab.run_for(Span::micros(201_700));
        }
        assert_eq!(lab.reports_to(planner(0, 0)), []);
    });
}
