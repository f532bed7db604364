//! A simulated port whose nodes agree on their layout, and take additions as real ones do.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    rc::Rc,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidegate::{
    Address, ClusterFile, Deployment, Directory, Event, Grant, NodeId, Reason, Session, Signal, prelude::*,
};
use tidegate_node::layout::{Amendment, Version};
use tidegate_node::{layout::Stored, link::RestoreId};
use tidegate_proto::{
    ActorId, Client, ClientId, EndpointId, Instant, Order, Peer, Priority, SetId, ShardId, Span, Ticket,
    inquiry::{Finding, Freshness, Query},
    name_hash,
    observe::{Answer, Question},
};
use tidegate_sim::{Conditions, DiskImage, Impairment, Setup, World};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Cart;

#[derive(Serialize, Deserialize)]
pub(super) struct Drive(pub u32);
#[derive(Serialize, Deserialize)]
pub(super) struct Join(pub String);
#[derive(Serialize, Deserialize)]
pub(super) struct Leave(pub String);
/// Has the cart send a `Drive` to this endpoint, unless it is stopped.
#[derive(Serialize, Deserialize)]
pub(super) struct Command(pub String);
/// Has the cart stop this set. It sends the belt a `Drive` for each report: 1 if that is of a success, and else 0.
#[derive(Serialize, Deserialize)]
pub(super) struct Alarm(pub String);
/// Likewise with an ordinary message, which does nothing.
#[derive(Serialize, Deserialize)]
pub(super) struct Call(pub String);
/// Has the cart resume this set.
#[derive(Serialize, Deserialize)]
pub(super) struct Rouse(pub String);
/// Each arms its [`demand`].
#[derive(Serialize, Deserialize)]
pub(super) struct Wake;
#[derive(Serialize, Deserialize)]
pub(super) struct Quit;
#[derive(Serialize, Deserialize)]
pub(super) struct Watch;
/// Has the cart resume itself after so many seconds.
#[derive(Serialize, Deserialize)]
pub(super) struct Nap(pub u64);
#[derive(Serialize, Deserialize)]
pub(super) struct Enter;
#[derive(Serialize, Deserialize)]
pub(super) struct Cleared;
#[derive(Serialize, Deserialize)]
pub(super) struct Stop {}
#[derive(Serialize, Deserialize)]
pub(super) struct Resume {}
messages!(
    Drive = "drive",
    Join = "join",
    Leave = "leave",
    Command = "command",
    Alarm = "alarm",
    Call = "call",
    Rouse = "rouse",
    Wake = "wake",
    Quit = "quit",
    Watch = "watch",
    Nap = "nap",
    Enter = "enter",
    Cleared = "cleared",
    Stop = "stop",
    Resume = "resume"
);

impl Actor for Cart {
    const NAME: &str = "cart";
    type Latch = bool;

    fn outcome(&mut self, report: Report, cx: &mut Context<Self>) -> Handled {
        if let Address::Actor(_) = report.to {
            cx.send(
                cx.directory().endpoint("belt")?,
                &Drive(report.is_delivered().into()),
                Terms::control(secs(5)),
            );
        }
        Ok(())
    }
}

macro_rules! handle {
    ($message:ty, |$it:pat_param, $cx:ident| $body:expr) => {
        impl Handle<$message> for Cart {
            const BUDGET: Duration = micros(30);
            fn handle(&mut self, $it: $message, $cx: &mut Context<Self>) -> Handled {
                _ = $body;
                Ok(())
            }
        }
    };
}

