//! Shards that change their nodes: by themselves when one stays away, and on an operator's order.

use std::sync::Arc;

use tidegate_proto::*;
use tidegate_sim::{Conditions, DiskImage, Ends, Setup};

use crate::lab::*;

pub(crate) const REPLACE_AFTER: Span = Span::secs(3);
/// Time for every change that is due.
pub(crate) const CHANGES: Span = Span::secs(2);
/// Node 0's equipment, on nodes 0, 1 and 2.
pub(crate) const SHARD: ShardId = ShardId(0);

/// All six nodes are in one zone, in three racks, so nodes 3 to 5 can stand in for nodes 0 to 2.
pub(crate) fn make_one_zone(setup: &mut Setup) {
    let cluster = Arc::make_mut(&mut setup.cluster);
    cluster.settings.replace_after = REPLACE_AFTER;
    for (number, node) in cluster.nodes.iter_mut().enumerate() {
        (node.zone, node.domain) = ("zone".into(), Some(format!("rack-{}", number % 3)));
    }
}

pub(crate) fn in_one_zone(test: impl Fn(&mut Lab)) {
    (1..=3).for_each(|seed| Lab::new(seed, make_one_zone).run(&test));
}

impl Lab {
    /// The members, sorted, according to each running replica that has recovered.
    pub(crate) fn views(&self, shard: ShardId) -> Vec<[u32; 3]> {
        let shards = self.nodes().filter_map(|node| self.status(node)).flat_map(|status| status.shards);
        let recovered = shards.filter(|status| status.shard == shard && status.role != Role::Recovering);
        let mut views: Vec<_> = recovered.map(|status| status.members.map(|node| node.0)).collect();
        views.iter_mut().for_each(|members| members.sort_unstable());
        views
    }

    #[track_caller]
    pub(crate) fn expect_members(&self, members: [u32; 3]) {
        assert_eq!(self.views(SHARD), [members; 3]);
    }

    fn holds(&self, node: u32) -> usize {
        self.status(NodeId(node)).map_or(0, |status| status.shards.len())
    }

    pub(crate) fn order_as(
        &mut self,
        client: ClientId,
        shard: ShardId,
        order: Order,
    ) -> Vec<(NodeId, Seating)> {
        self.with_client(client, |client, now| client.order(now, shard, order));
        self.run_for(ms(30));
        self.with_client(client, |client, _| std::iter::from_fn(|| client.poll_seating()).collect())
    }

    pub(crate) fn order_all(&mut self, order: Order) {
        for shard in 0..2 * NODES {
            self.order_as(self.client, ShardId(shard), order);
        }
    }

    pub(crate) fn replace_dead(&mut self, dead: u32) {
        self.cut_power(NodeId(dead));
        self.keep_stopping(0, REPLACE_AFTER + CHANGES);
    }
}

#[test]
fn a_dead_node_is_replaced_from_its_own_rack_and_a_second_and_third_failure_lose_no_stop() {
    in_one_zone(|lab| {
        lab.replace_dead(0);
        lab.expect_members([1, 2, 3]);
        lab.replace_dead(1);
        lab.expect_members([2, 3, 4]);
        lab.replace_dead(2);
        lab.expect_members([3, 4, 5]);
    });
}

#[test]
fn a_node_that_is_back_in_time_keeps_its_seats() {
    in_one_zone(|lab| {
        lab.kill(node(0));
        lab.keep_stopping(0, REPLACE_AFTER - ms(500));
        assert_eq!(lab.holds(3), 6);
        lab.restart(NodeId(0));
        lab.keep_stopping(0, CHANGES);
        lab.expect_members([0, 1, 2]);
        assert_eq!(lab.holds(3), 6);
        lab.run_for(CHANGES);
        assert!(!lab.has_copy(NodeId(3)));
    });
}

#[test]
fn a_node_that_returns_gets_its_shards_back_whatever_it_remembers() {
    type Return = fn(&mut Lab);
    let returns: [(Return, Return); 3] = [
        (|lab| lab.kill(node(0)), |lab| lab.restart(NodeId(0))),
        (|lab| lab.replace_disk(NodeId(0), DiskImage::default()), |lab| lab.restart(NodeId(0))),
        (|lab| lab.pause(node(0)), |lab| lab.resume(node(0))),
    ];
    for (leave, come_back) in returns {
        in_one_zone(|lab| {
            leave(lab);
            lab.keep_stopping(0, REPLACE_AFTER + CHANGES);
            // A paused node still believes in the old members.
            assert!(lab.views(SHARD).ends_with(&[[1, 2, 3]; 3]));
            come_back(lab);
            lab.keep_stopping(0, CHANGES * 2);
            lab.expect_members([0, 1, 2]);
            assert_eq!(lab.leaders(SHARD), [NodeId(0)]);
            let left = &lab.copy_disk(NodeId(3)).shards[&SHARD];
            assert!(left.entries.is_empty() && left.snapshot.as_ref().is_none_or(|s| s.bytes.is_empty()));
        });
    }
}

