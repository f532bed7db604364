//! A replica counts as having the files of its topics only once it has looked, and only while they can be read.

use tidegate_proto::{history::Gap, topics::TopicFile, *};
use tidegate_sim::{DiskImage, Rng};

use crate::{
    lab::*,
    seats::make_one_zone,
    swarm_of_feeds::back_up,
    topic_files::{SHARD, fill, is_incomplete, read},
    topics::{Reader, all_of},
};

/// Those that can be read, the oldest first.
fn sound_files(lab: &Lab, node: NodeId) -> Vec<TopicFile> {
    let files = lab.copy_disk(node).topic_files.into_iter();
    files
        .filter(|((shard, file), rows)| *shard == SHARD && rows.len() as u64 == file.bytes)
        .map(|(it, _)| it.1)
        .collect()
}

fn leaders_answer(lab: &mut Lab, order: Order) -> Option<Seating> {
    let answers = lab.order_as(lab.client, SHARD, order).into_iter().map(|(_, seating)| seating);
    answers.filter(|it| it.shard == SHARD).find(|it| it.role == Role::Leader)
}

/// Whether this node's replica gives `status` no reason to fail.
fn is_healthy(lab: &Lab, node: NodeId) -> bool {
    let own = lab.status(node).and_then(|it| it.shards.into_iter().find(|it| it.shard == SHARD));
    own.is_some_and(|it| it.role != Role::Recovering && !it.is_blank && !it.lacks_files)
        && !is_incomplete(lab, node.0)
}

#[test]
fn whenever_a_drain_succeeds_three_members_have_each_file() {
    for seed in 0..4 {
        Lab::new(seed, make_one_zone).run(|lab| {
            let (mut rng, all) = (Rng::with_seed(seed), fill(lab, 60));
            let files = sound_files(lab, NodeId(0));
            (3..6).for_each(|new| lab.refuse_topic_files(NodeId(new), true));
            (0..3).for_each(|old| lab.order_all(Order::Replace { old: NodeId(old), new: NodeId(old + 3) }));
            (0..3).for_each(|old| lab.order_all(Order::Drain(NodeId(old))));
            let (mut drained, room_from) = (0, rng.u32(300..600));
            for round in 0..1_500 {
                if round % 100 == 50 && round < room_from {
                    let (old, until) = (node(rng.u32(..3)), lab.now() + ms(rng.i64(1_000..2_500)));
                    lab.pause(old);
                    lab.at(until, move |world| world.resume(old));
                }
                (3..6)
                    .filter(|new| round == room_from + new * 20)
                    .for_each(|new| lab.refuse_topic_files(NodeId(new), false));
                let Some(seating) = leaders_answer(lab, Order::Report) else { continue };
                drained = (0..3).filter(|&old| seating.has_left_for_now(NodeId(old))).count();
                for member in seating.members.into_iter().filter(|_| drained > 0) {
                    assert_eq!(sound_files(lab, member), files, "seed {seed}: {seating:?}");
                }
                if drained == 3 {
                    break;
                }
            }
            assert_eq!(drained, 3, "seed {seed}");
            (0..3).for_each(|old| lab.replace_disk(NodeId(old), DiskImage::default()));
            assert_eq!(read(lab, "*", Span::secs(2)), all);
        });
    }
}

#[test]
fn whenever_a_restarted_replica_is_healthy_it_has_each_file() {
    let changes: [fn(&mut DiskImage); 3] = [
        |disk| *disk = DiskImage::default(),
        |disk| disk.topic_files.clear(),
        |disk| disk.topic_files.values_mut().for_each(|rows| *rows = rows[1..].into()),
    ];
    Lab::new(1, |_| {}).run(|lab| {
        let (all, files) = (fill(lab, 60), sound_files(lab, NodeId(0)));
        for (change, node) in changes.into_iter().flat_map(|change| [1, 0].map(|node| (change, NodeId(node))))
        {
            let mut disk = lab.copy_disk(node);
            change(&mut disk);
            lab.replace_disk(node, disk);
            lab.restart(node);
            assert!((0..10_000).any(|_| {
                lab.run_for(ms(1));
                is_healthy(lab, node)
            }));
            assert_eq!(sound_files(lab, node), files);
            lab.await_settled(Span::secs(5));
        }
        assert_eq!(read(lab, "*", Span::secs(1)), all);
    });
}

#[test]
fn files_that_rot_on_two_disks_are_mended_though_nobody_reads_them() {
    Lab::new(1, |_| {}).run(|lab| {
        let (all, files) = (fill(lab, 200), sound_files(lab, NodeId(0)));
        for node in [0, 1].map(NodeId) {
            [files[0], files[files.len() - 1]]
                .into_iter()
                .for_each(|file| lab.damage_topic_file(node, (SHARD, file)));
        }
        lab.run_for(Span::secs(80));
        assert!((0..3).all(|node| sound_files(lab, NodeId(node)) == files));
        lab.replace_disk(NodeId(2), DiskImage::default());
        assert_eq!(read(lab, "*", Span::secs(2)), all);
    });
}

#[test]
fn a_leader_whose_disk_takes_no_files_hands_over_until_it_has_them() {
    Lab::new(1, |_| {}).run(|lab| {
        lab.refuse_topic_files(NodeId(0), true);
        let all = fill(lab, 60);
        lab.keep_stopping(0, Span::secs(6));
        let stand_in = lab.leaders(SHARD);
        assert!(stand_in.len() == 1 && stand_in != [NodeId(0)]);
        assert_eq!(read(lab, "*", Span::secs(1)), all);
        assert!(!lab.run_until(Span::secs(5), |world| world.leaders(SHARD) != stand_in));
        lab.refuse_topic_files(NodeId(0), false);
        lab.await_settled(Span::secs(5));
    });
}

#[test]
fn only_a_file_that_no_node_has_is_given_up_and_it_becomes_an_exact_gap() {
    Lab::new(1, |_| {}).run(|lab| {
        let (all, files) = (fill(lab, 60), sound_files(lab, NodeId(0)));
        (0..3).for_each(|node| lab.damage_topic_file(NodeId(node), (SHARD, files[0])));
        (0..2).for_each(|node| lab.damage_topic_file(NodeId(node), (SHARD, files[2])));
        let mut reader = Reader::start(lab, all_of("*"));
        lab.run_for(Span::secs(8));
        assert!(
            reader.found(SHARD).is_empty() && leaders_answer(lab, Order::Report).unwrap().lost_files == 1
        );
        leaders_answer(lab, Order::GiveUpFiles);
        lab.await_settled(Span::secs(5));
        reader.restart(lab);
        lab.run_for(Span::secs(3));
        let is_lost = |number: usize| (number as u64) < files[0].next && number % 7 != 3;
        let found = reader.found(SHARD);
        let one_by_one = found.iter().flat_map(|found| match *found {
            Err(Gap::Dropped(count)) => vec![None; count as usize],
            found => vec![Some(found)],
        });
        assert!(one_by_one.eq(all.iter().enumerate().map(|(number, it)| (!is_lost(number)).then_some(*it))));
        assert!(read(lab, "moves", Span::secs(1)).iter().all(Result::is_ok));
        assert_eq!(back_up(lab)[0].topic_files.len(), files.len() - 1);
    });
}
