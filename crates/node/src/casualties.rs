//! Finds the turns that would take the node down: those that [crashed](crate::sys::contain), and those that
//! are using up its memory. Nothing can be said after the kernel's kill, so such a turn is failed before it.
//!
//! A turn costs one store here. The I/O thread looks in each cycle, and logs what it finds like any failed turn,
//! so no later leader tries it again.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use rustix::{process::Pid, thread::gettid};
use tidegate_proto::{Instant, JobResult, Span, Turns};

use crate::{
    host_now,
    memory::{self, Usage},
    sys::{Crash, LastWords, Pulse, contain, stray_halt},
};

/// Each halted thread keeps its stack and what its job had allocated. With this many, the node starts afresh.
const HALTED_MAX: u32 = 512;
/// One that has filled its stack counts as this many.
const OVERFLOW_WEIGHT: u32 = 8;
/// A job's memory is watched once it has run this long, and then this often.
const WEIGHED_EVERY: Span = Span::millis(5);
/// A job that is still running this long after some other thread crashed is taken to be waiting for it.
const STRAY_PATIENCE: Span = Span::millis(20);
/// Less than this is never held against a turn.
const GROWTH_MIN_BYTES: u64 = 8 << 20;

/// What a thread shares about its present job.
struct Post {
    thread: Pid,
    turn: AtomicU64,
    words: LastWords,
}

struct Watched {
    turns: Turns,
    post: Arc<Post>,
    began: Instant,
    scale: Option<Scale>,
    is_blamed: bool,
}

/// A turn, and the memory of the process and of its thread when it was first seen.
struct Scale {
    turn: u64,
    thread: Pid,
    process: Usage,
    own: Usage,
}

#[derive(Default)]
struct Watch {
    jobs: Vec<Watched>,
    halted: u32,
    /// What the halted threads' turns are known to have taken.
    leaked_bytes: u64,
    is_worn: bool,
    weighed_at: Instant,
}

#[derive(Default)]
pub(crate) struct Findings {
    pub(crate) failed: Vec<JobResult>,
    /// Why the node must hand over and stop.
    pub(crate) fatal: Option<&'static str>,
    /// Halted threads hold so much that it should, once its shards can spare it.
    pub(crate) is_worn: bool,
}

#[derive(Default)]
pub(crate) struct Casualties {
    watch: Mutex<Watch>,
    pulse: Pulse,
}

impl Casualties {
    /// `job` notes each turn that it is in, and must not unwind.
    pub(crate) fn watch<R>(&self, turns: Option<Turns>, job: impl FnOnce(&AtomicU64) -> R) -> R {
        thread_local! {
            static POST: Arc<Post> =
                Arc::new(Post { thread: gettid(), turn: AtomicU64::new(0), words: LastWords::default() });
        }
        let post = POST.with(Arc::clone);
        let Some(turns) = turns else { return job(&post.turn) };
        let watched = Watched { turns, post: post.clone(), began: host_now(), scale: None, is_blamed: false };
        self.watch.lock().jobs.push(watched);
        let result = contain(&post.words, &self.pulse, || job(&post.turn));
        self.watch.lock().jobs.retain(|job| job.post.thread != post.thread);
        result
    }

