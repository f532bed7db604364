//! One actor's slow stops cost no neighbour's.

use serde::{Deserialize, Serialize};
use tidegate::{prelude::*, testing::Simulation};

#[derive(Default, Serialize, Deserialize)]
struct Crane;

/// It takes this many microseconds.
#[derive(Serialize, Deserialize)]
struct Stop(u64);
#[derive(Serialize, Deserialize)]
struct Check;
/// A gantry declares and takes 16 ms for it, and a crane 0.1.
#[derive(Serialize, Deserialize)]
struct Halt;
messages!(Stop = "stop", Check = "check", Halt = "halt");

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

impl HandleSafety<Check> for Crane {
    const BUDGET: Duration = millis(1);
    fn handle((): &mut (), _: Check, cx: &mut SafetyContext) -> Handled {
        cx.spend(millis(1));
        Ok(())
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Gantry;

impl Actor for Gantry {
    const NAME: &str = "gantry";
    type Latch = ();
}

impl HandleSafety<Halt> for Gantry {
    const BUDGET: Duration = millis(16);
    fn handle((): &mut (), _: Halt, cx: &mut SafetyContext) -> Handled {
        cx.spend(millis(16));
        Ok(())
    }
}

impl HandleSafety<Halt> for Crane {
    const BUDGET: Duration = micros(100);
    fn handle((): &mut (), _: Halt, cx: &mut SafetyContext) -> Handled {
        cx.spend(micros(100));
        Ok(())
    }
}

/// A zone of 64 cranes, of which the first `slow` have each had so many turns of this many microseconds.
fn zone_after(slow: usize, turns: u32, work: u64) -> Simulation {
    let entries = "actors = [{ type = 'crane', count = 64, equipment = true, node = 'node-0' }]
                   set = [{ name = 'quay', members = ['crane'] }]";
    let app =
        App::new().actor(ActorDef::<Crane>::default().handles_safety::<Stop>().handles_safety::<Check>());
    let mut sim = Simulation::new(&app, entries, "").unwrap();
    for _ in 0..turns {
        for at in 0..slow {
            let crane = sim.find::<Crane>(&format!("crane/{at}"));
            assert!(sim.deliver(crane, &Stop(work), Terms::safety(millis(200))).is_delivered());
        }
        sim.run_for(millis(100));
    }
    sim
}

/// How many of the cranes from `first` on take a zone's stop.
fn stopped(sim: &mut Simulation, first: usize) -> usize {
    let cranes = Vec::from_iter((first..64).map(|at| sim.find::<Crane>(&format!("crane/{at}")).into()));
    let reports = sim.broadcast(sim.set("quay"), &Stop(0), Terms::safety(millis(20)));
    reports.iter().filter(|it| it.is_delivered() && cranes.contains(&it.to)).count()
}

#[test]
fn one_cranes_slow_handler_gets_no_stop_of_its_zone_refused() {
    assert_eq!(stopped(&mut zone_after(1, 20, 900), 0), 64);
}

#[test]
fn nor_does_one_that_takes_most_of_the_deadline_cost_its_neighbours() {
    for work in (12_000..22_000).step_by(500) {
        assert_eq!(stopped(&mut zone_after(1, 70, work), 1), 63, "at {work} µs");
    }
}

#[test]
fn nor_do_several_whose_times_add_up() {
    for (slow, work) in [(3, 5_500), (9, 1_900), (40, 700)] {
        assert_eq!(stopped(&mut zone_after(slow, 40, work), slow), 64 - slow, "{slow} of {work} µs");
    }
}

#[test]
fn a_stop_that_comes_while_slow_ones_run_does_not_wait_for_them() {
    for (slow, work) in [(1, 16_000), (3, 5_500), (8, 15_000), (40, 700)] {
        let mut sim = zone_after(slow, 50, work);
        for at in 0..slow {
            sim.send(sim.find::<Crane>(&format!("crane/{at}")), &Stop(work), Terms::safety(millis(20)));
        }
        sim.run_for(millis(1));
        let sound = sim.find::<Crane>("crane/63");
        for within in [10, 20] {
            let report = sim.deliver(sound, &Stop(0), Terms::safety(millis(within)));
            assert!(report.is_delivered(), "beside {slow} of {work} µs: {report:?}");
        }
    }
}

#[test]
fn a_slow_stop_does_not_miss_behind_safety_messages_that_are_due_later() {
    for (work, others, within) in [(200, 26, 34), (200, 15, 21), (6_000, 26, 34)] {
        let mut sim = zone_after(1, 30, work);
        (0..others)
            .for_each(|_| _ = sim.send(sim.find::<Crane>("crane/1"), &Check, Terms::safety(millis(within))));
        let report = sim.deliver(sim.find::<Crane>("crane/0"), &Stop(work), Terms::safety(millis(20)));
        assert!(report.is_delivered(), "{work} µs beside {others}: {report:?}");
    }
}

fn zone_with_gantries(count: usize) -> Simulation {
    let entries = format!(
        "actors = [
            {{ type = 'gantry', count = {count}, equipment = true, node = 'node-0' }},
            {{ type = 'crane', count = 60, equipment = true, node = 'node-0' }},
        ]
        set = [{{ name = 'quay', members = ['gantry', 'crane'] }}]"
    );
    let gantry = ActorDef::<Gantry>::default().handles_safety::<Halt>();
    let app = App::new().actor(gantry).actor(ActorDef::<Crane>::default().handles_safety::<Halt>());
    let mut sim = Simulation::new(&app, &entries, "").unwrap();
    sim.run_for(secs(1));
    sim
}

#[test]
fn handlers_that_declare_most_of_the_deadline_cost_their_zone_no_stop() {
    for count in [1, 2, 4] {
        let mut sim = zone_with_gantries(count);
        for _ in 0..5 {
            let reports = sim.broadcast(sim.set("quay"), &Halt, Terms::safety(millis(20)));
            assert_eq!(reports.iter().filter(|it| it.is_delivered()).count(), 60 + count, "{reports:?}");
            sim.run_for(millis(33));
        }
    }
}

#[test]
fn a_stop_behind_such_a_handler_s_turn_is_not_accepted_and_then_missed() {
    let mut sim = zone_with_gantries(1);
    let gantry = sim.find::<Gantry>("gantry/0");
    let tickets = [20, 20, 60].map(|within| sim.send(gantry, &Halt, Terms::safety(millis(within))));
    let outcomes = tickets.map(|it| sim.outcome(it).outcome);
    assert!(
        matches!(outcomes, [Outcome::Delivered(_), Outcome::Refused(_), Outcome::Delivered(_)]),
        "{outcomes:?}"
    );
}

/// Their handlers take 10.2 ms together, and a job for each would add 4.
#[test]
fn a_zone_of_slightly_slow_handlers_takes_little_more_than_those_do() {
    let mut sim = zone_after(64, 20, 160);
    let reports = sim.broadcast(sim.set("quay"), &Stop(160), Terms::safety(millis(12)));
    assert_eq!(reports.iter().filter(|it| it.is_delivered()).count(), 64, "{reports:?}");
}
