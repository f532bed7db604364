//! How a command reads the newest version of the layout, and has the nodes agree on the next.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    thread,
    time::{Duration, Instant},
};

use miette::{bail, ensure};
use tidegate_node::{
    host_now,
    layout::{Amendment, Extent, Head, Lookup, Progress, Stance, Version, Vetting, Wanted, can_agree},
    printable,
};
use tidegate_proto::NodeId;

use super::say;
use crate::{Client, Error, millis, secs};

/// How long it waits before it says for what, and again.
const REMINDER: Duration = secs(2);
const NAMED_MAX: usize = 12;

pub(super) struct Amender<'a> {
    client: &'a Client,
    began: Instant,
    patience: Duration,
    /// Whether a node has a version only once it has taken up its rules.
    pub awaits_rules: bool,
    /// Whether the nodes that a version retires are gone, so that it needs the votes of all the others instead of a majority.
    pub accepts_loss: bool,
    /// When it first knew that a version which it proposed was agreed.
    pub agreed_at: Cell<Option<Instant>>,
}

pub(super) fn names(head: &Head, nodes: &[NodeId]) -> String {
    let (named, rest) = nodes.split_at(nodes.len().min(NAMED_MAX));
    let named = Vec::from_iter(named.iter().map(|node| &*head.nodes[node.0 as usize].spec.name)).join(", ");
    if rest.is_empty() { named } else { format!("{named} and {} more", rest.len()) }
}

impl<'a> Amender<'a> {
    pub(super) fn new(client: &'a Client, patience: Duration) -> Self {
        Self {
            client,
            began: Instant::now(),
            patience,
            awaits_rules: false,
            accepts_loss: false,
            agreed_at: Cell::new(None),
        }
    }

    pub(super) fn extend_patience(&mut self, by: Duration) {
        self.patience += by;
    }

    fn is_late(&self) -> bool {
        self.began.elapsed() >= self.patience
    }

    /// The nodes that answer with no wait for stragglers.
    pub(super) fn promptly_answering(&self) -> Vec<NodeId> {
        let (nodes, began) = (self.client.nodes_in_service(), Instant::now());
        let mut lookup = Lookup::new(nodes.clone(), Wanted::Nothing, Extent::Head, None);
        self.client
            .run_errand(&mut lookup, |it| it.stances().len() == nodes.len() || began.elapsed() > millis(200));
        lookup.stances().keys().copied().collect()
    }

    /// The newest agreed version, and how the nodes that answer stand.
    pub(super) fn newest(&self) -> miette::Result<(Version, BTreeMap<NodeId, Stance>)> {
        loop {
            let (nodes, mut has_said) = (self.client.nodes_in_service(), false);
            let mut lookup = Lookup::new(nodes.clone(), Wanted::Newest, Extent::Whole, None);
            self.client.run_errand(&mut lookup, |it| {
                if !it.has_heard_of_agreed()
                    && self.began.elapsed() > REMINDER
                    && !std::mem::replace(&mut has_said, true)
                {
                    say!("Waiting for the nodes to agree on their first layout.");
                }
                it.found().is_some()
                    || self.client.nodes_in_service() != nodes
                    || self.is_late() && self.began.elapsed() > REMINDER
            });
            match lookup.found() {
                // Nodes that were not asked may have a newer one.
                Some((version, _))
                    if version.head().in_service().any(|it| !nodes.contains(&it)) && !self.is_late() => {}
                // A command that died has left a version open, which the nodes settle by themselves if they are enough.
                Some((version, _))
                    if lookup
                        .stances()
                        .values()
                        .any(|it| it.agreed == Some(version.id()) && it.is_undecided())
                        && can_agree(version.head(), lookup.stances()) =>
                {
                    ensure!(
                        !self.is_late(),
                        help = "run the command again",
                        "the nodes are still voting on another change"
                    );
                    thread::sleep(millis(100));
                }
                Some((version, _)) => return Ok((version.clone(), lookup.stances().clone())),
                None if !self.is_late() => {}
                None if lookup.has_heard_of_agreed() => bail!(
                    help = "start half of the nodes. To read meanwhile, or for `apply --accept-loss`, give `--key` the cluster's key file",
                    "nothing was changed, since too few nodes answer, and those that do give a client key no files"
                ),
                None if lookup.stances().is_empty() => {
                    return Err(Error::unreachable(self.client.refusal()).into());
                }
                None => bail!(
                    help = "they do once most of them have started with the same files, and after `found`; `status` says more",
                    "the nodes have not agreed on a layout yet"
                ),
            }
        }
    }

