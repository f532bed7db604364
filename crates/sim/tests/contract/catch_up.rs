//! A replica that is far behind, and disks that are nearly full.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
};

use tidegate_proto::*;
use tidegate_sim::{DiskImage, Rng};

use crate::lab::*;

const MB: usize = 1_000_000;

/// Gives a planner of node 0 a new state of this size.
fn rewrite(lab: &mut Lab, slot: u32, bytes: usize, priority: Priority) -> Outcome {
    rewrite_on(lab, slot, bytes, terms(priority, 5_000))
}

fn rewrite_on(lab: &mut Lab, slot: u32, bytes: usize, terms: Terms) -> Outcome {
    let (letter, seed) = (lab.work(planner(0, slot), ms(1), Span::ZERO), lab.now().0 as u64);
    lab.script(&letter, move |_, state| {
        state.ballast = vec![0; bytes];
        Rng::with_seed(seed).fill(&mut state.ballast);
    });
    let sent = lab.send(&letter, terms);
    lab.outcome(&sent)
}

/// Node 2 is about to come back empty, to 6 MB of planners' state.
fn wipe(lab: &mut Lab) {
    for slot in (0..6).cycle().take(12) {
        assert!(matches!(rewrite(lab, slot, MB, Priority::Normal), Outcome::Delivered(_)));
    }
    lab.kill(node(2));
    lab.run_for(Span::secs(2));
    lab.replace_disk(NodeId(2), DiskImage::default());
}

/// Each process sends through a queue of 50 ms. Gives the count of the bytes that all have sent.
fn narrow_links(lab: &mut Lab, mbit: i64) -> Rc<Cell<usize>> {
    let (free_at, sent) = (RefCell::new(BTreeMap::new()), Rc::new(Cell::new(0)));
    let (counted, now) = (sent.clone(), lab.true_clock());
    lab.queue_sends(move |from, _, bytes| {
        let mut free_at = free_at.borrow_mut();
        let free_at = free_at.entry(from).or_insert(Span::ZERO);
        let waits = (*free_at - now.now()).max(Span::ZERO) + Span(bytes as i64 * 8_000 / mbit);
        counted.set(counted.get() + bytes);
        (waits < ms(50)).then(|| *free_at = now.now() + waits).map(|()| waits)
    });
    sent
}

fn has_caught_up(lab: &Lab) -> bool {
    let shards = lab.status(NodeId(2)).expect("it runs").shards;
    shards.iter().all(|shard| shard.role != Role::Recovering && shard.out.is_none())
}

fn committed(lab: &Lab, node: u32) -> u64 {
    let shards = lab.status(NodeId(node)).expect("it runs").shards;
    shards.iter().find(|status| status.shard == planner(0, 0).shard).expect("it is a member").committed
}

#[test]
fn an_empty_node_catches_up_over_a_narrow_link_and_no_stop_waits() {
    in_lab(|lab| {
        wipe(lab);
        let sent = narrow_links(lab, 20);
        lab.keep_stopping(0, Span::secs(1));
        let (usual, began) = (sent.replace(0), lab.now());
        lab.restart(NodeId(2));
        while !has_caught_up(lab) {
            assert!(lab.now() - began < Span::secs(10));
            lab.keep_stopping(0, ms(100));
        }
        // With three replicas, stops cost up to twice what they did with two.
        let besides = 2 * usual * ((lab.now() - began).0 / ms(1).0) as usize / 1000;
        assert!((6 * MB..6 * MB * 13 / 10 + besides).contains(&sent.get()), "{} and {besides}", sent.get());
    });
}

#[test]
fn a_transfer_goes_on_where_it_was_after_a_pause_a_cut_or_a_new_leader() {
    let upsets: [fn(&mut Lab); 3] = [
        |lab| {
            lab.pause(node(2));
            lab.run_for(Span::secs(3));
            lab.resume(node(2));
        },
        |lab| {
            let cut = lab.partition([node(2)]);
            lab.run_for(Span::secs(3));
            lab.heal(cut);
        },
        |lab| {
            lab.resign(NodeId(0));
            lab.run_for(ms(200));
            assert_eq!(lab.leaders(planner(0, 0).shard), [NodeId(1)]);
        },
    ];
    for upset in upsets {
        in_lab(|lab| {
            wipe(lab);
            let sent = narrow_links(lab, 20);
            lab.restart(NodeId(2));
            while sent.get() < 4 * MB {
                lab.send_note(planner(0, 7), control(1_000));
                lab.run_for(ms(50));
            }
            upset(lab);
            for _ in 0..200 {
                if !has_caught_up(lab) {
                    lab.send_note(planner(0, 7), control(1_000));
                    lab.run_for(ms(50));
                }
            }
            assert!(has_caught_up(lab) && sent.get() < 9 * MB, "{} bytes", sent.get());
        });
    }
}

