//! Steps that grow with what a shard holds. A stop waits for each, and followers then depose a live leader.

use tidegate_proto::*;

use crate::{
    lab::*,
    largest::expect_short_steps,
    ruled_backlogs::{compiled, send, under},
    slices::Flooder,
};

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
