//! Members that are dead, restored, wiped or unable to write.

use tidegate_proto::*;
use tidegate_sim::{Conditions, DiskImage, Ends};

use crate::{lab::*, seats::*};

impl Lab {
    /// Node 0's equipment has made no turn count.
    #[track_caller]
    fn expect_halted(&mut self) {
        let stop = self.send_stop([carrier(0, 0)]);
        assert!(matches!(self.outcome(&stop), Outcome::Unconfirmed { .. }));
    }

    pub(crate) fn waits(&self) -> Vec<(Wait, Vec<NodeId>)> {
        let shards = self.nodes().filter_map(|node| self.status(node)).flat_map(|status| status.shards);
        shards.filter(|it| it.shard == SHARD).map(|it| (it.wait, it.waiting_for)).collect()
    }

    fn out(&self, asked: u32) -> Option<NodeId> {
        self.status(NodeId(asked))?.shards.iter().find(|it| it.shard == SHARD)?.out
    }

    fn wipe(&mut self, nodes: impl IntoIterator<Item = u32>) -> Vec<(NodeId, DiskImage)> {
        let wipe = |node| {
            self.cut_power(node);
            let disk = self.copy_disk(node);
            self.replace_disk(node, DiskImage::default());
            (node, disk)
        };
        nodes.into_iter().map(NodeId).map(wipe).collect()
    }

    fn restore(&mut self, disks: impl IntoIterator<Item = (NodeId, DiskImage)>) {
        for (node, disk) in disks {
            self.replace_disk(node, disk);
            self.restart(node);
        }
    }
}

#[test]
fn former_members_that_are_restored_from_old_copies_start_no_second_copy() {
    for (moves, wiped) in [(2, Some(1)), (3, None), (3, Some(0))] {
        in_one_zone(|lab| {
            lab.keep_stopping(0, ms(100));
            let mut copies: Vec<_> = (0..3).map(NodeId).map(|node| (node, lab.copy_disk(node))).collect();
            wiped.into_iter().for_each(|at: usize| copies[at].1 = DiskImage::default());
            (0..moves).for_each(|dead| lab.replace_dead(dead));
            let cut = lab.impair(
                Ends::only((0..3).map(node)),
                Ends::only([3, 4].map(node)),
                false,
                Conditions::CUT,
            );
            lab.pause(node(5));
            lab.restore(copies);
            lab.run_for(CHANGES);
            assert!(!lab.leaders(SHARD).iter().any(|leader| leader.0 < 3), "{:?}", lab.waits());
            lab.heal(cut);
            lab.resume(node(5));
            lab.run_for(CHANGES * 6);
            lab.keep_stopping(0, ms(100));
        });
    }
}

/// Gives the cut between the two copies.
fn order_a_second_copy(lab: &mut Lab) -> tidegate_sim::Impairment {
    lab.keep_stopping(0, ms(100));
    let copies: Vec<_> = (0..3).map(NodeId).map(|node| (node, lab.copy_disk(node).restored())).collect();
    (0..3).for_each(|dead| lab.replace_dead(dead));
    let cut = lab.impair(Ends::only((0..3).map(node)), Ends::only((3..6).map(node)), false, Conditions::CUT);
    lab.restore(copies);
    lab.run_for(CHANGES);
    let operator = lab.add_client(Grant::everything());
    lab.impair(Ends::only([Peer::Client(operator)]), Ends::only((3..6).map(node)), false, Conditions::CUT);
    lab.run_for(Span::secs(1));
    let order = Order::GoOnWithout { missing: NodeId(3), new: NodeId(3) };
    lab.with_client(operator, |it, now| it.order(now, SHARD, order));
    lab.run_for(CHANGES);
    cut
}

#[test]
#[should_panic(expected = "admitted-9")]
fn an_order_to_skip_the_startup_check_starts_no_second_copy() {
    in_one_zone(|lab| {
        order_a_second_copy(lab);
        assert_eq!(lab.leaders(SHARD).len(), 1, "admitted-9");
    });
}

