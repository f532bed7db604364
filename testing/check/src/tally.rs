//! Adds up the judgements of single operations, and turns the sums into a verdict.

use std::collections::BTreeMap;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use strum::IntoEnumIterator;
use tidegate_scenario::Kind;

use crate::{
    Excused, MILLISECOND, Moment, Nanos, Percentiles, Plan, Run, TrafficFigures, Verdict, Violation, Why,
    blame::{Stop, fault_figures},
    equipment::Equipment,
    ledger::Message,
};

const SECOND: Nanos = 1000 * MILLISECOND;
const EXAMPLES_MAX: usize = 5;
const MOMENTS_MAX: Nanos = 600;
/// The latency of an operation that was not on time.
const FAILED: u32 = u32::MAX;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Findings {
    violations: BTreeMap<Violation, (u64, Vec<String>)>,
    excused: BTreeMap<Excused, u64>,
}

impl Findings {
    pub(crate) fn excuse(&mut self, excused: Excused) {
        *self.excused.entry(excused).or_default() += 1;
    }

    pub(crate) fn add(&mut self, violation: Violation, example: impl FnOnce() -> String) {
        self.add_many(violation, 1, example);
    }

    #[cold]
    pub(crate) fn add_many(&mut self, violation: Violation, more: u64, example: impl FnOnce() -> String) {
        let (count, examples) = self.violations.entry(violation).or_default();
        *count += more;
        if examples.len() < EXAMPLES_MAX {
            examples.push(example());
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        other.excused.into_iter().for_each(|(kind, more)| *self.excused.entry(kind).or_default() += more);
        for (violation, (more, more_examples)) in other.violations {
            let (count, examples) = self.violations.entry(violation).or_default();
            *count += more;
            examples.extend(more_examples);
            examples.truncate(EXAMPLES_MAX);
        }
    }
}

/// What an operation, or for `HandedOver` its command, counts as.
#[derive(Clone, Copy, strum::EnumCount)]
pub(crate) enum Count {
    Offered,
    Refused,
    Missed,
    Unconfirmed,
    AcceptedThenMissed,
    Unsent,
    SlowReceipt,
    HandedOver,
    SupersededByStop,
    Resumed,
    ResumeFailed,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TrafficTally {
    counts: [u64; <Count as strum::EnumCount>::COUNT],
    /// By whether it was a refusal, and the reason.
    reasons: FxHashMap<(bool, Why), u64>,
    /// Of valid operations that failed, each under one.
    causes: BTreeMap<String, u64>,
    /// Of valid operations, in microseconds, by moment.
    latencies: Vec<Vec<u32>>,
}

pub(crate) struct Tally {
    pub(crate) findings: Findings,
    pub(crate) traffic: Vec<TrafficTally>,
    pub(crate) stops: Vec<Stop>,
    pub(crate) offered_messages: u64,
    pub(crate) on_time_messages: u64,
    pub(crate) unanswered_actors: u64,
    moment_length: Nanos,
}

impl Tally {
    pub(crate) fn new(plan: &Plan) -> Self {
        let length = plan.measured().end - plan.measured().start;
        Self {
            findings: Findings::default(),
            traffic: vec![TrafficTally::default(); plan.scenario.traffic.len()],
            stops: Vec::new(),
            offered_messages: 0,
            on_time_messages: 0,
            unanswered_actors: 0,
            moment_length: match length {
                _ if length < 10 * SECOND => SECOND / 10,
                _ => ((length - 1) / (MOMENTS_MAX * SECOND) + 1) * SECOND,
            },
        }
    }

    pub(crate) fn count(&mut self, traffic: usize, count: Count) {
        self.traffic[traffic].add(count, 1);
    }

    /// A valid operation, due `at` after the warm-up. `None` if it was not on time.
    pub(crate) fn latency(&mut self, traffic: usize, at: Nanos, latency: Option<Nanos>) {
        let (moments, moment) = (&mut self.traffic[traffic].latencies, (at / self.moment_length) as usize);
        if moments.len() <= moment {
            moments.resize(moment + 1, Vec::new());
        }
        moments[moment].push(micros(latency));
    }

    pub(crate) fn merge(mut self, other: Self) -> Self {
        self.findings.merge(other.findings);
        self.stops.extend(other.stops);
        self.offered_messages += other.offered_messages;
        self.on_time_messages += other.on_time_messages;
        self.traffic.iter_mut().zip(other.traffic).for_each(|(ours, theirs)| ours.merge(theirs));
        self
    }

    pub(crate) fn into_verdict(mut self, plan: &Plan, run: &Run, equipment: Equipment) -> Verdict {
        self.findings.merge(equipment.findings);
        let traffic = self.traffic.into_par_iter().zip(&plan.scenario.traffic).enumerate();
        let traffic = traffic.map(|(index, (tally, traffic))| {
            let brakes = equipment.brakes.get(&index).cloned();
            let (kind, priority) = (traffic.kind.name().into(), traffic.priority.name().into());
            (
                traffic.name.clone(),
                TrafficFigures { kind, priority, brakes, ..tally.figures(self.moment_length) },
            )
        });
        let traffic: BTreeMap<_, _> = traffic.collect();
        let others = plan.scenario.traffic.iter().filter(|it| !matches!(it.kind, Kind::Stop { .. }));
        let others = others.map(|it| (it, &traffic[&it.name]));
        let faults = fault_figures(
            plan,
            run,
            [self.stops, equipment.stops, equipment.whole_stops],
            others,
            self.moment_length,
        );
        let count = |violation| self.findings.violations.get(&violation).map_or(0, |(count, _)| *count);
        let excused = |kind| self.findings.excused.get(&kind).copied().unwrap_or(0);
        let reports = [
            Excused::ReportByFault,
            Excused::ReportByStall,
            Excused::ReportByLoad,
            Excused::ReportByOwnTurn,
            Excused::ReportUnknown,
        ];
        Verdict {
            excused: Excused::iter().map(|kind| (kind, excused(kind))).collect(),
            excused_reports: reports.into_iter().map(excused).sum(),
            misses_in_stalls: excused(Excused::MissByStall) + excused(Excused::MissByLoad),
            on_time_messages_per_s: self.on_time_messages as f64 / plan.scenario.duration.as_secs_f64(),
            offered_messages: self.offered_messages,
            violations: Violation::iter().map(|violation| (violation, count(violation))).collect(),
            traffic,
            faults,
            examples: self
                .findings
                .violations
                .into_iter()
                .map(|(kind, (_, examples))| (kind, examples))
                .collect(),
            unanswered_actors: self.unanswered_actors,
            losses_unchecked: false,
        }
    }
}

impl TrafficTally {
    pub(crate) fn add(&mut self, count: Count, more: u64) {
        self.counts[count as usize] += more;
    }

