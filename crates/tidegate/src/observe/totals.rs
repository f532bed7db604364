//! Sums of what nodes have counted.

use std::collections::BTreeMap;

use serde::Serialize;
use tidegate_proto::{
    Priority, Reason,
    observe::{Fate, StopTimes},
};

use super::{watcher::Reading, words::ms};

/// How many messages had one sort of outcome.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct OutcomeCount {
    /// Their priority.
    pub priority: Priority,
    /// `delivered`, `refused`, `missed`, `late` or `unconfirmed`.
    pub outcome: &'static str,
    /// The [`Reason`](crate::Reason) in snake case, or `none`.
    pub reason: String,
    /// How many.
    pub count: u64,
}

/// Safety messages, from the send until the turn was synced on two nodes. Times are rounded up to a bucket.
#[derive(Clone, Debug, Serialize)]
#[non_exhaustive]
pub struct StopFigures {
    /// One for each recipient.
    pub delivered: u64,
    /// Refused, missed, late or unconfirmed, but for resumes that a stop had superseded.
    pub failed: u64,
    /// The median.
    pub p50_ms: Option<f64>,
    /// The 99th percentile.
    pub p99_ms: Option<f64>,
    /// The slowest, but no more than a second.
    pub max_ms: Option<f64>,
}

/// No fate means delivered.
type Sort = (Priority, Option<Fate>, String);

#[derive(Clone, Debug, Default)]
pub(super) struct Totals {
    outcomes: BTreeMap<Sort, u64>,
    /// Safety messages that failed, and are no further failed stop.
    uncounted: u64,
    stops: StopTimes,
    pub(super) takeovers: u64,
}

impl Totals {
    pub(super) fn of((status, observation): &Reading) -> Self {
        let delivered = Priority::ALL
            .map(|priority| ((priority, None, "none".into()), status.counters.delivered[priority as usize]));
        let failures = observation.failures.iter().filter(|failure| !failure.is_harmless());
        let failed = failures.map(|it| ((it.priority, Some(it.fate), it.reason.to_string()), it.count));
        Self {
            outcomes: delivered.into_iter().chain(failed).collect(),
            uncounted: observation.stale_resumes + observation.repeats,
            stops: observation.stops.clone(),
            takeovers: status.counters.takeovers,
        }
    }

    /// Gives each sort of failed stop a count, since a series that begins at 1 shows no increase.
    pub(super) fn with_every_failed_stop(mut self) -> Self {
        let harmless: &str = Reason::NotAMember.into();
        let reasons = Reason::NAMES.iter().filter(|&&reason| reason != harmless);
        let sorts = reasons.flat_map(|&reason| [(Fate::Refused, reason), (Fate::Missed, reason)]);
        for (fate, reason) in sorts.chain([(Fate::Late, "none"), (Fate::Unconfirmed, "none")]) {
            self.outcomes.entry((Priority::Safety, Some(fate), reason.into())).or_default();
        }
        self
    }

    pub(super) fn sum<'a>(all: impl IntoIterator<Item = &'a Self>) -> Self {
        let (mut sum, nothing) = (Self::default(), Self::default());
        all.into_iter().for_each(|totals| sum.add_gain(&nothing, totals));
        sum
    }

    /// Adds what one run of a node counted between two readings.
    pub(super) fn add_gain(&mut self, before: &Self, after: &Self) {
        for (sort, count) in &after.outcomes {
            let gain = count.saturating_sub(before.outcomes.get(sort).copied().unwrap_or(0));
            *self.outcomes.entry(sort.clone()).or_default() += gain;
        }
        self.takeovers += after.takeovers.saturating_sub(before.takeovers);
        self.uncounted += after.uncounted.saturating_sub(before.uncounted);
        self.stops.add_gain(&before.stops, &after.stops);
    }

    pub(super) fn outcomes(&self) -> impl Iterator<Item = OutcomeCount> {
        self.outcomes.iter().map(|((priority, fate, reason), &count)| OutcomeCount {
            priority: *priority,
            outcome: fate.map_or("delivered", Into::into),
            reason: reason.clone(),
            count,
        })
    }

    pub(super) fn stops(&self) -> StopFigures {
        let failed = self.outcomes.iter().filter(|(sort, _)| sort.0 == Priority::Safety && sort.1.is_some());
        let [p50_ms, p99_ms, max_ms] = [0.5, 0.99, 1.0].map(|quantile| self.stops.quantile(quantile).map(ms));
        let failed = failed.map(|(_, count)| count).sum::<u64>().saturating_sub(self.uncounted);
        StopFigures { delivered: self.stops.count(), failed, p50_ms, p99_ms, max_ms }
    }
}

#[cfg(test)]
mod tests {
    use tidegate_proto::observe::FailureCount;

    use super::*;

    #[test]
    fn a_stale_resume_is_among_the_outcomes_but_is_no_failed_stop() {
        let mut reading = Reading::default();
        let (priority, fate, reason) = (Priority::Safety, Fate::Missed, "superseded".into());
        reading.1.failures.push(FailureCount { priority, fate, reason, count: 3 });
        reading.1.stale_resumes = 2;
        let totals = Totals::sum([&Totals::of(&reading)]);
        assert_eq!((totals.stops().failed, totals.outcomes().map(|it| it.count).sum::<u64>()), (1, 3));
    }

    #[test]
    fn a_stop_for_one_who_is_not_in_the_set_has_not_failed() {
        let mut reading = Reading::default();
        for (reason, count) in [("not_a_member", 5), ("forbidden", 1)] {
            let (priority, fate) = (Priority::Safety, Fate::Refused);
            reading.1.failures.push(FailureCount { priority, fate, reason: reason.into(), count });
        }
        let totals = Totals::of(&reading).with_every_failed_stop();
        assert_eq!(totals.stops().failed, 1);
        assert!(totals.outcomes().all(|outcome| outcome.reason != "not_a_member"));
    }
}