#[test]
fn when_two_running_copies_meet_the_one_that_goes_on_says_so_and_is_held_once() {
    in_one_zone(|lab| {
        let cut = order_a_second_copy(lab);
        assert_eq!(lab.leaders(SHARD).len(), 2);
        lab.has_operator = false;
        lab.heal(cut);
        lab.run_for(Span::secs(3));
        assert_eq!(lab.leaders(SHARD).len(), 1);
        let seen =
            Vec::from_iter(lab.nodes().filter_map(|node| lab.observation(node)).flat_map(|it| it.troubles));
        assert!(seen.iter().any(|it| it.stands && it.name == "shard_ran_twice"), "{seen:?}");
        assert!(lab.release_order(SHARD, "restart").is_some());
        let client = lab.client;
        lab.release(client, SHARD, "restart");
        lab.run_for(Span::secs(3));
        assert!(lab.release_order(SHARD, "restart").is_none(), "a repeat of the word has undone the release");
    });
}

#[test]
fn after_a_full_outage_one_node_of_the_zone_may_be_silent_and_two_only_when_told() {
    for silent in [1, 2] {
        in_one_zone(|lab| {
            lab.keep_stopping(0, ms(100));
            lab.nodes().for_each(|node| lab.cut_power(node));
            (0..NODES - silent).for_each(|node| lab.restart(NodeId(node)));
            lab.run_for(Span::secs(1));
            if silent == 2 {
                assert!(lab.waits().contains(&(Wait::Zone, vec![NodeId(4), NodeId(5)])), "{:?}", lab.waits());
                lab.order_as(lab.client, SHARD, Order::GoOnWithout { missing: NodeId(4), new: NodeId(4) });
                lab.run_for(ms(500));
            }
            lab.expect_members([0, 1, 2]);
            lab.nodes().for_each(|node| lab.restart(node));
            lab.run_for(CHANGES);
        });
    }
}

#[test]
fn two_or_three_empty_disks_wait_and_lose_nothing_when_the_good_ones_return() {
    for empty in [2, 3] {
        in_one_zone(|lab| {
            lab.run_for(ms(200));
            // Only nodes 0 and 1 have these stops.
            lab.cut_power(NodeId(2));
            lab.keep_stopping(0, ms(100));
            let disks = lab.wipe(0..empty);
            (3..NODES).for_each(|node| lab.cut_power(NodeId(node)));
            lab.nodes().for_each(|node| lab.restart(node));
            lab.run_for(CHANGES);
            assert!(
                lab.waits().contains(&(Wait::Data, (0..empty).map(NodeId).collect())),
                "{:?}",
                lab.waits()
            );
            lab.expect_halted();
            lab.restore(disks);
            lab.run_for(CHANGES);
            lab.keep_stopping(0, ms(100));
        });
    }
}

#[test]
fn a_wiped_replica_is_blank_through_restarts_until_it_has_caught_up() {
    in_lab(|lab| {
        lab.keep_stopping(0, ms(100));
        lab.wipe([1]);
        lab.restart(NodeId(1));
        let has_entries = |disk: DiskImage| disk.shards.get(&SHARD).is_some_and(|it| !it.meta.is_empty());
        assert!(lab.run_until(Span::secs(1), |world| has_entries(world.copy_disk(NodeId(1)))));
        lab.cut_power(NodeId(1));
        let disks = lab.wipe([0]);
        (0..2).for_each(|node| lab.restart(NodeId(node)));
        lab.run_for(CHANGES);
        lab.expect_halted();
        lab.restore(disks);
        lab.run_for(CHANGES);
    });
}

#[test]
fn two_seconds_after_a_node_dies_its_shards_survive_restarts_of_the_others() {
    for dead in 0..3 {
        for restarts in [&[1][..], &[2], &[1, 2]] {
            in_lab(|lab| {
                lab.cut_power(NodeId(dead));
                lab.keep_stopping(0, Span::secs(2));
                let restarts = restarts.iter().map(|step| NodeId((dead + step) % 3));
                restarts.clone().for_each(|node| lab.cut_power(node));
                restarts.for_each(|node| lab.restart(node));
                lab.run_for(Span::secs(1));
                lab.keep_stopping(0, ms(100));
            });
        }
    }
}

