//! Lists what waits for an operator, and takes the order that ends it.
//!
//! # Why it is safe
//!
//! Each sort of hold says when it last began, and whatever adds to it moves that time. An order quotes a digest of that
//! time and of the leader's term, which it can have only from an answer that listed the hold. So an order that is
//! delayed or repeated ends nothing that began after that answer. Terms are drawn anew at each restart, so disks that
//! go back bring back no old digest.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use super::Router;
use crate::{
    Held, LowerTime, NodeId, Order, Term,
    leader::{commits::AfterCommit, context::Context, disagreements, stops},
    net::frame::Frame,
    operations::Operation,
    state::{Op, State},
};

impl Router {
    pub(crate) fn holds(&self, state: &State, term: Term, now: LowerTime) -> Vec<Held> {
        let own = [
            (Held::RESTART, stops::restarted_at(state)),
            (Held::MACHINES, self.sets.machines_held_at(state)),
            (Held::STOPS, stops::lost_count_at(state)),
            (Held::PLACES, self.rules.abandoned_at()),
            (Held::SHARDS, disagreements::found_at(state)),
        ];
        let own = own.into_iter().filter_map(|(name, began)| Some((name, began?)));
        let held = |(name, began): (&str, LowerTime)| Held {
            name: name.into(),
            mark: FxBuildHasher.hash_one((term, began)),
            age: now - began,
        };
        own.chain(self.rules.rules_in_doubt(state)).map(held).collect()
    }

    /// True if the order has parked, pinned or unparked a machine.
    pub(crate) fn park(&mut self, cx: &mut Context, order: Order) -> bool {
        let has_changed = stops::obey_parking(cx, order);
        self.route(cx);
        has_changed
    }

    /// Answers a node that has noted these actors as parked. Gives those that it has parked again.
    pub(crate) fn park_again(&mut self, cx: &mut Context, by: NodeId, mut slots: Vec<u32>) -> Vec<u32> {
        // The node tells of these again, until they can be parked.
        slots.retain(|&slot| !cx.state().is_unborn(slot));
        let parked = slots.iter().copied().filter(|&slot| stops::park_again(cx, slot)).collect();
        // The answer may rest on entries that have yet to be committed.
        cx.log.record(Op::Nothing);
        let answer = Frame::Operation { shard: cx.shard, what: Box::new(Operation::ParkingsSettled(slots)) };
        cx.log.after_commit(AfterCommit::Node(by, Box::new(answer)));
        self.route(cx);
        parked
    }

    /// True if the order names a hold that stands.
    pub(crate) fn release(&mut self, cx: &mut Context, order: Order) -> bool {
        let holds = self.holds(cx.state(), cx.leadership.term, cx.now.lower);
        let Some(held) = holds.into_iter().find(|held| held.release() == order) else { return false };
        match &*held.name {
            Held::RESTART => {
                stops::release_restart(cx);
                self.rules.stir_owner();
            }
            Held::MACHINES => self.sets.release_machines(cx),
            Held::STOPS => stops::release_stops(cx),
            Held::PLACES => self.rules.release_places(cx),
            Held::SHARDS => disagreements::release(cx),
            rule => self.rules.release(cx, rule),
        }
        self.route(cx);
        true
    }
}
