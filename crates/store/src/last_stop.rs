//! A note outside the directory of the last frame with a safety entry that is on its disk.
//!
//! A snapshot of the volume matches the [token](crate::tokens) until that is renewed. If it lacks this frame, it has gone
//! back all the same. The note follows the frame's sync, so no crash can make an intact directory fall short of it.
//!
//! Nothing waits for the note, and it is not synced, or every stop would depend on a second disk. So it outlasts its
//! process, but seldom a power cut.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{self, SyncSender},
    },
    thread,
};

use parking_lot::Mutex;

use crate::{Anchor, DiskError, LayoutsOwner, Writing, error::Context, frame::Reach};

/// Writes the notes on a thread of its own, which ends when this is dropped.
pub(crate) struct LastStop {
    latest: Arc<Mutex<Reach>>,
    wake: SyncSender<()>,
}

/// The note lies beside the token's file.
fn file_beside(token: &Path) -> PathBuf {
    let mut path = token.as_os_str().to_owned();
    path.push("-stop");
    path.into()
}

impl LastStop {
    /// A note that is damaged, or from an earlier run, names no lineage that the directory has.
    pub(crate) fn read(token: &Path) -> Option<Reach> {
        let both = u128::from_le_bytes(LayoutsOwner::read(&file_beside(token)).ok()??.try_into().ok()?);
        Some(((both >> 64) as u64, both as u64))
    }

    pub(crate) fn start(Anchor { owner, token, .. }: Anchor) -> Result<Self, DiskError> {
        let (latest, (wake, woken)) = (Arc::<Mutex<Reach>>::default(), mpsc::sync_channel(1));
        let (noted, path) = (latest.clone(), file_beside(&token));
        let write = move |()| {
            let (lineage, serial) = *noted.lock();
            let bytes = (u128::from(lineage) << 64 | u128::from(serial)).to_le_bytes();
            // The owner repeats a write that fails, and reports it.
            _ = owner.keep(&path, &bytes, Writing::Unsynced);
        };
        // It takes its space now, since the disk may fill.
        write(());
        let thread = thread::Builder::new().name("last-stop".into());
        thread.spawn(move || woken.into_iter().for_each(write)).cannot("start a thread for", &token)?;
        Ok(Self { latest, wake })
    }

    /// The frame that ends a shard's records here is durable.
    pub(crate) fn note(&self, reach: Reach) {
        *self.latest.lock() = reach;
        // If the channel is full, the thread has yet to look.
        _ = self.wake.try_send(());
    }
}