    /// For the I/O thread to call in each cycle.
    pub(crate) fn inspect(&self) -> Findings {
        self.pulse.beat();
        let (Watch { jobs, halted, leaked_bytes, is_worn, weighed_at }, mut findings) =
            (&mut *self.watch.lock(), Findings::default());
        jobs.retain(|job| {
            let Some(crash) = job.post.words.read() else { return true };
            *halted += if crash == Crash::Overflow { OVERFLOW_WEIGHT } else { 1 };
            findings.failed.push(job.turns.crashed(job.post.turn.load(Relaxed), describe(crash)));
            let weight = job.scale.as_ref().and_then(|scale| scale.read(memory::available_bytes));
            *leaked_bytes += weight.map_or(0, |(taken, _)| taken);
            *is_worn |= *halted >= HALTED_MAX || weight.is_some_and(|(_, left)| *leaked_bytes > left);
            findings.fatal = findings.fatal.or((!crash.is_survivable()).then(|| describe(crash)));
            false
        });
        findings.is_worn = *is_worn;
        if !jobs.is_empty()
            && let now = host_now()
            && now - *weighed_at >= WEIGHED_EVERY
        {
            *weighed_at = now;
            for job in
                jobs.extract_if(.., |job| job.began <= stray_halt() && now - stray_halt() > STRAY_PATIENCE)
            {
                const STRAY: &str = "was running when another thread crashed";
                findings.failed.push(job.turns.crashed(job.post.turn.load(Relaxed), STRAY));
                findings.fatal = Some(STRAY);
            }
            for job in jobs.iter_mut().filter(|job| now - job.began >= WEIGHED_EVERY) {
                job.weigh(&mut findings);
            }
        }
        findings
    }

    /// The node has stopped, which halted threads must not take for a deadlock.
    pub(crate) fn end(&self) {
        self.pulse.end();
    }
}

impl Watched {
    fn weigh(&mut self, findings: &mut Findings) {
        const GREEDY: &str = "was using up the node's memory";
        let turn = self.post.turn.load(Relaxed);
        let Some(scale) = self.scale.as_ref().filter(|scale| scale.turn == turn) else {
            (self.scale, self.is_blamed) = (Scale::new(turn, self.post.thread), false);
            return;
        };
        let Some((taken, left)) = scale.read(memory::available_bytes) else { return };
        // It is failed once it has taken half of what was free. At three quarters the node stops to get it back.
        if taken > left && !std::mem::replace(&mut self.is_blamed, true) {
            findings.failed.push(self.turns.crashed(turn, GREEDY));
        }
        if taken / 3 > left {
            findings.fatal = Some(GREEDY);
        }
    }
}

impl Scale {
    fn new(turn: u64, thread: Pid) -> Option<Self> {
        Some(Self { turn, thread, process: memory::usage(None)?, own: memory::usage(Some(thread))? })
    }

    /// The bytes that the turn has taken and those that are left, if it has taken many.
    fn read(&self, available_bytes: impl FnOnce() -> Option<u64>) -> Option<(u64, u64)> {
        let process = memory::usage(None)?;
        let grown = process.resident_bytes.checked_sub(self.process.resident_bytes + GROWTH_MIN_BYTES)?;
        // Threads share their memory, but each has its own count of pages that it touched first.
        let own_faults = memory::usage(Some(self.thread))?.faults - self.own.faults;
        let is_its_doing = own_faults * 2 > process.faults - self.process.faults;
        Some((grown + GROWTH_MIN_BYTES, is_its_doing.then(available_bytes)??))
    }
}

fn describe(crash: Crash) -> &'static str {
    match crash {
        Crash::Overflow | Crash::OverflowInLibrary => "overflowed its stack",
        Crash::Abort => "aborted: it panicked without unwinding, asked for too much memory, or called abort",
        Crash::Fault => "made the processor or the C library fault",
        Crash::Exit => "called exit",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_held_only_against_the_thread_that_took_it() {
        let _alone = memory::MEASURING.lock();
        let bystander = Scale::new(0, gettid()).unwrap();
        let greedy = move || {
            let own = Scale::new(0, gettid()).unwrap();
            let held = std::hint::black_box(vec![1_u8; 128 << 20]);
            let (taken, left) = own.read(|| Some(5)).unwrap();
            assert!(taken > held.len() as u64 / 2 && left == 5, "{taken}");
            assert_eq!(bystander.read(|| Some(5)), None);
        };
        std::thread::spawn(greedy).join().unwrap();
        assert!(memory::available_bytes().is_some_and(|bytes| bytes > 0));
    }
}
