//! One node's disk: what is synced, and what is still on its way.

use std::collections::{BTreeMap, VecDeque};

use tidegate_proto::{Lane, ShardId, Snapshot, Span, StoredShard, Write};

use crate::{
    Rng,
    topic_disk::{SimulatedTopicDisk, TopicFiles},
};

/// What a disk has synced. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DiskImage {
    pub shards: BTreeMap<ShardId, StoredShard>,
    /// What a node [with files](crate::World::give_files) has stored of the layout.
    pub layout: tidegate_proto::Blob,
    pub topic_files: TopicFiles,
}

impl DiskImage {
    /// What the store would read if each log were damaged this many entries before its end.
    pub fn with_corrupt_tail(mut self, entries: usize) -> Self {
        for shard in self.shards.values_mut() {
            shard.entries.truncate(shard.entries.len().saturating_sub(entries));
        }
        self
    }

    /// What the store would read if these files were copied back from a backup. If there are none, that is an empty
    /// directory of a node that has run.
    pub fn restored(mut self) -> Self {
        for shard in self.shards.values_mut().filter(|it| it.shard != ShardId::REGISTER) {
            shard.meta = tidegate_proto::replication::mark_copy(&shard.meta);
        }
        let shard = ShardId::REGISTER;
        let register =
            self.shards.entry(shard).or_insert_with(|| StoredShard { shard, ..Default::default() });
        register.meta = tidegate_proto::mark_register_damaged(&register.meta);
        self
    }

    /// As in the store, a shard that has had no write keeps none.
    pub(crate) fn stash(&mut self, shard: ShardId, offset: usize, bytes: &[u8]) {
        let Some(StoredShard { stash, .. }) = self.shards.get_mut(&shard) else { return };
        stash.resize(if bytes.is_empty() { 0 } else { stash.len().max(offset + bytes.len()) }, 0);
        stash[offset..][..bytes.len()].copy_from_slice(bytes);
    }

    fn apply(&mut self, shard: ShardId, change: Change) {
        let stored = self.shards.entry(shard).or_insert_with(|| StoredShard { shard, ..Default::default() });
        let base = stored.snapshot.as_ref().map_or(0, |snapshot| snapshot.position.index);
        match change {
            Change::Write { write: Write::Meta(meta), .. } => stored.meta = meta,
            Change::Write { write: Write::Install(snapshot), .. } => {
                (stored.entries, stored.stash) = Default::default();
                stored.snapshot = Some(snapshot);
            }
            Change::Write { write: Write::Entry(entry), .. } => {
                let (index, last) = (entry.position.index, base + stored.entries.len() as u64);
                assert!(
                    base < index && index <= last + 1,
                    "{shard:?}: entry {index} was written to a log with a snapshot at {base} that ends at {last}"
                );
                stored.entries.truncate((index - base - 1) as usize);
                stored.entries.push(entry);
            }
            Change::Compact(snapshot) if snapshot.position.index > base => {
                let covered = stored.entries.iter().position(|entry| entry.position == snapshot.position);
                stored.entries.drain(..covered.map_or(stored.entries.len(), |last| last + 1));
                stored.snapshot = Some(snapshot);
            }
            Change::Compact(_) => {}
        }
    }
}

pub(crate) enum Change {
    Write { number: u64, lane: Lane, write: Write },
    Compact(Snapshot),
}

impl Change {
    /// What a sync has to wait for.
    fn bytes(&self) -> usize {
        match self {
            Self::Write { write: Write::Entry(entry), .. } => entry.bytes.len(),
            Self::Write { write: Write::Install(snapshot), .. } => snapshot.bytes.len(),
            Self::Write { write: Write::Meta(_), .. } | Self::Compact(_) => 0,
        }
    }
}

#[derive(Default)]
struct Unsynced {
    changes: VecDeque<Change>,
    /// How many of them the running sync covers.
    syncing: usize,
}

