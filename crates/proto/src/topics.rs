//! What turns publish for readers outside the cluster.
//!
//! A *record* is one of its turn's changes, so it counts exactly if the turn does. A shard numbers the records of all
//! its topics together, and readers [inquire](crate::inquiry) from their places among those. The newest lie in one ring,
//! like those of the [history](crate::history). Older ones are sorted by topic, and kept in [files](TopicFile). A record
//! holds JSON, so serving it runs none of the program's code, and it outlives the type that it was made from.

use serde::{Deserialize, Serialize};

pub(crate) use crate::topic_files::{CopyWord, FileWord, OnDisk, Survey, Tended};
use crate::{
    Blob, Turn, codec,
    history::{Filter, Gap, RingMark},
    program::Effect,
};
pub use crate::{
    disk::{TopicDisk, TopicFile},
    topic_names::{BadTopic, check_name, check_pattern, matches},
};

/// The most JSON that one record may have.
pub const RECORD_BYTES_MAX: usize = 1 << 20;
/// The most patterns that one reader may have.
pub const PATTERNS_MAX: usize = 32;

/// What an actor has published.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Published<'a> {
    /// First, so that it can be read without the rest.
    pub topic: &'a str,
    pub kind: &'a str,
    pub json: &'a str,
}

impl<'a> Published<'a> {
    /// Adds it to a turn's changes. Readers see it once that turn counts.
    pub fn publish_in(self, turn: &mut Turn<'_>) {
        turn.effects.push(Effect::Publish(codec::exactly(&self)));
    }

    pub(crate) fn topic_of(encoded: &'a [u8]) -> &'a str {
        codec::Reader::new(encoded).read().unwrap_or_default()
    }
}

/// Which records a reader is given.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wanted {
    pub patterns: Vec<String>,
    pub filter: Filter,
    /// Leaves out each record that a later one of its actor and topic has replaced.
    pub latest_only: bool,
    /// With that, the latest records of retired actors may be left out below this number. A new reader is given how
    /// things stand, and not every actor that there has been.
    pub retired_from: u64,
}

/// What follows one restore of a shard. The default is what precedes all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    pub tag: u32,
    /// The tag of the branch that it was restored from, and the number of that one's records which it shares.
    pub parent: u32,
    pub shared: u64,
}

/// A reader's place. In the history it has no branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    pub mark: RingMark,
    pub branch: Branch,
}

impl From<RingMark> for Bookmark {
    fn from(mark: RingMark) -> Self {
        Self { mark, branch: Branch::default() }
    }
}

/// A reader's request to one shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PageRequest {
    /// Tells a client's readers apart. Each has one request at a time.
    pub reader: u64,
    pub wanted: Wanted,
    pub from: Bookmark,
    /// The shard answers on a tick, once it has something to give or half a second has passed.
    pub waits: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecordPage {
    /// For each, the reader's place after it, and then a gap, or an actor's slot and its encoded record.
    pub(crate) found: Blob,
    /// Its place after all of them, and after what it did not want.
    pub end: Bookmark,
    /// How many records the shard has committed.
    pub committed: u64,
    pub has_more: bool,
    /// The reader has had more than this replica. Only a [current](crate::inquiry::Freshness::Current) one can say why.
    pub is_behind: bool,
}

impl RecordPage {
    /// In the order of the log. Each has the reader's place after it, and a record its actor's slot.
    pub fn iter(&self) -> impl Iterator<Item = (Bookmark, Result<(u32, Published<'_>), Gap>)> {
        let mut reader = codec::Reader::new(&self.found);
        std::iter::from_fn(move || reader.read().ok())
    }
}
