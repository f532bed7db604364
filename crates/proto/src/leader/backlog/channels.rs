//! Which of a party's inherited messages each sender has for each actor.
//!
//! Reading a message costs far less than scheduling it, so a new leader soon knows what a new message must follow.

use rustc_hash::FxHashMap;

use super::Streams;
use crate::{
    state::State,
    stream::{Message, MessageId, Slot},
};

/// The most that are put on the schedule out of turn, for one new message.
pub(super) const LENGTH_MAX: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Channels {
    unread: Streams,
    /// By sender and target, with their numbers of arrival. Each list ends once it is too long.
    read: FxHashMap<(u32, u32), Vec<(u64, MessageId)>>,
}

impl Channels {
    pub(super) fn add(&mut self, streams: &Streams) {
        self.unread.extend(streams.iter().filter(|(stream, _)| !stream.track.is_safety()).cloned());
    }

    /// No fewer than the slots that are still to be read.
    pub(super) fn unread(&self) -> u64 {
        self.unread.iter().map(|(_, range)| range.end - range.start).sum()
    }

    /// Gives what is left of its allowance of slots.
    pub(super) fn read(&mut self, state: &State, mut left: usize) -> usize {
        while let Some((stream, range)) = self.unread.pop() {
            for (seq, slot) in state.inbox.get(&stream).into_iter().flat_map(|it| it.range(range.clone())) {
                if left == 0 {
                    self.unread.push((stream, seq..range.end));
                    return 0;
                }
                left -= 1;
                if let Slot::Pending { inbound, arrival, .. } = slot {
                    let list = self.read.entry((inbound.message.sender, inbound.message.target)).or_default();
                    if list.len() <= LENGTH_MAX {
                        list.push((*arrival, MessageId { stream, seq }));
                    }
                }
            }
        }
        left
    }

    /// Those of this message's sender and target that arrived `before`, in order, unless they are unknown or over `most`.
    pub(super) fn take(&mut self, message: &Message, before: u64, most: usize) -> Option<Vec<MessageId>> {
        let key = (message.sender, message.target);
        if !self.unread.is_empty() || self.read.get(&key).is_some_and(|it| it.len() > most.min(LENGTH_MAX)) {
            return None;
        }
        let Some(list) = self.read.get_mut(&key) else { return Some(Vec::new()) };
        list.sort_unstable();
        Some(list.drain(..list.partition_point(|it| it.0 < before)).map(|(_, id)| id).collect())
    }
}
