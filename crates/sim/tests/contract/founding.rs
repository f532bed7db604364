//! Shards that the cluster file puts on retired nodes.

use std::{ops::Range, sync::Arc};

use tidegate_proto::*;
use tidegate_sim::{Setup, World};

use crate::{lab::*, puppet::*};

const SHARD: ShardId = ShardId(6);

/// One zone of two cells, and a spare. These nodes are gone.
fn started(seed: u64, retired: Range<u32>) -> World {
    started_with(seed, retired, &[])
}

/// The `witnesses` saw the second cell's shards appended.
fn started_with(seed: u64, retired: Range<u32>, witnesses: &[u32]) -> World {
    let mut cluster = cluster(NODES);
    cluster.nodes.push(cluster.nodes[0].clone());
    cluster.nodes.iter_mut().for_each(|node| node.zone = "zone".into());
    cluster.retired.extend(retired.clone().map(NodeId));
    let puppets = Puppets::default();
    let mut setup = Setup::new(seed, Arc::new(cluster), Arc::new(puppets.clone()));
    setup.true_clock = puppets.true_clock.clone();
    let appended = |&number| (NODES..2 * NODES).map(move |shard| (NodeId(number), ShardId(shard)));
    setup.appended = witnesses.iter().flat_map(appended).collect();
    let mut world = World::new(setup);
    retired.for_each(|number| world.kill(node(number)));
    world
}

fn full_outage(world: &mut World, lost: &[NodeId]) {
    let running: Vec<_> = world.nodes().filter(|&it| world.is_running(Peer::Node(it))).collect();
    running.iter().for_each(|&node| world.cut_power(node));
    lost.iter().for_each(|&node| world.replace_disk(node, Default::default()));
    running.iter().for_each(|&node| world.restart(node));
}

fn stops(world: &mut World) -> bool {
    let client = world.add_client(Grant::everything());
    world.run_for(Span::secs(3));
    let stop = Letter { to: Address::Actor(carrier(3, 0)), kind: STOP, payload: vec![1; 4].into() };
    world.send(client, vec![stop], Together::Independent, terms(Priority::Safety, 20));
    world.run_for(ms(100));
    world.journal(client).reports.iter().any(|(_, report)| matches!(report.outcome, Outcome::Delivered(_)))
}

#[test]
fn a_new_shard_starts_on_stand_ins_once_its_whole_zone_has_answered_and_keeps_them() {
    for (seed, retired) in (1..=3).flat_map(|seed| (1..=2).map(move |retired| (seed, retired))) {
        let mut world = started(seed, 3..3 + retired);
        world.kill(node(NODES));
        assert!(!stops(&mut world));
        world.restart(NodeId(NODES));
        assert!(stops(&mut world), "seed {seed}, {retired} retired");
        assert!((0..2 * NODES).all(|shard| world.leaders(ShardId(shard)).len() == 1));
        full_outage(&mut world, &[]);
        assert!(stops(&mut world), "seed {seed}, {retired} retired, after a full outage");
    }
}

#[test]
fn one_whose_three_nodes_are_all_retired_waits_since_every_copy_may_be_on_them() {
    for seed in 1..=3 {
        let mut world = started(seed, 3..6);
        for _ in 0..2 {
            assert!(!stops(&mut world));
            assert!(world.leaders(SHARD).is_empty() && world.leaders(ShardId(0)).len() == 1);
            full_outage(&mut world, &[]);
        }
    }
}

#[test]
fn a_new_shard_starts_though_its_three_nodes_are_all_retired() {
    for seed in 1..=3 {
        let mut world = started_with(seed, 3..6, &[0, 1, 2, NODES]);
        world.kill(node(NODES));
        assert!(!stops(&mut world));
        full_outage(&mut world, &[]);
        world.restart(NodeId(NODES));
        assert!(stops(&mut world), "seed {seed}");
        assert!((0..2 * NODES).all(|shard| world.leaders(ShardId(shard)).len() == 1));
        full_outage(&mut world, &[]);
        assert!(stops(&mut world), "seed {seed}, after a full outage");
        let status = world.status(world.leaders(SHARD)[0]).unwrap();
        full_outage(&mut world, &status.shards.iter().find(|it| it.shard == SHARD).unwrap().members);
        assert!(!stops(&mut world), "seed {seed}: it was started anew");
    }
}

#[test]
fn but_only_if_every_node_of_its_zone_saw_it_appended() {
    for doubter in 0..4 {
        let mut witnesses = vec![0, 1, 2, NODES];
        witnesses.remove(doubter);
        let mut world = started_with(1, 3..6, &witnesses);
        assert!(!stops(&mut world));
        assert!((NODES..2 * NODES).all(|shard| world.leaders(ShardId(shard)).is_empty()));
    }
}

/// As `go-on-without` does for one of the retired nodes.
fn order_start(world: &mut World, grant: Grant) {
    let (client, missing) = (world.add_client(grant), NodeId(3));
    for _ in 0..20 {
        let order = Order::GoOnWithout { missing, new: missing };
        world.with_client(client, |client, now| client.order(now, SHARD, order));
        world.run_for(ms(100));
    }
}

#[test]
fn or_on_an_operators_order_if_any_did_and_all_answer() {
    for witnesses in [&[0, 1, 2][..], &[1, 2, NODES], &[0], &[1], &[2], &[NODES]] {
        let mut world = started_with(1, 3..6, witnesses);
        order_start(&mut world, Grant { operator: false, ..Grant::everything() });
        assert!(!stops(&mut world));
        world.kill(node(NODES));
        order_start(&mut world, Grant::everything());
        assert!(!stops(&mut world));
        world.restart(NodeId(NODES));
        order_start(&mut world, Grant::everything());
        assert!(stops(&mut world), "{witnesses:?}");

        let status = world.status(world.leaders(SHARD)[0]).unwrap();
        full_outage(&mut world, &status.shards.iter().find(|it| it.shard == SHARD).unwrap().members);
        order_start(&mut world, Grant::everything());
        assert!(!stops(&mut world), "{witnesses:?}: it was started anew");
    }
}

#[test]
fn no_order_starts_one_that_no_node_saw_appended() {
    let mut world = started(1, 3..6);
    order_start(&mut world, Grant::everything());
    assert!(!stops(&mut world));
    assert!(world.leaders(SHARD).is_empty());
}

#[test]
fn a_shard_that_has_run_is_not_started_anew_when_its_disks_are_lost() {
    let mut world = started(1, 3..4);
    assert!(stops(&mut world));
    let status = world.status(world.leaders(SHARD)[0]).unwrap();
    full_outage(&mut world, &status.shards.iter().find(|it| it.shard == SHARD).unwrap().members);
    assert!(!stops(&mut world));
    assert!(world.leaders(SHARD).is_empty());
}

#[test]
fn a_zone_whose_first_nodes_are_retired_is_not_started_anew_on_empty_disks() {
    for retired in 1..=3 {
        let mut world = started(1, 0..retired);
        for _ in 0..2 {
            assert!(stops(&mut world));
            assert!((0..6).all(|shard| world.leaders(ShardId(shard)).is_empty()), "{retired} retired");
            full_outage(&mut world, &[]);
        }
    }
}
