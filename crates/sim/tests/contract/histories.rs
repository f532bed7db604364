//! Disks and routes from a history that a restore or an accepted loss has abandoned.

use std::ops::Range;

use tidegate_proto::*;
use tidegate_sim::{Conditions, DiskImage, Ends};

use crate::{lab::*, seats::*};

const CRANE: ActorId = ActorId { shard: SHARD, slot: 0 };

/// A restore undoes turns, so these labs end with no audit.
fn one_zone(seed: u64) -> Lab {
    Lab::new(seed, make_one_zone)
}

impl Lab {
    /// Restarts these nodes together, with the copies that there are for them, and gives their disks as they were.
    pub(crate) fn swap_disks(&mut self, nodes: Range<u32>, copies: &[DiskImage]) -> Vec<DiskImage> {
        nodes.clone().for_each(|number| self.kill(node(number)));
        let disks = nodes.clone().map(|number| self.copy_disk(NodeId(number))).collect();
        nodes.clone().zip(copies).for_each(|(number, copy)| self.replace_disk(NodeId(number), copy.clone()));
        nodes.for_each(|number| self.restart(NodeId(number)));
        self.client = self.add_client(Grant::everything());
        self.run_for(CHANGES);
        disks
    }

    pub(crate) fn back_up(&mut self) -> Vec<DiskImage> {
        self.swap_disks(0..NODES, &[])
    }

    #[track_caller]
    pub(crate) fn stop_crane(&mut self) -> Letter {
        let stop = self.stop(CRANE);
        let sent = self.send(&stop, terms(Priority::Safety, 200));
        self.expect_delivered(&sent);
        stop
    }

    /// Logs enough for each replica to write down its commit.
    fn log_much(&mut self) {
        for byte in 1..4 {
            let rewrite = self.work(carrier(0, 7), ms(5), Span::ZERO);
            self.script(&rewrite, move |_, state| state.ballast = vec![byte; 200 << 10]);
            let sent = self.send(&rewrite, terms(Priority::Bulk, 2_000));
            self.expect_delivered(&sent);
        }
        self.keep_stopping(0, ms(300));
    }

    fn move_to(&mut self, home: u32) {
        // The client's route may be of the other history, until the first answers correct it.
        let began = self.now();
        (0..2).for_each(|_| _ = self.order_as(self.client, SHARD, Order::MoveTo(NodeId(home))));
        let left = began + CHANGES * 3 - self.now();
        self.run_for(left);
        assert_eq!(self.leaders(SHARD), [NodeId(home)], "{:?}", self.waits());
    }

    /// Each of the shard's own nodes leaves its seat, and takes it again.
    fn drain_each(&mut self) {
        for order in (0..3).map(NodeId).flat_map(|node| [Order::Drain(node), Order::Undrain(node)]) {
            self.order_as(self.client, SHARD, order);
            self.run_for(CHANGES * 2);
        }
        self.expect_members([0, 1, 2]);
    }

    /// Restores all but node 3, which comes up as it was once the shard has delivered a stop.
    fn restore_without_node_3(&mut self, backup: &[DiskImage]) -> Letter {
        let away = self.partition([node(3)]);
        let mut copies = backup.to_vec();
        copies[3] = self.copy_disk(NodeId(3));
        self.swap_disks(0..NODES, &copies);
        let stop = self.stop_crane();
        self.heal(away);
        self.run_for(CHANGES);
        stop
    }

    /// It has lost its logs, and knows its seats.
    fn damaged_disk(&self, number: u32) -> DiskImage {
        let mut disk = self.copy_disk(NodeId(number));
        for shard in disk.shards.values_mut().filter(|it| it.shard != ShardId::REGISTER) {
            (shard.meta, shard.snapshot, shard.entries) =
                (replication::mark_damaged(&shard.meta), None, Vec::new());
        }
        disk
    }

    /// Repeats an order, as the operator's commands do.
    pub(crate) fn insist(&mut self, order: Order) {
        for _ in 0..20 {
            self.order_as(self.client, SHARD, order);
            self.run_for(ms(70));
        }
    }

    #[track_caller]
    pub(crate) fn expect_kept(&mut self, stop: &Letter) {
        assert_eq!(self.leaders(SHARD).len(), 1, "{:?}", self.waits());
        assert!(self.turn_of(stop).is_some(), "the stop is forgotten");
    }
}

#[test]
fn a_member_that_had_no_backup_undoes_no_turn_of_the_restored_shard() {
    let mut lab = one_zone(1);
    let backup = lab.back_up();
    lab.move_to(3);
    lab.log_much();
    let stop = lab.restore_without_node_3(&backup);
    lab.expect_members([0, 1, 2]);
    lab.move_to(3);
    lab.expect_kept(&stop);
}

#[test]
fn the_seats_that_a_former_stand_in_remembers_erase_nothing() {
    let mut lab = one_zone(1);
    let backup = lab.back_up();
    lab.drain_each();
    let stop = lab.restore_without_node_3(&backup);
    lab.expect_kept(&stop);
    lab.back_up();
    lab.expect_kept(&stop);
}

