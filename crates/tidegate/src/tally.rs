//! Gathering the reports that a client gets on the several recipients of one send.

use rustc_hash::{FxHashMap, FxHashSet};
use tidegate_proto::{Address, Age, Instant, Outcome, Reason};

use crate::Report;

/// The latest report on each recipient of a send.
#[derive(Debug)]
pub(crate) struct Ledger {
    size: usize,
    latest: Vec<Report>,
    /// Each recipient's place in `latest`, unless there is only one.
    places: FxHashMap<Address, usize>,
    /// How many recipients have been heard of, have an outcome, and have a final one.
    reached: [usize; 3],
    /// Makes a group look like one recipient.
    group: Option<Box<GroupTally>>,
}

impl Ledger {
    pub(crate) fn new(size: usize) -> Self {
        let places = FxHashMap::with_capacity_and_hasher(if size > 1 { size } else { 0 }, Default::default());
        Self { size, latest: Vec::with_capacity(size), places, reached: [0; 3], group: None }
    }

    pub(crate) fn for_group(size: usize) -> Self {
        Self { group: Some(Box::new(GroupTally::new(size))), ..Self::new(1) }
    }

    /// Returns whether the last recipient has just reached some stage.
    pub(crate) fn record(&mut self, now: Instant, report: Report) -> bool {
        let report = match &mut self.group {
            None => Some(report),
            Some(group) => group.record(now, report),
        };
        let Some(report) = report else { return false };
        let place = self.place(report.to);
        let stages = place.map_or(0, |at| stages_passed(&self.latest[at]))..stages_passed(&report);
        let Some(newly_reached) = self.reached.get_mut(stages) else { return false };
        match place {
            Some(at) => self.latest[at] = report,
            None => {
                self.places.extend((self.size > 1).then_some((report.to, self.latest.len())));
                self.latest.push(report);
            }
        }
        newly_reached.iter_mut().for_each(|count| *count += 1);
        newly_reached.contains(&self.size)
    }

    fn place(&self, to: Address) -> Option<usize> {
        if self.size > 1 { self.places.get(&to).copied() } else { self.latest.first().map(|_| 0) }
    }

    /// Whether every recipient is surely among these.
    pub(crate) fn is_covered_by(&self, recipients: &FxHashSet<Address>) -> bool {
        let is_covered =
            |it: &Report| recipients.contains(&it.to) || it.failure() == Some(&Reason::NotAMember);
        recipients.len() >= self.size || self.all_heard() && self.latest.iter().all(is_covered)
    }

    pub(crate) fn is_for_one(&self) -> bool {
        self.size == 1 && self.group.is_none()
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

    /// In order of address. Leaves out those who turned out not to be in the set.
    pub(crate) fn reports(&self) -> Vec<Report> {
        let members = self.latest.iter().filter(|report| report.failure() != Some(&Reason::NotAMember));
        let mut reports: Vec<_> = members.cloned().collect();
        reports.sort_unstable_by_key(|report| report.to);
        reports
    }
}

fn stages_passed(report: &Report) -> usize {
    1 + usize::from(report.outcome != Outcome::Accepted) + usize::from(report.outcome.is_final())
}

/// Folds the reports that a [`Session`](crate::Session) gets on each member of a group into reports
/// for the whole.
///
/// The group is `Accepted` or `Delivered` when every member is. If a member makes it fail, the group's
/// report is that member's, even if another's comes first.
#[derive(Debug)]
pub struct GroupTally {
    members: Ledger,
    /// The earliest and the latest time at which a member's turn may have run.
    turns: (Instant, Instant),
    /// The member at fault and the group's failure, as another member has told of them.
    blamed: Option<(Address, Outcome)>,
    settled: bool,
}

impl GroupTally {
    /// For a group of `size` messages.
    pub fn new(size: usize) -> Self {
        let turns = (Instant::NEVER, Instant::LONG_AGO);
        Self { members: Ledger::new(size), turns, blamed: None, settled: false }
    }