#[test]
fn a_member_that_was_out_returns_at_once_with_its_log_and_costs_no_stop() {
    type Step = fn(&mut Lab);
    let ways: [(Step, Step); 2] = [
        (|lab| lab.kill(node(1)), |lab| lab.restart(NodeId(1))),
        (|lab| lab.pause(node(1)), |lab| lab.resume(node(1))),
    ];
    for (leave, come_back) in ways {
        in_lab(|lab| {
            leave(lab);
            lab.keep_stopping(0, Span::secs(2));
            assert_eq!(lab.out(0), Some(NodeId(1)));
            come_back(lab);
            lab.keep_stopping(0, ms(400));
            assert!(lab.copy_disk(NodeId(1)).shards[&SHARD].snapshot.is_none());
            lab.kill(node(0));
            lab.keep_stopping(0, ms(100));
        });
    }
}

#[test]
fn a_node_that_is_out_does_not_call_itself_recovered() {
    in_lab(|lab| {
        lab.kill(node(1));
        lab.run_for(Span::secs(2));
        lab.restart(NodeId(1));
        let is_ready = |it: NodeStatus| it.shards.iter().all(|shard| shard.role != Role::Recovering);
        assert!(lab.run_until(Span::secs(1), |world| world.status(NodeId(1)).is_some_and(is_ready)));
        lab.kill(node(2));
        lab.keep_stopping(0, ms(100));
    });
}

#[test]
fn a_member_that_only_its_leader_cannot_hear_keeps_its_seat() {
    in_lab(|lab| {
        let cut = lab.impair(Ends::only([node(0)]), Ends::only([node(2)]), false, Conditions::CUT);
        for _ in 0..30 {
            lab.keep_stopping(0, ms(100));
            assert_eq!(lab.out(1), None);
        }
        lab.heal(cut);
    });
}

#[test]
fn a_pair_that_loses_one_for_good_goes_on_when_told_even_with_the_member_that_was_out() {
    in_lab(|lab| {
        lab.kill(node(2));
        lab.keep_stopping(0, Span::secs(2));
        lab.kill(node(1));
        lab.restart(NodeId(2));
        lab.run_for(Span::secs(2));
        lab.expect_halted();
        assert!(lab.waits().contains(&(Wait::Replicas, vec![NodeId(1)])), "{:?}", lab.waits());
        lab.order_all(Order::GoOnWithout { missing: NodeId(1), new: NodeId(2) });
        lab.run_for(Span::secs(1));
        lab.keep_stopping(0, ms(100));
    });
}

#[test]
fn a_node_whose_disk_hangs_says_so_even_when_idle_and_is_replaced_until_it_works_again() {
    for hung in [0, 2] {
        in_one_zone(|lab| {
            lab.stall_disk(NodeId(hung), Span::secs(10));
            lab.run_for(ms(2_500));
            let troubles = lab.observation(NodeId(hung)).unwrap().troubles;
            assert!(troubles.iter().any(|it| it.name == "disk_hung" && it.stands), "{troubles:?}");
            assert!(!lab.leaders(SHARD).contains(&NodeId(hung)));
            lab.keep_stopping(0, REPLACE_AFTER + CHANGES);
            lab.terminate(NodeId(1));
            lab.keep_stopping(0, ms(500));
            lab.restart(NodeId(1));
            lab.keep_stopping(0, CHANGES * 4);
            lab.expect_members([0, 1, 2]);
        });
    }
}

#[test]
fn a_pause_is_not_taken_for_a_hung_disk() {
    in_lab(|lab| {
        lab.stop_zone(0);
        lab.stall_disk(NodeId(0), ms(3_050));
        lab.run_for(ms(20));
        lab.pause(node(0));
        lab.run_for(Span::secs(3));
        lab.resume(node(0));
        lab.run_for(ms(500));
        assert_eq!(lab.observation(NodeId(0)).unwrap().troubles, []);
    });
}

