//! How two versions differ, in plain words.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use tidegate_proto::{ActorId, Cluster, EndpointId, NodeId, Retirements, Settings};

use crate::{Head, Version};

const NAMED_MAX: usize = 3;

/// One difference. It prints as what the later version would do.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    words: String,
    is_live: bool,
    /// The node that it retires.
    pub retires: Option<NodeId>,
    /// The node that it gives another address.
    pub moves: Option<NodeId>,
    /// It comes with actors on other nodes, which not even a restart can do.
    pub displaces: bool,
}

impl Change {
    fn live(words: String) -> Self {
        Self { words, is_live: true, retires: None, moves: None, displaces: false }
    }

    fn at_restart(words: String) -> Self {
        Self { is_live: false, ..Self::live(words) }
    }

    /// Whether running processes can take it.
    pub fn is_live(&self) -> bool {
        self.is_live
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
            let change = Change::live(format!("change {key} from {was} to {is}"));
            changes.push(Change { is_live: taken == is, ..change });
        }
        changes
    }
}

impl Version {
    /// All that the files of `next` mean differently. Both must have their actors.
    pub fn changes_to(&self, next: &Self) -> Vec<Change> {
        let (old, new) = (self.head(), next.head());
        let (mut changes, mut rest) = (old.changes_to(new), Vec::new());
        rest.extend((old.name != new.name).then(|| format!("rename the cluster to {}", new.name)));
        let mtu =
            || format!("change mtu from {} to {}, for processes that start from seeds", old.mtu, new.mtu);
        changes.extend((old.mtu != new.mtu).then(mtu).map(Change::live));
        let clusters = (old.parts[0] != new.parts[0]).then(|| self.cluster().zip(next.cluster()));
        let displaces = clusters.iter().flatten().any(|(old, new)| displaces(old, new));
        if let Some(clusters) = clusters {
            let found = clusters.map(|(old, new)| of_actors(&old, &new));
            let unnamed = || vec!["number the actors or endpoints anew".into()];
            let found = found.filter(|found| !found.is_empty()).unwrap_or_else(unnamed);
            match next.grown_from(self) {
                Some(Ok(_)) => changes.extend(found.into_iter().map(Change::live)),
                _ => rest.extend(found),
            }
        }
        if old.rules != new.rules {
            changes.extend(of_rules(self, next).into_iter().map(Change::live));
        }
        changes.extend(rest.into_iter().map(|words| Change { displaces, ..Change::at_restart(words) }));
        changes
    }

    /// Those of its synchronizers that no rules file of `other` has in the same form, in words.
    pub fn synchronizers_missing_from(&self, other: &Self) -> Vec<String> {
        let (mut own, theirs) = (self.synchronizers(), other.synchronizers());
        own.retain(|name, forms| {
            !theirs.get(name).is_some_and(|all| forms.iter().all(|it| all.contains(it)))
        });
        own.into_keys().map(|name| format!("synchronizer {name}")).collect()
    }

    /// Whether these files say anything else of trips than `agreed` does.
    pub fn changes_trips_of(&self, agreed: &Self) -> bool {
        let [old, new] = [agreed, self].map(|version| {
            Vec::from_iter(
                version.synchronizers().into_values().flatten().filter(|it| it.get("trips").is_some()),
            )
        });
        old != new
    }

    /// The forms that each name has in its rules files.
    fn synchronizers(&self) -> BTreeMap<String, Vec<toml::Value>> {
        let texts = self.texts().unwrap_or_default().rules;
        let files = texts.iter().filter_map(|text| text.parse::<toml::Table>().ok());
        let mut by_name = BTreeMap::<_, Vec<_>>::new();
        for entry in files.filter_map(|file| file.get("synchronizer")?.as_array().cloned()).flatten() {
            let name = entry.get("name").and_then(toml::Value::as_str).unwrap_or_default().to_owned();
            let forms = by_name.entry(name).or_default();
            forms.push(entry);
            forms.dedup();
        }
        by_name
    }
}

