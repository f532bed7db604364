//! The store's threads. Each pool has one for its segments' frames, one for checkpoints and one for segment files. A
//! long chore gets one of its own, and one more watches the room on the disk.
//!
//! Waking a thread costs more than a sync on a fast disk. So while syncs are brief, the next frame is offered to
//! the caller instead.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering},
        mpsc::{self, Receiver, Sender},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use parking_lot::{Mutex, MutexGuard};
use tidegate_base::{Pool, ShardId};

use crate::{
    BACKLOG_BYTES_MAX, DiskError, Event,
    chore::{Chore, Done},
    credit::{self, CREDIT_BYTES_MAX},
    disk::Directories,
    last_stop::LastStop,
    lock::FileLock,
    log::{Log, SHARED_BYTES_MAX},
    pace::{Pace, Turn},
    queue::{Request, Synced},
    room::Gauge,
    store::{POOLS, name_of},
};

/// A sync that takes longer, beyond the time for its bytes, is worth another thread.
const BRIEF: Duration = Duration::from_micros(150);
const BRIEF_PER_BYTE: Duration = Duration::from_nanos(2);
const CHORE_NICENESS: i32 = 10;
/// A larger frame is left to a thread, and its time says more of its size than of the disk.
const SMALL_BYTES_MAX: usize = 128 << 10;
/// Each slow sync adds this to the disk's slowness, and each brief one takes off 1. One alone may be preemption.
const SLOW_SYNC: u32 = 4;
const SLOWNESS_MAX: u32 = 8 * SLOW_SYNC;

pub(crate) type Requests = Vec<(ShardId, Pool, Request)>;

enum Input {
    /// There may be something to do.
    Wake,
    Done(Result<Done, DiskError>),
}

pub(crate) struct Writer {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
    /// Has the room measured at once, and ends that watch when it is dropped.
    watch: Option<Sender<()>>,
}

struct Shared {
    /// Never held while the disk is waited for. `None` once the threads have ended.
    desk: Mutex<Option<Desk>>,
    /// Apart from the desk, so that submitting waits for no other thread.
    requests: Mutex<Requests>,
    backlog_bytes: AtomicUsize,
    slowness: AtomicU32,
    pace: Arc<Pace>,
    gauge: Gauge,
    last_stop: Option<LastStop>,
    /// By pool.
    inputs: [Sender<Input>; 2],
    report: Box<dyn Fn(Event) + Send + Sync>,
    failed: AtomicBool,
    stopping: AtomicBool,
    /// Of the directory. It is released once no thread can write any more.
    _lock: Arc<FileLock>,
}

/// The chore threads are apart, so that a large snapshot leaves no pool without prepared segments.
struct Desk {
    log: Log,
    checkpoints: [Sender<Chore>; 2],
    segments: [Sender<Chore>; 2],
    /// Has the credit renewed, and what the log had taken when that was last asked for.
    watch: Sender<()>,
    asked_at: usize,
}

impl Desk {
    fn renew_credit(&mut self) {
        self.asked_at = self.log.taken_bytes();
        if self.log.is_tight() {
            // It has ended only if the store is ending too.
            let _ = self.watch.send(());
        }
    }
}

/// A frame that the caller may write itself. That will probably be quick, but a disk can stall at any time.
/// Dropping this leaves it to the disk's thread.
pub struct BriefWrite {
    shared: Arc<Shared>,
    pool: Pool,
    is_taken_up: bool,
}

impl BriefWrite {
    /// What it gives is not reported as well.
    pub fn run(mut self) -> Option<Event> {
        let mut desk = self.shared.desk.try_lock()?;
        self.is_taken_up = true;
        desk.iter_mut().for_each(|desk| desk.log.prefetch());
        self.shared.write_frame(desk, self.pool, false).map_err(|error| self.shared.fail(error)).ok()?
    }
}

impl Drop for BriefWrite {
    fn drop(&mut self) {
        if !self.is_taken_up {
            self.shared.wake(self.pool);
        }
    }
}

impl Writer {
    pub(crate) fn pace(&self) -> &Arc<Pace> {
        &self.shared.pace
    }

