//! What `apply` has changed of a running cluster's actors, sets and endpoints, and what it may change.
//!
//! An addition takes two versions of the layout. In the first it is being *built*: every process learns the new numbers
//! and new shards start, but no broadcast to an old set goes to a new actor. The second has those actors *join*. Each
//! shard then brings them to life, once no sender can pass them by unawares.
//!
//! A present actor *moves* into or out of a fixed set, or retires, with the first of those versions. It is parked by then,
//! so it does not matter which senders still reach it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Cluster, ShardSpec};
use crate::{ActorId, NodeId, SetId, ShardId, name_hash};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Growth {
    /// The last version of the layout that began or ended an addition.
    pub step: u32,
    /// The steps up to this one came before an edit at a full stop, which may have taken anything back.
    since: u32,
    /// How many actors each shard had before the steps after that.
    founded: Vec<u32>,
    building: Option<Before>,
    /// The last step at which present actors of a shard joined a set.
    joins: BTreeMap<(ShardId, SetId), u32>,
    /// The sets that actors of each shard have left.
    leaves: BTreeSet<(ShardId, SetId)>,
    /// The last step for which each actor had to be parked. It moved or retired then, or one of its own endpoints retired.
    movers: BTreeMap<ActorId, u32>,
    /// Fixed sets that have been taken out.
    removed: BTreeSet<SetId>,
    /// Twice the members and sets that have been taken out, and once the own endpoints that present actors have gained.
    /// So each raises the [reach](Cluster::reach) by one.
    taken: u32,
}

/// What the cluster had before the addition that is being built.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Before {
    actors: Vec<u32>,
    endpoints: u32,
    sets: BTreeSet<SetId>,
    fence: u32,
    /// The members of each fixed set that present actors have joined or left, or that is gone.
    changed: BTreeMap<String, Vec<ActorId>>,
}

/// Why a running cluster cannot become another.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Obstacle {
    #[error("it changes or leaves out an actor or an endpoint")]
    Renumbers,
    #[error("it takes back what has retired; add that anew, under another name")]
    Returns,
    #[error("it changes which of the present actors are first members of the set {0}, or may join it")]
    Moves(String),
    #[error("a set named {0} was taken out, and some sender may still have that one; choose another name")]
    Reused(String),
    #[error("the set {0} would get other owner shards; name actors of its present ones in its `kept_by`")]
    Owners(String),
    #[error("the set {0} is empty, so no shard would hear a stop that leaves its new members out")]
    Empty(String),
    #[error("it changes which of the present actors send to the endpoint {0}, or whose own that is")]
    Senders(String),
    #[error("{0} would start on three retired nodes; give its entry a `node`")]
    OnRetired(String),
}

impl Growth {
    pub fn has_grown(&self) -> bool {
        self.step > self.since
    }

    pub fn is_building(&self) -> bool {
        self.building.is_some()
    }

    /// Whether what a shard has logged at this step still holds.
    pub fn includes(&self, step: u32) -> bool {
        step > self.since
    }

    /// For the version with this number, which ends the building.
    #[must_use]
    pub fn joined(&self, step: u32) -> Self {
        Self { step, building: None, ..self.clone() }
    }

    /// For a version that an edit at a full stop has made.
    #[must_use]
    pub fn ended(&self) -> Self {
        Self { step: self.step, since: self.step, taken: self.taken, ..Self::default() }
    }

    /// The last step at which one of this shard's actors had to be parked.
    pub fn last_move_of(&self, shard: ShardId) -> u32 {
        self.movers_in(shard).map(|it| it.1).max().unwrap_or(0)
    }

    /// The sets that this shard's present actors have joined after that step.
    pub fn joined_after(&self, shard: ShardId, step: u32) -> impl Iterator<Item = SetId> {
        let own = self.joins.range((shard, SetId(0))..=(shard, SetId(u32::MAX)));
        own.filter(move |it| *it.1 > step).map(|it| it.0.1)
    }

    /// Each of this shard's actors that had to be parked, with the last step for which it had to.
    pub fn movers_in(&self, shard: ShardId) -> impl Iterator<Item = (u32, u32)> {
        let own = self.movers.range(ActorId { shard, slot: 0 }..=ActorId { shard, slot: u32::MAX });
        own.map(|(actor, &step)| (actor.slot, step))
    }

    /// The actors that must be parked before the version that begins this change.
    pub fn to_be_parked(&self) -> BTreeSet<ActorId> {
        self.movers.iter().filter(|it| *it.1 == self.step).map(|it| *it.0).collect()
    }

