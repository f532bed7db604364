//! What a shard remembers of the times when none of its replicas ran.

use serde::{Deserialize, Serialize};

use super::Message;
use crate::{Moment, Span, UpperTime};

/// Each is the time of the last entry before the latest such outage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outages {
    /// No replica ran on.
    pub full_stop: Option<Moment>,
    /// Nobody could say how long it lasted, so the upper clock jumped past every deadline.
    pub time_lost: Option<Moment>,
}

impl Outages {
    /// Whether it may have had time left when that was lost, and nobody has said how much.
    pub fn cost_it_its_time(&self, message: &Message) -> bool {
        self.lost_time_since(message.sent.upper)
            && self.time_lost.is_some_and(|last| last.lower < message.expired())
    }

    /// The most that has passed since then, or the least if there is no most.
    pub fn time_taken(&self, since: Moment, now: Moment) -> Span {
        if self.lost_time_since(since.upper) {
            now.since(since).least.max(Span::ZERO)
        } else {
            now.since(since).most
        }
    }

    /// Whether the time since then has no upper bound.
    pub fn lost_time_since(&self, time: UpperTime) -> bool {
        self.time_lost.is_some_and(|last| time <= last.upper)
    }
}
