//! Random timers under random rules and faults. `SEEDS=0..1000` tries more.

use fastrand::Rng;
use tidegate::{NodeId, Span, prelude::*};

use crate::site::*;

const KINDS: [&str; 4] = ["permit", "revoke", "drive", "park"];

fn draw_rules(rng: &mut Rng) -> String {
    let gathers = rng.u8(..4) == 0;
    let (first, second) = (rng.bool() && !gathers, rng.bool() && !gathers);
    let optional = [
        format!(
            "requires = [{{ message = 'drive', after = 'permit', within = '300ms', revoked_by = 'revoke', once = {}, shared = {first} }}]",
            rng.bool()
        ),
        format!(
            "separation = [{{ message = 'park', after = 'drive', at_least = '80ms', shared = {second} }}]"
        ),
        "deadline = [{ message = 'drive', within = '120ms' }]".into(),
        "window = [{ message = 'revoke', not_before = '60ms' }]".into(),
    ];
    let mut rules: Vec<_> = optional.into_iter().filter(|_| rng.bool()).collect();
    rules.extend(gathers.then(|| "atomic = [{ members = ['park', 'park'], within = '60ms' }]".into()));
    rules.push("interlock = [{ message = 'drive', after = 'stop', until = 'resume' }]".into());
    rules.push(
        "demand = [{ after = 'permit', expect = 'permit', within = '400ms', \
         otherwise = { send = 'stop', to = 'machine/0', deadline = '20ms' } }]"
            .into(),
    );
    rules.join("\n")
}

fn strike(site: &mut Site, rng: &mut Rng) {
    let (number, lasts) = (rng.u32(..3), Span::millis(rng.i64(5..1500)));
    let world = site.sim.world();
    let over = world.now() + lasts;
    match rng.u8(..5) {
        0 if world.is_running(node(number)) => {
            world.kill(node(number));
            world.at(over, move |world| world.restart(NodeId(number)));
        }
        1 => {
            let cut = world.partition([node(number)]);
            world.at(over, move |world| world.heal(cut));
        }
        2 => world.pause_in_job(NodeId(number), rng.u32(1..6), lasts),
        3 => world.stall_disk(NodeId(number), lasts),
        _ => site.defects.set(["permit", "drive", "stop", "tick", "outcome"][rng.usize(..5)], rng.u32(1..4)),
    }
}

fn trial(seed: u64) -> [usize; 2] {
    let mut rng = Rng::with_seed(seed);
    let rules = draw_rules(&mut rng);
    let mut site = Site::new(&rules);
    (0..3).for_each(|machine| site.run(machine, &[Step::Every(100)]));
    for _ in 0..200 {
        let to = site.at[rng.usize(..3)];
        match rng.u8(..20) {
            0 => strike(&mut site, &mut rng),
            1 => _ = site.sim.send(to, &Stop {}, safety()),
            2..5 => _ = site.sim.send(to, &Resume {}, safety()),
            _ => {
                let timer = later(KINDS[rng.usize(..4)], rng.u64(..200), rng.u64(..100), &[Step::Command]);
                site.sim.send(to, &Chat { steps: vec![timer] }, control(100));
            }
        }
        site.sim.run_for(micros(rng.u64(..30_000)));
    }
    (0..3).for_each(|number| site.sim.world().cancel_pause_in_job(NodeId(number)));
    site.sim.run_for(secs(10));
    let ticks = [0, 1, 2].map(|machine| site.state(machine).count("tick"));
    site.sim.run_for(millis(300));
    let mut totals = [0; 2];
    for (number, before) in ticks.into_iter().enumerate() {
        let (machine, context) = (site.state(number), format!("seed {seed}, machine {number}:\n{rules}"));
        let ends = |(is_timer, outcome): &&(bool, Outcome)| match outcome {
            Outcome::Missed(Reason::HandlerFailed(_)) => false,
            Outcome::Missed(_) | Outcome::Refused(_) => *is_timer,
            _ => false,
        };
        let (ran, missed) = (machine.timers_run as usize, machine.reports.iter().filter(ends).count());
        assert_eq!(ran + missed, machine.timers_set as usize, "a timer has not ended once: {context}");
        assert!(machine.count("tick") > before, "a periodic timer has ended: {context}");
        assert!(!machine.drove_while_stopped, "{context}");
        totals = [totals[0] + ran, totals[1] + missed];
    }
    totals
}

#[test]
fn every_timer_ends_once_in_a_turn_or_a_report() {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..40".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is like 0..1000");
    let totals: Vec<_> = (first.parse().unwrap()..end.parse().unwrap()).map(trial).collect();
    assert!([0, 1].into_iter().all(|end| totals.iter().any(|it| it[end] > 0)), "both ends must be reached");
}
