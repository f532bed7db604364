//! Finds the turns that would take the node down: those that [crashed](crate::sys::contain), and those that
//! are using up its memory. Nothing can be said after the kernel's kill, so such a turn is failed before it.
//!
//! The I/O thread looks in each cycle, and logs what it finds like any failed turn, so no later leader tries it again.
//! Whatever takes a question to the kernel is left to a monitor thread, since hundreds of jobs may be out for good.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread::{self, Thread},
};

use parking_lot::Mutex;
use rustix::{process::Pid, thread::gettid};
use tidegate_proto::{JobResult, Lane, Overrun, Span, Turns};

use crate::{
    Error, host_now,
    inbox::{Inbox, Notice},
    meter::{self, LOOK_EVERY, Meter},
    scales::{Reading, Scale, Taker, Weight},
    sys::{Crash, HALTED_MAX, LastWords, Pulse, Rank, contain, spawn, stray_halt},
};

/// A halted thread that has filled its stack counts as this many.
const OVERFLOW_WEIGHT: u32 = 8;
/// A job's memory is watched once it has run this long, and then this often.
const WEIGHED_EVERY: Span = Span::millis(5);
/// A job that is still running this long after some other thread crashed or called exit is taken to be waiting for it.
const STRAY_PATIENCE: Span = Span::millis(20);

struct Watched {
    turns: Turns,
    thread: Pid,
    turn: AtomicU64,
    words: LastWords,
    meter: Meter,
    /// With the turn that it is for.
    scale: Mutex<Option<(u64, Scale)>>,
    is_blamed: AtomicBool,
}

#[derive(Default)]
struct Watch {
    /// The oldest is first.
    jobs: Vec<Arc<Watched>>,
    /// Halted ones, until the monitor has weighed them.
    unweighed: Vec<Arc<Watched>>,
    halted: u32,
    /// A handler has called exit. Libraries may have cleaned up, and the thread holds the process's right to exit.
    has_exited: bool,
    /// What the halted threads' turns are known to have taken, and what was left after the last.
    leaked: Option<Weight>,
    findings: Findings,
    is_ended: bool,
}

#[derive(Default)]
pub(crate) struct Findings {
    pub(crate) failed: Vec<JobResult>,
    /// Why the node must hand over and stop.
    pub(crate) fatal: Option<&'static str>,
    /// Why it should, once its shards can spare it.
    pub(crate) worn: Option<&'static str>,
}

pub(crate) struct CrashedTurns {
    watch: Arc<Mutex<Watch>>,
    pulse: Pulse,
    monitor: Thread,
}

impl CrashedTurns {
    pub(crate) fn start(inbox: Inbox) -> Result<Self, Error> {
        let watch = Arc::<Mutex<Watch>>::default();
        let watched = watch.clone();
        let monitor =
            spawn("tidegate-monitor", Rank::Urgent, move || look_out(&watched, &inbox))?.thread().clone();
        Ok(Self { watch, pulse: Pulse::default(), monitor })
    }

    /// `job` notes each turn that it is in, and must not unwind. One on the I/O thread is the standby's to watch at first.
    pub(crate) fn watch<R>(
        &self,
        turns: Option<(Turns, Overrun)>,
        is_on_worker: bool,
        job: impl FnOnce(&AtomicU64) -> R,
    ) -> R {
        thread_local!(static THREAD: Pid = gettid());
        let (turn, words, scale, is_blamed) = Default::default();
        let Some((turns, overrun)) = turns else { return job(&turn) };
        let thread = THREAD.with(|thread| *thread);
        if is_on_worker {
            meter::mark();
        }
        let meter = Meter::start(thread, overrun);
        let watched = Arc::new(Watched { turns, thread, turn, words, meter, scale, is_blamed });
        self.watch.lock().jobs.push(watched.clone());
        if is_on_worker {
            self.monitor.unpark();
        }
        let result = contain(&watched.words, &self.pulse, || job(&watched.turn));
        watched.meter.end();
        self.watch.lock().jobs.retain(|job| !Arc::ptr_eq(job, &watched));
        result
    }

    /// Whether this thread is in a job that has taken far too long by its own doing.
    pub(crate) fn overruns(&self, thread: Pid) -> bool {
        let job = self.watch.lock().jobs.iter().rfind(|job| job.thread == thread).cloned();
        job.is_some_and(|job| job.meter.look())
    }

    /// For the I/O thread to call in each cycle.
    pub(crate) fn inspect(&self) -> Findings {
        self.pulse.beat();
        let watch = &mut *self.watch.lock();
        for job in Vec::from_iter(watch.jobs.extract_if(.., |job| job.words.read().is_some())) {
            let crash = job.words.read().expect("last words stay");
            watch.halted += if crash == Crash::Overflow { OVERFLOW_WEIGHT } else { 1 };
            watch.blame(&job, job.turn.load(Relaxed), describe(crash));
            watch.findings.fatal = watch.findings.fatal.or((!crash.is_survivable()).then(|| describe(crash)));
            watch.has_exited |= crash == Crash::Exit;
            watch.unweighed.push(job);
            self.monitor.unpark();
        }
        if let Some(oldest) = watch.jobs.first()
            && let now = host_now()
            && now - oldest.meter.began >= LOOK_EVERY
        {
            self.monitor.unpark();
            let waits = |job: &mut Arc<Watched>| job.meter.began <= stray_halt();
            if stray_halt() < now - STRAY_PATIENCE {
                for job in Vec::from_iter(watch.jobs.extract_if(.., waits)) {
                    const STRAY: &str = "was running when another thread crashed or called exit";
                    watch.blame(&job, job.turn.load(Relaxed), STRAY);
                    watch.findings.fatal = Some(STRAY);
                }
            }
        }
        let is_worn = watch.halted >= HALTED_MAX || watch.leaked.is_some_and(|it| it.taken / 3 > it.left);
        const WORN: &str = "crashed, and such crashes now hold too many threads or too much memory";
        let worn = watch.has_exited.then(|| describe(Crash::Exit)).or(is_worn.then_some(WORN));
        Findings { worn, ..std::mem::take(&mut watch.findings) }
    }

