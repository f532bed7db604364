//! What all the shards on one node share.

use std::{collections::VecDeque, net::SocketAddr, sync::Arc};

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    ActorId, ActorType, ClientId, Cluster, Counters, EndpointId, Grant, Lane, NodeId, Output, Peer, Priority,
    Program, SetId, ShardId, name_hash,
    net::{Net, frame::Frame},
    observe::Observer,
    operations::{Newcomer, Operation},
    rules::Rules,
    stream::{Party, StreamKey},
};

pub(crate) struct Host {
    pub id: NodeId,
    pub net: Net,
    pub rules: Arc<Rules>,
    pub program: Arc<dyn Program>,
    pub outputs: VecDeque<Output>,
    pub counters: Counters,
    pub observer: Observer,
    pub permits: FxHashMap<ClientId, Permit>,
    pub resigned: bool,
    /// Of the nodes, only to tell clients.
    pub addresses: Vec<SocketAddr>,
}

impl Host {
    /// Whether this node should lead at all.
    pub(crate) fn is_fit_to_lead(&self) -> bool {
        !self.resigned && !self.net.clock_is_suspect()
    }

    /// Whether a stream may go ahead of all budgets and cause takeovers. Its track alone is only a claim.
    pub(crate) fn is_safety(&self, stream: StreamKey) -> bool {
        let lacks_grant = |client| {
            self.permits.get(&client).is_some_and(|permit| permit.grant.priority != Priority::Safety)
        };
        stream.track.is_safety() && !matches!(stream.party, Party::Client(client) if lacks_grant(client))
    }

    pub(crate) fn send_operation(&mut self, to: Peer, shard: ShardId, what: Operation) {
        self.net.send(
            to,
            self.net.pace.at_once(Lane::Lazy),
            Frame::Operation { shard, what: Box::new(what) },
        );
    }

    pub(crate) fn answer_census(&mut self, from: Peer, known: u32) {
        let listed = self.net.cluster.nodes.get(known as usize).zip(self.addresses.get(known as usize));
        let newcomer = listed
            .map(|(spec, &address)| Box::new(Newcomer { id: NodeId(known), spec: spec.clone(), address }));
        self.net.send(from, self.net.pace.at_once(Lane::Lazy), Frame::Newcomer(newcomer));
    }

    pub(crate) fn answer_invitation(&mut self, from: Peer, shard: ShardId) {
        if self.is_fit_to_lead() && self.net.cluster.shard(shard).is_some() {
            self.net.send_route(from, shard);
            self.send_operation(from, shard, Operation::Willing);
        }
    }
}

/// A client's [`Grant`], with its names resolved.
pub(crate) struct Permit {
    pub grant: Grant,
    actors: FxHashSet<ActorId>,
    types: Vec<ActorType>,
    /// It may also send to whoever is in one of these at the time.
    changing_sets: Vec<SetId>,
}

impl Permit {
    pub(crate) fn new(grant: Grant, cluster: &Cluster) -> Self {
        let names = grant.targets.as_deref().unwrap_or_default();
        let mut actors: FxHashSet<_> =
            names.iter().filter_map(|name| cluster.sets.get(name)).flatten().copied().collect();
        for (shard, spec) in (0..).map(ShardId).zip(&cluster.shards).filter(|_| !names.is_empty()) {
            let named = (0..).zip(&spec.actors).filter(|(_, actor)| names.contains(&actor.name));
            actors.extend(named.map(|(slot, _)| ActorId { shard, slot }));
        }
        let types = names.iter().map(|name| ActorType(name_hash(name))).collect();
        let named = cluster.changing_sets.iter().filter(|(_, spec)| names.contains(&spec.name));
        let changing_sets = named.map(|(&set, _)| set).collect();
        Self { grant, actors, types, changing_sets }
    }

    pub(crate) fn may_send(
        &self,
        priority: Priority,
        to: ActorId,
        actor_type: ActorType,
        is_member: impl Fn(SetId) -> bool,
    ) -> bool {
        priority >= self.grant.priority
            && (self.grant.targets.is_none()
                || self.actors.contains(&to)
                || self.types.contains(&actor_type)
                || self.changing_sets.iter().copied().any(is_member))
    }

    pub(crate) fn may_attach(&self, endpoint: EndpointId) -> bool {
        self.grant.endpoints.as_ref().is_none_or(|endpoints| endpoints.contains(&endpoint))
    }
}