    #[inline]
    pub fn has_left(&self, shard: ShardId, set: SetId) -> bool {
        self.leaves.contains(&(shard, set))
    }

    /// Whether `apply` has taken this set out.
    #[inline]
    pub fn has_removed(&self, set: SetId) -> bool {
        self.removed.contains(&set)
    }

    /// Whether the change that is being built takes this fixed set out, or has present actors join or leave it.
    pub fn changes_set(&self, name: &str) -> bool {
        self.building.as_ref().is_some_and(|before| before.changed.contains_key(name))
    }

    /// Whether the change that is being built leaves every fixed set its present members.
    pub fn moves_nobody(&self) -> bool {
        self.building.as_ref().is_none_or(|before| before.changed.is_empty())
    }
}

/// Those of a sorted list that another lacks.
fn beyond<'a>(these: &'a [ActorId], others: &'a [ActorId]) -> impl Iterator<Item = ActorId> + 'a {
    these.iter().copied().filter(|it| others.binary_search(it).is_err())
}

/// A present actor's joining or leaving of a fixed set.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Move<'a> {
    pub actor: ActorId,
    pub set: &'a str,
    pub joins: bool,
}

impl Cluster {
    /// The growth of the version with this number, which begins the change from `old` to this cluster.
    pub fn growth_from(&self, old: &Self, step: u32) -> Result<Growth, Obstacle> {
        let before = self.before(old);
        self.check_change(old, &self.cut_to(&before))?;

        let founded = if old.growth.has_grown() { &old.growth.founded } else { &before.actors }.clone();
        let mut growth = Growth { step, founded, ..old.growth.clone() };
        for Move { actor, set, joins } in self.moves_since(&before) {
            let key = (actor.shard, SetId(name_hash(set)));
            if joins {
                growth.joins.insert(key, step);
            } else {
                growth.leaves.insert(key);
                growth.taken += 2;
            }
        }
        growth.movers.extend(self.movers_from(old).into_iter().map(|it| (it, step)));
        for name in before.changed.keys().filter(|name| !self.sets.contains_key(*name)) {
            growth.removed.insert(SetId(name_hash(name)));
            growth.taken += 2;
        }
        let owners = self.endpoints[old.endpoints.len()..].iter().filter_map(|it| it.actor);
        growth.taken += owners.filter(|&it| before.has(it)).count() as u32;
        Ok(Growth { building: Some(before), ..growth })
    }

    /// What a change from `old` to this cluster starts from.
    fn before(&self, old: &Self) -> Before {
        let actors = Vec::from_iter(old.shards.iter().map(|shard| shard.actors.len() as u32));
        let sets = old.sets.keys().map(|name| SetId(name_hash(name))).chain(old.dynamic_sets.keys().copied());
        let fence = if old.growth.has_grown() { old.reach() } else { 0 };
        let (endpoints, changed) = (old.endpoints.len() as u32, BTreeMap::new());
        let before = Before { actors, endpoints, sets: sets.collect(), fence, changed };
        let is_same = |name: &String, was: &Vec<_>| {
            self.sets.get(name).is_some_and(|is| is.iter().filter(|&&it| before.has(it)).eq(was))
        };
        let changed = old.sets.iter().filter(|(name, was)| !is_same(name, was));
        Before { changed: changed.map(|(name, was)| (name.clone(), was.clone())).collect(), ..before }
    }

    /// The actors of `old` that must be parked before it becomes this cluster. Each joins or leaves a fixed set, retires,
    /// or has an endpoint of its own that retires.
    pub fn movers_from(&self, old: &Self) -> BTreeSet<ActorId> {
        let (before, [was, is]) = (self.before(old), [old, self].map(|it| &it.retirements));
        let moving = self.moves_since(&before).filter(|it| self.sets.contains_key(it.set)).map(|it| it.actor);
        let owners =
            is.endpoints.difference(&was.endpoints).filter_map(|it| self.endpoints[it.0 as usize].actor);
        let retiring = is.actors.difference(&was.actors).copied().chain(owners);
        moving.chain(retiring.filter(|&it| before.has(it))).collect()
    }

    fn moves_since<'a>(&'a self, before: &'a Before) -> impl Iterator<Item = Move<'a>> {
        before.changed.iter().flat_map(move |(set, was)| {
            let is = self.sets.get(set).map_or(&[][..], Vec::as_slice);
            let joiners = beyond(is, was).filter(|&it| before.has(it)).map(|actor| (actor, true));
            let all = joiners.chain(beyond(was, is).map(|actor| (actor, false)));
            all.map(move |(actor, joins)| Move { actor, set, joins })
        })
    }

