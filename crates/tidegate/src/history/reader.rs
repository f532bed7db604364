//! Reads the shards' histories.

use std::ops::Range;

use futures_lite::future::block_on;
use tidegate_proto::{
    ShardId, history as stored,
    inquiry::{Finding, Query},
};

use super::{
    Cursor, Event, Filter,
    pages::{Marks, Page, Pages, Source},
};
use crate::{Client, Directory, ReadError};

impl Source for stored::Filter {
    type Item = Event;
    const RINGS: Range<u8> = 0..2;
    const WAITS: bool = false;
    const FORBIDDEN: ReadError = ReadError::Forbidden;

    fn query(&self, from: Marks, _: u64, is_placed: bool, _: bool) -> Query {
        Query::History {
            from: from.map(|it| it.mark),
            filter: Self { since: self.since.filter(|_| !is_placed), ..*self },
        }
    }

    fn since(&self) -> Option<stored::Since> {
        self.since
    }

    fn read(names: &Directory, shard: ShardId, finding: Finding) -> Option<Page<Event>> {
        let Finding::History(stored::Page { found, end, committed, has_more, is_behind }) = finding else {
            return None;
        };
        let found =
            found.into_iter().map(|it| (it.0 as u8, it.1.into(), Event::new(names, shard, it))).collect();
        Some(Page { found, end: end.map(Into::into), committed, has_more, is_behind })
    }

    fn outlasts_call(&self, event: &Event) -> bool {
        event.event == "gap"
    }
}

/// The events after a cursor. Those of one shard, and so of one actor, come in the order of its log. Shards are
/// merged by time, as far as their events are known at once.
pub struct History(pub(crate) Pages<stored::Filter>);

impl Client {
    /// Begins to read the history, up to the present unless it is to [follow](History::follow).
    pub fn history(&self, filter: &Filter, after: Cursor) -> Result<History, ReadError> {
        let (only, filter) = filter.resolve(self)?;
        Pages::new(self, filter, only, after).map(History)
    }
}

impl History {
    /// Makes it wait for further events, and never end. It asks four times a second, and outlasts any outage.
    #[must_use]
    pub fn follow(self) -> Self {
        Self(self.0.follow())
    }

    /// The place after the last event that [`next`](Self::next) has given.
    pub fn cursor(&self) -> &Cursor {
        &self.0.cursor
    }

    /// The shards whose leaders did not answer when last asked. Their latest events may be missing, but are not skipped.
    pub fn unreached(&self) -> Vec<u32> {
        self.0.unreached()
    }

    /// Whether [`next`](Self::next) has an event without waiting.
    pub fn is_ready(&self) -> bool {
        self.0.is_ready()
    }

    /// Cancelling the wait loses nothing.
    pub async fn next(&mut self) -> Result<Option<Event>, ReadError> {
        self.0.next().await
    }

    /// Blocks for [`next`](Self::next).
    pub fn blocking_next(&mut self) -> Result<Option<Event>, ReadError> {
        block_on(self.next())
    }
}
