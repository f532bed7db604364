//! Tells two messages apart that were given the same number.
//!
//! A shard that is restored from a backup numbers its messages from where the backup ended, and their receiver
//! may have seen those numbers since. So each leader draws an *epoch*, which marks the messages that it makes.
//! The receiver logs the epoch of what it takes and names it in its receipts, and a sender believes an outcome
//! only if the epoch is its message's. If it is another, that number was taken, and the message never ran.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Run;

/// Clients, which are never restored, have the default. So has what was stored before there were epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch(#[serde(with = "postcard::fixint::le")] pub u32);

/// The epochs of one stream's messages, each with the number from which it holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Epochs(SmallVec<[(u64, Epoch); 1]>);

impl Epochs {
    pub fn all(epoch: Epoch) -> Self {
        Self([(0, epoch)].into())
    }

    pub fn at(&self, seq: u64) -> Epoch {
        self.0.iter().rfind(|(from, _)| *from <= seq).map_or(Epoch::default(), |(_, epoch)| *epoch)
    }

    /// Has `epoch` hold from `from` on, and forgets what only holds below `first`.
    pub fn begin(&mut self, first: u64, from: u64, epoch: Epoch) {
        self.0.retain(|(known, _)| *known < from);
        self.0.push((from, epoch));
        self.0.drain(..self.place_of(first));
    }

    fn place_of(&self, seq: u64) -> usize {
        self.0.iter().rposition(|(from, _)| *from <= seq).unwrap_or(0)
    }
}

/// What a receiver says of a stream besides its outcomes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    /// It has had messages up to here. Zero says nothing.
    pub end: u64,
    pub epochs: Epochs,
}

impl Seen {
    /// For a receipt with these runs.
    pub fn of(end: u64, epochs: Option<&Epochs>, runs: &[Run]) -> Self {
        let Some(epochs) = epochs else { return Self { end, epochs: Epochs::default() } };
        let first = runs.iter().map(|run| run.first).min().unwrap_or(end);
        Self { end, epochs: Epochs(SmallVec::from_slice(&epochs.0[epochs.place_of(first)..])) }
    }
}

/// A stream as its sender has it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sent {
    /// All below have settled.
    pub floor: u64,
    /// The receiver has given an outcome for the number before this.
    pub answered: u64,
    /// None from its end on was given up. It starts where `answered` was when the last one was.
    pub given_up: std::ops::Range<u64>,
}
