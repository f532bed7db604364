//! Shards that a first version puts on retired nodes. Later versions put none there.

use std::{ops::Range, sync::Arc};

use tidegate_proto::*;
use tidegate_sim::{Setup, World};

use crate::{lab::*, puppet::*};

const SHARD: ShardId = ShardId(6);

/// One zone of two cells, and a spare. These nodes are gone.
fn started(seed: u64, retired: Range<u32>) -> World {
    let mut cluster = cluster(NODES);
    cluster.nodes.push(cluster.nodes[0].clone());
    cluster.nodes.iter_mut().for_each(|node| node.zone = "zone".into());
    cluster.retired.extend(retired.clone().map(NodeId));
    let puppets = Puppets::default();
    let mut setup = Setup::new(seed, Arc::new(cluster), Arc::new(puppets.clone()));
    setup.true_clock = puppets.true_clock.clone();
    let mut world = World::new(setup);
    retired.for_each(|number| world.kill(node(number)));
    world
}

fn blackout(world: &mut World, lost: &[NodeId]) {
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
fn one_whose_three_nodes_are_all_retired_waits_since_every_copy_may_be_on_them() {
    for seed in 1..=3 {
        let mut world = started(seed, 3..6);
        for _ in 0..2 {
            assert!(!stops(&mut world));
            assert!(world.leaders(SHARD).is_empty() && world.leaders(ShardId(0)).len() == 1);
            blackout(&mut world, &[]);
        }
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
fn no_order_starts_it() {
    let mut world = started(1, 3..6);
    order_start(&mut world, Grant::everything());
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
            blackout(&mut world, &[]);
        }
    }
}
