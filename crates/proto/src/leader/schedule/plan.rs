//! One worker's bookings, and the one test of whether it has time for another.
//!
//! **Why what is accepted ends in time.** A worker runs its turns by earliest deadline, and nothing else runs its
//! actors. If a turn missed, some span that ends at its deadline would hold more work than time, counting the work
//! that opens and falls due within that span. So the test looks at every deadline from the new booking's on, twice:
//!
//! 1. A span that begins when the worker is next free may hold any booking. All are summed, and releases ignored.
//! 2. A span that begins later holds only *rigid* bookings: held ones, long ones, and those behind either in their
//!    queue. They are planned as one sequence, with their releases ([`super::rigid`]).
//!
//! Whatever arrives after such a span has begun is tested from then, against all that is still due. Turns are not
//! interrupted, so the first span begins when the running batch ends, a held booking opens one short batch late, and
//! a long turn passes no rigid booking that it would make late ([`Plan::would_delay`]). A turn's cost includes its
//! share of the node's own thread and of the log ([`super::speed`]). That thread has other work too, so a batch makes up
//! for the time that its worker has waited for it ([`super::pacing`]).
//!
//! Each rank sees every cost padded by what it must leave to those above ([`super::shares`]). That only makes the test
//! stricter, so the argument needs nothing from it.

use super::{
    demand::Demand,
    rigid::{Key, Rigid, Sum, Sums},
    shares::{OWED, Pad, Rank, Shares},
};
use crate::{Priority, Span, UpperTime};

/// Up to this much work is booked as if it were due at once and always open, which takes one addition.
pub(super) const AT_ONCE_MAX: Span = Span::micros(500);

/// What a turn asks of a worker.
#[derive(Clone, Copy, Debug)]
pub(super) struct Need {
    pub rank: Rank,
    pub due: UpperTime,
    pub takes: Span,
    /// Booked work that is due later and must now be done before it, and any that it must leave room for.
    pub ahead: Span,
    /// If it is rigid: when it can surely start, and how much of `ahead` is rigid too.
    pub rigid: Option<(UpperTime, Span)>,
}

/// Where a booking's time is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Booking {
    AtOnce,
    Bucket(UpperTime),
    Rigid,
}

#[derive(Debug)]
pub(super) struct Plan {
    pub shares: Shares,
    /// The part of the total that the runtime owes.
    pub owed: Span,
    total: Span,
    at_once: Span,
    demand: Demand,
    rigid: Rigid,
}

impl Plan {
    pub(super) fn new(stretch: Pad) -> Self {
        let (owed, total, at_once, demand, rigid) = Default::default();
        Self { shares: Shares::new(stretch), owed, total, at_once, demand, rigid }
    }

    #[inline(always)]
    pub(super) fn total(&self) -> Span {
        self.total
    }

    /// The part of the total that is not rigid.
    pub(super) fn loose(&self) -> Span {
        self.at_once + self.demand.split(UpperTime::NEVER).0
    }

    #[inline(always)]
    pub(super) fn has_rigid(&self) -> bool {
        !self.rigid.is_empty()
    }

    #[inline(always)]
    pub(super) fn has_room_at_once(&self, takes: Span) -> bool {
        self.at_once + takes <= AT_ONCE_MAX
    }

    /// What this much work really takes.
    #[inline(always)]
    pub(super) fn stretched(&self, work: Span) -> Span {
        self.shares.pad(OWED).of(work)
    }

    /// When all would end in this rank's view, with this much more and whatever the order.
    #[inline(always)]
    pub(super) fn ends_by(&self, free: UpperTime, rank: Rank, more: Span) -> UpperTime {
        free + self.shares.pad(rank).of(self.total + more)
    }

    /// Whether a turn ends in time and lets all that is due later do so, if the worker can begin at `free`.
    pub(super) fn fits(&self, free: UpperTime, need: &Need) -> bool {
        (self.ends_by(free, need.rank, need.takes + need.ahead) <= need.due
            || self.fits_among_all(free, need))
            && self.fits_among_rigid(free, need)
    }

