//! Handlers that fail, large states and timers.

use tidegate_proto::*;

use crate::{lab::*, puppet::*};

#[test]
fn a_panic_undoes_its_own_turn_and_no_other() {
    in_lab(|lab| {
        let (poison, leak) = (lab.note(planner(0, 0)), lab.note(planner(1, 0)));
        let onward = leak.clone();
        lab.script(&poison, move |turn, _| {
            turn.send([onward.clone()], Together::Independent, control(100));
            panic!("bad plan");
        });
        let before = lab.send_note(planner(0, 0), control(100));
        let sent = lab.send(&poison, control(100));
        let after = lab.send_note(planner(0, 0), control(100));
        assert!(matches!(lab.failure(&sent), Reason::HandlerFailed(why) if why.contains("bad plan")));
        lab.expect_delivered(&before);
        lab.expect_delivered(&after);
        assert!(lab.turn_of(&leak).is_none());
    });
}

#[test]
fn a_turn_that_ends_after_its_deadline_does_not_count() {
    in_lab(|lab| {
        let late = lab.work(planner(0, 0), ms(1), ms(60));
        let sent = lab.send(&late, control(50));
        assert!(matches!(lab.outcome(&sent), Outcome::Missed(_)), "{:?}", lab.outcome(&sent));
    });
}

#[test]
fn a_handler_that_runs_far_over_its_budget_and_past_the_deadline_has_failed() {
    for takes in [ms(52), Span::secs(36_000)] {
        in_lab(|lab| {
            let late = lab.work(planner(0, 0), ms(1), takes);
            let sent = lab.send(&late, control(50));
            assert!(matches!(lab.failure(&sent), Reason::HandlerFailed(_)));
        });
    }
}

/// The distinct misses among more brief turns than fit in the deadline, which falls in one of them.
fn misses_among_brief_turns(lab: &mut Lab, deadline_ms: i64) -> Vec<Outcome> {
    let letters: Vec<_> =
        (0..200).map(|_| lab.work(planner(0, 0), Span::micros(10), Span::micros(400))).collect();
    let sends: Vec<_> = letters.iter().map(|letter| lab.send(letter, control(deadline_ms))).collect();
    let mut missed: Vec<_> = sends.iter().map(|sent| lab.outcome(sent)).collect();
    missed.retain(|outcome| matches!(outcome, Outcome::Missed(_)));
    missed.dedup();
    missed
}

#[test]
fn a_brief_turn_that_the_deadline_happens_to_fall_in_has_expired() {
    in_lab(|lab| assert_eq!(misses_among_brief_turns(lab, 30), [Outcome::Missed(Reason::Expired)]));
}

#[test]
fn a_brief_turn_that_was_promised_nothing_and_ends_too_late_is_no_miss() {
    in_lab(|lab| assert_eq!(misses_among_brief_turns(lab, 5), []));
}

#[test]
fn a_turn_that_starts_too_late_and_keeps_to_its_budget_has_expired() {
    in_lab(|lab| {
        let (ahead, behind) =
            (lab.work(planner(0, 0), ms(1), ms(90)), lab.work(planner(0, 0), ms(50), ms(50)));
        let (ahead, behind) = (lab.send(&ahead, control(100)), lab.send(&behind, control(100)));
        lab.expect_delivered(&ahead);
        assert_eq!(lab.outcome(&behind), Outcome::Missed(Reason::Expired));
    });
}

#[test]
fn a_hung_handler_costs_its_neighbours_nothing_lasting() {
    in_lab(|lab| {
        for shard in [planner, carrier] {
            let hung = lab.work(shard(0, 2), ms(1), Span::secs(36_000));
            let sent = lab.send(&hung, control(100));
            let beside = lab.send_note(shard(0, 3), terms(Priority::Normal, 500));
            lab.keep_stopping(0, ms(500));
            assert!(matches!(lab.outcome(&sent), Outcome::Missed(_)), "{:?}", lab.outcome(&sent));
            lab.expect_delivered(&beside);
            let neighbour = lab.send_note(shard(0, 3), control(50));
            lab.expect_delivered(&neighbour);
        }
    });
}

#[test]
fn a_hung_safety_handler_costs_its_neighbours_no_stop() {
    in_lab(|lab| {
        let hung = lab.stop(carrier(0, 5));
        lab.script(&hung, |turn, _| turn.clock().spend(Span::secs(36_000)));
        let letters = vec![hung, lab.stop(carrier(0, 6))];
        let sent = lab.send_all(letters, Together::Independent, terms(Priority::Safety, 20));
        lab.keep_stopping(0, ms(300));
        let outcomes = lab.outcomes(&sent);
        assert!(matches!(outcomes[..], [Outcome::Missed(_), Outcome::Delivered(_)]), "{outcomes:?}");
    });
}

