//! Writes down when the machine kept a process from its processor or its disk. It asks the kernel and
//! times the calls itself, so nothing that the runtime believes can excuse the runtime.
//!
//! One thread watches all of a host's processes. A thread in each would wake 10,000 times a second at the peak,
//! on processors that the cluster needs.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
        mpsc::{self, Receiver, Sender, TryRecvError},
    },
    thread::{self, JoinHandle},
};

use tidegate_check::{Author, Chain, Event, FileSink, MILLISECOND, Nanos, Sink};
use tidegate_proto::Span;
use tidegate_scenario::{Party, Scenario};

use super::{cores::Cores, host_now};

const PERIOD: Nanos = 20 * MILLISECOND;
/// Less than this in a period is not written down. It is well under what any excuse needs.
pub(super) const LEAST: Nanos = MILLISECOND;
/// The host's statistics are far dearer to read than the threads'.
const PERIODS_PER_SPELL: u32 = 10;
const OWN: &str = "drill-";
/// No message waits for threads whose names start so, and their queueing excuses nothing. Reading theirs too would
/// double the cost of watching, which a full machine cannot afford.
const BYSTANDERS: [&str; 12] = [
    OWN,
    "save-",
    "prep-",
    "room-",
    "tidegate-dirs",
    "tidegate-heap",
    "tidegate-boost",
    "tidegate-drop",
    "tidegate-monit",
    "tidegate-limits",
    "tidegate-recall",
    "tidegate-twin",
];
/// This whole name is another. The disk's threads only begin like it.
const LOGGER: &str = "log\n";

/// Those whose time is lost when this process stalls.
pub(crate) fn authors_in(scenario: &Scenario, party: Party) -> Vec<Author> {
    match party {
        Party::Node(node) => vec![Author::Node(node)],
        Party::Client(zone) => vec![Author::Client(zone)],
        Party::Gateways { .. } => scenario.machines_of(party).into_iter().map(Author::Gateway).collect(),
    }
}

/// The thread that watches.
pub(super) struct Probe {
    notices: Sender<Notice>,
    thread: Option<JoinHandle<()>>,
}

enum Notice {
    Started(Party, Watched),
    TrueOffset(Nanos),
    End,
}

struct Watched {
    authors: Vec<Author>,
    queueing: Queueing,
    /// Its longest write or sync since the last period.
    slowest_call: Arc<AtomicI64>,
}

impl Probe {
    pub(super) fn start(records: &Path) -> io::Result<Self> {
        let (sink, (notices, inbox)) = (FileSink::create(records)?, mpsc::channel());
        let thread =
            thread::Builder::new().name(format!("{OWN}stalls")).spawn(move || watch(&inbox, &sink))?;
        Ok(Self { notices, thread: Some(thread) })
    }

    /// Watches this process in place of its party's last.
    pub(super) fn watch(&self, scenario: &Scenario, party: Party, pid: u32, slowest_call: Arc<AtomicI64>) {
        let watched =
            Watched { authors: authors_in(scenario, party), queueing: Queueing::of(pid), slowest_call };
        self.tell(Notice::Started(party, watched));
    }

    pub(super) fn set_true_offset(&self, offset: Nanos) {
        self.tell(Notice::TrueOffset(offset));
    }

    /// Once this returns, the records can be read.
    pub(super) fn stop(&mut self) {
        if let Some(thread) = self.thread.take() {
            self.tell(Notice::End);
            thread.join().expect("the probe does not panic");
        }
    }

    fn tell(&self, notice: Notice) {
        // It fails only once the drill is over.
        let _ = self.notices.send(notice);
    }
}

fn watch(inbox: &Receiver<Notice>, sink: &FileSink) {
    let (mut all, mut true_offset, mut chain) = (BTreeMap::new(), 0, Chain::default());
    let own = File::open("/proc/thread-self/schedstat").ok();
    let awake = || own.as_ref().and_then(ran_and_waited).map_or(0, |[ran, waited]| ran + waited);
    let (mut woke, mut spell) = (host_now(), Spell::begin());
    for round in 1_u32.. {
        // Only its sleep is timed. Its work can block on its own records, which holds up no other process.
        let (before, was_awake, asleep_at) = (woke, awake(), host_now());
        let rest = (before + PERIOD - asleep_at).max(0);
        thread::sleep(Span(rest).to_duration());
        woke = host_now();
        // That this thread had to queue says nothing of the others. If it overslept besides, they all did,
        // and from some time during its sleep.
        let overslept = woke - asleep_at - rest - (awake() - was_awake);
        let frozen = overslept + overslept.min(PERIOD);
        let has_ended = loop {
            match inbox.try_recv() {
                Ok(Notice::Started(party, watched)) => drop(all.insert(party, (watched, before))),
                Ok(Notice::TrueOffset(offset)) => true_offset = offset,
                Ok(Notice::End) | Err(TryRecvError::Disconnected) => break true,
                Err(TryRecvError::Empty) => break false,
            }
        };
        for (Watched { authors, queueing, slowest_call }, read_at) in all.values_mut() {
            let last_read = std::mem::replace(read_at, host_now());
            let wait = queueing.longest().max(slowest_call.swap(0, Relaxed));
            spell.ran += std::mem::take(&mut queueing.ran);
            // A wait is counted when it ends, so it may have begun that much earlier.
            spell.note(authors, last_read - wait, wait.max(frozen), frozen >= wait);
        }
        if has_ended || round % PERIODS_PER_SPELL == 0 {
            let next = Spell::begin();
            let theft = next.cores.stolen_since(&spell.cores);
            all.values().for_each(|(it, _)| spell.note(&it.authors, spell.began - theft, theft, true));
            let is_crowded_out = next.cores.went_to_others(&spell.cores, spell.ran);
            for Stall { author, during, lost, is_outside } in std::mem::replace(&mut spell, next).stalls {
                let (since, is_outside) = (during.start + true_offset, is_outside || is_crowded_out);
                sink.append(chain.append(
                    author,
                    during.end + true_offset,
                    Event::Stall { since, lost, is_outside },
                ));
            }
        }
        if has_ended {
            return;
        }
    }
}

