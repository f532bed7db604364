//! Sends that count with their turn, and are too many to put in outboxes in one step. Each actor's lists are a queue.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Author, State, sends::LatchSends};
use crate::{Address, Blob, UpperTime, cache::Prefetch};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SendList {
    pub author: Author,
    pub bytes: Blob,
    pub read: Bookmark,
    /// The earliest deadline of its letters.
    pub due: UpperTime,
    /// Its letters, counted on from those of the list before it.
    letters: std::ops::Range<u64>,
    /// What its actor's safety turns had sent, if the actor has retired since.
    last_latch_sends: Option<Arc<LatchSends>>,
}

/// How far a list has been sent.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Bookmark {
    /// Where the next entry begins, and how many of that one's letters have been.
    pub bytes: usize,
    pub of_entry: usize,
    pub letters: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SendListChange {
    Add {
        slot: u32,
        author: Author,
        bytes: Blob,
        letters: u64,
        due: UpperTime,
    },
    /// The same entry has sent the actor's first list up to here.
    Read {
        slot: u32,
        read: Bookmark,
    },
}

impl Prefetch for SendList {
    fn prefetch(&self) {}
}

impl SendList {
    /// What [`State::is_overtaken`] would say, if its actor had not retired.
    pub(crate) fn is_overtaken(&self, to: Address) -> bool {
        matches!((self.author, &self.last_latch_sends), (Author::Body { saw }, Some(sends)) if sends.since(saw, to))
    }
}

impl State {
    pub(super) fn apply_send_list(&mut self, index: u64, change: &SendListChange) {
        let lists = &mut self.added.send_lists;
        match *change {
            SendListChange::Add { slot, author, ref bytes, letters, due } => {
                let before =
                    lists.item(slot, lists.end(slot).wrapping_sub(1)).map_or(0, |last| last.letters.end);
                let (bytes, letters) = (bytes.clone(), before..before.saturating_add(letters));
                let list = SendList {
                    author,
                    bytes,
                    read: Bookmark::default(),
                    due,
                    letters,
                    last_latch_sends: None,
                };
                lists.edit(index, slot).push(list);
            }
            SendListChange::Read { slot, read } => {
                let mut own = lists.edit(index, slot);
                own.replace(own.base..own.base + 1, |_, list| Some(SendList { read, ..list.clone() }));
                own.pop_while(|_, list| list.read.bytes >= list.bytes.len());
                if own.is_empty() {
                    lists.remove(index, slot);
                }
            }
        }
    }

    /// Call it before an actor is removed.
    pub(super) fn bequeath_send_lists(&mut self, index: u64, slot: u32) {
        let sends = self.actors.get(&slot).and_then(|actor| actor.latch_sends.clone());
        if sends.is_some() && self.added.send_lists.contains_key(&slot) {
            let with = |list: &SendList| SendList { last_latch_sends: sends.clone(), ..list.clone() };
            self.added.send_lists.edit(index, slot).replace(0..u64::MAX, |_, list| Some(with(list)));
        }
    }

    /// How many letters an actor has in lists.
    pub(crate) fn listed_letters(&self, slot: u32) -> u64 {
        let Some(own) = self.added.send_lists.get(&slot) else { return 0 };
        let ends = own.get(own.base).zip(own.get(own.end().wrapping_sub(1)));
        ends.map_or(0, |(first, last)| {
            (last.letters.end - first.letters.start).saturating_sub(first.read.letters)
        })
    }
}