    fn fits_among_all(&self, free: UpperTime, &Need { rank, due, takes, ahead, .. }: &Need) -> bool {
        let (pad, (earlier, later)) = (self.shares.pad(rank), self.demand.split(due));
        let starts = free + pad.of(self.at_once + earlier + ahead);
        let [before, after] = self.rigid.around((due, u64::MAX), rank);
        // Once it has begun nothing can get in its way, so its own turn needs no pad for its own sake.
        if starts + before.cost + self.stretched(takes) > due {
            return false;
        }
        let mut ends = starts + pad.of(takes);
        let (rigid, surely_ends) = (self.rigid.all(rank).cost, self.ends_by(free, rank, takes + ahead));
        let fits_by = |&(bucket, work): &(UpperTime, Span)| {
            ends += pad.of(work);
            ends + rigid <= bucket || {
                let [before, after] = self.rigid.around((bucket, u64::MAX), rank);
                ends + before.cost <= bucket.min(after.latest_start)
            }
        };
        starts + pad.of(takes) + before.cost <= after.latest_start
            && later.iter().take_while(|&&(bucket, _)| bucket < surely_ends + rigid).all(fits_by)
    }

    fn fits_among_rigid(&self, free: UpperTime, &Need { rank, due, takes, rigid, .. }: &Need) -> bool {
        let Some((opens, ahead)) = rigid else { return true };
        let (pad, [before, after]) = (self.shares.pad(rank), self.rigid.around((due, u64::MAX), rank));
        let starts = before.end(free).max(opens) + pad.of(ahead);
        starts + self.stretched(takes) <= due
            && starts + Sum::of(opens, due, pad.of(takes)).cost <= after.latest_start
    }

    /// `opens` is given if it is rigid.
    #[inline(always)]
    pub(super) fn book(
        &mut self,
        now: UpperTime,
        key: Key,
        takes: Span,
        opens: Option<UpperTime>,
    ) -> Booking {
        self.total += takes;
        if opens.is_none() && self.has_room_at_once(takes) {
            self.at_once += takes;
            return Booking::AtOnce;
        }
        self.book_by_deadline(now, key, takes, opens)
    }

    #[inline(never)]
    fn book_by_deadline(
        &mut self,
        now: UpperTime,
        key @ (due, _): Key,
        takes: Span,
        opens: Option<UpperTime>,
    ) -> Booking {
        let Some(opens) = opens else {
            let bucket = Demand::bucket(now, due);
            self.demand.add(bucket, takes);
            return Booking::Bucket(bucket);
        };
        // A successor that was promised nothing may have lent a deadline that leaves no time to start late.
        let opens = opens.min(due - self.stretched(takes));
        let sums = Priority::ALL.map(|rank| Sum::of(opens, due, self.shares.pad(rank).of(takes)));
        self.rigid.insert(key, Sums(sums, opens));
        Booking::Rigid
    }

    #[inline(always)]
    pub(super) fn cancel(&mut self, key: Key, takes: Span, booking: Booking) {
        self.total = self.total - takes;
        match booking {
            Booking::AtOnce => self.at_once = self.at_once - takes,
            Booking::Bucket(bucket) => self.demand.add(bucket, Span::ZERO - takes),
            Booking::Rigid => self.rigid.remove(key),
        }
    }

    /// When the rigid bookings must begin.
    #[inline(always)]
    pub(super) fn rigid_must_start(&self) -> UpperTime {
        self.rigid.all(OWED).latest_start
    }

    /// When the rigid bookings must begin, for those from this one on to end in time.
    pub(super) fn rigid_must_start_for(&self, key: Key) -> UpperTime {
        let [before, after] = self.rigid.around(key, OWED);
        after.latest_start - before.cost
    }

    /// Asks `test` about each rigid booking that opens by then, the most urgent first, until it says yes.
    pub(super) fn any_rigid(&self, by: UpperTime, test: &mut impl FnMut(u64) -> bool) -> bool {
        self.rigid.any_opening((UpperTime::NEVER, u64::MAX), by, test)
    }

