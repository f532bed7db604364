//! More work than there is time for.

use tidegate_proto::*;
use tidegate_sim::World;

use crate::{lab::*, puppet::*};

#[test]
fn overload_refuses_low_priorities_and_no_accepted_message_misses() {
    Lab::new(1, |_| {}).run(|lab| {
        let flooder = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        let (mut urgent, mut stops) = (Vec::new(), Vec::new());
        for round in 0..1_000 {
            // Four milliseconds of work in each.
            for slot in 1..5 {
                let letter = lab.work(planner(0, slot), ms(1), Span::micros(950));
                World::send(lab, flooder, [letter], Together::Independent, terms(Priority::Bulk, 500));
            }
            if round % 10 == 0 {
                let letter = lab.work(planner(0, 0), ms(1), Span::micros(950));
                urgent.push(lab.send(&letter, control(50)));
                stops.push(lab.stop_zone(0));
            }
            lab.run_for(ms(1));
        }
        urgent.iter().for_each(|sent| lab.expect_delivered(sent));
        stops.iter().for_each(|sent| lab.expect_on_time(sent));
        lab.run_for(ms(600));
        let journal = lab.journal(flooder);
        let count =
            |wanted: fn(&Outcome) -> bool| journal.reports.iter().filter(|(_, r)| wanted(&r.outcome)).count();
        let delivered = count(|outcome| matches!(outcome, Outcome::Delivered(_)));
        let refused = count(|outcome| matches!(outcome, Outcome::Refused(Reason::Overloaded { .. })));
        assert_eq!(
            delivered + refused,
            4_000,
            "{} missed",
            count(|outcome| matches!(outcome, Outcome::Missed(_)))
        );
        assert!(delivered >= 600, "only {delivered} were delivered");
    });
}

#[test]
fn control_that_takes_half_a_worker_is_not_refused_for_a_flood_of_bulk() {
    Lab::new(1, |_| {}).run(|lab| {
        let flooder = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        let mut urgent = Vec::new();
        for round in 0..1_200 {
            for slot in 1..5 {
                let letter = lab.work(planner(0, slot), ms(1), ms(1));
                World::send(lab, flooder, [letter], Together::Independent, terms(Priority::Bulk, 600));
            }
            let letter = lab.work(planner(0, 0), ms(1), ms(1));
            let sent = lab.send(&letter, control(50));
            // At first its rise is sudden.
            urgent.extend((round > 400).then_some(sent));
            lab.run_for(ms(2));
        }
        lab.run_for(ms(100));
        assert_eq!(
            urgent.iter().filter(|sent| !matches!(lab.outcome(sent), Outcome::Delivered(_))).count(),
            0
        );
    });
}

#[test]
fn a_long_turn_waits_for_a_held_message_that_it_would_make_miss() {
    in_lab(|lab| {
        let other = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        let held = lab.send_note(planner(0, 0), window(100, 115));
        lab.await_acceptance(&held);
        let long = lab.work(planner(0, 0), ms(150), ms(150));
        World::send(lab, other, [long.clone()], Together::Independent, terms(Priority::Bulk, 1_000));
        lab.expect_delivered(&held);
        lab.run_for(ms(500));
        assert!(lab.turn_of(&long).is_some());
    });
}

#[test]
fn a_message_that_comes_during_its_predecessor_s_turn_does_not_wait_for_a_tick() {
    in_lab(|lab| {
        for _ in 0..20 {
            let (first, second) =
                (lab.work(planner(0, 0), ms(2), ms(2)), lab.work(planner(0, 0), ms(1), ms(1)));
            lab.send(&first, control(8));
            lab.run_for(ms(1));
            let sent = lab.send(&second, control(8));
            lab.expect_delivered(&sent);
            lab.run_for(ms(13));
        }
    });
}

#[test]
fn a_turn_that_sends_megabytes_gives_way_to_an_accepted_message() {
    in_lab(|lab| {
        let other = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        let held = lab.send_note(carrier(0, 0), window(100, 112));
        lab.await_acceptance(&held);
        let (trigger, large) = (
            lab.note(carrier(0, 0)),
            lab.letter(Address::Actor(planner(1, 0)), kind_with_budget(ms(1)), 4_000_000),
        );
        lab.relay(&trigger, &large, terms(Priority::Normal, 2_000));
        let release = held.at + ms(90) - lab.now();
        World::send(lab, other, [trigger], Together::Independent, Terms { release, ..control(2_000) });
        lab.expect_delivered(&held);
        lab.run_for(Span::secs(1));
        assert!(lab.turn_of(&large).is_some());
    });
}

#[test]
fn an_actor_that_refuses_does_not_hold_back_its_sender_s_messages_to_others() {
    let adjust = |setup: &mut tidegate_sim::Setup| {
        std::sync::Arc::make_mut(&mut setup.cluster).settings.planning_workers = 4
    };
    Lab::new(1, adjust).run(|lab| {
        let mut cold = Vec::new();
        for _ in 0..500 {
            for _ in 0..4 {
                let letter = lab.work(planner(0, 0), ms(1), ms(1));
                lab.send(&letter, terms(Priority::Normal, 200));
            }
            cold.push(lab.send_note(planner(0, 1), terms(Priority::Normal, 200)));
            lab.run_for(ms(1));
        }
        lab.run_for(ms(300));
        assert_eq!(cold.iter().filter(|sent| !matches!(lab.outcome(sent), Outcome::Delivered(_))).count(), 0);
    });
}

