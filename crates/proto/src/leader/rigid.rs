//! The bookings that cannot be moved or cut at will: held messages, long turns, and what waits behind either.
//!
//! They are planned as one sequence in order of deadline, in which none starts before it opens. A stretch of that
//! sequence is summed up by three numbers, and a tree keeps them for every subtree. So testing, adding and removing
//! a booking each take logarithmic time, and are exact however narrow or far away its window is.

use crate::{Span, UpperTime};

/// A turn is put off by up to about a thousand times its length.
const GAP_TRIES: u32 = 11;

/// A deadline, and an item's number.
pub(super) type Key = (UpperTime, u64);

/// Of bookings that run in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Stretch {
    cost: Span,
    earliest_end: UpperTime,
    pub latest_start: UpperTime,
    first_opens: UpperTime,
}

impl Stretch {
    const EMPTY: Self = Self {
        cost: Span::ZERO,
        earliest_end: UpperTime::LONG_AGO,
        latest_start: UpperTime::NEVER,
        first_opens: UpperTime::NEVER,
    };

    /// One turn. Several workers get through a queue sooner, but not through the turn itself.
    pub(super) fn of(opens: UpperTime, due: UpperTime, takes: Span, workers: i64) -> Self {
        let cost = takes / workers;
        Self { cost, earliest_end: opens + cost, latest_start: due - takes, first_opens: opens }
    }

    fn then(self, next: Self) -> Self {
        Self {
            cost: self.cost + next.cost,
            earliest_end: (self.earliest_end + next.cost).max(next.earliest_end),
            latest_start: self.latest_start.min(next.latest_start - self.cost),
            first_opens: self.first_opens.min(next.first_opens),
        }
    }

    fn end(self, free: UpperTime) -> UpperTime {
        self.earliest_end.max(free + self.cost)
    }
}

#[derive(Debug)]
struct Node {
    key: Key,
    own: Stretch,
    all: Stretch,
    /// The earlier and the later bookings.
    sides: [Rigid; 2],
}

/// A treap, whose ranks are a hash of the items' numbers.
#[derive(Debug, Default)]
pub(super) struct Rigid(Option<Box<Node>>);

impl Node {
    fn rank(&self) -> u64 {
        let mixed = self.key.1.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed ^ mixed >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    fn summed(mut self: Box<Self>) -> Rigid {
        self.all = self.sides[0].all().then(self.own).then(self.sides[1].all());
        Rigid(Some(self))
    }
}

impl Rigid {
    pub(super) const NONE: Self = Self(None);

