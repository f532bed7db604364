//! The two ways in which `apply` changes a cluster that cannot go on as it is: `--full-stop` and `--accept-loss`.

use std::{collections::BTreeSet, sync::Arc, time::Instant};

use miette::{bail, ensure};
use tidegate_node::layout::{Extent, Lookup, Version, Wanted, can_agree, in_brief};
use tidegate_proto::{ActorId, Address, Cluster, NodeId, Pool, ShardId, ShardSpec};

use super::{adding, apply::Stances, operator::Operator};
use crate::Error;
use crate::commands::{
    amending::{Amender, names},
    say,
};

/// The nodes that are in service under both versions.
fn staying(parent: &Version, next: &Version) -> Vec<NodeId> {
    parent.head().in_service().filter(|node| !next.head().nodes[node.0 as usize].is_retired).collect()
}

/// Fails unless every node that stays in service answers, and would start on the next version.
fn vet_by_all(
    operator: &Operator,
    parent: &Version,
    next: &Version,
    stances: &Stances,
) -> miette::Result<()> {
    let silent = Vec::from_iter(staying(parent, next).into_iter().filter(|node| !stances.contains_key(node)));
    ensure!(
        silent.is_empty(),
        help = "start them. Mark those that are gone for good `retired`",
        "nothing was changed, since this needs every node that stays in service, and there is no word from {}",
        names(parent.head(), &silent)
    );
    // Those that retire vote too.
    Amender::new(&operator.client, operator.patience).vet(next, stances.keys().copied().collect())
}

/// Has the nodes agree on `next`, unless that is the parent. Gives those that answer no more, and may lack it.
fn agree(
    amender: &Amender<'_>,
    operator: &Operator,
    parent: &Version,
    next: &Version,
) -> miette::Result<Vec<NodeId>> {
    let Some(lacking) = amender.amend(parent, next, |&node| operator.client.hears(node))? else {
        bail!(
            help = "run the command again. It says if its change is in force",
            "another change came in between, so this one may not have been made"
        )
    };
    Ok(staying(parent, next).into_iter().filter(|node| lacking.contains(node)).collect())
}

/// A new machine starts stopped only by the two versions of a plain `apply`.
pub(super) fn check_no_machine_is_added(parent: &Version, next: &Version) -> miette::Result<()> {
    let (old, new) = parent.cluster().zip(next.cluster()).ok_or_else(Error::unreadable_layout)?;
    let gains_equipment = |(shard, spec): (u32, &ShardSpec)| {
        spec.pool == Pool::Equipment
            && spec.actors.len() > old.shard(ShardId(shard)).map_or(0, |it| it.actors.len())
    };
    let mut owners = new.endpoints.iter().filter_map(|it| it.actor);
    ensure!(
        !(0..).zip(&new.shards).any(gains_equipment) && owners.all(|it| old.actor(it).is_some()),
        help = "add the machines by a plain `apply`, in no set if it refuses theirs. Apply the rest before or after that",
        "nothing was changed, since a machine that is added at a full stop would not start stopped"
    );
    Ok(())
}

/// The cluster that every node still runs, if none has been restarted since a full stop. That one's movers are pinned.
fn awaiting_restart(operator: &Operator, parent: &Version, stances: &Stances) -> Option<Arc<Cluster>> {
    let running = stances.values().next()?.running;
    let is_held = stances.values().all(|it| it.running == running && !it.runs_agreed());
    if !parent.is_full_stop() || !is_held {
        return None;
    }
    let mut lookup = Lookup::new(stances.keys().copied().collect(), Wanted::Serving, Extent::Actors, None);
    let began = Instant::now();
    operator.client.run_errand(&mut lookup, |it| it.found().is_some() || began.elapsed() > operator.patience);
    lookup.found().filter(|(version, _)| version.id().digest == running)?.0.cluster()
}

