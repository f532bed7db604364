//! What a shard remembers of the times when none of its replicas ran.

use serde::{Deserialize, Serialize};

use crate::{Moment, UpperTime};

/// Each is the time of the last entry before the latest such outage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Outages {
    /// No replica ran on.
    pub full_stop: Option<Moment>,
    /// Nobody could say how long it lasted, so the upper clock jumped past every deadline.
    pub time_lost: Option<Moment>,
}

impl Outages {
    /// Whether the time since then has no upper bound.
    pub(crate) fn lost_time_since(&self, time: UpperTime) -> bool {
        self.time_lost.is_some_and(|last| time <= last.upper)
    }
}
