//! Outcomes, order and sizes, with no process failing.

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends, World};

use crate::{lab::*, puppet::*};

#[test]
fn a_message_is_delivered_at_every_priority() {
    in_lab(|lab| {
        for priority in [Priority::Control, Priority::Normal, Priority::Bulk] {
            for target in [carrier(0, 0), planner(4, 1)] {
                let sent = lab.send_note(target, terms(priority, 100));
                lab.expect_delivered(&sent);
            }
        }
        let stop = lab.send_stop([carrier(0, 0)]);
        lab.expect_on_time(&stop);
    });
}

#[test]
fn a_held_message_is_accepted_first_and_runs_after_its_release() {
    in_lab(|lab| {
        let sent = lab.send_note(carrier(1, 0), window(200, 230));
        lab.await_acceptance(&sent);
        assert!(lab.now() < sent.at + ms(200));
        lab.expect_delivered(&sent);
    });
}

#[test]
fn each_refusal_says_why() {
    in_lab(|lab| {
        let (actor, safety) = (carrier(0, 0), terms(Priority::Safety, 100));
        let to = Address::Actor(actor);
        let cases = [
            (lab.note(carrier(0, SLOTS)), control(100), Reason::NoSuchTarget),
            (lab.note(carrier(NODES, 0)), control(100), Reason::NoSuchTarget),
            (lab.letter(to, UNKNOWN, 4), control(100), Reason::NoHandler),
            (lab.note(actor), safety, Reason::NoHandler),
            (lab.stop(actor), control(100), Reason::NoHandler),
            (lab.note(actor), control(25 * 3_600_000), Reason::DeadlineTooFar),
            (
                lab.letter(to, Kind(20), BYTES_MAX + 1),
                control(5_000),
                Reason::TooLarge { limit: BYTES_MAX as u32 },
            ),
            (
                lab.letter(to, STOP, SAFETY_BYTES_MAX + 1),
                safety,
                Reason::TooLarge { limit: SAFETY_BYTES_MAX as u32 },
            ),
            (lab.stop(actor), Terms { release: ms(10), ..safety }, Reason::SafetyCannotWait),
        ];
        for (letter, terms, reason) in cases {
            let sent = lab.send(&letter, terms);
            assert_eq!(lab.outcome(&sent), Outcome::Refused(reason));
        }
    });
}

#[test]
fn a_deadline_that_is_too_short_is_refused_with_one_that_would_do() {
    in_lab(|lab| {
        let [first, second] = [(); 2].map(|()| lab.work(planner(0, 0), ms(30), ms(29)));
        let sent = lab.send(&first, control(20));
        let Outcome::Refused(Reason::DeadlineTooShort { shortest }) = lab.outcome(&sent) else {
            panic!("{:?}", lab.outcome(&sent));
        };
        // The second message's trip may be slower than the first one's, by the network's jitter.
        let sent = lab.send(&second, Terms { deadline: shortest + ms(1), ..control(0) });
        lab.expect_delivered(&sent);
    });
}

#[test]
fn a_message_that_met_an_outage_does_not_blame_its_deadline() {
    in_lab(|lab| {
        (0..2).for_each(|number| lab.pause(node(number)));
        let sent: Vec<_> = (0..200)
            .map(|_| {
                lab.run_for(ms(5));
                lab.send_note(carrier(0, 0), control(200))
            })
            .collect();
        (0..2).for_each(|number| lab.resume(node(number)));
        lab.run_for(ms(3000));
        let ends: Vec<_> = sent.iter().map(|sent| lab.reports(sent, 0).pop().unwrap().1).collect();
        assert!(ends.contains(&Outcome::Refused(Reason::Delayed)), "{ends:?}");
        assert!(
            !ends.iter().any(|it| matches!(it, Outcome::Refused(Reason::DeadlineTooShort { .. }))),
            "{ends:?}"
        );
    });
}

#[test]
fn a_key_limits_its_priority() {
    in_lab(|lab| {
        let limited = lab.add_client(Grant { priority: Priority::Normal, ..Grant::everything() });
        lab.await_settled(Span::secs(1));
        let stop = lab.stop(carrier(0, 0));
        World::send(lab, limited, [stop.clone()], Together::Independent, terms(Priority::Safety, 50));
        lab.run_for(ms(100));
        assert_eq!(lab.journal(limited).reports[0].1.outcome, Outcome::Refused(Reason::Forbidden));
        assert!(lab.turn_of(&stop).is_none());
    });
}

