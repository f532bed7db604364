//! The numbering and the shapes of state that a node's data was written under.
//!
//! Logs name nodes, shards, actors and endpoints by number. If the cluster file came to number them
//! differently, one crane would wake with another's state.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use rustc_hash::FxHashSet;
use tidegate_node::Record;
use tidegate_proto::{ActorId, Cluster, Misfit, NodeId, ShardId, ShardStatus, rules::Rules};

use super::upgrade::{keep_shapes, old_shapes};
use crate::{Catalogue, Error, directory::actors_of};

pub(crate) const LAYOUT: &str = "layout.txt";
const OWNERS: &str = "keepers.txt";
pub(super) const PROGRAM: &str = "last program: ";
const ZONE: &str = "one zone: nodes ";
const HEADER: &str = "layout format: 1";
/// Releases before 0.9.0 put this before the facts of an edit that the nodes had yet to agree on.
const PROPOSED: &str = "proposed: ";

/// A node's data does not go with the cluster file or the program.
#[derive(Debug, thiserror::Error, miette::Diagnostic)]
pub enum RecordError {
    /// The file numbers something differently.
    #[error("the cluster file contradicts the data in {}: it was written with `{stored}`, but the file now gives {now}", directory.display())]
    #[diagnostic(help(
        "put the earlier entries back as they were, and add new nodes, actors and endpoints at the end of the \
         file; `layout` prints the newest. Or, to start a new cluster with no state, give `data` in the \
         file another directory, and delete any `layouts` beside the keys"
    ))]
    Contradicted {
        /// The node's data.
        directory: PathBuf,
        /// The first fact that no longer holds.
        stored: String,
        /// What the file says instead.
        now: String,
    },
    /// The file puts nodes of one zone in two.
    #[error("the cluster file would split a zone: {node} and {other} were in one when the data in {} was written", directory.display())]
    #[diagnostic(help(
        "a shard is looked for only in its zone, and may be on either. Give them the same `zone`, even if one is \
         retired. To move a machine to another zone, retire its node and add it under a new name"
    ))]
    ZoneSplit {
        /// The node's data.
        directory: PathBuf,
        /// One node's name.
        node: String,
        /// The other's.
        other: String,
    },
    /// The program would misread or drop something in the data.
    #[error("this program does not fit the data in {}: {misfit}", directory.display())]
    #[diagnostic(help("no file has been changed, so the program that ran before can be started again"))]
    Misfit {
        /// The node's data.
        directory: PathBuf,
        /// The first thing that does not fit.
        misfit: Misfit,
    },
    /// The program cannot read some state that a release before 0.4.0 saved.
    #[error("this program cannot read the data in {}, which has `{shape}`", directory.display())]
    #[diagnostic(help(
        "when a state's fields change, raise its version and add a migration from the old one; or run the program \
         that wrote the data"
    ))]
    Unreadable {
        /// The node's data.
        directory: PathBuf,
        /// The first shape that the program does not know.
        shape: String,
    },
    /// A shared rule would lose what it remembers.
    #[error("the shared rule {rule} now has other actors, so it would forget all that it remembers")]
    #[diagnostic(help(
        "give it a `kept_by` with the actors that {} lists for it; or rename it, to let it start empty. Make \
         that change with `apply`, under the program that ran before", path.display()
    ))]
    KeysMoved {
        /// The rule's name.
        rule: String,
        /// The record of where its keys are.
        path: PathBuf,
    },
    /// One of the above, by a record that has no checksum.
    #[error("{cause}")]
    #[diagnostic(help(
        "an earlier release wrote {} with no checksum, so first compare it with a healthy node's, and copy that \
         one if they differ. Otherwise {}",
        path.display(), cause.help().map(|help| help.to_string()).unwrap_or_default()
    ))]
    Unverified {
        /// The record.
        path: PathBuf,
        /// What it contradicts.
        cause: Box<RecordError>,
    },
}

/// What a layout that is being checked is to the node.
#[derive(Clone, Copy)]
pub(crate) enum Basis<'a> {
    /// Its own files, while it has no agreed version.
    Files,
    /// An agreed version, which it is to run with the program of this digest.
    Agreed { program: u64 },
    /// One that may come to follow the agreed version with this cluster.
    After(&'a Cluster),
}

/// What a node's records are to say once it has started.
pub(crate) struct Records {
    layout: Record,
    shapes: Record,
    owners: Record,
    /// The shards near this node that were new to its data when their three nodes were retired, one number a line.
    appended: Record,
    /// Releases before 0.6.0 recorded none.
    had_zones: bool,
}

