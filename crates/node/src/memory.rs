//! What the kernel says of this process's memory.

use std::{fs::read_to_string, path::Path};

use rustix::process::Pid;

/// Of the process, or for `faults` of one thread.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Usage {
    /// Pages that were touched for the first time.
    pub(crate) faults: u64,
    pub(crate) resident_bytes: u64,
}

/// Held by each test that measures the whole process.
#[cfg(test)]
pub(crate) static MEASURING: parking_lot::Mutex<()> = parking_lot::Mutex::new(());

pub(crate) fn usage(thread: Option<Pid>) -> Option<Usage> {
    let task = thread.map_or_else(String::new, |thread| format!("task/{}/", thread.as_raw_pid()));
    let text = read_to_string(format!("/proc/self/{task}stat")).ok()?;
    let field = |at| text.rsplit_once(") ")?.1.split(' ').nth(at)?.parse::<u64>().ok();
    Some(Usage { faults: field(7)?, resident_bytes: field(21)? * rustix::param::page_size() as u64 })
}

/// How much more it can take before the kernel kills something: on the machine, or in any of its control groups.
pub(crate) fn available_bytes() -> Option<u64> {
    let machine = number_after(Path::new("/proc/meminfo"), "MemAvailable:")? << 10;
    let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    let rooms = groups.lines().flat_map(|line| {
        let (root, limit, used) = match line.split(':').nth(1) {
            Some("memory") => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes", "total_rss "),
            _ => ("/sys/fs/cgroup", "memory.max", "anon "),
        };
        let own = Path::new(line.splitn(3, ':').nth(2).unwrap_or_default().trim_start_matches('/'));
        own.ancestors().map(move |group| Path::new(root).join(group)).filter_map(move |group| {
            let limit = number_after(&group.join(limit), "")?;
            Some(limit.saturating_sub(number_after(&group.join("memory.stat"), used)?))
        })
    });
    Some(rooms.fold(machine, u64::min))
}

pub(crate) fn number_after(file: &Path, label: &str) -> Option<u64> {
    let text = read_to_string(file).ok()?;
    text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()
}
