//! Measures the time that a job takes itself: what its thread works, or sleeps while the process runs.
//!
//! The kernel counts the work. It cannot tell a sleep from a pause of the whole process, so sleep counts only where
//! another thread has seen it. Its count runs on while a hypervisor withholds the core, so only its ticks prove work.
//!
//! Asking for that count has the kernel take the core from a thread whose slice is spent, which the I/O thread's mostly
//! is when it comes to a job. So a job counts from its thread's last [`mark`], and never from too early.

use std::{
    cell::Cell,
    fs::read_to_string,
    sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst},
};

use parking_lot::Mutex;
use rustix::{process::Pid, thread::gettid};
use tidegate_proto::{Instant, Overrun, Span};

use crate::{
    host_now,
    sys::{time_sampled, time_worked},
};

/// A look stands for at most this much sleep, or for a sixteenth of what its job is allowed.
pub(crate) const LOOK_EVERY: Span = Span::millis(2);
/// A job is let off the time for which its thread had no core since the mark, so an older one is not used.
const MARK_LASTS: Span = Span::millis(20);

thread_local! {
    /// A time, and how much this thread had worked just after it.
    static MARK: Cell<Option<(Instant, Span)>> = const { Cell::new(None) };
}

/// For a thread that has just woken, and may go on to run jobs. Gives how much it has worked.
pub(crate) fn mark() -> Span {
    thread_local!(static THREAD: Pid = gettid());
    let (now, worked) = (host_now(), time_worked(THREAD.with(|thread| *thread)));
    MARK.set(Some((now, worked)));
    worked
}

/// The most that this thread can have worked by `now`.
fn most_worked(now: Instant) -> Span {
    let fresh = MARK.get().filter(|&(at, _)| now - at <= MARK_LASTS);
    fresh.map_or_else(mark, |(at, worked)| worked + (now - at))
}

pub(crate) struct Meter {
    overrun: Overrun,
    thread: Pid,
    pub(crate) began: Instant,
    /// The most that its thread can have worked before the job, in nanoseconds.
    worked_before: AtomicI64,
    sampled_before: Span,
    /// When it was last looked at, and how long it has been seen to sleep.
    sleep: Mutex<(Instant, Span)>,
    is_over: AtomicBool,
}

impl Meter {
    /// For the job's own thread.
    pub(crate) fn start(thread: Pid, overrun: Overrun) -> Self {
        let began = host_now();
        let worked_before = AtomicI64::new(most_worked(began).0);
        let (sleep, is_over) = (Mutex::new((began, Span::ZERO)), AtomicBool::new(false));
        Self { overrun, thread, began, worked_before, sampled_before: time_sampled(thread).0, sleep, is_over }
    }

    /// For another thread. True once the job has overrun.
    pub(crate) fn look(&self) -> bool {
        let (now, period) = (host_now(), LOOK_EVERY.max(self.overrun.allowed() / 16));
        if !self.is_proven()
            && let Some((looked_at, slept)) = self.sleep.try_lock().as_deref_mut()
            && now - *looked_at >= period * 3 / 4
        {
            if is_asleep(self.thread) {
                *slept += (now - *looked_at).min(period);
            }
            *looked_at = now;
            let (worked, sampled) = (self.worked(), self.sampled());
            // The thread may have gone on to rest, or to another job.
            if !self.is_over() {
                self.overrun.observe(worked);
                self.overrun.prove(worked.min(sampled).max(*slept));
            }
        }
        self.has_overrun()
    }

    pub(crate) fn has_overrun(&self) -> bool {
        self.overrun.is_seen()
    }

    pub(crate) fn is_proven(&self) -> bool {
        self.overrun.is_proven()
    }

    /// For the job's own thread.
    pub(crate) fn end(&self) {
        self.is_over.store(true, SeqCst);
        if host_now() - self.began > self.overrun.allowed() {
            let worked = self.worked();
            self.overrun.observe(worked);
            self.overrun.prove(worked.min(self.sampled()));
        }
    }

    pub(crate) fn is_over(&self) -> bool {
        self.is_over.load(SeqCst)
    }

    /// Even the briefest job can meet one tick.
    fn sampled(&self) -> Span {
        let (sampled, tick) = time_sampled(self.thread);
        sampled - self.sampled_before - tick
    }

    fn worked(&self) -> Span {
        let worked = time_worked(self.thread);
        worked - Span(self.worked_before.fetch_min(worked.0, SeqCst))
    }
}

pub(crate) fn is_asleep(thread: Pid) -> bool {
    let text = read_to_string(format!("/proc/self/task/{}/stat", thread.as_raw_pid())).unwrap_or_default();
    text.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with(['S', 'D']))
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread, time::Duration};

    use tidegate_proto::Clock;

    use super::*;

    const ALLOWED: Span = Span::millis(40);

    /// Whether a job on this thread has overrun by its end.
    fn overruns(job: impl FnOnce(&Meter)) -> bool {
        let overrun = Overrun::after(ALLOWED, Span::ZERO);
        let meter = Meter::start(gettid(), overrun.clone());
        job(&meter);
        meter.end();
        overrun.is_proven()
    }

    /// On a shared core the kernel's ticks can see under half of a thread's work, so this goes on until they have seen enough.
    fn work_too_long(_: &Meter) {
        let (before, give_up) = (time_sampled(gettid()).0, host_now() + Span::secs(60));
        while time_sampled(gettid()).0 - before < ALLOWED * 2 && host_now() < give_up {
            crate::clock::LocalClock(None).spend(ALLOWED / 8);
        }
    }

    #[test]
    fn a_thread_s_clock_that_ran_on_without_its_core_proves_nothing() {
        assert!(!overruns(|meter| {
            meter.worked_before.fetch_sub((ALLOWED * 2).0, SeqCst);
            thread::sleep((ALLOWED * 2).to_duration());
            assert!(meter.look());
        }));
    }

    #[test]
    fn work_counts_and_time_in_which_no_thread_of_the_process_ran_does_not() {
        assert!(overruns(work_too_long));
        assert!(!overruns(|meter| {
            thread::sleep((ALLOWED * 2).to_duration());
            thread::scope(|scope| _ = scope.spawn(|| meter.look()));
        }));
    }

    #[test]
    fn a_job_soon_after_a_mark_asks_the_kernel_nothing() {
        let (at, worked) = (host_now() + Span::secs(3600), Span::secs(7200));
        MARK.set(Some((at, worked)));
        assert!(
            Meter::start(gettid(), Overrun::after(ALLOWED, Span::ZERO)).worked_before.into_inner()
                > Span::secs(3000).0
        );
        assert_eq!(most_worked(at + MARK_LASTS), worked + MARK_LASTS);
        assert!(most_worked(at + MARK_LASTS * 2) < worked);
    }

    #[test]
    fn work_counts_from_the_first_look_however_long_its_thread_had_waited_since_the_mark() {
        MARK.set(Some((host_now() + Span::secs(3600), Span::secs(7200))));
        assert!(overruns(|meter| {
            thread::sleep(ALLOWED.to_duration());
            meter.look();
            work_too_long(meter);
        }));
    }

    #[test]
    fn a_sleep_counts_while_another_thread_sees_it() {
        assert!(overruns(|meter| thread::scope(|scope| {
            let (seen, wait) = mpsc::channel();
            scope.spawn(move || {
                (0..10_000).find(|_| (thread::sleep(Duration::from_millis(1)), meter.look()).1);
                seen.send(()).unwrap();
            });
            wait.recv().unwrap();
        })));
    }
}
