//! What `apply` does to the machines of a serving cluster, and what it refuses.

use tidegate::{NodeId, prelude::*, testing::Simulation};
use tidegate_proto::{Grant, Outcome, Peer, Phase, Reason, SetId, ShardId, name_hash};

use crate::fleet::*;

fn drives(sim: &mut Simulation, number: usize) -> bool {
    sim.deliver(machine(sim, number), &Drive, Terms::control(millis(200))).is_delivered()
}

fn resume(sim: &mut Simulation, set: &str) {
    assert!(
        sim.broadcast(sim.set(set), &Resume, Terms::safety(millis(100))).iter().all(|it| it.is_delivered())
    );
}

#[track_caller]
fn run_until(sim: &mut Simulation, holds: impl Fn(&tidegate_sim::World) -> bool) {
    let end = sim.now() + secs(30);
    while !holds(sim.world()) {
        assert!(sim.now() < end, "it never came to hold");
        sim.run_for(millis(5));
    }
}

fn run_to(sim: &mut Simulation, phase: Phase) {
    run_until(sim, |world| world.layout().unwrap().head().phase() == phase);
}

fn withdraw(sim: &mut Simulation) {
    let version = sim.world().layout().unwrap().withdrawing().unwrap();
    sim.world().propose(version);
    run_until(sim, |world| world.has_ended_change());
}

#[test]
fn machines_that_are_bought_or_moved_start_stopped_and_the_others_run_on() {
    let mut fleet = Fleet::new();
    let sim = &mut fleet.start(1);
    (0..3).for_each(|set| fleet.buy(2, set));
    (fleet.machines[3].set, fleet.machines[4].set) = (1, 2);
    sim.apply(&fleet.deployment()).unwrap();
    assert_eq!(Vec::from_iter((0..9).filter(|&it| drives(sim, it))), [0, 1, 2, 5]);
    SETS.into_iter().for_each(|set| resume(sim, set));
    assert!((0..9).all(|it| drives(sim, it)));

    // An actor's broadcast has the new members too, and the lane is still taken.
    sim.deliver(machine(sim, 0), &Order::Stop("yard".into()), Terms::control(secs(1)));
    sim.run_for(millis(200));
    assert_eq!(Vec::from_iter((0..9).filter(|&it| !drives(sim, it))), [1, 3, 7]);
    assert!(!sim.deliver(machine(sim, 6), &Enter, Terms::control(millis(200))).is_delivered());
    assert!(sim.deliver(machine(sim, 0), &Leave, Terms::control(secs(1))).is_delivered());
    assert!(sim.deliver(machine(sim, 6), &Enter, Terms::control(secs(1))).is_delivered());
}

#[test]
fn every_stop_is_on_time_and_no_accepted_message_misses_during_a_change() {
    for seed in 1..=5 {
        let mut fleet = Fleet::new();
        let sim = &mut fleet.start(seed);
        (0..3).for_each(|zone| fleet.buy(zone, 0));
        (fleet.machines[3].is_retired, fleet.machines[4].set, fleet.rule) = (true, 0, 1);
        sim.begin_apply(&fleet.deployment()).unwrap();
        for _ in 0..600 {
            let drive = sim.send(machine(sim, 1), &Drive, Terms::normal(millis(100)));
            let reports = sim.broadcast(sim.set("quay"), &Stop, Terms::safety(millis(20)));
            assert!(reports.iter().all(|it| it.is_delivered()), "seed {seed}, {:?}: {reports:?}", sim.now());
            assert!(sim.outcome(drive).is_delivered(), "seed {seed}, {:?}", sim.now());
            sim.run_for(millis(7));
        }
        assert!(sim.world().has_ended_change() && sim.directory().members(sim.set("quay")).len() == 5);
    }
}

#[test]
fn a_count_can_grow_in_the_middle_of_the_file_and_no_number_is_reused() {
    let entries = |first, retired: &str| {
        let entry = |count, more| {
            format!("[[actors]]\ntype = 'machine'\nequipment = true\ncount = {count}\n{more}\n")
        };
        entry(first, retired)
            + "[[endpoint]]\nname = 'motor'\neach = 'machine'\n[[endpoint]]\nname = 'horn'\neach = 'machine'\n"
    };
    let sim = &mut Simulation::of(&deploy(&entries(2, ""), "").unwrap(), 1);
    assert!(drives(sim, 1));
    let numbers = |sim: &Simulation| (machine(sim, 1).id(), sim.directory().endpoint("horn/1").unwrap());
    let (before, retired) = (numbers(sim), machine(sim, 0));
    sim.apply(&deploy(&entries(2, "retired = ['machine/0']"), "").unwrap()).unwrap();
    sim.apply(&deploy(&entries(20, "retired = ['machine/0']"), "").unwrap()).unwrap();
    assert_eq!((numbers(sim), sim.state(machine(sim, 1)).drives), (before, 1));
    assert_eq!(
        sim.deliver(retired, &Drive, Terms::control(secs(1))).outcome,
        Outcome::Refused(Reason::Retired)
    );
    assert_eq!((sim.directory().all::<Machine>().len(), sim.directory().nth(19)), (19, Ok(machine(sim, 19))));
    assert!(drives(sim, 19));
    assert!(
        sim.apply(&deploy(&entries(20, ""), "").unwrap())
            .unwrap_err()
            .to_string()
            .contains("its state is gone")
    );
}

