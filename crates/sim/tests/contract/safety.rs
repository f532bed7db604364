//! Stops: what they never wait for, and what they go ahead of.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use tidegate_proto::*;
use tidegate_sim::{Conditions, Ends, World};

use crate::{lab::*, puppet::*};

#[test]
fn a_stop_supersedes_predecessors_that_would_make_it_late() {
    in_lab(|lab| {
        let held = lab.send_note(carrier(0, 0), window(200, 400));
        lab.await_acceptance(&held);
        let stop = lab.send_stop([carrier(0, 0)]);
        lab.expect_on_time(&stop);
        assert_eq!(lab.outcome(&held), Outcome::Missed(Reason::Superseded));
    });
}

#[test]
fn a_stop_lets_a_quick_predecessor_go_first() {
    in_lab(|lab| {
        let quick = lab.send_note(carrier(0, 0), terms(Priority::Bulk, 2_000));
        let stop = lab.send_stop([carrier(0, 0)]);
        lab.expect_on_time(&stop);
        lab.expect_delivered(&quick);
    });
}

#[test]
fn a_stop_supersedes_a_long_backlog_of_its_own_sender() {
    in_lab(|lab| {
        let letters: Vec<_> = (0..200).map(|_| lab.work(carrier(0, 0), ms(1), ms(1))).collect();
        let sends: Vec<_> =
            letters.iter().map(|letter| lab.send(letter, terms(Priority::Normal, 2_000))).collect();
        lab.await_acceptance(&sends[199]);
        let stop = lab.send_stop([carrier(0, 0)]);
        lab.expect_on_time(&stop);
        assert_eq!(lab.outcome(&sends[199]), Outcome::Missed(Reason::Superseded));
    });
}

#[test]
fn a_stop_supersedes_nothing_of_another_sender() {
    in_lab(|lab| {
        let other = lab.add_client(Grant::everything());
        lab.await_settled(Span::secs(1));
        let held = lab.send_note(carrier(0, 0), window(200, 400));
        lab.await_acceptance(&held);
        let stop = lab.stop(carrier(0, 0));
        World::send(lab, other, [stop.clone()], Together::Independent, terms(Priority::Safety, 20));
        lab.expect_delivered(&held);
        assert!(lab.turn_of(&stop).is_some());
        assert!(lab.turn_of(&held.letters[0]).unwrap().latched, "a body reads the latch");
    });
}

#[test]
fn a_stop_closes_the_gap_of_a_predecessor_that_was_lost() {
    in_lab(|lab| {
        let client = Peer::Client(lab.client);
        let mute = lab.mute([client]);
        lab.send_note(carrier(0, 0), terms(Priority::Bulk, 2_000));
        let first_stop = lab.send_stop([carrier(0, 0)]);
        lab.run_for(ms(1));
        lab.heal(mute);
        let second_stop = lab.send_stop([carrier(0, 0)]);
        lab.expect_on_time(&second_stop);
        lab.expect_on_time(&first_stop);
    });
}

/// Scripts a turn that sends "go" to the gateway and a stop that sends "brake".
fn go_and_brake(lab: &mut Lab, budget: Span, takes: Span) -> (Letter, Letter, [u32; 2]) {
    go_and_brake_telling(lab, budget, takes, Arc::default())
}

fn go_and_brake_telling(
    lab: &mut Lab,
    budget: Span,
    takes: Span,
    has_run: Arc<AtomicBool>,
) -> (Letter, Letter, [u32; 2]) {
    let (drive, stop) = (lab.work(carrier(0, 0), budget, takes), lab.stop(carrier(0, 0)));
    let (go, brake) = (lab.command(), lab.command());
    let notes = [&go, &brake].map(|letter| note_of(&letter.payload));
    lab.relay(&stop, &brake, terms(Priority::Safety, 20));
    lab.script(&drive, move |turn, _| {
        has_run.store(true, Relaxed);
        turn.clock().spend(takes);
        turn.send([go.clone()], Together::Independent, control(1_000));
    });
    (drive, stop, notes)
}

#[track_caller]
fn expect_brake_last(lab: &mut Lab, gateway: ClientId, stop: &Letter, [go, brake]: [u32; 2]) {
    let sent = lab.send(stop, terms(Priority::Safety, 20));
    lab.expect_on_time(&sent);
    lab.run_for(ms(20));
    assert_eq!(lab.handed_to(gateway).last(), Some(&brake));
    lab.run_for(Span::secs(1));
    let handed = lab.handed_to(gateway);
    assert!(handed == [brake] || handed == [go, brake], "{handed:?}");
}

#[test]
fn a_stop_does_not_wait_for_a_slow_turn_whose_go_never_follows_the_brake() {
    in_lab(|lab| {
        let gateway = lab.attach_gateway();
        let (drive, stop, notes) = go_and_brake(lab, ms(200), ms(190));
        let slow = lab.send(&drive, control(1_000));
        lab.run_for(ms(50));
        expect_brake_last(lab, gateway, &stop, notes);
        lab.expect_delivered(&slow);
        let reports = lab.reports_to(carrier(0, 0));
        let [(_, returned, Outcome::Missed(Reason::Superseded) | Outcome::Refused(Reason::Superseded))] =
            reports[..]
        else {
            panic!("{reports:?}");
        };
        assert_eq!(returned, Some(notes[0]));
    });
}

