//! Why `apply` refuses files, each cause with the help that fits it.

use miette::{bail, ensure};
use tidegate_node::layout::{Change, Seen, Version, can_agree, in_brief};
use tidegate_proto::Obstacle;

use super::apply::Stances;
use crate::{
    Layout,
    commands::amending::{Amender, too_few},
};

const MAY_BE_OLD: &str = "this file may be old, so start from the one that `layout` prints";

/// Refuses what not even a full stop could do.
pub(super) fn check_possible(parent: &Version, files: &Version, changes: &[Change]) -> miette::Result<()> {
    let (old, new) = (parent.head(), files.head());
    ensure!(
        old.name == new.name,
        help = format!("give the file `name = {:?}`", old.name),
        "nothing was changed, since a cluster keeps the name that its data and its backups have"
    );
    ensure!(
        old.nodes.len() <= new.nodes.len()
            && old.nodes.iter().zip(&new.nodes).all(|(a, b)| a.spec.name == b.spec.name),
        help = format!(
            "{MAY_BE_OLD}. New nodes go at its end, and one that is gone stays, with `retired = true`"
        ),
        "nothing was changed, since the file does not begin with the cluster's nodes"
    );
    ensure!(
        !changes.iter().any(|it| it.displaces),
        help = format!(
            "entries are placed from the top down, so put new ones at the very end of the file. Or {MAY_BE_OLD}"
        ),
        "nothing was changed, since no cluster that has run can move its actors"
    );
    let Some(why) = files.obstacle_after(parent) else { return Ok(()) };
    let help = match why {
        Obstacle::Renumbers => {
            format!("{MAY_BE_OLD}. To give a machine up, keep its entry, and add a `[[retired]]` one")
        }
        Obstacle::Returns => MAY_BE_OLD.into(),
        Obstacle::Owners(_) => "a set keeps its owner shards for good, so no restart helps".into(),
        _ => return Ok(()),
    };
    bail!(help = help, "nothing was changed, since no cluster that has run can {}: {why}", not_live(changes))
}

/// Refuses files that would undo what someone else may have applied since they were made.
pub(super) fn check_seen(
    parent: &Version,
    files: &Version,
    base: Option<u32>,
    seen: &Seen,
) -> miette::Result<()> {
    let number = parent.id().number;
    let help = "make your change in the files that `layout` and `layout --rules` print";
    match (base, seen.lacks(parent, files)) {
        (Some(base), _) if base != number => {
            bail!(help = help, "nothing was changed, since version {number} is in force, and not {base}")
        }
        (None, Some(file)) => bail!(
            help = format!(
                "{help} in this directory. If you mean every change in the list, add `--base {number}`"
            ),
            "nothing was changed, since these files may be older than the layout in force, whose {file} you have not seen"
        ),
        _ => Ok(()),
    }
}

/// A node that moves must have stopped, or run at its new address already. `routes` has those at which the nodes answer.
pub(super) fn check_moves(
    parent: &Version,
    files: &Version,
    changes: &[Change],
    stances: &Stances,
    routes: &Layout,
) -> miette::Result<()> {
    for node in changes.iter().filter_map(|it| it.moves).filter(|node| stances.contains_key(node)) {
        let [was, is] = [parent, files].map(|version| &version.head().nodes[node.0 as usize]);
        ensure!(
            [was.address, routes.addresses()[node.0 as usize]].contains(&is.address),
            help = "stop it, apply the file, and start it at its new address",
            "nothing was changed, since {} is running at {}",
            was.spec.name,
            was.place()
        );
    }
    Ok(())
}

pub(super) fn check_votes(parent: &Version, stances: &Stances) -> miette::Result<()> {
    let silent = Vec::from_iter(parent.head().in_service().filter(|node| !stances.contains_key(node)));
    if can_agree(parent.head(), stances) { Ok(()) } else { Err(too_few(parent.head(), &silent)) }
}

/// Refuses what takes a full stop. It advises one only if the nodes would start afterwards.
pub(super) fn check_live(
    amender: &Amender<'_>,
    parent: &Version,
    files: &Version,
    changes: &[Change],
    stances: &Stances,
) -> miette::Result<()> {
    ensure!(
        stances.values().any(|it| it.runs_agreed()),
        help = "restart them, and run the command again",
        "nothing was changed, since the nodes need a restart for version {}",
        parent.id().number
    );
    if changes.iter().all(Change::is_live) {
        return Ok(());
    }
    amender.vet(&files.at_full_stop_after(parent), stances.keys().copied().collect())?;
    let why = files.obstacle_after(parent).map(|why| format!(": {why}")).unwrap_or_default();
    let help = match super::disruptive::check_no_machine_is_added(parent, files) {
        Ok(()) => "stop the machines, add `--full-stop`, and then restart every node and client",
        Err(_) => {
            "add the machines by themselves, in no set if theirs is refused. Apply the rest before or after that"
        }
    };
    bail!(help = help, "nothing was changed, since a running cluster cannot {}{why}", not_live(changes))
}

fn not_live(changes: &[Change]) -> String {
    in_brief(&Vec::from_iter(changes.iter().filter(|it| !it.is_live())))
}