#[test]
fn an_actor_hears_of_failures_always_and_of_successes_if_it_asks() {
    in_lab(|lab| {
        let sender = planner(0, 0);
        let (quiet, asked, doomed) =
            (lab.note(carrier(4, 0)), lab.note(carrier(4, 1)), lab.note(carrier(4, SLOTS)));
        let asking = Terms { report_success: true, ..control(100) };
        for (onward, terms) in [(&quiet, control(100)), (&asked, asking), (&doomed, control(100))] {
            let trigger = lab.note(sender);
            lab.relay(&trigger, onward, terms);
            lab.send(&trigger, control(100));
            lab.run_for(ms(300));
        }
        assert!(lab.turn_of(&quiet).is_some() && lab.turn_of(&asked).is_some());
        let mut reports = lab.reports_to(sender);
        reports.retain(|(_, _, outcome)| *outcome != Outcome::Accepted);
        let [(_, None, Outcome::Delivered(_)), (_, returned, Outcome::Refused(Reason::NoSuchTarget))] =
            reports[..]
        else {
            panic!("{reports:?}");
        };
        assert_eq!(returned, Some(note_of(&doomed.payload)));
    });
}

#[test]
fn a_deadline_runs_from_the_start_of_the_sending_turn() {
    in_lab(|lab| {
        let (trigger, onward) = (lab.work(planner(0, 0), ms(60), Span::ZERO), lab.note(planner(1, 0)));
        let letter = onward.clone();
        lab.script(&trigger, move |turn, _| {
            turn.clock().spend(ms(50));
            turn.send([letter.clone()], Together::Independent, control(40));
        });
        let sent = lab.send(&trigger, control(500));
        lab.expect_delivered(&sent);
        lab.run_for(ms(200));
        assert!(lab.turn_of(&onward).is_none());
        let reports = lab.reports_to(planner(0, 0));
        assert!(matches!(reports[..], [(_, _, Outcome::Refused(_) | Outcome::Missed(_))]), "{reports:?}");
    });
}

#[test]
fn order_holds_across_priorities_on_a_bad_network() {
    for seed in 1..=3 {
        let network = Conditions {
            delay: Span::micros(250),
            jitter: ms(1),
            loss: 0.05,
            duplicate: 0.1,
            straggle: 0.1,
            straggle_by: ms(20),
        };
        Lab::new(seed, |setup| setup.network = network).run(|lab| {
            let mut sends = Vec::new();
            for round in 0..300 {
                let (priority, deadline) =
                    [(Priority::Bulk, 2_000), (Priority::Normal, 800), (Priority::Control, 400)][round % 3];
                sends.push(lab.send_note(carrier(2, 0), terms(priority, deadline)));
                lab.run_for(Span::micros(700));
            }
            sends.iter().for_each(|sent| lab.expect_delivered(sent));
        });
    }
}

#[test]
fn order_holds_from_one_actor_to_another() {
    in_lab(|lab| {
        let (trigger, target) = (lab.work(planner(0, 0), ms(1), Span::ZERO), carrier(5, 0));
        let letters: Vec<_> = (0..60).map(|_| lab.note(target)).collect();
        let expected: Vec<_> =
            letters.iter().map(|letter| Cause::Message(note_of(&letter.payload))).collect();
        lab.script(&trigger, move |turn, _| {
            let mix = [terms(Priority::Bulk, 2_000), terms(Priority::Normal, 500), control(100)];
            for (letter, terms) in letters.iter().zip(mix.into_iter().cycle()) {
                turn.send([letter.clone()], Together::Independent, terms);
            }
        });
        lab.send(&trigger, control(100));
        lab.run_for(ms(300));
        let seen: Vec<_> = lab.history(target).body.into_iter().skip(1).map(|seen| seen.cause).collect();
        assert_eq!(seen, expected);
    });
}

#[test]
fn an_urgent_message_lends_its_deadline_to_its_predecessors() {
    in_lab(|lab| {
        let other = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        for _ in 0..500 {
            let letter = lab.work(planner(0, 1), ms(1), ms(1));
            World::send(lab, other, [letter], Together::Independent, terms(Priority::Normal, 2_000));
        }
        lab.run_for(ms(30));
        let patient = lab.send_note(planner(0, 0), terms(Priority::Bulk, 10_000));
        let urgent = lab.send_note(planner(0, 0), control(50));
        lab.expect_delivered(&urgent);
        lab.expect_delivered(&patient);
    });
}

#[test]
fn a_message_that_cannot_be_on_time_behind_its_predecessor_is_refused() {
    in_lab(|lab| {
        let held = lab.send_note(carrier(0, 0), Terms { release: ms(300), ..terms(Priority::Bulk, 500) });
        let urgent = lab.send_note(carrier(0, 0), control(50));
        assert!(matches!(lab.outcome(&urgent), Outcome::Refused(_)), "{:?}", lab.outcome(&urgent));
        lab.expect_delivered(&held);
    });
}

