//! After a restore, one member alone may know of the present history. No shard starts without it or against it.

use std::sync::Arc;

use tidegate_proto::*;
use tidegate_sim::DiskImage;

use crate::{lab::*, pasts::as_of_0_4, seats::*};

/// One zone, in which seats change hands only on an order. A restore undoes turns, so it ends with no audit.
fn steady_zone() -> Lab {
    Lab::new(1, |setup| {
        make_one_zone(setup);
        Arc::make_mut(&mut setup.cluster).settings.replace_after = Span::secs(3_600);
    })
}

impl Lab {
    /// Ends every node, and copies its disk.
    pub(crate) fn halt(&mut self) -> Vec<DiskImage> {
        self.nodes().for_each(|node| self.kill(Peer::Node(node)));
        self.nodes().map(|node| self.copy_disk(node)).collect()
    }

    pub(crate) fn put_back(&mut self, nodes: impl IntoIterator<Item = u32>, copies: &[DiskImage]) {
        nodes.into_iter().for_each(|it| self.replace_disk(NodeId(it), copies[it as usize].clone()));
    }

    fn boot(&mut self, nodes: impl IntoIterator<Item = u32>) {
        nodes.into_iter().for_each(|number| self.restart(NodeId(number)));
        self.client = self.add_client(Grant::everything());
        self.run_for(CHANGES * 2);
    }

    /// Gives every disk as it is once this member is out.
    fn halt_without(&mut self, missing: u32) -> Vec<DiskImage> {
        self.kill(node(missing));
        self.run_for(CHANGES * 2);
        self.halt()
    }

    fn hand_seats_on(&mut self, swaps: &[(u32, u32)]) {
        for &(old, new) in swaps {
            self.order_as(self.client, SHARD, Order::Replace { old: NodeId(old), new: NodeId(new) });
            self.run_for(CHANGES * 3);
            assert!(self.views(SHARD).iter().all(|it| it.contains(&new) && !it.contains(&old)));
        }
    }

    fn give_up(&mut self, nodes: impl IntoIterator<Item = u32>) {
        nodes
            .into_iter()
            .map(NodeId)
            .for_each(|missing| self.insist(Order::GoOnWithout { missing, new: missing }));
        self.run_for(CHANGES);
    }
}

#[test]
fn a_member_that_missed_the_restore_starts_no_abandoned_history_while_the_witness_is_silent() {
    // In that history the witness is out, or replaced, or the member that missed the restore is replaced too.
    let pasts: [&[_]; 3] = [&[], &[(2, 3)], &[(2, 3), (0, 4)]];
    for (swaps, knows_it_is_out) in pasts.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut lab = steady_zone();
        let backup = lab.halt_without(0);
        lab.boot(0..NODES);
        lab.hand_seats_on(swaps);
        let later = if swaps.is_empty() { lab.halt_without(2) } else { lab.halt() };

        lab.put_back(0..NODES, &backup);
        lab.boot((0..2).skip(usize::from(!knows_it_is_out)));
        lab.kill(node(0));
        lab.boot(2..NODES);
        let stop = lab.stop_crane();

        lab.halt();
        lab.put_back([1, 3, 4, 5], &later);
        lab.boot([0, 1, 3, 4, 5]);
        assert_eq!(lab.leaders(SHARD), [], "{swaps:?}");
        lab.boot([2]);
        assert_eq!(lab.leaders(SHARD), [], "{swaps:?}");
        lab.give_up([1]);
        lab.give_up(swaps.iter().map(|&(_, new)| new));
        lab.expect_kept(&stop);
    }
}

#[test]
fn the_history_of_a_node_that_has_been_stopped_is_given_up_and_then_its_seat() {
    for new in [0, 3].map(NodeId) {
        let mut lab = steady_zone();
        let backup = lab.halt_without(0);
        lab.boot(0..NODES);
        let later = lab.halt_without(2);
        lab.put_back(0..NODES, &backup);
        lab.boot(1..NODES);
        let stop = lab.stop_crane();

        lab.halt();
        lab.put_back([1], &later);
        lab.boot([0, 1, 3, 4, 5]);
        lab.boot([2]);
        lab.kill(node(1));
        lab.run_for(CHANGES);
        let missing = NodeId(1);
        assert!(lab.waits().contains(&(Wait::History, vec![missing, NodeId(2)])), "{:?}", lab.waits());
        lab.give_up([1]);
        lab.insist(Order::GoOnWithout { missing, new });
        lab.run_for(CHANGES);
        lab.expect_kept(&stop);
        lab.boot([1]);
        lab.expect_kept(&stop);
        lab.stop_crane();
    }
}

