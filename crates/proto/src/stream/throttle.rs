//! Holds a stream back while its receiver cannot take it all, so that the excess costs the receiver nothing.
//!
//! A receiver whose workers are full refuses messages, and the stream then has a *window* of unanswered ones. While only
//! a few of its actors refuse, messages to the others are not held back. A receiver that cannot even look at all that
//! arrives grants *credit* instead.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::{Instant, Priority, Span, net::frame::Credit};

/// How long a refusal holds back bulk.
const THROTTLE_LASTS: Span = Span::millis(300);
/// Its receiver keeps lower priorities out for 100 ms, and a higher one must not be refused here for longer.
const LASTS_ABOVE_BULK: Span = Span::millis(50);
/// By priority, a window that is never too much. One refusal must not cost a modest stream many more.
const WINDOW_MIN: [u64; 4] = [32, 32, 16, 1];

/// A flooded receiver renews its credit far more often.
const CREDIT_LASTS: Span = Span::millis(200);

/// If more of its actors refuse, the whole shard is taken to be full.
const REFUSERS_MAX: usize = 4;

/// The actors that have refused a stream's messages.
#[derive(Clone, Debug, Default)]
pub(crate) struct Refusers(SmallVec<[u32; REFUSERS_MAX + 1]>);

impl Refusers {
    /// Stands for every actor.
    fn all() -> Self {
        Self((0..=REFUSERS_MAX as u32).collect())
    }

    fn add(&mut self, slot: u32) {
        if !self.include(slot) {
            self.0.push(slot);
        }
    }

    fn are_all(&self) -> bool {
        self.0.len() > REFUSERS_MAX
    }

    pub(crate) fn include(&self, slot: u32) -> bool {
        self.are_all() || self.0.contains(&slot)
    }
}

#[derive(Debug, Default)]
pub(super) struct Throttle {
    /// While the receiver refuses messages.
    window: Option<Window>,
    /// While it is flooded: how far it lets the stream go, and when that lapses.
    credit: Option<(Credit, Instant)>,
    /// The end of the stream once all that was let through has joined it.
    granted_until: u64,
    /// Each sender's latest message.
    latest: FxHashMap<u32, u64>,
}

/// How many messages may be unanswered.
#[derive(Debug)]
struct Window {
    refusers: Refusers,
    size: u64,
    size_min: u64,
    refused_at: Instant,
    lasts: Span,
    /// Refusals of messages below this have already narrowed it.
    recovering_until: u64,
}

/// The messages of a stream that its receiver has yet to answer.
pub(super) type Open = std::ops::Range<u64>;

/// What a throttled stream still takes.
#[derive(Clone, Debug)]
pub(crate) struct Leeway {
    /// The actors for which that holds.
    pub refusers: Refusers,
    pub messages: u64,
    /// How many more it takes from senders that have none unanswered.
    pub spare: u64,
}

impl Leeway {
    pub(super) fn jammed() -> Self {
        Self { refusers: Refusers::all(), messages: 0, spare: u64::MAX }
    }
}

impl Throttle {
    /// Forgets what has lapsed. True if nothing is left.
    pub(super) fn is_over(&mut self, now: Instant) -> bool {
        self.window.take_if(|window| now - window.refused_at >= window.lasts);
        self.credit.take_if(|(_, lapses)| *lapses <= now);
        self.window.is_none() && self.credit.is_none()
    }

    pub(super) fn set_credit(&mut self, now: Instant, credit: Credit) {
        self.credit = (credit != Credit::UNLIMITED).then_some((credit, now + CREDIT_LASTS));
    }

    /// Another leader has taken over, and numbers that the old one granted mean nothing to it. It would be flooded in
    /// its turn, so the stream keeps as many unanswered as it had credit for.
    pub(super) fn change_leader(&mut self, now: Instant) {
        if let Some((Credit { window, .. }, _)) = self.credit.take() {
            self.window = Some(Window {
                refusers: Refusers::all(),
                size: window.into(),
                size_min: 1,
                refused_at: now,
                lasts: CREDIT_LASTS,
                recovering_until: 0,
            });
        }
    }

    pub(super) fn has_credit(&self) -> bool {
        self.credit.is_some()
    }

    fn end(&self, open: &Open) -> u64 {
        open.end.max(self.granted_until)
    }

    /// By its credit: how many more messages may join, and how many beyond those from modest senders.
    fn credit_left(&self, open: &Open) -> (u64, u64) {
        let Some((Credit { until, window, spares_modest }, _)) = self.credit else {
            return (u64::MAX, u64::MAX);
        };
        let end = self.end(open);
        let spare = if spares_modest {
            u64::MAX
        } else {
            u64::from(window).saturating_sub(end.saturating_sub(until))
        };
        (until.saturating_sub(end), spare)
    }

    fn window_left(&self, open: &Open) -> u64 {
        let left = |it: &Window| it.size.max(it.size_min).saturating_sub(self.end(open) - open.start);
        self.window.as_ref().map_or(u64::MAX, left)
    }

    /// A job goes by the limit that holds for every actor, if there is one.
    pub(super) fn leeway(&self, open: Open) -> Leeway {
        let (messages, spare) = self.credit_left(&open);
        match &self.window {
            Some(Window { refusers, .. }) if self.credit.is_none() || refusers.are_all() => {
                Leeway { refusers: refusers.clone(), messages: messages.min(self.window_left(&open)), spare }
            }
            _ => Leeway { refusers: Refusers::all(), messages, spare },
        }
    }

    /// Whether this sender may add one message. If it `takes` that, the message counts from now on.
    pub(super) fn grant(&mut self, sender: u32, target: u32, open: Open, takes: bool) -> bool {
        let is_refuser = self.window.as_ref().is_some_and(|window| window.refusers.include(target));
        if !is_refuser && self.credit.is_none() {
            return true;
        }
        let (credit, spare) = self.credit_left(&open);
        if credit == 0 || is_refuser && self.window_left(&open) == 0 {
            let waits = || self.latest.get(&sender).is_some_and(|&latest| latest >= open.start);
            if credit == 0 && spare == 0 || waits() {
                return false;
            }
        }
        if takes {
            let seq = self.end(&open);
            self.granted_until = seq + 1;
            self.latest.insert(sender, seq);
        }
        true
    }

    /// After a receipt, which has answered `answered` and refused these actors' messages up to `refused_until`. The
    /// window narrows once for each round of refusals, and widens with each answer.
    pub(super) fn adjust(
        &mut self,
        (now, priority): (Instant, Priority),
        (answered, end): (Open, u64),
        refused_until: Option<u64>,
        refusers: impl IntoIterator<Item = u32>,
    ) {
        // What was let through for a turn that was undone never joins the stream.
        self.granted_until = 0;
        match (&mut self.window, refused_until) {
            (None, None) => {}
            (None, Some(_)) => {
                self.window = Some(Window {
                    refusers: Refusers::default(),
                    size: (end - answered.start) / 2 + 1,
                    size_min: WINDOW_MIN[priority as usize],
                    refused_at: now,
                    lasts: if priority == Priority::Bulk { THROTTLE_LASTS } else { LASTS_ABOVE_BULK },
                    recovering_until: end,
                })
            }
            (Some(window), None) => window.size += (answered.end - answered.start).div_ceil(8),
            (Some(window), Some(seq)) => {
                window.refused_at = now;
                if seq > window.recovering_until {
                    (window.size, window.recovering_until) = (window.size * 2 / 3 + 1, end);
                }
            }
        }
        if let Some(window) = &mut self.window {
            refusers.into_iter().for_each(|slot| window.refusers.add(slot));
        }
    }
}
