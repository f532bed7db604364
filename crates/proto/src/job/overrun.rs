//! Whether a job that is slow is so by its own doing.
//!
//! The clock cannot tell a slow handler from a node that was paused, or a thread that waited for a core. Only whoever
//! runs the job can, and says so here.
//!
//! Even a thread's own clock runs on while a hypervisor withholds its core, and a thread sleeps for a lock whose holder
//! has none. So a job that is *seen* to overrun is only planned around. It takes more to *prove* that, and to blame it.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use crate::Span;

/// Shared by a job, its leader and whoever watches its thread.
#[derive(Clone, Debug)]
pub struct Overrun(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    allowed: Span,
    stall: Span,
    has_begun: AtomicBool,
    is_seen: AtomicBool,
    is_proven: AtomicBool,
}

impl Overrun {
    /// `stall` is the longest that the process's threads have lately been kept from running.
    pub fn after(allowed: Span, stall: Span) -> Self {
        let (has_begun, is_seen, is_proven) = Default::default();
        Self(Arc::new(Shared { allowed, stall, has_begun, is_seen, is_proven }))
    }

    /// The job has a thread, and that has a core.
    pub(crate) fn begin(&self) {
        self.0.has_begun.store(true, Relaxed);
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.0.has_begun.load(Relaxed)
    }

    /// How long the job may take by its own doing.
    pub fn allowed(&self) -> Span {
        self.0.allowed
    }

    /// The job's thread seems to have worked, or to have slept, for this long in it.
    pub fn observe(&self, own_time: Span) {
        self.0.is_seen.fetch_or(own_time > self.0.allowed, Relaxed);
    }

    /// The same, for time in which its core cannot have been withheld.
    pub fn prove(&self, own_time: Span) {
        self.observe(own_time);
        self.0.is_proven.fetch_or(own_time > self.0.allowed + self.0.stall, Relaxed);
    }

    pub fn is_proven(&self) -> bool {
        self.0.is_proven.load(Relaxed)
    }

    pub fn is_seen(&self) -> bool {
        self.0.is_seen.load(Relaxed)
    }
}
