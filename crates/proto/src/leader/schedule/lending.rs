//! Bounds the work of lending a deadline, for which each predecessor that is due later is booked again.
//!
//! Messages that are all due at about one time would each lend to all before them. So one that lends to many lends a
//! little more than it must, which serves those that follow too. One that would lend to a whole backlog is refused.

use super::{Schedule, placing::Claim};
use crate::{Priority, Span, UpperTime};

/// Up to this many are lent the exact deadline.
const EXACT_MAX: usize = 16;
pub(super) const LENT_MAX: usize = 2048;
/// More are lent up to one part in this many of the window besides.
const EARLY_ONE_IN: i64 = 64;
/// Looking at this many items costs about as much as one arrival, and so does booking this many again.
const LOOKS_PER_ARRIVAL: usize = 32;
const BOOKINGS_PER_ARRIVAL: usize = 4;

impl Schedule {
    /// How many a message would lend to, counted to just over [`LENT_MAX`], and how early it should be booked.
    #[inline]
    pub(super) fn loan(&mut self, now: UpperTime, claim: &Claim) -> (usize, Span) {
        if claim.priority == Priority::Safety {
            return (0, Span::ZERO);
        }
        let (mut count, mut early) = (0, (claim.due - claim.opens.max(now)).max(Span::ZERO) / EARLY_ONE_IN);
        for (_, item) in self.backwards(claim.queue).take(LENT_MAX + 1) {
            if item.due <= claim.due {
                // Any earlier, and it would lend to this one too.
                early = early.min(claim.due - item.due);
                break;
            }
            count += 1;
        }
        self.effort += count;
        (count, if count > EXACT_MAX { early } else { Span::ZERO })
    }

    pub(super) fn note_lent(&mut self) {
        self.effort += LOOKS_PER_ARRIVAL / BOOKINGS_PER_ARRIVAL;
    }

    /// What lending has cost since the last call, in arrivals.
    pub(in crate::leader) fn take_effort(&mut self) -> usize {
        std::mem::take(&mut self.effort) / LOOKS_PER_ARRIVAL
    }
}