#[test]
fn a_restore_that_hears_of_later_seats_at_once_keeps_its_data() {
    let mut lab = one_zone(1);
    let stop = lab.stop_crane();
    let backup = lab.back_up();
    lab.drain_each();
    lab.swap_disks(0..NODES, &backup[..3]);
    lab.expect_kept(&stop);
}

#[test]
fn copies_that_were_made_one_by_one_while_others_stood_in_restore() {
    let mut lab = one_zone(1);
    let stop = lab.stop_crane();
    let copy = |number| {
        lab.kill(node(number));
        let copy = lab.copy_disk(NodeId(number));
        lab.run_for(REPLACE_AFTER + CHANGES);
        lab.restart(NodeId(number));
        lab.run_for(CHANGES * 3);
        copy
    };
    let copies: Vec<_> = (0..NODES).map(copy).collect();
    lab.swap_disks(0..NODES, &copies);
    lab.expect_kept(&stop);
}

#[test]
fn one_disk_from_before_a_restore_overrules_nothing() {
    // Its terms are higher or lower, its seats are the same or not, and the others restart with it or run on.
    for (elections, has_moved, restarted) in
        [(0, false, 3), (0, false, 1), (3, false, 1), (3, false, 3), (0, true, 3), (0, true, 1)]
    {
        let mut lab = one_zone(1);
        let backup = lab.back_up();
        lab.back_up();
        if has_moved {
            lab.drain_each();
        }
        lab.log_much();
        let later = lab.swap_disks(0..NODES, &backup);
        (0..elections).for_each(|_| _ = lab.back_up());
        let stop = lab.stop_crane();
        lab.swap_disks(0..restarted, &later[..1]);
        lab.keep_stopping(0, CHANGES * 2);
        assert_eq!(lab.leaders(SHARD), [NodeId(0)]);
        lab.expect_kept(&stop);
    }
}

#[test]
fn nor_does_it_make_a_pair_with_a_member_that_slept_through_the_restore() {
    // In a zone of three, only the member that is out can know better.
    let mut lab = Lab::new(1, |_| {});
    let run_without = |lab: &mut Lab, missing: u32| {
        (0..3).for_each(|number| lab.kill(node(number)));
        (0..3).for_each(|number| lab.restart(NodeId(number)));
        lab.run_for(CHANGES * 2);
        lab.kill(node(missing));
        lab.run_for(CHANGES * 2);
        (0..3).for_each(|number| lab.kill(node(number)));
        [0, 1, 2].map(|number| lab.copy_disk(NodeId(number)))
    };
    let backup = run_without(&mut lab, 0);
    let later = run_without(&mut lab, 2);
    lab.replace_disk(NodeId(0), backup[0].clone());
    lab.swap_disks(1..3, &backup[1..]);
    let stop = lab.stop_crane();
    lab.run_for(CHANGES);

    lab.kill(node(2));
    lab.swap_disks(0..2, &[backup[0].clone(), later[1].clone()]);
    lab.run_for(CHANGES);
    assert_eq!(lab.leaders(SHARD), []);
    lab.restart(NodeId(2));
    lab.run_for(CHANGES);
    lab.insist(Order::GoOnWithout { missing: NodeId(1), new: NodeId(1) });
    lab.expect_kept(&stop);
}

#[test]
fn two_histories_with_nothing_to_choose_between_them_wait_for_an_operator() {
    let mut lab = one_zone(1);
    let backup = lab.back_up();
    lab.back_up();
    let later = lab.swap_disks(0..NODES, &backup);
    let stop = lab.stop_crane();
    lab.swap_disks(0..3, &[later[0].clone(), DiskImage::default()]);
    assert!(lab.waits().contains(&(Wait::History, vec![NodeId(0), NodeId(2)])), "{:?}", lab.waits());
    lab.insist(Order::GoOnWithout { missing: NodeId(0), new: NodeId(0) });
    lab.expect_kept(&stop);
}

#[test]
fn going_on_without_two_disks_goes_on_from_the_member_that_was_out() {
    for is_back in [true, false] {
        let mut lab = one_zone(1);
        let stop = lab.stop_crane();
        lab.run_for(ms(100));
        lab.kill(node(2));
        lab.run_for(CHANGES);
        let damaged = [0, 1].map(|number| lab.damaged_disk(number));
        lab.swap_disks(0..2, &damaged);
        if !is_back {
            lab.insist(Order::GoOnWithout { missing: NodeId(0), new: NodeId(0) });
            assert!(lab.waits().contains(&(Wait::Zone, vec![NodeId(2)])), "{:?}", lab.waits());
        }
        lab.restart(NodeId(2));
        lab.insist(Order::GoOnWithout { missing: NodeId(0), new: NodeId(0) });
        lab.expect_kept(&stop);
    }
}

