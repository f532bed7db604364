//! Which nodes a client keeps in touch with: those that its key may send to. Other links open on first use.
//!
//! A gateway is kept in touch with its own replicas by [its attachments](super::endpoints), so what it costs does not
//! grow with the cluster.

use std::collections::BTreeSet;

use crate::{
    ActorType, Cluster, Grant, Instant, Lane, NodeId, Peer, Priority, ShardId, Span, name_hash,
    net::{ASK_EACH_FOR, Net, fan::FANNED_MIN},
};

/// Links looked after in one tick, so that a large cluster is greeted in stages.
const WARMED_PER_TICK: usize = 32;
/// Shards move, so the nodes are listed anew this often.
const LIST_EVERY: Span = Span::millis(500);
/// A firewall forgets each lane by itself, and a node learns each lane's address from what arrives on it. Clock
/// samples keep the prompt lane open, and the other two carry something in turn, a few links at a time.
const LANES_OPENED_TOGETHER: usize = 4;
const OPEN_ALL_WITHIN: Span = Span::millis(7_500);

pub(super) struct Contacts {
    grant: Box<Grant>,
    /// The shards that its key may send to. `None` stands for all.
    granted: Option<BTreeSet<ShardId>>,
    /// Those of the endpoints that its key names.
    attachable: BTreeSet<ShardId>,
    /// Those of its last attachments.
    attached: BTreeSet<ShardId>,
    has_sent: bool,
    is_gateway: bool,
    /// The first `kept` are kept fresh here, and the rest by attachments.
    nodes: Vec<NodeId>,
    kept: usize,
    /// Those that pass its stops on if a zone is down. It does not wait for them, and their clocks need not be fresh.
    fallbacks: Vec<NodeId>,
    may_stop: bool,
    list_at: Instant,
    next_warmed: usize,
    next_opened: usize,
    open_at: Instant,
    search_at: Instant,
    called: NodeId,
}

impl Contacts {
    pub(super) fn new(now: Instant, grant: &Grant, cluster: &Cluster) -> Self {
        Self {
            grant: grant.clone().into(),
            granted: granted(grant, cluster),
            attachable: attachable(grant, cluster),
            attached: BTreeSet::new(),
            has_sent: false,
            is_gateway: false,
            nodes: Vec::new(),
            kept: 0,
            fallbacks: Vec::new(),
            may_stop: grant.priority == Priority::Safety,
            list_at: now,
            next_warmed: 0,
            next_opened: 0,
            open_at: now + LIST_EVERY,
            search_at: now + LIST_EVERY,
            called: NodeId(0),
        }
    }

    /// The cluster has grown.
    pub(super) fn follow(&mut self, cluster: &Cluster) {
        (self.granted, self.attachable) = (granted(&self.grant, cluster), attachable(&self.grant, cluster));
        self.relist();
    }

    pub(super) fn note_send(&mut self) {
        if !std::mem::replace(&mut self.has_sent, true) && self.is_gateway {
            self.relist();
        }
    }

    pub(super) fn note_gateway(&mut self) {
        (self.is_gateway, self.list_at) = (true, Instant::LONG_AGO);
    }

    /// It may have a use for further nodes, and is not in touch until it knows.
    pub(super) fn relist(&mut self) {
        self.nodes.clear();
        (self.kept, self.list_at) = (0, Instant::LONG_AGO);
    }

    /// Whether a message may soon go to this shard. A gateway with a key for everything counts as none until it sends.
    pub(super) fn may_send_to(&self, shard: ShardId) -> bool {
        self.granted.as_ref().map_or(self.has_sent || !self.is_gateway, |shards| shards.contains(&shard))
    }

    /// Empty until the first tick.
    pub(super) fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    pub(super) fn needs_ticks(&self) -> bool {
        self.kept > 0 || self.nodes.is_empty()
    }

    pub(super) fn next_wake(&self) -> Instant {
        self.open_at
    }

    pub(super) fn tick(&mut self, net: &mut Net, attached: impl Iterator<Item = ShardId>) {
        let now = net.now();
        if self.list_at <= now {
            self.list_at = now + LIST_EVERY;
            self.list(net, attached);
            self.fallbacks.iter().for_each(|&node| net.keep_warm(node));
            self.call_afar(net);
        }
        // A retired node never answers, and a new button's stop must not wait to find that out.
        if self.nodes[..self.kept].iter().any(|node| net.cluster.retired.contains(node)) {
            self.list_at = now;
            self.shards().for_each(|shard| net.search_if_retired(shard));
        }
        // The cluster file only says where shards began, and all those nodes may have gone.
        if self.search_at <= now {
            self.search_at = now + ASK_EACH_FOR;
            for shard in self.shards() {
                net.confirm_route(shard);
                net.search_for(shard);
            }
        }
        for _ in 0..self.kept.min(WARMED_PER_TICK) {
            self.next_warmed = (self.next_warmed + 1) % self.kept;
            net.keep_fresh_among(self.nodes[self.next_warmed], self.kept);
        }
        if self.open_at <= now && !self.nodes.is_empty() {
            let rounds = (self.nodes.len() + self.fallbacks.len()).div_ceil(LANES_OPENED_TOGETHER);
            self.open_at = now + OPEN_ALL_WITHIN / rounds as i64;
            let lane = [Lane::Safety, Lane::Lazy][self.next_opened / rounds % 2];
            let nodes = self.nodes.iter().chain(&self.fallbacks);
            nodes
                .skip(self.next_opened % rounds * LANES_OPENED_TOGETHER)
                .take(LANES_OPENED_TOGETHER)
                .for_each(|&node| net.hurry_to(Peer::Node(node), net.step.at_once(lane)));
            self.next_opened += 1;
        }
    }

