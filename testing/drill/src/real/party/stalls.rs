//! Writes down when the machine kept a node from its processor or its disk. It asks the kernel and
//! times the calls itself, so nothing that the runtime believes can excuse the runtime.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::Arc,
    thread,
};

use keelhaven::TrueClock;
use tidegate_check::{Author, Chain, Event, MILLISECOND, Nanos, STALL, Sink};
use tidegate_faults::Faults;
use tidegate_proto::Span;

const PERIOD: Nanos = 20 * MILLISECOND;
/// Reading every thread's statistics is dearer than waking.
const PERIODS_PER_CENSUS: u32 = 5;
/// No message waits for threads whose names start so, and their queueing excuses nothing.
const BYSTANDERS: [&str; 6] = ["save-", "prep-", "room-", "tidegate-dirs", "tidegate-heap", "tidegate-boost"];
const THREADS: &str = "/proc/self/task";

pub(super) fn watch(node: u32, clock: TrueClock, sink: Arc<dyn Sink>, faults: Faults) -> io::Result<()> {
    let watch = move || {
        let (mut chain, mut queueing) = (Chain::default(), Queueing::default());
        let (mut woke, mut counted) = (clock(), clock());
        for round in 0_u32.. {
            thread::sleep(Span(PERIOD).to_duration());
            let (before, now) = (woke, clock());
            woke = now;
            let note = |since| sink.append(chain.append(Author::Node(node), now, Event::Stall { since }));
            let overslept = (now - before > PERIOD + STALL / 2).then_some(before);
            let disk = Span::from(faults.disk().take_slowest_call()).0;
            let queued = (round % PERIODS_PER_CENSUS == 0)
                .then(|| (std::mem::replace(&mut counted, now), queueing.longest()));
            let waits =
                [Some((before, disk)), queued].into_iter().flatten().filter(|&(_, wait)| wait > STALL);
            // A wait is counted when it ends, so it may have begun that much earlier.
            waits.map(|(from, wait)| from - wait).chain(overslept).min().into_iter().for_each(note);
        }
    };
    thread::Builder::new().name("drill-stalls".into()).spawn(watch).map(drop)
}

/// Each thread's statistics, and how long it had waited for a processor in all when they were last read. They stay
/// open, since finding and opening them costs several times as much as reading.
#[derive(Default)]
struct Queueing(BTreeMap<PathBuf, Option<(File, Nanos)>>);

impl Queueing {
    /// The most that any one thread has waited since the last call.
    fn longest(&mut self) -> Nanos {
        let known = self.read();
        // A directory has two links, and one more for each directory in it.
        if fs::metadata(THREADS).is_ok_and(|threads| threads.nlink() == self.0.len() as u64 + 2) {
            return known;
        }
        self.0.retain(|_, watched| watched.is_some());
        for thread in fs::read_dir(THREADS).into_iter().flatten().flatten() {
            let name = fs::read_to_string(thread.path().join("comm")).unwrap_or_default();
            if let Ok(statistics) = File::open(thread.path().join("schedstat")) {
                let matters = !BYSTANDERS.iter().any(|start| name.starts_with(start));
                self.0.entry(thread.path()).or_insert(matters.then_some((statistics, 0)));
            }
        }
        known.max(self.read())
    }

    /// Forgets the threads that have ended.
    fn read(&mut self) -> Nanos {
        let mut longest = 0;
        self.0.retain(|_, watched| {
            let Some((statistics, before)) = watched else { return true };
            let Some(waited) = waited(statistics) else { return false };
            longest = longest.max(waited - std::mem::replace(before, waited));
            true
        });
        longest
    }
}

fn waited(statistics: &File) -> Option<Nanos> {
    let mut text = [0; 64];
    let length = statistics.read_at(&mut text, 0).ok()?;
    str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_is_watched_from_its_start_to_its_end() {
        let mut queueing = Queueing::default();
        // Other tests' threads come and go meanwhile, so one census may not be enough here.
        let becomes = |queueing: &mut Queueing, path: &PathBuf, is_watched| {
            (0..10_000).any(|_| {
                queueing.longest();
                thread::sleep(Span::millis(1).to_duration());
                queueing.0.contains_key(path) == is_watched
            })
        };
        for _ in 0..3 {
            let watch_self = || {
                let path = PathBuf::from(THREADS)
                    .join(fs::read_link("/proc/thread-self").unwrap().file_name().unwrap());
                assert!(becomes(&mut queueing, &path, true));
                path
            };
            let path = thread::scope(|scope| scope.spawn(watch_self).join().unwrap());
            assert!(becomes(&mut queueing, &path, false));
        }
    }
}