handle!(Drive, |drive, cx| if !cx.latch()? {
    cx.send(cx.own_endpoint("motor")?, &drive, Terms::control(millis(300)));
});
handle!(Join, |Join(set), cx| cx.join(cx.directory().set(&set)?)?);
handle!(Leave, |Leave(set), cx| cx.leave(cx.directory().set(&set)?)?);
handle!(Command, |Command(endpoint), cx| if !cx.latch()? {
    cx.send(cx.directory().endpoint(&endpoint)?, &Drive(0), Terms::control(millis(300)));
});
handle!(Alarm, |Alarm(set), cx| cx.broadcast(
    cx.directory().set(&set)?,
    &Stop {},
    Terms::safety(secs(5)).report_success()
));
handle!(Call, |Call(set), cx| cx.broadcast(
    cx.directory().set(&set)?,
    &Cleared,
    Terms::control(secs(5)).report_success()
));
handle!(Rouse, |Rouse(set), cx| cx.broadcast(cx.directory().set(&set)?, &Resume {}, Terms::safety(secs(2))));
handle!(Wake, |_, cx| cx.id());
handle!(Quit, |_, cx| cx.retire());
handle!(Watch, |_, cx| cx.id());
handle!(Nap, |Nap(wait), cx| cx.set_safety_timer::<Cart, _>(Timer::after(secs(wait)), &Resume {}));
handle!(Enter, |_, cx| cx.id());
handle!(Cleared, |_, cx| cx.id());

impl HandleSafety<Stop> for Cart {
    const BUDGET: Duration = micros(30);
    fn handle(is_stopped: &mut bool, _: Stop, _: &mut SafetyContext) -> Handled {
        *is_stopped = true;
        Ok(())
    }
}

impl HandleSafety<Resume> for Cart {
    const BUDGET: Duration = micros(30);
    fn handle(is_stopped: &mut bool, _: Resume, _: &mut SafetyContext) -> Handled {
        *is_stopped = false;
        Ok(())
    }
}

pub(super) const TRIPS: &str =
    "[[synchronizer]]\nname = 'brake'\nscope = ['cart']\ntrips = [{ message = 'stop', resume = 'resume' }]\n";
/// Follows [`TRIPS`].
pub(super) const PAIRED: &str =
    "interlock = [{ message = 'drive', after = 'stop', until = 'resume', paired_by = '@sender' }]\n";
/// Its identity changes with each cart that `west` gains.
pub(super) const LANE: &str = "[[synchronizer]]\nname = 'lane'\nscope = ['west']\n\
    interlock = [{ message = 'enter', after = 'enter', until = 'cleared', shared = true, kept_by = ['cart/0'] }]\n";

/// A tenth of a second after each `cue` to cart 2, its shard's alarm sends this kind to this set.
pub(super) fn demand(cue: &str, send: &str, set: &str) -> String {
    format!(
        "[[synchronizer]]\nname = '{cue}'\nscope = ['cart/2']\n[[synchronizer.demand]]\nafter = '{cue}'\nexpect = 'nap'\n\
         within = '100ms'\notherwise = {{ send = '{send}', to = ['{set}'], deadline = '20ms' }}\n"
    )
}

/// The nodes of each zone. The last is added later.
pub(super) const ZONES: [(&str, Range<u32>); 3] = [("w", 0..4), ("e", 4..7), ("n", 7..10)];
pub(super) const MOTORS: &str = "[[endpoint]]\nname = 'motor'\neach = 'cart'\n";
/// A second endpoint of cart 0's own.
pub(super) const WINCH: &str = "[[endpoint]]\nname = 'winch'\nfrom = ['cart/0']\n";

pub(super) fn nodes_of(zone: usize) -> String {
    let (zone, numbers) = ZONES[zone].clone();
    let entry =
        |n| format!("[[node]]\nname = 'n{n}'\naddress = '127.0.0.1:{}'\nzone = '{zone}'\n", 1 + 3 * n);
    numbers.map(entry).collect()
}

pub(super) fn carts(count: u32, zone: &str, sets: &str) -> String {
    format!(
        "[[actors]]\ntype = 'cart'\ncount = {count}\nequipment = true\nzone = '{zone}'\nsets = [{sets}]\n{MOTORS}"
    )
}

