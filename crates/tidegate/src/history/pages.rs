//! Reads the shards' rings a page at a time, and merges them. The history and the topics are both read through this.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::{Duration, Instant, SystemTime},
};

use futures_lite::FutureExt;
use tidegate_proto::{
    ShardId,
    history::{Since, WallTime},
    inquiry::{Finding, Freshness, Query, Reply},
    name_hash,
    topics::Bookmark,
};

use super::{
    Cursor,
    overrun::{Overrun, Subject},
    wall_time,
};
use crate::{Client, Directory, ReadError, client::Inquiries, millis};

const POLL_EVERY: Duration = millis(250);

/// A reader's place in each ring of a [`Source`].
pub(crate) type Marks = [Bookmark; 2];

/// What is being read.
pub(crate) trait Source {
    type Item;
    /// What cursors call its rings.
    const RINGS: Range<u8>;
    /// Whether a shard keeps a query until it has something new. Otherwise it is asked again and again.
    const WAITS: bool;
    const FORBIDDEN: ReadError;

    /// Once a shard has given the reader its place, no time of a record counts any more. `began` is as in
    /// [`Feed`].
    fn query(&self, from: Marks, began: u64, is_placed: bool, waits: bool) -> Query;
    fn since(&self) -> Option<Since>;
    fn read(names: &Directory, shard: ShardId, finding: Finding) -> Option<Page<Self::Item>>;
    /// Whether a reader that does not follow gets this even if it came after its call.
    fn outlasts_call(&self, item: &Self::Item) -> bool;
    /// If only the latest of each subject is wanted: this item's.
    fn subject(&self, _: &Self::Item) -> Option<Subject> {
        None
    }
}

pub(crate) struct Page<T> {
    /// Each with its ring, and the place after it.
    pub found: VecDeque<(u8, Bookmark, T)>,
    pub end: Marks,
    /// How many records each ring has.
    pub committed: [u64; 2],
    pub has_more: bool,
    pub is_behind: bool,
}

struct Feed<T> {
    /// What is left of the last.
    page: Page<T>,
    is_asking: bool,
    /// It last asked before the time at which the reader begins.
    was_early: bool,
    freshness: Freshness,
    /// What the shard had committed when a leader first answered.
    at_call: Option<[u64; 2]>,
    /// For a reader that came with no cursor, and a shard that was there then: how many records the first ring had at its
    /// first page. Otherwise zero.
    began: u64,
    overrun: Overrun<T>,
}

impl<T> Page<T> {
    /// Leaves out what came after the rings had so many records. The page began at `from`.
    fn end_at<S: Source<Item = T>>(&mut self, source: &S, from: Marks, committed: [u64; 2]) {
        let rank = |ring: u8| usize::from(ring - S::RINGS.start);
        let is_earlier = |(ring, place, item): &&(u8, Bookmark, T)| {
            place.mark.next <= committed[rank(*ring)] || source.outlasts_call(item)
        };
        let count = self.found.iter().take_while(is_earlier).count();
        if count < self.found.len() {
            self.found.truncate(count);
            (self.end, self.has_more) = (from, false);
            self.found.iter().for_each(|(ring, place, _)| self.end[rank(*ring)] = *place);
        }
    }
}

pub(crate) struct Pages<S: Source> {
    source: S,
    inquiries: Inquiries,
    pub cursor: Cursor,
    feeds: BTreeMap<ShardId, Feed<S::Item>>,
    /// The first item of each feed that has one.
    heads: BTreeSet<(WallTime, ShardId)>,
    only: Option<ShardId>,
    /// Feeds whose next item may come before those.
    awaited: BTreeSet<ShardId>,
    unreached: BTreeSet<u32>,
    /// If it follows: when to ask all again.
    poll_at: Option<Instant>,
    failure: Option<ReadError>,
}

impl<S: Source> Pages<S> {
    pub(crate) fn new(
        client: &Client,
        source: S,
        only: Option<ShardId>,
        after: Cursor,
    ) -> Result<Self, ReadError> {
        let began = if after == Cursor::default() { u64::MAX } else { 0 };
        let (inquiries, cursor) =
            (Inquiries::new(client), after.bind(name_hash(client.cluster_name()), S::RINGS)?);
        let (feeds, heads, awaited, unreached, poll_at, failure) = Default::default();
        let mut pages =
            Self { source, inquiries, cursor, only, feeds, heads, awaited, unreached, poll_at, failure };
        pages.add_feeds_since(began);
        Ok(pages)
    }

    pub(crate) fn follow(self) -> Self {
        Self { poll_at: Some(Instant::now() + POLL_EVERY), ..self }
    }

    pub(crate) fn follows(&self) -> bool {
        self.poll_at.is_some()
    }

    /// Whether its shards answer as soon as they have something. It then waits for none to merge with another.
    fn is_live(&self) -> bool {
        S::WAITS && self.follows()
    }

    pub(crate) fn unreached(&self) -> Vec<u32> {
        self.unreached.iter().copied().collect()
    }

    pub(crate) fn is_ready(&self) -> bool {
        (self.awaited.is_empty() || self.is_live()) && !self.heads.is_empty()
    }

