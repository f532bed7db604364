//! Messages that arrive while their link's only clock sample has met a stall.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends, World};

use crate::lab::*;

/// The final outcomes of a held message and a held group.
fn outcomes_of_held(lab: &mut Lab, client: ClientId, meanwhile: impl FnOnce(&mut Lab)) -> Vec<Outcome> {
    let (single, members) = (lab.note(carrier(0, 0)), [0, 1].map(|home| lab.note(carrier(home, 1))));
    World::send(lab, client, [single], Together::Independent, window(5_000, 6_000));
    World::send(lab, client, members, Together::Atomic, window(5_000, 6_000));
    meanwhile(lab);
    lab.run_for(Span::secs(7));
    let journal = lab.journal(client);
    journal.reports.iter().map(|(_, report)| report.outcome.clone()).filter(Outcome::is_final).collect()
}

#[test]
fn a_stall_while_a_client_connects_refuses_no_held_message_or_group() {
    expect_none_refused_after(700);
}

#[test]
fn nor_does_one_that_is_longer_than_their_window() {
    expect_none_refused_after(1_200);
}

#[test]
fn nor_does_one_that_makes_them_seem_nearly_or_wholly_expired() {
    [2_000, 4_000].into_iter().for_each(expect_none_refused_after);
}

fn expect_none_refused_after(stall: i64) {
    for stalls_node in [false, true] {
        for after in (0..10).map(|it| Span::micros(150) * it) {
            Lab::new(1, |_| {}).run(|lab| {
                let client = lab.add_client(Grant::everything());
                let stalled =
                    if stalls_node { (0..3).map(node).collect() } else { vec![Peer::Client(client)] };
                let outcomes = outcomes_of_held(lab, client, |lab| {
                    lab.run_for(after);
                    stalled.iter().for_each(|&peer| lab.pause(peer));
                    lab.run_for(ms(stall));
                    stalled.iter().for_each(|&peer| lab.resume(peer));
                });
                let delivered = outcomes.iter().filter(|it| matches!(it, Outcome::Delivered(_))).count();
                assert_eq!(delivered, 3, "{stalled:?} for {stall} ms after {after:?}: {outcomes:?}");
            });
        }
    }
}

#[test]
fn where_no_sample_is_better_a_group_is_refused_for_the_clock() {
    Lab::new(1, |_| {}).run(|lab| {
        let client = lab.add_client(Grant::everything());
        let ends = Ends::only([Peer::Client(client)]);
        lab.impair(ends.rest(), ends, true, Conditions { delay: ms(500), ..Conditions::PERFECT });
        let outcomes = outcomes_of_held(lab, client, |_| {});
        let is_uncertain = |outcome: &&Outcome| {
            matches!(outcome, Outcome::Refused(Reason::GroupAborted { why, .. })
                if matches!(**why, Reason::ClockTooUncertain { .. }))
        };
        assert_eq!(outcomes.iter().filter(is_uncertain).count(), 2, "{outcomes:?}");
        assert!(outcomes.iter().any(|it| matches!(it, Outcome::Delivered(_))), "{outcomes:?}");
    });
}

/// The outcome of a message that a client makes this long after it wakes from a pause.
fn outcome_after_pause(lab: &mut Lab, pause: Span, awake: Span, terms: Terms) -> Outcome {
    let client = Peer::Client(lab.client);
    lab.pause(client);
    lab.run_for(pause);
    lab.resume(client);
    lab.run_for(awake);
    let to = carrier(0, 0);
    let letter = if terms.priority == Priority::Safety { lab.stop(to) } else { lab.note(to) };
    let sent = lab.send(&letter, terms);
    lab.outcome(&sent)
}

fn expect_delivered_after_pauses(terms: Terms, one_way: Span) {
    Lab::new(1, |_| {}).run(|lab| {
        let ends = Ends::only([Peer::Client(lab.client)]);
        lab.impair(ends.rest(), ends, false, Conditions { delay: one_way, ..Conditions::PERFECT });
        lab.run_for(Span::secs(5));
        for pause in [13, 40, 75].map(Span::secs) {
            for (awake, leaves_answers_unread) in [(0, false), (0, true), (40, true), (400, true)] {
                if leaves_answers_unread {
                    let client = lab.client;
                    lab.with_client(client, |client, now| client.order(now, ShardId(0), Order::Report));
                    lab.run_for(Span::micros(100));
                }
                let outcome = outcome_after_pause(lab, pause, Span::micros(awake), terms);
                assert!(
                    matches!(outcome, Outcome::Delivered(_)),
                    "{outcome:?} {awake} us after a pause of {pause:?}, {leaves_answers_unread}"
                );
                lab.run_for(ms(700));
            }
        }
    });
}

#[test]
fn the_first_stop_after_a_client_s_pause_is_delivered() {
    expect_delivered_after_pauses(terms(Priority::Safety, 20), Span::ZERO);
}

#[test]
fn so_is_the_first_control_message() {
    expect_delivered_after_pauses(control(20), Span::ZERO);
}

#[test]
fn so_is_the_first_stop_over_a_slow_link() {
    expect_delivered_after_pauses(terms(Priority::Safety, 60), ms(4));
}

#[test]
fn so_is_the_first_stop_after_a_long_cut() {
    in_lab(|lab| {
        for lasts in [15_000, 15_070, 15_140].map(ms) {
            let client = Peer::Client(lab.client);
            let cut = lab.partition([client]);
            lab.run_for(lasts);
            lab.heal(cut);
            lab.run_for(ms(1));
            let stop = lab.send_stop([carrier(0, 0)]);
            lab.expect_delivered(&stop);
            lab.run_for(Span::secs(2));
        }
    });
}

#[test]
fn so_is_one_whose_request_for_a_sample_is_lost() {
    in_lab(|lab| {
        let (client, pause) = (Peer::Client(lab.client), Span::secs(15));
        let (fade, until) = (lab.mute([client]), lab.now() + pause + ms(2));
        lab.at(until, move |world| world.heal(fade));
        let outcome = outcome_after_pause(lab, pause, Span::ZERO, terms(Priority::Safety, 20));
        assert!(matches!(outcome, Outcome::Delivered(_)), "{outcome:?}");
    });
}
