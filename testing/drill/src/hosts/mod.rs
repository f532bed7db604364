//! A drill across hosts.
//!
//! Nobody is in charge. Each host works out its own part from the scenario, the host list and the
//! start time, and leaves a small result for [`merge`]. Besides the runtime's own traffic, hosts only
//! ask each other the time and send pulses.

mod audit;
mod clock;
mod journal;
mod list;
mod merge;
mod pulse;

use std::{
    cell::RefCell,
    fs,
    net::{SocketAddr, UdpSocket},
    ops::Range,
    path::{Path, PathBuf},
    thread,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
pub use merge::{merge, write_timeline};
use serde::{Deserialize, Serialize};
use tidegate_check::{Chain, Digest, Event, FaultEvent, FileSink, MILLISECOND, Plan, Run, Sink, nanos};
use tidegate_node::link::NodeKeys;
use tidegate_scenario::{Incident, Party, Scenario};

use self::{
    clock::{ClockLink, Offset},
    journal::Journal,
    list::{Hosts, parties_of},
    pulse::Pulses,
};
use crate::real::{
    IDLE, Places, SECOND, conductor::Conductor, fleet::Fleet, host_now, listen_on, orders::Stage, scratch,
    stalls::authors_in,
};

/// No host can know when the others have collected the final state, so all stay up for this long.
const LINGER: i64 = 15 * SECOND;
/// Ready or not, clients tell their actors of the start this long before it.
const NOTICE: i64 = SECOND;
const LATEST_START: i64 = 3600 * SECOND;
/// How long a host waits for another to tell it the time before it starts its nodes.
const FIRST_ANSWER: i64 = SECOND;
/// The error that is assumed of a wall clock, for as long as no other host answers.
const WALL_CLOCK_DOUBT: i64 = 250 * MILLISECOND;
const KEEP_TIME_EVERY: i64 = SECOND / 2;
/// The most that the drill's clock is moved at once while traffic runs.
const SLEW: i64 = 50_000;
const JOURNAL_FILE: &str = "journal";

/// This host's place in the drill. All hosts must agree on everything but `index`.
#[derive(Clone, Copy, Debug)]
pub struct Seat<'a> {
    /// Host names, or a file of them.
    pub hosts: &'a str,
    pub index: u32,
    /// The first UDP port on each host.
    pub port: u16,
    /// A node key file.
    pub keys: &'a Path,
    /// When the warm-up starts, in seconds since 1970.
    pub start: u32,
}

#[derive(Serialize, Deserialize)]
struct HostResult {
    scenario: Scenario,
    epoch: i64,
    hosts: u32,
    index: u32,
    data_file_system: String,
    journal: Journal,
    digest: Digest,
}

