//! A swarm that takes backups among faults, and restores them. `SEEDS=0..500` chooses the runs.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use serde::{Deserialize, Serialize};
use tidegate::{
    Deployment, Event, Layout, Session, Signal,
    layout::{Actors, Endpoints, Node, Plan},
    prelude::*,
};
use tidegate_proto::{self as proto, ClientId, Grant, NodeId, Peer, ShardId, Span, Ticket};
use tidegate_sim::{Backup, Conditions, Rng, Setup, World, up_to};

const CRANES: u32 = 6;
const NODES: u32 = 8;
/// The other cranes have no trip.
const RULES: &str = r#"
[[synchronizer]]
name = "brake"
scope = ["crane/0", "crane/1", "crane/3"]
trips = [{ message = "stop", resume = "resume" }]

[[synchronizer]]
name = "lane"
scope = ["crane"]
interlock = [{ message = "enter", after = "enter", until = "leave", at_most = 1, shared = true }]
"#;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Crane {
    groups: BTreeSet<u32>,
    /// Each chain's number, and how many steps it had taken before.
    steps: BTreeSet<(u32, u32)>,
    is_in_lane: bool,
    restores: u32,
    /// Makes some states large enough to be kept by what changes in them.
    ballast: String,
}

#[derive(Serialize, Deserialize)]
struct Member(u32);
#[derive(Serialize, Deserialize)]
struct Step {
    chain: u32,
    number: u32,
    next: Vec<Addr<Crane>>,
}
#[derive(Serialize, Deserialize)]
struct Enter;
#[derive(Serialize, Deserialize)]
struct Leave;
#[derive(Serialize, Deserialize)]
struct Tick;
/// With the number of restores that its crane has been told of.
#[derive(Serialize, Deserialize)]
struct Drive(u32);
#[derive(Serialize, Deserialize)]
struct Stop;
#[derive(Serialize, Deserialize)]
struct Resume;
#[derive(Serialize, Deserialize)]
struct Show;

messages!(
    Member = "member",
    Step = "step",
    Enter = "enter",
    Leave = "leave",
    Tick = "tick",
    Drive = "drive",
    Stop = "stop",
    Resume = "resume",
    Show = "show",
    Crane = "shown",
);

impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = bool;

    fn start(&mut self, cx: &mut Context<Self>) -> Handled {
        self.ballast = "-".repeat(if cx.name().ends_with(['0', '2', '4']) { 20_000 } else { 0 });
        cx.set_timer(Timer::after(millis(50)), &Tick);
        Ok(())
    }

    fn restored(&mut self, _: &mut Context<Self>) -> Handled {
        self.restores += 1;
        Ok(())
    }
}

macro_rules! handle {
    ($($kind:ty: |$crane:pat_param, $message:pat_param, $cx:pat_param| $body:expr;)*) => {$(
        impl Handle<$kind> for Crane {
            const BUDGET: Duration = micros(20);
            fn handle(&mut self, $message: $kind, $cx: &mut Context<Self>) -> Handled {
                let $crane = self;
                $body;
                Ok(())
            }
        }
    )*};
}

handle! {
    Member: |crane, Member(group), _| crane.groups.insert(group);
    Enter: |crane, _, _| crane.is_in_lane = true;
    Leave: |crane, _, _| crane.is_in_lane = false;
    Show: |crane, _, cx| cx.reply(&*crane, Terms::normal(secs(5)))?;
    Step: |crane, Step { chain, number, mut next }, cx| {
        crane.steps.insert((chain, number));
        next.pop().map(|to| cx.send(to, &Step { chain, number: number + 1, next }, Terms::control(millis(60))))
    };
    Tick: |crane, _, cx| {
        if !cx.latch()? {
            cx.send(cx.own_endpoint("drive")?, &Drive(crane.restores), Terms::control(millis(500)));
        }
        cx.set_timer(Timer::after(millis(50)), &Tick)
    };
}

impl HandleSafety<Stop> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(is_stopped: &mut bool, _: Stop, _: &mut SafetyContext) -> Handled {
        *is_stopped = true;
        Ok(())
    }
}

impl HandleSafety<Resume> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(is_stopped: &mut bool, _: Resume, _: &mut SafetyContext) -> Handled {
        *is_stopped = false;
        Ok(())
    }
}