    pub(super) fn due_by(&self, due: UpperTime) -> Span {
        self.stretched(self.at_once + self.demand.split(due).0)
            + self.rigid.around((due, u64::MAX), OWED)[0].cost
    }

    /// When the worker must begin for all that is due from then on to end in time, if nothing else were booked.
    pub(super) fn latest_start(&self, due: UpperTime) -> UpperTime {
        let ([before, after], mut work) = (self.rigid.around((due, 0), OWED), Span::ZERO);
        let start = |&(bucket, more): &(UpperTime, Span)| {
            work += self.stretched(more);
            let [until, rest] = self.rigid.around((bucket, u64::MAX), OWED);
            bucket.min(rest.latest_start) - work - (until.cost - before.cost)
        };
        self.demand.split(due).1.iter().map(start).fold(after.latest_start, UpperTime::min)
    }

    /// When it must begin for all that is due before `key` to end in time, apart from what is booked at once.
    pub(super) fn latest_start_before(&self, key: Key) -> UpperTime {
        let mut work = self.stretched(self.at_once);
        let start = |&(bucket, more): &(UpperTime, Span)| {
            work += self.stretched(more);
            bucket - work - self.rigid.around((bucket, u64::MAX), OWED)[0].cost
        };
        let buckets = self.demand.split(UpperTime::LONG_AGO).1;
        let earlier = buckets.partition_point(|&(bucket, _)| bucket <= key.0);
        buckets[..earlier]
            .iter()
            .map(start)
            .fold(self.rigid.around(key, OWED)[0].latest_start, UpperTime::min)
    }

    /// Whether what is due by some time between these two takes more of the worker than normal messages may fill.
    pub(super) fn is_tight(&self, now: UpperTime, from: UpperTime, until: UpperTime) -> bool {
        let (rank, (mut work, buckets)) = (Priority::Normal, self.demand.split(from));
        let is_tight_at = |(due, more)| {
            work += more;
            let loose = self.shares.pad(rank).of(self.at_once + work);
            now + loose + self.rigid.around((due, u64::MAX), rank)[0].cost > due
        };
        let between = buckets.iter().copied().take_while(|&(bucket, _)| bucket <= until);
        let mut dues = [(from, Span::ZERO)].into_iter().chain(between).chain([(until, Span::ZERO)]);
        let rigid = [self.rigid.around((from, 0), rank)[1], self.rigid.around((until, u64::MAX), rank)[0]];
        rigid.iter().all(|it| it.latest_start < now) || dues.any(is_tight_at)
    }

    /// When it must begin for all to end in time. What is booked at once has no deadline here, so it allows no wait.
    pub(super) fn all_must_start(&self) -> UpperTime {
        if self.at_once > Span::ZERO { UpperTime::LONG_AGO } else { self.latest_start(UpperTime::LONG_AGO) }
    }

    /// Whether a turn that passed the rigid bookings before `key`, and ended then, could make one of them late.
    /// `is_in_the_way` is asked about each that would open meanwhile, until it says yes.
    pub(super) fn would_delay(
        &self,
        key: Key,
        ends: UpperTime,
        is_in_the_way: &mut impl FnMut(u64) -> bool,
    ) -> bool {
        ends > self.rigid.around(key, OWED)[0].latest_start
            && self.rigid.any_opening(key, ends, is_in_the_way)
    }

