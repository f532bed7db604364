//! Keeps links' clock bounds narrow, with few wake-ups. Bounds hold however old they are, so nothing here bears on safety.
//!
//! Only an envelope that is read at once is a good sample, and it wakes its receiver. A stop needs its sender's sample
//! of the node's clock, and is itself a sample the other way. So a client mostly asks on the lazy lane, and the node
//! answers from its tick.

use super::{CONNECT_EVERY, Need, Net, RETRY_WAIT, frame::Frame, link::Link};
use crate::{Lane, NodeId, Peer, Span, Transmit};

/// A link that a stop may need gets a fresh clock sample this often. Its doubt grows by 4 ms a second.
pub(super) const FRESH_FOR: Span = Span::millis(500);
/// Any other link that is kept open gets one this often. So does a node from a client that sends it nothing.
pub(super) const WARM_FOR: Span = Span::secs(2);
/// A client that keeps in touch with more nodes than this samples each less often, so that it takes no more samples
/// in all. Otherwise they would grow with the square of the cluster.
const FRESH_NODES_MAX: usize = 256;
/// But at least this often. That leaves time to get round to each node before it counts as silent.
const SELDOM_FOR: Span = Span(WARM_FOR.0 / 8 * 7);
/// A client that keeps in touch with no more than these is one of few for each of them, such as a zone's button.
const FEW_NODES: usize = 20;

impl Net {
    /// Opens a link, and keeps it open.
    pub(crate) fn keep_warm(&mut self, node: NodeId) {
        self.sample(node, WARM_FOR, Need::Urgent);
    }

    /// Opens a link, and keeps its clock bound narrow enough for a stop.
    pub(crate) fn keep_fresh(&mut self, node: NodeId) {
        self.keep_fresh_for(node, Need::Urgent);
    }

    pub(super) fn keep_fresh_for(&mut self, node: NodeId, need: Need) {
        self.sample(node, FRESH_FOR, need);
    }

    /// Likewise for one of so many. A zone's first relay stays fresh, since a wide stop has the least time to spare.
    pub(crate) fn keep_fresh_among(&mut self, node: NodeId, nodes: usize) {
        let is_seldom = nodes > FRESH_NODES_MAX && !self.is_first_relay(node);
        let every = if is_seldom { FRESH_FOR * nodes as i64 / FRESH_NODES_MAX as i64 } else { FRESH_FOR };
        let (every, link) =
            (every.min(SELDOM_FOR), self.links.get_or_insert_with(Peer::Node(node), Link::new));
        link.is_seldom_sampled = is_seldom;
        // Clients that keep in touch with all nodes grow with the cluster.
        self.sample(node, every, if nodes > FEW_NODES { Need::Live } else { Need::Urgent });
    }

    fn sample(&mut self, node: NodeId, every: Span, need: Need) {
        let (now, peer) = (self.now(), Peer::Node(node));
        let link = self.links.get_or_insert_with(peer, Link::new);
        let expected = link.asked.is_some_and(|asked| now - asked > CONNECT_EVERY);
        let unanswered = link.pinged > link.heard || !link.is_open();
        let is_sound = !unanswered && !expected;
        // Urgent traffic in both directions does as well as a question and its answer.
        let is_due = match is_sound {
            true => now - link.pinged.max(link.sampled.min(link.offered)) >= every,
            false => now - link.pinged >= RETRY_WAIT,
        };
        if !is_due {
            return;
        }
        let (pinged, was_ignored) = (link.pinged, link.pinged > link.heard);
        let is_client = matches!(self.me, Peer::Client(_));
        if unanswered {
            if now - pinged < self.probe_wait(&self.links[&peer], need) {
                return;
            }
            // So a client knows before it sends that it must go round.
            if was_ignored && is_client && (need == Need::Urgent || self.is_silent(node)) {
                self.suspect(peer);
            }
        }
        let asks = !unanswered || self.probe(node, need) || !self.is_open(node) || self.is_eager(need);
        let link = self.links.get_or_insert_with(peer, Link::new);
        link.note_ping(now);
        if asks {
            link.wants_reply = true;
            let can_wait = is_sound && is_client && now - link.offered < WARM_FOR;
            self.schedule(peer, self.step.at_once(if can_wait { Lane::Lazy } else { Lane::Prompt }));
        }
    }

