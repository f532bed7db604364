//! How two versions differ, in plain words.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use tidegate_proto::{ActorId, Cluster, NodeId, Settings};

use crate::{Head, Version};

const NAMED_MAX: usize = 3;
const RUNS_MAX: usize = 8;

/// One difference. It prints as what the later version would do.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    words: String,
    /// They quote the rules file, which not every key may read.
    pub details: Vec<String>,
    /// The node that it retires.
    pub retires: Option<NodeId>,
    /// The node that it gives another address.
    pub moves: Option<NodeId>,
    /// A node takes it when it starts, and then serves only with others that have.
    pub needs_full_stop: bool,
}

impl Change {
    fn new(words: String) -> Self {
        Self { words, details: Vec::new(), retires: None, moves: None, needs_full_stop: false }
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.words)
    }
}

/// The first few, on one line.
pub fn in_brief(items: &[impl ToString]) -> String {
    let (named, rest) = items.split_at(items.len().min(NAMED_MAX));
    let more = if rest.is_empty() { String::new() } else { format!(" and {} more", rest.len()) };
    Vec::from_iter(named.iter().map(ToString::to_string)).join(", ") + &more
}

impl Head {
    /// What `new` says differently of the nodes and the settings.
    pub fn changes_to(&self, new: &Self) -> Vec<Change> {
        let (old, mut changes) = (self, of_nodes(self, new));
        let fixed = settings(&old.settings.with_live(&new.settings));
        let pairs = settings(&old.settings).into_iter().zip(settings(&new.settings)).zip(fixed);
        for (((key, was), (_, is)), (_, taken)) in pairs.filter(|((old, new), _)| old != new) {
            let change = Change::new(format!("change {key} from {was} to {is}"));
            changes.push(Change { needs_full_stop: taken != is, ..change });
        }
        changes
    }
}

impl Version {
    /// All that these files mean differently from this version, once its change has ended. They must be numbered after it.
    pub fn changes_to(&self, files: &Self) -> Vec<Change> {
        let (old, new) = (self.head(), files.head());
        let mut words =
            Vec::from_iter((old.name != new.name).then(|| format!("rename the cluster to {}", new.name)));
        words.extend((old.mtu != new.mtu).then(|| format!("change mtu from {} to {}", old.mtu, new.mtu)));
        if old.parts[0] != new.parts[0] {
            let found = self.target().zip(files.target()).map(|(old, new)| of_actors(&old, &new));
            words.extend(
                found.filter(|it| !it.is_empty()).unwrap_or_else(|| vec!["change the actors".into()]),
            );
        }
        let rules = if old.rules.last() != new.rules.last() { of_rules(self, files) } else { Vec::new() };
        old.changes_to(new).into_iter().chain(words.into_iter().map(Change::new)).chain(rules).collect()
    }
}

fn of_nodes(old: &Head, new: &Head) -> Vec<Change> {
    let numbers =
        |head: &Head| BTreeMap::from_iter(head.entries().map(|(id, it)| (it.spec.name.clone(), id)));
    let (before, after, mut changes) = (numbers(old), numbers(new), Vec::new());
    let gone = Vec::from_iter(before.keys().filter(|name| !after.contains_key(*name)));
    if !gone.is_empty() {
        changes.push(Change::new(format!("leave out node {}", in_brief(&gone))));
    } else if before.iter().any(|(name, id)| after[name] != *id) {
        changes.push(Change::new("list the nodes in another order".into()));
    }
    for (_, entry) in new.entries() {
        let (name, place) = (&entry.spec.name, entry.place());
        let Some(&node) = before.get(name) else {
            let retired = if entry.is_retired { "retired " } else { "" };
            changes.push(Change::new(format!(
                "add {retired}node {name} at {place} to zone {}",
                entry.spec.zone
            )));
            continue;
        };
        let was = &old.nodes[node.0 as usize];
        if was.spec != entry.spec {
            changes.push(Change::new(format!("change the zone or domain of node {name}")));
        }
        if was.place() != place {
            let change = Change::new(format!("move node {name} from {} to {place}", was.place()));
            changes.push(Change { moves: Some(node), ..change });
        }
        match (was.is_retired, entry.is_retired) {
            (false, true) => {
                changes.push(Change { retires: Some(node), ..Change::new(format!("retire node {name}")) })
            }
            (true, false) => changes.push(Change::new(format!("take node {name} back into service"))),
            _ => {}
        }
    }
    changes
}

