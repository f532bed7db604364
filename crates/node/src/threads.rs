//! How many threads the system lets this process have.
//!
//! `ulimit -u` counts all threads of a user, and a control group's limit all of its processes. So what others hold is
//! taken off, again and again. Some of them may be hidden, so a thread that could not start lowers the limit too.

use std::{
    fs::{read_dir, read_to_string},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use rustix::process::{Resource, getrlimit, getuid};
use tidegate_proto::{Instant, Span};

use crate::{
    Error,
    memory::{self, number_after, stacks_allowed},
    sys::{Rank, own_threads, spawn},
};

const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// A limit that a refusal has shown holds for this long.
const REFUSAL_HOLDS: Span = Span::secs(60);
/// No node wants more, so it is not worth reading every process to learn of more.
const PLENTY: u64 = 4096;

/// The measuring ends when this is dropped.
pub(crate) struct ThreadLimit {
    measured: Arc<AtomicUsize>,
    /// When a thread last could not start, and how many the runtime had then.
    refused: (Instant, usize),
}

impl ThreadLimit {
    pub(crate) fn start() -> Result<Self, Error> {
        let measured = Arc::new(AtomicUsize::new(threads_allowed()));
        let watched = Arc::downgrade(&measured);
        spawn("tidegate-limits", Rank::Background, move || {
            while watched.upgrade().map(|measured| measured.store(threads_allowed(), Relaxed)).is_some() {
                thread::sleep(MEASURE_EVERY);
            }
        })?;
        Ok(Self { measured, refused: (Instant::LONG_AGO, 0) })
    }

    pub(crate) fn note_refusal(&mut self, now: Instant) {
        self.refused = (now, own_threads().len());
    }

    pub(crate) fn get(&self, now: Instant) -> usize {
        let (refused_at, had) = self.refused;
        self.measured.load(Relaxed).min(if now - refused_at < REFUSAL_HOLDS { had } else { usize::MAX })
    }
}

fn threads_allowed() -> usize {
    let own = memory::usage().map_or(0, |usage| usage.threads);
    let groups = memory::control_groups("pids").into_iter().filter_map(|group| room_in_group(&group));
    let room = groups.chain(getrlimit(Resource::Nproc).current.map(room_for_user)).min();
    let least = room.map(|room| room.saturating_add(own)).into_iter().chain(stacks_allowed()).min();
    least.and_then(|it| it.try_into().ok()).unwrap_or(usize::MAX)
}

fn room_in_group(group: &Path) -> Option<u64> {
    let number = |file| number_after(&group.join(file), "");
    Some(number("pids.max")?.saturating_sub(number("pids.current")?))
}

fn room_for_user(limit: u64) -> u64 {
    // Its fourth field is the threads that can run, a slash, and all that there are.
    let load = read_to_string("/proc/loadavg").unwrap_or_default();
    let on_host = load.split([' ', '/']).nth(4).and_then(|it| it.parse().ok()).unwrap_or(u64::MAX);
    if limit.saturating_sub(on_host) >= PLENTY {
        return limit - on_host;
    }
    let statuses = read_dir("/proc").into_iter().flatten().flatten();
    let statuses = statuses.filter(|it| it.file_name().to_string_lossy().parse::<u32>().is_ok());
    let statuses = statuses.map(|process| process.path().join("status"));
    let users = statuses.filter(|status| number_after(status, "Uid:") == Some(getuid().as_raw().into()));
    limit.saturating_sub(users.filter_map(|status| number_after(&status, "Threads:")).sum())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_group_s_other_processes_hold_is_no_room() {
        let group = tempfile::tempdir().unwrap();
        std::fs::write(group.path().join("pids.current"), "220\n").unwrap();
        for (limit, room) in [("300\n", Some(80)), ("200\n", Some(0)), ("max\n", None)] {
            std::fs::write(group.path().join("pids.max"), limit).unwrap();
            assert_eq!(room_in_group(group.path()), room);
        }
    }

    #[test]
    fn what_the_user_s_other_processes_hold_is_no_room() {
        // The test's runner is one of them.
        memory::in_own_process(|| assert!(room_for_user(PLENTY) < PLENTY - memory::usage().unwrap().threads));
    }
}
