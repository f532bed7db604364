//! Random rules under random traffic and faults: none is broken, and none holds a message for no reason.
//!
//! `SEEDS=0..2000` chooses the runs.

mod books;
mod cases;
mod cast;
mod edited;
mod judge;
mod machines;
mod queues;
mod record;
mod restarts;
mod restores;
mod spec;
mod stage;
mod swarm;
mod swarm_of_alarms;
mod swarm_of_edits;
mod swarm_of_restarts;
mod swarm_of_sets;
mod trial;
mod zones;

use std::{
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Mutex,
};

use books::Books;
use judge::{History, whereabouts};
use record::{Run, Tally, Way, check};
use spec::{Shape, Spec};
use stage::*;
use tidegate_proto::{rules::Rules, *};
use tidegate_sim::Rng;
use trial::Trial;

const STORM: Span = Span::secs(3);
const PROBES: usize = 60;

fn located(runs: &[Run], history: &[Run], calm: Span) -> Vec<Run> {
    let moves = |run: &&Run| run.is(JOIN) || run.is(LEAVE) || run.kind == JOINED.0;
    let steps: Vec<Run> = history.iter().filter(moves).copied().collect();
    runs.iter().map(|run| Run { inside: whereabouts(&steps, run, calm), ..*run }).collect()
}

/// Only clients send. After the storm they send one operation at a time, so that only a rule can be in its way.
fn probed(seed: u64, roaming: bool, tally: &mut Tally) {
    let specs = spec::draw(&mut Rng::with_seed(seed), roaming);
    let _context = Context(spec::text(&specs));
    let mut trial = Trial::new(seed, spec::compile(&specs).unwrap());
    trial.traffic(&specs, if roaming { STORM * 2 } else { STORM }, true);
    trial.recover();
    trial.world.run_for(Span::secs(4));
    let set_alarms = [0, 1].map(|zone| trial.post_as(0, Way::Broadcast(zone), vec![(0, ALARM, 0)], (0, 100)));
    trial.world.run_for(Span::millis(200));
    let calm = trial.world.now();
    let probe = |_| {
        let probe = trial.send_any(&specs, Span::millis(40));
        trial.world.run_for(Span::millis(55));
        probe
    };
    let probes: Vec<_> = (0..PROBES).map(probe).collect();
    let record = trial.finish();
    let runs = record.turns();
    // Where a call-off may have come too late for a leave, the contract allows either, and the alarm says which.
    let answered =
        |actor, zone: usize| runs.iter().any(|run| (run.actor, run.note) == (actor, set_alarms[zone] as u32));
    let locate = |some: &[Run]| {
        let mut some = located(some, &runs, calm);
        for run in some.iter_mut().filter(|run| run.started >= calm) {
            for (zone, inside) in run.inside.iter_mut().enumerate() {
                let is_member = answered(run.actor, zone);
                assert_eq!(*inside.get_or_insert(is_member), is_member, "a{} and zone {zone}", run.actor);
            }
        }
        some
    };
    let runs = locate(&runs);
    Books::new(&record, &runs).check(tally);
    for spec in &specs {
        assert_eq!(History { runs: &runs }.violation(spec), None, "r{} was broken", spec.number);
        for run in runs.iter().filter(|run| spec.constrains(run)) {
            let is_newcomer = spec.zone.is_some_and(|zone| !founds(zone, run.actor));
            *tally
                .entry(if is_newcomer { "turns of newcomers" } else { "constrained turns" })
                .or_default() += 1;
        }
    }
    let told = |run: &Run| Run { opened_nothing: record.reports_lost_opening(run), ..*run };
    let heeded: Vec<Run> = runs.iter().map(told).collect();
    for probe in probes.iter().map(|probe| locate(probe)) {
        let before: Vec<Run> = heeded.iter().filter(|run| run.started < probe[0].started).copied().collect();
        let history = History { runs: &before };
        let whole = |spec: &Spec| {
            matches!(spec.shape, Shape::Gathered { .. })
                && spec.scope.iter().eq(probe.iter().map(|run| &run.actor))
                && probe.iter().all(|run| spec.binds(run) == Some(true))
        };
        if specs.iter().all(|spec| whole(spec) || probe.iter().all(|b| history.clearly_allows(spec, b, calm)))
        {
            let outcome = trial.outcome(probe[0].note as usize);
            let is_delivered = matches!(outcome, Outcome::Delivered(_));
            check!(tally, "what is permitted is delivered", is_delivered, "{probe:?} is {outcome:?}");
        }
    }
}

/// Printed if a trial fails.
struct Context(String);

impl Drop for Context {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.0);
        }
    }
}

fn seeds() -> Range<u64> {
    let Ok(seeds) = std::env::var("SEEDS") else { return 0..40 };
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Runs every seed, or until ten have failed, and names those that did.
fn trials(trial: impl Fn(u64, &mut Tally) + Sync) -> Tally {
    let (seeds, sum, failed) = (Mutex::new(seeds()), Mutex::new(Tally::new()), Mutex::new(Vec::new()));
    let next = || seeds.lock().unwrap().next().filter(|_| failed.lock().unwrap().len() < 10);
    let work = || {
        while let Some(seed) = next() {
            let mut tally = Tally::new();
            if catch_unwind(AssertUnwindSafe(|| trial(seed, &mut tally))).is_err() {
                eprintln!("That was SEEDS={seed}..{}", seed + 1);
                failed.lock().unwrap().push(seed);
            }
            tally
                .into_iter()
                .for_each(|(name, count)| *sum.lock().unwrap().entry(name).or_default() += count);
        }
    };
    rayon::scope(|scope| (0..rayon::current_num_threads()).for_each(|_| scope.spawn(|_| work())));
    let sum = sum.into_inner().unwrap();
    println!("{sum:#?}");
    assert_eq!(failed.into_inner().unwrap(), [], "these seeds failed");
    sum
}

#[test]
fn random_rules_hold_under_random_faults() {
    let tally = trials(|seed, tally| probed(seed, false, tally));
    assert!(tally.contains_key("constrained turns") && tally.contains_key("what is permitted is delivered"));
}

#[test]
fn random_rules_hold_for_actors_that_join_and_leave_their_scopes() {
    let tally = trials(|seed, tally| probed(seed, true, tally));
    assert!(tally.contains_key("turns of newcomers") && tally.contains_key("what is permitted is delivered"));
}

/// The forms that the judge finds broken when no rule is enforced. With `roaming`, only at newcomers.
fn catches_every_form(roaming: bool) {
    let mut caught = std::collections::HashSet::new();
    for seed in 0..200 {
        let specs = spec::draw(&mut Rng::with_seed(seed), roaming);
        let mut trial = Trial::new(seed, Rules::default());
        trial.traffic(&specs, STORM, true);
        let runs = trial.finish().turns();
        let mut runs = located(&runs, &runs, trial.world.now());
        for run in &mut runs {
            (0..2).filter(|&zone| founds(zone, run.actor)).for_each(|zone| run.inside[zone as usize] = None);
        }
        let history = History { runs: &runs };
        let judged = specs.iter().filter(|spec| spec.zone.is_some() == roaming);
        let broken = judged.filter(|spec| history.violation(spec).is_some());
        caught.extend(broken.map(|spec| std::mem::discriminant(&spec.shape)));
        if caught.len() == spec::SHAPES {
            return;
        }
    }
    panic!("it caught only {caught:?}");
}

#[test]
fn the_judge_catches_every_form_when_it_is_not_enforced() {
    catches_every_form(false);
}

#[test]
fn the_judge_catches_every_form_when_it_is_not_enforced_for_newcomers() {
    catches_every_form(true);
}
