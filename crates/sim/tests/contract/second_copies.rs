//! A shard's former nodes are set up anew, with files that list only themselves, and the cluster cannot reach them.

use tidegate_proto::*;
use tidegate_sim::{Conditions, DiskImage, Impairment, files_of};

use crate::{healing::one_zone, lab::*, seats::CHANGES};

/// Nodes 3 to 5 have taken the seats of nodes 0 to 2, which are down.
fn after_three_losses() -> Lab {
    let mut lab = one_zone(1);
    let files = files_of(lab.cluster());
    lab.keep_layout(&files, |_| unreachable!("no change is applied"));
    lab.expect_service(CHANGES);
    for number in 0..3 {
        lab.kill(node(number));
        lab.run_for(CHANGES * 2);
        lab.stop_crane();
    }
    lab.expect_members([3, 4, 5]);
    lab
}

/// Clients then reach only those three.
fn set_up_anew(lab: &mut Lab) -> Impairment {
    let mut old = lab.cluster().clone();
    old.nodes.truncate(3);
    old.shards.truncate(6);
    let is_real = |peer| matches!(peer, Peer::Node(NodeId(3..)));
    let cut =
        lab.impair_each(
            move |from, to| if is_real(from) == is_real(to) { Conditions::PERFECT } else { Conditions::CUT },
        );
    for number in (0..3).map(NodeId) {
        lab.replace_disk(number, DiskImage::default());
        lab.give_files(number, files_of(&old));
        lab.restart(number);
    }
    lab.run_for(CHANGES * 2);
    assert!(lab.leaders(ShardId(0)).iter().any(|it| it.0 < 3), "the shard has not started anew");
    cut
}

fn delivers_a_stop(lab: &mut Lab) -> bool {
    (0..100).any(|_| {
        lab.run_for(ms(100));
        let stop = lab.send_stop([carrier(0, 0)]);
        matches!(lab.outcome(&stop), Outcome::Delivered(_))
    })
}

#[test]
fn a_client_that_has_known_those_nodes_or_the_shards_new_ones_takes_no_answer_from_the_copy() {
    for has_known_them in [true, false] {
        let lab = &mut after_three_losses();
        if !has_known_them {
            lab.replace_client();
            assert!(delivers_a_stop(lab));
        }
        let cut = set_up_anew(lab);
        assert!(!delivers_a_stop(lab), "{has_known_them}");
        lab.heal(cut);
        assert!(delivers_a_stop(lab), "{has_known_them}");
    }
}

#[test]
fn nor_does_it_if_the_shard_had_not_left_them() {
    let lab = &mut one_zone(1);
    let files = files_of(lab.cluster());
    lab.keep_layout(&files, |_| unreachable!("no change is applied"));
    lab.expect_service(CHANGES);
    (0..3).for_each(|number| lab.kill(node(number)));
    set_up_anew(lab);
    assert!(!delivers_a_stop(lab));
}

#[test]
#[should_panic(expected = "beacons-1")]
fn nor_does_one_that_has_never_heard_the_real_cluster() {
    let lab = &mut after_three_losses();
    set_up_anew(lab);
    lab.replace_client();
    assert!(!delivers_a_stop(lab), "beacons-1");
}
