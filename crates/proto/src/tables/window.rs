//! Numbered items that come and go roughly in order, with the means to undo each change.
//!
//! An item that stays for hours would keep all later ones in place. So it can be set *aside*: the window moves
//! on, and still finds it by its number.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    chunks::{Chunks, Popped},
    direct::{DirectMap, Numbered},
    journal::{Journal, Journaled, counted, shrink_queue},
};
use crate::{cache::Prefetch, meter};

/// Consecutively numbered items, of which the oldest are dropped.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Window<T> {
    #[serde(deserialize_with = "counted")]
    pub base: u64,
    pub items: Chunks<T>,
    /// All are below `base`. A snapshot has them among its added tables.
    #[serde(skip, default = "BTreeMap::new")]
    aside: BTreeMap<u64, T>,
    /// The last entry that pushed items, and the first of those.
    #[serde(skip)]
    pushed: (u64, u64),
}

impl<T> Default for Window<T> {
    fn default() -> Self {
        Self { base: 0, items: Chunks::default(), aside: BTreeMap::new(), pushed: (0, 0) }
    }
}

impl<T> Window<T> {
    pub(crate) fn end(&self) -> u64 {
        self.base + self.items.len() as u64
    }

    /// The lowest number that it has, or else its end.
    pub(crate) fn first(&self) -> u64 {
        self.aside.first_key_value().map_or(self.base, |(&seq, _)| seq)
    }

    pub(crate) fn len(&self) -> usize {
        self.items.len() + self.aside.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.items.is_empty() && self.aside.is_empty()
    }

    pub(crate) fn get(&self, seq: u64) -> Option<&T> {
        match seq.checked_sub(self.base) {
            Some(at) => self.items.get(at as usize),
            None => self.aside.get(&seq),
        }
    }

    pub(crate) fn get_mut(&mut self, seq: u64) -> Option<&mut T>
    where
        T: Clone,
    {
        match seq.checked_sub(self.base) {
            Some(at) => self.items.get_mut(at as usize),
            None => self.aside.get_mut(&seq),
        }
    }

    /// The items of this range that have been set aside.
    pub(crate) fn aside(&self, range: Range<u64>) -> impl DoubleEndedIterator<Item = (u64, &T)> {
        self.aside.range(range.start.min(range.end)..range.end).map(|(&seq, item)| (seq, item))
    }

    /// The numbers that it still has of this range, but for those set aside.
    pub(crate) fn clamp(&self, range: Range<u64>) -> Range<u64> {
        let start = range.start.clamp(self.base, self.end());
        start..range.end.clamp(start, self.end())
    }

    /// The items that it still has of this range.
    pub(crate) fn range(&self, range: Range<u64>) -> impl Iterator<Item = (u64, &T)> {
        let Range { start, end } = self.clamp(range.clone());
        let items = self.items.range((start - self.base) as usize..(end - self.base) as usize);
        meter::walk(self.aside(range).chain((start..).zip(items)))
    }

    /// The first items of this range that lie side by side, which is enough for a fetch.
    #[inline]
    pub(crate) fn near(&self, range: Range<u64>) -> impl Iterator<Item = &T> {
        let first = range.start.max(self.base);
        self.items.run((first - self.base) as usize).iter().take(range.end.saturating_sub(first) as usize)
    }

    /// All its items, the latest first.
    pub(crate) fn backwards(&self) -> impl Iterator<Item = (u64, &T)> {
        let items = (self.base..self.end()).rev().filter_map(|seq| Some((seq, self.get(seq)?)));
        meter::walk(items.chain(self.aside(0..self.base).rev()))
    }

    /// The same as [`range`](Self::range), in less code than the iterator takes.
    #[inline]
    pub(crate) fn visit(&self, range: Range<u64>, mut visit: impl FnMut(u64, &T)) {
        let mut from = range.start;
        while let Some(first) = self.next_from(from).filter(|&seq| seq < range.end) {
            let items = match first.checked_sub(self.base) {
                Some(at) => self.items.run(at as usize),
                None => std::slice::from_ref(self.aside.get(&first).expect("it has that number")),
            };
            (first..range.end).zip(items).for_each(|(seq, item)| visit(seq, item));
            from = first + items.len() as u64;
        }
    }

