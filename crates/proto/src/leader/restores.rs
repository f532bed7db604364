//! Tells actors and readers that their shard has gone back, and keeps machines without a trip from moving.
//!
//! # Why it is safe
//!
//! Any stop may have been forgotten, and without a trip the runtime knows no message that would stop the actor again. So
//! the first leader after a restore *bars* each such endpoint. The state itself then gives back its commands, whatever
//! turn they are from, and its gateway is told to go safe. Only an operator's order lifts a bar, or a resume that was
//! surely sent after it.

use super::{
    context::{Context, View},
    gateways, recorder,
};
use crate::{
    ActorId, EndpointId,
    history::{Happened, RESUME},
    job::Cause,
    sets::as_written,
    state::{Author, Fact, Op, RestoreChange},
    wire::line::Line,
};

/// Call it before [`Fact::Restored`] is cleared, so that the next leader repeats whatever is not committed.
pub(super) fn begin_after_restore(cx: &mut Context) {
    if !cx.state().added.set_facts.contains_key(&Fact::Restored) {
        return;
    }
    let mut ops =
        vec![Op::Restore(RestoreChange::TellActors), recorder::of_shard(&cx.host, &Happened::Restored)];
    add_bars(cx.view(), |_, _| true, &mut ops);
    ops.into_iter().for_each(|op| cx.log.record(op));
}

/// Bars this shard's endpoints that have no trip, and are chosen. Each is given with its own actor.
pub(super) fn add_bars(
    view: View,
    is_chosen: impl Fn(EndpointId, Option<ActorId>) -> bool,
    ops: &mut Vec<Op>,
) {
    for (endpoint, spec) in (0..).map(EndpointId).zip(&view.host.cluster.endpoints) {
        let has_trip = |owner| view.host.rules.trips().of(owner).any(|trip| trip.endpoint == endpoint);
        if spec.shards.contains(&view.shard)
            && is_chosen(endpoint, spec.actor)
            && !spec.actor.is_some_and(has_trip)
        {
            ops.push(Op::Restore(RestoreChange::Bar { endpoint, since: Some(view.now.upper) }));
            if view.state.attached(endpoint).is_some() {
                let owner = spec.actor.filter(|it| it.shard == view.shard);
                let line = Line { endpoint, slot: owner.map_or(0, |it| it.slot) };
                ops.push(gateways::go_safe(line, Author::Rule, view.now));
            }
        }
    }
}

/// Adds the bars that a safety turn lifts: those of its actor's own endpoints, if it is for a message named `resume`.
pub(super) fn lift_bars(view: View, slot: u32, cause: &Cause, ops: &mut Vec<Op>) {
    let Cause::Message { inbound, .. } = cause else { return };
    let (barred, message) = (&view.state.added.barred, &inbound.message);
    if barred.is_empty() || as_written(message.kind, &message.payload, false).0 != RESUME {
        return;
    }
    for (&endpoint, &since) in barred.iter() {
        let spec = view.host.net.cluster.endpoints.get(endpoint.0 as usize);
        if since < message.sent.upper && spec.is_some_and(|it| it.actor == Some(view.actor(slot))) {
            ops.push(Op::Restore(RestoreChange::Bar { endpoint, since: None }));
        }
    }
}