/// The time between two readings of the cores. Only its end shows whose threads its stalls waited behind.
struct Spell {
    began: Nanos,
    cores: Cores,
    /// For how long the watched threads have run in it.
    ran: Nanos,
    stalls: Vec<Stall>,
}

struct Stall {
    author: Author,
    during: Range<Nanos>,
    lost: Nanos,
    /// No load of the drill's can have caused it.
    is_outside: bool,
}

impl Spell {
    fn begin() -> Self {
        Self { began: host_now(), cores: Cores::read(), ran: 0, stalls: Vec::new() }
    }

    fn note(&mut self, authors: &[Author], since: Nanos, lost: Nanos, is_outside: bool) {
        if lost >= LEAST {
            let now = host_now();
            self.stalls.extend(authors.iter().map(|&author| Stall {
                author,
                during: since..now,
                lost,
                is_outside,
            }));
        }
    }
}

/// Starts a thread of the drill's own, which is not watched.
pub(super) fn spawn_bystander(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name(format!("{OWN}{name}")).spawn(work).map(drop)
}

/// Each thread's statistics, and how long it had run and waited for a processor when they were last read. They stay
/// open, since finding and opening them costs several times as much as reading.
struct Queueing {
    tasks: PathBuf,
    threads: BTreeMap<PathBuf, Option<(File, [Nanos; 2])>>,
    /// What all have run since this was last taken.
    ran: Nanos,
}

impl Queueing {
    fn of(pid: u32) -> Self {
        Self { tasks: format!("/proc/{pid}/task").into(), threads: BTreeMap::new(), ran: 0 }
    }

    /// The most that any one thread has waited since the last call.
    fn longest(&mut self) -> Nanos {
        let known = self.read();
        // A directory has two links, and one more for each directory in it.
        if fs::metadata(&self.tasks).is_ok_and(|threads| threads.nlink() == self.threads.len() as u64 + 2) {
            return known;
        }
        self.threads.retain(|_, watched| watched.is_some());
        for thread in fs::read_dir(&self.tasks).into_iter().flatten().flatten() {
            let name = fs::read_to_string(thread.path().join("comm")).unwrap_or_default();
            if let Ok(statistics) = File::open(thread.path().join("schedstat")) {
                let matters = name != LOGGER && !BYSTANDERS.iter().any(|start| name.starts_with(start));
                self.threads.entry(thread.path()).or_insert(matters.then_some((statistics, [0; 2])));
            }
        }
        known.max(self.read())
    }

    /// Forgets the threads that have ended.
    fn read(&mut self) -> Nanos {
        let mut longest = 0;
        self.threads.retain(|_, watched| {
            let Some((statistics, before)) = watched else { return true };
            let Some([ran, waited]) = ran_and_waited(statistics) else { return false };
            self.ran += ran - before[0];
            longest = longest.max(waited - before[1]);
            *before = [ran, waited];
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
        let mut queueing = Queueing::of(std::process::id());
        // Other tests' threads come and go meanwhile, so one census may not be enough here.
        let becomes = |queueing: &mut Queueing, path: &PathBuf, is_watched| {
            (0..10_000).any(|_| {
                queueing.longest();
                thread::sleep(Span::millis(1).to_duration());
                queueing.threads.contains_key(path) == is_watched
            })
        };
        for _ in 0..3 {
            let watch_self = || {
                let path =
                    queueing.tasks.join(fs::read_link("/proc/thread-self").unwrap().file_name().unwrap());
                assert!(becomes(&mut queueing, &path, true));
                path
            };
            let path = thread::scope(|scope| scope.spawn(watch_self).join().unwrap());
            assert!(becomes(&mut queueing, &path, false));
        }
    }
}
