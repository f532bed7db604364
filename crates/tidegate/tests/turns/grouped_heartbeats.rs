//! A watchdog of 500 ms whose heartbeat has run in time, in a group that is undecided at the limit.

use serde::{Deserialize, Serialize};
use tidegate::{Span, prelude::*, testing::Simulation};

use crate::site::*;

/// When each of its heartbeats ran. Its latch says when it was stopped.
#[derive(Default, Serialize, Deserialize)]
struct Rig(Vec<i64>);
#[derive(Serialize, Deserialize)]
struct Slow {
    takes: u64,
    fails: bool,
}
messages!(Slow = "slow");

impl Actor for Rig {
    const NAME: &str = "rig";
    type Latch = Option<i64>;
}

impl Handle<Tick> for Rig {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, _: Tick, cx: &mut Context<Self>) -> Handled {
        self.0.push(cx.now().0);
        Ok(())
    }
}

impl Handle<Slow> for Rig {
    const BUDGET: Duration = millis(900);
    fn handle(&mut self, slow: Slow, cx: &mut Context<Self>) -> Handled {
        cx.spend(millis(slow.takes));
        if slow.fails { Err(Failure::new("a defect")) } else { Ok(()) }
    }
}

impl HandleSafety<Stop> for Rig {
    const BUDGET: Duration = micros(5);
    fn handle(stopped: &mut Option<i64>, _: Stop, cx: &mut SafetyContext) -> Handled {
        stopped.get_or_insert(cx.now().0);
        Ok(())
    }
}

/// Sends a heartbeat, and 200 ms later another in a group with this slow member. Gives the times of those that count
/// and of the stop, in milliseconds from the first.
fn beat_beside(slow: &Slow) -> (Vec<i64>, i64) {
    let rule = "demand = [{ after = 'tick', expect = 'tick', within = '500ms', \
                            otherwise = { send = 'stop', deadline = '20ms' } }]";
    let rig = ActorDef::<Rig>::default().handles::<Tick>().handles::<Slow>().handles_safety::<Stop>();
    let entries = "actors = [{ type = 'rig', count = 2, equipment = true }]";
    let mut sim =
        Simulation::new(&App::new().actor(rig), entries, &synchronizer("dog", "rig", rule)).unwrap();
    let [rig, other] = ["rig/0", "rig/1"].map(|name| sim.find::<Rig>(name));
    assert!(sim.deliver(rig, &Tick::default(), control(50)).is_delivered());
    sim.run_for(millis(200));
    let group = Group::atomic().with(rig, &Tick::default()).with(other, slow);
    sim.session(|it| it.sender(5).send_group(group, control(9000))).unwrap();
    sim.run_for(secs(2));
    let (stopped, Rig(beats)) = (sim.latch(rig).expect("no alarm came"), sim.state(rig));
    let since_first = |time: &i64| (time - beats[0]) / Span::millis(1).0;
    (beats.iter().map(since_first).collect(), since_first(&stopped))
}

#[test]
fn it_meets_its_watchdog_if_the_group_counts_and_arms_it_anew() {
    let (beats, stopped) = beat_beside(&Slow { takes: 350, fails: false });
    assert!(beats[1] < 450 && (495..520).contains(&(stopped - beats[1])), "{beats:?} {stopped}");
}

#[test]
fn the_alarm_comes_as_soon_as_the_group_is_aborted() {
    let (beats, stopped) = beat_beside(&Slow { takes: 350, fails: true });
    let fails_at = beat_beside(&Slow { takes: 350, fails: false }).0[1] + 350;
    assert!(beats.len() == 1 && (495..fails_at + 20).contains(&stopped), "{beats:?} {stopped}");
}

#[test]
fn no_group_puts_the_alarm_off_beyond_the_limit_after_its_heartbeat() {
    let (beats, stopped) = beat_beside(&Slow { takes: 850, fails: false });
    assert!(beats[1] < 450 && stopped - beats[1] < 520, "{beats:?} {stopped}");
}

#[test]
fn a_verdict_that_is_overdue_holds_back_no_alarm() {
    let rule = "demand = [{ after = 'tick', expect = 'tick', within = '500ms', \
                otherwise = { send = 'stop', to = 'gate', priority = 'safety', deadline = '100ms' } }]";
    // Either zone may decide a group.
    for earlier_sends in 0..4 {
        let mut site = Site::apart(&synchronizer("dog", "machine/0", rule));
        (0..=earlier_sends).for_each(|_| assert!(site.passes(0, &Tick::default())));
        site.sim.run_for(millis(200));
        let slow = Chat { steps: vec![Step::Spend(100)] };
        let group = Group::atomic().with(site.at[1], &slow).with(site.at[0], &Tick::default());
        site.sim.session(|it| it.sender(5).send_group(group, control(200))).unwrap();
        site.sim.run_for(millis(80));
        (3..6).for_each(|number| site.sim.world().pause(node(number)));
        site.sim.run_for(millis(250));
        assert_eq!(site.sim.commands("gate").len(), 1);
    }
}
