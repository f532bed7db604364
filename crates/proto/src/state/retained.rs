//! The records that have left a shard's [ring](super::Topics), sorted by topic.
//!
//! A topic's newest ones are *open*. A leader *seals* them as a [file](TopicFile), which is *unfiled* until enough
//! replicas have it on disk. From then on the state only lists it.

use std::{ops::Range, sync::Arc};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::ring::{Position, Row};
use crate::{
    Blob, codec,
    tables::{
        buckets::LargeTable,
        journal::{Journaled, Table},
    },
    topics::{Published, TopicFile},
};

/// So many topics of a shard have a retention of their own...
pub(crate) const TOPICS_MAX: usize = 256;
/// ...and further ones share that of this name, which no topic can have.
pub(crate) const FURTHER_TOPICS: &str = "*";
/// A smaller piece is joined with the next, so that copies of a topic stay cheap.
const PIECE_BYTES_MIN: usize = 4 << 10;

/// Rows whose order is their number among the shard's records, in pieces that copies share.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Open {
    pub pieces: Vec<Blob>,
    /// The file that they would be.
    pub file: TopicFile,
    /// When the first and the last were published, on the lower clock.
    pub seconds: [u64; 2],
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Topic {
    /// The number of its first record, which no other topic has.
    key: u64,
    /// The places of its files in the list.
    pub files: Range<u64>,
    /// Of those files.
    pub bytes: u64,
    pub open: Option<Open>,
    /// After the last of its records that is no longer kept.
    pub dropped: Position,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub file: TopicFile,
    /// Of its last record.
    pub second: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RetainedChange {
    Seal(Arc<str>),
    /// Enough disks have it.
    Filed(TopicFile),
    /// This many of a topic's oldest files have left its retention.
    Drop(Arc<str>, u64),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Retained {
    pub topics: Table<Arc<str>, Arc<Topic>>,
    /// By their topic's key and their place.
    files: LargeTable<(u64, u64), Listed>,
    pub unfiled: Table<TopicFile, Vec<Blob>>,
    /// Counts the changes to the list.
    edition: Table<(), u64>,
}

impl Retained {
    pub(crate) fn edition(&self) -> u64 {
        self.edition.get(&()).copied().unwrap_or(0)
    }

    pub(crate) fn file(&self, topic: &Topic, place: u64) -> Option<Listed> {
        self.files.get(&(topic.key, place)).copied()
    }

    pub(crate) fn has_files(&self) -> bool {
        self.files.len() > 0
    }

    /// In no order.
    pub(crate) fn files(&self) -> impl Iterator<Item = TopicFile> {
        self.files.iter().map(|(_, listed)| listed.file)
    }

    /// Those that only disks have, the oldest first.
    pub(crate) fn filed(&self) -> Vec<TopicFile> {
        let mut filed = Vec::from_iter(self.files().filter(|file| !self.unfiled.contains_key(file)));
        filed.sort_unstable();
        filed
    }

    pub(crate) fn unfiled_bytes(&self) -> u64 {
        self.unfiled.keys().map(|file| file.bytes).sum()
    }

    /// Takes rows that leave the ring, each with its number.
    pub(super) fn add<'a>(&mut self, index: u64, rows: impl Iterator<Item = (u64, Row<'a>)>) {
        let (mut added, mut count) = (FxHashMap::<&str, (Open, Vec<u8>)>::default(), self.topics.len());
        for (number, row) in rows.filter(|(_, row)| row.slot.is_some()) {
            let mut name = Published::topic_of(row.what);
            if !added.contains_key(name) && !self.topics.contains_key(name) {
                (name, count) = if count < TOPICS_MAX { (name, count + 1) } else { (FURTHER_TOPICS, count) };
            }
            let (open, bytes) = added.entry(name).or_insert_with(|| {
                let file = TopicFile { first: number, ..TopicFile::default() };
                (Open { pieces: Vec::new(), file, seconds: [row.order; 2] }, Vec::new())
            });
            codec::append(&Row { order: number, ..row }, bytes);
            (open.file.next, open.file.at, open.seconds[1]) = (number + 1, row.at, row.order);
        }
        for (name, (new, mut bytes)) in added {
            let known =
                self.topics.get_key_value(name).map(|(name, topic)| (name.clone(), Topic::clone(topic)));
            let (name, mut topic) =
                known.unwrap_or_else(|| (name.into(), Topic { key: new.file.first, ..Topic::default() }));
            let open = topic.open.get_or_insert(new.clone());
            open.file =
                TopicFile { first: open.file.first, bytes: open.file.bytes + bytes.len() as u64, ..new.file };
            open.seconds[1] = new.seconds[1];
            if let Some(small) = open.pieces.pop_if(|last| last.len() < PIECE_BYTES_MIN) {
                bytes.splice(..0, small.iter().copied());
            }
            open.pieces.push(bytes.into());
            self.topics.set(index, name, Some(Arc::new(topic)));
        }
    }

    pub(super) fn apply(&mut self, index: u64, change: &RetainedChange) {
        match change {
            RetainedChange::Seal(name) => self.seal(index, name),
            RetainedChange::Filed(file) => self.unfiled.set(index, *file, None),
            RetainedChange::Drop(name, count) => self.drop_files(index, name, *count),
        }
        self.edition.set(index, (), Some(self.edition().wrapping_add(1)));
    }

    fn seal(&mut self, index: u64, name: &Arc<str>) {
        let Some(mut topic) = self.topics.get(name).map(|it| Topic::clone(it)) else { return };
        let Some(Open { pieces, file, seconds: [_, second] }) = topic.open.take() else { return };
        self.files.set(index, (topic.key, topic.files.end), Some(Listed { file, second }));
        self.unfiled.set(index, file, Some(pieces));
        (topic.files.end, topic.bytes) = (topic.files.end + 1, topic.bytes + file.bytes);
        self.topics.set(index, name.clone(), Some(Arc::new(topic)));
    }

    fn drop_files(&mut self, index: u64, name: &Arc<str>, count: u64) {
        let Some(mut topic) = self.topics.get(name).map(|it| Topic::clone(it)) else { return };
        for place in topic.files.clone().take(count as usize) {
            let Some(Listed { file, .. }) = self.file(&topic, place) else { break };
            self.files.set(index, (topic.key, place), None);
            self.unfiled.set(index, file, None);
            (topic.files.start, topic.bytes) = (place + 1, topic.bytes.saturating_sub(file.bytes));
            topic.note_dropped(Position { next: file.next, at: file.at });
        }
        // Names can be made up without end. Once they are many, an empty topic hands its gap on and is forgotten.
        let is_empty = topic.files.is_empty() && topic.open.is_none();
        if is_empty && self.topics.len() > TOPICS_MAX / 2 && **name != *FURTHER_TOPICS {
            let further = self.topics.get(FURTHER_TOPICS).map(|it| Topic::clone(it));
            let mut further = further.unwrap_or(Topic { key: topic.key, ..Topic::default() });
            further.note_dropped(topic.dropped);
            self.topics.set(index, FURTHER_TOPICS.into(), Some(Arc::new(further)));
            return self.topics.set(index, name.clone(), None);
        }
        self.topics.set(index, name.clone(), Some(Arc::new(topic)));
    }

    fn tables(&mut self) -> [&mut dyn Journaled; 4] {
        let Self { topics, files, unfiled, edition } = self;
        [topics, files, unfiled, edition]
    }
}

impl Topic {
    fn note_dropped(&mut self, end: Position) {
        self.dropped = std::cmp::max_by_key(self.dropped, end, |it| it.next);
    }
}

impl Journaled for Retained {
    fn undo(&mut self, index: u64) {
        self.tables().into_iter().for_each(|table| table.undo(index));
    }

    fn commit(&mut self, index: u64) {
        self.tables().into_iter().for_each(|table| table.commit(index));
    }
}
