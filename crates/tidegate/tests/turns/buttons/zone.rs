//! Six rigs in two zones of nodes, two sets, and three buttons with keys of their own.
//!
//! A rig's latch is one flag, which any resume clears. So only the runtime can keep it still for a second button.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use tidegate::{
    ActorId, ClusterFile, Deployment, Directory, Grant, Kinds, NodeId, Session, Span, Ticket,
    prelude::*,
    proto::{
        ClientId, Peer, ShardId,
        history::{Happened, Source},
        inquiry::{Finding, Freshness, Query},
    },
    testing::Simulation,
};
use tidegate_sim::{Conditions, DiskImage, Impairment};

pub(super) const YARD: &str = "members = ['rig/3', 'rig/4'], may_join = ['rig'], kept_by = ['rig/3']";
pub(super) const EMPTY_YARD: &str = "members = [], may_join = ['rig'], kept_by = ['rig/3']";
pub(super) const FIXED_YARD: &str = "members = ['rig/2', 'rig/3', 'rig/4']";
pub(super) const SETS: [&str; 2] = ["yard", "quay"];
pub(super) const BUTTONS: usize = 3;
const TRIP: &str = "trips = [{ message = 'stop', default = { by = 'default' }, resume = 'resume' }]";

/// How the rules tell the buttons' stops apart.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Pairing {
    Field,
    Sender,
    /// A stop holds only the drives with its own key.
    Key,
    None,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Rig {
    /// Those that it has joined and not asked to leave, each with the tag of its request.
    pub sets: BTreeMap<String, u64>,
    asked: BTreeMap<String, u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Latch {
    pub is_stopped: bool,
    /// In whose name each stop came, leaving out default stops.
    pub stops: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Step {
    Join(String),
    Leave(String),
    /// Moves, unless the latch is set. No rule sees it.
    Creep,
}

/// Each request has a tag, which comes back in what it leads to.
#[derive(Serialize, Deserialize)]
pub(super) struct Do(pub Step, pub u64);
/// Moves, whatever the latch says. The interlock holds it.
#[derive(Serialize, Deserialize)]
pub(super) struct Drive {
    pub by: String,
    pub tag: u64,
}
#[derive(Serialize, Deserialize)]
pub(super) struct Stop {
    pub by: String,
}
#[derive(Serialize, Deserialize)]
pub(super) struct Resume {
    pub by: String,
}
#[derive(Serialize, Deserialize)]
pub(super) struct Move {
    /// That of the drive.
    pub by: Option<String>,
    pub tag: u64,
    pub sets: BTreeMap<String, u64>,
}
/// What every resume's handler sends.
#[derive(Serialize, Deserialize)]
struct Unbrake;
messages!(Do = "do", Drive = "drive", Stop = "stop", Resume = "resume", Move = "move", Unbrake = "unbrake");

impl Rig {
    fn start_moving(&self, by: Option<String>, tag: u64, cx: &mut Context<Self>) -> Handled {
        cx.send(
            cx.own_endpoint("motor")?,
            &Move { by, tag, sets: self.sets.clone() },
            Terms::control(millis(100)),
        );
        Ok(())
    }
}

impl Actor for Rig {
    const NAME: &str = "rig";
    type Latch = Latch;

    fn joined(&mut self, set: Set, cx: &mut Context<Self>) -> Handled {
        let asked = self.asked.iter().find(|(name, _)| cx.directory().set(name) == Ok(set));
        self.sets.extend(asked.map(|(name, &tag)| (name.clone(), tag)));
        Ok(())
    }
}

impl Handle<Do> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, Do(step, tag): Do, cx: &mut Context<Self>) -> Handled {
        match step {
            Step::Join(set) => {
                cx.join(cx.directory().set(&set)?)?;
                self.asked.insert(set, tag);
            }
            Step::Leave(set) => {
                cx.leave(cx.directory().set(&set)?)?;
                self.asked.remove(&set);
                self.sets.remove(&set);
            }
            Step::Creep if cx.latch()?.is_stopped => {}
            Step::Creep => self.start_moving(None, tag, cx)?,
        }
        Ok(())
    }
}

