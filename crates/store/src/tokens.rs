//! The random *token* that a node keeps both in its directory and in a file outside.
//!
//! A node draws a new one when it starts, as it runs, and when it stops. So a snapshot of its volume soon ceases to
//! match. No write waits for that, since a stop would then take three syncs in a row.
//!
//! # Why a crash costs no proof
//!
//! The directory takes the new token first, and lists the old one beside it. While the node runs, both files are written
//! in place, within one sector and at one length.

use std::{
    fs::File,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{
            AtomicBool, AtomicU8, AtomicU64, AtomicUsize,
            Ordering::{AcqRel, Acquire, Relaxed},
        },
        mpsc::{self, Receiver, RecvTimeoutError, Sender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidegate_base::{Lane, ShardId, Write};

use crate::{
    Anchor, DiskError, LayoutsOwner, Writing,
    checkpoint::random,
    disk::Directory,
    error::Context,
    token_files::{INSIDE_FILE, Inside, Outside, ShardBits},
};

const RENEW_EVERY: Duration = Duration::from_secs(1);
/// A safety entry is followed by a new token within this.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// After so many failures in a row the directory gives up its proof. Fewer may be a host that is going down.
const FAILURES_MAX: u32 = 5;

/// What the store has been given to write.
#[derive(Default)]
struct Written {
    /// The [`ShardBits`] of this run's entries.
    shards: AtomicU64,
    /// One more than the highest shard that the register says has run.
    registered: AtomicUsize,
    /// Since the token was last renewed.
    safety_entry: AtomicBool,
    /// [`BUSY`], [`QUIET`] or [`DOZING`].
    pace: AtomicU8,
}

/// Something has been written since the thread last looked, or nothing has.
const BUSY: u8 = 0;
const QUIET: u8 = 1;
/// The thread sleeps until its next renewal, unless a write wakes it.
const DOZING: u8 = 2;

/// Renews the token on a thread of its own, and for the last time when it is dropped.
pub(crate) struct Renewal {
    written: Arc<Written>,
    files: Arc<Mutex<Files>>,
    /// The shards that the file outside may still call new.
    new_shards: Range<usize>,
    /// The shards of which it says that another directory lacks no entry.
    whole_elsewhere: ShardBits,
    thread: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Renewal {
    pub(crate) fn start(
        directory: &Directory,
        path: &Path,
        name: u64,
        Anchor { owner, token: outside_path, shards, .. }: Anchor,
        outside: Outside,
    ) -> Result<Self, DiskError> {
        let (next, inside_path) = (random(), path.join(INSIDE_FILE));
        let inside = Inside { tokens: [Some(next), outside.token], name: Some(name) };
        directory.replace(INSIDE_FILE, &inside.encode(), &[])?;
        let inside_file = File::options().write(true).open(&inside_path).cannot("open", &inside_path)?;
        let (new_shards, whole_elsewhere) = (outside.shards..shards, outside.whole_elsewhere());
        let mut files = Files { inside_file, inside_path, name, owner, outside_path, outside, next };
        // A node that cannot write there still serves.
        if let Err(why) = files.write_outside() {
            files.give_up_proof(&why)?;
        }
        let (written, (keeper, kept)) = (Arc::<Written>::default(), mpsc::channel());
        let files = Arc::new(Mutex::new(files));
        let (own, seen) = (files.clone(), written.clone());
        let thread =
            thread::Builder::new().name("token".into()).spawn(move || keep_renewing(&own, &seen, &kept));
        Ok(Self {
            written,
            files,
            new_shards,
            whole_elsewhere,
            thread: Some((keeper, thread.cannot("start a thread for", path)?)),
        })
    }

    pub(crate) fn note(&mut self, shard: ShardId, lane: Lane, write: &Write) {
        if self.new_shards.contains(&(shard.0 as usize)) {
            // This one waits for the disk, once, or a shard could run and still pass for new after a crash.
            let mut files = self.files.lock();
            // The thread may not live to note their first entries, and this directory would then return as a copy.
            let new: ShardBits = self.new_shards.clone().map(|it| ShardId(it as u32)).collect();
            files.outside.logged.0 |= new.0;
            files.outside.shards = std::mem::take(&mut self.new_shards).end;
            // The thread tries again, and deals with failures.
            _ = files.renew();
        }
        if let (ShardId::REGISTER, Write::Meta(bits)) = (shard, write) {
            let count = bits.last().map_or(0, |last| 8 * bits.len() - last.leading_zeros() as usize);
            self.written.registered.fetch_max(count, Relaxed);
        }
        if shard != ShardId::REGISTER && !matches!(write, Write::Meta(_)) {
            if self.whole_elsewhere.may_have(shard) {
                // This waits too, once for each shard, or the other directory could pass for whole after a crash.
                let mut files = self.files.lock();
                files.outside.outdate_elsewhere(shard);
                self.whole_elsewhere = files.outside.whole_elsewhere();
                _ = files.owner.keep(&files.outside_path, &files.outside.encode(), Writing::InPlace);
            }
            self.written.shards.fetch_or(ShardBits::bit(shard), Relaxed);
            if lane == Lane::Safety {
                self.written.safety_entry.store(true, Relaxed);
            }
        }
        if self.written.pace.swap(BUSY, AcqRel) == DOZING {
            self.thread.iter().for_each(|(keeper, _)| _ = keeper.send(()));
        }
    }
}

impl Drop for Renewal {
    fn drop(&mut self) {
        if let Some((keeper, thread)) = self.thread.take() {
            drop(keeper);
            // A panic has been printed by its own thread.
            _ = thread.join();
        }
    }
}

struct Files {
    /// It stays open, so that no token goes to another directory that has taken this one's place.
    inside_file: File,
    inside_path: PathBuf,
    name: u64,
    owner: LayoutsOwner,
    outside_path: PathBuf,
    outside: Outside,
    /// It stays the same until the file outside surely has it, since a write that failed may still get there.
    next: u64,
}

fn keep_renewing(files: &Mutex<Files>, written: &Written, kept: &Receiver<()>) {
    let (mut renewed_at, mut failures, mut is_running) = (Instant::now(), 0, true);
    let (name, mut was_busy) = (files.lock().name, true);
    while is_running {
        let dozes = !was_busy && written.pace.compare_exchange(QUIET, DOZING, AcqRel, Acquire).is_ok();
        let wait = if dozes { RENEW_EVERY.saturating_sub(renewed_at.elapsed()) } else { LOOK_EVERY };
        // The syncs of a renewal must not get ahead of the stop whose write has woken the thread.
        let ended = kept.recv_timeout(wait).and_then(|()| kept.recv_timeout(LOOK_EVERY / 2));
        is_running = ended != Err(RecvTimeoutError::Disconnected);
        was_busy = written.pace.swap(QUIET, AcqRel) == BUSY;
        let mut files = files.lock();
        files.outside.shards = files.outside.shards.max(written.registered.load(Relaxed));
        let has_moved = files.outside.note_entries(name, ShardBits(written.shards.load(Relaxed)));
        let is_urgent = (written.safety_entry.swap(false, Relaxed) || has_moved) && failures == 0;
        if is_running && !is_urgent && renewed_at.elapsed() < RENEW_EVERY {
            continue;
        }
        renewed_at = Instant::now();
        let renewed = files.renew();
        failures = if renewed.is_ok() { 0 } else { failures + 1 };
        if let (Err(why), FAILURES_MAX) = (renewed, failures) {
            // If the directory's own disk has failed, the store finds that out.
            _ = files.give_up_proof(&why);
        }
    }
}

impl Files {
    fn renew(&mut self) -> Result<(), DiskError> {
        self.write_inside().and_then(|()| self.write_outside())
    }

    fn write_inside(&self) -> Result<(), DiskError> {
        let inside = Inside { tokens: [Some(self.next), self.outside.token], name: Some(self.name) };
        let written = self.inside_file.write_all_at(&inside.encode(), 0);
        written.and_then(|()| self.inside_file.sync_data()).cannot("write", &self.inside_path)
    }

    fn write_outside(&mut self) -> Result<(), DiskError> {
        let renewed = Outside { token: Some(self.next), ..self.outside.clone() };
        self.owner.round(|| self.owner.keep(&self.outside_path, &renewed.encode(), Writing::InPlace))?;
        (self.outside, self.next) = (renewed, random());
        Ok(())
    }

    /// Strikes the old token off the directory's list.
    fn give_up_proof(&mut self, why: &DiskError) -> Result<(), DiskError> {
        tracing::warn!("unless this is mended first, the next start will take the data for a copy: {why}");
        self.outside.token = Some(self.next);
        self.write_inside()
    }
}