    /// The lowest number that it has from this one on.
    #[inline]
    fn next_from(&self, from: u64) -> Option<u64> {
        let seq = if from < self.base { self.next_aside(from) } else { from };
        (seq < self.end()).then_some(seq)
    }

    #[cold]
    fn next_aside(&self, from: u64) -> u64 {
        self.aside.range(from..).next().map_or(self.base, |(&seq, _)| seq)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        self.range(0..u64::MAX)
    }
}

/// Neighbouring items share one.
#[derive(Clone, Copy, Debug)]
enum Change {
    Pushed { count: usize },
    Replaced { first: u64, count: usize },
    Popped { count: usize },
    PoppedChunk,
    Rebased(u64),
    SetAside(u64),
    DroppedAside(u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "K: Serialize + DeserializeOwned + Numbered, T: Serialize + DeserializeOwned")]
pub(crate) struct Windows<K, T> {
    windows: DirectMap<K, Window<T>>,
    #[serde(skip)]
    journal: Journal<(K, Change)>,
    /// The items that the journal's changes have replaced or popped, in that order.
    #[serde(skip)]
    displaced: VecDeque<T>,
    /// Likewise the chunks that they have popped whole.
    #[serde(skip)]
    displaced_chunks: VecDeque<Arc<Vec<T>>>,
}

impl<K, T> Default for Windows<K, T> {
    fn default() -> Self {
        let (displaced, displaced_chunks) = Default::default();
        Self { windows: DirectMap::default(), journal: Journal::default(), displaced, displaced_chunks }
    }
}

impl<K, T> std::ops::Deref for Windows<K, T> {
    type Target = DirectMap<K, Window<T>>;
    fn deref(&self) -> &Self::Target {
        &self.windows
    }
}

impl<K: Numbered, T: Clone> Windows<K, T> {
    pub(crate) fn end(&self, key: K) -> u64 {
        self.windows.get(&key).map_or(0, Window::end)
    }

    pub(crate) fn item(&self, key: K, seq: u64) -> Option<&T> {
        self.windows.get(&key)?.get(seq)
    }

    #[inline]
    pub(crate) fn edit(&mut self, index: u64, key: K) -> Editor<'_, K, T> {
        let Self { windows, journal, displaced, displaced_chunks } = self;
        let window = windows.get_or_insert_with(key, Window::default);
        Editor { window, journal, displaced, displaced_chunks, index, key }
    }

    /// An absent window is the same as an empty one that starts at zero.
    pub(crate) fn remove(&mut self, index: u64, key: K) {
        let mut editor = self.edit(index, key);
        editor.drop_aside(0..u64::MAX, |_, _| true);
        editor.pop_while(|_, _| true);
        editor.rebase(0);
        self.windows.remove(&key);
    }

    pub(crate) fn all_aside(&self) -> FxHashMap<K, &BTreeMap<u64, T>> {
        let some = self.windows.iter().filter(|(_, window)| !window.aside.is_empty());
        some.map(|(&key, window)| (key, &window.aside)).collect()
    }

    /// For a snapshot that is being read.
    pub(crate) fn restore_aside(&mut self, all: FxHashMap<K, BTreeMap<u64, T>>) {
        all.into_iter()
            .for_each(|(key, aside)| self.windows.get_or_insert_with(key, Window::default).aside = aside);
    }
}

impl<K: Numbered, T: Clone + Prefetch> Journaled for Windows<K, T> {
    fn undo(&mut self, index: u64) {
        while let Some((key, change)) = self.journal.pop_after(index) {
            let window = self.windows.get_or_insert_with(key, Window::default);
            window.pushed = (0, 0);
            let mut old = || self.displaced.pop_back().expect("it was displaced");
            match change {
                Change::Pushed { count } => (0..count).for_each(|_| drop(window.items.pop_back())),
                Change::Replaced { first, count } => {
                    for seq in (first..first + count as u64).rev() {
                        *window.get_mut(seq).expect("it was replaced") = old();
                    }
                }
                Change::Popped { count } => {
                    (0..count).for_each(|_| window.items.push_front(old()));
                    window.base -= count as u64;
                }
                Change::PoppedChunk => {
                    let chunk = self.displaced_chunks.pop_back().expect("it was displaced");
                    chunk.iter().rev().for_each(|item| window.items.push_front(item.clone()));
                    window.base -= chunk.len() as u64;
                }
                Change::Rebased(base) => window.base = base,
                Change::SetAside(seq) => drop(window.aside.remove(&seq)),
                Change::DroppedAside(seq) => drop(window.aside.insert(seq, old())),
            }
            if window.end() == 0 {
                self.windows.remove(&key);
            }
        }
    }

