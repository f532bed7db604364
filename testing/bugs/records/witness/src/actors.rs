//! Every run of a handler records itself and the run whose state it began from, and leaves its own number
//! in the state. So an actor's last state names the exact chain of turns that counted.

use serde::{Deserialize, Serialize};
use serde_json::json;
use tidegate::{Address, Priority, QuestionId, Time, Turn, prelude::*};

use crate::evidence::{
    Large, Msg, Order, Parcel, fresh_id, now, number, padding, record, record_report, spelt,
};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Chain {
    head: u64,
    count: u64,
    balance: i64,
    stopped: bool,
    west: bool,
    crossing: bool,
    /// The run that last wrote the ballast, and how many bytes.
    ballast: (u64, usize),
    /// When the last turn began, as the runtime has it.
    time: Option<Time>,
}

/// The chain, and ballast that makes the state large.
#[derive(Default, Serialize, Deserialize)]
pub struct Ledger<const CRANE: bool>(Chain, String);

/// A spawned actor. It counts its turns, and retires when it is told to.
#[derive(Serialize, Deserialize)]
pub struct Child {
    head: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Dump;
/// The state, the latch, and whether the ballast is what was written.
#[derive(Serialize, Deserialize)]
pub struct Dumped(pub Chain, pub Chain, pub bool);
messages!(Dump = "dump", Dumped = "dumped");

/// One run of a handler. The turn began between `lo` and `t0`.
struct Run {
    id: u64,
    lo: i64,
    t0: i64,
}

impl Run {
    fn begin(cx: &Turn) -> Self {
        let t0 = now();
        Self { id: fresh_id(), lo: t0 - cx.elapsed().0, t0 }
    }

    fn note(&self, order: &Order, id: u64, ticket: Option<u64>, cx: &Turn) {
        order.record(id, cx.name(), self.id, ticket, (self.lo, self.t0));
    }

    fn send(&self, order: &Order, cx: &Turn) {
        let id = fresh_id();
        let (key, msg) = (order.key as u32, || order.message(id, 0, 0));
        let terms = if order.limited { cx.limited(order.terms()) } else { order.terms() };
        let ticket = match (order.how.as_str(), order.kind.as_str()) {
            ("timer", _) => {
                cx.set_safety_timer::<Ledger<true>, _>(timer(order), &msg());
                None
            }
            ("cancel", _) => {
                cx.cancel_safety_timer::<Ledger<true>, Msg>(key);
                None
            }
            _ => number(match order.parcel(id, cx.directory()) {
                Parcel::One(to, msg) => cx.send(to, &msg, terms),
                Parcel::Large(to, msg) => cx.send(to, &msg, terms),
                Parcel::Group(group) => cx.send_group(group, terms),
                Parcel::Broadcast(set, msg) => cx.broadcast(set, &msg, terms),
            }),
        };
        self.note(order, id, ticket, cx);
    }

    fn command(&self, priority: Priority, within: u64, cx: &Turn) {
        self.send(&Order::new("command", "op", vec![format!("hoist/{}", cx.index())], priority, within), cx);
    }

    /// A replayed stop is no delivery of its message, so the turn is recorded as a default stop's.
    fn replay(&self, msg: Msg) -> Msg {
        record(json!({"is": "replay", "run": self.id, "id": msg.id, "key": msg.key}));
        Msg::of(&msg.kind)
    }

    fn end(self, chain: &mut Chain, msg: &Msg, latch: &Chain, cx: &Turn) -> Handled {
        // A timer that fails must count in the end, unless it is doomed.
        let fails = msg.fails && (cx.sender().is_some() || msg.kind == "doomed" || fastrand::bool());
        let sound = msg.pad == padding(msg.id, msg.pad.len());
        let since =
            chain.time.replace(cx.now()).map(|then| cx.now() - then).map(|age| (age.least.0, age.most.0));
        record(
            json!({"is": "turn", "since": since, "run": self.id, "prev": chain.head, "actor": cx.name(), "id": msg.id,
            "kind": msg.kind, "key": msg.key, "amount": msg.amount, "latch": latch.head, "fails": fails,
            "sender": cx.sender().map(|from| spelt(from, cx.directory())), "size": sound.then_some(msg.pad.len()),
            "stopped": latch.stopped, "lo": self.lo, "t0": self.t0, "t1": now()}),
        );
        (chain.head, chain.count, chain.balance) = (self.id, chain.count + 1, chain.balance + msg.amount);
        match fails {
            true if msg.id.is_multiple_of(8) => std::panic::resume_unwind(Box::new("on purpose")),
            true => Err(Failure::new("on purpose")),
            false => Ok(()),
        }
    }
}

impl Order {
    fn is_for_crane(&self) -> bool {
        ["timer", "cancel"].contains(&&*self.how)
            && (SAFETY.contains(&&*self.kind) || RULED.contains(&format!("{} ", self.kind)))
    }

