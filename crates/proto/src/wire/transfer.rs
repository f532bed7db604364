//! What replicas say to each other about catching up.

use serde::{Deserialize, Serialize};

use super::Stamp;
use crate::{Blob, Instant, NodeId, Position, Priority, Term, replication::Ancestry};

/// What replicas say to each other about catching up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Transfer {
    /// The leader has no entries up to `base`, so the follower should fetch this.
    Offer {
        offered: Offered,
        base: u64,
        index_bytes: Option<u64>,
        ancestry: Ancestry,
    },
    WantsIndex(Edition),
    Fetch {
        edition: Edition,
        ticket: u64,
        offset: u64,
        bytes: u32,
    },
    /// If it `is_pressing`, the log that is kept for the follower grows faster than the fetch goes on.
    Chunk {
        edition: Edition,
        ticket: u64,
        offset: u64,
        bytes: Blob,
        is_pressing: bool,
    },
    /// Answers a fetch of what is not on offer any more.
    Withdrawn {
        edition: Edition,
        ticket: u64,
    },
    /// The leader sends entries only when it is asked.
    Behind,
    Pull {
        ticket: u64,
        bytes: u32,
    },
    /// Follows the entries. `largest` is about the least that an answer can hold, and `grown` is what
    /// has been logged since the last.
    Pulled {
        ticket: u64,
        largest: u32,
        grown: u32,
        is_behind: bool,
    },
    FollowerReport(FollowerReport),
}

impl Transfer {
    pub(crate) fn stamp_mut(&mut self) -> Option<&mut Stamp> {
        if let Self::Offer { offered, .. } = self { Some(&mut offered.stamp) } else { None }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Offered {
    pub edition: Edition,
    pub bytes: u64,
    pub term: Term,
    pub stamp: Stamp,
}

/// One encoding of a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Edition {
    pub source: NodeId,
    pub position: Position,
    /// On its source's clock.
    pub made: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FollowerReport {
    /// It is catching up, and will need the entries after this one.
    pub after: Option<u64>,
    pub fetches: Option<Edition>,
    pub is_stalled: bool,
    /// The lowest priority that its disk has room for.
    pub affords: Priority,
    /// Its disk is too full for some work, which waiting will not mend.
    pub is_short_of_space: bool,
    /// Its disk is too full for it to keep up or to catch up.
    pub lacks_room: bool,
    /// Its disk is so far behind that more entries would take it past its bounds.
    pub is_swamped: bool,
}

impl FollowerReport {
    pub(crate) const WELL: Self = Self {
        after: None,
        fetches: None,
        is_stalled: false,
        affords: Priority::Bulk,
        is_short_of_space: false,
        lacks_room: false,
        is_swamped: false,
    };
}
