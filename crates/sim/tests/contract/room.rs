//! Nodes whose disks are full or slow, and the memory that others keep for them.

use tidegate_proto::*;
use tidegate_sim::{Conditions, DiskImage, Ends, Rng};

use crate::{lab::*, puppet::kind_with_budget, seats::*};

const FULL: DiskRoom = DiskRoom { free: 0, unsaved: 0 };
const AMPLE: DiskRoom = DiskRoom { free: 1 << 40, unsaved: 0 };
const BEHIND: DiskRoom = DiskRoom { unsaved: 300 << 20, ..AMPLE };

/// Logs a new state of this size for the actor.
fn rewrite(lab: &mut Lab, actor: ActorId, bytes: usize) {
    let (letter, seed) = (lab.work(actor, ms(1), Span::ZERO), lab.now().0 as u64);
    lab.script(&letter, move |_, state| {
        state.ballast = vec![0; bytes];
        Rng::with_seed(seed).fill(&mut state.ballast);
    });
    let sent = lab.send(&letter, control(5_000));
    lab.expect_delivered(&sent);
}

/// Node 2 returns with a full disk, and needs a snapshot of about this size.
fn return_full(lab: &mut Lab, bytes: usize) {
    lab.kill(node(2));
    lab.run_for(ms(1_500));
    (0..5_000_000 / bytes).for_each(|_| rewrite(lab, carrier(0, 7), bytes));
    lab.run_for(ms(500));
    lab.restart(NodeId(2));
    lab.report_room(NodeId(2), FULL);
}

fn lag_of_node_2(lab: &Lab) -> u64 {
    let committed = |node| {
        lab.status(NodeId(node)).unwrap().shards.iter().find(|it| it.shard == SHARD).unwrap().committed
    };
    committed(0).saturating_sub(committed(2))
}

#[test]
fn a_node_on_a_full_disk_catches_up_with_a_small_shard() {
    in_lab(|lab| {
        return_full(lab, 250_000);
        lab.run_for(CHANGES * 2);
        lab.expect_members([0, 1, 2]);
        lab.kill(node(1));
        lab.keep_stopping(0, ms(500));
        lab.report_room(NodeId(2), AMPLE);
        lab.run_for(CHANGES);
    });
}

#[test]
fn one_that_has_no_room_for_its_shard_gives_up_its_seat_until_it_has() {
    in_one_zone(|lab| {
        return_full(lab, 1_500_000);
        lab.run_for(REPLACE_AFTER + CHANGES * 2);
        lab.expect_members([0, 1, 5]);
        lab.keep_stopping(0, CHANGES * 2);
        lab.expect_members([0, 1, 5]);
        lab.report_room(NodeId(2), AMPLE);
        lab.run_for(CHANGES * 4);
        lab.expect_members([0, 1, 2]);
    });
}

#[test]
fn a_spare_with_a_full_disk_is_passed_over() {
    in_one_zone(|lab| {
        lab.report_room(NodeId(5), FULL);
        lab.replace_dead(2);
        let views = lab.views(SHARD);
        assert!(views == [[0, 1, 3]; 3] || views == [[0, 1, 4]; 3], "{views:?}");
    });
}

#[test]
fn an_equipment_follower_whose_disk_is_swamped_is_left_behind_unless_it_is_needed() {
    in_lab(|lab| {
        lab.report_room(NodeId(2), DiskRoom { unsaved: 300 << 20, ..AMPLE });
        lab.run_for(ms(200));
        (0..10).for_each(|_| rewrite(lab, carrier(0, 7), 20_000));
        lab.keep_stopping(0, ms(500));
        assert!(lag_of_node_2(lab) >= 10);
        lab.kill(node(1));
        lab.run_for(CHANGES);
        lab.keep_stopping(0, ms(500));
        lab.report_room(NodeId(2), AMPLE);
    });
}

