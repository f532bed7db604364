//! Only a trip has a default stop. So a machine that may lack any other stop, after a [restore](super::restored) or as
//! a [new member](super::additions) of a set, is *held* instead. Its gateways are told to go safe, and its commands are
//! refused until it is resumed or an operator releases it. Only those of a stop's turn pass.

use super::warden::{fact, note_fact};
use crate::{
    Address, Kind, Pool, Reason,
    history::{RESUME, STOP},
    leader::{
        context::{Context, View},
        gateways, owed,
        schedule::{Item, Work},
    },
    observe::Trouble,
    state::{Fact, Op, PendingReport, SafetyCommand, SetChange, State},
    stream::Status,
};

/// The name under which an operator releases all held actors. A rule's name has a slash, so it is never this.
pub(in crate::leader) const HELD_MACHINES: &str = "machines";

const MACHINE_HELD: Trouble = Trouble::condition(
    "machine_held",
    "it may have missed a stop, so its commands are refused; check the yard, then resume it or run `tidegate \
     release machines`",
);

pub(super) fn hold_machines(cx: &mut Context) {
    let view = cx.view();
    if has_endpoints(view) {
        let mut held = Vec::from_iter(
            view.state.actors.iter().map(|(&slot, _)| slot).filter(|&it| needs_hold(view, it)),
        );
        held.sort_unstable();
        held.into_iter().for_each(|slot| hold(cx, slot));
    }
}

pub(super) fn has_endpoints(view: View) -> bool {
    view.host.net.cluster.endpoints.iter().any(|spec| spec.shards.contains(&view.shard))
}

/// Whether something can stop this actor for which it has no default stop.
pub(super) fn needs_hold(view: View, slot: u32) -> bool {
    let (actor, rules) = (view.actor(slot), view.host.rules);
    let handles = |kind| view.host.program.handler(view.state.actor_type(slot), kind).is_some();
    let mut stops = rules.named_stops().chain([STOP]);
    if rules.trips().of(actor).next().is_none() {
        let shard = view.host.net.cluster.shard(view.shard);
        return shard.is_some_and(|it| it.pool == Pool::Equipment) || stops.any(handles);
    }
    let is_of_no_trip = |kind: &Kind| rules.trips().of(actor).all(|it| ![it.stop, it.resume].contains(kind));
    stops.chain(rules.closers()).filter(is_of_no_trip).any(handles)
}

pub(super) fn hold(cx: &mut Context, slot: u32) {
    note_fact(cx, Fact::Held(cx.view().actor(slot)), Some(cx.now));
    gateways::brake_attached(cx, slot);
}

/// Refuses the safety commands in `ops` from `first` on, if their actor is held and their `cause` is no stop. One may be
/// a brake all the same, so "go safe" takes its place.
pub(in crate::leader) fn bar_safety_commands(
    cx: &mut Context,
    (slot, cause): (u32, Option<Kind>),
    ops: &mut Vec<Op>,
    first: usize,
) {
    let (actor, Err(reason)) = (cx.view().actor(slot), check_hold(cx.view(), slot)) else { return };
    let ends_hold = |op: &Op| matches!(op, Op::Set(SetChange::Fact { fact: Fact::Held(_), at: None }));
    if cause.is_some_and(|kind| kind == STOP || cx.host.rules.stops(actor, kind)) || ops.iter().any(ends_hold)
    {
        return;
    }
    let mut refusals = Vec::new();
    for (line, command) in ops[first..].iter_mut().filter_map(gateways::issued) {
        let instead = SafetyCommand::go_safe(line, command.ended);
        if command.outgoing.message.kind != instead.outgoing.message.kind {
            let refused = std::mem::replace(command, instead).outgoing;
            let notice = PendingReport {
                ticket: refused.ticket,
                to: Address::Endpoint(line.endpoint),
                kind: refused.message.kind,
                status: Status::refused(reason.clone()),
                payload: refused.message.payload,
                logged: None,
            };
            refusals.push(Op::Notify { slot, notice });
            report_hold(cx);
        }
    }
    ops.extend(refusals);
}

/// Whether this actor may send a command.
pub(in crate::leader) fn check_hold(view: View, slot: u32) -> Result<(), Reason> {
    match fact(view, Fact::Held(view.actor(slot))) {
        Some(_) => Err(Reason::Constraint {
            rule: HELD_MACHINES.into(),
            waited_for: "a resume or `tidegate release machines`, since a stop may have been lost".into(),
        }),
        None => Ok(()),
    }
}

pub(in crate::leader) fn report_hold(cx: &mut Context) {
    let detail = format_args!("shard {} refuses commands until `tidegate release machines`", cx.shard.0);
    cx.host.report_trouble(MACHINE_HELD, detail);
}

/// The change that ends a hold, if this safety turn is a resume that was sent since. A timer or an alarm from the
/// backup knows nothing of the lost stop, so only one counts that has followed a default stop.
pub(in crate::leader) fn end_of_hold(view: View, item: &Item) -> Option<Op> {
    let actor = view.actor(item.slot);
    let held_at = fact(view, Fact::Held(actor))?;
    let kind = match item.work {
        Work::Timer { key, .. } => view.state.timers.get(&(item.slot, key))?.kind,
        _ => item.work.seen()?.1.kind,
    };
    let message = item.message().filter(|_| owed::stand_in_of(view.state, &item.work).is_none());
    let is_sent_since = message.is_some_and(|(_, it)| it.message.sent.upper >= held_at.upper);
    // A trip's resume runs only if it was decided after the actor's latest stop.
    let follows_stop = view.host.rules.trips().is_resume(actor, kind)
        && view.state.added.stopped.get(&item.slot).is_some_and(|it| it.upper >= held_at.upper);
    (is_sent_since && (kind == RESUME || view.host.rules.resumes(actor, kind)) || follows_stop)
        .then(|| Op::Set(SetChange::Fact { fact: Fact::Held(actor), at: None }))
}

/// Takes an operator's word that the machines may move. True if any was held.
pub(super) fn release_machines(cx: &mut Context) -> bool {
    let held = Vec::from_iter(holds(cx.state()));
    held.iter().for_each(|&hold| note_fact(cx, hold, None));
    !held.is_empty()
}

pub(super) fn holds(state: &State) -> impl Iterator<Item = Fact> {
    state.added.set_facts.keys().copied().filter(|fact| matches!(fact, Fact::Held(_)))
}