#[test]
fn a_change_waits_for_a_shard_with_no_leader_and_the_nodes_then_finish_it() {
    let mut fleet = Fleet::new();
    let sim = &mut fleet.start(1);
    fleet.buy(0, 0);
    let command = sim.begin_apply(&fleet.deployment()).unwrap().unwrap();
    run_to(sim, Phase::Fence);
    sim.world().kill(Peer::Client(command));
    let south = || (3..6).map(|it| Peer::Node(NodeId(it)));
    south().for_each(|node| sim.world().pause(node));
    sim.run_for(secs(10));
    sim.deliver(machine(sim, 6), &Resume, Terms::safety(millis(100)));
    assert!(drives(sim, 0) && !drives(sim, 6));
    assert_eq!(sim.world().layout().unwrap().head().phase(), Phase::Fence);
    south().for_each(|node| sim.world().resume(node));
    run_until(sim, |world| world.has_ended_change());
    assert!(!drives(sim, 6));
    resume(sim, "quay");
    assert!(drives(sim, 6));
}

#[test]
fn a_change_whose_new_zone_never_starts_is_withdrawn_and_its_names_are_free_again() {
    let (mut first, mut second) = (Fleet { rule: 1, ..Fleet::new() }, Fleet::new());
    let sim = &mut second.start(1);
    (6..9).for_each(|it| sim.world().kill(Peer::Node(NodeId(it))));
    first.buy(2, 0);
    sim.begin_apply(&first.deployment()).unwrap();
    sim.run_for(secs(5));
    let withdrawn = machine(sim, 6);
    withdraw(sim);
    assert!(sim.directory().actor("machine/6").is_err() && (0..6).all(|it| drives(sim, it)));
    second.buy(1, 1);
    sim.apply(&second.deployment()).unwrap();
    resume(sim, "yard");
    assert!(machine(sim, 6) != withdrawn && drives(sim, 6));
}

#[test]
fn a_set_that_senders_had_before_it_was_withdrawn_is_fenced_when_it_returns() {
    let fleet = Fleet::new();
    let sim = &mut fleet.start(1);
    let with_pier = |fleet: &Fleet, members| {
        deploy(&format!("{}[[set]]\nname = 'pier'\nmembers = {members}\n", fleet.entries()), &fleet.rules())
            .unwrap()
    };
    let mut larger = fleet.clone();
    larger.buy(0, 0);
    sim.begin_apply(&with_pier(&larger, "['machine/0']")).unwrap();
    run_to(sim, Phase::Fence);
    let step = sim.world().layout().unwrap().head().step;
    withdraw(sim);
    sim.apply(&with_pier(&fleet, "['machine/0', 'machine/1']")).unwrap();
    assert!(sim.directory().cluster().is_fenced(SetId(name_hash("pier")), step) && !drives(sim, 1));
}

#[test]
fn a_joiner_can_be_shut_out_of_a_changing_set_and_let_in_again() {
    let fleet = Fleet::new();
    let sim = &mut fleet.start(1);
    let open = deploy(
        &fleet.entries().replace("may_join = ['machine/0']", "may_join = ['machine']"),
        &fleet.rules(),
    )
    .unwrap();
    sim.apply(&open).unwrap();
    assert!(
        sim.deliver(machine(sim, 1), &Order::Join("gate".into()), Terms::control(secs(1))).is_delivered()
    );
    sim.run_for(secs(3));
    sim.apply(&fleet.deployment()).unwrap();
    sim.broadcast(sim.set("gate"), &Stop, Terms::safety(millis(100)));
    assert!(drives(sim, 1));
    sim.apply(&open).unwrap();
    sim.run_for(secs(3));
    assert!(!drives(sim, 1));
}

