//! The commands that wait for one endpoint or sender. Finding the next does not pass over those that are held.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use crate::{
    Instant, Span, meter,
    stream::{Inbound, MessageId, Party},
};

/// A queue of at most this many commands is swept each time that one is taken.
const SHORT: usize = 64;

pub(super) type Item = (MessageId, Arc<Inbound>);

#[derive(Default)]
pub(super) struct Queue {
    /// In order of arrival. All came after those that are held.
    fresh: VecDeque<Item>,
    /// By sender, from the first that had to wait. Each has its place in the order of arrival. No line is empty.
    held: BTreeMap<(Party, u32), VecDeque<(u64, Item)>>,
    places: u64,
    sweep_at: Option<Instant>,
}

impl Queue {
    pub(super) fn is_empty(&self) -> bool {
        self.fresh.is_empty() && self.held.is_empty()
    }

    pub(super) fn push(&mut self, item: Item) {
        self.fresh.push_back(item);
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Item> {
        self.held.values().flatten().map(|(_, item)| item).chain(&self.fresh)
    }

    pub(super) fn retain(&mut self, mut keep: impl FnMut(&Item) -> bool) {
        meter::add(self.len());
        self.held.retain(|_, line| {
            line.retain(|(_, item)| keep(item));
            !line.is_empty()
        });
        self.fresh.retain(keep);
    }

    /// Whether to look at all of it now. For a long queue that is so only once in `every`.
    pub(super) fn take_sweep(&mut self, now: Instant, every: Span) -> bool {
        let is_due = self.sweep_at <= Some(now) || self.len() <= SHORT;
        if is_due {
            self.sweep_at = Some(now + every);
        }
        is_due
    }

    /// Takes the earliest that neither `waits`, nor is behind one of its sender's that does.
    pub(super) fn take(&mut self, waits: impl Fn(&Item) -> bool) -> Option<Item> {
        let ready = meter::walk(self.held.iter_mut()).filter(|(_, line)| !waits(&line[0].1));
        if let Some((&sender, line)) = ready.min_by_key(|(_, line)| line[0].0) {
            let (_, item) = line.pop_front()?;
            if line.is_empty() {
                self.held.remove(&sender);
            }
            return Some(item);
        }
        loop {
            let item = self.fresh.pop_front()?;
            let sender = (item.0.stream.party, item.1.message.sender);
            if !self.held.contains_key(&sender) && !waits(&item) {
                return Some(item);
            }
            self.places += 1;
            self.held.entry(sender).or_default().push_back((self.places, item));
        }
    }

    fn len(&self) -> usize {
        self.fresh.len() + self.held.values().map(VecDeque::len).sum::<usize>()
    }
}