/// A second fixed set, in the east.
pub(super) fn with_dock(file: String) -> String {
    file + &entering(3, "dock")
}

pub(super) fn entering(cart: u32, set: &str) -> String {
    format!("[[set]]\nname = '{set}'\nmembers = ['cart/{cart}']\n")
}

pub(super) fn leaving(cart: u32, set: &str) -> String {
    format!("[[set]]\nname = '{set}'\nwithout = ['cart/{cart}']\n")
}

pub(super) fn retiring(key: &str, name: &str) -> String {
    format!("[[retired]]\n{key} = ['{name}']\n")
}

pub(super) const EAST_INTO_WEST: &str = "[[retired]]\nzone = 'e'\ninto = 'w'\n";

/// Carts 0 and 1 are in the fixed set `west`. Carts 2 and 3 are in `east`, which changes, and which any cart may join.
fn first_file() -> String {
    let east = "[[set]]\nname = 'east'\nmembers = []\nmay_join = ['cart']\nkept_by = ['cart/2']\n";
    let belt = "[[endpoint]]\nname = 'belt'\nfrom = ['cart/2', 'cart/3']\n";
    [&nodes_of(0), &nodes_of(1), &carts(2, "w", "'west'"), &carts(2, "e", "'east'"), east, belt].concat()
}

pub(super) fn deploy(file: &str, rules: &str) -> Deployment {
    let cart = ActorDef::<Cart>::default().handles::<Drive>().handles::<Join>().handles::<Alarm>();
    let cart = cart
        .handles::<Quit>()
        .handles::<Leave>()
        .handles::<Command>()
        .handles::<Call>()
        .handles::<Rouse>()
        .handles::<Wake>()
        .handles::<Watch>()
        .handles::<Nap>();
    let cart =
        cart.handles::<Enter>().handles::<Cleared>().handles_safety::<Stop>().handles_safety::<Resume>();
    let layout = ClusterFile::parse("cluster.toml", file).unwrap().layout;
    Deployment::new(layout, &App::new().actor(cart), rules).unwrap()
}

pub(super) fn node(number: u32) -> Peer {
    Peer::Node(NodeId(number))
}

/// What the gateways have been handed, by endpoint.
#[derive(Default)]
pub(super) struct Handed {
    pub moves: Vec<(String, u32)>,
    pub brakes: Vec<String>,
}

type BySend<T> = Rc<RefCell<BTreeMap<(ClientId, Ticket), T>>>;

pub(super) const RESTORE: RestoreId = RestoreId { number: 7, backup: 0 };

pub(super) struct Backup {
    disks: Vec<DiskImage>,
    version: Version,
    file: String,
}

pub(super) struct Port {
    pub world: World,
    pub file: String,
    pub rules: String,
    /// By step of growth.
    deployments: Rc<RefCell<BTreeMap<u32, Deployment>>>,
    pub handed: Rc<RefCell<Handed>>,
    reports: BySend<BTreeMap<Address, Report>>,
    braked: BySend<BTreeSet<ActorId>>,
    pub operator: ClientId,
    /// The gateway of every endpoint.
    pub gateway: ClientId,
}

impl Port {
    /// Every cart runs.
    pub(super) fn new(seed: u64, rules: &str, edit: impl FnOnce(String) -> String) -> Self {
        Self::with_carts(seed, rules, edit, 4)
    }

