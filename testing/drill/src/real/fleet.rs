//! The processes of a drill on this host, kept in the state that the faults in force call for.

use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    sync::mpsc::{self, Receiver, Sender},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use rustix::process::Signal;
use tidegate_check::nanos;
use tidegate_scenario::{Effect, InForce, Party};

use super::{
    SECOND, host_now,
    orders::{Directions, Order, Sample, Stage},
    process::Process,
    stalls::Probe,
};
use crate::report::{Crash, Reading, Usage};

/// A process that ends by itself is started again this much later, as a service manager would.
const RESTART_AFTER: i64 = SECOND;
const LAST_WORDS: usize = 12;

pub(crate) struct Fleet {
    pub(super) stage: Stage,
    pub(crate) usage: BTreeMap<Party, Usage>,
    pub(crate) crashes: Vec<Crash>,
    /// The true times in which all are ready and no traffic runs.
    pub(crate) idle: Range<i64>,
    /// When the fault that is being undone was planned to end.
    pub(crate) due: Option<i64>,
    members: BTreeMap<Party, Member>,
    directions: Directions,
    runs_started: u64,
    inbox: (Sender<Heard>, Receiver<Heard>),
    probe: Probe,
}

type Heard = (Party, u64, Option<Sample>);

struct Member {
    run: Option<Run>,
    /// Its monotonic clock less the host's.
    clock_offset: i64,
    down_until: i64,
}

struct Run {
    number: u64,
    process: Process,
    is_paused: bool,
    is_terminated: bool,
    /// A node rightly stops when its disk fails.
    had_disk_fault: bool,
    latest: Option<Sample>,
    /// It has been asked for a sample since.
    owes_sample: bool,
    /// Messages delivered a second, and the reading from which that is next measured.
    pace: (f64, Reading),
}

impl Fleet {
    /// Starts nothing yet.
    pub(crate) fn new(stage: Stage, parties: &[Party]) -> Result<Self> {
        let member = |&party| {
            let clock_offset = stage.scenario.clock_error(party).offset_ns;
            (party, Member { run: None, clock_offset, down_until: i64::MIN })
        };
        Ok(Self {
            probe: Probe::start(&stage.records)?,
            members: parties.iter().map(member).collect(),
            stage,
            usage: BTreeMap::new(),
            crashes: Vec::new(),
            idle: 0..0,
            due: None,
            directions: Directions::default(),
            runs_started: 0,
            inbox: mpsc::channel(),
        })
    }

    /// True time.
    pub(crate) fn now(&self) -> i64 {
        host_now() + self.directions.true_offset
    }

    pub(super) fn parties(&self) -> Vec<Party> {
        self.members.keys().copied().collect()
    }

    pub(super) fn has(&self, party: Party) -> bool {
        self.members.contains_key(&party)
    }

    /// False for a spare that has not been added.
    fn is_listed(&self, party: Party) -> bool {
        !matches!(party, Party::Node(node) if node >= self.directions.faults.listed(&self.stage.scenario))
    }

    /// The measured part of the run, once its start is fixed.
    pub(super) fn window(&self) -> Option<Range<i64>> {
        let start = self.directions.epoch? + nanos(self.stage.scenario.warmup);
        Some(start..start + nanos(self.stage.scenario.duration))
    }

    pub(crate) fn true_offset(&self) -> i64 {
        self.directions.true_offset
    }

    pub(crate) fn set_true_offset(&mut self, offset: i64) {
        self.directions.true_offset = offset;
        self.probe.set_true_offset(offset);
        self.direct(&self.parties());
    }

    pub(crate) fn set_epoch(&mut self, epoch: i64) {
        self.directions.epoch = Some(epoch);
        self.direct(&self.parties());
    }

    pub(super) fn collect(&mut self) {
        self.directions.collect = true;
        self.direct(&self.parties());
    }

    /// A change takes effect with the next [`enforce`](Self::enforce) and [`direct`](Self::direct).
    pub(super) fn faults_mut(&mut self) -> &mut InForce {
        &mut self.directions.faults
    }

    /// As after a boot.
    pub(super) fn reset_clock(&mut self, party: Party) {
        self.members.entry(party).and_modify(|member| member.clock_offset = -host_now());
    }

    pub(super) fn direct(&mut self, parties: &[Party]) {
        self.order(parties, &Order::Direct(self.directions.clone()));
    }

    pub(super) fn sample(&mut self, parties: &[Party]) {
        self.order(parties, &Order::Sample);
    }

    /// Leaves out those that have yet to answer. On a full host further questions would only queue, and slow them.
    pub(super) fn sample_again(&mut self, parties: &[Party]) {
        let owes = |party: &Party| self.members[party].run.as_ref().is_some_and(|run| run.owes_sample);
        self.sample(&Vec::from_iter(parties.iter().copied().filter(|party| !owes(party))));
    }

