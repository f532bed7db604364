//! Resolves the names in a file against the cluster and the program.

use std::collections::{BTreeMap, BTreeSet};

use crate::engine::Target;
use tidegate_base::{ActorId, ActorSpec, ActorType, Cluster, DynamicSet, Part, SetId, ShardId, name_hash};

use crate::{
    ActorTypeInfo, Catalogue, Error, KindInfo,
    source::{Value, suggest},
};

/// Some actors. Those of a type that is named whole are listed too.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Selection {
    pub types: BTreeSet<ActorType>,
    pub actors: BTreeSet<ActorId>,
    /// Those of `actors` that are meant only while they are in one of these dynamic sets.
    pub roaming: BTreeMap<ActorId, BTreeSet<SetId>>,
    /// The names that the file used.
    pub written: Vec<String>,
}

pub(crate) struct Names<'a> {
    pub cluster: &'a Cluster,
    catalogue: &'a Catalogue,
    types: BTreeMap<ActorType, &'a ActorTypeInfo>,
    actors: BTreeMap<&'a str, ActorId>,
    by_type: BTreeMap<ActorType, Vec<ActorId>>,
}

impl<'a> Names<'a> {
    pub(crate) fn new(cluster: &'a Cluster, catalogue: &'a Catalogue) -> Self {
        let types =
            catalogue.actor_types.iter().map(|info| (ActorType(name_hash(&info.name)), info)).collect();
        let mut names = Self { cluster, catalogue, types, actors: BTreeMap::new(), by_type: BTreeMap::new() };
        for (shard, spec) in (0..).map(ShardId).zip(&cluster.shards) {
            for (slot, actor) in (0..).zip(&spec.actors) {
                names.actors.insert(&actor.name, ActorId { shard, slot });
                names.by_type.entry(actor.actor_type).or_default().push(ActorId { shard, slot });
            }
        }
        names
    }

