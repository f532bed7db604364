//! `key rotate`: a new secret for a running cluster.

use std::{
    collections::BTreeSet,
    thread,
    time::{Duration, Instant},
};

use futures_lite::future::block_on;
use miette::{bail, miette};
use tidegate_node::{
    OLD_SECRET_IN_USE,
    link::{ClientKey, NodeKeys, Secret},
};

use super::{ClusterOption, key::change_keys, say};
use crate::{
    Error, Layout, millis,
    observe::{NodeState, Watcher},
    secs,
};

const SPREAD: &str = "Copy the key file to every node and send each a SIGHUP.";
/// Nodes go on naming a client for up to 6 s after it has ended.
const ENDED_CLIENTS_LINGER: Duration = secs(8);

#[derive(Debug, clap::Args)]
pub(super) struct Rotate {
    step: Step,
    /// Retire the old secret even if running clients use it, or no node answers. They are then shut out, stop buttons too
    #[arg(long)]
    force: bool,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Step {
    /// 1. Add a new secret, which nodes accept but do not use yet
    Add,
    /// 2. Use the new secret between nodes and for new client keys
    Switch,
    /// 3. Drop the old secret, and with it every client key that was issued before step 2
    Retire,
}

impl Rotate {
    pub(super) fn run(self, cluster: &ClusterOption) -> miette::Result<()> {
        if matches!(self.step, Step::Retire) && !self.force {
            let file = cluster.load()?;
            let keys = NodeKeys::load(&file.keys).map_err(Error::from)?;
            // Otherwise it is not this step's turn.
            if keys.secrets.len() > 2 {
                await_new_keys(&file.layout, keys.own_client_key("key rotate").map_err(Error::from)?)?;
            }
        }
        let (file, next) = change_keys(cluster, |keys| rotate(&mut keys.secrets, self.step))?;
        say!("Changed {}. {SPREAD}{next}", file.keys.display());
        Ok(())
    }
}

/// Fails unless the running clients have left the old secret, as a button that is shut out stops nothing.
fn await_new_keys(layout: &Layout, key: ClientKey) -> miette::Result<()> {
    let unknown = |why| {
        miette!(
            help = format!("{SPREAD} If the whole cluster is down, give --force"),
            "the nodes do not answer under the new secret, so running clients may still need the old one: {why}"
        )
    };
    // Nodes turn away a cluster file with an edit that is not in force.
    let running = block_on(layout.fetch_running(&key)).map_err(unknown)?;
    let (watcher, began) = (Watcher::start(&running, key)?, Instant::now());
    loop {
        let is_last_look = began.elapsed() >= ENDED_CLIENTS_LINGER;
        let overview = watcher.overview().map_err(unknown)?;
        let in_use = overview.troubles.iter().filter(|it| it.name == OLD_SECRET_IN_USE.name());
        let in_use = BTreeSet::from_iter(in_use.map(|it| &*it.detail));
        if in_use.is_empty() {
            for node in overview.nodes.iter().filter(|it| it.state == NodeState::Silent) {
                say!(
                    "note: {} does not answer. A client that only it could hear needs a new key too",
                    node.name
                );
            }
            return Ok(());
        }
        if is_last_look {
            bail!(
                help = "issue each a new key, and restart it with that. If they are to be shut out, give --force",
                "running clients still have keys of the old secret: {}",
                Vec::from_iter(in_use).join("; ")
            );
        }
        thread::sleep(millis(250));
    }
}

/// The secrets go `[old]`, `[old, new]`, `[new, old, new]`, `[new]`. Repeating the new one marks the
/// third state, so that steps taken out of order cannot drop the wrong secret.
fn rotate(secrets: &mut Vec<Secret>, step: Step) -> miette::Result<&'static str> {
    Ok(match (step, &secrets[..]) {
        (Step::Add, [old]) => {
            secrets.push(old.successor());
            " Then run `key rotate switch`."
        }
        (Step::Switch, [_, new]) => {
            secrets.insert(0, new.clone());
            " Then issue every client a new key, restart it with that, and run `key rotate retire`."
        }
        (Step::Retire, [_, _, _, ..]) => {
            secrets.truncate(1);
            ""
        }
        (_, [_]) => bail!("no rotation is under way; begin one with `key rotate add`"),
        (_, [_, _]) => bail!("the next step is `key rotate switch`"),
        _ => bail!("the next step is `key rotate retire`"),
    })
}