#[test]
fn the_logs_that_are_kept_for_a_node_that_died_while_it_caught_up_share_one_bound() {
    let (mut lab, actors) = (Lab::new(1, |_| {}), [0, 1, 2].map(|home| planner(home, 0)));
    (0..8).for_each(|_| actors.into_iter().for_each(|actor| rewrite(&mut lab, actor, 3_000_000)));
    lab.kill(node(2));
    lab.run_for(Span::secs(2));
    lab.replace_disk(NodeId(2), DiskImage::default());
    // So that it is still fetching all three when it dies.
    let slow = Conditions { delay: ms(40), ..Conditions::PERFECT };
    lab.impair(Ends::only([node(2)]), Ends::all(), false, slow);
    lab.restart(NodeId(2));
    lab.run_for(Span::secs(2));
    lab.kill(node(2));
    let mut most = 0;
    for _ in 0..35 {
        actors.into_iter().for_each(|actor| rewrite(&mut lab, actor, 3_000_000));
        most = most.max(lab.footprint().log_bytes / 2);
    }
    assert!((100 << 20..210 << 20).contains(&most), "{} MiB on each node", most >> 20);
}

fn burst(lab: &mut Lab, to: ActorId, bytes: usize, deadline: i64) -> Vec<Sent> {
    Vec::from_iter((0..16).map(|_| {
        let letter = lab.letter(Address::Actor(to), kind_with_budget(ms(1)), bytes);
        lab.send(&letter, terms(Priority::Normal, deadline))
    }))
}

/// Sends a burst of normal messages while every disk says this, and mends the disks after a time.
fn burst_beside(lab: &mut Lab, room: DiskRoom, lasts: Span, bytes: usize, deadline: i64) -> Vec<Sent> {
    let report = |lab: &mut Lab, room| (0..3).for_each(|node| lab.report_room(NodeId(node), room));
    report(lab, room);
    lab.run_for(ms(100));
    let sent = burst(lab, carrier(0, 7), bytes, deadline);
    lab.run_for(lasts);
    report(lab, AMPLE);
    sent
}

#[test]
fn a_burst_with_time_left_waits_for_disks_that_are_behind() {
    for bytes in [8_000, 500_000] {
        in_lab(|lab| {
            for sent in burst_beside(lab, BEHIND, ms(2_000), bytes, 20_000) {
                lab.expect_delivered(&sent);
            }
        });
    }
}

#[test]
fn so_it_does_for_a_follower_that_has_much_to_fetch() {
    let (mut lab, actor) = (Lab::new(1, |_| {}), planner(0, 0));
    (0..8).for_each(|_| rewrite(&mut lab, actor, 3_000_000));
    lab.kill(node(2));
    lab.run_for(Span::secs(2));
    lab.replace_disk(NodeId(2), DiskImage::default());
    let slow = Conditions { delay: ms(100), ..Conditions::PERFECT };
    let impairment = lab.impair(Ends::only([node(2)]), Ends::all(), false, slow);
    lab.restart(NodeId(2));
    lab.run_for(Span::secs(2));
    (0..36).for_each(|_| rewrite(&mut lab, actor, 3_000_000));
    let sent = burst(&mut lab, actor, 500_000, 30_000);
    lab.run_for(ms(500));
    lab.heal(impairment);
    sent.iter().for_each(|sent| lab.expect_delivered(sent));
}

#[test]
fn so_it_does_for_losses_to_end() {
    for bytes in [8_000, 60_000] {
        in_lab(|lab| {
            let lossy = Conditions { loss: 0.2, ..Conditions::PERFECT };
            let impairment = lab.impair(Ends::only([node(0)]), Ends::only([node(1), node(2)]), true, lossy);
            let sent = Vec::from_iter((0..4).flat_map(|_| {
                lab.run_for(ms(400));
                burst(lab, carrier(0, 7), bytes, 30_000)
            }));
            lab.heal(impairment);
            sent.iter().for_each(|sent| lab.expect_delivered(sent));
        });
    }
}

#[test]
fn a_burst_is_refused_by_disks_that_are_full_or_stay_behind() {
    let short = DiskRoom { free: 36 << 20, unsaved: 0 };
    for (room, lasts, deadline) in [(short, 500, 20_000), (BEHIND, 1_500, 2_000), (BEHIND, 16_000, 600_000)] {
        in_lab(|lab| {
            let sent = burst_beside(lab, room, ms(lasts), 50_000, deadline);
            let outcome = lab.outcome(&sent[0]);
            assert!(matches!(outcome, Outcome::Refused(Reason::Overloaded { .. })), "{outcome:?}");
        });
    }
}