    /// With `own` spelt out.
    fn of(&self, cx: &Turn) -> Self {
        let own = if self.how == "command" { format!("hoist/{}", cx.index()) } else { cx.name().into() };
        Self { to: if self.to == ["own"] { vec![own] } else { self.to.clone() }, ..self.clone() }
    }
}

fn timer(order: &Order) -> Timer {
    let timer = Timer::after(millis(order.release)).key(order.key as u32);
    if order.within > 0 { timer.deadline(millis(order.within)) } else { timer }
}

impl<const CRANE: bool> Actor for Ledger<CRANE> {
    const NAME: &str = if CRANE { "crane" } else { "account" };
    type Latch = Chain;

    fn outcome(&mut self, report: Report, cx: &mut Context<Self>) -> Handled {
        if matches!(report.to, Address::Client { .. }) {
            return Ok(()); // Answering a dump must change nothing.
        }
        let (run, mut heard) = (Run::begin(cx), Msg::of("report"));
        if report.is_timer() {
            heard =
                Msg { key: report.message::<Msg>().map_or(0, |timer| timer.id), ..Msg::of("timer_report") };
            record(json!({"is": "timer_report", "run": run.id, "text": format!("{:?}", report.outcome)}));
        } else if !["ask", "answer"].iter().any(|kind| report.kind == Msg::of(kind).kind()) {
            record_report(&report, cx.directory(), 0, run.id, run.t0);
        }
        run.end(&mut self.0, &heard, &cx.latch()?, cx)
    }

    fn joined(&mut self, set: Set, cx: &mut Context<Self>) -> Handled {
        let run = Run::begin(cx);
        (self.0.west, self.0.crossing) = (set == cx.directory().set("west")?, false);
        let joined = Msg { key: self.0.west.into(), ..Msg::of("joined") };
        run.end(&mut self.0, &joined, &cx.latch()?, cx)
    }

