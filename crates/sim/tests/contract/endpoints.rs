//! Commands to equipment: in order, at most once, and never after their expiry.

use tidegate_proto::*;
use tidegate_sim::Conditions;

use crate::{lab::*, puppet::*};

/// Has carrier 0 send a command, and gives its note.
fn order(lab: &mut Lab, deadline_ms: i64) -> u32 {
    let (trigger, command) = (lab.note(carrier(0, 0)), lab.command());
    lab.relay(&trigger, &command, Terms { report_success: true, ..control(deadline_ms) });
    lab.send(&trigger, control(100));
    note_of(&command.payload)
}

fn last_outcome(lab: &mut Lab) -> Outcome {
    lab.reports_to(carrier(0, 0)).pop().expect("a report").2
}

#[test]
fn commands_arrive_in_order_and_once_through_a_takeover() {
    in_lab(|lab| {
        let gateway = lab.attach_gateway();
        let mut notes = Vec::new();
        for round in 0..100 {
            if round == 50 {
                lab.kill(node(0));
            }
            notes.push(order(lab, 200));
            lab.run_for(ms(1));
        }
        lab.run_for(ms(500));
        assert_eq!(lab.handed_to(gateway), notes);
        assert!(matches!(last_outcome(lab), Outcome::Delivered(_)));
    });
}

#[test]
fn a_short_lived_command_outlasts_a_fade_of_its_radio_whenever_that_comes() {
    in_lab(|lab| {
        let is_wired = |peer| matches!(peer, Peer::Node(_));
        let radio = Conditions { delay: ms(3), ..Conditions::PERFECT };
        let wired = Peer::Client(lab.client);
        lab.impair_each(move |from, to| {
            if [from, to].into_iter().all(|it| is_wired(it) || it == wired) {
                Conditions::PERFECT
            } else {
                radio
            }
        });
        let gateway = lab.attach_gateway();
        let mut notes = Vec::new();
        for step in 0..100 {
            lab.run_for(ms(103));
            notes.push(order(lab, 20));
            lab.run_for(Span::micros(300) * step);
            let fade = lab.partition([Peer::Client(gateway)]);
            lab.run_for(ms(2));
            lab.heal(fade);
        }
        lab.run_for(ms(100));
        assert_eq!(lab.handed_to(gateway), notes);
    });
}

#[test]
fn a_command_carries_an_expiry_no_later_than_its_deadline() {
    in_lab(|lab| {
        let gateway = lab.attach_gateway();
        order(lab, 80);
        lab.run_for(ms(200));
        let expires = lab.true_time_of(Peer::Client(gateway), lab.journal(gateway).commands[0].1.expires);
        let allowed = expires - lab.history(carrier(0, 0)).body[1].started;
        assert!((ms(75)..=ms(80)).contains(&allowed), "{allowed:?}");
    });
}

#[test]
fn a_command_with_nobody_attached_fails() {
    in_lab(|lab| {
        order(lab, 80);
        lab.run_for(ms(300));
        let outcome = last_outcome(lab);
        assert!(
            matches!(outcome, Outcome::Refused(Reason::NotAttached) | Outcome::Missed(Reason::NotAttached)),
            "{outcome:?}"
        );
    });
}

#[test]
fn a_command_that_expires_while_it_waits_is_not_handed_over() {
    in_lab(|lab| {
        let gateway = lab.attach_gateway();
        lab.journal(gateway).holds_commands = true;
        order(lab, 50);
        let patient = order(lab, 1_000);
        lab.run_for(ms(200));
        lab.journal(gateway).holds_commands = false;
        lab.with_client(gateway, |_, _| ());
        lab.run_for(ms(200));
        assert_eq!(lab.handed_to(gateway), [patient]);
        let reports = lab.reports_to(carrier(0, 0));
        assert!(
            reports.iter().any(|(_, _, outcome)| *outcome == Outcome::Missed(Reason::Expired)),
            "{reports:?}"
        );
    });
}

