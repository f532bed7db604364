//! Keeps checkpoints, snapshots and new segments out of the log's way.
//!
//! They are synced one small piece at a time, and a piece begins when no frame is being written. So whatever the
//! device's speed, a stop finds at most one piece ahead of it.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Mutex, MutexGuard};

/// 2 ms at 60 MB a second.
const PIECE_BYTES_MIN: usize = 128 << 10;
const PIECE_BYTES_MAX: usize = 1 << 20;
/// What a piece's bytes may add to the time of a sync.
const PIECE_TIME: Duration = Duration::from_millis(2);
/// The size is judged by the quickest of this many pieces, since the others may have queued.
const SAMPLES: u32 = 4;
/// A log that never rests must not starve the snapshot that frees its space. A piece waits for it at most this
/// many times as long as the last one took.
const PATIENCE: u32 = 2;
const PATIENCE_MAX: Duration = Duration::from_millis(20);
/// A stop cannot afford to wait for two slower syncs than this.
const SLOW: Duration = Duration::from_micros(1500);
const LOOK_EVERY: Duration = Duration::from_micros(200);

pub(crate) struct Pace {
    /// That are being written. The log's threads only count, so they never wait for a chore's lock.
    frames: AtomicUsize,
    is_syncing_piece: AtomicBool,
    quickest_sync_ns: AtomicU64,
    piece_bytes: AtomicUsize,
    turn: Mutex<Pieces>,
}

#[derive(Default)]
struct Pieces {
    last: Duration,
    quickest: Duration,
    samples: u32,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            frames: 0.into(),
            is_syncing_piece: false.into(),
            quickest_sync_ns: u64::MAX.into(),
            piece_bytes: PIECE_BYTES_MIN.into(),
            turn: Mutex::default(),
        }
    }
}

impl Pace {
    pub(crate) fn piece_bytes(&self) -> usize {
        self.piece_bytes.load(Relaxed)
    }

    /// Writes a frame, and says how long that took.
    pub(crate) fn frame<T>(&self, write: impl FnOnce() -> T) -> (T, Duration) {
        self.frames.fetch_add(1, Relaxed);
        let timed = self.timed(write);
        self.frames.fetch_sub(1, Relaxed);
        timed
    }

    /// Syncs this many bytes, when it is their turn.
    pub(crate) fn piece<T>(&self, bytes: usize, sync: impl FnOnce() -> T) -> T {
        let mut pieces = self.turn.lock();
        let until = Instant::now() + (pieces.last * PATIENCE).min(PATIENCE_MAX);
        while self.frames.load(Relaxed) > 0 && Instant::now() < until {
            thread::sleep(LOOK_EVERY);
        }
        let result;
        self.is_syncing_piece.store(true, Relaxed);
        (result, pieces.last) = self.timed(sync);
        self.is_syncing_piece.store(false, Relaxed);
        if bytes >= self.piece_bytes() {
            self.resize(&mut pieces);
        }
        // A small chore must not wait for the whole of a large one.
        MutexGuard::unlock_fair(pieces);
        result
    }

    /// On a slow disk, an ordinary frame that queued behind a piece would be a second sync ahead of a stop.
    pub(crate) fn let_piece_end(&self) {
        let quickest = Duration::from_nanos(self.quickest_sync_ns.load(Relaxed));
        if quickest > SLOW {
            let until = Instant::now() + (quickest + PIECE_TIME * 2).min(PATIENCE_MAX);
            while self.is_syncing_piece.load(Relaxed) && Instant::now() < until {
                thread::sleep(LOOK_EVERY);
            }
        }
    }

    fn timed<T>(&self, sync: impl FnOnce() -> T) -> (T, Duration) {
        let began = Instant::now();
        let (result, took) = (sync(), began.elapsed());
        self.quickest_sync_ns.fetch_min(took.as_nanos() as u64, Relaxed);
        (result, took)
    }

    fn resize(&self, pieces: &mut Pieces) {
        pieces.quickest = if pieces.samples == 0 { pieces.last } else { pieces.quickest.min(pieces.last) };
        pieces.samples = (pieces.samples + 1) % SAMPLES;
        if pieces.samples == 0 {
            let added =
                pieces.quickest.saturating_sub(Duration::from_nanos(self.quickest_sync_ns.load(Relaxed)));
            self.piece_bytes.store(resized(self.piece_bytes(), added), Relaxed);
        }
    }
}

fn resized(bytes: usize, added: Duration) -> usize {
    match added {
        _ if added > PIECE_TIME => (bytes / 2).max(PIECE_BYTES_MIN),
        _ if added < PIECE_TIME / 2 => (bytes * 2).min(PIECE_BYTES_MAX),
        _ => bytes,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_settle_at_what_the_device_writes_in_two_milliseconds() {
        for (bytes_per_us, expected) in [(20, 128 << 10), (60, 128 << 10), (200, 256 << 10), (2000, 1 << 20)]
        {
            for first in [PIECE_BYTES_MIN, PIECE_BYTES_MAX] {
                let step = |bytes, _| resized(bytes, Duration::from_micros(bytes as u64 / bytes_per_us));
                assert_eq!((0..10).fold(first, step), expected, "{bytes_per_us} MB/s");
            }
        }
    }
}