#[test]
fn going_on_from_a_blank_survivor_erases_nothing_on_the_member_that_was_out() {
    for new in [2, 3] {
        let mut lab = one_zone(1);
        let stop = lab.stop_crane();
        lab.run_for(ms(100));
        lab.kill(node(2));
        lab.run_for(CHANGES);
        lab.kill(node(1));
        let damaged = lab.damaged_disk(0);
        lab.restart(NodeId(2));
        lab.swap_disks(0..1, &[damaged]);
        lab.order_as(lab.client, SHARD, Order::GoOnWithout { missing: NodeId(1), new: NodeId(new) });
        lab.run_for(CHANGES);
        for missing in [0, 1].map(NodeId) {
            lab.insist(Order::GoOnWithout { missing, new: missing });
        }
        lab.expect_kept(&stop);
    }
}

#[test]
fn a_client_that_runs_through_a_restore_finds_its_shard_again() {
    let mut lab = one_zone(1);
    let backup = lab.back_up();
    (0..3).for_each(|dead| lab.replace_dead(dead));
    let client = lab.client;
    lab.swap_disks(0..NODES, &backup);
    lab.client = client;
    // The first finds out that the route is wrong.
    lab.send_stop([CRANE]);
    lab.run_for(CHANGES);
    lab.stop_crane();
}

#[test]
fn a_member_that_was_paused_through_a_restore_has_no_say_in_it() {
    let mut lab = one_zone(1);
    lab.kill(node(0));
    lab.run_for(CHANGES);
    let backup = lab.swap_disks(1..NODES, &[]);
    lab.restart(NodeId(0));
    lab.run_for(CHANGES);
    lab.swap_disks(1..NODES, &[]);
    lab.log_much();
    let away = lab.impair(Ends::only([node(0)]), Ends::all(), true, Conditions::CUT);
    lab.pause(node(0));
    lab.swap_disks(1..NODES, &backup);
    let stop = lab.stop_crane();
    lab.heal(away);
    lab.resume(node(0));
    lab.run_for(CHANGES * 3);
    lab.move_to(0);
    lab.expect_kept(&stop);
}

#[test]
fn a_follower_whose_state_an_entry_does_not_fit_fetches_the_shard_anew() {
    let mut lab = one_zone(1);
    let stop = lab.stop_crane();
    lab.log_much();
    lab.kill(node(1));
    let mut disk = lab.copy_disk(NodeId(1));
    // Its positions are right, and it lacks what they stand for.
    let entries = &mut disk.shards.get_mut(&SHARD).unwrap().entries;
    let idle = entries.iter().min_by_key(|entry| entry.bytes.len()).unwrap().bytes.clone();
    entries.iter_mut().for_each(|entry| entry.bytes = idle.clone());
    lab.swap_disks(1..2, &[disk]);
    lab.keep_stopping(0, CHANGES);
    let troubles = lab.observation(NodeId(1)).unwrap().troubles;
    assert!(troubles.iter().any(|it| it.name == "replica_unreadable"), "{troubles:?}");
    lab.move_to(1);
    lab.expect_kept(&stop);
}

#[test]
fn a_node_that_restarts_on_such_an_entry_or_snapshot_does_so_too() {
    for has_snapshot in [false, true] {
        let mut lab = one_zone(1);
        let stop = lab.stop_crane();
        lab.kill(node(1));
        let mut disk = lab.copy_disk(NodeId(1));
        let stored = disk.shards.get_mut(&SHARD).unwrap();
        let last = stored.entries.last_mut().unwrap();
        last.bytes = vec![0xff; 20].into();
        if has_snapshot {
            stored.snapshot = Some(Snapshot { position: last.position, bytes: vec![0xff; 20].into() });
            stored.entries.clear();
        }
        lab.swap_disks(1..2, &[disk]);
        let troubles = lab.observation(NodeId(1)).unwrap().troubles;
        assert!(troubles.iter().any(|it| it.name == "replica_unreadable"), "{troubles:?}");
        lab.run_for(CHANGES);
        lab.move_to(1);
        lab.expect_kept(&stop);
    }
}

#[test]
fn an_election_of_all_three_waits_for_a_slow_disk() {
    for slow in 0..3 {
        let mut lab = one_zone(1);
        lab.slow_disk(NodeId(slow), ms(700));
        lab.swap_disks(0..3, &[]);
        lab.run_for(CHANGES);
        lab.stop_crane();
    }
}

#[test]
fn a_first_start_goes_on_without_a_member_when_told() {
    let mut lab = one_zone(1);
    lab.nodes().for_each(|node| lab.replace_disk(node, DiskImage::default()));
    [0, 1, 3, 4, 5].into_iter().for_each(|number| lab.restart(NodeId(number)));
    lab.client = lab.add_client(Grant::everything());
    lab.run_for(CHANGES);
    lab.insist(Order::GoOnWithout { missing: NodeId(2), new: NodeId(3) });
    lab.expect_members([0, 1, 3]);
}
