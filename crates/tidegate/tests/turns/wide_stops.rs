//! A stop to many ends what an older turn sends to them, and nothing else.

use serde::{Deserialize, Serialize};
use tidegate::{prelude::*, testing::Simulation};

use crate::site::control;

const ZONE: u32 = 600;

/// How many notes it has had.
#[derive(Default, Serialize, Deserialize)]
struct Rig(u32);

/// A slow turn that sends a note to each of these.
#[derive(Serialize, Deserialize)]
struct Plan(Vec<u32>);
#[derive(Serialize, Deserialize)]
struct Note;
/// Has the rig pass a stop on to those with these numbers.
#[derive(Serialize, Deserialize)]
struct Stop(std::ops::Range<u32>);
messages!(Plan = "plan", Note = "note", Stop = "stop");

impl Actor for Rig {
    const NAME: &str = "rig";
    type Latch = ();
}

impl Handle<Plan> for Rig {
    const BUDGET: Duration = millis(200);
    fn handle(&mut self, Plan(targets): Plan, cx: &mut Context<Self>) -> Handled {
        cx.spend(millis(200));
        for target in targets {
            cx.send(cx.directory().nth::<Self>(target)?, &Note, control(2000));
        }
        Ok(())
    }
}

impl Handle<Note> for Rig {
    const BUDGET: Duration = micros(5);
    fn handle(&mut self, _: Note, _: &mut Context<Self>) -> Handled {
        self.0 += 1;
        Ok(())
    }
}

impl HandleSafety<Stop> for Rig {
    const BUDGET: Duration = micros(5);
    fn handle((): &mut (), Stop(targets): Stop, cx: &mut SafetyContext) -> Handled {
        for target in targets {
            cx.send(cx.directory().nth::<Self>(target)?, &Stop(0..0), Terms::safety(millis(500)));
        }
        Ok(())
    }
}

#[test]
fn a_stop_to_hundreds_ends_no_send_to_anyone_else() {
    let app = App::new()
        .actor(ActorDef::<Rig>::default().handles::<Plan>().handles::<Note>().handles_safety::<Stop>());
    let entries = format!("actors = [{{ type = 'rig', count = {}, equipment = true }}]", ZONE + 2);
    let mut sim = Simulation::new(&app, &entries, "").unwrap();
    sim.run_for(secs(1));
    let rig = |sim: &Simulation, number: u32| sim.find::<Rig>(&format!("rig/{number}"));
    let (planner, watched) = (rig(&sim, 0), [1, 2, ZONE + 1]);
    // In one turn, and in many that each send to a few.
    for (round, each) in (1..).zip([ZONE, 60, ZONE]) {
        let plan = Plan(watched.into());
        sim.session(|it| it.sender(5).send(planner, &plan, control(2000))).unwrap();
        sim.run_for(millis(50));
        for first in (2..ZONE + 2).step_by(each as usize) {
            assert!(
                sim.deliver(planner, &Stop(first..first + each), Terms::safety(millis(100))).is_delivered()
            );
        }
        sim.run_for(secs(3));
        assert_eq!(watched.map(|number| sim.state(rig(&sim, number)).0), [round, 0, 0]);
    }
}
