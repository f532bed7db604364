//! What a process sends does not grow with the cluster, even while others are slow to answer.

use std::{cell::Cell, rc::Rc, sync::Arc};

use tidegate_proto::*;
use tidegate_sim::{Processors, Setup, Spells, World};

use crate::{
    lab::*,
    layouts::{await_that, bare_world},
    puppet::Puppets,
};

/// Only the first five zones have shards, so that it is quick to simulate.
fn sparse(nodes: u32) -> Arc<Cluster> {
    Arc::new(Cluster { nodes: cluster(nodes).nodes, ..cluster(15) })
}

pub(crate) fn count_datagrams(
    world: &mut World,
    counts: impl Fn(Peer, Peer) -> bool + 'static,
) -> Rc<Cell<u32>> {
    let count = Rc::new(Cell::new(0));
    let own = count.clone();
    world.queue_sends(move |from, to, _| {
        own.set(own.get() + u32::from(counts(from, to)));
        Some(Span::ZERO)
    });
    count
}

#[test]
fn few_nodes_propose_the_first_layout_and_so_call_all_others() {
    let mut world = bare_world(1, 270, |network| network.delay = ms(150));
    world.run_for(Span::secs(1));
    let callers = world.nodes().filter(|&it| world.sessions_of(Peer::Node(it)) > 200);
    // Nine are informants.
    let callers = Vec::from_iter(callers);
    assert!(callers.len() <= 9 + 15, "{callers:?}");
}

#[test]
fn an_informant_that_stalls_at_the_first_start_is_not_buried_in_questions() {
    for stalls_after in [Span::ZERO, ms(30)] {
        let mut world = World::new(Setup::new(1, sparse(600), Arc::new(Puppets::default())));
        world.run_for(stalls_after);
        world.pause(node(0));
        world.run_for(Span::secs(1));
        let asked = count_datagrams(&mut world, |from, to| (from, to) == (node(12), node(0)));
        world.run_for(Span::secs(3));
        assert!(asked.get() <= 15, "it was asked {} times", asked.get());
        world.resume(node(0));
        assert!(world.settle(Span::secs(3)));
    }
}

#[test]
fn a_client_samples_more_nodes_more_seldom_and_its_stops_are_no_slower() {
    let measure = |nodes: u32| {
        let mut lab = Lab::new(1, |setup| setup.cluster = sparse(nodes));
        lab.run_for(Span::secs(2));
        let client = Peer::Client(lab.client);
        let sent = count_datagrams(&mut lab, move |from, _| from == client);
        lab.run_for(Span::secs(4));
        let (sent, mut slowest) = (sent.get(), Span::ZERO);
        for zone in 0..5 {
            lab.run_for(ms(370));
            // The last has a dead leader.
            if zone == 4 {
                lab.kill(node(3 * zone));
            }
            let stop = lab.stop_zone(zone);
            lab.expect_on_time(&stop);
            let took = lab.reports(&stop, 5).pop().unwrap().0 - stop.at;
            slowest = slowest.max(took);
        }
        (sent, slowest)
    };
    let (few, many) = (measure(255), measure(900));
    assert!(many.0 < few.0 * 3 / 2 && many.1 < few.1 + Span::micros(300), "{few:?} {many:?}");
}

#[test]
fn a_spare_asks_more_seldom_among_more_nodes_for_shards_that_have_no_leader() {
    let asked = [60, 600].map(|nodes| {
        let mut cluster = Arc::unwrap_or_clone(sparse(nodes));
        cluster.nodes[15].zone = "zone-4".into();
        let mut world = World::new(Setup::new(1, cluster.into(), Arc::new(Puppets::default())));
        [13, 14].into_iter().for_each(|number| world.kill(node(number)));
        world.run_for(Span::secs(1));
        let asked = count_datagrams(&mut world, |from, to| (from, to) == (node(15), node(12)));
        world.run_for(Span::secs(3));
        asked.get()
    });
    assert!(asked[0] >= 11 && asked[1] <= 5, "{asked:?}");
}

#[test]
fn very_many_nodes_that_queue_for_cores_give_a_silent_follower_longer() {
    let is_out_after = [Span::ZERO, ms(1)].map(|late_by| {
        let spells = Some(Spells { every: Span::secs(1), lasts: Span::secs(1), late_by });
        let mut lab = Lab::new(1, |setup| {
            setup.cluster = sparse(600);
            setup.hardware.processors = Some(Processors { shared: false, spells, ..Processors::shared(2) });
        });
        lab.kill(node(14));
        await_that(&mut lab, |world| {
            world.status(NodeId(12)).unwrap().shards.iter().any(|it| it.out.is_some())
        })
    });
    assert!(
        is_out_after[0] < ms(1200) && (ms(1700)..ms(2500)).contains(&is_out_after[1]),
        "{is_out_after:?}"
    );
}

#[test]
fn a_new_leader_spreads_its_calls_to_those_that_its_shard_has_spoken_to() {
    const ALL: u32 = 120;
    let mut lab = Lab::new(1, |setup| setup.cluster = Arc::new(cluster(ALL)));
    let first = lab.note(planner(0, 0));
    let onward = Vec::from_iter((3..ALL).map(|home| lab.note(planner(home, 0))));
    lab.script(&first, move |turn, _| _ = turn.send(onward.clone(), Together::Independent, control(1000)));
    let sent = lab.send(&first, control(1000));
    lab.expect_delivered(&sent);
    // By then the nodes have called each other ahead.
    lab.run_for(Span::secs(2));
    (3..ALL).for_each(|far| [1, 2].into_iter().for_each(|near| lab.forget_link([near, far].map(NodeId))));
    let is_far = |from, to| [node(1), node(2)].contains(&from) && matches!(to, Peer::Node(NodeId(3..)));
    let sent = count_datagrams(&mut lab, is_far);
    lab.kill(node(0));
    let each = Vec::from_iter((0..200).map(|_| {
        lab.run_for(ms(2));
        sent.take()
    }));
    assert!(each.iter().sum::<u32>() >= 3 * (ALL - 3) && each.iter().all(|&it| it <= 100), "{each:?}");
}