    pub(crate) fn add_reasons(&mut self, messages: &[Message]) {
        for message in messages {
            if let Some(why) = message.refused.or(message.missed) {
                *self.reasons.entry((message.refused.is_some(), why)).or_default() += 1;
            }
        }
    }

    /// Counts an operation that was not on time by what its sender heard.
    pub(crate) fn add_failure(
        &mut self,
        messages: &[Message],
        is_valid: bool,
        is_stop: bool,
        from_actor: bool,
    ) {
        let any = |is: &dyn Fn(&Message) -> bool| messages.iter().any(is);
        let failures = [
            (Count::Refused, any(&|it| it.refused.is_some())),
            (Count::Missed, any(&|it| it.missed.is_some())),
            (Count::Unconfirmed, any(&|it| it.unconfirmed)),
            (Count::SlowReceipt, is_stop && !any(&|it| it.receipt.is_none())),
        ];
        if let Some((count, _)) = failures.into_iter().find(|&(_, applies)| applies) {
            self.add(count, 1);
            let first =
                |pick: fn(&Message) -> Option<Why>| messages.iter().find_map(pick).unwrap_or(Why::Other);
            if is_valid {
                self.add_cause(match count {
                    Count::Refused => format!("refused: {}", first(|it| it.refused)),
                    Count::Missed => format!("missed: {}", first(|it| it.missed)),
                    Count::Unconfirmed => "unconfirmed".into(),
                    _ => "reached everyone, but confirmed late".into(),
                });
            }
        }
        self.add(
            Count::AcceptedThenMissed,
            any(&|it| it.missed.is_some() && (it.accepted || from_actor)).into(),
        );
    }

    pub(crate) fn add_cause(&mut self, cause: String) {
        *self.causes.entry(cause).or_default() += 1;
    }

    pub(crate) fn merge(&mut self, other: Self) {
        other.causes.into_iter().for_each(|(cause, more)| *self.causes.entry(cause).or_default() += more);
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count += more);
        other.reasons.into_iter().for_each(|(why, more)| *self.reasons.entry(why).or_default() += more);
        self.latencies.resize(self.latencies.len().max(other.latencies.len()), Vec::new());
        self.latencies.iter_mut().zip(other.latencies).for_each(|(moment, more)| moment.extend(more));
    }

    fn figures(mut self, moment_length: Nanos) -> TrafficFigures {
        let moment = |(index, latencies): (usize, &mut Vec<u32>)| Moment {
            at_s: (index as Nanos * moment_length) as f64 / 1e9,
            valid: latencies.len() as u64,
            on_time: latencies.iter().filter(|&&latency| latency != FAILED).count() as u64,
            latency: percentiles(latencies),
        };
        let timeline: Vec<Moment> = self.latencies.par_iter_mut().enumerate().map(moment).collect();
        let reason = |(&(refused, why), &count): (&(bool, Why), &u64)| {
            (format!("{}: {why}", if refused { "refused" } else { "missed" }), count)
        };
        let counts = self.counts;
        let count = |count: Count| counts[count as usize];
        TrafficFigures {
            offered: count(Count::Offered),
            valid: timeline.iter().map(|moment| moment.valid).sum(),
            on_time: timeline.iter().map(|moment| moment.on_time).sum(),
            refused: count(Count::Refused),
            missed: count(Count::Missed),
            unconfirmed: count(Count::Unconfirmed),
            accepted_then_missed: count(Count::AcceptedThenMissed),
            unsent: count(Count::Unsent),
            slow_receipts: count(Count::SlowReceipt),
            handed_over: count(Count::HandedOver),
            superseded_by_stops: count(Count::SupersededByStop),
            resumed: count(Count::Resumed),
            resumes_failed: count(Count::ResumeFailed),
            latency: percentiles(&mut self.latencies.concat()),
            reasons: self.reasons.iter().map(reason).collect(),
            causes: self.causes,
            timeline,
            ..TrafficFigures::default()
        }
    }
}

/// A latency as [`percentiles`] takes it. `None` is a failure.
pub(crate) fn micros(latency: Option<Nanos>) -> u32 {
    latency.map_or(FAILED, |latency| ((latency + 999) / 1000).clamp(0, Nanos::from(FAILED - 1)) as u32)
}

pub(crate) fn percentiles(latencies: &mut [u32]) -> Percentiles {
    let count = latencies.len();
    Percentiles::by_rank(count, |rank| {
        Some(*latencies.select_nth_unstable(rank).1).filter(|&it| it != FAILED)
    })
}