    /// The node has stopped, which halted threads must not take for a deadlock.
    pub(crate) fn end(&self) {
        self.pulse.end();
        self.watch.lock().is_ended = true;
        self.monitor.unpark();
    }
}

impl Drop for CrashedTurns {
    fn drop(&mut self) {
        self.end();
    }
}

impl Watch {
    fn blame(&mut self, job: &Watched, turn: u64, how: &'static str) {
        // A quarter of the way to being worn out.
        let is_wearing = self.halted > HALTED_MAX / 4 || self.leaked.is_some_and(|it| it.taken * 4 > it.left);
        if !job.is_blamed.swap(true, Relaxed) {
            self.findings.failed.push(job.turns.crashed(turn, how, is_wearing));
        }
    }
}

/// The monitor sleeps while no job is out. Each thing that it finds wakes the I/O thread.
fn look_out(watch: &Mutex<Watch>, inbox: &Inbox) {
    let (mut weigh_at, mut halted_threads) = (host_now(), Vec::new());
    while !watch.lock().is_ended {
        let (now, halted) = (host_now(), std::mem::take(&mut watch.lock().unweighed));
        let jobs = watch.lock().jobs.clone();
        halted_threads.extend(halted.iter().map(|job| job.thread));
        let undecided = Vec::from_iter(jobs.iter().filter(|job| !job.meter.is_proven()));
        let overruns = undecided.iter().filter(|job| !job.meter.has_overrun() & job.meter.look()).count();
        let mut long = jobs.iter().filter(|job| now - job.meter.began >= WEIGHED_EVERY).peekable();
        if (!halted.is_empty() || weigh_at <= now && long.peek().is_some())
            && let Some(mut reading) =
                Reading::take(jobs.iter().map(|job| job.thread).chain(halted_threads.clone()).collect())
        {
            halted.iter().for_each(|job| _ = job.weigh_leak(&mut reading, watch));
            long.for_each(|job| _ = job.weigh(&mut reading, watch));
            // However many there are, most of this thread's time is rest.
            weigh_at = now + WEIGHED_EVERY.max((host_now() - now) * 3);
        }
        if overruns > 0 || !watch.lock().findings.failed.is_empty() {
            inbox.post(Lane::Prompt, Notice::Sighting);
        }
        if jobs.is_empty() {
            thread::park();
        } else {
            thread::sleep(if undecided.is_empty() { WEIGHED_EVERY } else { LOOK_EVERY }.to_duration());
        }
    }
}

impl Watched {
    /// A turn is failed once it has taken half of what was free, and may then still end and give that back. At three
    /// fifths it is halted. At three quarters the node stops to get the memory back.
    fn weigh(&self, now: &mut Reading, watch: &Mutex<Watch>) -> Option<()> {
        let (turn, mut scale) = (self.turn.load(Relaxed), self.scale.lock());
        let Some((_, scale)) = scale.as_mut().filter(|(weighed, _)| *weighed == turn) else {
            *scale = Scale::new(self.thread, now).map(|scale| (turn, scale));
            return None;
        };
        let Weight { taken, left } = scale.growth(now).filter(|it| it.taken > it.left)?;
        let taker = scale.taker(now).filter(|_| !self.meter.is_over() && self.turn.load(Relaxed) == turn)?;
        watch.lock().blame(self, turn, describe(Crash::Greed));
        if taker == Taker::Turn && taken / 3 > left / 2 {
            self.words.demand(self.thread);
        }
        if taken / 3 > left {
            watch.lock().findings.fatal = Some(describe(Crash::Greed));
        }
        Some(())
    }

    fn weigh_leak(&self, now: &mut Reading, watch: &Mutex<Watch>) -> Option<()> {
        let (_, mut scale) = self.scale.lock().take()?;
        let Weight { taken, left } = scale.growth(now)?;
        let taken = match scale.taker(now)? {
            Taker::Turn => (taken as f64 * scale.own_share(now)?) as u64,
            Taker::ProgramsThreads => Some(taken).filter(|&taken| taken > left)?,
        };
        let leaked = &mut watch.lock().leaked;
        *leaked = Some(Weight { taken: taken + leaked.map_or(0, |it| it.taken), left });
        Some(())
    }
}

fn describe(crash: Crash) -> &'static str {
    match crash {
        Crash::Overflow | Crash::OverflowInLibrary => "overflowed its stack",
        Crash::Abort => "aborted: it panicked without unwinding, asked for too much memory, or called abort",
        Crash::Fault => "made the processor or the C library fault",
        Crash::Exit => "called exit",
        Crash::Greed => "was using up the node's memory",
    }
}
