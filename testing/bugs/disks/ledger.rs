//! A node binary whose actors write down every message that they ran, and a client that compares that with its outcomes.
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::{
    collections::BTreeMap,
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::{Instant, SystemTime},
};
use tidegate::{Client, prelude::*};

/// Runs of numbers, in the order in which they came.
#[derive(Default, Clone, Debug, Serialize, Deserialize)]
struct Runs(Vec<(u32, u32)>);
impl Runs {
    /// False if it is out of order.
    fn add(&mut self, n: u32) -> bool {
        let fine = self.0.last().is_none_or(|last| last.1 < n);
        match self.0.last_mut() {
            Some(last) if last.1 + 1 == n => last.1 = n,
            _ => self.0.push((n, n)),
        }
        fine
    }
    fn count(&self, n: u32) -> usize {
        self.0.iter().filter(|run| (run.0..=run.1).contains(&n)).count()
    }
}
#[derive(Default, Clone, Serialize, Deserialize)]
enum Edit {
    #[default]
    Nothing,
    Patch(u32),
    Insert(u32),
    Cut(u32),
    Fill(u32),
    Spawn(u32),
}
#[derive(Default, Clone, Serialize, Deserialize)]
struct Op {
    from: u32,
    seq: u32,
    window: Option<(u64, u64)>,
    edit: Edit,
    pad: ByteBuf,
    pad_sum: u64,
    pass: Option<(u32, u32, u32)>,
}
#[derive(Serialize, Deserialize)]
struct Stop {
    from: u32,
    seq: u32,
    latch: u32,
}
#[derive(Serialize, Deserialize)]
struct Fill {
    bytes: u32,
}
#[derive(Serialize, Deserialize)]
struct Tick;
#[derive(Serialize, Deserialize)]
struct Read;
#[derive(Serialize, Deserialize)]
struct Poke {
    token: u64,
    leave: bool,
}
#[derive(Default, Clone, Serialize, Deserialize)]
struct Out {
    next: u32,
    ok: Runs,
    failed: Runs,
    unknown: Runs,
}
#[derive(Default, Clone, Serialize, Deserialize)]
struct Notes {
    seen: BTreeMap<u32, Runs>,
    faults: Vec<String>,
    ticks: u64,
    out: BTreeMap<u32, Out>,
    open: BTreeMap<u64, (u32, u32)>,
    bytes: u32,
}
messages!(
    Op = "op",
    Stop = "stop",
    Fill = "fill",
    Tick = "tick",
    Read = "read",
    Poke = "poke",
    Notes = "notes"
);

#[derive(Default, Serialize, Deserialize)]
struct Body {
    notes: Notes,
    data: ByteBuf,
    sum: u64,
    kids: Vec<(Addr<Visit>, u64)>,
}
#[derive(Default, Serialize, Deserialize)]
struct Latch {
    seen: BTreeMap<u32, Runs>,
    pad: ByteBuf,
    sum: u64,
    faults: Vec<String>,
}
#[derive(Default, Serialize, Deserialize)]
struct Crane(Body);
#[derive(Default, Serialize, Deserialize)]
struct Planner(Body);
#[derive(Default, Serialize, Deserialize)]
struct Visit {
    data: ByteBuf,
}
impl Actor for Visit {
    const NAME: &str = "visit";
    type Latch = ();
}
impl Handle<Poke> for Visit {
    const BUDGET: Duration = micros(100);
    fn handle(&mut self, poke: Poke, cx: &mut Context<Self>) -> Handled {
        if sum(&self.data) != poke.token {
            return Err(Failure::new("WRONG visit"));
        }
        if poke.leave {
            cx.retire()
        }
        Ok(())
    }
}

