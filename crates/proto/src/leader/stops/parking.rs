//! An operator *parks* a machine that is in repair. It gets its default stops, its commands are refused as under a
//! [hold](super::holds) that no resume ends, and a stop that misses its gateway raises no alert.
//!
//! A resume still has its turn, and brings the default stops again. If it were refused, the machine would stay under its
//! set's stop, and so would every actor that joins that set.

use std::collections::BTreeSet;

use super::{
    defaults, holds,
    primary_owner::{fact, note_fact},
};
use crate::leader::sets::{is_in, moves};
use crate::{
    EndpointId, FIRST_SPAWNED_SLOT, Order, Reason,
    leader::{
        context::{Context, View},
        schedule::Item,
    },
    state::{Fact, Op},
};

/// True if the order has changed anything.
pub(in crate::leader) fn obey_parking(cx: &mut Context, order: Order) -> bool {
    let is_listed = |cx: &Context, slot| slot < FIRST_SPAWNED_SLOT && cx.state().actors.contains_key(&slot);
    match order {
        Order::Park(slot) if is_listed(cx, slot) && !cx.state().is_parked(slot) => {
            holds::note_hold(cx, Fact::Parked(slot));
            holds::brake(cx, slot);
            holds::warn_shared_gateways(cx);
            default_stops(cx.view(), slot).into_iter().for_each(|op| cx.log.record(op));
        }
        Order::RenewParking { slot, mark } if cx.state().parking(slot) == Some(mark) => {
            note_fact(cx, Fact::Parked(slot), Some(cx.now))
        }
        Order::Pin { slot, version } => return moves::pin(cx, slot, version),
        Order::Unpark { slot, mark } if cx.state().parking(slot) == Some(mark) => {
            if !moves::may_unpark(cx, slot) {
                return false;
            }
            // A leader that falls in between leaves it parked.
            if is_listed(cx, slot) {
                stop_machine(cx, slot);
            }
            note_fact(cx, Fact::Unparked(slot), Some(cx.now));
            note_fact(cx, Fact::Parked(slot), None);
            moves::drop_pin(cx, slot);
        }
        _ => return false,
    }
    true
}

/// A node has noted this actor as parked, and its replica lacks that. True if lost turns had the parking, which now stands
/// again.
pub(in crate::leader) fn park_again(cx: &mut Context, slot: u32) -> bool {
    let [unparked, loss] =
        [Fact::Unparked(slot), Fact::LastLoss].map(|it| fact(cx.view(), it).map(|at| at.upper));
    unparked <= loss && obey_parking(cx, Order::Park(slot))
}

/// It is owed its default stops, or is held. Either way it waits for a resume, also if its endpoint comes later.
pub(in crate::leader) fn stop_machine(cx: &mut Context, slot: u32) {
    default_stops(cx.view(), slot).into_iter().for_each(|op| cx.log.record(op));
    if holds::needs_hold(cx.view(), slot) {
        holds::hold(cx, slot);
    }
}

fn default_stops(view: View, slot: u32) -> Vec<Op> {
    let (actor, trips) = (view.actor(slot), view.host.rules.trips());
    let kinds = BTreeSet::from_iter(trips.of(actor).map(|it| it.stop));
    // A set may have a default of its own, which its own resume ends.
    let specs =
        kinds.into_iter().filter_map(|kind| trips.in_set((actor, None), kind, |set| is_in(view, slot, set)));
    specs.map(|it| defaults::default_stop_op(view, actor, it.stop, it.default.clone())).collect()
}

/// Adds the default stops to the changes of a turn, if that resumes a parked machine.
pub(super) fn stop_again(view: View, item: &Item, ops: &mut Vec<Op>) {
    let resumes = |kind| view.host.rules.trips().is_resume(view.actor(item.slot), kind);
    if view.state.is_parked(item.slot) && item.work.seen().is_some_and(|(_, it)| resumes(it.kind)) {
        ops.extend(default_stops(view, item.slot));
    }
}

/// Whether it is the own endpoint of a parked actor of this shard, or has retired.
pub(in crate::leader) fn is_parked_endpoint(view: View, endpoint: EndpointId) -> bool {
    let owner = view.host.net.cluster.endpoints.get(endpoint.0 as usize).and_then(|spec| spec.actor);
    owner.is_some_and(|it| it.shard == view.shard && view.state.is_parked(it.slot))
        || view.host.net.cluster.retirements.endpoints.contains(&endpoint)
}

pub(super) fn parked_refusal() -> Reason {
    Reason::Constraint { rule: "parked".into(), waited_for: "`tidegate unpark`".into() }
}