    /// Likewise for a turn that is behind its plan, and the rigid bookings after it.
    pub(super) fn would_push(
        &self,
        (due, number): Key,
        ends: UpperTime,
        is_in_the_way: &mut impl FnMut(u64) -> bool,
    ) -> bool {
        ends > self.rigid.around((due, number + 1), OWED)[1].latest_start
            && self.rigid.any_opening((UpperTime::NEVER, u64::MAX), ends, is_in_the_way)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::{super::shares::WHOLE, *};

    /// When it opens, and what it takes.
    type Waiting = BTreeMap<Key, (UpperTime, Span, Booking)>;

    fn need(rank: Rank, opens: Option<UpperTime>, due: UpperTime, takes: Span) -> Need {
        Need { rank, due, takes, ahead: Span::ZERO, rigid: opens.map(|opens| (opens, Span::ZERO)) }
    }

    /// Runs what has opened by earliest deadline, a microsecond at a time, and says whether all ended in time.
    fn run(plan: &mut Plan, waiting: &mut Waiting, from: UpperTime, until: UpperTime) -> bool {
        for now in (from.0..until.0).step_by(1000).map(UpperTime) {
            let Some((&key, it)) = waiting.iter_mut().find(|(_, it)| it.0 <= now) else { continue };
            plan.cancel(key, it.1, it.2);
            it.1 = it.1 - Span::micros(1);
            if now + Span::micros(1) > key.0 {
                return false;
            } else if it.1 == Span::ZERO {
                waiting.remove(&key);
            } else {
                it.2 = plan.book(now, key, it.1, (it.0 > UpperTime(0)).then_some(it.0));
            }
        }
        true
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn what_fits_ends_in_time(
            offers in prop::collection::vec((0i64..300, 0i64..6_000, 1i64..4_000, 1i64..600), 1..80),
        ) {
            let (mut plan, mut waiting, mut now) = (Plan::new(Pad(WHOLE)), Waiting::new(), UpperTime(0));
            for (number, (gap, release, window, cost)) in (0..).zip(offers) {
                prop_assert!(run(&mut plan, &mut waiting, now, now + Span::micros(gap)));
                now += Span::micros(gap);
                let opens = (release % 2 == 1).then(|| now + Span::micros(release));
                let (due, takes) = (opens.unwrap_or(now) + Span::micros(window), Span::micros(cost));
                if plan.fits(now, &need(Priority::Control, opens, due, takes)) {
                    let booking = plan.book(now, (due, number), takes, opens);
                    waiting.insert((due, number), (opens.unwrap_or(UpperTime(0)), takes, booking));
                }
            }
            prop_assert!(run(&mut plan, &mut waiting, now, now + Span::millis(10)));
            prop_assert_eq!(plan.total(), Span::ZERO);
        }

        #[test]
        fn a_held_booking_is_refused_only_if_the_sequence_would_end_late(
            offers in prop::collection::vec((0i64..2_000, 1i64..300, 1i64..80), 1..200),
        ) {
            let (mut plan, mut booked) = (Plan::new(Pad(WHOLE)), BTreeMap::new());
            for (number, (opens, window, cost)) in (0..).zip(offers) {
                let (opens, due, cost) = (UpperTime(opens), UpperTime(opens + window), Span(cost));
                booked.insert((due, number), (opens, cost));
                let end = |time: UpperTime, (&(due, _), &(opens, cost)): (&Key, &(UpperTime, Span))| {
                    Some(time.max(opens) + cost).filter(|&end| end <= due)
                };
                let fits = booked.iter().try_fold(UpperTime(0), end).is_some();
                prop_assert_eq!(plan.fits(UpperTime(0), &need(Priority::Control, Some(opens), due, cost)), fits);
                if fits {
                    plan.book(UpperTime(0), (due, number), cost, Some(opens));
                } else {
                    booked.remove(&(due, number));
                }
            }
        }
    }

    #[test]
    fn urgent_work_fits_ahead_of_a_backlog_that_is_full_for_bulk() {
        let (now, mut plan, takes) = (UpperTime(0), Plan::new(Pad(WHOLE)), Span::micros(50));
        let (soon, late) = (now + Span::millis(20), now + Span::secs(5));
        plan.book(now, (late, 0), Span::millis(3_250), None);
        let fits = |rank, due| plan.fits(now, &need(rank, None, due, takes));
        assert_eq!([late, soon].map(|due| fits(Priority::Bulk, due)), [false; 2]);
        assert_eq!([late, soon].map(|due| fits(Priority::Normal, due)), [true; 2]);
    }
}
