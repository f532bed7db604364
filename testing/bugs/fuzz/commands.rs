//! A node binary on the public API. Its actor, `rig`, sends the commands that it is told to, and keeps every outcome.

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tidegate::{Priority, Turn, prelude::*};

/// With no `to`, nothing is sent. The times are in ms.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Order {
    tag: u32,
    to: String,
    safety: bool,
    life: u64,
    release: u64,
    spend: u64,
    pad: usize,
}

#[derive(Serialize, Deserialize)]
struct Act {
    tag: u32,
    began: i64,
    pad: String,
}

/// A tag, its command's ticket, and when its turn began and ended.
type Row = (u32, Option<u64>, i64, i64);

#[derive(Serialize, Deserialize)]
struct Dump;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Rig {
    turns: Vec<Row>,
    reports: Vec<(u64, String, i64)>,
}

#[derive(Default, Serialize, Deserialize)]
struct Latch {
    turns: Vec<Row>,
}

messages!(Act = "act", Dump = "dump", Rig = "record");

fn now() -> i64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}

fn obey(cx: &Turn, order: Order) -> Result<Row, Failure> {
    let began = now();
    if order.spend > 0 {
        std::thread::sleep(millis(order.spend));
    }
    if order.to.is_empty() {
        return Ok((order.tag, None, began, now()));
    }
    let priority = if order.safety { Priority::Safety } else { Priority::Control };
    let terms = Terms::new(priority, millis(order.life)).release(millis(order.release)).report_success();
    let act = Act { tag: order.tag, began, pad: "x".repeat(order.pad) };
    let ticket = cx.send(cx.directory().endpoint(&order.to)?, &act, terms);
    Ok((order.tag, Some(ticket.0), began, now()))
}

impl Actor for Rig {
    const NAME: &str = "rig";
    type Latch = Latch;

    fn outcome(&mut self, report: Report, _: &mut Context<Self>) -> Handled {
        let outcome =
            if report.is_delivered() { "Delivered".into() } else { format!("{:?}", report.outcome) };
        self.reports.push((report.ticket.0, outcome, now()));
        Ok(())
    }
}

impl Handle<Dump> for Rig {
    const BUDGET: Duration = millis(2);
    fn handle(&mut self, _: Dump, cx: &mut Context<Self>) -> Handled {
        let mut all = self.clone();
        all.turns.extend(cx.latch()?.turns);
        cx.answer(&all)?;
        Ok(())
    }
}

macro_rules! orders {
    ($($plain:ident = $plain_name:literal),*; $($safe:ident = $safe_name:literal),*) => {
        $(#[derive(Serialize, Deserialize)]
        struct $plain(Order);
        impl Handle<$plain> for Rig {
            const BUDGET: Duration = micros(100);
            fn handle(&mut self, it: $plain, cx: &mut Context<Self>) -> Handled {
                Ok(self.turns.push(obey(cx, it.0)?))
            }
        })*
        $(#[derive(Serialize, Deserialize)]
        struct $safe(Order);
        impl HandleSafety<$safe> for Rig {
            const BUDGET: Duration = micros(100);
            fn handle(latch: &mut Latch, it: $safe, cx: &mut SafetyContext) -> Handled {
                Ok(latch.turns.push(obey(cx, it.0)?))
            }
        })*
        messages!($($plain = $plain_name,)* $($safe = $safe_name),*);
        fn rig() -> ActorDef<Rig> {
            ActorDef::<Rig>::default().handles::<Dump>()$(.handles::<$plain>())*$(.handles_safety::<$safe>())*
        }
    };
}
orders!(Plain = "plain", Gated = "gated", Open = "open"; Urgent = "urgent", Close = "close", Stop = "stop", Resume = "resume");

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    let entries = "[[actors]]\ntype = \"rig\"\ncount = 1\nequipment = true\n";
    tidegate::main(App::new().actor(rig()).command::<Act>().command::<Rig>().starter(entries, ""))
}