#[test]
fn the_largest_payload_arrives_whole_and_holds_up_no_stop() {
    in_lab(|lab| {
        let large = lab.letter(Address::Actor(carrier(0, 5)), kind_with_budget(ms(5)), BYTES_MAX);
        let sent = lab.send(&large, terms(Priority::Bulk, 5_000));
        lab.keep_stopping(0, ms(500));
        lab.expect_delivered(&sent);
        assert_eq!(lab.turn_of(&large).unwrap().payload_bytes, BYTES_MAX);
    });
}

#[test]
fn the_largest_payload_goes_from_actor_to_actor_despite_loss() {
    Lab::new(1, |setup| setup.network.loss = 0.002).run(|lab| {
        let large = lab.letter(Address::Actor(planner(4, 0)), kind_with_budget(ms(5)), BYTES_MAX);
        let trigger = lab.work(planner(0, 0), ms(5), Span::ZERO);
        lab.relay(&trigger, &large, terms(Priority::Bulk, 5_000));
        lab.send(&trigger, control(2_000));
        lab.run_for(Span::secs(5));
        assert_eq!(lab.turn_of(&large).unwrap().payload_bytes, BYTES_MAX);
    });
}

#[test]
fn a_sender_that_is_cut_off_is_told_unconfirmed_and_later_the_truth() {
    in_lab(|lab| {
        let client = Peer::Client(lab.client);
        let deaf = lab.impair(Ends::all(), Ends::only([client]), true, Conditions::CUT);
        let arrived = lab.send_note(carrier(0, 0), control(50));
        lab.run_for(ms(20));
        let mute = lab.mute([client]);
        let lost = lab.send_note(carrier(1, 0), control(50));
        for sent in [&arrived, &lost] {
            assert_eq!(lab.outcome(sent), Outcome::Unconfirmed { last: false });
        }
        lab.run_for(Span::secs(2));
        lab.heal(deaf);
        lab.heal(mute);
        lab.run_for(Span::secs(2));
        assert!(matches!(lab.reports(&arrived, 0).pop(), Some((_, Outcome::Delivered(_)))));
        assert!(matches!(lab.reports(&lost, 0).pop(), Some((_, Outcome::Missed(_) | Outcome::Refused(_)))));
    });
}

#[test]
fn unconfirmed_becomes_final_when_contact_stays_away() {
    Lab::new(1, |_| {}).run(|lab| {
        let client = Peer::Client(lab.client);
        let cut = lab.partition([client]);
        let sent = lab.send_note(carrier(0, 0), control(50));
        let patience = lab.cluster().settings.settle_within + Span::secs(30);
        lab.run_for(patience);
        assert!(matches!(lab.reports(&sent, 0).pop(), Some((_, Outcome::Unconfirmed { last: true }))));
        lab.heal(cut);
        lab.run_for(ms(500));
        lab.keep_stopping(0, ms(50));
        let next = lab.send_note(carrier(0, 0), control(50));
        lab.expect_delivered(&next);
    });
}

#[test]
fn an_actor_whose_target_is_cut_off_is_told_within_the_bound() {
    in_lab(|lab| {
        let (trigger, onward) = (lab.note(planner(0, 0)), lab.note(planner(4, 0)));
        lab.relay(&trigger, &onward, control(100));
        let cut = lab.partition([3, 4, 5].map(node));
        lab.send(&trigger, control(100));
        lab.run_for(Span::secs(1));
        lab.heal(cut);
        lab.run_for(Span::secs(2));
        let (sent_at, reports) = (lab.turn_of(&trigger).unwrap().started, lab.reports_to(planner(0, 0)));
        let [
            (told, _, Outcome::Unconfirmed { last: false }),
            (_, _, Outcome::Missed(_) | Outcome::Refused(_)),
        ] = reports[..]
        else {
            panic!("{reports:?}");
        };
        assert!(told <= sent_at + ms(150), "told after {:?}", told - sent_at);
        assert!(lab.turn_of(&onward).is_none());
    });
}

#[test]
fn one_seed_gives_one_run() {
    let totals = |seed| {
        let mut lab = Lab::new(seed, |setup| setup.network.loss = 0.01);
        for round in 0..200 {
            if round == 50 {
                lab.kill(node(0));
            } else if round == 100 {
                lab.restart(NodeId(0));
            }
            lab.stop_zone(0);
            let members = (0..NODES).map(|home| lab.note(planner(home, round % SLOTS))).collect();
            lab.send_all(members, Together::Atomic, window(20, 100));
            lab.run_for(ms(5));
        }
        lab.totals()
    };
    assert_eq!(totals(1), totals(1));
    assert_ne!(totals(1), totals(2));
}

#[test]
fn a_thousand_nodes_start_and_stop_a_zone() {
    Lab::new(1, |setup| setup.cluster = cluster(1_002).into()).run(|lab| lab.keep_stopping(333, ms(20)));
}