    /// Those of the change that is being built. Nothing can be sent to a set that is taken out, so leaving it is none.
    pub fn moves(&self) -> impl Iterator<Item = Move<'_>> {
        let all = self.growth.building.iter().flat_map(|before| self.moves_since(before));
        all.filter(|it| self.sets.contains_key(it.set))
    }

    /// `cut` is this cluster without all that `old` lacks, and with no moves.
    fn check_change(&self, old: &Self, cut: &Self) -> Result<(), Obstacle> {
        let names = |it: &Self| Vec::from_iter(it.endpoints.iter().map(|spec| spec.name.clone()));
        if cut.shards != old.shards || names(cut) != names(old) {
            return Err(Obstacle::Renumbers);
        }
        if !self.retirements.includes(&old.retirements) {
            return Err(Obstacle::Returns);
        }
        let is_empty =
            |it: &Self, actors: &[ActorId]| actors.iter().all(|id| it.retirements.actors.contains(id));
        for (name, members) in &old.sets {
            if self.dynamic_sets.contains_key(&SetId(name_hash(name))) {
                return Err(Obstacle::Moves(name.clone()));
            } else if is_empty(old, members) && self.sets.get(name).is_some_and(|it| !is_empty(self, it)) {
                return Err(Obstacle::Empty(name.clone()));
            }
        }
        let mut names = self.sets.keys().chain(self.dynamic_sets.values().map(|spec| &spec.name));
        if let Some(name) = names.find(|name| old.growth.has_removed(SetId(name_hash(name)))) {
            return Err(Obstacle::Reused(name.clone()));
        }
        for (set, spec) in &old.dynamic_sets {
            let new = cut.dynamic_sets.get(set);
            if new.is_none_or(|it| (&it.founders, &it.candidates) != (&spec.founders, &spec.candidates)) {
                return Err(Obstacle::Moves(spec.name.clone()));
            } else if new != Some(spec) {
                return Err(Obstacle::Owners(spec.name.clone()));
            } else if is_empty(old, &spec.candidates) && !is_empty(self, &self.dynamic_sets[set].candidates) {
                return Err(Obstacle::Empty(spec.name.clone()));
            }
        }
        for (new, spec) in cut.endpoints.iter().zip(&old.endpoints) {
            // An old shard may come to send through its new actors.
            if new.actor != spec.actor || spec.shards.iter().any(|shard| !new.shards.contains(shard)) {
                return Err(Obstacle::Senders(spec.name.clone()));
            }
        }
        let mut new_shards = (0..).map(ShardId).zip(&self.shards).skip(old.shards.len());
        match new_shards.find(|&(shard, _)| self.has_only_retired(shard)) {
            Some((_, spec)) => Err(Obstacle::OnRetired(spec.actors[0].name.clone())),
            None => Ok(()),
        }
    }

    /// The cluster as it was before the addition that is being built, if there is one.
    pub fn before_building(&self) -> Option<Self> {
        Some(self.cut_to(self.growth.building.as_ref()?))
    }

    fn cut_to(&self, before: &Before) -> Self {
        let mut cut = Self { growth: Growth::default(), ..self.clone() };
        cut.shards.truncate(before.actors.len());
        cut.shards
            .iter_mut()
            .zip(&before.actors)
            .for_each(|(shard, &count)| shard.actors.truncate(count as usize));
        cut.endpoints.truncate(before.endpoints as usize);
        cut.endpoints
            .iter_mut()
            .for_each(|it| it.shards.retain(|shard| (shard.0 as usize) < before.actors.len()));
        cut.sets.retain(|name, _| before.sets.contains(&SetId(name_hash(name))));
        cut.dynamic_sets.retain(|set, _| before.sets.contains(set));
        let lists = cut.dynamic_sets.values_mut().flat_map(|it| [&mut it.founders, &mut it.candidates]);
        lists.chain(cut.sets.values_mut()).for_each(|actors| actors.retain(|&actor| before.has(actor)));
        cut.sets.extend(before.changed.clone());
        cut
    }

    /// Its shard may not run yet.
    #[inline]
    pub(super) fn is_yet_to_join(&self, set: SetId, actor: ActorId) -> bool {
        self.growth.building.as_ref().is_some_and(|before| !before.has(actor) && before.sets.contains(&set))
    }

    /// How many of this shard's actors are not being built. They come first.
    pub fn joined_actors(&self, shard: ShardId) -> u32 {
        match &self.growth.building {
            Some(before) => before.actors.get(shard.0 as usize).copied().unwrap_or(0),
            None => self.shard(shard).map_or(0, |spec| spec.actors.len() as u32),
        }
    }

    /// How many of this shard's actors are there from its start. Its log brings the others.
    pub fn founded_actors(&self, shard: ShardId) -> u32 {
        match self.growth.has_grown() {
            true => self.growth.founded.get(shard.0 as usize).copied().unwrap_or(0),
            false => self.shard(shard).map_or(0, |spec| spec.actors.len() as u32),
        }
    }

    /// A shard with only [those](Self::founded_actors).
    pub fn shard_as_founded(&self, shard: ShardId) -> Option<ShardSpec> {
        let ShardSpec { pool, members, ref actors } = *self.shard(shard)?;
        Some(ShardSpec { pool, members, actors: actors[..self.founded_actors(shard) as usize].into() })
    }

    /// How many actors its broadcasts can reach, summed over the sets. Each change of their members raises that, as
    /// does a further endpoint that a trip may have to reach. So a sender with the same sum as another leaves out nobody that the other knows of. Retired actors stay in the sum.
    pub fn reach(&self) -> u32 {
        let count = |(set, actors): (_, &Vec<_>)| match self.growth.is_building() {
            true => actors.iter().filter(|&&actor| !self.is_yet_to_join(set, actor)).count(),
            false => actors.len(),
        };
        self.lists().map(count).sum::<usize>() as u32 + self.growth.taken
    }

    /// The fence that a node may have announced in an earlier run, with this version.
    pub fn fence_at_start(&self) -> u32 {
        match &self.growth.building {
            Some(before) => before.fence,
            None if self.growth.has_grown() => self.reach(),
            None => 0,
        }
    }

    /// Every change raises this.
    pub fn size(&self) -> u32 {
        let actors: usize = self.shards.iter().map(|shard| shard.actors.len()).sum();
        let retired = self.retirements.len();
        (actors + retired + self.endpoints.len() + self.sets.len() + self.dynamic_sets.len()) as u32
            + self.reach()
    }

    /// The nodes beyond its zone that a shard asks at its first start, on this node.
    ///
    /// One that is being built has been agreed to be new, so it asks only for what outlives the rules file. Every older
    /// shard has that. It asks none if its zone has such a shard, and else the zone of one that its actors need anyway.
    pub fn outsiders(&self, shard: ShardId, node: NodeId) -> BTreeSet<NodeId> {
        if !self.growth.is_building() || self.joined_actors(shard) > 0 {
            return self.spares().into_iter().chain(self.informants(node)).collect();
        }
        let is_old = |it: &ShardId| self.joined_actors(*it) > 0;
        let old = self.shards_near(node).find(is_old);
        match old.or_else(|| self.shards_around(shard, 0).into_iter().find(is_old)) {
            Some(old) => self.zone_of(self.shards[old.0 as usize].members[0]).take(3).collect(),
            None => self.informants(node).into_iter().collect(),
        }
    }

    /// The shards that must run for the actors from `first` on to come to life in this one: those of their sets.
    pub fn shards_around(&self, shard: ShardId, first: u32) -> BTreeSet<ShardId> {
        self.sets_with_new(shard, first).flat_map(|set| self.shards_of(set)).collect()
    }

    /// The sets that this shard's actors from `first` on are in, or may join.
    pub fn sets_with_new(&self, shard: ShardId, first: u32) -> impl Iterator<Item = SetId> {
        let has_new = move |actors: &[ActorId]| {
            let at = actors.partition_point(|&it| it < ActorId { shard, slot: first });
            actors.get(at).is_some_and(|it| it.shard == shard)
        };
        self.lists().filter(move |(_, actors)| has_new(actors)).map(|(set, _)| set)
    }

    /// Those that have or had the set's members or candidates, or keep it. Some come more than once.
    pub fn shards_of(&self, set: SetId) -> impl Iterator<Item = ShardId> {
        let owners = self.dynamic_sets.get(&set).into_iter().flat_map(|it| it.owners.iter().copied());
        let former = self.growth.leaves.iter().filter(move |it| it.1 == set).map(|it| it.0);
        super::sorted::shards(self.listed(set)).chain(owners).chain(former)
    }

    /// Each set, with all who may be in it.
    fn lists(&self) -> impl Iterator<Item = (SetId, &Vec<ActorId>)> {
        let fixed = self.sets.iter().map(|(name, members)| (SetId(name_hash(name)), members));
        fixed.chain(self.dynamic_sets.iter().map(|(&set, spec)| (set, &spec.candidates)))
    }
}

impl Before {
    fn has(&self, actor: ActorId) -> bool {
        self.actors.get(actor.shard.0 as usize).is_some_and(|&count| actor.slot < count)
    }
}
