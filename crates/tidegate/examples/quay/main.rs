// Cranes that lift only on a fresh twistlock confirmation, and never while stopped.

use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

#[derive(Serialize, Deserialize)]
struct Locked {
    container: String,
}
#[derive(Serialize, Deserialize)]
struct Lift {
    container: String,
}
#[derive(Serialize, Deserialize)]
struct Stop;
#[derive(Serialize, Deserialize)]
struct Resume;
messages!(Locked = "locked", Lift = "lift", Stop = "stop", Resume = "resume");

#[derive(Serialize, Deserialize)]
struct Crane;

impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = bool; // whether it is stopped
}

impl Handle<Locked> for Crane {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, _: Locked, _: &mut Context<Self>) -> Handled {
        Ok(()) // its delivery is all that the rule needs
    }
}

impl Handle<Lift> for Crane {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, lift: Lift, cx: &mut Context<Self>) -> Handled {
        if cx.latch()? {
            return Err(Failure::new("the crane is stopped"));
        }
        cx.send(cx.own_endpoint("hoist")?, &lift, Terms::control(millis(50)));
        Ok(())
    }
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
        *stopped = false; // the hoist stays braked until the next lift
        Ok(())
    }
}

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    let crane = ActorDef::new(|_| Crane).handles::<Locked>().handles::<Lift>();
    let crane = crane.handles_safety::<Stop>().handles_safety::<Resume>();
    tidegate::main(App::new().actor(crane).starter(include_str!("actors.toml"), include_str!("rules.toml")))
}
