//! Writes down when the machine kept a node from its processor or its disk. It asks the kernel and
//! times the calls itself, so nothing that the runtime believes can excuse the runtime.

use std::{collections::BTreeMap, ffi::OsString, fs, io, sync::Arc, thread};

use keelhaven::TrueClock;
use tidegate_check::{Author, Chain, Event, MILLISECOND, Nanos, STALL, Sink};
use tidegate_node::Faults;
use tidegate_proto::Span;

const PERIOD: Nanos = 20 * MILLISECOND;
/// Reading every thread's statistics is dearer than waking.
const PERIODS_PER_CENSUS: u32 = 5;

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

/// How long each thread had waited for a processor in all, when it was last asked.
#[derive(Default)]
struct Queueing(BTreeMap<OsString, Nanos>);

impl Queueing {
    /// The most that any one thread has waited since the last call.
    fn longest(&mut self) -> Nanos {
        let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        let waits = threads.filter_map(|thread| {
            let statistics = fs::read_to_string(thread.path().join("schedstat")).ok()?;
            Some((thread.file_name(), statistics.split(' ').nth(1)?.parse().ok()?))
        });
        let before = std::mem::replace(&mut self.0, waits.collect());
        self.0.iter().map(|(thread, waited)| waited - before.get(thread).unwrap_or(&0)).max().unwrap_or(0)
    }
}
