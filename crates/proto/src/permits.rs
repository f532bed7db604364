//! What each client may do. Only a session, or another node's introduction, changes that.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    ActorId, ActorType, ClientId, Cluster, DynamicSet, EndpointId, Grant, Instant, Kind, Priority, SetId,
    ShardId, Span, name_hash,
    sorted::Memo,
    wire::{Party, StreamKey, stop::Stopper},
};

/// Far longer than an arrival waits to be admitted.
const INTRODUCTION_LASTS: Span = Span::secs(60);
/// A button that has yet to hear of a move sends its set's stop to the leaver too, and that must not fail the stop.
const STOPS_LEAVERS_FOR: Span = Span::secs(10);
/// Each may take a look at every actor.
const RENEWED_PER_TICK: usize = 4;

#[derive(Default)]
pub(crate) struct Permits {
    sessions: FxHashMap<ClientId, Permit>,
    /// Clients that other nodes have spoken for, and when one last did.
    introduced: FxHashMap<ClientId, (Permit, Instant)>,
    /// Names of keys, and when this node learnt of each. A node that speaks for one may not know of that yet.
    revoked: BTreeMap<String, Instant>,
    /// Likewise the actors that the layout has retired.
    retired: BTreeMap<ActorId, Instant>,
    /// Those whose names were resolved before the cluster grew.
    outdated: BTreeSet<ClientId>,
}

impl Permits {
    pub(crate) fn begin_session(&mut self, client: ClientId, grant: Grant, cluster: &Cluster) {
        self.sessions.insert(client, Permit::new(format!("{:x}", client.0).into(), grant, cluster));
    }

    pub(crate) fn name(&mut self, client: ClientId, name: &str) {
        self.sessions.entry(client).and_modify(|permit| permit.name = name.into());
    }

    pub(crate) fn end_session(&mut self, client: ClientId) {
        self.sessions.remove(&client);
    }

    pub(crate) fn outdate(&mut self) {
        self.outdated = self.sessions.keys().chain(self.introduced.keys()).copied().collect();
    }

    pub(crate) fn are_outdated(&self) -> bool {
        !self.outdated.is_empty()
    }

    pub(crate) fn renew_some(&mut self, now: Instant, cluster: &Cluster) {
        for client in Vec::from_iter(self.outdated.iter().take(RENEWED_PER_TICK).copied()) {
            self.renew(now, client, cluster);
        }
    }

    /// Call it before a client's word is judged. An outdated permit lacks what the cluster has gained, and would turn a
    /// new machine's gateway away, or pass it no stop.
    #[inline]
    pub(crate) fn renew(&mut self, now: Instant, client: ClientId, cluster: &Cluster) {
        if self.outdated.remove(&client) {
            let introduced = self.introduced.get_mut(&client).map(|(permit, _)| permit);
            for permit in self.sessions.get_mut(&client).into_iter().chain(introduced) {
                let new = Permit::new(permit.name.clone(), permit.grant.clone(), cluster);
                let mut leavers = std::mem::take(&mut permit.leavers);
                leavers.retain(|_, until| now < *until);
                leavers
                    .extend(permit.actors.difference(&new.actors).map(|&it| (it, now + STOPS_LEAVERS_FOR)));
                *permit = Permit { leavers, ..new };
            }
        }
    }

    pub(crate) fn set_revoked(&mut self, now: Instant, names: BTreeSet<String>) {
        self.introduced.retain(|_, (permit, _)| !names.contains(&*permit.name));
        self.revoked.retain(|name, _| names.contains(name));
        names.into_iter().for_each(|name| _ = self.revoked.entry(name).or_insert(now));
    }

    pub(crate) fn set_retired(&mut self, now: Instant, actors: &BTreeSet<ActorId>) {
        actors.iter().for_each(|&actor| _ = self.retired.entry(actor).or_insert(now));
    }

    /// Since when this node has known that a stop's sender will never resume.
    pub(crate) fn gone_since(&self, sender: &Stopper) -> Option<Instant> {
        match sender {
            Stopper::Actor(actor) => self.retired.get(actor).copied(),
            _ => self.revoked.get(&**sender.key_name()?).copied(),
        }
    }

    pub(crate) fn revoked(&self) -> impl Iterator<Item = &String> {
        self.revoked.keys()
    }

    pub(crate) fn introduce(
        &mut self,
        now: Instant,
        client: ClientId,
        name: Arc<str>,
        grant: Grant,
        cluster: &Cluster,
    ) {
        self.renew(now, client, cluster);
        if let Some((_, at)) = self.introduced.get_mut(&client).filter(|(permit, _)| permit.grant == grant) {
            *at = now;
        } else if !self.sessions.contains_key(&client) && !self.revoked.contains_key(&*name) {
            self.introduced.retain(|_, (_, at)| now - *at < INTRODUCTION_LASTS);
            self.introduced.insert(client, (Permit::new(name, grant, cluster), now));
        }
    }

    /// Of a client that has a session with this node.
    pub(crate) fn get(&self, client: &ClientId) -> Option<&Permit> {
        self.sessions.get(client)
    }

    /// Those that have one.
    pub(crate) fn clients(&self) -> impl ExactSizeIterator<Item = ClientId> {
        self.sessions.keys().copied()
    }

