//! Machines are bought, moved and retired and rules replaced, among faults, by commands that die or think better of it.
//!
//! The judge sees only outcomes. Once a stop to a set has reported success, no member may drive until the next resumes.
//! No haul may ever run, and nobody may enter the lane that `machine/0` is in.

use std::collections::{BTreeMap, BTreeSet};

use tidegate::{ActorId, Address, Json, NodeId, Session, prelude::*, testing::Simulation};
use tidegate_proto::{ClientId, Grant, Outcome, Peer, Phase, Span, Ticket};
use tidegate_sim::{Rng, World};

use crate::fleet::*;

const ROUNDS: usize = 30;

#[derive(Debug, Default)]
struct Tally {
    changes: u32,
    withdrawn: u32,
    stops: u32,
    successes: u32,
    /// Of those, the ones that left under an earlier step than the newest.
    stale_successes: u32,
    judged_drives: u32,
    resumed_drives: u32,
}

struct Trial<'a> {
    sim: Simulation,
    rng: Rng,
    /// It is never cut off, and sends all but the stops.
    office: ClientId,
    /// Of the first files. The office sends by number.
    names: std::sync::Arc<tidegate::Directory>,
    /// As the last change that has ended left it.
    fleet: Fleet,
    /// What is being applied, and the step at which that began.
    wanted: Option<(Fleet, u32)>,
    /// Why each of these must not be delivered.
    forbidden: BTreeMap<Ticket, String>,
    calm_at: Span,
    tally: &'a mut Tally,
}

