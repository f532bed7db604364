//! The versions by which a cluster gets from one set of actors and rules to another, [step](Phase) by step.
//!
//! They differ only in their heads until the last, which drops what was before. So a process fetches the actors once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tidegate_proto::{ActorId, Cluster, EndpointId, EndpointSpec, Phase, SetId, ShardId, name_hash};

use crate::{Texts, Version};

impl Version {
    /// The cluster as processes are to have it at this step. `None` if only its head was fetched.
    pub fn cluster(&self) -> Option<Arc<Cluster>> {
        let (mut cluster, phase) =
            (Cluster { step: self.head().step, ..self.target()? }, self.head().phase());
        let Some(former) = self.former() else { return Some(cluster.into()) };
        for (new, old) in cluster.endpoints.iter_mut().zip(former.endpoints) {
            let actor = if new.shards.is_empty() { old.actor } else { new.actor };
            new.shards.retain(|shard| !old.shards.contains(shard));
            *new = EndpointSpec { shards: [&old.shards[..], &new.shards].concat(), actor, ..old };
        }
        if phase != Phase::Activate {
            let sets = std::mem::replace(&mut cluster.sets, former.sets);
            let changing = std::mem::replace(&mut cluster.changing_sets, former.changing_sets);
            if phase == Phase::Fence {
                sets.into_iter().for_each(|(name, new)| unite(cluster.sets.entry(name).or_default(), new));
                for (set, new) in changing {
                    cluster
                        .changing_sets
                        .entry(set)
                        .and_modify(|old| unite(&mut old.candidates, new.candidates));
                }
            }
        }
        Some(cluster.into())
    }

    /// Whether each number in `older` means the same here.
    pub fn keeps_numbers_of(&self, older: &Self) -> bool {
        self.head().has_nodes_of(older.head())
            && (self.head().parts[0] == older.head().parts[0]
                || self.target().zip(older.target()).is_some_and(|(new, old)| new.extends(&old)))
    }

    /// Whether it takes steps to get to these files, which must be numbered after this version.
    pub fn needs_steps_to(&self, files: &Self) -> bool {
        let [old, new] = [self, files].map(|it| (it.head().parts[0], it.head().rules.last()));
        old != new
    }

    /// The first of those steps. No other change may be under way. Shared rules stay with their `keepers`.
    pub fn changing_to(&self, files: &Self, keepers: crate::Keepers) -> Option<Self> {
        let (former, mut target, old, new) = (self.target()?, files.target()?, self.texts()?, files.texts()?);
        note_changes(&former, &mut target);
        let texts = Texts {
            cluster: new.cluster,
            former_cluster: old.cluster,
            rules: [old.rules, new.rules].concat(),
            meanings: [old.meanings, new.meanings].concat(),
            keepers,
        };
        Some(self.next_with(
            Phase::Build,
            &target,
            Some(&former),
            &texts,
            files.head().applied.iter().copied(),
        ))
    }

    /// What follows once every shard has finished this step. `None` if no change is under way.
    pub fn next_step(&self) -> Option<Self> {
        let phase = Some(self.head().phase()).filter(|&it| it != Phase::Settled)?;
        let (target, former, mut texts) = (self.target()?, self.former(), self.texts()?);
        let step = |phase: Phase| phase.step_near(self.head().step);
        // No new shard may run while another, a step behind, takes it to be still being built.
        let needs_fence = target.changes.fences.values().any(|&it| it == step(Phase::Fence))
            || former.as_ref().is_some_and(|it| it.shards.len() < target.shards.len());
        if phase == Phase::Build && needs_fence {
            return Some(self.next(|head| head.step = step(Phase::Fence)));
        } else if phase != Phase::Activate && former.is_some_and(|former| has_leavers(&former, &target)) {
            return Some(self.next(|head| head.step = step(Phase::Activate)));
        }
        (texts.rules, texts.meanings) =
            (Vec::from_iter(texts.rules.pop()), Vec::from_iter(texts.meanings.pop()));
        Some(self.next_with(Phase::Settled, &target, None, &Texts { former_cluster: None, ..texts }, []))
    }

