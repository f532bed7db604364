//! Open bugs of rules and times. Each test is expected to fail.

use serde::{Deserialize, Serialize};
use tidegate::{Span, prelude::*, testing::Simulation};

use crate::site::*;

/// When each of its heartbeats ran. Its latch says whether it is stopped.
#[derive(Default, Serialize, Deserialize)]
struct Rig(Vec<i64>);
#[derive(Serialize, Deserialize)]
struct Slow;
messages!(Slow = "slow");

impl Actor for Rig {
    const NAME: &str = "rig";
    type Latch = bool;
}

impl Handle<Tick> for Rig {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: Tick, cx: &mut Context<Self>) -> Handled {
        self.0.push(cx.now().0);
        Ok(())
    }
}

impl Handle<Slow> for Rig {
    const BUDGET: Duration = millis(400);
    fn handle(&mut self, _: Slow, cx: &mut Context<Self>) -> Handled {
        cx.spend(millis(350));
        Ok(())
    }
}

impl HandleSafety<Stop> for Rig {
    const BUDGET: Duration = micros(5);
    fn handle(is_stopped: &mut bool, _: Stop, _: &mut SafetyContext) -> Handled {
        *is_stopped = true;
        Ok(())
    }
}

#[test]
#[should_panic(expected = "turns-13")]
fn a_heartbeat_that_runs_in_time_in_a_slow_group_meets_its_watchdog() {
    let rule = "demand = [{ after = 'tick', expect = 'tick', within = '500ms', \
                            otherwise = { send = 'stop', deadline = '20ms' } }]";
    let rig = ActorDef::<Rig>::default().handles::<Tick>().handles::<Slow>().handles_safety::<Stop>();
    let entries = "actors = [{ type = 'rig', count = 2, equipment = true }]";
    let mut sim =
        Simulation::new(&App::new().actor(rig), entries, &synchronizer("dog", "rig", rule)).unwrap();
    let [rig, other] = ["rig/0", "rig/1"].map(|name| sim.find::<Rig>(name));
    assert!(sim.deliver(rig, &Tick::default(), control(50)).is_delivered());
    sim.run_for(millis(200));
    let group = Group::atomic().with(rig, &Tick::default()).with(other, &Slow);
    sim.session(|it| it.sender(5).send_group(group, control(5000))).unwrap();
    sim.run_for(millis(450));
    let (is_stopped, Rig(beats)) = (sim.latch(rig), sim.state(rig));
    assert!(beats[1] - beats[0] < Span::millis(450).0, "{beats:?}");
    assert!(!is_stopped, "turns-13");
}

#[test]
#[should_panic(expected = "known-28")]
fn a_client_cannot_skip_a_wait_by_saying_that_it_sent_earlier() {
    let mut site = Site::new("window = [{ message = 'drive', not_before = '500ms' }]");
    site.sim.send(site.at[1], &Drive::default(), control(2000).backdate(millis(500)));
    site.sim.run_for(millis(200));
    assert_eq!(site.state(1).count("drive"), 0, "known-28");
}