/// By their keys in the cluster file.
fn settings(settings: &Settings) -> [(&'static str, String); 11] {
    let Settings {
        drift_ppm,
        report_bound,
        settle_within,
        tick,
        takeover_delay,
        planning_workers,
        shard_memory,
        replace_after,
        keep_ids_for,
        keep_records_for,
        shard_records,
    } = settings;
    let time = |span: &tidegate_proto::Span| format!("{:?}", span.to_duration());
    [
        ("drift_ppm", drift_ppm.to_string()),
        ("report_bound", time(report_bound)),
        ("settle_within", time(settle_within)),
        ("tick", time(tick)),
        ("takeover_delay", time(takeover_delay)),
        ("planning_workers", planning_workers.to_string()),
        ("shard_memory_mib", (shard_memory >> 20).to_string()),
        ("replace_after", time(replace_after)),
        ("keep_ids_for", time(keep_ids_for)),
        ("keep_records_for", time(keep_records_for)),
        ("shard_records_mib", (shard_records >> 20).to_string()),
    ]
}

fn of_actors(old: &Cluster, new: &Cluster) -> Vec<String> {
    fn names<'a>(cluster: &'a Cluster, actors: &[ActorId]) -> BTreeSet<&'a String> {
        let name = |id: &ActorId| Some(&cluster.shard(id.shard)?.actors.get(id.slot as usize)?.name);
        actors.iter().filter_map(name).collect()
    }
    let actors = [old, new].map(|cluster| {
        let all = cluster.actors().filter(|&(id, _)| !cluster.is_retired(id));
        all.map(|(id, actor)| (&actor.name, id)).collect()
    });
    let endpoints = [old, new].map(|cluster| {
        cluster.endpoints.iter().filter(|it| !it.shards.is_empty()).map(|spec| (&spec.name, spec)).collect()
    });
    let shards = [old, new].map(|it| BTreeSet::from_iter(it.shards_in_service().map(|(shard, _)| shard.0)));
    let shards = [("start", &shards[1] - &shards[0]), ("retire", &shards[0] - &shards[1])].into_iter();
    let shards = shards.filter(|(_, all)| !all.is_empty());
    let shards = shards.map(|(verb, all)| format!("{verb} shard {}", in_brief(&Vec::from_iter(all))));
    let sets: [BTreeMap<_, _>; 2] = [old, new].map(|cluster| {
        let fixed = cluster.sets.iter().map(|(name, members)| (name, [members, &[][..]]));
        let changing =
            cluster.changing_sets.values().map(|it| (&it.name, [&it.founders, &it.candidates[..]]));
        fixed.chain(changing).map(|(name, lists)| (name, lists.map(|it| names(cluster, it)))).collect()
    });
    let mut words = [
        by_name("actor", "retire", actors),
        shards.collect(),
        by_name("endpoint", "retire", endpoints),
        by_name("set", "remove", sets.each_ref().map(|all| all.keys().map(|&name| (name, ())).collect())),
    ]
    .concat();
    let nobody = Default::default();
    for (set, [is, can]) in &sets[1] {
        let [was, could] = sets[0].get(set).unwrap_or(&nobody);
        for (actors, verb, rest) in [
            (is - was, "put", "in set"),
            (was - is, "take", "out of set"),
            (&(can - could) - is, "let", "join set"),
            (&(could - can) - was, "shut", "out of set"),
        ] {
            words.extend((!actors.is_empty()).then(|| format!("{verb} {} {rest} {set}", in_order(actors))));
        }
    }
    words
}

/// The names on one line, with `crane/9` before `crane/10`, and each long run as `crane/2 to crane/10`.
pub fn in_order<'a>(names: impl IntoIterator<Item = &'a String>) -> String {
    let numbered = |name: &'a String| {
        let stem = name.trim_end_matches(char::is_numeric);
        (stem, name[stem.len()..].parse::<u32>().ok(), name.as_str())
    };
    let names = Vec::from_iter(BTreeSet::from_iter(names.into_iter().map(numbered)));
    let mut runs = names.chunk_by(|a, b| a.0 == b.0 && a.1.zip(b.1).is_some_and(|(a, b)| b - a == 1));
    let named = runs.by_ref().take(RUNS_MAX).map(|run| match run {
        [first, _, _, .., last] => format!("{} to {}", first.2, last.2),
        _ => Vec::from_iter(run.iter().map(|it| it.2)).join(", "),
    });
    let named = Vec::from_iter(named).join(", ");
    match runs.flatten().count() {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}