/// `timers` ring together on top of an accepted backlog, and each takes `takes`. Gives how many messages missed.
fn missed_beside_timers(timers: u64, takes: Span) -> usize {
    let mut missed = 0;
    Lab::new(1, |_| {}).run(|lab| {
        let flooder = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        let (arm, ring) = (lab.note(planner(0, 0)), lab.work(planner(0, 0), takes, takes));
        lab.script(&arm, move |turn, _| {
            (0..timers).for_each(|key| turn.set_timer(key, ms(150), ms(1), ring.kind, ring.payload.clone()))
        });
        lab.send(&arm, control(50));
        for round in 0..1_500 {
            let letter = lab.work(planner(0, round % 5), ms(1), ms(1));
            let terms = if round % 4 == 0 { control(60) } else { terms(Priority::Bulk, 400) };
            World::send(lab, flooder, [letter], Together::Independent, terms);
            lab.run_for(Span::micros(300));
        }
        lab.run_for(Span::secs(3));
        let rung =
            lab.history(planner(0, 0)).body.into_iter().filter(|it| matches!(it.cause, Cause::Timer(_)));
        assert_eq!(rung.count() as u64, timers);
        missed = lab
            .journal(flooder)
            .reports
            .iter()
            .filter(|(_, it)| matches!(it.outcome, Outcome::Missed(_)))
            .count();
    });
    missed
}

#[test]
fn timers_wait_rather_than_make_accepted_messages_miss() {
    assert_eq!(
        [(600, ms(1)), (20, ms(30)), (1, ms(300))].map(|(timers, takes)| missed_beside_timers(timers, takes)),
        [0; 3]
    );
}

#[test]
fn a_greedy_sender_does_not_starve_another_of_its_priority() {
    in_lab(|lab| {
        let greedy = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        let mut modest = Vec::new();
        for round in 0..2_000 {
            for _ in 0..5 {
                let letter = lab.work(planner(0, 1), ms(1), Span::micros(950));
                World::send(lab, greedy, [letter], Together::Independent, terms(Priority::Normal, 300));
            }
            if round % 20 == 0 {
                let letter = lab.work(planner(0, 0), ms(1), Span::micros(950));
                modest.push(lab.send(&letter, terms(Priority::Normal, 300)));
            }
            lab.run_for(ms(1));
        }
        let delivered =
            modest.iter().filter(|sent| matches!(lab.outcome(sent), Outcome::Delivered(_))).count();
        assert!(delivered >= 90, "{delivered} of 100");
    });
}

#[test]
fn a_sender_that_was_pushed_back_is_free_half_a_second_later() {
    in_lab(|lab| {
        for _ in 0..200 {
            for _ in 0..5 {
                let letter = lab.work(planner(0, 0), ms(2), ms(2));
                lab.send(&letter, control(50));
            }
            lab.run_for(ms(1));
        }
        lab.run_for(ms(500));
        let burst: Vec<_> = (0..100).map(|_| lab.send_note(planner(0, 0), control(50))).collect();
        burst.iter().for_each(|sent| lab.expect_delivered(sent));
    });
}

/// Two actors offer a third ten times what it can do, and `adjust` sees each letter. Gives the letters of the first.
fn flood_from_actors(lab: &mut Lab, adjust: impl Fn(&mut Lab, &Letter)) -> Vec<Letter> {
    let (mut offered, mut triggers) = (Vec::new(), Vec::new());
    for _ in 0..40 {
        for slot in 0..2 {
            let letters: Vec<_> = (0..25).map(|_| lab.work(planner(1, 0), ms(2), ms(2))).collect();
            letters.iter().for_each(|letter| adjust(lab, letter));
            offered.extend(letters.iter().filter(|_| slot == 0).cloned());
            let trigger = lab.note(planner(0, slot));
            lab.script(&trigger, move |turn, _| {
                turn.send(letters.clone(), Together::Independent, terms(Priority::Bulk, 100));
            });
            triggers.push(lab.send(&trigger, control(100)));
        }
        lab.run_for(ms(10));
    }
    triggers.iter().for_each(|sent| lab.expect_delivered(sent));
    lab.run_for(ms(500));
    offered
}

#[test]
fn an_actor_that_floods_gets_back_each_message_that_is_not_delivered() {
    in_lab(|lab| {
        let offered = flood_from_actors(lab, |_, _| {});
        let (sender, receiver) = (lab.history(planner(0, 0)).body, lab.history(planner(1, 0)).body);
        for note in offered.iter().map(|letter| note_of(&letter.payload)) {
            let about = |seen: &&Seen| match seen.cause {
                Cause::Report { returned, .. } => returned == Some(note),
                _ => seen.cause == Cause::Message(note),
            };
            assert_eq!(sender.iter().chain(&receiver).filter(about).count(), 1, "note {note}");
        }
        let at_once = sender.windows(2).filter(|pair| {
            matches!((&pair[0].cause, &pair[1].cause), (Cause::Message(_), Cause::Report { .. }))
                && pair[1].started - pair[0].ended < Span::micros(50)
        });
        assert!(at_once.count() >= 20, "refusals should not wait for the log");
    });
}

#[test]
fn a_report_that_panics_does_not_undo_the_turn_that_sent() {
    in_lab(|lab| {
        flood_from_actors(lab, |lab, letter| {
            if note_of(&letter.payload).is_multiple_of(97) {
                lab.script_report(letter, |_, _| panic!("as the test wants"));
            }
        });
    });
}

#[test]
fn what_a_refusal_s_turn_sends_is_delivered() {
    in_lab(|lab| {
        flood_from_actors(lab, |lab, letter| {
            let onward = lab.note(planner(2, 0));
            lab.script_report(letter, move |turn, _| {
                turn.send([onward.clone()], Together::Independent, control(200));
            });
        });
        let refused = lab.reports_to(planner(0, 0)).len() + lab.reports_to(planner(0, 1)).len();
        assert!(refused > 1_000);
        assert_eq!(lab.history(planner(2, 0)).body.len(), 1 + refused);
    });
}