#[test]
fn retired_nodes_are_not_waited_for() {
    let mut lab = Lab::new(1, |setup| {
        let cluster = std::sync::Arc::make_mut(&mut setup.cluster);
        cluster.nodes.extend(vec![cluster.nodes[0].clone(); 2]);
    });
    lab.keep_stopping(0, ms(100));
    lab.nodes().for_each(|node| lab.cut_power(node));
    (0..NODES).for_each(|node| lab.restart(NodeId(node)));
    lab.run_for(Span::secs(1));
    lab.expect_halted();
    lab.retire(NodeId(NODES));
    lab.run_for(Span::secs(1));
    lab.keep_stopping(0, ms(100));
}

#[test]
fn a_replica_that_has_lost_records_counts_as_blank() {
    in_lab(|lab| {
        lab.keep_stopping(0, ms(100));
        let disks = lab.wipe(0..2);
        let mut damaged = disks.clone();
        for shard in damaged.iter_mut().flat_map(|(_, disk)| disk.shards.values_mut()) {
            shard.meta = replication::mark_damaged(&shard.meta);
        }
        lab.restore(damaged);
        lab.run_for(CHANGES);
        lab.expect_halted();
        lab.restore(disks.into_iter().take(1));
        lab.run_for(CHANGES);
    });
}

#[test]
fn a_disk_that_is_lost_while_a_newcomer_is_still_blank_needs_no_operator() {
    in_one_zone(|lab| {
        lab.keep_stopping(0, ms(100));
        lab.order_as(lab.client, SHARD, Order::Replace { old: NodeId(2), new: NodeId(5) });
        let has_moved = |it: NodeStatus| it.shards.iter().any(|shard| shard.members.contains(&NodeId(5)));
        assert!(lab.run_until(CHANGES * 2, |world| world.status(NodeId(0)).is_some_and(has_moved)));
        lab.wipe([1]);
        lab.restart(NodeId(1));
        lab.run_for(CHANGES);
        lab.expect_members([0, 1, 5]);
    });
}

#[test]
fn a_planned_hand_over_delays_no_message_that_was_on_its_way() {
    // How long a message between two zones takes, if its target's leader may resign this long after its cause.
    let took = |lead: i64, resigns: bool| {
        let mut lab = Lab::new(lead as u64, |_| {});
        let (first, onward) = (lab.note(planner(3, 0)), lab.note(planner(0, 0)));
        lab.relay(&first, &onward, control(50));
        for step in -100..lead {
            if step == 0 {
                lab.send(&first, control(100));
            }
            lab.send_note(planner(0, 1), control(100));
            lab.run_for(ms(1));
        }
        if resigns {
            lab.resign(NodeId(0));
        }
        lab.run_for(ms(200));
        lab.turn_of(&onward).unwrap().started - lab.turn_of(&first).unwrap().started
    };
    let [usual, longest] =
        [false, true].map(|resigns| (1..40).map(|lead| took(lead, resigns)).max().unwrap());
    assert!(longest <= usual + ms(3), "{longest:?} against {usual:?}");
}

#[test]
fn a_former_member_that_ran_on_starts_no_second_copy_with_two_that_are_restored() {
    in_one_zone(|lab| {
        lab.keep_stopping(0, ms(100));
        let copies = [1, 2].map(NodeId).map(|node| (node, lab.copy_disk(node)));
        let away = lab.partition([node(0)]);
        lab.keep_stopping(0, REPLACE_AFTER + CHANGES);
        (1..3).for_each(|dead| lab.replace_dead(dead));
        let rest = (3..6).map(node).chain([Peer::Client(lab.client)]);
        let cut = lab.impair(Ends::only((0..3).map(node)), Ends::only(rest), false, Conditions::CUT);
        lab.restore(copies);
        lab.heal(away);
        lab.run_for(CHANGES);
        assert_eq!(lab.views(SHARD)[1..], [[3, 4, 5]; 3]);
        lab.heal(cut);
        lab.keep_stopping(0, ms(500));
    });
}