#[test]
fn a_transfer_goes_on_after_either_end_restarts() {
    for restarted in [&[2][..], &[0], &[0, 1], &[0, 1, 2]] {
        Lab::new(1, |_| {}).run(|lab| {
            wipe(lab);
            let sent = narrow_links(lab, 20);
            lab.restart(NodeId(2));
            while sent.get() < 4 * MB {
                lab.send_note(planner(0, 7), control(1_000));
                lab.run_for(ms(50));
            }
            restarted.iter().for_each(|&number| lab.cut_power(NodeId(number)));
            lab.run_for(ms(300));
            restarted.iter().for_each(|&number| lab.restart(NodeId(number)));
            for _ in 0..200 {
                if !has_caught_up(lab) {
                    lab.send_note(planner(0, 7), control(1_000));
                    lab.run_for(ms(50));
                }
            }
            assert!(has_caught_up(lab) && sent.get() < 9 * MB, "{} bytes with {restarted:?}", sent.get());
            lab.run_for(Span::secs(1));
            assert!(lab.copy_disk(NodeId(2)).shards.values().all(|shard| shard.stash.is_empty()));
        });
    }
}

/// Node 2 comes back empty, over links that are slower than the writes.
fn restart_far_behind(lab: &mut Lab) {
    wipe(lab);
    let slow = tidegate_sim::Conditions { delay: ms(40), ..tidegate_sim::Conditions::PERFECT };
    lab.impair_each(
        move |from, to| if [from, to].contains(&node(2)) { slow } else { tidegate_sim::Conditions::PERFECT },
    );
    lab.restart(NodeId(2));
    lab.run_for(Span::secs(1));
}

#[test]
fn patient_writes_that_outrun_a_replica_go_at_its_pace_and_let_it_recover() {
    Lab::new(1, |_| {}).run(|lab| {
        restart_far_behind(lab);
        let write = |lab: &mut Lab, count| {
            for _ in 0..count {
                let outcome = rewrite(lab, 0, MB, Priority::Bulk);
                assert!(matches!(outcome, Outcome::Delivered(_)), "{outcome:?}");
            }
            committed(lab, 0) - committed(lab, 2)
        };
        write(lab, 50);
        assert!(!has_caught_up(lab));
        let lag = write(lab, 50);
        assert!(has_caught_up(lab));
        // The writes now go at the replica's pace, so it falls no further behind.
        assert!(write(lab, 100) < lag + 100 && has_caught_up(lab));
        lab.run_for(Span::secs(30));
        assert!(has_caught_up(lab) && committed(lab, 2) + 100 > committed(lab, 0));
    });
}

#[test]
fn writes_that_outrun_a_replica_are_refused_until_it_has_caught_up() {
    Lab::new(1, |_| {}).run(|lab| {
        restart_far_behind(lab);
        // Each waits for half of its time first, and with seconds of that the replica would catch up meanwhile.
        let hasty = terms(Priority::Bulk, 300);
        let is_refused = |outcome| matches!(outcome, Outcome::Refused(Reason::Overloaded { .. }));
        let refused = (0..200).find(|_| is_refused(rewrite_on(lab, 0, MB, hasty)));
        assert!(refused.is_some_and(|after| after > 50), "{refused:?}");
        assert!(matches!(rewrite(lab, 0, MB, Priority::Control), Outcome::Delivered(_)));
        lab.run_for(Span::secs(30));
        assert!(matches!(rewrite(lab, 0, MB, Priority::Bulk), Outcome::Delivered(_)));
        assert!(has_caught_up(lab) && committed(lab, 2) + 100 > committed(lab, 0));
    });
}

#[test]
fn a_restarted_replica_knows_its_commit_and_needs_no_snapshot() {
    in_lab(|lab| {
        for _ in 0..2 {
            (0..8).for_each(|slot| _ = rewrite(lab, slot, 3 * MB, Priority::Normal));
        }
        lab.run_for(Span::secs(2));
        rewrite(lab, 0, MB / 2, Priority::Normal);
        lab.run_for(ms(200));
        let before = committed(lab, 2);
        lab.cut_power(NodeId(2));
        rewrite(lab, 1, 5 * MB / 2, Priority::Normal);
        lab.run_for(Span::secs(3));
        lab.restart(NodeId(2));
        assert!(committed(lab, 2) + 10 > before);
        let sent = lab.totals().bytes;
        lab.run_for(Span::secs(2));
        assert!(has_caught_up(lab) && lab.totals().bytes - sent < 4 * MB as u64);
    });
}

fn leave_free(lab: &mut Lab, nodes: &[u32], mib: u64) {
    nodes.iter().for_each(|&node| lab.report_room(NodeId(node), DiskRoom { free: mib << 20, unsaved: 0 }));
    lab.run_for(Span::secs(2));
}

