//! Reads [retained](crate::state::Retained) records of several topics as one sequence. It waits for the disk.

use std::{
    cmp::{Reverse, max_by_key},
    collections::BinaryHeap,
};

use crate::{
    Blob, ShardId, codec,
    history::WallTime,
    state::{Listed, Position, Retained, RetiredRecords, Row, Topic},
    topics::{TopicDisk, TopicFile, matches},
};

/// A shard's committed records that have left its ring.
#[derive(Clone, Copy)]
pub(super) struct Older<'a> {
    pub retained: &'a Retained,
    pub retired: &'a RetiredRecords,
    pub disk: (Option<&'a dyn TopicDisk>, ShardId),
}

/// One topic's place in a [`Merged`].
struct Cursor<'a> {
    topic: &'a Topic,
    /// Of the file to read next. The open rows follow the last.
    place: u64,
    rows: Vec<u8>,
    offset: usize,
}

/// It reads a file only when that has the next row, so a rare topic costs a page nothing.
pub(super) struct Merged<'a> {
    older: Older<'a>,
    cursors: Vec<Cursor<'a>>,
    /// The number of each cursor's next row.
    next: BinaryHeap<Reverse<(u64, usize)>>,
    from: u64,
    /// Files that end before this time are left out.
    since: Option<WallTime>,
    /// The first record in the lost files that it has come to, and the place after the last.
    pub lost: Option<(u64, Position)>,
}

impl<'a> Older<'a> {
    /// Those that may have had records of these patterns, each with the number from which it has had none.
    fn topics(self, patterns: &'a [String]) -> impl Iterator<Item = (&'a Topic, u64)> {
        self.retained.topics.iter().filter_map(move |(name, topic)| {
            let reach = patterns.iter().map(|pattern| self.retained.reach(name, topic, pattern)).max()?;
            (reach > 0).then_some((&**topic, reach))
        })
    }

    /// After the last record that these topics no longer keep.
    pub(super) fn dropped(self, patterns: &'a [String]) -> Position {
        let each = self
            .topics(patterns)
            .map(|(it, reach)| Position { next: it.dropped.next.min(reach), ..it.dropped });
        each.max_by_key(|it| it.next).unwrap_or_default()
    }

    /// After the last record of these topics that was an actor's latest when it retired.
    pub(super) fn retired(self, patterns: &[String]) -> Position {
        let is_wanted = |topic: &str| topic.is_empty() || patterns.iter().any(|it| matches(it, topic));
        let each = self.retired.iter().filter(|(topic, _)| is_wanted(topic)).map(|(_, end)| *end);
        each.max_by_key(|it| it.next).unwrap_or_default()
    }

    /// The rows of these topics from this number on. Files that end before `since` are left out.
    pub(super) fn rows(self, patterns: &'a [String], from: u64, since: Option<WallTime>) -> Merged<'a> {
        let mut merged =
            Merged { older: self, cursors: Vec::new(), next: BinaryHeap::new(), from, since, lost: None };
        for (topic, _) in self.topics(patterns).filter(|(_, reach)| from < *reach) {
            let (mut place, mut end) = (topic.files.start, topic.files.end);
            while place < end {
                let middle = place.midpoint(end);
                let is_passed = self.retained.file(topic, middle).is_some_and(|it| it.file.next <= from);
                (place, end) = if is_passed { (middle + 1, end) } else { (place, middle) };
            }
            merged.cursors.push(Cursor { topic, place, rows: Vec::new(), offset: 0 });
            merged.queue(merged.cursors.len() - 1);
        }
        merged
    }

    /// When the record with this number was published, if it can be read. It is likeliest to be of these topics.
    pub(super) fn time_of(self, number: u64, patterns: &'a [String]) -> Option<WallTime> {
        let among = |patterns: &[String]| {
            let mut rows = self.rows(patterns, number, None);
            (rows.next_below(number + 1).ok().flatten().map(|row| row.at), rows.lost)
        };
        match among(patterns) {
            // The gap for a lost file may have the time of the record after it.
            (None, None) => among(&["*".into()]).0,
            (at, _) => at,
        }
    }

    /// A topic's file at this place, and its pieces if they are in memory.
    fn source(self, topic: &'a Topic, place: u64) -> Option<(TopicFile, Option<&'a Vec<Blob>>)> {
        match self.retained.file(topic, place) {
            Some(Listed { file, .. }) => Some((file, self.retained.unfiled.get(&file))),
            None => {
                topic.open.as_ref().filter(|_| place == topic.files.end).map(|it| (it.file, Some(&it.pieces)))
            }
        }
    }
}

pub(super) fn joined(pieces: &[Blob]) -> Vec<u8> {
    Vec::from_iter(pieces.iter().map(|piece| &piece[..])).concat()
}

impl Merged<'_> {
    /// The next row, whose order is its number. The error is a file that the disk lacks.
    pub(super) fn next_below(&mut self, until: u64) -> Result<Option<Row<'_>>, TopicFile> {
        while let Some(Reverse((number, at))) = self.next.pop().filter(|Reverse((it, _))| *it < until) {
            let cursor = &mut self.cursors[at];
            if cursor.offset == cursor.rows.len() {
                let Some((file, pieces)) = self.older.source(cursor.topic, cursor.place) else { continue };
                if self.older.retained.file(cursor.topic, cursor.place).is_some_and(Listed::is_lost) {
                    let end = Position { next: file.next, at: file.at };
                    let (first, last) = self.lost.unwrap_or((file.first, end));
                    self.lost = Some((first, max_by_key(last, end, |it| it.next)));
                    cursor.place += 1;
                    self.queue(at);
                    continue;
                }
                let (disk, shard) = self.older.disk;
                cursor.rows =
                    pieces.map(|it| joined(it)).or_else(|| disk?.read(shard, file).ok()?).ok_or(file)?;
                (cursor.place, cursor.offset) = (cursor.place + 1, 0);
            }
            let mut start = cursor.offset;
            while let Some((row, end)) = cursor.row_at(cursor.offset)
                && (row.order < self.from || row.order == number)
            {
                (start, cursor.offset) = (cursor.offset, end);
            }
            self.queue(at);
            if number >= self.from {
                return Ok(self.cursors[at].row_at(start).map(|(row, _)| row));
            }
        }
        Ok(None)
    }

    fn queue(&mut self, at: usize) {
        let cursor = &mut self.cursors[at];
        let number = cursor.row_at(cursor.offset).map(|(row, _)| row.order).or_else(|| {
            cursor.offset = cursor.rows.len();
            // Wall clocks can go back, so no search finds this.
            while let Some((listed, since)) =
                self.older.retained.file(cursor.topic, cursor.place).zip(self.since)
                && listed.precedes(since)
            {
                cursor.place += 1;
            }
            Some(self.older.source(cursor.topic, cursor.place)?.0.first)
        });
        self.next.extend(number.map(|number| Reverse((number, at))));
    }
}

impl Cursor<'_> {
    /// With where it ends.
    fn row_at(&self, offset: usize) -> Option<(Row<'_>, usize)> {
        let mut reader = codec::Reader::new(&self.rows[offset..]);
        Some((reader.read().ok()?, self.rows.len() - reader.rest().len()))
    }
}
