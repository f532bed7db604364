//! The simulated cluster with its clients. It makes the calls, and writes them and their answers into the record.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

use tidegate::{
    ActorId, Address, Age, ClusterFile, Command, Deployment, Directory, Grant, Kinds, NodeId, Session, Span,
    Ticket, prelude::*,
};
use tidegate_proto::{
    ClientId, EndpointId, Peer, SetId, ShardId,
    inquiry::{Finding, Freshness, Query},
    name_hash,
};
use tidegate_sim::{Setup, World};

use super::{
    cast::*,
    draw::{DYNAMIC_SETS, Draw, FIXED_SETS, HOLDERS, HOMES, KEYS, OPERATOR, Pairing, Route, STOP_ONLY},
    record::{Call, NEVER, Record, Sender, Stay},
};

/// The foreman's requests to carts are due within this.
const REQUEST_WITHIN: Duration = millis(300);

/// Each drives one endpoint.
pub(super) struct Gateway {
    pub client: ClientId,
    pub cart: u32,
    pub name: String,
    endpoint: EndpointId,
    has_asked: bool,
    pub is_replaced: bool,
    /// The number of the default stop that stands once it has attached.
    pub stop: Option<usize>,
}

pub(super) struct Terminal {
    pub world: World,
    pub draw: Draw,
    pub record: Record,
    pub file: String,
    pub pairing: Pairing,
    pub carts: u32,
    /// The running client of each of the [`KEYS`].
    pub keys: [ClientId; 4],
    /// It asks the carts to move, join and raise stops, and gives the operator's orders.
    pub foreman: ClientId,
    pub gateways: Vec<Gateway>,
    app: App,
    foremans_address: Foreman,
    /// By step of growth.
    directories: Rc<RefCell<BTreeMap<u32, Arc<Directory>>>>,
    /// The call that each send of a key is, or that each request of the foreman asks for.
    tickets: BTreeMap<(ClientId, Ticket), usize>,
    /// The call that each send of a cart is.
    raised: BTreeMap<(ActorId, Ticket), usize>,
    /// The cart to which each of the foreman's looks at a new one went.
    looks: BTreeMap<(ClientId, Ticket), u32>,
    probed: Span,
    /// Just after a step, the carts are asked to move more often.
    pub stirred: Span,
}

impl Terminal {
    /// Starts the cluster, and resumes all but the berth.
    pub(super) fn new(seed: u64, draw: Draw) -> Self {
        let (foreman, file, pairing) = (Foreman::default(), draw.cluster_file(), draw.pairing);
        let app = app(&foreman);
        let first = deploy(&app, &file, &draw.rules_file(pairing));
        let setup = Setup::new(seed, first.layout().cluster().clone(), first.program().clone());
        let mut world = World::new(Setup { compares_replicas: false, checks_invariants: false, ..setup });
        let directories = Rc::new(RefCell::new(BTreeMap::from([(0, first.layout().directory().clone())])));
        let (known, files) = (directories.clone(), first.version());
        world.compile_with(move |version| {
            let it = first.at(version).unwrap();
            known.borrow_mut().entry(version.head().growth().step).or_insert(it.layout().directory().clone());
            (it.rules().clone(), it.program().clone())
        });
        for node in world.nodes() {
            world.kill(Peer::Node(node));
            world.give_files(node, files.clone());
        }
        world.nodes().for_each(|it| world.restart(it));
        let client = start_foreman(&mut world, &foreman);
        let keys = std::array::from_fn(|key| world.add_client_with_key(KEYS[key], grant(&draw, key, false)));
        let (record, gateways, tickets, raised, looks, stirred) = Default::default();
        let mut terminal = Self {
            world,
            draw,
            record,
            file,
            pairing,
            carts: 4,
            keys,
            foreman: client,
            gateways,
            app,
            foremans_address: foreman,
            directories,
            tickets,
            raised,
            looks,
            probed: Span::secs(2),
            stirred,
        };
        terminal.open();
        terminal
    }

