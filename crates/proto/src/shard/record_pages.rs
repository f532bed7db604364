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
//! as far as it may have to.

use std::cmp::max_by_key;

use rustc_hash::FxHashSet;

use crate::{
    codec,
    history::{Gap, WallTime},
    state::{Position, Topics},
    topics::{Bookmark, Branch, PageRequest, Published, RecordPage, Wanted, matches},
};

/// A page ends once the rows that were looked at for it count for this much.
const PAGE_BYTES: usize = 192 << 10;
/// What a row counts for beyond its bytes, and each pattern that it is held against.
const LOOK_BYTES: usize = 16;

/// A replica's records, of which those before `end` are committed.
#[derive(Clone, Copy)]
pub(super) struct Committed<'a> {
    pub topics: &'a Topics,
    pub end: Position,
    /// No others had been committed when the reader asked.
    pub is_current: bool,
}

/// An actor's slot and its encoded record, or a gap.
type Found<'a> = Result<(u32, &'a [u8]), Gap>;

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

    /// Adds the restores from its end up to this number, which the ring no longer shows.
    fn add_restores(&mut self, topics: &Topics, below: u64) {
        let passed = self.end.next..below;
        let restores = topics.restores().iter().filter(|it| passed.contains(&it.before.next));
        restores.for_each(|it| self.add_gap(it.after, Gap::Restored));
    }
}

fn is_wanted(wanted: &Wanted, slot: u32, at: WallTime, what: &[u8]) -> bool {
    let topic = Published::topic_of(what);
    wanted.filter.allows_time(at)
        && wanted.filter.slot.is_none_or(|only| only == slot)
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
    fn begin(self, from: Bookmark) -> Draft<'a> {
        let (mark, branch) = (Position::from(from.mark), from.branch);
        let (ring, mut page) = (&self.topics.ring, Draft { end: mark, ..Draft::default() });
        let shared = match self.branch(branch.tag) {
            Some((_, Some(ended))) if ended.next < mark.next => ended,
            known if !self.is_current && (known.is_none() || mark.next > self.end.next) => {
                return Draft { ahead: Some(from), ..page };
            }
            Some(_) if mark.next <= self.end.next && !ring.is_rewritten(mark, false) => return page,
            // Every disk was put back, and nothing said so.
            Some((began, _)) => max_by_key(began, ring.start(), |it| it.next),
            None => self.shared_with(branch).unwrap_or(ring.start()),
        };
        page.add_gap(shared, Gap::Rewritten(from.mark));
        page
    }

    /// The end of what the shard has in common with a branch that it never had.
    fn shared_with(self, Branch { parent, shared, .. }: Branch) -> Option<Position> {
        let (ring, next) = (&self.topics.ring, self.branch(parent)?.1.unwrap_or(self.end).next.min(shared));
        let last = (next > ring.start().next).then(|| ring.rows_from(next - 1).next()).flatten();
        Some(Position { next, at: last.map_or(ring.start().at, |(_, row)| row.at) })
    }

    /// `None` if it takes [a look at every actor's latest](Self::read_latest).
    pub(super) fn read(self, PageRequest { wanted, from, .. }: &PageRequest) -> Option<Draft<'a>> {
        let (ring, mut page) = (&self.topics.ring, self.begin(*from));
        if page.ahead.is_some() {
            return Some(page);
        } else if wanted.latest_only && (page.end.next < ring.start().next || !page.found.is_empty()) {
            return None;
        }
        self.pass_dropped(&mut page, wanted);
        if let Some(since) = wanted.filter.since.filter(|_| *from == Bookmark::default()) {
            let early = ring.before_time(since);
            page.end = if (page.end.next..=self.end.next).contains(&early.next) { early } else { page.end };
        }
        for (number, row) in ring.rows_from(page.end.next).take_while(|(number, _)| *number < self.end.next) {
            if page.bytes >= PAGE_BYTES {
                page.has_more = true;
                return Some(page).filter(|_| !wanted.latest_only);
            }
            page.end = Position { next: number + 1, at: row.at };
            page.bytes += LOOK_BYTES * (1 + wanted.patterns.len());
            match row.slot {
                None => page.add_gap(page.end, Gap::Restored),
                Some(slot) if is_wanted(wanted, slot, row.at, row.what) => {
                    page.found.push((page.end, Ok((slot, row.what))));
                    page.bytes += row.what.len();
                }
                Some(_) => {}
            }
        }
        if wanted.latest_only {
            let mut seen = FxHashSet::default();
            page.found.reverse();
            page.found.retain(|(_, it)| {
                it.map_or(true, |(slot, what)| seen.insert((slot, Published::topic_of(what))))
            });
            page.found.reverse();
        }
        Some(page)
    }

    /// Tells of the records that are no longer kept, and of each restore among them.
    fn pass_dropped(self, page: &mut Draft<'a>, wanted: &Wanted) {
        let start = self.topics.ring.start();
        while page.end.next < start.next {
            let next_restore =
                self.topics.restores().iter().map(|it| it.before).find(|it| it.next >= page.end.next);
            let until = next_restore.filter(|it| it.next < start.next).unwrap_or(start);
            if until.next > page.end.next && wanted.filter.since.is_none_or(|since| since <= until.at) {
                page.add_gap(until, Gap::Dropped(until.next - page.end.next));
            }
            page.end = until;
            page.add_restores(self.topics, start.next.min(until.next + 1));
        }
    }

    /// All that it has must be committed. It is too slow for the node's own thread.
    pub(super) fn read_latest(self, PageRequest { wanted, from, .. }: &PageRequest) -> Draft<'a> {
        let mut page = self.begin(*from);
        if let Some((mark, _)) = page.found.first_mut() {
            // Any actor's latest may now be an older one.
            (*mark, page.end) = Default::default();
        }
        let later = self.topics.latest().filter(|(_, it)| it.number >= page.end.next);
        let mut rows: Vec<_> = later.filter(|(slot, it)| is_wanted(wanted, *slot, it.at, &it.what)).collect();
        rows.sort_unstable_by_key(|(_, row)| row.number);
        for (slot, row) in rows {
            if page.bytes >= PAGE_BYTES {
                return Draft { has_more: true, ..page };
            }
            page.add_restores(self.topics, row.number);
            page.end = Position { next: row.number + 1, at: row.at };
            page.found.push((page.end, Ok((slot, &row.what))));
            page.bytes += LOOK_BYTES + row.what.len();
        }
        page.add_restores(self.topics, self.end.next);
        Draft { end: self.end, ..page }
    }

    pub(super) fn finish(self, Draft { found, end, has_more, ahead, bytes }: Draft<'_>) -> RecordPage {
        let mut encoded = Vec::with_capacity(if found.is_empty() { 0 } else { bytes });
        for (mark, found) in found {
            codec::append(&(self.named(mark), found.map(|(slot, _)| slot)), &mut encoded);
            encoded.extend_from_slice(found.map_or(&[], |(_, what)| what));
        }
        let (end, is_behind) = (ahead.unwrap_or(self.named(end)), ahead.is_some());
        RecordPage { found: encoded.into(), end, has_more, is_behind }
    }
}
