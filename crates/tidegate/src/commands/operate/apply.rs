//! `apply`: makes the cluster file and the rules the layout of a serving cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::Duration,
};

use futures_lite::future::block_on;
use miette::{WrapErr, ensure, miette};
use tidegate_node::layout::{Change, Stance, Texts, Version, can_agree};
use tidegate_proto::{NodeId, Phase};

use super::{
    operator::{Operator, OperatorOptions},
    rollout::Rollout,
};
use crate::{
    ClientKey, ClusterFile, Deployment, Error, Layout,
    commands::{
        amending::{names, too_few},
        say,
    },
    secs,
};

#[derive(Debug, clap::Args)]
#[command(
    after_help = "It adds and retires actors, endpoints, sets, nodes and zones, and changes members, rules, \
                        addresses and settings. The nodes finish a change that it has begun, even if it is killed."
)]
pub struct Apply {
    /// The cluster file, in place of --cluster
    #[arg(conflicts_with = "path")]
    file: Option<PathBuf>,
    #[command(flatten)]
    options: OperatorOptions,
    #[command(flatten)]
    manner: Manner,
    /// Call off the change that is under way
    #[arg(long, conflicts_with_all = ["file", "dry_run", "gone"])]
    withdraw: bool,
}

#[derive(Clone, Copy, Debug, Default, clap::Args)]
struct Manner {
    /// Only say what would change, or why it cannot
    #[arg(long)]
    dry_run: bool,
    /// The nodes that the file retires are lost for good, so neither drain them nor wait for their votes
    #[arg(long)]
    gone: bool,
}

type Stances = BTreeMap<NodeId, Stance>;

impl Apply {
    pub(in crate::commands) fn run(self) -> miette::Result<()> {
        if self.withdraw {
            let (layout, key) = self.options.access.load()?;
            return withdraw(&connect(&layout, &key, self.options.patience())?);
        }
        let file = ClusterFile::load(self.file.as_ref().unwrap_or(&self.options.access.cluster.path))?;
        let (texts, key) = (file.parsed_texts()?, self.options.access.key_for(&file)?);
        apply(&file.layout, &texts, &key, self.options.patience(), self.manner)
    }
}

impl Deployment {
    /// Makes this the layout and the rules of the cluster that runs at its addresses, as the `apply` command would. It
    /// needs an operator's key, logs its progress, and blocks for up to `patience` at each step.
    pub fn apply(&self, key: &ClientKey, patience: Duration) -> Result<(), Error> {
        crate::commands::output::logging(|| self.apply_aloud(key, patience)).map_err(|why| {
            let words = why.chain().map(ToString::to_string).chain(why.help().map(|help| help.to_string()));
            Error::Change(Vec::from_iter(words).join(": "))
        })
    }

    pub(in crate::commands) fn apply_aloud(&self, key: &ClientKey, patience: Duration) -> miette::Result<()> {
        let tidegate_node::LayoutSource::Files(texts) = &self.source else {
            return Err(Error::NoPlan.into());
        };
        apply(self.layout(), texts, key, patience, Manner::default())
    }
}

fn connect(layout: &Layout, key: &ClientKey, patience: Duration) -> miette::Result<Operator> {
    ensure!(
        key.grant().operator,
        help = "use `--key` with a key that was issued with `--operator`",
        "this is not an operator's key"
    );
    Operator::connect(&block_on(layout.fetch_running(key))?.at_addresses_of(layout), key.clone(), patience)
}

fn withdraw(operator: &Operator) -> miette::Result<()> {
    let (mut rollout, _) = Rollout::begin(operator)?;
    if rollout.version.head().phase() == Phase::Settled {
        say!("No change is under way.");
        return Ok(());
    } else if rollout.version.former().is_some() {
        rollout.agree(false, |parent| {
            let help = "wait for its end, and then `apply` what you want instead";
            parent.withdrawing().ok_or_else(|| miette!(help = help, "the change is in force already"))
        })?;
    }
    say!("The change is withdrawn.");
    rollout.follow_steps()?;
    rollout.end()
}

