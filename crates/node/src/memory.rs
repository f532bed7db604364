//! What the kernel says of this process's memory.

use std::{fs::read_to_string, path::Path};

use rustix::process::{Pid, Resource, getrlimit};

use crate::sys::stack_mapped_bytes;

/// The limits on what a process may map, whether it touches that or not.
const LIMITS: [Resource; 2] = [Resource::Data, Resource::As];

#[derive(Clone, Copy, Debug)]
pub(crate) struct Usage {
    /// Pages that were touched for the first time.
    pub(crate) faults: u64,
    pub(crate) resident_bytes: u64,
    /// By [`LIMITS`].
    mapped_bytes: [u64; 2],
    threads: u64,
}

/// For a test that measures the whole process, to which other tests add even after they have ended.
#[cfg(test)]
pub(crate) fn in_own_process(test: impl FnOnce()) {
    const IS_ALONE: &str = "TIDEGATE_TEST_ALONE";
    if std::env::var_os(IS_ALONE).is_some() {
        return test();
    }
    let mut child = std::process::Command::new(std::env::current_exe().unwrap());
    child.args([std::thread::current().name().unwrap(), "--exact"]).env(IS_ALONE, "");
    let said = String::from_utf8(child.output().unwrap().stdout).unwrap();
    assert!(said.contains("ok. 1 passed"), "{said}");
}

pub(crate) fn usage() -> Option<Usage> {
    let (stat, pages) = (read_to_string("/proc/self/stat").ok()?, read_to_string("/proc/self/statm").ok()?);
    let bytes = |at| Some(pages.split(' ').nth(at)?.parse::<u64>().ok()? * rustix::param::page_size() as u64);
    let (faults, threads) = (field(&stat, 7)?, field(&stat, 17)?);
    Some(Usage { faults, resident_bytes: bytes(1)?, mapped_bytes: [bytes(5)?, bytes(0)?], threads })
}

pub(crate) fn faults(thread: Pid) -> Option<u64> {
    field(&read_to_string(format!("/proc/self/task/{}/stat", thread.as_raw_pid())).ok()?, 7)
}

fn field(stat: &str, at: usize) -> Option<u64> {
    stat.rsplit_once(") ")?.1.split(' ').nth(at)?.parse().ok()
}

impl Usage {
    /// How much more the process can take before an allocation fails. An allocator may map far ahead of its need, so
    /// what was mapped `before` counts as gone only if the growth since has needed more.
    pub(crate) fn room_in_limits(&self, before: &Self) -> u64 {
        let grown = self.resident_bytes.saturating_sub(before.resident_bytes);
        let room = |at: usize| {
            let mapped = self.mapped_bytes[at];
            let used = if mapped.saturating_sub(before.mapped_bytes[at]) > grown / 2 {
                before.mapped_bytes[at] + grown
            } else {
                self.resident_bytes + self.threads * stack_mapped_bytes()[at]
            };
            Some(getrlimit(LIMITS[at]).current?.saturating_sub(used.min(mapped)))
        };
        (0..LIMITS.len()).filter_map(room).min().unwrap_or(u64::MAX)
    }
}

/// How many threads for jobs the limits on mappings have room for.
pub(crate) fn stacks_allowed() -> Option<u64> {
    let stacks = |(limit, bytes)| Some(getrlimit(limit).current? / bytes);
    LIMITS.into_iter().zip(stack_mapped_bytes()).filter_map(stacks).min()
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
