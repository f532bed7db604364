//! Lets a receiver forget outcomes above the floor, which one message that waits for hours would hold down.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Of the messages in `range`, the sender needs further word only of `kept`. All of them have arrived or expired.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sieve {
    pub range: Range<u64>,
    /// In order.
    pub kept: Vec<u64>,
}

impl Sieve {
    pub const KEPT_MAX: usize = 256;

    /// Covers as much of `range` as one can. `needed` are the numbers in it to keep, in order.
    pub fn over(range: Range<u64>, mut needed: impl Iterator<Item = u64>) -> Self {
        let kept = needed.by_ref().take(Self::KEPT_MAX).collect();
        Self { range: range.start..needed.next().unwrap_or(range.end), kept }
    }

    pub fn drops(&self, seq: u64) -> bool {
        self.range.contains(&seq) && self.kept.binary_search(&seq).is_err()
    }
}
