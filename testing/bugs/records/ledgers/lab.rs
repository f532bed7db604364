//! Actors that do random things, and write each run of a handler to `$TRACE/<number of the process>`.
//!
//! The state keeps the latest run's number, so the chain back from the final state gives the turns that counted.
//! `$MIX` is a JSON object with the weight of each step.

use std::{
    fs::File,
    io::Write,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering},
    },
};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidegate::{ActorId, Address, Priority, QuestionId, Turn, prelude::*};

#[path = "../stalls.rs"]
mod stalls;

fn now() -> i64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC_RAW, &mut time) };
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

/// The first number that has no file of stalls yet, and that file. A process id can come twice in one round.
static PROCESS: LazyLock<(u64, File)> = LazyLock::new(|| {
    (1..100_000)
        .find_map(|number| Some((number, File::create_new(format!("stalls/{number}")).ok()?)))
        .unwrap()
});
static TRACE: LazyLock<Option<File>> = LazyLock::new(|| {
    let path = format!("{}/{}", std::env::var("TRACE").ok()?, PROCESS.0);
    File::options().create(true).append(true).open(path).ok()
});
static MIX: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(&std::env::var("MIX").unwrap_or("{}".into())).unwrap());
static NUMBERS: AtomicU64 = AtomicU64::new(1);

fn fresh() -> u64 {
    PROCESS.0 << 28 | NUMBERS.fetch_add(1, Ordering::Relaxed)
}
fn one<T: Copy>(of: &[T]) -> T {
    of[fastrand::usize(..of.len())]
}
fn pick(list: &str) -> &'static Value {
    let all = MIX[list].as_array().unwrap();
    &all[fastrand::usize(..all.len())]
}
fn num(list: &str) -> u64 {
    pick(list).as_u64().unwrap()
}
fn word(list: &str) -> &'static str {
    pick(list).as_str().unwrap()
}
fn chance(name: &str) -> bool {
    fastrand::f64() < MIX[name].as_f64().unwrap_or(0.0)
}

/// Text that depends on the id and the length, so that a piece that is lost or is another's shows.
fn padding(id: u64, bytes: usize) -> String {
    format!("{id:016x}{:08x}", bytes / 24).repeat(bytes / 24)
}

