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
    /// Only until the shard has given the reader a place.
    pub since: Option<Since>,
    pub until: Option<WallTime>,
}

/// Where a reader begins: at a shard's first record from this time on, or at its end. Whatever follows in the log is
/// later, so the reader gets it whichever time its leader's clock has shown.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Since {
    pub time: WallTime,
    /// By the reader's clock.
    pub asked_at: WallTime,
}

impl Since {
    /// Of a record from a clock that is further ahead of the reader's, only its place in the log says anything.
    const AHEAD_MAX: WallTime = 60_000_000;

    pub(crate) fn is_reached_at(self, at: WallTime) -> bool {
        (self.time..=self.asked_at.saturating_add(Self::AHEAD_MAX)).contains(&at)
    }

    /// The number of the record that it begins at, among these in the log's order.
    pub(crate) fn find(self, records: impl Iterator<Item = (u64, WallTime)>) -> Option<u64> {
        let mut first = None;
        for (number, at) in records {
            first = first.or(Some(number)).filter(|_| self.time <= at);
            if self.is_reached_at(at) {
                break;
            }
        }
        first
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    /// In the order of the log. Each has the reader's place after it.
    pub found: Vec<(Ring, RingMark, Found)>,
    /// Its place after all of them, and after what the filter left out.
    pub end: [RingMark; 2],
    /// How many records each ring has committed, if any came after the reader's place.
    pub committed: [u64; 2],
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
