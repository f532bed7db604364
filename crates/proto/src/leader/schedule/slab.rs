//! Items by number, without hashing or allocating for each.
//!
//! Numbers are handed out in order and most items soon leave, so a number's low bits name its place in a table.
//! One that is still there when the numbers come round again moves to a map.

use rustc_hash::FxHashMap;

use crate::state::shrink;

/// It grows a page at a time, so that no step copies a long backlog.
const PAGE: usize = 64;
const TABLE_MIN: usize = 128;
const VACANT: (u64, u32) = (u64::MAX, 0);

#[derive(Debug)]
pub(super) struct Slab<T> {
    pages: Vec<Box<[Option<T>; PAGE]>>,
    vacant: Vec<u32>,
    /// Numbers, and their places in the pages. Its length is a power of two.
    table: Vec<(u64, u32)>,
    overtaken: FxHashMap<u64, u32>,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        let (pages, vacant, overtaken) = Default::default();
        Self { pages, vacant, table: vec![VACANT; TABLE_MIN], overtaken }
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
        match self.table[self.row(number)] {
            (there, at) if there == number => Some(at as usize),
            _ => self.find_overtaken(number),
        }
    }

    #[inline(never)]
    fn find_overtaken(&self, number: u64) -> Option<usize> {
        self.overtaken.get(&number).map(|&at| at as usize)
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
        let before = std::mem::replace(&mut self.table[row], (number, at));
        if before != VACANT {
            self.overtaken.insert(before.0, before.1);
        }
    }

    #[cold]
    fn grow(&mut self) -> u32 {
        let first = (self.pages.len() * PAGE) as u32;
        self.pages.push(Box::new([const { None }; PAGE]));
        self.vacant.extend((first + 1..first + PAGE as u32).rev());
        let rows = (self.pages.len() * PAGE * 2).next_power_of_two();
        if rows > self.table.len() {
            let table = std::mem::replace(&mut self.table, vec![VACANT; rows]);
            table.into_iter().filter(|&row| row != VACANT).for_each(|(number, at)| self.enter(number, at));
        }
        first
    }

    #[inline]
    pub(super) fn remove(&mut self, number: u64) -> Option<T> {
        let row = self.row(number);
        let at = match self.table[row] {
            (there, _) if there == number => std::mem::replace(&mut self.table[row], VACANT).1,
            _ => self.overtaken.remove(&number)?,
        };
        self.vacant.push(at);
        self.pages[at as usize / PAGE][at as usize % PAGE].take()
    }

    /// In no particular order.
    pub(super) fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        let rows = self.table.iter().copied().filter(|&row| row != VACANT);
        rows.chain(self.overtaken.iter().map(|(&number, &at)| (number, at))).filter_map(|(number, at)| {
            Some((number, self.pages[at as usize / PAGE][at as usize % PAGE].as_ref()?))
        })
    }

    /// Gives back the memory of a backlog that has gone.
    pub(super) fn tidy(&mut self) {
        shrink(&mut self.overtaken);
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