    /// The version that calls the change off. `None` if there is none, or if something of it may have begun to run.
    pub fn withdrawing(&self) -> Option<Self> {
        let former = self.former().filter(|_| self.head().phase() != Phase::Activate)?;
        let (target, mut texts) = (self.target()?, self.texts()?);
        let new_actors = Vec::from_iter(added(&former, &target));
        // A sender may have had a new set, and must not pass for up to date if that comes back with other members.
        let (known, fence) = (lists(&former), Phase::Fence.step_near(former.step));
        let new_sets = Vec::from_iter(lists(&target).into_keys().filter(|set| !known.contains_key(set)));
        let mut back = Cluster { shards: target.shards, ..former };
        if self.head().phase() == Phase::Fence {
            back.changes.fences.extend(new_sets.into_iter().map(|set| (set, fence)));
        }
        for actor in new_actors {
            back.shards[actor.shard.0 as usize].actors[actor.slot as usize].name.clear();
            back.changes.retired.insert(actor, target.step);
        }
        let new_endpoints = target.endpoints.into_iter().skip(back.endpoints.len());
        back.endpoints.extend(new_endpoints.map(|it| EndpointSpec { shards: Vec::new(), actor: None, ..it }));
        (back.changes.added, back.changes.moving) = (target.changes.added, target.changes.moving);
        texts.rules.truncate(1);
        texts.meanings.truncate(1);
        texts.cluster = texts.former_cluster.take();
        // Senders that address the joiners already must first hear that they are none.
        let phase = if self.head().phase() == Phase::Fence { Phase::Activate } else { Phase::Settled };
        Some(self.next_with(phase, &back, None, &texts, []))
    }
}

fn unite(all: &mut Vec<ActorId>, more: Vec<ActorId>) {
    all.extend(more);
    all.sort_unstable();
    all.dedup();
}

fn added<'a>(former: &'a Cluster, target: &'a Cluster) -> impl Iterator<Item = ActorId> + 'a {
    (0..).map(ShardId).zip(&target.shards).flat_map(|(shard, spec)| {
        let known = former.shard(shard).map_or(0, |it| it.actors.len());
        (known..spec.actors.len()).map(move |slot| ActorId { shard, slot: slot as u32 })
    })
}

/// Of each set, those whom a sender may have to address, and its listed members.
fn lists(cluster: &Cluster) -> BTreeMap<SetId, [BTreeSet<ActorId>; 2]> {
    let fixed = cluster.sets.iter().map(|(name, members)| (SetId(name_hash(name)), [members, members]));
    let changing = cluster.changing_sets.iter().map(|(&set, it)| (set, [&it.candidates, &it.founders]));
    fixed.chain(changing).map(|(set, lists)| (set, lists.map(|it| it.iter().copied().collect()))).collect()
}

fn note_changes(former: &Cluster, target: &mut Cluster) {
    let [fence, activation] = [Phase::Fence, Phase::Activate].map(|it| it.step_near(former.step));
    let (before, after, new_actors) = (lists(former), lists(target), Vec::from_iter(added(former, target)));
    let (changes, nobody) = (&mut target.changes, Default::default());
    changes.added.extend(new_actors.into_iter().map(|actor| (actor, activation)));
    for (at, new) in target.endpoints.iter().enumerate() {
        if new.actor.is_some() && new.actor != former.endpoints.get(at).and_then(|old| old.actor) {
            changes.owned.insert(EndpointId(at as u32), Phase::Build.step_near(former.step));
        }
    }
    changes.moving.clear();
    for &set in BTreeSet::from_iter(before.keys().chain(after.keys())) {
        let [[old, old_members], [new, members]] =
            [&before, &after].map(|it| it.get(&set).unwrap_or(&nobody));
        changes.moving.extend(old.symmetric_difference(new).map(|&actor| (set, actor)));
        // No sender has an older list of a set that has never been. One that is removed keeps a fence for its return.
        if before.contains_key(&set) || changes.fences.contains_key(&set) {
            changes.joined.extend(members.difference(old_members).map(|&actor| ((actor, set), activation)));
            if !new.is_subset(old) || !after.contains_key(&set) {
                changes.fences.insert(set, fence);
            }
        }
    }
}

fn has_leavers(former: &Cluster, target: &Cluster) -> bool {
    let before = lists(former);
    let mut endpoints = former.endpoints.iter().zip(&target.endpoints);
    target.changes.retired.len() > former.changes.retired.len()
        || target
            .changes
            .moving
            .iter()
            .any(|(set, actor)| before.get(set).is_some_and(|it| it[0].contains(actor)))
        || endpoints.any(|(old, new)| old.shards.iter().any(|shard| !new.shards.contains(shard)))
}