    /// All the nodes that it knows in its zone may have been replaced. Those of any other have the layout that says by which.
    fn call_afar(&mut self, net: &mut Net) {
        let known = net.cluster.nodes.len() as u32;
        let mut in_turn = (1..=known).map(|step| NodeId((self.called.0 + step) % known));
        if net.is_searching()
            && !in_turn.clone().any(|node| net.is_warm(node))
            && let Some(node) = in_turn.find(|node| !net.cluster.retired.contains(node))
        {
            self.called = node;
            net.call(node);
        }
    }

    /// Those that its key names, and that no attachment looks after.
    fn shards(&self) -> impl Iterator<Item = ShardId> {
        let attachable = self.attachable.iter().filter(|_| !self.is_gateway);
        self.granted.iter().flatten().chain(attachable).copied()
    }

    fn list(&mut self, net: &mut Net, attached: impl Iterator<Item = ShardId>) {
        let shards = BTreeSet::from_iter(attached);
        let attached: BTreeSet<_> = shards.iter().flat_map(|&shard| net.replicas(shard)).collect();
        let mut nodes: BTreeSet<_> = self.shards().flat_map(|shard| net.replicas(shard)).collect();
        // A gateway that has lost its attachments may well attach again, and has no more use for other nodes than before.
        if shards.is_empty() {
            nodes.extend(self.attached.iter().flat_map(|&shard| net.replicas(shard)));
        } else {
            self.attached = shards;
        }
        // A key that may do nothing else is for watching.
        if self.granted.is_none() && self.may_send_to(ShardId(0)) || nodes.is_empty() && attached.is_empty() {
            let all = (0..net.cluster.nodes.len() as u32).map(NodeId);
            nodes.extend(all.filter(|node| !net.cluster.retired.contains(node)));
        }
        let stopped = self.granted.iter().flatten().filter(|_| self.may_stop);
        let fallbacks: BTreeSet<_> = stopped.flat_map(|&shard| net.fallbacks(shard)).collect();
        self.fallbacks =
            fallbacks.into_iter().filter(|it| !nodes.contains(it) && !attached.contains(it)).collect();
        self.nodes = nodes.difference(&attached).copied().collect();
        if self.may_stop && self.nodes.len() >= FANNED_MIN {
            // A stop to all of them can leave once their relays are reached. The first call goes to the second node.
            let relays = net.relays_among(&self.nodes);
            self.nodes.sort_by_key(|node| !relays.contains(node));
            self.nodes.rotate_right(1);
        }
        self.kept = self.nodes.len();
        self.nodes.extend(attached);
    }
}

fn attachable(grant: &Grant, cluster: &Cluster) -> BTreeSet<ShardId> {
    let endpoints = grant.endpoints_in(cluster);
    let specs = endpoints.iter().flatten().filter_map(|id| cluster.endpoints.get(id.0 as usize));
    specs.flat_map(|spec| spec.shards.iter().copied()).collect()
}

fn granted(grant: &Grant, cluster: &Cluster) -> Option<BTreeSet<ShardId>> {
    let names: BTreeSet<_> = grant.targets.as_ref().filter(|_| !grant.operator)?.iter().collect();
    let types: BTreeSet<_> = names.iter().map(|name| ActorType(name_hash(name))).collect();
    let fixed = names.iter().filter_map(|name| cluster.sets.get(*name)).flatten();
    let dynamic = cluster.dynamic_sets.values().filter(|set| names.contains(&set.name));
    let mut shards: BTreeSet<_> = fixed.map(|actor| actor.shard).collect();
    for set in dynamic {
        shards.extend(set.candidates.iter().map(|actor| actor.shard).chain(set.owners.iter().copied()));
    }
    for (shard, spec) in (0..).map(ShardId).zip(&cluster.shards).filter(|_| !names.is_empty()) {
        if spec.actors.iter().any(|actor| names.contains(&actor.name) || types.contains(&actor.actor_type)) {
            shards.insert(shard);
        }
    }
    Some(shards)
}
