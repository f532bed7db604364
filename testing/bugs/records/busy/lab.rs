//! Actors whose turns are cheap enough for runs, and a client that sends them bursts with everything else mixed in.
//!
//! `client SEED SECONDS MIX` is that client, and so is [`session`]. `ends` prints each actor's last turns. `node` also
//! writes its counters.

use std::{fs, io::Write, net::SocketAddr, process::ExitCode, sync::Arc, thread};

use fastrand::Rng;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidegate::{
    Address, Broadcast, Client, ClusterFile, Deployment, Directory, Kind, NodeKeys, Priority, Sender, Sent,
    TrySendError, Turn, prelude::*, proto::name_hash,
};
use trace::{Row, fresh, now, write};

mod session;
mod trace;

const KINDS: [&str; 5] = ["work", "lock", "lift", "stop", "question"];
const WORK: u8 = 0;
const STOP: u8 = 3;
const QUESTION: u8 = 4;
/// Cranes and planners have one numbering, in which planners begin here.
const FIRST_PLANNER: u64 = 1000;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Work {
    kind: u8,
    id: u64,
    fails: bool,
    /// Its turn sends this many messages on, to this actor.
    onward: (u16, u64),
    pad: String,
}

impl Message for Work {
    const NAME: &str = "work";
    fn kind(&self) -> Kind {
        Kind(name_hash(KINDS[self.kind as usize]))
    }
}

#[derive(Serialize, Deserialize)]
struct Where;
#[derive(Serialize, Deserialize)]
struct Here(u64, u64);
messages!(Where = "where", Here = "here");

fn address(names: &Directory, actor: u64) -> Address {
    let name = actor.checked_sub(FIRST_PLANNER).map_or(format!("crane/{actor}"), |n| format!("planner/{n}"));
    Address::Actor(names.actor(&name).unwrap())
}

/// Text that depends on the id, so that a payload which is another's shows.
fn padding(id: u64, bytes: usize) -> String {
    (0..bytes as u64).map(|at| char::from(b'a' + ((id + at) % 23) as u8)).collect()
}

/// What a send's row says of its terms and kind.
fn packed(kind: u8, within_ms: u64, release_ms: u64) -> u64 {
    u64::from(kind) << 40 | release_ms << 20 | within_ms
}

/// The first eight letters of the outcome and of its reason.
fn words(outcome: &Outcome) -> [u64; 2] {
    let (what, why): (&str, &str) = match outcome {
        Outcome::Accepted => ("accepted", ""),
        Outcome::Delivered(_) => ("done", ""),
        Outcome::Refused(why) => ("refused", why.into()),
        Outcome::Missed(why) => ("missed", why.into()),
        Outcome::Unconfirmed { last } => ("unsure", if *last { "last" } else { "" }),
    };
    [what, why].map(|word| word.bytes().take(8).rev().fold(0, |all, it| all << 8 | u64::from(it)))
}

fn turn(last: &mut u64, work: &Work, cx: &Turn) -> Handled {
    let (began, run) = (now(), fresh());
    let me = cx.name().split_once('/').map(|(kind, n)| (kind == "planner", n.parse::<u64>().unwrap()));
    let me = me.map(|(is_planner, n)| n + FIRST_PLANNER * u64::from(is_planner)).unwrap();
    let (count, to) = work.onward;
    if count > 0 {
        let (target, turn_began) = (address(cx.directory(), to), now() - cx.elapsed().0 as u64);
        for _ in 0..count {
            let id = fresh();
            cx.send(target, &Work { id, ..Work::default() }, Terms::control(millis(300)));
            write(id, Row::Send, [to, me, run, 0, turn_began, now(), packed(WORK, 300, 0)]);
        }
    }
    let is_sound = work.pad == padding(work.id, work.pad.len());
    write(run, Row::Turn, [me, *last, work.id, work.fails.into(), is_sound.into(), began, now()]);
    *last = run;
    if work.fails { Err(Failure::new("told to fail")) } else { Ok(()) }
}

