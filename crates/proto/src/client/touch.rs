//! Whether one shard's stops can reach a gateway, and whether that may still speak for its machine.
//!
//! # Why it is safe
//!
//! Only an answer that has come the way of a stop is *proof*: on the safety lane, from a replica in a quorum. Any other
//! replica may not hear of the stops that count. An answer names its question, and proves nothing about any later time.
//!
//! Proof is also a *lease*: for so long the gateway confirms trips, and its [successor](super::succession) waits for that
//! or for the nodes. So the lease holds only toward the nodes that the successor calls, and only in the runs that they were
//! in at the proof, since a restart forgets that call. Nor does it hold toward a node that has missed an edit, which may
//! have given the trip a further endpoint.

use smallvec::SmallVec;

use crate::{
    Instant, NodeId, Span,
    timeouts::{GATEWAY_LEASE, GATEWAY_SILENT_AFTER},
};

/// With no proof for ten seconds, stops may never come, so the machine is told to go safe. The time runs from the
/// question, so this allows for the way of its answer.
const UNPROVEN_MAX: Span = Span(GATEWAY_LEASE.0 + Span::millis(100).0);

/// A node that is in touch has taken a new layout by then, so an `apply` costs no stop its confirmation.
const LAGS_MAX: Span = Span::millis(1500);

#[derive(Debug)]
pub(super) struct Touch {
    /// When it asked the latest question that has had proof, or else when it began to ask.
    proven_at: Instant,
    /// For how long it has asked with no proof, and with no answer at all. Its own pauses are not in these.
    unproven: Span,
    unanswered: Span,
    /// Those count the wait for its last question up to then.
    counted_until: Instant,
    /// The replicas, by that proof.
    replicas: Option<[NodeId; 3]>,
    /// The nodes that have started, or been reached for the first time, since that question.
    newcomers: SmallVec<[(NodeId, Instant); 2]>,
    /// The nodes that had an older layout than others at its last round, and since when.
    laggards: Vec<(NodeId, Instant)>,
}

impl Touch {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            proven_at: now,
            unproven: Span::ZERO,
            unanswered: Span::ZERO,
            counted_until: now,
            replicas: None,
            newcomers: SmallVec::new(),
            laggards: Vec::new(),
        }
    }

    pub(super) fn note_newcomer(&mut self, now: Instant, node: NodeId) {
        self.newcomers.retain(|it| it.0 != node);
        self.newcomers.push((node, now));
    }

    pub(super) fn note_laggards(&mut self, now: Instant, nodes: impl Iterator<Item = NodeId>) {
        let since = |node| self.laggards.iter().find(|it| it.0 == node).map_or(now, |it| it.1);
        self.laggards = nodes.map(|node| (node, since(node))).collect();
    }

    /// The gateway asks to attach, and will wait this long before it asks again.
    pub(super) fn note_request(&mut self, wait: Span) {
        self.unproven += wait;
    }

    /// The gateway asks whether it is heard, and will wait until then before it asks again.
    pub(super) fn note_question(&mut self, now: Instant, until: Instant) {
        let wait = until - now.max(std::mem::replace(&mut self.counted_until, until));
        self.unproven += wait;
        self.unanswered += wait;
    }

    pub(super) fn note_answer(&mut self, now: Instant, asked: Instant, quorum: Option<[NodeId; 3]>) {
        if now - asked < GATEWAY_SILENT_AFTER {
            self.unanswered = Span::ZERO;
            if quorum.is_some() {
                self.unproven = Span::ZERO;
            }
            if quorum.is_some() && asked >= self.proven_at {
                (self.proven_at, self.replicas) = (asked, quorum);
                self.newcomers.retain(|it| it.1 > asked);
            }
        }
    }

    pub(super) fn unanswered(&self) -> Span {
        self.unanswered
    }

    /// A replica says that it is in a quorum only after a steady second, but a leader can prove it with one commit.
    pub(super) fn wants_proof(&self, now: Instant) -> bool {
        now - self.proven_at >= GATEWAY_SILENT_AFTER || self.replicas.is_none() || !self.newcomers.is_empty()
    }

    /// Its own pauses count here.
    pub(super) fn has_lease(&self, now: Instant) -> bool {
        self.replicas.is_some() && now - self.proven_at < GATEWAY_LEASE
    }

    /// Whether it may confirm a trip to this node.
    pub(super) fn may_confirm(&self, now: Instant, node: NodeId, is_fallback: bool) -> bool {
        self.has_lease(now)
            && (is_fallback || self.replicas.is_some_and(|it| it.contains(&node)))
            && self.newcomers.iter().all(|it| it.0 != node)
            && self.laggards.iter().all(|&(laggard, since)| laggard != node || now - since < LAGS_MAX)
    }

    /// Whether it has had proof in one of its last two rounds.
    pub(super) fn is_answered(&self) -> bool {
        self.unproven <= super::connection::ROUND_EVERY * 2
    }

    /// A gateway that wakes from a long pause first gives the shard a few rounds to answer.
    pub(super) fn holds(&self, now: Instant) -> bool {
        now - self.proven_at <= UNPROVEN_MAX || self.unproven < GATEWAY_SILENT_AFTER
    }
}