    fn unanswered(&mut self, question: QuestionId, cx: &mut Context<Self>) -> Handled {
        let unanswered = Msg { key: number(question).unwrap(), ..Msg::of("unanswered") };
        Run::begin(cx).end(&mut self.0, &unanswered, &cx.latch()?, cx)
    }
}

impl<const CRANE: bool> Handle<Msg> for Ledger<CRANE> {
    const BUDGET: Duration = micros(60);
    fn handle(&mut self, mut msg: Msg, cx: &mut Context<Self>) -> Handled {
        let run = Run::begin(cx);
        cx.spend(millis(msg.spend));
        match msg.kind.as_str() {
            "work" => cx.spend(micros(100)),
            "slow" | "plan" => cx.spend(millis(msg.key)),
            "large" | "swell" => {
                self.1 = padding(run.id, msg.key as usize);
                self.0.ballast = (run.id, msg.key as usize);
            }
            // Its own deadline is far, so only the rule can make it expire in time.
            "lift" | "use" => run.command(Priority::Control, 2000, cx),
            "drive" | "creep" => run.command(Priority::Normal, 100, cx),
            "ask" => drop(cx.answer(&Msg::of("answer"))?),
            "answer" => msg.key = cx.answered().and_then(number).unwrap_or(0),
            "spawn" => {
                let child = Address::from(cx.spawn(&Child { head: run.id })?);
                for (kind, release) in [("poke", 0), ("poke", msg.key), ("retire", 0), ("poke", 0)] {
                    let to = vec![spelt(child, cx.directory())];
                    let (id, order) = (
                        fresh_id(),
                        Order { release, ..Order::new("child", kind, to, Priority::Normal, 800) },
                    );
                    run.note(&order, id, number(cx.send(child, &order.message(id, 0, 0), order.terms())), cx);
                }
            }
            "cross" if !self.0.crossing => {
                let [from, to] = if self.0.west { ["west", "east"] } else { ["east", "west"] };
                cx.join(cx.directory().set(to)?)?;
                cx.leave(cx.directory().set(from)?)?;
                (self.0.crossing, msg.key) = (true, 1);
            }
            _ => {}
        }
        for order in &msg.then {
            let (id, order) = (fresh_id(), &order.of(cx));
            if !CRANE && (order.how == "command" && order.to != ["hoist/0"] || order.is_for_crane()) {
                continue;
            }
            let ticket = match order.how.as_str() {
                "timer" if !SAFETY.contains(&&*order.kind) => {
                    cx.set_timer(timer(order), &order.message(id, 0, 0));
                    None
                }
                "cancel" if !SAFETY.contains(&&*order.kind) => {
                    cx.cancel_timer::<Msg>(order.key as u32);
                    None
                }
                "ask" => {
                    let to = Address::Actor(cx.directory().actor(&order.to[0])?);
                    number(cx.ask(to, &order.message(id, 0, 0), order.terms()))
                }
                _ => {
                    run.send(order, cx);
                    continue;
                }
            };
            run.note(order, id, ticket, cx);
        }
        run.end(&mut self.0, &msg, &cx.latch()?, cx)
    }
}

impl Handle<Large> for Ledger<false> {
    const BUDGET: Duration = millis(4);
    const BYTES: usize = 2 << 20;
    fn handle(&mut self, Large(msg): Large, cx: &mut Context<Self>) -> Handled {
        Handle::<Msg>::handle(self, msg, cx)
    }
}

impl HandleSafety<Msg> for Ledger<true> {
    const BUDGET: Duration = micros(60);
    fn handle(latch: &mut Chain, msg: Msg, cx: &mut SafetyContext) -> Handled {
        let (run, before) = (Run::begin(cx), latch.clone());
        let msg = if cx.is_replay() { run.replay(msg) } else { msg }; // Not in 0.7.0.
        match msg.kind.as_str() {
            "stop" => run.command(Priority::Safety, 20, cx),
            "resume" => latch.stopped = false,
            _ => {}
        }
        latch.stopped |= msg.kind == "stop";
        msg.then.iter().for_each(|order| run.send(&order.of(cx), cx));
        run.end(latch, &msg, &before, cx)
    }
}

impl<const CRANE: bool> Handle<Dump> for Ledger<CRANE> {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: Dump, cx: &mut Context<Self>) -> Handled {
        let sound = self.1 == padding(self.0.ballast.0, self.0.ballast.1);
        cx.answer(&Dumped(self.0.clone(), cx.latch()?, sound)).map(drop)
    }
}

impl Actor for Child {
    const NAME: &str = "child";
    type Latch = ();
}

impl Handle<Msg> for Child {
    const BUDGET: Duration = micros(60);
    fn handle(&mut self, msg: Msg, cx: &mut Context<Self>) -> Handled {
        let run = Run::begin(cx);
        record(
            json!({"is": "child_turn", "run": run.id, "prev": self.head, "id": msg.id, "t0": run.t0, "t1": now()}),
        );
        self.head = run.id;
        if msg.kind == "retire" {
            cx.retire();
        }
        Ok(())
    }
}

const SAFETY: [&str; 8] = ["stop", "resume", "ping", "buzz", "disarm", "siren", "halt", "go"];
const RULED: &str = "locked lift drive enter leave tandem open pass pulse ease beat alarm cross \
    grant use revoke arm fire cycle slot roam clearance horn token ride bar clear creep watch ";

pub fn app() -> App {
    let mut account = ActorDef::new(|_| Ledger::<false>::default()).handles::<Msg>().handles::<Dump>();
    let mut crane = ActorDef::new(|_| Ledger::<true>::default()).handles::<Msg>().handles::<Dump>();
    for kind in RULED.split_whitespace().chain(["ask", "answer"]) {
        crane = crane.handles_as::<Msg>(kind, micros(60));
    }
    crane = crane.handles_as::<Msg>("haul", millis(61));
    for kind in SAFETY {
        crane = crane.handles_safety_as::<Msg>(kind, micros(60));
    }
    for (kind, budget) in [
        ("work", 150),
        ("slow", 61_000),
        ("plan", 300_000),
        ("swell", 1500),
        ("ask", 60),
        ("answer", 60),
        ("spawn", 150),
        ("doomed", 60),
    ] {
        account = account.handles_as::<Msg>(kind, micros(budget));
    }
    let child = ActorDef::<Child>::spawned()
        .handles_as::<Msg>("poke", micros(60))
        .handles_as::<Msg>("retire", micros(60));
    App::new().actor(account.handles::<Large>()).actor(crane).actor(child)
}