impl Handle<Drive> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, Drive { by, tag }: Drive, cx: &mut Context<Self>) -> Handled {
        self.start_moving(Some(by), tag, cx)
    }
}

impl HandleSafety<Stop> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(latch: &mut Latch, Stop { by }: Stop, _: &mut SafetyContext) -> Handled {
        latch.is_stopped = true;
        latch.stops.extend((by != "default").then_some(by));
        Ok(())
    }
}

impl HandleSafety<Resume> for Rig {
    const BUDGET: Duration = micros(30);
    fn handle(latch: &mut Latch, _: Resume, cx: &mut SafetyContext) -> Handled {
        latch.is_stopped = false;
        cx.send(cx.own_endpoint("motor")?, &Unbrake, urgent());
        Ok(())
    }
}

pub(super) fn urgent() -> Terms {
    Terms::safety(millis(50))
}

pub(super) fn node(number: u32) -> Peer {
    Peer::Node(NodeId(number))
}

/// `yard` is its entry's other keys. Rig `n` is led from node `n`, and nodes 0 to 2 are one zone.
fn deploy(yard: &str, pairing: Pairing, scope: &str, more_rules: &str) -> Deployment {
    deploy_with(yard, pairing, (scope, TRIP), more_rules)
}

fn deploy_with(yard: &str, pairing: Pairing, (scope, trips): (&str, &str), more_rules: &str) -> Deployment {
    let each = |text: fn(usize) -> String| (0..6).map(text).collect::<String>();
    let nodes =
        each(|n| format!("{{ name = 'n{n}', address = '127.0.0.1:{}', zone = 'z{}' }},", 1 + 3 * n, n / 3));
    let rigs = each(|n| format!("{{ type = 'rig', count = 1, equipment = true, node = 'n{n}' }},"));
    let file = format!(
        "node = [{nodes}]\nactors = [{rigs}]\nendpoint = [{{ name = 'motor', each = 'rig' }}]
         set = [{{ name = 'yard', {yard} }}, {{ name = 'quay', members = ['rig/2'], may_join = ['rig'] }}]"
    );
    let pairing = match pairing {
        Pairing::Field => "paired_by = 'by'",
        Pairing::Sender => "paired_by = '@sender'",
        Pairing::Key => "key = 'by'",
        Pairing::None => "paired_by = '@anyone'",
    };
    let rules = format!(
        "[[synchronizer]]\nname = 'zone'\nscope = [{scope}]
         {trips}
         interlock = [{{ message = 'drive', after = 'stop', until = 'resume', {pairing} }}]
{more_rules}"
    );
    let rig = ActorDef::<Rig>::default().handles::<Do>().handles::<Drive>();
    let app = App::new().actor(rig.handles_safety::<Stop>().handles_safety::<Resume>());
    Deployment::new(ClusterFile::parse("cluster.toml", &file).unwrap().layout, &app, &rules).unwrap()
}

pub(super) struct Zone {
    pub sim: Simulation,
    pub buttons: [ClientId; BUTTONS],
    pub pairing: Pairing,
    directory: Arc<Directory>,
}

impl Zone {
    pub(super) fn new(yard: &str, pairing: Pairing) -> Self {
        let mut zone = Self::at_first_start(yard, pairing);
        zone.end_default_stops();
        zone
    }

    pub(super) fn at_first_start(yard: &str, pairing: Pairing) -> Self {
        Self::under(yard, pairing, "'yard', 'quay'", 0)
    }

    pub(super) fn under(yard: &str, pairing: Pairing, scope: &str, seed: u64) -> Self {
        Self::of(&deploy(yard, pairing, scope, ""), pairing, seed)
    }

    pub(super) fn without_trips(yard: &str, pairing: Pairing) -> Self {
        Self::of(&deploy_with(yard, pairing, ("'rig'", ""), ""), pairing, 0)
    }

