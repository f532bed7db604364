//! With no fault, nothing that was accepted misses, whatever else the shard's workers and its log have to do.

use tidegate_proto::*;
use tidegate_sim::{Processors, Spells, World};

use crate::{lab::*, puppet::*};

pub(crate) fn second_client(lab: &mut Lab) -> ClientId {
    let client = lab.add_client(Grant::everything());
    lab.await_settled(Span::secs(1));
    client
}

pub(crate) fn send_as(lab: &mut Lab, client: ClientId, letter: &Letter, terms: Terms) {
    World::send(lab, client, [letter.clone()], Together::Independent, terms);
}

/// How many of a client's messages were delivered, refused and missed since the last call.
pub(crate) fn tally(lab: &mut Lab, client: ClientId) -> (usize, usize, usize) {
    let reports = std::mem::take(&mut lab.journal(client).reports);
    let count = |wanted: fn(&Outcome) -> bool| reports.iter().filter(|(_, it)| wanted(&it.outcome)).count();
    (
        count(|it| matches!(it, Outcome::Delivered(_))),
        count(|it| matches!(it, Outcome::Refused(_))),
        count(|it| matches!(it, Outcome::Missed(_))),
    )
}

#[test]
fn an_actor_whose_long_turn_waits_for_another_s_still_takes_urgent_messages() {
    in_lab(|lab| {
        let other = second_client(lab);
        for slot in [1, 0] {
            let long = lab.work(planner(0, slot), ms(300), ms(300));
            send_as(lab, other, &long, terms(Priority::Bulk, 900));
            lab.run_for(ms(100));
        }
        let urgent = lab.send_note(planner(0, 0), control(30));
        lab.expect_delivered(&urgent);
        lab.run_for(ms(900));
        assert_eq!(tally(lab, other), (2, 0, 0));
    });
}

#[test]
fn an_actor_goes_back_to_the_short_turns_after_its_long_one() {
    in_lab(|lab| {
        let other = second_client(lab);
        // This keeps it from ever being without work.
        let held = lab.note(planner(0, 0));
        send_as(lab, other, &held, window(2_000, 2_500));
        let long = lab.work(planner(0, 0), ms(20), ms(20));
        let sent = lab.send(&long, control(100));
        lab.expect_delivered(&sent);
        // Among the long turns, this would leave no room for the next.
        let short = lab.send_note(planner(0, 0), window(250, 270));
        lab.run_for(ms(30));
        let long = lab.work(planner(0, 1), ms(500), ms(500));
        let long = lab.send(&long, control(700));
        [short, long].iter().for_each(|sent| lab.expect_delivered(sent));
    });
}

#[test]
fn a_long_turn_is_refused_where_urgent_messages_keep_coming() {
    in_lab(|lab| {
        let other = second_client(lab);
        let mut urgent = Vec::new();
        for round in 0..200 {
            if round % 20 == 0 {
                for slot in [0, 1] {
                    let long = lab.work(planner(0, slot), ms(60), ms(60));
                    send_as(lab, other, &long, terms(Priority::Bulk, 400));
                }
            }
            let sent = lab.send_note(planner(0, 0), control(30));
            urgent.extend((round > 20).then_some(sent));
            lab.run_for(ms(10));
        }
        urgent.iter().for_each(|sent| lab.expect_delivered(sent));
        lab.run_for(ms(400));
        assert_eq!(tally(lab, other), (11, 9, 0), "only the first for that actor, and all for its neighbour");
    });
}

#[test]
fn for_100_ms_after_control_is_refused_no_bulk_is_accepted() {
    in_lab(|lab| {
        let flooder = second_client(lab);
        for _ in 0..25 {
            let letter = lab.work(planner(0, 1), ms(1), ms(1));
            send_as(lab, flooder, &letter, control(20));
        }
        lab.run_for(ms(60));
        assert!(matches!(tally(lab, flooder), (10.., 1.., 0)));
        let bulk = lab.send_note(planner(0, 0), terms(Priority::Bulk, 60));
        assert!(matches!(lab.failure(&bulk), Reason::Overloaded { .. }));
        lab.run_for(ms(50));
        let bulk = lab.send_note(planner(0, 0), terms(Priority::Bulk, 60));
        lab.expect_delivered(&bulk);
    });
}

#[test]
fn a_refusal_bars_lower_priorities_from_every_worker_of_its_node_and_of_no_other() {
    in_lab(|lab| {
        let flooder = second_client(lab);
        for _ in 0..25 {
            let letter = lab.work(planner(0, 1), ms(1), ms(1));
            send_as(lab, flooder, &letter, control(20));
        }
        lab.run_for(ms(40));
        assert!(matches!(tally(lab, flooder), (_, 1.., 0)));
        let long = lab.work(planner(0, 0), ms(5), ms(5));
        let long = lab.send(&long, terms(Priority::Bulk, 60));
        let [beside, elsewhere] =
            [0, 1].map(|home| lab.send_note(carrier(home, 0), terms(Priority::Normal, 60)));
        let equal = lab.send_note(carrier(0, 0), control(60));
        for barred in [long, beside] {
            assert!(matches!(lab.failure(&barred), Reason::Overloaded { .. }));
        }
        [elsewhere, equal].iter().for_each(|sent| lab.expect_delivered(sent));
    });
}

