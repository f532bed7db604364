//! Reads what earlier releases recorded beside a node's data.

use std::path::Path;

use rustc_hash::FxHashSet;
use tidegate_node::{
    Record,
    layout::{Stored, Version},
    read_stored_layout,
};
use tidegate_proto::Manifest;

use super::record::{PROGRAM, RecordError};
use crate::{Catalogue, actor::Edition};

const FILE: &str = "former-layout.txt";

/// The layout on which release 0.6.0 last ran, with a record that keeps it, since a shard may have its first leader long
/// after the upgrade. `None` if 0.6.0 has not run on this data, or its layout is damaged.
pub(crate) fn former_layout(data: &Path) -> Result<Option<(Version, Record)>, tidegate_node::Error> {
    let kept = Record::peek(data, FILE).map_err(|why| tidegate_node::Error::Open(why.into()))?;
    // Every later release writes a token, and does so after its records.
    let stored = match kept.text.is_empty() && !data.join("token.txt").exists() {
        true => Some(read_stored_layout(data)?),
        false => hex::decode(kept.text.trim()).ok().and_then(|bytes| Stored::decode(&bytes)),
    };
    let record = |stored: &Stored| Record::new(FILE, hex::encode(&stored.encode()[..]) + "\n");
    Ok(stored.and_then(|stored| Some((stored.agreed.clone()?, record(&stored)))))
}

/// Releases before 0.4.0 listed their states here. An actor that has had no turn since still has one of those.
pub(super) fn keep_shapes(record: &Record, directory: &Path, app: &Catalogue) -> Result<String, RecordError> {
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

/// The record, with this program under its present digest if an earlier release has named it there.
pub(crate) fn with_present_digest(mut record: Record, program: &Manifest) -> Record {
    let [former, present] =
        [program.former_digest(), program.digest()].map(|it| format!("{PROGRAM}{it:016x}"));
    record.text = record.text.replace(&former, &present);
    record
}

pub(super) fn old_shapes(text: &str) -> impl Iterator<Item = &str> {
    text.lines().filter(|line| !line.starts_with(PROGRAM))
}
