//! `apply`: makes the cluster file the next version of the layout.

use std::{collections::BTreeMap, path::PathBuf, time::Instant};

use futures_lite::future::block_on;
use miette::ensure;
use tidegate_node::layout::{Stance, Version, can_agree, in_brief};
use tidegate_proto::{NodeId, Order, Seating, ShardId};

use super::{
    adding, disruptive, obstacles,
    operator::{Operator, OperatorOptions},
};
use crate::commands::{
    amending::{Amender, names, reason_of},
    say,
    seen::SeenFile,
};
use crate::{ClusterFile, Error};

#[derive(Debug, clap::Args)]
#[command(
    after_help = "It adds and retires actors, sets, endpoints, nodes and zones, moves actors between fixed sets, and changes the rules, addresses, replace_after, takeover_delay, \
                        shard_memory_mib, keep_ids_for, keep_records_for and topic_mib. \
                        Most other changes need --full-stop."
)]
pub struct Apply {
    /// The cluster file, in place of --cluster
    #[arg(conflicts_with = "path")]
    file: Option<PathBuf>,
    #[command(flatten)]
    options: OperatorOptions,
    /// Only say what would change, or why it cannot
    #[arg(long)]
    dry_run: bool,
    /// The version that these files were made from. They may then undo any of it, and are refused if another is in force
    #[arg(long, value_name = "VERSION")]
    base: Option<u32>,
    /// Make a change that running nodes cannot take. Every node then serves nothing until it is restarted
    #[arg(long)]
    full_stop: bool,
    /// Retire nodes that are gone for good, although too few are left for a vote. Nothing is moved off them
    #[arg(long, conflicts_with = "full_stop")]
    accept_loss: bool,
}

pub(super) type Stances = BTreeMap<NodeId, Stance>;

impl Apply {
    pub(in crate::commands) fn run(self) -> miette::Result<()> {
        let path = self.file.as_ref().unwrap_or(&self.options.access.cluster.path);
        let (file, seen) = (ClusterFile::load(path)?, SeenFile::beside(path));
        let (files, key) = (file.draft()?, self.options.access.key_for(&file)?);
        ensure!(
            key.grant().operator,
            help = "use `--key` with a key that was issued with `--operator`",
            "this is not an operator's key"
        );
        let mut operator = self.options.connect_to(&block_on(file.layout.fetch_running(&key))?, key)?;
        let (client, patience) = (operator.client.clone(), operator.patience);
        let (parent, stances) = Amender::new(&client, patience).newest()?;
        file.layout.check_zone_spelling(Some(parent.head())).map_err(Error::from)?;
        let (changes, number) = (parent.changes_to(&files), parent.id().number);
        let note_files = || {
            seen.add(|seen| {
                seen.note_cluster_file(&files);
                (0..files.head().rules.len()).for_each(|file| seen.note_rules(&files, file));
            })
        };
        if changes.is_empty() {
            say!("Nothing to change: version {number} of the layout says the same.");
            if self.dry_run {
                return Ok(());
            }
            note_files();
            // An earlier run may have ended before every node had it.
            if stances.values().any(|it| it.agreed == Some(parent.id()) && !it.runs_agreed()) {
                return disruptive::conclude_full_stop(&operator, &parent, &parent);
            }
            return carry_out(&mut operator, parent, &[], &[], &[]);
        }
        say!("Compared with version {number} of the layout, these files would:");
        changes
            .iter()
            .for_each(|it| say!("  {it}{}", if it.is_live() { "" } else { " (needs a full stop)" }));
        obstacles::check_possible(&parent, &files, &changes)?;
        obstacles::check_seen(&parent, &files, self.base, &seen.read())?;
        obstacles::check_moves(&parent, &files, &changes, &stances, &client.layout())?;
        let leaving = Vec::from_iter(changes.iter().filter_map(|it| it.retires));
        let goes_ahead = || {
            if self.dry_run {
                say!("Nothing was changed.")
            } else {
                note_files()
            }
            !self.dry_run
        };
        if self.accept_loss {
            let version = disruptive::plan_loss(&operator, &parent, &files, &leaving, &stances)?;
            return if goes_ahead() { disruptive::accept_loss(&operator, &parent, &version) } else { Ok(()) };
        }
        obstacles::check_votes(&parent, &stances)?;
        if self.full_stop {
            let (version, movers) = disruptive::plan_full_stop(&operator, &parent, &files, &stances)?;
            let drains = plan_drains(&mut operator, &parent, &files, &leaving)?;
            if goes_ahead() {
                adding::pin(&operator, movers, number)?;
                vacate(&mut operator, &drains, &parent, &files)?;
                disruptive::conclude_full_stop(&operator, &parent, &version)?;
            }
            return Ok(());
        }
        obstacles::check_live(&Amender::new(&client, patience), &parent, &files, &changes, &stances)?;
        let steps = files.steps_from(&parent).ok_or_else(Error::unreadable_layout)?;
        ensure!(
            steps.len() == 1 || can_agree(files.head(), &stances),
            help = "apply the rules and the nodes one after the other",
            "nothing was changed, since new rules take two votes, and too few of this file's nodes run for the second"
        );
        let in_service = || files.head().in_service().filter(|node| stances.contains_key(node)).collect();
        let first = steps[0].applied_to(&parent);
        let changes_actors =
            first.head().growth().is_building() && first.head().growth() != parent.head().growth();
        let clusters = parent.cluster().zip(first.cluster()).filter(|_| changes_actors);
        ensure!(
            !parent.head().growth().is_building()
                || clusters.as_ref().is_none_or(|(old, new)| old.retirements.zones != new.retirements.zones),
            help = "start the nodes that it waits for, or retire their zone",
            "nothing was changed, since the last change of actors or sets has not finished"
        );
        // An addition is compiled beside the actors from before it, which only its versions know.
        let vetted = if changes_actors {
            first.second_step().into_iter().chain([first]).collect()
        } else {
            Vec::from_iter(steps.iter().rev().cloned())
        };
        vetted.iter().try_for_each(|step| Amender::new(&client, patience).vet(step, in_service()))?;
        let (mut moves, mut adds, mut touched) = (false, false, Vec::new());
        if let Some((old, new)) = &clusters {
            touched = adding::touched_shards(old, new);
            operator.survey(&touched)?;
            operator.require_leaders(&touched)?;
            adding::require_parked(&operator, &new.growth.to_be_parked())?;
            moves = new.moves().next().is_some();
            adds = new
                .before_building()
                .is_some_and(|it| it.shards != new.shards || it.dynamic_sets.len() != new.dynamic_sets.len());
        }
        if parent.head().rules != files.head().rules {
            let shards = Vec::from_iter((0..operator.layout.cluster().shards.len() as u32).map(ShardId));
            operator.survey(&shards)?;
            operator.require_leaders(&shards)?;
            say!(
                "A new rule starts empty. Where a rule ends, commands that rules had permitted are withdrawn."
            );
        }
        let drains = plan_drains(&mut operator, &parent, &files, &leaving)?;
        if !can_agree(files.head(), &stances) {
            say!("After this, no further change can be agreed until more of the nodes run.");
        }
        if files.changes_trips_of(&parent) && !file.layout.cluster().dynamic_sets.is_empty() {
            say!("The trips change, which can stop a dynamic set. Its machines then need the set's resume.");
        } else if adds {
            say!("New machines start stopped, and so does a new dynamic set. They need a resume.");
        } else if self.dry_run && !moves {
            say!("No machine would need a resume.");
        }
        if moves {
            say!("Machines that move stay parked. They need `unpark`, and then a resume.");
        }
        if goes_ahead() { carry_out(&mut operator, parent, &steps, &drains, &touched) } else { Ok(()) }
    }
}

