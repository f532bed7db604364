//! Reports that are late because the turn that sent kept its actor.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use tidegate_proto::*;

use crate::{lab::*, puppet::*};

/// Has the turn for `trigger` send with 20 ms, and checks the first report against its bound.
fn expect_held(lab: &mut Lab, trigger: &Letter, onward: Letter, then: impl FnOnce(&mut Lab), turn: Script) {
    let Address::Actor(actor) = trigger.to else { unreachable!() };
    lab.script(trigger, move |it, state| {
        it.send([onward.clone()], Together::Independent, control(20));
        turn(it, state);
    });
    then(lab);
    lab.run_for(Span::secs(3));
    let (began, body) = (lab.turn_of(trigger).unwrap().started, lab.history(actor).body);
    let told = body.iter().find(|seen| matches!(seen.cause, Cause::Report { .. })).unwrap();
    assert!(told.started - began > ms(70), "nothing was held: {told:?}");
    assert!((ms(-1)..ms(70)).contains(&(told.started - told.held() - began)), "{began:?}: {told:?}");
}

#[test]
fn a_report_says_how_long_its_own_long_turn_held_it() {
    // The second is refused in the turn's own entry.
    for to in [planner(4, 0), ActorId { shard: ShardId(999), slot: 0 }] {
        in_lab(|lab| {
            let (trigger, onward) = (lab.work(planner(0, 0), ms(300), Span::ZERO), lab.note(to));
            let send = |lab: &mut Lab| _ = lab.send(&trigger, control(3_000));
            expect_held(lab, &trigger, onward, send, Arc::new(|turn, _| turn.clock().spend(ms(200))));
        });
    }
}

#[test]
fn a_report_says_how_long_its_own_group_held_it() {
    in_lab(|lab| {
        let (trigger, onward) = (lab.note(carrier(0, 0)), lab.note(planner(4, 0)));
        let letters = vec![trigger.clone(), lab.work(planner(3, 0), ms(300), ms(200))];
        let send = |lab: &mut Lab| _ = lab.send_all(letters, Together::Ordered, control(3_000));
        expect_held(lab, &trigger, onward, send, Arc::new(|_, _| {}));
    });
}

#[test]
fn a_report_says_how_long_its_own_large_turn_held_it() {
    // The second cannot outlast its logging, so it is refused in the job.
    for bytes in [200_000, 4_000_000] {
        in_lab(|lab| {
            let (trigger, onward) = (lab.work(planner(0, 0), ms(300), Span::ZERO), lab.note(planner(4, 0)));
            let turn = move |turn: &mut Turn<'_>, state: &mut State| {
                turn.clock().spend(ms(200));
                state.ballast = vec![3; bytes];
            };
            let send = |lab: &mut Lab| _ = lab.send(&trigger, control(3_000));
            expect_held(lab, &trigger, onward, send, Arc::new(turn));
        });
    }
}

#[test]
fn a_report_says_how_long_it_waited_behind_a_group_though_the_leader_dies_before_its_turn_counts() {
    in_lab(|lab| {
        let actor = carrier(0, 0);
        let (trigger, onward) = (lab.note(actor), lab.note(planner(4, 0)));
        let letters = vec![lab.note(actor), lab.work(planner(3, 0), ms(400), ms(400))];
        let is_told = Arc::new(AtomicBool::new(false));
        let tell = is_told.clone();
        lab.relay(&trigger, &onward, window(100, 130));
        lab.script(&onward, |_, _| panic!("so that it is reported"));
        lab.script_report(&onward, move |turn, _| {
            tell.store(true, Relaxed);
            turn.clock().spend(ms(60));
        });
        let sent = lab.send(&trigger, control(20));
        lab.send_all(letters, Together::Ordered, control(3_000));
        assert!(lab.run_until(Span::secs(2), |_| is_told.load(Relaxed)));
        // The verdict has been committed by then.
        lab.run_for(ms(40));
        lab.kill(node(0));
        lab.run_for(Span::secs(3));

        let body = lab.history(actor).body;
        let told = body.iter().find(|seen| matches!(seen.cause, Cause::Report { .. })).unwrap();
        assert!(told.started - sent.at > ms(400), "nothing was held: {told:?}");
        let arrived = told.started - told.held() - told.before_takeover();
        assert!((ms(100)..ms(180)).contains(&(arrived - sent.at)), "{sent:?}: {told:?}");
    });
}

#[test]
fn a_report_that_only_waited_for_a_new_leader_was_not_held() {
    in_lab(|lab| {
        let actor = carrier(0, 0);
        let (trigger, onward) = (lab.note(actor), lab.note(planner(4, 0)));
        let is_told = Arc::new(AtomicBool::new(false));
        let tell = is_told.clone();
        lab.relay(&trigger, &onward, window(100, 130));
        lab.script(&onward, |_, _| panic!("so that it is reported"));
        lab.script_report(&onward, move |turn, _| {
            tell.store(true, Relaxed);
            turn.clock().spend(ms(60));
        });
        lab.send(&trigger, control(20));
        assert!(lab.run_until(Span::secs(2), |_| is_told.load(Relaxed)));
        lab.run_for(ms(40));
        lab.kill(node(0));
        lab.run_for(Span::secs(3));

        let body = lab.history(actor).body;
        let told = body.iter().find(|seen| matches!(seen.cause, Cause::Report { .. })).unwrap();
        assert_eq!(told.held(), Span::ZERO);
        assert!(told.before_takeover() > ms(40), "{told:?}");
    });
}
