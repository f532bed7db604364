//! A node lets client keys read only while it knows that it lacks no revocation.

use tidegate_layout::{Extent, Lookup, Progress, Wanted};
use tidegate_proto::{
    inquiry::{Freshness, Query},
    *,
};
use tidegate_sim::{World, files_of};

use crate::{lab::*, layouts::*};

fn reader() -> Grant {
    Grant { operator: false, reads: true, ..Grant::everything() }
}

/// Whether this node gives the client the layout's files within half a second.
fn gives_files(world: &mut World, number: u32, client: ClientId) -> bool {
    let lookup = Lookup::new(vec![NodeId(number)], Wanted::Running, Extent::Whole, None);
    let lookup = world.send_on_errand(client, lookup);
    world.run_for(ms(500));
    let is_found = lookup.borrow().found().is_some();
    world.send_on_errand(client, Lookup::new(Vec::new(), Wanted::Nothing, Extent::Head, None));
    is_found
}

/// Cuts these nodes off from the others, but not from clients.
fn cut_off(world: &mut World, few: std::ops::Range<u32>) -> tidegate_sim::Impairment {
    world.impair_each(move |from, to| match (from, to) {
        (Peer::Node(from), Peer::Node(to)) => cut_if(few.contains(&from.0) != few.contains(&to.0)),
        _ => cut_if(false),
    })
}

#[test]
fn a_node_that_was_retired_while_down_lets_no_client_key_read_while_it_is_cut_off() {
    let world = &mut bare_world(1, 4, |_| {});
    let (first, files) = (running(world, 0), world.cluster().clone());
    world.kill(node(3));
    let second = files_of(&Cluster { retired: [NodeId(3)].into(), ..files }).applied_to(&first);
    let (command, _) = propose(world, &first, second);
    await_version(world, 0..3, 2);
    world.kill(Peer::Client(command));
    cut_off(world, 3..4);
    world.restart(NodeId(3));
    let clients = [reader(), Grant::everything()].map(|grant| world.add_client(grant));
    for _ in 0..15 {
        assert_eq!(clients.map(|client| gives_files(world, 3, client)), [false; 2], "applying-5");
    }
    assert!(gives_files(world, 0, clients[0]));
}

#[test]
fn reads_end_within_ten_seconds_of_a_version_that_their_node_has_missed_and_not_before_five() {
    // The last has all the nodes that lend their leases, and one that borrows.
    for (nodes, few) in [(3, 0..1), (3, 2..3), (5, 3..5), (12, 0..5)] {
        let world = &mut bare_world(1, nodes, |_| {});
        let (client, asked) = (world.add_client(reader()), few.end - 1);
        (0..30).for_each(|_| assert!(gives_files(world, asked, client)));
        let (cut, parent, began) = (cut_off(world, few.clone()), running(world, 0), world.now());
        let command = world.add_client(Grant::everything());
        let hidden = world.impair_each(move |from, to| {
            cut_if(from == Peer::Client(command) && matches!(to, Peer::Node(it) if few.contains(&it.0)))
        });
        let now = world.local_now(Peer::Client(command));
        let amendment = tidegate_layout::Amendment::new(now, 1, parent.clone(), parent.revoking("lost"));
        let amendment = world.send_on_errand(command, amendment);
        await_that(world, |_| matches!(amendment.borrow().progress(), Progress::Agreed(_)));
        while gives_files(world, asked, client) {
            assert!(world.now() - began < READ_LEASE + ms(500));
        }
        assert!(world.now() - began > READ_LEASE / 2 - ms(500));
        (0..10).for_each(|_| assert!(!gives_files(world, asked, client)));
        [cut, hidden].into_iter().for_each(|it| world.heal(it));
        await_that(world, |world| gives_files(world, asked, client));
        assert!(running(world, asked).head().revoked.contains("lost"));
    }
}

#[test]
fn either_half_of_a_cluster_is_read_and_so_is_one_without_its_first_nodes() {
    for (nodes, few, asked) in [(6, 0..3, [0, 5]), (9, 0..3, [3, 8])] {
        let world = &mut bare_world(1, nodes, |_| {});
        let client = world.add_client(reader());
        cut_off(world, few);
        for number in asked {
            assert!(await_that(world, |world| gives_files(world, number, client)) <= Span::secs(1));
            (0..50).for_each(|_| assert!(gives_files(world, number, client)));
        }
    }
}

#[test]
fn a_cut_off_node_answers_inquiries_only_under_the_cluster_key() {
    in_lab(|lab| {
        restart_with(lab, 0..NODES, &cluster(NODES));
        lab.run_for(Span::secs(4));
        let own = format!("{CLUSTER_KEY_PREFIX}a command");
        let clients = ["reader", &own].map(|name| lab.add_client_with_key(name, Grant::everything()));
        let are_answered = |lab: &mut Lab| {
            clients.map(|client| {
                lab.with_client(client, |it, _| it.inquire(ShardId(0), Query::Actor(0), Freshness::Any));
                let mut reply = None;
                await_that(lab, |world| {
                    reply = world.with_client(client, |it, _| it.poll_reply());
                    reply.is_some()
                });
                reply.unwrap().1.is_ok()
            })
        };
        assert_eq!(are_answered(lab), [true, true]);
        (1..NODES).for_each(|number| lab.kill(node(number)));
        lab.run_for(READ_LEASE);
        assert_eq!(are_answered(lab), [false, true]);
        (1..NODES).for_each(|number| lab.restart(NodeId(number)));
        lab.run_for(Span::secs(4));
        assert_eq!(are_answered(lab), [true, true]);
    });
}

#[test]
fn the_leases_of_many_nodes_cost_little_and_nothing_once_nobody_reads() {
    let nodes = std::env::var("LAYOUT_NODES").map_or(100, |count| count.parse().unwrap());
    let world = &mut bare_world(1, nodes, |_| {});
    world.run_for(Span::secs(10));
    let before = world.totals().bytes;
    for _ in 0..20 {
        for number in 0..nodes {
            world.with_registrar(NodeId(number), |registrar, now| registrar.take_news(now, LayoutNews::Read));
        }
        world.run_for(Span::secs(1));
        for number in 0..nodes {
            assert!(
                world.registrar(NodeId(number)).unwrap().readable_until() > world.local_now(node(number))
            );
        }
    }
    let cost = (world.totals().bytes - before) / u64::from(nodes) / 20;
    eprintln!("{cost} bytes a second for each of {nodes} nodes");
    assert!(cost < 2000);
    world.run_for(Span::secs(10));
    let before = world.totals().bytes;
    world.run_for(Span::secs(60));
    assert_eq!(world.totals().bytes, before);
}

#[test]
fn a_fetch_of_the_head_brings_no_lease_among_many_nodes_and_a_read_still_does() {
    let brings_lease = [12, 70].map(|nodes| {
        let world = &mut bare_world(1, nodes, |_| {});
        world.run_for(READ_LEASE * 2);
        let client = world.add_client(reader());
        world.send_on_errand(client, Lookup::new(vec![NodeId(9)], Wanted::Running, Extent::Head, None));
        world.run_for(ms(500));
        let has_lease = world.registrar(NodeId(9)).unwrap().readable_until() > world.local_now(node(9));
        assert!(await_that(world, |world| gives_files(world, 9, client)) <= Span::secs(1));
        has_lease
    });
    assert_eq!(brings_lease, [true, false]);
}
