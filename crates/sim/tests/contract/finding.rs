//! Clients with narrow keys find a shard that has left the nodes on which the cluster file puts it.

use std::sync::Arc;

use tidegate_proto::{
    inquiry::{Freshness, Query},
    *,
};

use tidegate_sim::World;

use crate::{lab::*, seats::*};

fn key_for(target: &str) -> Grant {
    let (targets, endpoints) = (Some(vec![target.into()]), Some(Vec::new()));
    Grant { targets, endpoints, operator: false, ..Grant::everything() }
}

/// These nodes are replaced by spares in the zone of nodes 1 and 2, and switched off.
fn after_renewal(adjust: impl FnOnce(&mut Cluster), renewed: &[u32], test: impl FnOnce(&mut Lab)) {
    let lab = Lab::new(1, |setup| {
        let cluster = Arc::make_mut(&mut setup.cluster);
        let spare = NodeSpec { name: "spare".into(), ..cluster.nodes[1].clone() };
        cluster.nodes.extend([spare.clone(), spare.clone(), spare]);
        adjust(cluster);
    });
    lab.run(|lab| {
        for &old in renewed {
            lab.order_all(Order::Replace { old: NodeId(old), new: NodeId(NODES + old) });
            lab.run_for(CHANGES * 2);
            assert!(lab.views(SHARD).iter().all(|members| !members.contains(&old)));
            lab.cut_power(NodeId(old));
        }
        lab.run_for(Span::secs(1));
        test(lab);
    });
}

#[test]
fn a_new_button_finds_its_shard_before_it_sends_though_that_borrows_nodes() {
    for zone in ["zone-0", "alone"] {
        after_renewal(
            |cluster| cluster.nodes[0].zone = zone.into(),
            &[1, 2, 0],
            |lab| {
                let button = lab.add_client(key_for("Equipment-0-0"));
                lab.run_for(Span::secs(2));
                assert!(lab.with_client(button, |client, _| client.nodes_connected()) >= 2, "{zone}");
            },
        );
    }
}

#[test]
fn a_new_button_does_not_wait_for_nodes_that_are_retired() {
    for renewed in [&[0, 1, 2][..], &[0, 2]] {
        after_renewal(
            |_| {},
            renewed,
            |lab| {
                let retired = renewed.iter().copied().map(NodeId).collect();
                let layout = Arc::new(Cluster { retired, ..lab.cluster().clone() });
                let button = lab.add_client(key_for("Equipment-0-0"));
                lab.with_client(button, |client, _| client.set_layout(layout, Edition::default()));
                lab.run_for(ms(25));
                assert!(lab.with_client(button, |client, _| client.can_stop(SHARD)), "{renewed:?}");
            },
        );
    }
}

#[test]
fn a_reader_finds_a_shard_that_its_key_does_not_name() {
    after_renewal(
        |_| {},
        &[0, 1, 2],
        |lab| {
            let reader = lab.add_client(Grant { reads: true, ..key_for("Equipment-3-0") });
            lab.with_client(reader, |client, _| client.inquire(SHARD, Query::Stops, Freshness::Any));
            lab.run_for(Span::secs(4));
            let reply = lab.with_client(reader, |client, _| client.poll_reply());
            assert!(matches!(reply, Some((_, Ok(_)))), "{reply:?}");
        },
    );
}

#[test]
fn a_new_button_gets_the_roll_from_an_owner_s_leader_that_the_file_does_not_name() {
    let (name, members) = ("zone".into(), vec![carrier(0, 0)]);
    let set = DynamicSet { name, founders: members.clone(), candidates: members, owners: vec![SHARD] };
    let with_set = |cluster: &mut Cluster| _ = cluster.dynamic_sets.insert(SetId(0), set);
    after_renewal(with_set, &[0], |lab| {
        let spare = lab.views(SHARD)[0][2];
        lab.order_as(lab.client, SHARD, Order::MoveTo(NodeId(spare)));
        lab.run_for(CHANGES);
        assert_eq!(lab.leaders(SHARD), [NodeId(spare)]);
        let button = lab.add_client(key_for("zone"));
        lab.run_for(Span::secs(2));
        assert!(lab.with_client(button, |client, now| client.has_rolls(now)));
    });
}

#[track_caller]
fn expect_stop_from(lab: &mut Lab, button: ClientId) {
    let stop = lab.stop(carrier(0, 0));
    World::send(lab, button, [stop], Together::Independent, terms(Priority::Safety, 20));
    lab.run_for(ms(200));
    let outcome = lab.journal(button).reports.pop().map(|(_, report)| report.outcome);
    assert!(matches!(outcome, Some(Outcome::Delivered(_))), "{outcome:?}");
}

#[test]
fn an_idle_button_that_knew_only_one_follower_outlives_it() {
    after_renewal(
        |_| {},
        &[0, 1],
        |lab| {
            lab.order_as(lab.client, SHARD, Order::MoveTo(NodeId(NODES)));
            lab.run_for(CHANGES);
            let button = lab.add_client(key_for("Equipment-0-0"));
            lab.run_for(Span::secs(3));
            lab.cut_power(NodeId(2));
            lab.run_for(ms(100));
            expect_stop_from(lab, button);
        },
    );
}

#[test]
fn an_actor_s_first_stop_finds_a_shard_that_has_moved_in_another_zone() {
    after_renewal(
        |_| {},
        &[0, 1, 2],
        |lab| {
            for home in 3..NODES {
                let (order, stop) = (lab.stop(carrier(home, 0)), lab.stop(carrier(0, home)));
                lab.relay(&order, &stop, terms(Priority::Safety, 20));
                lab.send(&order, terms(Priority::Safety, 100));
                lab.run_for(ms(300));
                assert!(lab.turn_of(&stop).is_some(), "from node {home}");
            }
        },
    );
}

#[test]
fn so_it_does_soon_if_its_node_was_cut_off_while_the_shard_moved() {
    let lab = Lab::new(1, |setup| {
        let cluster = Arc::make_mut(&mut setup.cluster);
        cluster.nodes.extend(vec![NodeSpec { name: "spare".into(), ..cluster.nodes[1].clone() }; 9]);
    });
    lab.run(|lab| {
        let cut = lab.partition((3..NODES).map(node));
        for old in 0..3 {
            lab.order_all(Order::Replace { old: NodeId(old), new: NodeId(NODES + old) });
            lab.run_for(CHANGES * 2);
        }
        (0..3).chain(NODES + 3..NODES + 9).for_each(|off| lab.cut_power(NodeId(off)));
        lab.run_for(Span::secs(20));
        lab.heal(cut);
        let (order, stop) = (lab.stop(carrier(3, 0)), lab.stop(carrier(0, 0)));
        lab.relay(&order, &stop, terms(Priority::Safety, 100));
        lab.send(&order, terms(Priority::Safety, 100));
        lab.run_for(ms(300));
        assert!(lab.turn_of(&stop).is_some());
    });
}
