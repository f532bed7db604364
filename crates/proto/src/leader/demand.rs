//! The work that is due by each deadline, against which new work is admitted.
//!
//! Deadlines are rounded down to buckets whose width grows with their distance, so there are a few dozen
//! however many messages wait. Releases are ignored here, and planned in [`super::rigid`].

use crate::{Span, UpperTime};

const BUCKET_BITS_MIN: u32 = 17;
/// Work keeps its bucket as its deadline nears, and seems due by the bucket's width too soon. That would refuse
/// urgent messages, so buckets wider than this (33 ms) are made up to four times finer.
const FINER_FROM_BITS: u8 = 25;
/// No share is held to less than one part in this many of a worker.
const SLACK_ONE_IN: i64 = 32;

#[derive(Debug, Default)]
pub(super) struct Demand {
    /// Sorted by deadline.
    buckets: Vec<(UpperTime, Span)>,
    total: Span,
}

/// The processor time that some priority may fill, as thousandths of one worker.
#[derive(Clone, Copy, Debug)]
pub(super) struct Capacity(pub i64);

impl Capacity {
    pub(super) fn time_for(self, work: Span) -> Span {
        work * 1000 / self.0
    }
}

impl Demand {
    pub(super) const NONE: Self = Self { buckets: Vec::new(), total: Span::ZERO };

    /// At most a sixteenth of the slack earlier than `due`.
    pub(super) fn bucket(now: UpperTime, due: UpperTime) -> UpperTime {
        let scale = Self::scale(due - now);
        let bits = scale.min(FINER_FROM_BITS.max(scale - 2));
        UpperTime(due.0 >> bits << bits)
    }

    /// The width of the buckets that divide this span into sixteen or more, as a power of two.
    fn scale(span: Span) -> u8 {
        (span.0 / 16).max(1).ilog2().max(BUCKET_BITS_MIN) as u8
    }

    pub(super) fn total(&self) -> Span {
        self.total
    }

    pub(super) fn add(&mut self, bucket: UpperTime, work: Span) {
        self.total += work;
        match self.buckets.binary_search_by_key(&bucket, |&(due, _)| due) {
            Ok(at) if self.buckets[at].1 + work == Span::ZERO => _ = self.buckets.remove(at),
            Ok(at) => self.buckets[at].1 += work,
            Err(at) => self.buckets.insert(at, (bucket, work)),
        }
    }

    /// Whether there is so little to do that `own` more work fits any share. That spares most messages the test.
    #[inline]
    pub(super) fn is_slack(&self, now: UpperTime, due: UpperTime, own: Span) -> bool {
        self.total + own <= (due - now) / SLACK_ONE_IN
    }

    /// Whether `own` more work ends by `due`. `ahead` is booked work that must now be done before it.
    pub(super) fn fits(
        &self,
        now: UpperTime,
        due: UpperTime,
        own: Span,
        ahead: Span,
        capacity: Capacity,
    ) -> bool {
        if now + capacity.time_for(self.total + own) <= due {
            return true;
        }
        now + capacity.time_for(self.due_by(due) + ahead) + own <= due
    }

    pub(super) fn due_by(&self, due: UpperTime) -> Span {
        let earlier = self.buckets.iter().take_while(|&&(bucket, _)| bucket <= due);
        earlier.fold(Span::ZERO, |sum, &(_, work)| sum + work)
    }

    /// When work must begin for all to end in time, if none is due before `due` and there is no more than `most`.
    pub(super) fn latest_start(&self, due: UpperTime, most: Span) -> UpperTime {
        let mut work = Span::ZERO;
        let start = |&(bucket, more): &(UpperTime, Span)| {
            work += more;
            bucket.max(due) - work.min(most)
        };
        self.buckets.iter().map(start).fold(due, UpperTime::min)
    }

    /// The deadlines after `due` that would miss because of `own` more work.
    fn displaced(
        &self,
        now: UpperTime,
        due: UpperTime,
        own: Span,
        capacity: Capacity,
    ) -> impl Iterator<Item = UpperTime> {
        let buckets = if now + capacity.time_for(self.total + own) <= due { &[][..] } else { &self.buckets };
        let mut work = own;
        buckets.iter().filter_map(move |&(bucket, more)| {
            work += more;
            (bucket > due && now + capacity.time_for(work) > bucket).then_some(bucket)
        })
    }

    pub(super) fn displaces(
        &self,
        now: UpperTime,
        due: UpperTime,
        own: Span,
        capacity: Capacity,
    ) -> Option<UpperTime> {
        self.displaced(now, due, own, capacity).next()
    }

    pub(super) fn last_displaced(
        &self,
        now: UpperTime,
        due: UpperTime,
        own: Span,
        capacity: Capacity,
    ) -> Option<UpperTime> {
        self.displaced(now, due, own, capacity).last()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn what_is_admitted_meets_its_deadline(offers in prop::collection::vec((1i64..200_000, 1i64..8_000), 1..400)) {
            let (now, mut demand, mut admitted) = (UpperTime(123_456_789), Demand::default(), Vec::new());
            for (deadline, cost) in offers {
                let (due, cost) = (now + Span::micros(deadline), Span::micros(cost));
                if demand.fits(now, due, cost, Span::ZERO, Capacity(1000)) && demand.displaces(now, due, cost, Capacity(1000)).is_none() {
                    demand.add(Demand::bucket(now, due), cost);
                    admitted.push((due, cost));
                }
            }
            admitted.sort_unstable();
            let mut time = now;
            for (due, cost) in admitted {
                time += cost;
                prop_assert!(time <= due);
            }
        }
    }

    #[test]
    fn urgent_work_fits_ahead_of_a_backlog_that_is_full_for_bulk() {
        let (now, mut demand, cost) = (UpperTime(0), Demand::default(), Span::micros(50));
        let (soon, late) = (now + Span::millis(20), now + Span::secs(5));
        demand.add(Demand::bucket(now, late), Span::secs(3));
        assert!(!demand.fits(now, late, cost, Span::ZERO, Capacity(600)));
        assert!(demand.fits(now, soon, cost, Span::ZERO, Capacity(800)));
        assert_eq!(demand.displaces(now, soon, cost, Capacity(800)), None);
        assert!(demand.displaces(now, soon, cost, Capacity(500)).is_some());
    }
}
