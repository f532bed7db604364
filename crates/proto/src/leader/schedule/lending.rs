//! Bounds the work of lending a deadline, for which each predecessor that is due later is booked again.
//!
//! Messages that are all due at about one time would each lend to all before them. So one that lends to many lends a
//! little more than it must, which serves those that follow too. One that would lend to a whole backlog finds no
//! place until that has been done in slices, as a [`Loan`].
//!
//! A loan is counted from the back of its queue, and tested whole. It is then made from the front, so that no item is
//! ever due before its predecessor. Others are accepted between slices, so the rest is tested again before each.

use std::task::Poll;

use super::{
    Queue, Schedule, WAKE_UP,
    placing::{Behind, TimeClaim, Unfit},
    plan::Need,
    shares::OWED,
};
use crate::{Priority, Span, UpperTime, net::Step};

/// Up to this many are lent the exact deadline.
const EXACT_MAX: usize = 16;
pub(super) const LENT_MAX: usize = 2048;
/// More are lent up to one part in this many of the window besides.
const EARLY_ONE_IN: i64 = 64;
/// Looking at this many items costs about as much as one arrival, and so does booking this many again.
const LOOKS_PER_ARRIVAL: usize = 32;
const BOOKINGS_PER_ARRIVAL: usize = 4;
/// The items that one slice of a loan counts.
const COUNTED_MAX: usize = 4 * LENT_MAX;

#[derive(Debug)]
pub(in crate::leader) struct Loan {
    queue: Queue,
    due: UpperTime,
    /// The first item that has been counted and is still to be lent to. If that goes, counting begins again.
    first: Option<u64>,
    rest: Behind,
    is_counted: bool,
}

impl Schedule {
    /// The loan that a message with this window needs first, if it would lend to over [`LENT_MAX`].
    pub(in crate::leader) fn long_loan(
        &mut self,
        queue: Queue,
        opens: UpperTime,
        due: UpperTime,
    ) -> Option<Loan> {
        if self.length(queue) <= LENT_MAX {
            return None;
        }
        let count = self.backwards(queue).take_while(|(_, item)| item.due > due).take(LENT_MAX + 1).count();
        self.effort += count;
        let due = due - (due - opens).max(Span::ZERO) / EARLY_ONE_IN;
        (count > LENT_MAX).then(|| Loan {
            queue,
            due,
            first: None,
            rest: Behind::default(),
            is_counted: false,
        })
    }

    /// Does one slice. There is no `test` for a message that was accepted already.
    pub(in crate::leader) fn advance_loan(
        &mut self,
        now: UpperTime,
        loan: &mut Loan,
        test: Option<(Step, &TimeClaim)>,
    ) -> Poll<Result<(), Unfit>> {
        if loan.first.is_none_or(|first| !self.items.contains(first)) {
            (loan.first, loan.rest, loan.is_counted) = (None, self.behind_last(now, loan.queue), false);
        }
        if !loan.is_counted {
            self.count_loan(now, loan, test.map(|(_, claim)| claim));
            if !loan.is_counted {
                return Poll::Pending;
            } else if let Some((step, claim)) = test {
                let (claim, takes) = (TimeClaim { due: loan.due, ..*claim }, self.speed.takes(claim.cost));
                self.place_among_others(now, step, &claim, (takes, false), Some(loan.rest))?;
            }
        }
        let (mut slice, mut last) = (Behind::default(), None);
        for _ in 0..LENT_MAX {
            let Some(item) = loan.first.and_then(|first| self.get(first)) else { break };
            slice.add(now, Span::ZERO, item);
            last = std::mem::replace(&mut loan.first, item.next);
        }
        let (ahead, rigid_ahead) =
            (loan.rest.ahead.max(slice.ahead), loan.rest.rigid_ahead.max(slice.rigid_ahead));
        if let Some((step, _)) = test {
            let cleared = loan.rest.cleared.filter(|&cleared| cleared > now);
            let opens = cleared.map_or(now, |cleared| cleared + WAKE_UP + step.tick);
            let rigid = (rigid_ahead > Span::ZERO).then_some((opens, rigid_ahead));
            let need = Need { rank: OWED, due: loan.due, takes: Span::ZERO, ahead, rigid };
            if !self.worker_of(loan.queue.slot()).fits(now, &need) {
                return Poll::Ready(Err(Unfit::Overloaded));
            }
        }
        (loan.rest.ahead, loan.rest.rigid_ahead) = (ahead - slice.ahead, rigid_ahead - slice.rigid_ahead);
        self.lend_as(test.map_or(OWED, |(_, claim)| claim.priority), now, last, loan.due);
        // A slice is its step's own allowance.
        self.effort = 0;
        if loan.first.is_some() { Poll::Pending } else { Poll::Ready(Ok(())) }
    }

    fn count_loan(&self, now: UpperTime, loan: &mut Loan, claim: Option<&TimeClaim>) {
        let mut next = match loan.first {
            Some(first) => self.get(first).and_then(|item| item.previous),
            None => self.backwards(loan.queue).next().map(|(last, _)| last),
        };
        for _ in 0..COUNTED_MAX {
            let is_hopeless = claim.is_some() && now + loan.rest.ahead > loan.due;
            let later =
                next.and_then(|number| self.get(number)).filter(|item| item.due > loan.due && !is_hopeless);
            let Some(item) = later else { return loan.is_counted = true };
            loan.rest.add(now, claim.map_or(Span::ZERO, |claim| claim.group_wait), item);
            loan.first = std::mem::replace(&mut next, item.previous);
        }
    }

    /// How many a message would lend to, counted to just over [`LENT_MAX`], and how early it should be booked.
    #[inline]
    pub(super) fn loan(&mut self, now: UpperTime, claim: &TimeClaim) -> (usize, Span) {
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
