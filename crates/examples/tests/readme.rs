//! The README's actor and rule compile, and do what it says.

use serde::{Deserialize, Serialize};
use tidegate::prelude::*;

#[derive(Serialize, Deserialize)]
struct Lift;
messages!(Lift = "lift");

#[derive(Serialize, Deserialize)]
struct Crane {
    lifts: u64, // kept on three nodes
}

impl Actor for Crane {
    const NAME: &str = "crane";
    type Latch = ();
}

impl Handle<Lift> for Crane {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, lift: Lift, cx: &mut Context<Self>) -> Handled {
        self.lifts += 1;
        cx.send(cx.own_endpoint("hoist")?, &lift, Terms::control(millis(50)));
        Ok(())
    }
}

const ACTORS: &str = r#"
    actors = [{ type = "crane", count = 1, equipment = true }]
    endpoint = [{ name = "hoist", each = "crane" }]
"#;

fn block(language: &str) -> &'static str {
    let (_, rest) = include_str!("../../../README.md").split_once(&format!("```{language}\n")).unwrap();
    rest.split_once("```").unwrap().0
}

#[test]
fn the_readmes_rule_keeps_its_cranes_lifts_apart() {
    assert!(include_str!("readme.rs").contains(block("rust")), "copy the README's actor to this file");
    let app = App::new().actor(ActorDef::new(|_| Crane { lifts: 0 }).handles::<Lift>());
    let mut sim = tidegate::testing::Simulation::new(&app, ACTORS, block("toml")).unwrap();
    let (crane, terms) = (sim.find::<Crane>("crane/0"), Terms::control(millis(100)));

    assert!(sim.deliver(crane, &Lift, terms).failure().is_none());
    assert!(matches!(sim.deliver(crane, &Lift, terms).failure(), Some(Reason::Constraint { .. })));
    sim.run_for(secs(2));
    assert!(sim.deliver(crane, &Lift, terms).failure().is_none());
    sim.run_for(millis(100));
    assert_eq!(sim.commands("hoist/0").len(), 2);
}