#[test]
fn a_command_that_sat_in_a_paused_gateway_is_not_handed_over() {
    in_lab(|lab| {
        let gateway = lab.attach_gateway();
        lab.pause(Peer::Client(gateway));
        order(lab, 50);
        lab.run_for(ms(300));
        lab.resume(Peer::Client(gateway));
        lab.run_for(Span::secs(1));
        assert_eq!(lab.handed_to(gateway), []);
        assert!(matches!(last_outcome(lab), Outcome::Missed(_) | Outcome::Refused(_)));
    });
}

#[test]
fn what_was_on_its_way_to_a_gateway_that_restarts_stays_unconfirmed() {
    in_lab(|lab| {
        let first = lab.attach_gateway();
        lab.mute([Peer::Client(first)]);
        let note = order(lab, 1_000);
        assert!(lab.run_until(Span::secs(1), |world| !world.journal(first).commands.is_empty()));
        lab.kill(Peer::Client(first));
        let second = lab.attach_gateway();
        lab.run_for(Span::secs(2));
        assert!(matches!(last_outcome(lab), Outcome::Unconfirmed { .. }));
        let next = order(lab, 100);
        lab.run_for(ms(300));
        assert_eq!((lab.handed_to(first), lab.handed_to(second)), (vec![note], vec![next]));
    });
}

#[test]
fn a_second_gateway_displaces_the_first() {
    in_lab(|lab| {
        let (first, second) = (lab.attach_gateway(), lab.attach_gateway());
        lab.run_for(Span::secs(2));
        let note = order(lab, 100);
        lab.run_for(ms(300));
        assert_eq!((lab.handed_to(first), lab.handed_to(second)), (vec![], vec![note]));
        assert_eq!(lab.journal(first).detached.len(), 1);
    });
}

#[test]
fn a_gateway_stays_attached_through_a_full_outage() {
    in_lab(|lab| {
        let gateway = lab.attach_gateway();
        lab.nodes().for_each(|node| lab.cut_power(node));
        lab.nodes().for_each(|node| lab.restart(node));
        lab.run_for(Span::secs(3));
        let note = order(lab, 100);
        lab.run_for(ms(300));
        assert_eq!(lab.handed_to(gateway), [note]);
    });
}

#[test]
fn a_gateway_that_was_forgotten_while_away_gets_each_later_command_once() {
    in_lab(|lab| {
        let (gateway, mut notes) = (lab.attach_gateway(), Vec::new());
        for away in [false, true, true, false] {
            if away {
                lab.pause(Peer::Client(gateway));
                // Long enough for its session to end, and for the next sweep.
                lab.run_for(Span::secs(90));
                lab.resume(Peer::Client(gateway));
                lab.run_for(Span::secs(5));
            }
            notes.extend([order(lab, 200), order(lab, 200)]);
            lab.run_for(ms(500));
            assert_eq!(lab.handed_to(gateway), notes);
            assert!(matches!(last_outcome(lab), Outcome::Delivered(_)));
        }
    });
}

#[test]
fn taking_a_command_does_not_pass_over_all_that_wait() {
    const COUNT: usize = 2_000;
    crate::brakes::at_quay(1, false, |quay| {
        quay.hold(true);
        let (lab, gateway) = (&mut *quay.lab, quay.gateway);
        for _ in 0..COUNT / 50 {
            let (trigger, commands) =
                (lab.note(crate::brakes::MACHINE), Vec::from_iter((0..50).map(|_| lab.command())));
            lab.script(&trigger, move |turn, _| {
                _ = turn.send(commands.clone(), Together::Independent, window(1_000, 5_000))
            });
            lab.send(&trigger, control(100));
            lab.run_for(ms(10));
        }
        let take_all = |client: &mut Client, now| {
            take_work();
            let taken =
                (0..COUNT).filter_map(|_| client.take_signal(now, Address::Endpoint(GATEWAY))).count();
            (taken, take_work() as usize)
        };
        // First all are held, and then all are released.
        for expected in [0, COUNT] {
            let (taken, work) = lab.with_client(gateway, take_all);
            assert_eq!(taken, expected);
            assert!((COUNT..100 * COUNT).contains(&work), "{work}");
            lab.run_for(ms(1_500));
        }
    });
}
