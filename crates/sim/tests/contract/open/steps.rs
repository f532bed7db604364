//! Steps that grow with what a shard holds. A stop waits for each, and followers then depose a live leader.

use tidegate_proto::*;
use tidegate_sim::Processors;

use crate::{
    lab::*,
    largest::expect_short_steps,
    puppet::TINY,
    ruled_backlogs::{compiled, send, under},
    slices::Flooder,
};

#[test]
#[should_panic(expected = "backlogs-5")]
fn a_turn_s_loop_of_sends_is_applied_in_slices() {
    let mut lab = Lab::new(1, |setup| setup.checks_invariants = false);
    let (order, onward) = (lab.note(planner(0, 0)), lab.letter(Address::Actor(planner(1, 0)), TINY, 4));
    lab.script(&order, move |turn, _| {
        for _ in 0..60_000 {
            turn.send([onward.clone()], Together::Independent, terms(Priority::Bulk, 9_000));
        }
    });
    lab.send(&order, control(500));
    expect_short_steps(&mut lab, ms(200), "backlogs-5");
}

#[test]
#[should_panic(expected = "strain-9")]
fn a_burst_of_bulk_deposes_no_live_leader() {
    let takeovers_beside = |burst: usize| {
        let processors = Processors { shared: false, slowdown: 16.0, ..Processors::shared(2) };
        let mut lab = Lab::new(1, |setup| setup.hardware.processors = Some(processors));
        let flooder = Flooder::new(&mut lab);
        let count = |lab: &Lab| lab.nodes().map(|it| lab.status(it).unwrap().counters.takeovers).sum::<u64>();
        let (before, tiny) = (count(&lab), lab.letter(Address::Actor(carrier(0, 0)), TINY, 500));
        for round in 0..800 {
            if round % 100 == 0 {
                flooder.send(
                    &mut lab,
                    0,
                    vec![tiny.clone(); burst],
                    Together::Independent,
                    terms(Priority::Bulk, 2_000),
                );
            }
            lab.send_stop([carrier(0, 1)]);
            lab.run_for(ms(5));
        }
        count(&lab) - before
    };
    assert_eq!(takeovers_beside(1), 0);
    assert_eq!(takeovers_beside(30_000), 0, "strain-9");
}

#[test]
#[should_panic(expected = "known-40")]
fn the_keys_of_a_rule_that_has_left_the_file_go_in_slices() {
    let rule = "requires = { message = 'leave', after = 'enter', key = 'key', within = '1h' }";
    let mut lab = under(rule, Span::micros(20));
    let flooder = Flooder::new(&mut lab);
    for at in 0..100_000 {
        send(&mut lab, &flooder, planner(0, 0), "enter", control(5_000));
        if at % 100 == 0 {
            lab.run_for(ms(10));
        }
    }
    lab.run_for(Span::secs(1));
    lab.set_rules(compiled("requires = { message = 'leave', after = 'retire' }").1);
    lab.nodes().for_each(|node| lab.renew_rules(node));
    expect_short_steps(&mut lab, Span::secs(3), "known-40");
}
