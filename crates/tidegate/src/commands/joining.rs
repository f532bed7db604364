//! A starting node asks others for the layout, if it has no cluster file or may have missed a version.

use std::{path::Path, thread, time::Duration};

use futures_lite::future::block_on;
use tidegate_node::{
    OutsideFiles,
    layout::{Version, VersionId, Wanted},
    link::{ClientKey, KeyError, NodeKeys, RestoreId},
    read_stored_layout, settled_restore_of,
};

use crate::{App, ClusterFile, Deployment, Error, Layout, layout::seeds, millis, secs};

/// After a full outage the seeds may be down too, and a node that has a layout must not keep its shards waiting.
const PATIENCE_WITH_LAYOUT: Duration = millis(300);
const PATIENCE: Duration = secs(2);
/// A node with an empty directory is in no such hurry, but its seeds may be gone for good.
const TRIES_WITH_COPY: u32 = 4;
/// Of the addresses in a cluster file.
const SEEDS_MAX: usize = 8;

/// What a node has from its last run.
pub(super) struct LastLayout {
    version: Version,
    /// Its data directory has no layout.
    is_only_copy: bool,
    /// The one that its data directory is from, unless that is new.
    restore: Option<RestoreId>,
}

impl LastLayout {
    /// `given` is what its files or its seeds say.
    fn read(data: &Path, outside: &OutsideFiles, given: &Version) -> Result<Option<Self>, Error> {
        let (is_only_copy, restore) = (read_stored_layout(data)?.agreed.is_none(), settled_restore_of(data));
        Ok(outside.read_layout(data, given.head())?.agreed.map(|version| Self {
            version,
            is_only_copy,
            restore,
        }))
    }

    /// A new directory joins the cluster that answers, whichever cluster has left a copy on its host.
    fn gives_way_to(&self, other: VersionId) -> bool {
        let own = self.version.id();
        match self.restore {
            Some(restore) => other > own && other.line.restore <= restore,
            None => other > own || other.line.restore < own.line.restore,
        }
    }
}

/// The layout of the node's last run. If its data has none, only the seeds say which cluster's copy is its own.
pub(super) fn last_layout(
    seeds: &str,
    data: &Path,
    layouts: &Path,
    mark: &str,
    node: &str,
) -> Result<Option<LastLayout>, Error> {
    let has_seed = |copy: &Version| seeds::split(seeds).into_iter().any(|seed| copy.head().has_place(seed));
    let copied = || OutsideFiles::copies_of(layouts, mark, node).into_iter().find(has_seed);
    let Some(known) = read_stored_layout(data)?.agreed.or_else(copied) else { return Ok(None) };
    LastLayout::read(data, &OutsideFiles::new(layouts, &known.head().name, mark, node), &known)
}

/// What a node with this file is to start with. Once it has an agreed version, the file only says whom to ask for a newer.
pub(super) fn with_file(
    file: &ClusterFile,
    node: &str,
    data: &Path,
    outside: &OutsideFiles,
    keys: &NodeKeys,
    app: &App,
) -> Result<Deployment, Error> {
    let files = file.draft()?;
    let Some(last) = LastLayout::read(data, outside, &files)? else {
        return Deployment::from_file(file, app);
    };
    let others = files.head().nodes.iter().filter(|it| !it.is_retired && it.spec.name != node);
    let places = fastrand::choose_multiple(others.map(|it| it.place()), SEEDS_MAX);
    let seeds = Vec::from_iter(places.iter().map(String::as_str));
    // A running node takes most versions from the others, so it spares the wait unless there is a sign that it has missed one.
    let may_lag = last.is_only_copy
        || last.version.id().line.is_inherited()
        || last.version.head().intent() != files.head().intent();
    let key = keys.own_client_key("a starting node")?;
    let found = (may_lag && !seeds.is_empty()).then(|| ask(&seeds, &key, PATIENCE_WITH_LAYOUT, Some(&last)));
    let version = found.and_then(Result::ok).flatten().map_or(last.version, |(version, _)| version);
    Deployment::of_agreed(&file.layout, app, &version, Some(files))
}

/// With no layout on its disk it waits for a seed, and gives `None` once it `is_stopped`. It reads the keys for each
/// try, since they may be mended or rotated meanwhile.
pub(super) fn fetch(
    seeds: &str,
    mut read_keys: impl FnMut() -> Result<NodeKeys, KeyError>,
    last: Option<LastLayout>,
    app: &App,
    mut is_stopped: impl FnMut() -> bool,
) -> Result<Option<Deployment>, Error> {
    let is_in_hurry = last.as_ref().is_some_and(|last| !last.is_only_copy);
    let (seeds, patience) = (seeds::split(seeds), if is_in_hurry { PATIENCE_WITH_LAYOUT } else { PATIENCE });
    seeds::parse(&seeds)?;
    let mut try_seeds =
        || ask(&seeds, &read_keys()?.own_client_key("a starting node")?, patience, last.as_ref());
    let mut tries = 0;
    let (version, is_agreed) = loop {
        tries += 1;
        match (try_seeds(), &last) {
            (Ok(Some(found)), _) => break found,
            (found, Some(own)) if found.is_ok() || is_in_hurry || tries >= TRIES_WITH_COPY => {
                break (own.version.clone(), true);
            }
            _ if is_stopped() => return Ok(None),
            (found, _) => {
                let why = found.err().map(|why| why.to_string());
                tracing::warn!(event = "not_ready", why, "waiting for a seed to give it the layout");
                thread::sleep(millis(500));
            }
        }
    };
    let layout = Layout::of(&version)?;
    Ok(Some(match is_agreed {
        true => Deployment::of_agreed(&layout, app, &version, None)?,
        false => Deployment::of_version(layout, app, &version, false)?,
    }))
}

/// A seed's agreed version, or `None` if the node's `last` stands. A node that has none takes part in a founding, with the
/// files of a seed, which are not agreed.
fn ask(
    seeds: &[&str],
    key: &ClientKey,
    patience: Duration,
    last: Option<&LastLayout>,
) -> Result<Option<(Version, bool)>, Error> {
    let fetched = match last {
        Some(_) => block_on(Layout::ask_seeds(seeds, key, Wanted::Serving, patience))?,
        None => block_on(Layout::fetch_even_unagreed(seeds, key, patience))?,
    };
    last.is_none_or(|last| last.gives_way_to(fetched.newest())).then(|| fetched.complete(key)).transpose()
}