    /// For an edit that leaves the file with so many carts.
    pub(super) fn with_carts(
        seed: u64,
        rules: &str,
        edit: impl FnOnce(String) -> String,
        count: u32,
    ) -> Self {
        let file = edit(first_file());
        let (first, with_all_nodes) = (deploy(&file, rules), deploy(&(file.clone() + &nodes_of(2)), rules));
        let mut world =
            World::new(Setup::new(seed, with_all_nodes.layout().cluster().clone(), first.program().clone()));
        let deployments = Rc::new(RefCell::new(BTreeMap::from([(0, first.clone())])));
        let (known, app) = (deployments.clone(), first.clone());
        world.compile_with(move |version| {
            let mut known = known.borrow_mut();
            // A node's own file has no step.
            let it = app.at(version).unwrap();
            known.entry(version.head().growth().step).or_insert(it.clone());
            (it.rules().clone(), it.program().clone())
        });
        world.nodes().for_each(|it| world.kill(Peer::Node(it)));
        for number in (0..7).map(NodeId) {
            world.give_files(number, first.version());
            world.restart(number);
        }
        let ((handed, reports, braked), (operator, gateway)) =
            (Default::default(), (ClientId(0), ClientId(0)));
        let mut port = Self {
            world,
            file,
            rules: rules.into(),
            deployments,
            handed,
            reports,
            braked,
            operator,
            gateway,
        };
        port.operator = port.add_sender(Grant::everything());
        port.gateway = port.add_gateways(None);
        port.run(secs(4));
        port.resume_all();
        assert_eq!(port.probe(0), Vec::from_iter(0..count));
        port.handed.take();
        port
    }

    /// Has the first gateway leave this endpoint.
    pub(super) fn detach(&mut self, endpoint: &str) {
        self.detach_as(self.gateway, endpoint);
    }

    pub(super) fn detach_as(&mut self, gateway: ClientId, endpoint: &str) {
        self.world.with_client(gateway, |it, now| {
            let number = it.cluster().endpoints.iter().position(|it| it.name == endpoint).unwrap();
            it.detach(now, EndpointId(number as u32));
        });
    }

    pub(super) fn run(&mut self, time: Duration) {
        self.world.run_for(time.into());
    }

    /// It starts with the first file, as every client here does.
    pub(super) fn add_sender(&mut self, grant: Grant) -> ClientId {
        let (reports, names) =
            (self.reports.clone(), self.deployments.borrow()[&0].layout().directory().clone());
        let braked = self.braked.clone();
        self.world.add_driven_client(grant, move |client: &mut Client, now: Instant| {
            let id = client.id();
            let mut session = Session::new(client, &names, now);
            while let Some((ticket, actor)) = session.next_braked() {
                braked.borrow_mut().entry((id, ticket)).or_default().insert(actor);
            }
            while let Some(event) = session.next_event() {
                if let Event::Report(it) = event {
                    reports.borrow_mut().entry((id, it.ticket)).or_default().insert(it.to, it);
                }
            }
            Instant::NEVER
        })
    }

    pub(super) fn add_gateway(&mut self, endpoint: &'static str) -> ClientId {
        self.add_gateways(Some(endpoint))
    }

    /// One client, which attaches as each endpoint, or `only` as one, as soon as it knows of that.
    fn add_gateways(&mut self, only: Option<&'static str>) -> ClientId {
        let (handed, names) =
            (self.handed.clone(), self.deployments.borrow()[&0].layout().directory().clone());
        let mut attached = 0;
        self.world.add_driven_client(Grant::everything(), move |client: &mut Client, now: Instant| {
            let cluster = client.cluster().clone();
            for new in std::mem::replace(&mut attached, cluster.endpoints.len())..attached {
                if only.is_none_or(|it| it == cluster.endpoints[new].name) {
                    client.attach(now, EndpointId(new as u32));
                }
            }
            let mut session = Session::new(client, &names, now);
            while let Some(event) = session.next_event() {
                assert!(!matches!(event, Event::Detached(_)), "a gateway has lost its endpoint");
            }
            while let Some((Address::Endpoint(to), signal)) = session.next_signal() {
                let name = cluster.endpoints[to.0 as usize].name.clone();
                match signal {
                    Signal::Command(it) => {
                        handed.borrow_mut().moves.push((name, it.message::<Drive>().unwrap().0))
                    }
                    Signal::GoSafe(it) if it.is_first() => {}
                    _ => handed.borrow_mut().brakes.push(name),
                }
            }
            Instant::NEVER
        })
    }

