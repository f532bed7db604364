//! Plain messages and timers, which skip the schedule, and all that makes a leader put them there after all.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use tidegate_proto::*;

use crate::{lab::*, puppet::*};

fn ran_at_once(lab: &Lab) -> u64 {
    lab.nodes().filter_map(|node| lab.status(node)).map(|it| it.counters.ran_at_once).sum()
}

/// Counts the tries at a letter's turn, each of which takes this long.
fn count_tries(lab: &Lab, letter: &Letter, takes: Span) -> Arc<AtomicU32> {
    let tries = Arc::new(AtomicU32::new(0));
    let count = tries.clone();
    lab.script(letter, move |turn, _| {
        count.fetch_add(1, Relaxed);
        turn.clock().spend(takes);
    });
    tries
}

#[track_caller]
fn await_try(lab: &mut Lab, tries: &AtomicU32) {
    assert!(lab.run_until(Span::secs(1), |_| tries.load(Relaxed) > 0));
}

#[test]
fn messages_of_clients_and_actors_run_at_once_at_every_ordinary_priority() {
    in_lab(|lab| {
        let (before, mut onward) = (ran_at_once(lab), Vec::new());
        for (priority, deadline) in
            [(Priority::Control, 30), (Priority::Normal, 200), (Priority::Bulk, 2_000)]
        {
            let (trigger, letter) = (lab.note(planner(0, 0)), lab.note(carrier(4, 1)));
            lab.relay(&trigger, &letter, terms(priority, deadline));
            let sent = lab.send(&trigger, terms(priority, deadline));
            lab.run_for(ms(500));
            assert!(matches!(lab.reports(&sent, 0)[..], [(_, Outcome::Delivered(_))]));
            onward.push(letter);
        }
        assert_eq!(ran_at_once(lab) - before, 6);
        assert!(onward.iter().all(|letter| lab.turn_of(letter).is_some()));
    });
}

/// The lab's audit checks the order.
#[test]
fn neighbours_that_are_refused_or_held_each_get_their_own_outcome_and_keep_their_places() {
    in_lab(|lab| {
        let to = planner(0, 0);
        let (first, unknown) = (lab.send_note(to, control(100)), lab.letter(Address::Actor(to), UNKNOWN, 4));
        let refused = lab.send(&unknown, control(100));
        let rest = [control(100), window(40, 100), control(100)].map(|terms| lab.send_note(to, terms));
        assert_eq!(lab.outcome(&refused), Outcome::Refused(Reason::NoHandler));
        rest.iter().chain([&first]).for_each(|sent| lab.expect_delivered(sent));
    });
}

#[test]
fn a_sender_s_messages_on_three_streams_run_at_once_and_in_order() {
    in_lab(|lab| {
        let before = ran_at_once(lab);
        let sends = [Priority::Bulk, Priority::Normal, Priority::Control, Priority::Bulk, Priority::Control]
            .map(|priority| lab.send_note(planner(0, 0), terms(priority, 200)));
        sends.iter().for_each(|sent| lab.expect_delivered(sent));
        assert_eq!(ran_at_once(lab) - before, 5);
    });
}

#[test]
fn a_message_that_has_no_time_for_its_budget_is_refused_untried() {
    in_lab(|lab| {
        let letter = lab.work(planner(0, 0), Span::micros(1_900), Span::ZERO);
        let (tries, sent) = (count_tries(lab, &letter, Span::micros(1_900)), lab.send(&letter, control(2)));
        assert!(matches!(lab.outcome(&sent), Outcome::Refused(_)));
        assert_eq!(tries.load(Relaxed), 0);
    });
}

#[test]
fn bulk_is_refused_while_the_disks_are_nearly_full() {
    in_lab(|lab| {
        (0..3).for_each(|node| lab.report_room(NodeId(node), DiskRoom { free: 36 << 20, unsaved: 0 }));
        lab.run_for(Span::secs(2));
        let sent = lab.send_note(planner(0, 0), terms(Priority::Bulk, 200));
        assert!(matches!(lab.failure(&sent), Reason::Overloaded { .. }));
        (0..3).for_each(|node| lab.report_room(NodeId(node), DiskRoom { free: 1 << 40, unsaved: 0 }));
        lab.run_for(Span::secs(2));
    });
}

