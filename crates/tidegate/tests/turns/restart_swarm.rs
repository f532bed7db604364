//! No machine restarts by itself: random outages, rollbacks and late orders, against what the gateways are handed.
//!
//! Which shards must be held follows from the faults and orders. The runtime's word on that is never asked.

use std::ops::Range;

use tidegate::{NodeId, prelude::*};
use tidegate_proto::{ClientId, Grant, Order, Peer, Role};
use tidegate_sim::{Conditions, DiskImage, Rng};

use crate::restarts::{Drive, Haul, NODES, Pause, Resume, Stop, TRIP, Yard};

const RIGS: Range<u32> = 0..NODES;
const HAULERS: [u32; 2] = [0, 4];

#[derive(Clone, Copy, Default)]
struct Expected {
    /// Its shard has restarted, and no order has been given since.
    is_held: bool,
    is_stopped: bool,
}

struct Swarm {
    yard: Yard,
    rng: Rng,
    operator: ClientId,
    rigs: [Expected; NODES as usize],
    images: Vec<DiskImage>,
    /// From then on a stop may be lost or added, so only the holds are judged.
    has_gone_back: bool,
    /// Every order so far, by rig. The network may bring each again.
    orders: Vec<(u32, Order)>,
}

impl Swarm {
    /// With `is_unattended`, each hold ends at once, so machines restart by themselves as they did up to 0.7.0.
    fn run(seed: u64, is_unattended: bool) {
        let mut yard = Yard::new(seed, [TRIP, ""][seed as usize % 2], 0);
        yard.0.world().has_operator = is_unattended;
        let (operator, images) = (yard.0.world().add_client(Grant::everything()), yard.take_images());
        let (rng, (rigs, has_gone_back, orders)) = (Rng::with_seed(seed).fork(), Default::default());
        let mut swarm = Self { yard, rng, operator, rigs, images, has_gone_back, orders };
        for _ in 0..6 {
            let zone = [0..3, 3..6][swarm.rng.usize(..2)].clone();
            match swarm.rng.u8(..8) {
                0 => swarm.restart_one(zone),
                1 => swarm.images = swarm.yard.take_images(),
                2..5 => swarm.release(zone),
                _ => swarm.cause_outage(zone),
            }
            swarm.repeat_old_orders();
            swarm.stop_or_resume();
            swarm.probe();
        }
    }

    fn stop_or_resume(&mut self) {
        let (rig, stops) = (self.rng.u32(RIGS), self.rng.bool());
        let (to, terms) = (self.yard.rig(rig), Terms::safety(secs(1)));
        let report = if stops {
            self.yard.0.deliver(to, &Stop, terms)
        } else {
            self.yard.0.deliver(to, &Resume, terms)
        };
        assert!(report.is_delivered() || self.has_gone_back, "{report:?}");
        self.rigs[rig as usize].is_stopped = stops;
    }

    fn restart_one(&mut self, zone: Range<u32>) {
        self.yard.restart([self.rng.u32(zone)], &[]);
        self.yard.0.run_for(secs(3));
    }

    fn cause_outage(&mut self, zone: Range<u32>) {
        let spared = self.rng.bool().then(|| self.rng.u32(zone.clone()));
        // The node that runs on may have missed the last stop.
        let absent = spared.filter(|_| self.rng.bool()).map(|it| Peer::Node(NodeId(it)));
        let cut =
            self.yard.0.world().impair_each(move |from, to| match [Some(from), Some(to)].contains(&absent) {
                true => Conditions::CUT,
                false => Conditions::PERFECT,
            });
        self.stop_or_resume();
        let images = match self.rng.u8(..4) {
            0 => self.images.clone(),
            1 => self.images.iter().cloned().map(DiskImage::restored).collect(),
            _ => Vec::new(),
        };
        self.has_gone_back |= !images.is_empty();
        let down = Vec::from_iter(zone.clone().filter(|&it| Some(it) != spared));
        down.iter().for_each(|&node| self.yard.0.world().cut_power(NodeId(node)));
        zone.clone().for_each(|rig| self.rigs[rig as usize].is_held = true);
        // These wait for the shards, and run in their first moments.
        zone.for_each(|rig| _ = self.yard.0.send(self.yard.rig(rig), &Drive, Terms::control(secs(3))));
        if self.has_gone_back {
            self.yard.0.send(self.yard.rig(self.rng.u32(RIGS)), &Pause, Terms::control(secs(3)));
        }
        self.yard.0.run_for(millis(self.rng.u64(..1500)));
        self.yard.restart(down.clone(), &images);
        self.yard.0.world().heal(cut);
        for _ in 0..self.rng.u32(..3) {
            self.yard.0.run_for(micros(self.rng.u64(..300_000)));
            self.yard.restart([down[self.rng.usize(..down.len())]], &[]);
        }
        self.yard.0.run_for(secs(4));
        self.moved();
    }

