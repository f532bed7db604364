//! What a shard remembers of the times when none of its replicas ran.

pub(crate) use crate::wire::Outages;
use std::sync::Arc;

use super::State;
use crate::{
    Moment,
    stream::{Inbound, MessageId, Slot},
};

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
