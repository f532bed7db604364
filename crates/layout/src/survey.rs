//! Finds out whether every shard has finished a version's step.
//!
//! Two of a shard's replicas must vouch for it, so that one with the step is left to lead if either fails.

use std::collections::BTreeMap;

use tidegate_proto::{Instant, NodeId, Peer, ShardId, Span};

use crate::{Errand, Mail, Version, Word};

const ASK_AGAIN_MIN: Span = Span::millis(100);
/// A larger cluster is asked less often.
const ASK_EACH_FOR: Span = Span::micros(500);

pub struct Survey {
    step: u32,
    nodes: Vec<NodeId>,
    /// Each with a replica that has vouched for it.
    unfinished: BTreeMap<ShardId, Option<NodeId>>,
    ask_at: Instant,
    /// Some node is at a later step. If that is a withdrawal, new shards never finish this one.
    pub is_overtaken: bool,
}

impl Survey {
    /// `None` if only the version's head was fetched.
    pub fn new(version: &Version) -> Option<Self> {
        Some(Self {
            step: version.head().step,
            nodes: version.head().in_service().collect(),
            unfinished: version.cluster()?.shards_in_service().map(|(shard, _)| (shard, None)).collect(),
            ask_at: Instant::LONG_AGO,
            is_overtaken: false,
        })
    }

    pub fn unfinished(&self) -> impl ExactSizeIterator<Item = ShardId> + '_ {
        self.unfinished.keys().copied()
    }

    pub(crate) fn next_wake(&self) -> Instant {
        self.ask_at
    }
}

impl Errand for Survey {
    fn hear(&mut self, _: Instant, from: NodeId, word: &Word) {
        let Word::Finished { step, shards } = word else { return };
        self.is_overtaken |= *step > self.step;
        for shard in shards.iter().filter(|_| *step >= self.step) {
            if self.unfinished.get_mut(shard).is_some_and(|first| *first.get_or_insert(from) != from) {
                self.unfinished.remove(shard);
            }
        }
    }

    fn advance(&mut self, now: Instant, mail: &mut Mail) {
        if self.ask_at <= now {
            self.ask_at = now + ASK_AGAIN_MIN.max(ASK_EACH_FOR * self.nodes.len() as i64);
            mail.extend(self.nodes.iter().map(|&node| (Peer::Node(node), Word::Survey)));
        }
    }
}