    /// Cancelling the wait loses nothing.
    pub(crate) async fn next(&mut self) -> Result<Option<S::Item>, ReadError> {
        loop {
            while let Some(answer) = self.inquiries.try_next() {
                self.take(answer);
            }
            self.failure.clone().map_or(Ok(()), Err)?;
            if self.poll_at.is_some_and(|at| at <= Instant::now()) {
                self.poll_at = Some(Instant::now() + POLL_EVERY);
                self.ask_all();
            }
            if self.is_ready() || self.awaited.is_empty() && !self.follows() {
                return Ok(self.pop());
            }
            let poll = self.poll_at.map_or_else(async_io::Timer::never, async_io::Timer::at);
            let polled = async {
                poll.await;
                None
            };
            if let Some(answer) = async { Some(self.inquiries.next().await) }.or(polled).await {
                self.take(answer);
            }
        }
    }

    /// Begins to read the shards that it has no feed of. Any answer may show that `apply` has added some.
    fn add_feeds(&mut self) {
        self.add_feeds_since(0);
    }

    fn add_feeds_since(&mut self, began: u64) {
        let known = self.inquiries.client().directory().cluster().shards.len() as u32;
        let all = self.only.map_or(0..known, |only| only.0..only.0 + 1);
        for shard in all.skip(self.feeds.len()).map(ShardId) {
            let (found, end) = (VecDeque::new(), self.cursor.marks(shard, S::RINGS.start));
            let page = Page { found, end, committed: [0; 2], has_more: true, is_behind: false };
            let feed = Feed {
                page,
                is_asking: false,
                was_early: false,
                freshness: Freshness::Current,
                at_call: None,
                overrun: Overrun::new(),
                began,
            };
            self.feeds.insert(shard, feed);
            self.awaited.insert(shard);
            self.ask(shard);
        }
    }

    fn ask_all(&mut self) {
        self.add_feeds();
        Vec::from_iter(self.feeds.keys().copied()).into_iter().for_each(|shard| self.ask(shard));
    }

    fn ask(&mut self, shard: ShardId) {
        let is_live = self.is_live();
        let is_early = self.source.since().is_some_and(|it| wall_time(SystemTime::now()) < it.time);
        // Until then a shard can only place the reader at its end, which is too soon.
        if is_early && self.follows() {
            return;
        }
        let Feed { page, is_asking, was_early, freshness, at_call, began, .. } =
            self.feeds.get_mut(&shard).expect("it has a feed");
        if page.found.is_empty() && !std::mem::replace(is_asking, true) {
            *was_early = is_early;
            self.inquiries.ask(
                shard,
                self.source.query(page.end, *began, at_call.is_some(), is_live && !page.has_more),
                *freshness,
            );
        }
    }

    fn take(&mut self, (shard, answer): (ShardId, Result<Reply, ReadError>)) {
        self.add_feeds();
        let feed = self.feeds.get_mut(&shard).expect("it was asked");
        (feed.is_asking, feed.page.has_more) = (false, false);
        self.awaited.remove(&shard);
        self.unreached.insert(shard.0);
        match answer {
            Ok(_) if feed.was_early && self.poll_at.is_some() => {
                self.unreached.remove(&shard.0);
                feed.page.has_more = true;
            }
            Ok(Reply { freshness, finding, .. }) => {
                let Some(mut page) = S::read(self.inquiries.client().directory(), shard, finding) else {
                    return;
                };
                if freshness != Freshness::Any {
                    self.unreached.remove(&shard.0);
                    feed.at_call = feed.at_call.or((!page.is_behind).then_some(page.committed));
                }
                if let Some(committed) = feed.at_call.filter(|_| self.poll_at.is_none()) {
                    page.end_at(&self.source, feed.page.end, committed);
                    if S::RINGS.len() == 1
                        && feed.overrun.sift(&mut page, committed[0], |it| self.source.subject(it))
                    {
                        let last = page.found.back().map(|(_, place, _)| [*place; 2]);
                        page.end = last.unwrap_or(self.cursor.marks(shard, S::RINGS.start));
                    }
                }
                feed.freshness = if page.is_behind { Freshness::Current } else { Freshness::Leader };
                let goes_back =
                    page.found.front().is_some_and(|it| it.1.mark.next < feed.page.end[0].mark.next);
                feed.began = if goes_back { 0 } else { feed.began.min(page.committed[0]) };
                feed.page = page;
                self.move_on(shard);
            }
            Err(ReadError::Silent(_)) => {}
            Err(ReadError::OldLayout) if self.follows() => {}
            Err(ReadError::Forbidden) => self.failure = Some(S::FORBIDDEN),
            Err(why) => self.failure = Some(why),
        }
    }

    fn pop(&mut self) -> Option<S::Item> {
        let (_, shard) = self.heads.pop_first()?;
        let (ring, mark, item) = self.feeds.get_mut(&shard)?.page.found.pop_front()?;
        self.cursor.set(shard, ring, mark);
        self.move_on(shard);
        Some(item)
    }

    fn move_on(&mut self, shard: ShardId) {
        let Feed { page, overrun, .. } = &self.feeds[&shard];
        if let Some((_, Bookmark { mark, .. }, _)) = page.found.front() {
            self.heads.insert((mark.at, shard));
            return;
        }
        if overrun.is_empty() {
            // Past what the filter has left out.
            S::RINGS.zip(page.end).for_each(|(ring, mark)| self.cursor.set(shard, ring, mark));
        }
        self.awaited.extend(page.has_more.then_some(shard));
        if page.has_more || self.is_live() {
            self.ask(shard);
        }
    }
}
