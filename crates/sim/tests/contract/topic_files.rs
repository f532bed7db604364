//! Older records lie in files, apart for each topic. They outlast what the shard's state does, and take no memory.

use std::sync::Arc;

use tidegate_proto::{history::Gap, *};
use tidegate_sim::DiskImage;

use crate::{
    lab::*,
    seats::{CHANGES, REPLACE_AFTER, make_one_zone},
    topics::{Found, Reader, all_of, deliver},
};

/// Node 0's planners, on nodes 0, 1 and 2.
pub(crate) const SHARD: ShardId = ShardId(1);

/// About 70 kB each, of two topics and uneven sizes.
pub(crate) fn fill(lab: &mut Lab, count: usize) -> Vec<Found> {
    let topic = |at: usize| if at % 7 == 3 { "moves" } else { "scans" };
    let all = (0..count).map(|at| deliver(lab, planner(0, 0), topic(at), at * 7_919 % 140_000)).collect();
    lab.run_for(Span::secs(1));
    all
}

pub(crate) fn read(lab: &mut Lab, pattern: &str, patience: Span) -> Vec<Found> {
    let reader = Reader::start(lab, all_of(pattern));
    lab.run_for(patience);
    lab.kill(Peer::Client(reader.client));
    reader.found(SHARD)
}

fn files(lab: &Lab, node: u32) -> usize {
    lab.copy_disk(NodeId(node)).topic_files.keys().filter(|(shard, _)| *shard == SHARD).count()
}

pub(crate) fn is_incomplete(lab: &Lab, node: u32) -> bool {
    let troubles = lab.observation(NodeId(node)).unwrap().troubles;
    troubles.iter().any(|it| it.name == "records_incomplete" && it.stands)
}

#[test]
fn a_reader_that_was_down_gets_every_record_and_the_state_holds_next_to_none() {
    Lab::new(1, |_| {}).run(|lab| {
        let mut reader = Reader::start(lab, all_of("*"));
        let mut all = fill(lab, 5);
        lab.kill(Peer::Client(reader.client));
        all.extend(fill(lab, 400));
        for node in 0..3 {
            let disk = lab.copy_disk(NodeId(node));
            let state = disk.shards[&SHARD].snapshot.as_ref().unwrap().bytes.len();
            let filed: usize = disk.topic_files.values().map(|it| it.len()).sum();
            assert!(state < 3 << 20 && filed > 25 << 20, "{state} {filed}");
        }
        reader.restart(lab);
        lab.keep_stopping(0, Span::secs(2));
        assert_eq!(reader.found(SHARD), all);
        let moves = (0..5).chain(0..400).zip(all).filter(|(at, _)| at % 7 == 3).map(|(_, it)| it);
        assert_eq!(read(lab, "moves", ms(500)), Vec::from_iter(moves));
    });
}

#[test]
fn one_topic_pushes_out_no_other_and_each_has_its_own_time() {
    Lab::new(1, |setup| Arc::make_mut(&mut setup.cluster).settings.topic_bytes = 1 << 20).run(|lab| {
        let kept = [deliver(lab, planner(0, 1), "moves", 0), deliver(lab, planner(0, 1), "moves", 300_000)];
        let brief = deliver(lab, planner(0, 1), "brief", 0);
        assert_eq!(read(lab, "brief", ms(300)), [brief]);
        (0..100).for_each(|_| _ = deliver(lab, planner(0, 0), "scans", 50_000));
        lab.run_for(Span::secs(5));
        assert_eq!(read(lab, "moves", ms(300)), kept);
        assert!(matches!(read(lab, "brief", ms(300))[..], [Err(Gap::Dropped(1..))]));
        assert!(matches!(read(lab, "scans", ms(300))[..], [Err(Gap::Dropped(_)), Ok(_), .., Ok(_)]));
        let bytes = |node| lab.copy_disk(NodeId(node)).topic_files.values().map(|it| it.len()).sum::<usize>();
        assert!((0..3).all(|node| bytes(node) < (1 << 20) + 301_000));
    });
}