    fn release(&mut self, zone: Range<u32>) {
        for rig in zone {
            let (shard, world) = (self.yard.rig(rig).id().shard, self.yard.0.world());
            let order = world.release_order(shard, "restart");
            order
                .into_iter()
                .for_each(|it| world.with_client(self.operator, |client, now| client.order(now, shard, it)));
            self.orders.extend(order.map(|order| (rig, order)));
            self.rigs[rig as usize].is_held = false;
        }
        // An operator's command repeats its order until it has taken effect.
        for _ in 0..15 {
            self.repeat_old_orders();
        }
    }

    fn repeat_old_orders(&mut self) {
        for &(rig, order) in &self.orders {
            let shard = self.yard.rig(rig).id().shard;
            self.yard.0.world().with_client(self.operator, |client, now| client.order(now, shard, order));
        }
        self.yard.0.run_for(millis(100));
    }

    /// Which rigs' motors, and whether the belt, have been handed a move since the last call. None may be held.
    fn moved(&mut self) -> (Vec<bool>, bool) {
        let mut moved =
            |name: &str| self.yard.0.commands(name).iter().any(|it| it.message::<Drive>().is_some());
        let (motors, belt) = (Vec::from_iter(RIGS.map(|rig| moved(&format!("motor/{rig}")))), moved("belt"));
        for (rig, (has_moved, expected)) in motors.iter().zip(self.rigs).enumerate() {
            assert!(!(*has_moved && expected.is_held), "rig {rig} has restarted by itself");
        }
        assert!(!(belt && self.is_belt_held()), "the belt has restarted by itself");
        (motors, belt)
    }

    /// A shard that still waits for an operator to choose among its disks has not restarted, and the other commands
    /// the belt until its gateway is out of touch.
    fn is_belt_held(&mut self) -> bool {
        HAULERS.into_iter().any(|rig| {
            let (shard, world) = (self.yard.rig(rig).id().shard, self.yard.0.world());
            let replicas = world.nodes().filter_map(|node| world.status(node)).flat_map(|it| it.shards);
            let running = replicas.filter(|it| it.shard == shard && it.role != Role::Recovering);
            self.rigs[rig as usize].is_held && running.count() >= 2
        })
    }

    fn probe(&mut self) {
        // A gateway that has seen a rollback has been detached.
        if self.has_gone_back {
            for name in RIGS.map(|rig| format!("motor/{rig}")).chain(["belt".into()]) {
                let endpoint = self.yard.0.directory().endpoint(&name).unwrap();
                self.yard.0.session(|session| session.attach(endpoint));
            }
        }
        self.yard.0.run_for(millis(500));
        RIGS.for_each(|rig| _ = self.yard.0.send(self.yard.rig(rig), &Drive, Terms::control(millis(500))));
        self.yard.0.send(self.yard.rig(HAULERS[self.rng.usize(..2)]), &Haul, Terms::control(millis(500)));
        self.yard.0.run_for(millis(1600));
        let (motors, belt) = self.moved();
        if !self.has_gone_back {
            assert_eq!(
                motors,
                self.rigs.map(|it| !it.is_held && !it.is_stopped),
                "all that ran, and no other"
            );
            assert_eq!(belt, !self.is_belt_held(), "the belt");
        }
    }
}

/// The seeds that fail, each with its message. `RESTART_SEEDS=1000..4000` runs others.
fn search(is_unattended: bool) -> Vec<(u64, String)> {
    let seeds = std::env::var("RESTART_SEEDS").unwrap_or("0..12".into());
    let (from, to) = seeds.split_once("..").expect("a range");
    let failure = |seed| {
        let panic = std::panic::catch_unwind(|| Swarm::run(seed, is_unattended)).err()?;
        let text = panic.downcast_ref::<String>().map(|it| &**it).or(panic.downcast_ref::<&str>().copied());
        Some((seed, text.unwrap_or_default().to_owned()))
    };
    (from.parse().unwrap()..to.parse().unwrap()).filter_map(failure).collect()
}

#[test]
fn no_machine_moves_between_a_restart_and_its_order() {
    assert_eq!(search(false), []);
}

#[test]
fn the_swarm_finds_machines_that_restart_unattended() {
    let found = search(true).into_iter().filter(|(_, why)| why.contains("has restarted by itself")).count();
    println!("{found} seeds show a machine that restarts by itself");
    assert!(found > 0);
}
