//! A node program on the public API, for the scripts here: a planner whose turn sends to very many.
use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

/// `count` notes go to the desks from `first` on, in turn.
#[derive(Serialize, Deserialize, Clone)]
struct Part {
    kind: String,
    #[serde(default)]
    first: u32,
    #[serde(default)]
    spread: u32,
    count: u32,
    #[serde(default)]
    bytes: usize,
    priority: String,
    within_ms: u64,
    #[serde(default)]
    told: bool,
}
#[derive(Serialize, Deserialize)]
struct Plan {
    parts: Vec<Part>,
}
/// The same from a safety turn.
#[derive(Serialize, Deserialize)]
struct Alert {
    parts: Vec<Part>,
}
#[derive(Serialize, Deserialize)]
struct Note {
    number: u64,
    #[serde(with = "serde_bytes")]
    pad: Vec<u8>,
}
#[derive(Serialize, Deserialize)]
struct Stop;
#[derive(Serialize, Deserialize)]
struct Dump;
#[derive(Serialize, Deserialize, Default, Clone)]
struct Dumped {
    notes: u64,
    last: u64,
    disorder: u64,
    /// How often each outcome was reported, and the latest of each in microseconds after the last plan's turn began.
    reports: std::collections::BTreeMap<String, (u64, u64)>,
}
messages!(Plan = "plan", Alert = "alert", Note = "note", Stop = "stop", Dump = "dump", Dumped = "dumped");

#[derive(Default, Serialize, Deserialize)]
struct Desk<const IS_BOSS: bool = false> {
    seen: Dumped,
    sent: u64,
    planned_at: u64,
}
fn micros_now() -> u64 {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    now.tv_sec as u64 * 1_000_000 + now.tv_nsec as u64 / 1000
}
impl<const IS_BOSS: bool> Actor for Desk<IS_BOSS> {
    const NAME: &'static str = if IS_BOSS { "boss" } else { "desk" };
    type Latch = ();
    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        let text = format!("{:?}", report.outcome);
        let text = text.split([' ', '{']).next().unwrap_or_default();
        let kind = if report.kind == Stop.kind() { "stop" } else { "note" };
        let entry = self.seen.reports.entry(format!("{kind} {text}")).or_default();
        *entry = (entry.0 + 1, micros_now() - self.planned_at);
        Ok(())
    }
}
fn send(cx: &tidegate::Turn, parts: &[Part], sent: &mut u64) -> Handled {
    for part in parts {
        let within = millis(part.within_ms);
        let terms = match &*part.priority {
            "safety" => Terms::safety(within),
            "control" => Terms::control(within),
            "normal" => Terms::normal(within),
            _ => Terms::bulk(within),
        };
        let terms = if part.told { terms.report_success() } else { terms };
        *sent += 1;
        let (note, mut group) = (Note { number: *sent, pad: vec![7; part.bytes] }, Group::atomic());
        if part.kind == "broadcast" {
            cx.broadcast(cx.directory().set("crowd")?, &note, terms);
            continue;
        }
        for n in 0..part.count {
            let index = part.first + n % part.spread.max(1);
            if part.kind == "stop" {
                cx.send(cx.directory().nth::<Crane>(index)?, &Stop, terms);
                continue;
            }
            let to = cx.directory().nth::<Desk>(index)?;
            if part.kind == "group" {
                group = group.with(to, &note);
            } else {
                cx.send(to, &note, terms);
            }
        }
        if part.kind == "group" {
            cx.send_group(group, terms);
        }
    }
    Ok(())
}
impl<const IS_BOSS: bool> Handle<Plan> for Desk<IS_BOSS> {
    const BUDGET: Duration = millis(20);
    fn handle(&mut self, it: Plan, cx: &mut Context<Self>) -> Handled {
        self.planned_at = micros_now();
        send(cx, &it.parts, &mut self.sent)
    }
}
impl HandleSafety<Alert> for Desk<true> {
    const BUDGET: Duration = micros(500);
    fn handle(_: &mut (), it: Alert, cx: &mut SafetyContext) -> Handled {
        send(cx, &it.parts, &mut 0)
    }
}
impl<const IS_BOSS: bool> Handle<Note> for Desk<IS_BOSS> {
    const BUDGET: Duration = micros(10);
    fn handle(&mut self, it: Note, _: &mut Context<Self>) -> Handled {
        self.seen.notes += 1;
        self.seen.disorder += u64::from(it.number < self.seen.last);
        self.seen.last = it.number;
        Ok(())
    }
}
impl<const IS_BOSS: bool> Handle<Dump> for Desk<IS_BOSS> {
    const BUDGET: Duration = micros(100);
    fn handle(&mut self, _: Dump, cx: &mut Context<Self>) -> Handled {
        cx.answer(&self.seen)?;
        self.seen.reports.clear();
        Ok(())
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Crane;
impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = u64;
}
impl HandleSafety<Stop> for Crane {
    const BUDGET: Duration = micros(20);
    fn handle(stops: &mut u64, _: Stop, _: &mut SafetyContext) -> Handled {
        *stops += 1;
        Ok(())
    }
}

const ENTRIES: &str =
    "[[actors]]\ntype = \"crane\"\ncount = 3\nequipment = true\n\n[[actors]]\ntype = \"desk\"\ncount = 3\n";

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    let desk = ActorDef::<Desk>::default().handles::<Plan>().handles::<Note>().handles::<Dump>();
    let boss =
        ActorDef::<Desk<true>>::default().handles::<Plan>().handles::<Dump>().handles_safety::<Alert>();
    let crane = ActorDef::<Crane>::default().handles_safety::<Stop>();
    tidegate::main(
        App::new().actor(desk).actor(boss).actor(crane).command::<Dumped>().starter(ENTRIES, "# No rules.\n"),
    )
}