    fn commit(&mut self, index: u64) {
        let mut gone = 0;
        self.journal.commit(index, |(_, change)| match *change {
            Change::Replaced { count, .. } | Change::Popped { count } => gone += count,
            Change::DroppedAside(_) => gone += 1,
            Change::PoppedChunk => drop(self.displaced_chunks.pop_front()),
            Change::Pushed { .. } | Change::Rebased(_) | Change::SetAside(_) => {}
        });
        if gone > 0 {
            self.displaced.range(..gone).for_each(T::prefetch);
            self.displaced.drain(..gone);
            shrink_queue(&mut self.displaced);
        }
        self.windows.shrink();
    }
}

pub(crate) struct Editor<'a, K, T> {
    window: &'a mut Window<T>,
    journal: &'a mut Journal<(K, Change)>,
    displaced: &'a mut VecDeque<T>,
    displaced_chunks: &'a mut VecDeque<Arc<Vec<T>>>,
    index: u64,
    key: K,
}

impl<K, T> std::ops::Deref for Editor<'_, K, T> {
    type Target = Window<T>;
    fn deref(&self) -> &Window<T> {
        self.window
    }
}

impl<K: Copy + Eq, T: Clone> Editor<'_, K, T> {
    /// Gives the new item's number.
    #[inline]
    pub(crate) fn push(&mut self, item: T) -> u64 {
        self.note_pushes(1);
        self.window.items.push_back(item);
        self.window.end() - 1
    }

    pub(crate) fn push_copies(&mut self, item: &T, count: usize) {
        if count > 0 {
            self.note_pushes(count);
            self.window.items.push_copies(item, count);
        }
    }

    #[inline]
    fn note_pushes(&mut self, count: usize) {
        meter::add(count);
        if self.window.pushed.0 != self.index {
            self.window.pushed = (self.index, self.window.end());
        }
        self.note(Change::Pushed { count });
    }

    /// Replaces the items in this range, but for those that `new` leaves alone.
    pub(crate) fn replace(&mut self, range: Range<u64>, mut new: impl FnMut(u64, &T) -> Option<T>) {
        let Self { window, journal, displaced, index, key, .. } = self;
        // Undoing an item's own entry removes it, whatever it has become.
        let older = if window.pushed.0 == *index { window.pushed.1 } else { u64::MAX };
        let mut from = range.start;
        while let Some(first) = window.next_from(from).filter(|&seq| seq < range.end) {
            let items = match first.checked_sub(window.base) {
                Some(at) => window.items.run_mut(at as usize),
                None => std::slice::from_mut(window.aside.get_mut(&first).expect("it has that number")),
            };
            from = first + items.len() as u64;
            for (seq, item) in (first..range.end).zip(items) {
                let Some(new) = new(seq, item) else { continue };
                let old = std::mem::replace(item, new);
                if seq < older && journal.needs(*index) {
                    displaced.push_back(old);
                    note(journal, *index, *key, Change::Replaced { first: seq, count: 1 });
                }
            }
        }
    }

    pub(crate) fn pop_while(&mut self, done: impl Fn(u64, &T) -> bool) {
        let Self { window, journal, displaced, displaced_chunks, index, key } = self;
        let (base, keeps, mut count) = (window.base, journal.needs(*index), 0);
        let take = |popped: Popped<T>| match popped {
            _ if !keeps => {}
            Popped::Some(items) => {
                count += items.len();
                displaced.extend(items);
            }
            Popped::Chunk(chunk) => {
                if count > 0 {
                    note(journal, *index, *key, Change::Popped { count: std::mem::take(&mut count) });
                }
                displaced_chunks.push_back(chunk);
                note(journal, *index, *key, Change::PoppedChunk);
            }
        };
        window.base += window.items.pop_front_while(|at, item| done(base + at as u64, item), take) as u64;
        if count > 0 {
            self.note(Change::Popped { count });
        }
    }

    /// Moves the window up to `base`, and sets aside what it passes that is still `needed`.
    pub(crate) fn move_to(&mut self, base: u64, needed: impl Fn(u64, &T) -> bool) {
        let passed = self.window.range(self.window.base..base).filter(|(seq, item)| needed(*seq, item));
        let passed: Vec<_> = passed.map(|(seq, item)| (seq, item.clone())).collect();
        self.pop_while(|seq, _| seq < base);
        if self.window.base < base {
            self.rebase(base);
        }
        for (seq, item) in passed {
            self.window.aside.insert(seq, item);
            self.note(Change::SetAside(seq));
        }
    }

    pub(crate) fn drop_aside(&mut self, range: Range<u64>, done: impl Fn(u64, &T) -> bool) {
        if self.window.aside.is_empty() {
            return;
        }
        let range = range.start.min(range.end)..range.end;
        for (seq, old) in
            self.window.aside.extract_if(range, |&seq, item| done(seq, item)).collect::<Vec<_>>()
        {
            self.displace(old);
            self.note(Change::DroppedAside(seq));
        }
    }

    /// Renumbers an empty window.
    pub(crate) fn rebase(&mut self, base: u64) {
        assert!(self.window.items.is_empty());
        let old = std::mem::replace(&mut self.window.base, base);
        self.note(Change::Rebased(old));
    }

    #[inline]
    fn displace(&mut self, old: T) {
        if self.journal.needs(self.index) {
            self.displaced.push_back(old);
        }
    }

    #[inline]
    fn note(&mut self, change: Change) {
        if self.journal.needs(self.index) {
            note(self.journal, self.index, self.key, change);
        }
    }
}

