//! Two healthy nodes of three, of which one was voted out while it was away.

use std::sync::Arc;

use tidegate_proto::*;

use crate::{lab::*, seats::make_one_zone, standstills::one_shard};

/// Node 2 is cut off for 3 s. Then node 1 dies, and node 2 is back.
fn lose_one_after_another(lab: &mut Lab) {
    let cut = lab.partition([node(2)]);
    lab.run_for(Span::secs(3));
    lab.kill(node(1));
    lab.heal(cut);
    lab.run_for(Span::secs(10));
}

/// See admitted-19 in the journal. No protocol serves both here and in the next test.
#[test]
fn a_pair_s_survivor_waits_for_its_partner_unless_the_zone_had_a_spare() {
    let mut lab = one_shard(1, 3);
    lose_one_after_another(&mut lab);
    let stop = lab.send_stop([carrier(0, 0)]);
    assert!(matches!(lab.outcome(&stop), Outcome::Unconfirmed { .. }));
    lab.restart(NodeId(1));
    lab.run_for(Span::secs(3));
    lab.stop_crane();

    let mut lab = Lab::new(1, |setup| {
        make_one_zone(setup);
        let cluster = Arc::make_mut(&mut setup.cluster);
        cluster.settings.replace_after = Settings::default().replace_after;
        cluster.nodes.truncate(4);
        cluster.shards.truncate(1);
        cluster.endpoints.clear();
    });
    lose_one_after_another(&mut lab);
    lab.stop_crane();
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

/// This is why the survivor waits. Nodes 0 and 2 cannot tell the middle of it from the first test, nor nodes 0 and 1 its end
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
