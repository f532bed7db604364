//! A replica's disk, which keeps the promises of [`Write`] and no more.

use std::collections::VecDeque;

use tidegate_proto::{Blob, Entry, Position, Snapshot, StoredShard, Write};

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(super) struct Contents {
    pub(super) meta: Option<Blob>,
    /// Where the snapshot ends. It stands for the committed entries up to there.
    base: Position,
    pub(super) entries: Vec<Entry>,
}

impl Contents {
    pub(super) fn holds(&self, position: Position) -> bool {
        position.index <= self.base.index || self.entries.iter().any(|entry| entry.position == position)
    }

    pub(super) fn last(&self) -> Position {
        self.entries.last().map_or(self.base, |entry| entry.position)
    }

    pub(super) fn stored(&self) -> StoredShard {
        StoredShard {
            meta: self.meta.clone().unwrap_or_default(),
            snapshot: (self.base.index > 0).then(|| snapshot(self.base)),
            entries: self.entries.clone(),
            ..StoredShard::default()
        }
    }
}

pub(super) fn snapshot(position: Position) -> Snapshot {
    Snapshot { position, ..Snapshot::default() }
}

#[derive(Clone, Default, Hash)]
pub(super) struct Disk {
    pub(super) synced: Contents,
    pub(super) unsynced: VecDeque<(u64, Write)>,
    /// Every earlier value of `synced`, if the disk may yet be rolled back.
    pub(super) past: Option<Vec<Contents>>,
}

impl Disk {
    /// Makes the oldest write durable, and gives its number.
    pub(super) fn sync_one(&mut self) -> Option<u64> {
        let (number, write) = self.unsynced.pop_front()?;
        let contents = self.change();
        match write {
            Write::Meta(meta) => contents.meta = Some(meta),
            Write::Install(snapshot) => (contents.base, contents.entries) = (snapshot.position, Vec::new()),
            Write::Entry(entry) => {
                contents.entries.retain(|kept| kept.position.index < entry.position.index);
                assert_eq!(entry.position.index, contents.last().index + 1, "the store refuses this write");
                contents.entries.push(entry);
            }
        }
        Some(number)
    }

    /// Does nothing unless the entry at `position` has been synced.
    pub(super) fn compact(&mut self, position: Position) {
        if let Some(at) = self.synced.entries.iter().position(|entry| entry.position == position) {
            let contents = self.change();
            contents.entries.drain(..=at);
            contents.base = position;
        }
    }

    /// The synced contents, about to be changed.
    pub(super) fn change(&mut self) -> &mut Contents {
        if let Some(past) = self.past.as_mut().filter(|past| !past.contains(&self.synced)) {
            past.push(self.synced.clone());
        }
        &mut self.synced
    }
}
