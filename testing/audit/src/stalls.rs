//! Notes when this process was not running, since only a running sender is promised a report in time, and only
//! a node with a processor that nothing accepted misses.

use crate::clock::{MS, SECOND, duration, now};
use crate::record::{Event, record};
use async_io::Timer;
use std::collections::HashMap;
use std::fs::{read_dir, read_to_string};
use std::path::{Path, PathBuf};

/// The variable that gives a node its number, and has it note its stalls too.
pub(crate) const WATCHED: &str = "AUDIT_WATCHED";

const PERIOD: i64 = 10 * MS;
/// Shorter losses are not recorded. The judge allows for them.
const LEAST: i64 = MS;
/// The kernel counts stolen time in these.
const JIFFY: i64 = 10 * MS;
/// No message waits for a node's threads whose names start so.
const BYSTANDERS: [&str; 7] =
    [WATCH, "async-io", "save-", "prep-", "room-", "tidegate-dirs", "tidegate-heap"];
const WATCH: &str = "audit-stalls";

/// How long a thread has run, and waited for a processor, in all.
fn times(thread: &Path) -> Option<(i64, i64)> {
    let line = read_to_string(thread.join("schedstat")).ok()?;
    let mut times = line.split(' ').map(|time| time.parse().ok());
    Some((times.next()??, times.next()??))
}

/// What the machine has taken from this process so far.
struct Taken {
    /// By thread.
    waited: HashMap<PathBuf, i64>,
    /// From each processor, by the host of a virtual machine.
    stolen: Vec<i64>,
}

impl Taken {
    fn read() -> Taken {
        let threads = read_dir("/proc/self/task").into_iter().flatten().flatten().map(|thread| thread.path());
        let matters = |thread: &PathBuf| {
            read_to_string(thread.join("comm"))
                .is_ok_and(|name| !BYSTANDERS.iter().any(|it| name.starts_with(it)))
        };
        let statistics = read_to_string("/proc/stat").unwrap_or_default();
        let processors = statistics.lines().skip(1).take_while(|line| line.starts_with("cpu"));
        Taken {
            waited: threads
                .filter(matters)
                .filter_map(|it| times(&it).map(|(_, waited)| (it, waited)))
                .collect(),
            stolen: processors
                .filter_map(|line| Some(line.split(' ').nth(8)?.parse::<i64>().ok()? * JIFFY))
                .collect(),
        }
    }

    /// The most that any one thread can have lost. Threads that wait side by side lose no more than one.
    fn since(&self, earlier: &Taken) -> i64 {
        let waits =
            self.waited.iter().map(|(thread, waited)| waited - earlier.waited.get(thread).unwrap_or(&0));
        let thefts = self.stolen.iter().zip(&earlier.stolen).map(|(now, earlier)| now - earlier - JIFFY);
        waits.chain(thefts).max().unwrap_or(0)
    }
}

/// A node's watch has a thread of its own, whose work and waits say nothing of the others.
pub(crate) fn watch_node(node: u32) -> std::io::Result<()> {
    record(&Event::Watched { node });
    let awake = || times(Path::new("/proc/thread-self")).map_or(0, |(ran, waited)| ran + waited);
    std::thread::Builder::new()
        .name(WATCH.into())
        .spawn(move || async_io::block_on(note_stalls(awake)))
        .map(drop)
}

/// Runs beside the tasks that wait for reports, so it is held up by whatever holds them up.
pub(crate) async fn watch() {
    note_stalls(|| 0).await;
}

/// `awake` gives the time so far that is no sign of a stall.
async fn note_stalls(awake: impl Fn() -> i64) {
    let (mut before, mut was_awake, mut taken) = (now(), awake(), Taken::read());
    let mut alive = before;
    loop {
        Timer::after(duration(PERIOD)).await;
        let earlier = std::mem::replace(&mut taken, Taken::read());
        let (at, is_awake) = (now(), awake());
        let (overslept, waited) =
            (at.ns - before.ns - PERIOD - (is_awake - was_awake), taken.since(&earlier));
        // A freeze may have begun during the sleep, and a wait is counted only when it ends.
        let lost = waited.max(overslept + overslept.min(PERIOD));
        if lost > LEAST {
            record(&Event::Stalled { from: before - waited.max(0), to: at, lost });
        }
        if at.ns - alive.ns > SECOND / 4 {
            alive = at;
            record(&Event::Alive { at });
        }
        (before, was_awake) = (at, is_awake);
    }
}
