//! Measures how much more the disk can take.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tidegate_proto::DiskRoom;

use crate::{disk::Directory, log::Log};

pub(crate) const MEASURE_EVERY: Duration = Duration::from_millis(100);
const STEP: u64 = 1 << 20;

pub(crate) struct Gauge {
    directory: Directory,
    unsaved: AtomicUsize,
    /// Held from a measurement until it is reported, so that reports keep their order.
    reported: Mutex<Option<DiskRoom>>,
}

impl Gauge {
    pub(crate) fn new(directory: Directory) -> Self {
        Self { directory, unsaved: 0.into(), reported: Mutex::default() }
    }

    pub(crate) fn follow(&self, log: &Log) {
        self.unsaved.store(log.unsaved_bytes(), Relaxed);
        self.directory.set_owed(log.owed_bytes());
    }

    /// Reports it if it has changed.
    pub(crate) fn measure(&self, backlog_bytes: usize, report: impl FnOnce(DiskRoom)) {
        let mut reported = self.reported.lock();
        // A disk that cannot say is for the next write to find broken.
        let Ok(free) = self.directory.free_bytes() else { return };
        let unsaved = (self.unsaved.load(Relaxed) + backlog_bytes) as u64;
        let room = DiskRoom { free: free / STEP * STEP, unsaved: unsaved / STEP * STEP };
        if reported.replace(room) != Some(room) {
            report(room);
        }
    }
}
