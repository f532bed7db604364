//! A node binary on the public API, and a load client for it (`rig load ...`).
mod load;

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidegate::prelude::*;

/// The host's monotonic clock, which all processes of a test share.
pub fn mono() -> u64 {
    let mut t = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut t) };
    t.tv_sec as u64 * 1_000_000_000 + t.tv_nsec as u64
}

#[derive(Serialize, Deserialize, Clone, Default)]
pub struct Op {
    pub flow: u32,
    pub seq: u64,
    pub due: u64,
    pub cause: u64,
    pub within_us: u64,
    pub spin_us: u32,
    pub sleep_us: u32,
    /// 1 panic, 2 abort, 3 stack overflow, 4 error
    pub crash: u8,
    /// Rewrite this many bytes of the state.
    pub write: u32,
    pub fan: Option<Box<Fan>>,
    #[serde(with = "serde_bytes")]
    pub pad: Vec<u8>,
}
/// Further sends that the turn makes.
#[derive(Serialize, Deserialize, Clone, Default)]
pub struct Fan {
    pub to: Vec<String>,
    pub count: u32,
    pub kind: String,
    pub prio: String,
    pub within_us: u64,
    pub spin_us: u32,
    pub pad: u32,
    pub crash: u8,
}

pub fn terms(prio: &str, within: Duration) -> Terms {
    match prio {
        "safety" => Terms::safety(within),
        "control" => Terms::control(within),
        "normal" => Terms::normal(within),
        _ => Terms::bulk(within),
    }
}

#[derive(Serialize, Deserialize, Clone, Default, Debug)]
pub struct Tally {
    /// By flow: turns, and the last number.
    pub flows: BTreeMap<u32, (u64, u64)>,
    pub reordered: u64,
    pub fanned: u64,
    pub last_failure: String,
    pub reports: BTreeMap<String, u64>,
    /// By the number of the turn that sent: first reports that came past the bound, and the worst in ms after the deadline.
    pub late_reports: BTreeMap<String, [u64; 2]>,
    /// Runs of tickets that were `Unconfirmed`. Their next report has no bound.
    pub unconfirmed: BTreeMap<u64, u64>,
}
#[derive(Serialize, Deserialize, Default)]
pub struct Body {
    tally: Tally,
    #[serde(with = "serde_bytes")]
    blob: Vec<u8>,
}
#[derive(Serialize, Deserialize)]
pub struct Get;
#[derive(Serialize, Deserialize, Default)]
pub struct Stop {
    pub sent: u64,
    pub turn: u64,
    pub within_us: u64,
    pub spin_us: u32,
}
#[derive(Serialize, Deserialize)]
pub struct Resume;
messages!(Get = "get", Tally = "tally", Stop = "stop", Resume = "resume");

#[inline(never)]
fn dive(n: u64) -> u64 {
    let a = std::hint::black_box([n; 128]);
    if n == u64::MAX { 0 } else { dive(n + 1) + a[7] }
}
fn spin(us: u32) {
    let until = if us > 0 { mono() + us as u64 * 1000 } else { 0 };
    while us > 0 && mono() < until {}
}

impl Body {
    fn run(&mut self, op: Op, cx: &tidegate::Turn) -> Handled {
        spin(op.spin_us);
        if op.sleep_us > 0 {
            std::thread::sleep(micros(op.sleep_us as u64));
        }
        match op.crash {
            1 => panic!("asked to"),
            2 => std::process::abort(),
            3 => _ = dive(0),
            4 => return Err(Failure::new("asked to")),
            _ => {}
        }
        let seen = self.tally.flows.entry(op.flow).or_default();
        self.tally.reordered += u64::from(op.seq != 0 && op.seq <= seen.1);
        *seen = (seen.0 + 1, op.seq);
        if op.write > 0 {
            self.blob.clear();
            self.blob.resize(op.write as usize, op.seq as u8);
        }
        if let Some(fan) = op.fan {
            let to: Vec<_> =
                fan.to.iter().map(|n| tidegate::Address::Actor(cx.directory().actor(n).unwrap())).collect();
            let terms = terms(&fan.prio, micros(fan.within_us));
            let due = mono() + fan.within_us * 1000;
            for i in 0..fan.count as usize {
                let next = Op {
                    flow: op.flow + 1_000_000,
                    cause: op.seq,
                    due,
                    within_us: fan.within_us,
                    spin_us: fan.spin_us,
                    crash: fan.crash,
                    pad: vec![7; fan.pad as usize],
                    ..Op::default()
                };
                let to = to[(i + op.seq as usize) % to.len()];
                by_kind!(fan.kind.as_str(), next, |m| _ = cx.send(to, m, terms));
            }
            self.tally.fanned += fan.count as u64;
        }
        Ok(())
    }
    fn report(&mut self, report: Report) -> Handled {
        let (ticket, runs) = (report.ticket.0, &mut self.tally.unconfirmed);
        let is_second = runs.range(..=ticket).next_back().is_some_and(|(_, end)| ticket < *end);
        if !is_second && matches!(report.outcome, Outcome::Unconfirmed { .. }) {
            match runs.range_mut(..=ticket).next_back().filter(|(_, end)| **end == ticket) {
                Some((_, end)) => *end += 1,
                None => _ = runs.insert(ticket, ticket + 1),
            }
        }
        if let Some(op) = given_back(&report).filter(|_| !is_second) {
            let over = mono()
                .saturating_sub(op.due + (report.held + report.before_takeover).as_nanos() as u64)
                / 1000;
            if over > 52_000 + op.within_us / 500 {
                let late = self.tally.late_reports.entry(op.cause.to_string()).or_default();
                *late = [late[0] + 1, late[1].max(over / 1000)];
            }
        }
        if let Outcome::Missed(why) = &report.outcome {
            self.tally.last_failure = why.to_string();
        }
        *self.tally.reports.entry(class(&report.outcome)).or_default() += 1;
        Ok(())
    }
}

