//! Large payloads, bursts, and deadlines that barely fit.

use tidegate_proto::*;
use tidegate_sim::World;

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