/// Sends control with these terms beside normal messages, on a host whose threads wake late and that is busy, but not so
/// full that it refuses for that. Gives how many of each were refused, of 3,000 and 600.
fn refused_on_a_busy_host(control: Terms) -> (usize, usize) {
    let spells = Spells { every: Span::secs(1), lasts: Span::secs(1), late_by: ms(3) };
    let busy = Processors { busy_loops: 12, spells: Some(spells), ..Processors::shared(16) };
    let mut refused = (0, 0);
    Lab::new(1, |setup| setup.hardware.processors = Some(Processors::shared(16))).run(|lab| {
        let clients = [(); 2].map(|()| second_client(lab));
        lab.set_processors(busy);
        for at in 0..3_000 {
            let letter = lab.note(carrier(0, at % SLOTS));
            send_as(lab, clients[0], &letter, control);
            if at % 5 == 0 {
                let letter = lab.note(planner(0, at % SLOTS));
                send_as(lab, clients[1], &letter, terms(Priority::Normal, 300));
            }
            lab.run_for(ms(1));
        }
        lab.run_for(ms(500));
        refused = (tally(lab, clients[0]).1, tally(lab, clients[1]).1);
    });
    refused
}

#[test]
fn control_that_a_node_makes_late_has_lower_priorities_refused_but_hopeless_deadlines_do_not() {
    assert_eq!(refused_on_a_busy_host(control(100)), (0, 0));
    assert!(matches!(refused_on_a_busy_host(control(16)), (150.., 100..)));
    assert!(matches!(refused_on_a_busy_host(control(1)), (2_000.., 0)));
    assert!(matches!(refused_on_a_busy_host(Terms { backdate: ms(99), ..control(100) }), (2_000.., 0)));
}

#[test]
fn a_stop_that_comes_too_late_to_fit_behind_its_other_recipients_is_tried_and_never_overloaded() {
    in_lab(|lab| {
        let (client, mut torn) = (second_client(lab), 0);
        for left in 0..60 {
            let letters = Vec::from_iter((0..40).map(|at| lab.stop(carrier(0, at % SLOTS))));
            let terms = Terms { backdate: ms(20) - Span::micros(100 * left), ..terms(Priority::Safety, 20) };
            World::send(lab, client, letters, Together::Independent, terms);
            lab.run_for(ms(200));
            let reports = std::mem::take(&mut lab.journal(client).reports);
            let count =
                |wanted: fn(&Outcome) -> bool| reports.iter().filter(|it| wanted(&it.1.outcome)).count();
            assert_eq!(
                count(|it| matches!(it, Outcome::Refused(Reason::Overloaded { .. }) | Outcome::Missed(_))),
                0
            );
            torn += usize::from((1..40).contains(&count(|it| matches!(it, Outcome::Delivered(_)))));
        }
        assert!(torn <= 3, "{torn} stops reached only some of their recipients");
    });
}

/// Offers three times what a worker can do for that long, as control with these terms.
fn flood(lab: &mut Lab, client: ClientId, to: ActorId, lasts_ms: i64, deadline_ms: i64) {
    for _ in 0..lasts_ms * 3 {
        let letter = lab.work(to, ms(1), ms(1));
        send_as(lab, client, &letter, control(deadline_ms));
        lab.run_for(ms(1) / 3);
    }
}

#[test]
fn a_shard_that_gets_half_of_a_core_soon_accepts_only_what_it_can_do() {
    let half = Processors { shared: false, busy_loops: 1, ..Processors::shared(1) };
    Lab::new(1, |setup| setup.hardware.processors = Some(half)).run(|lab| {
        let flooder = second_client(lab);
        flood(lab, flooder, carrier(0, 0), 1_000, 200);
        tally(lab, flooder);
        flood(lab, flooder, carrier(0, 0), 1_000, 200);
        lab.run_for(ms(300));
        let counts = tally(lab, flooder);
        assert!(matches!(counts, (200.., _, 0)), "{counts:?}");
    });
}

#[test]
fn a_burst_of_reports_waits_for_what_was_accepted() {
    in_lab(|lab| {
        let flooder = second_client(lab);
        let doomed: Vec<_> =
            (0..200).map(|_| lab.letter(Address::Actor(planner(1, 0)), UNKNOWN, 8)).collect();
        doomed.iter().for_each(|letter| lab.script_report(letter, |turn, _| turn.clock().spend(ms(1))));
        // The first teach the shard what a report takes.
        for (letters, floods) in [(doomed[..60].to_vec(), false), (doomed[60..].to_vec(), true)] {
            let trigger = lab.note(planner(0, 0));
            lab.script(&trigger, move |turn, _| {
                _ = turn.send(letters.clone(), Together::Independent, control(100))
            });
            lab.send(&trigger, window(60, 200));
            if floods { flood(lab, flooder, planner(0, 1), 400, 100) } else { lab.run_for(ms(250)) }
        }
        lab.run_for(ms(300));
        assert_eq!((tally(lab, flooder).2, lab.reports_to(planner(0, 0)).len()), (0, 200));
    });
}

