//! Which of a process's threads gets a contested core.

use std::{
    cell::Cell,
    io,
    sync::{LazyLock, Once},
    thread,
};

use parking_lot::Mutex;
use rustix::{
    process::{Pid, getpid, getpriority_process},
    thread::gettid,
};
use tidegate_proto::Span;

use crate::Error;

/// Since Linux 6.12, a thread that wakes with a shorter slice preempts one with a longer slice.
const URGENT_SLICE_NANOSECONDS: u64 = 300_000;
const LONG_SLICE_NANOSECONDS: u64 = 3_000_000;
const BACKGROUND_NICENESS: i32 = 5;
/// `RLIMIT_RTPRIO` lets a thread be raised, but only `CAP_SYS_NICE` clears this flag. So lowering keeps it.
const RESET_ON_FORK: i32 = libc::SCHED_FLAG_RESET_ON_FORK;
/// The kernel's numbers for a thread's two clocks.
const SAMPLED: i32 = 4;
const SCHEDULED: i32 = 6;

/// Neither needs a privilege.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rank {
    Urgent,
    /// Never preempts another thread by waking, and gets a third of an urgent thread's share.
    Background,
}

impl Rank {
    pub(crate) fn apply(self, thread: Pid) {
        static WARNING: Once = Once::new();
        // The thread may have ended just now.
        if let Err(error) = self.try_apply(thread)
            && error.raw_os_error() != Some(libc::ESRCH)
        {
            WARNING.call_once(|| tracing::warn!("cannot rank threads, so planning may delay stops: {error}"));
        }
    }

    fn try_apply(self, thread: Pid) -> io::Result<()> {
        let niceness = getpriority_process(Some(getpid()))?;
        let (policy, flags, niceness, slice) = match self {
            Self::Urgent => {
                (libc::SCHED_OTHER, libc::SCHED_FLAG_KEEP_POLICY, niceness, URGENT_SLICE_NANOSECONDS)
            }
            Self::Background => {
                (libc::SCHED_BATCH, RESET_ON_FORK, (niceness + BACKGROUND_NICENESS).min(19), 0)
            }
        };
        let (sched_policy, sched_flags) = (policy as u32, flags as u64);
        set(
            thread,
            libc::sched_attr {
                sched_policy,
                sched_flags,
                sched_nice: niceness,
                sched_runtime: slice,
                ..BLANK
            },
        )
    }
}

/// Gives this urgent thread a slice that holds a whole cycle, or its short one again. Where dozens queue for each core,
/// one that is cut off in mid-cycle waits for all of them, and then sends envelopes whose times have gone stale.
pub(crate) fn let_run_through(is_wanted: bool) {
    thread_local!(static HAS_LONG_SLICE: Cell<bool> = const { Cell::new(false) });
    if HAS_LONG_SLICE.get() != is_wanted
        && let Ok(now) = get(gettid())
        // One that is raised gets its former slice back afterwards.
        && now.sched_policy != libc::SCHED_FIFO as u32
    {
        let sched_runtime = if is_wanted { LONG_SLICE_NANOSECONDS } else { URGENT_SLICE_NANOSECONDS };
        let sched_flags = libc::SCHED_FLAG_KEEP_POLICY as u64;
        if set(gettid(), libc::sched_attr { sched_runtime, sched_flags, ..now }).is_ok() {
            HAS_LONG_SLICE.set(is_wanted);
        }
    }
}

/// A thread that preempts all ordinary ones, until this is dropped. Threads that it starts do not.
pub(crate) struct RealTime {
    thread: Pid,
    before: libc::sched_attr,
}

impl RealTime {
    /// Needs `CAP_SYS_NICE` or an `RLIMIT_RTPRIO`.
    pub(crate) fn raise(thread: Pid, priority: u32) -> io::Result<Self> {
        let before = get(thread)?;
        let (sched_policy, sched_flags) = (libc::SCHED_FIFO as u32, RESET_ON_FORK as u64);
        let sched_priority = before.sched_priority + priority;
        set(thread, libc::sched_attr { sched_policy, sched_flags, sched_priority, ..BLANK })?;
        Ok(Self { thread, before })
    }
}

impl Drop for RealTime {
    fn drop(&mut self) {
        // One that has ended, or was sent to the background meanwhile, stays so.
        if get(self.thread).is_ok_and(|now| now.sched_policy == libc::SCHED_FIFO as u32)
            && let Ok(sched_nice) = getpriority_process(Some(self.thread))
        {
            let sched_flags = self.before.sched_flags | RESET_ON_FORK as u64;
            let _ = set(self.thread, libc::sched_attr { sched_nice, sched_flags, ..self.before });
        }
    }
}

/// For how long a thread of this process has had a core. Zero once it has ended.
pub(crate) fn time_worked(thread: Pid) -> Span {
    read_clock(libc::clock_gettime, thread, SCHEDULED)
}

