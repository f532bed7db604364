//! The work that is due by each deadline, against which new work is admitted.
//!
//! Deadlines are rounded down to buckets whose width grows with their distance, so there are a few dozen
//! however many messages wait.

use crate::{Fast, Span};

const BUCKET_BITS_MIN: u32 = 17;

#[derive(Debug, Default)]
pub(super) struct Demand {
    /// Sorted by deadline.
    buckets: Vec<(Fast, Span)>,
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
    /// At most a sixteenth of the slack earlier than `due`.
    pub(super) fn bucket(now: Fast, due: Fast) -> Fast {
        let bits = ((due - now).0 / 16).max(1).ilog2().max(BUCKET_BITS_MIN);
        Fast(due.0 >> bits << bits)
    }

    pub(super) fn total(&self) -> Span {
        self.total
    }

    pub(super) fn add(&mut self, bucket: Fast, work: Span) {
        self.total += work;
        match self.buckets.binary_search_by_key(&bucket, |&(due, _)| due) {
            Ok(at) if self.buckets[at].1 + work == Span::ZERO => _ = self.buckets.remove(at),
            Ok(at) => self.buckets[at].1 += work,
            Err(at) => self.buckets.insert(at, (bucket, work)),
        }
    }

    pub(super) fn remove(&mut self, bucket: Fast, work: Span) {
        self.add(bucket, Span::ZERO - work);
    }

    /// Whether `own` more work, which can start at `start` and not before, ends by `due`.
    /// `ahead` is booked work that must now be done before it.
    pub(super) fn fits(
        &self,
        now: Fast,
        start: Fast,
        due: Fast,
        own: Span,
        ahead: Span,
        capacity: Capacity,
    ) -> bool {
        if start + capacity.time_for(self.total + own) <= due {
            return true;
        }
        let earlier = &self.buckets[..self.buckets.partition_point(|&(bucket, _)| bucket <= due)];
        let sum = |from: Fast| {
            earlier
                .iter()
                .filter(|(bucket, _)| *bucket >= from)
                .fold(Span::ZERO, |sum, (_, work)| sum + *work)
        };
        let (by_then, in_window) =
            (sum(Fast::LONG_AGO), sum(Self::bucket(now, start).min(Self::bucket(now, due))));
        now + capacity.time_for(by_then + ahead) + own <= due
            && start + capacity.time_for(in_window) + own <= due
    }

    /// The first deadline after `due` that would miss because of `own` more work.
    pub(super) fn displaces(&self, now: Fast, due: Fast, own: Span, capacity: Capacity) -> Option<Fast> {
        if now + capacity.time_for(self.total + own) <= due {
            return None;
        }
        let mut work = own;
        let misses = |&(bucket, more): &(Fast, Span)| {
            work += more;
            (bucket > due && now + capacity.time_for(work) > bucket).then_some(bucket)
        };
        self.buckets.iter().find_map(misses)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn what_is_admitted_meets_its_deadline(offers in prop::collection::vec((1i64..200_000, 1i64..8_000), 1..400)) {
            let (now, mut demand, mut admitted) = (Fast(123_456_789), Demand::default(), Vec::new());
            for (deadline, cost) in offers {
                let (due, cost) = (now + Span::micros(deadline), Span::micros(cost));
                if demand.fits(now, now, due, cost, Span::ZERO, Capacity(1000)) && demand.displaces(now, due, cost, Capacity(1000)).is_none() {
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
        let (now, mut demand, cost) = (Fast(0), Demand::default(), Span::micros(50));
        let (soon, late) = (now + Span::millis(20), now + Span::secs(5));
        demand.add(Demand::bucket(now, late), Span::secs(3));
        assert!(!demand.fits(now, now, late, cost, Span::ZERO, Capacity(600)));
        assert!(demand.fits(now, now, soon, cost, Span::ZERO, Capacity(800)));
        assert_eq!(demand.displaces(now, soon, cost, Capacity(800)), None);
        assert!(demand.displaces(now, soon, cost, Capacity(500)).is_some());
    }
}
