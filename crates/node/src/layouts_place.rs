//! Where a node's `layouts/` is, and how its files follow it there from their former place.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use tidegate_store::{DiskError, LayoutsOwner, Writing, is_token_of};

use crate::{
    Error, OutsideFiles,
    device::is_in_memory,
    outside::{COPY, PARKED, TOKEN, VOTE},
};

/// The directory `layouts` beside the first of these files where it would last as long as the data, or else beside the
/// data. Tools for secrets put keys in memory.
pub fn default_layouts<'a>(files: impl IntoIterator<Item = &'a Path>, data_dir: &Path) -> PathBuf {
    let mut places = files.into_iter().map(OutsideFiles::layouts_beside);
    let lasting = places.find(|place| !is_in_memory(place) || is_in_memory(data_dir));
    lasting.unwrap_or_else(|| OutsideFiles::layouts_beside(data_dir))
}

/// Copies a node's files from `former` to `layouts`, if that has no token and `former` has the data's present one. So a
/// node whose `layouts/` is given a new place is not taken for restored, and forgets nothing.
///
/// Gives the former token, which is to be removed once the node runs: it would match a backup from before the move.
pub fn carry_over(
    former: &Path,
    layouts: &Path,
    data_dir: &Path,
    mark: &str,
    node: &str,
) -> Result<Option<PathBuf>, Error> {
    let clusters =
        fs::read_dir(former).into_iter().flatten().flatten().map(|it| PathBuf::from(it.file_name()));
    let token_in = |cluster: &Path| cluster.join(format!("{node}.{TOKEN}"));
    let is_left_behind = |cluster: &PathBuf| {
        !layouts.join(token_in(cluster)).exists() && is_token_of(&former.join(token_in(cluster)), data_dir)
    };
    let Some(cluster) =
        clusters.filter(|it| it.extension().is_some_and(|it| it == mark)).find(is_left_behind)
    else {
        return Ok(None);
    };
    let copy = |name: &PathBuf| -> Result<(), DiskError> {
        let Some(bytes) = LayoutsOwner::read(&former.join(name))? else { return Ok(()) };
        LayoutsOwner::default().keep(&layouts.join(name), &bytes, Writing::Whole)
    };
    // The token is last, so that the next start finishes a move that was cut short.
    let own =
        [COPY, VOTE, PARKED, &format!("{TOKEN}-stop"), TOKEN].map(|it| cluster.join(format!("{node}.{it}")));
    let rotations = OutsideFiles::rotations_in(Path::new(""), mark, node);
    [rotations].iter().chain(&own).try_for_each(copy).map_err(|why| Error::Open(Arc::new(why.into())))?;
    tracing::info!("copied this node's files from {} to {}", former.display(), layouts.display());
    Ok(Some(former.join(token_in(&cluster))))
}
