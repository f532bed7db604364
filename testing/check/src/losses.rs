//! Time that something could not use, and how much of it lies in a given span.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Nanos;

/// Up to `lost` of the time in `during` was lost. Nobody knows which part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Loss {
    pub(crate) during: Range<Nanos>,
    pub(crate) lost: Nanos,
}

impl Loss {
    pub(crate) fn whole(during: Range<Nanos>) -> Self {
        Self { during, lost: Nanos::MAX }
    }
}

#[derive(Default)]
pub(crate) struct Losses {
    /// Sorted by their start.
    all: Vec<Loss>,
    /// For each, the latest end so far.
    reach: Vec<Nanos>,
}

impl FromIterator<Loss> for Losses {
    fn from_iter<I: IntoIterator<Item = Loss>>(losses: I) -> Self {
        let mut all = Vec::from_iter(losses);
        all.sort_unstable_by_key(|loss| loss.during.start);
        let reach = all.iter().scan(Nanos::MIN, |reach, loss| {
            *reach = loss.during.end.max(*reach);
            Some(*reach)
        });
        Self { reach: reach.collect(), all }
    }
}

impl Losses {
    /// The most that can have been lost in this span. No moment is lost twice.
    pub(crate) fn within(&self, span: &Range<Nanos>) -> Nanos {
        let near = &self.all[self.reach.partition_point(|&end| end <= span.start)..];
        let (mut sum, mut covered, mut covered_until) = (0 as Nanos, 0, span.start);
        for Loss { during, lost } in near.iter().take_while(|loss| loss.during.start < span.end) {
            let end = during.end.min(span.end);
            sum = sum.saturating_add((end - during.start.max(span.start)).clamp(0, *lost));
            covered += (end - during.start.max(covered_until)).max(0);
            covered_until = covered_until.max(end);
        }
        sum.min(covered)
    }
}
