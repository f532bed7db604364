//! The plain crane and carrier, on virtual time.

use keelhaven::equipment::*;
use tidegate::{prelude::*, testing::Simulation};

fn soon() -> Terms {
    Terms::control(millis(100))
}

fn lift() -> Lift {
    Lift { container: "A".into() }
}

/// A quay where a carrier has just arrived under `crane/1`.
fn quay() -> (Simulation, Addr<Crane>) {
    let mut sim = Simulation::new(&app(), ENTRIES, RULES).unwrap();
    let carrier = sim.find::<Carrier>("carrier/4");
    sim.send(carrier, &Bring { container: "A".into(), crane: "crane/1".into() }, soon());
    assert!(sim.deliver(carrier, &Arrived, soon()).is_delivered());
    let crane = sim.find("crane/1");
    (sim, crane)
}

#[test]
fn a_fresh_lift_reaches_the_hoist() {
    let (mut sim, crane) = quay();
    assert!(sim.deliver(crane, &lift(), soon()).is_delivered());
    sim.run_for(millis(200));
    assert_eq!(sim.commands("hoist/1").pop().and_then(|command| command.message()), Some(lift()));
    assert_eq!(sim.ask(crane, &Where, soon()), Some(Status { stopped: false, container: Some("A".into()) }));
}

#[test]
fn a_stale_lift_is_withheld() {
    let (mut sim, crane) = quay();
    sim.run_for(millis(250));
    assert!(matches!(sim.deliver(crane, &lift(), soon()).failure(), Some(Reason::Constraint { .. })));
    assert!(sim.commands("hoist/1").is_empty());
}

#[test]
fn a_stopped_crane_lifts_only_after_it_resumes() {
    let (mut sim, crane) = quay();
    let stops = sim.broadcast(sim.set("quay"), &Stop, Terms::safety(millis(20)));
    assert_eq!(stops.iter().filter(|report| report.is_delivered()).count(), 8);
    assert!(matches!(sim.deliver(crane, &lift(), soon()).failure(), Some(Reason::HandlerFailed(_))));
    assert!(sim.deliver(crane, &Resume, Terms::safety(millis(20))).is_delivered());
    sim.send(crane, &Locked { container: "A".into() }, soon());
    assert!(sim.deliver(crane, &lift(), soon()).is_delivered());
}