#[test]
fn what_cannot_be_done_safely_is_refused_and_changes_nothing() {
    let fleet = Fleet::new();
    let (sim, file) = (&mut fleet.start(1), nodes() + &fleet.entries());
    let edited = |edit: fn(&mut Fleet)| {
        let mut fleet = fleet.clone();
        edit(&mut fleet);
        nodes() + &fleet.entries()
    };
    let in_one_rack =
        edited(|it| it.buy(2, 0)).replacen("zone = 'east'", "zone = 'east'\ndomain = 'rack'", 2);
    let demoted = edited(|it| it.machines[5].set = 0).replace("['machine/0']", "['machine']");
    for (file, why) in [
        (edited(|it| _ = it.machines.pop()), "leaves out machine/5"),
        (edited(|it| it.machines[0].zone = 1), "machine/0 lives in zone north"),
        (in_one_rack, "share the failure domain \"rack\""),
        (demoted, "machine/5 is a first member"),
        (file.replace("may_join = ['machine/0']", ""), "gain or lose `may_join`"),
        (file.clone() + "kept_by = ['machine/0']", "would not know who has joined"),
        (file.replacen("zone = 'east'", "zone = 'west'", 1), "split a zone"),
        (file.replace("node-8", "other"), "node-8 is missing"),
    ] {
        let refusal = sim.apply(&deploy_file(&file, &fleet.rules()).unwrap()).unwrap_err().to_string();
        assert!(refusal.contains(why), "{refusal}");
    }
    let other_keepers = fleet.rules().replace("at_most = 1", "at_most = 1\nkept_by = ['machine/1']");
    assert!(
        sim.apply(&deploy_file(&file, &other_keepers).unwrap())
            .unwrap_err()
            .to_string()
            .contains("would forget")
    );
    assert_eq!(sim.world().layout().unwrap().id().number, 1);
}

/// `APPLY_NODES` gives another size.
#[test]
fn a_hundred_machines_join_a_large_cluster_in_seconds() {
    let nodes: usize = std::env::var("APPLY_NODES").map_or(30, |it| it.parse().unwrap());
    let node = |at: usize| {
        format!("[[node]]\nname = 'n{at}'\naddress = '127.0.0.1:{}'\nzone = 'z{}'\n", 1 + 3 * at, at / 10)
    };
    let machines = |zone, count| {
        format!(
            "[[actors]]\ntype = 'machine'\nequipment = true\ncount = {count}\nzone = 'z{zone}'\nsets = ['z{zone}']\n"
        )
    };
    let file = String::from_iter((0..nodes).map(node).chain((0..nodes / 10).map(|zone| machines(zone, 60))));
    let rules = "[[synchronizer]]\nname = 'all'\nscope = ['machine']\ntrips = [{ message = 'stop', resume = 'resume' }]";
    let [before, after] = [file.clone(), file + &machines(0, 100)]
        .map(|it| deploy_file(&(it + "[[endpoint]]\nname = 'motor'\neach = 'machine'"), rules).unwrap());
    let sim = &mut Simulation::of(&before, 1);
    sim.apply(&before).unwrap();
    run_until(sim, |world| world.nodes().all(|it| world.registrar(it).unwrap().stance().runs_agreed()));
    let began = sim.now();
    sim.begin_apply(&after).unwrap();
    run_to(sim, Phase::Fence);
    run_until(sim, |world| world.has_ended_change());
    eprintln!("{nodes} nodes took {:?}", sim.now() - began);
    assert!(sim.now() - began < secs(10));
}

#[test]
fn a_retired_machine_keeps_its_place_in_the_lane_until_an_operator_releases_it() {
    let mut fleet = Fleet::new();
    let sim = &mut fleet.start(1);
    fleet.machines[0].is_retired = true;
    let enters_after_release = |sim: &mut Simulation, number| {
        let (operator, order) = (
            sim.world().add_client(Grant::everything()),
            tidegate_proto::Order::Release(name_hash("all/interlock")),
        );
        sim.run_for(secs(1));
        sim.world()
            .with_client(operator, |it, now| (0..6).for_each(|shard| it.order(now, ShardId(shard), order)));
        sim.deliver(machine(sim, number), &Enter, Terms::control(secs(1))).is_delivered()
    };
    assert!(!enters_after_release(sim, 1));
    sim.apply(&fleet.deployment()).unwrap();
    assert!(!sim.deliver(machine(sim, 1), &Enter, Terms::control(secs(1))).is_delivered());
    let troubles = sim.world().nodes().flat_map(|it| sim.world().observation(it).unwrap().troubles);
    assert!(Vec::from_iter(troubles).iter().any(|it| it.name == "holder_retired"));
    assert!(enters_after_release(sim, 1) && !enters_after_release(sim, 2));
}

#[test]
fn a_shard_that_was_added_and_has_run_is_not_started_anew_on_empty_disks() {
    let mut fleet = Fleet::new();
    let sim = &mut fleet.start(1);
    fleet.buy(2, 0);
    sim.apply(&fleet.deployment()).unwrap();
    sim.run_for(secs(3));
    let (shard, world) = (machine(sim, 6).id().shard, sim.world());
    for node in (6..9).map(NodeId) {
        world.cut_power(node);
        world.replace_disk(node, Default::default());
    }
    (6..9).for_each(|it| world.restart(NodeId(it)));
    sim.run_for(secs(10));
    assert!(
        sim.world().leaders(shard).is_empty() && sim.world().status(NodeId(6)).unwrap().shards.len() == 1
    );
}
