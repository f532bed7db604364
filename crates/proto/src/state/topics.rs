//! A shard's newest [records](crate::topics), and each actor's latest.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    Retained, RetainedChange,
    ring::{Position, Records, Row},
};
use crate::{
    Blob, LowerTime, Span,
    history::WallTime,
    tables::{
        buckets::LargeTable,
        journal::{Journaled, Table},
    },
    topics::Branch,
};

/// A reader's place is looked for from the start of its chunk, and a snapshot's copy touches each chunk.
const CHUNK_BYTES: usize = 32 << 10;
/// An actor's latest record is kept for so many of its topics: those that it has published to last.
const LATEST_TOPICS_MAX: usize = 16;
/// Retired actors' further topics are noted under the empty name, which stands for every topic.
const RETIRED_TOPICS_MAX: usize = 256;

/// By topic, the place after the last record that was an actor's latest when it retired.
pub(crate) type RetiredRecords = Table<Arc<str>, Position>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum TopicChange {
    /// `what` is an encoded [`Published`](crate::topics::Published).
    Publish {
        second: u64,
        at: WallTime,
        slot: u32,
        what: Blob,
    },
    /// Earlier leaders may have given readers records that the shard no longer has.
    Restored {
        second: u64,
        at: WallTime,
    },
    /// Only in logs of 0.8.0, in which all further topics shared one retention.
    FormerSortBelow(u64),
    Retained(RetainedChange),
    /// The records before this one leave the ring for their topics. The leader's program has retentions for these patterns.
    SortBelow(u64, Vec<String>),
    /// The actor in this slot is about to retire.
    Retiring(u32),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Latest {
    pub number: u64,
    pub at: WallTime,
    pub what: Blob,
}

/// The places around a restore's row, and the branch that it begins.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Restore {
    pub before: Position,
    pub after: Position,
    pub branch: Branch,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Topics {
    /// A row with no actor stands for a restore.
    pub ring: Records,
    restores: Table<(), Vec<Restore>>,
    /// By actor, the oldest first. They outlast the ring.
    latest: LargeTable<u32, SmallVec<[Latest; 1]>>,
}

impl Topics {
    /// What a record's age is judged by.
    pub(crate) fn second(time: LowerTime) -> u64 {
        (time.0 / Span::secs(1).0).max(0).unsigned_abs()
    }

    pub(crate) fn restores(&self) -> &[Restore] {
        self.restores.get(&()).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn latest(&self) -> impl Iterator<Item = (u32, &Latest)> {
        self.latest.iter().flat_map(|(&slot, all)| all.iter().map(move |latest| (slot, latest)))
    }

    /// The actors whose latest of some topics may be missing from those. Each has the ones that are kept, the oldest first.
    pub(crate) fn with_many_topics(&self) -> impl Iterator<Item = (u32, &[Latest])> {
        self.latest
            .iter()
            .filter(|(_, all)| all.len() >= LATEST_TOPICS_MAX)
            .map(|(&slot, all)| (slot, &all[..]))
    }

    pub(super) fn apply(
        &mut self,
        index: u64,
        change: &TopicChange,
        (retained, retired): (&mut Retained, &mut RetiredRecords),
    ) {
        match *change {
            TopicChange::Retiring(slot) => self.note_retiring(index, slot, retired),
            TopicChange::Publish { second, at, slot, ref what } => {
                self.note_latest(
                    index,
                    slot,
                    Latest { number: self.ring.end().next, at, what: what.clone() },
                );
                self.ring.push(index, &Row { order: second, at, slot: Some(slot), what }, CHUNK_BYTES);
            }
            TopicChange::Restored { second, at } => {
                let before = self.ring.end();
                self.ring.push(index, &Row { order: second, at, slot: None, what: &[] }, CHUNK_BYTES);
                let last = self.restores().last();
                let parent = last.map_or(0, |it| it.branch.tag);
                // Two restores from one backup differ in their time.
                let tag = crate::name_hash(&format!("{parent}.{}.{}.{at}", before.next, before.at)).max(1);
                let branch = match last {
                    // A second election can log one restore again. A branch with no records is no use as a parent.
                    Some(last) if last.after == before => Branch { tag, ..last.branch },
                    _ => Branch { tag, parent, shared: before.next },
                };
                let restore = Restore { before, after: self.ring.end(), branch };
                self.restores.set(index, (), Some([self.restores(), &[restore]].concat()));
            }
            TopicChange::FormerSortBelow(number) => self.sort_below(index, number, retained, None),
            TopicChange::SortBelow(number, ref patterns) => {
                self.sort_below(index, number, retained, Some(patterns))
            }
            TopicChange::Retained(ref change) => retained.apply(index, change),
        }
    }

    fn sort_below(&mut self, index: u64, number: u64, retained: &mut Retained, patterns: Option<&[String]>) {
        retained.add(index, self.ring.rows_from(0).take_while(|(own, _)| *own < number), patterns);
        self.ring.drop_below(index, number)
    }

    fn note_latest(&mut self, index: u64, slot: u32, new: Latest) {
        let topic_of = |it| crate::topics::Published::topic_of(it);
        let all = self.latest.get(&slot).into_iter().flatten();
        let mut kept: SmallVec<_> =
            all.filter(|old| topic_of(&old.what) != topic_of(&new.what)).cloned().collect();
        if kept.len() >= LATEST_TOPICS_MAX {
            kept.remove(0);
        }
        kept.push(new);
        self.latest.set(index, slot, Some(kept));
    }

    fn note_retiring(&self, index: u64, slot: u32, retired: &mut RetiredRecords) {
        let all = self.latest.get(&slot).map_or(&[][..], |all| all);
        for Latest { number, at, what } in all {
            let topic = crate::topics::Published::topic_of(what);
            let has_place = retired.len() < RETIRED_TOPICS_MAX || retired.contains_key(topic);
            // An actor with a full table may have had further topics.
            let topic = if has_place && all.len() < LATEST_TOPICS_MAX { topic } else { "" };
            if retired.get(topic).is_none_or(|end| end.next <= *number) {
                retired.set(index, topic.into(), Some(Position { next: number + 1, at: *at }));
            }
        }
    }

    /// Of an actor that has published: whether it has retired since.
    pub(crate) fn has_forgotten(&self, slot: u32) -> bool {
        !self.latest.contains_key(&slot)
    }

    pub(super) fn forget_actor(&mut self, index: u64, slot: u32) {
        if self.latest.contains_key(&slot) {
            self.latest.set(index, slot, None);
        }
    }
}

impl Journaled for Topics {
    fn undo(&mut self, index: u64) {
        self.ring.undo(index);
        self.restores.undo(index);
        self.latest.undo(index);
    }

    fn commit(&mut self, index: u64) {
        self.ring.commit(index);
        self.restores.commit(index);
        self.latest.commit(index);
    }
}
