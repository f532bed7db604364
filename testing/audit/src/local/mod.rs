//! A whole audit on one machine.

mod faults;
mod operator;
mod relay;

use crate::clock::{MS, SECOND, now};
use crate::process::{Pace, Process, Role};
use crate::site::Site;
use anyhow::ensure;
use clap::ValueEnum;
use faults::{Cluster, Fault};
use operator::Operator;
use relay::Relay;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use tidegate::{NodeKeys, millis};

#[derive(clap::Args)]
pub(crate) struct Local {
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(3..=12))]
    nodes: u32,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=6))]
    loads: u32,
    /// How long to send
    #[arg(long, default_value_t = 120)]
    seconds: i64,
    /// Scripts a second from each load. A script is about five messages
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The most messages in one flood
    #[arg(long, default_value_t = 10_000)]
    flood: u32,
    /// Chooses the faults, but not the load or the timing [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Only these faults [default: all but exile]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// No faults
    #[arg(long, conflicts_with = "faults")]
    calm: bool,
    /// No faults, rules or slow handlers, so that no accepted message may miss
    #[arg(long, conflicts_with_all = ["faults", "calm"])]
    orderly: bool,
    /// With --orderly, a node that lost fewer milliseconds excuses no miss, however short its window
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(i64).range(1..1_000))]
    least_stall: i64,
    /// Seconds after which a node that is away is replaced
    #[arg(long, default_value_t = 3)]
    replace_after: u32,
    /// Judge as if the processes had no clock in common. Needs as many loads as nodes
    #[arg(long)]
    separate_clocks: bool,
    /// Where the nodes keep their data while they run
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    data: PathBuf,
    /// A new directory in which to keep the record and the logs [default: kept only on failure]
    #[arg(long)]
    pub record: Option<PathBuf>,
}

impl Local {
    pub(crate) fn run(&self, records: &Path) -> anyhow::Result<()> {
        ensure!(!self.separate_clocks || self.loads == self.nodes, "give as many --loads as --nodes");
        ensure!(
            !self.faults.contains(&Fault::Exile) || (self.faults.len() == 1 && matches!(self.nodes, 6 | 7)),
            "exile needs one zone with three nodes to spare: give --nodes 6 or 7, and no other fault"
        );
        let seed = self.seed.unwrap_or_else(|| fastrand::u64(..1_000_000));
        println!("seed {seed}");
        let work = tempfile::tempdir_in(&self.data)?;
        let mut cluster = self.start(work.path(), records, seed)?;
        let began = now();
        let mut log = std::fs::File::create(records.join("faults.log"))?;
        let usual: Vec<Fault> =
            Fault::value_variants().iter().copied().filter(|&fault| fault != Fault::Exile).collect();
        let kinds = if self.faults.is_empty() { &usual } else { &self.faults };
        // Every kind comes once before any comes again.
        let mut deck = Vec::new();
        let left = || (began.ns + self.seconds * SECOND - now().ns).max(0) / MS;
        sleep(millis(1_500));
        let has_faults = !self.calm && !self.orderly;
        while has_faults && left() > 0 {
            if kinds.contains(&Fault::RollBack)
                && (!work.path().join("backup").exists() || cluster.rng.u8(..8) == 0)
            {
                writeln!(log, "{} back up {}", now().ns / MS, cluster.bad_disk)?;
                cluster.back_up()?;
                sleep(millis(500));
            }
            let mut round = Vec::new();
            for _ in 0..cluster.rng.u8(1..=3) {
                if deck.is_empty() {
                    deck = kinds.to_vec();
                    cluster.rng.shuffle(&mut deck);
                }
                round.push(deck.remove(0));
            }
            // Only a whole shard may lose a disk, so that comes first. The other faults then add to it.
            round.sort_by_key(|fault| (!fault.harms_a_disk(), *fault != Fault::TwoBlank));
            round.dedup_by(|next, first| next.harms_a_disk() && *first == Fault::TwoBlank);
            if round[0].harms_a_disk() && !cluster.recover()? {
                writeln!(log, "{} some replica has not caught up, so disks are spared", now().ns / MS)?;
                round.retain(|fault| !fault.harms_a_disk());
            }
            for fault in round.into_iter().take_while(|_| left() > 0) {
                let at = now().ns / MS;
                writeln!(log, "{at} {fault:?} {:?}", cluster.strike(fault)?)?;
                sleep(millis(cluster.rng.u64(..150)));
            }
            let longest = [60, 300, 300, 1_000, 1_000, 1_000, 1_500, 6_000][cluster.rng.usize(..8)];
            sleep(millis(cluster.rng.u64(longest / 2..longest).min(left() as u64)));
            // A node that was told to end may take a second over it, and is started again after that.
            for _ in 0..2 {
                cluster.heal()?;
                cluster.operator.release_restart()?;
                writeln!(log, "{} heal", now().ns / MS)?;
                sleep(millis(cluster.rng.u64(50..700).min(left() as u64)));
            }
        }
        cluster.operator.finish_adding(&mut cluster.processes[..cluster.nodes])?;
        loop {
            let (nodes, loads) = cluster.processes.split_at_mut(cluster.nodes);
            nodes.iter_mut().chain(&mut cluster.operator.added).try_for_each(Process::run)?;
            if !loads.iter_mut().map(Process::is_running).collect::<Result<Vec<_>, _>>()?.contains(&true) {
                return Ok(());
            }
            if has_faults {
                cluster.operator.release_restart()?;
            }
            sleep(millis(200));
        }
    }

    fn start(&self, work: &Path, records: &Path, seed: u64) -> anyhow::Result<Cluster> {
        let (site, nodes) = (Site { nodes: self.nodes }, self.nodes as usize);
        NodeKeys::generate().save(&work.join("cluster.key"))?;
        let relay = Relay::start(nodes, self.loads as usize + 1)?;
        let operator = Operator::new(site, &relay, work, records, self.replace_after)?;
        if !self.orderly {
            operator.found()?;
        }
        let mut beacons = if self.separate_clocks { relay.view(0) } else { Vec::new() };
        beacons.iter_mut().for_each(|address| address.set_port(address.port() - 1));
        let Local { seconds, flood, orderly, loads, .. } = *self;
        let pace = Pace {
            began: now(),
            seconds,
            rate: self.rate.into(),
            flood,
            orderly: orderly.then_some(self.least_stall),
            loads,
            beacons,
        };
        let visitor = (!orderly).then(|| Role::Visitor(pace.clone()));
        let clients = (0..loads).map(|load| Role::Load(load, pace.clone())).chain(visitor);
        let roles = (0..self.nodes).map(Role::Node).chain(clients);
        let mut processes = Vec::new();
        for (index, role) in roles.enumerate() {
            // With no fault to inject, the relay would only add stalls that nobody notes.
            let view = if orderly { relay.direct()[..nodes].to_vec() } else { relay.view(index) };
            let file = site.write(work, &format!("view-{index}"), &view, self.replace_after)?;
            let host = if self.separate_clocks { index % nodes } else { 0 };
            let mut process = Process::new(role, file, records, host as u32);
            process.watched = orderly;
            processes.push(process);
        }
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut cluster = Cluster {
            processes,
            nodes,
            relay,
            operator,
            work: work.into(),
            bad_disk: rng.usize(..nodes),
            rng,
        };
        cluster.heal()?;
        Ok(cluster)
    }
}
