//! Reads the shards' histories a page at a time, and merges them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, Instant, SystemTime},
};

use futures_lite::{FutureExt, future::block_on};
use tidegate_proto::{
    ShardId,
    history::{self as stored, Found, Ring, RingMark},
    inquiry::{Finding, Freshness, Reply, Topic},
    name_hash,
};

use super::{Cursor, Event, Filter, system_time, wall_time};
use crate::{Client, ReadError, client::Inquiries, millis};

const POLL_EVERY: Duration = millis(250);

struct Feed {
    /// Its place after all that it has fetched.
    end: [RingMark; 2],
    fetched: VecDeque<(Ring, RingMark, Found)>,
    has_more: bool,
    is_asking: bool,
    freshness: Freshness,
}

/// The events after a cursor. Those of one shard, and so of one actor, come in the order of its log. Shards are
/// merged by time, as far as their events are known at once.
pub struct History {
    inquiries: Inquiries,
    filter: stored::Filter,
    cursor: Cursor,
    feeds: BTreeMap<ShardId, Feed>,
    /// The first event of each feed that has one.
    heads: BTreeSet<(SystemTime, ShardId)>,
    /// Feeds whose next event may come before those.
    awaited: BTreeSet<ShardId>,
    unreached: BTreeSet<u32>,
    /// If it follows: when to ask all again.
    poll_at: Option<Instant>,
    failure: Option<ReadError>,
}

impl Client {
    /// Begins to read the history, up to the present unless it is to [follow](History::follow).
    pub fn history(&self, filter: &Filter, after: Cursor) -> Result<History, ReadError> {
        let actor = filter.actor.as_deref().map(|name| self.directory().any_actor(name)).transpose()?;
        let cursor = after.bind(name_hash(self.cluster_name()))?;
        let all = (0..self.directory().cluster().shards.len() as u32).map(ShardId);
        let shards: BTreeSet<_> =
            all.filter(|&shard| actor.is_none_or(|actor| actor.shard == shard)).collect();
        let feed = |shard| Feed {
            end: cursor.marks(shard),
            fetched: VecDeque::new(),
            has_more: true,
            is_asking: false,
            freshness: Freshness::Current,
        };
        let [since, until] = [filter.since, filter.until].map(|time| time.map(wall_time));
        let mut history = History {
            inquiries: Inquiries::new(self),
            filter: stored::Filter { slot: actor.map(|actor| actor.slot), since, until },
            feeds: shards.iter().map(|&shard| (shard, feed(shard))).collect(),
            cursor,
            heads: BTreeSet::new(),
            awaited: shards,
            unreached: BTreeSet::new(),
            poll_at: None,
            failure: None,
        };
        history.ask_all();
        Ok(history)
    }
}

impl History {
    /// Makes it wait for further events, and never end. It asks four times a second, and outlasts any outage.
    #[must_use]
    pub fn follow(self) -> Self {
        Self { poll_at: Some(Instant::now() + POLL_EVERY), ..self }
    }

    /// The place after the last event that [`next`](Self::next) has given.
    pub fn cursor(&self) -> &Cursor {
        &self.cursor
    }

    /// The shards whose leaders did not answer when last asked. Their latest events may be missing, but are not skipped.
    pub fn unreached(&self) -> Vec<u32> {
        self.unreached.iter().copied().collect()
    }

    /// Whether [`next`](Self::next) has an event without waiting.
    pub fn is_ready(&self) -> bool {
        self.awaited.is_empty() && !self.heads.is_empty()
    }

    /// Cancelling the wait loses nothing.
    pub async fn next(&mut self) -> Result<Option<Event>, ReadError> {
        loop {
            while let Some(answer) = self.inquiries.try_next() {
                self.take(answer);
            }
            self.failure.clone().map_or(Ok(()), Err)?;
            if self.poll_at.is_some_and(|at| at <= Instant::now()) {
                self.poll_at = Some(Instant::now() + POLL_EVERY);
                self.ask_all();
            }
            if self.is_ready() || self.awaited.is_empty() && self.poll_at.is_none() {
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

    /// Blocks for [`next`](Self::next).
    pub fn blocking_next(&mut self) -> Result<Option<Event>, ReadError> {
        block_on(self.next())
    }

    fn ask_all(&mut self) {
        for (&shard, feed) in &mut self.feeds {
            feed.ask(&self.inquiries, shard, self.filter);
        }
    }

    fn take(&mut self, (shard, answer): (ShardId, Result<Reply, ReadError>)) {
        let feed = self.feeds.get_mut(&shard).expect("it was asked");
        (feed.is_asking, feed.has_more) = (false, false);
        self.awaited.remove(&shard);
        self.unreached.insert(shard.0);
        match answer {
            Ok(Reply { freshness, finding: Finding::History(page), .. }) => {
                if freshness != Freshness::Any {
                    self.unreached.remove(&shard.0);
                }
                (feed.end, feed.fetched, feed.has_more) = (page.end, page.found.into(), page.has_more);
                feed.freshness = if page.is_behind { Freshness::Current } else { Freshness::Leader };
                self.move_on(shard);
            }
            Ok(_) | Err(ReadError::Silent(_)) => {}
            Err(why) => self.failure = Some(why),
        }
    }

    fn pop(&mut self) -> Option<Event> {
        let (_, shard) = self.heads.pop_first()?;
        let (ring, mark, found) = self.feeds.get_mut(&shard)?.fetched.pop_front()?;
        self.cursor.set(shard, ring, mark);
        self.move_on(shard);
        Some(Event::new(self.inquiries.client().directory(), shard, (ring, mark, found)))
    }

    fn move_on(&mut self, shard: ShardId) {
        let feed = self.feeds.get_mut(&shard).expect("it has a feed");
        if let Some((_, mark, _)) = feed.fetched.front() {
            self.heads.insert((system_time(mark.at), shard));
            return;
        }
        // Past what the filter has left out.
        Ring::ALL.into_iter().zip(feed.end).for_each(|(ring, mark)| self.cursor.set(shard, ring, mark));
        if feed.has_more {
            self.awaited.insert(shard);
            feed.ask(&self.inquiries, shard, self.filter);
        }
    }
}

impl Feed {
    fn ask(&mut self, inquiries: &Inquiries, shard: ShardId, filter: stored::Filter) {
        if self.fetched.is_empty() && !std::mem::replace(&mut self.is_asking, true) {
            inquiries.ask(shard, Topic::History { from: self.end, filter }, self.freshness);
        }
    }
}
