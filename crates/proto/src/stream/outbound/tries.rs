//! Which of a client's senders have repeated a message of another, by its id.
//!
//! A repeat has its place in its sender's order, so that sender's safety message must cancel the first try too. The shard
//! may never see the repeat. So the safety message says how far it reaches.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Outbound;
use crate::{
    SendId,
    stream::{Message, MessageId, Party, outflow::Told},
    wire::IdHash,
};

/// A shard, and an actor there.
type Target = (Party, u32);

#[derive(Default)]
pub(super) struct Tries {
    has_any: bool,
    /// Some may have ended since.
    by_id: FxHashMap<(Target, IdHash), SmallVec<[MessageId; 1]>>,
    /// Each send looks at the first two of those ids, and drops them if their tries have ended.
    order: VecDeque<(Target, IdHash)>,
    /// By sender, the other senders' tries that it has repeated.
    repeated: FxHashMap<(Target, u32), Vec<MessageId>>,
}

impl Outbound {
    /// The sender of a message that has no final outcome yet.
    fn open_sender(&self, id: MessageId) -> Option<u32> {
        self.flight(id).filter(|it| it.told != Told::Final).map(|it| it.message.sender)
    }

    /// A sender has tried this id at an actor. It is `posted` unless it was refused at once.
    pub(crate) fn note_try(&mut self, sender: u32, target: Target, id: &SendId, posted: Option<MessageId>) {
        let mut tries = std::mem::take(&mut self.tries);
        let is_open = |it: &MessageId| self.open_sender(*it).is_some();
        for _ in 0..2 {
            let Some(key) = tries.order.pop_front() else { break };
            if tries.by_id[&key].iter().any(is_open) {
                tries.order.push_back(key);
            } else {
                tries.by_id.remove(&key);
            }
        }
        let own = tries.by_id.entry((target, id.name)).or_insert_with(|| {
            tries.order.push_back((target, id.name));
            SmallVec::new()
        });
        own.retain(|it| is_open(it));
        for &other in own.iter().filter(|&&it| self.open_sender(it) != Some(sender)) {
            // Tidying only before a table would grow keeps the cost of each send constant.
            if tries.repeated.len() == tries.repeated.capacity() {
                tries.repeated.retain(|_, all| all.iter().any(is_open));
            }
            let all = tries.repeated.entry((target, sender)).or_default();
            if all.len() == all.capacity() {
                all.retain(is_open);
            }
            all.push(other);
        }
        own.extend(posted);
        self.tries = Tries { has_any: true, ..tries };
    }

    /// What a safety message to this party carries in place of an id.
    pub(crate) fn ids_cancelled_by(&self, party: Party, message: &Message) -> Option<SendId> {
        let repeated = self.tries.repeated.get(&((party, message.target), message.sender));
        match repeated.is_some_and(|all| all.iter().rev().any(|&it| self.open_sender(it).is_some())) {
            true => Some(SendId::OF_OTHER_SENDERS),
            false => self.tries.has_any.then_some(SendId::OF_OTHER_RUNS),
        }
    }
}
