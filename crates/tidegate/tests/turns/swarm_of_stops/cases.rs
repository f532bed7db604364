//! Single stories on the swarm's site.

use tidegate::{ClusterFile, Deployment, NodeId, Span, prelude::*, proto::Peer};
use tidegate_sim::{Conditions, Setup, World};

use super::{
    Faults, TRIP,
    cast::{ENDPOINTS, Plan, Runs, Sort, Way, app},
    judge::judge,
    site::{Site, Told},
};
use crate::site::synchronizer;

fn attached(seed: u64, trips: &str) -> Site {
    let mut site = Site::new(seed, trips);
    (0..ENDPOINTS.len()).for_each(|at| site.start_gateway(at));
    site.sim.run_for(secs(1));
    site
}

fn plan(spends_ms: u64, sends: &[(usize, Way)]) -> Plan {
    Plan { note: None, spends_ms, sends: sends.into() }
}

fn late_brakes(site: &mut Site) -> u64 {
    let world = site.sim.world();
    (0..6).map(|number| world.status(NodeId(number)).unwrap().counters.late_brakes).sum()
}

#[test]
fn a_stop_that_waits_for_its_group_is_not_late_at_its_gateway() {
    for is_busy in [false, true] {
        let mut site = attached(0, "");
        site.set_busy(0, is_busy);
        site.send(0, Sort::Park, plan(0, &[]), Some((2, plan(200, &[]))));
        site.sim.run_for(secs(2));
        assert!(site.record().posts[0].delivered.is_some());
        assert_eq!(late_brakes(&mut site), u64::from(is_busy));
    }
}

#[test]
fn a_stop_with_no_gateway_withdraws_another_actors_move_from_the_next() {
    for stops in [false, true] {
        let mut site = Site::new(0, "");
        site.send(1, Sort::Work, plan(700, &[(0, Way::Control)]), None);
        site.sim.run_for(millis(50));
        site.send(0, if stops { Sort::Halt } else { Sort::Beat }, plan(0, &[]), None);
        site.sim.run_for(millis(50));
        site.start_gateway(0);
        site.sim.run_for(secs(2));
        let moves = site.record().handed[0].iter().filter(|(_, told)| matches!(told, Told::Order(_))).count();
        assert_eq!(moves, usize::from(!stops));
    }
}

#[test]
fn a_second_trip_waits_for_nothing() {
    let both = "trips = [{ message = 'halt', resume = 'go' }, { message = 'beat', resume = 'go' }]";
    let pairs = [(TRIP, Sort::Halt), (both, Sort::Beat)];
    for ((trips, second), gap_us) in
        pairs.into_iter().flat_map(|it| [0, 300, 1500, 4000, 30_000, 300_000].map(|gap| (it, gap)))
    {
        // With no quorum the first trip stays open. With a resume it has closed, and opens again.
        for (has_quorum, resumes) in [(true, false), (true, true), (false, false)] {
            let mut site = attached(gap_us, trips);
            for node in (1..3).filter(|_| !has_quorum) {
                site.sim.world().stall_disk(NodeId(node), Span::secs(1));
            }
            site.send(0, Sort::Halt, plan(0, &[(0, Way::Safety)]), None);
            site.sim.run_for(micros(gap_us));
            if resumes {
                site.send(0, Sort::Go, plan(0, &[]), None);
                site.sim.run_for(micros(gap_us));
            }
            site.send(0, second, plan(0, &[(0, Way::Safety)]), None);
            site.sim.run_for(secs(3));
            let record = site.record();
            for (note, post) in record.posts.iter().enumerate().filter(|(_, it)| it.sort != Sort::Go) {
                let handed = record.handed[0].iter().find(|(_, told)| *told == Told::Trip(note));
                let took = handed.map(|&(at, _)| at - post.sent);
                assert!(
                    took.is_some_and(|it| it < Span::millis(2)),
                    "{post:?} {gap_us} {has_quorum} {resumes}: {took:?}"
                );
            }
            assert_eq!(judge(&record, Faults::OfNodes.bounds()).broken, []);
        }
    }
}