/// The shards that must move off the nodes that are `leaving`.
fn plan_drains(
    operator: &mut Operator,
    parent: &Version,
    files: &Version,
    leaving: &[NodeId],
) -> miette::Result<Vec<ShardId>> {
    if leaving.is_empty() {
        return Ok(Vec::new());
    }
    ensure!(
        parent
            .cluster()
            .zip(files.cluster())
            .is_none_or(|(old, new)| old.retirements.zones == new.retirements.zones),
        help = "apply the zone's `[[retired]]` entry first, and then mark its nodes",
        "nothing was changed, since shards can move to another zone only once their own has retired"
    );
    let drains = operator.plan_drains(leaving)?;
    operator.require_leaders(&drains)?;
    say!("Every replica is first moved off {}.", names(parent.head(), leaving));
    Ok(drains)
}

/// Each step waits until every node that answers has the one before in force. Others take only the newest, later.
fn carry_out(
    operator: &mut Operator,
    mut version: Version,
    steps: &[Version],
    drains: &[ShardId],
    touched: &[ShardId],
) -> miette::Result<()> {
    let (client, patience, first) = (&operator.client.clone(), operator.patience, version.clone());
    let mut amender = Amender::new(client, patience);
    let changes_rules = steps.last().is_none_or(|last| last.head().rules != version.head().rules);
    let adds =
        steps.first().is_some_and(|it| it.applied_to(&version).head().growth() != version.head().growth());
    amender.awaits_rules = changes_rules || adds;
    let settle = |amender: &Amender<'_>, version: &Version| {
        let lacking = amender.amend(version, version, |&node| client.hears(node))?.unwrap_or_default();
        let slow = Vec::from_iter(lacking.iter().copied().filter(|&node| client.hears(node)));
        ensure!(
            slow.is_empty(),
            help = "`status` says why. Run the command again to go on",
            "version {} is not in force yet on {}",
            version.id().number,
            names(version.head(), &slow)
        );
        Ok(lacking)
    };
    for step in steps {
        let mut take_step = || {
            // Going back to the old rules must not wait for a node that cannot take the new ones.
            if amender.awaits_rules && !version.head().rules.starts_with(&step.head().rules) {
                adding::await_new_shards(operator, &version)?;
                settle(&amender, &version)?;
            }
            if version.head().rules.len() > step.head().rules.len() {
                say!("Under version {}, the old rules and the new both hold.", version.id().number);
            }
            agree(operator, drains, &mut amender, version.clone(), step)
        };
        version = take_step()
            .map_err(|why| if version.id() == first.id() { why } else { half_done(&version, &why) })?;
    }
    while amender.awaits_rules && version.head().growth().is_building() {
        adding::await_new_shards(operator, &version)?;
        settle(&amender, &version)?;
        let next = version.second_step().ok_or_else(Error::unreadable_layout)?;
        version =
            if amender.amend(&version, &next, |_| false)?.is_some() { next } else { amender.newest()?.0 };
    }
    let lacking = settle(&amender, &version)?;
    let concerns_all = changes_rules && !steps.is_empty()
        || steps.is_empty() && version.id() == first.id()
        || version.head().settings != first.head().settings;
    if concerns_all || !touched.is_empty() {
        let mut shards = operator.shards_left_to(&lacking)?;
        shards.retain(|shard| concerns_all || touched.contains(shard));
        ensure!(
            shards.is_empty(),
            help = "they take it as soon as they hear another node. Run the command again to see that",
            "version {} is agreed, but there is no word from {}, where {} may go on under an older one",
            version.id().number,
            names(version.head(), &lacking),
            in_brief(&Vec::from_iter(shards.iter().map(|&shard| operator.describe(shard))))
        );
    }
    if !lacking.is_empty() && version.changes_trips_of(&first) {
        // Such a node calls a machine braked by the old trips, for as long as a gateway may confirm one to it.
        let wait = tidegate_proto::GATEWAY_LEASE_OVER.to_duration();
        say!("Waiting {wait:?}, until the old trips count no longer on {}.", names(version.head(), &lacking));
        std::thread::sleep(wait);
    }
    say!("Version {} of the layout is in force.", version.id().number);
    if !lacking.is_empty() {
        say!(
            "No word from {}. A node takes it as soon as it hears another.",
            names(version.head(), &lacking)
        );
    }
    Ok(())
}

