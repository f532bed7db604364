//! Items by number, without hashing or allocating for each.
//!
//! Numbers are handed out in order and most items soon leave, so a number's low bits name its place in a table.
//! One that is still there when the numbers come round again moves to a map. Neither is ever rebuilt in one go.

use std::collections::BTreeMap;

use crate::meter;

/// It grows a page at a time, so that no step copies a long backlog.
const PAGE: usize = 64;
const TABLE_MIN: usize = 128;
/// Rows hold their numbers inverted, so that a new table is all zeros, which the system gives without writing them.
const VACANT: (u64, u32) = (0, 0);
/// Rows of the last table that move for each new page. It is empty well before the next is due.
const MOVED: usize = PAGE * 4;

#[derive(Debug)]
pub(super) struct Slab<T> {
    pages: Vec<Box<[Option<T>; PAGE]>>,
    vacant: Vec<u32>,
    /// Numbers, and their places in the pages. Its length is a power of two.
    table: Vec<(u64, u32)>,
    /// The table before it last grew, which is emptied from its end, and its length then.
    last: (Vec<(u64, u32)>, usize),
    overtaken: BTreeMap<u64, u32>,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        let (pages, vacant, last, overtaken) = Default::default();
        Self { pages, vacant, table: vec![VACANT; TABLE_MIN], last, overtaken }
    }
}

impl<T> Slab<T> {
    pub(super) fn len(&self) -> usize {
        self.pages.len() * PAGE - self.vacant.len()
    }

    /// The top bit tells two sequences of numbers apart, which take alternate rows.
    #[inline(always)]
    fn row(&self, number: u64) -> usize {
        number.rotate_left(1) as usize & (self.table.len() - 1)
    }

    #[inline(always)]
    fn find(&self, number: u64) -> Option<usize> {
        meter::add(1);
        match self.table[self.row(number)] {
            (there, at) if there == !number => Some(at as usize),
            _ => self.find_overtaken(number),
        }
    }

    #[inline(never)]
    fn find_overtaken(&self, number: u64) -> Option<usize> {
        let at = self.last_row(number).map(|row| self.last.0[row].1);
        at.or_else(|| self.overtaken.get(&number).copied()).map(|at| at as usize)
    }

    fn last_row(&self, number: u64) -> Option<usize> {
        let row = number.rotate_left(1) as usize & self.last.1.checked_sub(1)?;
        (self.last.0.get(row)?.0 == !number).then_some(row)
    }

    #[inline]
    pub(super) fn contains(&self, number: u64) -> bool {
        self.find(number).is_some()
    }

    #[inline]
    pub(super) fn get(&self, number: u64) -> Option<&T> {
        self.find(number).and_then(|at| self.pages[at / PAGE][at % PAGE].as_ref())
    }

    #[inline]
    pub(super) fn get_mut(&mut self, number: u64) -> Option<&mut T> {
        self.find(number).and_then(|at| self.pages[at / PAGE][at % PAGE].as_mut())
    }

    #[inline]
    pub(super) fn insert(&mut self, number: u64, value: T) -> &mut T {
        debug_assert!(!self.contains(number), "{number} is taken");
        let at = self.vacant.pop().unwrap_or_else(|| self.grow());
        self.enter(number, at);
        self.pages[at as usize / PAGE][at as usize % PAGE].insert(value)
    }

    #[inline]
    fn enter(&mut self, number: u64, at: u32) {
        let row = self.row(number);
        let before = std::mem::replace(&mut self.table[row], (!number, at));
        if before != VACANT {
            self.overtaken.insert(!before.0, before.1);
        }
    }

    #[cold]
    fn grow(&mut self) -> u32 {
        let first = (self.pages.len() * PAGE) as u32;
        self.pages.push(Box::new([const { None }; PAGE]));
        self.vacant.extend((first + 1..first + PAGE as u32).rev());
        let rows = (self.pages.len() * PAGE * 2).next_power_of_two();
        if rows > self.table.len() {
            debug_assert!(self.last.0.is_empty());
            let length = self.table.len();
            self.last = (std::mem::replace(&mut self.table, vec![VACANT; rows]), length);
        }
        for (number, at) in self.last.0.drain(self.last.0.len().saturating_sub(MOVED)..).collect::<Vec<_>>() {
            if (number, at) != VACANT {
                self.enter(!number, at);
            }
        }
        if self.last.0.is_empty() {
            self.last = Default::default();
        }
        first
    }

    #[inline]
    pub(super) fn remove(&mut self, number: u64) -> Option<T> {
        let row = self.row(number);
        let at = match self.table[row] {
            (there, _) if there == !number => std::mem::replace(&mut self.table[row], VACANT).1,
            _ => match self.last_row(number) {
                Some(row) => std::mem::replace(&mut self.last.0[row], VACANT).1,
                None => self.overtaken.remove(&number)?,
            },
        };
        self.vacant.push(at);
        self.pages[at as usize / PAGE][at as usize % PAGE].take()
    }

    /// In no particular order.
    pub(super) fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        let rows =
            self.table.iter().chain(&self.last.0).filter(|&&row| row != VACANT).map(|&(it, at)| (!it, at));
        meter::walk(rows.chain(self.overtaken.iter().map(|(&number, &at)| (number, at)))).filter_map(
            |(number, at)| Some((number, self.pages[at as usize / PAGE][at as usize % PAGE].as_ref()?)),
        )
    }

    /// Gives back the memory of a backlog that has gone.
    pub(super) fn tidy(&mut self) {
        if self.pages.len() > 4 && self.len() * 16 < self.pages.len() * PAGE {
            let mut numbers: Vec<_> = self.iter().map(|(number, _)| number).collect();
            numbers.sort_unstable();
            let mut old = std::mem::take(self);
            for number in numbers {
                self.insert(number, old.remove(number).expect("it was listed"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn no_insertion_fills_a_new_table() {
        let mut slab = Slab::default();
        for number in 0..100_000 {
            let rows = slab.table.len();
            slab.insert(number, number);
            if slab.table.len() > rows {
                assert!(slab.table.iter().filter(|&&row| row != VACANT).count() <= 1_000);
            }
        }
        assert!((0..100_000).all(|number| slab.remove(number) == Some(number)));
    }

    proptest! {
        #[test]
        fn it_holds_what_a_map_would(steps in prop::collection::vec((0u64..3_000, any::<bool>(), 0u8..200), 1..2_000)) {
            let (mut slab, mut map) = (Slab::default(), BTreeMap::new());
            for (low, top, action) in steps {
                let number = low | u64::from(top) << 63;
                if action == 0 {
                    map.retain(|&number, _| number % 64 == 0 || slab.remove(number).is_none());
                    slab.tidy();
                } else if let Some(value) = map.remove(&number) {
                    prop_assert_eq!(slab.remove(number), Some(value));
                } else {
                    map.insert(number, *slab.insert(number, action));
                }
                prop_assert_eq!((slab.get(number), slab.len()), (map.get(&number), map.len()));
            }
            prop_assert_eq!(slab.iter().map(|(number, &it)| (number, it)).collect::<BTreeMap<_, _>>(), map);
        }
    }
}