#[test]
fn a_stand_in_that_loses_its_disk_is_told_again_what_it_holds() {
    in_one_zone(|lab| {
        lab.replace_dead(0);
        lab.replace_disk(NodeId(3), DiskImage::default());
        lab.restart(NodeId(3));
        lab.keep_stopping(0, Span::secs(1));
        lab.expect_members([1, 2, 3]);
    });
}

#[test]
fn after_a_full_outage_a_shard_resumes_on_its_new_nodes_even_if_one_disk_predates_the_change() {
    for old in 1..=3 {
        in_one_zone(|lab| {
            let image = lab.copy_disk(NodeId(old));
            lab.replace_dead(0);
            lab.nodes().for_each(|node| lab.cut_power(node));
            lab.replace_disk(NodeId(old), image);
            (1..NODES).for_each(|node| lab.restart(NodeId(node)));
            lab.run_for(CHANGES);
            if old < 3 {
                // So it would look if that disk were intact, and node 0 the only witness to a restore.
                assert!(lab.waits().contains(&(Wait::Zone, vec![NodeId(0)])), "{:?}", lab.waits());
                lab.order_all(Order::GoOnWithout { missing: NodeId(0), new: NodeId(0) });
                lab.run_for(CHANGES);
            }
            lab.expect_members([1, 2, 3]);
            lab.keep_stopping(0, ms(100));
        });
    }
}

#[test]
fn former_members_do_not_start_the_shard_again() {
    in_one_zone(|lab| {
        lab.keep_stopping(0, ms(100));
        (0..3).for_each(|dead| lab.replace_dead(dead));
        // Node 0 remembers the first members, and the others two later sets.
        let cut = lab.partition([node(0), node(1), node(2)]);
        (0..3).for_each(|node| lab.restart(NodeId(node)));
        lab.keep_stopping(0, CHANGES);
        lab.expect_members([3, 4, 5]);
        lab.heal(cut);
        lab.keep_stopping(0, CHANGES * 6);
        lab.expect_members([0, 1, 2]);
    });
}

#[test]
fn new_senders_find_a_shard_that_has_left_all_its_first_nodes() {
    in_one_zone(|lab| {
        (0..3).for_each(|dead| lab.replace_dead(dead));
        let client = lab.add_client(Grant::everything());
        lab.run_for(ms(100));
        let stop = lab.stop(carrier(0, 0));
        tidegate_sim::World::send(
            lab,
            client,
            [stop.clone()],
            Together::Independent,
            terms(Priority::Safety, 20),
        );
        lab.run_for(ms(20));
        assert!(lab.turn_of(&stop).is_some());
    });
}

#[test]
fn a_node_of_another_zone_finds_such_a_shard_through_its_neighbours() {
    let lab = Lab::new(1, |setup| {
        let cluster = Arc::make_mut(&mut setup.cluster);
        cluster.settings.replace_after = REPLACE_AFTER;
        let spare = NodeSpec { name: "spare".into(), ..cluster.nodes[0].clone() };
        cluster.nodes.extend([spare.clone(), spare.clone(), spare]);
    });
    lab.run(|lab| {
        (0..3).for_each(|dead| lab.replace_dead(dead));
        let (first, onward) = (lab.note(planner(4, 0)), lab.note(planner(0, 0)));
        lab.relay(&first, &onward, control(500));
        lab.send(&first, control(100));
        lab.run_for(ms(600));
        assert!(lab.turn_of(&onward).is_some());
    });
}

#[test]
fn a_drained_node_holds_nothing_and_stands_in_for_nobody_until_it_is_undrained() {
    in_one_zone(|lab| {
        lab.order_all(Order::Drain(NodeId(0)));
        lab.keep_stopping(0, CHANGES);
        lab.expect_members([1, 2, 3]);
        assert_eq!(lab.holds(0), 0);
        lab.replace_dead(3);
        assert_eq!(lab.holds(0), 0);
        lab.restart(NodeId(3));
        lab.order_all(Order::Undrain(NodeId(0)));
        lab.keep_stopping(0, CHANGES * 3);
        lab.expect_members([0, 1, 2]);
        assert_eq!(lab.holds(0), 6);
    });
}

/// As when a zone has retired into the node's, after the order.
#[test]
fn a_drain_reaches_every_shard_that_could_use_its_node_and_undoes_no_undrain() {
    in_one_zone(|lab| {
        let last = ShardId(2 * NODES - 1);
        lab.order_as(lab.client, SHARD, Order::MoveTo(NodeId(1)));
        lab.order_as(lab.client, last, Order::Drain(NodeId(0)));
        lab.keep_stopping(0, CHANGES * 2);
        assert_eq!(lab.holds(0), 0);
        lab.order_as(lab.client, SHARD, Order::Undrain(NodeId(0)));
        lab.keep_stopping(0, CHANGES * 3);
        lab.expect_members([0, 1, 2]);
        assert_eq!(lab.holds(0), 1);
    });
}