/// The error of a second step, which cannot say that nothing was changed.
fn half_done(first_step: &Version, why: &miette::Report) -> miette::Report {
    miette::miette!(
        help = "unless another change has replaced it, the nodes take the second step once they can. `layout` says \
                what is in force",
        "version {} was agreed, with all these changes and both rules files, but the old rules were not taken out: {}",
        first_step.id().number,
        reason_of(why)
    )
}

/// Moves these shards off the nodes that the files retire, until the version after `parent` is agreed.
fn vacate(
    operator: &mut Operator,
    shards: &[ShardId],
    parent: &Version,
    files: &Version,
) -> miette::Result<()> {
    let leaving = Vec::from_iter(parent.head().changes_to(files.head()).iter().filter_map(|it| it.retires));
    if leaving.is_empty() {
        return Ok(());
    }
    let (version, client) = (parent.id().number, operator.client.clone());
    let orders = |_| leaving.iter().map(|&node| Order::Vacate { node, version }).collect();
    let have_left = |_, seating: &Seating| {
        // A shard holds no drain for a node that another command has retired meanwhile.
        let is_held = |node| {
            seating.vacated.iter().any(|&(held, until)| held == node && until >= version)
                || client.cluster().retired.contains(&node)
        };
        leaving.iter().all(|&node| seating.has_left_for_now(node) && is_held(node))
    };
    operator.insist(shards, orders, have_left).map_err(|why| {
        let help = "the shards go back by themselves. Give a longer `--timeout`";
        miette::miette!(help = help, "the layout was not changed, since the drain was {why}")
    })
}

/// Gives the agreed version that says what these files do.
fn agree(
    operator: &mut Operator,
    drains: &[ShardId],
    amender: &mut Amender<'_>,
    mut parent: Version,
    files: &Version,
) -> miette::Result<Version> {
    let planned = parent.head().content();
    loop {
        let (version, began) = (files.applied_to(&parent), Instant::now());
        adding::pin(operator, version.head().to_be_pinned(), parent.id().number)?;
        vacate(operator, drains, &parent, files)?;
        amender.extend_patience(began.elapsed());
        // No other node will tell one that it is retired.
        let is_leaving =
            |&node: &NodeId| files.head().nodes[node.0 as usize].is_retired && operator.client.hears(node);
        if amender.amend(&parent, &version, is_leaving)?.is_some() {
            return Ok(version);
        }
        (parent, _) = amender.newest()?;
        if parent.head().content() == files.head().content() {
            return Ok(parent);
        }
        ensure!(
            parent.head().content() == planned,
            help = "see it with `layout`, and make your change in that file",
            "this change was not made, since another was agreed meanwhile"
        );
    }
}
