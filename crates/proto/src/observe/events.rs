//! Changes of leadership, recoveries and clock faults.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::{Instant, ShardId, Span};

const EVENTS_MAX: usize = 32;
/// A wrong clock contradicts with every packet.
const CLOCK_EVENT_EVERY: Span = Span::secs(1);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeEvent {
    /// Counts from 1 in each run of the node.
    pub number: u64,
    /// On the node's own clock.
    pub at: Instant,
    pub what: Happening,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Happening {
    /// Without a cause, the lead was handed over or the shard was starting.
    TookLead {
        shard: ShardId,
        cause: Option<TakeoverCause>,
    },
    LeftLead {
        shard: ShardId,
        willingly: bool,
    },
    Recovering {
        shard: ShardId,
    },
    Recovered {
        shard: ShardId,
        took: Span,
    },
    /// This many more packets showed that this clock and a peer's are over 200 ppm apart.
    ClockContradicted {
        times: u64,
    },
    /// Two peers contradict this node's clock, so it gives up its leads.
    ClockSuspect,
    ClockTrusted,
    /// A [`Trouble`](super::Trouble) has begun to stand.
    Troubled {
        name: String,
        detail: String,
    },
    /// It leads a shard whose machines wait for `tidegate release restart`.
    Holding {
        shard: ShardId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum TakeoverCause {
    LeaderSilent,
    StopWaiting,
}

#[derive(Debug, Default)]
pub(crate) struct Events {
    ring: VecDeque<NodeEvent>,
    /// The number of the last that the shell has taken.
    taken: u64,
    recovering: Vec<(ShardId, Instant)>,
    contradictions: u64,
    contradicted_at: Option<Instant>,
    clock_is_suspect: bool,
}

impl Events {
    pub(crate) fn push(&mut self, at: Instant, what: Happening) {
        let number = self.ring.back().map_or(0, |last| last.number) + 1;
        if self.ring.len() == EVENTS_MAX {
            self.ring.pop_front();
        }
        self.ring.push_back(NodeEvent { number, at, what });
    }

    pub(crate) fn latest(&self) -> Vec<NodeEvent> {
        self.ring.iter().cloned().collect()
    }

    pub(crate) fn poll(&mut self) -> Option<NodeEvent> {
        let next = self.ring.iter().rev().take_while(|event| event.number > self.taken).last().cloned()?;
        self.taken = next.number;
        Some(next)
    }

    pub(crate) fn watch_recovery(&mut self, now: Instant, shard: ShardId, is_recovering: bool) {
        match (self.recovering.iter().position(|(known, _)| *known == shard), is_recovering) {
            (None, true) => {
                self.recovering.push((shard, now));
                self.push(now, Happening::Recovering { shard });
            }
            (Some(at), false) => {
                let took = now - self.recovering.swap_remove(at).1;
                self.push(now, Happening::Recovered { shard, took });
            }
            _ => {}
        }
    }

    pub(crate) fn watch_clock(&mut self, now: Instant, contradictions: u64, is_suspect: bool) {
        let times = contradictions - self.contradictions;
        if times > 0 && self.contradicted_at.is_none_or(|at| now - at >= CLOCK_EVENT_EVERY) {
            (self.contradictions, self.contradicted_at) = (contradictions, Some(now));
            self.push(now, Happening::ClockContradicted { times });
        }
        if std::mem::replace(&mut self.clock_is_suspect, is_suspect) != is_suspect {
            self.push(now, if is_suspect { Happening::ClockSuspect } else { Happening::ClockTrusted });
        }
    }
}
