//! Books the time to report an actor's send, in case it fails at its deadline together with all the others due then.
//!
//! Only near deadlines are booked. With a far one, a burst has mostly settled by then, and must not be refused.

use std::{collections::VecDeque, ops::RangeInclusive};

use super::MEMORY_SHARE;
use crate::{Priority, Settings, Span, UpperTime};

pub(super) const BOOKED_DEADLINE_MAX: Span = Span::secs(1);
/// About twice what one takes on an idle node.
pub(super) const REPORT_TAKES: Span = Span::micros(6);
/// Sends are counted in this many slots to a bound.
const SLOTS: i64 = 5;

/// How many unsettled sends expire in each slot of time.
#[derive(Clone, Debug)]
pub(crate) struct ReportBook {
    /// From slot `first` on, which also counts those that had expired before it when they were booked.
    slots: VecDeque<u32>,
    first: i64,
    /// Their sum. It is mostly so low that no slots need adding up.
    total: i64,
}

impl Default for ReportBook {
    fn default() -> Self {
        Self { slots: VecDeque::new(), first: i64::MIN, total: 0 }
    }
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
        let mut slot = slot(bound, expires).max(self.first);
        if self.place(slot) >= self.slots.len() {
            slot = self.reach(bound, expires);
        }
        let share = share(bound, priority);
        let fits = priority == Priority::Safety
            || self.total < share
            || self.count(slot - SLOTS / 2..=slot + SLOTS / 2) < share;
        if fits {
            self.total += 1;
            let place = self.place(slot);
            self.slots[place] += 1;
        }
        fits
    }

    /// Past the last if it has none.
    fn place(&self, slot: i64) -> usize {
        slot.saturating_sub(self.first).try_into().unwrap_or(usize::MAX)
    }

    /// Adds slots up to the one for a new send, and gives that. After a pause, most of those between are long past.
    fn reach(&mut self, bound: Span, expires: UpperTime) -> i64 {
        self.forget_before(slot(bound, expires - BOOKED_DEADLINE_MAX).saturating_sub(SLOTS));
        let slot = slot(bound, expires).max(self.first);
        self.slots.resize(self.place(slot) + 1, 0);
        slot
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
        slots.filter_map(|slot| self.slots.get(self.place(slot))).map(|&count| i64::from(count)).sum()
    }

    /// A send has settled.
    #[inline]
    pub(super) fn cancel(&mut self, settings: &Settings, deadline: Span, expires: UpperTime) {
        if self.total > 0
            && deadline <= BOOKED_DEADLINE_MAX
            && let Some(count) = self.slots.get_mut(self.place(slot(settings.report_bound, expires)))
            && *count > 0
        {
            *count -= 1;
            self.total -= 1;
        }
    }

    /// Those of turns that did not count go only now.
    pub(super) fn forget_past(&mut self, settings: &Settings, now: UpperTime) {
        self.forget_before(slot(settings.report_bound, now) - SLOTS);
    }

    fn forget_before(&mut self, slot: i64) {
        if slot > self.first {
            let past = self.slots.drain(..self.place(slot).min(self.slots.len()));
            self.total -= past.map(i64::from).sum::<i64>();
            self.first = slot;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_refuses_what_expires_together_and_stays_small_over_a_pause() {
        let (mut book, settings) = (ReportBook::default(), Settings::default());
        let (bound, deadline) = (settings.report_bound, Span::millis(100));
        let mut booked = |expires| {
            (0..20_000).filter(|_| book.book(bound, Priority::Bulk, deadline, expires)).count() as i64
        };
        let (start, most) = (UpperTime(-7), share(bound, Priority::Bulk));
        let later = start + Span::secs(86_400);
        assert_eq!([start, start + bound / 5, start + bound, later].map(&mut booked), [most, 0, most, most]);
        assert!(book.slots.len() < 120 && book.total == most);
        [start, later].into_iter().for_each(|expires| book.cancel(&settings, deadline, expires));
        assert_eq!(book.takes(bound, later), REPORT_TAKES * (most - 1));
        book.forget_past(&settings, later + bound * 2);
        assert_eq!(book.all_take(), Span::ZERO);
    }
}
