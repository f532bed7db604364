//! Send order and reports, where rules change how a message travels or waits.

use serde::{Deserialize, Serialize};
use tidegate::{prelude::*, proto::Peer, testing::Simulation};

use crate::terminal::*;

/// Its latch lists the safety messages that it has had.
#[derive(Default, Serialize, Deserialize)]
struct Barrier;

impl Actor for Barrier {
    const NAME: &str = "barrier";
    type Latch = Vec<u32>;
}

#[derive(Serialize, Deserialize)]
struct Swing(u32);

messages!(Swing = "swing");

impl HandleSafety<Swing> for Barrier {
    const BUDGET: Duration = micros(5);
    fn handle(latch: &mut Vec<u32>, Swing(number): Swing, _: &mut SafetyContext) -> Handled {
        latch.push(number);
        Ok(())
    }
}

#[test]
fn a_message_that_a_rule_raises_to_safety_never_runs_after_a_later_stop() {
    let app = App::new().actor(ActorDef::<Barrier>::default().handles_safety::<Swing>());
    let entries = "actors = [{ type = 'barrier', count = 1, equipment = true }]";
    let rules = "[[synchronizer]]\nname = 'r'\nscope = ['barrier']\ndeadline = [{ message = 'swing', priority = 'safety' }]";
    let mut sim = Simulation::new(&app, entries, rules).unwrap();
    let barrier: Addr<Barrier> = sim.find("barrier/0");
    let nodes: Vec<_> = sim.world().nodes().map(Peer::Node).collect();
    let cut = sim.world().partition(nodes);
    // Too many for the stop to take along.
    let lost: Vec<_> =
        (0..20).map(|number| sim.send(barrier, &Swing(number), Terms::control(millis(500)))).collect();
    sim.run_for(millis(12));
    sim.world().heal(cut);
    assert!(sim.deliver(barrier, &Swing(20), Terms::safety(millis(20))).is_delivered());
    for ticket in lost {
        assert_eq!(sim.outcome(ticket).failure(), Some(&Reason::Superseded));
    }
    assert_eq!(sim.latch(barrier), [20]);
}

#[test]
fn every_message_of_a_burst_that_a_rule_holds_names_the_rule() {
    for deadlines in
        [[100; 8], [100, 101, 102, 103, 104, 105, 106, 107], [300, 300, 300, 100, 100, 200, 90, 300]]
    {
        let mut sim = Simulation::new(&app(), ENTRIES, RULES).unwrap();
        let crane: Addr<Crane> = sim.find("crane/0");
        for ticket in deadlines.map(|ms| sim.send(crane, &lift("A"), Terms::control(millis(ms)))) {
            let report = sim.outcome(ticket);
            assert!(matches!(report.failure(), Some(Reason::Constraint { .. })), "{deadlines:?}: {report:?}");
        }
    }
}