#[derive(Default, Serialize, Deserialize)]
struct Cell<const CRANE: bool>(u64);

impl<const CRANE: bool> Actor for Cell<CRANE> {
    const NAME: &str = if CRANE { "crane" } else { "planner" };
    type Latch = u64;

    fn outcome(&mut self, report: Report, cx: &mut Context<Self>) -> Handled {
        turn(&mut self.0, &Work::default(), cx)?;
        let (about, [what, why]) = (report.message::<Work>().map_or(0, |it| it.id), words(&report.outcome));
        write(fresh(), Row::Told, [about, what, why, now(), self.0, 0, 0]);
        Ok(())
    }
}

impl<const CRANE: bool> Handle<Work> for Cell<CRANE> {
    const BUDGET: Duration = micros(2);
    fn handle(&mut self, work: Work, cx: &mut Context<Self>) -> Handled {
        turn(&mut self.0, &work, cx)?;
        if work.kind == QUESTION {
            cx.answer(&Here(self.0, 0))?;
        }
        Ok(())
    }
}

impl<const CRANE: bool> HandleSafety<Work> for Cell<CRANE> {
    const BUDGET: Duration = micros(20);
    fn handle(latch: &mut u64, work: Work, cx: &mut SafetyContext) -> Handled {
        turn(latch, &work, cx)
    }
}

impl<const CRANE: bool> Handle<Where> for Cell<CRANE> {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: Where, cx: &mut Context<Self>) -> Handled {
        cx.answer(&Here(self.0, cx.latch()?))?;
        Ok(())
    }
}

fn app() -> App {
    fn cell<const CRANE: bool>() -> ActorDef<Cell<CRANE>> {
        let def = ActorDef::default().handles::<Work>().handles::<Where>();
        ["lock", "lift", "question"].iter().fold(def, |def, kind| def.handles_as::<Work>(kind, micros(5)))
    }
    let crane = cell::<true>().handles_safety_as::<Work>("stop", micros(20));
    App::new().actor(crane).actor(cell::<false>()).command::<Here>()
}

/// The standard `node` does not show how many turns ran in runs.
fn node(name: &str) -> Result<(), Box<dyn std::error::Error>> {
    let file = ClusterFile::load("cluster.toml")?;
    let (id, deployment) = (file.layout.node(name)?, Deployment::from_file(&file, &app())?);
    let node = Arc::new(deployment.start_node(id, NodeKeys::load(&file.keys)?, format!("data/{name}"))?);
    let port = SocketAddr::from(([127, 0, 0, 1], 20_000 + 3 * id.0 as u16));
    let _metrics = tidegate::observe::serve_metrics(node.clone(), &file.layout, port)?;
    let mut counts = fs::File::create(format!("counters/{}", fresh()))?;
    while let Some(status) = node.status() {
        counts.write_all(format!("{}\n", json!(status.node.counters)).as_bytes())?;
        thread::sleep(millis(100));
    }
    Ok(node.wait()?)
}

/// How many a burst may have, how long the pause after it may be, and how often in a million a message is special.
#[derive(Deserialize)]
struct Mix {
    cranes: u64,
    planners: u64,
    bursts: Vec<usize>,
    pauses_ms: Vec<u64>,
    withins_ms: Vec<u64>,
    specials: Vec<u32>,
    groups: Vec<usize>,
    /// After each burst, up to this many groups follow.
    groups_after: usize,
    /// How often in a hundred a burst is one of [`Load::edge`].
    edges: u8,
    /// The most bytes that a large message may have.
    sizes: Vec<usize>,
    /// A burst's messages are backdated by up to one of these percentages of their deadlines.
    backdates: Vec<u64>,
}

/// Chooses what is sent.
struct Draws {
    actors: Vec<(u64, Address)>,
    mix: Mix,
    rng: Rng,
}