fn deployment() -> Deployment {
    let crane = ActorDef::<Crane>::default().handles::<Member>().handles::<Step>().handles::<Tick>();
    let crane = crane.handles::<Enter>().handles::<Leave>().handles::<Show>();
    let mut plan = Plan::default();
    for n in 0..NODES {
        let address = ([127, 0, 0, 1], 1 + 3 * n as u16).into();
        plan.node(Node::new(format!("node-{n}"), address).zone(if n < 5 { "quay" } else { "yard" }));
    }
    ["quay", "yard"]
        .into_iter()
        .for_each(|zone| _ = plan.actors(Actors::new("crane", 3).equipment().zone(zone)));
    plan.endpoints(Endpoints::each("drive", "crane"));
    let app = App::new().actor(crane.handles_safety::<Stop>().handles_safety::<Resume>());
    Deployment::new(plan.build().unwrap(), &app, RULES).unwrap()
}

/// What the client that sends, and is every gateway, has done and heard.
#[derive(Default)]
struct Diary {
    is_sending: bool,
    numbered: u32,
    groups: BTreeMap<u32, Vec<u32>>,
    /// A chain's step that the client follows with the next, once it is delivered.
    awaited: BTreeMap<Ticket, (u32, u32)>,
    delivered: BTreeSet<(u32, u32)>,
    entering: BTreeMap<Ticket, Addr<Crane>>,
    drives: Vec<(proto::Address, u32)>,
    shown: Vec<Crane>,
}

impl Diary {
    fn listen(&mut self, session: &mut Session<'_>, rng: &mut Rng) {
        while let Some(event) = session.next_event() {
            let Event::Report(report) = event else { continue };
            if !report.is_delivered() {
                continue;
            }
            if let Some(crane) = self.entering.remove(&report.ticket) {
                session.sender(1).send(crane, &Leave, Terms::control(millis(100))).unwrap();
            }
            if let Some((chain, number)) = self.awaited.remove(&report.ticket) {
                self.delivered.insert((chain, number));
                if number < 20 {
                    self.step(session, rng, (chain, number + 1));
                }
            }
        }
        while let Some((to, signal)) = session.next_signal() {
            if let Signal::Command(command) = signal {
                self.drives.extend(command.message().map(|Drive(restores)| (to, restores)));
                self.shown.extend(command.message());
            }
        }
    }

    fn step(&mut self, session: &mut Session<'_>, rng: &mut Rng, (chain, number): (u32, u32)) {
        let (to, step) = (crane(session, rng.u32(..CRANES)), Step { chain, number, next: Vec::new() });
        self.awaited
            .insert(session.sender(2).send(to, &step, Terms::control(millis(60))).unwrap(), (chain, number));
    }

    fn send_any(&mut self, session: &mut Session<'_>, rng: &mut Rng) {
        self.numbered += 1;
        let (number, terms) = (self.numbered, Terms::control(millis(100)));
        let one = crane(session, rng.u32(..CRANES));
        match rng.u8(..10) {
            0..3 => {
                let size = rng.usize(2..4);
                let members = rng.choose_multiple(0..CRANES, size);
                let with = |group: Group, &at| group.with(crane(session, at), &Member(number));
                let group = members.iter().fold(Group::atomic(), with);
                session.sender(3).send_group(group, terms).unwrap();
                self.groups.insert(number, members);
            }
            3..5 => {
                let next = (0..12).map(|_| crane(session, rng.u32(..CRANES))).collect();
                session.sender(4).send(one, &Step { chain: number, number: 0, next }, terms).unwrap();
            }
            5 => self.step(session, rng, (number, 0)),
            6..9 => _ = self.entering.insert(session.sender(5).send(one, &Enter, terms).unwrap(), one),
            _ => _ = session.sender(1).send(one, &Leave, terms).unwrap(),
        }
    }
}

fn crane(session: &Session<'_>, number: u32) -> Addr<Crane> {
    session.directory().nth(number).unwrap()
}

struct Port {
    world: World,
    layout: Layout,
    rng: Rng,
    client: ClientId,
    diary: Rc<RefCell<Diary>>,
    leaves_era_out: bool,
}

impl Port {
    fn connect(&mut self) {
        let (diary, names, mut rng) = (self.diary.clone(), self.layout.directory().clone(), self.rng.fork());
        let mut send_at = proto::Instant::LONG_AGO;
        let drive = move |client: &mut proto::Client, now: proto::Instant| {
            let (session, mut diary) = (&mut Session::new(client, &names, now), diary.borrow_mut());
            diary.listen(session, &mut rng);
            if send_at <= now {
                send_at = now + Span::millis(5);
                if diary.is_sending {
                    diary.send_any(session, &mut rng);
                }
            }
            send_at
        };
        self.client = self.world.add_driven_client(Grant::everything(), drive);
        self.world.with_client(self.client, |client, now| {
            (0..CRANES).for_each(|endpoint| client.attach(now, proto::EndpointId(endpoint)))
        });
        assert!(self.world.settle(Span::secs(90)), "the cluster did not start");
    }

