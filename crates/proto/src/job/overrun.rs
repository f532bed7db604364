//! Whether a job that is slow is so by its own doing.
//!
//! The clock cannot tell a slow handler from a node that was paused, or a thread that waited for a core. Only whoever
//! runs the job can, and says so here.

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
    is_seen: AtomicBool,
}

impl Overrun {
    pub fn after(allowed: Span) -> Self {
        Self(Arc::new(Shared { allowed, is_seen: AtomicBool::new(false) }))
    }

    /// How long the job may take before its handlers are to blame.
    pub fn allowed(&self) -> Span {
        self.0.allowed
    }

    /// The job's thread is known to have worked, or to have slept, for this long in it.
    pub fn observe(&self, own_time: Span) {
        self.0.is_seen.fetch_or(own_time > self.0.allowed, Relaxed);
    }

    pub fn is_seen(&self) -> bool {
        self.0.is_seen.load(Relaxed)
    }
}