    /// Takes one member's report, and gives the group's if that has changed.
    pub fn record(&mut self, now: Instant, report: Report) -> Option<Report> {
        if self.settled {
            return None;
        }
        if let Outcome::Delivered(age) = report.outcome {
            self.turns = (self.turns.0.min(now - age.most), self.turns.1.max(now - age.least));
        }
        if let Some(&Reason::GroupAborted { member: Some(member), .. }) = report.failure() {
            self.blamed.get_or_insert_with(|| (Address::Actor(member), report.outcome.clone()));
        }
        let whole = match report.failure() {
            None | Some(Reason::GroupAborted { .. }) => {
                let has_advanced = self.members.record(now, report);
                self.report_of_blamed().or_else(|| has_advanced.then(|| self.conclude(now))?)?
            }
            Some(_) => report,
        };
        self.settled = whole.outcome.is_final();
        Some(whole)
    }

    /// Only its own report has its kind and its message. That may be `Unconfirmed`, but the group's fate is known.
    fn report_of_blamed(&self) -> Option<Report> {
        let (member, failure) = self.blamed.as_ref()?;
        let own = &self.members.latest[self.members.place(*member)?];
        let mut report = (own.outcome != Outcome::Accepted).then(|| own.clone())?;
        report.outcome = failure.clone();
        Some(report)
    }

    /// Every member has reached a further stage.
    fn conclude(&self, now: Instant) -> Option<Report> {
        let members = &self.members;
        let first =
            |is_wanted: fn(&&Report) -> bool| members.latest.iter().filter(is_wanted).min_by_key(|it| it.to);
        let failed = first(|report| report.failure().is_some());
        let doubted = first(|report| matches!(report.outcome, Outcome::Unconfirmed { .. }));
        let mut report = failed.or(doubted).or_else(|| first(|_| true))?.clone();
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

#[cfg(test)]
mod tests {
    use tidegate_proto::{self as proto, ActorId, Kind, ShardId, Span, Ticket};

    use super::*;

    fn member(slot: u32) -> ActorId {
        ActorId { shard: ShardId(0), slot }
    }

    fn report(slot: u32, outcome: Outcome) -> Report {
        let (to, kind) = (Address::Actor(member(slot)), Kind(slot));
        proto::Report {
            ticket: Ticket(0),
            to,
            kind,
            outcome,
            payload: None,
            held: Span::ZERO,
            before_takeover: Span::ZERO,
        }
        .into()
    }

    fn aborted_by(slot: Option<u32>) -> Outcome {
        Outcome::Missed(Reason::GroupAborted { member: slot.map(member), why: Box::new(Reason::Expired) })
    }

    fn failures(reports: impl IntoIterator<Item = Report>) -> Vec<Report> {
        let mut tally = GroupTally::new(3);
        let wholes = reports.into_iter().filter_map(|it| tally.record(Instant::LONG_AGO, it));
        wholes.filter(|it| it.failure().is_some()).collect()
    }

    #[test]
    fn the_member_at_fault_is_named_in_whatever_order_the_reports_come() {
        let own = Outcome::Missed(Reason::HandlerFailed("jammed".into()));
        for (said, expected) in [
            (own.clone(), own),
            (aborted_by(Some(2)), aborted_by(Some(2))),
            (aborted_by(None), aborted_by(Some(2))),
            (Outcome::Unconfirmed { last: false }, aborted_by(Some(2))),
        ] {
            let reports = [report(0, aborted_by(None)), report(1, aborted_by(Some(2))), report(2, said)];
            for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
                let accepted = (0..3).map(|slot| report(slot, Outcome::Accepted));
                let wholes = failures(accepted.chain(order.map(|at| reports[at].clone())));
                assert_eq!(wholes, [report(2, expected.clone())], "{order:?}");
            }
        }
    }

    #[test]
    fn a_failure_does_not_wait_for_an_unconfirmed_member_to_settle() {
        let doubts = (0..3).map(|slot| report(slot, Outcome::Unconfirmed { last: false }));
        let wholes = failures(doubts.chain([report(1, aborted_by(Some(2)))]));
        assert_eq!(wholes, [report(2, aborted_by(Some(2)))]);
    }
}
