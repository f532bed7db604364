//! A handler is blamed for the time that it takes itself, and for no other.

use tidegate_proto::*;

use crate::{
    lab::*,
    puppet::{Cause, note_of},
};

#[test]
fn a_pause_anywhere_in_a_job_is_not_the_handlers_failure() {
    for steps in 0..5 {
        for lasts in [ms(22), ms(35), ms(300)] {
            Lab::new(1, |_| {}).run(|lab| {
                let sound = lab.work(planner(0, 0), Span::micros(150), Span::micros(100));
                lab.pause_in_job(NodeId(0), steps, lasts);
                let sent = lab.send(&sound, control(20));
                let outcome = lab.outcome(&sent);
                assert!(
                    !matches!(outcome, Outcome::Missed(Reason::HandlerFailed(_))),
                    "{steps}: {outcome:?}"
                );
                lab.run_for(Span::secs(1));
            });
        }
    }
}

#[test]
fn a_timer_whose_thread_gets_no_core_has_not_failed_and_runs_once_it_gets_one() {
    for (is_safety, lasts) in [(true, ms(150)), (true, ms(2_000)), (false, ms(12_000)), (false, ms(45_000))] {
        Lab::new(1, |_| {}).run(|lab| {
            let actor = carrier(0, 0);
            let (trigger, ring) =
                (lab.note(actor), if is_safety { lab.stop(actor) } else { lab.note(actor) });
            let rung = Cause::Timer(note_of(&ring.payload));
            lab.script(&trigger, move |turn, _| {
                turn.set_timer(1, ms(300), ms(1), ring.kind, ring.payload.clone())
            });
            let sent = lab.send(&trigger, control(100));
            lab.expect_delivered(&sent);
            (0..3).for_each(|node| lab.starve_workers(NodeId(node), ms(300) + lasts));
            lab.run_for(lasts + Span::secs(1));

            assert_eq!(lab.reports_to(actor), [], "{lasts:?}");
            let history = lab.history(actor);
            assert_eq!(history.body.iter().chain(&history.latch).filter(|it| it.cause == rung).count(), 1);
        });
    }
}
