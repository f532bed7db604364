//! Shards whose members all answer, and that have lost one disk at most, need no operator.

use std::{cell::Cell, rc::Rc, sync::Arc};

use fastrand::Rng;
use tidegate_proto::*;
use tidegate_sim::{Conditions, DiskImage, Ends, World};

use crate::{lab::*, seats::*};

/// Node 0 loses the end of its log, and an election goes on without it. Before node 2 has an entry of the new term,
/// node 0 is given a copy that has that end. Two logs then disagree, and the third agrees with both. Node 2 may restart
/// meanwhile, or all may, again and again, each time just as it has voted in a further election.
#[test]
fn an_end_that_never_counted_gives_way_to_the_election_that_went_on_without_it() {
    let mut ties = [0; 4];
    for (seed, restarts) in (1..=20).flat_map(|seed| (0..4).map(move |restarts| (seed, restarts))) {
        let mut lab = Lab::new(seed, |_| {});
        let short = lab.copy_disk(NodeId(0));
        lab.stop_crane();
        lab.run_for(ms(50));
        (1..3).for_each(|number| lab.kill(node(number)));
        lab.send_stop([carrier(0, 0)]);
        lab.run_for(ms(5));
        lab.kill(node(0));
        let long = lab.copy_disk(NodeId(0));
        lab.replace_disk(NodeId(0), short);
        (0..3).for_each(|number| lab.restart(NodeId(number)));
        // A vote writes the term's epoch, with which the replica's note on its disk begins.
        let epoch = |world: &World| world.copy_disk(NodeId(2)).shards[&SHARD].meta[0];
        let before = epoch(&lab);
        assert!(lab.run_until(CHANGES, |world| epoch(world) > before), "node 2 did not vote");
        let cut = lab.impair(Ends::only([node(1)]), Ends::only([node(2)]), true, Conditions::CUT);
        lab.run_for(ms(20));
        if lab.leaders(SHARD) != [NodeId(1)] {
            continue;
        }
        lab.kill(node(1));
        lab.heal(cut);
        if restarts > 0 {
            lab.kill(node(2));
        }
        for _ in 1..restarts {
            let before = epoch(&lab);
            (0..3).for_each(|number| lab.kill(node(number)));
            (0..3).for_each(|number| lab.restart(NodeId(number)));
            assert!(lab.run_until(CHANGES, |world| epoch(world) > before), "node 2 did not vote again");
            (0..3).for_each(|number| lab.cut_power(NodeId(number)));
        }
        lab.replace_disk(NodeId(0), long);
        (0..3).for_each(|number| lab.restart(NodeId(number)));
        lab.run_for(CHANGES * 2);
        assert_eq!(lab.leaders(SHARD).len(), 1, "seed {seed}: {:?}", lab.waits());
        ties[restarts] += 1;
    }
    assert!(!ties.contains(&0), "{ties:?}");
}

pub(crate) fn one_shard(seed: u64, nodes: usize) -> Lab {
    Lab::new(seed, |setup| {
        make_one_zone(setup);
        let cluster = Arc::make_mut(&mut setup.cluster);
        cluster.nodes.truncate(nodes);
        cluster.shards.truncate(1);
        cluster.endpoints.clear();
    })
}

/// Node 3 restarts with what `finds` makes of its disk, this long after it was seated. Node 1 loses its disk.
fn restart_newcomer(after: Span, finds: fn(DiskImage) -> DiskImage) -> (Lab, Letter) {
    let mut lab = one_shard(1, 4);
    let stop = lab.stop_crane();
    lab.slow_disk(NodeId(3), ms(20));
    lab.order_as(lab.client, SHARD, Order::Replace { old: NodeId(2), new: NodeId(3) });
    let has_moved = |it: NodeStatus| it.shards[0].members.contains(&NodeId(3));
    assert!(lab.run_until(CHANGES * 3, |world| world.status(NodeId(0)).is_some_and(has_moved)));
    lab.run_for(after);
    [1, 3].into_iter().for_each(|number| lab.cut_power(NodeId(number)));
    let own = finds(lab.copy_disk(NodeId(3)));
    lab.replace_disk(NodeId(3), own);
    lab.replace_disk(NodeId(1), DiskImage::default().restored());
    [1, 3].into_iter().for_each(|number| lab.restart(NodeId(number)));
    lab.run_for(CHANGES * 2);
    (lab, stop)
}

