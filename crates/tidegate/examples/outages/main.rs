//! A node binary for `run.py`, which strikes real processes and then looks at timers and watchdogs.
//!
//! Each carrier ticks, and each tick tries to drive it by a timer. Only the rules keep it still.

use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

#[derive(Serialize, Deserialize)]
struct Tick;
#[derive(Serialize, Deserialize)]
struct Drive;
#[derive(Serialize, Deserialize)]
struct Permit;
#[derive(Serialize, Deserialize)]
struct Look;
#[derive(Serialize, Deserialize)]
struct Stop;
#[derive(Serialize, Deserialize)]
struct Resume;
messages!(Tick = "tick", Drive = "drive", Permit = "permit", Look = "look", Stop = "stop", Resume = "resume");

#[derive(Default, Serialize, Deserialize)]
struct Carrier {
    ticks: u64,
    drives: u64,
}

#[derive(Serialize, Deserialize)]
struct Seen {
    ticks: u64,
    drives: u64,
    stops: u64,
}
messages!(Seen = "seen");

impl Actor for Carrier {
    const NAME: &str = "carrier";
    /// How many stops it has had.
    type Latch = u64;

    fn start(&mut self, cx: &mut Context<Self>) -> Handled {
        self.handle(Tick, cx)
    }
}

impl Handle<Tick> for Carrier {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: Tick, cx: &mut Context<Self>) -> Handled {
        self.ticks += 1;
        // Long enough that a pause often falls into some turn.
        cx.spend(micros(200));
        cx.set_timer(Timer::after(millis(50)), &Tick);
        cx.set_timer(Timer::after(millis(10)), &Drive);
        Ok(())
    }
}

impl Handle<Drive> for Carrier {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: Drive, _: &mut Context<Self>) -> Handled {
        self.drives += 1;
        Ok(())
    }
}

impl Handle<Permit> for Carrier {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: Permit, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

impl Handle<Look> for Carrier {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: Look, cx: &mut Context<Self>) -> Handled {
        cx.answer(&Seen { ticks: self.ticks, drives: self.drives, stops: cx.latch()? }).map(drop)
    }
}

impl HandleSafety<Stop> for Carrier {
    const BUDGET: Duration = micros(5);
    fn handle(stops: &mut u64, _: Stop, _: &mut SafetyContext) -> Handled {
        *stops += 1;
        Ok(())
    }
}

impl HandleSafety<Resume> for Carrier {
    const BUDGET: Duration = micros(5);
    fn handle(_: &mut u64, _: Resume, _: &mut SafetyContext) -> Handled {
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    let carrier = ActorDef::<Carrier>::default()
        .handles::<Tick>()
        .handles::<Drive>()
        .handles::<Permit>()
        .handles::<Look>()
        .handles_safety::<Stop>()
        .handles_safety::<Resume>();
    tidegate::main(App::new().actor(carrier))
}
