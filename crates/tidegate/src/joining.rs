//! A node with no cluster file has its layout from other nodes, or else from its own last run.

use std::{
    thread,
    time::{Duration, Instant},
};

use futures_lite::future::block_on;
use tidegate_node::{
    layout::{Extent, Lookup, Version, Wanted},
    link::{ClientKey, NodeKeys},
};
use tidegate_proto::Grant;

use crate::{App, Client, Deployment, Error, Layout, layout::seeds, millis, secs};

/// After a blackout the seeds may be down too, and a node that has a layout must not keep its shards waiting.
const PATIENCE_WITH_LAYOUT: Duration = millis(300);
const PATIENCE: Duration = secs(2);

/// With no layout on its disk it waits for a seed whose layout has this `name`, and gives `None` once it `is_stopped`.
pub(crate) fn fetch(
    name: Option<&str>,
    seeds: &str,
    keys: &NodeKeys,
    stored: Option<Version>,
    app: &App,
    mut is_stopped: impl FnMut() -> bool,
) -> Result<Option<Deployment>, Error> {
    let (seeds, key) = (seeds::split(seeds), keys.issue("a starting node", Grant::everything())?);
    seeds::parse(&seeds)?;
    let (version, is_agreed) = loop {
        match (ask(&seeds, &key, if stored.is_some() { PATIENCE_WITH_LAYOUT } else { PATIENCE }), &stored) {
            (Ok(found), None)
                if found.0.head().nodes.iter().any(|it| name.is_none_or(|own| it.spec.name == own)) =>
            {
                break found;
            }
            (Ok(found), Some(own)) if found.0.id().number > own.id().number => break found,
            (_, Some(own)) => break (own.clone(), true),
            (_, None) if is_stopped() => return Ok(None),
            (Ok(_), None) => {
                tracing::warn!(event = "not_ready", name, "waiting for `apply` to add a node of this name")
            }
            (Err(why), None) => {
                tracing::warn!(event = "not_ready", %why, "waiting for a seed to give it the layout")
            }
        }
        thread::sleep(millis(500));
    };
    Deployment::of_version(app, &version, is_agreed).map(Some)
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
