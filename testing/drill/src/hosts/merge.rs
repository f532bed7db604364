//! Makes one report from the hosts' results.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tidegate_check::{FaultEvent, MILLISECOND, Plan};
use tidegate_scenario::{Effect, Party};

use super::{HostResult, journal, list::parties_of, planned_faults, planned_run};
use crate::report::{Mode, Report};

const NOTES_MAX: usize = 10;

/// `outside` is a file of `[[fault]]` tables that says what was done to the hosts from outside.
pub fn merge(results: &[PathBuf], outside: Option<&Path>) -> Result<Report> {
    let results = load(results)?;
    let HostResult { ref scenario, epoch, hosts, .. } = *results.first().context("there are no results")?;
    let plan = Plan::new(scenario)?;
    let mut run = planned_run(&plan, epoch);
    if let Some(path) = outside {
        run.faults.extend(planned_faults(&plan, &scenario.with_faults_of(path)?, epoch));
    }
    run.faults.extend(results.iter().flat_map(outages));
    run.faults.sort_by_key(|fault| fault.from);

    let whole = results.iter().filter(|result| !result.journal.may_have_lost_records);
    let whole: BTreeSet<_> = whole.map(|result| result.index).collect();
    let lost: Vec<_> = (0..hosts).filter(|host| !whole.contains(host)).collect();
    // Two hosts may be wrong in opposite directions.
    let mut errors: Vec<_> = results.iter().map(|result| result.journal.clock_error).collect();
    errors.sort_unstable();
    let clock_error: i64 = errors.iter().rev().take(2).sum();
    let digests: Vec<_> = results.iter().map(|result| result.digest.clone()).collect();
    let (verdict, weaker) = tidegate_check::merge(&plan, &run, &digests, clock_error, lost.is_empty());

    let file_systems: BTreeSet<_> = results.iter().map(|result| result.data_file_system.as_str()).collect();
    let mode = Mode::Hosts {
        hosts,
        data_file_system: Vec::from_iter(file_systems).join(" and "),
        clock_error_ms: clock_error as f64 / MILLISECOND as f64,
    };
    let usage = results.iter().flat_map(|result| result.journal.usage.clone()).collect();
    let mut report = Report::new(scenario, mode, verdict, &usage);
    report.crashes = results.iter().flat_map(|result| result.journal.crashes.clone()).collect();
    report.notes.extend(weaker);
    report.hosts_without_records = lost;
    let notes: Vec<_> = results.iter().flat_map(|result| &result.journal.notes).collect();
    report.notes.extend(notes.iter().take(NOTES_MAX).map(|&note| note.clone()));
    report
        .notes
        .extend((notes.len() > NOTES_MAX).then(|| format!("the hosts made {} notes in all", notes.len())));
    Ok(report)
}

/// Writes the [tables of stops](tidegate_check::write_timeline) into `dir`, and each process's counters beside them.
pub fn write_timeline(results: &[PathBuf], dir: &Path) -> Result<()> {
    let results = load(results)?;
    let first = results.first().context("there are no results")?;
    let plan = Plan::new(&first.scenario)?;
    let run = planned_run(&plan, first.epoch);
    let usage = results.iter().flat_map(|result| &result.journal.usage);
    let counters: BTreeMap<_, _> = usage.map(|(party, usage)| (party.to_string(), &usage.counts)).collect();
    fs::create_dir_all(dir)?;
    fs::write(dir.join("counters.json"), serde_json::to_vec(&counters)?)?;
    let digests: Vec<_> = results.into_iter().map(|result| result.digest).collect();
    Ok(tidegate_check::write_timeline(&plan, &run, &digests, dir)?)
}

/// In order of host, and all of one drill.
fn load(paths: &[PathBuf]) -> Result<Vec<HostResult>> {
    let mut results = BTreeMap::<u32, HostResult>::new();
    for path in paths {
        let result: HostResult = journal::load(path)?;
        let is_same = |it: &HostResult| {
            (&it.scenario, it.epoch, it.hosts) == (&result.scenario, result.epoch, result.hosts)
        };
        let (file, index) = (path.display(), result.index);
        ensure!(
            results.values().take(1).all(is_same),
            "{file} is from another drill than {}",
            paths[0].display()
        );
        ensure!(results.insert(index, result).is_none(), "{file} is a second result of host {index}");
    }
    Ok(results.into_values().collect())
}

/// While the drill was not running on a host, neither were its nodes, clients and gateways.
fn outages(result: &HostResult) -> Vec<FaultEvent> {
    let (mut nodes, mut clients, mut gateways) = (Vec::new(), Vec::new(), Vec::new());
    for party in parties_of(result.index, result.hosts, &result.scenario) {
        match party {
            Party::Node(node) => nodes.push(node),
            Party::Client(zone) => clients.push(result.scenario.nodes_of(zone).start),
            Party::Gateways { home, .. } => gateways.push(home),
        }
    }
    let struck = [(Effect::Kill, nodes), (Effect::KillClient, clients), (Effect::KillGateway, gateways)];
    let events = result.journal.outages.iter().flat_map(|outage| {
        struck.clone().map(|(effect, nodes)| FaultEvent {
            effect,
            nodes,
            from: outage.start,
            until: outage.end,
        })
    });
    events.filter(|event| !event.nodes.is_empty()).collect()
}
