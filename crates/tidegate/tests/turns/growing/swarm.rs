//! Random additions under random faults, against what the gateways are handed.
//!
//! No machine may move before its first resume, or after a stop of its set was confirmed or said to have braked it. No
//! actor is told that its broadcast has reached a set unless it went to every running member. Which machines a set has
//! follows from the files alone, whatever the sender knew.

use std::collections::BTreeSet;

use tidegate::{NodeId, prelude::*};
use tidegate_proto::{ClientId, Peer, Span};
use tidegate_sim::{Conditions, Impairment, Rng};

use super::{apart, button_key, port::*, with_pairs};

const SETS: [&str; 2] = ["west", "east"];

struct Button {
    client: ClientId,
    set: usize,
    cut: Option<Impairment>,
}

/// Senders that miss a change, with nodes that miss it too.
enum Island {
    Relay(Impairment),
    East(Impairment),
}

struct Swarm {
    port: Port,
    rng: Rng,
    buttons: Vec<Button>,
    /// The carts that the files put in each set.
    members: [BTreeSet<u32>; 2],
    count: u32,
    /// A stop of that set was confirmed, and no resume has been sent since.
    is_stopped: [bool; 2],
    /// New carts to which no resume has been sent.
    unresumed: BTreeSet<u32>,
    /// For each probe, the carts that it must not move.
    forbidden: Vec<BTreeSet<u32>>,
    /// New carts may not join the east, so it need not hear of the west's.
    is_apart: bool,
    has_third_zone: bool,
    faults_end: Span,
    stale_stops: u32,
}

impl Swarm {
    /// Gives how many stops came from a button that lacked a living member.
    fn run(seed: u64) -> u32 {
        let rules = [TRIPS.into(), String::new(), with_pairs(), [TRIPS, LANE].concat()];
        let is_apart = seed / 4 % 2 == 1;
        let mut port = Port::new(seed, &rules[seed as usize % 4], |it| if is_apart { apart(it) } else { it });
        let button = |set: usize| Button { client: port.add_sender(button_key(SETS[set])), set, cut: None };
        let buttons = [0, 0, 1, 1].map(button).into();
        let (rng, members) = (Rng::with_seed(seed).fork(), [[0, 1].into(), [2, 3].into()]);
        let (is_stopped, unresumed, has_third_zone, faults_end, stale_stops) = Default::default();
        let forbidden = vec![BTreeSet::new()];
        let mut swarm = Self {
            port,
            rng,
            buttons,
            members,
            count: 4,
            is_stopped,
            unresumed,
            forbidden,
            is_apart,
            has_third_zone,
            faults_end,
            stale_stops,
        };
        swarm.port.run(secs(1));
        for _ in 0..2 {
            swarm.grow();
        }
        swarm.conclude();
        swarm.stale_stops
    }

    fn grow(&mut self) {
        for button in self.buttons.iter_mut().filter(|it| it.cut.is_none() && self.rng.bool()) {
            button.cut = Some(self.port.world.partition([Peer::Client(button.client)]));
        }
        let island = self.rng.bool().then(|| self.cut_off_island());
        if island.is_none() {
            self.strike();
        }
        let adds_zone = !self.has_third_zone && island.is_none() && self.rng.u8(..3) == 0;
        let mut entries = if adds_zone { nodes_of(2) } else { String::new() };
        for _ in 0..self.rng.u32(1..4) {
            let zone = ZONES[self.rng.usize(..if adds_zone || self.has_third_zone { 3 } else { 2 })].0;
            let sets = if self.is_apart && island.is_some() { 1 } else { 3 };
            let (set, count) = (self.rng.usize(..sets), self.rng.u32(1..4));
            let added = carts(count, zone, &SETS.get(set).map_or(String::new(), |it| format!("'{it}'")));
            // A new shard would wait for the island.
            entries += &if island.is_some() {
                added.replace(&format!("zone = '{zone}'"), "node = 'n0'")
            } else {
                added
            };
            let new = self.count..self.count + count;
            self.members.get_mut(set).into_iter().for_each(|it| it.extend(new.clone()));
            self.unresumed.extend(new);
            self.count += count;
        }
        if self.rng.bool() {
            entries += &format!("[[set]]\nname = 'new-{0}'\nmembers = ['cart/{0}']\n", self.count - 1);
            entries += &format!("[[set]]\nname = 'old-{}'\nmembers = ['cart/0', 'cart/2']\n", self.count);
        }
        // A command that has given up may have been agreed all the same. The next then changes nothing.
        while !self.port.propose(&entries) {
            self.port.run(secs(1));
        }
        self.has_third_zone |= adds_zone;
        // Some machines get the new file, for their next start.
        let files = self.port.files();
        (0..7)
            .filter(|_| self.rng.bool())
            .for_each(|it| self.port.world.give_files(NodeId(it), files.clone()));
        let (starts_zone_at, mut after) = (adds_zone.then(|| self.rng.u32(..10)), self.rng.u32(..12));
        if let Some(island) = island {
            self.send_from(island);
        }
        for step in 0..300 {
            if Some(step) == starts_zone_at {
                self.port.start_third_zone();
            }
            match self.rng.u8(..8) {
                0 if step < 40 => self.strike(),
                1..3 => self.resume(),
                3..5 => self.stop(),
                _ => {}
            }
            self.probe();
            if Some(step) >= starts_zone_at && self.port.has_grown() {
                let Some(left) = after.checked_sub(1) else { return };
                after = left;
            }
        }
        self.port.finish();
    }

