//! A plan for a cluster that has run. Logs and keys name things by number, so each name keeps its number for good.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use tidegate_proto::{ActorId, ChangingSet, Cluster, Phase, Pool, SetId, ShardId, name_hash};

use super::{Builder, Checked, wrong};
use crate::{
    directory::{index_in, type_in},
    layout::{Actors, Node, Plan, plan::Entry},
};

/// The running cluster, by name.
pub(super) struct Parent {
    /// As the plan has them.
    nodes: Vec<Node>,
    /// Those that the plan has yet to list.
    actors: BTreeMap<String, ActorId>,
    pub endpoints: FxHashMap<String, usize>,
    pub keepers: BTreeMap<SetId, Vec<ShardId>>,
}

impl Builder {
    pub(super) fn begin_after(&mut self, parent: &Cluster, plan: &Plan) -> Checked {
        let nodes = plan
            .entries
            .iter()
            .filter_map(|it| if let Entry::Node(node) = it { Some(node.clone()) } else { None });
        let nodes = Vec::from_iter(nodes);
        check_nodes(parent, &nodes)?;
        let cluster = &mut self.cluster;
        (cluster.shards, cluster.changes) = (parent.shards.clone(), parent.changes.clone());
        (cluster.endpoints, cluster.step) = (parent.endpoints.clone(), Phase::Settled.step_near(parent.step));
        cluster.endpoints.iter_mut().for_each(|it| (it.shards, it.actor) = Default::default());
        self.shards = parent.shards_in_service().map(|(id, it)| ((it.members[0], it.pool), id)).collect();
        self.parent = Some(Parent {
            nodes,
            actors: parent.actors().map(|(id, spec)| (spec.name.clone(), id)).collect(),
            endpoints: parent.endpoints.iter().map(|spec| spec.name.clone()).zip(0..).collect(),
            keepers: parent.changing_sets.iter().map(|(&set, spec)| (set, spec.keepers.clone())).collect(),
        });
        Ok(())
    }

    /// Where this actor of the entry lives, unless it is new.
    pub(super) fn place_of_old(
        &mut self,
        name: &str,
        entry: &Actors,
        pool: Pool,
    ) -> Checked<Option<ActorId>> {
        let Some(parent) = &mut self.parent else { return Ok(None) };
        let Some(id) = parent.actors.remove(name) else { return Ok(None) };
        if self.cluster.is_retired(id) && !entry.retired.iter().any(|it| it == name) {
            return Err(wrong(
                "retired",
                format!("{name} has been retired, and its state is gone"),
                "list it in `retired`, and add another",
            ));
        }
        let shard = &self.cluster.shards[id.shard.0 as usize];
        let home = &parent.nodes[shard.members[0].0 as usize];
        let (key, whereabouts) = match (&entry.zone, &entry.node) {
            _ if shard.pool != pool => {
                ("equipment", format!("among the {:?} actors", shard.pool).to_lowercase())
            }
            (Some(zone), _) if *zone != home.zone => ("zone", format!("in zone {}", home.zone)),
            (_, Some(node)) if *node != home.name => ("node", format!("on {}", home.name)),
            _ => return Ok(Some(id)),
        };
        let fix = format!(
            "a type's actors are numbered from the top of the file, so add new ones in or below its last entry. To \
             have another zone's stops reach a {}, change only its sets",
            type_in(name)
        );
        Err(wrong(key, format!("{name} lives {whereabouts}, and its state cannot move"), fix))
    }

    /// The entry's `actors` are numbered from `first`.
    pub(super) fn retire(&mut self, entry: &Actors, first: usize, actors: &[ActorId]) -> Checked {
        for name in &entry.retired {
            let id = (index_in(name) as usize).checked_sub(first).and_then(|at| actors.get(at));
            let Some(&id) = id.filter(|&&id| self.cluster.actor(id).is_some_and(|it| it.name == *name))
            else {
                let fix = format!(
                    "name some of its {} actors, which begin with {}/{first}",
                    actors.len(),
                    entry.actor_type
                );
                return Err(wrong("retired", format!("this entry has no actor {name:?}"), fix));
            };
            self.cluster.changes.retired.entry(id).or_insert(self.cluster.step);
        }
        Ok(())
    }

    /// A retired actor is in no set, and its own endpoints are retired with it.
    pub(super) fn leave_out_retired(&mut self) {
        let shards = Vec::from_iter(self.cluster.shards_in_service().map(|(shard, _)| shard));
        let Cluster { sets, changing_sets, endpoints, changes, .. } = &mut self.cluster;
        let changing = changing_sets.values_mut().flat_map(|it| [&mut it.founders, &mut it.candidates]);
        sets.values_mut()
            .chain(changing)
            .for_each(|list| list.retain(|it| !changes.retired.contains_key(it)));
        for endpoint in endpoints {
            let is_retired = endpoint.actor.take_if(|it| changes.retired.contains_key(it)).is_some();
            endpoint.shards.retain(|shard| !is_retired && shards.binary_search(shard).is_ok());
        }
    }

