//! A gateway's calls to the [fallback nodes](crate::brake::fallback) of its machine's shard.

use smallvec::SmallVec;

use crate::{Instant, NodeId, ShardId, Span, net::Net, timeouts::FALLBACKS_CALLED_EVERY};

/// A gateway wakes for each round anyway, so a call leaves with the first that is this close to its time.
const LEEWAY: Span = Span::millis(250);
/// An unanswered call is repeated after this long, and then ever more slowly.
const REPEAT_AFTER: Span = Span::millis(125);

#[derive(Debug)]
pub(super) struct FallbackCalls {
    round_at: Instant,
    /// Those of the last round, if there has been one.
    called: Option<SmallVec<[NodeId; 2]>>,
    /// Those that owe an answer.
    silent: SmallVec<[NodeId; 2]>,
    repeat_at: Instant,
    /// How long the next repeat waits. It starts afresh once all have answered.
    back_off: Span,
    /// When it made the first and the latest call since any of them answered.
    unanswered: Option<(Instant, Instant)>,
}

impl FallbackCalls {
    /// For a gateway that no shard has welcomed, or whose endpoint is no actor's own and so has no trips.
    pub(super) const NONE: Self = Self {
        round_at: Instant::NEVER,
        called: None,
        silent: SmallVec::new_const(),
        repeat_at: Instant::NEVER,
        back_off: REPEAT_AFTER,
        unanswered: None,
    };

    /// The attachment's own packets go ahead of the first call.
    pub(super) fn new(now: Instant) -> Self {
        Self { round_at: now + LEEWAY, ..Self::NONE }
    }

    pub(super) fn next_wake(&self) -> Instant {
        if self.called.is_none() { self.round_at.min(self.repeat_at) } else { self.repeat_at }
    }

    /// Whether it has called this node as a fallback node. A new layout brings a new call at once.
    pub(super) fn include(&self, node: NodeId) -> bool {
        self.called.as_ref().is_some_and(|called| called.contains(&node))
    }

    pub(super) fn unanswered(&self) -> Span {
        self.unanswered.map_or(Span::ZERO, |(first, latest)| latest - first)
    }

    pub(super) fn hear(&mut self, node: NodeId) {
        if self.include(node) {
            self.unanswered = None;
        }
        self.silent.retain(|other| *other != node);
        if self.silent.is_empty() {
            (self.repeat_at, self.back_off) = (Instant::NEVER, REPEAT_AFTER);
        }
    }

    /// A node has started. If it is a fallback node, it knows of no gateway yet.
    pub(super) fn greet(&mut self, net: &mut Net, shard: ShardId, node: NodeId) {
        if self.round_at != Instant::NEVER && net.fallbacks(shard).contains(&node) {
            self.silent.retain(|other| *other != node);
            self.silent.push(node);
            (self.repeat_at, self.back_off) = (net.now() + REPEAT_AFTER, REPEAT_AFTER);
        }
    }

    /// The nodes to call now.
    pub(super) fn due(&mut self, net: &mut Net, shard: ShardId) -> SmallVec<[NodeId; 2]> {
        let now = net.now();
        // A new fallback node can pass on no trip until it has been called.
        if self.called.as_ref().is_some_and(|called| *called != net.fallbacks(shard)) {
            (self.round_at, self.back_off) = (now, REPEAT_AFTER);
        }
        if now < self.round_at.min(self.repeat_at) {
            return SmallVec::new();
        }
        self.silent.iter().for_each(|&node| net.doubt(node));
        if self.round_at <= now {
            (self.silent, self.round_at) = (net.fallbacks(shard), now + FALLBACKS_CALLED_EVERY - LEEWAY);
            self.called = Some(self.silent.clone());
        }
        let are_all_silent =
            !self.silent.is_empty() && self.called.as_ref().is_some_and(|it| it.len() == self.silent.len());
        self.unanswered = are_all_silent.then(|| (self.unanswered.map_or(now, |it| it.0), now));
        self.repeat_at = if self.silent.is_empty() { Instant::NEVER } else { now + self.back_off };
        self.back_off = (self.back_off * 2).min(FALLBACKS_CALLED_EVERY);
        self.silent.clone()
    }
}
