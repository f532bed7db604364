//! What a shard remembers of the times when none of its replicas ran.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::State;
use crate::{
    Moment, UpperTime,
    stream::{Inbound, MessageId, Slot},
};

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

impl State {
    pub(crate) fn outages(&self) -> Outages {
        self.added.outages.get(&()).copied().unwrap_or_default()
    }

    /// Gives waiting messages, from `first` on, new times of sending.
    pub(super) fn retime(&mut self, index: u64, first: MessageId, times: &[Option<Moment>]) {
        let range = first.seq..first.seq.saturating_add(times.len() as u64);
        self.inbox.edit(index, first.stream).replace(range, |seq, slot| {
            let Slot::Pending { ref inbound, arrival, index } = *slot else { return None };
            let mut inbound = Inbound::clone(inbound);
            inbound.message.sent = times[(seq - first.seq) as usize]?;
            Some(Slot::Pending { inbound: Arc::new(inbound), arrival, index })
        });
    }
}
