//! While a hypervisor withholds cores, a client has a second I/O thread, and the two share out its cores.
//!
//! The kernel wakes a real-time thread where it last ran, even if that core is withheld and the packet came in on one
//! that runs. So both threads wait for the same events, and whichever wakes first does the cycle. That doubles the
//! wake-ups, so the twin is off duty while little is stolen, or the host is full. `journal/stops-on-noisy-hosts.md` has
//! the figures.

use std::{
    any::Any,
    panic::{self, AssertUnwindSafe},
    sync::Arc,
    thread::JoinHandle,
};

use parking_lot::{Condvar, Mutex};
use rustix::thread::{CpuSet, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::{
    alarm::Alarm,
    light::PRIORITY,
    sys::{Rank, RealTime, spawn},
};

/// Does cycles while the function that it is given says so. False once the client has stopped.
type Cycles = Box<dyn FnMut(&dyn Fn() -> bool) -> bool + Send>;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Duty {
    #[default]
    Off,
    /// On these cores.
    On(CpuSet),
    Ended,
}

#[derive(Default)]
struct Shared {
    duty: Mutex<Duty>,
    changed: Condvar,
    panic: Mutex<Option<Box<dyn Any + Send>>>,
}

/// It belongs to the first I/O thread. Dropping it ends the second.
pub(crate) struct Twin {
    shared: Arc<Shared>,
    alarm: Arc<Alarm>,
    /// Until it is first wanted.
    cycles: Option<Cycles>,
    thread: Option<JoinHandle<()>>,
    is_wanted: bool,
    /// While the twin is on duty: the cores that the first thread had, and those that it has kept.
    cores: Option<(CpuSet, CpuSet)>,
}

impl Twin {
    pub(crate) fn new(alarm: Arc<Alarm>, cycles: Cycles) -> Self {
        Self {
            shared: Arc::default(),
            alarm,
            cycles: Some(cycles),
            thread: None,
            is_wanted: false,
            cores: None,
        }
    }

    /// Call it before each sleep. A panic of the twin's goes on here.
    pub(crate) fn tend(&mut self, is_wanted: bool) {
        if std::mem::replace(&mut self.is_wanted, is_wanted) != is_wanted {
            if is_wanted { self.call() } else { self.dismiss() }
        }
        if let Some(why) = self.shared.panic.lock().take() {
            panic::resume_unwind(why);
        }
    }

    /// With no thread or core to spare, the client goes on alone.
    fn call(&mut self) {
        let Some(all) = sched_getaffinity(None).ok().filter(|all| all.count() > 1) else { return };
        if let Some(cycles) = self.cycles.take() {
            let (shared, alarm) = (self.shared.clone(), self.alarm.clone());
            self.thread = spawn("tidegate-twin", Rank::Urgent, move || shared.serve(cycles, &alarm)).ok();
        }
        // Left free, the first thread would often be pushed to its twin's core.
        let [own, others] = halves(&all, sched_getcpu());
        if self.thread.is_some() && sched_setaffinity(None, &own).is_ok() {
            self.cores = Some((all, own));
            self.set(Duty::On(others));
        }
    }

    fn dismiss(&mut self) {
        self.set(Duty::Off);
        // An operator may have chosen other cores meanwhile.
        if let Some((all, _)) = self.cores.take().filter(|(_, own)| sched_getaffinity(None) == Ok(*own)) {
            _ = sched_setaffinity(None, &all);
        }
    }

    fn set(&self, duty: Duty) {
        *self.shared.duty.lock() = duty;
        self.shared.changed.notify_one();
    }
}

impl Drop for Twin {
    fn drop(&mut self) {
        if let Some(thread) = self.thread.take() {
            self.set(Duty::Ended);
            self.alarm.sound();
            _ = thread.join();
        }
    }
}

impl Shared {
    fn serve(&self, mut cycles: Cycles, alarm: &Alarm) {
        let _raised = RealTime::raise(gettid(), PRIORITY);
        while let Some(cores) = self.await_duty() {
            // It fails only if the process has just lost those cores, and any others will do.
            _ = sched_setaffinity(None, &cores);
            let is_on_duty = || *self.duty.lock() == Duty::On(cores);
            let served = panic::catch_unwind(AssertUnwindSafe(|| cycles(&is_on_duty)));
            let goes_on = served.unwrap_or_else(|why| {
                *self.panic.lock() = Some(why);
                false
            });
            // Only the thread that did the last cycle knows when the next is due.
            alarm.sound();
            if !goes_on {
                return;
            }
        }
    }

    /// `None` once it is to end.
    fn await_duty(&self) -> Option<CpuSet> {
        let mut duty = self.duty.lock();
        self.changed.wait_while(&mut duty, |it| *it == Duty::Off);
        if let Duty::On(cores) = *duty { Some(cores) } else { None }
    }
}

/// Deals out the cores in turn. The half that has the `present` one comes first, so that its thread need not move.
fn halves(all: &CpuSet, present: usize) -> [CpuSet; 2] {
    let mut halves = [CpuSet::new(); 2];
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core));
    let before = cores.clone().take_while(|&core| core < present).count();
    cores.enumerate().for_each(|(place, core)| halves[(place + before) % 2].set(core));
    halves
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_thread_gets_half_of_the_cores_and_the_first_keeps_its_own() {
        let set = |cores: &[usize]| {
            let mut set = CpuSet::new();
            cores.iter().for_each(|&core| set.set(core));
            set
        };
        assert_eq!(halves(&set(&[0, 1]), 1), [set(&[1]), set(&[0])]);
        assert_eq!(halves(&set(&[2, 4, 6, 9, 70]), 6), [set(&[2, 6, 70]), set(&[4, 9])]);
    }
}
