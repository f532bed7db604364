//! A node binary for `run.py`, which wipes, kills and starves real nodes that have large states.
//!
//! `recovery load ...` is its client: stop buttons, gateways and a writer.

mod load;

use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

#[derive(Serialize, Deserialize)]
struct Stop {
    /// On the load's own clock. Zero for one that a gateway asked for.
    pressed_us: u64,
}
#[derive(Serialize, Deserialize)]
struct Resume;
/// Gives a planner this many bytes.
#[derive(Serialize, Deserialize)]
struct Grow(usize);
/// Puts `bytes` in the place of `replaced` others.
#[derive(Serialize, Deserialize)]
struct Write {
    at: usize,
    replaced: usize,
    bytes: String,
}
#[derive(Serialize, Deserialize)]
struct Look;
#[derive(Serialize, Deserialize)]
struct Seen {
    writes: u64,
    is_intact: bool,
}
messages!(Stop = "stop", Resume = "resume", Grow = "grow", Write = "write", Look = "look", Seen = "seen");

#[derive(Default, Serialize, Deserialize)]
struct Crane;

impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = bool;
}

impl HandleSafety<Stop> for Crane {
    const BUDGET: Duration = micros(20);
    fn handle(stopped: &mut bool, stop: Stop, cx: &mut SafetyContext) -> Handled {
        *stopped = true;
        cx.send(cx.own_endpoint("hoist")?, &stop, Terms::safety(millis(20)));
        Ok(())
    }
}

impl HandleSafety<Resume> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(stopped: &mut bool, _: Resume, _: &mut SafetyContext) -> Handled {
        *stopped = false;
        Ok(())
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Planner {
    writes: u64,
    /// Of the pairs of neighbouring bytes in the plan, so that bytes which a transfer misplaced would show.
    checksum: u64,
    plan: String,
}

impl Actor for Planner {
    const NAME: &str = "planner";
    type Latch = ();
}

fn checksum(text: &str) -> u64 {
    let pairs = text.bytes().zip(text.bytes().skip(1));
    pairs.map(|(first, second)| (u64::from(first) + 1) * (u64::from(second) + 257)).sum()
}

fn random_bytes(count: usize) -> String {
    let mut bytes = vec![0; count];
    fastrand::fill(&mut bytes);
    bytes.iter_mut().for_each(|byte| *byte &= 0x7f);
    String::from_utf8(bytes).expect("they are ASCII")
}

impl Handle<Grow> for Planner {
    const BUDGET: Duration = millis(1);
    fn handle(&mut self, Grow(bytes): Grow, _: &mut Context<Self>) -> Handled {
        self.plan = random_bytes(bytes);
        self.checksum = checksum(&self.plan);
        Ok(())
    }
}

impl Handle<Write> for Planner {
    const BUDGET: Duration = micros(50);
    fn handle(&mut self, Write { at, replaced, bytes }: Write, _: &mut Context<Self>) -> Handled {
        let at = 1 + at % (self.plan.len() - replaced - 1);
        self.checksum -= checksum(&self.plan[at - 1..=at + replaced]);
        self.plan.replace_range(at..at + replaced, &bytes);
        self.checksum += checksum(&self.plan[at - 1..=at + bytes.len()]);
        self.writes += 1;
        Ok(())
    }
}

impl Handle<Look> for Planner {
    const BUDGET: Duration = micros(200);
    fn handle(&mut self, _: Look, cx: &mut Context<Self>) -> Handled {
        cx.answer(&Seen { writes: self.writes, is_intact: checksum(&self.plan) == self.checksum }).map(drop)
    }
}

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    if std::env::args().nth(1).is_some_and(|word| word == "load") {
        return load::main();
    }
    let crane = ActorDef::<Crane>::default().handles_safety::<Stop>().handles_safety::<Resume>();
    let planner = ActorDef::<Planner>::default().handles::<Grow>().handles::<Write>().handles::<Look>();
    tidegate::main(App::new().actor(crane).actor(planner))
}
