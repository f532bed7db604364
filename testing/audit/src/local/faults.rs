//! Rounds of faults: a few at once, then all are healed.

use super::operator::Operator;
use super::relay::{Relay, Weather};
use crate::process::Process;
use fastrand::Rng;
use rustix::process::Signal;
use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Instant;
use tidegate::{millis, secs};
use walkdir::WalkDir;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub(super) enum Fault {
    Kill,
    Pause,
    Isolate,
    Wipe,
    RollBack,
    Split,
    /// Many short pauses.
    Stutter,
    OneWay,
    /// Loses, repeats and reorders datagrams.
    Flaky,
    /// Loses a few of all datagrams: few enough that wide groups are still delivered.
    Lossy,
    /// Delays one direction only, which misleads a clock that assumes symmetry.
    Lopsided,
    Corrupt,
    Terminate,
    Blackout,
    /// Asks every node to end, as for planned work.
    FullStop,
    /// Starts two nodes on empty disks, and then gives one of them its own back.
    TwoBlank,
    /// Pauses a node or a load for longer than any command or trip lives.
    LongPause,
    KillLoad,
    PauseLoad,
    /// Kills a node and the next, which mostly share shards.
    KillTwo,
    /// Adds a node with no restart, and gives it a shard. From then on, kills that node.
    AddNode,
    Move,
    Drain,
    /// Tempts a shard's three former nodes to start it again. Only by itself, with six or seven nodes.
    Exile,
}

impl Fault {
    pub(super) fn harms_a_disk(self) -> bool {
        matches!(self, Fault::Wipe | Fault::RollBack | Fault::Corrupt | Fault::TwoBlank)
    }
}

/// The first nodes of a zone, which share shards.
const EXILES: [usize; 3] = [0, 1, 2];

pub(super) struct Cluster {
    /// The nodes, the loads, and last the visitor.
    pub processes: Vec<Process>,
    pub nodes: usize,
    pub relay: Relay,
    pub operator: Operator,
    pub work: PathBuf,
    /// The one node whose disk fails.
    pub bad_disk: usize,
    pub rng: Rng,
}

impl Cluster {
    pub(super) fn heal(&mut self) -> anyhow::Result<()> {
        self.relay.heal();
        self.processes.iter_mut().chain(&mut self.operator.added).try_for_each(Process::run)
    }

    /// Heals, and says whether every replica has then caught up. One that has not counts as a bad disk already.
    pub(super) fn recover(&mut self) -> anyhow::Result<bool> {
        let began = Instant::now();
        while began.elapsed() < secs(10) {
            self.heal()?;
            self.operator.release_restart()?;
            if self.operator.finds_all_seated()? {
                return Ok(true);
            }
            sleep(millis(200));
        }
        Ok(false)
    }

    /// Returns the processes that it struck.
    pub(super) fn strike(&mut self, fault: Fault) -> anyhow::Result<Vec<usize>> {
        let all = self.processes.len();
        let (node, load) = (self.rng.usize(..self.nodes), self.rng.usize(self.nodes..all));
        let struck = match fault {
            Fault::Wipe | Fault::RollBack | Fault::Corrupt => vec![self.bad_disk],
            Fault::KillLoad | Fault::PauseLoad => vec![load],
            Fault::Isolate | Fault::OneWay | Fault::Lopsided => vec![self.rng.usize(..all)],
            Fault::Split | Fault::Flaky => (0..all).filter(|_| self.rng.bool()).collect(),
            Fault::Blackout | Fault::FullStop => (0..self.nodes).collect(),
            Fault::TwoBlank => vec![self.bad_disk, (self.bad_disk + 1) % self.nodes],
            Fault::LongPause => vec![self.rng.usize(..all)],
            Fault::Kill | Fault::Pause | Fault::Stutter | Fault::Terminate | Fault::Drain => vec![node],
            Fault::KillTwo => vec![node, (node + 1) % self.nodes],
            Fault::AddNode | Fault::Move | Fault::Lossy => Vec::new(),
            Fault::Exile => vec![self.rng.usize(self.nodes..all - 1)],
        };
        let cut = Weather { loss: 1.0, ..Weather::default() };
        let outward = self.rng.bool();
        match fault {
            Fault::Kill | Fault::KillTwo | Fault::KillLoad | Fault::Blackout => {
                struck.iter().try_for_each(|&index| self.processes[index].kill())?;
                self.operator
                    .added
                    .iter_mut()
                    .filter(|_| fault == Fault::Blackout)
                    .try_for_each(Process::kill)?;
            }
            Fault::AddNode => match &mut self.operator.added {
                Some(added) => added.kill().and_then(|()| self.operator.apply())?,
                None => self.operator.add_node(&self.relay)?,
            },
            Fault::FullStop => {
                let mut nodes = self.processes[..self.nodes].iter().chain(&self.operator.added);
                nodes.try_for_each(|node| node.signal(Signal::TERM))?;
                sleep(millis(1_500));
            }
            Fault::TwoBlank => self.two_blank(struck[1])?,
            Fault::LongPause => {
                self.processes[struck[0]].signal(Signal::STOP)?;
                sleep(millis(11_500));
            }
            Fault::Exile => self.exile(struck[0])?,
            Fault::Move => self.operator.move_shard(&mut self.rng)?,
            Fault::Drain => self.operator.drain(node as u32)?,
            Fault::Pause | Fault::PauseLoad => self.processes[struck[0]].signal(Signal::STOP)?,
            Fault::Terminate => self.processes[node].signal(Signal::TERM)?,
            Fault::Stutter => {
                for signal in [Signal::STOP, Signal::CONT].repeat(12) {
                    self.processes[node].signal(signal)?;
                    sleep(millis(self.rng.u64(1..40)));
                }
            }
            Fault::Isolate | Fault::Split => self.border(&struck, &[true, false], cut),
            Fault::OneWay => self.border(&struck, &[outward], cut),
            Fault::Lopsided => {
                let delay = millis(self.rng.u64(2..60));
                self.border(&struck, &[outward], Weather { delay, ..Weather::default() });
            }
            Fault::Lossy => {
                let lossy = Weather { loss: 0.01 + self.rng.f32() * 0.04, ..Weather::default() };
                (0..all).for_each(|index| self.border(&[index], &[true], lossy));
            }
            Fault::Flaky => {
                let jitter = millis(self.rng.u64(1..30));
                let flaky = Weather { loss: self.rng.f32() * 0.3, repeat: 0.1, jitter, ..Weather::default() };
                self.border(&struck, &[true, false], flaky);
            }
            Fault::Wipe | Fault::RollBack | Fault::Corrupt => self.damage(fault)?,
        }
        Ok(struck)
    }

