//! What a reader of topics is given.

use std::time::SystemTime;

use serde::Serialize;
use serde_json::value::RawValue;
use tidegate_proto::{
    ActorId, ShardId, history as stored, name_hash,
    topics::{Bookmark, Published, RecordPage},
};

use super::RING;
use crate::{
    Directory, Message,
    history::{self, gap_id, name_of_actor, rfc3339, system_time},
};

/// A record, or word of some that the reader cannot be given. Its JSON is a line of `subscribe`.
#[derive(Clone, Debug, PartialEq)]
pub enum Item {
    /// What a turn has published.
    Record(Record),
    /// A break in one shard's records.
    Gap(Gap),
}

/// Where an item stands among its shard's.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Place {
    shard: ShardId,
    after: Bookmark,
}

impl Place {
    /// The shard whose records it is among.
    pub fn shard(&self) -> u32 {
        self.shard.0
    }

    /// It counts that shard's records and restores, from 1.
    pub fn number(&self) -> u64 {
        self.after.mark.next
    }

    /// On the wall clock of the node that led the shard.
    pub fn time(&self) -> SystemTime {
        system_time(self.after.mark.at)
    }

    /// No two records of a cluster share one. A cursor can [pass](super::Cursor::pass) it.
    pub fn id(&self) -> String {
        history::id(self.shard, RING, self.after)
    }
}

/// What a turn has [published](crate::Turn::publish).
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub struct Record {
    /// Where and when.
    pub place: Place,
    /// The name that it was published under.
    pub topic: String,
    /// Whose turn it was, such as `crane/0`.
    pub actor: String,
    /// The [`Message::NAME`] of its type.
    pub kind: String,
    /// Its fields.
    pub json: String,
}

impl Record {
    /// The message, if it is an `M`.
    pub fn message<M: Message>(&self) -> Option<M> {
        serde_json::from_str(&self.json).ok().filter(|message: &M| message.kind().0 == name_hash(&self.kind))
    }
}

/// A break in one shard's records.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Gap {
    /// Where the reader goes on.
    pub place: Place,
    cause: stored::Gap,
}

impl Gap {
    /// - `dropped`: records up to here had left the retention before the reader had them.
    /// - `rewritten`: the shard has lost the records after this place that the reader has had.
    /// - `restored`: the shard went on from an earlier state here, and later turns may be lost.
    pub fn reason(&self) -> &'static str {
        match self.cause {
            stored::Gap::Dropped(_) => "dropped",
            stored::Gap::Rewritten(_) => "rewritten",
            stored::Gap::Restored => "restored",
        }
    }

    /// How many records were dropped. They may be of any of the shard's topics.
    pub fn count(&self) -> Option<u64> {
        if let stored::Gap::Dropped(count) = self.cause { Some(count) } else { None }
    }
}

impl Item {
    pub(crate) fn all_of(
        names: &Directory,
        shard: ShardId,
        page: &RecordPage,
    ) -> impl Iterator<Item = (Bookmark, Self)> {
        page.iter().map(move |(mark, found)| {
            let place = Place { shard, after: mark };
            let item = match found {
                Ok((slot, Published { topic, kind, json })) => Self::Record(Record {
                    place,
                    topic: topic.into(),
                    actor: name_of_actor(names, ActorId { shard, slot }),
                    kind: kind.into(),
                    json: json.into(),
                }),
                Err(cause) => Self::Gap(Gap { place, cause }),
            };
            (mark, item)
        })
    }
}

impl Serialize for Item {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Line<'a> {
            id: String,
            #[serde(serialize_with = "rfc3339")]
            time: SystemTime,
            shard: u32,
            number: u64,
            #[serde(flatten)]
            body: Body<'a>,
        }
        #[derive(Serialize)]
        #[serde(tag = "event", rename_all = "lowercase")]
        enum Body<'a> {
            Record {
                topic: &'a str,
                actor: &'a str,
                kind: &'a str,
                message: &'a RawValue,
            },
            Gap {
                reason: &'a str,
                #[serde(skip_serializing_if = "Option::is_none")]
                count: Option<u64>,
            },
        }
        let (place, id, body) = match self {
            Self::Record(Record { place, topic, actor, kind, json }) => {
                let message = serde_json::from_str(json).map_err(serde::ser::Error::custom)?;
                (place, place.id(), Body::Record { topic, actor, kind, message })
            }
            Self::Gap(gap @ Gap { place, cause }) => {
                (place, gap_id(place.id(), *cause), Body::Gap { reason: gap.reason(), count: gap.count() })
            }
        };
        Line { id, time: place.time(), shard: place.shard(), number: place.number(), body }
            .serialize(serializer)
    }
}