#[test]
fn topics_without_number_lose_nothing_in_silence() {
    Lab::new(1, |setup| Arc::make_mut(&mut setup.cluster).settings.keep_records_for = Span::secs(40)).run(
        |lab| {
            let publish = |lab: &mut Lab, name: &str| {
                Vec::from_iter((0..300).map(|at| deliver(lab, planner(0, 0), &format!("{name}/{at}"), 3_000)))
            };
            let first = publish(lab, "a");
            assert_eq!(read(lab, "*", ms(500)), first);
            assert_eq!(read(lab, "a/280", ms(500)), [first[280]]);
            lab.run_for(Span::secs(50));
            let second = publish(lab, "b");
            assert_eq!(read(lab, "*", ms(500)), [&[Err(Gap::Dropped(300))], &second[..]].concat());
            for name in ["a/0", "a/200", "a/299"] {
                assert!(matches!(read(lab, name, ms(300))[..], [Err(Gap::Dropped(_))]), "{name}");
            }
        },
    );
}

#[test]
fn each_disk_is_wiped_in_turn_while_stops_are_on_time() {
    Lab::new(1, |_| {}).run(|lab| {
        let all = fill(lab, 150);
        let count = files(lab, 0);
        for node in [1, 2, 0] {
            lab.replace_disk(NodeId(node), DiskImage::default());
            lab.restart(NodeId(node));
            lab.keep_stopping(0, Span::secs(3));
            assert_eq!(files(lab, node), count);
        }
        assert_eq!(read(lab, "*", Span::secs(1)), all);
    });
}

#[test]
fn a_leader_that_finds_its_files_gone_fetches_them_for_its_reader() {
    Lab::new(1, |_| {}).run(|lab| {
        let all = fill(lab, 60);
        (0..2).for_each(|node| lab.lose_topic_files(NodeId(node)));
        assert_eq!(read(lab, "*", Span::secs(5)), all);
        lab.run_for(Span::secs(62));
        assert!(files(lab, 2) > 0 && (0..2).all(|node| files(lab, node) == files(lab, 2)));
    });
}

#[test]
fn a_reader_waits_for_the_only_node_that_has_a_file_and_is_given_no_gap() {
    Lab::new(1, |_| {}).run(|lab| {
        let all = fill(lab, 40);
        lab.kill(node(2));
        (0..2).for_each(|node| lab.lose_topic_files(NodeId(node)));
        let reader = Reader::start(lab, all_of("*"));
        lab.run_for(Span::secs(8));
        assert!(reader.found(SHARD).is_empty() && is_incomplete(lab, 0));
        lab.restart(NodeId(2));
        lab.run_for(Span::secs(8));
        assert_eq!(reader.found(SHARD), all);
    });
}

#[test]
fn records_stay_in_the_state_until_two_disks_have_their_file() {
    Lab::new(1, |_| {}).run(|lab| {
        (1..3).for_each(|node| lab.refuse_topic_files(NodeId(node), true));
        let all = fill(lab, 40);
        assert!(is_incomplete(lab, 1) && files(lab, 0) > 0);
        lab.replace_disk(NodeId(0), DiskImage::default());
        lab.restart(NodeId(0));
        lab.await_settled(Span::secs(10));
        assert_eq!(read(lab, "*", Span::secs(1)), all);
    });
}

#[test]
fn while_no_file_can_be_written_work_is_refused_before_memory_runs_out_and_stops_are_not() {
    Lab::new(1, |_| {}).run(|lab| {
        (0..3).for_each(|node| lab.refuse_topic_files(NodeId(node), true));
        let all = Vec::from_iter((0..38).map(|_| deliver(lab, planner(0, 0), "scans", 1_000_000)));
        lab.run_for(Span::secs(1));
        let refused = lab.send_note(planner(0, 0), terms(Priority::Bulk, 300));
        assert!(matches!(lab.outcome(&refused), Outcome::Refused(_)));
        (0..3).for_each(|node| lab.refuse_topic_files(NodeId(node), false));
        lab.keep_stopping(0, Span::secs(3));
        let taken = lab.send_note(planner(0, 0), terms(Priority::Bulk, 300));
        lab.expect_delivered(&taken);
        assert_eq!(read(lab, "*", Span::secs(2)), all);
    });
}