    /// Cuts these off from all but each other and `bridge`, which passes nothing on.
    pub(super) fn isolate(&mut self, side: Vec<Peer>, bridge: ClientId) -> Impairment {
        self.isolate_but_for(side, vec![bridge])
    }

    /// The east misses what the west agrees on, but its carts can still be steered and seen to move.
    pub(super) fn isolate_east(&mut self) -> Impairment {
        self.isolate_but_for(ZONES[1].1.clone().map(node).collect(), vec![self.operator, self.gateway])
    }

    pub(super) fn isolate_but_for(&mut self, side: Vec<Peer>, bridges: Vec<ClientId>) -> Impairment {
        self.world.impair_each(move |from, to| {
            let crosses = side.contains(&from) != side.contains(&to);
            if crosses && bridges.iter().all(|&it| ![from, to].contains(&Peer::Client(it))) {
                Conditions::CUT
            } else {
                Conditions::PERFECT
            }
        })
    }

    /// The newest version that a running node has.
    pub(super) fn agreed(&self) -> Version {
        let stored = self.world.nodes().filter_map(|it| self.world.registrar(it)?.stored().agreed.clone());
        stored.max_by_key(Version::id).expect("a node runs")
    }

    /// Has a command propose the file with these further entries, and then die. False if that was not seen to be agreed.
    pub(super) fn propose(&mut self, entries: &str) -> bool {
        let plan = self.plan(entries);
        self.pin(&plan) && self.offer(plan)
    }

    pub(super) fn plan(&self, entries: &str) -> Plan {
        let (parent, files) = (self.agreed(), deploy(&(self.file.clone() + entries), &self.rules).version());
        assert_eq!(files.obstacle_after(&parent), None);
        let version = files.steps_from(&parent).unwrap()[0].applied_to(&parent);
        Plan { version, parent, entries: entries.into() }
    }

    /// What the command does before it asks for votes. False if it would give up.
    pub(super) fn pin(&mut self, plan: &Plan) -> bool {
        let version = plan.parent.id().number;
        plan.version.head().to_be_pinned().into_iter().all(|ActorId { shard, slot }| {
            self.world.with_client(self.operator, |it, now| it.order(now, shard, Order::Pin { slot, version }));
            self.run(millis(100));
            matches!(self.inquire(shard, Query::Pinned(version)), Some(Finding::Pinned(all)) if all.contains(&slot))
        })
    }

    pub(super) fn offer(&mut self, Plan { parent, version, entries }: Plan) -> bool {
        let is_agreed = self.amend(parent, version);
        self.file += if is_agreed { &entries } else { "" };
        is_agreed
    }

    pub(super) fn amend(&mut self, parent: Version, version: Version) -> bool {
        let client = self.world.add_client(Grant::everything());
        let id = version.id();
        let amendment = Amendment::new(self.world.local_now(Peer::Client(client)), client.0, parent, version);
        self.world.send_on_errand(client, amendment);
        let is_agreed = |world: &mut World| {
            world.nodes().filter_map(|it| world.registrar(it)).any(|it| it.stance().agreed == Some(id))
        };
        let is_agreed = self.world.run_until(Span::secs(3), is_agreed);
        self.world.kill(Peer::Client(client));
        is_agreed
    }

    /// What [`restore`](Self::restore) goes back to. Call it before any change.
    pub(super) fn back_up(&self) -> Backup {
        let disks = (0..7).map(|it| self.world.copy_disk(NodeId(it)).restored()).collect();
        Backup { disks, version: self.agreed(), file: self.file.clone() }
    }