fn apply(
    layout: &Layout,
    texts: &Texts,
    key: &ClientKey,
    patience: Duration,
    manner: Manner,
) -> miette::Result<()> {
    let mut operator = connect(layout, key, patience)?;
    let (mut rollout, stances) = Rollout::begin(&operator)?;
    let parent = rollout.version.clone();
    let files = layout.draft_after(&parent, texts).wrap_err("nothing was changed")?;
    ensure!(
        parent.head().phase() == Phase::Settled || !parent.needs_steps_to(&files),
        help = "make yours in the file that `layout` prints once that has ended, or call it off with `apply --withdraw`",
        "nothing was changed, since another change is under way"
    );
    let (changes, number) = (parent.changes_to(&files), parent.id().number);
    if changes.is_empty() {
        say!("Nothing to change: version {number} of the layout says the same.");
        // An earlier run may have ended before its change did.
        return match parent.head().phase() {
            _ if manner.dry_run => Ok(()),
            Phase::Settled => rollout.end(),
            _ => rollout.follow_steps().and_then(|()| rollout.end()),
        };
    }
    say!("Compared with version {number} of the layout, these files would:");
    for change in &changes {
        say!("  {change}");
        change.details.iter().for_each(|detail| say!("    {}", tidegate_node::printable(detail)));
    }
    let leaving = Vec::from_iter(changes.iter().filter_map(|it| it.retires));
    check_nodes(&parent, &files, &changes, key)?;
    check_votes(&parent, &stances, if manner.gone { &leaving } else { &[] })?;

    // A zone that is given up must run until its actors have retired.
    let (target, has_steps) =
        (files.target().ok_or_else(Error::unreadable_layout)?, parent.needs_steps_to(&files));
    let (last, first): (Vec<_>, Vec<_>) =
        leaving.iter().filter(|_| !manner.gone).partition(|&&node| target.shards_near(node).next().is_none());
    let with_nodes = |parent: &Version, staying: &[NodeId]| {
        Ok(parent.with_nodes_of(&files, staying).ok_or_else(Error::unreadable_layout)?)
    };
    let vetters = BTreeSet::from_iter(files.head().in_service().filter(|node| stances.contains_key(node)));
    let keepers = rollout.vet(&with_nodes(&parent, &last)?, vetters.clone())?.keepers();
    let change = |parent: &Version| {
        Ok(parent.changing_to(&files, keepers.clone()).ok_or_else(Error::unreadable_layout)?)
    };
    let whole = with_nodes(&parent, &[]).and_then(|it| if has_steps { change(&it) } else { Ok(it) })?;
    let notes = rollout.vet(&whole, vetters)?.notes;
    if has_steps {
        let mut shards = operator.all_shards();
        shards.retain(|&shard| !(manner.gone && target.is_shard_retired(shard)));
        operator.await_leaders(shards)?;
    }
    let drains = operator.plan_drains(&first)?;
    operator.require_leaders(&drains)?;
    foretell(&parent, &files, &changes, if has_steps { notes } else { Vec::new() });
    if !first.is_empty() {
        say!("Every replica is first moved off {}.", names(parent.head(), &first));
    }
    if !can_agree(files.head(), &stances) {
        say!("After this, no further change can be agreed until more of the nodes run.");
    }
    if manner.dry_run {
        say!("Nothing was changed.");
        return Ok(());
    }

    operator.drain(&drains, &first)?;
    if !parent.changes_to(&with_nodes(&parent, &last)?).is_empty() {
        rollout.agree(manner.gone, |parent| with_nodes(parent, &last))?;
    }
    if has_steps {
        let known = parent.target().map_or(0, |it| it.shards.len());
        let new_shards = target.shards_in_service().filter(|(shard, _)| shard.0 as usize >= known);
        let needed = BTreeSet::from_iter(new_shards.flat_map(|(shard, _)| target.witnesses_of(shard)));
        let unheard = BTreeSet::from_iter(needed.into_iter().filter(|node| !stances.contains_key(node)));
        rollout.await_nodes(&unheard)?;
        rollout.vet(&change(&rollout.version)?, unheard)?;
        rollout.agree(false, change)?;
    }
    // A change that is stuck must not make its own repair look like a failure.
    if has_steps || !last.is_empty() {
        rollout.follow_steps()?;
    }
    if !last.is_empty() {
        rollout.agree(false, |parent| with_nodes(parent, &[]))?;
    }
    rollout.end()
}

/// Says what an operator must know beyond the differences themselves.
fn foretell(parent: &Version, files: &Version, changes: &[Change], mut notes: Vec<String>) {
    let [before, after] = [parent, files].map(|it| it.target().unwrap_or_default().changing_sets);
    let new_sets = after.iter().filter(|(set, _)| !before.contains_key(set));
    notes.extend(new_sets.map(|(_, set)| {
        format!("If its members have trips, the new set {} starts stopped, and needs a resume.", set.name)
    }));
    if parent.head().rules.last() != files.head().rules.last() {
        say!("A new rule starts empty. Where a rule ends, commands that rules had permitted are withdrawn.");
    }
    if changes.iter().any(|it| it.needs_full_stop) {
        say!(
            "Some of those settings take effect at a restart, after which a node serves only with others that have them. So then stop all nodes, and start them again."
        );
    }
    if notes.is_empty() {
        say!("No machine will need a resume.");
    }
    notes.iter().for_each(|note| say!("{}", tidegate_node::printable(note)));
}

fn check_nodes(parent: &Version, files: &Version, changes: &[Change], key: &ClientKey) -> miette::Result<()> {
    let (old, new) = (parent.head(), files.head());
    ensure!(
        old.name == new.name,
        help = "check that this file is meant for these nodes",
        "nothing was changed, since the cluster is named {}",
        old.name
    );
    for node in changes.iter().filter_map(|it| it.moves) {
        let was = &old.nodes[node.0 as usize];
        ensure!(
            new.nodes.iter().any(|it| it.address == was.address)
                || block_on(Layout::fetch_version(&[&was.place()], key, secs(1))).is_err(),
            help = "stop it, apply the file, and start it at its new address",
            "nothing was changed, since {} is running at {}",
            was.spec.name,
            was.place()
        );
    }
    Ok(())
}

fn check_votes(parent: &Version, stances: &Stances, gone: &[NodeId]) -> miette::Result<()> {
    let running = Vec::from_iter(gone.iter().copied().filter(|node| stances.contains_key(node)));
    ensure!(
        running.is_empty(),
        help = "leave `--gone` out",
        "nothing was changed, since {} still answers",
        names(parent.head(), &running)
    );
    let silent = Vec::from_iter(
        parent.head().in_service().filter(|it| !stances.contains_key(it) && !gone.contains(it)),
    );
    if silent.is_empty() || can_agree(parent.head(), stances) {
        Ok(())
    } else {
        Err(too_few(parent.head(), &silent))
    }
}