/// How many of control, normal and bulk are delivered. The rest are refused, and stops are on time.
fn priorities_served(lab: &mut Lab) -> usize {
    lab.keep_stopping(0, ms(50));
    let served =
        [Priority::Control, Priority::Normal, Priority::Bulk].map(|it| match rewrite(lab, 0, 100, it) {
            Outcome::Delivered(_) => true,
            Outcome::Refused(Reason::Overloaded { .. }) => false,
            other => panic!("{other:?}"),
        });
    assert!(served.is_sorted_by(|higher, lower| higher >= lower), "{served:?}");
    served.into_iter().filter(|&served| served).count()
}

#[test]
fn disks_that_fill_refuse_the_lowest_priorities_first_and_never_a_stop() {
    // Whoever leads, it needs one of the others.
    for nodes in [&[0, 1, 2][..], &[1, 2], &[0, 1]] {
        in_lab(|lab| {
            for (mib, served) in [(44, 2), (36, 1), (24, 0), (0, 0), (500, 3)] {
                leave_free(lab, nodes, mib);
                assert_eq!(priorities_served(lab), served, "with {mib} MiB on {nodes:?}");
                let troubles = lab.observation(NodeId(1)).expect("it runs").troubles;
                lab.run_for(Span::secs(1));
                assert!(served == 3 || troubles.iter().any(|trouble| trouble.name == "disk_short"));
            }
        });
    }
}

#[test]
fn one_full_disk_is_left_behind_and_catches_up_once_it_has_room() {
    for full in [0, 2] {
        in_lab(|lab| {
            leave_free(lab, &[full], 24);
            let entries =
                |lab: &Lab, node| lab.copy_disk(NodeId(node)).shards[&planner(0, 0).shard].entries.clone();
            let before = entries(lab, full);
            assert_eq!(priorities_served(lab), 3);
            assert_eq!(entries(lab, full), before);
            leave_free(lab, &[full], 500);
            assert_eq!(entries(lab, full).last(), entries(lab, 1).last());
        });
    }
}

#[test]
fn a_follower_with_room_does_not_speak_for_a_full_one_until_it_has_caught_up() {
    in_lab(|lab| {
        wipe(lab);
        narrow_links(lab, 20);
        // Beside a snapshot of 6 MB, that is room for control.
        leave_free(lab, &[1], 42);
        lab.restart(NodeId(2));
        lab.run_for(Span::secs(1));
        assert!(!has_caught_up(lab) && priorities_served(lab) == 1);
        lab.run_for(Span::secs(8));
        assert_eq!(priorities_served(lab), 3);
    });
}

#[test]
fn a_follower_that_was_left_behind_is_not_counted_on_as_soon_as_it_has_room() {
    in_lab(|lab| {
        leave_free(lab, &[2], 36);
        (0..6).for_each(|slot| _ = rewrite(lab, slot, MB, Priority::Normal));
        narrow_links(lab, 20);
        leave_free(lab, &[1], 500);
        lab.report_room(NodeId(2), DiskRoom { free: 500 << 20, unsaved: 0 });
        lab.run_for(ms(200));
        lab.report_room(NodeId(1), DiskRoom { free: 36 << 20, unsaved: 0 });
        lab.run_for(ms(200));
        let (lag, outcome) = (committed(lab, 0) - committed(lab, 2), rewrite(lab, 7, 100, Priority::Normal));
        assert!(matches!(outcome, Outcome::Refused(_)), "{outcome:?}, {lag} entries behind");
        leave_free(lab, &[1], 500);
    });
}

#[test]
fn nodes_that_restart_on_full_disks_recover_once_there_is_room() {
    for seed in 1..=6 {
        Lab::new(seed, |_| {}).run(|lab| {
            let mut rng = Rng::with_seed(seed);
            let mut write_for = |lab: &mut Lab, most_ms: u32| {
                for _ in 0..rng.u32(..most_ms / 20) {
                    let (letter, seed) = (lab.work(planner(0, rng.u32(..6)), ms(1), Span::ZERO), rng.u64(..));
                    lab.script(&letter, move |_, state| {
                        state.ballast = vec![0; 100_000];
                        Rng::with_seed(seed).fill(&mut state.ballast);
                    });
                    lab.send(&letter, terms(Priority::Normal, 1_000));
                    lab.run_for(ms(20));
                }
            };
            let fill = |lab: &mut Lab, number| {
                lab.report_room(NodeId(number), DiskRoom { free: 6 << 20, unsaved: 0 })
            };
            for number in 0..3 {
                write_for(lab, 1500);
                fill(lab, (number + seed as u32) % 3);
            }
            for number in 0..3 {
                write_for(lab, 3000);
                lab.kill(node(number));
                write_for(lab, 60);
                lab.restart(NodeId(number));
                write_for(lab, 300);
                fill(lab, number);
            }
            write_for(lab, 3000);
            leave_free(lab, &[0, 1, 2], 500);
            lab.await_settled(Span::secs(20));
            assert_eq!(priorities_served(lab), 3);
        });
    }
}