#[test]
fn a_turn_that_sends_a_stop_is_run_once() {
    in_lab(|lab| {
        for is_timer in [false, true] {
            let (trigger, stop) = (lab.note(planner(0, 0)), lab.stop(carrier(1, 0)));
            let tries = Arc::new(AtomicU32::new(0));
            let (count, onward) = (tries.clone(), stop.clone());
            lab.script(&trigger, move |turn, _| {
                count.fetch_add(1, Relaxed);
                turn.send([onward.clone()], Together::Independent, terms(Priority::Safety, 20));
            });
            match is_timer {
                true => set_timers(lab, planner(0, 0), vec![(trigger, ms(30), ms(10))]),
                false => _ = lab.send(&trigger, control(100)),
            }
            lab.run_for(ms(200));
            assert!(lab.turn_of(&stop).is_some());
            assert_eq!(tries.load(Relaxed), 1);
        }
    });
}

#[test]
fn a_turn_that_fails_is_tried_once() {
    in_lab(|lab| {
        let (poison, tries) = (lab.note(planner(0, 0)), Arc::new(AtomicU32::new(0)));
        let count = tries.clone();
        lab.script(&poison, move |_, _| panic!("try {}", count.fetch_add(1, Relaxed)));
        let (sent, beside) = (lab.send(&poison, control(100)), lab.send_note(planner(0, 1), control(100)));
        assert!(matches!(lab.failure(&sent), Reason::HandlerFailed(_)));
        lab.expect_delivered(&beside);
        assert_eq!(tries.load(Relaxed), 1);
    });
}

#[test]
fn a_sender_hears_of_acceptance_while_a_slow_turn_runs_and_that_turn_counts() {
    in_lab(|lab| {
        let slow = lab.note(planner(0, 0));
        let (tries, sent) = (count_tries(lab, &slow, ms(150)), lab.send(&slow, control(200)));
        lab.await_acceptance(&sent);
        assert!(lab.now() - sent.at < ms(100));
        lab.expect_delivered(&sent);
        assert_eq!(tries.load(Relaxed), 1);
    });
}

#[test]
fn another_sender_s_message_waits_for_an_actor_whose_job_is_overdue() {
    in_lab(|lab| {
        let [slow, behind] = [(); 2].map(|()| lab.note(planner(0, 0)));
        let trigger = lab.note(planner(1, 0));
        lab.relay(&trigger, &behind, control(300));
        count_tries(lab, &slow, ms(200));
        let sent = lab.send(&slow, control(300));
        lab.run_for(ms(90));
        lab.send(&trigger, control(50));
        lab.expect_delivered(&sent);
        assert!(lab.turn_of(&slow).unwrap().ended <= lab.turn_of(&behind).unwrap().started);
    });
}

#[test]
fn a_stop_that_comes_during_its_sender_s_turn_follows_it() {
    in_lab(|lab| {
        let ahead = lab.work(carrier(0, 0), Span::micros(1_900), Span::ZERO);
        let (tries, sent) = (count_tries(lab, &ahead, Span::micros(1_900)), lab.send(&ahead, control(100)));
        await_try(lab, &tries);
        let stop = lab.send_stop([carrier(0, 0)]);
        lab.expect_on_time(&stop);
        lab.expect_delivered(&sent);
        assert!(lab.turn_of(&ahead).unwrap().ended <= lab.turn_of(&stop.letters[0]).unwrap().started);
    });
}