    fn open(&mut self) {
        self.record.pairings.push((self.pairing, Span::ZERO..NEVER));
        for (set, members) in FIXED_SETS.into_iter().chain([("yard", self.draw.yard)]) {
            self.record.stays.extend(members.iter().map(|&it| Stay::new(it, set, Span::ZERO, Span::ZERO)));
        }
        self.stop_dynamic_sets("the set is new");
        (0..self.carts).for_each(|cart| self.start_gateway(cart, &format!("motor/{cart}")));
        self.run(millis(2500));
        for set in ["yard", "terminal"] {
            self.send(
                Call::new(false, Sender::Key(OPERATOR), Scope::Set(set.into()), self.now()),
                Terms::safety(secs(1)),
            );
        }
        self.run(millis(300));
    }

    pub(super) fn now(&self) -> Span {
        self.world.now()
    }

    pub(super) fn remark(&mut self, text: String) {
        self.record.remarks.push((self.now(), text));
    }

    pub(super) fn deployment(&self, file: &str, pairing: Pairing) -> Deployment {
        deploy(&self.app, file, &self.draw.rules_file(pairing))
    }

    /// Notes a stop that the runtime owes by itself, and gives its number.
    pub(super) fn note_default_stop(&mut self, scope: Scope, why: &'static str) -> usize {
        self.record.calls.push(Call::new(true, Sender::Nobody(why), scope, self.now()));
        self.record.calls.len() - 1
    }

    pub(super) fn stop_dynamic_sets(&mut self, why: &'static str) {
        DYNAMIC_SETS.into_iter().for_each(|set| _ = self.note_default_stop(Scope::Set(set.into()), why));
    }

    /// It attaches once it knows of the endpoint.
    pub(super) fn start_gateway(&mut self, cart: u32, name: &str) {
        let layout = ClusterFile::parse("cluster.toml", &self.file).unwrap().layout;
        let number = layout.cluster().endpoints.iter().position(|it| it.name == name).unwrap();
        // A key with no target would call no node before it knows its endpoint, and so never learn of a new one.
        let targets = (number < HOMES.len()).then(Vec::new);
        let client =
            self.world.add_client(Grant { operator: targets.is_none(), targets, ..Grant::everything() });
        let (name, endpoint) = (name.into(), EndpointId(number as u32));
        self.gateways.push(Gateway {
            client,
            cart,
            name,
            endpoint,
            has_asked: false,
            is_replaced: false,
            stop: None,
        });
    }

    /// Ends a key's client, and starts another from the first file. With `may_resume`, the key is issued anew for that.
    pub(super) fn restart_key(&mut self, key: usize, may_resume: bool) {
        self.world.kill(Peer::Client(self.keys[key]));
        self.silence(Sender::Key(key));
        self.keys[key] = self.world.add_client_with_key(KEYS[key], grant(&self.draw, key, may_resume));
    }

    pub(super) fn silence(&mut self, sender: Sender) {
        let now = self.now();
        let own = self.record.calls.iter_mut().filter(|it| it.sender.is(sender));
        own.for_each(|it| it.silenced = it.silenced.min(now));
    }

    /// The names that this client has now.
    pub(super) fn names(&mut self, client: ClientId) -> Arc<Directory> {
        let step = self.world.with_client(client, |it, _| it.cluster().growth.step);
        self.directories.borrow()[&step].clone()
    }

    pub(super) fn actor(&mut self, cart: u32) -> Option<ActorId> {
        self.names(self.foreman).actor(&format!("cart/{cart}")).ok()
    }

    pub(super) fn newest_names(&self) -> Arc<Directory> {
        self.directories.borrow().values().next_back().unwrap().clone()
    }

    pub(super) fn cart_at(&self, actor: ActorId) -> u32 {
        self.newest_names()
            .name(Address::Actor(actor))
            .unwrap()
            .strip_prefix("cart/")
            .unwrap()
            .parse()
            .unwrap()
    }

    /// Has its key send it.
    pub(super) fn send(&mut self, call: Call, terms: Terms) {
        let (by, padding) = (call.by.clone(), "x".repeat(if call.is_large { 1000 } else { 0 }));
        match (call.family, call.is_stop) {
            (Family::Stop, true) => self.send_as(call, &Stop { by, padding }, terms),
            (Family::Stop, false) => self.send_as(call, &Resume { by, padding }, terms),
            (Family::Halt, true) => self.send_as(call, &Halt { by, padding }, terms),
            (Family::Halt, false) => self.send_as(call, &Go { by, padding }, terms),
            (Family::Pause, true) => self.send_as(call, &Pause { by, padding }, terms),
            (Family::Pause, false) => self.send_as(call, &Proceed { by, padding }, terms),
        }
    }

