//! Takes a fleet through a scenario: the start, each fault at its time, and the collection at the end.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use anyhow::{Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tidegate_check::{FaultEvent, nanos};
use tidegate_scenario::{Effect, Incident, Party, Step};

use super::{SECOND, disks::Disks, fleet::Fleet};
use crate::progress::Progress;

/// Each tick looks after one slice of the fleet, so that samples never wake every node at once.
const SLICES: usize = 20;
const TICK: i64 = SECOND / SLICES as i64;
/// A victim is sampled this long before it is struck, so that its run's counts are not lost with it.
const LAST_SAMPLE: i64 = SECOND / 50;
/// By then the last greetings are over.
const IDLE_AFTER: i64 = SECOND;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cue {
    CopyDisks(usize),
    SampleVictims(usize),
    SampleAll,
    Step(Step),
}

/// Runs at every tick.
pub(crate) type Chore<'a> = Box<dyn FnMut(&mut Fleet) -> Result<()> + 'a>;

pub(crate) struct Conductor<'a> {
    pub(crate) fleet: Fleet,
    pub(crate) progress: Progress,
    chore: Chore<'a>,
    interrupted: Arc<AtomicBool>,
    slice: usize,
    next_tick: i64,
}

impl<'a> Conductor<'a> {
    pub(crate) fn new(fleet: Fleet, chore: Chore<'a>) -> Result<Self> {
        super::process::allow_many()?;
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            // A second signal ends the drill at once, without cleaning up.
            signal_hook::flag::register_conditional_default(signal, interrupted.clone())?;
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        let progress = Progress::new(&fleet.stage.scenario);
        Ok(Self { fleet, progress, chore, interrupted, slice: 0, next_tick: i64::MIN })
    }

    /// Waits until nobody lags, or until the true time `limit`. If some still do, says who and why.
    pub(crate) fn muster(&mut self, doing: &'static str, limit: i64) -> Result<Option<String>> {
        self.progress.doing(doing);
        self.fleet.enforce(&self.fleet.parties())?;
        self.fleet.sample(&self.fleet.parties());
        loop {
            self.wait(limit.min(self.fleet.now() + 4 * TICK))?;
            let laggards = self.fleet.laggards();
            if laggards.is_empty() {
                return Ok(None);
            }
            if self.fleet.now() >= limit {
                let some: Vec<_> =
                    laggards.iter().take(3).map(|(party, why)| format!("{party} {why}")).collect();
                return Ok(Some(format!("{} ({} processes in all)", some.join("; "), laggards.len())));
            }
            let parties: Vec<_> = laggards.into_iter().map(|(party, _)| party).collect();
            self.fleet.sample_again(&parties);
        }
    }

    /// Measures what the ready processes cost with no traffic, until this true time.
    pub(crate) fn idle(&mut self, until: i64) -> Result<()> {
        self.progress.doing("measuring the idle gateways");
        self.fleet.idle = self.fleet.now() + IDLE_AFTER..until;
        self.wait(until)
    }

    /// Carries out these incidents, and returns when the last has been undone and traffic has ended.
    pub(crate) fn perform(&mut self, mut incidents: Vec<Incident>) -> Result<Vec<FaultEvent>> {
        let window = self.fleet.window().expect("the epoch is fixed before the faults");
        self.progress.run_from(window.start);
        let (mut disks, mut events) = (Disks::default(), BTreeMap::new());
        for (after, cue) in cues(&incidents, window.end - window.start) {
            self.wait(window.start + after)?;
            match cue {
                Cue::SampleAll => self.fleet.sample(&self.fleet.parties()),
                Cue::CopyDisks(index) => {
                    let nodes = incidents[index].nodes(|| self.fleet.busiest());
                    let here = nodes.into_iter().filter(|&node| self.fleet.has(Party::Node(node)));
                    here.for_each(|node| disks.copy(&self.fleet.stage, index, node));
                }
                Cue::SampleVictims(index) => {
                    let nodes = incidents[index].nodes(|| self.fleet.busiest());
                    self.fleet.sample(&self.struck(incidents[index].effect, &nodes));
                }
                Cue::Step(Step::Begin(index)) => {
                    let (effect, nodes) =
                        (incidents[index].effect, incidents[index].nodes(|| self.fleet.busiest()));
                    let from = self.fleet.now();
                    self.begin(index, effect, &nodes, &mut disks)?;
                    events.insert(index, FaultEvent { effect, nodes, from, until: from });
                }
                Cue::Step(Step::End(index)) => {
                    let nodes = self.fleet.faults_mut().end(index);
                    self.fleet.due = Some(window.start + after);
                    self.apply(incidents[index].effect, &nodes)?;
                    self.fleet.due = None;
                    events.entry(index).and_modify(|event| event.until = self.fleet.now());
                }
            }
        }
        self.wait(window.start + nanos(self.fleet.stage.scenario.end()))?;
        Ok(events.into_values().collect())
    }

