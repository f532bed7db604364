//! The work that is due by each deadline, against which new work is admitted.
//!
//! Deadlines are rounded down to buckets whose width grows with their distance, so there are a few dozen
//! however many messages wait. That is too coarse for a narrow window that opens minutes from now, so messages
//! with a release are also booked in buckets that are as fine as their windows.

use std::collections::BTreeMap;

use crate::{Fast, Span};

const BUCKET_BITS_MIN: u32 = 17;
/// Work keeps its bucket as its deadline nears, and seems due by the bucket's width too soon. That would refuse
/// urgent messages, so buckets wider than this (33 ms) are made up to four times finer.
const FINER_FROM_BITS: u8 = 25;
/// A window that covers more fine buckets than this is judged by the coarse ones.
const HELD_BUCKETS_MAX: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Demand {
    /// Sorted by deadline.
    buckets: Vec<(Fast, Span)>,
    total: Span,
    /// By scale, and then by deadline at that scale.
    held: BTreeMap<u8, BTreeMap<i64, Span>>,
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
        let scale = Self::scale(due - now);
        let bits = scale.min(FINER_FROM_BITS.max(scale - 2));
        Fast(due.0 >> bits << bits)
    }

    /// The width of the buckets that divide this span into sixteen or more, as a power of two.
    pub(super) fn scale(span: Span) -> u8 {
        (span.0 / 16).max(1).ilog2().max(BUCKET_BITS_MIN) as u8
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

    pub(super) fn add_held(&mut self, scale: u8, due: Fast, work: Span) {
        let buckets = self.held.entry(scale).or_default();
        let booked = buckets.entry(due.0 >> scale).or_default();
        *booked += work;
        if *booked == Span::ZERO {
            buckets.remove(&(due.0 >> scale));
        }
    }

    /// The held work that is due in this window. A bucket that is wider than the window counts in proportion.
    fn held_within(&self, start: Fast, due: Fast) -> Option<Span> {
        let (mut sum, mut looked_at) = (Span::ZERO, 0);
        for (&scale, buckets) in &self.held {
            let thousandths = (((due - start).0 * 1000) >> scale).min(1000);
            for (_, &work) in buckets.range(start.min(due).0 >> scale..=due.0 >> scale) {
                (sum, looked_at) = (sum + work * thousandths / 1000, looked_at + 1);
                if looked_at > HELD_BUCKETS_MAX {
                    return None;
                }
            }
        }
        Some(sum)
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
        let fits_beside = |work| start + capacity.time_for(work) + own <= due;
        // Work without a release need not wait for this window, however near to it its deadline lies.
        now + capacity.time_for(by_then + ahead) + own <= due
            && (fits_beside(in_window)
                || start > now && self.held_within(start, due).is_some_and(fits_beside))
    }

    /// When work must begin for all to end in time, if none is due before `due` and there is no more than `most`.
    pub(super) fn latest_start(&self, due: Fast, most: Span) -> Fast {
        let mut work = Span::ZERO;
        let start = |&(bucket, more): &(Fast, Span)| {
            work += more;
            bucket.max(due) - work.min(most)
        };
        self.buckets.iter().map(start).fold(due, Fast::min)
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
    fn narrow_windows_minutes_away_take_a_steady_stream_but_no_more_than_fits_in_one() {
        let (mut demand, cost, window) = (Demand::default(), Span::micros(100), Span::millis(20));
        let mut offer = |now: Fast| {
            let due = now + Span::secs(120);
            let fits = demand.fits(now, due - window, due, cost, Span::ZERO, Capacity(600));
            if fits {
                demand.add(Demand::bucket(now, due), cost);
                demand.add_held(Demand::scale(window), due, cost);
            }
            fits
        };
        assert!((0..10_000).all(|at| offer(Fast(0) + Span::micros(250) * at)));
        assert_eq!((0..1_000).filter(|_| offer(Fast(0) + Span::secs(3))).count(), 120);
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