    fn order(&mut self, parties: &[Party], order: &Order) {
        for party in parties {
            let run = self.members.get_mut(party).and_then(|member| member.run.as_mut());
            // A paused process would let its pipe fill. It is directed when it resumes.
            if let Some(run) = run.filter(|run| !run.is_paused) {
                run.owes_sample |= matches!(order, Order::Sample);
                run.process.order(order);
            }
        }
    }

    /// Kills, starts, pauses and resumes these parties as the faults in force require.
    pub(super) fn enforce(&mut self, parties: &[Party]) -> Result<()> {
        let mut killed = Vec::new();
        for &party in parties {
            let (now, faults) = (self.now(), &self.directions.faults);
            let is_listed = self.is_listed(party);
            let Some(member) = self.members.get_mut(&party).filter(|_| is_listed) else { continue };
            let has = |effect| matches!(party, Party::Node(node) if faults.has(node, effect));
            let has_disk_fault = has(Effect::FullDisk) || has(Effect::FailedSync);
            if faults.is_down(&self.stage.scenario, party) {
                killed.extend(member.run.take().inspect(|run| run.process.signal(Signal::KILL)));
            } else if has(Effect::Terminate) {
                if let Some(run) = member.run.as_mut().filter(|run| !run.is_terminated) {
                    run.is_terminated = true;
                    run.process.signal(Signal::TERM);
                }
            // One that has not ended by the end of its fault is killed, as a service manager would.
            } else if let Some(run) = member.run.take_if(|run| run.is_terminated) {
                drop(run);
                self.start(party)?;
            } else if let Some(run) = &mut member.run {
                run.had_disk_fault |= has_disk_fault;
                // Until a child has spoken, it may not have arranged to die with the drill.
                let pause = faults.is_paused(party) && run.latest.is_some();
                if pause != std::mem::replace(&mut run.is_paused, pause) {
                    run.process.signal(if pause { Signal::STOP } else { Signal::CONT });
                    self.direct(&[party]);
                }
            } else if now >= member.down_until && !has_disk_fault {
                self.start(party)?;
            }
        }
        // They are waited for only now, so that they all died at once.
        drop(killed);
        Ok(())
    }

    fn start(&mut self, party: Party) -> Result<()> {
        self.runs_started += 1;
        let (number, inbox) = (self.runs_started, self.inbox.0.clone());
        let began = Reading { at: self.now(), ..Reading::default() };
        let launched = self.due.unwrap_or(began.at);
        let mut process = Process::spawn(&self.stage.log_of(party), move |heard| {
            // The fleet has gone only if the drill is over.
            let _ = inbox.send((party, number, heard));
        })
        .with_context(|| format!("cannot start {party}"))?;
        self.probe.watch(&self.stage.scenario, party, process.id(), process.slowest_call.clone());
        let member = self.members.get_mut(&party).expect("only members are started");
        let (stage, directions) = (Box::new(self.stage.clone()), self.directions.clone());
        process.order(&Order::Start {
            stage,
            party,
            clock_offset: member.clock_offset,
            launched,
            directions,
        });
        process.order(&Order::Sample);
        let pace = (0.0, began);
        member.run = Some(Run {
            number,
            process,
            is_paused: false,
            is_terminated: false,
            had_disk_fault: false,
            latest: None,
            owes_sample: true,
            pace,
        });
        Ok(())
    }

    /// Takes in what the children say, until this true time. What has come is taken even if that has passed.
    pub(super) fn listen(&mut self, until: i64) -> Result<()> {
        loop {
            let left = u64::try_from(until - self.now()).unwrap_or(0);
            let Ok((party, number, heard)) = self.inbox.1.recv_timeout(Duration::from_nanos(left)) else {
                return Ok(());
            };
            let (window, member) = (self.window(), self.members.get_mut(&party).expect("only members speak"));
            let Some(run) = member.run.as_mut().filter(|run| run.number == number) else { continue };
            match heard {
                Some(sample) => run.take(sample, self.usage.entry(party).or_default(), window, &self.idle),
                None => self.bury(party)?,
            }
        }
    }