#[inline]
fn note<K: Eq>(journal: &mut Journal<(K, Change)>, index: u64, key: K, change: Change) {
    let last = journal.last_of(index).filter(|(other, _)| *other == key);
    match (last.map(|(_, last)| last), change) {
        (Some(Change::Pushed { count }), Change::Pushed { count: more }) => *count += more,
        (Some(Change::Replaced { first, count }), Change::Replaced { first: next, count: more })
            if *first + *count as u64 == next =>
        {
            *count += more
        }
        _ => journal.note(index, || (key, change)),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    impl Numbered for () {}

    proptest! {
        #[test]
        fn it_acts_as_a_map_and_undoes_each_step(steps in prop::collection::vec((0u8..5, 0u64..60, 1u64..5, any::<bool>()), 1..60)) {
            let (mut windows, mut map, mut earlier) = (Windows::<(), u64>::default(), BTreeMap::new(), Vec::new());
            let items = |windows: &Windows<(), u64>| -> BTreeMap<u64, u64> {
                windows.values().flat_map(Window::iter).map(|(seq, item)| (seq, *item)).collect()
            };
            for (value, (step, seq, every, begins_entry)) in (1..).zip(steps) {
                if begins_entry || earlier.is_empty() {
                    earlier.push((map.clone(), windows.end(())));
                }
                let index = earlier.len() as u64;
                let mut window = windows.edit(index, ());
                let base = window.base;
                match step {
                    0 | 1 => (0..every * 2).for_each(|_| _ = map.insert(window.push(value), value)),
                    2 => {
                        window.replace(seq..seq + every, |_, _| Some(value));
                        map.range_mut(seq..seq + every).for_each(|(_, item)| *item = value);
                    }
                    3 => {
                        window.move_to(seq, |seq, _| seq % every == 0);
                        map.retain(|key, _| !(base..seq).contains(key) || key % every == 0);
                    }
                    _ => {
                        window.drop_aside(0..seq, |seq, _| seq % every == 0);
                        map.retain(|&key, _| key >= seq.min(base) || key % every != 0);
                    }
                }
                prop_assert_eq!(&items(&windows), &map);
                prop_assert!((0..300).all(|seq| windows.item((), seq) == map.get(&seq)));
            }
            while let Some(expected) = earlier.pop() {
                windows.undo(earlier.len() as u64);
                prop_assert_eq!((items(&windows), windows.end(())), expected);
            }
        }
    }
}
