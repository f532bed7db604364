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
    sys::{Crash, LastWords, Pulse, contain, own_threads, stray_halt},
};

/// Each halted thread keeps its stack and what its job had allocated. With this many, the node starts afresh.
const HALTED_MAX: u32 = 512;
/// One that has filled its stack counts as this many.
const OVERFLOW_WEIGHT: u32 = 8;
/// A job's memory is watched once it has run this long, and then this often.
const WEIGHED_EVERY: Span = Span::millis(5);
/// A job that is still running this long after some other thread crashed or called exit is taken to be waiting for it.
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
    /// From when the process had first grown by much.
    census: Option<Census>,
}

/// The page faults of the process, and of each of the runtime's threads but one.
struct Census {
    process: u64,
    others: Vec<(Pid, u64)>,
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
        jobs.retain_mut(|job| {
            let Some(crash) = job.post.words.read() else { return true };
            *halted += if crash == Crash::Overflow { OVERFLOW_WEIGHT } else { 1 };
            findings.failed.push(job.turns.crashed(job.post.turn.load(Relaxed), describe(crash)));
            let weight = job.scale.as_mut().and_then(|scale| scale.read(memory::available_bytes));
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
                const STRAY: &str = "was running when another thread crashed or called exit";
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
        let Some(scale) = self.scale.as_mut().filter(|scale| scale.turn == turn) else {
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
        Some(Self {
            turn,
            thread,
            process: memory::usage(None)?,
            own: memory::usage(Some(thread))?,
            census: None,
        })
    }

    /// The bytes that the turn has taken and those that are left, if it has taken many. The program's own threads
    /// may be working for any turn, so what they take is held against it too, once that is more than is left.
    fn read(&mut self, available_bytes: impl FnOnce() -> Option<u64>) -> Option<(u64, u64)> {
        let process = memory::usage(None)?;
        let taken = process.resident_bytes.checked_sub(self.process.resident_bytes);
        let (taken, left) = (taken.filter(|&taken| taken >= GROWTH_MIN_BYTES)?, available_bytes()?);
        // Threads share their memory, but each has its own count of pages that it touched first.
        let own_faults = memory::usage(Some(self.thread))?.faults - self.own.faults;
        if own_faults * 2 > process.faults - self.process.faults {
            return Some((taken, left));
        }
        if self.census.is_none() {
            self.census = Census::take(self.thread);
        }
        let before = self.census.as_ref().filter(|_| taken > left)?;
        Census::take(self.thread)?.clears_the_runtime(before).then_some((taken, left))
    }
}

impl Census {
    fn take(except: Pid) -> Option<Self> {
        let others = own_threads().into_iter().filter(|&thread| thread != except);
        let others =
            others.filter_map(|thread| Some((thread, memory::usage(Some(thread))?.faults))).collect();
        Some(Self { process: memory::usage(None)?.faults, others })
    }

    /// Whether the runtime's other threads have had under half of the faults since then.
    fn clears_the_runtime(&self, before: &Self) -> bool {
        let earlier = |thread| before.others.iter().find(|it| it.0 == thread).map_or(0, |it| it.1);
        let others: u64 =
            self.others.iter().map(|&(thread, faults)| faults.saturating_sub(earlier(thread))).sum();
        others * 2 < self.process - before.process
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
    use crate::sys::{Rank, spawn};

    /// What a turn on this thread is blamed for while another takes memory, if 5 bytes are left or plenty.
    fn weighed_beside(start: impl FnOnce(Box<dyn FnOnce() + Send>)) -> [bool; 2] {
        let _alone = memory::MEASURING.lock();
        let (mut bystander, (said, heard)) = (Scale::new(0, gettid()).unwrap(), std::sync::mpsc::channel());
        start(Box::new(move || {
            let mut own = Scale::new(0, gettid()).unwrap();
            let first = std::hint::black_box(vec![1_u8; 64 << 20]);
            bystander.read(|| Some(u64::MAX));
            let second = std::hint::black_box(vec![1_u8; 128 << 20]);
            let (taken, left) = own.read(|| Some(5)).unwrap();
            assert!(taken > (first.len() + second.len()) as u64 / 2 && left == 5, "{taken}");
            let blamed = [5, u64::MAX].map(|left| bystander.read(|| Some(left)).is_some());
            drop((first, second));
            said.send(blamed).unwrap();
        }));
        heard.recv().unwrap()
    }

    #[test]
    fn memory_that_another_thread_of_the_runtime_took_is_not_held_against_a_turn() {
        assert_eq!(weighed_beside(|body| drop(spawn("greedy", Rank::Background, body))), [false, false]);
        assert!(memory::available_bytes().is_some_and(|bytes| bytes > 0));
    }

    #[test]
    fn memory_that_the_programs_own_threads_took_is_held_against_a_turn_once_little_is_left() {
        assert_eq!(weighed_beside(|body| drop(std::thread::spawn(body))), [true, false]);
    }
}