struct Burst {
    count: usize,
    /// Which of the client's senders sends it.
    lane: usize,
    usual: (Priority, u64),
    specials: u32,
    backdate: u64,
    wants_group: bool,
    /// It is sent by `try_send`.
    tries: bool,
}

struct Draft {
    actor: u64,
    to: Address,
    work: Work,
    terms: Terms,
    packed: u64,
    backdate_ns: u64,
}

impl Draft {
    fn record(&self, sender: u64, before: u64, after: u64) {
        let [before, after] = [before, after].map(|it| it - self.backdate_ns);
        write(self.work.id, Row::Send, [self.actor, sender, 0, 0, before, after, self.packed]);
    }
}

fn one<T: Copy>(rng: &mut Rng, of: &[T]) -> T {
    of[rng.usize(..of.len())]
}

impl Draws {
    const LANES: usize = 4;

    fn new(names: &Directory, mix: Mix, seed: u64) -> Self {
        let numbers = (FIRST_PLANNER..FIRST_PLANNER + mix.planners).chain(0..mix.cranes);
        Self { actors: numbers.map(|it| (it, address(names, it))).collect(), mix, rng: Rng::with_seed(seed) }
    }

    /// The first actors get most. Planners come first.
    fn actor(&mut self, first: usize) -> (u64, Address) {
        self.actors[first + (self.rng.f64().powi(3) * (self.actors.len() - first) as f64) as usize]
    }

    fn terms(&mut self) -> (Priority, u64) {
        let priorities = [Priority::Control, Priority::Control, Priority::Normal, Priority::Bulk];
        (one(&mut self.rng, &priorities), one(&mut self.rng, &self.mix.withins_ms))
    }

    fn pause_ms(&mut self) -> u64 {
        one(&mut self.rng, &self.mix.pauses_ms)
    }

    fn burst(&mut self) -> Burst {
        Burst {
            count: one(&mut self.rng, &self.mix.bursts),
            lane: self.rng.usize(..Self::LANES),
            usual: self.terms(),
            specials: one(&mut self.rng, &self.mix.specials),
            backdate: one(&mut self.rng, &self.mix.backdates),
            wants_group: false,
            tries: self.rng.u8(..3) == 0,
        }
    }

    fn message(&mut self, burst: &mut Burst) -> Draft {
        let (mut work, (mut priority, mut within), mut release) = (Work::default(), burst.usual, 0);
        let (mut bytes, cranes) = (self.rng.usize(..24), self.mix.planners as usize);
        match if self.rng.u32(..1_000_000) < burst.specials { self.rng.u8(..16) } else { u8::MAX } {
            0 => (work.kind, priority) = (STOP, Priority::Safety),
            1 => work.kind = self.rng.u8(1..=2),
            2 => work.fails = true,
            3 => release = 20,
            4 => {
                let most = one(&mut self.rng, &self.mix.sizes);
                bytes = self.rng.usize(most / 4..=most);
            }
            5 => burst.wants_group = true,
            6 => burst.usual = self.terms(),
            7 | 8 => burst.lane = self.rng.usize(..Self::LANES),
            9..=11 => (priority, within) = self.terms(),
            12 => work.onward = (80, self.actor(0).0),
            13..=15 => work.onward = (1, self.actor(0).0),
            _ => {}
        }
        let (actor, to) = self.actor(if work.kind == WORK { 0 } else { cranes });
        let backdate = millis(if release > 0 { 0 } else { self.rng.u64(..=within * burst.backdate / 100) });
        let id = fresh();
        (work.id, work.pad, within) = (id, padding(id, bytes), within + release);
        let terms = Terms::new(priority, millis(within)).release(millis(release)).backdate(backdate);
        let (packed, backdate_ns) = (packed(work.kind, within, release), backdate.as_nanos() as u64);
        Draft { actor, to, work, terms, packed, backdate_ns }
    }
}

