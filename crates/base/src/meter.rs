//! Counts a thread's work, and ends each step of a node or a client once that has done enough.
//!
//! A stop waits for the step that is under way, and followers depose a leader that keeps one waiting. So work that
//! grows with a backlog is done in a [`Slice`], and all slices of a step share one budget. The count is no clock, so a
//! simulator slices as a real node does, and can fail a step that grows without a slice.
//!
//! The containers count, and not their callers, so a new walk is counted without being listed.

use std::cell::Cell;

/// The unit is one look at an item. Making, copying or changing one counts as this many.
pub const CHANGE: usize = 16;
/// Copying this many bytes counts as one look.
pub const BYTES_PER_LOOK: usize = 32;
/// What a step's slices may do together, which takes about half a millisecond.
const BUDGET: u64 = 12_000;
/// Each slice may do this much whatever came before it, so that none starves.
const SLICE_MIN: u64 = 1_000;

thread_local! {
    static WORK: Cell<u64> = const { Cell::new(0) };
    static TAKEN: Cell<u64> = const { Cell::new(0) };
    static STEP_ENDS: Cell<u64> = const { Cell::new(0) };
}

#[inline(always)]
pub fn add(looks: usize) {
    WORK.set(WORK.get() + looks as u64);
}

/// Counts each item that is taken from it.
#[inline(always)]
pub fn walk<T>(items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    items.inspect(|_| add(1))
}

/// All that the protocol has done on this thread.
#[inline]
pub fn work() -> u64 {
    WORK.get()
}

/// What it has done since the last call.
pub fn take_work() -> u64 {
    WORK.get() - TAKEN.replace(WORK.get())
}

/// Renews the budget. Call it whenever the protocol is given the time.
#[inline(always)]
pub fn begin_step() {
    STEP_ENDS.set(WORK.get() + BUDGET);
}

/// Whether the step has any of its budget left.
#[inline]
pub fn has_budget() -> bool {
    WORK.get() < STEP_ENDS.get()
}

/// One task's share of a step: all that is left of the budget when it begins.
#[derive(Clone, Copy, Debug)]
pub struct Slice {
    ends: u64,
}

impl Slice {
    #[inline]
    pub fn begin() -> Self {
        Self { ends: STEP_ENDS.get().max(WORK.get() + SLICE_MIN) }
    }

    #[inline]
    pub fn is_over(self) -> bool {
        self.ends <= WORK.get()
    }

    /// Whether it has only as much left as any slice is sure of.
    #[inline]
    pub fn is_ending(self) -> bool {
        self.ends < WORK.get() + SLICE_MIN
    }

    /// How many items of this cost it has room for.
    #[inline]
    pub fn room(self, cost: usize) -> usize {
        (self.ends.saturating_sub(WORK.get()) as usize).div_ceil(cost)
    }

    /// Whether one more item may be done. If so it counts as `cost`, beside what containers count of it.
    #[inline]
    pub fn takes(self, cost: usize) -> bool {
        let has_room = !self.is_over();
        add(if has_room { cost } else { 0 });
        has_room
    }

    /// The first of these items, for as long as it [takes](Self::takes) them. It draws none that it does not give.
    #[inline]
    pub fn of<T>(self, cost: usize, mut items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        std::iter::from_fn(move || if self.is_over() { None } else { items.next().inspect(|_| add(cost)) })
    }
}