fn of_nodes(old: &Head, new: &Head) -> Vec<Change> {
    let numbers =
        |head: &Head| BTreeMap::from_iter(head.entries().map(|(id, it)| (it.spec.name.clone(), id)));
    let (before, after, mut changes) = (numbers(old), numbers(new), Vec::new());
    let gone = Vec::from_iter(before.keys().filter(|name| !after.contains_key(*name)));
    if !gone.is_empty() {
        changes.push(Change::at_restart(format!("leave out node {}", in_brief(&gone))));
    } else if before.iter().any(|(name, id)| after[name] != *id) {
        changes.push(Change::at_restart("list the nodes in another order".into()));
    }
    for (_, entry) in new.entries() {
        let (name, place) = (&entry.spec.name, entry.place());
        let Some(&node) = before.get(name) else {
            let retired = if entry.is_retired { "retired " } else { "" };
            changes.push(Change::live(format!(
                "add {retired}node {name} at {place} to zone {}",
                entry.spec.zone
            )));
            continue;
        };
        let was = &old.nodes[node.0 as usize];
        if was.spec != entry.spec {
            changes.push(Change::at_restart(format!("change the zone or domain of node {name}")));
        }
        if was.place() != place {
            let change = Change::live(format!("move node {name} from {} to {place}", was.place()));
            changes.push(Change { moves: Some(node), ..change });
        }
        match (was.is_retired, entry.is_retired) {
            (false, true) => {
                changes.push(Change { retires: Some(node), ..Change::live(format!("retire node {name}")) })
            }
            (true, false) => changes.push(Change::live(format!("take node {name} back into service"))),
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
        topic_bytes,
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
        ("keep_ids_for", keep_ids_for.as_ref().map_or("unset".into(), time)),
        ("keep_records_for", time(keep_records_for)),
        ("topic_mib", (topic_bytes >> 20).to_string()),
    ]
}

fn displaces(old: &Cluster, new: &Cluster) -> bool {
    let mut pairs = old.shards.iter().zip(&new.shards);
    pairs.any(|(old, new)| {
        old.members != new.members || old.actors.iter().zip(&new.actors).any(|(a, b)| a != b)
    })
}

fn of_actors(old: &Cluster, new: &Cluster) -> Vec<String> {
    fn names<'a>(cluster: &'a Cluster, actors: &[ActorId]) -> BTreeSet<&'a String> {
        let name = |id: &ActorId| Some(&cluster.shard(id.shard)?.actors.get(id.slot as usize)?.name);
        actors.iter().filter_map(name).collect()
    }
    let actors = [old, new].map(|cluster| {
        let all = cluster.shards.iter().flat_map(|shard| shard.actors.iter().map(move |it| (it, shard)));
        all.map(|(actor, shard)| (&actor.name, (shard.pool, shard.members))).collect()
    });
    let endpoints = [old, new].map(|it| it.endpoints.iter().map(|spec| (&spec.name, spec)).collect());
    let sets = [old, new].map(|cluster| {
        let fixed = cluster.sets.iter().map(|(name, members)| (name, (names(cluster, members), None)));
        let dynamic = cluster.dynamic_sets.values().map(|set| {
            (&set.name, (names(cluster, &set.founders), Some((names(cluster, &set.candidates), &set.owners))))
        });
        fixed.chain(dynamic).collect()
    });
    let retired = [old, new].map(|cluster| {
        let endpoint = |id: &EndpointId| &cluster.endpoints[id.0 as usize].name;
        let Retirements { actors, endpoints, .. } = &cluster.retirements;
        [names(cluster, &Vec::from_iter(actors.iter().copied())), endpoints.iter().map(endpoint).collect()]
    });
    let mut lists = Vec::new();
    for (verb, one, other) in [("retire", new, old), ("take back", old, new)] {
        let zones = one.retirements.zones.iter().filter(|it| !other.retirements.zones.contains_key(it.0));
        lists.extend(zones.map(|(zone, heir)| (format!("{verb} zone {zone}, as part of"), [heir].into())));
    }
    for (noun, (was, is)) in ["actor", "endpoint"].into_iter().zip(retired[0].iter().zip(&retired[1])) {
        lists.extend([(format!("retire {noun}"), is - was), (format!("take back {noun}"), was - is)]);
    }
    for (set, was, is) in old.sets.iter().filter_map(|(set, was)| Some((set, was, new.sets.get(set)?))) {
        let (was, is) = (names(old, was), names(new, is));
        let mut joiners = &is - &was;
        joiners.retain(|it| BTreeMap::contains_key(&actors[0], it));
        lists.extend([
            (format!("take out of set {set}:"), &was - &is),
            (format!("put in set {set}:"), joiners),
        ]);
    }
    let lists = lists.into_iter().filter(|(_, names)| !names.is_empty());
    let lists = lists.map(|(words, names)| format!("{words} {}", in_brief(&Vec::from_iter(names)))).collect();
    [
        by_name("actor", "move", actors),
        by_name("endpoint", "change", endpoints),
        by_name("set", "change", sets),
        lists,
    ]
    .concat()
}

fn of_rules(old: &Version, new: &Version) -> Vec<String> {
    let [old, new] = [old, new].map(Version::synchronizers);
    let named = by_name("synchronizer", "change", [&old, &new].map(|all| all.iter().collect()));
    if named.is_empty() { vec!["change the rules".into()] } else { named }
}

fn by_name<T: PartialEq>(noun: &str, verb: &str, [old, new]: [BTreeMap<&String, T>; 2]) -> Vec<String> {
    let added = Vec::from_iter(new.keys().filter(|name| !old.contains_key(*name)));
    let gone = Vec::from_iter(old.keys().filter(|name| !new.contains_key(*name)));
    let changed =
        Vec::from_iter(new.keys().filter(|name| old.get(*name).is_some_and(|it| *it != new[*name])));
    let kinds = [("add", added), ("leave out", gone), (verb, changed)].into_iter();
    let words = |(verb, names): (_, Vec<_>)| format!("{verb} {noun} {}", in_brief(&names));
    kinds.filter(|(_, names)| !names.is_empty()).map(words).collect()
}