    fn tell<M: Message>(&mut self, number: u32, message: &M, terms: Terms) {
        let names = self.layout.directory();
        let to = proto::Address::from(names.nth::<Crane>(number).unwrap());
        self.world.with_client(self.client, |it, now| {
            Session::new(it, names, now).send(to, message, terms).unwrap()
        });
    }

    /// Gives every shard an operator's order to release this.
    fn release(&mut self, name: &str) {
        for shard in (0..self.layout.cluster().shards.len() as u32).map(ShardId) {
            self.world.release(self.client, shard, name);
        }
        self.world.run_for(Span::millis(100));
    }

    /// It ends by itself, and may begin at any moment of the next few tenths of a second.
    fn plan_fault(&mut self) {
        let (rng, now) = (&mut self.rng, self.world.now());
        let (node, kind, longest) =
            (NodeId(rng.u32(..NODES)), rng.u8(..7), rng.choice([20, 300, 2500]).unwrap());
        let (begins, lasts) = (now + up_to(rng, Span::millis(400)), up_to(rng, Span::millis(longest)));
        let zone = Vec::from_iter(if node.0 < 5 { 0..5 } else { 5..NODES }.map(NodeId));
        self.world.at(begins, move |world| {
            let (peer, mut impairment) = (Peer::Node(node), None);
            match kind {
                0 => world.kill(peer),
                1 => zone.iter().for_each(|&node| world.cut_power(node)),
                2 => world.pause(peer),
                3 => world.terminate(node),
                4 => impairment = Some(world.partition([peer])),
                5 => impairment = Some(world.mute([peer])),
                _ => {
                    let (straggle_by, perfect) = (Span::millis(40), Conditions::PERFECT);
                    let poor =
                        Conditions { loss: 0.05, duplicate: 0.1, straggle: 0.1, straggle_by, ..perfect };
                    impairment = Some(world.impair_each(move |_, _| poor));
                }
            }
            world.at(begins + lasts, move |world| {
                impairment.into_iter().for_each(|it| world.heal(it));
                world.resume(peer);
            });
            // One that is terminated takes up to a second to stop.
            for end in [begins + lasts, begins + lasts + Span::millis(1100)] {
                let zone = zone.clone();
                world.at(end, move |world| zone.into_iter().for_each(|node| world.restart(node)));
            }
        });
    }

    /// Also gives the steps that had been reported as delivered when it began.
    fn back_up(&mut self) -> (Backup, BTreeSet<(u32, u32)>) {
        self.diary.borrow_mut().is_sending = true;
        (0..self.rng.u8(..2)).for_each(|_| self.plan_fault());
        self.world.run_for(Span::millis(200) + up_to(&mut self.rng, Span::millis(1500)));
        (0..self.rng.u8(..4)).for_each(|_| self.plan_fault());
        let delivered = self.diary.borrow().delivered.clone();
        let (taker, backup) = self.world.begin_backup(Grant::everything());
        let taker = Peer::Client(taker);
        // Its word reaches the nodes at different times.
        let delays = Vec::from_iter((0..NODES).map(|_| up_to(&mut self.rng, Span::millis(80))));
        let slow = self.world.impair_each(move |from, to| match to {
            Peer::Node(to) if from == taker => {
                Conditions { delay: delays[to.0 as usize], ..Conditions::PERFECT }
            }
            _ => Conditions::PERFECT,
        });
        if self.leaves_era_out {
            self.world.tamper(move |from, to, envelope| {
                if from != taker && to != taker {
                    proto::set_era(envelope, 0);
                }
            });
        }
        assert!(
            self.world.run_until(Span::secs(60), |_| backup.borrow().is_whole),
            "{:?}",
            backup.borrow().setbacks
        );
        self.world.heal(slow);
        self.diary.borrow_mut().is_sending = false;
        (backup.take(), delivered)
    }

    fn cranes(&mut self) -> Vec<Crane> {
        let show = |number| {
            self.tell(number, &Show, Terms::control(secs(20)));
            assert!(self.world.run_until(Span::secs(20), |_| !self.diary.borrow().shown.is_empty()));
            self.diary.borrow_mut().shown.remove(0)
        };
        (0..CRANES).map(show).collect()
    }

