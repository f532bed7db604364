//! In a very large cluster, thin traffic that can wait shares one link between each two zones: their *trunk*.
//!
//! Sent straight, each such message takes a datagram and its receipt another, and each pair of nodes a handshake of ten
//! more. So it goes to the trunk's end in its own zone, across, and on to its shard's leader. The hops within the zones
//! mostly ride with other frames. A zone's trunks are dealt over its nodes, and a silent node's go to the next.
//!
//! # Why it is safe
//!
//! A trunk delays, reorders or loses a frame, as any network may. Each hop ages the frame's stamp, and passes on the
//! backup's era and the fence. Nodes with different rules ignore each other's frames here too. A repeat goes straight, and
//! comes in time, since only frames with most of a second left take a trunk.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use serde::{Deserialize, Serialize};

use super::{
    Need, Net, SendBy,
    calls::MANY_NODES,
    frame::{Carried, Frame, Path},
};
use crate::{Cluster, Instant, Lane, NodeId, Peer, RuleFiles, ShardId, Span, Transmit, wire::Party};

/// A larger zone counts as several, or one trunk would carry too much.
const ZONE_NODES_MAX: usize = 16;
/// A frame takes a trunk if it may wait for so many ticks. The further hops take this many of those.
const LINGER_TICKS_MIN: i64 = 10;
const HOP_TICKS: i64 = 4;
/// Traffic is thin up to 4 kB a second to one node, and 256 kB to all. More fills its datagrams by itself.
const BYTE_TO_ONE: Span = Span::micros(250);
const BYTE_TO_ALL: Span = Span::micros(4);
const CREDIT: Span = Span::secs(1);
const FRAME_OVERHEAD: usize = 64;
/// Frames that change their way pass each other, so traffic that has had to go straight does so for this long.
const STRAIGHT_FOR: Span = Span::secs(5);
/// The next node is probed if it has not been heard for this long. The answer is a clock sample too.
const PROBE_AFTER: Span = Span::millis(500);
/// A hop that has added more doubt to a frame's age could cost it its deadline. Its sender's repeat does better.
const DOUBT_MAX: Span = Span::millis(50);

/// A shard's messages or receipts, on their way to another zone's shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Trunked {
    from: NodeId,
    /// Those of `from`.
    rules: RuleFiles,
    to: ShardId,
    hop: Hop,
    /// How long it may wait for company on all hops together, in milliseconds.
    linger: u16,
    pub carried: Carried,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Hop {
    Out,
    Across,
    In,
}

#[derive(Debug, Default)]
pub(super) struct Trunks {
    made_from: Weak<Cluster>,
    zones: Vec<Vec<NodeId>>,
    /// By node.
    ways: Vec<Way>,
    paid_at: Option<Instant>,
}

#[derive(Clone, Copy, Debug)]
struct Way {
    zone: usize,
    /// When what has been sent there will be within the rate of thin traffic.
    paid_at: Instant,
    straight_until: Instant,
}

impl Trunks {
    fn new(cluster: &Arc<Cluster>) -> Self {
        let mut named = BTreeMap::<_, Vec<_>>::new();
        for node in (0..cluster.nodes.len() as u32).map(NodeId) {
            named.entry(cluster.zone_name(node)).or_default().push(node);
        }
        let parts =
            named.values().flat_map(|all| all.chunks(all.len().div_ceil(all.len().div_ceil(ZONE_NODES_MAX))));
        let mut zones = Vec::from_iter(parts.map(<[_]>::to_vec));
        let unused = Way { zone: 0, paid_at: Instant::LONG_AGO, straight_until: Instant::LONG_AGO };
        let mut ways = vec![unused; cluster.nodes.len()];
        for (zone, nodes) in zones.iter_mut().enumerate() {
            nodes.iter().for_each(|node| ways[node.0 as usize].zone = zone);
            nodes.retain(|node| !cluster.retired.contains(node));
        }
        Self { made_from: Arc::downgrade(cluster), zones, ways, paid_at: None }
    }

    /// Counts a frame for this node, and says whether the traffic is still thin.
    fn charge(&mut self, now: Instant, to: NodeId, bytes: usize) -> bool {
        let pay = |at: Instant, each: Span| (at.max(now) + each * bytes as i64).min(now + CREDIT * 2);
        let way = &mut self.ways[to.0 as usize];
        let to_all = pay(self.paid_at.unwrap_or(now), BYTE_TO_ALL);
        way.paid_at = pay(way.paid_at, BYTE_TO_ONE);
        if way.paid_at.max(to_all) > now + CREDIT {
            way.straight_until = now + STRAIGHT_FOR;
        }
        let is_thin = way.straight_until <= now;
        self.paid_at = is_thin.then_some(to_all).or(self.paid_at);
        is_thin
    }
}

impl Net {
    /// Whether a frame that is to leave by then has the time for a trunk.
    #[inline]
    pub(crate) fn has_time_for_trunk(&self, send_by: SendBy) -> bool {
        self.cluster.nodes.len() > MANY_NODES as usize
            && send_by.lane == Lane::Lazy
            && send_by.at >= self.now() + self.step.tick * LINGER_TICKS_MIN
    }

