//! A shard that has restarted moves no machine until an operator says so.
//!
//! # Why it is safe
//!
//! A shard loses turns only through an election of all members in which none was in every quorum. Disks that went back
//! can look just like disks that lost power, so this asks nothing of them. The winner of each such election logs
//! [`Fact::Restarted`] in its first entry, and only an operator's order takes that away. Until then the shard
//!
//! - refuses each command that may move a machine, unless it is a stop's,
//! - has the gateways that it shares with other shards [hand over none of theirs](super::holds::holds_endpoint),
//! - lets nobody through an interlock that it keeps,
//! - lets no machine with a trip into a set that it is the primary owner of, and
//! - has other shards [hold their members](super::visitors) of such a set.
//!
//! It runs no handler for that. So the order ends no stop, and no actor's resume can stand in for the order.

use std::collections::BTreeSet;

use super::{
    holds::{is_equipment, is_machine, resumes_machine, warn_shared_gateways},
    primary_owner::{self, fact, note_fact},
    visitors,
};
use crate::{
    EndpointId, Held, LowerTime, Reason,
    brake::Line,
    leader::{
        context::{Context, View},
        gateways,
        schedule::Item,
    },
    observe::Happening,
    state::{Fact, State},
    stream::Party,
};

pub(in crate::leader) fn note_restart(cx: &mut Context) {
    note_fact(cx, Fact::Restarted, Some(cx.now));
    visitors::doubt_owners(cx);
}

/// A loss that is found after the release begins a new hold.
pub(in crate::leader) fn note_loss(cx: &mut Context) {
    note_restart(cx);
    note_fact(cx, Fact::LossUnreleased, Some(cx.now));
}

pub(in crate::leader) fn release_restart(cx: &mut Context) {
    note_fact(cx, Fact::Restarted, None);
    if has_unreleased_loss(cx.view()) {
        note_fact(cx, Fact::LossUnreleased, None);
    }
}

pub(in crate::leader) fn awaits_release(state: &State) -> bool {
    restarted_at(state).is_some()
}

pub(in crate::leader) fn restarted_at(state: &State) -> Option<LowerTime> {
    state.added.set_facts.get(&Fact::Restarted).map(|at| at.lower)
}

pub(super) fn has_unreleased_loss(view: View) -> bool {
    fact(view, Fact::LossUnreleased).is_some()
}

/// Whether an actor resumes a machine between a found loss and its release. It may have planned that before a stop
/// which was lost, and it would end the default stop that stands for that one.
pub(in crate::leader) fn is_resume_before_release(view: View, item: &Item) -> bool {
    has_unreleased_loss(view)
        && item.message().is_none_or(|(id, _)| matches!(id.stream.party, Party::Shard(_)))
        && item.work.seen().is_some_and(|(_, it)| resumes_machine(view, view.actor(item.slot), it.kind))
}

/// Call it at the start of each term once the rules are logged, and after a loss is found. It tells the gateways to go
/// safe, which supersedes the commands from before the outage. A hold that would keep nothing back ends here.
pub(in crate::leader) fn brake_restarted(cx: &mut Context) {
    if !awaits_release(cx.state()) {
        return;
    }
    if !guards_machines(cx.view()) {
        return release_restart(cx);
    }
    cx.host.observer.events.push(cx.host.net.now(), Happening::Holding { shard: cx.shard });
    let (view, added) = (cx.view(), &cx.state().added);
    let owners =
        (0..).map(EndpointId).zip(&view.host.net.cluster.endpoints).filter_map(|(endpoint, spec)| {
            spec.actor.filter(|it| it.shard == view.shard).map(|it| Line { endpoint, slot: it.slot })
        });
    let commanded = added
        .commanded
        .iter()
        .flat_map(|(&slot, all)| all.iter().map(move |&endpoint| Line { endpoint, slot }));
    let lines = owners.chain(commanded).chain(added.commands.keys().copied());
    let lines = lines.filter(|&line| view.state.actors.contains_key(&line.slot) && moves_machine(view, line));
    BTreeSet::from_iter(lines).into_iter().for_each(|line| gateways::brake_for_hold(cx, line));
    warn_shared_gateways(cx);
}

fn guards_machines(view: View) -> bool {
    let cluster = &view.host.net.cluster;
    let mut rules = view.state.added.rulebook.pages().values().map(|page| &page.rule);
    let keeps_interlock = rules.any(|it| it.is_shared() && it.is_interlock() && it.is_kept_in(view.shard));
    let mut own_sets = cluster.dynamic_sets.iter().filter(|(_, spec)| spec.primary_owner() == view.shard);
    // Its own hold is what holds the set's members in other shards, with or without trips.
    let is_primary_owner = own_sets.any(|(&set, spec)| {
        primary_owner::pairs_of(view, set).next().is_some()
            || spec.candidates.iter().any(|it| is_equipment(view, it.shard))
    });
    let endpoints = || cluster.endpoints.iter().filter(|spec| spec.shards.contains(&view.shard));
    let commands_equipment = endpoints().flat_map(|spec| &spec.shards).any(|&it| is_equipment(view, it));
    let has_machine =
        || endpoints().next().is_some() && view.state.actors.iter().any(|(&slot, _)| is_machine(view, slot));
    !cluster.endpoints.is_empty()
        && (keeps_interlock || is_primary_owner || commands_equipment || has_machine())
}

/// Another actor may command a machine on its behalf.
pub(in crate::leader) fn moves_machine(view: View, Line { endpoint, slot }: Line) -> bool {
    is_machine(view, slot)
        || view.host.net.cluster.endpoints.get(endpoint.0 as usize).is_some_and(|spec| {
            spec.shards.iter().any(|&shard| is_equipment(view, shard))
                || spec.actor.is_some_and(|it| it.shard != view.shard || is_machine(view, it.slot))
        })
}

/// False if no line is barred.
pub(super) fn may_bar(state: &State) -> bool {
    awaits_release(state) || state.is_any_owner_held()
}

pub(super) fn bars(view: View, line: Line) -> bool {
    let is_held = awaits_release(view.state)
        || view.state.is_held_visitor(&view.host.net.cluster, view.actor(line.slot))
        || visitors::holds_own_endpoint(view, line.endpoint);
    is_held && moves_machine(view, line)
}

pub(in crate::leader) fn restart_refusal() -> Reason {
    Reason::Constraint { rule: Held::RESTART.into(), waited_for: "`tidegate release restart`".into() }
}
