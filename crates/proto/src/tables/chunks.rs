//! A queue that is quick to copy however long it is.
//!
//! A snapshot copies a shard's state on the node's own thread, where a stop may be waiting. So the middle of
//! a long queue is kept in chunks that copies share until one of them writes. A short queue is a plain one.

use std::{
    collections::{VecDeque, vec_deque::Drain},
    ops::Range,
    sync::Arc,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeSeq};

use crate::cache::{fetch_after, fetch_back, rewind};

const CHUNK: usize = 64;
/// The end moves through memory that has long gone cold, so it is fetched this many items early.
const AHEAD: usize = 2;

#[derive(Clone, Debug)]
pub(crate) struct Chunks<T> {
    /// Empty only if the whole queue is.
    head: VecDeque<T>,
    rest: Option<Box<Rest<T>>>,
}

#[derive(Clone, Debug)]
struct Rest<T> {
    /// Each has exactly [`CHUNK`] items, and the tail has fewer.
    middle: VecDeque<Arc<Vec<T>>>,
    tail: Vec<T>,
}

pub(crate) enum Popped<'a, T> {
    Some(Drain<'a, T>),
    Chunk(Arc<Vec<T>>),
}

impl<T> Default for Chunks<T> {
    fn default() -> Self {
        Self { head: VecDeque::new(), rest: None }
    }
}

impl<T> Chunks<T> {
    pub(crate) fn len(&self) -> usize {
        self.head.len() + self.rest.as_ref().map_or(0, |rest| rest.middle.len() * CHUNK + rest.tail.len())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.head.is_empty()
    }

    pub(crate) fn front(&self) -> Option<&T> {
        self.head.front()
    }

    #[inline]
    pub(crate) fn get(&self, at: usize) -> Option<&T> {
        self.head.get(at).or_else(|| self.run_in_rest(at - self.head.len())?.first())
    }

    #[inline(never)]
    fn run_in_rest(&self, at: usize) -> Option<&[T]> {
        let rest = self.rest.as_ref()?;
        match rest.middle.get(at / CHUNK) {
            Some(chunk) => chunk.get(at % CHUNK..),
            None => rest.tail.get(at - rest.middle.len() * CHUNK..),
        }
    }

    /// The item at this place, and some that lie next to it in memory.
    #[inline]
    pub(crate) fn run(&self, at: usize) -> &[T] {
        let Some(at) = at.checked_sub(self.head.len()) else {
            let (front, back) = self.head.as_slices();
            return if at < front.len() { &front[at..] } else { &back[at - front.len()..] };
        };
        self.run_in_rest(at).unwrap_or_default()
    }

    pub(crate) fn range(&self, range: Range<usize>) -> impl Iterator<Item = &T> {
        range.map_while(|at| self.get(at))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &T> {
        self.range(0..usize::MAX)
    }

    /// Fetches the place of the next item, if the queue is short.
    pub(crate) fn prefetch_back(&self) {
        fetch_back(&self.head);
    }

    pub(crate) fn push_front(&mut self, item: T) {
        self.head.push_front(item);
    }

    #[inline]
    pub(crate) fn push_back(&mut self, item: T) {
        if self.rest.is_none() && self.head.len() < 2 * CHUNK {
            return fetch_after(self.head.push_back_mut(item), AHEAD);
        }
        self.push_to_rest(item);
    }

    #[inline(never)]
    fn push_to_rest(&mut self, item: T) {
        let new = || Box::new(Rest { middle: VecDeque::new(), tail: Vec::with_capacity(CHUNK) });
        let rest = self.rest.get_or_insert_with(new);
        rest.tail.push(item);
        if rest.tail.len() == CHUNK {
            rest.middle.push_back(Arc::new(std::mem::replace(&mut rest.tail, Vec::with_capacity(CHUNK))));
        }
    }
}

impl<T: Clone> Chunks<T> {
    #[inline]
    pub(crate) fn get_mut(&mut self, at: usize) -> Option<&mut T> {
        self.run_mut(at).first_mut()
    }

    /// Whole chunks of these copies share one allocation.
    pub(crate) fn push_copies(&mut self, item: &T, mut count: usize) {
        if self.rest.is_none() && self.head.len() + count <= 2 * CHUNK {
            self.head.reserve(count);
            return (0..count).for_each(|_| self.head.push_back(item.clone()));
        }
        let mut shared = None;
        while count > 0 {
            if let Some(rest) = self.rest.as_mut().filter(|rest| rest.tail.is_empty() && count >= CHUNK) {
                rest.middle
                    .push_back(shared.get_or_insert_with(|| Arc::new(vec![item.clone(); CHUNK])).clone());
                count -= CHUNK;
            } else {
                self.push_back(item.clone());
                count -= 1;
            }
        }
    }

