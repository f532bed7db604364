//! Finding actors, sets and endpoints by name.

use std::{borrow::Cow, sync::Arc};

use rustc_hash::FxHashMap;
use tidegate_proto::{
    ActorId, ActorSpec, ActorType, Address, Cluster, EndpointId, SetId, ShardId, name_hash,
};

use crate::{Actor, Addr, Endpoint, Set};

/// The cluster has nothing of that name.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("the cluster has no {what} named {name:?}")]
pub struct Unknown {
    what: &'static str,
    name: String,
}

impl Unknown {
    pub(crate) fn new(what: &'static str, name: &str) -> Self {
        Self { what, name: name.into() }
    }
}

/// The names in a cluster.
#[derive(Debug)]
pub struct Directory {
    cluster: Arc<Cluster>,
    actors: FxHashMap<Box<str>, ActorId>,
    by_type: FxHashMap<ActorType, Vec<ActorId>>,
    sets: FxHashMap<Set, Vec<ActorId>>,
    /// Of the fixed sets that have no members now.
    witnesses: FxHashMap<Set, ActorId>,
    endpoints: FxHashMap<Box<str>, Endpoint>,
}

impl Directory {
    pub(crate) fn new(cluster: Arc<Cluster>) -> Self {
        let mut actors = FxHashMap::default();
        let mut numbered = Vec::new();
        for (id, spec) in actors_of(&cluster) {
            actors.insert(spec.name.as_str().into(), id);
            numbered.push((index_in(&spec.name), spec.actor_type, id));
        }
        numbered.sort_unstable();
        let mut by_type = FxHashMap::<_, Vec<_>>::default();
        for (_, actor_type, id) in numbered {
            by_type.entry(actor_type).or_default().push(id);
        }
        let fixed = || cluster.sets.keys().map(|name| SetId(name_hash(name)));
        let sets = fixed().map(|set| (Set(set), cluster.recipients(set).collect())).collect();
        let empty = fixed().filter(|&set| !cluster.has_recipients(set));
        let witnesses = empty.filter_map(|set| Some((Set(set), cluster.witness(set)?))).collect();
        let endpoints = (0..).zip(&cluster.endpoints);
        let endpoints =
            endpoints.map(|(id, spec)| (spec.name.as_str().into(), Endpoint(EndpointId(id)))).collect();
        Self { cluster, actors, by_type, sets, witnesses, endpoints }
    }

    /// The layout that these names come from.
    pub fn cluster(&self) -> &Arc<Cluster> {
        &self.cluster
    }

    /// The actor with a name such as `"crane/7"`, which must be an `A`.
    pub fn find<A: Actor>(&self, name: &str) -> Result<Addr<A>, Unknown> {
        self.actors.get(name).and_then(|&id| self.typed(id)).ok_or_else(|| Unknown::new(A::NAME, name))
    }

    /// The `A` with this index. It looks up no text, so it suits hot paths.
    pub fn nth<A: Actor>(&self, index: u32) -> Result<Addr<A>, Unknown> {
        let id = self.of_type::<A>().get(index as usize);
        id.map(|&id| Addr::assume(id)).ok_or_else(|| Unknown::new(A::NAME, &format!("{}/{index}", A::NAME)))
    }