struct Rng(u64);
impl Rng {
    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
        z ^ z >> 27
    }
    fn below(&mut self, n: u32) -> u32 {
        (self.next() % n.max(1) as u64) as u32
    }
    /// Each power of two is as likely.
    fn size(&mut self, most: u32) -> u32 {
        let bits = self.below(most.max(2).ilog2() + 2);
        self.below(1 << bits).min(most)
    }
}
fn noise(bytes: u32, seed: u64) -> ByteBuf {
    let (mut out, mut rng) = (Vec::with_capacity(bytes as usize + 8), Rng(seed));
    while out.len() < bytes as usize {
        out.extend(rng.next().to_le_bytes())
    }
    out.truncate(bytes as usize);
    out.into()
}
fn sum(bytes: &[u8]) -> u64 {
    let (words, rest) = bytes.as_chunks::<8>();
    let words =
        words.iter().map(|word| u64::from_le_bytes(*word)).chain(rest.iter().map(|&byte| byte as u64));
    words.fold(bytes.len() as u64, |sum, word| (sum ^ word).wrapping_mul(0x100000001b3).rotate_left(5))
}
fn micros_now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}
const CRANES: u32 = 1 << 20;
const ACTORS: u32 = 1 << 24;
const STATE_MAX: usize = 4_000_000;
fn name(id: u32) -> String {
    if id >= CRANES { format!("crane/{}", id - CRANES) } else { format!("planner/{id}") }
}
fn fault(faults: &mut Vec<String>, what: String) {
    if faults.len() < 5 {
        faults.push(what)
    }
}

