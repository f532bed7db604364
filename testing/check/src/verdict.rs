//! What the checker concludes. It serializes to the keys of a drill's report.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumIter,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Violation {
    /// A turn that counts ended after its deadline, or a command was handed over after its own.
    Late,
    /// A turn that counts began before its release.
    Early,
    /// A message has two turns that count, or a command was handed over twice.
    Duplicate,
    /// One sender's messages reached one target out of send order.
    Reordered,
    /// A message was neither delivered nor reported.
    SilentLoss,
    /// A report contradicts what happened, or another report.
    FalseOutcome,
    /// A running sender had no report in time.
    LateReport,
    /// A group or sequence was delivered in part.
    TornGroup,
    /// A lift ran or was handed over without a fresh confirmation, or a sequence ran out of order.
    Constraint,
    /// A turn was seen from outside, but is missing from its actor's final state.
    LostState,
    /// A gateway was not told of a safety command, or was handed an earlier command after it or in its place.
    LostBrake,
    /// An operation was accepted and then missed, with no fault, stall, rule or stop to account for it.
    BrokenAdmission,
}

/// What would have been a violation, and why it is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::EnumIter)]
#[serde(rename_all = "snake_case")]
pub enum Excused {
    /// An accepted operation missed, and a fault took enough time on its way.
    MissByFault,
    /// The same, but only with the time that other programs or the machine's host took.
    MissByStall,
    /// The same, but only with stalls that the drill's own load may have caused. See [`Verdict::unsettled`].
    MissByLoad,
    /// A rule held it, or an earlier message of its sender.
    MissByRule,
    /// A stop superseded it.
    MissByStop,
    /// A report came after its bound, or not at all.
    ReportByFault,
    ReportByStall,
    ReportByLoad,
    /// Its actor was in a long turn.
    ReportByOwnTurn,
    /// The sender or the target did not say at the end what had counted.
    ReportUnknown,
    /// A gateway was told of a safety command after its bound.
    BrakeByFault,
    BrakeByStall,
    BrakeByLoad,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    pub on_time_messages_per_s: f64,
    /// Of the operations that were due after the warm-up.
    pub offered_messages: u64,
    /// Has every kind. Counts the warm-up too.
    pub violations: BTreeMap<Violation, u64>,
    /// The first few of each kind, in words.
    pub examples: BTreeMap<Violation, Vec<String>>,
    pub traffic: BTreeMap<String, TrafficFigures>,
    pub faults: Vec<FaultFigures>,
    /// Has every kind. Counts the warm-up too.
    pub excused: BTreeMap<Excused, u64>,
    /// The reports among them.
    pub excused_reports: u64,
    /// Those of [`Excused::MissByStall`] and [`Excused::MissByLoad`].
    pub misses_in_stalls: u64,
    /// Actors that did not say at the end which of their turns counted.
    pub unanswered_actors: u64,
    /// Across hosts, the records did not suffice to tell whether messages were lost.
    pub losses_unchecked: bool,
}

impl Verdict {
    /// How many things were late for which the runtime itself may be to blame.
    pub fn unsettled(&self) -> u64 {
        let kinds = [Excused::MissByLoad, Excused::ReportByLoad, Excused::BrakeByLoad];
        kinds.iter().filter_map(|kind| self.excused.get(kind)).sum()
    }

    pub fn promises_kept(&self) -> bool {
        self.violations.values().all(|&count| count == 0)
    }
}

/// Counts are of operations that were due after the warm-up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrafficFigures {
    pub kind: String,
    pub priority: String,
    pub offered: u64,
    pub valid: u64,
    pub on_time: u64,
    /// An operation that failed counts once, as the first of these three that any of its messages was.
    pub refused: u64,
    pub missed: u64,
    pub unconfirmed: u64,
    /// An actor is not told of acceptance, so each of its misses counts here.
    pub accepted_then_missed: u64,
    /// Operations whose sender was down until the end, or a client that was dead when they were due.
    pub unsent: u64,
    /// Stops that reached everyone, but whose sender did not know it by the deadline.
    pub slow_receipts: u64,
    /// Lift commands that reached the crane's endpoint.
    pub handed_over: u64,
    /// Lifts that are not `valid`, because a stop superseded their command.
    pub superseded_by_stops: u64,
    /// Stops whose resume was delivered to every recipient.
    pub resumed: u64,
    /// Resumes that were not confirmed in time for some recipient, unless a stop had superseded them there.
    #[serde(default)]
    pub resumes_failed: u64,
    /// Of stops, with gateways.
    #[serde(flatten)]
    pub brakes: Option<BrakeFigures>,
    #[serde(flatten)]
    pub latency: Percentiles,
    /// Failed messages, by outcome and reason.
    pub reasons: BTreeMap<String, u64>,
    /// Valid operations that were not on time, each under the first thing that its sender heard of a failure.
    pub causes: BTreeMap<String, u64>,
    pub timeline: Vec<Moment>,
}

