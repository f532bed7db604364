//! A child process that is ordered about over its pipes, and cannot outlive the drill.

use std::{
    fs::File,
    io::{self, BufReader, Read, Write},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    thread,
};

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, setrlimit};
use serde::{Serialize, de::DeserializeOwned};

use super::orders::{Order, Reply, Sample};

/// The hidden subcommand under which a program that runs drills must call [`serve`](super::serve).
pub const PARTY_SUBCOMMAND: &str = "drill-party";

pub(super) struct Process {
    child: Child,
    /// The longest write or sync that it has told of, until someone takes that.
    pub(super) slowest_call: Arc<AtomicI64>,
}

impl Process {
    /// `heard` gets each sample, then `None` when the process has ended.
    ///
    /// The kernel kills the child when the calling *thread* ends, so that thread must own it.
    pub(super) fn spawn(log: &Path, heard: impl Fn(Option<Sample>) + Send + 'static) -> io::Result<Self> {
        // Unlike its path, this still names the running program after a rebuild.
        let child = Command::new("/proc/self/exe")
            .arg0("tidegate")
            .arg(PARTY_SUBCOMMAND)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::options().create(true).append(true).open(log)?)
            // Ctrl-C reaches only the drill, which then cleans up.
            .process_group(0)
            .spawn()?;
        let slowest_call = Arc::<AtomicI64>::default();
        let mut process = Self { child, slowest_call: slowest_call.clone() };
        let mut replies = BufReader::new(process.child.stdout.take().expect("stdout is piped"));
        thread::Builder::new().stack_size(128 << 10).spawn(move || {
            while let Ok(reply) = read_frame(&mut replies) {
                match reply {
                    Reply::Sample(sample) => heard(Some(*sample)),
                    Reply::SlowCall(took) => drop(slowest_call.fetch_max(took, Relaxed)),
                }
            }
            heard(None);
        })?;
        Ok(process)
    }

    /// One that answers nothing, and writes its orders to this file.
    #[cfg(test)]
    pub(super) fn mute(orders: File) -> Self {
        let child = Command::new("cat").stdin(Stdio::piped()).stdout(orders).spawn().unwrap();
        Self { child, slowest_call: Arc::default() }
    }

    /// Lets a [mute](Self::mute) one write all that it was sent.
    #[cfg(test)]
    pub(super) fn drain(&mut self) {
        self.child.wait().unwrap();
    }

    pub(super) fn id(&self) -> u32 {
        self.child.id()
    }

    pub(super) fn order(&mut self, order: &Order) {
        // It fails only if the process has ended, which `heard` reports.
        let _ = write_frame(self.child.stdin.as_mut().expect("stdin is piped"), order);
    }

    pub(super) fn signal(&self, signal: Signal) {
        // The child has not been waited for, so it exists, if only as a zombie.
        let _ = rustix::process::kill_process(Pid::from_child(&self.child), signal);
    }

    /// Kills it if it still runs. Once this returns, its files and ports are free.
    pub(super) fn end(&mut self) -> io::Result<ExitStatus> {
        self.child.kill()?;
        self.child.wait()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.end();
    }
}

/// Each child takes two descriptors, and the usual soft limit is 1,024.
pub(super) fn allow_many() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

/// The child's side. If the drill died before this call, the child finds its input closed instead.
pub(super) fn die_with_parent() -> io::Result<()> {
    Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?)
}

/// Both ends are the same program, so frames need no version.
pub(super) fn write_frame(pipe: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    let mut frame = postcard::to_extend(value, vec![0; 4]).map_err(io::Error::other)?;
    let length = (frame.len() - 4) as u32;
    frame[..4].copy_from_slice(&length.to_le_bytes());
    pipe.write_all(&frame)?;
    pipe.flush()
}

pub(super) fn read_frame<T: DeserializeOwned>(pipe: &mut impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    pipe.read_exact(&mut length)?;
    let mut bytes = Vec::new();
    pipe.take(u32::from_le_bytes(length).into()).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}