#[test]
fn a_shard_moves_to_the_node_that_an_operator_names() {
    in_one_zone(|lab| {
        for (to, members) in [(4, [0, 2, 4]), (2, [0, 2, 4]), (3, [2, 3, 4])] {
            lab.order_as(lab.client, SHARD, Order::MoveTo(NodeId(to)));
            lab.keep_stopping(0, CHANGES * 2);
            lab.expect_members(members);
            assert_eq!(lab.leaders(SHARD), [NodeId(to)]);
        }
    });
}

#[test]
fn an_order_needs_an_operators_key_and_a_node_that_exists() {
    in_one_zone(|lab| {
        let planner = lab.add_client(Grant { operator: false, ..Grant::everything() });
        lab.await_settled(Span::secs(1));
        let answers = lab.order_as(planner, SHARD, Order::Drain(NodeId(0)));
        assert!(answers.len() == 3 && answers.iter().all(|(_, seating)| seating.forbidden));
        lab.order_as(lab.client, SHARD, Order::MoveTo(NodeId(99)));
        lab.run_for(CHANGES * 2);
        lab.expect_members([0, 1, 2]);
        assert_eq!(lab.leaders(SHARD), [NodeId(0)]);
    });
}

#[test]
fn a_shard_that_waits_for_a_dead_node_says_so_and_goes_on_only_when_told() {
    in_one_zone(|lab| {
        lab.keep_stopping(0, ms(100));
        (0..3).for_each(|node| lab.cut_power(NodeId(node)));
        (1..3).for_each(|node| lab.restart(NodeId(node)));
        lab.run_for(REPLACE_AFTER + CHANGES);
        let answers = lab.order_as(lab.client, SHARD, Order::Report);
        assert!(answers.iter().any(|(_, seating)| seating.waiting_for == [NodeId(0)]), "{answers:?}");
        assert!(lab.views(SHARD).is_empty());
        for shard in (0..6).map(ShardId) {
            lab.order_as(lab.client, shard, Order::GoOnWithout { missing: NodeId(1), new: NodeId(4) });
            for _ in 0..5 {
                lab.order_as(lab.client, shard, Order::GoOnWithout { missing: NodeId(0), new: NodeId(3) });
            }
        }
        lab.run_for(CHANGES);
        lab.expect_members([1, 2, 3]);
        lab.keep_stopping(0, ms(100));
    });
}

#[test]
fn first_members_that_all_come_back_empty_do_not_take_the_shard_for_a_new_one() {
    in_one_zone(|lab| {
        lab.keep_stopping(0, ms(100));
        (0..3).for_each(|dead| lab.replace_dead(dead));
        let cut =
            lab.impair(Ends::only((0..3).map(node)), Ends::only((3..6).map(node)), false, Conditions::CUT);
        for node in (0..3).map(NodeId) {
            lab.replace_disk(node, DiskImage::default());
            lab.restart(node);
        }
        lab.run_for(Span::secs(10));
        lab.expect_members([3, 4, 5]);
        lab.heal(cut);
        lab.keep_stopping(0, CHANGES * 6);
        lab.expect_members([0, 1, 2]);
    });
}

#[test]
fn a_new_shard_starts_without_nodes_of_its_zone_only_when_told() {
    for down in [1, 2] {
        in_one_zone(|lab| {
            lab.nodes().for_each(|node| lab.replace_disk(node, DiskImage::default()));
            (0..NODES - down).for_each(|node| lab.restart(NodeId(node)));
            lab.run_for(REPLACE_AFTER);
            let absent: Vec<_> = (NODES - down..NODES).map(NodeId).collect();
            let answers = lab.order_as(lab.client, SHARD, Order::Report);
            assert!(answers.iter().any(|(_, seating)| seating.waiting_for == absent), "{answers:?}");
            assert!(lab.views(SHARD).is_empty());
            for node in absent {
                lab.order_as(lab.client, SHARD, Order::GoOnWithout { missing: node, new: node });
            }
            lab.run_for(Span::secs(1));
            lab.expect_members([0, 1, 2]);
        });
    }
}

