//! How far each end of a stream between shards has got, which shows whether one end has lost turns.
//!
//! A sender settles a message on its receiver's committed word, or gives it up. So at any one moment, a receiver has
//! decided every message that its sender has settled and not given up.

use std::{collections::BTreeSet, ops::Range};

use serde::{Deserialize, Serialize};

use super::{Fact, State};
use crate::{
    stream::{Party, StreamKey},
    wire::Sent,
};

/// A stream as its receiver has it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Received {
    /// The first number with no outcome.
    pub undecided: u64,
    pub end: u64,
}

impl Received {
    /// Whether the sender has had an outcome that this does not account for.
    pub(crate) fn lacks(self, sent: &Sent) -> bool {
        self.end < sent.answered && !sent.given_up.contains(&self.end)
            || (sent.given_up.end..sent.floor).contains(&self.undecided)
    }
}

/// Of the two streams that a shard has with another on one track.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// As they were when the shard last went back, since later messages would hide a difference.
    pub sent: Sent,
    pub received: Received,
    /// As it was when a floor first passed a number with no outcome, since then.
    pub passed: Option<Received>,
    pub given_up: Range<u64>,
}

/// What a shard has no record of, though another has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Lack {
    Deliveries,
    Sends,
    /// It went on from a copied directory, so other shards may be of other moments. It names itself.
    Cut,
}

impl State {
    pub(crate) fn tally(&self, stream: StreamKey) -> Tally {
        self.added.tallies.get(&stream).cloned().unwrap_or_default()
    }

    pub(crate) fn received(&self, stream: StreamKey) -> Received {
        let Some(inbox) = self.inbox.get(&stream) else { return Received::default() };
        let undecided = inbox.iter().find(|(_, slot)| !slot.is_done()).map_or(inbox.end(), |(seq, _)| seq);
        Received { undecided, end: inbox.end() }
    }

    pub(crate) fn sent(&self, stream: StreamKey) -> Sent {
        let Some(outbox) = self.outbox.get(&stream) else { return Sent::default() };
        let is_settled = |&seq: &u64| !matches!(outbox.get(seq), Some(Some(_)));
        let settled = (0..outbox.end()).rfind(is_settled).map_or(0, |seq| seq + 1);
        let given_up = self.tally(stream).given_up;
        let answered = if settled <= given_up.end { given_up.start } else { settled };
        Sent { floor: outbox.first(), answered, given_up }
    }

    /// Comes before the messages below `end` are settled without their receiver's word.
    pub(super) fn give_up(&mut self, index: u64, stream: StreamKey, end: u64) {
        let Sent { answered, given_up, .. } = self.sent(stream);
        let given_up = answered..end.max(given_up.end).max(answered);
        self.added.tallies.set(index, stream, Some(Tally { given_up, ..self.tally(stream) }));
    }

    pub(super) fn tally_passed(&mut self, index: u64, stream: StreamKey) {
        let tally = Tally { passed: Some(self.received(stream)), ..self.tally(stream) };
        self.added.tallies.set(index, stream, Some(tally));
    }

    pub(super) fn tally_all(&mut self, index: u64) {
        for stream in BTreeSet::from_iter(self.inbox.keys().chain(self.outbox.keys()).copied()) {
            let Party::Shard(other) = stream.party else { continue };
            let (mut tally, received) = (self.tally(stream), self.received(stream));
            tally.sent = self.sent(stream);
            // A second election can log one loss again, before the other shard has answered.
            if !self.added.set_facts.contains_key(&Fact::Untold(other)) {
                (tally.received, tally.passed) = (received, None);
            } else if tally.received.end != received.end {
                tally.received = received;
            }
            self.added.tallies.set(index, stream, Some(tally));
        }
    }
}