/// Plays this host's part, and writes its result. After a crash, the same call rejoins the drill.
pub fn run(scenario: &Scenario, seat: Seat, places: Places, result: &Path) -> Result<()> {
    crate::real::ensure_no_processors(scenario)?;
    let (plan, hosts) = (Plan::new(scenario)?, Hosts::new(seat.hosts, seat.port, scenario)?);
    ensure!(seat.index < hosts.count(), "--index must be from 0 to {}", hosts.count() - 1);
    let (keys, epoch) = (NodeKeys::load(seat.keys)?, i64::from(seat.start) * SECOND);
    let (wall_offset, over) = (wall_offset()?, epoch + plan.drained() + LINGER);
    let lead = epoch - (host_now() + wall_offset);
    places.record.map_or(Ok(()), scratch::ensure_unused)?;

    // Only one process can hold this address, so no two drills share a directory.
    let name = format!("tidegate-drill-{}-{}", seat.start, hosts.clock_addresses()[seat.index as usize]);
    let data = places.data.unwrap_or(scratch::DISK.as_ref()).join(format!("{name}-data"));
    let records = scratch::existing(&name)
        .unwrap_or_else(|| scratch::place_for_records(scenario, hosts.count()).join(&name));
    let journal_path = records.join(JOURNAL_FILE);
    let earlier: Option<Journal> = journal_path.exists().then(|| journal::load(&journal_path)).transpose()?;
    // A host that rejoins needs no wall clock, and its own may have been stepped meanwhile.
    if earlier.is_none() {
        ensure!(lead < LATEST_START, "--start is over an hour away; give it in seconds since 1970");
        ensure!(epoch - lead < over, "--start is so long ago that the drill is over");
    }
    let mut journal = earlier.unwrap_or(Journal { may_have_lost_records: lead < 0, ..Journal::default() });
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let known = journal.resume_in(&boot);
    let defined = (seat.index == 0 && lead > 0).then(|| Offset::exactly(wall_offset));
    let link = link_clocks(&hosts, seat, &keys, known.or(defined))?;
    for dir in [&data, &records] {
        fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
    }

    let stage = Stage {
        serves_metrics: false,
        scenario: scenario.clone(),
        addresses: hosts.node_addresses(),
        keys,
        data: data.clone(),
        records: records.clone(),
    };
    let parties = parties_of(seat.index, hosts.count(), scenario);
    link.carry(pulses(&stage, &parties, hosts.next_in_zone(seat.index, scenario))?);
    let mut fleet = Fleet::new(stage.clone(), &parties)?;
    (fleet.usage, fleet.crashes) = (journal.usage.clone(), journal.crashes.clone());
    fleet.set_true_offset(link.offset().map_or(wall_offset, Offset::middle));
    if fleet.now() > epoch {
        journal.outages.push(journal.alive_at.max(epoch)..fleet.now());
    }
    let keeper =
        RefCell::new(Keeper { link, wall_offset, boot, epoch, steps: Vec::new(), journal, journal_path });
    let mut conductor = Conductor::new(fleet, Box::new(|fleet| keeper.borrow_mut().tick(fleet)))?;
    let notes = play(&mut conductor, &plan, epoch)?;
    let auditor = audit::start(&stage, &parties, conductor.fleet.true_offset())?;
    conductor.wait(over)?;
    drop(auditor);
    // The records are about to be read and removed.
    keeper.borrow().link.carry(Pulses { to: None, note_stall: Box::new(drop) });
    conductor.fleet.stop();
    keeper.borrow_mut().save(&conductor.fleet)?;

    conductor.progress.doing("digesting the records");
    let mut journal = keeper.borrow().journal.clone();
    journal.notes.extend(notes);
    let digest =
        tidegate_check::digest_dir(&plan, &planned_run(&plan, epoch), &keeper.borrow().steps, &records)?;
    let (scenario, data_file_system) = (scenario.clone(), scratch::file_system(&data)?);
    let (hosts, index) = (hosts.count(), seat.index);
    journal::save(&HostResult { scenario, epoch, hosts, index, data_file_system, journal, digest }, result)?;
    places.record.map_or(Ok(()), |dir| scratch::keep(&records, dir))?;
    let remove =
        |dir: &Path| fs::remove_dir_all(dir).with_context(|| format!("cannot remove {}", dir.display()));
    remove(&data).and(remove(&records))
}

fn wall_offset() -> Result<i64> {
    Ok(nanos(SystemTime::UNIX_EPOCH.elapsed().context("the wall clock is before 1970")?) - host_now())
}

fn link_clocks(hosts: &Hosts, seat: Seat, keys: &NodeKeys, known: Option<Offset>) -> Result<ClockLink> {
    let mut others = hosts.clock_addresses();
    let own = others.remove(seat.index as usize);
    let socket = UdpSocket::bind((listen_on(own.ip()), own.port()))
        .with_context(|| format!("cannot listen on UDP {own}; is this host's part already running?"))?;
    let key =
        blake3::derive_key("tidegate drill clock 1", &postcard::to_stdvec(&(keys.current()?, seat.start))?);
    let (link, limit) = (ClockLink::start(socket, others, key, known), host_now() + FIRST_ANSWER);
    while link.offset().is_none() && host_now() < limit {
        thread::sleep(Duration::from_millis(10));
    }
    Ok(link)
}

/// A stall of this host's link is one of each of its processes.
fn pulses(stage: &Stage, parties: &[Party], to: Option<SocketAddr>) -> Result<Pulses> {
    let (sink, mut chain) = (FileSink::create(&stage.records)?, Chain::default());
    let authors: Vec<_> = parties.iter().flat_map(|&party| authors_in(&stage.scenario, party)).collect();
    let note_stall = Box::new(move |stall: Range<i64>| {
        let event = Event::Stall { since: stall.start, lost: stall.end - stall.start, is_outside: false };
        authors.iter().for_each(|&author| sink.append(chain.append(author, stall.end, event)));
    });
    Ok(Pulses { to, note_stall })
}