impl TrafficFigures {
    /// The most frequent first. They add up to the valid operations that were not on time.
    pub fn all_causes(&self) -> Vec<(&str, u64)> {
        let rest = (self.valid - self.on_time).saturating_sub(self.causes.values().sum());
        let named = self.causes.iter().map(|(cause, &count)| (&**cause, count));
        let mut all: Vec<_> =
            named.chain((rest > 0).then_some(("late, unsent or not handed over", rest))).collect();
        all.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        all
    }
}

/// A stop is braked when every gateway that is not left out has been handed it within the deadline.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BrakeFigures {
    pub braked: u64,
    /// The stops that every gateway had in time, with none left out. The summary and the page go by this.
    #[serde(default)]
    pub wholly_braked: u64,
    /// When each of the others was due, in seconds after the warm-up.
    #[serde(default)]
    pub not_braked_at_s: Vec<f64>,
    /// All their gateways were left out, so they are neither braked nor timed.
    pub stops_without_gateways: u64,
    /// From when the stop was due until the last gateway had it. `None` is a failure.
    pub brake_p50_ms: Option<f64>,
    pub brake_p99_ms: Option<f64>,
    pub brake_p999_ms: Option<f64>,
    pub brake_max_ms: Option<f64>,
    /// Over all stops, the gateways that were killed, paused or cut off just then.
    pub gateways_left_out: u64,
    /// Turns of default stops and replays, the warm-up's too.
    pub default_stops: u64,
    /// The first few stops that were not braked, each with its slowest gateway.
    pub late_brakes: Vec<String>,
    /// Where the stops' time went, among the gateways that were not left out.
    #[serde(default)]
    pub phases: BTreeMap<Phase, PhaseFigures>,
}

/// A point that each machine of a stop passes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Its gateway has the stop in any form, which is mostly the trip.
    Brake,
    /// Its actor's turn begins.
    Turn,
    /// Its gateway has that turn's command, which leaves once two nodes hold the turn.
    Command,
}

impl Phase {
    pub const ALL: [Self; 3] = [Self::Brake, Self::Turn, Self::Command];
}

/// How long after a stop was due its machines had passed one phase, as percentiles over the stops. Times beyond the
/// deadline are given too: `None` means never.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PhaseFigures {
    pub half: Percentiles,
    /// Nine machines in ten.
    pub most: Percentiles,
    pub all: Percentiles,
    /// From `most` to `all`.
    pub tail: Percentiles,
    /// Over the slowest 1% of the stops: how often the last machine had its home on each node.
    pub last_in_slowest: BTreeMap<u32, u64>,
}

/// Over valid operations, rounded up to a microsecond. `None` is a failure, or no operation at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

impl Percentiles {
    /// By nearest rank. `micros` gives the latency of a rank from 0, or `None` for a failure.
    pub(crate) fn by_rank(count: usize, mut micros: impl FnMut(usize) -> Option<u32>) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] = [500, 990, 999, 1000].map(|per_mille| {
            let rank = (count * per_mille).div_ceil(1000).checked_sub(1)?;
            Some(f64::from(micros(rank)?) / 1000.0)
        });
        Self { p50_ms, p99_ms, p999_ms, max_ms }
    }
}

/// The operations that were due from `at_s` until the next moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Moment {
    pub at_s: f64,
    pub valid: u64,
    pub on_time: u64,
    #[serde(flatten)]
    pub latency: Percentiles,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FaultFigures {
    #[serde(rename = "do")]
    pub action: String,
    pub at_s: f64,
    /// When it was undone, or the run ended.
    pub until_s: f64,
    pub nodes: Vec<u32>,
    /// Anywhere and for any reason, from this fault until the next, or until its own end if that is later.
    pub stops_failed: u64,
    /// Those of them that are also counted for a fault earlier in the list.
    pub stops_failed_earlier: u64,
    /// The longest outage that one of `stops_failed` began.
    pub stop_outage_ms: f64,
    /// The same count at the gateways, if there are any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stops_not_braked: Option<u64>,
    /// The stops that it can have reached, until a second after its end, or for as long as its damage lasted.
    pub stops_due: u64,
    /// Their failures, beyond what would have failed without it. None is charged to two faults.
    pub stops_charged: u64,
    /// The longest outage that one of those began.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub charged_outage_ms: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub not_braked_charged: Option<u64>,
    /// The same for the valid operations of all other traffic, in any zone.
    pub others_due: u64,
    pub others_charged: u64,
    /// The failures of stops, of brakes and of the others that it may have caused, but too few to rule out chance.
    #[serde(default)]
    pub unclear: [u64; 3],
}