    /// Fails unless all these nodes can keep it, and would start on it.
    pub(super) fn vet(&self, version: &Version, nodes: BTreeSet<NodeId>) -> miette::Result<()> {
        let mut vetting = Vetting::new(host_now(), version.clone(), nodes);
        self.client.run_errand(&mut vetting, |it| {
            it.objection().is_some() || it.unheard().is_empty() || self.is_late()
        });
        if let Some((node, why)) = vetting.objection() {
            bail!(
                "nothing was changed, since {} refuses it: {}",
                names(version.head(), &[*node]),
                printable(why)
            );
        }
        let unheard = names(version.head(), &vetting.unheard());
        ensure!(unheard.is_empty(), "nothing was changed, since it was not checked by {unheard}");
        Ok(())
    }

    /// Waits until the version is agreed, and on the disks of all nodes that are `awaited`. Gives those that still lack
    /// it, or `None` if another proposal came in between.
    pub(super) fn amend(
        &self,
        parent: &Version,
        version: &Version,
        is_awaited: impl Fn(&NodeId) -> bool,
    ) -> miette::Result<Option<Vec<NodeId>>> {
        let mut amendment = Amendment::new(host_now(), fastrand::u64(..), parent.clone(), version.clone())
            .awaiting_rules(self.awaits_rules)
            .accepting_loss(self.accepts_loss);
        let (number, mut said, mut said_at) = (version.id().number, None, Instant::now());
        self.client.run_errand(&mut amendment, |it| {
            let progress = it.progress();
            if matches!(progress, Progress::Agreed(_)) && self.agreed_at.get().is_none() {
                self.agreed_at.set(Some(Instant::now()));
            }
            let (nodes, what) = match &progress {
                Progress::Asking(nodes) | Progress::Offering(nodes) => {
                    (nodes, "Too few nodes have voted.".into())
                }
                Progress::Agreed(nodes) if nodes.iter().any(&is_awaited) => {
                    (nodes, format!("Version {number} is agreed."))
                }
                Progress::Agreed(_) | Progress::Overtaken => return true,
            };
            if said_at.elapsed() > REMINDER && said.as_ref() != Some(&progress) {
                say!("{what} Waiting for {}.", names(parent.head(), nodes));
                (said, said_at) = (Some(progress), Instant::now());
            }
            self.is_late()
        });
        match amendment.progress() {
            Progress::Agreed(lacking) => Ok(Some(lacking)),
            Progress::Overtaken => {
                ensure!(
                    !self.is_late(),
                    help = "run the command again",
                    "other changes kept coming in between"
                );
                thread::sleep(millis(fastrand::u64(50..500)));
                Ok(None)
            }
            Progress::Asking(silent) => Err(too_few(parent.head(), &silent)),
            Progress::Offering(silent) => bail!(
                help = "run the command again to see which",
                "too few nodes have voted, and the change may or may not be agreed once more answer. It waits for {}",
                names(parent.head(), &silent)
            ),
        }
    }
}

pub(super) fn too_few(head: &Head, silent: &[NodeId]) -> miette::Report {
    miette::miette!(
        help = "a change needs over half of the nodes, and one more while any whose machine has booted has not heard enough others. \
                If they are gone for good, mark them `retired`, and run `apply --accept-loss`",
        "nothing was changed, since too few nodes answer. No vote came from {}",
        names(head, silent)
    )
}

/// What an error says after "nothing was changed", for a command that has changed something.
pub(super) fn reason_of(why: &miette::Report) -> String {
    let why = why.to_string();
    why.split_once(", since ").map_or(&*why, |(_, reason)| reason).into()
}
