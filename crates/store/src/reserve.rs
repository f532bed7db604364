//! Space that the store holds in a file of its own, so that nothing else can take it.
//!
//! It covers what the log still has to file, which is also what a start has to write, and a margin. When something
//! else fills the disk, writes are given just what they need of it, and what the store frees goes back into it.
//! A running store leaves what the next start needs, and waits for space instead.

use std::{
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use parking_lot::Mutex;

use crate::{
    credit::CREDIT_BYTES_MAX,
    disk::{BLOCK, Disk},
};

pub(crate) const FILE: &str = "reserve";
/// For what is on its way before the node refuses work, and then for stops and their checkpoints.
const MARGIN_BYTES: u64 = 8 << 20;
/// A checkpoint is written beside the last one, and a start writes the node's records too.
const START_BYTES: u64 = 2 << 20;
/// It grows by this much more than it must, and shrinks once it has several times that to spare.
const STEP_BYTES: u64 = 2 << 20;
const SURPLUS_BYTES_MAX: u64 = 12 * STEP_BYTES;
/// For the file system's own records of a write.
const OVERHEAD_BYTES: u64 = 16 * BLOCK as u64;
const TRY_EVERY: Duration = Duration::from_millis(100);

/// What a write does on a full disk.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum WhenFull {
    /// On the reserve's margin, and waits once that is spent.
    Draws,
    /// It writes what a start would have to, so it may draw on the rest too.
    Repays,
    Waits,
    Fails,
}

pub(crate) struct Reserve {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    /// Held while the file changes.
    changing: Mutex<()>,
    held: AtomicU64,
    /// What the log has yet to write.
    owed: AtomicU64,
    /// A store that is starting or ending does not wait.
    is_running: AtomicBool,
    waiting: AtomicUsize,
}

pub(crate) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

impl Reserve {
    pub(crate) fn new(disk: Arc<dyn Disk>, path: PathBuf) -> Self {
        let held = disk.held(&path).unwrap_or(0).into();
        let (changing, owed, is_running, waiting) = Default::default();
        Self { disk, path, changing, held, owed, is_running, waiting }
    }

    pub(crate) fn set_running(&self, is_running: bool) {
        self.is_running.store(is_running, Relaxed);
    }

    pub(crate) fn is_running(&self) -> bool {
        self.is_running.load(Relaxed)
    }

    pub(crate) fn set_owed(&self, bytes: usize) {
        self.owed.store(bytes as u64, Relaxed);
    }

    /// What the file system's free bytes come to, with this and without what is owed.
    pub(crate) fn net_of(&self, free: u64) -> u64 {
        let own = free.saturating_add(self.held.load(Relaxed).min(self.wanted()));
        if self.waiting.load(Relaxed) > 0 { 0 } else { own.saturating_sub(self.owed.load(Relaxed)) }
    }

    /// How much more the log could file, with this much yet to file.
    pub(crate) fn credit(&self, unfiled: usize) -> usize {
        let _changing = self.changing.lock();
        let own = self.free().saturating_add(self.held.load(Relaxed));
        own.saturating_sub(START_BYTES + unfiled as u64) as usize
    }

    fn free(&self) -> u64 {
        self.path.parent().and_then(|parent| self.disk.free_bytes(parent).ok()).unwrap_or(0)
    }

    pub(crate) fn is_short(&self) -> bool {
        self.held.load(Relaxed) < self.wanted()
    }

    fn wanted(&self) -> u64 {
        self.owed.load(Relaxed) + MARGIN_BYTES
    }

    /// Gets as near to its proper size as the disk allows. A file system that cannot set space aside leaves it empty.
    pub(crate) fn replenish(&self) {
        let (held, wanted) = (self.held.load(Relaxed), self.wanted());
        if (wanted..wanted + SURPLUS_BYTES_MAX).contains(&held) || self.waiting.load(Relaxed) > 0 {
            return;
        }
        let _changing = self.changing.lock();
        self.resize((wanted + STEP_BYTES).min(self.held.load(Relaxed).saturating_add(self.free())));
    }

    fn resize(&self, bytes: u64) {
        // A copy may have left holes, which growing would not fill.
        if self.disk.size(&self.path).is_ok_and(|size| size > self.held.load(Relaxed)) {
            let _ = self.disk.resize(&self.path, 0);
        }
        // A failure may still have changed it.
        let _ = self.disk.resize(&self.path, bytes / BLOCK as u64 * BLOCK as u64);
        self.held.store(self.disk.held(&self.path).unwrap_or(0), Relaxed);
    }

    /// Repeats a call that needs this many bytes while the disk is full. A sync cannot be repeated like this, since
    /// one that fails may have dropped what it was to write.
    pub(crate) fn with_room<T>(
        &self,
        when_full: WhenFull,
        may_wait: bool,
        bytes: usize,
        mut call: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let mut result = call();
        if when_full == WhenFull::Fails || !result.as_ref().is_err_and(is_full) {
            return result;
        }
        self.waiting.fetch_add(1, Relaxed);
        while result.as_ref().is_err_and(is_full) {
            let is_given =
                when_full != WhenFull::Waits && self.give(when_full, bytes as u64 + OVERHEAD_BYTES);
            if !(is_given || may_wait && self.wait()) {
                break;
            }
            result = call();
        }
        self.waiting.fetch_sub(1, Relaxed);
        result
    }

    /// Until it is time to try a write again. False if it must fail instead.
    pub(crate) fn wait(&self) -> bool {
        let is_running = self.is_running();
        if is_running {
            self.waiting.fetch_add(1, Relaxed);
            thread::sleep(TRY_EVERY);
            self.waiting.fetch_sub(1, Relaxed);
        }
        is_running
    }

    /// False if it has nothing more to give.
    fn give(&self, when_full: WhenFull, bytes: u64) -> bool {
        let _changing = self.changing.lock();
        let held = self.held.load(Relaxed);
        let kept = match when_full {
            _ if !self.is_running.load(Relaxed) => 0,
            WhenFull::Repays => START_BYTES / 4,
            _ => START_BYTES + self.owed.load(Relaxed) + 2 * CREDIT_BYTES_MAX as u64,
        };
        if held > kept {
            self.resize(held.saturating_sub(bytes).max(kept));
        }
        self.held.load(Relaxed) < held
    }
}