#[test]
fn so_is_a_log_that_disagrees_under_the_same_seats() {
    let mut lab = steady_zone();
    let backup = lab.halt();
    lab.boot(0..NODES);
    let later = lab.halt();
    lab.put_back(0..NODES, &backup);
    lab.boot(0..NODES);
    let stop = lab.stop_crane();

    lab.halt();
    lab.put_back([0], &later);
    lab.replace_disk(NodeId(1), DiskImage::default());
    lab.boot(0..NODES);
    lab.kill(node(0));
    lab.run_for(CHANGES);
    assert!(lab.waits().contains(&(Wait::History, vec![NodeId(0), NodeId(2)])), "{:?}", lab.waits());
    lab.give_up([0]);
    lab.insist(Order::GoOnWithout { missing: NodeId(0), new: NodeId(3) });
    // Two of its three disks are empty now.
    lab.give_up([1, 0]);
    lab.expect_kept(&stop);
}

#[test]
fn old_disks_of_nodes_without_a_seat_do_not_outvote_a_member() {
    // Node 1 is out all along or loses its disk. Node 0 boots last, or has the one bad disk.
    for (is_out, is_late) in [(true, true), (false, true), (true, false)] {
        let mut lab = steady_zone();
        let backup = if is_out { lab.halt_without(1) } else { lab.halt() };
        lab.boot(0..NODES);
        lab.hand_seats_on(&[(0, 3), (1, 4)]);
        let later = lab.halt();

        lab.put_back(0..NODES, &backup);
        lab.boot((0..NODES).filter(|&number| number != 1 || !is_out));
        let stop = lab.stop_crane();

        lab.halt();
        lab.put_back([3, 4].into_iter().chain((!is_late).then_some(0)), &later);
        if !is_out {
            lab.replace_disk(NodeId(1), DiskImage::default());
        }
        lab.boot(2..NODES);
        lab.boot([1]);
        lab.boot([0]);
        assert_eq!(lab.leaders(SHARD), []);
        lab.give_up([3, 4].into_iter().chain((!is_late).then_some(0)).chain((!is_out).then_some(1)));
        lab.expect_kept(&stop);
    }
}

#[test]
fn members_that_are_still_reading_their_logs_do_not_pass_for_having_none() {
    let mut lab = steady_zone();
    let backup = lab.halt();
    lab.boot(0..NODES);
    lab.hand_seats_on(&[(0, 3), (1, 4), (2, 5)]);
    let later = lab.halt();

    lab.put_back(0..NODES, &backup);
    lab.boot(0..NODES);
    let stop = lab.stop_crane();

    lab.halt();
    lab.put_back(3..6, &later);
    (0..3).for_each(|number| lab.restart_reading(NodeId(number), Some(SHARD)));
    lab.boot(3..NODES);
    assert_eq!(lab.leaders(SHARD), []);
    lab.halt();
    lab.boot(0..NODES);
    lab.give_up(3..6);
    lab.expect_kept(&stop);
}

#[test]
fn giving_up_one_disk_of_an_abandoned_history_does_not_start_the_rest_of_it() {
    let mut lab = steady_zone();
    let backup = lab.halt();
    lab.boot(0..NODES);
    lab.hand_seats_on(&[(0, 3), (1, 4), (2, 5)]);
    let later = lab.halt();
    lab.put_back(0..NODES, &backup);
    lab.boot(0..NODES);
    let stop = lab.stop_crane();

    lab.halt();
    lab.put_back([1, 3, 4, 5], &later);
    lab.boot(0..NODES);
    lab.give_up([1]);
    assert_eq!(lab.leaders(SHARD), []);
    lab.give_up([3]);
    lab.expect_kept(&stop);
}

#[test]
fn an_order_that_is_repeated_does_not_give_up_the_history_that_its_node_has_joined() {
    let mut lab = steady_zone();
    let backup = lab.halt_without(1);
    lab.boot(0..NODES);
    lab.hand_seats_on(&[(2, 3)]);
    let later = lab.halt_without(0);
    lab.put_back(0..NODES, &backup);
    lab.boot([0, 2, 3, 4, 5]);
    let stop = lab.stop_crane();

    lab.halt();
    lab.put_back([2], &later);
    lab.boot(1..NODES);
    lab.boot([0]);
    lab.give_up([3, 2]);
    lab.run_for(CHANGES);
    lab.expect_kept(&stop);
}

