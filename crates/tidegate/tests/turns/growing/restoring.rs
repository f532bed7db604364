//! The stops that follow a restore.

use tidegate::{Grant, NodeId, prelude::*};
use tidegate_node::layout::{Origin, Registrar, Stored};
use tidegate_proto::{
    Peer, SetId,
    inquiry::{Finding, Query},
    name_hash,
};
use tidegate_sim::DiskImage;

use super::{apart, port::*, with_pairs};

#[test]
fn the_stops_of_a_restore_raise_no_alert_for_gateways_that_are_not_back_yet() {
    for rules in [TRIPS, "", &with_pairs()] {
        let mut port = Port::new(1, rules, |it| it);
        port.world.operator_delay = secs(1).into();
        port.world.kill(Peer::Client(port.gateway));
        let nodes = || (0..7).map(NodeId);
        nodes().for_each(|it| port.world.kill(Peer::Node(it)));
        for it in nodes() {
            let disk = port.world.copy_disk(it).restored();
            port.world.replace_disk(it, disk);
            port.world.restart(it);
        }
        port.run(secs(10));
        assert_eq!(port.failed_stops(), 0, "under {rules}");

        assert!(port.tell(0, &Stop {}, Terms::safety(millis(50))));
        port.run(secs(2));
        assert_eq!(port.failed_stops(), 1, "a button's stop has found no gateway, under {rules}");
    }
}

#[test]
fn a_stop_of_a_fixed_set_that_finds_its_number_taken_is_raised_again_as_that_sets() {
    let mut port = Port::new(1, &with_pairs(), apart);
    let east = || ZONES[1].1.clone().map(NodeId);
    let stop_and_resume = |port: &mut Port| {
        assert!(port.tell(2, &Alarm("west".into()), Terms::control(secs(1))));
        port.run(millis(300));
        assert!(port.tell(2, &Rouse("west".into()), Terms::control(secs(1))));
        port.run(millis(300));
    };
    stop_and_resume(&mut port);
    let disks = Vec::from_iter(east().map(|it| port.world.copy_disk(it).restored()));
    stop_and_resume(&mut port);
    assert_eq!(port.probe(1), [0, 1, 2, 3]);

    let cut = port.isolate_east();
    east().for_each(|it| port.world.kill(Peer::Node(it)));
    east().zip(disks).for_each(|(it, disk)| port.world.replace_disk(it, disk));
    east().for_each(|it| port.world.restart(it));
    port.run(secs(5));
    assert!(port.tell(2, &Alarm("west".into()), Terms::control(secs(1))));
    port.world.heal(cut);
    port.run(secs(5));
    for cart in [0, 1] {
        let shard = port.cart(cart).shard;
        let Some(Finding::Holders(all)) = port.inquire(shard, Query::Holders) else {
            panic!("no stops are listed")
        };
        assert!(all.iter().any(|it| it.set == Some(SetId(name_hash("west")))), "{all:?}");
    }
    assert_eq!(port.probe(2), [0; 0]);
}

fn cart_on(node: &str, sets: &str) -> String {
    carts(1, "w", sets).replace("zone = 'w'", &format!("node = '{node}'"))
}

#[test]
fn a_node_that_starts_on_a_lost_addition_spreads_no_fence_of_that() {
    for seed in 1..=3 {
        let mut port = Port::new(seed, TRIPS, |it| it);
        let (backup, late) = (port.back_up(), NodeId(3));
        port.apply(&cart_on("n0", "'west'"));
        let kept = Stored::restored_with([], &port.agreed()).inherited_by(RESTORE, None);
        port.restore(&backup);
        assert!(port.amend(port.agreed(), port.agreed().revoking("nobody")));
        port.run(secs(1));

        port.world.replace_disk(late, DiskImage { layout: kept.encode(), ..DiskImage::default() });
        port.world.restart(late);
        port.run(secs(2));
        let newcomer = port.add_sender(Grant::everything());
        port.run(secs(1));
        for client in [port.operator, newcomer] {
            let stop = port.broadcast(client, "west", &Stop {}, millis(200));
            assert!(port.succeeds(stop), "seed {seed}");
        }
    }
}

#[test]
fn an_empty_node_takes_a_refusers_version_only_if_its_own_files_are_old() {
    let mut port = Port::new(1, TRIPS, |it| it);
    let old = port.files();
    port.apply(&cart_on("n0", "'west'"));
    let unapplied = deploy(&(port.file.clone() + &cart_on("n1", "")), TRIPS).version();
    for (files, takes_it) in [(old, true), (unapplied, false)] {
        let now = port.world.local_now(node(0));
        let mut registrar = Registrar::new(now, NodeId(0), 1, Stored::default(), files, Origin::Files);
        registrar.take_agreed(now, port.agreed());
        assert_eq!(registrar.stored().agreed.is_some(), takes_it);
    }
}
