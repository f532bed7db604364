//! A dear timer that gives way to an accepted message keeps its place among its actor's timers.

use serde::{Deserialize, Serialize};
use tidegate::{prelude::*, testing::Simulation};

#[derive(Default, Serialize, Deserialize)]
struct Oven(Vec<u32>);

#[derive(Serialize, Deserialize)]
struct Dear;
/// With 0 it is noted, with 1 it sets two timers, and otherwise it takes so many milliseconds.
#[derive(Serialize, Deserialize)]
struct Cheap(u64);
messages!(Dear = "dear", Cheap = "cheap");

impl Actor for Oven {
    const NAME: &str = "oven";
    type Latch = ();
}

impl Handle<Dear> for Oven {
    const BUDGET: Duration = millis(50);
    fn handle(&mut self, _: Dear, cx: &mut Context<Self>) -> Handled {
        cx.spend(millis(50));
        self.0.push(1);
        Ok(())
    }
}

impl Handle<Cheap> for Oven {
    const BUDGET: Duration = micros(30);
    fn handle(&mut self, Cheap(work): Cheap, cx: &mut Context<Self>) -> Handled {
        match work {
            0 => self.0.push(2),
            1 => {
                cx.set_timer(Timer::after(millis(300)).slack(millis(1)), &Dear);
                cx.set_timer(Timer::after(millis(500)).slack(millis(1)), &Cheap(0));
            }
            _ => cx.spend(millis(work)),
        }
        Ok(())
    }
}

#[test]
fn overdue_timers_keep_their_order_beside_a_held_message() {
    let app = App::new().actor(ActorDef::<Oven>::default().handles::<Dear>().handles::<Cheap>());
    let mut sim =
        Simulation::new(&app, "actors = [{ type = 'oven', count = 3, equipment = true }]", "").unwrap();
    sim.run_for(secs(1));
    let oven = sim.find::<Oven>("oven/0");
    sim.send(oven, &Cheap(1), Terms::control(millis(40)));
    sim.send(oven, &Cheap(520), Terms::control(secs(3)).release(millis(270)));
    let held = Terms::control(millis(890)).release(millis(810));
    let ticket = sim.session(|session| session.sender(4).send(oven, &Dear, held)).unwrap();
    assert!(sim.outcome(ticket).is_delivered());
    sim.run_for(secs(1));
    assert_eq!(sim.state(oven).0, [1, 1, 2]);
}
