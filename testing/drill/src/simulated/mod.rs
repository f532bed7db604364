//! Drills in the seeded simulator: a scenario file as it is written, or a swarm of random ones.

mod counts;
mod meter;
mod stage;
pub mod swarm;

use std::{path::Path, time::Duration};

use anyhow::Result;
use tidegate_check::{FileSink, Sink};
use tidegate_proto::{NodeId, Span};
use tidegate_scenario::{Effect, Incident, Scenario, Step};
use tidegate_sim::Backup;

pub use self::counts::{Counts, count};
use self::stage::Stage;
use crate::{progress::Progress, real::scratch, report::Report};

/// Usage is read, and progress shown, this often.
const READ_EVERY: Span = Span::millis(250);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cue {
    Read,
    CopyDisks(usize),
    Backup,
    Step(Step),
}

/// Runs the scenario in virtual time. The same scenario and seed give the same report.
/// The records are kept in `record`, which must be new or empty.
pub fn run(scenario: &Scenario, record: Option<&Path>) -> Result<Report> {
    Ok(play(scenario, record, &[])?.0)
}

/// Likewise, while an operator begins a backup at each of these times after the warm-up. Also gives those backups.
pub fn run_with_backups(scenario: &Scenario, starts: &[Duration]) -> Result<(Report, Vec<Backup>)> {
    play(scenario, None, starts)
}

fn play(
    scenario: &Scenario,
    record: Option<&Path>,
    backup_starts: &[Duration],
) -> Result<(Report, Vec<Backup>)> {
    scratch::ensure_checkable(scenario)?;
    record.map_or(Ok(()), scratch::ensure_unused)?;
    let mut progress = Progress::new(scenario);
    let mut stage = Stage::new(scenario, |_| {})?;
    let (start, mut incidents) = (stage.measured().start, scenario.incidents());
    progress.run_from(start.0);
    let mut backups = Vec::new();
    for (after, cue) in cues(scenario, &incidents, backup_starts) {
        stage.world.run_to(start + after);
        match cue {
            Cue::Read => {
                stage.read_meters();
                progress.at(stage.world.now().0);
            }
            Cue::CopyDisks(index) => {
                for node in incidents[index].nodes(|| stage.busiest()) {
                    stage.older_disks.insert((index, node), stage.world.copy_disk(NodeId(node)));
                }
            }
            Cue::Backup => backups.push(stage.begin_backup()),
            Cue::Step(Step::Begin(index)) => {
                let (effect, nodes) = (incidents[index].effect, incidents[index].nodes(|| stage.busiest()));
                progress.struck(effect, &nodes);
                stage.begin(index, effect, nodes);
            }
            Cue::Step(Step::End(index)) => stage.end(index),
        }
    }
    let (report, records) = stage.finish();
    if let Some(dir) = record {
        let sink = FileSink::create(dir)?;
        records.into_iter().for_each(|record| sink.append(record));
    }
    Ok((report, backups.iter().map(|it| it.take()).collect()))
}

/// In order, each with its time after the end of the warm-up.
fn cues(scenario: &Scenario, incidents: &[Incident], backup_starts: &[Duration]) -> Vec<(Span, Cue)> {
    let (warmup, duration) = (Span::from(scenario.warmup), Span::from(scenario.duration));
    let readings = (-warmup.0 / READ_EVERY.0..=duration.0 / READ_EVERY.0).map(|count| READ_EVERY * count);
    let mut cues: Vec<_> = readings.chain([duration]).map(|at| (at, Cue::Read)).collect();
    for (index, incident) in incidents.iter().enumerate() {
        if let Effect::StaleDisk { age } = incident.effect {
            cues.push((Span::from(incident.at) - Span::from(age), Cue::CopyDisks(index)));
        }
    }
    cues.extend(Step::all(incidents).into_iter().map(|(at, step)| (at.into(), Cue::Step(step))));
    cues.extend(backup_starts.iter().map(|&at| (at.into(), Cue::Backup)));
    cues.sort();
    cues
}