#[test]
fn a_stop_does_not_wait_for_a_hung_turn() {
    in_lab(|lab| {
        let gateway = lab.attach_gateway();
        let (drive, stop, notes) = go_and_brake(lab, ms(1), Span::secs(36_000));
        let hung = lab.send(&drive, control(100));
        lab.run_for(ms(30));
        expect_brake_last(lab, gateway, &stop, notes);
        assert!(matches!(lab.outcome(&hung), Outcome::Missed(_)), "{:?}", lab.outcome(&hung));
    });
}

#[test]
fn a_stop_does_not_wait_for_a_provisional_turn_whose_go_never_follows_the_brake() {
    let phases = (0..Settings::default().tick.0).step_by(Span::micros(500).0 as usize).map(Span);
    for (phase, after) in phases.flat_map(|phase| [1, 4, 19].map(|after| (phase, ms(after)))) {
        in_lab(|lab| {
            eprintln!("{phase:?} into a tick, with the stop {after:?} after the turn");
            lab.run_for(phase);
            let gateway = lab.attach_gateway();
            let has_run = Arc::new(AtomicBool::new(false));
            let (drive, stop, notes) = go_and_brake_telling(lab, ms(1), Span::ZERO, has_run.clone());
            let slow_member = lab.work(planner(4, 0), ms(40), ms(38));
            let group = lab.send_all(vec![drive, slow_member], Together::Atomic, window(50, 400));
            // Before it has run, its own sender's stop rightly supersedes it.
            assert!(lab.run_until(ms(400), |_| has_run.load(Relaxed)));
            lab.run_for(after);
            expect_brake_last(lab, gateway, &stop, notes);
            lab.expect_delivered(&group);
        });
    }
}

#[test]
fn a_dead_zone_holds_back_no_other_recipient_of_a_broadcast() {
    in_lab(|lab| {
        [3, 4, 5].into_iter().for_each(|n| lab.kill(node(n)));
        let stop = lab.send_stop((0..NODES).map(|home| carrier(home, 0)));
        lab.run_for(ms(20));
        for letter in 0..3 {
            assert!(matches!(lab.reports(&stop, letter).pop(), Some((_, Outcome::Delivered(_)))));
        }
        assert_eq!(lab.outcomes(&stop)[3..], vec![Outcome::Unconfirmed { last: false }; 3]);
        [3, 4, 5].into_iter().for_each(|n| lab.restart(NodeId(n)));
        lab.await_settled(Span::secs(3));
        lab.run_for(Span::secs(1));
    });
}

#[test]
fn an_actor_can_send_a_stop() {
    in_lab(|lab| {
        let (trigger, stop) = (lab.note(planner(0, 0)), lab.stop(carrier(4, 0)));
        lab.relay(&trigger, &stop, terms(Priority::Safety, 20));
        lab.send(&trigger, control(100));
        lab.run_for(ms(200));
        let waited = lab.turn_of(&stop).unwrap().ended - lab.turn_of(&trigger).unwrap().started;
        assert!(waited <= ms(20), "{waited:?}");
    });
}

#[test]
fn a_stop_finds_another_path_when_its_link_to_the_leader_is_cut() {
    in_lab(|lab| {
        let client = Peer::Client(lab.client);
        let cut = lab.impair(Ends::only([client]), Ends::only([node(0)]), false, Conditions::CUT);
        lab.keep_stopping(0, Span::secs(2));
        let ordinary = lab.send_note(planner(0, 0), control(100));
        lab.expect_delivered(&ordinary);
        lab.heal(cut);
    });
}

#[test]
fn stops_stay_on_time_when_one_packet_in_fifty_is_lost() {
    Lab::new(1, |setup| setup.network.loss = 0.02).run(|lab| lab.keep_stopping(0, Span::secs(5)));
}

/// What becomes of stops that take 14 to 20 ms longer than usual, if the leader's workers stall for so long after that.
fn held_up_stops(lab: &mut Lab, stall: Span) -> Vec<Outcome> {
    let held_up = |step| {
        // Links' clock samples have every age in turn.
        lab.run_for(ms(1_270));
        lab.await_settled(Span::secs(30));
        let (client, delay) = (Ends::only([Peer::Client(lab.client)]), ms(14) + Span::micros(500) * step);
        let slow =
            lab.impair(client.clone(), client.rest(), true, Conditions { delay, ..Conditions::PERFECT });
        lab.starve_workers(NodeId(0), delay + stall);
        let stop = lab.send_stop([carrier(0, 0)]);
        lab.run_for(delay);
        lab.heal(slow);
        lab.outcome(&stop)
    };
    (0..12).map(held_up).collect()
}

#[test]
fn a_stop_that_has_lost_most_of_its_time_on_the_way_is_tried_but_promised_nothing() {
    in_lab(|lab| {
        assert!(matches!(held_up_stops(lab, Span::ZERO)[0], Outcome::Delivered(_)));
        let outcomes = held_up_stops(lab, ms(6));
        assert!(!outcomes.iter().any(|it| matches!(it, Outcome::Missed(_))), "{outcomes:?}");
    });
}

#[test]
fn the_clocks_are_not_blamed_for_a_stop_that_was_surely_held_up() {
    let uncertain = |setup: &mut tidegate_sim::Setup| setup.network.delay = ms(2);
    Lab::new(1, uncertain).run(|lab| {
        let outcomes = held_up_stops(lab, Span::ZERO);
        let is_blamed = |it: &Outcome| matches!(it, Outcome::Refused(Reason::ClockTooUncertain { .. }));
        let is_refused = |it: &Outcome| matches!(it, Outcome::Refused(_));
        assert!(outcomes.iter().any(is_refused) && !outcomes.iter().any(is_blamed), "{outcomes:?}");
    });
}