    /// Every host has lost its layout. The operator and the gateway are started anew, and other clients run on.
    pub(super) fn restore(&mut self, backup: &Backup) {
        let stored = Stored::restored_with([], &backup.version).inherited_by(RESTORE, None);
        [self.operator, self.gateway].into_iter().for_each(|it| self.world.kill(Peer::Client(it)));
        for (it, disk) in (0..).map(NodeId).zip(&backup.disks) {
            self.world.replace_disk(it, DiskImage { layout: stored.encode(), ..disk.clone() });
        }
        self.deployments.borrow_mut().retain(|&step, _| step == 0);
        self.file.clone_from(&backup.file);
        (0..7).for_each(|it| self.world.restart(NodeId(it)));
        (self.operator, self.gateway) = (self.add_sender(Grant::everything()), self.add_gateways(None));
        self.run(secs(5));
    }

    /// Takes the second step as the command does, which the nodes would not while one is silent. True if it was agreed.
    pub(super) fn join(&mut self) -> bool {
        self.run(secs(1));
        let parent = self.agreed();
        let is_agreed = parent.second_step().is_some_and(|next| self.amend(parent.clone(), next));
        self.run(secs(4));
        is_agreed
    }

    /// What the belt has been told of broadcasts since the last call.
    pub(super) fn take_belt(&mut self) -> Vec<u32> {
        self.handed.borrow_mut().moves.extract_if(.., |it| it.0 == "belt").map(|it| it.1).collect()
    }

    pub(super) fn files(&self) -> Version {
        deploy(&self.file, &self.rules).version()
    }

    /// With the latest file.
    pub(super) fn start_third_zone(&mut self) {
        for number in ZONES[2].1.clone().map(NodeId) {
            self.world.give_files(number, self.files());
            self.world.restart(number);
        }
    }

    /// Drains the east's nodes as the command does, retires them, and switches them off.
    pub(super) fn retire_east_nodes(&mut self) {
        let nodes = Vec::from_iter(ZONES[1].1.clone().map(NodeId));
        self.retire_nodes(&nodes, None);
        self.run(secs(1));
        nodes.into_iter().for_each(|it| self.world.kill(Peer::Node(it)));
        self.finish();
    }

    /// Drains and retires them. They run on, and one that is cut off does not know.
    pub(super) fn retire_nodes(&mut self, nodes: &[NodeId], cut_off: Option<NodeId>) {
        let began = self.world.now();
        let shards = self.agreed().cluster().unwrap().shards.len() as u32;
        let has_seat = |world: &World| {
            let others = world.nodes().filter(|&it| Some(it) != cut_off);
            let mut all = others.filter_map(|it| world.status(it)).flat_map(|it| it.shards);
            all.any(|it| it.members.iter().any(|member| nodes.contains(member)))
        };
        while has_seat(&self.world) {
            assert!(self.world.now() - began < Span::secs(60), "they are never drained");
            for (shard, &node) in
                (0..shards).map(ShardId).flat_map(|it| nodes.iter().map(move |node| (it, node)))
            {
                self.world.with_client(self.operator, |it, now| it.order(now, shard, Order::Drain(node)));
            }
            self.run(millis(300));
        }
        for node in nodes {
            let name = format!("name = 'n{}'\n", node.0);
            self.file = self.file.replace(&name, &format!("{name}retired = true\n"));
        }
        assert!(self.propose(""));
    }

    /// Whether every running node has finished the latest addition.
    pub(super) fn has_grown(&self) -> bool {
        self.has_grown_on(0..10)
    }

    pub(super) fn has_grown_on(&self, nodes: Range<u32>) -> bool {
        let agreed = self.agreed();
        let mut stances = nodes.filter_map(|it| Some(self.world.registrar(NodeId(it))?.stance()));
        !agreed.head().growth().is_building()
            && stances.all(|it| it.agreed == Some(agreed.id()) && it.has_taken_rules)
    }

