//! What an owner and its claimants each know of the passes that have been used.

use serde::{Deserialize, Serialize};

use super::State;
use crate::{
    LowerTime, ShardId, Term,
    rules::{RuleId, across::Serial, digest},
};

/// The other end of a pass. A shard can be both to itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Counterpart {
    Owner(ShardId),
    Claimant(ShardId),
}

/// How far an owner can trust one rule's cells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Trust {
    /// The last epoch in which it compared its sums with those of all claimants.
    pub compared_in: u64,
    /// When a sum differed, unless the rule has been released since.
    pub doubted_at: Option<LowerTime>,
}

/// Of a shard as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Counting {
    /// Passes of earlier terms were lent by releases that kept no sums.
    pub since: Term,
    /// The last epoch in which all its owners compared their sums with its own.
    pub compared_in: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RecountChange {
    /// A turn that counts has used this pass, for these rules.
    Used(Serial, Counterpart, Vec<RuleId>),
    Sum(RuleId, Counterpart, u64),
    Trust(RuleId, Trust),
    Counting(Counting),
}

impl State {
    /// The sum of the hashes of those passes.
    pub(crate) fn pass_sum(&self, rule: RuleId, with: Counterpart) -> u64 {
        self.added.pass_sums.get(&(rule, with)).copied().unwrap_or(0)
    }

    pub(super) fn apply_recount(&mut self, index: u64, change: &RecountChange) {
        match *change {
            RecountChange::Used(pass, with, ref rules) => {
                // Hashed twice, since passes differ mostly in their last byte.
                let hash = digest(&digest(&pass));
                for &rule in rules {
                    let sum = self.pass_sum(rule, with).wrapping_add(hash);
                    self.added.pass_sums.set(index, (rule, with), Some(sum));
                }
            }
            RecountChange::Sum(rule, with, sum) => self.added.pass_sums.set(index, (rule, with), Some(sum)),
            RecountChange::Trust(rule, trust) => self.added.trust.set(index, rule, Some(trust)),
            RecountChange::Counting(counting) => self.added.counting.set(index, counting),
        }
    }
}
