//! Open bugs. Each test demands what is promised, and is expected to fail with its bug's name.
//! The bug's file in `journal/bugs` has the cause. Once a test passes, move it to its subject's file.

mod hand_overs;
mod steps;
mod waits;

use tidegate_proto::*;

pub(crate) fn is_delivered(report: &Report) -> bool {
    matches!(report.outcome, Outcome::Delivered(_))
}

pub(crate) fn is_overloaded(report: &Report) -> bool {
    matches!(report.outcome, Outcome::Refused(Reason::Overloaded { .. }))
}

pub(crate) fn has_expired(report: &Report) -> bool {
    report.outcome == Outcome::Missed(Reason::Expired)
}