#[test]
fn the_largest_state_survives_a_takeover_and_a_wiped_disk_and_holds_up_no_stop() {
    const BALLAST: usize = BYTES_MAX - 1_000;
    in_lab(|lab| {
        let actor = carrier(0, 7);
        let grow = lab.work(actor, ms(10), Span::ZERO);
        lab.script(&grow, |_, state| state.ballast = vec![3; BALLAST]);
        let sent = lab.send(&grow, terms(Priority::Bulk, 5_000));
        lab.keep_stopping(0, ms(500));
        lab.expect_delivered(&sent);
        lab.replace_disk(NodeId(0), Default::default());
        lab.keep_stopping(0, ms(100));
        lab.restart(NodeId(0));
        lab.keep_stopping(0, Span::secs(2));
        lab.await_settled(Span::secs(3));
        assert_eq!(lab.history(actor).ballast_sum, 3 * BALLAST as u64);
    });
}

#[test]
fn a_turn_that_outgrows_the_state_limit_is_undone() {
    in_lab(|lab| {
        let grow = lab.work(planner(0, 0), ms(10), Span::ZERO);
        lab.script(&grow, |_, state| state.ballast = vec![3; BYTES_MAX]);
        let sent = lab.send(&grow, terms(Priority::Bulk, 5_000));
        assert!(matches!(lab.failure(&sent), Reason::TooLarge { .. } | Reason::HandlerFailed(_)));
        assert_eq!(lab.history(planner(0, 0)).ballast_sum, 0);
    });
}

/// Returns when the timer was set, and what it will carry.
fn set_timer(lab: &mut Lab, key: u64, after: Span) -> (Span, Cause) {
    let (trigger, tick) = (lab.note(planner(0, 0)), lab.note(planner(0, 0)));
    let cause = Cause::Timer(note_of(&tick.payload));
    lab.script(&trigger, move |turn, _| turn.set_timer(key, after, ms(10), tick.kind, tick.payload.clone()));
    let sent = lab.send(&trigger, control(50));
    lab.expect_delivered(&sent);
    (lab.turn_of(&trigger).unwrap().started, cause)
}

fn timers_fired(lab: &mut Lab) -> Vec<(Span, Cause)> {
    let fired =
        lab.history(planner(0, 0)).body.into_iter().filter(|seen| matches!(seen.cause, Cause::Timer(_)));
    fired.map(|seen| (seen.started, seen.cause)).collect()
}

#[test]
fn a_timer_fires_once_on_time_unless_it_is_replaced_or_cancelled() {
    in_lab(|lab| {
        set_timer(lab, 1, ms(800));
        set_timer(lab, 2, ms(800));
        let (set_at, cause) = set_timer(lab, 1, ms(900));
        let cancel = lab.note(planner(0, 0));
        lab.script(&cancel, |turn, _| turn.cancel_timer(2));
        lab.send(&cancel, control(50));
        lab.run_for(Span::secs(2));
        let fired = timers_fired(lab);
        assert!(matches!(&fired[..], [(_, only)] if *only == cause), "{fired:?}");
        assert!((ms(900)..=ms(911)).contains(&(fired[0].0 - set_at)), "after {:?}", fired[0].0 - set_at);
    });
}

#[test]
fn a_timer_outlives_its_leader_and_a_full_outage_and_is_never_early() {
    for down in [1, NODES] {
        in_lab(|lab| {
            let (set_at, cause) = set_timer(lab, 1, ms(800));
            (0..down).for_each(|n| lab.cut_power(NodeId(n)));
            lab.run_for(ms(100));
            (0..down).for_each(|n| lab.restart(NodeId(n)));
            lab.run_for(Span::secs(5));
            let fired = timers_fired(lab);
            assert!(
                matches!(&fired[..], [(at, only)] if *only == cause && *at >= set_at + ms(800)),
                "{fired:?}"
            );
        });
    }
}

#[test]
fn a_timer_fires_although_its_leader_stays_dead_and_nothing_else_is_sent() {
    in_lab(|lab| {
        let (set_at, _) = set_timer(lab, 1, ms(800));
        lab.kill(node(0));
        lab.run_for(Span::secs(3));
        let fired = timers_fired(lab);
        assert!(matches!(fired[..], [(at, _)] if at < set_at + Span::secs(2)), "{fired:?}");
    });
}

/// A stop for three actors of one shard, whose handlers take what they declare.
fn stop_three(lab: &mut Lab) -> Sent {
    let letters: Vec<_> = (0..3).map(|slot| lab.stop(carrier(0, slot))).collect();
    letters.iter().for_each(|letter| lab.script(letter, |turn, _| turn.clock().spend(Span::micros(10))));
    let sent = lab.send_all(letters, Together::Independent, terms(Priority::Safety, 20));
    lab.run_for(ms(20));
    sent
}

