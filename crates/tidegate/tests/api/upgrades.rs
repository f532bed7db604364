//! Nodes of one cluster with different releases of a program, on virtual time.

use std::collections::BTreeSet;

use tidegate::{
    ActorId, Address, ClusterFile, Deployment, NodeId, Span, Ticket,
    prelude::*,
    proto::{Peer, ProgramStanding, Role},
    testing::Simulation,
};

use crate::{cluster_file::nodes, faults::Fault, releases::*};

const STOP: Duration = millis(20);

/// A cluster under a steady load of moves and stops. Crane 0 is stopped once, at the start, so its latch stays as
/// the first release saved it.
struct Port {
    sim: Simulation,
    cranes: Vec<ActorId>,
    rng: fastrand::Rng,
    stops: Vec<(usize, Ticket, Duration)>,
    moves: Vec<(usize, Ticket, u32)>,
    sends_new_moves: bool,
}

impl Port {
    fn new(seed: u64) -> Self {
        Self::with_spares(seed, 0)
    }

    fn with_spares(seed: u64, spares: u16) -> Self {
        let file = nodes(0..3, "quay") + ENTRIES + &nodes(3..3 + spares, "quay");
        let layout = ClusterFile::parse("c.toml", &file).unwrap().layout;
        let sim = Simulation::of(&Deployment::new(layout, &release("first").unwrap(), "").unwrap(), seed);
        let cranes = (0..4).map(|n| sim.directory().actor(&format!("crane/{n}")).unwrap()).collect();
        let rng = fastrand::Rng::with_seed(seed);
        let mut port =
            Self { sim, cranes, rng, stops: Vec::new(), moves: Vec::new(), sends_new_moves: false };
        port.sim.run_for(millis(300));
        port.stop(0);
        port
    }

    fn stop(&mut self, crane: usize) {
        let ticket =
            self.sim.send(Addr::<first::Crane>::assume(self.cranes[crane]), &Stop, Terms::safety(STOP));
        self.stops.push((crane, ticket, self.sim.now()));
    }

    fn work(&mut self, time: Duration) {
        let end = self.sim.now() + time;
        while self.sim.now() < end {
            let (crane, bay, tier) = (self.rng.usize(..4), FIRST_BAY + self.rng.u32(..50), self.rng.u32(..9));
            let (to, terms) =
                (Addr::<second::Crane>::assume(self.cranes[crane]), Terms::control(millis(500)));
            let ticket = match self.sends_new_moves && self.rng.bool() {
                true => self.sim.send(to, &second::Go { bay, tier }, terms),
                false => self.sim.send(to, &first::Go { bay, tier }, terms),
            };
            self.moves.push((crane, ticket, bay));
            if crane > 0 {
                self.stop(crane);
            }
            self.sim.run_for(micros(self.rng.u64(500..8000)));
        }
    }

    fn work_until_recovered(&mut self) {
        let limit = self.sim.now() + secs(20);
        let is_whole = |sim: &mut Simulation| {
            let world = sim.world();
            let shards = world.nodes().flat_map(|node| world.status(node).unwrap().shards);
            shards.filter(|shard| shard.role != Role::Recovering && shard.leader.is_some()).count()
                == 3 * world.cluster().shards.len()
        };
        while {
            self.work(millis(20));
            !is_whole(&mut self.sim)
        } {
            assert!(self.sim.now() < limit, "the cluster did not recover");
        }
    }

    fn restart_as(&mut self, node: u32, name: &str) {
        let node = NodeId(node);
        if self.rng.bool() {
            self.sim.world().resign(node);
            self.work(millis(100));
        }
        self.sim.world().kill(Peer::Node(node));
        let away = millis(self.rng.u64(5..400));
        self.work(away);
        self.sim.install(node, &release(name).unwrap()).unwrap();
        self.sim.world().restart(node);
        self.work_until_recovered();
    }

    fn strike(&mut self, fault: Fault, node: u32, after: Duration, lasts: Duration) {
        fault.plan(&mut self.sim, NodeId(node), after.into(), lasts.into());
        self.work(after + lasts + millis(10));
        self.work_until_recovered();
        // A node that has just been deposed takes its turn last, which a second fault would be blamed for.
        self.work(millis(300));
    }

    fn read(&mut self, crane: usize) -> Seen {
        let to = Addr::<first::Crane>::assume(self.cranes[crane]);
        self.sim.ask(to, &Read, Terms::control(secs(1))).expect("an answer")
    }

    fn standings(&mut self, node: u32) -> BTreeSet<ProgramStanding> {
        self.sim.world().status(NodeId(node)).unwrap().shards.iter().map(|shard| shard.program).collect()
    }