    /// Every `A`, in order of index.
    pub fn all<A: Actor>(&self) -> impl ExactSizeIterator<Item = Addr<A>> + '_ {
        self.of_type::<A>().iter().map(|&id| Addr::assume(id))
    }

    /// The actor of this name, whatever its type.
    pub fn actor(&self, name: &str) -> Result<ActorId, Unknown> {
        self.actors.get(name).copied().ok_or_else(|| Unknown::new("actor", name))
    }

    /// Likewise, or a spawned one by its shard and slot: `@3.17`, or `job@3.17` as an [`Addr`] prints.
    pub fn any_actor(&self, name: &str) -> Result<ActorId, Unknown> {
        let numbered = || {
            let (shard, slot) = name.split_once('@')?.1.split_once('.')?;
            let id = ActorId { shard: ShardId(shard.parse().ok()?), slot: slot.parse().ok()? };
            self.cluster.shard(id.shard).map(|_| id)
        };
        self.actor(name).or_else(|unknown| numbered().ok_or(unknown))
    }

    /// The actor's typed address, if the cluster file lists it as an `A`.
    pub fn typed<A: Actor>(&self, id: ActorId) -> Option<Addr<A>> {
        (self.spec(id)?.actor_type == type_of::<A>()).then_some(Addr::assume(id))
    }

    /// The set of this name.
    pub fn set(&self, name: &str) -> Result<Set, Unknown> {
        let id = SetId(name_hash(name));
        let known = self.cluster.sets.contains_key(name)
            || self.cluster.dynamic_sets.get(&id).is_some_and(|spec| spec.name == name);
        known.then_some(Set(id)).ok_or_else(|| Unknown::new("set", name))
    }

    /// The actors in a set; none, if it has been taken out of the cluster file. For a dynamic set,
    /// these are all who may be in it.
    pub fn members(&self, set: Set) -> &[ActorId] {
        let candidates = || self.cluster.dynamic_sets.get(&set.0).map(|spec| &spec.candidates);
        self.sets.get(&set).or_else(candidates).map_or(&[], Vec::as_slice)
    }

    /// Where a broadcast to this fixed set goes. With no members that is its witness, which refuses it.
    #[doc(hidden)]
    pub fn addressees(&self, set: Set) -> &[ActorId] {
        self.witnesses.get(&set).map_or_else(|| self.members(set), std::slice::from_ref)
    }

    /// The endpoint of this name.
    pub fn endpoint(&self, name: &str) -> Result<Endpoint, Unknown> {
        self.endpoints.get(name).copied().ok_or_else(|| Unknown::new("endpoint", name))
    }

    /// The name of an actor or endpoint. Clients have none.
    pub fn name(&self, address: impl Into<Address>) -> Option<&str> {
        match address.into() {
            Address::Actor(id) => Some(&self.spec(id)?.name),
            Address::Endpoint(id) => Some(&self.cluster.endpoints.get(id.0 as usize)?.name),
            Address::Client { .. } => None,
        }
    }

    /// Likewise, but a spawned actor has one that [`any_actor`](Self::any_actor) takes, and a client's is empty.
    pub fn label(&self, address: impl Into<Address>) -> Cow<'_, str> {
        let address = address.into();
        match (self.name(address), address) {
            (None, Address::Actor(id)) => format!("@{}.{}", id.shard.0, id.slot).into(),
            (name, _) => name.unwrap_or_default().into(),
        }
    }

    pub(crate) fn spec(&self, id: ActorId) -> Option<&ActorSpec> {
        self.cluster.shard(id.shard)?.actors.get(id.slot as usize)
    }

    fn of_type<A: Actor>(&self) -> &[ActorId] {
        self.by_type.get(&type_of::<A>()).map_or(&[], Vec::as_slice)
    }
}

pub(crate) const fn type_of<A: Actor>() -> ActorType {
    const { ActorType(name_hash(A::NAME)) }
}

pub(crate) fn actors_of(cluster: &Cluster) -> impl Iterator<Item = (ActorId, &ActorSpec)> {
    (0..).zip(&cluster.shards).flat_map(|(shard, spec)| {
        (0..).zip(&spec.actors).map(move |(slot, actor)| (ActorId { shard: ShardId(shard), slot }, actor))
    })
}

/// The 7 of `crane/7`.
pub(crate) fn index_in(name: &str) -> u32 {
    name.rsplit('/').next().and_then(|index| index.parse().ok()).unwrap_or(0)
}

/// The `crane` of `crane/7`.
pub(crate) fn type_in(name: &str) -> &str {
    name.rsplit_once('/').map_or(name, |(actor_type, _)| actor_type)
}