#[test]
fn a_newcomer_that_restarts_beside_a_lost_disk_is_no_second_one_unless_it_is_empty() {
    for after in [0, 1, 2, 5, 10, 21, 25, 30, 45, 100].map(ms) {
        let (mut lab, stop) = restart_newcomer(after, |disk| disk);
        lab.stop_crane();
        lab.expect_kept(&stop);
        let (lab, _) = restart_newcomer(after, |_| DiskImage::default().restored());
        // Until it has been welcomed, the leader knows that it has never served.
        assert!(after < ms(5) || lab.waits().iter().any(|(wait, _)| *wait == Wait::Data), "after {after:?}");
    }
}

/// Members lose power in quick succession, on slow and uneven links and disks. One may lose its disk, again and again.
/// Once they have recovered, any one dies.
fn restart_again_and_again(seed: u64, prepare: fn(&mut Lab)) {
    let (mut lab, mut random) = (one_shard(seed, 3), Rng::with_seed(seed));
    prepare(&mut lab);
    let (stop, unlucky) = (lab.stop_crane(), NodeId(random.u32(..4)));
    let slowest = [100, 1_000, 3_000, 10_000][random.usize(..4)];
    for (from, to) in [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)] {
        let slow = Conditions { delay: Span::micros(random.i64(0..slowest)), ..Conditions::PERFECT };
        lab.impair(Ends::only([node(from)]), Ends::only([node(to)]), true, slow);
        lab.slow_disk(NodeId(from), Span::micros(random.i64(0..slowest)));
    }
    let mut pasts = vec![DiskImage::default().restored()];
    for _ in 0..random.u32(1..6) {
        lab.send_stop([carrier(0, 0)]);
        lab.run_for(Span::micros(random.i64(0..3 * slowest)));
        let survivor = NodeId(random.u32(..5));
        for node in lab.nodes().filter(|&node| node != survivor) {
            lab.cut_power(node);
            if node == unlucky {
                pasts.push(lab.copy_disk(node));
                lab.replace_disk(node, pasts[random.usize(..pasts.len())].clone());
            }
            lab.restart(node);
        }
        lab.run_for(Span::micros(random.i64(0..40_000 + 10 * slowest)));
    }
    lab.run_for(CHANGES * 2);
    assert_eq!((lab.views(SHARD).len(), lab.leaders(SHARD).len()), (3, 1), "seed {seed}: {:?}", lab.waits());
    lab.cut_power(NodeId(random.u32(..3)));
    lab.run_for(ms(random.i64(0..1_500)));
    let last = lab.stop(carrier(0, 0));
    lab.send(&last, terms(Priority::Safety, 1_000));
    lab.run_for(Span::secs(1));
    assert!(lab.turn_of(&last).is_some() && lab.turn_of(&stop).is_some(), "seed {seed}: {:?}", lab.waits());
}

/// `STANDSTILL_SEEDS=1000..4000` runs others.
fn seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("STANDSTILL_SEEDS").unwrap_or("0..50".into());
    let (from, to) = seeds.split_once("..").unwrap();
    from.parse().unwrap()..to.parse().unwrap()
}

#[test]
fn after_any_restarts_a_shard_has_a_leader_and_two_of_its_three_deliver_a_stop() {
    seeds().for_each(|seed| restart_again_and_again(seed, |_| {}));
}

#[test]
fn so_it_does_on_links_of_one_megabit() {
    seeds().for_each(|seed| restart_again_and_again(seed, narrow_links));
}

/// Each node sends 1 Mbit/s, and drops what would wait for over 100 ms.
fn narrow_links(lab: &mut Lab) {
    fn drain(world: &mut tidegate_sim::World, queues: Rc<[Cell<Span>; 3]>) {
        queues.iter().for_each(|it| it.set((it.get() - ms(1)).max(Span::ZERO)));
        world.at(world.now() + ms(1), |world| drain(world, queues));
    }
    let queues = Rc::<[Cell<Span>; 3]>::default();
    drain(lab, queues.clone());
    lab.queue_sends(move |from, _, bytes| {
        let Peer::Node(from) = from else { return Some(Span::ZERO) };
        let queue = &queues[from.0 as usize];
        Some(queue.get() + Span::micros(8 * bytes as i64))
            .filter(|&wait| wait <= ms(100))
            .inspect(|&wait| queue.set(wait))
    });
}
