//! Tells a data directory whose volume has been rolled back from one that is as its node left it.
//!
//! A node counts in two files: one among its data, and one beside its copy of the layout. The first is synced before the
//! second is written, so it falls behind only if it is put back.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::mpsc,
    thread::JoinHandle,
    time::Duration,
};

use tidegate_link::Digest;

use crate::{
    Error, LayoutCopy,
    sys::{Rank, spawn},
};

/// It also counts at each start and stop.
const COUNT_EVERY: Duration = Duration::from_secs(60);

pub(crate) struct Odometer {
    /// Inside the data directory, and outside.
    paths: [PathBuf; 2],
    counts: [u64; 2],
}

/// Counts until it is dropped.
pub(crate) struct Counting(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl Odometer {
    /// The data directory must be locked.
    pub(crate) fn read(data_dir: &Path, copy: &LayoutCopy) -> Self {
        // Clusters on one machine may share their keys.
        let place =
            Digest::of(std::path::absolute(data_dir).unwrap_or_default().as_os_str().as_encoded_bytes());
        let paths =
            [data_dir.join("odometer"), copy.file.directory.join(format!("{:016x}.odometer", place.brief()))];
        let read = |path| fs::read(path).ok().and_then(|it| it.try_into().ok()).map_or(0, u64::from_le_bytes);
        Self { counts: paths.each_ref().map(read), paths }
    }

    pub(crate) fn has_gone_back(&self) -> bool {
        self.counts[0] < self.counts[1]
    }

    /// Call it once the shards have taken over the word that they are copies.
    pub(crate) fn start(self) -> Result<Counting, Error> {
        let open = |path: &Path| {
            path.parent().map_or(Ok(()), fs::create_dir_all)?;
            let file = File::options().create(true).write(true).truncate(false).open(path)?;
            path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())?;
            io::Result::Ok(file)
        };
        let (keeper, kept) = mpsc::channel();
        let run = move || {
            let (inside, outside, mut is_running) = (open(&self.paths[0])?, open(&self.paths[1])?, true);
            for count in self.counts[0].max(self.counts[1]).wrapping_add(1).. {
                inside.write_all_at(&count.to_le_bytes(), 0)?;
                inside.sync_data()?;
                outside.write_all_at(&count.to_le_bytes(), 0)?;
                if !is_running {
                    break;
                }
                is_running = kept.recv_timeout(COUNT_EVERY) == Err(mpsc::RecvTimeoutError::Timeout);
            }
            io::Result::Ok(())
        };
        let warn = |why| tracing::warn!(%why, "cannot write in `layouts`, so a rolled-back volume would go unnoticed");
        let thread = spawn("tidegate-count", Rank::Background, move || run().unwrap_or_else(warn))?;
        Ok(Counting(Some((keeper, thread))))
    }
}

impl Drop for Counting {
    fn drop(&mut self) {
        if let Some((keeper, thread)) = self.0.take() {
            drop(keeper);
            _ = thread.join();
        }
    }
}
