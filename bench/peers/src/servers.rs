//! The peer's processes, and their processor time.

use std::{
    fs::File,
    net::{Ipv4Addr, TcpListener},
    path::{Path, PathBuf},
    process::{Child, Command},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use procfs::process::Process;
use tempfile::TempDir;

use crate::load::Load;

const START_PATIENCE: Duration = Duration::from_secs(30);

/// Dropping it kills them.
pub struct Servers {
    children: Vec<Child>,
    dir: TempDir,
    first_port: u16,
}

impl Servers {
    pub fn new(data: &Path, first_port: u16) -> Result<Self> {
        // Otherwise the load could go to somebody else's server.
        for port in first_port..first_port + 9 {
            TcpListener::bind((Ipv4Addr::LOCALHOST, port))
                .with_context(|| format!("port {port} is taken; choose others with --port"))?;
        }
        let dir = TempDir::new_in(data).with_context(|| format!("cannot write in {}", data.display()))?;
        Ok(Self { children: Vec::new(), dir, first_port })
    }

    pub fn port(&self, index: u16) -> u16 {
        self.first_port + index
    }

    /// A new directory for the next server.
    pub fn home(&self) -> Result<PathBuf> {
        let home = self.dir.path().join(self.children.len().to_string());
        std::fs::create_dir(&home)?;
        Ok(home)
    }

    pub fn start(&mut self, home: &Path, command: &mut Command) -> Result<()> {
        let log = File::create(home.join("log"))?;
        let child = command.current_dir(home).stdout(log.try_clone()?).stderr(log).spawn();
        let name = command.get_program().display();
        self.children.push(child.with_context(|| format!("cannot run {name}; is it on the PATH?"))?);
        Ok(())
    }

    /// Starts the load and waits for its end. Gives the cores used by the servers, and by this process.
    pub fn measure(&self, load: &Load) -> Result<(f64, f64)> {
        let read_at = |time: Instant| -> Result<(f64, f64)> {
            sleep(time.saturating_duration_since(Instant::now()));
            let servers = self.children.iter().map(|child| cpu_seconds(child.id())).sum::<Result<f64>>()?;
            Ok((servers, cpu_seconds(std::process::id())?))
        };
        let [from, until] = load.begin();
        let (before, after, seconds) = (read_at(from)?, read_at(until)?, (until - from).as_secs_f64());
        while !load.is_over() {
            sleep(Duration::from_millis(5));
        }
        Ok(((after.0 - before.0) / seconds, (after.1 - before.1) / seconds))
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        for child in &mut self.children {
            // One that has ended by itself needs neither.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

fn cpu_seconds(process: u32) -> Result<f64> {
    let stat = Process::new(process as i32)?.stat()?;
    Ok((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
}

/// Repeats a step that fails until the servers have found each other.
pub fn once_ready<T>(mut step: impl FnMut() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    loop {
        match step() {
            Err(_) if began.elapsed() < START_PATIENCE => sleep(Duration::from_millis(100)),
            result => return result.context("the servers did not become ready"),
        }
    }
}