    /// A rule stops the yard in the first button's name, soon after rig 0 has been told anything.
    pub(super) fn with_watchdog(yard: &str, pairing: Pairing) -> Self {
        let watchdog = "[[synchronizer]]\nname = 'watchdog'\nscope = ['rig/0']
             [[synchronizer.demand]]\nafter = 'do'\nexpect = 'drive'\nwithin = '100ms'
             otherwise = { send = 'stop', with = { by = '0' }, to = ['yard'], deadline = '50ms' }";
        let mut zone = Self::of(&deploy(yard, pairing, "'yard', 'quay'", watchdog), pairing, 0);
        zone.end_default_stops();
        zone
    }

    fn of(deployment: &Deployment, pairing: Pairing, seed: u64) -> Self {
        let mut sim = Simulation::of(deployment, seed);
        let buttons = std::array::from_fn(|n| {
            sim.world().add_client_with_key(&format!("button-{n}"), Grant::everything())
        });
        sim.run_for(secs(3));
        Self { sim, buttons, pairing, directory: deployment.layout().directory().clone() }
    }

    /// Gives a button a key that is no operator's, for these kinds and targets.
    pub(super) fn issue_key(&mut self, button: usize, kinds: &[&str], targets: Option<&[&str]>) {
        let names = |all: &[&str]| Vec::from_iter(all.iter().map(|it| it.to_string()));
        let (kinds, targets) = (Kinds::Only(names(kinds)), targets.map(names));
        let grant = Grant { operator: false, reads: true, kinds, targets, ..Grant::everything() };
        self.buttons[button] = self.sim.world().add_client_with_key(&format!("button-{button}"), grant);
        self.sim.run_for(secs(1));
    }

    /// The first two buttons may stop and resume, and only the last is an operator's.
    pub(super) fn with_plain_keys(mut self) -> Self {
        (0..2).for_each(|button| self.issue_key(button, &["stop", "resume"], None));
        self
    }

    pub(super) fn stop_alone(&mut self, button: usize, rig: u32) {
        let (to, stop) = (self.rig(rig), Stop { by: self.name(button, "yard") });
        self.act(button, |it| it.send(to, &stop, urgent()).unwrap());
        self.sim.run_for(millis(60));
    }

    /// Whether a move that no rule sees reaches the gateway.
    pub(super) fn creeps(&mut self, rig: u32) -> bool {
        self.signals(rig);
        self.creep(rig);
        self.signals(rig).contains(&"move")
    }

    pub(super) fn end_default_stops(&mut self) {
        for set in SETS {
            self.sim.broadcast(self.sim.set(set), &Resume { by: "default".into() }, urgent());
        }
        self.sim.run_for(secs(1));
    }

    pub(super) fn rig(&self, number: u32) -> Addr<Rig> {
        self.sim.find(&format!("rig/{number}"))
    }

    pub(super) fn latch(&mut self, rig: u32) -> Latch {
        self.sim.latch(self.rig(rig))
    }

    /// What a button writes into its stops and resumes. A key holds in every set, so it names its own.
    pub(super) fn name(&self, button: usize, set: &str) -> String {
        if self.pairing == Pairing::Key && set != "yard" {
            format!("{button} {set}")
        } else {
            button.to_string()
        }
    }