    /// Sends a stream's frame to a party, through a trunk if it can. True if it has taken one.
    #[inline]
    pub(crate) fn send_thin(&mut self, party: Party, send_by: SendBy, frame: Frame) -> bool {
        let takes_trunk =
            self.has_time_for_trunk(send_by) && self.enter_trunk(party, send_by, &frame).is_some();
        if !takes_trunk {
            self.send_to(party, send_by, frame);
        }
        takes_trunk
    }

    /// An answer from this node is overdue, and a trunk may be to blame.
    pub(super) fn avoid_trunk(&mut self, node: NodeId) {
        let until = self.now() + STRAIGHT_FOR;
        self.trunks.ways.get_mut(node.0 as usize).into_iter().for_each(|way| way.straight_until = until);
    }

    fn enter_trunk(&mut self, party: Party, send_by: SendBy, frame: &Frame) -> Option<()> {
        let (Peer::Node(me), Party::Shard(to)) = (self.me, party) else { return None };
        let (now, leader) = (self.now(), self.route(to)?.leader.node);
        let (own, theirs) = (self.zone_number(me)?, self.zone_number(leader)?);
        let is_taken = own != theirs
            && self.trunks.charge(now, leader, frame.bulk_bytes() + FRAME_OVERHEAD)
            && bears_hops(frame)
            && !self.window.is_short();
        let end = is_taken.then(|| self.trunk_end(own, theirs))??;
        let (hop, next) =
            if end == me { (Hop::Across, self.trunk_end(theirs, own)?) } else { (Hop::Out, end) };
        let linger = (send_by.at - now - self.step.tick * HOP_TICKS).0 / Span::millis(1).0;
        let (linger, rules) = (linger.try_into().unwrap_or(u16::MAX), self.announced_rules());
        self.send_hop(
            next,
            Box::new(Trunked { from: me, rules, to, hop, linger, carried: Carried::of(frame)? }),
        );
        Some(())
    }

    /// Passes it on, or gives its sender and its frame if it has arrived.
    pub(crate) fn handle_trunked(&mut self, via: Peer, mut trunked: Box<Trunked>) -> Option<(Peer, Frame)> {
        let Peer::Node(me) = self.me else { return None };
        self.clock_doubt(via).filter(|&doubt| doubt <= DOUBT_MAX)?;
        // The last hop goes by the zone's own route, which is the first to follow a takeover.
        let leader = self.route(trunked.to)?.leader.node;
        if trunked.hop == Hop::In || leader == me {
            let is_fellow = self.zone_number(trunked.from).is_some()
                && !self.cluster.retired.contains(&trunked.from)
                && trunked.rules.shared_with(self.announced_rules()).is_some();
            return is_fellow.then(|| (Peer::Node(trunked.from), trunked.carried.into_frame()));
        }
        let (own, theirs) = (self.zone_number(me)?, self.zone_number(leader)?);
        let next;
        (trunked.hop, next) = match trunked.hop {
            Hop::Out if own != theirs => (Hop::Across, self.trunk_end(theirs, own)?),
            _ => (Hop::In, self.answers(leader).then_some(leader)?),
        };
        self.send_hop(next, trunked);
        None
    }

    fn zone_number(&mut self, node: NodeId) -> Option<usize> {
        if self.trunks.made_from.as_ptr() != Arc::as_ptr(&self.cluster) {
            self.trunks = Trunks::new(&self.cluster);
        }
        self.trunks.ways.get(node.0 as usize).map(|way| way.zone)
    }

    /// The node of `zone` that has its trunk to `other`.
    fn trunk_end(&mut self, zone: usize, other: usize) -> Option<NodeId> {
        let count = self.trunks.zones[zone].len();
        (other..other + count).find_map(|turn| {
            let node = self.trunks.zones[zone][turn % count];
            self.answers(node).then_some(node)
        })
    }

    /// False for a silent node, which is probed until it is heard.
    fn answers(&mut self, node: NodeId) -> bool {
        let is_silent = self.is_silent(node);
        if is_silent {
            self.probe(node, Need::Live);
        }
        !is_silent
    }

    fn send_hop(&mut self, node: NodeId, trunked: Box<Trunked>) {
        let (now, to, drift_ppm) = (self.now(), Peer::Node(node), self.drift_ppm());
        let all = Span::millis(trunked.linger.into());
        let mut linger = if trunked.hop == Hop::Across { all * 3 / 4 } else { all / 8 };
        if let Some(link) = self.links.get(&to).filter(|it| it.is_open() && now - it.heard > PROBE_AFTER) {
            // The frame waits for the answer, and so must not leave with the question.
            linger = linger.max(self.step.tick * 2);
            if self.is_probe_due(link, Need::Live)
                && let Some(link) = self.links.get_mut(&to)
            {
                link.note_probe(now);
                let bytes = link.greeting(now, drift_ppm);
                self.transmits.push_back(Transmit::Envelope { to, lane: Lane::Prompt, bytes });
            }
        }
        self.send(to, self.step.within(linger), Frame::Trunked(trunked));
    }
}

/// Further hops add doubt about its times, which a held message or a group may have no room for.
fn bears_hops(frame: &Frame) -> bool {
    match frame {
        Frame::Submit(submit) => {
            submit.path == Path::Leader
                && submit.packed.is_none()
                && !submit.is_urged
                && submit.items.iter().all(|item| {
                    item.large == 0 && item.message.group.is_none() && item.message.release == Span::ZERO
                })
        }
        Frame::Receipt(_) => true,
        _ => false,
    }
}