struct Load {
    client: Client,
    tasks: tokio::runtime::Handle,
    open: Vec<tokio::task::JoinHandle<()>>,
    senders: Vec<(u64, Sender)>,
    draws: Draws,
}

fn tell(id: u64, outcome: &Outcome) {
    let [what, why] = words(outcome);
    write(fresh(), Row::Told, [id, what, why, now(), 0, 0, 0]);
}

fn unless_refused<T>(id: u64, tried: Result<T, TrySendError>) -> Option<T> {
    if let Err(TrySendError::Refused(why)) = tried {
        tell(id, &Outcome::Refused(why));
        return None;
    }
    Some(tried.unwrap())
}

async fn follow(id: u64, sent: Broadcast) {
    let first = sent.acceptances().await.remove(0).outcome;
    if first == Outcome::Accepted {
        tell(id, &first);
    }
    let outcome = sent.outcomes().await.remove(0).outcome;
    tell(id, &outcome);
    if !outcome.is_final() {
        tell(id, &sent.settled().await[0].outcome);
    }
}

impl Load {
    fn group(&mut self, lane: usize) {
        let (size, is_ordered) =
            (one(&mut self.draws.rng, &self.draws.mix.groups), self.draws.rng.u8(..4) == 0);
        let (mut group, mut members) = (if is_ordered { Group::ordered() } else { Group::atomic() }, vec![]);
        while members.len() < size {
            let ((actor, to), fails) = (self.draws.actor(0), self.draws.rng.usize(..size * 30) == 0);
            if members.iter().all(|&(_, other)| other != actor) {
                let id = fresh();
                group = group.with(to, &Work { id, fails, ..Work::default() });
                members.push((id, actor));
            }
        }
        let ((priority, within), first, before) = (self.draws.terms(), members[0].0, now());
        let (name, sender) = &self.senders[lane];
        for &(id, actor) in &members {
            let group = first << 1 | u64::from(is_ordered);
            write(id, Row::Send, [actor, *name, 0, group, before, 0, packed(WORK, within, 0)]);
        }
        let sent = sender.send_group(group, Terms::new(priority, millis(within))).unwrap();
        members.iter().for_each(|&(id, _)| trace::amend(id, 5, now()));
        self.open.push(self.tasks.spawn(follow(first, sent.into())));
    }

    /// Asks one question again and again under one id, from senders of its own.
    fn question(&mut self) {
        let ((actor, to), id, client) = (self.draws.actor(0), fresh(), self.client.clone());
        write(id, Row::Send, [actor, id, 0, 0, now(), now(), packed(QUESTION, 900_000, 0)]);
        for _ in 0..4 {
            let (client, (priority, within)) = (client.clone(), self.draws.terms());
            let wait = millis(one(&mut self.draws.rng, &[0, 0, 2, 50, 500, 3000]));
            self.open.push(self.tasks.spawn(async move {
                tokio::time::sleep(wait).await;
                let (work, terms) = (Work { id, kind: QUESTION, ..Work::default() }, millis(within * 2));
                let (sender, name) = (client.new_sender(), id.to_string());
                if let Ok(Here(run, _)) =
                    sender.ask_with_id(&name, to, &work, Terms::new(priority, terms)).await
                {
                    write(fresh(), Row::Told, [id, 0, 0, now(), 0, run, 0]);
                }
            }));
        }
    }