    /// Cuts off the west's first button with one node, or else the whole east, which the operator and the gateways still reach.
    fn cut_off_island(&mut self) -> Island {
        self.port.world.run_to(self.faults_end.max(self.port.world.now()));
        let (button, relay) = (&mut self.buttons[0], self.rng.u32(..10));
        button.cut.take().into_iter().for_each(|cut| self.port.world.heal(cut));
        let (button, gateway) = (Peer::Client(button.client), self.port.gateway);
        self.port.run(secs(2));
        match relay {
            0..7 if self.rng.bool() => Island::Relay(self.port.isolate(vec![node(relay), button], gateway)),
            0..7 => Island::Relay(self.port.world.partition([node(relay), button, Peer::Client(gateway)])),
            _ => Island::East(self.port.isolate(ZONES[1].1.clone().map(node).collect(), self.port.operator)),
        }
    }

    /// Lets the rest finish the addition if it can, and has the island broadcast to the west.
    fn send_from(&mut self, island: Island) {
        self.port.join();
        let is_running =
            |port: &mut Port, cart: &u32| port.tell(*cart, &Resume {}, Terms::safety(millis(100)));
        let running = BTreeSet::from_iter(self.members[0].iter().filter(|it| is_running(&mut self.port, it)));
        self.unresumed.retain(|cart| !self.members[0].contains(cart));
        self.is_stopped[0] = false;
        match island {
            Island::Relay(cut) => {
                let button = self.buttons[0].client;
                let known = self.port.names(button).all::<Cart>().len() as u32;
                let stop = self.port.broadcast(button, SETS[0], &Stop {}, millis(300));
                self.port.run(millis(300));
                let skips = running.iter().any(|it| **it >= known);
                self.stale_stops += u32::from(skips);
                assert!(!(skips && self.port.has_braked(stop)), "a running machine was called braked");
                self.port.world.heal(cut);
            }
            Island::East(cut) => {
                self.port.tell(2, &Call(SETS[0].into()), Terms::control(millis(300)));
                self.port.world.heal(cut);
                self.port.run(secs(6));
                let told = self.port.take_belt();
                let is_confirmed = !told.is_empty() && told.iter().all(|&it| it == 1);
                assert!(!is_confirmed || told.len() >= running.len(), "a broadcast has skipped a member");
            }
        }
        // The stop must not arrive after a later resume.
        self.port.run(secs(3));
    }

    /// One fault at a time, which ends by itself.
    fn strike(&mut self) {
        let world = &mut self.port.world;
        if world.now() < self.faults_end {
            return;
        }
        let (victim, until) = (NodeId(self.rng.u32(..7)), world.now() + Span::millis(self.rng.i64(50..4000)));
        let zone = ZONES[self.rng.usize(..2)].1.clone();
        self.faults_end = until + Span::millis(500);
        let cut = match self.rng.u8(..7) {
            0 => world.partition([Peer::Node(victim)]),
            1 => world.partition(zone.map(node)),
            2 => world.impair_each(|_, _| Conditions { loss: 0.1, ..Conditions::PERFECT }),
            3 => {
                world.pause(Peer::Node(victim));
                return world.at(until, move |world| world.resume(Peer::Node(victim)));
            }
            kind => {
                let down = Vec::from_iter(if kind == 4 { zone } else { victim.0..victim.0 + 1 }.map(NodeId));
                down.iter()
                    .for_each(|&it| if kind == 5 { world.kill(Peer::Node(it)) } else { world.cut_power(it) });
                return world.at(until, move |world| down.iter().for_each(|&it| world.restart(it)));
            }
        };
        world.at(until, move |world| world.heal(cut));
    }