    pub(super) fn end_after(&mut self, parent: &Cluster) -> Checked {
        // An old file must not pass for an order to destroy what it lacks.
        if let Some(name) = self.parent.iter().flat_map(|it| it.actors.keys()).next() {
            let fix = "start from the file that `layout` prints. An actor that is to go stays, and is named in `retired`";
            return Err(wrong("actors", format!("the file leaves out {name}"), fix));
        }
        for (new, old) in self.cluster.endpoints.iter_mut().zip(&parent.endpoints) {
            new.shards.sort_by_key(|shard| Some(shard) != old.shards.first());
        }
        check_sets(parent, &self.cluster)?;
        check_endpoints(parent, &self.cluster)?;
        check_new_shards(parent, &self.cluster)
    }
}

fn check_nodes(parent: &Cluster, nodes: &[Node]) -> Checked {
    // A zone may be renamed, or joined with another. But any of its nodes may have come to hold a shard of it.
    let mut zones = BTreeMap::new();
    for (at, old) in parent.nodes.iter().enumerate() {
        let Some(new) = nodes.get(at).filter(|it| it.name == old.name) else {
            return Err(wrong(
                "node",
                format!(
                    "the file does not begin with the cluster's nodes: {} is missing or out of order",
                    old.name
                ),
                "start from the file that `layout` prints. New nodes go below the others, and one that is gone stays, \
                 with `retired = true`",
            ));
        };
        let first = zones.entry(&old.zone).or_insert(new);
        if first.zone != new.zone {
            return Err(wrong(
                "node",
                format!(
                    "the file would split a zone, whose shards may be on both {} and {}",
                    first.name, new.name
                ),
                "to move a machine to another zone, retire its node and add it under a new name",
            ));
        }
    }
    Ok(())
}

fn check_sets(parent: &Cluster, cluster: &Cluster) -> Checked {
    for (one, other) in [(parent, cluster), (cluster, parent)] {
        if let Some(name) = one.sets.keys().find(|it| other.changing_sets.contains_key(&SetId(name_hash(it))))
        {
            let problem = format!("the set {name:?} cannot gain or lose `may_join` while senders use it");
            return Err(wrong("set", problem, "add it under another name, or remove it first"));
        }
    }
    for (set, new @ ChangingSet { name, .. }) in &cluster.changing_sets {
        let old = parent.changing_sets.get(set).unwrap_or(new);
        // Keepers are never told of an actor that was a member from the start.
        let is_demoted = |it: &&ActorId| {
            new.founders.binary_search(it).is_err() && new.candidates.binary_search(it).is_ok()
        };
        let (problem, fix) = if old.keepers != new.keepers {
            (
                format!("a new keeper of {name:?} would not know who has joined"),
                "put its `kept_by` back, or leave that out",
            )
        } else if new.keepers.iter().any(|&it| cluster.is_shard_retired(it)) {
            (
                format!("the set {name:?} is kept in a zone that would be retired"),
                "give it a new name, and other keepers",
            )
        } else if let Some(actor) = old.founders.iter().find(is_demoted).and_then(|&it| cluster.actor(it)) {
            (
                format!("{} is a first member of {name:?}, and may still be in it", actor.name),
                "have it leave the set, or take it out of `may_join` too",
            )
        } else {
            continue;
        };
        return Err(wrong("set", problem, fix));
    }
    Ok(())
}

/// An endpoint's first shard decides which gateway it has, and two must never do that at once.
fn check_endpoints(parent: &Cluster, cluster: &Cluster) -> Checked {
    for (new, old) in cluster.endpoints.iter().zip(&parent.endpoints) {
        if new
            .shards
            .first()
            .zip(old.shards.first())
            .is_some_and(|(is, was)| is != was && !cluster.is_shard_retired(*was))
        {
            let problem = format!("the endpoint {:?} would lose the shard that knows its gateway", new.name);
            return Err(wrong(
                "endpoint",
                problem,
                "keep its first sender, or remove it in one change and add it in the next",
            ));
        }
    }
    Ok(())
}

fn check_new_shards(parent: &Cluster, cluster: &Cluster) -> Checked {
    for shard in &cluster.shards[parent.shards.len()..] {
        let name = &shard.actors[0].name;
        if let Some(domain) = cluster.fatal_domain(shard.members) {
            let problem =
                format!("two of the three nodes for {name} would share the failure domain {domain:?}");
            return Err(wrong(
                "actors",
                problem,
                "give its zone nodes in three domains, and list those above it",
            ));
        } else if shard.members.iter().any(|node| cluster.retired.contains(node)) {
            return Err(wrong(
                "actors",
                format!("too few nodes are in service for {name}"),
                "list three above it",
            ));
        }
    }
    Ok(())
}
