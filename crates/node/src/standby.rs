//! Lets the I/O thread run a short job itself, without trusting it to return.
//!
//! The thread puts the node's state down while the job runs. A standby thread sleeps on a timer, and
//! picks the state up if it has lain too long. That thread is the I/O thread from then on.
//!
//! On a crowded host it does not replace a thread that only waits for a core. It would wait as long itself, and the old
//! thread, which no stop raises any more, would keep its actors or the log.
//!
//! On a saturated host most jobs wait for a core, and looks at them all would take much of its time. There the timer is
//! slow for ordinary jobs, and a stop's datagram wakes the standby instead. It stays quick while the node may begin a
//! stop itself.

use std::{
    os::fd::OwnedFd,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, epoll, poll};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use rustix::{process::Pid, thread::gettid};
use tidegate_proto::{Instant, Span};

use crate::{
    Error,
    clock::timespec,
    host_now,
    meter::is_asleep,
    sys::{Rank, last_halt, spawn_for_jobs},
};

/// How often the standby looks, while it is armed.
const PERIOD: Span = Span::millis(2);
pub(crate) const SATURATED_PERIOD: Span = Span::millis(100);
/// It takes over from a job that has run this long, if a stop is waiting.
const PATIENCE: Span = Span::micros(1500);
/// Taking over costs a new thread, so without a stop, having to queue for a core must not be enough. A job
/// that is known to overrun gets no such patience.
const PATIENCE_WITHOUT_STOP: Span = Span::millis(12);
/// What has woken the standby.
const TIMER: u64 = 0;
const SOCKET: u64 = 1;

/// Dropping it ends the standby thread.
pub(crate) struct Standby<S> {
    post: Post<S>,
    safety_socket: Weak<OwnedFd>,
    /// Zero while it is not armed.
    period: Span,
    is_woken_by_stops: bool,
}

/// Where the state is put down.
pub(crate) struct Post<S>(Arc<Shared<S>>);

struct Shared<S> {
    slot: Mutex<Slot<S>>,
    timer: OwnedFd,
    /// The timer and perhaps the safety socket, whose port this does not keep open.
    wakers: OwnedFd,
}

enum Slot<S> {
    Empty,
    Lent { state: S, since: Instant, by: Pid, is_crowded: bool },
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
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK);
        let timer = timer.map_err(Error::system("create a timer"))?;
        let wakers = epoll::create(epoll::CreateFlags::CLOEXEC)
            .and_then(|wakers| wake_by(&wakers, &timer, TIMER).map(|()| wakers))
            .map_err(Error::system("watch a timer"))?;
        let shared = Arc::new(Shared { slot: Mutex::new(Slot::Empty), timer, wakers });
        let (watched, socket) = (shared.clone(), safety_socket.clone());
        spawn_for_jobs("tidegate-io", Rank::Urgent, move || {
            enlist();
            if let Some((state, from)) = watched.watch(socket, &overruns) {
                take_over(state, overruns(from));
            }
        })?;
        Ok(Self { post: Post(shared), safety_socket, period: Span::ZERO, is_woken_by_stops: false })
    }

    pub(crate) fn set_saturated(&mut self, is_saturated: bool) {
        if is_saturated != self.is_woken_by_stops
            && let Some(socket) = self.safety_socket.upgrade()
        {
            let wakers = &self.post.0.wakers;
            let changed =
                if is_saturated { wake_by(wakers, &socket, SOCKET) } else { epoll::delete(wakers, &socket) };
            self.is_woken_by_stops ^= changed.is_ok();
        }
    }

    /// One arming covers all the jobs of a cycle.
    pub(crate) fn arm(&mut self, has_stop: bool) -> Post<S> {
        let period = if self.is_woken_by_stops && !has_stop { SATURATED_PERIOD } else { PERIOD };
        if self.period == Span::ZERO || period < self.period {
            self.period = period;
            self.post.0.set_timer(period);
        }
        Post(self.post.0.clone())
    }

    pub(crate) fn disarm(&mut self) {
        if std::mem::take(&mut self.period) != Span::ZERO {
            self.post.0.set_timer(Span::ZERO);
        }
    }
}

/// Each expiry or datagram wakes it once.
fn wake_by(wakers: &OwnedFd, file: &OwnedFd, name: u64) -> rustix::io::Result<()> {
    epoll::add(wakers, file, epoll::EventData::new_u64(name), epoll::EventFlags::IN | epoll::EventFlags::ET)
}

impl<S> Post<S> {
    /// Runs `job`, and gives the state back unless the standby has taken it.
    pub(crate) fn lend<R>(self, state: S, is_crowded: bool, job: impl FnOnce() -> R) -> (R, Option<S>) {
        thread_local!(static THREAD: Pid = gettid());
        *self.0.slot.lock() =
            Slot::Lent { state, since: host_now(), by: THREAD.with(|thread| *thread), is_crowded };
        let result = job();
        let slot = std::mem::replace(&mut *self.0.slot.lock(), Slot::Empty);
        (result, if let Slot::Lent { state, .. } = slot { Some(state) } else { None })
    }
}