#[test]
fn a_node_whose_handlers_are_far_too_slow_hands_over_and_later_leads_again() {
    in_lab(|lab| {
        lab.slow_handlers(NodeId(0), 1000.0);
        for _ in 0..200 {
            let stop = stop_three(lab);
            lab.expect_on_time(&stop);
        }
        let troubles = crate::observing::observation(lab, NodeId(0)).troubles;
        assert!(troubles.iter().any(|trouble| trouble.name == "slow_handlers" && trouble.stands));
        lab.slow_handlers(NodeId(0), 1.0);
        lab.await_settled(Span::secs(10));
    });
}

#[test]
fn no_stop_is_late_however_slow_its_leaders_handlers_turn() {
    for factor in [100.0, 300.0, 3e3, 3e4, 3e6] {
        in_lab(|lab| {
            lab.slow_handlers(NodeId(0), factor);
            for _ in 0..10 {
                let stop = stop_three(lab);
                lab.expect_on_time(&stop);
                lab.run_for(ms(400));
            }
            lab.slow_handlers(NodeId(0), 1.0);
            lab.await_settled(Span::secs(60));
        });
    }
}

#[test]
fn when_every_node_is_slow_each_leads_its_own_and_can_still_resign() {
    in_lab(|lab| {
        (0..3).for_each(|node| lab.slow_handlers(NodeId(node), 400.0));
        (0..150).for_each(|_| drop(stop_three(lab)));
        assert!(lab.is_settled());
        let takeovers = |lab: &Lab| [1, 2].map(|node| lab.status(NodeId(node)).unwrap().counters.takeovers);
        let before = takeovers(lab);
        lab.resign(NodeId(0));
        lab.run_for(ms(300));
        assert!(lab.status(NodeId(0)).unwrap().has_handed_over(NodeId(0)));
        assert_eq!(takeovers(lab), before);
    });
}

#[test]
fn a_leader_that_would_leave_serves_on_while_its_only_keen_follower_is_far_behind() {
    in_lab(|lab| {
        let turn_slow = |lab: &mut Lab, at| {
            lab.slow_handlers(NodeId(at), 1000.0);
            let letters =
                (0..8).map(|slot| lab.work(planner(at, slot), Span::micros(10), Span::micros(10))).collect();
            lab.send_all(letters, Together::Independent, control(500));
            lab.run_for(ms(150));
            lab.slow_handlers(NodeId(at), 1.0);
        };
        turn_slow(lab, 1);
        // It can answer, but not fetch what it lacks.
        lab.tamper(|_, to, bytes| {
            bytes.truncate(if to == node(2) && bytes.len() > 2_000 { 0 } else { usize::MAX })
        });
        let letter = lab.work(planner(0, 0), ms(1), Span::ZERO);
        lab.script(&letter, |_, state| state.ballast = vec![7; 1 << 20]);
        let sent = lab.send(&letter, control(500));
        lab.expect_delivered(&sent);
        turn_slow(lab, 0);
        for _ in 0..20 {
            let sent = lab.send_note(planner(0, 5), control(100));
            lab.expect_delivered(&sent);
            lab.run_for(ms(100));
        }
    });
}

#[test]
fn no_failure_rests_on_a_turn_that_it_undoes() {
    in_lab(|lab| {
        let (first, second) = (lab.note(carrier(0, 0)), lab.note(carrier(0, 0)));
        lab.script(&first, |_, state| state.ballast = vec![1]);
        lab.script(&second, |turn, state| {
            turn.clock().spend(ms(15));
            assert!(state.ballast.is_empty(), "taken by the first");
        });
        let sends = [lab.send(&first, window(100, 112)), lab.send(&second, window(100, 1_000))];
        let delivered = sends.map(|sent| matches!(lab.outcome(&sent), Outcome::Delivered(_)));
        assert_ne!(delivered[0], delivered[1]);
    });
}

#[test]
fn failures_make_no_sound_turn_run_again_and_again() {
    in_lab(|lab| {
        let runs = std::sync::Arc::new(std::sync::atomic::AtomicUsize::new(0));
        let sends: Vec<_> = (0..400)
            .map(|number| {
                let (letter, runs) = (lab.note(planner(0, 0)), runs.clone());
                lab.script(&letter, move |_, _| {
                    runs.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
                    if number % 2 == 1 {
                        std::panic::resume_unwind(Box::new("it is refused"));
                    }
                });
                lab.send(&letter, terms(Priority::Normal, 1_500))
            })
            .collect();
        sends.iter().step_by(2).for_each(|sent| lab.expect_delivered(sent));
        let runs = runs.load(std::sync::atomic::Ordering::Relaxed);
        assert!(runs <= 2 * sends.len(), "{runs}");
    });
}
