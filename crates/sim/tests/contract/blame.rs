//! A handler is blamed for the time that it takes itself, and for no other.

use tidegate_proto::*;

use crate::lab::*;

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