impl Trial<'_> {
    fn actors(&mut self) -> BTreeMap<usize, ActorId> {
        let cluster = self.sim.world().layout().and_then(|it| it.target());
        let cluster = cluster.unwrap_or_else(|| self.sim.world().cluster().clone());
        cluster.actors().map(|(id, spec)| (spec.name["machine/".len()..].parse().unwrap(), id)).collect()
    }

    /// Each kind has its own sender, so that none waits behind one that a rule holds.
    fn send(&mut self, to: ActorId, (sender, kind): (u32, &str), terms: Terms) -> Ticket {
        self.sim.world().with_client(self.office, |client, now| {
            let mut session = Session::new(client, &self.names, now);
            session.sender(sender).send_json(Address::Actor(to), Json { kind, text: "null" }, terms).unwrap()
        })
    }

    fn draw_change(&mut self) -> Fleet {
        let (mut fleet, rng) = (self.fleet.clone(), &mut self.rng);
        for _ in 0..rng.u32(1..4) {
            // The first three stay, so that no set is empty.
            let other = rng.usize(3..fleet.machines.len());
            match rng.u32(..8) {
                0..3 => fleet.buy(rng.usize(..3), rng.usize(..3)),
                3..6 => fleet.machines[other].set = rng.usize(..3),
                6 => fleet.machines[other].is_retired |= other < self.fleet.machines.len(),
                _ => fleet.rule += 1,
            }
        }
        fleet
    }

    fn tend_change(&mut self, may_begin: bool) {
        let version = self.sim.world().layout();
        let step = version.as_ref().map_or(0, |it| it.head().step);
        match (self.wanted.take(), version) {
            (Some((wanted, began)), _) if step > began && self.sim.world().has_ended_change() => {
                let command = self.sim.begin_apply(&wanted.deployment()).unwrap();
                // That was only to ask whether anything is left to change.
                command.into_iter().for_each(|command| self.sim.world().kill(Peer::Client(command)));
                if command.is_none() {
                    (self.fleet, self.tally.changes) = (wanted, self.tally.changes + 1);
                } else {
                    self.tally.withdrawn += 1;
                }
            }
            (wanted @ Some(_), Some(version)) if version.head().phase() != Phase::Settled => {
                let withdrawal = version.withdrawing().filter(|_| self.rng.u32(..60) == 0);
                withdrawal.into_iter().for_each(|it| {
                    let command = self.sim.world().propose(it);
                    self.kill_later(command)
                });
                self.wanted = wanted;
            }
            // A command that has died too early is run again.
            (wanted, _) if wanted.as_ref().map_or(may_begin, |it| it.1 == step) && self.rng.u32(..5) == 0 => {
                let wanted = wanted.unwrap_or_else(|| (self.draw_change(), step));
                let command = self.sim.begin_apply(&wanted.0.deployment()).unwrap();
                self.wanted = command.map(|_| wanted);
                command.into_iter().for_each(|command| self.kill_later(command));
            }
            (wanted, _) => self.wanted = wanted,
        }
    }

    fn kill_later(&mut self, command: ClientId) {
        let (world, lives) = (self.sim.world(), [20, 1000][self.rng.usize(..2)]);
        world
            .at(world.now() + Span::millis(self.rng.i64(1..lives)), move |it| it.kill(Peer::Client(command)));
    }

    fn draw_fault(&mut self) {
        let (world, rng) = (self.sim.world(), &mut self.rng);
        if world.now() < self.calm_at || rng.u32(..8) > 0 {
            return;
        }
        // The first node usually leads the vote on each step.
        let node = NodeId(if rng.u32(..4) == 0 { 0 } else { rng.u32(..9) });
        let (peer, end) = (Peer::Node(node), world.now() + Span::millis(rng.i64(20..3000)));
        let zone = (node.0 / 3 * 3..).take(3).map(NodeId);
        self.calm_at = end;
        let mut impairment = None;
        match rng.u32(..12) {
            0..3 => world.kill(peer),
            3..5 => world.cut_power(node),
            5..7 => world.pause(peer),
            7..9 => impairment = Some(world.partition([peer])),
            9 => impairment = Some(world.mute([peer])),
            10 => impairment = Some(world.partition(zone.map(Peer::Node))),
            _ => zone.for_each(|node| world.cut_power(node)),
        }
        world.at(end, move |world| {
            impairment.into_iter().for_each(|it| world.heal(it));
            world.nodes().for_each(|it| _ = (world.resume(Peer::Node(it)), world.restart(it)));
        });
    }

    fn pass(&mut self, time: u64, mut act: impl FnMut(&mut Self)) {
        for _ in 0..=time / 150 {
            act(self);
            self.tend_change(true);
            self.draw_fault();
            self.sim.run_for(millis(self.rng.u64(60..240)));
        }
    }

    /// Those that are in the set whenever they run. One that ran before it was put there counts once that change has ended.
    fn members(&self, set: usize) -> BTreeSet<usize> {
        let wanted = self.wanted.as_ref().map_or(&self.fleet, |it| &it.0).machines.iter().enumerate();
        let was_in = |number| self.fleet.machines.get(number).is_none_or(|it: &Listed| it.set == set);
        wanted
            .filter(|(number, it)| it.set == set && !it.is_retired && was_in(*number))
            .map(|it| it.0)
            .collect()
    }

    fn round(&mut self) {
        let (terms, set) = (Terms::control(millis(50)), self.rng.usize(..3));
        let stopper = self.sim.session(|it| it.address());
        let Address::Client { client: stopper, .. } = stopper else { unreachable!() };
        let cut = self.rng.bool().then(|| self.sim.world().partition([Peer::Client(stopper)]));
        // Only a stopper that misses a change from before its fence until its new members run can skip one.
        let time = self.rng.u64(..3000) * if cut.is_some() { 3 } else { 1 };
        self.pass(time, |it| {
            for actor in it.actors().into_values() {
                it.send(actor, (0, "resume"), Terms::safety(millis(50)));
            }
        });
        let actor = self.actors()[&set];
        let proof = self.send(actor, (1, "drive"), terms);
        self.sim.run_for(millis(60));
        self.tally.resumed_drives += u32::from(delivered(self.sim.world(), self.office).contains(&proof));

        cut.into_iter().for_each(|cut| self.sim.world().heal(cut));
        let (sent, step) = (self.sim.now(), self.sim.world().with_client(stopper, |it, _| it.cluster().step));
        let is_stale = self.sim.world().layout().is_some_and(|it| it.head().step > step);
        let reports = self.sim.broadcast(self.sim.set(SETS[set]), &Stop, Terms::safety(millis(200)));
        let has_succeeded = reports.iter().all(|it| it.is_delivered());
        self.tally.stops += 1;
        self.tally.successes += u32::from(has_succeeded);
        self.tally.stale_successes += u32::from(has_succeeded && is_stale);
        let time = [0, 0, 3000][self.rng.usize(..3)];
        self.pass(time, |it| {
            let members = it.members(set);
            for (number, actor) in it.actors() {
                let what = |kind| format!("{kind} of machine/{number} at {:?}", it.sim.now());
                let (drive, other) = (what("drive"), [(2, "haul"), (3, "enter")][number % 2]);
                let why = what(other.1);
                let ticket = it.send(actor, other, terms);
                it.forbidden.insert(ticket, why);
                if has_succeeded && members.contains(&number) {
                    let ticket = it.send(actor, (1, "drive"), terms);
                    it.forbidden
                        .insert(ticket, format!("{drive}, after {} was stopped at {sent:?}", SETS[set]));
                    it.tally.judged_drives += 1;
                }
            }
        });
    }

    /// With no further fault, the change ends, and every machine that is left can be resumed.
    fn end(&mut self) {
        for _ in 0..300 {
            self.tend_change(false);
            self.sim.run_for(millis(100));
            if self.wanted.is_none() && self.sim.world().now() > self.calm_at + Span::secs(3) {
                break;
            }
        }
        let phase = self.sim.world().layout().map(|it| it.head().phase());
        assert!(self.wanted.is_none(), "the change never ended, and is at {phase:?}");
        for (number, listed) in self.fleet.machines.iter().enumerate() {
            let machine = machine(&self.sim, number);
            self.sim.deliver(machine, &Resume, Terms::safety(millis(500)));
            let drive = self.sim.deliver(machine, &Drive, Terms::control(secs(1)));
            assert_eq!(drive.is_delivered(), !listed.is_retired, "machine/{number}: {drive:?}");
            // The rules have not merely jammed.
            for kind in ["permit", "haul", "enter", "leave"]
                .into_iter()
                .filter(|&it| !listed.is_retired && (number, it) != (0, "enter"))
            {
                let ticket =
                    self.sim.send_json(machine.into(), Json { kind, text: "null" }, Terms::control(secs(1)));
                let report = self.sim.outcome(ticket);
                assert!(report.is_delivered(), "{kind} of machine/{number}: {report:?}");
            }
        }
    }
}