    fn send_as(&mut self, call: Call, message: &impl Message, terms: Terms) {
        self.send_with(call, |session, scope| match scope {
            Scope::Set(set) => session.broadcast(session.directory().set(set).unwrap(), message, terms).ok(),
            Scope::Cart(cart) => {
                session.send(Address::from(session.directory().nth::<Cart>(*cart).ok()?), message, terms).ok()
            }
        });
    }

    /// Sends `pause` to the call's cart and to another, as one group.
    pub(super) fn send_group(&mut self, call: Call, carts: [u32; 2], terms: Terms) {
        let pause = Pause { by: call.by.clone(), padding: String::new() };
        self.send_with(call, |session, _| {
            let [first, second] = carts.map(|it| session.directory().nth::<Cart>(it).ok());
            session.send_group(Group::atomic().with(first?, &pause).with(second?, &pause), terms).ok()
        });
    }

    fn send_with(&mut self, mut call: Call, send: impl FnOnce(&mut Session, &Scope) -> Option<Ticket>) {
        let Sender::Key(key) = call.sender else { panic!("only a key has a client") };
        let (client, names) = (self.keys[key], self.names(self.keys[key]));
        let ticket = self.world.with_client(client, |it, now| {
            call.recipients = Some(match call.set() {
                Some(set) if DYNAMIC_SETS.contains(&set) => it.recipients(now, SetId(name_hash(set))).len(),
                Some(set) => names.members(names.set(set).unwrap()).len(),
                None => 1,
            });
            send(&mut Session::new(it, &names, now), &call.scope)
        });
        self.note(client, ticket, call);
    }

    fn note(&mut self, client: ClientId, ticket: Option<Ticket>, call: Call) {
        if let Some(ticket) = ticket {
            self.tickets.insert((client, ticket), self.record.calls.len());
            self.record.calls.push(call);
        }
    }

    /// Has its cart send it, at once or after `wait`.
    pub(super) fn raise(&mut self, mut call: Call, wait: Duration, within: Duration) {
        let Sender::Cart(cart, route) = call.sender else { panic!("only a cart raises") };
        let (is_stop, scope, by) = (call.is_stop, call.scope.clone(), call.by.clone());
        let raise = Raise { call: self.record.calls.len(), is_stop, scope, by, within };
        let ticket = match route {
            Route::Alarm if is_stop => self.ask(cart, &Watch),
            Route::Alarm => self.ask(cart, &Wake),
            Route::SafetyTurn => self.tell(1, cart, &raise, Terms::safety(REQUEST_WITHIN)),
            Route::TimerTurn => self.ask(cart, &Do(Task::RaiseAfter(wait, raise))),
            Route::SafetyTimerTurn => self.ask(cart, &Do(Task::RaiseUrgentlyAfter(wait, raise))),
            Route::OwnTimer => self.ask(cart, &Do(Task::SetTimer(wait, raise))),
            _ => self.ask(cart, &Do(Task::Raise(raise))),
        };
        // The margin is for the drift of clocks.
        call.given = call.asked + Span::from(wait * 99 / 100);
        call.decided = call.asked + Span::from(REQUEST_WITHIN * 101 / 100);
        (call.surely_given, call.deadline) = (NEVER, NEVER);
        self.note(self.foreman, ticket, call);
    }

    pub(super) fn ask(&mut self, cart: u32, message: &impl Message) -> Option<Ticket> {
        self.tell(0, cart, message, Terms::control(REQUEST_WITHIN))
    }

    /// Messages of one `sender` keep their order, so one that a rule holds would hold the next.
    fn tell(&mut self, sender: u32, cart: u32, message: &impl Message, terms: Terms) -> Option<Ticket> {
        let (to, names) = (Address::Actor(self.actor(cart)?), self.names(self.foreman));
        self.world.with_client(self.foreman, |it, now| {
            Session::new(it, &names, now).sender(sender).send(to, message, terms).ok()
        })
    }

