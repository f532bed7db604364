//! Judges a drill from what its senders and actors recorded. It shares no logic with the runtime.
//!
//! A [`Plan`] says what is offered, as a pure function of the scenario. Each handler appends a
//! [`Record`] to a [`Sink`] and folds it into a [`Chain`] in its actor's state. A turn that does not
//! count leaves its record behind but not its link, so walking back from the final state finds exactly
//! the turns that counted. [`check`] holds those against the plan and the senders' reports.

mod admission;
mod blame;
mod chains;
mod delays;
mod digest;
mod equipment;
mod excuses;
mod judge;
mod ledger;
mod losses;
mod plan;
mod record;
mod sink;
mod tally;
mod verdict;

use std::{io, path::Path};

pub use digest::{ClockStep, Digest, digest, digest_dir, merge, write_timeline};
pub use plan::{Cursor, MessageId, Operation, Plan, PlanError, Role, Roster, Schedule};
use rayon::prelude::*;
pub use record::{Author, Chain, Event, Moves, Outcome, Packed, Part, Passed, Record, Signal, Why};
use serde::{Deserialize, Serialize};
pub use sink::{FileSink, MemorySink, RecordFiles, Sink};
use tidegate_scenario::Effect;
pub use verdict::{
    BrakeFigures, Excused, FaultFigures, Moment, Percentiles, Phase, PhaseFigures, TrafficFigures, Verdict,
    Violation,
};

use crate::{
    admission::Admission, chains::Evidence, delays::Delays, equipment::Equipment, excuses::Excuses,
    judge::Judge, tally::Tally,
};

/// Nanoseconds of true time: the host's monotonic clock, or the simulator's.
pub type Nanos = i64;

pub const MILLISECOND: Nanos = 1_000_000;

/// A pause of this length is no mere noise.
pub const STALL: Nanos = 10 * MILLISECOND;

/// Scenario files limit their durations to a year, so this cannot overflow.
pub fn nanos(duration: std::time::Duration) -> Nanos {
    duration.as_nanos() as Nanos
}

/// What the drill did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Run {
    /// When the warm-up began.
    pub epoch: Nanos,
    pub faults: Vec<FaultEvent>,
}

/// One strike of a fault, in true time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultEvent {
    pub effect: Effect,
    pub nodes: Vec<u32>,
    pub from: Nanos,
    /// When it was undone, or `Nanos::MAX`.
    pub until: Nanos,
}

impl FaultEvent {
    fn is_in(&self, plan: &Plan, zone: u32) -> bool {
        self.nodes.iter().any(|node| plan.scenario.nodes_of(zone).contains(node))
    }
}

/// Judges a run from all its records, in any order.
pub fn check(plan: &Plan, run: &Run, records: &[&[Packed]]) -> Verdict {
    let mut evidence = Evidence::gather(plan, run, records);
    let delays = Delays::new(plan, run, &evidence.stalls);
    let excuses = Excuses::new(plan, run, &delays, &evidence.long_turns);
    let by_sender = std::mem::take(&mut evidence.by_sender);
    let traces = std::mem::take(&mut evidence.traces);
    let equipment = Equipment::judge(plan, run, &delays, traces, 0, |machine| evidence.answered_at(machine));
    let admission = Admission { plan, run, delays: &delays };
    let judge = Judge {
        plan,
        run,
        evidence: &evidence,
        excuses: &excuses,
        equipment: &equipment,
        admission: &admission,
    };
    let mut tally = (by_sender.into_par_iter().enumerate())
        .with_max_len(16)
        .fold(
            || Tally::new(plan),
            |mut tally, (sender, records)| {
                judge.sender(sender as u32, records, &mut tally);
                tally
            },
        )
        .reduce(|| Tally::new(plan), Tally::merge);
    tally.findings.merge(evidence.findings);
    tally.unanswered_actors = evidence.unanswered_actors;
    tally.into_verdict(plan, run, equipment)
}

/// Judges a run from the files that its [`FileSink`]s left in `dir`.
pub fn check_dir(plan: &Plan, run: &Run, dir: &Path) -> io::Result<Verdict> {
    Ok(check(plan, run, &RecordFiles::open(dir)?.records()))
}