#[test]
fn every_node_with_a_disk_from_before_the_restore_joins_the_history_that_serves() {
    let mut lab = steady_zone();
    let backup = lab.halt();
    lab.boot(0..NODES);
    lab.hand_seats_on(&[(0, 3), (1, 4), (2, 5)]);
    let later = lab.halt();
    lab.put_back(0..NODES, &backup);
    lab.boot(0..NODES);
    let stop = lab.stop_crane();
    // By then the leader has stopped telling its zone where it is.
    lab.run_for(Span::secs(10));
    for _ in 0..6 {
        let deaf = lab.partition([node(3), node(4), node(5)]);
        (3..NODES).for_each(|number| lab.kill(node(number)));
        lab.put_back(3..NODES, &later);
        lab.boot(3..NODES);
        lab.heal(deaf);
        lab.run_for(CHANGES * 2);
        assert!(lab.waits().iter().all(|(_, nodes)| nodes.is_empty()), "{:?}", lab.waits());
        lab.expect_members([0, 1, 2]);
    }
    lab.expect_kept(&stop);
}

#[test]
fn spares_that_have_only_heard_of_an_abandoned_history_hold_up_no_start() {
    for swaps in [&[(0, 3)][..], &[(0, 3), (1, 4)]] {
        let mut lab = steady_zone();
        let backup = lab.halt();
        lab.boot(0..NODES);
        lab.hand_seats_on(swaps);
        let later = lab.halt();
        lab.put_back(0..NODES, &backup);
        lab.boot(0..NODES);
        let stop = lab.stop_crane();

        lab.halt();
        lab.put_back([2], &later);
        lab.boot(2..NODES);
        lab.boot(0..2);
        lab.expect_kept(&stop);
    }
}

#[test]
fn a_member_that_missed_the_restore_starts_no_history_of_0_4_while_the_witness_is_silent() {
    let mut lab = steady_zone();
    let mut backup = lab.halt_without(0);
    lab.boot(0..NODES);
    let mut later = lab.halt_without(2);
    // Only the member itself is left to name the witness.
    (3..NODES as usize).for_each(|spare| later[spare] = DiskImage::default());
    as_of_0_4(backup.iter_mut().chain(&mut later));
    lab.put_back(0..NODES, &backup);
    lab.boot(0..2);
    lab.kill(node(0));
    lab.boot(2..NODES);
    let stop = lab.stop_crane();

    lab.halt();
    lab.put_back([1, 3, 4, 5], &later);
    lab.boot([0, 1, 3, 4, 5]);
    assert_eq!(lab.leaders(SHARD), []);
    lab.boot([2]);
    lab.give_up([1]);
    lab.expect_kept(&stop);
}

#[test]
fn no_node_passes_on_the_abandoned_seats_of_0_4_as_present_ones() {
    let mut lab = steady_zone();
    let mut backup = lab.halt();
    lab.boot(0..NODES);
    lab.hand_seats_on(&[(0, 3), (1, 4), (2, 5)]);
    let mut later = lab.halt();
    as_of_0_4(backup.iter_mut().chain(&mut later));
    lab.put_back(0..NODES, &backup);
    lab.boot(0..NODES);
    // Node 3 is left with the present history's proof, and no log.
    lab.hand_seats_on(&[(0, 3), (3, 0)]);
    let stop = lab.stop_crane();

    (4..NODES).for_each(|number| lab.kill(node(number)));
    lab.put_back(4..NODES, &later);
    lab.boot(4..NODES);
    lab.expect_members([0, 1, 2]);
    lab.expect_kept(&stop);
}

#[test]
fn a_first_start_waits_for_the_spares_of_other_zones() {
    let mut lab = Lab::new(1, |setup| {
        let spare = NodeSpec { name: "spare".into(), zone: "north".into(), domain: None };
        Arc::make_mut(&mut setup.cluster).nodes.push(spare);
    });
    lab.halt();
    lab.nodes().for_each(|node| lab.replace_disk(node, DiskImage::default()));
    lab.boot(0..NODES);
    assert!(lab.waits().contains(&(Wait::Zone, vec![NodeId(NODES)])), "{:?}", lab.waits());
    lab.boot([NODES]);
    lab.stop_crane();

    lab.halt();
    lab.boot(0..NODES);
    lab.stop_crane();
}