    /// Gives the promises that the restored cluster breaks.
    fn round(&mut self, restores: u32) -> Vec<&'static str> {
        let (backup, delivered) = self.back_up();
        // These stops are not in the backup.
        (0..CRANES).for_each(|number| self.tell(number, &Stop, Terms::safety(secs(4))));
        self.world.run_for(Span::millis(4100));
        self.world.restore(&backup);
        let mut diary = self.diary.borrow_mut();
        (diary.drives, diary.awaited, diary.entering) = Default::default();
        drop(diary);
        self.world.nodes().for_each(|node| self.world.restart(node));
        self.connect();
        self.world.run_for(Span::secs(1));
        self.release("lane/interlock");
        (0..CRANES).for_each(|number| self.tell(number, &Enter, Terms::control(secs(1))));
        self.world.run_for(Span::millis(1100));
        let (cranes, has_moved) = (self.cranes(), !self.diary.borrow().drives.is_empty());
        self.release("machines");
        (0..CRANES).for_each(|number| self.tell(number, &Resume, Terms::safety(millis(100))));
        self.world.run_for(Span::millis(500));

        let diary = self.diary.borrow();
        let steps = BTreeSet::from_iter(cranes.iter().flat_map(|it| &it.steps).copied());
        let is_torn = |(group, members): (_, &Vec<u32>)| {
            members.iter().filter(|&&at| cranes[at as usize].groups.contains(group)).count() % members.len()
                > 0
        };
        let in_lane = cranes.iter().filter(|it| it.is_in_lane).count();
        let told = cranes.iter().map(|it| it.restores).chain(diary.drives.iter().map(|it| it.1));
        let verdicts = [
            ("a group is torn", diary.groups.iter().any(is_torn)),
            ("the interlock is over its limit", in_lane > 1),
            ("the interlock lets nobody in", in_lane == 0),
            (
                "a turn has no cause",
                steps.iter().any(|&(chain, at)| at > 0 && !steps.contains(&(chain, at - 1))),
            ),
            ("a turn from before the backup is lost", !delivered.is_subset(&steps)),
            ("a machine moves before a resume", has_moved),
            (
                "a resumed machine stands",
                BTreeSet::from_iter(diary.drives.iter().map(|it| it.0)).len() < cranes.len(),
            ),
            ("an actor is not told once", told.into_iter().any(|count| count != restores)),
        ];
        drop(diary);
        self.diary.borrow_mut().delivered = steps;
        verdicts.into_iter().filter(|(_, is_broken)| *is_broken).map(|(promise, _)| promise).collect()
    }
}

fn run(seed: u64, rounds: u32, leaves_era_out: bool) -> Vec<&'static str> {
    eprintln!("seed {seed}");
    let deployment = deployment();
    let mut setup = Setup::new(seed, deployment.layout().cluster().clone(), deployment.program().clone());
    setup.rules = deployment.rules().clone();
    let (world, layout, rng) = (World::new(setup), deployment.layout().clone(), Rng::with_seed(seed));
    let mut port = Port { world, layout, rng, client: ClientId(0), diary: Rc::default(), leaves_era_out };
    port.connect();
    (1..=rounds).flat_map(|restores| port.round(restores)).collect()
}

fn seeds(count: u64) -> std::ops::Range<u64> {
    let Ok(chosen) = std::env::var("SEEDS") else { return 0..count };
    let (first, end) = chosen.split_once("..").expect("SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn a_backup_that_is_taken_among_faults_is_one_moment_and_moves_no_machine() {
    let broken =
        Vec::from_iter(seeds(4).map(|seed| (seed, run(seed, 2, false))).filter(|it| !it.1.is_empty()));
    assert!(broken.is_empty(), "{broken:?}");
}

#[test]
fn without_the_era_in_envelopes_a_backup_tears_groups_and_loses_causes_and_holders() {
    let mut unseen = vec!["group is torn", "no cause", "the interlock"];
    for seed in seeds(100) {
        let broken = run(seed, 1, true);
        eprintln!("{broken:?}");
        unseen.retain(|part| !broken.iter().any(|promise| promise.contains(part)));
        if unseen.is_empty() && std::env::var("SEEDS").is_err() {
            break;
        }
    }
    assert!(unseen.is_empty(), "{unseen:?}");
}
