//! Equipment does not wait for planners' data.

use std::{fs, process::Command};

use tidegate_node::{Error, NodeHandle, Starting};
use tidegate_proto::{Outcome, Pool, Role};

use crate::fixture::*;

fn planners_role(node: &NodeHandle) -> Role {
    let shards = node.status().expect("the node runs").node.shards;
    shards.iter().find(|shard| shard.pool == Pool::Planning).unwrap().role
}

#[test]
fn stops_are_served_while_planners_are_being_read_and_a_damaged_copy_is_replaced() {
    let site = Site::with_planners();
    let (nodes, client) = (site.start_all(), site.client());
    let snapshot_of = |at: usize| {
        let files = fs::read_dir(site.dir.path().join(format!("{at}/planning"))).unwrap().flatten();
        let mut snapshots = files.filter(|file| file.path().extension().is_some_and(|it| it == "snapshot"));
        snapshots.find(|file| file.metadata().is_ok_and(|it| it.len() > 5 << 20)).map(|file| file.path())
    };
    let (mut turns, mut slots) = (0, PLANNERS.into_iter().cycle());
    eventually("every node has a large snapshot", || {
        let planner = slots.next().unwrap();
        let outcome = client.outcome(client.send_to(planner, 0, GROW, &[]));
        turns += u64::from(planner == PLANNERS[0] && matches!(outcome, Outcome::Delivered(_)));
        (0..3).all(|at| snapshot_of(at).is_some())
    });
    drop(nodes);

    // A pipe in the snapshot's place stands for a read that takes as long as the test likes.
    let started = [0, 1, 2].map(|at| {
        let (starting, ()) = Starting::new(site.setup(at), |_| Ok::<_, Error>(((), None))).unwrap();
        let path = snapshot_of(at).unwrap();
        let bytes = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
        (starting.run(&[]).unwrap(), path, bytes)
    });
    eventually("equipment has a leader", || started.iter().any(|(node, ..)| role(node) == Role::Leader));
    let client = site.client();
    client.assert_delivers(STOP, 8);
    assert!(started.iter().all(|(node, ..)| planners_role(node) == Role::Recovering));

    for (at, (_, path, bytes)) in started.iter().enumerate() {
        fs::write(path, &bytes[usize::from(at == 2)..]).unwrap();
    }
    eventually("all have the planners", || {
        started.iter().all(|(node, ..)| planners_role(node) != Role::Recovering)
    });
    assert_eq!(client.count_of(PLANNERS[0], 0), turns + 1);
    assert_ne!(snapshot_of(2).unwrap(), started[2].1);
}