fn play(conductor: &mut Conductor, plan: &Plan, epoch: i64) -> Result<Vec<String>> {
    let (joined, mut notes) = (conductor.fleet.now(), Vec::new());
    let mut incidents = plan.scenario.incidents();
    for incident in &mut incidents {
        victims(plan, incident);
    }
    let laggards = conductor.muster("starting the nodes", epoch - NOTICE)?.filter(|_| joined < epoch);
    if plan.scenario.terminal.gateways && laggards.is_none() {
        // Other hosts may still be starting, so only the last seconds count.
        conductor.wait(epoch - NOTICE - IDLE)?;
        conductor.idle(epoch - NOTICE)?;
    }
    conductor.fleet.set_epoch(epoch);
    notes.extend(laggards.map(|laggards| format!("not ready at the start: {laggards}")));
    // A host that rejoins must not wipe a disk again for a fault that is over.
    incidents.retain(|incident| epoch + plan.measured().start + nanos(incident.until) > joined);
    conductor.perform(incidents)?;
    let drained = epoch + plan.drained();
    conductor.wait(drained)?;
    notes.extend(conductor.finish(drained + LINGER / 3, drained + LINGER / 2)?);
    // By then every host has recovered, and the last reports are in.
    conductor.wait(drained + LINGER / 2)?;
    Ok(notes)
}

/// Hosts cannot compare their counters, so the busiest node is the one that is sent the most.
fn victims(plan: &Plan, incident: &mut Incident) -> Vec<u32> {
    let at = plan.measured().start + nanos(incident.at);
    incident.nodes(|| plan.busiest_home(at))
}

fn planned_faults(plan: &Plan, scenario: &Scenario, epoch: i64) -> Vec<FaultEvent> {
    let start = epoch + plan.measured().start;
    let event = |mut incident: Incident| FaultEvent {
        nodes: victims(plan, &mut incident),
        effect: incident.effect,
        from: start + nanos(incident.at),
        until: start + nanos(incident.until),
    };
    scenario.incidents().into_iter().map(event).collect()
}

fn planned_run(plan: &Plan, epoch: i64) -> Run {
    Run { epoch, faults: planned_faults(plan, &plan.scenario, epoch) }
}

/// Steers the fleet's clock, and keeps the journal.
struct Keeper {
    link: ClockLink,
    wall_offset: i64,
    boot: String,
    epoch: i64,
    /// Since traffic began, or since this host restarted.
    steps: Vec<tidegate_check::ClockStep>,
    journal: Journal,
    journal_path: PathBuf,
}

impl Keeper {
    fn tick(&mut self, fleet: &mut Fleet) -> Result<()> {
        if (fleet.now() - self.journal.alive_at).abs() < KEEP_TIME_EVERY {
            return Ok(());
        }
        let guess = (self.wall_offset - WALL_CLOCK_DOUBT, self.wall_offset + WALL_CLOCK_DOUBT);
        let (least, most) = self.link.offset().map_or(guess, |offset| (offset.least, offset.most));
        let (old, middle) = (fleet.true_offset(), least.midpoint(most));
        if fleet.now() < self.epoch - KEEP_TIME_EVERY {
            fleet.set_true_offset(middle);
        } else {
            let by = (middle - old).clamp(-SLEW, SLEW);
            self.steps.push(tidegate_check::ClockStep { at: fleet.now() + by.min(0), by });
            fleet.set_true_offset(old + by);
            self.journal.clock_error = self.journal.clock_error.max(most - old).max(old - least);
        }
        self.save(fleet)
    }

    fn save(&mut self, fleet: &Fleet) -> Result<()> {
        self.journal.offset = self.link.offset().map(|offset| (self.boot.clone(), offset));
        self.journal.alive_at = fleet.now();
        (self.journal.usage, self.journal.crashes) = (fleet.usage.clone(), fleet.crashes.clone());
        journal::save(&self.journal, &self.journal_path)
    }
}
