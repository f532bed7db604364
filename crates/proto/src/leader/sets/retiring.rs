//! Actors and endpoints that the layout calls [retired](crate::Retirements).
//!
//! # Why it is safe
//!
//! `apply` retires only what is parked, so a broadcast may pass it by from then on. Such an actor gets no ordinary turn in
//! a term that knows of the mark, so it retires between turns. An endpoint is told to go safe, and then stays as a parked
//! machine's does: only the commands of a stop pass.

use std::collections::BTreeSet;

use super::{fences, moves};
use crate::leader::stops::{
    holds, leavers,
    primary_owner::{fact, note_fact},
};
use crate::{
    Reason, SetId,
    leader::context::{Context, View},
    state::{Fact, Life, Op},
    stream::{MessageId, Slot},
};

/// Actors that retire in one step.
const RETIRED_MAX: usize = 256;

/// Refuses a broadcast to an actor that the layout has retired. Its sender overlooks `NotAMember`, so that is the answer
/// only if the broadcast has gone to all whom it is for, and there are some.
#[inline]
pub(super) fn check_broadcast(view: View, set: SetId, slot: u32) -> Result<(), Reason> {
    if !view.host.net.cluster.retirements.actors.contains(&view.actor(slot)) {
        return Ok(());
    }
    Err(if fences::reaches_some(view, set) { Reason::NotAMember } else { Reason::Retired })
}

#[derive(Debug, Default)]
pub(super) struct Retiring {
    slots: BTreeSet<u32>,
}

impl Retiring {
    pub(super) fn begin(cx: &mut Context) -> Self {
        let cluster = cx.host.net.cluster.clone();
        for &endpoint in &cluster.retirements.endpoints {
            if cluster.endpoints[endpoint.0 as usize].shards.contains(&cx.shard)
                && fact(cx.view(), Fact::RetiredEndpoint(endpoint)).is_none()
            {
                holds::brake_endpoint(cx, endpoint);
                holds::note_hold(cx, Fact::RetiredEndpoint(endpoint));
            }
        }
        let slots = cluster.retirements.slots(cx.shard).filter(|&slot| {
            cx.state().actors.contains_key(&slot) || cx.state().is_unborn(slot) || cx.state().is_parked(slot)
        });
        Self { slots: slots.collect() }
    }

    #[inline]
    pub(super) fn holds(&self, slot: u32) -> bool {
        !self.slots.is_empty() && self.slots.contains(&slot)
    }

    #[inline]
    pub(super) fn tend(&mut self, cx: &mut Context) {
        if !self.slots.is_empty() && cx.has_log_room() {
            self.retire_some(cx);
        }
    }

    #[cold]
    fn retire_some(&mut self, cx: &mut Context) {
        let state = cx.state();
        // A group's turn may yet count.
        let target = |id: &MessageId| match state.inbox.item(id.stream, id.seq)? {
            Slot::Pending { inbound, .. } => Some(inbound.message.target),
            _ => None,
        };
        let held = BTreeSet::from_iter(state.provisionals.keys().filter_map(target));
        let is_ready = |slot: &u32| !state.is_unborn(*slot) && !held.contains(slot);
        for slot in Vec::from_iter(self.slots.extract_if(.., is_ready).take(RETIRED_MAX)) {
            if cx.state().actors.contains_key(&slot) {
                let mut ops = Vec::new();
                if !cx.state().is_parked(slot) {
                    holds::brake(cx, slot);
                }
                leavers::note_retiring(cx.view(), slot, &mut ops);
                ops.into_iter().for_each(|op| cx.log.record(op));
                cx.log.record(crate::leader::topics::retiring(slot));
                cx.log.record(Op::Life { slot, life: Life::Retire });
            }
            for ended in [Fact::Parked(slot), Fact::Held(cx.view().actor(slot))] {
                if fact(cx.view(), ended).is_some() {
                    note_fact(cx, ended, None);
                }
            }
            moves::drop_pin(cx, slot);
        }
    }
}