    /// Queues a lazy frame that wakes its receiver for no sample. The frame's times must bear an old sample.
    pub(crate) fn send_quietly(&mut self, node: NodeId, frame: &Frame) {
        let (to, step, drift_ppm) = (Peer::Node(node), self.step, self.drift_ppm());
        let lazy = step.at_once(Lane::Lazy);
        if let Some(bytes) = self.listed(to, lazy).and_then(|link| link.push(step, drift_ppm, lazy, frame)) {
            self.transmits.push_back(Transmit::Envelope { to, lane: Lane::Lazy, bytes });
        }
        // Once it has been pushed out, a flush takes the link off the list, and no tick is needed for that.
        self.flush_at = step.now;
    }

    /// Goes with a client's lazy frame, whose release would otherwise be judged by an old sample.
    pub(super) fn offer_sample(&mut self, to: Peer) {
        if self.links.get(&to).is_some_and(|link| self.now() - link.offered >= FRESH_FOR) {
            self.schedule(to, self.step.at_once(Lane::Prompt));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{ClientId, Cluster, Instant, ShardId};

    const NODE: Peer = Peer::Node(NodeId(0));

    /// For 20 s, each end keeps the other fresh if that is a node, and the first does `also`. Gives how
    /// often each end was woken, and the longest that each went without a sample.
    fn run(first: Peer, also: impl Fn(&mut Net)) -> ([usize; 2], [Span; 2]) {
        let peers = [first, NODE];
        let mut ends = peers.map(|me| Net::new(Instant(0), me, Arc::new(Cluster::default())));
        let (mut woken, mut longest) = ([0; 2], [Span::ZERO; 2]);
        (0..2).for_each(|at| _ = ends[at].handle_session(peers[1 - at], 1));
        for (tick, at) in (1..=2100).flat_map(|tick| [(tick, 0), (tick, 1)]) {
            let (now, counts) = (Instant(0) + Span::millis(10) * tick, tick > 100);
            let [end, other] = ends.get_disjoint_mut([at, 1 - at]).unwrap();
            end.begin_step(now);
            other.set_now(now);
            if let Peer::Node(node) = other.me {
                end.keep_fresh(node);
            }
            if at == 0 {
                also(end);
            }
            end.flush(true);
            let mut deliver = |from: &mut Net, to: &mut Net, to_at: usize| {
                while let Some(transmit) = from.poll_transmit() {
                    if let Transmit::Envelope { lane, bytes, .. } = transmit {
                        to.receive(from.me, &bytes, Span::ZERO, &mut Vec::new()).unwrap();
                        woken[to_at] += usize::from(counts && lane != Lane::Lazy);
                    }
                }
            };
            deliver(end, other, 1 - at);
            other.flush(false);
            deliver(other, end, at);
            if counts {
                longest[at] = longest[at].max(now - end.links[&other.me].sampled);
            }
        }
        (woken, longest)
    }

    #[test]
    fn a_quiet_client_stays_fresh_and_wakes_the_node_only_every_two_seconds() {
        let (woken, longest) = run(Peer::Client(ClientId(1)), |_| {});
        assert!(woken[1] <= 10 && longest[0] <= FRESH_FOR && longest[1] <= WARM_FOR, "{woken:?} {longest:?}");
    }

    #[test]
    fn a_lazy_frame_from_a_client_never_rests_on_an_old_sample() {
        let send =
            |client: &mut Net| client.send(NODE, client.step.at_once(Lane::Lazy), Frame::Where(ShardId(0)));
        let (woken, longest) = run(Peer::Client(ClientId(1)), send);
        assert!(woken[1] <= 40 && longest.iter().all(|&it| it <= FRESH_FOR), "{woken:?} {longest:?}");
    }

    #[test]
    fn two_nodes_share_one_exchange() {
        let (woken, longest) = run(Peer::Node(NodeId(1)), |_| {});
        assert!(
            woken.iter().all(|&it| it <= 40) && longest.iter().all(|&it| it <= FRESH_FOR),
            "{woken:?} {longest:?}"
        );
    }
}
