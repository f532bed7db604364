//! One actor's slow stops cost no neighbour's.

use serde::{Deserialize, Serialize};
use tidegate::{prelude::*, testing::Simulation};

#[derive(Default, Serialize, Deserialize)]
struct Crane;

/// It takes this many microseconds.
#[derive(Serialize, Deserialize)]
struct Stop(u64);
messages!(Stop = "stop");

impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = ();
}

impl HandleSafety<Stop> for Crane {
    const BUDGET: Duration = micros(20);
    fn handle((): &mut (), Stop(work): Stop, cx: &mut SafetyContext) -> Handled {
        cx.spend(micros(work));
        Ok(())
    }
}

/// How many cranes take a zone's stop, after the first has had so many turns of this many microseconds.
fn stopped_after(turns: u32, work: u64) -> usize {
    let entries = "actors = [{ type = 'crane', count = 64, equipment = true, node = 'node-0' }]
                   set = [{ name = 'quay', members = ['crane'] }]";
    let app = App::new().actor(ActorDef::<Crane>::default().handles_safety::<Stop>());
    let mut sim = Simulation::new(&app, entries, "").unwrap();
    for _ in 0..turns {
        assert!(
            sim.deliver(sim.find::<Crane>("crane/0"), &Stop(work), Terms::safety(millis(200))).is_delivered()
        );
        sim.run_for(millis(100));
    }
    let reports = sim.broadcast(sim.set("quay"), &Stop(0), Terms::safety(millis(20)));
    reports.iter().filter(|it| it.is_delivered()).count()
}

#[test]
fn one_cranes_slow_handler_gets_no_stop_of_its_zone_refused() {
    assert_eq!(stopped_after(20, 900), 64);
}

#[test]
#[should_panic(expected = "waiters-6")]
fn nor_does_one_that_takes_most_of_the_deadline_cost_its_neighbours() {
    for work in (12_000..22_000).step_by(500) {
        assert!(stopped_after(70, work) >= 63, "waiters-6: at {work} µs");
    }
}
