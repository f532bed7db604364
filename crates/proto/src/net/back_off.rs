//! One back-off for each node that does not answer.
//!
//! Whatever is overdue from a node, be it a session, a clock sample, a ping's answer or a receipt, it is *probed*, and all
//! share the probe. A node that ignores one is *silent* until it is heard again.
//!
//! Any node may have sent it something, so the wait between probes grows with the cluster, and their sum does not.
//! Repeats wait for a probe's answer. Three things still find the node soon after it is back:
//! - A stop, a fellow replica and a gateway are [urgent](Need::Urgent). They are few, however large the cluster.
//! - A new message leaves as ever, and its receipt ends the silence.
//! - A message that can still be delivered has the node probed each second. Those are as many as the traffic of one
//!   deadline, which does not grow with the cluster either.
//!
//! # Why it is safe
//!
//! It only leaves out copies of frames, as any network may.

use super::{CONNECT_EVERY, Net, SendBy, congestion::BACK_OFF_MAX, frame::Frame, link::Link};
use crate::{Instant, Lane, NodeId, Peer, ShardId, Span, group::GroupMessage};

/// The longest wait between tries in a small cluster, and for what is urgent in any.
pub(crate) const RETRY_WAIT: Span = Span::millis(200);
/// Each node beyond so many adds this to the longest wait, so all together probe a silent node about 50 times a second.
const WAIT_EACH: (i64, Span) = (20, Span::millis(20));
/// An outcome settles if contact returns a second before it is given up. That must hold a probe, a handshake and a question.
const LAST_CALL_WAIT_MAX: Span = Span::millis(400);
/// A late outcome is still asked for several times before its sender gives up on it.
const OUTCOME_WAIT_MAX: Span = Span::secs(15);
/// A process that calls many nodes in vain repeats about one call in this time.
pub(super) const CALLS_APART: Span = Span::millis(20);
/// Likewise for the probes of open links, which cost no handshake.
pub(super) const PINGS_APART: Span = Span::millis(4);
/// Where it calls more than so many in vain, each further one makes all its repeats this much later.
const MANY_CALLS: (i64, Span) = (256, Span::millis(6));
/// A node that has restarted says so to any envelope. One that has moved does not, so one probe in this many is a
/// handshake too, which has its name looked up. Where many may be probing it, that begins only after this long.
const CALL_ONE_IN: u32 = 4;
const CALL_AFTER: Span = Span::secs(10);
/// A stream that has had no answer to so many tries waits as long between them as a probe does.
const STREAM_TRIES: u32 = 3;

/// What waits for a node's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// A stop, or one of the few processes that cannot work without that node.
    Urgent,
    /// An outcome that is about to be given up.
    LastCall,
    /// Something that can still be done in time.
    Live,
    /// Only the outcomes of messages whose deadlines have passed, or nothing.
    Outcome,
}

/// The probes of one node since it was last heard.
#[derive(Clone, Copy, Debug)]
pub(super) struct BackOff {
    tries: u32,
    first_at: Instant,
    last_at: Instant,
}

impl BackOff {
    pub(super) const NONE: Self = Self { tries: 0, first_at: Instant::LONG_AGO, last_at: Instant::LONG_AGO };
}

impl Link {
    /// The probes that it has not answered.
    pub(super) fn tries(&self) -> u32 {
        if self.heard >= self.back_off.last_at { 0 } else { self.back_off.tries }
    }

    pub(super) fn note_probe(&mut self, now: Instant) {
        let tries = self.tries().saturating_add(1);
        let first_at = if tries == 1 { now } else { self.back_off.first_at };
        self.back_off = BackOff { tries, first_at, last_at: now };
    }
}

impl Net {
    /// The longest wait between probes, as far as the cluster's size decides it.
    fn longest_wait(&self, need: Need) -> Span {
        let most = match need {
            Need::Urgent => RETRY_WAIT,
            Need::LastCall => LAST_CALL_WAIT_MAX,
            Need::Live => BACK_OFF_MAX,
            Need::Outcome => OUTCOME_WAIT_MAX,
        };
        (RETRY_WAIT + WAIT_EACH.1 * (self.cluster.nodes.len() as i64 - WAIT_EACH.0)).clamp(RETRY_WAIT, most)
    }

    /// Whether so few may have this need that the node can bear all their repeats.
    pub(super) fn is_eager(&self, need: Need) -> bool {
        self.longest_wait(need) == RETRY_WAIT
    }

