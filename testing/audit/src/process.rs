//! Starts and signals the nodes and loads, which are this same program.

use crate::clock::{HOST, MS, Stamp, now};
use crate::record::{DIRECTORY, record_crash};
use crate::stalls::WATCHED;
use rustix::process::{Pid, Signal, kill_process};
use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

/// What a load is told.
#[derive(Clone)]
pub(crate) struct Pace {
    pub began: Stamp,
    pub seconds: i64,
    pub rate: f64,
    pub flood: u32,
    /// With the least stall that excuses a miss, in milliseconds.
    pub orderly: Option<i64>,
    pub loads: u32,
    pub beacons: Vec<SocketAddr>,
}

impl Pace {
    fn arguments(&self, index: u32) -> Vec<String> {
        let Pace { began, seconds, rate, flood, orderly, loads, beacons } = self;
        let elapsed = (now().ns - began.ns) / MS;
        let load = format!(
            "load --index={index} --of={loads} --seconds={seconds} --rate={rate} --flood={flood} --elapsed={elapsed}"
        );
        let beacons = beacons.iter().map(|address| format!("--beacons={address}"));
        load.split(' ')
            .map(String::from)
            .chain(orderly.map(|ms| format!("--orderly={ms}")))
            .chain(beacons)
            .collect()
    }
}

pub(crate) enum Role {
    Node(u32),
    Load(u32, Pace),
    /// A load that comes and goes.
    Visitor(Pace),
}

/// A process that can be started again and again. Dropping it kills it.
pub(crate) struct Process {
    role: Role,
    cluster: PathBuf,
    records: PathBuf,
    host: u32,
    /// Whether it notes its stalls, as a load always does.
    pub watched: bool,
    child: Option<Child>,
}

impl Process {
    pub(crate) fn new(role: Role, cluster: PathBuf, records: &Path, host: u32) -> Process {
        Process { role, cluster, records: records.into(), host, watched: false, child: None }
    }

    fn name(&self) -> String {
        match self.role {
            Role::Node(index) => format!("n{index}"),
            Role::Load(index, _) => format!("load-{index}"),
            Role::Visitor(_) => "visitor".into(),
        }
    }

    /// Starts it, or wakes it if it is paused.
    pub(crate) fn run(&mut self) -> anyhow::Result<()> {
        if self.is_running()? {
            return self.signal(Signal::CONT);
        }
        let mut command = Command::new(std::env::current_exe()?);
        match &self.role {
            Role::Node(index) => {
                command.arg("node").arg(self.name()).envs(self.watched.then(|| (WATCHED, index.to_string())))
            }
            Role::Load(index, pace) => command.args(pace.arguments(*index)),
            Role::Visitor(pace) => command.args(pace.arguments(pace.loads)).arg("--visitor"),
        };
        let log = File::options().append(true).create(true).open(self.records.join(self.name() + ".log"))?;
        command.arg("--cluster").arg(&self.cluster).env(DIRECTORY, &self.records);
        command.env(HOST, self.host.to_string());
        self.child = Some(command.stdout(log.try_clone()?).stderr(log).spawn()?);
        Ok(())
    }

    /// Records a crash if it has failed by itself.
    pub(crate) fn is_running(&mut self) -> anyhow::Result<bool> {
        if let Some(status) = self.child.as_mut().map(Child::try_wait).transpose()?.flatten() {
            self.child = None;
            // Whoever kills a process from outside means to.
            if !status.success() && !is_killed(status) {
                record_crash(&self.records, format!("{0} ({status}; see {0}.log)", self.name()))?;
            }
        }
        Ok(self.child.is_some())
    }

    pub(crate) fn signal(&self, signal: Signal) -> anyhow::Result<()> {
        Ok(self.child.iter().try_for_each(|child| kill_process(Pid::from_child(child), signal))?)
    }

    pub(crate) fn kill(&mut self) -> anyhow::Result<()> {
        if self.is_running()?
            && let Some(mut child) = self.child.take()
        {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }
}

/// Makes a node or a load end with the process that started it, even if it is paused then.
pub(crate) fn end_with_parent() -> anyhow::Result<()> {
    Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?)
}

fn is_killed(status: std::process::ExitStatus) -> bool {
    use std::os::unix::process::ExitStatusExt;
    [Signal::KILL, Signal::TERM].iter().any(|signal| status.signal() == Some(signal.as_raw()))
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Err(error) = self.kill() {
            eprintln!("{} may still be running: {error}", self.name());
        }
    }
}