macro_rules! body { ($($actor:ident $name:literal $latch:ty, $base:expr, |$cx:ident, $notes:ident| $more:expr;)*) => {$(
    impl Actor for $actor {
        const NAME: &str = $name;
        type Latch = $latch;
        fn start(&mut self, cx: &mut Context<Self>) -> Handled { if cx.index() < 24 { cx.set_timer(Timer::after(millis(500)), &Tick) } Ok(()) }
        fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
            let notes = &mut self.0.notes;
            if format!("{:?}", report.outcome).contains("WRONG") { fault(&mut notes.faults, format!("{:?}", report.outcome)) }
            if !report.outcome.is_final() || report.is_timer() || report.message::<Poke>().is_some() { return Ok(()) }
            match notes.open.remove(&report.ticket.0) {
                Some((to, seq)) => {
                    let out = notes.out.get_mut(&to).unwrap();
                    match report.outcome { Outcome::Delivered(_) => &mut out.ok, Outcome::Unconfirmed { .. } => &mut out.unknown, _ => &mut out.failed }.add(seq);
                }
                None if report.message::<Op>().is_some() => fault(&mut notes.faults, format!("second report {:?}", report.outcome)),
                None => {}
            }
            Ok(())
        }
    }
    impl Handle<Tick> for $actor {
        const BUDGET: Duration = micros(200);
        fn handle(&mut self, _: Tick, cx: &mut Context<Self>) -> Handled { self.0.notes.ticks += 1; cx.set_timer(Timer::after(millis(500)), &Tick); Ok(()) }
    }
    impl Handle<Fill> for $actor {
        const BUDGET: Duration = millis(1);
        fn handle(&mut self, m: Fill, cx: &mut Context<Self>) -> Handled {
            self.0.data = noise(m.bytes, self.0.sum + 1 + cx.index() as u64);
            self.0.sum = sum(&self.0.data);
            Ok(())
        }
    }
    impl Handle<Op> for $actor {
        const BUDGET: Duration = micros(300);
        fn handle(&mut self, op: Op, cx: &mut Context<Self>) -> Handled {
            let (Body { notes, data, sum: kept, kids }, now) = (&mut self.0, micros_now());
            if sum(data) != *kept { fault(&mut notes.faults, format!("state is corrupt before {}:{}", op.from, op.seq)) }
            if sum(&op.pad) != op.pad_sum { fault(&mut notes.faults, format!("payload {}:{} is corrupt", op.from, op.seq)) }
            if let Some((from, until)) = op.window && !(from..=until).contains(&now) { fault(&mut notes.faults, format!("{}:{} ran at {now}, outside {from}..{until}", op.from, op.seq)) }
            if !notes.seen.entry(op.from).or_default().add(op.seq) { fault(&mut notes.faults, format!("{}:{} is out of order or repeated", op.from, op.seq)) }
            let mut rng = Rng(*kept ^ op.seq as u64 ^ now);
            let at = rng.below(data.len() as u32) as usize;
            match op.edit {
                Edit::Nothing => {}
                Edit::Patch(n) => data[at..].iter_mut().zip(noise(n, rng.next())).for_each(|(old, new)| *old = new),
                Edit::Insert(n) => { data.splice(at..at, noise(n, rng.next())); data.truncate(STATE_MAX) }
                Edit::Cut(n) => { let end = data.len().min(at + n as usize); data.drain(at..end); }
                Edit::Fill(n) => *data = noise(n, rng.next()),
                Edit::Spawn(n) => {
                    let data = noise(n, rng.next());
                    let token = sum(&data);
                    kids.push((cx.spawn(&Visit { data })?, token));
                    let leave = kids.len() > 3;
                    let (kid, token) = if leave { kids.remove(0) } else { kids[0] };
                    cx.send(kid, &Poke { token, leave }, Terms::normal(secs(5)));
                }
            }
            *kept = sum(data);
            if let Some((to, bytes, ms)) = op.pass {
                let (out, pad) = (notes.out.entry(to).or_default(), noise(bytes, rng.next()));
                out.next += 1;
                let next = Op { from: ACTORS + $base + cx.index(), seq: out.next, pad_sum: sum(&pad), pad, edit: Edit::Patch(8), ..Op::default() };
                let terms = Terms::normal(millis(ms as _)).release(millis(if ms > 4000 { 1500 } else { 0 })).report_success();
                let ticket = if to >= CRANES { cx.send(cx.directory().find::<Crane>(&name(to))?, &next, terms) } else { cx.send(cx.directory().find::<Planner>(&name(to))?, &next, terms) };
                notes.open.insert(ticket.0, (to, out.next));
            }
            Ok(())
        }
    }
    impl Handle<Read> for $actor {
        const BUDGET: Duration = micros(300);
        fn handle(&mut self, _: Read, $cx: &mut Context<Self>) -> Handled {
            let mut $notes = Notes { bytes: self.0.data.len() as u32, ..self.0.notes.clone() };
            if sum(&self.0.data) != self.0.sum { $notes.faults.push("state is corrupt".into()) }
            let () = $more;
            $cx.answer(&$notes)?;
            Ok(())
        }
    }
)*}}
body! {
    Crane "crane" Latch, CRANES, |cx, notes| { let latch = cx.latch()?; notes.seen.extend(latch.seen); notes.faults.extend(latch.faults) };
    Planner "planner" (), 0, |cx, notes| ();
}
impl HandleSafety<Stop> for Crane {
    const BUDGET: Duration = micros(100);
    fn handle(latch: &mut Latch, stop: Stop, _: &mut SafetyContext) -> Handled {
        if sum(&latch.pad) != latch.sum {
            fault(&mut latch.faults, "latch is corrupt".into())
        }
        if !latch.seen.entry(stop.from).or_default().add(stop.seq) {
            fault(&mut latch.faults, format!("stop {}:{} is out of order or repeated", stop.from, stop.seq))
        }
        if stop.latch > 0 {
            latch.pad = noise(stop.latch, stop.seq as u64);
            latch.sum = sum(&latch.pad)
        }
        Ok(())
    }
}

