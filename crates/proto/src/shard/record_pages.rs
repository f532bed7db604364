//! Reads pages of a shard's [records](crate::topics).
//!
//! # Why it is safe
//!
//! A page ends at the last committed record, and committed records keep their numbers under every later leader. So a
//! reader that goes on from its place gets each record once.
//!
//! Only a restore gives a number to a second record. So a reader's place also names its [`Branch`], and the shard knows
//! where each of its own ended. A branch that was given up for another restore names where it left its parent. Either
//! way, the last record that reader and shard share is known without a clock. Where it is not, the reader goes back
//! to where they surely agree.

use std::{
    borrow::Cow,
    cmp::{max_by_key, min_by_key},
};

use rustc_hash::{FxHashMap, FxHashSet};

use super::older_records::Older;
use crate::{
    codec,
    history::{Gap, Since},
    state::{Latest, Position, Row, Topics},
    topics::{Bookmark, Branch, PageRequest, Published, RecordPage, TopicFile, Wanted, matches},
};

/// A page ends once the rows that were looked at for it count for this much.
const PAGE_BYTES: usize = 192 << 10;
/// A page from the disk is longer, since each reads whole files.
const OLDER_PAGE_BYTES: usize = 1 << 20;
/// How much of the files one page searches for actors' latest records.
const SEARCHED_BYTES: usize = 8 << 20;
/// A search also ends with about as many as a page can give.
const SEARCHED_FOUND_MAX: usize = 4096;
/// What a row counts for beyond its bytes, and each pattern that it is held against.
const LOOK_BYTES: usize = 16;

/// A replica's records, of which those before `end` are committed.
#[derive(Clone, Copy)]
pub(super) struct Committed<'a> {
    pub topics: &'a Topics,
    pub end: Position,
    /// No others had been committed when the reader asked.
    pub is_current: bool,
    /// `None` on the node's own thread.
    pub older: Option<Older<'a>>,
}

/// Why there is no page yet.
pub(super) enum Lack {
    /// It takes the disk, or a look at every actor's latest.
    Thread,
    File(TopicFile),
}

/// An actor's slot and its encoded record, or a gap.
type Found<'a> = Result<(u32, Cow<'a, [u8]>), Gap>;

/// Actors' latest records that only files and the ring have, each with its actor's slot.
struct Displaced {
    found: Vec<(u32, Latest)>,
    /// How far the search has come, if later records may replace them.
    searched_to: Option<Position>,
    /// Up to here, retired actors' latest records may be missing from the files.
    dropped: Position,
}

/// A page in the making. Its places are the ring's own.
#[derive(Default)]
pub(super) struct Draft<'a> {
    found: Vec<(Position, Found<'a>)>,
    end: Position,
    has_more: bool,
    /// The reader's place, if this replica has not come so far.
    ahead: Option<Bookmark>,
    /// What the rows count for that were looked at.
    pub bytes: usize,
}

impl Draft<'_> {
    fn add_gap(&mut self, end: Position, gap: Gap) {
        self.found.push((end, Err(gap)));
        self.end = end;
    }

    /// Tells of each restore before this place, and of the numbers that are missing before `dropped`.
    fn pass(&mut self, topics: &Topics, until: Position, dropped: Position) {
        loop {
            let passed = self.end.next..until.next;
            let restore = topics.restores().iter().find(|it| passed.contains(&it.before.next));
            let end = min_by_key(dropped, restore.map_or(until, |it| it.before), |it| it.next);
            if end.next > self.end.next {
                self.add_gap(end, Gap::Dropped(end.next - self.end.next));
            }
            let Some(restore) = restore else { return };
            self.add_gap(restore.after, Gap::Restored);
        }
    }

    /// Adds the restores from its end up to this number, which the ring no longer shows.
    fn add_restores(&mut self, topics: &Topics, below: u64) {
        let passed = self.end.next..below;
        let restores = topics.restores().iter().filter(|it| passed.contains(&it.before.next));
        restores.for_each(|it| self.add_gap(it.after, Gap::Restored));
    }
}

fn is_wanted(wanted: &Wanted, slot: u32, what: &[u8]) -> bool {
    let topic = Published::topic_of(what);
    wanted.filter.slot.is_none_or(|only| only == slot)
        && wanted.patterns.iter().any(|pattern| matches(pattern, topic))
}

