//! Checks a record against the promises.

mod admission;
mod brakes;
mod clocks;
mod delivery;
mod gateways;
mod history;
mod owed;
mod restarts;
mod rules;
mod state;
#[cfg(test)]
mod tests;
mod yards;

use crate::order::{Party, Shape};
use crate::record::{Event, Word};
use history::History;
use std::collections::BTreeMap;
use std::fmt;
use std::process::ExitCode;
use strum::IntoEnumIterator;

const EXAMPLES: usize = 3;

/// The ways to break a promise. `docs/internals/audit.md` explains each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display, strum::EnumIter)]
#[strum(serialize_all = "snake_case")]
enum Check {
    Late,
    Early,
    Duplicate,
    Phantom,
    LostState,
    DamagedState,
    FalseOutcome,
    FalseSupersession,
    AcceptedMissed,
    WrongAge,
    SilentLoss,
    LateReport,
    Unsettled,
    Reordered,
    AfterStop,
    UnsafeStart,
    LostBrake,
    FalseTrip,
    StaleTrip,
    OpenTrip,
    UnlatchedTrip,
    TrustedSuccessor,
    CrossedResume,
    OlderOpening,
    FalseBraked,
    StaleLatch,
    TornGroup,
    GroupOrder,
    Money,
    Flood,
    FailureCounted,
    LostTimer,
    StaleTimer,
    SafetyAlarm,
    LostWork,
    ExpiredCommand,
    OutlivedPermit,
    RuleRequires,
    RuleInterlock,
    RuleSeparation,
    RuleDeadline,
    RuleWindow,
    RuleRecurring,
    RuleDemand,
    RuleSharedRequires,
    RuleSharedInterlock,
    RuleAtomic,
    RuleOrdered,
    RuleRoaming,
    RuleYardInterlock,
    LeftOut,
    InNeither,
    NotAMember,
    LostJoin,
    Spray,
    Question,
    Guest,
    Reply,
    AfterDisconnect,
    EndlessWait,
    Forbidden,
    PastLimit,
    Silence,
    Stuck,
    Crash,
}

#[derive(Default)]
struct Score {
    checked: u64,
    broken: u64,
    examples: Vec<String>,
}

#[derive(Default)]
pub(crate) struct Verdict {
    scores: BTreeMap<Check, Score>,
    counts: BTreeMap<String, u64>,
    /// Actors whose history cannot be told from the records.
    unknown: Vec<Party>,
    delivered: usize,
}

pub(crate) fn judge(processes: &[Vec<Event>]) -> Verdict {
    let mut verdict = Verdict::default();
    let history = History::new(processes, &mut verdict);
    delivery::check(&history, &mut verdict);
    admission::check(&history, processes, &mut verdict);
    brakes::check(&history, &mut verdict);
    owed::check(&history, &mut verdict);
    restarts::check(&history, &mut verdict);
    rules::check(&history, &mut verdict);
    yards::check(&history, &mut verdict);
    state::check(&history, processes, &mut verdict);
    for message in &history.messages {
        let outcome = match message.told.last().map(|told| &told.word) {
            Some(Word::Delivered { .. }) => "Delivered".into(),
            Some(Word::Refused(why)) => format!("Refused({why})"),
            Some(Word::Missed(why)) => format!("Missed({why})"),
            Some(Word::Unconfirmed { .. }) => "Unconfirmed".into(),
            None if matches!(message.shape, Shape::Yard(_)) => "none (not in that yard)".into(),
            Some(Word::Accepted) | None => "none (a timer, or its sender was killed)".into(),
        };
        verdict.count(format!("{:?}: {outcome}", message.priority), 1);
        verdict.count(
            "messages of unknown fate: their gateway was killed, or their actor not read",
            u64::from(!history.is_closed(message)),
        );
        verdict.delivered += message.deliveries.len();
    }
    if let Some(doubt) = history.clocks.doubt() {
        verdict
            .count("microseconds of doubt between two hosts' clocks (median)", doubt.max(0) as u64 / 1_000);
    }
    verdict
}

impl Verdict {
    fn check(&mut self, check: Check, kept: bool, story: impl FnOnce() -> String) {
        let score = self.scores.entry(check).or_default();
        score.checked += 1;
        score.broken += u64::from(!kept);
        if !kept && score.examples.len() < EXAMPLES {
            score.examples.push(story());
        }
    }

    fn count(&mut self, what: impl Into<String>, more: u64) {
        *self.counts.entry(what.into()).or_default() += more;
    }

    fn broken(&self) -> Vec<Check> {
        self.scores.iter().filter(|(_, score)| score.broken > 0).map(|(&check, _)| check).collect()
    }

    fn is_complete(&self) -> bool {
        self.unknown.is_empty() && self.delivered > 0
    }

    pub(crate) fn exit_code(&self) -> ExitCode {
        ExitCode::from(if self.broken().is_empty() { 2 * u8::from(!self.is_complete()) } else { 1 })
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (what, count) in &self.counts {
            writeln!(out, "{count:>9}  {what}")?;
        }
        for (check, score) in &self.scores {
            score.examples.iter().try_for_each(|story| writeln!(out, "\n{check}: {story}"))?;
        }
        writeln!(out, "\n{:<22} {:>9} {:>7}", "check", "cases", "broken")?;
        for check in Check::iter() {
            let (checked, broken) =
                self.scores.get(&check).map_or((0, 0), |score| (score.checked, score.broken));
            writeln!(out, "{:<22} {checked:>9} {broken:>7}", check.to_string())?;
        }
        if !self.unknown.is_empty() {
            writeln!(out, "not judged, for lack of a record or a final state: {:?}", self.unknown)?;
        }
        match self.broken().as_slice() {
            [] if self.is_complete() => {
                writeln!(out, "KEPT: no promise was broken in {} deliveries", self.delivered)
            }
            [] => writeln!(out, "INCOMPLETE: no promise was seen broken in {} deliveries", self.delivered),
            broken => writeln!(
                out,
                "BROKEN: {}",
                broken.iter().map(Check::to_string).collect::<Vec<_>>().join(", ")
            ),
        }
    }
}
