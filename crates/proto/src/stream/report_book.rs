//! Books the time to report an actor's send, in case it fails at its deadline together with all the others due then.
//!
//! Only near deadlines are booked. With a far one, a burst has mostly settled by then, and must not be refused.

use std::{collections::BTreeMap, ops::RangeInclusive};

use super::MEMORY_SHARE;
use crate::{Priority, Settings, Span, UpperTime};

pub(super) const BOOKED_DEADLINE_MAX: Span = Span::secs(1);
/// About twice what one takes on an idle node.
pub(super) const REPORT_TAKES: Span = Span::micros(6);
/// Sends are counted in this many slots to a bound.
const SLOTS: i64 = 5;

/// How many unsettled sends expire in each slot of time.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReportBook {
    slots: BTreeMap<i64, u32>,
    /// Their sum. It is mostly so low that no slots need adding up.
    total: i64,
}

fn slot(bound: Span, expires: UpperTime) -> i64 {
    expires.0.div_euclid((bound.0 / SLOTS).max(1))
}

/// Of the sends that may expire within one bound. A priority has as much of that as of memory.
fn share(bound: Span, priority: Priority) -> i64 {
    bound.0 / REPORT_TAKES.0 * MEMORY_SHARE[priority as usize] as i64 / 16
}

impl ReportBook {
    /// For this many more, whatever their priorities and deadlines.
    pub(super) fn surely_has_room(&self, bound: Span, more: usize) -> bool {
        self.total + (more as i64) < share(bound, Priority::Bulk)
    }

    /// False if there would be no time for its report.
    pub(crate) fn book(
        &mut self,
        bound: Span,
        priority: Priority,
        deadline: Span,
        expires: UpperTime,
    ) -> bool {
        if deadline > BOOKED_DEADLINE_MAX {
            return true;
        }
        let slot = slot(bound, expires);
        let share = share(bound, priority);
        let fits = priority == Priority::Safety
            || self.total < share
            || self.count(slot - SLOTS / 2..=slot + SLOTS / 2) < share;
        if fits {
            self.total += 1;
            *self.slots.entry(slot).or_default() += 1;
        }
        fits
    }

    /// What it would take to report all that expire shortly before this time.
    pub(super) fn takes(&self, bound: Span, until: UpperTime) -> Span {
        let last = slot(bound, until);
        REPORT_TAKES * self.count(last - SLOTS..=last)
    }

    pub(super) fn all_take(&self) -> Span {
        REPORT_TAKES * self.total
    }

    fn count(&self, slots: RangeInclusive<i64>) -> i64 {
        self.slots.range(slots).map(|(_, &count)| i64::from(count)).sum()
    }

    /// A send has settled.
    pub(super) fn cancel(&mut self, settings: &Settings, deadline: Span, expires: UpperTime) {
        if let Some(count) = self.slots.get_mut(&slot(settings.report_bound, expires))
            && deadline <= BOOKED_DEADLINE_MAX
            && *count > 0
        {
            *count -= 1;
            self.total -= 1;
        }
    }

    /// Those of turns that did not count go only now.
    pub(super) fn forget_past(&mut self, settings: &Settings, now: UpperTime) {
        let past = slot(settings.report_bound, now) - SLOTS;
        while let Some(first) = self.slots.first_entry().filter(|first| *first.key() < past) {
            self.total -= i64::from(first.remove());
        }
    }
}