    #[inline(never)]
    fn refill_head(&mut self) {
        let Some(rest) = &mut self.rest else { return };
        match rest.middle.pop_front() {
            Some(chunk) => self.head = Arc::unwrap_or_clone(chunk).into(),
            None => {
                self.head = std::mem::take(&mut rest.tail).into();
                self.rest = None;
            }
        }
    }

    /// The item at this place, and some that lie next to it in memory.
    #[inline]
    pub(crate) fn run_mut(&mut self, at: usize) -> &mut [T] {
        let Some(at) = at.checked_sub(self.head.len()) else {
            let (front, back) = self.head.as_mut_slices();
            return if at < front.len() { &mut front[at..] } else { &mut back[at - front.len()..] };
        };
        self.run_in_rest_mut(at).unwrap_or_default()
    }

    #[inline(never)]
    fn run_in_rest_mut(&mut self, at: usize) -> Option<&mut [T]> {
        let rest = self.rest.as_mut()?;
        let in_middle = rest.middle.len() * CHUNK;
        match rest.middle.get_mut(at / CHUNK) {
            Some(chunk) => Arc::make_mut(chunk).get_mut(at % CHUNK..),
            None => rest.tail.get_mut(at - in_middle..),
        }
    }

    /// Takes the first items, as long as they are `wanted`, which is told each one's place. Gives their number.
    #[inline]
    pub(crate) fn pop_front_while(
        &mut self,
        wanted: impl Fn(usize, &T) -> bool,
        mut take: impl FnMut(Popped<'_, T>),
    ) -> usize {
        let mut count = 0;
        while let first @ 1.. = (count..).zip(&self.head).take_while(|&(at, item)| wanted(at, item)).count() {
            take(Popped::Some(self.head.drain(..first)));
            count += first;
            match (self.head.is_empty(), &mut self.rest) {
                (true, Some(rest)) => {
                    let is_wanted =
                        |first, chunk: &[T]| (first..).zip(chunk).all(|(at, item)| wanted(at, item));
                    while let Some(chunk) = rest.middle.pop_front_if(|chunk| is_wanted(count, chunk)) {
                        take(Popped::Chunk(chunk));
                        count += CHUNK;
                    }
                    self.refill_head();
                }
                (true, None) => rewind(&mut self.head),
                (false, _) => break,
            }
        }
        count
    }

    pub(crate) fn pop_back(&mut self) -> Option<T> {
        if let Some(rest) = &mut self.rest {
            if rest.tail.is_empty() {
                rest.tail = rest.middle.pop_back().map(Arc::unwrap_or_clone).unwrap_or_default();
            }
            match rest.tail.pop() {
                None => self.rest = None,
                last => return last,
            }
        }
        self.head.pop_back()
    }
}

impl<T> Extend<T> for Chunks<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, items: I) {
        items.into_iter().for_each(|item| self.push_back(item));
    }
}

impl<T: Serialize> Serialize for Chunks<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|item| list.serialize_element(item))?;
        list.end()
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Chunks<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut chunks = Self::default();
        chunks.extend(Vec::deserialize(deserializer)?);
        Ok(chunks)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_acts_as_a_plain_queue_and_its_copies_never_change(
            steps in prop::collection::vec((0u8..6, 0usize..300), 1..40),
        ) {
            let (mut chunks, mut plain, mut copies) = (Chunks::default(), VecDeque::new(), Vec::new());
            for (step, count) in steps {
                for item in 0..count {
                    match step {
                        0 if item == 0 => _ = (chunks.push_copies(&count, count), plain.extend(vec![count; count])),
                        0 | 1 => _ = (chunks.push_back(item), plain.push_back(item)),
                        2 => _ = (chunks.push_front(item), plain.push_front(item)),
                        3 => {
                            let (most, mut taken) = (if item == 100 { count } else { item % 5 }, Vec::new());
                            let popped = chunks.pop_front_while(|at, _| at < most, |popped| match popped {
                                Popped::Some(items) => taken.extend(items),
                                Popped::Chunk(items) => taken.extend(&*items),
                            });
                            prop_assert_eq!(popped, taken.len());
                            prop_assert!(plain.drain(..plain.len().min(most)).eq(taken));
                        }
                        4 => prop_assert_eq!(chunks.pop_back(), plain.pop_back()),
                        _ => prop_assert_eq!(
                            chunks.get_mut(item * 7).map(|old| std::mem::replace(old, count)),
                            plain.get_mut(item * 7).map(|old| std::mem::replace(old, count))
                        ),
                    }
                }
                prop_assert_eq!((chunks.is_empty(), chunks.front()), (plain.is_empty(), plain.front()));
                copies.push((chunks.clone(), postcard::to_stdvec(&plain).unwrap()));
            }
            for (copy, bytes) in copies {
                prop_assert_eq!(&postcard::to_stdvec(&copy).unwrap(), &bytes);
                prop_assert!(postcard::from_bytes::<Chunks<usize>>(&bytes).unwrap().iter().eq(copy.iter()));
            }
        }
    }
}
