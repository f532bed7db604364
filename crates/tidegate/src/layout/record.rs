//! The shapes of state that a node's data was written under, and the ways in which data can fail to fit.

use std::path::{Path, PathBuf};

use rustc_hash::FxHashSet;
use tidegate_node::Record;
use tidegate_proto::Misfit;

use crate::{Catalogue, actor::Edition};

pub(crate) const SHAPES: &str = "shapes.txt";
const PROGRAM: &str = "last program: ";

/// A node's data does not go with the cluster file or the program.
#[derive(Debug, thiserror::Error, miette::Diagnostic)]
pub enum RecordError {
    /// The file numbers something differently.
    #[error("the cluster file contradicts the data in {}: it was written with `{stored}`, but the file now gives {now}", directory.display())]
    #[diagnostic(help(
        "start with the files that the cluster last ran, and then `apply` the new ones. Or, to start a new cluster \
         with no state, give `data` in the file another directory, and delete any `layouts` beside the keys"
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
        "give it a `kept_by` with the actors that {} lists for it; or rename it, to let it start empty", path.display()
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

impl RecordError {
    pub(super) fn by(self, record: &Record, directory: &Path) -> Self {
        if record.is_verified {
            self
        } else {
            Self::Unverified { path: directory.join(record.name), cause: self.into() }
        }
    }
}

/// What a node's record is to say once it has started.
pub(crate) struct Records {
    shapes: Record,
}

impl Records {
    /// Checks that this app can read the directory's data.
    pub(crate) fn check(shapes: &Record, directory: &Path, app: &Catalogue) -> Result<Self, RecordError> {
        let text = keep_shapes(shapes, directory, app).map_err(|why| why.by(shapes, directory))?;
        Ok(Self { shapes: Record::new(SHAPES, text) })
    }

    /// Whether this is the program that last ran here.
    pub(crate) fn know(&self, digest: u64) -> bool {
        self.shapes.text.lines().any(|stored| stored == format!("{PROGRAM}{digest:016x}"))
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
        Ok(vec![self.shapes])
    }
}

/// Releases before 0.4.0 listed their states here. An actor that has had no turn since still has one of those.
fn keep_shapes(record: &Record, directory: &Path, app: &Catalogue) -> Result<String, RecordError> {
    let mut known = FxHashSet::default();
    for actor in &app.actors {
        for (part, editions) in ["state", "latch"].into_iter().zip(&actor.editions) {
            known.extend(editions.iter().map(|Edition { version, fields, .. }| {
                format!("the {part} of a {}: version {version}, fields {fields:08x}", actor.name)
            }));
        }
    }
    match old_shapes(&record.text).find(|&shape| !known.contains(shape)) {
        Some(shape) => Err(RecordError::Unreadable { directory: directory.into(), shape: shape.into() }),
        None => Ok(record.text.clone()),
    }
}

fn old_shapes(text: &str) -> impl Iterator<Item = &str> {
    text.lines().filter(|line| !line.starts_with(PROGRAM))
}
