//! Needless waits, what misses in them, and the reasons that are given.

use tidegate_proto::*;

use crate::{
    lab::*,
    ruled_backlogs::{send, under},
    slices::Flooder,
};

#[test]
#[should_panic(expected = "known-20")]
fn a_zone_that_stays_down_after_a_full_outage_closes_no_interlock_that_it_never_used() {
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
