//! Directories that last as long as a drill.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use tidegate_check::Packed;
use tidegate_node::FileLock;
use tidegate_scenario::Scenario;

const PREFIX: &str = "tidegate-scratch-";
/// Unlike /tmp, this is on a disk nearly everywhere.
pub(crate) const DISK: &str = "/var/tmp";
const MEMORY: &str = "/dev/shm";
const MEMORY_TO_SPARE: u64 = 256 << 20;
/// At worst: its send, its ticket, its turn and its report.
const RECORDS_PER_MESSAGE: f64 = 4.0;
/// The least memory that the checker needs for a message: its turn's record, and two copies.
const CHECKED_BYTES: f64 = 3.0 * size_of::<Packed>() as f64;
/// A directory that is younger than this may not be locked yet.
const GRACE: Duration = Duration::from_secs(10);

/// Removed when dropped. If its drill is killed, the next drill removes it.
pub(crate) struct Scratch {
    dir: TempDir,
    _in_use: FileLock,
}

impl Scratch {
    pub(crate) fn inside(parent: &Path) -> Result<Self> {
        let create = || -> std::io::Result<Self> {
            fs::create_dir_all(parent)?;
            remove_abandoned(parent)?;
            let dir = tempfile::Builder::new().prefix(PREFIX).tempdir_in(parent)?;
            let in_use = FileLock::take(File::open(dir.path())?)?;
            Ok(Self { dir, _in_use: in_use })
        };
        create().with_context(|| format!("cannot make a directory in {}", parent.display()))
    }

    pub(crate) fn path(&self) -> &Path {
        self.dir.path()
    }
}

fn remove_abandoned(parent: &Path) -> std::io::Result<()> {
    for entry in fs::read_dir(parent)?.flatten() {
        let is_old = || entry.metadata().ok()?.modified().ok()?.elapsed().ok().map(|age| age > GRACE);
        if entry.file_name().to_string_lossy().starts_with(PREFIX)
            && is_old() == Some(true)
            && File::open(entry.path()).is_ok_and(|dir| FileLock::try_take(dir).is_ok())
        {
            // Another user's is not ours to remove.
            let _ = fs::remove_dir_all(entry.path());
        }
    }
    Ok(())
}

/// Memory if there is ample room, so that records do not compete with the nodes' syncs.
pub(crate) fn place_for_records(scenario: &Scenario, hosts: u32) -> PathBuf {
    let records = RECORDS_PER_MESSAGE * scenario.messages();
    let bytes = records * size_of::<Packed>() as f64 / f64::from(hosts);
    let free = rustix::fs::statvfs(MEMORY).map_or(0, |space| space.f_bavail * space.f_frsize);
    if free.saturating_sub(MEMORY_TO_SPARE) as f64 > bytes { MEMORY } else { DISK }.into()
}

/// Fails early if this machine could not hold all of a run's messages while it checks them.
pub(crate) fn ensure_checkable(scenario: &Scenario) -> Result<()> {
    let memory = fs::read_to_string("/proc/meminfo").context("cannot read how much memory there is")?;
    let kibibytes = memory.split_whitespace().nth(1).and_then(|total| total.parse::<f64>().ok());
    let (has, needs) =
        (kibibytes.context("the kernel gives no MemTotal")? * 1024.0, scenario.messages() * CHECKED_BYTES);
    ensure!(
        needs <= has,
        "checking {:.0} messages takes over {:.0} GB, and this machine has {:.0}; lower `duration` or `rate`",
        scenario.messages(),
        needs / 1e9,
        has / 1e9
    );
    Ok(())
}

/// Where an earlier run left the directory of this name.
pub(crate) fn existing(name: &str) -> Option<PathBuf> {
    [MEMORY, DISK].into_iter().map(|place| Path::new(place).join(name)).find(|dir| dir.exists())
}

/// Fails early if the records could not be kept in `dir`, or would mix with those of another run.
pub(crate) fn ensure_unused(dir: &Path) -> Result<()> {
    let mut entries = fs::create_dir_all(dir)
        .and_then(|()| fs::read_dir(dir))
        .with_context(|| format!("cannot keep records in {}", dir.display()))?;
    ensure!(entries.next().is_none(), "{} is not empty; give --record a new directory", dir.display());
    Ok(())
}

/// Copies the files of `from` to `to`.
pub(crate) fn keep(from: &Path, to: &Path) -> Result<()> {
    let copy = |entry: std::io::Result<fs::DirEntry>| {
        entry.and_then(|entry| fs::copy(entry.path(), to.join(entry.file_name()))).map(drop)
    };
    let copied = fs::create_dir_all(to).and_then(|()| fs::read_dir(from)?.try_for_each(copy));
    copied.with_context(|| format!("cannot keep records in {}", to.display()))
}

/// The kind of file system that holds `dir`, such as ext4 or tmpfs.
pub(crate) fn file_system(dir: &Path) -> Result<String> {
    let (dir, mounts) = (dir.canonicalize()?, fs::read_to_string("/proc/self/mounts")?);
    let holders = mounts.lines().filter_map(|line| {
        let mut fields = line.split(' ').skip(1);
        let (point, kind) = (fields.next()?.replace("\\040", " "), fields.next()?);
        dir.starts_with(&point).then_some((point.len(), kind))
    });
    Ok(holders.max_by_key(|&(depth, _)| depth).map_or("unknown", |(_, kind)| kind).into())
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn only_abandoned_directories_are_removed() {
        let parent = tempfile::tempdir().unwrap();
        let live = Scratch::inside(parent.path()).unwrap();
        let (abandoned, foreign) = (parent.path().join(format!("{PREFIX}x")), parent.path().join("x"));
        for dir in [live.path(), &abandoned, &foreign] {
            fs::create_dir_all(dir).unwrap();
            File::open(dir).unwrap().set_modified(SystemTime::now() - 2 * GRACE).unwrap();
        }
        Scratch::inside(parent.path()).unwrap();
        assert!(live.path().exists() && foreign.exists() && !abandoned.exists());
    }
}
