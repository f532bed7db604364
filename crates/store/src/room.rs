//! Measures how much more the disk can take.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tidegate_base::DiskRoom;

use crate::{disk::Directory, log::Log, reserve::Reserve};

const MEASURE_EVERY: Duration = Duration::from_millis(100);
/// Waking a thread is dear, so a disk that is far from every limit is measured this seldom, or after a few writes.
const RESTS_FOR: Duration = Duration::from_secs(1);
const AMPLE: DiskRoom = DiskRoom { free: 1 << 30, unsaved: 64 << 20 };
const UNMEASURED_BYTES_MAX: usize = 4 << 20;
const STEP: u64 = 1 << 20;

pub(crate) struct Gauge {
    directory: Directory,
    unsaved: AtomicUsize,
    /// Given to the store since the last measurement.
    unmeasured: AtomicUsize,
    /// Held from a measurement until it is reported, so that reports keep their order.
    reported: Mutex<Option<DiskRoom>>,
}

impl Gauge {
    pub(crate) fn new(directory: Directory) -> Self {
        Self { directory, unsaved: 0.into(), unmeasured: 0.into(), reported: Mutex::default() }
    }

    pub(crate) fn follow(&self, log: &Log) {
        self.unsaved.store(log.unsaved_bytes(), Relaxed);
        self.directory.reserve.set_owed(log.owed_bytes());
    }

    /// Whether these further bytes call for a measurement now.
    pub(crate) fn add_written(&self, bytes: usize) -> bool {
        let before = self.unmeasured.fetch_add(bytes, Relaxed);
        before < UNMEASURED_BYTES_MAX && before + bytes >= UNMEASURED_BYTES_MAX
    }

    /// How long the last measurement is good for.
    pub(crate) fn rest(&self) -> Duration {
        let is_ample = |room: DiskRoom| room.free >= AMPLE.free && room.unsaved <= AMPLE.unsaved;
        if self.reported.lock().is_some_and(is_ample) { RESTS_FOR } else { MEASURE_EVERY }
    }

    pub(crate) fn reserve(&self) -> &Reserve {
        &self.directory.reserve
    }

    /// Reports it if it has changed.
    pub(crate) fn measure(&self, backlog_bytes: usize, report: impl FnOnce(DiskRoom)) {
        let mut reported = self.reported.lock();
        self.unmeasured.store(0, Relaxed);
        // A disk that cannot say is for the next write to find broken.
        let Ok(free) = self.directory.free_bytes() else { return };
        let unsaved = (self.unsaved.load(Relaxed) + backlog_bytes) as u64;
        let room = DiskRoom { free: free / STEP * STEP, unsaved: unsaved / STEP * STEP };
        if reported.replace(room) != Some(room) {
            report(room);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::disk::RealDisk;

    #[test]
    fn it_rests_only_while_there_is_ample_room_and_little_is_written() {
        let gauge = Gauge::new(Directory::new(Arc::new(RealDisk), std::env::temp_dir()));
        let rest = |free, unsaved| {
            *gauge.reported.lock() = Some(DiskRoom { free, unsaved });
            gauge.rest()
        };
        assert_eq!(gauge.rest(), MEASURE_EVERY);
        assert_eq!(
            [rest(1 << 40, 0), rest(1 << 29, 0), rest(1 << 40, 90 << 20)],
            [RESTS_FOR, MEASURE_EVERY, MEASURE_EVERY]
        );
        for _ in 0..2 {
            assert_eq!([3 << 20; 3].map(|bytes| gauge.add_written(bytes)), [false, true, false]);
            gauge.measure(0, drop);
        }
    }
}