    pub(crate) fn spec(&self, actor: ActorId) -> &'a ActorSpec {
        &self.cluster.shards[actor.shard.0 as usize].actors[actor.slot as usize]
    }

    pub(crate) fn type_name(&self, actor_type: ActorType) -> &'a str {
        self.types.get(&actor_type).map_or("", |info| &info.name)
    }

    pub(crate) fn kind(&self, value: Value<'_>) -> Result<&'a KindInfo, Error> {
        let (name, kinds) = (value.text()?, &self.catalogue.kinds);
        kinds.iter().find(|kind| kind.name == name).ok_or_else(|| {
            let known = kinds.iter().map(|kind| kind.name.as_str());
            value.error(format!("the program has no message called `{name}`"), suggest(name, known))
        })
    }

    /// Which part of this type of actor takes the kind, if any does.
    pub(crate) fn handler(&self, actor_type: ActorType, kind: &str) -> Option<Part> {
        let info = self.types.get(&actor_type)?;
        let has = |kinds: &[String]| kinds.iter().any(|name| name == kind);
        has(&info.safety).then_some(Part::Latch).or(has(&info.ordinary).then_some(Part::Body))
    }

    pub(crate) fn dynamic_set(&self, name: &str) -> Option<(SetId, &'a DynamicSet)> {
        self.cluster.dynamic_sets.iter().find(|(_, spec)| spec.name == name).map(|(&set, spec)| (set, spec))
    }

    /// A synchronizer's scope, which can name dynamic sets.
    pub(crate) fn scope(&self, values: &[Value<'_>]) -> Result<Selection, Error> {
        let (mut fixed, mut changing) = (Vec::new(), Vec::new());
        for &value in values {
            match self.dynamic_set(value.text()?) {
                Some(set) => changing.push((value, set)),
                None => fixed.push(value),
            }
        }
        let mut scope = self.select(&fixed)?;
        for (value, (set, spec)) in changing {
            if self.types.values().any(|info| info.name == spec.name) || self.actors.contains_key(&*spec.name)
            {
                return Err(ambiguous(value, &spec.name));
            }
            for &actor in &spec.candidates {
                if scope.actors.insert(actor) || scope.roaming.contains_key(&actor) {
                    scope.roaming.entry(actor).or_default().insert(set);
                }
            }
            scope.written.push(format!("{} (as its members change)", spec.name));
        }
        Ok(scope)
    }

    pub(crate) fn select(&self, values: &[Value<'_>]) -> Result<Selection, Error> {
        let mut selection = Selection::default();
        for value in values {
            let name = value.text()?;
            if self.dynamic_set(name).is_some() {
                let problem = format!(
                    "the members of `{name}` change, so it can only be a scope or get a demand's alarm"
                );
                let fix = "name actor types, single actors or a set without `may_join` here";
                return Err(value.error(problem, fix));
            }
            let id = ActorType(name_hash(name));
            let whole_type = self.types.get(&id).is_some_and(|info| info.name == name);
            match (whole_type, self.cluster.sets.get(name), self.actors.get(name)) {
                (true, None, None) => {
                    selection.types.insert(id);
                    selection.actors.extend(self.by_type.get(&id).into_iter().flatten());
                }
                (false, Some(set), None) => selection.actors.extend(set),
                (false, None, Some(&actor)) => selection.actors.extend([actor]),
                (false, None, None) => {
                    let types = self.types.values().map(|info| info.name.as_str());
                    let sets = self.cluster.sets.keys().map(String::as_str);
                    let fix = suggest(name, types.chain(sets).chain(self.actors.keys().copied()));
                    return Err(value.error(format!("no actor, set or actor type is called `{name}`"), fix));
                }
                _ => return Err(ambiguous(*value, name)),
            }
            selection.written.push(name.into());
        }
        Ok(selection)
    }

    pub(crate) fn is_spawnable(&self, actor_type: ActorType) -> bool {
        self.types[&actor_type].spawnable
    }

    /// The types that are named whole, and of which a turn may make more.
    fn spawnable<'s>(&'s self, selection: &'s Selection) -> impl Iterator<Item = &'a str> + 's {
        let types = selection.types.iter().map(|actor_type| self.types[actor_type]);
        types.filter(|info| info.spawnable).map(|info| info.name.as_str())
    }

    /// For senders and alarms' recipients, which a rule knows by address alone.
    pub(crate) fn select_listed(&self, values: &[Value<'_>]) -> Result<Selection, Error> {
        for value in values {
            if let Some(name) = self.spawnable(&self.select(std::slice::from_ref(value))?).next() {
                let problem = format!("a `{name}` can be spawned, and a spawned one would be left out here");
                return Err(value.error(problem, "name a set or single actors from the cluster file"));
            }
        }
        self.select(values)
    }

    pub(crate) fn types_in<'s>(&'s self, selection: &'s Selection) -> impl Iterator<Item = ActorType> + 's {
        selection
            .types
            .iter()
            .copied()
            .chain(selection.actors.iter().map(|&actor| self.spec(actor).actor_type))
    }

    /// Sorted. Names each actor once, or once for each dynamic set that puts it there.
    pub(crate) fn targets(&self, selection: &Selection) -> Vec<Target> {
        let mut targets: Vec<_> = selection.types.iter().copied().map(Target::Type).collect();
        for &actor in
            selection.actors.iter().filter(|&&id| !selection.types.contains(&self.spec(id).actor_type))
        {
            match selection.roaming.get(&actor) {
                None => targets.push(Target::Actor(actor)),
                Some(sets) => targets.extend(sets.iter().map(|&set| self.member(actor, set))),
            }
        }
        targets.sort_unstable();
        targets
    }

    fn member(&self, actor: ActorId, set: SetId) -> Target {
        let founder = self.cluster.dynamic_sets[&set].founders.binary_search(&actor).is_ok();
        Target::While { actor, set, founder }
    }

    /// Those that are there before anyone joins or leaves a set.
    pub(crate) fn at_first<'s>(&'s self, selection: &'s Selection) -> impl Iterator<Item = ActorId> + 's {
        let founds = |actor, &set| matches!(self.member(actor, set), Target::While { founder: true, .. });
        let is_there = move |&actor: &ActorId| {
            selection.roaming.get(&actor).is_none_or(|sets| sets.iter().any(|set| founds(actor, set)))
        };
        selection.actors.iter().copied().filter(is_there)
    }
}

fn ambiguous(value: Value<'_>, name: &str) -> Error {
    let problem = format!("`{name}` names more than one of an actor, a set and an actor type");
    value.error(problem, "rename one of them in the cluster file")
}