    /// Lets time pass, while the foreman keeps asking every cart to move.
    pub(super) fn run(&mut self, time: Duration) {
        let end = self.now() + Span::from(time);
        while self.now() < end {
            for gateway in self.gateways.iter_mut().filter(|it| !it.has_asked && !it.is_replaced) {
                self.world.with_client(gateway.client, |it, now| {
                    gateway.has_asked = (gateway.endpoint.0 as usize) < it.cluster().endpoints.len();
                    gateway.has_asked.then(|| it.attach(now, gateway.endpoint));
                });
            }
            let period = Span::millis(if self.now() < self.stirred + Span::millis(300) { 110 } else { 700 });
            if self.now() >= self.probed + period {
                self.probe();
            }
            self.look_for_births();
            self.world.run_to(end.min(self.probed + period).min(self.now() + Span::millis(100)));
        }
    }

    fn look_for_births(&mut self) {
        if self.record.births.values().all(|&it| it != NEVER) {
            return;
        }
        self.collect_reports(self.foreman);
        let unborn = self.record.births.iter().filter(|it| *it.1 == NEVER).map(|it| *it.0);
        for cart in Vec::from_iter(unborn.filter(|&it| !self.record.is_retired(it))) {
            let ticket = self.tell(9, cart, &Answer, Terms::control(millis(50)));
            self.looks.extend(ticket.map(|it| ((self.foreman, it), cart)));
        }
    }

    /// Has a key send a cart a job that waits for this long.
    pub(super) fn send_job(&mut self, key: usize, cart: u32, wait: Duration) {
        let (client, names, job) = (self.keys[key], self.names(self.keys[key]), Job(self.record.calls.len()));
        let Ok(to) = names.nth::<Cart>(cart) else { return };
        let terms = Terms::control(wait + secs(1)).release(wait);
        self.world.with_client(client, |it, now| _ = Session::new(it, &names, now).send(to, &job, terms));
        self.remark(format!("{} sends cart {cart} a job for {wait:?} later", KEYS[key]));
    }

    pub(super) fn probe(&mut self) {
        self.probed = self.now();
        let (terms, heeds_flags) = (Terms::control(millis(30)), self.draw.drive_heeds_flags());
        let lanes = if self.pairing == Pairing::Key { &HOLDERS[..] } else { &HOLDERS[..1] };
        for cart in 0..self.carts {
            if self.pairing != Pairing::Key {
                self.tell(2, cart, &Creep, terms);
            }
            if self.pairing == Pairing::Heartbeat {
                self.tell(3, cart, &Heartbeat, terms);
            }
            for (sender, by) in (3..).zip(lanes) {
                self.tell(sender, cart, &Drive { by: by.to_string(), heeds_flags }, terms);
            }
        }
    }

    /// `None` unless the shard's leader answers.
    pub(super) fn inquire(&mut self, shard: ShardId, query: Query) -> Option<Finding> {
        self.world.with_client(self.foreman, |it, _| it.inquire(shard, query, Freshness::Current));
        loop {
            self.run(millis(5));
            if let Some((_, reply)) = self.world.with_client(self.foreman, |it, _| it.poll_reply()) {
                return reply.ok().filter(|it| it.freshness == Freshness::Current).map(|it| it.finding);
            }
        }
    }

    /// Moves what the clients have heard so far into the record.
    pub(super) fn collect(&mut self) {
        for gateway in &self.gateways {
            let commands = std::mem::take(&mut self.world.journal(gateway.client).commands);
            let moves =
                commands.into_iter().map(|(at, it)| (at, gateway.cart, Command::from(it).message().unwrap()));
            self.record.moves.extend(moves);
            if let Some((stop, &(at, _))) =
                gateway.stop.zip(self.world.journal(gateway.client).attached.first())
            {
                self.record.calls[stop].surely_given = at;
            }
        }
        self.record.moves.sort_by_key(|it| it.0);
        let mut clients = Vec::from_iter(self.tickets.keys().map(|it| it.0));
        clients.dedup();
        clients.into_iter().for_each(|it| self.collect_reports(it));
        let notices = std::mem::take(&mut self.world.journal(self.foreman).commands);
        notices.into_iter().for_each(|(at, it)| self.take_notice(at, it.into()));
    }

