//! Counts a thread's work, so that a simulator, in which steps take no time, can tell one that grows with a backlog.
//!
//! The containers count, and not their callers, so a new walk is counted without being listed. A real node never asks.

use std::cell::Cell;

/// The unit is one look at an item. Making, copying or changing one counts as this many.
pub const CHANGE: usize = 16;

thread_local! {
    static WORK: Cell<u64> = const { Cell::new(0) };
}

#[inline(always)]
pub fn add(looks: usize) {
    WORK.set(WORK.get().wrapping_add(looks as u64));
}

/// Counts each item that is taken from it.
#[inline(always)]
pub fn walk<T>(items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    items.inspect(|_| add(1))
}

/// What the protocol has done on this thread since the last call.
pub fn take_work() -> u64 {
    WORK.take()
}
