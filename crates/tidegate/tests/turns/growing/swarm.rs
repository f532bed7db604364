//! Random additions, moves and retirements under random faults, against what the gateways are handed.
//!
//! Operators unpark and resume at any time, whatever they know, and alarms resume and stop from a zone that is cut off.
//!
//! No machine may move until a resume was sent to it or to one of its sets, since it was added or parked, or since a stop of
//! such a set was confirmed. Nobody is told that a set has braked, or has had a broadcast, that has skipped a running
//! member. Which machines a set has follows from the files alone, whatever the sender knew.

use std::collections::{BTreeMap, BTreeSet};

use tidegate::{NodeId, prelude::*};
use tidegate_proto::{ClientId, Peer, ShardId, Span};
use tidegate_sim::{Conditions, Impairment, Rng};

use super::{apart, button_key, port::*, wide_key, with_pairs};

const SETS: [&str; 3] = ["west", "east", "dock"];
const WEST: usize = 0;
/// The one that changes.
const EAST: usize = 1;
const DOCK: usize = 2;
/// The cart that broadcasts from the east, and so stays as it is.
const CALLER: u32 = 2;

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

/// What the files say, and which carts must stand.
#[derive(Default)]
struct Model {
    members: [BTreeSet<u32>; 3],
    count: u32,
    /// No resume has been sent to these since they were added, parked or stopped.
    held: BTreeSet<u32>,
    parked: BTreeSet<u32>,
    /// They may hold stops of a set that they are not in. A leaver keeps its own, and a fixed set's joiner gets all that any
    /// member is under.
    strangers: BTreeSet<u32>,
    /// They have retired, or their motors have.
    scrapped: BTreeSet<u32>,
    /// The entries of further sets, which may be taken out again.
    extra_sets: Vec<String>,
    has_third_zone: bool,
    is_east_retired: bool,
}

/// How often the cases came up that the checks are for.
#[derive(Clone, Copy, Debug, Default)]
struct Coverage {
    stops_that_lacked_a_running_member: u32,
    resumes_that_reached_a_leaver: u32,
    stale_alarms: u32,
    unparks_before_the_vote: u32,
    unparks_at_a_stale_shard: u32,
    moves: u32,
    retirements: u32,
    zones_retired: u32,
}

struct Swarm<'a> {
    port: Port,
    rng: Rng,
    buttons: Vec<Button>,
    model: Model,
    /// For each probe, the carts that it must not move.
    forbidden: Vec<BTreeSet<u32>>,
    /// New carts may not join the east, so it need not hear of the west's.
    is_apart: bool,
    /// The caller's shard has an alarm that stops the west, besides the one that resumes it.
    has_watchdog: bool,
    /// The carts that the latest change needs parked, with the marks of that parking.
    movers: BTreeMap<u32, u64>,
    faults_end: Span,
    coverage: &'a mut Coverage,
}

