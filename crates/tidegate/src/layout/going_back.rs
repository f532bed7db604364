//! Refuses a second upgrade that would retire the nodes on which release 0.6.0 has gone on meanwhile.
//!
//! Their successors would run the shards from the data that was abandoned. One node cannot tell whether the whole
//! cluster went back with it, so it leaves that to the operator.

use std::{fs, path::Path, time::UNIX_EPOCH};

use tidegate_node::{OutsideFiles, layout::Version, read_stored_layout};

use super::RecordError;

/// `newest` is the version that the node would start with.
pub(crate) fn check(
    data: &Path,
    outside: &OutsideFiles,
    newest: Option<&Version>,
) -> Result<(), RecordError> {
    let retired = || {
        has_old_release_run_since(data, outside).filter(|&has_run| has_run)?;
        let own = read_stored_layout(data).ok()?.agreed?;
        let mut pairs = own.head().nodes.iter().zip(&newest?.head().nodes);
        pairs.find(|(own, new)| new.is_retired && !own.is_retired).map(|(own, _)| own.spec.name.clone())
    };
    retired().map_or(Ok(()), |node| Err(RecordError::WentBack { directory: data.into(), node }))
}

/// Whether a release that keeps no token has started on this data since the copy of the layout was written.
fn has_old_release_run_since(data: &Path, outside: &OutsideFiles) -> Option<bool> {
    let started: u128 = fs::read_to_string(data.join("created.txt")).ok()?.trim().parse().ok()?;
    let copy = outside.file("version");
    let copied = fs::metadata(copy.directory.join(copy.name)).ok()?.modified().ok()?;
    Some(!data.join("token.txt").exists() && started > copied.duration_since(UNIX_EPOCH).ok()?.as_nanos())
}
