//! Reading what actors [publish](crate::Turn::publish).
//!
//! ```no_run
//! use tidegate::{Client, topics::{Cursor, Item, Selection}};
//!
//! let client = Client::open("cluster.toml", "keys/office.key")?;
//! let cursor: Cursor = std::fs::read_to_string("cursor").unwrap_or_default().parse()?;
//! let mut moves = client.subscribe(&Selection::of(["moves/*"]), cursor)?;
//! while let Some(item) = moves.blocking_next()? {
//!     match item {
//!         Item::Record(record) => println!("{}: {}", record.actor, record.json),
//!         Item::Gap(gap) => eprintln!("records were {}", gap.reason()),
//!     }
//!     // To have each record exactly once, store it and this in one transaction.
//!     std::fs::write("cursor", moves.cursor().to_string())?;
//! }
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod item;

use std::{
    ops::Range,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::SystemTime,
};

use futures_lite::future::block_on;
use tidegate_proto::{
    ShardId,
    inquiry::{Finding, Query},
    topics::{PATTERNS_MAX, PageRequest, Wanted, check_pattern},
};

pub use self::item::{Gap, Item, Place, Record};
pub use crate::history::Cursor;
use crate::{
    Client, Directory, ReadError,
    history::{
        Filter,
        overrun::Subject,
        pages::{Marks, Page, Pages, Source},
    },
};

/// What cursors call the ring of a shard's records.
const RING: u8 = 2;

/// Which records to read.
#[derive(Clone, Debug)]
#[must_use]
pub struct Selection {
    patterns: Vec<String>,
    filter: Filter,
    latest_only: bool,
    follows: bool,
}

impl Selection {
    /// Every record of the topics with these names, now and from now on. In a name, `*` stands for any text.
    pub fn of(patterns: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let patterns = patterns.into_iter().map(Into::into).collect();
        Self { patterns, filter: Filter::default(), latest_only: false, follows: true }
    }

    /// Leaves out each record that a later one of its actor and topic has replaced. So a reader begins with how
    /// things stand, and skips ahead if it falls behind.
    pub fn latest(self, latest_only: bool) -> Self {
        Self { latest_only, ..self }
    }

    /// With `false`, the reader ends at the present.
    pub fn follow(self, follows: bool) -> Self {
        Self { follows, ..self }
    }

    /// Only the records of this actor, such as `crane/0`. Then only its shard is asked.
    pub fn actor<'a>(mut self, name: impl Into<Option<&'a str>>) -> Self {
        self.filter.actor = name.into().map(Into::into);
        self
    }

    /// Begins at each shard's first record from this time on, by the nodes' wall clocks. All that follow come too, whatever
    /// their times.
    pub fn since(mut self, time: impl Into<Option<SystemTime>>) -> Self {
        self.filter.since = time.into();
        self
    }

    pub(crate) fn check(&self) -> Result<(), ReadError> {
        match self.patterns.len() {
            1..=PATTERNS_MAX => {
                self.patterns.iter().try_for_each(|it| check_pattern(it)).map_err(|it| it.to_string())
            }
            count => Err(format!("give 1 to {PATTERNS_MAX} topics or patterns, not {count}")),
        }
        .map_err(ReadError::Pattern)
    }
}

/// One reader, among all of its process.
pub(crate) struct Reader {
    number: u64,
    wanted: Wanted,
}

impl Source for Reader {
    type Item = Item;
    const RINGS: Range<u8> = RING..RING + 1;
    const WAITS: bool = true;
    const FORBIDDEN: ReadError = ReadError::TopicForbidden;

    fn query(&self, [from, _]: Marks, began: u64, is_placed: bool, waits: bool) -> Query {
        let mut wanted = Wanted { retired_from: began, ..self.wanted.clone() };
        wanted.filter.since.take_if(|_| is_placed);
        Query::Records(Box::new(PageRequest { reader: self.number, wanted, from, waits }))
    }

    fn since(&self) -> Option<tidegate_proto::history::Since> {
        self.wanted.filter.since
    }

    fn read(names: &Directory, shard: ShardId, finding: Finding) -> Option<Page<Item>> {
        let Finding::Records(page) = finding else { return None };
        let found = Item::all_of(names, shard, &page).map(|(mark, item)| (RING, mark, item)).collect();
        Some(Page {
            found,
            end: [page.end; 2],
            committed: [page.committed; 2],
            has_more: page.has_more,
            is_behind: page.is_behind,
        })
    }

    /// A gap may stand for earlier records, and so may one that has replaced its actor's latest.
    fn outlasts_call(&self, item: &Item) -> bool {
        self.wanted.latest_only || matches!(item, Item::Gap(_))
    }

    fn subject(&self, item: &Item) -> Option<Subject> {
        let Item::Record(record) = item else { return None };
        self.wanted.latest_only.then(|| (record.actor.clone(), record.topic.clone()))
    }
}

/// The records after a cursor. Those of one shard, and so of one actor, come in the order in which they were published.
/// It outlasts any outage, and fetches no more than a page of each shard ahead of its program.
pub struct Subscription(pub(crate) Pages<Reader>);

impl Client {
    /// Begins to read topics. The default cursor is before the oldest record.
    pub fn subscribe(&self, selection: &Selection, after: Cursor) -> Result<Subscription, ReadError> {
        static READERS: AtomicU64 = AtomicU64::new(0);
        selection.check()?;
        let (only, filter) = selection.filter.resolve(self)?;
        let wanted = Wanted {
            patterns: selection.patterns.clone(),
            filter,
            latest_only: selection.latest_only,
            retired_from: 0,
        };
        let pages = Pages::new(self, Reader { number: READERS.fetch_add(1, Relaxed), wanted }, only, after)?;
        Ok(Subscription(if selection.follows { pages.follow() } else { pages }))
    }
}

impl Subscription {
    /// The place after the last item that [`next`](Self::next) has given.
    pub fn cursor(&self) -> &Cursor {
        &self.0.cursor
    }

    /// The shards whose leaders did not answer when last asked. Their latest records may be late, but are not skipped.
    pub fn unreached(&self) -> Vec<u32> {
        self.0.unreached()
    }

    /// Whether [`next`](Self::next) has an item without waiting. When it has none is a good time to commit a batch.
    pub fn is_ready(&self) -> bool {
        self.0.is_ready()
    }

    /// `None` only if it does not [follow](Selection::follow). Cancelling the wait loses nothing.
    pub async fn next(&mut self) -> Result<Option<Item>, ReadError> {
        self.0.next().await
    }

    /// Blocks for [`next`](Self::next).
    pub fn blocking_next(&mut self) -> Result<Option<Item>, ReadError> {
        block_on(self.next())
    }
}
