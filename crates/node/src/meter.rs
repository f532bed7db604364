//! Measures the time that a job takes itself: what its thread works, or sleeps while the process runs.
//!
//! The kernel counts the work. It cannot tell a sleep from a pause of the whole process, so sleep counts only where
//! another thread has seen it.

use std::{
    fs::read_to_string,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use parking_lot::Mutex;
use rustix::process::Pid;
use tidegate_proto::{Instant, Overrun, Span};

use crate::{host_now, sys::time_worked};

/// A look stands for at most this much sleep, or for a sixteenth of what its job is allowed.
pub(crate) const LOOK_EVERY: Span = Span::millis(2);

pub(crate) struct Meter {
    overrun: Overrun,
    thread: Pid,
    pub(crate) began: Instant,
    worked_before: Span,
    /// When it was last looked at, and how long it has been seen to sleep.
    sleep: Mutex<(Instant, Span)>,
    is_over: AtomicBool,
}

impl Meter {
    pub(crate) fn start(thread: Pid, overrun: Overrun) -> Self {
        let (began, worked_before) = (host_now(), time_worked(thread));
        let (sleep, is_over) = (Mutex::new((began, Span::ZERO)), AtomicBool::new(false));
        Self { overrun, thread, began, worked_before, sleep, is_over }
    }

    /// For another thread. True once the job has overrun.
    pub(crate) fn look(&self) -> bool {
        let (now, period) = (host_now(), LOOK_EVERY.max(self.overrun.allowed() / 16));
        if !self.has_overrun()
            && let Some((looked_at, slept)) = self.sleep.try_lock().as_deref_mut()
            && now - *looked_at >= period * 3 / 4
        {
            if is_asleep(self.thread) {
                *slept += (now - *looked_at).min(period);
            }
            *looked_at = now;
            let own_time = self.worked().max(*slept);
            // The thread may have gone on to rest, or to another job.
            if !self.is_over() {
                self.overrun.observe(own_time);
            }
        }
        self.has_overrun()
    }

    pub(crate) fn has_overrun(&self) -> bool {
        self.overrun.is_seen()
    }

    /// For the job's own thread.
    pub(crate) fn end(&self) {
        self.is_over.store(true, SeqCst);
        if host_now() - self.began > self.overrun.allowed() {
            self.overrun.observe(self.worked());
        }
    }

    pub(crate) fn is_over(&self) -> bool {
        self.is_over.load(SeqCst)
    }

    fn worked(&self) -> Span {
        time_worked(self.thread) - self.worked_before
    }
}

fn is_asleep(thread: Pid) -> bool {
    let text = read_to_string(format!("/proc/self/task/{}/stat", thread.as_raw_pid())).unwrap_or_default();
    text.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with(['S', 'D']))
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread, time::Duration};

    use rustix::thread::gettid;
    use tidegate_proto::Clock;

    use super::*;

    const ALLOWED: Span = Span::millis(40);

    /// Whether a job on this thread has overrun by its end.
    fn overruns(job: impl FnOnce(&Meter)) -> bool {
        let overrun = Overrun::after(ALLOWED);
        let meter = Meter::start(gettid(), overrun.clone());
        job(&meter);
        meter.end();
        overrun.is_seen()
    }

    #[test]
    fn work_counts_and_time_in_which_no_thread_of_the_process_ran_does_not() {
        assert!(overruns(|_| crate::clock::LocalClock(None).spend(ALLOWED * 2)));
        assert!(!overruns(|meter| {
            thread::sleep((ALLOWED * 2).to_duration());
            thread::scope(|scope| _ = scope.spawn(|| meter.look()));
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