    #[track_caller]
    pub(super) fn finish(&mut self) {
        let began = self.world.now();
        while !self.has_grown() {
            let remarks = || Vec::from_iter(self.world.nodes().map(|it| self.world.registrar(it)?.remark()));
            assert!(self.world.now() - began < Span::secs(40), "it never finished: {:?}", remarks());
            self.run(millis(20));
        }
    }

    #[track_caller]
    pub(super) fn apply(&mut self, entries: &str) {
        assert!(self.propose(entries));
        self.finish();
    }

    /// The names that this client has now.
    pub(super) fn names(&mut self, client: ClientId) -> Arc<Directory> {
        let step = self.world.with_client(client, |it, _| it.cluster().growth.step);
        self.deployments.borrow()[&step].layout().directory().clone()
    }

    /// Gives the ticket, and how many reports it will have.
    pub(super) fn broadcast(
        &mut self,
        client: ClientId,
        set: &str,
        message: &impl Message,
        within: Duration,
    ) -> Open {
        let names = self.names(client);
        let (id, set) = (SetId(name_hash(set)), names.set(set).unwrap());
        self.world.with_client(client, |it, now| {
            let is_fixed = !it.cluster().dynamic_sets.contains_key(&id);
            let count = if is_fixed { names.addressees(set).len() } else { it.recipients(now, id).len() };
            let ticket =
                Session::new(it, &names, now).broadcast(set, message, Terms::safety(within)).unwrap();
            Open { client, ticket, count }
        })
    }

    /// `None` if the operator does not know of that cart yet.
    pub(super) fn send(&mut self, cart: u32, message: &impl Message, terms: Terms) -> Option<Open> {
        self.send_as(self.operator, cart, message, terms)
    }

    pub(super) fn send_as(
        &mut self,
        client: ClientId,
        cart: u32,
        message: &impl Message,
        terms: Terms,
    ) -> Option<Open> {
        let names = self.names(client);
        let to = Address::Actor(names.actor(&format!("cart/{cart}")).ok()?);
        let send = |it: &mut Client, now| Session::new(it, &names, now).send(to, message, terms).unwrap();
        Some(Open { client, ticket: self.world.with_client(client, send), count: 1 })
    }

    /// Waits for every outcome. Those who turn out to be no members are left out, as a `Client` does.
    pub(super) fn outcomes(&mut self, Open { client, ticket, count }: Open) -> Vec<Report> {
        let reports = self.reports.clone();
        let ended = || {
            let all = reports.borrow().get(&(client, ticket)).cloned().unwrap_or_default();
            Vec::from_iter(all.into_values().filter(|it| it.outcome != Outcome::Accepted))
        };
        let began = self.world.now();
        while ended().len() < count {
            assert!(self.world.now() - began < Span::secs(30), "a send has no outcome");
            self.run(millis(2));
        }
        ended().into_iter().filter(|it| it.failure() != Some(&Reason::NotAMember)).collect()
    }

    /// Whether its sender has been told that every recipient has braked.
    pub(super) fn has_braked(&self, Open { client, ticket, count }: Open) -> bool {
        self.braked.borrow().get(&(client, ticket)).is_some_and(|it| it.len() == count)
    }

    pub(super) fn succeeds(&mut self, open: Open) -> bool {
        self.outcomes(open).iter().all(Report::is_delivered)
    }

    pub(super) fn tell(&mut self, cart: u32, message: &impl Message, terms: Terms) -> bool {
        self.send(cart, message, terms).is_some_and(|open| self.succeeds(open))
    }

    pub(super) fn cart(&mut self, number: u32) -> ActorId {
        self.names(self.operator).actor(&format!("cart/{number}")).unwrap()
    }

    pub(super) fn order(&mut self, number: u32, order: impl FnOnce(u32) -> Order) {
        let ActorId { shard, slot } = self.cart(number);
        self.world.with_client(self.operator, |it, now| it.order(now, shard, order(slot)));
        self.run(millis(100));
    }

