//! How `apply` has its versions agreed, and tells of the steps that the nodes then take.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
    time::{Duration, Instant},
};

use miette::{bail, ensure};
use tidegate_node::layout::{Findings, Stance, Survey, Version, in_brief};
use tidegate_proto::{NodeId, Phase};

use super::operator::Operator;
use crate::{
    Client, Error,
    commands::{
        amending::{Amender, REMINDER, names},
        say,
    },
    millis,
};

pub(super) struct Rollout {
    client: Client,
    patience: Duration,
    /// The newest that it knows to be agreed.
    pub version: Version,
}

impl Rollout {
    /// Also gives how the nodes that answer stand.
    pub(super) fn begin(
        Operator { client, patience, .. }: &Operator,
    ) -> miette::Result<(Self, BTreeMap<NodeId, Stance>)> {
        let (version, stances) = Amender::new(client, *patience).newest()?;
        Ok((Self { client: client.clone(), patience: *patience, version }, stances))
    }

    fn amender(&self) -> Amender<'_> {
        Amender::new(&self.client, self.patience).knowing(self.version.clone())
    }

    pub(super) fn vet(&self, version: &Version, nodes: BTreeSet<NodeId>) -> miette::Result<Findings> {
        self.amender().vet(&self.version, version, nodes)
    }

    /// Has the nodes agree on what `next` makes of the newest version, unless another change has come in between.
    pub(super) fn agree(
        &mut self,
        are_gone: bool,
        next: impl Fn(&Version) -> miette::Result<Version>,
    ) -> miette::Result<()> {
        let (mut amender, mut parent) = (self.amender(), self.version.clone());
        amender.are_gone = are_gone;
        self.version = loop {
            let version = next(&parent)?;
            // No other node will tell one that it is retired.
            let is_leaving =
                |&node: &NodeId| version.head().nodes[node.0 as usize].is_retired && self.client.hears(node);
            if amender.amend(&parent, &version, is_leaving)?.is_some() {
                break version;
            }
            (parent, _) = amender.newest()?;
            if parent.changes_to(&version).is_empty() {
                break parent;
            }
            ensure!(
                parent.changes_to(&self.version).is_empty(),
                help = "see it with `layout`, and make your change in that file",
                "this change was not made, since another was agreed meanwhile"
            );
        };
        Ok(())
    }

    /// A change whose new shards cannot start would keep out every other.
    pub(super) fn await_nodes(&self, nodes: &BTreeSet<NodeId>) -> miette::Result<()> {
        let (began, mut silent) = (Instant::now(), Vec::from_iter(nodes.iter().copied()));
        if !silent.is_empty() {
            say!("The new shards need {}. Start what is not running.", names(self.version.head(), &silent));
        }
        while !silent.is_empty() {
            ensure!(
                began.elapsed() < self.patience,
                help = "start or retire them, and run the command again",
                "no actor or rule was changed, since there is no word from {}",
                names(self.version.head(), &silent)
            );
            let (_, stances) = self.amender().newest()?;
            silent.retain(|node| !stances.contains_key(node));
        }
        Ok(())
    }

    /// Waits until every shard has taken the last step of the change. It tells of each step, also of one that the nodes
    /// have passed between two of its looks.
    pub(super) fn follow_steps(&mut self) -> miette::Result<()> {
        for planned in std::iter::successors(Some(self.version.clone()), Version::next_step) {
            let (step, began) = (planned.head().step, Instant::now());
            let end = planned.target().ok_or_else(Error::unreadable_layout)?.step;
            while self.version.head().step < step {
                ensure!(
                    began.elapsed() < self.patience,
                    help = "the nodes go on by themselves once over half of them run",
                    "too few nodes have voted for the change's next step"
                );
                thread::sleep(millis(50));
                (self.version, _) = self.amender().newest()?;
            }
            if planned.needs_steps_to(&self.version) {
                let or_else =
                    if self.version.head().step > end { ", or another has followed it" } else { "" };
                bail!(
                    help = "`layout` prints the files that are in force",
                    "the change was withdrawn{or_else}"
                );
            }
            match Phase::of(step) {
                Phase::Build => say!("Building: new shards start, and the old rules and the new both hold."),
                Phase::Fence => say!("Fencing: senders are told of the new members."),
                Phase::Activate => say!("Activating: senders are told of the members that leave."),
                Phase::Settled => {}
            }
            if self.version.head().step == step {
                self.await_shards()?;
            }
        }
        Ok(())
    }

    fn await_shards(&self) -> miette::Result<()> {
        let (mut survey, cluster) =
            Survey::new(&self.version).zip(self.version.cluster()).ok_or_else(Error::unreadable_layout)?;
        let awaited = |survey: &Survey| {
            let shards = survey.unfinished().filter_map(|it| Some((it.0, cluster.shard(it)?.members[0])));
            let shards = shards
                .map(|(shard, home)| format!("{shard} in zone {}", cluster.nodes[home.0 as usize].zone));
            let silent =
                Vec::from_iter(self.version.head().in_service().filter(|&node| !self.client.hears(node)));
            let silent = Some(names(self.version.head(), &silent)).filter(|it| !it.is_empty());
            let silent = silent.map(|names| format!(". No word from {names}")).unwrap_or_default();
            format!("shard {}{silent}", in_brief(&Vec::from_iter(shards)))
        };
        let (began, mut said, mut said_at) = (Instant::now(), String::new(), Instant::now());
        self.client.run_errand(&mut survey, |survey| {
            let is_over =
                survey.unfinished().len() == 0 || survey.is_overtaken || began.elapsed() >= self.patience;
            if !is_over && said_at.elapsed() > REMINDER {
                let before = std::mem::replace(&mut said, awaited(survey));
                said_at = Instant::now();
                if before != said {
                    say!("Waiting for {said}.");
                }
            }
            is_over
        });
        if survey.unfinished().len() > 0 && !survey.is_overtaken {
            let or_else =
                self.version.withdrawing().map_or("", |_| ", or call it off with `apply --withdraw`");
            bail!(
                help = format!(
                    "`status` says what it needs. The nodes then go on by themselves. Run the command again to watch{or_else}"
                ),
                "the change is not finished, and waits for {}",
                awaited(&survey)
            );
        }
        Ok(())
    }

    /// Waits until every node that answers has the version on its disk. Others take it later.
    pub(super) fn end(&self) -> miette::Result<()> {
        let (version, hears) = (&self.version, |&node: &NodeId| self.client.hears(node));
        let lacking = self.amender().amend(version, version, hears)?.unwrap_or_default();
        let slow = Vec::from_iter(lacking.iter().copied().filter(hears));
        ensure!(
            slow.is_empty(),
            help = "`status` says why. Run the command again to go on",
            "version {} is not in force yet on {}",
            version.id().number,
            names(version.head(), &slow)
        );
        say!("Version {} of the layout is in force.", version.id().number);
        if !lacking.is_empty() {
            say!(
                "No word from {}. A node takes it as soon as it hears another.",
                names(version.head(), &lacking)
            );
        }
        Ok(())
    }
}