    pub(crate) fn start(
        log: Log,
        directories: &Directories,
        lock: Arc<FileLock>,
        last_stop: Option<LastStop>,
        report: Box<dyn Fn(Event) + Send + Sync>,
    ) -> Self {
        let [(equipment, for_equipment), (planning, for_planning)] = POOLS.map(|_| mpsc::channel());
        let (inputs, mut threads) = ([equipment, planning], Vec::new());
        let pace = Arc::<Pace>::default();
        let mut start_chores = |job: &str, pool: Pool| {
            let (chores, queue) = mpsc::channel::<Chore>();
            let (directory, inputs) = (directories.of(pool).paced(&pace), inputs[pool as usize].clone());
            threads.push(spawn(job, pool, move || {
                // Any thread may lower its own priority.
                let _ = rustix::process::nice(CHORE_NICENESS);
                // Once the log has ended, nobody needs the remaining chores.
                let run = |chore: Chore| inputs.send(Input::Done(chore.run(&directory))).is_ok();
                thread::scope(|scope| {
                    for chore in queue {
                        let (give, given) = mpsc::channel();
                        let run_aside = move || given.recv().is_ok_and(run);
                        // Where the system has no thread to spare, the others wait for a long one.
                        if chore.is_long() && thread::Builder::new().spawn_scoped(scope, run_aside).is_ok() {
                            _ = give.send(chore);
                        } else if !run(chore) {
                            return;
                        }
                    }
                });
            }));
            chores
        };
        let [checkpoints, segments] = ["save", "prep"].map(|job| POOLS.map(|pool| start_chores(job, pool)));
        let (watch, watched) = mpsc::channel();
        let shared = Arc::new(Shared {
            desk: Mutex::new(Some(Desk { log, checkpoints, segments, watch: watch.clone(), asked_at: 0 })),
            requests: Mutex::default(),
            backlog_bytes: AtomicUsize::new(0),
            slowness: SLOWNESS_MAX.into(),
            pace,
            gauge: Gauge::new(directories.of(Pool::Planning).clone()),
            last_stop,
            inputs,
            report,
            failed: AtomicBool::new(false),
            stopping: AtomicBool::new(false),
            _lock: lock,
        });
        let (own, directories) = (shared.clone(), directories.clone());
        // Before the first frame, since the disk may be full already.
        shared.provide(&directories);
        shared.gauge.reserve().set_running(true);
        threads.push(spawn("room", Pool::Planning, move || {
            while watched.recv_timeout(own.gauge.rest()) != Err(mpsc::RecvTimeoutError::Disconnected) {
                watched.try_iter().for_each(drop);
                own.provide(&directories);
                own.report_room();
            }
        }));
        for (pool, inputs) in POOLS.into_iter().zip([for_equipment, for_planning]) {
            let own = shared.clone();
            threads.push(spawn("log", pool, move || own.run(pool, &inputs)));
        }
        Self { shared, threads, watch: Some(watch) }
    }