pub fn class(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Refused(why) => format!("refused_{}", <&str>::from(why)),
        Outcome::Missed(why) => format!("missed_{}", <&str>::from(why)),
        Outcome::Delivered(_) => "delivered".into(),
        Outcome::Accepted => "accepted".into(),
        Outcome::Unconfirmed { last } => if *last { "unconfirmed_final" } else { "unconfirmed" }.into(),
    }
}

#[derive(Serialize, Deserialize, Default)]
pub struct Crane(Body);
#[derive(Serialize, Deserialize, Default)]
pub struct Planner(Body);

macro_rules! kinds {
    ($d:tt $($ty:ident $name:literal $us:literal $bytes:expr;)*) => {
        $(#[derive(Serialize, Deserialize)] pub struct $ty(pub Op); messages!($ty = $name);
          kinds!(@handle Crane $ty $us $bytes); kinds!(@handle Planner $ty $us $bytes);)*
        fn given_back(report: &Report) -> Option<Op> { None $(.or_else(|| report.message::<$ty>().map(|m| m.0)))* }
        fn register<A: Default $(+ Handle<$ty>)* + Handle<Get>>() -> ActorDef<A> { ActorDef::<A>::default()$(.handles::<$ty>())*.handles::<Get>() }
    };
    (@handle $actor:ident $ty:ident $us:literal $bytes:expr) => {
        impl Handle<$ty> for $actor {
            const BUDGET: Duration = micros($us);
            const BYTES: usize = $bytes;
            fn handle(&mut self, m: $ty, cx: &mut Context<Self>) -> Handled { self.0.run(m.0, cx) }
        }
    };
}
// A kind's name is its budget.
kinds! { $
    U5 "5us" 5 512;
    U60 "60us" 60 512;
    U500 "500us" 500 512;
    M1 "1500us" 1500 512;
    M5 "5ms" 5_000 512;
    M30 "30ms" 30_000 512;
    M300 "300ms" 300_000 512;
    S3 "3s" 3_000_000 512;
    K32 "32k" 200 32 << 10;
    Big "4mb" 30_000 4 << 20;
}
#[macro_export]
macro_rules! by_kind {
    ($kind:expr, $op:expr, |$m:ident| $then:expr) => {
        match $kind {
            "5us" => {
                let $m = &$crate::U5($op);
                $then
            }
            "60us" => {
                let $m = &$crate::U60($op);
                $then
            }
            "500us" => {
                let $m = &$crate::U500($op);
                $then
            }
            "1500us" => {
                let $m = &$crate::M1($op);
                $then
            }
            "5ms" => {
                let $m = &$crate::M5($op);
                $then
            }
            "30ms" => {
                let $m = &$crate::M30($op);
                $then
            }
            "300ms" => {
                let $m = &$crate::M300($op);
                $then
            }
            "3s" => {
                let $m = &$crate::S3($op);
                $then
            }
            "32k" => {
                let $m = &$crate::K32($op);
                $then
            }
            "4mb" => {
                let $m = &$crate::Big($op);
                $then
            }
            other => panic!("no kind {other}"),
        }
    };
}

macro_rules! actor {
    ($ty:ident $name:literal $latch:ty) => {
        impl Actor for $ty {
            const NAME: &str = $name;
            type Latch = $latch;
            fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
                self.0.report(report)
            }
        }
        impl Handle<Get> for $ty {
            const BUDGET: Duration = micros(100);
            fn handle(&mut self, _: Get, cx: &mut Context<Self>) -> Handled {
                cx.answer(&self.0.tally).map(drop)
            }
        }
    };
}
actor!(Crane "crane" u64);
actor!(Planner "planner" ());

impl HandleSafety<Stop> for Crane {
    const BUDGET: Duration = micros(20);
    fn handle(stops: &mut u64, stop: Stop, cx: &mut SafetyContext) -> Handled {
        spin(stop.spin_us);
        *stops += 1;
        let within = micros(if stop.within_us > 0 { stop.within_us } else { 20_000 });
        cx.send(cx.own_endpoint("hoist")?, &Stop { turn: mono(), ..stop }, Terms::safety(within));
        Ok(())
    }
}
impl HandleSafety<Resume> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(_: &mut u64, _: Resume, _: &mut SafetyContext) -> Handled {
        Ok(())
    }
}

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    let args: Vec<String> = std::env::args().collect();
    if let Some(code) = load::main(&args) {
        return code;
    }
    let crane = register::<Crane>().handles_safety::<Stop>().handles_safety::<Resume>();
    let actors = "[[actors]]\ntype = \"planner\"\ncount = 1\n";
    tidegate::main(App::new().actor(crane).actor(register::<Planner>()).starter(actors, ""))
}