#[test]
fn nodes_that_are_drained_and_wiped_at_once_have_handed_every_file_on() {
    Lab::new(1, make_one_zone).run(|lab| {
        let all = fill(lab, 150);
        (3..6).for_each(|node| lab.refuse_topic_files(NodeId(node), true));
        (0..3).for_each(|old| lab.order_all(Order::Replace { old: NodeId(old), new: NodeId(old + 3) }));
        lab.run_for(Span::secs(15));
        assert_eq!(lab.views(SHARD)[0].iter().filter(|&&node| node >= 3).count(), 1);
        (3..6).for_each(|node| lab.refuse_topic_files(NodeId(node), false));
        for _ in 0..300 {
            if lab.views(SHARD) != [[3, 4, 5]; 3] {
                lab.run_for(ms(50));
            }
        }
        (0..3).for_each(|node| lab.replace_disk(NodeId(node), DiskImage::default()));
        assert_eq!(read(lab, "*", Span::secs(10)), all);
    });
}

#[test]
fn members_that_are_replaced_in_their_absence_keep_their_files_until_the_newcomers_have_them() {
    Lab::new(1, make_one_zone).run(|lab| {
        let all = fill(lab, 60);
        (3..6).for_each(|node| lab.refuse_topic_files(NodeId(node), true));
        for old in 0..3 {
            lab.kill(node(old));
            lab.run_for(REPLACE_AFTER + CHANGES);
        }
        (0..3).for_each(|old| lab.order_all(Order::Replace { old: NodeId(old), new: NodeId(old + 3) }));
        assert_eq!(lab.views(SHARD), [[3, 4, 5]; 3]);
        (0..3).for_each(|old| lab.restart(NodeId(old)));
        lab.run_for(Span::secs(20));
        assert!((0..3).all(|old| files(lab, old) > 0));
        (3..6).for_each(|node| lab.refuse_topic_files(NodeId(node), false));
        lab.run_for(Span::secs(15));
        assert!((0..3).all(|old| files(lab, old) == 0));
        assert_eq!(read(lab, "*", Span::secs(1)), all);
    });
}

#[test]
fn a_backup_has_the_files_of_its_cut_though_they_leave_the_retention_meanwhile() {
    let lab = &mut Lab::new(1, |setup| Arc::make_mut(&mut setup.cluster).settings.topic_bytes = 8 << 20);
    let all = fill(lab, 100);
    let (client, backup) = lab.begin_backup(Grant::everything());
    assert!(lab.run_until(Span::secs(1), |_| backup.borrow().shards.contains_key(&SHARD)));
    let slow = lab.impair_each(move |_, to| tidegate_sim::Conditions {
        loss: if to == Peer::Client(client) { 0.1 } else { 0.0 },
        ..tidegate_sim::Conditions::PERFECT
    });
    fill(lab, 100);
    assert!(!backup.borrow().is_whole);
    lab.heal(slow);
    assert!(lab.run_until(Span::secs(10), |_| backup.borrow().is_whole));
    lab.restore(&backup.borrow());
    lab.nodes().for_each(|node| lab.restart(node));
    lab.await_settled(Span::secs(10));
    assert_eq!(read(lab, "*", Span::secs(1)), [&all[..], &[Err(Gap::Restored)]].concat());
}

#[test]
fn a_backup_that_takes_nothing_keeps_only_the_files_of_its_cut_and_not_for_long() {
    let lab = &mut Lab::new(1, |setup| Arc::make_mut(&mut setup.cluster).settings.topic_bytes = 16 << 20);
    let on_disk = |lab: &Lab| {
        let bytes = |node| lab.copy_disk(NodeId(node)).topic_files.values().map(|it| it.len()).sum::<usize>();
        (0..3).map(bytes).max().unwrap()
    };
    fill(lab, 300);
    let (at_cut, stuck) = (on_disk(lab), lab.add_client(Grant::everything()));
    lab.with_client(stuck, |client, now| client.begin_backup(now));
    fill(lab, 900);
    lab.run_for(Span::secs(2));
    let while_stuck = on_disk(lab);
    lab.run_for(Span::secs(35));
    let spared = while_stuck - on_disk(lab);
    assert!((at_cut / 2..=at_cut).contains(&spared), "{spared} bytes for a cut of {at_cut}");
    assert!(crate::backups::back_up(lab).setbacks.is_empty());
    let next = lab.with_client(stuck, |client, _| client.poll_backup());
    assert!(matches!(next, Some(Err((_, backup::Setback::Untaken)))));
}