    /// How long after its last probe a node gets the next.
    pub(super) fn probe_wait(&self, link: &Link, need: Need) -> Span {
        let (tries, longest) = (link.tries(), self.longest_wait(need));
        let grown = |longest: Span| longest / 4 * (1 << tries.saturating_sub(2).min(2));
        if link.is_open() {
            // Where very many are silent the fault is not theirs, and where all is slow so are their answers.
            let many = self.suspects.len() as i64;
            let wait = grown(longest).max(RETRY_WAIT).max(PINGS_APART * many).max(link.repeats_after);
            return wait + self.back_off(2).max(self.unease() * many.min(8)).max(self.crowd_delay());
        }
        let crowded = (CONNECT_EVERY * (1 << tries.saturating_sub(2).min(5)))
            .min((CALLS_APART * self.calls.closed).clamp(RETRY_WAIT, BACK_OFF_MAX));
        // One lost datagram must not cost a long wait.
        let wait = if tries < 2 || link.has_frames(Lane::Safety) {
            crowded
        } else {
            let many = MANY_CALLS.1 * (self.calls.closed - MANY_CALLS.0);
            grown(longest).max(crowded).max(many).max(link.repeats_after)
        };
        wait + self.back_off(1)
    }

    pub(super) fn is_probe_due(&self, link: &Link, need: Need) -> bool {
        self.now() - link.back_off.last_at >= self.probe_wait(link, need)
    }

    /// Asks a node for an answer, if its turn has come. True if it has.
    pub(super) fn probe(&mut self, node: NodeId, need: Need) -> bool {
        let (now, to) = (self.now(), Peer::Node(node));
        let Some(link) = self.links.get(&to).filter(|link| self.is_probe_due(link, need)) else {
            return false;
        };
        if !link.is_open() {
            self.call(node);
            return true;
        }
        // A handshake costs ten datagrams, and a stalled node makes each when it wakes. So it must be urgent or overdue.
        let is_quiet = now - link.heard > RETRY_WAIT + self.back_off(3) + self.crowd_delay();
        let (tries, is_eager) = (link.tries(), self.is_eager(need));
        let is_its_turn = tries % CALL_ONE_IN == CALL_ONE_IN - 1;
        let is_wanted = if is_eager {
            tries < 2 || is_its_turn
        } else {
            is_its_turn && now - link.back_off.first_at > CALL_AFTER
        };
        if is_quiet && is_wanted {
            self.call(node);
        } else {
            self.links.get_mut(&to).into_iter().for_each(|link| link.note_probe(now));
        }
        self.links.get_mut(&to).into_iter().for_each(|link| link.wants_reply = true);
        if self.suspects.contains_key(&to) {
            self.ping(to);
        } else if !is_eager {
            // Otherwise it is sent the repeats themselves.
            self.schedule(to, self.step.at_once(Lane::Prompt));
        }
        true
    }

    /// An answer is overdue from a node that this process cannot work without.
    pub(crate) fn doubt(&mut self, node: NodeId) {
        self.probe_if_quiet(node, Need::Urgent);
    }

    pub(super) fn probe_if_quiet(&mut self, node: NodeId, need: Need) -> bool {
        let link = self.links.get(&Peer::Node(node));
        link.is_some_and(|link| self.now() - link.heard > RETRY_WAIT + self.back_off(3))
            && self.probe(node, need)
    }

    /// Whether a node has had the time to answer a probe, and has not been heard.
    pub(crate) fn is_silent(&self, node: NodeId) -> bool {
        let link = self.links.get(&Peer::Node(node));
        // One that nobody has needed since may be back.
        let is_news =
            |link: &&Link| link.tries() > 0 && self.now() - link.back_off.last_at < OUTCOME_WAIT_MAX * 2;
        link.filter(is_news).is_some_and(|link| self.now() - link.back_off.first_at >= self.patience())
    }

    /// Whether a repeat to this node waits for a probe's answer.
    pub(crate) fn is_spared(&self, node: NodeId, need: Need) -> bool {
        !self.is_eager(need) && self.is_silent(node)
    }

    /// Sends a frame again to those of a shard's replicas that are not silent, and probes the others.
    pub(crate) fn repeat_to_replicas(&mut self, shard: ShardId, send_by: SendBy, frame: &Frame, need: Need) {
        self.send_to_answering(shard, send_by, frame, need);
        self.doubt_replicas(shard, need);
    }

    /// Whether a repeat to a shard would go to none of its replicas.
    pub(crate) fn spares_all(&self, shard: ShardId, need: Need) -> bool {
        self.route(shard).is_some_and(|route| route.seats.members.iter().all(|&it| self.is_spared(it, need)))
    }

    /// What the cluster's size adds to the wait of a stream that has had no answer to so many tries. Its shard may have a
    /// replica that is heard, and can do nothing alone. That one would get the repeats of all who have spared the others.
    pub(crate) fn stream_wait(&self, tries: u32, need: Need) -> Span {
        let Some(further) = tries.checked_sub(STREAM_TRIES) else { return Span::ZERO };
        let longest = self.longest_wait(need) - RETRY_WAIT;
        if need == Need::Outcome { longest } else { longest / 4 * (1 << further.min(2)) }
    }
}

impl GroupMessage {
    /// Of one that is repeated.
    pub(crate) fn need(&self) -> Need {
        if matches!(self, Self::SetStop(_)) { Need::Urgent } else { Need::Live }
    }
}
