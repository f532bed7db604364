//! Keeps a node's I/O thread from starving on a nearly full machine.
//!
//! The kernel can leave a pile of threads on one core for hundreds of milliseconds while others idle, which makes
//! reports late. So a thread that has queued for long moves to another core. From then on a timer also runs, which
//! it puts off at each tick. If that expires, [`Boost`](crate::boost::Boost) raises the thread for a moment.

use std::{os::fd::OwnedFd, sync::Arc};

use rustix::{
    thread::{sched_getaffinity, sched_getcpu, sched_setaffinity},
    time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime},
};
use tidegate_proto::{Instant, Span};

use crate::{Error, clock::timespec};

/// A wake-up later than this had several threads ahead of it.
const PILED_UP: Span = Span::micros(1500);
/// Late wake-ups that come closer together mean that every core is full, and a move would only cost its cache.
const CALM_BEFORE_MOVE: Span = Span::millis(200);
/// With fewer, the other cores are probably as full, or the delay was a virtual machine's host's.
const CORES_MIN: u32 = 4;
/// How long the timer runs after such a wake-up.
const WARY_FOR: Span = Span::secs(10);
/// How late a tick may be.
const PATIENCE: Span = Span::millis(12);
/// On an overcrowded host most ticks can be that late. With most threads raised, being raised would do nothing for a stop.
const PATIENCE_IN_A_CROWD: Span = Span::millis(50);

pub(crate) struct Watchdog {
    timer: Arc<OwnedFd>,
    tick: Span,
    /// `None` while the timer is off.
    wary_until: Option<Instant>,
    put_off_at: Instant,
}

impl Watchdog {
    pub(crate) fn new(tick: Span) -> Result<Self, Error> {
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK);
        let timer = Arc::new(timer.map_err(Error::system("create a timer"))?);
        Ok(Self { timer, tick, wary_until: None, put_off_at: Instant::LONG_AGO })
    }

    /// It is readable when the thread is starving.
    pub(crate) fn timer(&self) -> Arc<OwnedFd> {
        self.timer.clone()
    }

    /// For the I/O thread to call after each wait.
    pub(crate) fn feed(&mut self, now: Instant, overslept: Span, is_overcrowded: bool) {
        if overslept > PILED_UP {
            if self.wary_until.is_none_or(|until| now - (until - WARY_FOR) > CALM_BEFORE_MOVE) {
                leave_core();
            }
            self.wary_until = Some(now + WARY_FOR);
        }
        if self.wary_until.is_some() && now - self.put_off_at > self.tick * 3 / 4 {
            (self.put_off_at, self.wary_until) = (now, self.wary_until.filter(|&until| now < until));
            let patience = if is_overcrowded { PATIENCE_IN_A_CROWD } else { PATIENCE };
            self.set_period(self.wary_until.map_or(Span::ZERO, |_| self.tick + patience));
        }
    }

    /// The thread will skip its ticks by choice, or nothing waits for them.
    pub(crate) fn call_off(&mut self) {
        if self.wary_until.take().is_some() {
            self.set_period(Span::ZERO);
        }
    }

    fn set_period(&self, period: Span) {
        let setting = Itimerspec { it_interval: timespec(period), it_value: timespec(period) };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting).expect("a valid timer and period");
    }
}

/// Moves this thread to another of its cores, and leaves it free to come back.
fn leave_core() {
    let Some(allowed) = sched_getaffinity(None).ok().filter(|cores| cores.count() >= CORES_MIN) else {
        return;
    };
    let mut others = allowed;
    others.unset(sched_getcpu());
    // A thread that may not move only stays where it is.
    let _ = sched_setaffinity(None, &others).and_then(|()| sched_setaffinity(None, &allowed));
}

#[cfg(test)]
mod tests {
    use rustix::event::{PollFd, PollFlags, poll};

    use super::*;

    #[test]
    fn the_timer_runs_only_for_a_while_after_a_late_wake_up_and_the_thread_keeps_its_cores() {
        let (mut watchdog, cores) =
            (Watchdog::new(Span::millis(1)).unwrap(), sched_getaffinity(None).unwrap());
        let timer = watchdog.timer();
        let expires =
            |within| poll(&mut [PollFd::new(&timer, PollFlags::IN)], Some(&timespec(within))) == Ok(1);
        watchdog.feed(Instant(0), PILED_UP, false);
        assert!(!expires(PATIENCE * 4));
        watchdog.feed(Instant(0), PILED_UP * 2, false);
        assert!(expires(Span::secs(30)) && sched_getaffinity(None).unwrap() == cores);
        watchdog.feed(Instant(0) + PATIENCE, Span::ZERO, true);
        let period = rustix::time::timerfd_gettime(&timer).unwrap().it_interval;
        assert_eq!(period, timespec(Span::millis(1) + PATIENCE_IN_A_CROWD));
        watchdog.feed(Instant(0) + WARY_FOR, Span::ZERO, false);
        assert!(!expires(PATIENCE * 4));
    }
}