#[test]
fn a_turn_that_began_after_a_safety_timer_s_is_run_again_and_sees_it() {
    in_lab(|lab| {
        let (to, micros) = (carrier(0, 0), Span::micros);
        let (trigger, stop) = (lab.note(to), lab.stop(to));
        lab.script(&trigger, move |turn, _| turn.set_timer(1, ms(3), Span::ZERO, STOP, stop.payload.clone()));
        let (slow, behind) = (lab.note(carrier(0, 1)), lab.note(to));
        count_tries(lab, &slow, micros(900));
        let tries = count_tries(lab, &behind, Span::ZERO);
        let at_once = Terms { unbatched: true, ..control(100) };
        lab.send(&trigger, at_once);
        lab.run_for(micros(2_550));
        let sends = [&slow, &behind].map(|letter| lab.send(letter, at_once));
        sends.iter().for_each(|sent| lab.expect_delivered(sent));
        assert!(lab.turn_of(&behind).unwrap().latched);
        assert_eq!(tries.load(Relaxed), 2, "the timer should ring during the batch");
    });
}

/// A saturated node's standby looks more often meanwhile.
#[test]
fn a_node_knows_of_a_safety_timer_from_100_ms_before_it_rings() {
    in_lab(|lab| {
        let (trigger, stop) = (lab.note(carrier(0, 0)), lab.stop(carrier(0, 0)));
        lab.script(&trigger, move |turn, _| {
            turn.set_timer(1, ms(300), Span::ZERO, STOP, stop.payload.clone())
        });
        let at = lab.send(&trigger, control(100)).at;
        for (millis, knows) in (210..300).map(|it| (it, true)).chain([(400, false)]) {
            lab.run_to(at + ms(millis));
            assert_eq!(lab.may_stop_within(NodeId(0), ms(100)), knows, "after {millis} ms");
        }
    });
}

#[test]
fn a_turn_that_its_leader_never_logged_counts_once_under_the_next() {
    in_lab(|lab| {
        let (trigger, onward) = (lab.note(planner(4, 0)), lab.note(planner(0, 0)));
        lab.relay(&trigger, &onward, control(1_000));
        let tries = count_tries(lab, &onward, Span::micros(20));
        lab.send(&trigger, control(100));
        await_try(lab, &tries);
        lab.kill(node(0));
        lab.run_for(Span::secs(2));
        assert!(lab.turn_of(&onward).is_some() && lab.reports_to(planner(4, 0)).is_empty());
        assert_eq!(tries.load(Relaxed), 2);
    });
}

#[test]
fn turns_that_need_several_entries_all_count_once() {
    for bytes in [15_000, 100_000] {
        in_lab(|lab| {
            let letters = Vec::from_iter((0..SLOTS).rev().map(|slot| lab.note(planner(0, slot))));
            letters[1..].iter().for_each(|it| lab.script(it, move |_, state| state.ballast = vec![3; bytes]));
            let sent = lab.send_all(letters, Together::Independent, control(500));
            lab.expect_delivered(&sent);
        });
    }
}

/// Has a turn of `to` set a timer for each letter, with its wait and slack. The keys count from 0.
fn set_timers(lab: &mut Lab, to: ActorId, timers: Vec<(Letter, Span, Span)>) {
    let trigger = lab.note(to);
    lab.script(&trigger, move |turn, _| {
        for (key, (letter, after, slack)) in (0..).zip(&timers) {
            turn.set_timer(key, *after, *slack, letter.kind, letter.payload.clone());
        }
    });
    lab.send(&trigger, Terms { unbatched: true, ..control(100) });
}

fn timers_of(lab: &mut Lab, actor: ActorId) -> Vec<u32> {
    let rung = |seen: Seen| if let Cause::Timer(note) = seen.cause { Some(note) } else { None };
    lab.history(actor).body.into_iter().filter_map(rung).collect()
}

#[test]
fn overdue_timers_keep_their_order_though_only_some_are_plain() {
    in_lab(|lab| {
        let to = planner(0, 0);
        let timers = [(20, 10), (22, 10), (33, 1), (26, 10)]
            .map(|(after, slack)| (lab.note(to), ms(after), ms(slack)));
        set_timers(lab, to, timers.to_vec());
        lab.run_for(ms(8));
        (0..3).for_each(|n| lab.pause(node(n)));
        lab.run_for(ms(35));
        (0..3).for_each(|n| lab.resume(node(n)));
        let resumed = lab.now();
        lab.run_for(ms(200));
        let is_early = |it: &Seen| matches!(it.cause, Cause::Timer(_)) && it.started < resumed;
        assert!(!lab.history(to).body.iter().any(is_early), "all should be overdue");
        assert_eq!(timers_of(lab, to), timers.map(|(letter, ..)| note_of(&letter.payload)));
    });
}