    /// One node keeps its old log while its shards move away, and the other two then lose their disks. All
    /// three come back where only this load can reach them, which starts afresh and so looks for the shards there.
    fn exile(&mut self, load: usize) -> anyhow::Result<()> {
        self.heal()?;
        let keeper = self.rng.usize(..EXILES.len());
        self.processes[EXILES[keeper]].kill()?;
        let mut has_left = true;
        for node in EXILES.into_iter().cycle().skip(keeper).take(EXILES.len()) {
            has_left &= self.operator.insist(&format!("drain n{node}"))?;
        }
        if has_left {
            let inside = [&EXILES[..], &[load]].concat();
            inside.iter().try_for_each(|&index| self.processes[index].kill())?;
            for node in EXILES.into_iter().filter(|&node| node != EXILES[keeper]) {
                fs::remove_dir_all(self.disk(node))?;
            }
            self.border(&inside, &[true, false], Weather { loss: 1.0, ..Weather::default() });
            inside.iter().try_for_each(|&index| self.processes[index].run())?;
            sleep(millis(4_000));
        }
        self.heal()?;
        EXILES.into_iter().try_for_each(|node| self.operator.insist(&format!("undrain n{node}")).map(drop))
    }

    /// It is over before a spare can take a seat, so no shard has more than one bad disk afterwards.
    fn two_blank(&mut self, other: usize) -> anyhow::Result<()> {
        let (disk, aside) = (self.disk(other), self.work.join("aside"));
        self.processes[other].kill()?;
        self.damage(Fault::Wipe)?;
        // A copy would count as a second bad disk, and the shard would rightly wait for an operator.
        fs::create_dir_all(&disk)?;
        fs::rename(&disk, &aside)?;
        [self.bad_disk, other].into_iter().try_for_each(|node| self.processes[node].run())?;
        sleep(millis(1_200));
        self.processes[other].kill()?;
        fs::create_dir_all(&disk)?;
        fs::remove_dir_all(&disk)?;
        Ok(fs::rename(&aside, &disk)?)
    }

    fn border(&self, inside: &[usize], directions: &[bool], weather: Weather) {
        for outside in (0..self.processes.len()).filter(|index| !inside.contains(index)) {
            for (&inside, &outward) in inside.iter().flat_map(|i| directions.iter().map(move |d| (i, d))) {
                let (from, to) = if outward { (inside, outside) } else { (outside, inside) };
                self.relay.set(from, to, weather);
            }
        }
    }

    fn disk(&self, node: usize) -> PathBuf {
        self.work.join(format!("data/n{node}"))
    }

    /// Takes the copy that a later fault rolls back to.
    pub(super) fn back_up(&mut self) -> anyhow::Result<()> {
        self.processes[self.bad_disk].kill()?;
        replace(&self.work.join("backup"), &self.disk(self.bad_disk))?;
        self.processes[self.bad_disk].run()
    }

    fn damage(&mut self, fault: Fault) -> anyhow::Result<()> {
        self.processes[self.bad_disk].kill()?;
        let disk = self.disk(self.bad_disk);
        fs::create_dir_all(&disk)?;
        match fault {
            Fault::Wipe => fs::remove_dir_all(disk)?,
            Fault::RollBack => replace(&disk, &self.work.join("backup"))?,
            // The files at the top say whose data this is. Without them a node does not start.
            _ => {
                for entry in WalkDir::new(disk).min_depth(2) {
                    let path = entry?.into_path();
                    let mut bytes = fs::read(&path)?;
                    if !bytes.is_empty() && self.rng.bool() {
                        let at = self.rng.usize(..bytes.len().min(200_000));
                        bytes[at..].iter_mut().take(64).for_each(|byte| *byte ^= 0x5a);
                        fs::write(path, bytes)?;
                    }
                }
            }
        }
        Ok(())
    }
}

/// Makes one directory a copy of another.
fn replace(old: &Path, with: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(with)?;
    fs::create_dir_all(old)?;
    fs::remove_dir_all(old)?;
    for entry in WalkDir::new(with) {
        let entry = entry?;
        let copy = old.join(entry.path().strip_prefix(with)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(copy)?;
        } else {
            fs::copy(entry.path(), copy)?;
        }
    }
    Ok(())
}