    fn resume(&mut self) {
        let set = self.rng.usize(..2);
        // A probe that is still on its way could move a cart that this resumes.
        self.port.run(millis(300));
        self.is_stopped[set] = false;
        let known = self.port.count();
        let reachable =
            self.buttons.iter().filter(|it| it.set == set && it.cut.is_none()).map(|it| it.client);
        for client in Vec::from_iter(reachable.chain([self.port.operator])) {
            let known = known.max(self.port.names(client).all::<Cart>().len() as u32).max(self.port.count());
            self.unresumed.retain(|cart| *cart >= known || !self.members[set].contains(cart));
            self.port.resume(client, SETS[set]);
        }
        // No resume may run after the next stop.
        self.port.run(millis(250));
    }

    fn stop(&mut self) {
        let Button { client, set, cut } = &mut self.buttons[self.rng.usize(..4)];
        // It is kept in the dark until the new carts may run.
        if cut.is_some() && !self.port.has_grown() && self.rng.u8(..4) > 0 {
            return;
        }
        let known = self.port.names(*client).all::<Cart>().len() as u32;
        self.stale_stops +=
            u32::from(self.members[*set].iter().any(|it| *it >= known && !self.unresumed.contains(it)));
        let stop = self.port.broadcast(*client, SETS[*set], &Stop {}, millis(1500));
        cut.take().into_iter().for_each(|cut| self.port.world.heal(cut));
        self.is_stopped[*set] |= self.port.succeeds(stop);
    }

    fn probe(&mut self) {
        let stopped = (0..2).filter(|&set| self.is_stopped[set]).flat_map(|set| &self.members[set]);
        self.forbidden.push(stopped.chain(&self.unresumed).copied().collect());
        self.port.probe(self.forbidden.len() as u32 - 1);
        for (mark, forbidden) in (0..).zip(&self.forbidden).skip(self.forbidden.len().saturating_sub(5)) {
            let moved = self.port.moved(mark);
            assert!(
                moved.iter().all(|it| !forbidden.contains(it)),
                "{moved:?} have moved, and {forbidden:?} must not"
            );
        }
    }

    /// With no fault left, every cart can be resumed, and each button stops all of its set.
    fn conclude(&mut self) {
        self.buttons.iter_mut().filter_map(|it| it.cut.take()).for_each(|cut| self.port.world.heal(cut));
        self.port.world.run_to(self.faults_end.max(self.port.world.now()) + Span::secs(5));
        self.port.finish();
        self.buttons
            .iter()
            .for_each(|it| assert!(self.port.resume(it.client, SETS[it.set]), "a resume has failed"));
        self.port.resume_all();
        assert_eq!(self.port.probe(u32::MAX), Vec::from_iter(0..self.count), "every cart runs");
        for Button { client, set, .. } in &self.buttons {
            let stop = self.port.broadcast(*client, SETS[*set], &Stop {}, millis(50));
            let delivered = self.port.outcomes(stop).iter().filter(|it| it.is_delivered()).count();
            assert_eq!(delivered, self.members[*set].len(), "a button stops its whole set");
        }
    }
}

/// `GROWING_SEEDS=1000..4000` runs others.
#[test]
fn no_machine_moves_unresumed_or_after_a_confirmed_stop_of_its_set() {
    let seeds = std::env::var("GROWING_SEEDS").unwrap_or("0..8".into());
    let (from, to) = seeds.split_once("..").expect("a range");
    let run = |seed| {
        std::panic::catch_unwind(|| Swarm::run(seed))
            .map_err(|_| seed)
            .inspect_err(|_| eprintln!("seed {seed} fails"))
    };
    let results = Vec::from_iter((from.parse().unwrap()..to.parse().unwrap()).map(run));
    println!("{} stops lacked a living member", results.iter().flatten().sum::<u32>());
    assert_eq!(Vec::from_iter(results.into_iter().filter_map(Result::err)), [0u64; 0]);
}