    pub(super) fn all(&self) -> Stretch {
        self.0.as_ref().map_or(Stretch::EMPTY, |node| node.all)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub(super) fn insert(&mut self, key: Key, own: Stretch) {
        let [earlier, later] = std::mem::take(self).split(key);
        let node = Box::new(Node { key, own, all: own, sides: Default::default() });
        *self = earlier.join(Self(Some(node))).join(later);
    }

    pub(super) fn remove(&mut self, key: Key) {
        let Some(mut node) = self.0.take() else { return };
        *self = if node.key == key {
            let [earlier, later] = node.sides;
            earlier.join(later)
        } else {
            node.sides[usize::from(node.key < key)].remove(key);
            node.summed()
        };
    }

    /// Whether a new booking that is due then ends in time and lets all later ones do so, if work begins at `free`.
    pub(super) fn fits(&self, free: UpperTime, due: UpperTime, own: Stretch) -> bool {
        let [earlier, later] = self.around((due, u64::MAX));
        let start = earlier.end(free).max(own.first_opens);
        start <= own.then(later).latest_start
    }

    /// A deadline from `due` on by which a turn that cannot be refused fits, at most twice as far off as it need be.
    pub(super) fn first_gap(
        &self,
        free: UpperTime,
        opens: UpperTime,
        due: UpperTime,
        takes: Span,
        workers: i64,
    ) -> UpperTime {
        let first = due.max(opens.max(free) + takes);
        let mut dues = (0..GAP_TRIES).map(|tries| first + takes * ((1 << tries) - 1));
        dues.find(|&due| self.fits(free, due, Stretch::of(opens, due, takes, workers))).unwrap_or(first)
    }

    /// Whether a turn that passed the bookings before `key`, and ended then, could make one of them late.
    /// `is_in_the_way` is asked about each that would open meanwhile, until it says yes.
    pub(super) fn would_delay(
        &self,
        key: Key,
        ends: UpperTime,
        is_in_the_way: &mut impl FnMut(u64) -> bool,
    ) -> bool {
        ends > self.around(key)[0].latest_start && self.any_opening(key, ends, is_in_the_way)
    }

    /// When the bookings from `key` on must begin.
    pub(super) fn latest_start_from(&self, key: Key) -> UpperTime {
        self.around(key)[1].latest_start
    }

    fn any_opening(&self, before: Key, by: UpperTime, test: &mut impl FnMut(u64) -> bool) -> bool {
        let Some(node) = self.0.as_ref().filter(|node| node.all.first_opens < by) else { return false };
        node.sides[0].any_opening(before, by, test)
            || node.key < before
                && (node.own.first_opens < by && test(node.key.1)
                    || node.sides[1].any_opening(before, by, test))
    }

    /// The bookings before a key, and the rest.
    fn around(&self, key: Key) -> [Stretch; 2] {
        let (mut earlier, mut later, mut at) = (Stretch::EMPTY, Stretch::EMPTY, self);
        while let Some(node) = &at.0 {
            if node.key < key {
                earlier = earlier.then(node.sides[0].all()).then(node.own);
            } else {
                later = node.own.then(node.sides[1].all()).then(later);
            }
            at = &node.sides[usize::from(node.key < key)];
        }
        [earlier, later]
    }

    fn split(self, key: Key) -> [Self; 2] {
        let Some(mut node) = self.0 else { return Default::default() };
        let side = usize::from(node.key < key);
        let mut halves = std::mem::take(&mut node.sides[side]).split(key);
        node.sides[side] = std::mem::take(&mut halves[1 - side]);
        halves[1 - side] = node.summed();
        halves
    }

    fn join(self, later: Self) -> Self {
        match (self.0, later.0) {
            (None, only) | (only, None) => Self(only),
            (Some(mut first), Some(second)) if first.rank() > second.rank() => {
                first.sides[1] = std::mem::take(&mut first.sides[1]).join(Self(Some(second)));
                first.summed()
            }
            (first, Some(mut second)) => {
                second.sides[0] = Self(first).join(std::mem::take(&mut second.sides[0]));
                second.summed()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_booking_fits_exactly_if_the_whole_sequence_then_ends_in_time(
            offers in prop::collection::vec((0i64..2_000, 1i64..300, 1i64..80, any::<bool>()), 1..200),
        ) {
            let (mut rigid, mut booked) = (Rigid::default(), BTreeMap::new());
            for (number, (opens, window, cost, removes)) in (0..).zip(offers) {
                let (opens, due, cost) = (UpperTime(opens), UpperTime(opens + window), Span(cost));
                booked.insert((due, number), (opens, cost));
                let end = |time: UpperTime, (&(due, _), &(opens, cost)): (&Key, &(UpperTime, Span))| {
                    Some(time.max(opens) + cost).filter(|&end| end <= due)
                };
                let (fits, own) = (booked.iter().try_fold(UpperTime(0), end).is_some(), Stretch::of(opens, due, cost, 1));
                prop_assert_eq!(rigid.fits(UpperTime(0), due, own), fits);
                if fits {
                    rigid.insert((due, number), own);
                } else {
                    booked.remove(&(due, number));
                }
                if let Some(&key) = booked.keys().nth(number as usize % 16).filter(|_| removes) {
                    booked.remove(&key);
                    rigid.remove(key);
                }
            }
        }
    }
}