    /// Lets the cluster recover and has the clients collect the actors' state, each until its
    /// limit at most. Says what did not finish.
    pub(crate) fn finish(&mut self, recover_by: i64, collect_by: i64) -> Result<Vec<String>> {
        let unsettled = self.muster("waiting for the cluster to recover", recover_by)?;
        self.fleet.collect();
        let uncollected = self.muster("collecting the actors' state", collect_by)?;
        let notes = [("the cluster did not recover", unsettled), ("the collection did not end", uncollected)];
        Ok(notes.into_iter().filter_map(|(what, laggards)| Some(format!("{what}: {}", laggards?))).collect())
    }

    fn struck(&self, effect: Effect, nodes: &[u32]) -> Vec<Party> {
        nodes.iter().flat_map(|&node| self.fleet.stage.scenario.struck(effect, node)).collect()
    }

    fn begin(&mut self, index: usize, effect: Effect, nodes: &[u32], disks: &mut Disks) -> Result<()> {
        self.fleet.faults_mut().begin(index, effect, nodes.to_vec());
        self.apply(effect, nodes)?;
        self.progress.struck(effect, nodes);
        for &node in nodes {
            if effect == Effect::PowerLoss {
                self.fleet.reset_clock(Party::Node(node));
            }
            if self.fleet.has(Party::Node(node)) {
                disks.strike(&self.fleet.stage, index, effect, node)?;
            }
        }
        Ok(())
    }

    fn apply(&mut self, effect: Effect, nodes: &[u32]) -> Result<()> {
        let struck = self.struck(effect, nodes);
        self.fleet.enforce(&struck)?;
        // Each process spoils what it receives, so a bad link concerns everyone. Clients give the orders.
        let is_shared = matches!(
            effect,
            Effect::Partition { .. }
                | Effect::SlowLink { .. }
                | Effect::Drain
                | Effect::Move { .. }
                | Effect::Add
        );
        self.fleet.direct(&if is_shared { self.fleet.parties() } else { struck });
        Ok(())
    }

    /// Looks after the fleet until this true time.
    pub(crate) fn wait(&mut self, until: i64) -> Result<()> {
        while self.fleet.now() < until {
            ensure!(!self.interrupted.load(Relaxed), "interrupted");
            if self.fleet.now() >= self.next_tick {
                self.next_tick = self.fleet.now() + TICK;
                self.slice = (self.slice + 1) % SLICES;
                let slice: Vec<_> =
                    self.fleet.parties().into_iter().skip(self.slice).step_by(SLICES).collect();
                self.fleet.enforce(&slice)?;
                self.fleet.sample_again(&slice);
                self.progress.at(self.fleet.now());
                (self.chore)(&mut self.fleet)?;
            }
            self.fleet.listen(until.min(self.next_tick))?;
        }
        Ok(())
    }
}

/// In order, each with its time after the end of the warm-up.
fn cues(incidents: &[Incident], duration: i64) -> Vec<(i64, Cue)> {
    let mut cues = vec![(0, Cue::SampleAll), (duration, Cue::SampleAll)];
    for (index, incident) in incidents.iter().enumerate() {
        cues.push((nanos(incident.at) - LAST_SAMPLE, Cue::SampleVictims(index)));
        if let Effect::StaleDisk { age } = incident.effect {
            cues.push((nanos(incident.at) - nanos(age), Cue::CopyDisks(index)));
        }
    }
    cues.extend(Step::all(incidents).into_iter().map(|(at, step)| (nanos(at), Cue::Step(step))));
    cues.sort();
    cues
}
