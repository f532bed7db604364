//! An actor's overdue timers run in the order in which their slacks ended.

use serde::{Deserialize, Serialize};
use tidegate::{NodeId, prelude::*, testing::Simulation};
use tidegate_sim::Rng;

use crate::site::{control, node};

/// When the slacks of its timers ended, in the order of their turns.
#[derive(Default, Serialize, Deserialize)]
struct Clerk(Vec<i64>);

/// Sets timers, each with its wait, its slack, whether it has a deadline and whether it is dear. Then it works for so long.
#[derive(Serialize, Deserialize)]
struct Plan(Vec<(u64, u64, bool, bool)>, u64);
#[derive(Serialize, Deserialize)]
struct Ring(i64);
#[derive(Serialize, Deserialize)]
struct Dear(i64);
messages!(Plan = "plan", Ring = "ring", Dear = "dear");

impl Actor for Clerk {
    const NAME: &str = "clerk";
    type Latch = ();
}

impl Handle<Plan> for Clerk {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, Plan(timers, work): Plan, cx: &mut Context<Self>) -> Handled {
        for (after, slack, has_deadline, is_dear) in timers {
            let timer = Timer::after(millis(after)).slack(millis(slack)).key((after + slack) as u32);
            let timer = if has_deadline { timer.deadline(secs(3600)) } else { timer };
            let slack_ends = cx.now().0 + (after + slack) as i64 * 1_000_000;
            match is_dear {
                true => cx.set_timer(timer, &Dear(slack_ends)),
                false => cx.set_timer(timer, &Ring(slack_ends)),
            };
        }
        cx.spend(millis(work));
        Ok(())
    }
}

impl Handle<Ring> for Clerk {
    const BUDGET: Duration = micros(20);
    fn handle(&mut self, Ring(slack_ended): Ring, _: &mut Context<Self>) -> Handled {
        self.0.push(slack_ended);
        Ok(())
    }
}

impl Handle<Dear> for Clerk {
    const BUDGET: Duration = millis(50);
    fn handle(&mut self, Dear(slack_ended): Dear, cx: &mut Context<Self>) -> Handled {
        cx.spend(millis(40));
        self.0.push(slack_ended);
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Delay {
    Pause,
    Restart,
    /// A long turn sets half of the timers.
    LongTurn,
}

fn runs_in_order(seed: u64, count: u64, delay: Delay, has_dear: bool) {
    let app =
        App::new().actor(ActorDef::<Clerk>::default().handles::<Plan>().handles::<Ring>().handles::<Dear>());
    let mut sim = Simulation::new(&app, "actors = [{ type = 'clerk', count = 1 }]", "").unwrap();
    let (clerk, rng, lasts) = (sim.find::<Clerk>("clerk/0"), &mut Rng::with_seed(seed), 500 + 3 * count);
    sim.run_for(millis(rng.u64(1000..1010)));
    let first = rng.u64(30..80);
    let draw = |ends: u64| {
        let slack = rng.u64(..ends - 20);
        (ends - slack, slack, rng.u8(..4) == 0, has_dear && rng.u8(..3) == 0)
    };
    let mut timers: Vec<_> = (0..count).map(|at| first + 3 * at).map(draw).collect();
    rng.shuffle(&mut timers);
    let rest = timers.split_off(if delay == Delay::LongTurn { count / 2 } else { count } as usize);
    assert!(sim.deliver(clerk, &Plan(timers, 0), control(1000).unbatched()).is_delivered());
    match delay {
        Delay::Pause => (0..3).for_each(|number| sim.world().pause(node(number))),
        Delay::Restart => (0..3).for_each(|number| sim.world().kill(node(number))),
        Delay::LongTurn => _ = sim.send(clerk, &Plan(rest, lasts), control(9000).unbatched()),
    }
    sim.run_for(millis(lasts));
    match delay {
        Delay::Pause => (0..3).for_each(|number| sim.world().resume(node(number))),
        Delay::Restart => (0..3).for_each(|number| sim.world().restart(NodeId(number))),
        Delay::LongTurn => {}
    }
    sim.run_for(secs(5));
    let Clerk(ends) = sim.state(clerk);
    assert_eq!(ends.len() as u64, count);
    let swapped = ends.windows(2).position(|pair| pair[0] > pair[1] + 1_000_000);
    assert_eq!(swapped, None, "seed {seed}, {count} timers, {delay:?}");
}

fn all_run_in_order(delay: Delay) {
    (0..60).for_each(|seed| runs_in_order(seed, 2 + seed % 12, delay, false));
    runs_in_order(0, 1500, delay, false);
    (0..60).for_each(|seed| runs_in_order(seed, 2 + seed % 12, delay, true));
    runs_in_order(0, 200, delay, true);
}

#[test]
fn after_a_pause() {
    all_run_in_order(Delay::Pause);
}

#[test]
fn after_a_restart() {
    all_run_in_order(Delay::Restart);
}

#[test]
fn after_a_long_turn_that_has_set_some_of_them() {
    all_run_in_order(Delay::LongTurn);
}