    fn troubles(&mut self) -> BTreeSet<String> {
        let world = self.sim.world();
        let all = world.nodes().filter_map(|node| world.observation(node)).flat_map(|it| it.troubles);
        all.filter(|trouble| trouble.stands).map(|trouble| trouble.name).collect()
    }

    /// Every stop was delivered, and each crane has exactly what was reported delivered. Gives how many stops.
    fn judge(&mut self, version: u32) -> usize {
        self.sim.run_for(secs(2));
        let mut expected = [Seen { version, is_stopped: true, ..Seen::default() }; 4];
        for &(crane, ticket, at) in &self.stops {
            let outcome = self.sim.outcome(ticket).outcome;
            assert!(
                matches!(outcome, Outcome::Delivered(_)),
                "the stop for crane {crane} at {at:?}: {outcome:?}"
            );
            expected[crane].stops += 1;
        }
        for &(crane, ticket, bay) in &self.moves {
            match self.sim.outcome(ticket).outcome {
                Outcome::Delivered(_) => {
                    expected[crane].moves += 1;
                    expected[crane].bays += u64::from(bay);
                }
                // A stop goes ahead of its sender's move that was on its way to a leader that has gone.
                Outcome::Missed(Reason::Superseded) => {}
                outcome => panic!("a move for crane {crane}: {outcome:?}"),
            }
        }
        for (crane, expected) in expected.into_iter().enumerate() {
            let seen = self.read(crane);
            assert_eq!(seen, Seen { ticks: seen.ticks, ..expected });
            self.sim.run_for(millis(200));
            assert!(self.read(crane).ticks > seen.ticks, "the timer of crane {crane} has ended");
        }
        self.stops.len()
    }
}

#[test]
fn any_one_failure_at_any_stage_of_an_upgrade_fails_no_stop() {
    for (upgraded, victim) in (1..=2).flat_map(|upgraded| (0..3).map(move |victim| (upgraded, victim))) {
        let mut port = Port::new(u64::from(upgraded * 3 + victim));
        (0..upgraded).for_each(|node| port.restart_as(node, "second"));
        port.work(secs(2));
        assert_eq!(port.troubles(), BTreeSet::new());
        port.strike(Fault::Kill, victim, millis(1), secs(2));
        (upgraded..3).for_each(|node| port.restart_as(node, "second"));
        port.sends_new_moves = true;
        port.work(millis(200));
        port.judge(2);
    }
}

#[test]
fn a_lone_new_program_writes_nothing_and_can_be_taken_back() {
    let mut port = Port::new(1);
    port.restart_as(0, "second");
    port.work(secs(3));
    assert_eq!(port.standings(0), [ProgramStanding::Waiting].into());
    port.restart_as(0, "first");
    assert_eq!(port.standings(0), [ProgramStanding::Adopted].into());
    port.judge(1);
}

#[test]
fn a_dead_nodes_seats_go_to_the_spare_that_can_run_them() {
    let mut port = Port::with_spares(6, 2);
    [0, 1, 4].into_iter().for_each(|node| port.restart_as(node, "second"));
    port.work(secs(2));
    port.sim.world().resign(NodeId(2));
    port.work(secs(1));
    port.sim.world().kill(Peer::Node(NodeId(1)));
    let replace_after = port.sim.world().cluster().settings.replace_after;
    port.sim.run_for(replace_after.to_duration() + secs(10));
    for shard in port.sim.world().status(NodeId(0)).unwrap().shards {
        assert!(shard.members.contains(&NodeId(4)), "{shard:?}");
    }
    port.sim.world().kill(Peer::Node(NodeId(0)));
    port.work(secs(1));
    port.judge(2);
}

#[test]
fn a_leader_is_drained_though_the_next_in_line_has_a_lone_program() {
    let mut port = Port::with_spares(6, 1);
    port.restart_as(1, "second");
    port.work(secs(1));
    let world = port.sim.world();
    let operator = world.add_client(tidegate_proto::Grant::everything());
    for shard in (0..world.cluster().shards.len() as u32).flat_map(|shard| [shard; 3]) {
        let (shard, order) = (tidegate_proto::ShardId(shard), tidegate_proto::Order::Drain(NodeId(0)));
        world.with_client(operator, |client, now| client.order(now, shard, order));
        world.run_for(millis(100).into());
    }
    port.sim.run_for(secs(10));
    let held = port.sim.world().status(NodeId(0)).unwrap().shards;
    assert!(held.is_empty(), "{held:#?}");
}

