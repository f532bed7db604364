//! A drill on one machine, with each node and client a process of its own.

pub(crate) mod conductor;
mod cores;
mod disks;
pub(crate) mod fleet;
mod loopback;
mod onlookers;
pub(crate) mod orders;
pub(crate) mod party;
mod process;
pub(crate) mod scratch;
pub(crate) mod stalls;

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    path::Path,
};

use anyhow::{Context, Result, bail};
pub(crate) use loopback::PORTS_PER_NODE;
pub use party::serve;
pub use process::PARTY_SUBCOMMAND;
use tidegate::observe::{LiveOptions, Server, Watcher};
use tidegate_check::{Plan, Run};
use tidegate_node::link::NodeKeys;
use tidegate_scenario::Scenario;

use self::{
    conductor::Conductor, fleet::Fleet, loopback::Block, onlookers::Onlookers, orders::Stage,
    scratch::Scratch,
};
use crate::report::{Mode, Report};

pub(crate) const SECOND: i64 = 1_000_000_000;
/// How long a cluster may take to start, to recover after the last fault, or to give its final state.
const PATIENCE: i64 = 30 * SECOND;
const PATIENCE_PER_NODE: i64 = SECOND / 10;
/// From the choice of the start time to the start, for the clients to tell every actor.
const NOTICE: i64 = SECOND / 2;
const NOTICE_PER_NODE: i64 = SECOND / 400;

/// Long enough for two samples of each process.
pub(crate) const IDLE: i64 = 7 * SECOND / 2;

/// Where a drill keeps its files.
#[derive(Clone, Copy, Debug, Default)]
pub struct Places<'a> {
    /// The nodes' data goes into a directory inside this one, which is removed afterwards.
    pub data: Option<&'a Path>,
    /// The records and the processes' logs are kept here.
    pub record: Option<&'a Path>,
}

/// The live page of a drill.
#[derive(Clone, Debug)]
pub struct Show {
    pub page: LiveOptions,
    /// Whether the drill also reads the page, every node's metrics and the cluster's status all the time.
    pub onlookers: bool,
}

pub(crate) fn ensure_no_processors(scenario: &Scenario) -> Result<()> {
    if scenario.processors.is_some() {
        bail!("[processors] needs --virtual; confine real processes with `taskset` instead");
    }
    Ok(())
}

/// Runs the scenario and checks it. The program that calls this must [`serve`] when it is started
/// with [`PARTY_SUBCOMMAND`].
pub fn run(scenario: &Scenario, places: Places, show: Option<Show>) -> Result<Report> {
    ensure_no_processors(scenario)?;
    scratch::ensure_checkable(scenario)?;
    let plan = Plan::new(scenario)?;
    places.record.map_or(Ok(()), scratch::ensure_unused)?;
    let data = Scratch::inside(places.data.unwrap_or(scratch::DISK.as_ref()))?;
    let records = Scratch::inside(&scratch::place_for_records(scenario, 1))?;
    let block = Block::reserve()?;
    let stage = Stage {
        scenario: scenario.clone(),
        addresses: (0..scenario.cluster.nodes).map(|node| block.address(node)).collect(),
        keys: NodeKeys::generate(),
        data: data.path().into(),
        records: records.path().into(),
        serves_metrics: show.as_ref().is_some_and(|show| show.onlookers),
    };
    let page = show.map(|show| anyhow::Ok(show.page.serve(watcher(&stage)?)?)).transpose()?;
    let look_on =
        |page: &Server| anyhow::Ok(Onlookers::start(watcher(&stage)?, stage.addresses.clone(), page));
    let onlookers = page.as_ref().filter(|_| stage.serves_metrics).map(look_on).transpose()?;
    let fleet = Fleet::new(stage, &scenario.parties().collect::<Vec<_>>())?;
    let mut conductor = Conductor::new(fleet, Box::new(|_| Ok(())))?;
    let played = play(&mut conductor, &plan);
    let watched = onlookers.map(Onlookers::finish);
    // So the page keeps its last picture of a running cluster.
    drop(page);
    conductor.fleet.stop();
    // Also after a failure, when the logs are needed most.
    places.record.map_or(Ok(()), |dir| scratch::keep(records.path(), dir))?;
    let (run, ready_after, notes) = played?;

    conductor.progress.doing("checking the records");
    let verdict =
        tidegate_check::check_dir(&plan, &run, records.path()).context("cannot read the records")?;
    let mode = Mode::Real { data_file_system: scratch::file_system(data.path())? };
    let mut report = Report::new(scenario, mode, verdict, &conductor.fleet.usage);
    report.ready_after_s = Some(ready_after as f64 / SECOND as f64);
    report.crashes = std::mem::take(&mut conductor.fleet.crashes);
    report.notes.extend(notes.into_iter().chain(watched));
    Ok(report)
}

fn watcher(stage: &Stage) -> Result<Watcher> {
    let layout = keelhaven::layout(&stage.scenario, |node| stage.addresses[node as usize])?;
    let key = stage.keys.own_client_key("the live page")?;
    Ok(Watcher::start(&layout, key)?)
}

/// Also gives how long the cluster took to become ready, and the notes.
fn play(conductor: &mut Conductor, plan: &Plan) -> Result<(Run, i64, Vec<String>)> {
    let (began, nodes) = (host_now(), i64::from(plan.scenario.cluster.nodes));
    let patience = PATIENCE + nodes * PATIENCE_PER_NODE;
    if let Some(laggards) = conductor.muster("starting the cluster", began + patience)? {
        bail!("the cluster did not become ready: {laggards}");
    }
    let ready_after = host_now() - began;
    if plan.scenario.terminal.gateways {
        conductor.idle(host_now() + IDLE)?;
    }
    let epoch = host_now() + NOTICE + nodes * NOTICE_PER_NODE;
    conductor.fleet.set_epoch(epoch);
    let faults = conductor.perform(plan.scenario.incidents())?;
    conductor.wait(epoch + plan.drained())?;
    let notes = conductor.finish(host_now() + patience, host_now() + 2 * patience)?;
    Ok((Run { epoch, faults }, ready_after, notes))
}

/// The host's monotonic clock, which no injected fault touches.
pub(crate) fn host_now() -> i64 {
    tidegate_node::host_now().0
}

/// Other hosts may reach this one at an address that is none of its own. Loopback stays private.
pub(crate) fn listen_on(known_as: IpAddr) -> IpAddr {
    match known_as {
        _ if known_as.is_loopback() => known_as,
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    }
}