    /// Its mark, if it is parked. `None` if its shard's leader does not say, or it does not live.
    pub(super) fn parking(&mut self, number: u32) -> Option<Option<u64>> {
        let ActorId { shard, slot } = self.cart(number);
        let Finding::Fleet(all) = self.inquire(shard, Query::Fleet)? else { panic!("that is no fleet") };
        all.iter().find(|it| it.slot == slot).map(|it| it.parking)
    }

    pub(super) fn inquire(&mut self, shard: ShardId, query: Query) -> Option<Finding> {
        self.world.with_client(self.operator, |it, _| it.inquire(shard, query, Freshness::Current));
        loop {
            self.run(millis(20));
            if let Some((_, reply)) = self.world.with_client(self.operator, |it, _| it.poll_reply()) {
                return reply.ok().filter(|it| it.freshness == Freshness::Current).map(|it| it.finding);
            }
        }
    }

    /// Whether that is known to have counted.
    pub(super) fn park(&mut self, number: u32) -> bool {
        self.order(number, Order::Park);
        self.parking(number).flatten().is_some()
    }

    /// Likewise.
    pub(super) fn unpark(&mut self, number: u32) -> bool {
        if let Some(Some(mark)) = self.parking(number) {
            self.order(number, |slot| Order::Unpark { slot, mark });
        }
        self.parking(number) == Some(None)
    }

    /// Repeats the order, as the command does. It reads nothing, which a node that is cut off soon refuses.
    pub(super) fn insist_on_unpark(&mut self, number: u32, mark: u64, time: Duration) {
        let until = self.world.now() + Span::from(time);
        while self.world.now() < until {
            self.order(number, |slot| Order::Unpark { slot, mark });
        }
    }

    /// By the nodes' count.
    pub(super) fn failed_stops(&mut self) -> u64 {
        let operator = self.operator;
        for it in self.world.nodes() {
            self.world.with_client(operator, |client, now| client.ask(now, it, Question::Status));
        }
        self.run(millis(100));
        let answers = std::iter::from_fn(|| self.world.with_client(operator, |it, _| it.poll_answer()));
        let counts =
            answers.flat_map(|(_, it)| if let Answer::Status(it) = it { it.1.failures } else { Vec::new() });
        counts.filter(|it| it.priority == Priority::Safety && !it.is_harmless()).map(|it| it.count).sum()
    }

    pub(super) fn count(&mut self) -> u32 {
        self.names(self.operator).all::<Cart>().len() as u32
    }

    pub(super) fn resume(&mut self, client: ClientId, set: &str) -> bool {
        let open = self.broadcast(client, set, &Resume {}, millis(200));
        self.succeeds(open)
    }

    pub(super) fn resume_all(&mut self) {
        for set in ["west", "east"] {
            self.resume(self.operator, set);
        }
        (0..self.count()).for_each(|cart| _ = self.tell(cart, &Resume {}, Terms::safety(millis(200))));
        self.run(millis(300));
    }

    /// The carts that move when each is told to. `mark` tells these moves from earlier ones.
    pub(super) fn probe(&mut self, mark: u32) -> Vec<u32> {
        (0..self.count()).for_each(|cart| _ = self.send(cart, &Drive(mark), Terms::control(millis(150))));
        self.run(millis(200));
        self.moved(mark)
    }

    pub(super) fn moved(&self, mark: u32) -> Vec<u32> {
        let number =
            |(name, of): &(String, u32)| name.strip_prefix("motor/").filter(|_| *of == mark)?.parse().ok();
        let mut carts = Vec::from_iter(self.handed.borrow().moves.iter().filter_map(number));
        carts.sort_unstable();
        carts
    }
}

/// A change that is yet to be proposed.
pub(super) struct Plan {
    parent: Version,
    version: Version,
    entries: String,
}

#[derive(Clone, Copy)]
pub(super) struct Open {
    client: ClientId,
    ticket: Ticket,
    count: usize,
}