/// A node with an empty disk has nothing to be refused by.
#[test]
fn a_program_that_would_misread_only_follows_even_with_a_second() {
    for name in ["edited_latch", "edited_state", "edited_message", "unmigrated"] {
        let mut port = Port::new(2);
        (0..2).for_each(|node| port.restart_as(node, name));
        port.work(secs(3));
        assert_eq!(port.standings(0), [ProgramStanding::Unfit].into());
        assert_eq!(port.troubles(), ["lone_program".into()].into());

        port.sim.run_for(secs(1));
        port.sim.world().kill(Peer::Node(NodeId(2)));
        port.sim.run_for(secs(3));
        assert!(port.troubles().contains("no_fit_program"));
        port.sim.world().restart(NodeId(2));
        port.sim.run_for(secs(3));
        port.work(millis(200));
        port.judge(1);
    }
}

#[test]
fn a_timer_that_a_program_does_not_take_is_reported_and_kept() {
    let mut port = Port::new(3);
    (0..3).for_each(|node| port.restart_as(node, "renamed_timer"));
    port.work(secs(3));
    assert!(port.troubles().contains("unhandled_timer"));
    (0..3).for_each(|node| port.restart_as(node, "second"));
    port.work(secs(20));
    port.judge(2);
}

#[test]
fn a_state_that_fails_to_load_is_a_trouble_until_a_program_reads_it() {
    let mut port = Port::new(4);
    port.sim.run_for(secs(1));
    let mut install = |name| {
        for node in (0..3).map(NodeId) {
            port.sim.world().kill(Peer::Node(node));
            port.sim.install(node, &release(name).unwrap()).unwrap();
            port.sim.world().restart(node);
            port.sim.run_for(secs(2));
        }
        let crane = Addr::<first::Crane>::assume(port.cranes[0]);
        let is_delivered = port.sim.deliver(crane, &Stop, Terms::safety(STOP)).is_delivered();
        port.sim.run_for(secs(5));
        (is_delivered, port.troubles().contains("unreadable_state"))
    };
    assert_eq!(install("failing_migration"), (false, true));
    assert_eq!(install("second"), (true, false));
}

#[test]
fn a_sender_with_another_type_of_the_same_name_is_not_misread() {
    let mut port = Port::new(5);
    let to = Addr::<edited_message::Crane>::assume(port.cranes[1]);
    let report =
        port.sim.deliver(to, &edited_message::Go { bay: FIRST_BAY, tier: 2 }, Terms::control(secs(1)));
    assert!(report.failure().unwrap().to_string().contains("its sender has another type"), "{report:?}");
    assert!(report.message::<first::Go>().is_none() && report.message::<edited_message::Go>().is_some());
    assert_eq!((report.to, port.read(1).moves), (Address::Actor(port.cranes[1]), 0));
}

/// Upgrades in any order, with a first node that may be taken back, and one fault after each step.
fn upgrade_under_faults(seed: u64) -> usize {
    let mut port = Port::new(seed);
    let mut order = [0, 1, 2];
    port.rng.shuffle(&mut order);
    let taken_back = port.rng.choice([0, 1, 2]).filter(|_| port.rng.u8(..3) == 0);
    let steps = taken_back.into_iter().flat_map(|node| [(node, "second"), (node, "first")]);
    for (node, name) in steps.chain(order.map(|node| (node, "second"))) {
        port.restart_as(node, name);
        let (fault, victim) = (port.rng.choice(Fault::ALL).unwrap(), port.rng.u32(..3));
        let (after, lasts) = (micros(port.rng.u64(..800_000)), millis(port.rng.u64(5..1500)));
        port.strike(fault, victim, after, lasts);
    }
    port.sends_new_moves = true;
    port.work(millis(200));
    assert!(port.sim.world().settle(Span::secs(60)));
    port.judge(2)
}

/// `UPGRADE_SEEDS=first..last` runs others.
#[test]
fn seeded_upgrades_under_faults_fail_no_stop_and_misread_nothing() {
    let seeds = std::env::var("UPGRADE_SEEDS").unwrap_or("0..24".into());
    let (first, last) = seeds.split_once("..").unwrap();
    let runs = (first.parse().unwrap()..last.parse().unwrap())
        .map(|seed| (seed, std::panic::catch_unwind(|| upgrade_under_faults(seed)).ok()));
    let (passed, failed): (Vec<_>, Vec<_>) = runs.partition(|(_, stops)| stops.is_some());
    println!(
        "{} seeds with {} stops",
        passed.len(),
        passed.iter().flat_map(|(_, stops)| stops).sum::<usize>()
    );
    assert_eq!(failed, []);
}
