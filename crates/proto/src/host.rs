//! What all the shards on one node share.

mod speed;

use std::{collections::VecDeque, net::SocketAddr, sync::Arc};

use rustc_hash::{FxHashMap, FxHashSet};

pub(crate) use self::speed::HandlerSpeed;
use crate::{
    ActorId, ActorType, Boot, ClientId, Cluster, Counters, EndpointId, Grant, Instant, Job, Kind, Lane,
    NodeId, Peer, Priority, Program, SetId, ShardId, Span,
    disk_watch::{DISK_HUNG, DiskWatch},
    name_hash,
    net::{
        Net,
        download::Pacer,
        frame::{Frame, Note, Replicate},
    },
    observe::{Observer, Trouble},
    operations::{Newcomer, Operation},
    register::Register,
    replication::Message,
    room::{DISK_SHORT, Room},
    rules::Rules,
    shard::Build,
    stream::{Party, StreamKey},
    writes::Writes,
};

/// Far longer than an arrival waits to be admitted.
const INTRODUCTION_LASTS: Span = Span::secs(60);

const SLOW_HANDLERS: Trouble = Trouble::condition(
    "slow_handlers",
    "check this machine's processor; if all nodes say so, raise the handlers' budgets",
);

pub(crate) struct Host {
    pub id: NodeId,
    pub net: Net,
    pub rules: Arc<Rules>,
    pub program: Arc<dyn Program>,
    pub jobs: VecDeque<Job>,
    pub writes: Writes,
    pub disk: DiskWatch,
    pub room: Room,
    pub pacer: Pacer,
    pub register: Register,
    pub boot: Option<Boot>,
    pub counters: Counters,
    pub observer: Observer,
    pub permits: FxHashMap<ClientId, Permit>,
    /// Clients that other nodes have spoken for, and when one last did.
    pub introduced: FxHashMap<ClientId, (Permit, Instant)>,
    pub handlers: HandlerSpeed,
    pub resigned: bool,
    /// Of the nodes, only to tell clients.
    pub addresses: Vec<SocketAddr>,
}

impl Host {
    /// Whether this node should lead at all.
    pub(crate) fn is_fit_to_lead(&self) -> bool {
        self.can_lead() && !self.stands_aside()
    }

    pub(crate) fn can_lead(&self) -> bool {
        !self.resigned && self.disk.hung_for().is_none() && !self.net.clock_is_suspect()
    }

    /// Whether another node would probably lead better. That may be so of every node at once.
    pub(crate) fn stands_aside(&self) -> bool {
        self.room.shortfall().is_some()
            || self.net.clock_is_outvoted()
            || self.handlers.is_slow(self.net.now())
    }

    pub(crate) fn report_slow_handlers(&mut self) {
        if self.handlers.is_slow(self.net.now()) {
            self.report_trouble(
                SLOW_HANDLERS,
                "most turns took over eight times their budgets, so others lead if they can",
            );
        }
    }

    /// What a client may send, by its own session or by another node's word.
    pub(crate) fn permit(&self, client: ClientId) -> Option<&Permit> {
        let introduced =
            || self.introduced.get(&client).filter(|(_, at)| self.net.now() - *at < INTRODUCTION_LASTS);
        self.permits.get(&client).or_else(|| introduced().map(|(permit, _)| permit))
    }

    pub(crate) fn handle_introduction(&mut self, client: ClientId, name: Arc<str>, grant: Grant) {
        let now = self.net.now();
        if let Some((_, at)) = self.introduced.get_mut(&client).filter(|(permit, _)| permit.grant == grant) {
            *at = now;
        } else if !self.permits.contains_key(&client) {
            self.introduced.retain(|_, (_, at)| now - *at < INTRODUCTION_LASTS);
            self.introduced.insert(client, (Permit::new(name, grant, &self.net.cluster), now));
        }
    }

    /// Whether a stream may go ahead of all budgets and cause takeovers. Its track alone is only a claim.
    pub(crate) fn is_safety(&self, stream: StreamKey) -> bool {
        let lacks_grant =
            |client| self.permit(client).is_some_and(|permit| permit.grant.priority != Priority::Safety);
        stream.track.is_safety() && !matches!(stream.party, Party::Client(client) if lacks_grant(client))
    }

    pub(crate) fn send_operation(&mut self, to: Peer, shard: ShardId, what: Operation) {
        self.net.send(
            to,
            self.net.step.at_once(Lane::Lazy),
            Frame::Operation { shard, what: Box::new(what) },
        );
    }

