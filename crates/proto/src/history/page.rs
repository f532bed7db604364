//! Reads a shard's history on from a reader's place in it.

use serde::{Deserialize, Serialize};

use super::{Happened, Ring, WallTime};
use crate::Shown;

/// A place in one ring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RingMark {
    /// The number of the next record.
    pub next: u64,
    /// Of the record before. It tells that one from another with its number, in a history that was lost and rewritten.
    pub at: WallTime,
    /// The last that lies before that record.
    pub seam: Option<Seam>,
}

/// Where a ring went on after a restore or an accepted loss. A reader may have had other records from there on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seam {
    /// The number of the first new record.
    pub next: u64,
    /// It tells two restores of one backup apart.
    pub at: WallTime,
}

/// Which records to give. `None` allows all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Filter {
    pub slot: Option<u32>,
    pub since: Option<WallTime>,
    pub until: Option<WallTime>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    /// In the order of the log. Each has the reader's place after it.
    pub found: Vec<(Ring, RingMark, Found)>,
    /// Its place after all of them, and after what the filter left out.
    pub end: [RingMark; 2],
    pub has_more: bool,
    /// The reader has had more than this replica. Only a [current](crate::inquiry::Freshness::Current) one can say why.
    pub is_behind: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Found {
    Record(Box<Told>),
    Gap(Gap),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Gap {
    /// The ring has dropped this many records that the reader has not had.
    Dropped(u64),
    /// The shard no longer has what the reader last had: it was restored, or went on after a loss.
    /// It has the place that the reader had.
    Rewritten(RingMark),
    /// The shard was restored here, or went on after a loss. Only readers of topics are told.
    Restored,
}

/// A record, with what only the program can say of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Told {
    pub at: WallTime,
    pub slot: Option<u32>,
    /// `None` if a later release wrote it.
    pub what: Option<Happened>,
    pub shown: Option<Shown>,
}
