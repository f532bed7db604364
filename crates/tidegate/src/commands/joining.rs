//! A node with no cluster file has its layout from other nodes, or else from its own last run.

use std::{
    path::Path,
    thread,
    time::{Duration, Instant},
};

use futures_lite::future::block_on;
use tidegate_node::{
    OutsideFiles,
    layout::{Extent, Lookup, Version, Wanted},
    link::{ClientKey, KeyError, NodeKeys},
    read_stored_layout,
};

use crate::{App, Client, Deployment, Error, Layout, layout::seeds, millis, secs};

/// After a full outage the seeds may be down too, and a node that has a layout must not keep its shards waiting.
const PATIENCE_WITH_LAYOUT: Duration = millis(300);
const PATIENCE: Duration = secs(2);
/// A node with an empty directory is in no such hurry, but its seeds may be gone for good.
const TRIES_WITH_COPY: u32 = 4;

/// What a node has from its last run.
pub(super) struct LastLayout {
    version: Version,
    /// Its data directory has no layout.
    is_only_copy: bool,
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
    let inside = read_stored_layout(data)?.agreed;
    let is_only_copy = inside.is_none();
    let Some(known) = inside.or_else(copied) else { return Ok(None) };
    let stored =
        OutsideFiles::new(layouts, &known.head().name, mark, node).read_layout(data, known.head())?;
    Ok(stored.agreed.map(|version| LastLayout { version, is_only_copy }))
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
    let (stored, mut tries) = (last.map(|last| last.version), 0);
    let (seeds, patience) = (seeds::split(seeds), if is_in_hurry { PATIENCE_WITH_LAYOUT } else { PATIENCE });
    seeds::parse(&seeds)?;
    let mut try_seeds = || ask(&seeds, &read_keys()?.own_client_key("a starting node")?, patience);
    let (version, is_agreed) = loop {
        tries += 1;
        match (try_seeds(), &stored) {
            (Ok(found), None) => break found,
            (Ok(found), Some(own)) if found.0.id().number > own.id().number => break found,
            (found, Some(own)) if found.is_ok() || is_in_hurry || tries >= TRIES_WITH_COPY => {
                break (own.clone(), true);
            }
            _ if is_stopped() => return Ok(None),
            (found, _) => {
                let why = found.err().map(|why| why.to_string());
                tracing::warn!(event = "not_ready", why, "waiting for a seed to give it the layout");
                thread::sleep(millis(500));
            }
        }
    };
    Deployment::of_version(Layout::of(&version)?, app, &version, is_agreed).map(Some)
}

/// What a seed runs, and whether that is agreed. Only a client that has the actors may read the files.
fn ask(seeds: &[&str], key: &ClientKey, patience: Duration) -> Result<(Version, bool), Error> {
    let (layout, version) = block_on(Layout::fetch_version(seeds, key, patience))?;
    let (client, began) = (Client::start(&layout, key.clone())?, Instant::now());
    let (nodes, wanted) = (version.head().in_service().collect(), Wanted::Exactly(version.id()));
    let mut lookup = Lookup::new(nodes, wanted, Extent::Whole, Some(version));
    client.run_errand(&mut lookup, |it| {
        it.found().is_some() || !it.is_fetching() && began.elapsed() > PATIENCE
    });
    lookup.found().cloned().ok_or_else(|| Error::unreachable(client.refusal()))
}