    pub(crate) fn answer_census(&mut self, from: Peer, known: u32) {
        let listed = self.net.cluster.nodes.get(known as usize).zip(self.addresses.get(known as usize));
        let newcomer = listed
            .map(|(spec, &address)| Box::new(Newcomer { id: NodeId(known), spec: spec.clone(), address }));
        self.net.send(from, self.net.step.at_once(Lane::Lazy), Frame::Newcomer(newcomer));
    }

    pub(crate) fn answer_roll(&mut self, from: Peer, shard: ShardId, version: u32, round: u32) {
        let Some(route) = self.net.route(shard) else { return };
        let message = Message::roll_answer(route.seats, self.register.has_run(shard), version, round);
        let answer = Replicate { shard, version: route.seats.version(), message, note: Note::None };
        self.net.send(from, self.net.step.at_once(Lane::Prompt), Frame::Replicate(answer));
    }

    /// Call it on each tick.
    pub(crate) fn tend_disk(&mut self) {
        let now = self.net.now();
        self.disk.handle_tick(now, self.net.step.tick);
        if let Some(bytes) = self.room.shortfall() {
            self.report_trouble(
                DISK_SHORT,
                format_args!("its disk lacks {} MB for its next snapshots", bytes.div_ceil(1_000_000)),
            );
        }
        if let Some(waited) = self.disk.hung_for() {
            let seconds = waited.to_duration().as_secs();
            self.report_trouble(DISK_HUNG, format_args!("its disk has finished no sync for {seconds} s"));
        } else if self.register.is_unwritten() || self.disk.is_idle(now) {
            self.writes.hold(now, self.register.write());
        }
    }

    pub(crate) fn answer_invitation(&mut self, from: Peer, shard: ShardId) {
        let is_sound = !self.net.clock_is_suspect() && self.disk.hung_for().is_none();
        if !self.resigned && is_sound && self.net.cluster.shard(shard).is_some() {
            self.net.send_route(from, shard);
            // Without the shard's data it cannot tell whether it is able.
            let build = Build { digest: self.program.manifest().digest(), able: false };
            self.send_operation(from, shard, Operation::Build { build, asks: false });
            self.send_operation(from, shard, Operation::Willing);
        }
    }
}

/// A client's [`Grant`], with its names resolved.
pub(crate) struct Permit {
    /// Of its key.
    pub name: Arc<str>,
    pub grant: Grant,
    actors: FxHashSet<ActorId>,
    types: Vec<ActorType>,
    /// It may also send to whoever is in one of these at the time.
    changing_sets: Vec<SetId>,
}

impl Permit {
    pub(crate) fn new(name: Arc<str>, grant: Grant, cluster: &Cluster) -> Self {
        let names = grant.targets.as_deref().unwrap_or_default();
        let mut actors: FxHashSet<_> =
            names.iter().filter_map(|name| cluster.sets.get(name)).flatten().copied().collect();
        for (shard, spec) in (0..).map(ShardId).zip(&cluster.shards).filter(|_| !names.is_empty()) {
            let named = (0..).zip(&spec.actors).filter(|(_, actor)| names.contains(&actor.name));
            actors.extend(named.map(|(slot, _)| ActorId { shard, slot }));
        }
        // A type is known here by its hash alone, which an actor's or a set's name could share.
        let is_set = |name: &String| {
            cluster.sets.contains_key(name) || cluster.changing_sets.values().any(|spec| spec.name == *name)
        };
        let types = names.iter().filter(|name| !name.contains('/') && !is_set(name));
        let types = types.map(|name| ActorType(name_hash(name))).collect();
        let named = cluster.changing_sets.iter().filter(|(_, spec)| names.contains(&spec.name));
        let changing_sets = named.map(|(&set, _)| set).collect();
        Self { name, grant, actors, types, changing_sets }
    }

    pub(crate) fn may_send(
        &self,
        priority: Priority,
        kind: Kind,
        to: ActorId,
        actor_type: ActorType,
        is_member: impl Fn(SetId) -> bool,
    ) -> bool {
        priority >= self.grant.priority
            && self.grant.kinds.contains(kind)
            && (self.grant.targets.is_none()
                || self.actors.contains(&to)
                || self.types.contains(&actor_type)
                || self.changing_sets.iter().copied().any(is_member))
    }

    pub(crate) fn may_attach(&self, endpoint: EndpointId) -> bool {
        self.grant.endpoints.as_ref().is_none_or(|endpoints| endpoints.contains(&endpoint))
    }
}
