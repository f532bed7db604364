//! Needless waits, what misses in them, and the reasons that are given.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use tidegate_proto::*;

use crate::{
    lab::*,
    puppet::Cause,
    ruled_backlogs::{send, under},
    slices::Flooder,
};

#[test]
#[should_panic(expected = "known-20")]
fn a_zone_that_stays_down_after_a_blackout_closes_no_interlock_that_it_never_used() {
    let rule = "interlock = { message = 'work', after = 'enter', until = 'leave', \
                shared = true, kept_by = 'Equipment-0-0' }";
    let works_with = |nodes: u32| {
        let mut lab = under(rule, Span::micros(20));
        let client = Flooder::new(&mut lab);
        for name in ["enter", "leave"] {
            send(&mut lab, &client, carrier(0, 0), name, control(500));
            lab.run_for(ms(600));
        }
        lab.nodes().for_each(|node| lab.cut_power(node));
        (0..nodes).for_each(|number| lab.restart(NodeId(number)));
        lab.run_for(Span::secs(10));
        let work = send(&mut lab, &client, carrier(0, 0), "work", control(1_000));
        lab.run_for(Span::secs(2));
        client.delivered(&lab, work) == 1
    };
    assert!(works_with(NODES));
    assert!(works_with(3), "known-20");
}

#[test]
#[should_panic(expected = "known-13")]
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
        assert_eq!(told.held, Span::ZERO, "known-13");
    });
}
