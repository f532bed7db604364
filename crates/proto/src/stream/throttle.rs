//! Limits a stream's unanswered messages while its receiver is refusing, so that the excess costs it nothing.
//!
//! While only a few of the receiver's actors refuse, messages to the others are not held back.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::{Instant, Priority, Span};

/// How long a refusal holds back bulk.
const THROTTLE_LASTS: Span = Span::millis(300);
/// Its receiver keeps lower priorities out for 100 ms, and a higher one must not be refused here for longer.
const LASTS_ABOVE_BULK: Span = Span::millis(50);
/// By priority, a window that is never too much. One refusal must not cost a modest stream many more.
const WINDOW_MIN: [u64; 4] = [32, 32, 16, 1];

/// If more of its actors refuse, the whole shard is taken to be full.
const REFUSERS_MAX: usize = 4;

/// The actors that have refused a stream's messages.
#[derive(Clone, Debug, Default)]
pub(crate) struct Refusers(SmallVec<[u32; REFUSERS_MAX + 1]>);

impl Refusers {
    /// Stands for every actor.
    pub(super) fn all() -> Self {
        Self((0..=REFUSERS_MAX as u32).collect())
    }

    pub(super) fn add(&mut self, slot: u32) {
        if !self.include(slot) {
            self.0.push(slot);
        }
    }

    pub(crate) fn include(&self, slot: u32) -> bool {
        self.0.len() > REFUSERS_MAX || self.0.contains(&slot)
    }
}

#[derive(Debug)]
pub(super) struct Throttle {
    pub refusers: Refusers,
    window: u64,
    window_min: u64,
    refused_at: Instant,
    lasts: Span,
    /// Refusals of messages below this have already narrowed the window.
    recovering_until: u64,
    /// The end of the stream once all that was let through has joined it.
    granted_until: u64,
    /// Each sender's latest message. One that has none unanswered may always send.
    latest: FxHashMap<u32, u64>,
}

/// The messages of a stream that its receiver has yet to answer.
pub(super) type Open = std::ops::Range<u64>;

impl Throttle {
    /// `open` is as it was before the first refusal.
    pub(super) fn new(now: Instant, priority: Priority, open: Open) -> Self {
        Self {
            refusers: Refusers::default(),
            window: (open.end - open.start) / 2 + 1,
            window_min: WINDOW_MIN[priority as usize],
            refused_at: now,
            lasts: if priority == Priority::Bulk { THROTTLE_LASTS } else { LASTS_ABOVE_BULK },
            recovering_until: open.end,
            granted_until: 0,
            latest: FxHashMap::default(),
        }
    }

    pub(super) fn is_over(&self, now: Instant) -> bool {
        now - self.refused_at >= self.lasts
    }

    pub(super) fn room(&self, open: Open) -> u64 {
        self.window.max(self.window_min).saturating_sub(open.end.max(self.granted_until) - open.start)
    }

    /// Whether this sender may add one message.
    pub(super) fn grant(&mut self, sender: u32, target: u32, open: Open) -> bool {
        if !self.refusers.include(target) {
            return true;
        }
        let waits = self.latest.get(&sender).is_some_and(|&latest| latest >= open.start);
        if waits && self.room(open.clone()) == 0 {
            return false;
        }
        let seq = open.end.max(self.granted_until);
        self.granted_until = seq + 1;
        self.latest.insert(sender, seq);
        true
    }

    /// Narrows the window once for each round of refusals, and widens it with each answer.
    pub(super) fn adjust(&mut self, now: Instant, end: u64, answered: u64, refused_until: Option<u64>) {
        // What was let through for a turn that was undone never joins the stream.
        self.granted_until = 0;
        let Some(seq) = refused_until else { return self.window += answered.div_ceil(8) };
        self.refused_at = now;
        if seq > self.recovering_until {
            (self.window, self.recovering_until) = (self.window * 2 / 3 + 1, end);
        }
    }
}
