//! Learns how long the disk takes to sync, and how many bytes it writes in about 2 ms.
//!
//! Any one sync may have queued, so each figure comes from the quickest of several. Only recent ones count, since a
//! disk can turn slow.

use std::{
    sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;

/// 2 ms at 60 MB a second.
const PIECE_BYTES_MIN: usize = 128 << 10;
pub(crate) const PIECE_BYTES_MAX: usize = 1 << 20;
/// What a piece's bytes may add to the time of a sync.
const PIECE_TIME: Duration = Duration::from_millis(2);
/// So few bytes add nothing to speak of.
const FEW_BYTES: usize = PIECE_BYTES_MIN / 4;
/// A stop cannot afford to wait for several syncs that are slower than this.
const SLOW: Duration = Duration::from_micros(1500);

/// The quickest of the last `N` times.
struct Quickest<const N: usize> {
    times: [Duration; N],
    count: usize,
}

impl<const N: usize> Default for Quickest<N> {
    fn default() -> Self {
        Self { times: [Duration::MAX; N], count: 0 }
    }
}

impl<const N: usize> Quickest<N> {
    fn add(&mut self, took: Duration) {
        self.times[self.count % N] = took;
        self.count += 1;
    }

    fn get(&self) -> Option<Duration> {
        self.times.into_iter().min().filter(|_| self.count > 0)
    }
}

#[derive(Default)]
struct Samples {
    any: Quickest<16>,
    of_few_bytes: Quickest<16>,
    /// What their bytes added, for a whole piece of the present size.
    of_pieces: Quickest<4>,
}

pub(crate) struct Speed {
    least_sync_ns: AtomicU64,
    piece_bytes: AtomicUsize,
    samples: Mutex<Samples>,
}

impl Default for Speed {
    fn default() -> Self {
        Self { least_sync_ns: 0.into(), piece_bytes: PIECE_BYTES_MIN.into(), samples: Mutex::default() }
    }
}

impl Speed {
    /// The most that one sync should carry.
    pub(crate) fn piece_bytes(&self) -> usize {
        self.piece_bytes.load(Relaxed)
    }

    pub(crate) fn least_sync(&self) -> Duration {
        Duration::from_nanos(self.least_sync_ns.load(Relaxed))
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.least_sync() > SLOW
    }

    /// Never waits. A sync of nothing is ignored, since it may not have reached the device.
    pub(crate) fn observe(&self, bytes: usize, took: Duration) {
        let Some(mut samples) = self.samples.try_lock().filter(|_| bytes > 0) else { return };
        samples.any.add(took);
        let least = samples.any.get().unwrap_or(took);
        if least > SLOW && !self.is_slow() {
            // The next piece may be minutes away, and a stop cannot afford to learn from it.
            samples.of_pieces = Quickest::default();
            self.piece_bytes.store(PIECE_BYTES_MIN, Relaxed);
        }
        self.least_sync_ns.store(least.as_nanos() as u64, Relaxed);
        let piece_bytes = self.piece_bytes();
        if bytes <= FEW_BYTES {
            samples.of_few_bytes.add(took);
        } else if bytes >= piece_bytes / 2 {
            let added = took.saturating_sub(samples.of_few_bytes.get().unwrap_or_default());
            samples.of_pieces.add(added.mul_f64(piece_bytes as f64 / bytes as f64));
        }
        if samples.of_pieces.count == samples.of_pieces.times.len()
            && let Some(added) = std::mem::take(&mut samples.of_pieces).get()
        {
            self.piece_bytes.store(resized(piece_bytes, added), Relaxed);
        }
    }
}

fn resized(bytes: usize, added: Duration) -> usize {
    match added {
        _ if added > PIECE_TIME => {
            let times = (added.div_duration_f64(PIECE_TIME).ceil() as usize).next_power_of_two();
            (bytes / times).max(PIECE_BYTES_MIN)
        }
        _ if added < PIECE_TIME / 2 => (bytes * 2).min(PIECE_BYTES_MAX),
        _ => bytes,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Twenty small syncs, and then forty pieces.
    fn learn(speed: &Speed, sync_us: u64, bytes_per_us: u64) -> (bool, usize) {
        for count in 0..60 {
            let bytes = if count < 20 { 4096 } else { speed.piece_bytes() };
            speed.observe(bytes, Duration::from_micros(sync_us + bytes as u64 / bytes_per_us));
        }
        (speed.is_slow(), speed.piece_bytes() >> 10)
    }

    #[test]
    fn it_follows_a_disk_that_changes() {
        let speed = Speed::default();
        assert_eq!(learn(&speed, 100, 2000), (false, 1024));
        (0..16).for_each(|_| speed.observe(4096, Duration::from_millis(4)));
        assert_eq!(speed.piece_bytes(), PIECE_BYTES_MIN);
        assert_eq!(learn(&speed, 4000, 60), (true, 128));
        assert_eq!(learn(&speed, 4000, 2000), (true, 1024));
        assert_eq!(learn(&speed, 100, 20), (true, 128));
        assert_eq!(learn(&speed, 100, 200), (false, 256));
    }
}