    /// Deals with a process that ended although nobody killed it.
    fn bury(&mut self, party: Party) -> Result<()> {
        let now = self.now();
        let member = self.members.get_mut(&party).expect("only members speak");
        let mut run = member.run.take().expect("only a run can end");
        let status = run.process.end()?;
        let disk_failed = run.had_disk_fault && status.code() == Some(super::party::DISK_FAILED);
        // A process that is still starting has no handler for the signal.
        if disk_failed || run.is_terminated && (status.success() || run.latest.is_none()) {
            return Ok(());
        }
        member.down_until = now + RESTART_AFTER;
        let log = String::from_utf8_lossy(&fs::read(self.stage.log_of(party))?).into_owned();
        // The indented lines of a backtrace would push out the message.
        let lines = log.lines().filter(|line| !line.starts_with(' '));
        let lines: Vec<_> = lines.map(|line| line.chars().take(300).collect::<String>()).collect();
        let last_words = format!("{status}\n{}", lines[lines.len().saturating_sub(LAST_WORDS)..].join("\n"));
        match self.window().filter(|_| self.directions.epoch <= Some(now)) {
            Some(window) => {
                let at_s = (now - window.start) as f64 / SECOND as f64;
                self.crashes.push(Crash {
                    party,
                    at_s,
                    down_s: RESTART_AFTER as f64 / SECOND as f64,
                    last_words,
                });
                Ok(())
            }
            None => bail!("{party} ended before the traffic began, with {last_words}"),
        }
    }

    /// Those that are not ready, or have not collected if told to, and what each is waiting for.
    pub(crate) fn laggards(&self) -> Vec<(Party, &str)> {
        let lagging = self.members.iter().filter(|(party, _)| self.is_listed(**party)).filter_map(
            |(&party, member)| {
                let latest = member.run.as_ref().and_then(|run| run.latest.as_ref());
                match latest.filter(|sample| sample.collect == self.directions.collect) {
                    Some(sample) => Some((party, sample.waiting_for.as_deref()?)),
                    None => Some((party, "has not answered")),
                }
            },
        );
        lagging.collect()
    }

    pub(super) fn busiest(&self) -> u32 {
        let paces = self.members.iter().filter_map(|(party, member)| match (party, &member.run) {
            (&Party::Node(node), Some(run)) if !run.is_paused => Some((node, run.pace.0)),
            _ => None,
        });
        paces.max_by(|a, b| a.1.total_cmp(&b.1)).map_or(0, |(node, _)| node)
    }

    pub(crate) fn stop(&mut self) {
        let runs: Vec<_> = self.members.values_mut().filter_map(|member| member.run.take()).collect();
        runs.iter().for_each(|run| run.process.signal(Signal::KILL));
        self.probe.stop();
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Run {
    fn take(&mut self, sample: Sample, usage: &mut Usage, window: Option<Range<i64>>, idle: &Range<i64>) {
        let (reading, mark) = (&sample.reading, &self.pace.1);
        let before = self.latest.as_ref().map_or(mark, |latest| &latest.reading);
        usage.add(before, reading, &window.unwrap_or_default());
        usage.add_idle(before, reading, idle);
        if reading.at - mark.at > SECOND / 2 {
            let seconds = (reading.at - mark.at) as f64 / SECOND as f64;
            self.pace = ((reading.counts.delivered - mark.counts.delivered) / seconds, reading.clone());
        }
        (self.latest, self.owes_sample) = (Some(sample), false);
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use tidegate_node::link::NodeKeys;
    use tidegate_scenario::Scenario;

    use super::{super::process::read_frame, *};

    #[test]
    fn a_drill_that_is_behind_still_hears_answers_and_asks_nobody_twice() {
        let (scratch, party) = (tempfile::tempdir().unwrap(), Party::Node(0));
        let stage = Stage {
            scenario: Scenario::parse("", include_str!("../../../../scenarios/thousand.toml")).unwrap(),
            addresses: Vec::new(),
            keys: NodeKeys::generate(),
            data: scratch.path().into(),
            records: scratch.path().into(),
            serves_metrics: false,
        };
        let (mut fleet, orders) = (Fleet::new(stage, &[party]).unwrap(), scratch.path().join("orders"));
        fleet.members.get_mut(&party).unwrap().run = Some(Run {
            number: 1,
            process: Process::mute(File::create(&orders).unwrap()),
            is_paused: false,
            is_terminated: false,
            had_disk_fault: false,
            latest: None,
            owes_sample: false,
            pace: Default::default(),
        });
        (0..3).for_each(|_| fleet.sample_again(&[party]));
        let sample = Sample { reading: Reading::default(), waiting_for: None, collect: false };
        fleet.inbox.0.send((party, 1, Some(sample))).unwrap();
        fleet.listen(fleet.now() - SECOND).unwrap();
        assert_eq!(fleet.laggards(), []);
        (0..3).for_each(|_| fleet.sample_again(&[party]));

        fleet.members.get_mut(&party).unwrap().run.take().unwrap().process.drain();
        let mut orders = File::open(orders).unwrap();
        assert_eq!(std::iter::from_fn(|| read_frame::<Order>(&mut orders).ok()).count(), 2);
    }
}