fn word(outcome: &Outcome) -> String {
    format!("{outcome:?}")
        .split([' ', '{', '"'])
        .next()
        .unwrap()
        .replace('(', ":")
        .replace(')', "")
        .replace("Delivered:Age", "ok")
}
fn ids(client: &Client) -> Vec<u32> {
    let planners = (0..).take_while(|&id| client.directory().find::<Planner>(&name(id)).is_ok());
    planners.chain((CRANES..).take_while(|&id| client.directory().find::<Crane>(&name(id)).is_ok())).collect()
}
macro_rules! at {
    ($client:expr, $id:expr, |$to:ident| $do:expr) => {
        if $id >= CRANES {
            let $to = $client.directory().find::<Crane>(&name($id)).unwrap();
            $do
        } else {
            let $to = $client.directory().find::<Planner>(&name($id)).unwrap();
            $do
        }
    };
}
fn read_all(client: &Client, ids: &[u32]) -> BTreeMap<u32, Notes> {
    let (found, give_up) = (Mutex::new(BTreeMap::new()), Instant::now() + secs(20));
    thread::scope(|scope| {
        for part in ids.chunks(ids.len().div_ceil(8)) {
            let (found, sender) = (&found, client.new_sender());
            scope.spawn(move || {
                for &id in part {
                    let ask = || {
                        at!(client, id, |to| sender.blocking_ask::<Notes, _, _>(
                            to,
                            &Read,
                            Terms::normal(secs(2))
                        ))
                    };
                    let notes = std::iter::repeat(())
                        .take_while(|_| Instant::now() < give_up)
                        .find_map(|_| ask().map_err(|_| thread::sleep(millis(50))).ok());
                    found.lock().unwrap().extend(notes.map(|notes| (id, notes)));
                }
            });
        }
    });
    found.into_inner().unwrap()
}