    pub(super) fn act<T>(&mut self, button: usize, act: impl FnOnce(&mut Session<'_>) -> T) -> T {
        let directory = self.directory.clone();
        self.sim
            .world()
            .with_client(self.buttons[button], |it, now| act(&mut Session::new(it, &directory, now)))
    }

    pub(super) fn send(&mut self, button: usize, set: &str, message: &impl Message, terms: Terms) -> Ticket {
        let set = self.sim.set(set);
        self.act(button, |it| it.broadcast(set, message, terms).unwrap())
    }

    pub(super) fn press(&mut self, button: usize, set: &str, message: &impl Message) {
        self.send(button, set, message, urgent());
        self.sim.run_for(millis(150));
    }

    pub(super) fn stop(&mut self, button: usize, set: &str) {
        self.press(button, set, &Stop { by: self.name(button, set) });
    }

    pub(super) fn resume(&mut self, button: usize, set: &str) {
        self.press(button, set, &Resume { by: self.name(button, set) });
    }

    pub(super) fn resume_alone(&mut self, button: usize, rig: u32) {
        let to = self.rig(rig);
        for resume in SETS.map(|set| Resume { by: self.name(button, set) }) {
            self.act(button, |it| it.send(to, &resume, urgent()).unwrap());
            self.sim.run_for(millis(60));
        }
    }

    #[track_caller]
    pub(super) fn tell(&mut self, rig: u32, step: Step) {
        let report = self.sim.deliver(self.rig(rig), &Do(step, 0), Terms::control(secs(5)));
        assert!(report.is_delivered(), "{report:?}");
    }

    #[track_caller]
    pub(super) fn join(&mut self, rig: u32, set: &str) {
        self.tell(rig, Step::Join(set.into()));
        self.sim.run_for(secs(3));
        assert!(self.sim.state(self.rig(rig)).sets.contains_key(set), "it has not joined");
    }

    pub(super) fn leave(&mut self, rig: u32, set: &str) {
        self.tell(rig, Step::Leave(set.into()));
        self.sim.run_for(secs(1));
    }

    pub(super) fn creep(&mut self, rig: u32) {
        self.tell(rig, Step::Creep);
        self.sim.run_for(millis(100));
    }

    /// Whether a drive with this button's key moves the machine.
    pub(super) fn moves(&mut self, rig: u32, button: usize) -> bool {
        self.signals(rig);
        self.sim.deliver(
            self.rig(rig),
            &Drive { by: button.to_string(), tag: 0 },
            Terms::control(millis(100)),
        );
        self.sim.run_for(millis(150));
        self.signals(rig).contains(&"move")
    }

    /// Takes what the rig's gateway has been handed: its calls to brake, and then its commands.
    pub(super) fn signals(&mut self, rig: u32) -> Vec<&'static str> {
        let motor = format!("motor/{rig}");
        let brakes = self.sim.brakes(&motor).into_iter().map(|_| "go safe");
        let commands = self.sim.commands(&motor).into_iter();
        brakes
            .chain(commands.map(|it| if it.message::<Move>().is_some() { "move" } else { "unbrake" }))
            .collect()
    }

    /// Loses all that a button sends to these nodes.
    pub(super) fn cut_off(&mut self, button: usize, nodes: Range<u32>) -> Impairment {
        let button = Peer::Client(self.buttons[button]);
        self.sim.world().impair_each(move |from, to| match to {
            Peer::Node(NodeId(number)) if from == button && nodes.contains(&number) => Conditions::CUT,
            _ => Conditions::PERFECT,
        })
    }

    /// The nodes of the two zones cannot hear each other, while clients reach both.
    pub(super) fn part_zones(&mut self) -> Impairment {
        self.sim.world().impair_each(|from, to| match (from, to) {
            (Peer::Node(from), Peer::Node(to)) if from.0 / 3 != to.0 / 3 => Conditions::CUT,
            _ => Conditions::PERFECT,
        })
    }

    pub(super) fn reboot(&mut self, number: u32) {
        self.sim.world().cut_power(NodeId(number));
        self.sim.run_for(secs(2));
        self.start(number..number + 1);
    }

    fn start(&mut self, nodes: Range<u32>) {
        nodes.for_each(|it| self.sim.world().restart(NodeId(it)));
        assert!(self.sim.world().settle(Span::secs(30)));
        self.sim.run_for(secs(5));
    }

    pub(super) fn black_out(&mut self) {
        (0..6).for_each(|it| self.sim.world().cut_power(NodeId(it)));
        self.sim.run_for(secs(1));
        self.start(0..6);
    }

