//! A carrier moves between zones. At every moment one of their stops reaches it, and its zone's rules hold.
//!
//! `cargo run -p tidegate-examples --example roaming [RULES]`

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidegate::{Error, prelude::*, testing::Simulation};
use tidegate_examples::{message, tell};

message!("cross", Cross { from: Set, to: Set });
message!("stop", Stop { number: u32 });
message!("clearance", Clearance);
message!("drive", Drive);

#[derive(Default, Serialize, Deserialize)]
struct Carrier;

impl Actor for Carrier {
    const NAME: &str = "carrier";
    /// The stops that it has had.
    type Latch = BTreeSet<u32>;
}

impl Handle<Cross> for Carrier {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, Cross { from, to }: Cross, cx: &mut Context<Self>) -> Handled {
        cx.join(to)?;
        cx.leave(from)
    }
}

impl Handle<Clearance> for Carrier {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: Clearance, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

impl Handle<Drive> for Carrier {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: Drive, _: &mut Context<Self>) -> Handled {
        Ok(())
    }
}

impl HandleSafety<Stop> for Carrier {
    const BUDGET: Duration = micros(20);
    fn handle(stops: &mut Self::Latch, stop: Stop, _: &mut SafetyContext) -> Handled {
        stops.insert(stop.number);
        Ok(())
    }
}

const ENTRIES: &str = r#"
    actors = [{ type = "carrier", count = 2, equipment = true }]
    set = [{ name = "quay", members = ["carrier/0"], may_join = ["carrier"] },
           { name = "yard", members = ["carrier/1"], may_join = ["carrier"] }]"#;
const MOMENTS: u32 = 200;

/// Returns which drives were delivered, and for each moment of its move which zones' stops reached it.
fn story(rules: &str) -> Result<([bool; 4], Vec<[bool; 2]>), Error> {
    let carrier = ActorDef::<Carrier>::default().handles::<Cross>().handles::<Clearance>().handles::<Drive>();
    let mut sim = Simulation::new(&App::new().actor(carrier.handles_safety::<Stop>()), ENTRIES, rules)?;
    let (zones, carrier) = (["quay", "yard"].map(|name| sim.set(name)), sim.find::<Carrier>("carrier/0"));
    let (urgent, terms) = (Terms::safety(millis(20)), Terms::control(millis(100)));

    let first = tell("drive on the quay", sim.deliver(carrier, &Drive {}, terms));
    let again = tell("drive again at once", sim.deliver(carrier, &Drive {}, terms));
    for moment in 0..MOMENTS {
        if moment == 5 {
            sim.send(carrier, &Cross { from: zones[0], to: zones[1] }, terms);
        }
        for (n, zone) in (0..).zip(zones) {
            sim.send_broadcast(zone, &Stop { number: 2 * moment + n }, urgent);
        }
        sim.run_for(millis(10));
    }
    let stops = sim.latch(carrier);
    let cover: Vec<_> =
        (0..MOMENTS).map(|moment| [0, 1].map(|n| stops.contains(&(2 * moment + n)))).collect();
    for moments in cover.chunk_by(|a, b| a == b) {
        println!("{} times, the stops of the quay and the yard reached it: {:?}", moments.len(), moments[0]);
    }
    let uncleared = tell("drive in the yard", sim.deliver(carrier, &Drive {}, terms));
    sim.deliver(carrier, &Clearance {}, terms);
    let cleared = tell("drive in the yard, with clearance", sim.deliver(carrier, &Drive {}, terms));
    Ok(([first, again, uncleared, cleared], cover))
}

fn main() -> std::process::ExitCode {
    tidegate_examples::run("roaming", story)
}

#[test]
fn it_is_always_covered_and_under_the_rules_of_the_zone_that_it_is_in() {
    let (driven, mut cover) = story(&tidegate_examples::rules("roaming")).unwrap();
    cover.dedup();
    assert_eq!(cover, [[true, false], [true, true], [false, true]]);
    assert_eq!(driven, [true, false, false, true]);
    assert_eq!(story("").unwrap().0, [true; 4]);
}
