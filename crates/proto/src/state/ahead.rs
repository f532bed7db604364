//! What applying a change will touch, for the [cache](crate::cache).

use std::ops::Range;

use super::{Numbered, Op, PendingReport, State, Unsettled};
use crate::{
    cache::{AHEAD_MAX, Prefetch, fetch, fetch_counts},
    stream::{Slot, StreamKey},
    tables::window::Windows,
};

impl State {
    /// What a stream's arrivals or receipts will look at first.
    #[inline]
    pub(crate) fn prefetch_inbox(&self, stream: StreamKey) {
        self.inbox.prefetch(stream);
        self.added.heard_epochs.prefetch(stream);
    }

    pub(crate) fn prefetch(&self, op: &Op) {
        match op {
            Op::Floor { stream, .. } | Op::Admit { stream, .. } => self.inbox.prefetch_end(*stream),
            Op::Decide { first, count, .. } => self.inbox.prefetch_items(first.stream, first.seq, *count),
            Op::State { slot, part, delta, .. } => {
                if let Some(actor) = self.actors.get(slot) {
                    fetch(actor);
                    delta.borrowed().prefetch(&actor.saved[*part as usize]);
                }
            }
            Op::Timer { slot, key, .. } => {
                self.timers.get(&(*slot, *key)).into_iter().for_each(|timer| timer.payload.prefetch())
            }
            _ => {}
        }
    }
}

impl<T: Prefetch> Windows<StreamKey, T> {
    /// The items themselves, without waiting for any.
    pub(crate) fn prefetch_places(&self, stream: StreamKey, range: Range<u64>) {
        if let Some(window) = self.get(&stream) {
            let range = range.start..range.end.min(range.start.saturating_add(AHEAD_MAX as u64));
            window.near(range).for_each(fetch);
        }
    }

    pub(super) fn prefetch_items(&self, stream: StreamKey, first: u64, count: u32) {
        let range = first..first.saturating_add(u64::from(count).min(AHEAD_MAX as u64));
        if let Some(window) = self.get(&stream) {
            window.near(range).for_each(T::prefetch);
        }
    }
}

impl<K: Numbered, T> Windows<K, T> {
    pub(crate) fn prefetch_end(&self, key: K) {
        self.get(&key).into_iter().for_each(|window| window.items.prefetch_back());
    }
}

impl Prefetch for Slot {
    fn prefetch(&self) {
        if let Self::Pending { inbound, .. } = self {
            fetch_counts(&**inbound);
            inbound.message.payload.prefetch();
        }
    }
}

impl Prefetch for Unsettled {
    fn prefetch(&self) {
        self.outgoing.message.payload.prefetch();
    }
}

impl Prefetch for PendingReport {
    fn prefetch(&self) {
        self.payload.prefetch();
    }
}