impl Records {
    /// Checks that the directory's data can be read under this layout and these rules by this app. Also gives
    /// the number of shards that it was written under. `read` takes a record's name, and the state version that
    /// first had it.
    pub(crate) fn check(
        read: impl Fn(&'static str, u32) -> Result<Record, tidegate_node::Error>,
        directory: &Path,
        me: NodeId,
        cluster: &Cluster,
        app: &Catalogue,
        rules: &Rules,
        basis: Basis<'_>,
    ) -> Result<(Self, Option<usize>), Error> {
        let (mut layout, shapes, mut owners) = (read(LAYOUT, 1)?, read("shapes.txt", 1)?, read(OWNERS, 4)?);
        // The nodes that agreed have checked each step that this one missed. Only another program can still move keys.
        if matches!(basis, Basis::Agreed { program } if has_last_run(&shapes, program)) {
            owners.text.clear();
        }
        let current = facts(cluster);
        let had_zones = layout.text.contains(ZONE);
        layout.text = binding(&layout.text, &current, basis);
        let renew = |old: &Record, text: Result<String, RecordError>| match text {
            Ok(text) => Ok(Record::new(old.name, text)),
            Err(why) if old.is_verified => Err(why),
            Err(why) => Err(RecordError::Unverified { path: directory.join(old.name), cause: why.into() }),
        };
        let shards = (0..cluster.shards.len()).take_while(|&shard| has_shard(&layout.text, shard));
        let old_shards = layout.text.contains(HEADER).then(|| shards.count());
        // Most nodes have none, so it is never missed.
        let mut appended = read("appended.txt", u32::MAX)?;
        let is_kept = |number: &&str| number.parse().is_ok_and(|shard| has_shard(&layout.text, shard));
        appended.text = appended.text.lines().filter(is_kept).flat_map(|number| [number, "\n"]).collect();
        let is_new = |shard: &ShardId| old_shards.is_some_and(|old| shard.0 as usize >= old);
        for shard in cluster.shards_near(me).filter(is_new).filter(|&it| cluster.has_only_retired(it)) {
            appended.text += &format!("{}\n", shard.0);
        }
        let records = Self {
            had_zones,
            appended: Record::new(appended.name, appended.text),
            layout: renew(
                &layout,
                check_facts(&layout.text, &current, directory, cluster).map(|()| current.clone()),
            )?,
            shapes: renew(&shapes, keep_shapes(&shapes, directory, app))?,
            owners: renew(&owners, extend_owners(&owners, directory, cluster, rules))?,
        };
        if let Basis::After(agreed) = basis {
            check_facts(&facts(agreed), &current, directory, cluster)?;
        }
        Ok((records, old_shards))
    }

    pub(crate) fn appended(&self) -> BTreeSet<ShardId> {
        self.appended.text.lines().filter_map(|number| number.parse().ok()).map(ShardId).collect()
    }

    /// With no zones on record, a split shows only in a seat that is now outside its shard's zones.
    pub(crate) fn check_seats(
        &self,
        directory: &Path,
        cluster: &Cluster,
        shards: &[ShardStatus],
    ) -> Result<(), RecordError> {
        let split = |status: &ShardStatus| {
            let (near, name) = (cluster.nodes_near(status.shard), |id: NodeId| {
                Some(cluster.nodes.get(id.0 as usize)?.name.clone())
            });
            let stray =
                status.members.into_iter().find(|it| !near.contains(it) && !cluster.retired.contains(it))?;
            let (node, other) = (name(cluster.shard(status.shard)?.members[0])?, name(stray)?);
            Some(RecordError::ZoneSplit { directory: directory.into(), node, other })
        };
        shards.iter().filter(|_| !self.had_zones).find_map(split).map_or(Ok(()), Err)
    }

    /// Whether this is the program that last ran here.
    pub(crate) fn know(&self, digest: u64) -> bool {
        has_last_run(&self.shapes, digest)
    }

    /// Refuses a program that does not fit the data, unless it is the one that last ran here. That one could
    /// follow then and still can, and a node that could run must be able to start again.
    pub(crate) fn for_program(
        mut self,
        directory: &Path,
        digest: u64,
        misfit: Option<Misfit>,
    ) -> Result<Vec<Record>, RecordError> {
        if let Some(misfit) = misfit.filter(|_| !self.know(digest)) {
            return Err(RecordError::Misfit { directory: directory.into(), misfit });
        }
        let (line, text) = (format!("{PROGRAM}{digest:016x}"), &mut self.shapes.text);
        *text = old_shapes(text).chain([&line[..]]).flat_map(|line| [line, "\n"]).collect();
        // Before the layout, after which those shards are new no longer.
        let appended = Some(self.appended).filter(|it| !it.text.is_empty());
        Ok(appended.into_iter().chain([self.owners, self.layout, self.shapes]).collect())
    }
}

/// The records for the shards of a backup, which `file` holds. Fails if the `present` cluster or rules contradict those
/// that it was taken under. The caller must examine each shard for this `program`.
#[cfg(feature = "cli")]
pub(crate) fn of_backup(
    file: &Path,
    (cluster, rules): (&Cluster, Option<&Rules>),
    present: (&Cluster, &Rules),
    program: u64,
) -> Result<Vec<Record>, RecordError> {
    let (layout, mut owners) = (Record::new(LAYOUT, facts(cluster)), Record::new(OWNERS, String::new()));
    check_facts(&layout.text, &facts(present.0), file, present.0)?;
    if let Some(rules) = rules {
        owners.text = extend_owners(&owners, file, cluster, rules)?;
        extend_owners(&owners, file, present.0, present.1)?;
    }
    Ok(vec![layout, owners, Record::new("shapes.txt", format!("{PROGRAM}{program:016x}\n"))])
}

/// Records the rules that it takes up.
pub(crate) fn note_owners(directory: &Path, cluster: &Cluster, rules: &Rules) -> Result<(), Error> {
    let text = extend_owners(&Record::new(OWNERS, String::new()), directory, cluster, rules)?;
    rewrite(directory, Record::new(OWNERS, text))
}

/// Records the shards and actors that a running node has been given.
pub(crate) fn note_layout(directory: &Path, cluster: &Cluster) -> Result<(), Error> {
    rewrite(directory, Record::new(LAYOUT, facts(cluster)))
}

fn rewrite(directory: &Path, record: Record) -> Result<(), Error> {
    Ok(record
        .rewrite(directory)
        .map_err(|why| tidegate_node::Error::Open(std::sync::Arc::new(why.into())))?)
}

/// The facts of a record that the `current` ones must not contradict.
///
/// The files that a node first started with may have had spares that were never agreed. So once there is an agreed version,
/// that says which nodes there are, and the record only which are in shards.
fn binding(record: &str, current: &str, basis: Basis<'_>) -> String {
    let current: FxHashSet<_> = current.lines().collect();
    let kept = record.lines().filter_map(|line| match line.strip_prefix(PROPOSED) {
        Some(fact) => current.contains(fact).then_some(fact),
        None => Some(line),
    });
    let binds =
        |fact: &&str| matches!(basis, Basis::Files) || !fact.starts_with("node ") && !fact.starts_with(ZONE);
    kept.filter(binds).flat_map(|fact| [fact, "\n"]).collect()
}

/// `current` has the facts of `cluster`.
fn check_facts(earlier: &str, current: &str, directory: &Path, cluster: &Cluster) -> Result<(), RecordError> {
    let holding: FxHashSet<_> = current.lines().collect();
    let is_broken = |fact: &&str| !holding.contains(fact) && !fact.starts_with(ZONE);
    if let Some(broken) = earlier.lines().find(is_broken) {
        let instead = current.lines().find(|fact| fact.split(':').next() == broken.split(':').next());
        let now = instead.map_or("no such thing".into(), |fact| format!("`{fact}`"));
        return Err(RecordError::Contradicted { directory: directory.into(), stored: broken.into(), now });
    }
    check_zones(earlier, directory, cluster)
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

fn has_shard(layout: &str, shard: usize) -> bool {
    layout.contains(&format!("\nshard {shard}: "))
}

fn has_last_run(shapes: &Record, program: u64) -> bool {
    shapes.text.lines().any(|stored| stored == format!("{PROGRAM}{program:016x}"))
}

fn extend_owners(
    record: &Record,
    directory: &Path,
    cluster: &Cluster,
    rules: &Rules,
) -> Result<String, RecordError> {
    let name = |id: &ActorId| &cluster.shards[id.shard.0 as usize].actors[id.slot as usize].name;
    let mut text = String::new();
    for (rule, owners) in rules.owners() {
        let subject = format!("{rule:?}: ");
        let line = format!("{subject}{:?}", owners.iter().map(name).collect::<Vec<_>>());
        if record.text.lines().any(|stored| stored.starts_with(&subject) && stored != line) {
            return Err(RecordError::KeysMoved { rule: rule.into(), path: directory.join(record.name) });
        }
        text += &(line + "\n");
    }
    Ok(text)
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
    let actors = actors_of(cluster)
        .map(|(id, actor)| format!("shard {} slot {}: {}", id.shard.0, id.slot, actor.name));
    let endpoints =
        cluster.endpoints.iter().enumerate().map(|(id, spec)| format!("endpoint {id}: {}", spec.name));
    // A new owner would not know who has joined.
    let owners = cluster.dynamic_sets.values().map(|spec| {
        let shards: Vec<_> = spec.owners.iter().map(|shard| shard.0).collect();
        format!("set {}: changes, and is kept by shards {shards:?}", spec.name)
    });
    // Owners are never told of an actor that was a member from the start.
    let founders = cluster.dynamic_sets.values().flat_map(|spec| {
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
        .chain(owners)
        .chain(founders)
        .chain(zones)
        .map(|fact| fact + "\n")
        .collect()
}