fn label(cx: &Turn, address: Address) -> String {
    match (cx.directory().name(address), address) {
        (Some(name), _) => name.into(),
        (_, Address::Actor(id)) => format!("@{}.{}", id.shard.0, id.slot),
        _ => "client".into(),
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
struct Fields {
    id: u64,
    by: u64,
    key: String,
    fuel: u8,
    asks: bool,
    pad: String,
}

#[derive(Default, Serialize, Deserialize)]
struct Memory {
    last: u64,
    by: u64,
    known: Vec<(u16, u32, bool)>,
    ballast: String,
    when: Option<tidegate::Time>,
}
#[derive(Default, Serialize, Deserialize)]
struct Latch {
    last: u64,
}
#[derive(Serialize, Deserialize)]
struct Where;
#[derive(Serialize, Deserialize)]
struct Here {
    body: u64,
    latch: u64,
}
messages!(Where = "where", Here = "here");

struct Going {
    run: u64,
    fuel: u8,
    began: [i64; 2],
    acts: Vec<Value>,
}

impl Going {
    fn new(cx: &Turn, fuel: u8) -> Self {
        let (a, elapsed, b) = (now(), cx.elapsed().0, now());
        Self {
            run: fresh(),
            fuel: fuel.saturating_sub(1),
            began: [a - elapsed, b - elapsed],
            acts: Vec::new(),
        }
    }
    fn fields(&self) -> Fields {
        let id = fresh();
        let pad = padding(id, if chance("padded") { num("pads") as usize } else { 0 });
        Fields { id, by: self.run, key: word("keys").into(), fuel: self.fuel, asks: false, pad }
    }
    fn write(self, cx: &Turn, last: &mut u64, part: &str, kind: &str, m: &Fields, note: Value) {
        let line = json!({"actor": label(cx, Address::Actor(cx.id())), "part": part, "run": self.run, "prev": *last,
            "kind": kind, "id": m.id, "by": m.by, "key": m.key, "from": cx.sender().map(|it| label(cx, it)),
            "s": self.began, "t1": now(), "note": note, "sound": m.pad == padding(m.id, m.pad.len()), "acts": self.acts});
        if chance("publishes") {
            let record = Run(Fields { id: self.run, by: *last, ..Fields::default() });
            cx.publish(&format!("turns/{part}"), &record); // Not in 0.7.0.
        }
        *last = self.run;
        if let Some(mut file) = TRACE.as_ref() {
            _ = file.write_all(format!("{line}\n").as_bytes());
        }
    }
}

fn terms(safety: bool, act: &mut Value) -> Terms {
    let priority = if safety {
        Priority::Safety
    } else {
        one(&[Priority::Control, Priority::Control, Priority::Normal, Priority::Bulk])
    };
    let (within, release) = (num("withins"), if safety { 0 } else { num("releases") });
    (act["within"], act["release"], act["priority"]) =
        (json!(within + release), json!(release), json!(priority));
    let terms = Terms::new(priority, millis(within + release)).release(millis(release));
    if chance("unreported") {
        act["unreported"] = json!(true);
        return terms;
    }
    terms.report_success()
}

fn timer(act: &mut Value) -> Timer {
    let (after, slack, n) = (num("afters"), num("slacks"), fastrand::u32(..2));
    (act["after"], act["slack"], act["n"]) = (json!(after), json!(slack), json!(n));
    let timer = Timer::after(millis(after)).slack(millis(slack)).key(n);
    if !chance("deadlined") {
        return timer;
    }
    let deadline = num("withins");
    act["deadline"] = json!(deadline);
    timer.deadline(millis(deadline))
}

fn target(cx: &Turn, known: &[(u16, u32, bool)], crane: bool) -> Address {
    if !known.is_empty() && fastrand::u8(..3) == 0 {
        let (shard, slot, is_crane) = one(known);
        if is_crane || !crane {
            return Address::Actor(ActorId { shard: tidegate::proto::ShardId(shard.into()), slot });
        }
    }
    let name = if crane || fastrand::bool() { word("cranes") } else { word("planners") };
    Address::Actor(cx.directory().actor(name).unwrap())
}

macro_rules! program {
    (ordinary: $($M:ident $name:literal $budget:literal),*; safety: $($S:ident $sname:literal),*) => {
        $(#[derive(Serialize, Deserialize)] struct $M(Fields); messages!($M = $name);)*
        $(#[derive(Serialize, Deserialize)] struct $S(Fields); messages!($S = $sname);)*

        trait Scripted: Actor $(+ Handle<$M>)* {
            fn memory(&mut self) -> &mut Memory;
        }

        fn common(cx: &Turn, step: &str, going: &mut Going, known: &[(u16, u32, bool)], is_crane: bool) -> Handled {
            let (mut act, mut m) = (json!({"do": step}), going.fields());
            (act["id"], act["key"]) = (json!(m.id), json!(m.key));
            match step {
                "spend" => return Ok(cx.spend(micros(num("spends")))),
                "send" | "stop" => {
                    let kind = word(if step == "send" { "kinds" } else { "safeties" });
                    let (to, terms) = (target(cx, known, kind != "run" && kind != "slow"), terms(step == "stop", &mut act));
                    if step == "stop" { m.pad.clear() }
                    let ticket = match kind {
                        $($name => cx.send(to, &$M(m), terms),)*
                        $($sname => cx.send(to, &$S(m), terms),)*
                        _ => unreachable!(),
                    };
                    (act["kind"], act["to"], act["ticket"]) = (json!(kind), json!([label(cx, to)]), json!(ticket.0));
                }
                "broadcast" => {
                    m.fuel = 0;
                    let ticket = cx.broadcast(cx.directory().set("few")?, &Run(m), terms(false, &mut act));
                    (act["kind"], act["to"], act["ticket"]) = (json!("run"), MIX["few"].clone(), json!(ticket.0));
                }
                "atomic" | "ordered" | "wide" => {
                    let mut group = if step == "ordered" { Group::ordered() } else { Group::atomic() };
                    let (mut all, mut kinds) = (Vec::new(), Vec::new());
                    let size = if step == "wide" { 16 } else { fastrand::usize(1..4) };
                    while all.len() < size {
                        let kind = if step == "wide" { "run" } else { word("members") };
                        let to = target(cx, if step == "wide" { &[] } else { known }, kind != "run" && kind != "slow");
                        if all.contains(&label(cx, to)) { continue }
                        let mut m = m.clone();
                        if step == "wide" { (m.fuel, m.pad) = (u8::from(fastrand::u8(..6) == 0), String::new()) }
                        group = match kind { $($name => group.with(to, &$M(m)),)* _ => unreachable!() };
                        all.push(label(cx, to));
                        kinds.push(kind);
                    }
                    let ticket = cx.send_group(group, terms(false, &mut act));
                    (act["kinds"], act["to"], act["ticket"]) = (json!(kinds), json!(all), json!(ticket.0));
                }
                "stimer" if is_crane => {
                    let (kind, timer) = (word("safeties"), timer(&mut act));
                    m.pad.clear();
                    act["kind"] = json!(kind);
                    match kind { $($sname => cx.set_safety_timer::<Crane, _>(timer, &$S(m)),)* _ => unreachable!() }
                }
                "scancel" if is_crane => {
                    let (kind, n) = (word("safeties"), fastrand::u32(..2));
                    (act["kind"], act["n"]) = (json!(kind), json!(n));
                    match kind { $($sname => cx.cancel_safety_timer::<Crane, $S>(n),)* _ => unreachable!() }
                }
                _ => return Ok(()),
            }
            going.acts.push(act);
            Ok(())
        }

        /// Sets a timer that renews itself this many times, and sends at each.
        fn pulse<A: Scripted>(cx: &mut Context<A>, going: &mut Going, n: u32, fuel: u8) {
            let (after, m) = (num("periods"), Fields { id: fresh(), by: going.run, key: n.to_string(), fuel, ..Fields::default() });
            going.acts.push(json!({"do": "timer", "id": m.id, "kind": "pulse", "n": n, "after": after, "slack": after / 10}));
            cx.set_timer(Timer::after(millis(after)).key(n), &Pulse(m));
        }

        fn run<A: Scripted>(actor: &mut A, kind: &str, m: &Fields, cx: &mut Context<A>, mut note: Value) -> Handled {
            let (mut going, is_crane, is_spawned) = (Going::new(cx, m.fuel), A::NAME == "crane", cx.name().is_empty());
            if let Some(question) = cx.answered() {
                note["answers"] = json!(question);
            }
            if let Some(Address::Actor(from)) = cx.sender().filter(|it| cx.directory().name(*it).is_none()) {
                actor.memory().known.push((from.shard.0 as u16, from.slot, false));
            }
            if m.asks && fastrand::u8(..8) > 0 {
                let answer = Fields { pad: String::new(), ..going.fields() };
                going.acts.push(json!({"do": "answer", "id": answer.id, "to": [label(cx, cx.sender().unwrap())], "ticket": cx.answer(&Run(answer))?.0, "kind": "run"}));
            }
            if kind == "start" && is_spawned {
                cx.set_timer(Timer::after(millis(fastrand::u64(100..2500))), &Park(Fields { id: fresh(), by: going.run, ..Fields::default() }));
            }
            let mut retires = kind == "park";
            if kind == "pulse" {
                for _ in 0..num("fans") {
                    going.fuel = u8::from(chance("reacts"));
                    let step = if chance("interrupted") { one(&["stop", "atomic", "broadcast"]) } else { "send" };
                    common(cx, step, &mut going, &actor.memory().known, is_crane)?;
                }
                if m.fuel > 0 {
                    pulse(cx, &mut going, m.key.parse()?, m.fuel - 1);
                }
            }
            for _ in 0..if m.fuel == 0 || kind == "pulse" { 0 } else { fastrand::u8(..4) } {
                let step = word("steps");
                let (mut act, mut new) = (json!({"do": step}), going.fields());
                (act["id"], act["key"]) = (json!(new.id), json!(new.key));
                match step {
                    "timer" => {
                        let (kind, timer) = (if is_crane { word("timers") } else { "run" }, timer(&mut act));
                        act["kind"] = json!(kind);
                        match kind { $($name => cx.set_timer(timer, &$M(new)),)* _ => unreachable!() }
                    }
                    "cancel" => {
                        let (kind, n) = (if is_crane { word("timers") } else { "run" }, fastrand::u32(..2));
                        (act["kind"], act["n"]) = (json!(kind), json!(n));
                        match kind { $($name => cx.cancel_timer::<$M>(n),)* _ => unreachable!() }
                    }
                    "many" if chance("really") => {
                        let after = num("afters");
                        for n in 0..520 {
                            let new = Fields { id: fresh(), by: going.run, ..Fields::default() };
                            going.acts.push(json!({"do": "timer", "id": new.id, "kind": "run", "n": n, "after": after, "slack": 100}));
                            cx.set_timer(Timer::after(millis(after)).slack(millis(100)).key(n), &Run(new));
                        }
                        continue;
                    }
                    "burst" if chance("really") => {
                        let fuel = std::mem::take(&mut going.fuel);
                        for _ in 0..num("bursts") {
                            let step = if chance("interrupted") { one(&["stop", "atomic", "atomic", "ordered"]) } else { "send" };
                            common(cx, step, &mut going, &[], is_crane)?;
                        }
                        going.fuel = fuel;
                        continue;
                    }
                    "ask" => {
                        let to = target(cx, &actor.memory().known, false);
                        let within = num("withins") * 2;
                        new.asks = true;
                        act["question"] = json!(cx.ask(to, &Run(new), Terms::control(millis(within))));
                        (act["to"], act["kind"], act["within"]) = (json!([label(cx, to)]), json!("run"), json!(within));
                    }
                    "spawn" => {
                        let memory = Memory { by: going.run, ..Memory::default() };
                        let child = if is_crane { cx.spawn(&Crane(memory))?.id() } else { cx.spawn(&Planner(memory))?.id() };
                        actor.memory().known.push((child.shard.0 as u16, child.slot, is_crane));
                        act["child"] = json!(label(cx, Address::Actor(child)));
                    }
                    "pulse" => { pulse(cx, &mut going, fastrand::u32(..2), 40); continue }
                    "retire" => { retires |= is_spawned; continue }
                    "grow" => {
                        actor.memory().ballast = (0..num("pads")).map(|_| fastrand::alphabetic()).collect();
                    }
                    _ => { common(cx, step, &mut going, &actor.memory().known, is_crane)?; continue }
                }
                going.acts.push(act);
            }
            let known = &mut actor.memory().known;
            known.drain(..known.len().saturating_sub(3));
            if retires {
                let grave = Fields { id: fresh(), by: going.run, ..Fields::default() };
                cx.send(Address::Actor(cx.directory().actor("planner/0")?), &Grave(grave), Terms::control(secs(100)));
                going.acts.push(json!({"do": "retire"}));
                cx.retire();
            }
            note["latch"] = json!(serde_json::to_value(cx.latch()?)?["last"]);
            if let Some(age) = actor.memory().when.replace(cx.now()).map(|it| cx.now() - it) {
                note["since"] = json!([age.least.0, age.most.0]);
            }
            let fails = !["grave", "restored"].contains(&kind) && chance("fails");
            note["fails"] = json!(fails);
            going.write(cx, &mut actor.memory().last, "body", kind, m, note);
            if fails { Err(Failure::new("told to fail")) } else { Ok(()) }
        }

        macro_rules! actor {
            ($A:ident $called:literal) => {
                #[derive(Default, Serialize, Deserialize)]
                struct $A(Memory);
                impl Scripted for $A {
                    fn memory(&mut self) -> &mut Memory { &mut self.0 }
                }
                impl Actor for $A {
                    const NAME: &str = $called;
                    type Latch = Latch;
                    fn start(&mut self, cx: &mut Context<Self>) -> Handled {
                        let m = Fields { by: self.0.by, fuel: u8::from(self.0.by > 0), ..Fields::default() };
                        run(self, "start", &m, cx, json!({}))
                    }
                    fn restored(&mut self, cx: &mut Context<Self>) -> Handled { run(self, "restored", &Fields::default(), cx, json!({})) } // Not in 0.7.0.
                    fn outcome(&mut self, report: Report, cx: &mut Context<Self>) -> Handled {
                        let about = None $(.or_else(|| report.message::<$M>().map(|m| ($name, m.0))))* $(.or_else(|| report.message::<$S>().map(|m| ($sname, m.0))))*;
                        let (of, m) = about.unwrap_or_default();
                        let note = json!({"of": of, "about": m.id, "outcome": format!("{:?}", report.outcome), "is_timer": report.is_timer(),
                            "age": if let Outcome::Delivered(age) = report.outcome { json!([age.least.0, age.most.0]) } else { Value::Null },
                            "to": label(cx, report.to), "ticket": report.ticket.0, "held": report.held.as_nanos() as u64});
                        run(self, "outcome", &Fields { fuel: u8::from(chance("reacts")), ..Fields::default() }, cx, note)
                    }
                    fn unanswered(&mut self, question: QuestionId, cx: &mut Context<Self>) -> Handled {
                        run(self, "unanswered", &Fields::default(), cx, json!({"question": question}))
                    }
                }
                impl Handle<Where> for $A {
                    const BUDGET: Duration = micros(20);
                    fn handle(&mut self, _: Where, cx: &mut Context<Self>) -> Handled {
                        cx.answer(&Here { body: self.0.last, latch: cx.latch()?.last })?;
                        Ok(())
                    }
                }
                $(impl Handle<$M> for $A {
                    const BUDGET: Duration = micros($budget);
                    fn handle(&mut self, m: $M, cx: &mut Context<Self>) -> Handled {
                        if $name == "slow" { std::thread::sleep(millis(8)) }
                        run(self, $name, &m.0, cx, json!({}))
                    }
                })*
            };
        }
        actor!(Crane "crane");
        actor!(Planner "planner");

        $(impl HandleSafety<$S> for Crane {
            const BUDGET: Duration = micros(100);
            fn handle(latch: &mut Latch, m: $S, cx: &mut SafetyContext) -> Handled {
                let mut going = Going::new(cx, m.0.fuel);
                for _ in 0..if m.0.fuel == 0 { 0 } else { fastrand::u8(..3) } {
                    common(cx, word("safety_steps"), &mut going, &[], true)?;
                }
                let fails = chance("fails");
                going.write(cx, &mut latch.last, "latch", $sname, &m.0, json!({"fails": fails}));
                if fails { Err(Failure::new("told to fail")) } else { Ok(()) }
            }
        })*

        fn app() -> App {
            let crane = ActorDef::new(|_| Crane::default()).spawnable().handles::<Where>() $(.handles::<$M>())* $(.handles_safety::<$S>())*;
            let planner = ActorDef::new(|_| Planner::default()).spawnable().handles::<Where>() $(.handles::<$M>())*;
            App::new().actor(crane).actor(planner).command::<Here>()
        }
    };
}

// The number is the handler's budget, in microseconds.
program! {
    ordinary: Run "run" 100, Lock "lock" 100, Unlock "unlock" 100, Lift "lift" 100, Enter "enter" 100, Leave "leave" 100,
        Hoist "hoist" 100, Open "open" 100, Pass "pass" 100, Beat "beat" 100, Park "park" 100, Alarm "alarm" 100, Tick "tick" 100,
        Cycle "cycle" 100, Cross "cross" 100, Drive "drive" 100, Slow "slow" 10000, Grave "grave" 100, Horn "horn" 100, Arm "arm" 100,
        Fire "fire" 100, Disarm "disarm" 100, Haul "haul" 100, Ease "ease" 100, Siren "siren" 100, Ping "ping" 100, Pong "pong" 100,
        Lost "lost" 100, Rest "rest" 100, Pulse "pulse" 200;
    safety: Stop "stop", Resume "resume", Halt "halt", Grant "grant", Revoke "revoke"
}

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    if TRACE.is_some() {
        let note =
            |_: &str, lost| _ = (&PROCESS.1).write_all(format!("[{}, {}]\n", now() - lost, now()).as_bytes());
        std::thread::spawn(move || stalls::watch(note));
    }
    tidegate::main(app())
}
