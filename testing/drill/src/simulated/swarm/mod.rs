//! A search for broken promises. Each seed draws a small terminal, its traffic and a storm of faults.
//!
//! A seed passes if the checker finds no violation, and if everything sent in the calm after the storm is
//! on time. Each seed uses only some kinds of fault, since one kind can keep another from doing harm.

mod draw;
mod loads;
mod short;
mod storm;
mod wide;

use std::{
    fmt,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use rayon::prelude::*;
use strum::VariantArray;
use tidegate_check::Packed;
use tidegate_proto::Span;
use tidegate_scenario::Scenario;
use tidegate_sim::Rng;

use self::{
    loads::Load,
    short::Shortage,
    storm::{Blow, Storm},
    wide::Wide,
};
pub use self::{
    loads::{LOADS_FROM, MIXED_FROM},
    short::{SHORT_FROM, STARVED_FROM},
    wide::WIDE_FROM,
};
use super::stage::Stage;
use crate::report::Report;

/// Traffic must be on time this long after the last heal.
const REST_AFTER_HEAL: Duration = Duration::from_millis(500);
/// And this long after the last restart.
const REST_AFTER_RESTART: Duration = Duration::from_secs(3);

/// A gateway whose default stop failed in the storm stays tripped until it asks again, this much later.
const DEFAULT_STOP: Duration = Duration::from_millis(1_050);

/// Far less than a cluster file allows, so that seats change hands within a storm.
const REPLACE_AFTER: Span = Span::millis(100);

/// Any seed plus `n` times this is the same run with all its processes on `n` cores.
const SEEDS_PER_CORE: u64 = 10_000_000_000;

/// What one seed did.
#[derive(Debug)]
pub struct Trial {
    pub seed: u64,
    /// As a scenario file, without the faults.
    pub scenario: String,
    pub faults: Vec<String>,
    /// Empty if the seed passed.
    pub problems: Vec<String>,
    /// Absent if the run panicked.
    pub report: Option<Report>,
    /// What senders and handlers wrote down, undone turns included.
    pub records: Vec<Packed>,
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "seed {}: {}", self.seed, if self.problems.is_empty() { "passed" } else { "FAILED" })?;
        self.problems.iter().try_for_each(|problem| writeln!(f, "  {problem}"))
    }
}

/// Such seeds are several times slower, so only every sixth is one.
pub fn has_gateways(seed: u64) -> bool {
    seed % SEEDS_PER_CORE % 6 == 3
}

/// Runs one seed. It always does the same.
pub fn trial(seed: u64) -> Trial {
    let cores = seed / SEEDS_PER_CORE;
    let processors = if cores > 0 { format!("\n[processors]\ncores = {cores}\n") } else { String::new() };
    Trial { seed, ..trial_with(seed % SEEDS_PER_CORE, &processors) }
}

fn trial_with(seed: u64, processors: &str) -> Trial {
    if seed >= LOADS_FROM {
        let load = Load::draw(seed);
        let scenario = load.scenario(seed) + processors;
        let outcome = catch_unwind(|| bear(&scenario, &load));
        return judged(seed, scenario, Vec::new(), outcome);
    }
    let mut rng = Rng::with_seed(seed).fork();
    let on_nodes = Blow::VARIANTS.iter().copied().filter(|blow| !Blow::ON_GATEWAYS.contains(blow));
    let kinds = [2, 4, 8, on_nodes.clone().count()][rng.usize(..4)];
    let mut blows = rng.choose_multiple(on_nodes, kinds);
    let equipment = has_gateways(seed).then(|| draw::Equipment::draw(&mut rng));
    blows.extend(Blow::ON_GATEWAYS.into_iter().filter(|_| equipment.is_some() && rng.u32(..3) > 0));
    let restarts = blows.iter().any(|blow| blow.restarts());
    let rest = if restarts {
        REST_AFTER_RESTART
    } else if equipment.is_some() {
        REST_AFTER_HEAL + DEFAULT_STOP
    } else {
        REST_AFTER_HEAL
    };
    let (mut wide, short) = (Wide::draw(seed), Shortage::draw(seed));
    let rest = short.map_or(rest, |short| short.rest().max(rest));
    let rest = rest + wide.as_ref().map_or(Duration::ZERO, |wide| wide.quiet(equipment.is_some()));
    let scenario = draw::scenario(seed, &mut rng, rest, restarts, equipment)
        + &wide.as_mut().map(Wide::traffic).unwrap_or_default()
        + processors;
    wide.iter_mut().for_each(|wide| wide.fit(&scenario));
    let mut faults = Vec::from_iter(wide.as_ref().map(|wide| format!("{:?}", wide.settings)));
    faults.extend(short.as_ref().map(|short| format!("{short:?}")));
    let outcome =
        catch_unwind(AssertUnwindSafe(|| weather(&scenario, rng, &blows, (wide, short), &mut faults)));
    judged(seed, scenario, faults, outcome)
}

