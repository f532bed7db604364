//! Gives freed memory back to the system when the process nears the size that its state allows.
//!
//! The C library keeps a heap for each thread, and none uses what another has freed. Actors' states move between
//! them, so each heap would grow to hold them all. Giving memory back stalls whoever wants that heap, so it is
//! done only near the limit. The same goes for an allocator that keeps what is freed.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use crate::{
    Error,
    memory::resident_bytes,
    sys::{Rank, spawn, trim_heap},
};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Far from the limit, it looks this many times less often.
const FAR_FACTOR: u32 = 5;
const SLACK_BYTES: u64 = 200 << 20;
/// What is in use cannot be given back, so it tries again only after this much growth.
const STEP_BYTES: u64 = 48 << 20;

static OWN_HEAP: OnceLock<OwnHeap> = OnceLock::new();

/// The process's allocator, if that is not the C library's.
pub struct OwnHeap {
    /// Gives its free pages back.
    pub trim: fn(),
    /// Gets it ready for the calling thread, which has slept.
    pub warm: fn(),
}

pub fn use_own_heap(heap: OwnHeap) {
    OWN_HEAP.get_or_init(|| heap);
}

pub(crate) fn warm_own_heap() {
    OWN_HEAP.get().into_iter().for_each(|heap| (heap.warm)());
}

/// The watch ends when this is dropped.
pub(crate) struct MemoryWatch(Arc<AtomicU64>);

impl MemoryWatch {
    pub(crate) fn start() -> Result<Self, Error> {
        let state_bytes = Arc::new(AtomicU64::new(0));
        let (watched, mut trimmed_to) = (Arc::downgrade(&state_bytes), 0);
        // It holds the heaps' locks, so it must not wait for a core.
        spawn("tidegate-heap", Rank::Urgent, move || {
            while let Some((state_bytes, resident)) =
                watched.upgrade().map(|it| it.load(Relaxed)).zip(resident_bytes())
            {
                let limit = state_bytes * 5 / 2 + SLACK_BYTES;
                trimmed_to = resident.min(trimmed_to);
                if resident > limit.max(trimmed_to + STEP_BYTES) {
                    trim_heap();
                    OWN_HEAP.get().into_iter().for_each(|heap| (heap.trim)());
                    trimmed_to = resident_bytes().unwrap_or(resident);
                }
                thread::sleep(LOOK_EVERY * if resident < limit / 2 { FAR_FACTOR } else { 1 });
            }
        })?;
        Ok(Self(state_bytes))
    }

    pub(crate) fn set_state_bytes(&self, bytes: u64) {
        self.0.store(bytes, Relaxed);
    }
}

#[cfg(all(test, target_env = "gnu"))]
mod tests {
    use super::*;

    #[test]
    fn holes_in_another_threads_heap_are_given_back() {
        crate::memory::in_own_process(|| {
            let fill = || Vec::from_iter((0..10_000).map(|_| vec![1_u8; 60_000]));
            let kept = Vec::from_iter(thread::spawn(fill).join().unwrap().into_iter().skip(99).step_by(100));
            assert!(resident_bytes().unwrap() > 500 << 20);
            let _watch = MemoryWatch::start().unwrap();
            assert!((0..600).any(|_| {
                thread::sleep(LOOK_EVERY);
                resident_bytes().unwrap() < SLACK_BYTES
            }));
            drop(kept);
        });
    }
}
