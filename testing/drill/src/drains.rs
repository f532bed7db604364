//! A zone's client also plays its operator, for the `drain` and `move` faults and after restarts.

use std::{collections::BTreeMap, ops::Range};

use tidegate_proto::{Client, Cluster, Held, Instant, NodeId, Order, Role, Seating, ShardId, Span};
use tidegate_scenario::{Effect, InForce};

/// Orders are not acknowledged here, only repeated.
const REPEAT_EVERY: Span = Span::millis(250);

pub(crate) struct Drains {
    nodes: Range<u32>,
    /// Each with its home.
    shards: Vec<(ShardId, NodeId)>,
    /// The standing order for each node that was ever drained.
    drains: BTreeMap<u32, Order>,
    /// Where the shards of each home that was ever moved should be.
    moves: BTreeMap<NodeId, NodeId>,
    /// Each shard's members and leader when it last did as it was told.
    seen: BTreeMap<ShardId, ([NodeId; 3], NodeId)>,
    obeyed: u64,
    sent_at: Instant,
    /// Whether it looks for shards that have restarted, and releases them.
    releases: bool,
}

impl Drains {
    pub(crate) fn new(cluster: &Cluster, nodes: Range<u32>) -> Self {
        let shards = (0..).map(ShardId).zip(&cluster.shards);
        let near = shards.filter(|(_, spec)| spec.members.iter().any(|node| nodes.contains(&node.0)));
        let (shards, seen) = near
            .map(|(shard, spec)| ((shard, spec.members[0]), (shard, (spec.members, spec.members[0]))))
            .unzip();
        let (drains, moves) = Default::default();
        Self { nodes, shards, drains, moves, seen, obeyed: 0, sent_at: Instant::LONG_AGO, releases: false }
    }

    /// For real nodes under faults. The simulator has an operator of its own for this.
    pub(crate) fn release_restarts(&mut self) {
        self.releases = true;
    }

    /// How often a shard was seen in a new place, whole, and led from where its orders say.
    pub(crate) fn obeyed(&self) -> u64 {
        self.obeyed
    }

    pub(crate) fn follow(&mut self, faults: &InForce) {
        for node in self.nodes.clone() {
            if faults.has(node, Effect::Drain) {
                self.drains.insert(node, Order::Drain(NodeId(node)));
            } else {
                self.drains.entry(node).and_modify(|order| *order = Order::Undrain(NodeId(node)));
            }
            let target = |effect| if let Effect::Move { to } = effect { Some(NodeId(to)) } else { None };
            if let Some(to) = faults.on(node).find_map(target) {
                self.moves.insert(NodeId(node), to);
            } else {
                self.moves.entry(NodeId(node)).and_modify(|to| *to = NodeId(node));
            }
        }
    }

    pub(crate) fn step(&mut self, client: &mut Client, now: Instant) {
        while let Some((node, seating)) = client.poll_seating() {
            if !self.drains.is_empty() || !self.moves.is_empty() {
                self.note(node, &seating);
            }
            let restart = seating.holds.iter().find(|held| self.releases && held.name == Held::RESTART);
            restart.into_iter().for_each(|held| client.order(now, seating.shard, held.release()));
        }
        if now - self.sent_at < REPEAT_EVERY
            || self.drains.is_empty() && self.moves.is_empty() && !self.releases
        {
            return;
        }
        self.sent_at = now;
        for &(shard, home) in &self.shards {
            let moved = self.moves.get(&home).map(|&to| Order::MoveTo(to));
            let orders =
                self.drains.values().copied().chain(moved).chain(self.releases.then_some(Order::Report));
            orders.for_each(|order| client.order(now, shard, order));
        }
    }

    fn note(&mut self, from: NodeId, Seating { shard, members, home, role, wishes, in_step, .. }: &Seating) {
        let is_placed = |node: &NodeId| members.contains(node) == wishes.wants(*node);
        let is_done = (*role, from, in_step.len()) == (Role::Leader, *home, 3)
            && wishes.places.iter().chain(&wishes.drained).all(is_placed);
        if is_done && self.seen.insert(*shard, (*members, from)) != Some((*members, from)) {
            self.obeyed += 1;
        }
    }
}