fn of_rules(old: &Version, new: &Version) -> Vec<Change> {
    let [old, new] = [old, new].map(|version| {
        let texts = version.texts().unwrap_or_default().rules;
        let files = texts.last().into_iter().filter_map(|text| text.parse::<toml::Table>().ok());
        let mut by_name = BTreeMap::<_, Vec<_>>::new();
        for entry in files.filter_map(|file| file.get("synchronizer")?.as_array().cloned()).flatten() {
            let name = entry.get("name").and_then(toml::Value::as_str).unwrap_or_default().to_owned();
            let forms = by_name.entry(name).or_default();
            forms.push(entry);
            forms.dedup();
        }
        by_name
    });
    let named = by_name("synchronizer", "leave out", [&old, &new].map(|all| all.iter().collect()));
    let mut changes = Vec::from_iter(named.into_iter().map(Change::new));
    // The synchronizers that are in both come last.
    let Some(last) = changes.last_mut() else { return vec![Change::new("change the rules".into())] };
    for (name, was, is) in old.iter().filter_map(|(name, was)| Some((name, was, new.get(name)?))) {
        add_edits(name, Some(&was.clone().into()), Some(&is.clone().into()), &mut last.details);
    }
    changes
}

/// Says which keys under `path` differ.
fn add_edits(path: &str, old: Option<&toml::Value>, new: Option<&toml::Value>, edits: &mut Vec<String>) {
    use toml::Value::{Array, Table};
    match (old, new) {
        (Some(Table(old)), Some(Table(new))) => {
            for key in BTreeSet::from_iter(old.keys().chain(new.keys())) {
                add_edits(&format!("{path}.{key}"), old.get(key), new.get(key), edits);
            }
        }
        (Some(Array(old)), Some(Array(new))) if old.iter().chain(new).all(toml::Value::is_table) => {
            let [gone, added] = [(old, new), (new, old)]
                .map(|(own, other)| Vec::from_iter(own.iter().filter(|it| !other.contains(it))));
            for at in 0..gone.len().max(added.len()) {
                add_edits(path, gone.get(at).copied(), added.get(at).copied(), edits);
            }
        }
        (Some(old), Some(new)) if old != new => edits.push(format!("{path}: from {old} to {new}")),
        (Some(old), None) => edits.push(format!("{path}: remove {old}")),
        (None, Some(new)) => edits.push(format!("{path}: add {new}")),
        _ => {}
    }
}

fn by_name<T: PartialEq>(noun: &str, verb: &str, [old, new]: [BTreeMap<&String, T>; 2]) -> Vec<String> {
    let added = Vec::from_iter(new.keys().filter(|name| !old.contains_key(*name)));
    let gone = Vec::from_iter(old.keys().filter(|name| !new.contains_key(*name)));
    let changed =
        Vec::from_iter(new.keys().filter(|name| old.get(*name).is_some_and(|it| *it != new[*name])));
    let kinds = [("add", added), (verb, gone), ("change", changed)].into_iter();
    let words =
        |(verb, names): (_, Vec<&&String>)| format!("{verb} {noun} {}", in_order(names.into_iter().copied()));
    kinds.filter(|(_, names)| !names.is_empty()).map(words).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_run_of_names_is_given_by_its_ends() {
        let names =
            Vec::from_iter([1, 2].into_iter().chain((6..106).rev()).map(|it| format!("carrier/{it}")));
        assert_eq!(in_order(&names), "carrier/1, carrier/2, carrier/6 to carrier/105");
        assert!(in_order(names[2..].iter().step_by(2)).ends_with("carrier/21 and 42 more"));
    }

    #[test]
    fn only_the_keys_that_differ_are_named() {
        let [old, new] = [
            "requires = [{ message = 'go' }, { message = 'lift', within = '150ms' }]",
            "requires = [{ message = 'lift', within = '120ms', once = true }, { message = 'go' }]",
        ]
        .map(|text| toml::Value::Table(text.parse().unwrap()));
        let mut edits = Vec::new();
        add_edits("quay", Some(&old), Some(&new), &mut edits);
        assert_eq!(
            edits,
            ["quay.requires.once: add true", r#"quay.requires.within: from "150ms" to "120ms""#]
        );
    }
}
