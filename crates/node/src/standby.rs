//! Lets the I/O thread run a short job itself, without trusting it to return.
//!
//! The thread puts the node's state down while the job runs. A standby thread sleeps on a timer, and
//! picks the state up if it has lain too long. That thread is the I/O thread from then on.

use std::{
    os::fd::OwnedFd,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use rustix::{process::Pid, thread::gettid};
use tidegate_proto::{Instant, Span};

use crate::{
    Error,
    clock::timespec,
    host_now,
    sys::{Rank, last_halt, spawn_for_jobs},
};

/// How often the standby looks, while it is armed.
const PERIOD: Span = Span::millis(2);
/// It takes over from a job that has run this long, if a stop is waiting.
const PATIENCE: Span = Span::micros(1500);
/// Taking over costs a new thread, so without a stop, having to queue for a core must not be enough. A job
/// that is known to overrun gets no such patience.
const PATIENCE_WITHOUT_STOP: Span = Span::millis(12);

/// Dropping it ends the standby thread.
pub(crate) struct Standby<S> {
    post: Post<S>,
    is_armed: bool,
}

/// Where the state is put down.
pub(crate) struct Post<S>(Arc<Shared<S>>);

struct Shared<S> {
    slot: Mutex<Slot<S>>,
    timer: OwnedFd,
}

enum Slot<S> {
    Empty,
    Lent { state: S, since: Instant, by: Pid },
    Closed,
}

impl<S: Send + 'static> Standby<S> {
    /// A standby takes over at most once, by calling `take_over`, with whether the job `overruns`. The
    /// state then needs a new one.
    pub(crate) fn start(
        safety_socket: Weak<OwnedFd>,
        enlist: impl FnOnce() + Send + 'static,
        overruns: impl Fn(Pid) -> bool + Send + 'static,
        take_over: fn(S, bool),
    ) -> Result<Self, Error> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC);
        let timer = timer.map_err(Error::system("create a timer"))?;
        let shared = Arc::new(Shared { slot: Mutex::new(Slot::Empty), timer });
        let watched = shared.clone();
        spawn_for_jobs("tidegate-io", Rank::Urgent, move || {
            enlist();
            if let Some((state, from)) = watched.watch(safety_socket, &overruns) {
                take_over(state, overruns(from));
            }
        })?;
        Ok(Self { post: Post(shared), is_armed: false })
    }

    /// One arming covers all the jobs of a cycle.
    pub(crate) fn arm(&mut self) -> Post<S> {
        if !std::mem::replace(&mut self.is_armed, true) {
            self.post.0.set_timer(PERIOD);
        }
        Post(self.post.0.clone())
    }

    pub(crate) fn disarm(&mut self) {
        if std::mem::take(&mut self.is_armed) {
            self.post.0.set_timer(Span::ZERO);
        }
    }
}

impl<S> Post<S> {
    /// Runs `job`, and gives the state back unless the standby has taken it.
    pub(crate) fn lend<R>(self, state: S, job: impl FnOnce() -> R) -> (R, Option<S>) {
        thread_local!(static THREAD: Pid = gettid());
        *self.0.slot.lock() = Slot::Lent { state, since: host_now(), by: THREAD.with(|thread| *thread) };
        let result = job();
        let slot = std::mem::replace(&mut *self.0.slot.lock(), Slot::Empty);
        (result, if let Slot::Lent { state, .. } = slot { Some(state) } else { None })
    }
}

impl<S> Shared<S> {
    fn watch(&self, safety_socket: Weak<OwnedFd>, overruns: impl Fn(Pid) -> bool) -> Option<(S, Pid)> {
        let is_overdue = |since, thread| {
            let has_stop = |socket: Arc<OwnedFd>| {
                poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&timespec(Span::ZERO))) == Ok(1)
            };
            let taken = host_now() - since;
            taken >= PATIENCE_WITHOUT_STOP
                || last_halt() >= since
                || taken >= PATIENCE && (safety_socket.upgrade().is_some_and(has_stop) || overruns(thread))
        };
        loop {
            // A signal only makes it look early.
            let _ = rustix::io::read(&self.timer, &mut [0; 8]);
            let mut slot = self.slot.lock();
            match std::mem::replace(&mut *slot, Slot::Empty) {
                Slot::Closed => return None,
                Slot::Lent { state, since, by } if is_overdue(since, by) => {
                    self.set_timer(Span::ZERO);
                    return Some((state, by));
                }
                unchanged => *slot = unchanged,
            }
        }
    }

    fn set_timer(&self, period: Span) {
        let setting = Itimerspec { it_interval: timespec(period), it_value: timespec(period) };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting).expect("a valid timer and period");
    }
}

impl<S> Drop for Standby<S> {
    fn drop(&mut self) {
        *self.post.0.slot.lock() = Slot::Closed;
        self.post.0.set_timer(PERIOD);
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, time::Duration};

    use super::*;

    #[test]
    fn the_standby_takes_the_state_from_a_job_that_does_not_return() {
        let mut standby = Standby::start(
            Weak::new(),
            || (),
            |_| false,
            |state: mpsc::Sender<()>, _| state.send(()).unwrap(),
        )
        .unwrap();
        let (state, taken_over) = mpsc::channel();
        let hang = || taken_over.recv_timeout(Duration::from_secs(30));
        let (result, state) = standby.arm().lend(state, hang);
        assert!(result.is_ok() && state.is_none());
    }
}