#[test]
fn a_timer_that_is_cancelled_just_before_it_rings_has_no_turn() {
    in_lab(|lab| {
        let to = planner(0, 0);
        let timers = [(); 2].map(|()| (lab.note(to), ms(30), ms(10)));
        set_timers(lab, to, timers.to_vec());
        lab.run_for(ms(10));
        let cancel = lab.note(to);
        lab.script(&cancel, |turn, _| turn.cancel_timer(0));
        lab.send(&cancel, Terms { unbatched: true, ..control(100) });
        lab.run_for(ms(200));
        assert_eq!(timers_of(lab, to), [note_of(&timers[1].0.payload)]);
    });
}

#[test]
fn a_timer_whose_turn_a_stop_undoes_counts_once_after_it() {
    in_lab(|lab| {
        let (slow, undone) = (lab.note(carrier(0, 1)), lab.note(carrier(0, 0)));
        let tries = count_tries(lab, &undone, Span::ZERO);
        count_tries(lab, &slow, Span::micros(950));
        set_timers(lab, carrier(0, 1), vec![(slow, ms(30), ms(10))]);
        set_timers(lab, carrier(0, 0), vec![(undone.clone(), ms(30), ms(10))]);
        await_try(lab, &tries);
        let stop = lab.send_stop([carrier(0, 0)]);
        lab.expect_on_time(&stop);
        lab.run_for(ms(100));
        assert_eq!(timers_of(lab, carrier(0, 0)), [note_of(&undone.payload)]);
        assert_eq!(tries.load(Relaxed), 2, "the stop should come during the batch");
    });
}

#[test]
fn urgent_messages_behind_their_sender_s_released_backlog_lend_it_their_deadline() {
    let (mut lab, to) = (Lab::new(1, |_| {}), planner(0, 0));
    let held = lab.letter(Address::Actor(to), BUSY, 4);
    for _ in 0..40 {
        (0..100).for_each(|_| _ = lab.send(&held, window(500, 4_000)));
        lab.run_for(ms(1));
    }
    lab.run_for(ms(520));
    lab.send_note(to, control(4_000));
    lab.run_for(ms(20));
    let urgent = [(); 2].map(|()| lab.send_note(to, control(2_000)));
    urgent.iter().for_each(|sent| lab.expect_delivered(sent));
}

/// The third message says that the first has settled, while the second is still running and so in no inbox.
#[test]
fn a_plain_message_with_a_far_deadline_is_remembered_through_a_long_cut() {
    let lab = Lab::new(1, |setup| Arc::make_mut(&mut setup.cluster).settings.settle_within = Span::secs(2));
    lab.run(|lab| {
        let (client, mut all) = (lab.client, Vec::new());
        let at_once = |deadline| Terms { unbatched: true, ..control(deadline) };
        for gap in [300, 600, 900, 1_200].map(Span::micros) {
            let first = lab.send_note(planner(0, 0), at_once(11_000));
            lab.run_for(gap);
            let second = lab.work(planner(0, 0), Span::micros(1_500), Span::micros(1_400));
            all.push(count_tries(lab, &second, Span::micros(1_400)));
            lab.send(&second, at_once(3_600_000));
            while lab.reports(&first, 0).iter().all(|(_, it)| !it.is_final()) {
                lab.run_for(Span::micros(50));
            }
            let third = lab.note(planner(0, 0));
            tidegate_sim::World::send(lab, client, [third], Together::Independent, at_once(11_000));
            lab.run_for(Span::micros(500));
            let cut = lab.partition([Peer::Client(client)]);
            lab.run_for(Span::secs(35));
            lab.heal(cut);
            lab.run_for(Span::secs(3));
        }
        assert_eq!(Vec::from_iter(all.iter().map(|tries| tries.load(Relaxed))), [1; 4]);
    });
}
