//! The records that have left a shard's [ring](super::Topics), sorted by topic.
//!
//! A topic's newest ones are *open*. A leader *seals* them as a [file](TopicFile), which is *unfiled* until enough
//! replicas have it on disk. From then on the state only lists it.

mod sharing;

use std::{ops::Range, sync::Arc};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::sharing::{ANY_TOPIC, Sharing, TOPICS_MAX};
use super::ring::{Position, Row};
use crate::{
    Blob, codec,
    history::WallTime,
    tables::{
        buckets::LargeTable,
        journal::{Journaled, Table},
    },
    topics::{Published, TopicFile},
};

/// A record whose time is further behind that of the one before begins a new file.
const STEP_BACK_MAX: WallTime = 1_000_000;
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
    /// With no bytes if it is lost.
    pub file: TopicFile,
    /// Of its last record.
    pub second: u64,
}

impl Listed {
    pub(crate) fn is_lost(self) -> bool {
        self.file.bytes == 0
    }

    /// Whether each of its records is from before this time.
    pub(crate) fn precedes(self, time: WallTime) -> bool {
        self.file.at.saturating_add(STEP_BACK_MAX) < time
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RetainedChange {
    Seal(Arc<str>),
    /// Enough disks have it.
    Filed(TopicFile),
    /// Only in logs of 0.8.0. It also forgets the topic, if that is then empty and there are many.
    FormerDrop(Arc<str>, u64),
    /// This many of a topic's oldest files have left its retention.
    Drop(Arc<str>, u64),
    /// An operator has given up these files, which are in order.
    Lose(Vec<TopicFile>),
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

    /// Whether there are any that only disks have.
    pub(crate) fn has_filed(&self) -> bool {
        self.files.len() > self.unfiled.len()
    }

    /// Those that are not lost, in no order.
    pub(crate) fn files(&self) -> impl Iterator<Item = TopicFile> {
        self.files.iter().filter(|(_, listed)| !listed.is_lost()).map(|(_, listed)| listed.file)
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

    /// Takes rows that leave the ring, each with its number. `patterns` are those of the program's retentions. An entry
    /// of 0.8.0 has none, and must have the effect that it had.
    pub(super) fn add<'a>(
        &mut self,
        index: u64,
        rows: impl Iterator<Item = (u64, Row<'a>)>,
        patterns: Option<&[String]>,
    ) {
        let (mut added, mut sharing) =
            (FxHashMap::<Arc<str>, (Open, Vec<u8>)>::default(), patterns.map(Sharing::new));
        for (number, row) in rows.filter(|(_, row)| row.slot.is_some()) {
            let topic = Published::topic_of(row.what);
            let name = match (self.topics.get_key_value(topic), &mut sharing) {
                (Some((name, _)), _) => name.clone(),
                (None, Some(sharing)) => {
                    sharing.place((self, index), (topic, number), |it| added.contains_key(it))
                }
                (None, None) => if self.topics.len() < TOPICS_MAX { topic } else { ANY_TOPIC }.into(),
            };
            if !self.topics.contains_key(&name) {
                self.topics.set(
                    index,
                    name.clone(),
                    Some(Arc::new(Topic { key: number, ..Topic::default() })),
                );
            }
            let open =
                added.get(&name).map(|(open, _)| open).or_else(|| self.topics.get(&name)?.open.as_ref());
            if sharing.is_some() && open.is_some_and(|it| row.at.saturating_add(STEP_BACK_MAX) < it.file.at) {
                added.remove(&name).into_iter().for_each(|new| self.append(index, name.clone(), new));
                self.apply(index, &RetainedChange::Seal(name.clone()));
            }
            let (open, bytes) = added.entry(name).or_insert_with(|| {
                let file = TopicFile { first: number, ..TopicFile::default() };
                (Open { pieces: Vec::new(), file, seconds: [row.order; 2] }, Vec::new())
            });
            codec::append(&Row { order: number, ..row }, bytes);
            (open.file.next, open.file.at, open.seconds[1]) = (number + 1, row.at, row.order);
        }
        added.into_iter().for_each(|(name, new)| self.append(index, name, new));
    }

    fn append(&mut self, index: u64, name: Arc<str>, (new, mut bytes): (Open, Vec<u8>)) {
        let Some(mut topic) = self.topics.get(&name).map(|it| Topic::clone(it)) else { return };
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

    pub(super) fn apply(&mut self, index: u64, change: &RetainedChange) {
        match change {
            RetainedChange::Seal(name) => self.seal(index, name),
            RetainedChange::Filed(file) => self.unfiled.set(index, *file, None),
            RetainedChange::FormerDrop(name, count) => {
                self.drop_files(index, name, *count);
                let is_forgotten = self.topics.len() > TOPICS_MAX / 2 && **name != *ANY_TOPIC;
                if let Some(topic) = self.topics.get(name).filter(|it| it.is_empty() && is_forgotten) {
                    self.forget(index, name.clone(), topic.dropped, (ANY_TOPIC.into(), topic.key));
                }
            }
            RetainedChange::Drop(name, count) => self.drop_files(index, name, *count),
            RetainedChange::Lose(files) => self.lose(index, files),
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
        self.topics.set(index, name.clone(), Some(Arc::new(topic)));
    }

    /// An empty topic hands its gap on to a shared one, which gets this key if it is new.
    fn forget(&mut self, index: u64, name: Arc<str>, dropped: Position, (heir, key): (Arc<str>, u64)) {
        let mut shared =
            self.topics.get(&heir).map_or(Topic { key, ..Topic::default() }, |it| Topic::clone(it));
        shared.note_dropped(dropped);
        self.topics.set(index, heir, Some(Arc::new(shared)));
        self.topics.set(index, name, None);
    }

    /// Each keeps its place in the list until it expires, so that readers are told of it.
    fn lose(&mut self, index: u64, files: &[TopicFile]) {
        let is_lost = |file| files.binary_search(&file).is_ok() && !self.unfiled.contains_key(&file);
        let lost =
            Vec::from_iter(self.files.iter().filter(|(_, it)| is_lost(it.file)).map(|(at, it)| (*at, *it)));
        for (at, listed) in lost {
            self.files.set(index, at, Some(Listed { file: TopicFile { bytes: 0, ..listed.file }, ..listed }));
            if let Some((name, topic)) = self.topics.iter().find(|(_, topic)| topic.key == at.0) {
                let topic =
                    Topic { bytes: topic.bytes.saturating_sub(listed.file.bytes), ..Topic::clone(topic) };
                self.topics.set(index, name.clone(), Some(Arc::new(topic)));
            }
        }
    }

    fn tables(&mut self) -> [&mut dyn Journaled; 4] {
        let Self { topics, files, unfiled, edition } = self;
        [topics, files, unfiled, edition]
    }
}

impl Topic {
    fn is_empty(&self) -> bool {
        self.files.is_empty() && self.open.is_none()
    }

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