/// A run's problems, report and records.
type Ran = Result<(Vec<String>, Report, Vec<Packed>)>;

fn judged(seed: u64, scenario: String, faults: Vec<String>, outcome: std::thread::Result<Ran>) -> Trial {
    let (problems, report, records) = match outcome {
        Ok(Ok((problems, report, records))) => (problems, Some(report), records),
        Ok(Err(error)) => (vec![format!("could not run: {error:#}")], None, Vec::new()),
        Err(panic) => {
            let text =
                panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            (vec![format!("panicked: {}", text.unwrap_or_default())], None, Vec::new())
        }
    };
    Trial { seed, scenario, faults, problems, report, records }
}

/// Runs the seeds on every core, shows each to `watch` as it ends, and returns those that failed.
pub fn search(seeds: impl Iterator<Item = u64> + Send, watch: impl Fn(&Trial) + Sync) -> Vec<Trial> {
    let trials = seeds.par_bridge().map(trial).inspect(&watch);
    let mut failed: Vec<_> = trials
        .filter(|trial| !trial.problems.is_empty())
        .map(|trial| Trial { records: Vec::new(), ..trial })
        .collect();
    failed.sort_by_key(|trial| trial.seed);
    failed
}

fn bear(scenario: &str, load: &Load) -> Ran {
    let mut stage = Stage::new(&Scenario::parse("load", scenario)?, |_| {})?;
    let (report, records) = stage.finish();
    let best_effort =
        stage.world.nodes().filter_map(|node| stage.world.status(node)).map(|it| it.counters.waitlisted);
    let problems = [problems(&report, false), load.problems(&report, &records, best_effort.sum())].concat();
    Ok((problems, report, records))
}

fn weather(
    scenario: &str,
    mut rng: Rng,
    blows: &[Blow],
    (mut wide, short): (Option<Wide>, Option<Shortage>),
    log: &mut Vec<String>,
) -> Ran {
    let mut stage = Stage::new(&Scenario::parse("swarm", scenario)?, |setup| {
        setup.hardware.sync_latency = Span::micros(rng.i64(20..=500));
        setup.hardware.processors = short.and_then(Shortage::ample_processors).or(setup.hardware.processors);
        wide.iter().for_each(|wide| wide.adjust(&mut Arc::make_mut(&mut setup.cluster).settings));
        if blows.contains(&Blow::Absence) {
            // A healthy node is heard only once a tick, and must keep its seats.
            let settings = &mut Arc::make_mut(&mut setup.cluster).settings;
            settings.replace_after = REPLACE_AFTER.max(settings.tick * 5);
        }
    })?;
    let before = stage.world.footprint().without_clients();
    let start = stage.measured().start;
    stage.world.run_to(start);
    wide.iter_mut().for_each(|wide| wide.invite(&mut stage));
    short.iter().for_each(|short| short.begin(&mut stage));
    Storm::new(&mut stage, rng, blows, start + draw::STORM.into(), log).rage();
    short.iter().for_each(|short| short.end(&mut stage));
    let (report, records) = stage.finish();
    let mut problems = problems(&report, wide.as_ref().is_none_or(Wide::keeps_pace));
    problems.extend(wide.and_then(|wide| wide.leak(&mut stage, &before)));
    Ok((problems, report, records))
}

fn problems(report: &Report, is_calm_judged: bool) -> Vec<String> {
    let verdict = &report.verdict;
    let mut problems = Vec::new();
    for (violation, &count) in verdict.violations.iter().filter(|(_, count)| **count > 0) {
        let example = verdict.examples.get(violation).and_then(|examples| examples.first());
        problems.push(format!("{violation} ({count}): {}", example.map_or("", String::as_str)));
    }
    if verdict.unanswered_actors > 0 {
        problems.push(format!("no recovery: {} actors never answered", verdict.unanswered_actors));
    }
    for (name, traffic) in
        verdict.traffic.iter().filter(|(name, _)| is_calm_judged && name.starts_with(draw::CALM))
    {
        if let Some(late) = traffic.brakes.as_ref().and_then(|brakes| brakes.late_brakes.first()) {
            problems.push(format!("no recovery: not braked: {late}"));
        }
        if traffic.on_time < traffic.valid {
            let (on_time, valid, reasons) = (traffic.on_time, traffic.valid, &traffic.reasons);
            problems.push(format!("no recovery: {name} had {on_time} of {valid} on time; {reasons:?}"));
        }
    }
    problems
}
