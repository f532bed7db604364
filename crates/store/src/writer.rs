//! The threads of one pool: one for the log, one for checkpoints and one for segment files.
//!
//! Waking the log's thread costs more than a sync on a fast disk. So while syncs are brief, the log is
//! offered to the caller instead.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering},
        mpsc::{self, Receiver, Sender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidegate_proto::ShardId;

use crate::{
    DiskError, Event,
    chore::{Chore, Done},
    disk::Directory,
    log::{Log, Request, Synced},
};

/// A sync that takes longer is worth another thread.
const BRIEF: Duration = Duration::from_micros(150);
const CHORE_NICENESS: i32 = 10;
const BRIEF_BYTES_MAX: usize = 64 << 10;
/// Each slow sync adds this to a pool's slowness, and each brief one takes off 1. One alone may be preemption.
const SLOW_SYNC: u32 = 4;
const SLOWNESS_MAX: u32 = 8 * SLOW_SYNC;

/// What the pools of a store share.
pub(crate) struct Reporter {
    report: Box<dyn Fn(Event) + Send + Sync>,
    failed: AtomicBool,
    pub(crate) backlog_bytes: AtomicUsize,
}

impl Reporter {
    pub(crate) fn new(report: Box<dyn Fn(Event) + Send + Sync>) -> Self {
        Self { report, failed: AtomicBool::new(false), backlog_bytes: AtomicUsize::new(0) }
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.failed.load(Ordering::SeqCst)
    }

    pub(crate) fn fail(&self, error: DiskError) {
        if !self.failed.swap(true, Ordering::SeqCst) {
            (self.report)(Event::Failed(error));
        }
    }

    fn event(&self, synced: Synced) -> Option<Event> {
        self.backlog_bytes.fetch_sub(synced.bytes, Ordering::Relaxed);
        let lane = synced.lane.filter(|_| !self.has_failed())?;
        Some(Event::Synced { lane, writes: synced.numbers })
    }

    fn acknowledge(&self, synced: Synced) {
        self.event(synced).into_iter().for_each(&self.report);
    }
}

enum Input {
    Requests,
    Done(Result<Done, DiskError>),
    Stop,
}

pub(crate) struct Writer {
    pool: Arc<Pool>,
    threads: Vec<JoinHandle<()>>,
}

struct Pool {
    /// `None` once the log has ended.
    desk: Mutex<Option<Desk>>,
    requests: Mutex<Vec<(ShardId, Request)>>,
    slowness: AtomicU32,
    inputs: Sender<Input>,
    reporter: Arc<Reporter>,
}

/// The chore threads are apart, so that a large snapshot does not leave the log without prepared segments.
struct Desk {
    log: Log,
    checkpoints: Sender<Chore>,
    segments: Sender<Chore>,
}

/// Requests that the caller may write itself. That will probably be quick, but a disk can stall at any time.
/// Dropping this leaves them to the disk's thread.
pub struct BriefWrite {
    pool: Arc<Pool>,
    is_done: bool,
}

impl BriefWrite {
    /// What it gives is not reported as well.
    pub fn run(mut self) -> Option<Event> {
        let pool = &*self.pool;
        let mut desk = pool.desk.try_lock()?;
        let desk = desk.as_mut().filter(|_| !pool.reporter.has_failed())?;
        let synced = pool.commit(desk).map_err(|error| pool.reporter.fail(error)).ok()?;
        self.is_done = !desk.log.is_ready();
        pool.reporter.event(synced)
    }
}

impl Drop for BriefWrite {
    fn drop(&mut self) {
        if !self.is_done {
            // A log that has ended has reported why.
            let _ = self.pool.inputs.send(Input::Requests);
        }
    }
}

impl Writer {
    pub(crate) fn start(name: &str, log: Log, directory: &Directory, reporter: Arc<Reporter>) -> Self {
        let (inputs, received) = mpsc::channel();
        let mut threads = Vec::new();
        let mut start_chores = |job: &str| {
            let (chores, queue) = mpsc::channel::<Chore>();
            let (directory, inputs) = (directory.clone(), inputs.clone());
            threads.push(spawn(format!("{job}-{name}"), move || {
                // Any thread may lower its own priority.
                let _ = rustix::process::nice(CHORE_NICENESS);
                // Once the log has ended, nobody needs the remaining chores.
                let _ = queue.iter().try_for_each(|chore| inputs.send(Input::Done(chore.run(&directory))));
            }));
            chores
        };
        let desk = Desk { log, checkpoints: start_chores("save"), segments: start_chores("prep") };
        let (desk, requests, slowness) = (Mutex::new(Some(desk)), Mutex::default(), SLOWNESS_MAX.into());
        let pool = Arc::new(Pool { desk, requests, slowness, inputs, reporter });
        let own = pool.clone();
        threads.push(spawn(format!("log-{name}"), move || own.run(received)));
        Self { pool, threads }
    }

    /// Takes the requests, which are this many bytes.
    pub(crate) fn submit(&self, requests: &mut Vec<(ShardId, Request)>, bytes: usize) -> Option<BriefWrite> {
        self.pool.requests.lock().append(requests);
        let is_brief =
            bytes <= BRIEF_BYTES_MAX && self.pool.slowness.load(Ordering::Relaxed) <= SLOWNESS_MAX / 2;
        Some(BriefWrite { pool: self.pool.clone(), is_done: false }).filter(|_| is_brief)
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let _ = self.pool.inputs.send(Input::Stop);
        for thread in self.threads.drain(..) {
            // A panic has been printed by its own thread.
            let _ = thread.join();
        }
    }
}

impl Pool {
    fn run(&self, inputs: Receiver<Input>) {
        let (mut stopping, mut awaited) = (false, None);
        loop {
            let mut locked = self.desk.lock();
            let desk = locked.as_mut().expect("only this thread ends the log");
            // Under the lock, or a caller could sync a later write, and so acknowledge the one that failed.
            if let Err(error) = self.step(desk, awaited.into_iter().chain(inputs.try_iter()), &mut stopping) {
                self.reporter.fail(error);
            }
            if self.reporter.has_failed() || stopping && desk.log.is_settled() {
                return *locked = None;
            }
            let is_ready = desk.log.is_ready();
            drop(locked);
            awaited = if is_ready { None } else { inputs.recv().ok() };
        }
    }

    fn step(
        &self,
        desk: &mut Desk,
        inputs: impl Iterator<Item = Input>,
        stopping: &mut bool,
    ) -> Result<(), DiskError> {
        for input in inputs {
            match input {
                Input::Requests => {}
                Input::Done(done) => self.reporter.acknowledge(desk.log.handle_done(done?)),
                Input::Stop => *stopping = true,
            }
        }
        if !self.reporter.has_failed() {
            self.reporter.acknowledge(self.commit(desk)?);
        }
        Ok(())
    }

    /// Writes and syncs one frame, and starts the chores that follow from it.
    fn commit(&self, desk: &mut Desk) -> Result<Synced, DiskError> {
        self.requests.lock().drain(..).for_each(|(shard, request)| desk.log.handle_request(shard, request));
        let began = Instant::now();
        let synced = desk.log.commit()?;
        if (1..=BRIEF_BYTES_MAX).contains(&synced.bytes) {
            let was = self.slowness.load(Ordering::Relaxed);
            let is = if began.elapsed() > BRIEF { was + SLOW_SYNC } else { was.saturating_sub(1) };
            self.slowness.store(is.min(SLOWNESS_MAX), Ordering::Relaxed);
        }
        while let Some(chore) = desk.log.poll_chore() {
            let thread = match chore {
                Chore::Save { .. } | Chore::Erase(_) => &desk.checkpoints,
                Chore::PrepareSegment { .. } | Chore::RemoveSegment(_) => &desk.segments,
            };
            thread.send(chore).expect("chore threads outlive the log");
        }
        Ok(synced)
    }
}

fn spawn(name: String, work: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    thread::Builder::new().name(name).spawn(work).expect("the system can start a thread")
}

#[cfg(test)]
mod tests {
    use std::sync::{OnceLock, Weak};

    use tidegate_proto::{Lane, Write};

    use super::*;
    use crate::tests::{SEGMENT_BYTES, SimulatedDisk, directory, entry, open};

    #[test]
    fn no_caller_can_write_between_a_failed_write_and_its_report() {
        let (disk, (failures, failed)) = (SimulatedDisk::default(), mpsc::channel());
        let pool = Arc::new(OnceLock::<Weak<Pool>>::new());
        let watched = pool.clone();
        let report = move |event| {
            if let Event::Failed(_) = event {
                failures.send(watched.wait().upgrade().unwrap().desk.is_locked()).unwrap();
            }
        };
        let (log, ..) = open(&disk, SEGMENT_BYTES).unwrap();
        let writer = Writer::start("test", log, &directory(&disk), Reporter::new(Box::new(report)).into());
        pool.set(Arc::downgrade(&writer.pool)).unwrap();
        disk.fail_after(Some(0));
        let write =
            Request::Write { number: 1, lane: Lane::Prompt, write: Write::Entry(entry(1, 1, vec![])) };
        writer.submit(&mut vec![(ShardId(0), write)], 0);
        assert_eq!(failed.recv_timeout(Duration::from_secs(30)), Ok(true));
    }
}