/// Gives the next version, and the parked actors that must be pinned for it.
pub(super) fn plan_full_stop(
    operator: &Operator,
    parent: &Version,
    files: &Version,
    stances: &Stances,
) -> miette::Result<(Version, BTreeSet<ActorId>)> {
    let next = files.at_full_stop_after(parent);
    vet_by_all(operator, parent, &next, stances)?;
    ensure!(
        !parent.head().growth().is_building(),
        help = "start the nodes that it waits for, or retire their zone",
        "nothing was changed, since the last change of actors or sets has not finished"
    );
    check_no_machine_is_added(parent, &next)?;
    let (old, new) = parent.cluster().zip(next.cluster()).ok_or_else(Error::unreadable_layout)?;
    // An earlier full stop has waited already, and no shard may answer since.
    if !parent.is_full_stop() {
        adding::await_added_machines(operator, &old)?;
    }
    let movers = match awaiting_restart(operator, parent, stances) {
        Some(served) => {
            let pinned = old.movers_from(&served);
            let further = new.movers_from(&served);
            let label = |&it| operator.layout.directory().label(Address::Actor(it));
            let further = Vec::from_iter(further.difference(&pinned).map(label));
            ensure!(
                further.is_empty(),
                help = "undo what is wrong with another `--full-stop`, restart the nodes, and then make this change",
                "nothing was changed, since no shard serves until the restart, so none can keep {} parked",
                in_brief(&further)
            );
            BTreeSet::new()
        }
        None => new.movers_from(&old),
    };
    adding::require_parked(operator, &movers)?;
    say!("Every node then serves nothing until it is restarted.");
    Ok((next, movers))
}

/// A node that restarts on `next` may no longer talk to one that lacks it, so this succeeds only once all have it.
pub(super) fn conclude_full_stop(
    operator: &Operator,
    parent: &Version,
    next: &Version,
) -> miette::Result<()> {
    let (amender, number) = (Amender::new(&operator.client, operator.patience), next.id().number);
    let lacking = agree(&amender, operator, parent, next)?;
    ensure!(
        lacking.is_empty(),
        help = "restart the others with these files. Restart those last, while the others run",
        "version {number} is agreed, but there is no word from {}",
        names(next.head(), &lacking)
    );
    say!(
        "Version {number} of the layout is agreed. Copy these files to every host, and restart every node and client."
    );
    Ok(())
}

pub(super) fn plan_loss(
    operator: &Operator,
    parent: &Version,
    files: &Version,
    leaving: &[NodeId],
    stances: &Stances,
) -> miette::Result<Version> {
    let (old, new) = (parent.head(), files.head());
    ensure!(
        !can_agree(old, stances),
        help =
            "leave `--accept-loss` out. If a shard waits for nodes that are gone, `go-on-without` them first",
        "nothing was changed, since enough nodes answer for a vote"
    );
    let running = Vec::from_iter(leaving.iter().copied().filter(|node| stances.contains_key(node)));
    ensure!(
        running.is_empty(),
        help = "`--accept-loss` retires only nodes that are gone for good. Retire the others afterwards",
        "nothing was changed, since there is an answer from {}",
        names(old, &running)
    );
    ensure!(
        old.fixed() == new.fixed() && new.has_nodes_of(old) && old.shares_rules_with(new),
        help = "start from the files that `layout` and `layout --rules` print, and apply the rest afterwards",
        "nothing was changed, since `--accept-loss` changes no actors, rules or settings that need a full stop"
    );
    let next = files.at_loss_after(parent);
    vet_by_all(operator, parent, &next, stances)?;
    say!(
        "Nothing is moved off {}, and any change that only they have is lost. They must never run again on their data.",
        names(old, leaving)
    );
    Ok(next)
}

pub(super) fn accept_loss(operator: &Operator, parent: &Version, next: &Version) -> miette::Result<()> {
    let mut amender = Amender::new(&operator.client, operator.patience);
    amender.accepts_loss = true;
    let lacking = agree(&amender, operator, parent, next)?;
    say!(
        "Version {} of the layout is in force. `status` says which shards need `go-on-without`.",
        next.id().number
    );
    if !lacking.is_empty() {
        say!("No word from {}. A node takes it as soon as it hears another.", names(next.head(), &lacking));
    }
    Ok(())
}
