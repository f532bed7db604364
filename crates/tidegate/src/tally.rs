//! Gathering the reports that a client gets on the several recipients of one send.

use rustc_hash::FxHashSet;
use tidegate_proto::{Address, Age, Instant, Outcome, Reason};

use crate::Report;

/// The latest report on each recipient of a send.
#[derive(Debug)]
pub(crate) struct Ledger {
    size: usize,
    /// In order of address.
    latest: Vec<Report>,
    /// How many recipients have been heard of, have an outcome, and have a final one.
    reached: [usize; 3],
    /// Makes a group look like one recipient.
    group: Option<Box<GroupTally>>,
}

impl Ledger {
    pub(crate) fn new(size: usize) -> Self {
        Self { size, latest: Vec::with_capacity(size), reached: [0; 3], group: None }
    }

    pub(crate) fn for_group(size: usize) -> Self {
        Self { group: Some(Box::new(GroupTally::new(size))), ..Self::new(1) }
    }

    /// Returns whether the last recipient has just reached some stage.
    pub(crate) fn record(&mut self, now: Instant, report: Report) -> bool {
        let (place, report) = match &mut self.group {
            None => (self.latest.binary_search_by_key(&report.to, |known| known.to), report),
            Some(group) => {
                let Some(whole) = group.record(now, report) else { return false };
                (if self.latest.is_empty() { Err(0) } else { Ok(0) }, whole)
            }
        };
        let stages = place.map_or(0, |at| stages_passed(&self.latest[at]))..stages_passed(&report);
        let Some(newly_reached) = self.reached.get_mut(stages) else { return false };
        match place {
            Ok(at) => self.latest[at] = report,
            Err(at) => self.latest.insert(at, report),
        }
        newly_reached.iter_mut().for_each(|count| *count += 1);
        newly_reached.contains(&self.size)
    }

    /// Whether every recipient is surely among these.
    pub(crate) fn is_covered_by(&self, recipients: &FxHashSet<Address>) -> bool {
        let is_covered =
            |it: &Report| recipients.contains(&it.to) || it.failure() == Some(&Reason::NotAMember);
        recipients.len() >= self.size || self.all_heard() && self.latest.iter().all(is_covered)
    }

    pub(crate) fn all_heard(&self) -> bool {
        self.reached[0] >= self.size
    }

    pub(crate) fn all_reported(&self) -> bool {
        self.reached[1] >= self.size
    }

    pub(crate) fn all_settled(&self) -> bool {
        self.reached[2] >= self.size
    }

    /// Leaves out those who turned out not to be in the set.
    pub(crate) fn reports(&self) -> Vec<Report> {
        self.latest.iter().filter(|report| report.failure() != Some(&Reason::NotAMember)).cloned().collect()
    }
}

fn stages_passed(report: &Report) -> usize {
    1 + usize::from(report.outcome != Outcome::Accepted) + usize::from(report.outcome.is_final())
}

/// Folds the reports that a [`Session`](crate::Session) gets on each member of a group into reports
/// for the whole.
///
/// The group is `Accepted` or `Delivered` when every member is. It has failed as soon as a report
/// names the cause, which is then the group's report.
#[derive(Debug)]
pub struct GroupTally {
    members: Ledger,
    /// The earliest and the latest time at which a member's turn may have run.
    turns: (Instant, Instant),
    settled: bool,
}

impl GroupTally {
    /// For a group of `size` messages.
    pub fn new(size: usize) -> Self {
        Self { members: Ledger::new(size), turns: (Instant::NEVER, Instant::LONG_AGO), settled: false }
    }

    /// Takes one member's report, and gives the group's if that has changed.
    pub fn record(&mut self, now: Instant, report: Report) -> Option<Report> {
        if self.settled {
            return None;
        }
        if let Outcome::Delivered(age) = report.outcome {
            self.turns = (self.turns.0.min(now - age.most), self.turns.1.max(now - age.least));
        }
        let whole = match report.failure() {
            None | Some(Reason::GroupAborted { member: None, .. }) => {
                self.members.record(now, report).then(|| self.conclude(now))??
            }
            Some(_) => report,
        };
        self.settled = whole.outcome.is_final();
        Some(whole)
    }

    /// Every member has reached a further stage.
    fn conclude(&self, now: Instant) -> Option<Report> {
        let members = &self.members;
        let failed = members.latest.iter().find(|report| report.failure().is_some());
        let doubted =
            members.latest.iter().find(|report| matches!(report.outcome, Outcome::Unconfirmed { .. }));
        let mut report = failed.or(doubted).unwrap_or(&members.latest[0]).clone();
        report.outcome = match (members.all_reported(), failed, doubted) {
            (false, None, None) => Outcome::Accepted,
            // A member that has not had its say may yet name the cause.
            (false, ..) => return None,
            (true, Some(failed), _) => failed.outcome.clone(),
            (true, None, Some(_)) => Outcome::Unconfirmed { last: members.all_settled() },
            (true, None, None) => {
                Outcome::Delivered(Age { least: now - self.turns.1, most: now - self.turns.0 })
            }
        };
        Some(report)
    }
}