fn delivered(world: &World, client: ClientId) -> BTreeSet<Ticket> {
    let journal = world.journal(client);
    journal
        .reports
        .iter()
        .filter(|it| matches!(it.1.outcome, Outcome::Delivered(_)))
        .map(|it| it.1.ticket)
        .collect()
}

fn run(seed: u64, tally: &mut Tally) {
    let (fleet, rng) = (Fleet::new(), Rng::with_seed(seed));
    let mut sim = fleet.start(seed);
    sim.apply(&fleet.deployment()).unwrap();
    let (office, forbidden) = (sim.world().add_client(Grant::everything()), BTreeMap::new());
    let names = fleet.deployment().layout().directory().clone();
    let mut trial =
        Trial { sim, rng, office, names, fleet, wanted: None, forbidden, calm_at: Span::ZERO, tally };
    (0..ROUNDS).for_each(|_| trial.round());
    trial.end();
    let delivered = delivered(trial.sim.world(), office);
    let broken = Vec::from_iter(delivered.iter().filter_map(|ticket| trial.forbidden.get(ticket)).take(3));
    assert!(broken.is_empty(), "these ran: {broken:#?}");
}

/// `APPLY_SEEDS=FIRST..END` runs others.
#[test]
fn no_stop_skips_a_running_member_and_reports_success_and_no_rule_lapses() {
    let seeds = std::env::var("APPLY_SEEDS").unwrap_or_else(|_| "0..4".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let mut tally = Tally::default();
    let fails = |&seed: &u64| {
        let run = std::panic::AssertUnwindSafe(|| run(seed, &mut tally));
        std::panic::catch_unwind(run).inspect_err(|_| eprintln!("that was seed {seed}")).is_err()
    };
    let failed = Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(fails));
    eprintln!("{tally:?}");
    assert_eq!(failed, [0; 0]);
    assert!(tally.changes > 0 && tally.stale_successes > 0 && tally.resumed_drives * 2 > tally.stops);
}