impl<S> Shared<S> {
    fn watch(&self, safety_socket: Weak<OwnedFd>, overruns: impl Fn(Pid) -> bool) -> Option<(S, Pid)> {
        let is_readable = |socket: Arc<OwnedFd>| {
            poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&timespec(Span::ZERO))) == Ok(1)
        };
        let has_stop = || safety_socket.upgrade().is_some_and(is_readable);
        let (mut stop_seen, mut look_at) = (None, None::<Instant>);
        let mut is_overdue = |since, thread, is_crowded: bool| {
            let now = host_now();
            if now - since < PATIENCE {
                return last_halt() >= since;
            }
            stop_seen = stop_seen.filter(|&at| at >= since).or_else(|| has_stop().then_some(now));
            // The stop has only just got the thread a core.
            stop_seen.is_some_and(|at| !is_crowded || now - at >= PATIENCE)
                || now - since >= PATIENCE_WITHOUT_STOP && (!is_crowded || is_asleep(thread))
                || last_halt() >= since
                || overruns(thread)
        };
        let mut follows_stop = false;
        loop {
            match look_at.take() {
                Some(at) => std::thread::sleep((at - host_now()).max(Span::ZERO).to_duration()),
                None => follows_stop = self.wait(),
            }
            let mut slot = self.slot.lock();
            // A stop must not wait a whole period more for a job that is just too young.
            if let Slot::Lent { since, .. } = *slot {
                let age = host_now() - since;
                look_at = (age < PATIENCE && has_stop()).then_some(since + PATIENCE);
            }
            // The timer may be slow, and a job can still begin before the stop is read.
            if follows_stop && has_stop() {
                look_at.get_or_insert(host_now() + PATIENCE);
            }
            match std::mem::replace(&mut *slot, Slot::Empty) {
                Slot::Closed => return None,
                Slot::Lent { state, since, by, is_crowded } if is_overdue(since, by, is_crowded) => {
                    self.set_timer(Span::ZERO);
                    return Some((state, by));
                }
                unchanged => *slot = unchanged,
            }
        }
    }

    /// True if a datagram has ended the wait. A signal only makes it look early.
    fn wait(&self) -> bool {
        let mut events = [std::mem::MaybeUninit::uninit(); 2];
        let woken = epoll::wait(&self.wakers, &mut events, None);
        let _ = rustix::io::read(&self.timer, &mut [0; 8]);
        woken.is_ok_and(|(events, _)| events.iter().any(|it| it.data.u64() == SOCKET))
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

    /// Whether the standby took the state from this job, which is told so.
    fn is_overtaken(is_crowded: bool, job: fn(&mpsc::Receiver<()>)) -> bool {
        let take_over = |state: mpsc::Sender<()>, _| _ = state.send(());
        let mut standby = Standby::start(Weak::new(), || (), |_| false, take_over).unwrap();
        let (state, taken_over) = mpsc::channel();
        standby.arm(false).lend(state, is_crowded, || job(&taken_over)).1.is_none()
    }

    #[test]
    fn the_standby_takes_the_state_from_a_job_that_does_not_return() {
        for is_crowded in [false, true] {
            assert!(is_overtaken(is_crowded, |it| it.recv_timeout(Duration::from_secs(30)).unwrap()));
        }
    }

    /// How long a job that hangs keeps the state while a stop waits, if it begins this long after the arming.
    fn wait_of_a_stop(after: Span) -> Span {
        let (socket, sender) = std::os::unix::net::UnixDatagram::pair().unwrap();
        sender.send(b"stop").unwrap();
        let (socket, (state, taken_over)) = (Arc::new(OwnedFd::from(socket)), mpsc::channel());
        let take_over = |state: mpsc::Sender<Instant>, _| _ = state.send(host_now());
        let mut standby = Standby::start(Arc::downgrade(&socket), || (), |_| false, take_over).unwrap();
        // A new thread takes a few milliseconds over its filter.
        std::thread::sleep(Duration::from_millis(20));
        let post = standby.arm(false);
        std::thread::sleep(after.to_duration());
        let began = host_now();
        post.lend(state, false, || taken_over.recv_timeout(Duration::from_secs(30)).unwrap()).0 - began
    }

    #[test]
    #[should_panic(expected = "standby-1")]
    fn a_stop_waits_no_longer_for_a_job_that_hangs_than_for_a_brief_one() {
        let mut waits = Vec::from_iter((0..50).map(|step| wait_of_a_stop(PERIOD / 50 * step)));
        waits.sort();
        assert!(waits[25] <= tidegate_proto::Job::BRIEF, "standby-1: {:?}", [25, 45].map(|at| waits[at]));
    }

    #[test]
    fn on_a_saturated_host_it_is_woken_by_a_stop_and_only_seldom_by_its_timer() {
        for stop_comes_first in [false, true] {
            let (socket, sender) = std::os::unix::net::UnixDatagram::pair().unwrap();
            let (socket, (state, taken_over)) = (Arc::new(OwnedFd::from(socket)), mpsc::channel());
            let take_over = |state: mpsc::Sender<()>, _| _ = state.send(());
            let mut standby = Standby::start(Arc::downgrade(&socket), || (), |_| false, take_over).unwrap();
            standby.set_saturated(true);
            for (has_stop, period) in [(false, SATURATED_PERIOD), (true, PERIOD), (false, PERIOD)] {
                let timer = rustix::time::timerfd_gettime(&standby.arm(has_stop).0.timer).unwrap();
                assert_eq!(timer.it_interval, timespec(period));
            }
            // With the timer off, nothing else can wake it.
            standby.disarm();
            let stop = |is_now: bool| _ = is_now.then(|| sender.send(b"stop").unwrap());
            stop(stop_comes_first);
            std::thread::sleep(Duration::from_millis(20));
            Post(standby.post.0.clone()).lend(state, true, || {
                stop(!stop_comes_first);
                taken_over.recv_timeout(Duration::from_secs(30)).unwrap()
            });
        }
    }

    #[test]
    fn on_a_crowded_host_it_leaves_the_state_with_a_thread_that_only_lacks_a_core() {
        assert!(!is_overtaken(true, |_| {
            let until = host_now() + PATIENCE_WITHOUT_STOP * 10;
            while host_now() < until {
                std::thread::yield_now();
            }
        }));
    }
}
