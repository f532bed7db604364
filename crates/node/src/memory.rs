//! What the kernel says of this process's memory.

use std::{
    fs::read_to_string,
    path::{Path, PathBuf},
};

use rustix::process::{Pid, Resource, getrlimit};

use crate::sys::stack_mapped_bytes;

/// The limits on what a process may map, whether it touches that or not.
const LIMITS: [Resource; 2] = [Resource::Data, Resource::As];

#[derive(Clone, Copy, Debug)]
pub(crate) struct Usage {
    /// Pages that were touched for the first time.
    pub(crate) faults: u64,
    /// Without mapped files, whose pages the kernel can drop or the process shares.
    pub(crate) resident_bytes: u64,
    /// By [`LIMITS`].
    mapped_bytes: [u64; 2],
    pub(crate) threads: u64,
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
    let (stat, (resident_bytes, mapped_bytes)) = (read_to_string("/proc/self/stat").ok()?, sizes()?);
    let (faults, threads) = (field(&stat, 7)?, field(&stat, 17)?);
    Some(Usage { faults, resident_bytes, mapped_bytes, threads })
}

/// Far cheaper than the whole [`usage`], for which the kernel visits every thread.
pub(crate) fn resident_bytes() -> Option<u64> {
    Some(sizes()?.0)
}

/// What is resident, and what is mapped.
fn sizes() -> Option<(u64, [u64; 2])> {
    let pages = read_to_string("/proc/self/statm").ok()?;
    let bytes = |at| Some(pages.split(' ').nth(at)?.parse::<u64>().ok()? * rustix::param::page_size() as u64);
    Some((bytes(1)?.saturating_sub(bytes(2)?), [bytes(5)?, bytes(0)?]))
}

/// The shared memory that the process has mapped, and all that the machine has. Reading a file in a tmpfs adds only to
/// the first, and filling a shared mapping to both.
pub(crate) fn shared_bytes() -> [u64; 2] {
    [("/proc/self/status", "RssShmem:"), ("/proc/meminfo", "Shmem:")]
        .map(|(file, label)| number_after(Path::new(file), label).unwrap_or(0) << 10)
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
    Some(control_groups("memory").iter().filter_map(|group| room_in_group(group)).fold(machine, u64::min))
}

/// All that a group holds counts against its limit, such as files in a tmpfs and sockets, unless the kernel can drop it.
fn room_in_group(group: &Path) -> Option<u64> {
    let number = |file, label| number_after(&group.join(file), label);
    let sum =
        |labels: &[&'static str]| labels.iter().filter_map(|label| number("memory.stat", label)).sum::<u64>();
    if let Some(limit) = number("memory.max", "") {
        let cache = sum(&["active_file ", "inactive_file ", "slab_reclaimable "]);
        return Some(limit.saturating_add(cache).saturating_sub(number("memory.current", "")?).min(limit));
    }
    // The first version of control groups does not say how much of the kernel's memory it can drop.
    Some(number("memory.limit_in_bytes", "")?.saturating_sub(sum(&["total_rss ", "total_shmem "])))
}

/// The directories of the process's groups for this controller, and of all above them.
pub(crate) fn control_groups(controller: &str) -> Vec<PathBuf> {
    let (root, groups) =
        (Path::new("/sys/fs/cgroup"), read_to_string("/proc/self/cgroup").unwrap_or_default());
    let directories = |line: &str| {
        let (controllers, own) = line.split_once(':')?.1.split_once(':')?;
        let root = (controllers.is_empty() || controllers == controller).then(|| root.join(controllers))?;
        Some(
            Path::new(own.trim_start_matches('/'))
                .ancestors()
                .map(|group| root.join(group))
                .collect::<Vec<_>>(),
        )
    };
    groups.lines().filter_map(directories).flatten().collect()
}

pub(crate) fn number_after(file: &Path, label: &str) -> Option<u64> {
    let text = read_to_string(file).ok()?;
    text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::fs::write;

    use super::*;

    #[test]
    fn a_group_has_no_room_where_tmpfs_files_or_the_kernel_hold_it() {
        let group = tempfile::tempdir().unwrap();
        let stat = "anon 100\nfile 500\nkernel 70\nshmem 300\ninactive_file 150\nactive_file 50\nslab_reclaimable 20\n";
        for (file, text) in [("memory.max", "1000\n"), ("memory.current", "670\n"), ("memory.stat", stat)] {
            write(group.path().join(file), text).unwrap();
        }
        assert_eq!(room_in_group(group.path()), Some(1000 - 100 - 300 - 50));
        write(group.path().join("memory.max"), "max\n").unwrap();
        assert_eq!(room_in_group(group.path()), None);
        write(group.path().join("memory.limit_in_bytes"), "1000\n").unwrap();
        write(group.path().join("memory.stat"), "total_cache 500\ntotal_rss 100\ntotal_shmem 300\n").unwrap();
        assert_eq!(room_in_group(group.path()), Some(600));
    }

    #[test]
    fn a_mapped_file_that_is_read_takes_no_memory() {
        in_own_process(|| {
            let (file, bytes) = (tempfile::tempfile().unwrap(), 64 << 20);
            file.set_len(bytes as u64).unwrap();
            let before = usage().unwrap().resident_bytes;
            crate::sys::map_for_good(&file, bytes);
            assert!(usage().unwrap().resident_bytes < before + (8 << 20));
        });
    }
}