#[test]
fn a_shard_that_has_moved_among_borrowed_nodes_is_not_taken_for_a_new_one() {
    let lab = Lab::new(1, |setup| {
        for (number, node) in Arc::make_mut(&mut setup.cluster).nodes.iter_mut().enumerate() {
            node.zone = if number == 0 { "small" } else { "large" }.into();
        }
    });
    lab.run(|lab| {
        lab.keep_stopping(0, ms(100));
        for (old, new) in [(NodeId(1), NodeId(3)), (NodeId(2), NodeId(4))] {
            lab.order_all(Order::Replace { old, new });
            lab.keep_stopping(0, CHANGES * 2);
        }
        lab.expect_members([0, 3, 4]);
        let cut =
            lab.impair(Ends::only((0..3).map(node)), Ends::only((3..6).map(node)), false, Conditions::CUT);
        for node in (0..3).map(NodeId) {
            lab.replace_disk(node, DiskImage::default());
            lab.restart(node);
        }
        lab.run_for(CHANGES * 2);
        assert_eq!(lab.views(SHARD), [[0, 3, 4]; 2]);
        lab.heal(cut);
        lab.keep_stopping(0, CHANGES);
        lab.expect_members([0, 3, 4]);
    });
}

#[test]
fn a_former_member_and_two_that_come_back_empty_do_not_go_on_from_its_old_log() {
    for restarts in [true, false] {
        in_one_zone(|lab| {
            lab.keep_stopping(0, ms(100));
            let away = lab.partition([node(0)]);
            lab.keep_stopping(0, REPLACE_AFTER + CHANGES);
            (1..3).for_each(|dead| lab.replace_dead(dead));
            let rest = (3..6).map(node).chain([Peer::Client(lab.client)]);
            let cut = lab.impair(Ends::only((0..3).map(node)), Ends::only(rest), false, Conditions::CUT);
            for node in (1..3).map(NodeId) {
                lab.replace_disk(node, DiskImage::default());
                lab.restart(node);
            }
            if restarts {
                lab.cut_power(NodeId(0));
                lab.restart(NodeId(0));
            }
            lab.heal(away);
            lab.run_for(CHANGES * 2);
            // One that has run all along still takes itself for a member, but alone it can commit nothing.
            assert_eq!(lab.views(SHARD)[usize::from(!restarts)..], [[3, 4, 5]; 3]);
            lab.heal(cut);
            lab.keep_stopping(0, ms(500));
        });
    }
}

#[test]
fn a_shard_with_one_disk_left_goes_on_from_it_only_when_told() {
    in_one_zone(|lab| {
        lab.keep_stopping(0, ms(100));
        (0..3).for_each(|node| lab.cut_power(NodeId(node)));
        (0..2).for_each(|node| lab.replace_disk(NodeId(node), DiskImage::default()));
        (0..3).for_each(|node| lab.restart(NodeId(node)));
        lab.run_for(CHANGES);
        assert!(lab.views(SHARD).is_empty());
        lab.order_all(Order::GoOnWithout { missing: NodeId(0), new: NodeId(0) });
        lab.run_for(CHANGES);
        lab.expect_members([0, 1, 2]);
        lab.keep_stopping(0, ms(100));
    });
}

#[test]
fn a_stand_in_that_has_lost_its_disk_does_not_look_recovered_before_it_is() {
    in_one_zone(|lab| {
        lab.replace_dead(0);
        lab.replace_disk(NodeId(3), DiskImage::default());
        lab.restart(NodeId(3));
        let away = lab.impair(Ends::only([node(3)]), Ends::only([1, 2].map(node)), false, Conditions::CUT);
        lab.run_for(ms(900));
        assert!(lab.status(NodeId(3)).unwrap().unlocated.contains(&SHARD));
        lab.heal(away);
        let is_located =
            |world: &tidegate_sim::World| !world.status(NodeId(3)).unwrap().unlocated.contains(&SHARD);
        assert!(lab.run_until(CHANGES, |world| is_located(world)));
        assert!(lab.status(NodeId(3)).unwrap().shards.iter().any(|it| it.shard == SHARD));
        lab.run_for(CHANGES);
        assert_eq!(lab.status(NodeId(3)).unwrap().unlocated, []);
    });
}

#[test]
fn a_retired_node_is_near_the_shards_that_a_backup_may_give_it() {
    let mut cluster = cluster(NODES);
    cluster.retired.insert(NodeId(0));
    assert_eq!(Vec::from_iter(cluster.shards_near(NodeId(0))), [0, 1, 2, 3, 4, 5].map(ShardId));
}

#[test]
fn a_shard_that_has_had_no_order_inherits_a_drain_until_it_is_undrained() {
    in_one_zone(|lab| {
        // As if all the others had been appended since.
        lab.order_as(lab.client, SHARD, Order::Drain(NodeId(2)));
        lab.run_for(CHANGES * 3);
        assert_eq!(lab.holds(2), 0);
        // The first shard still says that it is drained.
        for shard in 1..2 * NODES {
            lab.order_as(lab.client, ShardId(shard), Order::Undrain(NodeId(2)));
        }
        lab.run_for(CHANGES * 4);
        assert_eq!(lab.holds(2), 5);
    });
}