impl Swarm<'_> {
    fn run(seed: u64, coverage: &mut Coverage) {
        let rules = &[TRIPS.into(), String::new(), with_pairs(), [TRIPS, LANE].concat()][seed as usize % 4];
        let is_apart = seed / 4 % 2 == 1;
        // Where stops are paired, only the caller could end that alarm's.
        let has_watchdog = seed / 8 % 2 == 1 && *rules != with_pairs();
        let watchdog = if has_watchdog { demand("watch", "stop", SETS[WEST]) } else { String::new() };
        let all_rules = rules.clone() + &demand("wake", "resume", SETS[WEST]) + &watchdog;
        let mut port = Port::new(seed, &all_rules, |it| with_dock(if is_apart { apart(it) } else { it }));
        let button = |number: usize| {
            // A leaver keeps its holders' stops, so those must be able to reach it.
            let is_wide = number >= SETS.len() || *rules == with_pairs();
            let set = number % SETS.len();
            let key = if is_wide { wide_key() } else { button_key(SETS[set]) };
            Button { client: port.add_sender(key), set, cut: None }
        };
        let buttons = (0..6).map(button).collect();
        let model =
            Model { members: [[0, 1].into(), [2, 3].into(), [3].into()], count: 4, ..Model::default() };
        let (rng, forbidden, faults_end) = (Rng::with_seed(seed).fork(), vec![BTreeSet::new()], Span::ZERO);
        let movers = BTreeMap::new();
        let mut swarm = Swarm {
            port,
            rng,
            buttons,
            model,
            forbidden,
            is_apart,
            has_watchdog,
            movers,
            faults_end,
            coverage,
        };
        swarm.port.run(secs(1));
        for _ in 0..3 {
            swarm.change();
        }
        swarm.conclude();
    }

    fn change(&mut self) {
        self.movers.clear();
        let mut entries = String::from_iter((0..self.rng.u32(..3)).map(|_| self.move_or_retire()));
        for button in self.buttons.iter_mut().filter(|it| it.cut.is_none() && self.rng.bool()) {
            button.cut = Some(self.port.world.partition([Peer::Client(button.client)]));
        }
        let mut island = (self.rng.u8(..3) == 0).then(|| self.cut_off_island());
        if island.is_none() {
            self.strike();
        }
        let adds_zone = !self.model.has_third_zone && island.is_none() && self.rng.u8(..4) == 0;
        self.model.has_third_zone |= adds_zone;
        if adds_zone || entries.is_empty() || self.rng.bool() {
            entries += &if adds_zone { nodes_of(2) } else { String::new() };
            entries += &self.add(island.is_some());
        }
        if !self.model.is_east_retired && island.is_none() && self.rng.u8(..6) == 0 {
            self.model.is_east_retired = true;
            entries += EAST_INTO_WEST;
        }
        self.propose(&entries, &mut island);
        // Some machines get the new file, for their next start.
        let files = self.port.files();
        (0..7)
            .filter(|_| self.rng.bool())
            .for_each(|it| self.port.world.give_files(NodeId(it), files.clone()));
        island.into_iter().for_each(|it| self.send_from(it));
        let (starts_zone_at, mut after) = (adds_zone.then(|| self.rng.u32(..10)), self.rng.u32(..12));
        for step in 0..300 {
            if Some(step) == starts_zone_at {
                self.port.start_third_zone();
            }
            match self.rng.u8(..9) {
                0 if step < 40 => self.strike(),
                1..3 => self.resume(),
                3..5 => self.stop(),
                5..7 => self.unpark(),
                7 if self.rng.bool() => self.wake(),
                7 => self.rush(),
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

    /// Runs the command until it succeeds. Another operator may take the machines back just before the vote.
    fn propose(&mut self, entries: &str, island: &mut Option<Island>) {
        let (began, mut is_crossed) = (self.port.world.now(), self.rng.u8(..3) == 0);
        loop {
            let plan = self.port.plan(entries);
            if self.port.pin(&plan) {
                if std::mem::take(&mut is_crossed) {
                    self.coverage.unparks_before_the_vote += u32::from(!self.movers.is_empty());
                    self.try_to_start(self.movers.clone());
                    // The vote then races with the one that the order has called for.
                    self.port.run(millis(self.rng.u64(..2000)));
                }
                if self.port.offer(plan) {
                    return;
                }
            }
            // A command that has given up may have been agreed all the same. The next then changes nothing.
            assert!(self.port.world.now() - began < Span::secs(90), "the change is never agreed");
            // A zone that has been cut off for long answers no question about its pins.
            if let Some(Island::East(cut)) = island.take_if(|it| matches!(it, Island::East(_))) {
                self.port.world.heal(cut);
            }
            self.port.run(secs(1));
            for (&cart, mark) in &mut self.movers {
                self.port.park(cart);
                *mark = self.port.parking(cart).flatten().unwrap_or(*mark);
            }
        }
    }

    /// As an operator who knows nothing of the change. The model takes no note of it.
    fn try_to_start(&mut self, carts: BTreeMap<u32, u64>) {
        for (cart, mark) in carts {
            self.port.insist_on_unpark(cart, mark, if self.rng.bool() { secs(4) } else { millis(100) });
            self.port.tell(cart, &Resume {}, Terms::safety(millis(100)));
        }
    }

    /// Unparks the movers, and resumes each at once.
    fn rush(&mut self) {
        // A probe that is still on its way could move a cart that this resumes.
        self.port.run(millis(300));
        self.unpark();
        for &cart in self.movers.keys() {
            if !self.model.parked.contains(&cart) {
                self.model.held.remove(&cart);
            }
            self.port.tell(cart, &Resume {}, Terms::safety(millis(100)));
        }
        self.port.run(millis(250));
    }

    /// An alarm resumes the west, at whatever time its shard can send that.
    fn wake(&mut self) {
        self.port.run(millis(300));
        self.note_resume(WEST, self.model.count);
        self.port.tell(CALLER, &Wake, Terms::control(millis(100)));
        self.port.run(millis(250));
    }

    fn add(&mut self, has_island: bool) -> String {
        let (rng, model, mut entries) = (&mut self.rng, &mut self.model, String::new());
        for _ in 0..rng.u32(1..3) {
            let zone = ZONES[rng.usize(..if model.has_third_zone { 3 } else { 2 })].0;
            let zone = if zone == "e" && model.is_east_retired { "w" } else { zone };
            let set = if self.is_apart && has_island { WEST } else { rng.usize(..=SETS.len()) };
            let (count, name) = (rng.u32(1..4), SETS.get(set).map(|it| format!("'{it}'")));
            let added = carts(count, zone, &name.unwrap_or_default());
            // A new shard would wait for the island.
            entries +=
                &if has_island { added.replace(&format!("zone = '{zone}'"), "node = 'n0'") } else { added };
            let new = model.count..model.count + count;
            model.members.get_mut(set).into_iter().for_each(|it| it.extend(new.clone()));
            model.strangers.extend(new.clone().filter(|_| [WEST, DOCK].contains(&set)));
            model.held.extend(new);
            model.count += count;
        }
        if rng.bool() {
            let old = format!("[[set]]\nname = 'old-{}'\nmembers = ['cart/0', 'cart/2']\n", model.count);
            model.extra_sets.extend([entering(model.count - 1, &format!("new-{}", model.count)), old]);
            entries += &model.extra_sets[model.extra_sets.len() - 2..].concat();
        }
        entries
    }

    /// Parks the cart as an operator would, and gives the entries.
    fn move_or_retire(&mut self) -> String {
        let (cart, kind) = (self.rng.u32(..self.model.count), self.rng.u8(..8));
        let Model { members, strangers, scrapped, extra_sets, .. } = &mut self.model;
        if kind == 0 && !extra_sets.is_empty() {
            self.port.file =
                self.port.file.replace(&extra_sets.remove(self.rng.usize(..extra_sets.len())), "");
            return "# A set is gone.\n".into();
        } else if cart == CALLER || scrapped.contains(&cart) {
            return String::new();
        }
        let is_last = |set: usize| members[set] == [cart].into();
        let (mut entries, name) = (String::new(), format!("cart/{cart}"));
        if kind == 1 {
            scrapped.insert(cart);
            entries = retiring("endpoints", &format!("motor/{cart}"));
        } else if kind == 2 && !(0..SETS.len()).any(is_last) {
            scrapped.insert(cart);
            members.iter_mut().for_each(|it| _ = it.remove(&cart));
            entries = retiring("actors", &name);
        } else if self.movers.contains_key(&cart) {
            // A second move could cancel the first.
            return String::new();
        } else {
            for set in [WEST, DOCK].into_iter().filter(|_| self.rng.u8(..5) > 0) {
                strangers.insert(cart);
                if members[set].insert(cart) {
                    entries += &entering(cart, SETS[set]);
                } else if members[set].len() > 1 && members[set].remove(&cart) {
                    entries += &leaving(cart, SETS[set]);
                }
            }
        }
        *if scrapped.contains(&cart) { &mut self.coverage.retirements } else { &mut self.coverage.moves } +=
            1;
        let began = self.port.world.now();
        let mark = loop {
            if self.port.count() > cart
                && self.port.park(cart)
                && let Some(Some(mark)) = self.port.parking(cart)
            {
                break mark;
            }
            assert!(self.port.world.now() - began < Span::secs(40), "{name} cannot be parked");
            self.port.run(millis(100));
        };
        self.movers.extend((!entries.is_empty()).then_some((cart, mark)));
        self.model.parked.insert(cart);
        self.model.held.insert(cart);
        // No order may come after the next.
        self.port.run(millis(300));
        entries
    }

    /// An order that is not confirmed may count all the same.
    fn unpark(&mut self) {
        for cart in self.model.parked.clone() {
            if self.port.unpark(cart) || self.port.parking(cart).flatten().is_none() {
                self.model.parked.remove(&cart);
            }
        }
    }

    /// Cuts off the west's first button with one node, or else the whole east, which the operator still reaches.
    fn cut_off_island(&mut self) -> Island {
        self.port.world.run_to(self.faults_end.max(self.port.world.now()));
        let (button, relay) = (&mut self.buttons[WEST], self.rng.u32(..11));
        button.cut.take().into_iter().for_each(|cut| self.port.world.heal(cut));
        let (button, gateway) = (Peer::Client(button.client), self.port.gateway);
        self.port.run(secs(2));
        match relay {
            0..7 if self.rng.bool() => Island::Relay(self.port.isolate(vec![node(relay), button], gateway)),
            0..7 => Island::Relay(self.port.world.partition([node(relay), button, Peer::Client(gateway)])),
            _ if self.rng.bool() => Island::East(self.port.isolate_east()),
            _ => Island::East(self.port.isolate(ZONES[1].1.clone().map(node).collect(), self.port.operator)),
        }
    }

    /// Lets the rest finish the change if it can, and has the island broadcast to the west.
    fn send_from(&mut self, island: Island) {
        self.port.join();
        if let Island::East(_) = island {
            let cluster = self.port.names(self.port.operator).cluster().clone();
            let is_east =
                |shard: ShardId| ZONES[1].1.contains(&cluster.shards[shard.0 as usize].members[0].0);
            let mut stale = self.movers.clone();
            stale.retain(|&cart, _| is_east(self.port.cart(cart).shard));
            self.coverage.unparks_at_a_stale_shard += u32::from(!stale.is_empty());
            self.try_to_start(stale);
            self.probe();
        }
        self.unpark();
        let free = &self.model.members[WEST] - &self.model.parked;
        let is_resumed = |cart: &u32| self.port.tell(*cart, &Resume {}, Terms::safety(millis(100)));
        let running = &BTreeSet::from_iter(free.into_iter().filter(is_resumed)) - &self.model.scrapped;
        self.note_resume(WEST, self.model.count);
        match island {
            Island::Relay(cut) => {
                let button = self.buttons[WEST].client;
                let skips = !running.is_subset(&self.known_members(button, WEST));
                let stop = self.port.broadcast(button, SETS[WEST], &Stop {}, millis(300));
                self.port.run(millis(300));
                self.coverage.stops_that_lacked_a_running_member += u32::from(skips);
                assert!(!(skips && self.port.has_braked(stop)), "a running machine was called braked");
                self.port.world.heal(cut);
            }
            Island::East(cut) if self.rng.bool() => {
                let stops = self.has_watchdog && self.rng.bool();
                let terms = Terms::control(millis(300));
                let is_armed = if stops {
                    self.port.tell(CALLER, &Watch, terms)
                } else {
                    self.port.tell(CALLER, &Wake, terms)
                };
                self.port.run(secs(1));
                self.port.world.heal(cut);
                self.port.run(secs(6));
                self.coverage.stale_alarms += u32::from(is_armed);
                self.model.held.extend(self.model.members[WEST].iter().filter(|_| stops && is_armed));
            }
            Island::East(cut) => {
                self.port.take_belt();
                self.port.tell(CALLER, &Call(SETS[WEST].into()), Terms::control(millis(300)));
                self.port.tell(CALLER, &Rouse(SETS[WEST].into()), Terms::control(millis(300)));
                self.port.world.heal(cut);
                self.port.run(secs(6));
                let told = self.port.take_belt();
                let is_confirmed = !told.is_empty() && told.iter().all(|&it| it == 1);
                assert!(!is_confirmed || told.len() >= running.len(), "a broadcast has skipped a member");
            }
        }
        // The stop must not arrive after a later resume.
        self.port.run(secs(3));
        self.probe();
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

    /// By this client's layout.
    fn known_members(&mut self, client: ClientId, set: usize) -> BTreeSet<u32> {
        let names = self.port.names(client);
        let number = |&id| names.name(tidegate::Address::Actor(id))?.strip_prefix("cart/")?.parse().ok();
        names.members(names.set(SETS[set]).unwrap()).iter().filter_map(number).collect()
    }

    /// By this client's layout, or the operator's.
    fn known_carts(&mut self, client: ClientId) -> u32 {
        self.port.count().max(self.port.names(client).all::<Cart>().len() as u32)
    }

    /// Its sender knows of so many carts.
    fn note_resume(&mut self, set: usize, known: u32) {
        let Model { members, held, parked, .. } = &mut self.model;
        held.retain(|cart| *cart >= known || parked.contains(cart) || !members[set].contains(cart));
    }

    /// By each button that is in touch, or else by one that is cut off until just then.
    fn resume(&mut self) {
        let number = self.rng.usize(..self.buttons.len());
        let Button { client, set, .. } = self.buttons[number];
        // A probe that is still on its way could move a cart that this resumes.
        self.port.run(millis(300));
        if self.port.has_grown()
            && let Some(cut) = self.buttons[number].cut.take()
        {
            let left = &(&self.known_members(client, set) - &self.model.members[set]) - &self.model.parked;
            let reaches = set != EAST && left.iter().any(|it| self.model.held.contains(it));
            self.coverage.resumes_that_reached_a_leaver += u32::from(reaches);
            let known = self.known_carts(client);
            self.note_resume(set, known);
            self.port.broadcast(client, SETS[set], &Resume {}, millis(1500));
            self.port.world.heal(cut);
            self.port.run(millis(1500));
        } else {
            let reachable = self.buttons.iter().filter(|it| it.set == set && it.cut.is_none());
            for client in Vec::from_iter(reachable.map(|it| it.client).chain([self.port.operator])) {
                let known = self.known_carts(client);
                self.note_resume(set, known);
                self.port.resume(client, SETS[set]);
            }
        }
        // No resume may run after the next stop.
        self.port.run(millis(250));
    }

    fn stop(&mut self) {
        let number = self.rng.usize(..self.buttons.len());
        let Button { client, set, ref cut } = self.buttons[number];
        // It is kept in the dark until the new carts may run.
        if cut.is_some() && !self.port.has_grown() && self.rng.u8(..4) > 0 {
            return;
        }
        let lacking = &self.model.members[set].clone() - &self.known_members(client, set);
        self.coverage.stops_that_lacked_a_running_member += u32::from(!lacking.is_subset(&self.model.held));
        let stop = self.port.broadcast(client, SETS[set], &Stop {}, millis(1500));
        self.buttons[number].cut.take().into_iter().for_each(|cut| self.port.world.heal(cut));
        if self.port.succeeds(stop) {
            self.model.held.extend(&self.model.members[set]);
        }
    }

    fn probe(&mut self) {
        self.forbidden.push(&self.model.held | &self.model.scrapped);
        self.port.probe(self.forbidden.len() as u32 - 1);
        for (mark, forbidden) in (0..).zip(&self.forbidden).skip(self.forbidden.len().saturating_sub(5)) {
            let moved = self.port.moved(mark);
            assert!(
                moved.iter().all(|it| !forbidden.contains(it)),
                "{moved:?} have moved, and {forbidden:?} must not"
            );
        }
    }

    /// With no fault left, every cart that is not scrapped can be resumed, and each button stops all of its set.
    fn conclude(&mut self) {
        self.buttons.iter_mut().filter_map(|it| it.cut.take()).for_each(|cut| self.port.world.heal(cut));
        self.port.world.run_to(self.faults_end.max(self.port.world.now()) + Span::secs(5));
        self.port.finish();
        if self.model.is_east_retired {
            self.port.retire_east_nodes();
            self.port.run(secs(2));
            self.probe();
            self.coverage.zones_retired += 1;
        }
        let (port, count) = (&mut self.port, self.model.count);
        let running = Vec::from_iter((0..count).filter(|it| !self.model.scrapped.contains(it)));
        let is_unparked = |cart| port.unpark(cart) || port.parking(cart).is_none();
        assert!((0..count).all(is_unparked), "a cart stays parked");
        port.run(secs(1));
        for &Button { client, set, .. } in &self.buttons {
            assert!(port.resume(client, SETS[set]), "a resume has failed");
            for &cart in &self.model.strangers {
                port.send_as(client, cart, &Resume {}, Terms::safety(millis(200)));
            }
        }
        port.resume_all();
        assert_eq!(port.probe(u32::MAX), running, "every cart runs");
        for &Button { client, set, .. } in &self.buttons {
            let stop = port.broadcast(client, SETS[set], &Stop {}, millis(50));
            let reports = port.outcomes(stop);
            assert!(reports.iter().all(Report::is_delivered), "{reports:?}");
            assert_eq!(reports.len(), self.model.members[set].len(), "a button stops its whole set");
        }
    }
}

/// `GROWING_SEEDS=1000..4000` runs others.
#[test]
fn no_machine_moves_unresumed_or_after_a_confirmed_stop_of_its_set() {
    let seeds = std::env::var("GROWING_SEEDS").unwrap_or("0..16".into());
    let ((from, to), mut coverage) = (seeds.split_once("..").expect("a range"), Coverage::default());
    let fails = |&seed: &u64| {
        let run = std::panic::AssertUnwindSafe(|| Swarm::run(seed, &mut coverage));
        std::panic::catch_unwind(run).inspect_err(|_| eprintln!("seed {seed} fails")).is_err()
    };
    let failed = Vec::from_iter((from.parse().unwrap()..to.parse().unwrap()).filter(fails));
    println!("{coverage:?}");
    assert_eq!(failed, [0u64; 0]);
}
