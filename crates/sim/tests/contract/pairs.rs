//! Two healthy nodes of three, of which one was voted out while it was away.

use tidegate_proto::*;

use crate::lab::*;

/// See admitted-19 in the journal. No protocol passes both this and the next.
#[test]
#[should_panic(expected = "Unconfirmed")]
fn a_pair_s_survivor_serves_with_the_member_that_was_cut_off() {
    in_lab(|lab| {
        let cut = lab.partition([node(2)]);
        lab.run_for(Span::secs(3));
        lab.kill(node(1));
        lab.heal(cut);
        lab.run_for(Span::secs(10));
        let stop = lab.send_stop([carrier(0, 0)]);
        lab.expect_delivered(&stop);
    });
}

#[test]
fn a_pair_serves_again_after_one_has_restarted_on_an_old_disk_while_the_third_is_cut_off() {
    in_lab(|lab| {
        let _cut = lab.partition([node(2)]);
        lab.run_for(Span::secs(3));
        let old = lab.copy_disk(NodeId(0));
        lab.keep_stopping(0, ms(100));
        lab.cut_power(NodeId(0));
        lab.run_for(Span::secs(20));
        lab.replace_disk(NodeId(0), old);
        lab.restart(NodeId(0));
        lab.run_for(Span::secs(3));
        let stop = lab.send_stop([carrier(0, 0)]);
        lab.expect_delivered(&stop);
    });
}

/// This is why the first test fails. Nodes 0 and 2 cannot tell the middle of it from that test, nor nodes 0 and 1 its end
/// from the second.
#[test]
fn no_stop_is_lost_if_a_pair_s_survivor_meets_each_other_member_in_turn_and_is_rolled_back_between() {
    in_lab(|lab| {
        let cut = lab.partition([node(2)]);
        lab.run_for(Span::secs(3));
        let (old, other_cut) = (lab.copy_disk(NodeId(0)), lab.partition([node(1)]));
        lab.heal(cut);
        lab.run_for(Span::secs(10));
        let stop = lab.stop(carrier(0, 0));
        let sent = lab.send(&stop, terms(Priority::Safety, 200));
        let is_delivered = matches!(lab.outcome(&sent), Outcome::Delivered(_));
        lab.cut_power(NodeId(0));
        let _cut = lab.partition([node(2)]);
        lab.heal(other_cut);
        lab.replace_disk(NodeId(0), old);
        lab.restart(NodeId(0));
        lab.run_for(Span::secs(3));
        lab.stop_crane();
        assert!(!is_delivered || lab.turn_of(&stop).is_some(), "a delivered stop is lost");
    });
}