    /// Short stretches of two priorities to one actor, around the moments at which its stream begins and ends to be busy.
    fn edge(&mut self) {
        let ((actor, to), mut sends) = (self.draws.actor(0), Vec::new());
        for _ in 0..12 {
            let (count, release) = one(&mut self.draws.rng, &[(70, 0), (1, 0), (1, 0), (1, 10)]);
            let is_other = count == 1 && self.draws.rng.u8(..3) == 0;
            let priority = if is_other { Priority::Normal } else { Priority::Control };
            let terms = Terms::new(priority, millis(300)).release(millis(release)).unbatched();
            // The first sender only keeps the stream busy, so that the others' messages are few.
            let (name, sender) =
                &self.senders[if count > 1 { 0 } else { self.draws.rng.usize(1..self.senders.len()) }];
            for _ in 0..count {
                let id = fresh();
                write(id, Row::Send, [actor, *name, 0, 0, now(), 0, packed(WORK, 300, release)]);
                sends.push((id, sender.send(to, &Work { id, ..Work::default() }, terms).unwrap()));
                trace::amend(id, 5, now());
            }
            thread::sleep(micros(one(&mut self.draws.rng, &[0, 0, 0, 50, 200])));
        }
        self.follow_later(sends);
    }

    /// A send that is awaited does not wait for others, so most bursts are left alone at first.
    fn follow_later(&mut self, sends: Vec<(u64, Sent)>) {
        let wait = millis(one(&mut self.draws.rng, &[0, 30, 30, 30]));
        self.open.push(self.tasks.spawn(async move {
            tokio::time::sleep(wait).await;
            for (id, sent) in sends {
                follow(id, sent.into()).await;
            }
        }));
    }

    fn burst(&mut self) {
        let (mut burst, mut sends) = (self.draws.burst(), Vec::new());
        for _ in 0..burst.count {
            let draft = self.draws.message(&mut burst);
            let (id, (name, sender)) = (draft.work.id, &self.senders[burst.lane]);
            draft.record(*name, now(), now());
            let sent = if burst.tries {
                unless_refused(id, sender.try_send(draft.to, &draft.work, draft.terms))
            } else {
                Some(sender.send(draft.to, &draft.work, draft.terms).unwrap())
            };
            sends.extend(sent.map(|sent| (id, sent)));
            trace::amend(id, 5, now() - draft.backdate_ns);
            if std::mem::take(&mut burst.wants_group) {
                self.group(burst.lane);
            }
        }
        self.follow_later(sends);
        for _ in 0..self.draws.rng.usize(..=self.draws.mix.groups_after) {
            let lane = self.draws.rng.usize(..self.senders.len());
            self.group(lane);
        }
        if self.draws.rng.u8(..4) == 0 {
            self.question();
        }
    }
}

fn connect() -> Client {
    Client::open("cluster.toml", "keys/operator.key").unwrap()
}

fn client(seed: u64, seconds: u64, mix: Mix) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let (tasks, client) = (runtime.handle().clone(), connect());
    thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    let senders = (0..Draws::LANES).map(|_| (fresh(), client.new_sender())).collect();
    let draws = Draws::new(client.directory(), mix, seed);
    let mut load = Load { client, tasks, open: vec![], senders, draws };
    let end = now() + seconds * 1_000_000_000;
    while now() < end {
        if load.draws.rng.u8(..100) < load.draws.mix.edges {
            load.edge()
        } else {
            load.burst()
        }
        thread::sleep(millis(load.draws.pause_ms()));
    }
    load.open.into_iter().for_each(|task| load.tasks.block_on(task).unwrap());
}

fn ends(names: &[String]) {
    let client = connect();
    for name in names {
        let to = Address::Actor(client.directory().actor(name).unwrap());
        let ask = |_| client.blocking_ask::<Here, _, _>(to, &Where, Terms::control(secs(2))).ok();
        println!("{}", json!((0..10).find_map(ask)));
    }
}

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> ExitCode {
    let args: Vec<String> = std::env::args().collect();
    match args.get(1).map(String::as_str) {
        Some("node") => node(&args[2]).unwrap(),
        Some("ends") => ends(&args[2..]),
        Some(role @ ("client" | "session")) => {
            let run = if role == "client" { client } else { session::client };
            run(args[2].parse().unwrap(), args[3].parse().unwrap(), serde_json::from_str(&args[4]).unwrap())
        }
        _ => return tidegate::main(app()),
    }
    ExitCode::SUCCESS
}