#[test]
fn a_turn_that_declares_megabytes_is_planned_with_the_time_to_log_them() {
    in_lab(|lab| {
        let client = second_client(lab);
        let trigger = lab.letter(Address::Actor(carrier(0, 0)), WRITES_MEGABYTES, 8);
        let large = lab.letter(Address::Actor(planner(1, 0)), QUIET, 4_000_000);
        lab.relay(&trigger, &large, terms(Priority::Normal, 2_000));
        send_as(lab, client, &trigger, window(50, 300));
        lab.run_for(ms(20));
        // Its sender's next messages cannot pass it, and it has no time to give way.
        for deadline_ms in (60..300).step_by(10) {
            let next = lab.note(carrier(0, 0));
            send_as(lab, client, &next, control(deadline_ms));
        }
        lab.run_for(Span::secs(1));
        let counts = tally(lab, client);
        assert!(matches!(counts, (2.., 1.., 0)), "{counts:?}");
    });
}

#[test]
fn turns_that_fill_the_log_are_accepted_only_as_fast_as_it_takes_them() {
    in_lab(|lab| {
        let client = second_client(lab);
        for round in 0..3 {
            for at in 0..600 {
                let letter = lab.note(carrier(0, at % SLOTS));
                let onward = lab.letter(Address::Actor(planner(1 + at % 5, 0)), QUIET, 30_000);
                lab.relay(&letter, &onward, terms(Priority::Normal, 2_000));
                send_as(lab, client, &letter, control(if round == 0 { 2_000 } else { 24 }));
                lab.run_for(if round == 0 { ms(1) } else { Span::micros(20) });
            }
            lab.run_for(ms(200));
        }
        let counts = tally(lab, client);
        assert!(matches!(counts, (700.., 1.., 0)), "{counts:?}");
    });
}

#[test]
fn a_send_that_would_expire_while_its_turn_is_logged_is_refused_in_that_turn() {
    for is_state in [false, true] {
        in_lab(|lab| {
            let (trigger, urgent) = (lab.note(carrier(0, 0)), lab.note(planner(1, 0)));
            let (letter, large) =
                (urgent.clone(), lab.letter(Address::Actor(planner(2, 0)), QUIET, 4_000_000));
            lab.script(&trigger, move |turn, state| {
                turn.send([letter.clone()], Together::Independent, control(20));
                if is_state {
                    state.ballast = (0..4_000_000).map(|at| at as u8).collect();
                } else {
                    turn.send([large.clone()], Together::Independent, terms(Priority::Normal, 2_000));
                }
            });
            let sent = lab.send(&trigger, control(500));
            lab.expect_delivered(&sent);
            lab.run_for(Span::secs(1));
            let began = lab.turn_of(&trigger).expect("it was delivered").started;
            let reports = lab.reports_to(carrier(0, 0));
            let [(at, returned, Outcome::Refused(Reason::DeadlineTooShort { .. }))] = reports[..] else {
                panic!("{reports:?}");
            };
            assert!(at - began < ms(20) && returned == Some(note_of(&urgent.payload)), "{reports:?}");
        });
    }
}

#[test]
fn a_stop_does_not_hurry_its_sender_s_backlog_past_what_others_were_promised() {
    in_lab(|lab| {
        let other = second_client(lab);
        for _ in 0..40 {
            let letter = lab.work(carrier(0, 1), Span::micros(500), Span::micros(500));
            send_as(lab, other, &letter, control(24));
        }
        for _ in 0..12 {
            let letter = lab.work(carrier(0, 0), Span::micros(500), Span::micros(500));
            lab.send(&letter, control(24 + 40));
        }
        lab.run_for(ms(12));
        let stop = lab.send_stop([carrier(0, 0)]);
        lab.expect_on_time(&stop);
        lab.run_for(ms(100));
        let counts = tally(lab, other);
        assert!(matches!(counts, (30.., _, 0)), "{counts:?}");
    });
}

#[test]
fn a_burst_that_is_delivered_as_it_is_admitted_leaves_its_payloads_out_of_the_log() {
    // There, as on a real node, the node's own thread runs a brief batch between two steps.
    Lab::new(1, |setup| setup.hardware.processors = Some(Processors::shared(16))).run(|lab| {
        let (client, before) = (second_client(lab), lab.totals().bytes);
        for at in 0..6_000 {
            let letter = lab.letter(Address::Actor(planner(0, at % SLOTS)), TINY, 64);
            send_as(lab, client, &letter, control(24));
            if at % 1_500 == 1_499 {
                lab.run_for(ms(50));
            }
        }
        let bytes = lab.totals().bytes - before;
        assert!(tally(lab, client) == (6_000, 0, 0) && bytes < 6_000 * 64 * 3, "{bytes} bytes were sent");
    });
}