#[derive(Default)]
pub(crate) struct Disk {
    /// Without the files of topics.
    pub(crate) synced: DiskImage,
    pub(crate) topics: std::sync::Arc<SimulatedTopicDisk>,
    unsynced: BTreeMap<ShardId, Unsynced>,
    pub(crate) extra_latency: Span,
    pub(crate) stalled_until: Span,
    pub(crate) failing: bool,
}

impl Disk {
    pub(crate) fn submit(&mut self, shard: ShardId, change: Change) {
        self.unsynced.entry(shard).or_default().changes.push_back(change);
    }

    /// Starts a sync if one is needed and none is running, and gives its bytes.
    pub(crate) fn start_sync(&mut self, shard: ShardId) -> Option<usize> {
        let log = self.unsynced.get_mut(&shard).filter(|log| log.syncing == 0 && !log.changes.is_empty())?;
        log.syncing = log.changes.len();
        Some(log.changes.iter().map(Change::bytes).sum())
    }

    pub(crate) fn snapshot_index(&self, shard: ShardId) -> Option<u64> {
        Some(self.synced.shards.get(&shard)?.snapshot.as_ref()?.position.index)
    }

    /// Gives the last write that the sync covered, and the most urgent lane among those it covered.
    pub(crate) fn finish_sync(&mut self, shard: ShardId) -> Option<(u64, Lane)> {
        let log = self.unsynced.get_mut(&shard)?;
        let mut answer: Option<(u64, Lane)> = None;
        for change in log.changes.drain(..std::mem::take(&mut log.syncing)) {
            if let Change::Write { number, lane, .. } = change {
                answer = Some((number, answer.map_or(lane, |(_, earlier)| earlier.min(lane))));
            }
            self.synced.apply(shard, change);
        }
        answer
    }

    /// The process has died: of each shard's unsynced writes, the first few had left it.
    pub(crate) fn keep_some_unsynced(&mut self, rng: &mut Rng) {
        for (shard, log) in std::mem::take(&mut self.unsynced) {
            let kept = rng.usize(0..=log.changes.len());
            log.changes.into_iter().take(kept).for_each(|change| self.synced.apply(shard, change));
        }
    }

    pub(crate) fn drop_unsynced(&mut self) {
        self.unsynced.clear();
    }
}

#[cfg(test)]
mod tests {
    use tidegate_proto::{Blob, Entry, Position, Term};

    use super::*;

    const SHARD: ShardId = ShardId(3);

    fn append(disk: &mut Disk, term: u64, index: u64) {
        let entry = Entry { position: Position { term: Term(term), index }, bytes: Blob::default() };
        disk.submit(SHARD, Change::Write { number: index, lane: Lane::Lazy, write: Write::Entry(entry) });
    }

    fn log(disk: &Disk) -> Vec<(u64, u64)> {
        let entries = &disk.synced.shards[&SHARD].entries;
        entries.iter().map(|entry| (entry.position.term.0, entry.position.index)).collect()
    }

    #[test]
    fn a_sync_covers_only_what_came_before_it_and_power_loss_takes_the_rest() {
        let mut disk = Disk::default();
        append(&mut disk, 1, 1);
        assert!(disk.start_sync(SHARD).is_some());
        append(&mut disk, 1, 2);
        assert_eq!(disk.finish_sync(SHARD), Some((1, Lane::Lazy)));
        disk.drop_unsynced();
        assert_eq!((disk.start_sync(SHARD), log(&disk)), (None, vec![(1, 1)]));
    }

    #[test]
    fn an_entry_replaces_those_from_its_index_on() {
        let mut disk = Disk::default();
        for (term, index) in [(1, 1), (1, 2), (1, 3), (2, 2)] {
            append(&mut disk, term, index);
        }
        disk.start_sync(SHARD);
        disk.finish_sync(SHARD);
        assert_eq!(log(&disk), [(1, 1), (2, 2)]);
    }

    #[test]
    #[should_panic(expected = "entry 2 was written")]
    fn a_gap_is_caught() {
        let mut disk = Disk::default();
        append(&mut disk, 1, 2);
        disk.start_sync(SHARD);
        disk.finish_sync(SHARD);
    }
}
