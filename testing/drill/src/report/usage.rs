//! What each process cost, and what its runtime counted. No verdict rests on any of it.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};
use tidegate_proto::Counters;

const SECOND: i64 = 1_000_000_000;

/// Quantities that only grow.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts {
    pub cpu_s: f64,
    pub datagrams: f64,
    /// Only real gateways count these.
    pub received_datagrams: f64,
    /// Turns that it ran as a leader.
    pub delivered: f64,
    /// In the equipment pool and the planning pool.
    pub handler_s: [f64; 2],
    /// By the name that they have in the report.
    pub others: BTreeMap<String, f64>,
}

impl Counts {
    pub fn of_node(counters: &Counters) -> Self {
        let others = [
            ("takeovers", counters.takeovers),
            ("hand_overs", counters.hand_overs),
            ("retransmissions", counters.retransmissions),
            ("ticks_short_of_processors", counters.shedding_ticks[0]),
            ("ticks_short_of_links", counters.shedding_ticks[1]),
            ("malformed_envelopes", counters.malformed_envelopes),
            ("clock_contradictions", counters.clock_contradictions),
            ("abandoned_jobs", counters.abandoned_jobs),
            ("ran_at_once", counters.ran_at_once),
            ("ran_in_runs", counters.ran_in_runs),
        ];
        Self {
            delivered: counters.delivered.iter().sum::<u64>() as f64,
            handler_s: counters.handler_time.map(|time| time.to_duration().as_secs_f64()),
            others: others.into_iter().map(|(name, count)| (name.into(), count as f64)).collect(),
            ..Self::default()
        }
    }

    pub(crate) fn add(&mut self, other: &Self, times: f64) {
        self.cpu_s += other.cpu_s * times;
        self.datagrams += other.datagrams * times;
        self.received_datagrams += other.received_datagrams * times;
        self.delivered += other.delivered * times;
        self.handler_s = [0, 1].map(|pool| self.handler_s[pool] + other.handler_s[pool] * times);
        for (name, count) in &other.others {
            *self.others.entry(name.clone()).or_default() += count * times;
        }
    }
}

/// One look at one run of a process.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    /// True time, in nanoseconds.
    pub at: i64,
    /// Since that run began.
    pub counts: Counts,
    pub peak_backlog: u64,
    pub rss_mb: f32,
    pub peak_rss_mb: f32,
}

/// One node or client, over all its runs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Inside the measured window.
    pub counts: Counts,
    pub peak_backlog: u64,
    pub peak_rss_mb: f32,
    /// One for each second of the window.
    pub seconds: Vec<Second>,
    /// In `idle_s` seconds before the warm-up, when all were ready.
    pub idle: Counts,
    pub idle_s: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub handler_s: [f32; 2],
    pub rss_mb: f32,
}

impl Usage {
    /// Adds what happened between two readings of one run, if both fall inside `idle`.
    pub fn add_idle(&mut self, before: &Reading, after: &Reading, idle: &Range<i64>) {
        if idle.start <= before.at && after.at <= idle.end {
            self.idle.add(&after.counts, 1.0);
            self.idle.add(&before.counts, -1.0);
            self.idle_s += (after.at - before.at) as f64 / SECOND as f64;
        }
    }

    /// Adds what happened between two readings of one run, as far as it falls inside `window`.
    pub fn add(&mut self, before: &Reading, after: &Reading, window: &Range<i64>) {
        self.peak_backlog = self.peak_backlog.max(after.peak_backlog);
        self.peak_rss_mb = self.peak_rss_mb.max(after.peak_rss_mb);
        let mut growth = after.counts.clone();
        growth.add(&before.counts, -1.0);
        let (mut from, until) = (before.at.max(window.start), after.at.min(window.end));
        while from < until {
            let index = (from - window.start) / SECOND;
            let to = until.min(window.start + (index + 1) * SECOND);
            let share = (to - from) as f64 / (after.at - before.at) as f64;
            self.counts.add(&growth, share);
            self.seconds.resize(self.seconds.len().max(index as usize + 1), Second::default());
            let second = &mut self.seconds[index as usize];
            second.handler_s =
                [0, 1].map(|pool| second.handler_s[pool] + (growth.handler_s[pool] * share) as f32);
            second.rss_mb = second.rss_mb.max(after.rss_mb);
            from = to;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_window_counts_and_a_restart_loses_nothing() {
        let reading = |at_s: i64, cpu_s| Reading {
            at: at_s * SECOND,
            counts: Counts { cpu_s, ..Counts::default() },
            ..Reading::default()
        };
        let (mut usage, window) = (Usage::default(), 2 * SECOND..10 * SECOND);
        usage.add(&reading(0, 0.0), &reading(4, 4.0), &window);
        usage.add(&reading(8, 0.0), &reading(12, 2.0), &window);
        assert_eq!((usage.counts.cpu_s, usage.seconds.len()), (3.0, 8));
    }
}