/// The nodes have lost their lists of clients, and the gateway still takes its link to be slow.
#[test]
fn a_gateway_finds_restarted_replicas_in_one_round() {
    for phase in (0..1000).step_by(125) {
        let mut site = attached(phase, "");
        site.sim.run_for(millis(phase));
        let jitter = Conditions { jitter: Span::millis(200), ..Conditions::PERFECT };
        let spell = site.sim.world().impair_each(move |_, _| jitter);
        for _ in 0..40 {
            site.send(0, Sort::Beat, plan(0, &[(0, Way::Safety)]), None);
            site.sim.run_for(millis(10));
        }
        site.sim.world().heal(spell);
        site.sim.run_for(millis(300));
        (0..3).for_each(|number| site.sim.world().cut_power(NodeId(number)));
        (0..3).for_each(|number| site.sim.world().restart(NodeId(number)));
        let before = site.record().handed[0].len();
        site.sim.run_for(millis(1100));
        // A shard that has restarted brakes its machines.
        assert!(site.record().handed[0][before..].iter().any(|(_, told)| *told == Told::GoSafe), "{phase}");
    }
}

#[test]
fn a_new_sets_own_stop_has_not_failed_before_any_gateway_attaches() {
    let node = |n: u32| format!("{{ name = 'n{n}', address = '10.0.0.{}:7000' }},", n + 1);
    let file = format!(
        "node = [{}]
         actors = [{{ type = 'cart', count = 1, equipment = true }}]
         endpoint = [{{ name = 'motor', each = 'cart' }}]
         set = [{{ name = 'yard', members = ['cart/0'], may_join = ['cart'] }}]",
        String::from_iter((0..3).map(node))
    );
    let (layout, runs) = (ClusterFile::parse("cluster.toml", &file).unwrap().layout, Runs::default());
    let deployment = Deployment::new(layout, &app(&runs), &synchronizer("brake", "cart", TRIP)).unwrap();
    let cluster = deployment.layout().directory().cluster().clone();
    let setup = Setup::new(0, cluster, deployment.program().clone());
    let mut world = World::new(Setup { rules: deployment.rules().clone(), ..setup });
    world.run_for(Span::secs(5));
    assert!(runs.lock().1.iter().any(|run| run.sort == Sort::Halt));
    let troubles = world.nodes().flat_map(|node| world.observation(node).unwrap().troubles);
    assert!(!format!("{:?}", Vec::from_iter(troubles)).contains("stop_failed"));
}

#[test]
fn a_slow_turns_safety_move_waits_for_every_shard_that_may_have_stopped_it() {
    let gate = ENDPOINTS.len() - 1;
    for stops in [false, true] {
        let mut site = attached(0, "");
        site.send(0, Sort::Work, plan(0, &[(gate, Way::Control)]), None);
        site.send(2, Sort::Work, plan(300, &[(gate, Way::Safety)]), None);
        site.sim.run_for(millis(50));
        if stops {
            let gateway = Peer::Client(site.gateways[gate].unwrap());
            site.sim.world().impair_each(move |from, to| match from {
                Peer::Node(NodeId(..3)) if to == gateway => Conditions::CUT,
                _ => Conditions::PERFECT,
            });
            site.send(0, Sort::Halt, plan(0, &[]), None);
        }
        site.sim.run_for(secs(1));
        let is_move = |told| matches!(told, Told::Order(order) if order.way == Way::Safety);
        assert_eq!(site.record().handed[gate].iter().any(|&(_, told)| is_move(told)), !stops);
    }
}

#[test]
fn a_stop_bars_a_running_turn_from_an_endpoint_that_its_actor_has_never_commanded() {
    let gate = ENDPOINTS.len() - 1;
    for stops in [false, true] {
        let mut site = attached(0, "");
        site.send(0, Sort::Work, plan(300, &[(gate, Way::Control)]), None);
        site.sim.run_for(millis(50));
        site.send(0, if stops { Sort::Halt } else { Sort::Beat }, plan(0, &[]), None);
        site.sim.run_for(secs(1));
        assert_eq!(site.record().handed[gate].iter().any(|(_, told)| matches!(told, Told::Order(_))), !stops);
    }
}