    fn collect_reports(&mut self, client: ClientId) {
        let mut journal = self.world.journal(client);
        for (at, (ticket, actor)) in journal.braked.drain(..) {
            if let (Some(&call), cart) = (self.tickets.get(&(client, ticket)), self.cart_at(actor)) {
                self.record.calls[call].braked.entry(cart).or_insert(at);
            }
        }
        for (at, report) in journal.reports.drain(..).filter(|it| it.1.outcome != Outcome::Accepted) {
            if let (Some(cart), Outcome::Delivered(_)) =
                (self.looks.get(&(client, report.ticket)), &report.outcome)
            {
                self.record.births.entry(*cart).and_modify(|born| *born = at.min(*born));
            }
            let (Some(&call), Address::Actor(to)) = (self.tickets.get(&(client, report.ticket)), report.to)
            else {
                continue;
            };
            let cart = self.cart_at(to);
            let call = &mut self.record.calls[call];
            match (call.sender, report.outcome) {
                (Sender::Key(_), outcome) => _ = call.outcomes.insert(cart, (at, outcome)),
                (Sender::Cart(_, route), Outcome::Delivered(_)) => {
                    call.decided = call.decided.min(at);
                    // A timer that would send it may yet be missed, so there the cart's notice counts.
                    if ![Route::TimerTurn, Route::SafetyTimerTurn].contains(&route) {
                        call.surely_given = call.surely_given.min(at + (call.given - call.asked));
                    }
                }
                (_, Outcome::Refused(_) | Outcome::Missed(_)) => {
                    call.given = NEVER;
                    call.remark += ", but the request failed";
                }
                _ => {}
            }
        }
    }

    fn take_notice(&mut self, at: Span, command: Command) {
        match command.message().unwrap() {
            Notice::Joined { stay } => {
                self.record.stays[stay].confirmed = self.record.stays[stay].confirmed.min(at)
            }
            Notice::Raised { call, ticket } => {
                self.raised.insert((command.from, ticket), call);
                self.record.calls[call].surely_given = self.record.calls[call].surely_given.min(at);
            }
            Notice::Delivered { ticket, to } => {
                if let (Some(&call), cart) = (self.raised.get(&(command.from, ticket)), self.cart_at(to)) {
                    let age = Age { least: Span::ZERO, most: at - self.record.calls[call].asked };
                    self.record.calls[call].outcomes.entry(cart).or_insert((at, Outcome::Delivered(age)));
                }
            }
        }
    }

    /// Starts every client and gateway again after a restore, which has ended them all.
    pub(super) fn restart_clients(&mut self) {
        self.collect();
        // Restored carts use their tickets again.
        self.raised.clear();
        self.foreman = start_foreman(&mut self.world, &self.foremans_address);
        (0..KEYS.len()).for_each(|key| self.restart_key(key, false));
        let running = self.gateways.iter().filter(|it| !it.is_replaced).map(|it| (it.cart, it.name.clone()));
        for (cart, name) in Vec::from_iter(running) {
            self.gateways.iter_mut().filter(|it| it.name == name).for_each(|it| it.is_replaced = true);
            self.start_gateway(cart, &name);
        }
    }
}

fn start_foreman(world: &mut World, address: &Foreman) -> ClientId {
    let client = world.add_client_with_key("foreman", Grant::everything());
    *address.0.lock().unwrap() = Some(Address::Client { client, sender: 0 });
    client
}

pub(super) fn node(number: u32) -> Peer {
    Peer::Node(NodeId(number))
}

fn deploy(app: &App, file: &str, rules: &str) -> Deployment {
    Deployment::new(ClusterFile::parse("cluster.toml", file).unwrap().layout, app, rules).unwrap()
}

fn grant(draw: &Draw, key: usize, may_resume: bool) -> Grant {
    if key == OPERATOR {
        return Grant::everything();
    }
    let names = |all: &[&str]| Vec::from_iter(all.iter().map(|it| it.to_string()));
    let kinds = ["stop", "halt", "pause", "job", "resume", "go", "proceed"];
    let kinds = Kinds::Only(names(if key == STOP_ONLY && !may_resume { &kinds[..4] } else { &kinds }));
    let targets = Some(names(if draw.has_narrow_keys {
        &["yard"]
    } else {
        &["cart", "terminal", "quay", "yard", "berth"]
    }));
    Grant {
        targets,
        kinds,
        endpoints: Some(Vec::new()),
        operator: false,
        reads: false,
        ..Grant::everything()
    }
}
