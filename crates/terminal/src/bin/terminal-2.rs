//! The second release, whose carriers count their trips.
//!
//! Your own program would edit `Carrier`, and keep a copy of the old type. This one wraps it, so that one build has both.

use serde::{Deserialize, Serialize};
use terminal::{Crane, brakes, messages::*};
use tidegate::prelude::*;

#[derive(Default, Serialize, Deserialize)]
struct Carrier {
    work: terminal::Carrier,
    trips: u64,
}

impl Actor for Carrier {
    const NAME: &str = "carrier";
    const VERSION: u32 = 2;
    type Latch = bool;
}

brakes!(Carrier);

impl Handle<Job> for Carrier {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, job: Job, cx: &mut Context<Self>) -> Handled {
        if self.work.take(job) { self.work.step(cx) } else { Ok(()) }
    }
}

impl Handle<Repeat> for Carrier {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, _: Repeat, cx: &mut Context<Self>) -> Handled {
        self.work.step(cx)
    }
}

impl Handle<Done> for Carrier {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, done: Done, cx: &mut Context<Self>) -> Handled {
        if !self.work.finish(&done, cx) {
            return Ok(());
        }
        self.trips += 1;
        self.work.step(cx)
    }
}

#[global_allocator]
static HEAP: tidegate::Heap = tidegate::Heap;

fn main() -> std::process::ExitCode {
    let carrier = ActorDef::<Carrier>::default().handles_safety::<Stop>().handles_safety::<Resume>();
    let carrier = carrier.handles::<Job>().handles::<Repeat>().handles::<Done>();
    let carrier = carrier.migrate(1, |work: terminal::Carrier| Carrier { work, trips: 0 });
    tidegate::main(App::new().version("2.0").actor(Crane::definition()).actor(carrier))
}
