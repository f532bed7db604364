//! A machine with no trip has no default stop. So after a [restore](super::restored) its actor is *held* instead: its
//! gateways are told to go safe, and its ordinary commands are refused until it is resumed or an operator releases it.

use super::warden::{fact, note_fact};
use crate::{
    ActorId, Pool, Reason,
    history::{RESUME, STOP},
    leader::{
        context::{Context, View},
        gateways, owed,
        schedule::Item,
    },
    observe::Trouble,
    state::{Fact, Op, SetChange, State},
};

/// The name under which an operator releases all held actors. A rule's name has a slash, so it is never this.
pub(in crate::leader) const HELD_MACHINES: &str = "machines";

const MACHINE_HELD: Trouble = Trouble::condition(
    "machine_held",
    "its shard may have lost a stop, so its commands are refused; check the yard, then resume it or run `tidegate \
     release machines`",
);

/// Holds each actor with no trip that is equipment, or takes a stop.
pub(super) fn hold_machines(cx: &mut Context) {
    if !cx.host.net.cluster.endpoints.iter().any(|spec| spec.shards.contains(&cx.shard)) {
        return;
    }
    let (view, rules) = (cx.view(), cx.host.rules);
    let is_held = |actor: &ActorId| {
        let handles = |kind| view.host.program.handler(view.state.actor_type(actor.slot), kind).is_some();
        let is_machine = cx.pool == Pool::Equipment || rules.named_stops().chain([STOP]).any(handles);
        is_machine && rules.trips().of(*actor).next().is_none()
    };
    let mut held =
        Vec::from_iter(view.state.actors.iter().map(|(&slot, _)| view.actor(slot)).filter(is_held));
    held.sort_unstable();
    for actor in held {
        note_fact(cx, Fact::Held(actor), Some(cx.now));
        gateways::brake_attached(cx, actor.slot);
    }
}

/// Whether this actor may send an ordinary command.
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
/// backup knows nothing of the lost stop.
pub(in crate::leader) fn end_of_hold(view: View, item: &Item) -> Option<Op> {
    let actor = view.actor(item.slot);
    let held_at = fact(view, Fact::Held(actor))?;
    let (_, inbound) = item.message().filter(|_| owed::stand_in_of(view.state, &item.work).is_none())?;
    let is_resume = inbound.message.kind == RESUME || view.host.rules.resumes(actor, inbound.message.kind);
    (is_resume && inbound.message.sent.upper >= held_at.upper)
        .then(|| Op::Set(SetChange::Fact { fact: Fact::Held(actor), at: None }))
}

/// Takes an operator's word that the machines may move. True if any was held.
pub(in crate::leader) fn release_machines(cx: &mut Context) -> bool {
    let held = Vec::from_iter(holds(cx.state()));
    held.iter().for_each(|&hold| note_fact(cx, hold, None));
    !held.is_empty()
}

pub(in crate::leader) fn holds(state: &State) -> impl Iterator<Item = Fact> {
    state.added.set_facts.keys().copied().filter(|fact| matches!(fact, Fact::Held(_)))
}
