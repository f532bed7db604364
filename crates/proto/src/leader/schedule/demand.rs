//! The work that is due by each deadline, of bookings that could all start now.
//!
//! Deadlines are rounded down to buckets whose width grows with their distance, so there are a few dozen
//! however many messages wait.

use crate::{Span, UpperTime};

const BUCKET_BITS_MIN: u32 = 17;
/// Work keeps its bucket as its deadline nears, and seems due by the bucket's width too soon. That would refuse
/// urgent messages, so buckets wider than this (33 ms) are made up to four times finer.
const FINER_FROM_BITS: u32 = 25;

/// Sorted by deadline.
#[derive(Debug, Default)]
pub(super) struct Demand(Vec<(UpperTime, Span)>);

impl Demand {
    /// At most a sixteenth of the slack earlier than `due`.
    pub(super) fn bucket(now: UpperTime, due: UpperTime) -> UpperTime {
        let scale = ((due - now).0 / 16).max(1).ilog2().max(BUCKET_BITS_MIN);
        let bits = scale.min(FINER_FROM_BITS.max(scale - 2));
        UpperTime(due.0 >> bits << bits)
    }

    pub(super) fn add(&mut self, bucket: UpperTime, work: Span) {
        match self.0.binary_search_by_key(&bucket, |&(due, _)| due) {
            Ok(at) if self.0[at].1 + work == Span::ZERO => _ = self.0.remove(at),
            Ok(at) => self.0[at].1 += work,
            Err(at) => self.0.insert(at, (bucket, work)),
        }
    }

    /// The work that is due by then, and each later bucket with its own.
    pub(super) fn split(&self, due: UpperTime) -> (Span, &[(UpperTime, Span)]) {
        let (earlier, later) = self.0.split_at(self.0.partition_point(|&(bucket, _)| bucket <= due));
        (Span(earlier.iter().map(|(_, work)| work.0).sum()), later)
    }
}
