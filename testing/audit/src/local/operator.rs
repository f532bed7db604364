//! What an operator does while the cluster serves: adds a node, drains one, and moves shards.

use super::relay::Relay;
use crate::process::{Process, Role};
use crate::site::Site;
use fastrand::Rng;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

/// An earlier command may still be at work, and a node may still be starting.
const FINAL_APPLIES: usize = 6;

const RELEASE_EVERY: Duration = Duration::from_secs(1);

/// Its commands and the node that it adds do not pass through the relay.
pub(super) struct Operator {
    site: Site,
    work: PathBuf,
    records: PathBuf,
    replace_after: u32,
    /// The cluster file with the nodes' real addresses.
    file: PathBuf,
    drained: Option<u32>,
    commands: Vec<Child>,
    /// The latest `release restart`, and when it was given.
    release: Option<(Child, Instant)>,
    pub added: Option<Process>,
}

impl Operator {
    pub(super) fn new(
        site: Site,
        relay: &Relay,
        work: &Path,
        records: &Path,
        replace_after: u32,
    ) -> anyhow::Result<Operator> {
        let file = site.write(work, "direct", &relay.direct()[..site.nodes as usize], replace_after)?;
        let (work, records, commands) = (work.into(), records.into(), Vec::new());
        let (drained, release, added) = (None, None, None);
        let operator =
            Operator { site, work, records, replace_after, file, drained, commands, release, added };
        let issued = operator.start("key issue operator --operator")?.wait()?;
        anyhow::ensure!(issued.success(), "no operator's key was issued; see operator.log");
        Ok(operator)
    }

    /// Gives the nodes a first layout with their real addresses, and no data. It would otherwise have one node's view of
    /// the relay, which that node would give up at the first `apply`.
    pub(super) fn found(&self) -> anyhow::Result<()> {
        let records = tempfile::tempdir_in(&self.work)?;
        let node = |index| Process::new(Role::Node(index), self.file.clone(), records.path(), 0);
        let mut nodes = Vec::from_iter((0..self.site.nodes).map(node));
        nodes.iter_mut().try_for_each(Process::run)?;
        anyhow::ensure!(self.start("apply")?.wait()?.success(), "no cluster was founded; see operator.log");
        drop(nodes);
        std::fs::remove_dir_all(self.work.join("data"))?;
        for entry in walkdir::WalkDir::new(self.work.join("layouts")) {
            let path = entry?.into_path();
            if path.is_file() && path.extension().is_none_or(|it| it != "version") {
                std::fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    fn command(&self, arguments: &str) -> anyhow::Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(arguments.split(' ')).arg("--cluster").arg(&self.file);
        Ok(command)
    }

    fn start(&self, arguments: &str) -> anyhow::Result<Child> {
        let log = File::options().append(true).create(true).open(self.records.join("operator.log"))?;
        Ok(self.command(arguments)?.stdout(log.try_clone()?).stderr(log).spawn()?)
    }

    /// Whether no order is under way, and `status` lists no shard as lacking a replica.
    pub(super) fn finds_all_seated(&mut self) -> anyhow::Result<bool> {
        self.commands.retain_mut(|command| matches!(command.try_wait(), Ok(None)));
        let status = String::from_utf8(self.command("status")?.output()?.stdout)?;
        Ok(self.commands.is_empty() && status.contains("healthy") && !status.contains("SHARDS"))
    }

    /// Under faults an order may not be carried out in time, or at all. No promise depends on that.
    fn order(&mut self, arguments: &str) -> anyhow::Result<()> {
        let command = self.start(&format!("{arguments} --timeout 5"))?;
        self.commands.push(command);
        Ok(())
    }

    /// Ends any restart hold, under which machines neither move nor join sets. It does nothing if none stands.
    pub(super) fn release_restart(&mut self) -> anyhow::Result<()> {
        if let Some((command, given)) = &mut self.release
            && (command.try_wait()?.is_none() || given.elapsed() < RELEASE_EVERY)
        {
            return Ok(());
        }
        self.release = Some((self.start("release restart --timeout 2")?, Instant::now()));
        Ok(())
    }

    /// Waits, and says whether the order was carried out.
    pub(super) fn insist(&self, arguments: &str) -> anyhow::Result<bool> {
        Ok(self.start(&format!("{arguments} --timeout 10"))?.wait()?.success())
    }

    /// The other nodes and the loads keep their old files.
    pub(super) fn add_node(&mut self, relay: &Relay) -> anyhow::Result<()> {
        let site = self.site;
        site.write(&self.work, "direct", &relay.direct(), self.replace_after)?;
        self.apply()?;
        self.added.insert(Process::new(Role::Node(site.nodes), self.file.clone(), &self.records, 0)).run()?;
        self.order(&format!("move winch/0 --to n{}", site.nodes))
    }

    /// Call it after the faults. Fails unless a node that was to be added is in the layout by the end of it.
    pub(super) fn finish_adding(&mut self, nodes: &mut [Process]) -> anyhow::Result<()> {
        for _ in 0..FINAL_APPLIES {
            nodes.iter_mut().chain(&mut self.added).try_for_each(Process::run)?;
            if self.added.is_none() || self.insist("apply")? {
                return Ok(());
            }
        }
        anyhow::bail!("the node was never added; see operator.log")
    }

    /// Faults may keep it from its votes, so it is repeated.
    pub(super) fn apply(&mut self) -> anyhow::Result<()> {
        let command = self.start("apply --timeout 20")?;
        self.commands.push(command);
        Ok(())
    }

    pub(super) fn move_shard(&mut self, rng: &mut Rng) -> anyhow::Result<()> {
        let zone = rng.u32(..self.site.zones());
        let added = self.added.iter().filter(|_| zone == 0).map(|_| self.site.nodes);
        let nodes: Vec<u32> = self.site.nodes_in(zone).chain(added).collect();
        let (sort, number) = (["winch", "vault"][rng.usize(..2)], rng.u32(self.site.numbers_in(zone)));
        self.order(&format!("move {sort}/{number} --to n{}", nodes[rng.usize(..nodes.len())]))
    }

    /// Drains a node, or else undrains the last.
    pub(super) fn drain(&mut self, node: u32) -> anyhow::Result<()> {
        match self.drained.take() {
            Some(drained) => self.order(&format!("undrain n{drained}")),
            None => {
                self.drained = Some(node);
                self.order(&format!("drain n{node}"))
            }
        }
    }
}

impl Drop for Operator {
    fn drop(&mut self) {
        for command in self.commands.iter_mut().chain(self.release.as_mut().map(|it| &mut it.0)) {
            if let Err(error) = command.kill().and_then(|()| command.wait()) {
                eprintln!("an operator's command may still be running: {error}");
            }
        }
    }
}
