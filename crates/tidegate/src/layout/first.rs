//! Checks files that may become a cluster's first version against what its data was written under.
//!
//! Logs name nodes, shards, actors and endpoints by number. If the files numbered them differently, one crane would wake
//! with another's state. Releases up to 0.5.0 had no versions, and kept two records instead, which are only read here.

use std::{collections::BTreeMap, path::Path};

use rustc_hash::FxHashSet;
use tidegate_node::Record;
use tidegate_proto::{ActorId, Cluster, rules::Rules};

use super::RecordError;

const ZONE: &str = "one zone: nodes ";
const HEADER: &str = "layout format: 1";

/// Against the files that the node last ran.
pub(crate) fn check_against(
    earlier: &Cluster,
    directory: &Path,
    cluster: &Cluster,
) -> Result<(), RecordError> {
    check_layout(&facts(earlier), directory, cluster)
}

/// Against the records. Gives the number of shards that they list, if there are any. `read` takes a record's name,
/// and the state version that first had it.
pub(crate) fn check_records(
    read: impl Fn(&'static str, u32) -> Result<Record, tidegate_node::Error>,
    directory: &Path,
    cluster: &Cluster,
    rules: &Rules,
) -> Result<Option<usize>, crate::Error> {
    let (layout, keepers) = (read("layout.txt", 1)?, read("keepers.txt", 4)?);
    check_layout(&layout.text, directory, cluster).map_err(|why| why.by(&layout, directory))?;
    check_keepers(&keepers, directory, cluster, rules).map_err(|why| why.by(&keepers, directory))?;
    let shards =
        (0..cluster.shards.len()).take_while(|shard| layout.text.contains(&format!("\nshard {shard}: ")));
    Ok(layout.text.contains(HEADER).then(|| shards.count()))
}

/// The first version stops no machine, so it must add no actor to those of an earlier release.
pub(crate) fn check_nothing_added(
    layout: &Record,
    directory: &Path,
    cluster: &Cluster,
) -> Result<(), RecordError> {
    let known = FxHashSet::from_iter(layout.text.lines().filter_map(|fact| Some(fact.split_once(": ")?.1)));
    match cluster.actors().find(|(_, actor)| !known.is_empty() && !known.contains(&*actor.name)) {
        Some((_, actor)) => Err(RecordError::Contradicted {
            directory: directory.into(),
            stored: format!("no {}", actor.name),
            now: "one".into(),
        }),
        None => Ok(()),
    }
}

fn check_layout(layout: &str, directory: &Path, cluster: &Cluster) -> Result<(), RecordError> {
    let current = facts(cluster);
    let holding: FxHashSet<_> = current.lines().collect();
    let is_broken = |fact: &&str| !holding.contains(fact) && !fact.starts_with(ZONE);
    if let Some(broken) = layout.lines().find(is_broken) {
        let instead = current.lines().find(|fact| fact.split(':').next() == broken.split(':').next());
        let now = instead.map_or("no such thing".into(), |fact| format!("`{fact}`"));
        return Err(RecordError::Contradicted { directory: directory.into(), stored: broken.into(), now });
    }
    check_zones(layout, directory, cluster)
}

/// A zone may be renamed, or joined with another. But any of its nodes may have come to hold a shard of it.
fn check_zones(layout: &str, directory: &Path, cluster: &Cluster) -> Result<(), RecordError> {
    for numbers in layout.lines().filter_map(|fact| fact.strip_prefix(ZONE)) {
        let mut nodes =
            numbers.split(' ').filter_map(|number| cluster.nodes.get(number.parse::<usize>().ok()?));
        if let Some(first) = nodes.next()
            && let Some(other) = nodes.find(|other| other.zone != first.zone)
        {
            let (node, other) = (first.name.clone(), other.name.clone());
            return Err(RecordError::ZoneSplit { directory: directory.into(), node, other });
        }
    }
    Ok(())
}

fn check_keepers(
    record: &Record,
    directory: &Path,
    cluster: &Cluster,
    rules: &Rules,
) -> Result<(), RecordError> {
    let name = |id: &ActorId| &cluster.shards[id.shard.0 as usize].actors[id.slot as usize].name;
    for (rule, keepers) in rules.keepers() {
        let subject = format!("{rule:?}: ");
        let line = format!("{subject}{:?}", keepers.iter().map(name).collect::<Vec<_>>());
        if record.text.lines().any(|stored| stored.starts_with(&subject) && stored != line) {
            return Err(RecordError::KeysMoved { rule: rule.into(), path: directory.join(record.name) });
        }
    }
    Ok(())
}

/// One line for each number, as `subject: meaning`.
fn facts(cluster: &Cluster) -> String {
    let nodes = cluster.nodes.iter().enumerate().map(|(id, node)| format!("node {id}: {}", node.name));
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    (0..)
        .zip(&cluster.nodes)
        .for_each(|(id, node)| zones.entry(&node.zone).or_default().push(format!("{id}")));
    let zones = zones.into_values().map(|numbers| format!("{ZONE}{}", numbers.join(" ")));
    let shards = cluster.shards.iter().enumerate().map(|(id, shard)| {
        let members = shard.members.map(|node| cluster.nodes[node.0 as usize].name.as_str());
        format!("shard {id}: {:?} on {}", shard.pool, members.join(", "))
    });
    let actors =
        cluster.actors().map(|(id, actor)| format!("shard {} slot {}: {}", id.shard.0, id.slot, actor.name));
    let endpoints =
        cluster.endpoints.iter().enumerate().map(|(id, spec)| format!("endpoint {id}: {}", spec.name));
    // A new keeper would not know who has joined.
    let keepers = cluster.changing_sets.values().map(|spec| {
        let shards: Vec<_> = spec.keepers.iter().map(|shard| shard.0).collect();
        format!("set {}: changes, and is kept by shards {shards:?}", spec.name)
    });
    // Keepers are never told of an actor that was a member from the start.
    let founders = cluster.changing_sets.values().flat_map(|spec| {
        spec.founders
            .iter()
            .map(|id| format!("set {} at shard {} slot {}: a first member", spec.name, id.shard.0, id.slot))
    });
    [HEADER.into()]
        .into_iter()
        .chain(nodes)
        .chain(shards)
        .chain(actors)
        .chain(endpoints)
        .chain(keepers)
        .chain(founders)
        .chain(zones)
        .map(|fact| fact + "\n")
        .collect()
}