/// Sends until standard input ends, with a line of JSON each second. The last line compares the actors' notes with the outcomes.
fn load(client: &Client, seed: u64, rate: u32, most: u32, stops: u32, only: &str) {
    let mut ids = ids(client);
    ids.retain(|&id| id % CRANES < 48 && name(id).starts_with(only));
    let (second, over, began) =
        (Mutex::new(BTreeMap::<String, u64>::new()), AtomicBool::new(false), Instant::now());
    let told = Mutex::new(Vec::<(u32, u32, u32, Outcome)>::new());
    let (ids, second, over, told) = (&ids, &second, &over, &told);
    thread::scope(|scope| {
        for (lane, kind) in ["op", "op", "op", "later", "group", "stop"].into_iter().enumerate() {
            let (from, (sent, waiting)) =
                (seed as u32 % 1000 * 10 + lane as u32, mpsc::channel::<(Vec<(u32, u32)>, tidegate::Sent)>());
            let rate = match kind {
                "op" => rate / 3,
                "stop" => stops,
                _ => rate / 10,
            };
            scope.spawn(move || {
                let (sender, mut rng, mut next) =
                    (client.new_sender(), Rng(seed * 77 + lane as u64), BTreeMap::<u32, u32>::new());
                let ids: Vec<_> = ids.iter().copied().filter(|&id| kind != "stop" || id >= CRANES).collect();
                for n in (0..).take_while(|_| rate > 0 && !ids.is_empty() && !over.load(SeqCst)) {
                    thread::sleep((began + secs(1) * n / rate).saturating_duration_since(Instant::now()));
                    let first = rng.below(ids.len() as u32) as usize;
                    let mut members: Vec<u32> = (0..if kind == "group" { 3 } else { 1 })
                        .map(|k| ids[(first + k * 5) % ids.len()])
                        .collect();
                    members.sort();
                    members.dedup();
                    let members: Vec<_> = members
                        .into_iter()
                        .map(|id| (id, *next.entry(id).and_modify(|seq| *seq += 1).or_insert(1)))
                        .collect();
                    let (release, ms) = if kind == "later" {
                        (rng.below(3000), 12_000)
                    } else {
                        (0, [200, 1000, 3000][rng.below(3) as usize])
                    };
                    let mut op = |(id, seq): (u32, u32)| {
                        let large = if id >= CRANES { most.min(100_000) } else { most };
                        let size = |rng: &mut Rng| {
                            if rng.below(8) == 0 { rng.size(large) } else { rng.size(large.min(2000)) }
                        };
                        let (bytes, pad) = (size(&mut rng), noise(size(&mut rng), n as u64));
                        let edit = match rng.below(20) {
                            0..8 => Edit::Patch(bytes),
                            8..12 => Edit::Insert(bytes),
                            12..16 => Edit::Cut(bytes),
                            16 if bytes > 2000 => Edit::Fill(bytes),
                            17 => Edit::Spawn(bytes),
                            _ => Edit::Nothing,
                        };
                        let pass = (rng.below(4) == 0).then(|| {
                            (
                                ids[rng.below(ids.len() as u32) as usize],
                                size(&mut rng),
                                [300, 2000, 10_000][rng.below(3) as usize],
                            )
                        });
                        Op {
                            from,
                            seq,
                            edit,
                            pad_sum: sum(&pad),
                            pad,
                            pass,
                            window: Some((
                                micros_now() + release as u64 * 1000,
                                micros_now() + (ms + 300) * 1000,
                            )),
                        }
                    };
                    let terms =
                        [Terms::normal, Terms::control, Terms::bulk][(n % 7 % 3) as usize](millis(ms))
                            .release(millis(release as _));
                    let (id, seq) = members[0];
                    let ticket = match kind {
                        "stop" => sender.send(
                            client.directory().find::<Crane>(&name(id)).unwrap(),
                            &Stop {
                                from,
                                seq,
                                latch: if n % 16 == 0 { rng.size(most.min(40_000)) } else { 0 },
                            },
                            Terms::safety(millis(100)),
                        ),
                        "group" => sender.send_group(
                            members.iter().fold(Group::atomic(), |group, &member| {
                                at!(client, member.0, |to| group.with(to, &op(member)))
                            }),
                            terms,
                        ),
                        _ => at!(client, id, |to| sender.send(to, &op((id, seq)), terms)),
                    };
                    sent.send((members, ticket.unwrap())).unwrap();
                }
            });
            scope.spawn(move || {
                let mut later = vec![];
                let note = |members: Vec<(u32, u32)>, outcome: Outcome| {
                    told.lock()
                        .unwrap()
                        .extend(members.into_iter().map(|(id, seq)| (from, id, seq, outcome.clone())))
                };
                for (members, sent) in waiting {
                    let outcome = sent.blocking_outcome().outcome;
                    *second.lock().unwrap().entry(format!("{kind} {}", word(&outcome))).or_default() += 1;
                    if outcome.is_final() { note(members, outcome) } else { later.push((members, sent)) }
                }
                later.into_iter().for_each(|(members, sent)| note(members, sent.blocking_settled().outcome));
            });
        }
        scope.spawn(move || {
            for n in (0..).take_while(|_| !over.load(SeqCst)) {
                thread::sleep((began + secs(n)).saturating_duration_since(Instant::now()));
                println!("{}", serde_json::json!(std::mem::take(&mut *second.lock().unwrap())));
            }
        });
        std::io::stdin().lines().count();
        over.store(true, SeqCst);
    });
    let (mut before, give_up) = (read_all(client, ids), Instant::now() + secs(if rate > 0 { 15 } else { 0 }));
    while before.values().any(|notes| !notes.open.is_empty()) && Instant::now() < give_up {
        thread::sleep(secs(1));
        before = read_all(client, ids)
    }
    thread::sleep(millis(1500));
    let (after, mut wrong, mut unknown) = (read_all(client, ids), vec![], 0);
    let ran = |id: u32, from: u32, seq: u32| {
        Some(after.get(&id)?.seen.get(&from).map_or(0, |runs| runs.count(seq)))
    };
    for (from, id, seq, outcome) in told.lock().unwrap().iter() {
        match (outcome, ran(*id, *from, *seq)) {
            (_, None)
            | (Outcome::Delivered(_), Some(1))
            | (Outcome::Refused(_) | Outcome::Missed(_), Some(0)) => {}
            (Outcome::Unconfirmed { .. }, Some(0 | 1)) => unknown += 1,
            (_, Some(times)) => wrong.push(format!(
                "{from}:{seq} to {} was {} and ran {times} times",
                name(*id),
                word(outcome)
            )),
        }
    }
    for (&id, notes) in &after {
        wrong.extend(notes.faults.iter().map(|fault| format!("{}: {fault}", name(id))));
        if id % CRANES < 24 && before.get(&id).is_some_and(|it| it.ticks >= notes.ticks) {
            wrong.push(format!("{}'s timer has ended", name(id)))
        }
        if !notes.open.is_empty() {
            wrong.push(format!("{} has no outcome for {:?}", name(id), notes.open))
        }
        for (&to, out) in &notes.out {
            unknown += out.unknown.0.len();
            for seq in 1..=out.next {
                match (out.ok.count(seq), out.failed.count(seq), ran(to, ACTORS + id, seq)) {
                    (1, 0, Some(1)) | (0, 1, Some(0)) | (0, 0, Some(0 | 1)) | (_, _, None) => {}
                    (ok, failed, Some(times)) => wrong.push(format!(
                        "{}:{seq} to {}: {ok} ok, {failed} failed, ran {times} times",
                        name(id),
                        name(to)
                    )),
                }
            }
        }
    }
    let bytes: u64 = after.values().map(|notes| notes.bytes as u64).sum();
    println!(
        "{}",
        serde_json::json!({ "checked": told.lock().unwrap().len(), "unread": ids.len() - after.len(), "unknown": unknown, "bytes": bytes, "wrong": wrong.len(), "examples": wrong[..wrong.len().min(8)] })
    );
}

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    let words: Vec<_> = std::env::args().collect();
    let (open, n) = (
        || Client::open("cluster.toml", "keys/operator.key").unwrap(),
        |at: usize| words[at].parse::<u32>().unwrap(),
    );
    match words.get(1).map(String::as_str) {
        Some("load") => load(&open(), n(2) as u64, n(3), n(4), n(5), words.get(6).map_or("", String::as_str)),
        // fill PREFIX BYTES ROUNDS
        Some("fill") => {
            let client = &open();
            let ids: Vec<_> = ids(client).into_iter().filter(|&id| name(id).starts_with(&words[2])).collect();
            thread::scope(|scope| {
                for part in ids.chunks(ids.len().div_ceil((8_000_000 / n(3).max(1) as usize).clamp(2, 64))) {
                    scope.spawn(move || {
                        for _ in 0..n(4) {
                            for &id in part {
                                let send = || {
                                    at!(client, id, |to| client.send(
                                        to,
                                        &Fill { bytes: n(3) },
                                        Terms::normal(secs(20))
                                    ))
                                    .unwrap()
                                    .blocking_outcome()
                                };
                                assert!(
                                    (0..2000).any(|_| send().is_delivered() || {
                                        thread::sleep(millis(50));
                                        false
                                    }),
                                    "{:?}",
                                    send().outcome
                                );
                            }
                        }
                    });
                }
            });
        }
        // read NAME
        Some("read") => {
            let client = open();
            let id = ids(&client).into_iter().find(|&id| name(id) == words[2]).unwrap();
            println!("{}", serde_json::json!(read_all(&client, &[id]).get(&id)));
        }
        _ => {
            let crane = ActorDef::<Crane>::default()
                .handles::<Fill>()
                .handles::<Op>()
                .handles::<Tick>()
                .handles::<Read>();
            let planner = ActorDef::<Planner>::default()
                .handles::<Fill>()
                .handles::<Op>()
                .handles::<Tick>()
                .handles::<Read>();
            let app = App::new().actor(crane.handles_safety::<Stop>()).actor(planner);
            if words[1] == "init" {
                return tidegate::main(app.starter("[[actors]]\ntype = 'crane'\ncount = 3\nequipment = true\n[[actors]]\ntype = 'planner'\ncount = 1\n", ""));
            }
            return tidegate::main(app.actor(ActorDef::<Visit>::spawned().handles::<Poke>()));
        }
    }
    0.into()
}