    /// What a client may send, by its own session or by another node's word.
    pub(crate) fn of_sender(&self, now: Instant, client: ClientId) -> Option<&Permit> {
        let introduced = || self.introduced.get(&client).filter(|(_, at)| now - *at < INTRODUCTION_LASTS);
        self.sessions.get(&client).or_else(|| introduced().map(|(permit, _)| permit))
    }

    /// Whether a stream may go ahead of all budgets and cause takeovers. Its track alone is only a claim.
    pub(crate) fn is_safety(&self, now: Instant, stream: StreamKey) -> bool {
        let lacks_grant = |client| {
            self.of_sender(now, client).is_some_and(|permit| permit.grant.priority != Priority::Safety)
        };
        stream.track.is_safety() && !matches!(stream.party, Party::Client(client) if lacks_grant(client))
    }
}

/// A client's [`Grant`], with its names resolved.
pub(crate) struct Permit {
    /// Of its key.
    pub name: Arc<str>,
    pub grant: Grant,
    /// `None` allows all.
    pub endpoints: Option<Vec<EndpointId>>,
    actors: FxHashSet<ActorId>,
    /// Those that have left the fixed sets that it names, and until when it may still stop each.
    leavers: FxHashMap<ActorId, Instant>,
    types: Vec<ActorType>,
    /// It may also send to whoever is in one of these at the time.
    dynamic_sets: Vec<SetId>,
    /// It names all who may join these.
    whole_sets: Vec<SetId>,
    /// It names some who may join these.
    touched_sets: Vec<SetId>,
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
            cluster.sets.contains_key(name) || cluster.dynamic_sets.values().any(|spec| spec.name == *name)
        };
        let types = names.iter().filter(|name| !name.contains('/') && !is_set(name));
        let types: Vec<_> = types.map(|name| ActorType(name_hash(name))).collect();
        let named = cluster.dynamic_sets.iter().filter(|(_, spec)| names.contains(&spec.name));
        let dynamic_sets = named.map(|(&set, _)| set).collect();
        let is_named = |actor: &ActorId| {
            actors.contains(actor) || cluster.actor(*actor).is_some_and(|it| types.contains(&it.actor_type))
        };
        let (mut whole_sets, mut touched_sets, mut memo) = (Vec::new(), Vec::new(), Memo::default());
        for (&set, DynamicSet { candidates, .. }) in &cluster.dynamic_sets {
            let count = || candidates.iter().filter(|it| is_named(it)).count();
            let named = if names.is_empty() { 0 } else { *memo.get(candidates, count) };
            whole_sets.extend((named == candidates.len()).then_some(set));
            touched_sets.extend((named > 0).then_some(set));
        }
        let endpoints = grant.endpoints_in(cluster);
        Self {
            name,
            endpoints,
            grant,
            actors,
            leavers: FxHashMap::default(),
            types,
            dynamic_sets,
            whole_sets,
            touched_sets,
        }
    }

    pub(crate) fn may_send(
        &self,
        priority: Priority,
        kind: Kind,
        to: ActorId,
        actor_type: ActorType,
        is_member: impl Fn(SetId) -> bool,
    ) -> bool {
        self.may_use(priority, kind) && self.reaches(to, actor_type, is_member)
    }

    pub(crate) fn may_use(&self, priority: Priority, kind: Kind) -> bool {
        priority >= self.grant.priority && self.grant.kinds.contains(kind)
    }

    pub(crate) fn reaches(
        &self,
        to: ActorId,
        actor_type: ActorType,
        is_member: impl Fn(SetId) -> bool,
    ) -> bool {
        self.grant.targets.is_none()
            || self.actors.contains(&to)
            || self.types.contains(&actor_type)
            || self.dynamic_sets.iter().copied().any(is_member)
    }

    pub(crate) fn may_stop_leaver(&self, now: Instant, to: ActorId) -> bool {
        self.leavers.get(&to).is_some_and(|&until| now < until)
    }

    /// Whether its broadcast of a declared stop or resume counts for the set itself, whichever actor that reaches.
    pub(crate) fn may_tell_set(&self, set: SetId, kind: Kind, is_stop: bool) -> bool {
        self.grant.priority == Priority::Safety
            && self.grant.kinds.contains(kind)
            && (is_stop || !self.grant.kinds.bar_every_resume())
            && (self.covers(set) || is_stop && self.touched_sets.contains(&set))
    }

    /// Names it as the sender of a stop that has these resumes, or of one of those.
    pub(crate) fn stopper(&self, resumes: impl IntoIterator<Item = Kind>) -> Stopper {
        let (name, kinds) = (self.name.clone(), &self.grant.kinds);
        match !kinds.bar_every_resume() && resumes.into_iter().any(|it| kinds.contains(it)) {
            false => Stopper::StopOnlyKey(name),
            true if self.grant.operator => Stopper::OperatorKey(name),
            true => Stopper::Key(name),
        }
    }

    /// Whether its targets include whoever is in this set, now or later.
    pub(crate) fn covers(&self, set: SetId) -> bool {
        self.grant.targets.is_none() || self.dynamic_sets.contains(&set) || self.whole_sets.contains(&set)
    }

    pub(crate) fn may_attach(&self, endpoint: EndpointId) -> bool {
        self.endpoints.as_ref().is_none_or(|endpoints| endpoints.contains(&endpoint))
    }
}
