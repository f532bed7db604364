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

/// How much of this span at least two lost wholly at once. They need not be the same two throughout.
pub(crate) fn lost_by_two<'a>(each: impl Iterator<Item = &'a Losses>, span: &Range<Nanos>) -> Nanos {
    let edges = each.flat_map(|losses| losses.whole(span)).flat_map(|it| [(it.start, 1), (it.end, -1)]);
    let mut edges = Vec::from_iter(edges);
    edges.sort_unstable();
    let (mut losers, mut lost) = (0, 0);
    for pair in edges.windows(2) {
        losers += pair[0].1;
        lost += if losers >= 2 { pair[1].0 - pair[0].0 } else { 0 };
    }
    lost
}

impl Losses {
    /// The parts of this span that were lost wholly, none overlapping.
    fn whole(&self, span: &Range<Nanos>) -> impl Iterator<Item = Range<Nanos>> {
        let (mut from, until) = (span.start, span.end);
        self.all.iter().filter(|loss| loss.lost == Nanos::MAX).filter_map(move |Loss { during, .. }| {
            let part = during.start.max(from)..during.end.min(until);
            from = from.max(part.end);
            (!part.is_empty()).then_some(part)
        })
    }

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
