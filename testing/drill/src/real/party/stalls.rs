//! Writes down when the machine kept a process from its processor or its disk. It asks the kernel and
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
use tidegate_check::{Author, Chain, Event, MILLISECOND, Nanos, Sink};
use tidegate_faults::Faults;
use tidegate_proto::Span;
use tidegate_scenario::{Party, Scenario};

const PERIOD: Nanos = 20 * MILLISECOND;
/// Less than this in a period is not written down. It is well under what any excuse needs.
const LEAST: Nanos = MILLISECOND;
/// The host's statistics are far dearer to read than the threads'.
const PERIODS_PER_THEFT: u32 = 10;
/// They count in hundredths of a second.
const JIFFY: Nanos = 10 * MILLISECOND;
const OWN: &str = "drill-";
/// No message waits for threads whose names start so, and their queueing excuses nothing. Reading theirs too would
/// double the cost of watching, which a full machine cannot afford.
const BYSTANDERS: [&str; 9] = [
    OWN,
    "save-",
    "prep-",
    "room-",
    "tidegate-dirs",
    "tidegate-heap",
    "tidegate-boost",
    "tidegate-drop",
    "tidegate-look",
];
/// This whole name is another. The disk's threads only begin like it.
const LOGGER: &str = "log\n";
const THREADS: &str = "/proc/self/task";

/// Those whose time is lost when this process stalls.
pub(crate) fn authors_in(scenario: &Scenario, party: Party) -> Vec<Author> {
    match party {
        Party::Node(node) => vec![Author::Node(node)],
        Party::Client(zone) => vec![Author::Client(zone)],
        Party::Gateways { .. } => scenario.machines_of(party).into_iter().map(Author::Gateway).collect(),
    }
}

pub(super) fn watch(
    authors: Vec<Author>,
    launched: Nanos,
    clock: TrueClock,
    sink: Arc<dyn Sink>,
    faults: Faults,
) -> io::Result<()> {
    // Nobody watched while the machine got round to loading the program, and the runtime has not started yet.
    let (mut chain, loaded) = (Chain::default(), clock());
    for &author in &authors {
        sink.append(chain.append(author, loaded, Event::Stall { since: launched, lost: loaded - launched }));
    }
    let watch = move || {
        let mut queueing = Queueing::default();
        let own = File::open("/proc/thread-self/schedstat").ok();
        let awake = || own.as_ref().and_then(ran_and_waited).map_or(0, |[ran, waited]| ran + waited);
        let (mut counted, mut thefts) = ((clock(), awake()), (clock(), stolen()));
        for round in 1_u32.. {
            thread::sleep(Span(PERIOD).to_duration());
            let wait = queueing.longest().max(Span::from(faults.disk().take_slowest_call()).0);
            let (before, was_awake) = std::mem::replace(&mut counted, (clock(), awake()));
            let now = counted.0;
            let mut note = |since, lost| {
                for &author in authors.iter().filter(|_| lost >= LEAST) {
                    sink.append(chain.append(author, now, Event::Stall { since, lost }));
                }
            };
            // That this thread had to queue says nothing of the others. If it overslept besides, they all did,
            // and from some time during its sleep.
            let overslept = now - before - PERIOD - (counted.1 - was_awake);
            // A wait is counted when it ends, so it may have begun that much earlier.
            note(before - wait, wait.max(overslept + overslept.min(PERIOD)));
            if round % PERIODS_PER_THEFT == 0 {
                let (since, earlier) = std::mem::replace(&mut thefts, (now, stolen()));
                let most = thefts.1.iter().zip(earlier).map(|(now, earlier)| now - earlier).max();
                let theft = most.unwrap_or(0) - JIFFY;
                note(since - theft, theft);
            }
        }
    };
    spawn_bystander("stalls", watch)
}

/// Starts a thread of the drill's own, which is not watched.
pub(super) fn spawn_bystander(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name(format!("{OWN}{name}")).spawn(work).map(drop)
}

/// How long the host of this virtual machine has kept each of its processors, in all.
fn stolen() -> Vec<Nanos> {
    let statistics = fs::read_to_string("/proc/stat").unwrap_or_default();
    let processors = statistics.lines().skip(1).take_while(|line| line.starts_with("cpu"));
    processors.filter_map(|line| Some(line.split(' ').nth(8)?.parse::<Nanos>().ok()? * JIFFY)).collect()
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
                let matters = name != LOGGER && !BYSTANDERS.iter().any(|start| name.starts_with(start));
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
            let Some([_, waited]) = ran_and_waited(statistics) else { return false };
            longest = longest.max(waited - std::mem::replace(before, waited));
            true
        });
        longest
    }
}

fn ran_and_waited(statistics: &File) -> Option<[Nanos; 2]> {
    let mut text = [0; 64];
    let length = statistics.read_at(&mut text, 0).ok()?;
    let mut times = str::from_utf8(&text[..length]).ok()?.split(' ').map(|it| it.parse().ok());
    Some([times.next()??, times.next()??])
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
