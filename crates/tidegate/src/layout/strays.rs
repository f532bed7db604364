//! Carries the newest layout between nodes that open no session with each other.
//!
//! No node hears a retired one. One that returns with an old disk would therefore go on taking revoked keys, and three
//! with empty disks would run their shard again. They may not know of any node that is now in service, so those call
//! them as clients.
//!
//! Nodes on two sides of a full stop refuse each other. Each then asks the other as a client, so the one that is behind
//! gets the version.

use std::{
    thread,
    time::{Duration, Instant},
};

use futures_lite::future::block_on;
use tidegate_node::{
    LayoutView, host_now,
    layout::{Amendment, Extent, Lookup, Progress, Version, Wanted},
    link::{ClientKey, NodeKeys},
};
use tidegate_proto::NodeId;

use super::{Layout, seeds};
use crate::{Client, Error, client::run_errand, millis, secs};

/// So many nodes call without a pause, since a starting node waits only a second for that.
const STEADY_CALLERS: usize = 2;
const STEADY_CALL_LASTS: Duration = secs(2);
/// In case those are down, the others share further calls, so that there is one about this often.
const CALL_EVERY: Duration = millis(400);
const ANSWER_WITHIN: Duration = millis(250);
const TELL_FOR: Duration = secs(2);
/// While an operator restarts the nodes for a full stop, each of them is refused by some other.
const ASK_EVERY: Duration = secs(2);
const ASK_FOR: Duration = secs(2);

/// Runs until the node has stopped.
pub(crate) fn keep_calling(view: &LayoutView, me: NodeId) {
    while let Some((agreed, keys)) = view.read() {
        let callers = Vec::from_iter(agreed.iter().flat_map(|it| it.head().in_service()));
        let (is_steady, began) = (callers.iter().take(STEADY_CALLERS).any(|&it| it == me), Instant::now());
        let lasts = if is_steady { STEADY_CALL_LASTS } else { ANSWER_WITHIN };
        if let Some(agreed) =
            agreed.filter(|it| callers.contains(&me) && callers.len() < it.head().nodes.len())
            && let Err(why) = call(&agreed, &keys, lasts)
        {
            tracing::debug!(%why, "cannot call the retired nodes");
        }
        thread::sleep(match is_steady {
            true => CALL_EVERY.saturating_sub(began.elapsed()),
            false => CALL_EVERY.mul_f64(callers.len().max(1) as f64 * (0.5 + fastrand::f64())),
        });
    }
}

/// Runs until the node has stopped.
pub(crate) fn keep_asking(view: &LayoutView) {
    while let Some((node, running)) = view.await_estranged() {
        if let Err(why) = ask(view, node, &running) {
            tracing::debug!(%why, "cannot ask a node that has another layout");
        }
        thread::sleep(ASK_EVERY);
    }
}

fn ask(view: &LayoutView, node: NodeId, running: &Version) -> Result<(), Error> {
    let Some((agreed, keys)) = view.read() else { return Ok(()) };
    let Some(entry) =
        agreed.as_ref().unwrap_or(running).head().nodes.get(node.0 as usize).filter(|it| !it.is_retired)
    else {
        return Ok(());
    };
    let (place, own, key) =
        (entry.place(), agreed.as_ref().map(Version::id), &keys.own_client_key("a refused node")?);
    let visitor = seeds::visit(&seeds::parse(&[&place])?, key)?;
    let (mut lookup, began) =
        (Lookup::new(vec![NodeId(0)], Wanted::Nothing, Extent::Head, None), Instant::now());
    block_on(run_errand(&visitor, &mut lookup, |it| !it.stances().is_empty() || began.elapsed() > ASK_FOR));
    drop(visitor);
    if lookup.stances().values().any(|it| it.agreed > own) {
        let (version, _) =
            block_on(Layout::ask_seeds(&[&place], key, Wanted::Serving, ASK_FOR))?.complete(key)?;
        if version.head().name == running.head().name {
            view.offer(version);
        }
    }
    Ok(())
}

fn call(agreed: &Version, keys: &NodeKeys, lasts: Duration) -> Result<(), Error> {
    let key = &keys.own_client_key("a node in service")?;
    let retired = agreed.head().entries().filter(|(_, entry)| entry.is_retired);
    let (nodes, places): (Vec<_>, Vec<_>) = retired.map(|(node, entry)| (node, entry.place())).unzip();
    let visitor = seeds::visit(&seeds::parse(&Vec::from_iter(places.iter().map(String::as_str)))?, key)?;
    let asked = (0..nodes.len() as u32).map(NodeId).collect();
    let (mut lookup, began) = (Lookup::new(asked, Wanted::Nothing, Extent::Head, None), Instant::now());
    block_on(run_errand(&visitor, &mut lookup, |it| {
        it.stances().values().any(|stance| stance.agreed < Some(agreed.id())) || began.elapsed() > lasts
    }));
    drop(visitor);
    let behind = lookup.stances().iter().filter(|(_, stance)| stance.agreed < Some(agreed.id()));
    let told = behind.map(|(at, _)| tell(agreed, nodes[at.0 as usize], &places[at.0 as usize], key));
    // One that fails must not keep the others from being told.
    Vec::from_iter(told).into_iter().collect()
}

fn tell(agreed: &Version, node: NodeId, place: &str, key: &ClientKey) -> Result<(), Error> {
    // Only a client that has a node's own actors may tell it anything.
    let layout = block_on(Layout::ask_seeds(&[place], key, Wanted::Running, ANSWER_WITHIN))?.layout;
    let Some(entry) = agreed.head().nodes.get(node.0 as usize) else { return Ok(()) };
    if layout.name() == agreed.head().name && layout.node(&entry.spec.name)? == node {
        let (mut telling, began) = (Amendment::telling(host_now(), agreed.clone(), node), Instant::now());
        Client::start(&layout, key.clone())?.run_errand(&mut telling, |it| {
            it.progress() == Progress::Agreed(Vec::new()) || began.elapsed() > TELL_FOR
        });
    }
    Ok(())
}