    /// Takes the requests. It only guesses whose frame they will go into; a thread passes on what is not its own.
    pub(crate) fn submit(&self, requests: &mut Requests) -> Option<BriefWrite> {
        let shared = &self.shared;
        let (mut bytes, mut has_stop) = ([0; 2], false);
        for (_, pool, request) in requests.iter() {
            bytes[*pool as usize] += request.size();
            has_stop |= request.is_stop(*pool);
        }
        let ([equipment, planning], total) = (bytes, bytes[0] + bytes[1]);
        let backlog = shared.backlog_bytes.fetch_add(total, Ordering::Relaxed) + total;
        if backlog > BACKLOG_BYTES_MAX {
            shared.fail(DiskError::Backlog);
        }
        if shared.has_failed() {
            requests.clear();
            return None;
        }
        let mut waiting = shared.requests.lock();
        waiting.append(requests);
        if has_stop {
            shared.pace.set_has_stop(true);
        }
        drop(waiting);
        if let Some(watch) = self.watch.as_ref().filter(|_| shared.gauge.add_written(total)) {
            let _ = watch.send(());
        }
        let (pool, bytes) = if backlog <= SHARED_BYTES_MAX {
            (if has_stop { Pool::Equipment } else { Pool::Planning }, backlog)
        } else {
            shared.wake(Pool::Planning);
            (Pool::Equipment, if planning == total { return None } else { equipment })
        };
        if bytes <= SMALL_BYTES_MAX && shared.slowness.load(Ordering::Relaxed) <= SLOWNESS_MAX / 2 {
            return Some(BriefWrite { shared: shared.clone(), pool, is_taken_up: false });
        }
        shared.wake(pool);
        None
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Ordering::SeqCst);
        self.shared.gauge.reserve().set_running(false);
        POOLS.into_iter().for_each(|pool| self.shared.wake(pool));
        // The log's threads were started last, and the chores' threads end with the desk.
        let logs = self.threads.split_off(self.threads.len() - POOLS.len());
        // A panic has been printed by its own thread.
        logs.into_iter().for_each(|thread| _ = thread.join());
        (*self.shared.desk.lock(), self.watch) = (None, None);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl Shared {
    fn run(&self, pool: Pool, inputs: &Receiver<Input>) {
        for input in inputs {
            // Read first, so that the step takes the last requests.
            let stopping = self.stopping.load(Ordering::SeqCst);
            if let Err(error) = self.step(pool, input) {
                self.fail(error);
            }
            if self.has_failed() || stopping && self.is_at_rest() {
                return;
            }
        }
    }

    fn step(&self, pool: Pool, input: Input) -> Result<(), DiskError> {
        if let Input::Done(done) = input {
            let done = done?;
            let synced = self.desk.lock().as_mut().map(|desk| {
                desk.renew_credit();
                desk.log.handle_done(pool, done)
            });
            let synced = synced.transpose()?;
            if let Some((shard, index, had_room)) = synced.as_ref().and_then(|synced| synced.compacted) {
                // The node must not reckon with its next snapshot before it hears of the space that this one freed.
                self.report_room();
                (self.report)(Event::Compacted { shard, index, had_room });
            }
            synced.iter().filter_map(|synced| synced.stashed).map(Event::Stashed).for_each(&self.report);
            synced.and_then(|synced| self.event(synced, None)).into_iter().for_each(&self.report);
        }
        self.write_frame(self.desk.lock(), pool, true)?.into_iter().for_each(&self.report);
        Ok(())
    }

    /// Writes and syncs this pool's next frame, if it has one.
    fn write_frame(
        &self,
        mut locked: MutexGuard<'_, Option<Desk>>,
        pool: Pool,
        may_wait: bool,
    ) -> Result<Option<Event>, DiskError> {
        let awaited = (may_wait && self.pace.speed.is_slow()).then(|| self.await_turn(&mut locked, pool));
        let Some(desk) = locked.as_mut().filter(|_| !self.has_failed()) else { return Ok(None) };
        self.take_requests(desk);
        desk.log.limit_frames(self.pace.speed.piece_bytes());
        let frame = desk.log.begin(pool)?;
        let turn = frame.as_ref().map(|_| awaited.flatten().unwrap_or_else(|| self.pace.go_ahead()));
        self.pass_on(desk);
        let Some((frame, turn)) = frame.zip(turn) else { return Ok(None) };
        let stop = frame.stop();
        let (written, took) =
            MutexGuard::unlocked(&mut locked, || turn.sync(frame.bytes(), || frame.write()));
        let Some(desk) = locked.as_mut() else { return Ok(None) };
        let synced = desk.log.finish(written?);
        self.take_requests(desk);
        self.pass_on(desk);
        drop((locked, turn));
        if let Some((last_stop, stop)) = self.last_stop.as_ref().zip(stop) {
            last_stop.note(stop);
        }
        let took = (synced.bytes <= SMALL_BYTES_MAX).then_some(took);
        if let Some(took) = took {
            let was = self.slowness.load(Ordering::Relaxed);
            let is_slow = took > BRIEF + BRIEF_PER_BYTE * synced.bytes as u32;
            let is = if is_slow { was + SLOW_SYNC } else { was.saturating_sub(1) };
            self.slowness.store(is.min(SLOWNESS_MAX), Ordering::Relaxed);
        }
        Ok(self.event(synced, took))
    }

    /// If this pool's next frame is an ordinary one. It waits before the frame is made, which then holds more.
    fn await_turn(&self, locked: &mut MutexGuard<'_, Option<Desk>>, pool: Pool) -> Option<Turn<'_>> {
        let desk = locked.as_mut()?;
        self.take_requests(desk);
        if !desk.log.is_ready(pool) || pool == Pool::Equipment && desk.log.has_stop() {
            return None;
        }
        self.pass_on(desk);
        Some(MutexGuard::unlocked(locked, || self.pace.await_frame(pool)))
    }

    fn take_requests(&self, desk: &mut Desk) {
        let mut requests = self.requests.lock();
        requests.drain(..).for_each(|(shard, pool, request)| desk.log.handle_request(shard, pool, request));
    }

    /// Starts the chores that are due, and wakes each thread that has a frame to write or may end.
    fn pass_on(&self, desk: &mut Desk) {
        if let Err(error) = desk.log.overtake() {
            return self.fail(error);
        } else if desk.log.taken_bytes() >= desk.asked_at + CREDIT_BYTES_MAX / 8 {
            desk.renew_credit();
        }
        while let Some((pool, chore)) = desk.log.poll_chore() {
            let threads = match chore {
                Chore::PrepareSegment { .. } | Chore::RemoveSegment(..) => &desk.segments,
                _ => &desk.checkpoints,
            };
            // It has ended only if the store is ending too.
            let _ = threads[pool as usize].send(chore);
        }
        self.gauge.follow(&desk.log);
        let untaken = self.requests.lock();
        self.pace.set_has_stop(desk.log.has_stop() || untaken.iter().any(|(_, pool, it)| it.is_stop(*pool)));
        drop(untaken);
        let ends = self.stopping.load(Ordering::SeqCst) && desk.log.is_at_rest();
        POOLS.into_iter().filter(|&pool| ends || desk.log.is_ready(pool)).for_each(|pool| self.wake(pool));
    }

    fn report_room(&self) {
        if !self.has_failed() {
            self.gauge
                .measure(self.backlog_bytes.load(Ordering::Relaxed), |room| (self.report)(Event::Room(room)));
        }
    }

    fn provide(&self, directories: &Directories) {
        let debts = self.desk.lock().as_ref().map(|desk| {
            self.gauge.follow(&desk.log);
            desk.log.debts()
        });
        let Some(limits) = debts.map(|debts| credit::provide(directories, &debts)) else { return };
        if self.desk.lock().as_mut().is_some_and(|desk| desk.log.set_limits(limits)) {
            POOLS.into_iter().for_each(|pool| self.wake(pool));
        }
    }

    fn is_at_rest(&self) -> bool {
        self.desk.lock().as_ref().is_none_or(|desk| desk.log.is_at_rest())
    }

    fn wake(&self, pool: Pool) {
        // A thread that has ended has reported why.
        let _ = self.inputs[pool as usize].send(Input::Wake);
    }

    fn event(&self, synced: Synced, took: Option<Duration>) -> Option<Event> {
        self.backlog_bytes.fetch_sub(synced.bytes, Ordering::Relaxed);
        let lane = synced.lane.filter(|_| !self.has_failed() && !synced.numbers.is_empty())?;
        Some(Event::Synced { lane, writes: synced.numbers, took })
    }

    fn has_failed(&self) -> bool {
        self.failed.load(Ordering::SeqCst)
    }

    fn fail(&self, error: DiskError) {
        if !self.failed.swap(true, Ordering::SeqCst) {
            (self.report)(Event::Failed(error));
            POOLS.into_iter().for_each(|pool| self.wake(pool));
        }
    }
}

fn spawn(job: &str, pool: Pool, work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    let name = format!("{job}-{}", name_of(pool));
    thread::Builder::new().name(name).spawn(work).expect("the system can start a thread")
}
