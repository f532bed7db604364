//! Keeps everything else that is synced out of a stop's way.
//!
//! A stop's frame never waits here. All other syncs are small: each adds about 2 ms to the time of an empty one. Files
//! are synced in such *pieces*, one at a time, and a piece begins when no frame is being written. On a slow disk,
//! ordinary frames also wait until it is idle, and take turns with the pieces. So a stop finds at most one sync of
//! others ahead of it, even on a device that does one at a time.
//!
//! Every wait has a limit, so a stream of stops or a thread that lacks a processor slows the others but halts none.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidegate_base::Pool;

use crate::speed::Speed;

/// How many syncs of this disk an ordinary frame and a piece let pass, and the longest that they wait.
const FRAME_PATIENCE: (u32, Duration) = (8, Duration::from_millis(50));
const PIECE_PATIENCE: (u32, Duration) = (24, Duration::from_millis(150));
/// On a fast disk frames take no turns, and a log that never rests must not starve the snapshot that frees its space.
const FAST_PIECE_PATIENCE: (u32, Duration) = (4, Duration::from_millis(2));

#[derive(Default)]
pub(crate) struct Pace {
    pub(crate) speed: Speed,
    /// Counts the [`Turn`]s that have not ended.
    busy: AtomicUsize,
    has_stop: AtomicBool,
    /// Frames and pieces.
    waiting: [AtomicUsize; 2],
    was_piece_last: AtomicBool,
    /// Held to take a turn after waiting. A stop needs it only to end its turn, and only if another thread waits.
    gate: Mutex<()>,
    changed: Condvar,
    pieces: Mutex<()>,
}

/// The disk is in use until this is dropped.
pub(crate) struct Turn<'a>(&'a Pace);

impl Turn<'_> {
    /// Syncs this many bytes, and says how long that took.
    pub(crate) fn sync<T>(&self, bytes: usize, sync: impl FnOnce() -> T) -> (T, Duration) {
        let began = Instant::now();
        let (result, took) = (sync(), began.elapsed());
        self.0.speed.observe(bytes, took);
        (result, took)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.busy.fetch_sub(1, SeqCst);
        if self.0.waiting.iter().any(|count| count.load(SeqCst) > 0) {
            // A thread that has just found the disk busy is asleep once this lock is free.
            drop(self.0.gate.lock());
            self.0.changed.notify_all();
        }
    }
}

impl Pace {
    /// Whether a stop waits for its frame to begin.
    pub(crate) fn set_has_stop(&self, has_stop: bool) {
        if self.has_stop.swap(has_stop, SeqCst) != has_stop {
            self.changed.notify_all();
        }
    }

    pub(crate) fn go_ahead(&self) -> Turn<'_> {
        self.busy.fetch_add(1, SeqCst);
        Turn(self)
    }

    /// For an ordinary frame on a slow disk. A stop that comes meanwhile needs the equipment's thread at once.
    pub(crate) fn await_frame(&self, pool: Pool) -> Turn<'_> {
        self.await_turn(false, FRAME_PATIENCE, || pool == Pool::Equipment && self.has_stop.load(SeqCst))
    }

    /// Syncs this many bytes of a file, when it is their turn.
    pub(crate) fn piece<T>(&self, bytes: usize, sync: impl FnOnce() -> T) -> T {
        let alone = self.pieces.lock();
        let patience = if self.speed.is_slow() { PIECE_PATIENCE } else { FAST_PIECE_PATIENCE };
        let (result, _) = self.await_turn(true, patience, || false).sync(bytes, sync);
        // A small chore must not wait for the whole of a large one.
        MutexGuard::unlock_fair(alone);
        result
    }

    fn await_turn(
        &self,
        is_piece: bool,
        (syncs, most): (u32, Duration),
        must_go: impl Fn() -> bool,
    ) -> Turn<'_> {
        let [own, others] = [is_piece, !is_piece].map(|kind| &self.waiting[usize::from(kind)]);
        let is_blocked = |(): &mut ()| {
            let is_others_turn = others.load(SeqCst) > 0 && self.was_piece_last.load(SeqCst) == is_piece;
            (self.busy.load(SeqCst) > 0 || self.has_stop.load(SeqCst) || is_others_turn) && !must_go()
        };
        let mut gate = self.gate.lock();
        own.fetch_add(1, SeqCst);
        self.changed.wait_while_for(&mut gate, is_blocked, (self.speed.least_sync() * syncs).min(most));
        own.fetch_sub(1, SeqCst);
        self.was_piece_last.store(is_piece, SeqCst);
        self.go_ahead()
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread};

    use super::*;

    const ENDLESS: (u32, Duration) = (u32::MAX, Duration::from_secs(600));

    #[test]
    fn frames_and_pieces_alternate_and_neither_begins_before_a_stop() {
        let (pace, (began, order)) = (&Pace::default(), mpsc::channel());
        pace.speed.observe(1, Duration::from_millis(4));
        let piece = pace.await_turn(true, ENDLESS, || false);
        thread::scope(|scope| {
            for (is_piece, name) in [(true, "piece"), (false, "frame")] {
                let began = began.clone();
                scope.spawn(move || (pace.await_turn(is_piece, ENDLESS, || false), began.send(name)).1);
                while pace.waiting[usize::from(is_piece)].load(SeqCst) == 0 {
                    thread::yield_now();
                }
            }
            pace.set_has_stop(true);
            drop(piece);
            thread::sleep(Duration::from_millis(50));
            let stop = pace.go_ahead();
            pace.set_has_stop(false);
            thread::sleep(Duration::from_millis(50));
            began.send("stop").unwrap();
            drop(stop);
        });
        assert_eq!(Vec::from_iter(order.try_iter()), ["stop", "frame", "piece"]);
    }
}
