//! Random faults of gateways and their links. What the cluster says is held against what each gateway was handed.

use std::collections::BTreeMap;

use tidegate_proto::*;
use tidegate_sim::{Conditions, DiskImage, Ends, Rng, World, up_to};

use crate::{brakes::*, lab::*, named_answers::*, older_moves::MOVE, puppet::*};

/// Ten seconds, a round, and the time in which a replica notices that it is alone.
const SAFE_WITHIN: Span = ms(12_000);
/// Of the messages whose turns send commands.
const TURN_MS: i64 = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Site {
    /// Three actors of two shards command one endpoint, which has no trip.
    Belt,
    /// The same, and the zone is restored now and then.
    RestoredBelt,
    /// One actor has two endpoints, and a trip for both.
    Crane,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Handed {
    /// A command, with the time at which its turn was asked for.
    Move {
        asked: Span,
        is_safety: bool,
    },
    Brake {
        asked: Span,
    },
    Trip(Ticket),
    GoSafe,
    Detached,
}

struct Machine {
    endpoint: EndpointId,
    gateway: ClientId,
    /// Through all its gateways.
    handed: Vec<(Span, Handed)>,
}

struct Swarm {
    lab: Lab,
    rng: Rng,
    site: Site,
    machines: Vec<Machine>,
    /// When each actor was asked for each command.
    asked: BTreeMap<(ActorId, u32), Span>,
    last_move: Option<Letter>,
    stops: Vec<(ClientId, Sent)>,
    backup: Vec<DiskImage>,
    was_restored: bool,
    loses_zones: bool,
}

impl Swarm {
    fn new(seed: u64) -> Self {
        let site = [Site::Belt, Site::RestoredBelt, Site::Crane][seed as usize % 3];
        let (mut lab, endpoints) = match site {
            Site::Crane => (crane_lab(seed), vec![GATEWAY, TROLLEY]),
            _ => (Lab::new(seed, |_| {}), vec![GATEWAY]),
        };
        lab.operator_delay = ms([0, 300, 1_500, 4_000][seed as usize / 3 % 4]);
        let machine =
            |endpoint| Machine { endpoint, gateway: start_gateway(&mut lab, endpoint), handed: Vec::new() };
        let machines = endpoints.into_iter().map(machine).collect();
        let (asked, last_move, stops, backup, was_restored) = Default::default();
        Self {
            lab,
            rng: Rng::with_seed(seed).fork(),
            site,
            machines,
            asked,
            last_move,
            stops,
            backup,
            was_restored,
            loses_zones: false,
        }
    }

    /// Each gateway's program takes one signal every few milliseconds.
    fn run_for(&mut self, span: Span) {
        let end = self.lab.now() + span;
        while self.lab.now() < end {
            self.lab.run_for(up_to(&mut self.rng, ms(20)));
            (0..self.machines.len()).for_each(|machine| self.take(machine));
        }
    }

    fn take(&mut self, machine: usize) {
        let Machine { endpoint, gateway, handed } = &mut self.machines[machine];
        if !self.lab.journal(*gateway).detached.is_empty() {
            *gateway = start_gateway(&mut self.lab, *endpoint);
            return handed.push((self.lab.now(), Handed::Detached));
        }
        let to = Address::Endpoint(*endpoint);
        let what = match self.lab.with_client(*gateway, |client, now| client.take_signal(now, to)) {
            Some(Signal::Command(it)) => {
                let (asked, is_safety) =
                    (self.asked[&(it.from, note_of(&it.payload))], it.priority == Priority::Safety);
                if it.kind == MOVE { Handed::Move { asked, is_safety } } else { Handed::Brake { asked } }
            }
            Some(Signal::Trip(trip)) => Handed::Trip(trip.ticket),
            Some(Signal::GoSafe(_)) => Handed::GoSafe,
            None => return,
        };
        handed.push((self.lab.now(), what));
    }

    fn order(
        &mut self,
        (actor, kind): (ActorId, Kind),
        within: Terms,
        command: &Letter,
        terms: Terms,
    ) -> Sent {
        let cause = self.lab.letter(Address::Actor(actor), kind, 4);
        self.asked.insert((actor, note_of(&command.payload)), self.lab.now());
        self.lab.relay(&cause, command, terms);
        self.lab.send(&cause, within)
    }

    fn send_something(&mut self) {
        let actors = if self.site == Site::Crane { 1 } else { 3 };
        let actor = [MACHINE, carrier(0, 1), carrier(1, 0)][self.rng.usize(..actors)];
        let to = Address::Endpoint(self.machines[self.rng.usize(..self.machines.len())].endpoint);
        let [urgent, safety] =
            [TURN_MS, [20, 5_000][self.rng.usize(..2)]].map(|it| terms(Priority::Safety, it));
        match self.rng.u8(..8) {
            0 | 1 => {
                // Only a trip has a use for a patient stop, and the order of other turns is judged by their deadlines.
                let within = if self.site == Site::Crane { safety } else { urgent };
                let brake = self.lab.letter(to, BRAKE, 4);
                let sent = self.order((actor, STOP), within, &brake, safety);
                self.stops.push((self.lab.client, sent));
            }
            2 | 3 => {
                let drive = self.lab.letter(to, MOVE, [4, 7_000][self.rng.usize(..2)]);
                self.order((actor, RESUME), urgent, &drive, safety);
                self.last_move = Some(drive);
            }
            4 | 5 => {
                let is_anothers = |it: &Letter| !self.asked.contains_key(&(actor, note_of(&it.payload)));
                if let Some(same) = self.last_move.clone().filter(is_anothers) {
                    self.order((actor, RESUME), urgent, &same, safety);
                }
            }
            _ => {
                let (drive, release) = (self.lab.letter(to, MOVE, 4), self.rng.i64(-1_000..2_000).max(0));
                self.order((actor, MOVE), control(TURN_MS), &drive, window(release, 4_000));
            }
        }
    }

    fn work_for(&mut self, span: Span) {
        let end = self.lab.now() + span;
        while self.lab.now() < end {
            self.send_something();
            let gap = up_to(&mut self.rng, span / 6);
            self.run_for(gap);
        }
    }

    fn change_gateway(&mut self, machine: usize) {
        let Machine { endpoint, gateway, .. } = self.machines[machine];
        if self.rng.u8(..3) == 0 {
            self.lab.kill(Peer::Client(gateway));
            return self.machines[machine].gateway = start_gateway(&mut self.lab, endpoint);
        }
        self.lab.with_client(gateway, |client, now| client.detach(now, endpoint));
        self.lab.run_for(up_to(&mut self.rng, ms(50)));
        self.lab.with_client(gateway, |client, now| client.attach(now, endpoint));
    }

    fn harm_link(&mut self, machine: usize) {
        let gateway = self.machines[machine].gateway;
        let (peer, how) = (Peer::Client(gateway), self.rng.u8(..6));
        let rough = Conditions {
            loss: 0.2,
            duplicate: 0.2,
            straggle: 0.2,
            straggle_by: ms(2_000),
            ..Conditions::PERFECT
        };
        let (fault, bars_stops) = match how {
            0 => (self.lab.partition([peer]), true),
            1 => (self.lab.partition([peer, node(self.rng.u32(..3))]), true),
            2 => (self.lab.deafen(gateway), true),
            3 => (self.lab.lose_lane(peer, Lane::Safety), true),
            4 => (self.lab.mute([peer]), true),
            _ => (self.lab.impair(Ends::all(), Ends::only([peer]), false, rough), false),
        };
        let lasts = [ms(400), ms(2_000), SAFE_WITHIN][self.rng.usize(..3)];
        self.work_for(lasts);
        let last = self.machines[machine].handed.last();
        let moves = matches!(last, Some((_, Handed::Move { .. })));
        assert!(
            !(moves && bars_stops && lasts == SAFE_WITHIN),
            "it moves out of touch, by fault {how}: {last:?}"
        );
        self.lab.heal(fault);
    }

    fn lose_quorum(&mut self, machine: usize) {
        let survivor = self.rng.u32(..3);
        (0..3).filter(|&it| it != survivor).for_each(|number| self.lab.kill(node(number)));
        for _ in 0..self.rng.u8(1..4) {
            self.change_gateway(machine);
            self.work_for(ms(400));
        }
        if self.rng.bool() {
            self.run_for(SAFE_WITHIN);
            self.change_gateway(machine);
        }
        (0..3).for_each(|number| self.lab.restart(NodeId(number)));
    }

    /// The other zone passes the crane's trips on, while gateways come and go and that zone's nodes restart.
    fn lose_zone(&mut self, machine: usize) {
        // By then a gateway that faults have kept from its fallback nodes has called them again.
        self.run_for(ms(9_000));
        let apart = self.rng.bool().then(|| self.lab.partition((0..3).map(node)));
        (0..3).filter(|_| apart.is_none()).for_each(|number| self.lab.kill(node(number)));
        let brake = self.lab.letter(Address::Endpoint(GATEWAY), BRAKE, 4);
        let urgent = terms(Priority::Safety, TURN_MS);
        let stop = self.order((MACHINE, STOP), urgent, &brake, urgent);
        self.lab.run_for(ms(TURN_MS));
        for machine in 0..self.machines.len() {
            (0..4).for_each(|_| self.take(machine));
            let is_tripped = self.machines[machine].handed.iter().any(|it| it.1 == Handed::Trip(stop.ticket));
            assert!(is_tripped, "a stop at {:?} did not brake while its zone was down", stop.at);
        }
        self.stops.push((self.lab.client, stop));
        for _ in 0..self.rng.u8(..4) {
            match self.rng.u32(..6) {
                0..3 => self.change_gateway(machine),
                number => self.lab.restart(NodeId(number)),
            }
            self.work_for(ms(400));
        }
        match apart {
            Some(apart) => self.lab.heal(apart),
            None => (0..3).for_each(|number| self.lab.restart(NodeId(number))),
        }
    }

    fn back_up_or_restore(&mut self) {
        if self.backup.is_empty() {
            return self.backup = (0..3).map(|number| self.lab.copy_disk(NodeId(number))).collect();
        }
        (0..)
            .zip(self.backup.drain(..))
            .for_each(|(number, copy)| self.lab.replace_disk(NodeId(number), copy));
        (0..3).for_each(|number| self.lab.restart(NodeId(number)));
        self.was_restored = true;
        self.lab.client = self.lab.add_client(Grant::everything());
    }

    fn run(mut self) {
        self.run_for(ms(300));
        for _ in 0..6 {
            let machine = self.rng.usize(..self.machines.len());
            match self.rng.u8(..8) {
                0 => self.change_gateway(machine),
                1 | 2 => self.lose_quorum(machine),
                3..6 if self.loses_zones => self.lose_zone(machine),
                3..6 if self.site == Site::RestoredBelt => self.back_up_or_restore(),
                _ => self.harm_link(machine),
            }
            let rest = up_to(&mut self.rng, ms(1_000));
            self.run_for(rest);
            self.work_for(ms(1_000));
        }
        self.run_for(Span::secs(7));
        self.machines.iter().for_each(|machine| self.check_stops(machine));
        if self.site == Site::Crane {
            self.check_latch();
        }
        self.check_recovery();
    }

    fn check_stops(&self, Machine { handed, .. }: &Machine) {
        let mut latest_brake = Span::ZERO;
        for &(at, what) in handed {
            match what {
                Handed::Brake { asked } => latest_brake = latest_brake.max(asked),
                Handed::Move { asked, .. } => {
                    assert!(asked + ms(TURN_MS) >= latest_brake, "an older move followed a stop, at {at:?}")
                }
                _ => {}
            }
        }
        for (button, stop) in &self.stops {
            let journal = self.lab.journal(*button);
            if let Some(&(said, _)) = journal.braked.iter().find(|(_, it)| it.0 == stop.ticket) {
                let had_it = handed.iter().any(|&(at, what)| at <= said && what == Handed::Trip(stop.ticket));
                assert!(had_it, "it was called braked with no trip, at {said:?}");
            }
            let is_delivered =
                |it: &Report| it.ticket == stop.ticket && matches!(it.outcome, Outcome::Delivered(_));
            let Some(&(delivered, _)) = journal.reports.iter().find(|(_, it)| is_delivered(it)) else {
                continue;
            };
            let brakes =
                handed.iter().any(|&(at, what)| at >= stop.at && !matches!(what, Handed::Move { .. }));
            assert!(brakes, "a delivered stop never braked, at {:?}", stop.at);
            for &(at, what) in handed.iter().filter(|(at, _)| *at > delivered + ms(500)) {
                let is_older =
                    matches!(what, Handed::Move { asked, is_safety: false } if asked + ms(TURN_MS) < stop.at);
                assert!(!is_older || self.was_restored, "a held move outlived a stop, at {at:?}");
            }
        }
    }

    /// Nothing moves after a trip until a stop's turn has counted that began after the trip was sent.
    fn check_latch(&mut self) {
        let notes: Vec<_> =
            self.stops.iter().map(|(_, it)| note_of(&it.letters[0].payload)).chain([0]).collect();
        let mut turns = self.lab.history(MACHINE).latch;
        turns.retain(
            |turn| matches!(turn.cause, Cause::Message(note) | Cause::Replay(note) if notes.contains(&note)),
        );
        for Machine { handed, .. } in &self.machines {
            let mut tripped = None;
            for &(at, what) in handed {
                match (what, tripped) {
                    (Handed::Trip(ticket), _) => {
                        tripped =
                            tripped.max(self.stops.iter().find(|it| it.1.ticket == ticket).map(|it| it.1.at))
                    }
                    (Handed::Move { .. }, Some(sent)) => {
                        let is_latched = turns.iter().any(|turn| (sent..at).contains(&turn.started));
                        assert!(is_latched, "it moved through a trip, at {at:?}");
                    }
                    _ => {}
                }
            }
        }
    }

    fn check_recovery(&mut self) {
        self.lab.operator_delay = Span::ZERO;
        // A gateway that ran on through a restore is replaced at the next safety command.
        let brake = self.lab.letter(Address::Endpoint(GATEWAY), BRAKE, 4);
        self.order((MACHINE, STOP), terms(Priority::Safety, 100), &brake, terms(Priority::Safety, 100));
        for machine in 0..self.machines.len() {
            // The first may be refused for a restore.
            for _ in 0..2 {
                self.run_for(ms(500));
                // Either shard's hold keeps the other's commands from the belt.
                for shard in
                    [MACHINE, carrier(1, 0)].map(|it| it.shard).into_iter().filter(|_| self.was_restored)
                {
                    let order = self.lab.release_order(shard, "machines").unwrap_or(Order::Report);
                    self.lab.order_as(self.lab.client, shard, order);
                }
                let drive = self.lab.letter(Address::Endpoint(self.machines[machine].endpoint), MOVE, 4);
                self.order((MACHINE, MOVE), control(100), &drive, control(400));
            }
            self.run_for(ms(500));
            let last = self.machines[machine].handed.last();
            assert!(matches!(last, Some((_, Handed::Move { .. }))), "it is barred for ever: {last:?}");
        }
    }
}

fn start_gateway(world: &mut World, endpoint: EndpointId) -> ClientId {
    let gateway = world.add_client(Grant::everything());
    world.journal(gateway).holds_commands = true;
    world.with_client(gateway, |client, now| client.attach(now, endpoint));
    gateway
}

/// `GATEWAY_SEEDS="100 3100"` searches further.
fn run_each(swarm: fn(u64) -> Swarm) {
    let seeds = std::env::var("GATEWAY_SEEDS").unwrap_or("0 18".into());
    let (first, end) = seeds.split_once(' ').expect("two numbers");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let fails = |&seed: &u64| std::panic::catch_unwind(|| swarm(seed).run()).is_err();
    assert_eq!(seeds.filter(fails).collect::<Vec<_>>(), [], "these seeds failed");
}

#[test]
fn what_the_cluster_says_of_a_machine_agrees_with_what_its_gateways_were_handed() {
    run_each(Swarm::new);
}

/// Every third seed has the crane, which alone has trips.
#[test]
fn it_agrees_too_where_the_machine_s_whole_zone_is_lost() {
    run_each(|seed| Swarm { loses_zones: true, ..Swarm::new(3 * seed + 2) });
}
