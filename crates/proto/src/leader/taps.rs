//! Copies of the commands to endpoints that somebody taps, each with its outcome.
//!
//! # Why it is safe
//!
//! A command is copied only as its outcome is logged, so none waits for a tap. The copies are in this leader's memory
//! alone: nothing of a tap is logged, and no gateway hears of it. A reader is given a copy once that outcome is
//! committed. Its place names the tap, so it is told of a gap whenever another leader or a later tap answers it.

use std::collections::{BTreeMap, VecDeque};

use crate::{
    Blob, EndpointId, Instant, LowerTime, Span, Term,
    history::{RingMark, WallTime},
};

/// A tap ends once nobody has read it for this long.
const UNREAD_MAX: Span = Span::secs(10);
/// A stop's outcome overtakes those of the commands before it. Copies wait this long to be put in the order of sending.
const SORTED_FOR: Span = Span::millis(150);
/// A shard's taps have equal shares of this.
const BYTES_MAX: usize = 2 << 20;

#[derive(Clone, Debug)]
pub(crate) struct Copied {
    /// The entry that holds its outcome.
    pub(super) index: u64,
    pub(super) copied_at: Instant,
    pub(super) sent: LowerTime,
    /// When it was sent.
    pub at: WallTime,
    pub slot: u32,
    /// An encoded [`Happened`](crate::history::Happened).
    pub what: Blob,
}

impl Copied {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.what.len()
    }
}

#[derive(Debug)]
pub(crate) struct Tap {
    /// The term and the time in which it began, which tell it from every other tap of its endpoint.
    pub name: RingMark,
    /// After the last copy that was dropped.
    pub start: RingMark,
    copies: VecDeque<Copied>,
    /// Readers may know the numbers below this, so those copies keep their places.
    fixed_below: u64,
    bytes: usize,
    read_at: Instant,
}

impl Tap {
    /// The number at which a new reader begins.
    pub(crate) fn join(&mut self) -> u64 {
        self.fixed_below = self.start.next + self.copies.len() as u64;
        self.fixed_below
    }

    /// Up to `count` copies from this number on, whose outcomes are committed.
    pub(crate) fn read(&mut self, now: Instant, committed: u64, number: u64, count: usize) -> Vec<Copied> {
        let later = self.copies.iter().skip(number.saturating_sub(self.start.next) as usize).take(count);
        let ready: Vec<_> = later
            .take_while(|it| it.index <= committed && now - it.copied_at >= SORTED_FOR)
            .cloned()
            .collect();
        if !ready.is_empty() {
            self.fixed_below = self.fixed_below.max(number + ready.len() as u64);
        }
        ready
    }

    fn add(&mut self, copy: Copied, bytes_max: usize) {
        let unread = self.copies.iter().skip(self.fixed_below.saturating_sub(self.start.next) as usize);
        let sent_later = unread.rev().take_while(|it| it.sent > copy.sent).count();
        self.bytes += copy.bytes();
        self.copies.insert(self.copies.len() - sent_later, copy);
        while let Some(oldest) = self.copies.pop_front_if(|_| self.bytes > bytes_max) {
            self.bytes -= oldest.bytes();
            self.start = RingMark { next: self.start.next + 1, at: oldest.at };
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Taps(BTreeMap<EndpointId, Tap>);

impl Taps {
    /// Keeps the endpoint's tap going, or begins one.
    pub(crate) fn renew(
        &mut self,
        now: Instant,
        endpoint: EndpointId,
        (term, at): (Term, WallTime),
    ) -> &mut Tap {
        self.end_unread(now);
        let tap = self.0.entry(endpoint).or_insert_with(|| Tap {
            name: RingMark { next: term.0, at },
            start: RingMark { next: 0, at },
            copies: VecDeque::new(),
            fixed_below: 0,
            bytes: 0,
            read_at: now,
        });
        tap.read_at = now;
        tap
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Makes the copy only if the endpoint is tapped.
    pub(super) fn offer(&mut self, now: Instant, endpoint: EndpointId, copy: impl FnOnce() -> Copied) {
        let share = BYTES_MAX / self.0.len().max(1);
        match self.0.get_mut(&endpoint) {
            Some(tap) if now - tap.read_at < UNREAD_MAX => tap.add(copy(), share),
            Some(_) => self.end_unread(now),
            None => {}
        }
    }

    fn end_unread(&mut self, now: Instant) {
        self.0.retain(|_, tap| now - tap.read_at < UNREAD_MAX);
    }
}