    fn copy_disks(&mut self, nodes: Range<u32>) -> Vec<DiskImage> {
        let world = self.sim.world();
        nodes.clone().for_each(|it| world.kill(node(it)));
        nodes.map(|it| world.copy_disk(NodeId(it))).collect()
    }

    pub(super) fn back_up(&mut self, nodes: Range<u32>) -> Vec<DiskImage> {
        let disks = self.copy_disks(nodes.clone());
        self.start(nodes);
        disks.into_iter().map(DiskImage::restored).collect()
    }

    pub(super) fn restore(&mut self, nodes: Range<u32>, disks: Vec<DiskImage>) {
        let world = self.sim.world();
        nodes.clone().for_each(|it| world.kill(node(it)));
        nodes.clone().zip(disks).for_each(|(it, disk)| world.replace_disk(NodeId(it), disk));
        self.start(nodes);
    }

    /// Stops every node, and starts it on these files. The gateways leave and come back.
    pub(super) fn edit(&mut self, yard: &str, pairing: Pairing) {
        self.edit_with(yard, pairing, "");
    }

    pub(super) fn edit_with(&mut self, yard: &str, pairing: Pairing, more_rules: &str) {
        self.start_on(&deploy(yard, pairing, "'yard', 'quay'", more_rules), pairing, |_| ());
    }

    /// The two zones start [apart](Self::part_zones).
    pub(super) fn edit_apart(&mut self, yard: &str, pairing: Pairing) -> Impairment {
        self.start_on(&deploy(yard, pairing, "'yard', 'quay'", ""), pairing, Self::part_zones)
    }

    fn start_on<T>(&mut self, files: &Deployment, pairing: Pairing, before: fn(&mut Self) -> T) -> T {
        self.attach(false);
        let disks = self.copy_disks(0..6);
        *self = Self::of(files, pairing, 1);
        self.attach(false);
        let done = before(self);
        self.restore(0..6, disks);
        self.attach(true);
        done
    }

    pub(super) fn attach(&mut self, is_wanted: bool) {
        for motor in (0..6).map(|n| self.directory.endpoint(&format!("motor/{n}")).unwrap()) {
            self.sim.session(|it| if is_wanted { it.attach(motor) } else { it.detach(motor) });
        }
        self.sim.run_for(secs(2));
    }

    pub(super) fn release(&mut self, hold: &str) {
        (0..6).for_each(|shard| self.sim.world().release(self.buttons[2], ShardId(shard), hold));
    }

    /// Whether `stops` lists an interlock that has left the file for this rig.
    pub(super) fn has_former_interlock(&mut self, rig: u32) -> bool {
        let (ActorId { shard, slot }, client) = (self.rig(rig).id(), self.buttons[0]);
        self.sim.world().with_client(client, |it, _| it.inquire(shard, Query::Holders, Freshness::Current));
        self.sim.run_for(millis(200));
        let (_, reply) = self.sim.world().with_client(client, |it, _| it.poll_reply()).unwrap();
        let Finding::Holders(all) = reply.unwrap().finding else { panic!("that is no list of stops") };
        all.iter().any(|it| it.former_rule.is_some() && it.stop.slot == Some(slot))
    }

    /// The keys whose stops `inspect` lists.
    pub(super) fn holders(&mut self, rig: u32) -> Vec<String> {
        let (ActorId { shard, slot }, client) = (self.rig(rig).id(), self.buttons[0]);
        self.sim
            .world()
            .with_client(client, |it, _| it.inquire(shard, Query::Actor(slot), Freshness::Current));
        self.sim.run_for(millis(200));
        let (_, reply) = self.sim.world().with_client(client, |it, _| it.poll_reply()).unwrap();
        let Finding::Actor(Some(found)) = reply.unwrap().finding else { panic!("there is no such actor") };
        let sender = |what| match what {
            Some(Happened::Message { from: Source::Key(key), .. }) => String::from(key),
            other => format!("{other:?}"),
        };
        found.stops.into_iter().map(|it| sender(it.what)).collect()
    }
}
