//! An order to go on without a member, of which only one disk knows.

use tidegate_proto::*;

use crate::{lab::*, seats::*, standstills::one_shard};

const ORDER: Order = Order::GoOnWithout { missing: NodeId(2), new: NodeId(3) };

#[test]
fn an_order_that_a_restore_has_abandoned_takes_no_seat_and_undoes_no_stop() {
    for restarted in [0..1, 0..2, 0..4] {
        let mut lab = one_shard(1, 4);
        let backup = lab.halt();
        lab.swap_disks(0..2, &[]);
        lab.insist(ORDER);
        assert!(lab.status(NodeId(0)).unwrap().shards[0].members.contains(&NodeId(3)));
        let ordered = lab.swap_disks(0..4, &backup);
        let cut = lab.partition([node(1)]);
        let stop = lab.stop_crane();
        [0, 2].into_iter().for_each(|number| lab.pause(node(number)));
        lab.heal(cut);
        lab.swap_disks(restarted, &ordered[..1]);
        lab.resume(node(2));
        lab.run_for(CHANGES * 3);
        lab.expect_kept(&stop);
        lab.expect_members([0, 1, 2]);
    }
}

#[test]
fn an_order_holds_though_its_replica_has_a_disk_from_before_the_last_election() {
    let mut lab = one_shard(1, 4);
    let old = lab.swap_disks(0..4, &[]);
    let stop = lab.stop_crane();
    lab.run_for(ms(100));
    lab.kill(node(2));
    lab.swap_disks(0..1, &old);
    lab.insist(ORDER);
    lab.run_for(CHANGES);
    lab.expect_kept(&stop);
    lab.expect_members([0, 1, 3]);
}
