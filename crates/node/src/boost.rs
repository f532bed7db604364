//! While a stop passes through, the I/O thread goes ahead of everything else on a busy machine.
//!
//! A thread that is queueing for a core cannot raise its own priority, so a second one, which does nothing
//! else, watches the safety socket. This needs `CAP_SYS_NICE`; without it, nothing changes.

use std::{
    os::fd::{AsFd, OwnedFd},
    sync::{
        Arc, Once,
        atomic::{AtomicBool, AtomicI32, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use rustix::{
    event::{EventfdFlags, PollFd, PollFlags, eventfd, poll},
    process::{Pid, setpriority_process},
    thread::gettid,
};

use crate::{
    Error,
    sys::{Rank, RealTime, spawn},
};

const NICENESS: i32 = -15;
/// About as long as a stop takes.
const LASTS: Duration = Duration::from_millis(6);
/// After this many in a row, other threads get a moment. The raised one may be spinning in a handler.
const IN_A_ROW_MAX: u32 = 8;
const BREAK: Duration = Duration::from_millis(1);

struct Shared {
    /// The I/O thread, which changes when a job holds it up.
    thread: AtomicI32,
    seen: AtomicBool,
    raised: AtomicBool,
    closed: AtomicBool,
    bell: OwnedFd,
}

/// Dropping it ends the watching thread.
pub(crate) struct Boost {
    shared: Arc<Shared>,
    watcher: Option<thread::JoinHandle<()>>,
}

impl Boost {
    pub(crate) fn start(safety: Arc<OwnedFd>) -> Result<Self, Error> {
        let bell = eventfd(0, EventfdFlags::CLOEXEC).map_err(Error::system("create an event"))?;
        let (thread, seen, raised, closed) = Default::default();
        let shared = Arc::new(Shared { thread, seen, raised, closed, bell });
        let watched = shared.clone();
        let watcher = spawn("tidegate-boost", Rank::Urgent, move || watched.watch(safety))?;
        Ok(Self { shared, watcher: Some(watcher) })
    }

    /// The calling thread is the I/O thread from now on.
    pub(crate) fn follow_this_thread(&self) {
        self.shared.thread.store(gettid().as_raw_pid(), Relaxed);
    }

    /// The I/O thread has read or written safety traffic, perhaps before the watcher saw it.
    pub(crate) fn extend(&self) {
        if !self.shared.seen.swap(true, Relaxed) && !self.shared.raised.load(Relaxed) {
            self.shared.ring();
        }
    }
}

impl Drop for Boost {
    fn drop(&mut self) {
        self.shared.closed.store(true, Relaxed);
        self.shared.ring();
        // The watcher holds the port open.
        let _ = self.watcher.take().map(thread::JoinHandle::join);
    }
}

impl Shared {
    fn ring(&self) {
        // It fails only if it has been rung 2^64 times unheard.
        let _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
    }

    fn watch(&self, socket: impl AsFd) {
        // Above the thread that it raises, so that it can always lower that again.
        let Ok(_own) = RealTime::raise(gettid(), 2).inspect_err(|error| note_refusal(error)) else {
            return self.raised.store(true, Relaxed);
        };
        while !self.closed.load(Relaxed) {
            let mut watched = [PollFd::new(&socket, PollFlags::IN), PollFd::new(&self.bell, PollFlags::IN)];
            let _ = poll(&mut watched, None);
            if !watched[1].revents().is_empty() {
                let _ = rustix::io::read(&self.bell, &mut [0; 8]);
            }
            self.raised.store(true, Relaxed);
            let thread = self.thread.load(Relaxed);
            let raised = Pid::from_raw(thread).map(|thread| RealTime::raise(thread, 1));
            // Stops that follow each other closely keep it raised, as long as it is the I/O thread.
            let mut periods = 0;
            while periods < IN_A_ROW_MAX && self.thread.load(Relaxed) == thread && !self.closed.load(Relaxed)
            {
                thread::sleep(LASTS);
                if !self.seen.swap(false, Relaxed) {
                    break;
                }
                periods += 1;
            }
            drop(raised);
            if periods == 0 || periods == IN_A_ROW_MAX {
                thread::sleep(BREAK);
            }
            self.raised.store(false, Relaxed);
            self.seen.store(false, Relaxed);
        }
    }
}

/// For a thread that stops wait for, and that the watcher cannot see them coming to.
pub(crate) fn raise_this_thread() {
    thread_local!(static RAISED: () = setpriority_process(Some(gettid()), NICENESS).unwrap_or_else(note_refusal));
    RAISED.with(|()| ());
}

fn note_refusal(error: impl std::fmt::Display) {
    static NOTE: Once = Once::new();
    NOTE.call_once(|| tracing::info!("without CAP_SYS_NICE, stops queue for a core like all else: {error}"));
}
