//! The numbering and the shapes of state that a node's data was written under.
//!
//! Logs name nodes, shards, actors and endpoints by number. If the cluster file came to number them
//! differently, one crane would wake with another's state.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use rustc_hash::FxHashSet;
use tidegate_proto::{ActorId, Cluster, name_hash, rules::Rules};

use crate::{Catalogue, directory::actors_of};

const HEADER: &str = "layout format: 1";

/// A node's data does not go with the cluster file or the program.
#[derive(Debug, thiserror::Error, miette::Diagnostic)]
pub enum RecordError {
    /// The file numbers something differently.
    #[error("the cluster file contradicts the data in {}: it was written with `{stored}`, but the file now gives {now}", directory.display())]
    #[diagnostic(help(
        "put the earlier entries back as they were, and add new nodes, actors and endpoints at the end of the \
         file; or, to start afresh and lose every actor's state, delete the data directory of every node"
    ))]
    Contradicted {
        /// The node's data.
        directory: PathBuf,
        /// The first fact that no longer holds.
        stored: String,
        /// What the file says instead.
        now: String,
    },
    /// The program cannot read some actors' state.
    #[error("this program cannot read the data in {}, which has `{shape}`", directory.display())]
    #[diagnostic(help(
        "when a state's fields change, raise its version and add a migration from the old one; or run the program \
         that wrote the data; or, to lose every actor's state, delete the data directory of every node"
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
        "give it a `kept_by` with the actors that {} lists for it; or rename it, to let it start empty", path.display()
    ))]
    KeysMoved {
        /// The rule's name.
        rule: String,
        /// The record of where its keys are.
        path: PathBuf,
    },
    /// The record could not be read or written.
    #[error("{}: {cause}", path.display())]
    Io {
        /// The record.
        path: PathBuf,
        /// What failed.
        cause: io::Error,
    },
}

/// Checks that the directory's data can be read under this layout and these rules by this app, and records them.
pub(crate) fn claim(
    directory: &Path,
    cluster: &Cluster,
    app: &Catalogue,
    rules: &Rules,
) -> Result<(), RecordError> {
    let (layout, shapes) = (Record::read(directory, "layout.txt")?, Record::read(directory, "shapes.txt")?);
    let (layout_now, shapes_now) = (extend_layout(&layout, cluster)?, extend_shapes(&shapes, cluster, app)?);
    let keepers = Record::read(directory, "keepers.txt")?;
    let keepers_now = extend_keepers(&keepers, cluster, rules)?;
    keepers.replace(&keepers_now)?;
    layout.replace(&layout_now)?;
    shapes.replace(&shapes_now)
}

fn extend_layout(record: &Record<'_>, cluster: &Cluster) -> Result<String, RecordError> {
    let current = facts(cluster);
    let holding: FxHashSet<_> = current.lines().collect();
    if let Some(broken) = record.text.lines().find(|fact| !holding.contains(fact)) {
        let instead = current.lines().find(|fact| fact.split(':').next() == broken.split(':').next());
        let now = instead.map_or("no such thing".into(), |fact| format!("`{fact}`"));
        return Err(RecordError::Contradicted {
            directory: record.directory.into(),
            stored: broken.into(),
            now,
        });
    }
    Ok(current)
}

/// A shape stays on record, since an actor that has had no turn since still has it.
fn extend_shapes(record: &Record<'_>, cluster: &Cluster, app: &Catalogue) -> Result<String, RecordError> {
    let in_use: FxHashSet<_> = actors_of(cluster).map(|(_, actor)| actor.actor_type.0).collect();
    let actors = app.actors.iter().filter(|actor| actor.spawnable || in_use.contains(&name_hash(actor.name)));
    let lines = |actor: &crate::ActorInfo| {
        [("state", &actor.editions[0]), ("latch", &actor.editions[1])].map(|(part, editions)| {
            let line = |it: &crate::actor::Edition| {
                format!("the {part} of a {}: version {}, fields {:08x}", actor.name, it.version, it.fields)
            };
            editions.iter().map(line).collect::<Vec<_>>()
        })
    };
    let parts: Vec<_> = actors.flat_map(lines).collect();
    let mut shapes: BTreeSet<_> = record.text.lines().collect();
    if let Some(&shape) = shapes.iter().find(|&shape| !parts.iter().flatten().any(|known| known == shape)) {
        return Err(RecordError::Unreadable { directory: record.directory.into(), shape: shape.into() });
    }
    shapes.extend(parts.iter().map(|readable| readable[0].as_str()));
    Ok(shapes.into_iter().flat_map(|shape| [shape, "\n"]).collect())
}

fn extend_keepers(record: &Record<'_>, cluster: &Cluster, rules: &Rules) -> Result<String, RecordError> {
    let name = |id: &ActorId| &cluster.shards[id.shard.0 as usize].actors[id.slot as usize].name;
    let mut text = String::new();
    for (rule, keepers) in rules.keepers() {
        let subject = format!("{rule:?}: ");
        let line = format!("{subject}{:?}", keepers.iter().map(name).collect::<Vec<_>>());
        if record.text.lines().any(|stored| stored.starts_with(&subject) && stored != line) {
            return Err(RecordError::KeysMoved { rule: rule.into(), path: record.path.clone() });
        }
        text += &(line + "\n");
    }
    Ok(text)
}

/// One line for each number, as `subject: meaning`.
fn facts(cluster: &Cluster) -> String {
    let nodes = cluster.nodes.iter().enumerate().map(|(id, node)| format!("node {id}: {}", node.name));
    let shards = cluster.shards.iter().enumerate().map(|(id, shard)| {
        let members = shard.members.map(|node| cluster.nodes[node.0 as usize].name.as_str());
        format!("shard {id}: {:?} on {}", shard.pool, members.join(", "))
    });
    let actors = actors_of(cluster)
        .map(|(id, actor)| format!("shard {} slot {}: {}", id.shard.0, id.slot, actor.name));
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
        .map(|fact| fact + "\n")
        .collect()
}

/// A small text file in a data directory; empty if it is not there yet.
struct Record<'a> {
    directory: &'a Path,
    path: PathBuf,
    text: String,
}

impl<'a> Record<'a> {
    fn read(directory: &'a Path, name: &str) -> Result<Self, RecordError> {
        let path = directory.join(name);
        match fs::read_to_string(&path) {
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(RecordError::Io { path, cause }),
            text => Ok(Self { directory, path, text: text.unwrap_or_default() }),
        }
    }

    fn replace(self, text: &str) -> Result<(), RecordError> {
        if text == self.text {
            return Ok(());
        }
        let write = || {
            fs::create_dir_all(self.directory)?;
            let mut file = tempfile::NamedTempFile::new_in(self.directory)?;
            file.write_all(text.as_bytes())?;
            file.as_file().sync_all()?;
            file.persist(&self.path)?;
            File::open(self.directory)?.sync_all()
        };
        write().map_err(|cause| RecordError::Io { path: self.path, cause })
    }
}
