//! A pool that starts every task at once. A thread that hangs is left behind.
//!
//! Starting dozens of threads takes longer than the I/O thread may pause, so it starts one, and each starts the next.
//! If the system refuses one, the tasks wait for a thread that comes back, or for a [retry](Workers::retry).

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::{Condvar, Mutex};
use rustix::thread::gettid;

use crate::{
    host_now,
    overruns::OVERRUN,
    sys::{Rank, spawn_for_jobs},
};

/// A thread ends after this long without work, unless it is the last one idle.
const IDLE_MAX: Duration = Duration::from_secs(10);

/// The threads end when this is dropped, each after its task.
pub(crate) struct Workers<T, R>(Arc<Pool<T, R>>);

struct Pool<T, R> {
    name: &'static str,
    rank: Rank,
    run: Box<dyn Fn(T) -> R + Send + Sync>,
    report: Box<dyn Fn(R) + Send + Sync>,
    state: Mutex<State<T>>,
    has_work: Condvar,
}

struct State<T> {
    /// Each has a thread on its way.
    tasks: VecDeque<T>,
    /// Threads that no task has claimed.
    idle: usize,
    /// Threads that tasks have claimed, and that do not run yet.
    unborn: usize,
    /// The system has refused the first of those, so none is on its way.
    is_refused: bool,
    is_closed: bool,
}

impl<T: Send + 'static, R: 'static> Workers<T, R> {
    pub(crate) fn new(
        name: &'static str,
        rank: Rank,
        run: impl Fn(T) -> R + Send + Sync + 'static,
        report: impl Fn(R) + Send + Sync + 'static,
    ) -> Self {
        let state = Mutex::new(State {
            tasks: VecDeque::new(),
            idle: 0,
            unborn: 0,
            is_refused: false,
            is_closed: false,
        });
        let (run, report) = (Box::new(run), Box::new(report));
        Self(Arc::new(Pool { name, rank, run, report, state, has_work: Condvar::new() }))
    }

    pub(crate) fn start(&self, task: T) {
        let mut state = self.0.state.lock();
        state.tasks.push_back(task);
        let has_idle_thread = state.idle > 0;
        state.idle -= usize::from(has_idle_thread);
        state.unborn += usize::from(!has_idle_thread);
        let is_first = state.unborn == 1;
        drop(state);
        if has_idle_thread {
            self.0.has_work.notify_one();
        } else if is_first {
            self.0.add_thread();
        }
    }

    /// Starts the threads that were refused, if it can. True if there were any.
    pub(crate) fn retry(&self) -> bool {
        let was_refused = std::mem::take(&mut self.0.state.lock().is_refused);
        if was_refused {
            self.0.add_thread();
        }
        was_refused
    }
}

impl<T: Send + 'static, R: 'static> Pool<T, R> {
    fn add_thread(self: &Arc<Self>) {
        let pool = self.clone();
        // It takes the pool's rank only once the next no longer waits for it.
        let started = spawn_for_jobs(self.name, Rank::Urgent, move || {
            let mut state = pool.state.lock();
            state.unborn -= 1;
            let is_last = state.unborn == 0;
            drop(state);
            if !is_last {
                pool.add_thread();
            }
            pool.rank.apply(gettid());
            pool.work();
        });
        if started.is_err() {
            self.state.lock().is_refused = true;
        }
    }

    fn work(&self) {
        while let Some(task) = self.next_task() {
            let began = host_now();
            let result = (self.run)(task);
            if self.rank == Rank::Urgent && host_now() - began > OVERRUN {
                return (self.report)(result);
            }
            // Idle before the report, or the task that the report leads to would start another thread.
            let mut state = self.state.lock();
            if state.is_refused {
                // It stands in for one that could not start.
                state.unborn -= 1;
                state.is_refused = state.unborn > 0;
            } else {
                state.idle += 1;
            }
            drop(state);
            (self.report)(result);
        }
    }

    fn next_task(&self) -> Option<T> {
        let mut state = self.state.lock();
        while state.tasks.is_empty() && !state.is_closed {
            if self.has_work.wait_for(&mut state, IDLE_MAX).timed_out()
                && state.tasks.is_empty()
                && state.idle > 1
            {
                state.idle -= 1;
                return None;
            }
        }
        state.tasks.pop_front()
    }
}

impl<T, R> Drop for Workers<T, R> {
    fn drop(&mut self) {
        self.0.state.lock().is_closed = true;
        self.0.has_work.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::{Barrier, mpsc},
        thread,
    };

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(30);

    #[test]
    fn no_task_waits_for_another() {
        let (all_running, (done, results)) = (Barrier::new(20), mpsc::channel());
        let run = move |()| _ = all_running.wait();
        let workers = Workers::new("test", Rank::Background, run, move |it| done.send(it).unwrap());
        for _ in 0..3 {
            (0..20).for_each(|_| workers.start(()));
            (0..20).for_each(|_| results.recv_timeout(PATIENCE).unwrap());
        }
    }

    #[test]
    fn one_new_thread_starts_all_that_were_asked_for_meanwhile() {
        let (all_running, (done, results)) = (Barrier::new(20), mpsc::channel());
        let run = move |()| _ = all_running.wait();
        let workers = Workers::new("test", Rank::Background, run, move |it| done.send(it).unwrap());
        // As if the first were slow to come.
        workers.0.state.lock().unborn = 1;
        (0..20).for_each(|_| workers.start(()));
        assert!(results.recv_timeout(Duration::from_millis(200)).is_err());
        workers.0.add_thread();
        (0..20).for_each(|_| results.recv_timeout(PATIENCE).unwrap());
    }

    #[test]
    fn tasks_that_follow_each_other_share_a_thread() {
        let (done, results) = mpsc::channel();
        let workers = Workers::new(
            "test",
            Rank::Background,
            |()| thread::current().id(),
            move |id| done.send(id).unwrap(),
        );
        let run = || (workers.start(()), results.recv_timeout(PATIENCE).unwrap()).1;
        let first = run();
        assert!((0..100).all(|_| run() == first));
    }
}