impl<'a> Committed<'a> {
    /// What a reader calls this place in the ring.
    fn named(self, mark: Position) -> Bookmark {
        let last = self.topics.restores().iter().rfind(|it| it.before.next < mark.next);
        Bookmark { mark: mark.into(), branch: last.map(|it| it.branch).unwrap_or_default() }
    }

    pub(super) fn has_nothing_after(self, from: Bookmark) -> bool {
        from == self.named(self.end)
    }

    /// Where the branch with this tag began, if it is one of the shard's, and where a restore has ended it.
    fn branch(self, tag: u32) -> Option<(Position, Option<Position>)> {
        let mut restores = self.topics.restores().iter().take_while(|it| it.after.next <= self.end.next);
        let began =
            if tag == 0 { Position::default() } else { restores.find(|it| it.branch.tag == tag)?.after };
        Some((began, restores.next().map(|it| it.before)))
    }

    /// An empty page at the reader's place, or one that takes it back to where its records and the shard's part.
    fn begin(self, PageRequest { from, wanted, .. }: &PageRequest) -> Result<Draft<'a>, Lack> {
        let (mark, branch) = (Position::from(from.mark), from.branch);
        let mut page = Draft { end: mark, ..Draft::default() };
        let shared = match self.branch(branch.tag) {
            Some((_, Some(ended))) if ended.next < mark.next => ended,
            Some(_) if mark.next <= self.end.next && !self.is_rewritten(mark, wanted)? => return Ok(page),
            _ if !self.is_current => return Ok(Draft { ahead: Some(*from), ..page }),
            // Every disk was put back, and nothing said so.
            Some((began, _)) => began,
            None => self.shared_with(branch, wanted)?.unwrap_or_default(),
        };
        page.add_gap(shared, Gap::Rewritten(from.mark));
        Ok(page)
    }

    /// Whether the record before this place is another than the reader has had.
    fn is_rewritten(self, mark: Position, wanted: &Wanted) -> Result<bool, Lack> {
        if mark.next >= self.topics.ring.start().next {
            return Ok(self.topics.ring.is_rewritten(mark, false));
        }
        // A gap's place may have the time of the record after it.
        let older = self.older.ok_or(Lack::Thread)?;
        Ok(mark.next > older.dropped(&wanted.patterns).next
            && older.time_of(mark.next - 1, &wanted.patterns).is_some_and(|at| at != mark.at))
    }

    /// The end of what the shard has in common with a branch that it never had.
    fn shared_with(
        self,
        Branch { parent, shared, .. }: Branch,
        wanted: &Wanted,
    ) -> Result<Option<Position>, Lack> {
        let Some((_, ended)) = self.branch(parent) else { return Ok(None) };
        let (ring, next) = (&self.topics.ring, ended.unwrap_or(self.end).next.min(shared));
        let at = match next.checked_sub(1) {
            None => return Ok(Some(Position::default())),
            _ if next == ring.start().next => None,
            Some(last) if next > ring.start().next => ring.rows_from(last).next().map(|(_, row)| row.at),
            Some(last) => self.older.ok_or(Lack::Thread)?.time_of(last, &wanted.patterns),
        };
        Ok(Some(Position { next, at: at.unwrap_or(ring.start().at) }))
    }

    /// The number of the record at which a reader begins.
    fn first_since(self, since: Since, wanted: &Wanted) -> Result<u64, Lack> {
        let (ring, start) = (&self.topics.ring, self.topics.ring.start());
        let mut rows = self.older.ok_or(Lack::Thread)?.rows(&wanted.patterns, 0, Some(since.time));
        // Any record of a file that cannot be read may be the first.
        let older = std::iter::from_fn(|| match rows.next_below(start.next) {
            Ok(row) => row.map(|row| (row.order, row.at)),
            Err(file) => Some((file.first, since.time)),
        });
        let last_older = start.next.checked_sub(1).map(|number| (number, start.at));
        let newer = ring.rows_from(0).map(|(number, row)| (number, row.at));
        let found = since.find(older.chain(last_older).chain(newer));
        // These outlast their files.
        let latest = wanted.latest_only.then(|| self.topics.latest()).into_iter().flatten();
        let latest = latest.filter(|(_, it)| since.is_reached_at(it.at)).map(|(_, it)| it.number);
        Ok(latest.chain(found).chain(rows.lost.map(|(first, _)| first)).fold(self.end.next, u64::min))
    }

    pub(super) fn read(self, request @ PageRequest { wanted, .. }: &PageRequest) -> Result<Draft<'a>, Lack> {
        let (ring, mut page) = (&self.topics.ring, self.begin(request)?);
        if page.ahead.is_some() {
            return Ok(page);
        }
        let first = wanted.filter.since.map_or(Ok(0), |since| self.first_since(since, wanted))?;
        if wanted.latest_only && (page.end.next < ring.start().next || !page.found.is_empty()) {
            return self.read_latest(page, wanted, first);
        } else if page.end.next < ring.start().next {
            self.read_older(&mut page, wanted, first)?;
            if page.has_more {
                return Ok(page);
            }
        }
        if page.end.next < first
            && let Some((_, last)) = ring.rows_from(first - 1).next()
        {
            page.add_restores(self.topics, first);
            page.end = Position { next: first, at: last.at };
        }
        for (number, row) in ring.rows_from(page.end.next).take_while(|(number, _)| *number < self.end.next) {
            if page.bytes >= PAGE_BYTES {
                return match wanted.latest_only {
                    true => self.read_latest(self.begin(request)?, wanted, first),
                    false => Ok(Draft { has_more: true, ..page }),
                };
            }
            page.end = Position { next: number + 1, at: row.at };
            page.bytes += LOOK_BYTES * (1 + wanted.patterns.len());
            match row.slot {
                None => page.add_gap(page.end, Gap::Restored),
                Some(slot) if is_wanted(wanted, slot, row.what) => {
                    page.found.push((page.end, Ok((slot, row.what.into()))));
                    page.bytes += row.what.len();
                }
                Some(_) => {}
            }
        }
        if wanted.latest_only {
            let mut seen = FxHashSet::default();
            page.found.reverse();
            page.found.retain(|(_, it)| match *it {
                Ok((slot, Cow::Borrowed(what))) => seen.insert((slot, Published::topic_of(what))),
                _ => true,
            });
            page.found.reverse();
        }
        Ok(page)
    }

    /// Goes on up to the ring, unless the page fills first. It gives no record before `first`.
    fn read_older(self, page: &mut Draft<'a>, wanted: &Wanted, first: u64) -> Result<(), Lack> {
        let (older, start) = (self.older.ok_or(Lack::Thread)?, self.topics.ring.start());
        let is_missed =
            |it: &Position| first < it.next || wanted.filter.since.is_some_and(|since| since.time <= it.at);
        let dropped = Some(older.dropped(&wanted.patterns)).filter(is_missed).unwrap_or_default();
        let (mut rows, from) = (older.rows(&wanted.patterns, page.end.next.max(first), None), page.end);
        while page.bytes < OLDER_PAGE_BYTES {
            let (place, row) = match rows.next_below(start.next) {
                Ok(Some(row)) => {
                    page.bytes += LOOK_BYTES + row.what.len();
                    let slot = row.slot.filter(|&slot| is_wanted(wanted, slot, row.what));
                    (
                        Position { next: row.order, at: row.at },
                        Some(slot.map(|slot| (slot, row.what.to_vec().into()))),
                    )
                }
                Ok(None) => (start, None),
                Err(file) if page.end == from => return Err(Lack::File(file)),
                Err(_) => break,
            };
            let missing = rows.lost.map_or(dropped, |(_, lost)| max_by_key(dropped, lost, |it| it.next));
            page.pass(self.topics, place, missing);
            let Some(found) = row else {
                page.end = start;
                return Ok(());
            };
            page.end = Position { next: place.next + 1, ..place };
            page.found.extend(found.map(|found| (page.end, Ok(found))));
        }
        page.has_more = true;
        Ok(())
    }

    fn read_latest(self, mut page: Draft<'a>, wanted: &Wanted, first: u64) -> Result<Draft<'a>, Lack> {
        // Only then is all that it has committed, and there is time to look at it.
        let older = self.older.ok_or(Lack::Thread)?;
        let mut retired_from = wanted.retired_from;
        if let Some((mark, _)) = page.found.first_mut() {
            // Any actor's latest may now be an older one.
            (*mark, page.end, retired_from) = Default::default();
        }
        let from = page.end.next.max(first);
        let Displaced { found: displaced, searched_to, dropped } =
            self.displaced(older, wanted, from, from.max(retired_from))?;
        let end = searched_to.unwrap_or(self.end);
        let kept = self
            .topics
            .latest()
            .filter(|(slot, it)| (from..end.next).contains(&it.number) && is_wanted(wanted, *slot, &it.what));
        let mut rows = Vec::from_iter(kept.map(|(slot, it)| (slot, it.clone())).chain(displaced));
        rows.sort_unstable_by_key(|(_, row)| row.number);
        for (slot, row) in rows {
            if page.bytes >= PAGE_BYTES {
                return Ok(Draft { has_more: true, ..page });
            }
            page.pass(self.topics, Position { next: row.number, at: row.at }, dropped);
            page.end = Position { next: row.number + 1, at: row.at };
            page.found.push((page.end, Ok((slot, row.what.to_vec().into()))));
            page.bytes += LOOK_BYTES + row.what.len();
        }
        page.pass(self.topics, end, dropped);
        Ok(Draft { end, has_more: searched_to.is_some(), ..page })
    }

    /// The latest records from this number on that the state has given up for their actors' other topics, and those of
    /// retired actors from `retired_from` on.
    fn displaced(
        self,
        older: Older<'a>,
        wanted: &Wanted,
        from: u64,
        retired_from: u64,
    ) -> Result<Displaced, Lack> {
        let mut actors = FxHashMap::from_iter(self.topics.with_many_topics());
        actors.retain(|slot, _| wanted.filter.slot.is_none_or(|only| only == *slot));
        let is_living = wanted.filter.slot.is_some_and(|only| !self.topics.has_forgotten(only));
        let retired = if is_living { Position::default() } else { older.retired(&wanted.patterns) };
        let has_retired = retired_from < retired.next;
        let (from, until) = match actors.values().map(|kept| kept[0].number).max().filter(|&it| from < it) {
            Some(_) if has_retired => (from, self.end.next),
            None if has_retired => (retired_from, self.end.next),
            until => (from, until.unwrap_or(0)),
        };
        let (mut found, mut searched_to) = (FxHashMap::default(), None);
        let mut note = |number, Row { at, slot, what, .. }: Row<'_>| {
            let topic = Published::topic_of(what);
            let is_displaced =
                |kept: &&[Latest]| kept.iter().all(|it| Published::topic_of(&it.what) != topic);
            let is_missing = |slot| {
                actors.get(&slot).is_some_and(is_displaced)
                    || has_retired && retired_from <= number && self.topics.has_forgotten(slot)
            };
            if let Some(slot) = slot.filter(|&slot| is_missing(slot) && is_wanted(wanted, slot, what)) {
                found.insert((slot, topic.to_owned()), (slot, Latest { number, at, what: what.into() }));
            }
            found.len()
        };
        let (mut rows, mut bytes) = (older.rows(&wanted.patterns, from, None), 0);
        while from < until
            && searched_to.is_none()
            && let Some(row) = rows.next_below(until).map_err(Lack::File)?
        {
            bytes += LOOK_BYTES + row.what.len();
            let is_enough = note(row.order, row) >= SEARCHED_FOUND_MAX || bytes >= SEARCHED_BYTES;
            searched_to = is_enough.then_some(Position { next: row.order + 1, at: row.at });
        }
        let newer = self
            .topics
            .ring
            .rows_from(from)
            .take_while(|(number, _)| *number < until && searched_to.is_none());
        newer.for_each(|(number, row)| _ = note(number, row));
        let lost = rows.lost.map(|(_, end)| end).unwrap_or_default();
        let dropped = max_by_key(older.dropped(&wanted.patterns), lost, |it| it.next);
        let dropped = Some(min_by_key(dropped, retired, |it| it.next)).filter(|it| retired_from < it.next);
        Ok(Displaced {
            found: found.into_values().collect(),
            searched_to,
            dropped: dropped.unwrap_or_default(),
        })
    }

    pub(super) fn finish(self, Draft { found, end, has_more, ahead, bytes }: Draft<'_>) -> RecordPage {
        let mut encoded = Vec::with_capacity(if found.is_empty() { 0 } else { bytes });
        for (mark, found) in found {
            codec::append(&(self.named(mark), found.as_ref().map(|(slot, _)| slot)), &mut encoded);
            encoded.extend_from_slice(found.as_ref().map_or(&[], |(_, what)| what));
        }
        let (end, is_behind) = (ahead.unwrap_or(self.named(end)), ahead.is_some());
        RecordPage { found: encoded.into(), end, committed: self.end.next, has_more, is_behind }
    }
}
