//! A node program on the public API. Every message may carry a script, which its handler carries out.
//!
//! Each run of a handler also appends a line to `$TRACE/<pid>`: its times on the host's monotonic clock, a fresh
//! number, and the number that the actor's state had. The state keeps the latest number, so following the chain back
//! from the final state gives exactly the turns that counted.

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

#[repr(C)]
struct Timespec(i64, i64);
unsafe extern "C" {
    fn clock_gettime(clock: i32, out: *mut Timespec) -> i32;
}
fn now() -> i64 {
    let mut time = Timespec(0, 0);
    unsafe { clock_gettime(1, &mut time) };
    time.0 * 1_000_000_000 + time.1
}

static TRACE: LazyLock<Option<File>> = LazyLock::new(|| {
    let path = format!("{}/{}", std::env::var("TRACE").ok()?, std::process::id());
    File::options().create(true).append(true).open(path).ok()
});
static RUNS: AtomicU64 = AtomicU64::new(1);

fn label(cx: &Turn, address: Address) -> String {
    match (cx.directory().name(address), address) {
        (Some(name), _) => name.into(),
        (_, Address::Actor(id)) => format!("@{}.{}", id.shard.0, id.slot),
        _ => "client".into(),
    }
}

fn trace(cx: &Turn, last: &mut u64, part: &str, kind: &str, m: &Fields, began: i64, note: Value) {
    let run = u64::from(std::process::id()) << 28 | RUNS.fetch_add(1, Ordering::Relaxed);
    let line = json!({"actor": label(cx, Address::Actor(cx.id())), "part": part, "run": run, "prev": *last, "kind": kind,
        "id": m.id, "key": m.key, "key2": m.key2, "from": cx.sender().map(|it| label(cx, it)), "t0": began, "t1": now(), "note": note});
    *last = run;
    if let Some(mut file) = TRACE.as_ref() {
        _ = file.write_all(format!("{line}\n").as_bytes());
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
struct Fields {
    id: String,
    key: String,
    key2: String,
    wide: u128,
    /// A JSON list of steps.
    script: String,
    pad: String,
}

fn fields(step: &Value) -> Fields {
    let text = |name: &str| step[name].as_str().unwrap_or_default().to_owned();
    let script = if step["script"].is_null() { String::new() } else { step["script"].to_string() };
    let pad = "x".repeat(step["pad"].as_u64().unwrap_or(0) as usize);
    Fields { id: text("id"), key: text("key"), key2: text("key2"), wide: 0, script, pad }
}

fn span(value: &Value) -> Option<Duration> {
    if value == "max" {
        Some(Duration::MAX)
    } else {
        value.as_f64().map(|ms| Duration::from_secs_f64(ms / 1e3))
    }
}

fn terms(cx: &Turn, step: &Value) -> Terms {
    let priority = serde_json::from_value(step["priority"].clone()).unwrap_or(Priority::Control);
    let mut terms = Terms::new(priority, span(&step["within"]).unwrap_or(secs(1)))
        .release(span(&step["release"]).unwrap_or_default());
    if step["report"] == true {
        terms = terms.report_success();
    }
    if step["limited"] == true { cx.limited(terms) } else { terms }
}

fn timer(step: &Value) -> Timer {
    let mut timer =
        Timer::after(span(&step["after"]).unwrap_or_default()).key(step["n"].as_u64().unwrap_or(0) as u32);
    if let Some(slack) = span(&step["slack"]) {
        timer = timer.slack(slack);
    }
    span(&step["deadline"]).map_or(timer, |within| timer.deadline(within))
}

fn address(cx: &Turn, to: &Value, child: Option<ActorId>) -> Result<Address, Failure> {
    let name = to.as_str().unwrap_or("me");
    Ok(match (name, name.strip_prefix('@').and_then(|it| it.split_once('.'))) {
        ("me", _) => Address::Actor(cx.id()),
        ("child", _) => Address::Actor(child.ok_or(Failure::new("no child"))?),
        (_, Some((shard, slot))) => {
            Address::Actor(ActorId { shard: tidegate::proto::ShardId(shard.parse()?), slot: slot.parse()? })
        }
        _ => cx
            .directory()
            .actor(name)
            .map(Address::Actor)
            .or_else(|_| cx.directory().endpoint(name).map(Address::from))?,
    })
}

#[derive(Default, Serialize, Deserialize)]
struct Memory {
    last: u64,
    count: u64,
    holder: String,
    born: String,
    ballast: String,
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
    count: u64,
    holder: String,
}
messages!(Where = "where", Here = "here");

macro_rules! program {
    (ordinary: $($M:ident $name:literal $budget:literal),*; safety: $($S:ident $sname:literal),*) => {
        $(#[derive(Serialize, Deserialize)] struct $M(Fields); messages!($M = $name);)*
        $(#[derive(Serialize, Deserialize)] struct $S(Fields); messages!($S = $sname);)*

        trait Scripted: Actor $(+ Handle<$M>)* {
            fn memory(&mut self) -> &mut Memory;
        }

        /// The steps that any turn can take.
        fn common(cx: &Turn, step: &Value, child: Option<ActorId>) -> Handled {
            let kind = step["kind"].as_str().unwrap_or_default();
            match (step["do"].as_str().unwrap_or_default(), kind) {
                ("spend", _) => cx.spend(span(&step["ms"]).unwrap_or_default()),
                ("sleep", _) => std::thread::sleep(span(&step["ms"]).unwrap_or_default()),
                ("fail", _) => return Err(Failure::new("told to fail")),
                $(("send", $name) => _ = cx.send(address(cx, &step["to"], child)?, &$M(fields(step)), terms(cx, step)),)*
                $(("send", $sname) => _ = cx.send(address(cx, &step["to"], child)?, &$S(fields(step)), terms(cx, step)),)*
                $(("broadcast", $name) => _ = cx.broadcast(cx.directory().set(step["to"].as_str().unwrap_or_default())?, &$M(fields(step)), terms(cx, step)),)*
                $(("answer", $name) => _ = cx.answer(&$M(fields(step)))?,)*
                $(("reply", $name) => _ = cx.reply(&$M(fields(step)), terms(cx, step))?,)*
                $(("timer", $sname) => cx.set_safety_timer::<Crane, _>(timer(step), &$S(fields(step))),)*
                $(("cancel", $sname) => cx.cancel_safety_timer::<Crane, $S>(step["n"].as_u64().unwrap_or(0) as u32),)*
                (how @ ("atomic" | "ordered"), _) => {
                    let mut group = if how == "atomic" { Group::atomic() } else { Group::ordered() };
                    for member in step["members"].as_array().into_iter().flatten() {
                        let to = address(cx, &member["to"], child)?;
                        group = match member["kind"].as_str().unwrap_or_default() {
                            $($name => group.with(to, &$M(fields(member))),)*
                            _ => return Err(Failure::new("no such member")),
                        };
                    }
                    cx.send_group(group, terms(cx, step));
                }
                _ => return Err(Failure::new(format!("no such step: {step}"))),
            }
            Ok(())
        }

        fn run<A: Scripted>(actor: &mut A, kind: &str, m: &Fields, cx: &mut Context<A>, mut note: Value) -> Handled {
            let (began, mut child) = (now(), None);
            let steps: Vec<Value> = if m.script.is_empty() { Vec::new() } else { serde_json::from_str(&m.script)? };
            if let Some(question) = cx.answered() {
                note["answers"] = json!(question);
            }
            for step in &steps {
                match (step["do"].as_str().unwrap_or_default(), step["kind"].as_str().unwrap_or_default()) {
                    $(("timer", $name) => cx.set_timer(timer(step), &$M(fields(step))),)*
                    $(("cancel", $name) => cx.cancel_timer::<$M>(step["n"].as_u64().unwrap_or(0) as u32),)*
                    $(("ask", $name) => note["asked"] = json!(cx.ask(address(cx, &step["to"], child)?, &$M(fields(step)), terms(cx, step))),)*
                    ("spawn", of) => {
                        let memory = Memory { born: fields(step).script, ..Memory::default() };
                        child = Some(if of == "crane" { cx.spawn(&Crane(memory))?.id() } else { cx.spawn(&Planner(memory))?.id() });
                        note["child"] = json!(child.map(|it| label(cx, Address::Actor(it))));
                    }
                    ("retire", _) => cx.retire(),
                    ("join", _) => cx.join(cx.directory().set(step["to"].as_str().unwrap_or_default())?)?,
                    ("leave", _) => cx.leave(cx.directory().set(step["to"].as_str().unwrap_or_default())?)?,
                    ("grow", _) => actor.memory().ballast = format!("{began:x}").repeat(step["bytes"].as_u64().unwrap_or(0) as usize / 12),
                    ("take", _) if actor.memory().holder.is_empty() => actor.memory().holder = m.id.clone(),
                    ("take", _) => return Err(Failure::new(format!("already taken by {}", actor.memory().holder))),
                    _ => common(cx, step, child)?,
                }
            }
            actor.memory().count += 1;
            trace(cx, &mut actor.memory().last, "body", kind, m, began, note);
            Ok(())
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
                        let script = std::mem::take(&mut self.0.born);
                        run(self, "start", &Fields { script, ..Fields::default() }, cx, json!({}))
                    }
                    fn outcome(&mut self, report: Report, cx: &mut Context<Self>) -> Handled {
                        let about = None $(.or_else(|| report.message::<$M>().map(|m| ($name, m.0))))* $(.or_else(|| report.message::<$S>().map(|m| ($sname, m.0))))*;
                        let (of, m) = about.unwrap_or_default();
                        let note = json!({"of": of, "outcome": format!("{:?}", report.outcome), "is_timer": report.is_timer(), "to": label(cx, report.to)});
                        run(self, "outcome", &Fields { script: String::new(), ..m }, cx, note)
                    }
                    fn joined(&mut self, _: Set, cx: &mut Context<Self>) -> Handled {
                        run(self, "joined", &Fields::default(), cx, json!({}))
                    }
                    fn unanswered(&mut self, question: QuestionId, cx: &mut Context<Self>) -> Handled {
                        run(self, "unanswered", &Fields::default(), cx, json!({"question": question}))
                    }
                }
                impl Handle<Where> for $A {
                    const BUDGET: Duration = micros(20);
                    fn handle(&mut self, _: Where, cx: &mut Context<Self>) -> Handled {
                        cx.answer(&Here { body: self.0.last, latch: cx.latch()?.last, count: self.0.count, holder: self.0.holder.clone() })?;
                        Ok(())
                    }
                }
                $(impl Handle<$M> for $A {
                    const BUDGET: Duration = micros($budget);
                    fn handle(&mut self, m: $M, cx: &mut Context<Self>) -> Handled {
                        run(self, $name, &m.0, cx, json!({}))
                    }
                })*
            };
        }
        actor!(Crane "crane");
        actor!(Planner "planner");

        $(impl HandleSafety<$S> for Crane {
            const BUDGET: Duration = micros(50);
            fn handle(latch: &mut Latch, m: $S, cx: &mut SafetyContext) -> Handled {
                let began = now();
                let steps: Vec<Value> = if m.0.script.is_empty() { Vec::new() } else { serde_json::from_str(&m.0.script)? };
                steps.iter().try_for_each(|step| common(cx, step, None))?;
                trace(cx, &mut latch.last, "latch", $sname, &m.0, began, json!({}));
                Ok(())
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
    ordinary: Run "run" 50, Lock "lock" 50, Unlock "unlock" 50, Lift "lift" 50, Enter "enter" 50, Leave "leave" 50,
        Hoist "hoist" 50, Open "open" 50, Pass "pass" 50, Beat "beat" 50, Park "park" 50, Alarm "alarm" 50, Tick "tick" 50,
        Cycle "cycle" 50, Cross "cross" 50, Drive "drive" 50, Work "work" 100, Slow "slow" 50000;
    safety: Stop "stop", Resume "resume", Halt "halt", Grant "grant", Revoke "revoke", Overdue "overdue"
}

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    tidegate::main(app())
}