/// The same by the kernel's ticks that found it running, and the length of one. A core that is withheld has no ticks.
pub(crate) fn time_sampled(thread: Pid) -> (Span, Span) {
    static TICK: LazyLock<Span> = LazyLock::new(|| read_clock(libc::clock_getres, gettid(), SAMPLED));
    (read_clock(libc::clock_gettime, thread, SAMPLED), *TICK)
}

fn read_clock(
    read: unsafe extern "C" fn(libc::clockid_t, *mut libc::timespec) -> i32,
    thread: Pid,
    which: i32,
) -> Span {
    // This is how the kernel, and so `pthread_getcpuclockid`, names a thread's clock.
    let (clock, mut time) = (!thread.as_raw_pid() << 3 | which, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: it fills a plain struct.
    unsafe { read(clock, &raw mut time) };
    Span::secs(time.tv_sec) + Span(time.tv_nsec)
}

/// Zero for an ordinary thread.
#[cfg(test)]
pub(crate) fn real_time_priority(thread: Pid) -> u32 {
    get(thread).unwrap().sched_priority
}

const BLANK: libc::sched_attr = libc::sched_attr {
    size: size_of::<libc::sched_attr>() as u32,
    sched_policy: 0,
    sched_flags: 0,
    sched_nice: 0,
    sched_priority: 0,
    sched_runtime: 0,
    sched_deadline: 0,
    sched_period: 0,
};

fn get(thread: Pid) -> io::Result<libc::sched_attr> {
    let mut attributes = BLANK;
    // SAFETY: the kernel writes no more than the size given.
    match unsafe {
        libc::syscall(libc::SYS_sched_getattr, thread.as_raw_pid(), &raw mut attributes, BLANK.size, 0)
    } {
        0 => Ok(attributes),
        _ => Err(io::Error::last_os_error()),
    }
}

fn set(thread: Pid, attributes: libc::sched_attr) -> io::Result<()> {
    // SAFETY: the kernel only reads `attributes`, which states its own size.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, thread.as_raw_pid(), &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

pub(crate) fn spawn(
    name: &str,
    rank: Rank,
    body: impl FnOnce() + Send + 'static,
) -> Result<thread::JoinHandle<()>, Error> {
    start(thread::Builder::new().name(name.into()), rank, body)
}

/// With the stack that handlers need, and a trap for their exits.
pub(crate) fn spawn_for_jobs(
    name: &str,
    rank: Rank,
    body: impl FnOnce() + Send + 'static,
) -> Result<thread::JoinHandle<()>, Error> {
    let trap_exits = super::exits::trap_in_next_thread();
    let body = || {
        trap_exits();
        body()
    };
    start(thread::Builder::new().name(name.into()).stack_size(super::crash::stack_bytes()), rank, body)
}

static OWN_THREADS: Mutex<Vec<Pid>> = Mutex::new(Vec::new());

/// Those that the runtime has started here, and not the program.
pub(crate) fn own_threads() -> Vec<Pid> {
    OWN_THREADS.lock().clone()
}

fn start(
    builder: thread::Builder,
    rank: Rank,
    body: impl FnOnce() + Send + 'static,
) -> Result<thread::JoinHandle<()>, Error> {
    let ranked = move || {
        let thread = gettid();
        rank.apply(thread);
        OWN_THREADS.lock().push(thread);
        body();
        OWN_THREADS.lock().retain(|&other| other != thread);
    };
    builder.spawn(ranked).map_err(Error::system("start a thread"))
}

#[cfg(test)]
mod tests {
    use rustix::{
        process::setpriority_process,
        thread::{CapabilitySet, capabilities, set_capabilities},
    };

    use super::*;

    /// Gives the policy and niceness that `lower` leaves, or `None` where no thread may be raised at all.
    fn lowered_without_privilege(lower: fn(RealTime)) -> Option<(i32, i32)> {
        let test = move || {
            let raised = RealTime::raise(gettid(), 1).ok()?;
            let mut sets = capabilities(None).unwrap();
            sets.effective.remove(CapabilitySet::SYS_NICE);
            set_capabilities(None, sets).unwrap();
            lower(raised);
            get(gettid()).ok().map(|now| (now.sched_policy as i32, now.sched_nice))
        };
        thread::spawn(test).join().unwrap()
    }

    #[test]
    fn a_raised_thread_comes_down_without_a_privilege_and_keeps_its_latest_niceness() {
        let lowered = lowered_without_privilege(|_raised| setpriority_process(Some(gettid()), 19).unwrap());
        assert!(lowered.is_none_or(|it| it == (libc::SCHED_OTHER, 19)), "{lowered:?}");
    }

    #[test]
    fn a_raised_thread_that_is_sent_to_the_background_stays_there() {
        let lowered = lowered_without_privilege(|_raised| Rank::Background.apply(gettid()));
        assert!(lowered.is_none_or(|(policy, _)| policy == libc::SCHED_BATCH), "{lowered:?}");
    }
}
