//! The bookings that cannot be moved or cut at will: held messages, long turns, and what waits behind either.
//!
//! They are planned as one sequence in order of deadline, in which none starts before it opens. A run of that
//! sequence is summed up by three numbers, and a tree keeps them for every subtree. So testing, adding and removing
//! a booking each take logarithmic time, and are exact however narrow or far away its window is.

use super::shares::Rank;
use crate::{Span, UpperTime};

/// A deadline, and an item's number.
pub(super) type Key = (UpperTime, u64);

/// Of bookings that run in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Sum {
    pub cost: Span,
    earliest_end: UpperTime,
    pub latest_start: UpperTime,
}

impl Sum {
    const EMPTY: Self =
        Self { cost: Span::ZERO, earliest_end: UpperTime::LONG_AGO, latest_start: UpperTime::NEVER };

    /// One turn. A pad never takes it out of its own window.
    pub(super) fn of(opens: UpperTime, due: UpperTime, padded: Span) -> Self {
        let cost = padded.min(due - opens).max(Span::ZERO);
        Self { cost, earliest_end: opens + cost, latest_start: due - cost }
    }

    fn then(self, next: Self) -> Self {
        Self {
            cost: self.cost + next.cost,
            earliest_end: (self.earliest_end + next.cost).max(next.earliest_end),
            latest_start: self.latest_start.min(next.latest_start - self.cost),
        }
    }

    /// If the worker can begin then.
    pub(super) fn end(self, free: UpperTime) -> UpperTime {
        self.earliest_end.max(free + self.cost)
    }
}

/// In each rank's view, and when the first of them opens.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sums(pub [Sum; 4], pub UpperTime);

#[derive(Debug)]
struct Node {
    key: Key,
    own: Sums,
    all: Sums,
    /// The earlier and the later bookings.
    sides: [Rigid; 2],
}

/// A treap, whose heights are a hash of the items' numbers.
#[derive(Debug, Default)]
pub(super) struct Rigid(Option<Box<Node>>);

impl Sums {
    fn then(&self, next: &Self) -> Self {
        Self(std::array::from_fn(|rank| self.0[rank].then(next.0[rank])), self.1.min(next.1))
    }
}

impl Node {
    fn height(&self) -> u64 {
        let mixed = self.key.1.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed ^ mixed >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    fn summed(mut self: Box<Self>) -> Rigid {
        self.all = self.sides[0].0.as_ref().map_or(self.own, |earlier| earlier.all.then(&self.own));
        if let Some(later) = &self.sides[1].0 {
            self.all = self.all.then(&later.all);
        }
        Rigid(Some(self))
    }
}

impl Rigid {
    #[inline]
    pub(super) fn all(&self, rank: Rank) -> Sum {
        self.0.as_ref().map_or(Sum::EMPTY, |node| node.all.0[rank as usize])
    }

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub(super) fn insert(&mut self, key: Key, own: Sums) {
        self.add(Box::new(Node { key, own, all: own, sides: Default::default() }));
    }

    fn add(&mut self, mut new: Box<Node>) {
        *self = match self.0.take() {
            Some(mut node) if node.height() > new.height() => {
                node.sides[usize::from(node.key < new.key)].add(new);
                node.summed()
            }
            below => {
                new.sides = Self(below).split(new.key);
                new.summed()
            }
        };
    }

    pub(super) fn remove(&mut self, key: Key) {
        let mut node = self.0.take().expect("it was booked");
        *self = if node.key == key {
            let [earlier, later] = node.sides;
            earlier.join(later)
        } else {
            node.sides[usize::from(node.key < key)].remove(key);
            node.summed()
        };
    }

    /// Asks `test` about each booking before `before` that opens by then, until it says yes.
    pub(super) fn any_opening(&self, before: Key, by: UpperTime, test: &mut impl FnMut(u64) -> bool) -> bool {
        let Some(node) = self.0.as_ref().filter(|node| node.all.1 < by) else { return false };
        node.sides[0].any_opening(before, by, test)
            || node.key < before
                && (node.own.1 < by && test(node.key.1) || node.sides[1].any_opening(before, by, test))
    }

    /// The bookings before a key, and the rest.
    pub(super) fn around(&self, key: Key, rank: Rank) -> [Sum; 2] {
        let (mut earlier, mut later, mut at) = (Sum::EMPTY, Sum::EMPTY, self);
        while let Some(node) = &at.0 {
            let own = node.own.0[rank as usize];
            if node.key < key {
                earlier = earlier.then(node.sides[0].all(rank)).then(own);
            } else {
                later = own.then(node.sides[1].all(rank)).then(later);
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
            (Some(mut first), Some(second)) if first.height() > second.height() => {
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
