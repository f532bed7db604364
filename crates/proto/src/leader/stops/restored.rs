//! A shard that has gone back, by a restore or by a loss that an operator accepted, may have forgotten any stop.
//!
//! # Why it is safe
//!
//! The first leader after that logs [`Fact::Restored`] in its first entry. Whichever leader finds the fact owes each
//! machine its default stops, and clears it only behind those. Ordinary turns and resumes wait behind such stops.
//!
//! Disks do not show every restore. A gateway or a shard that has had more from this one than its log has is a
//! *witness* to one, and the leader that hears it logs the fact then.

use std::{collections::BTreeSet, hash::BuildHasher};

use rustc_hash::FxBuildHasher;

use super::{
    defaults,
    holds::hold_machines,
    primary_owner::{fact, note_fact},
    restarted,
};
use crate::leader::sets::{is_in, joiners};
use crate::{
    NodeId, Position, ShardId,
    brake::Line,
    leader::{
        context::{Context, View},
        disagreements, losses, recorder,
        schedule::Item,
        topics,
    },
    observe::Trouble,
    state::{Fact, Lack, Life, Op, SetChange},
    stream::Message,
};

const SHARD_RAN_TWICE: Trouble = Trouble::event(
    "shard_ran_twice",
    "what that copy confirmed is lost, so the machines are stopped and held; check the yard and the actors' states, \
     then give the orders that `status` lists",
);

pub(in crate::leader) fn note_restore(cx: &mut Context) {
    cx.log.record(recorder::of_restore(&cx.host));
    topics::note_restore(cx);
    cx.log.record(Op::OweRestored);
    note_going_back(cx);
}

fn note_going_back(cx: &mut Context) {
    note_fact(cx, Fact::Restored, Some(cx.now));
    note_fact(cx, Fact::LastLoss, Some(cx.now));
    losses::note_all_untold(cx);
    let earlier = cx.state().added.set_facts.keys().copied().find(|it| matches!(it, Fact::WentBack(_)));
    earlier.into_iter().for_each(|earlier| note_fact(cx, earlier, None));
    note_fact(cx, Fact::WentBack(cx.leadership.term.epoch()), Some(cx.now));
}

/// Turns are lost only between two epochs, so a further witness must not undo the resumes that followed the first.
pub(in crate::leader) fn note_witness(cx: &mut Context) {
    if !has_gone_back(cx) {
        note_going_back(cx);
    }
}

/// This node has given up a copy that ran beside this one. Each of that copy's members says so, and many times.
pub(in crate::leader) fn note_second_copy(cx: &mut Context, node: NodeId, last: Position) {
    let met = Fact::RanBeside(last.term.stem());
    if fact(cx.view(), met).is_none() {
        note_fact(cx, met, Some(cx.now));
        cx.log.record(recorder::of_restore(&cx.host));
        note_going_back(cx);
        let cluster = cx.host.net.cluster.clone();
        let name = cluster.nodes.get(node.0 as usize).map_or("another node", |spec| &spec.name);
        let detail = format_args!("shard {} also ran on {name}, up to entry {}", cx.shard.0, last.index);
        cx.host.report_trouble(SHARD_RAN_TWICE, detail);
    }
}

/// The `other` shard has had messages from this one that its log lacks.
pub(in crate::leader) fn note_later_shard(cx: &mut Context, other: ShardId) {
    disagreements::note(cx, Lack::Sends, other);
    // Until it has answered the word of a known loss, that loss explains this.
    if !losses::is_untold(cx.state(), other) {
        note_witness(cx);
    }
}

/// Whether the shard may have lost turns as its present epoch began.
fn has_gone_back(cx: &Context) -> bool {
    fact(cx.view(), Fact::WentBack(cx.leadership.term.epoch())).is_some()
}

/// Whether it has yet to stop its machines for that.
pub(in crate::leader) fn is_restored(cx: &Context) -> bool {
    fact(cx.view(), Fact::Restored).is_some()
}

/// Lost turns may have spawned actors whose addresses others still have. So a restore skips this part of the slots
/// that are left, and a random number up to as many again, since the same backup may be restored twice.
const SKIPPED_SLOTS_DIVISOR: u32 = 16;

pub(in crate::leader) fn skip_lost_slots(cx: &mut Context) {
    let free = cx.state().first_free_slot();
    let part = (u32::MAX - free) / SKIPPED_SLOTS_DIVISOR;
    let drawn = FxBuildHasher.hash_one(cx.leadership.term) % (u64::from(part) + 1);
    cx.log.record(Op::Life { slot: free + part + drawn as u32, life: Life::Skip });
}

pub(in crate::leader) fn stop_restored_machines(cx: &mut Context) {
    let (cluster, rules) = (cx.host.net.cluster.clone(), cx.host.rules.clone());
    let own = rules.trips().iter().filter(|spec| spec.actor.shard == cx.shard);
    let living = own.filter(|spec| cx.state().actors.contains_key(&spec.actor.slot));
    for (actor, stop) in BTreeSet::from_iter(living.map(|spec| (spec.actor, spec.stop))) {
        // Each set may have a default of its own, which only its own resume ends.
        let sets = cluster.dynamic_sets.keys().copied().filter(|&set| is_in(cx.view(), actor.slot, set));
        let sets = Vec::from_iter(sets);
        sets.iter().for_each(|&set| joiners::stop_joiner(cx, set, actor, &[(stop, None)]));
        if let Some(spec) = rules.trips().in_set((actor, None), stop, |_| false).filter(|_| sets.is_empty()) {
            defaults::owe_default_stop(cx, actor, stop, spec.default.clone());
        }
    }
    hold_machines(cx);
    note_fact(cx, Fact::Restored, None);
}

/// The change for an alarm's turn, if that is one of a restore's stops.
pub(super) fn note_stop_for_loss(view: View, item: &Item, key: u64) -> Option<Op> {
    let is_missed_stop = view.state.added.alarms.get(&key)?.alarm.is_missed_stop();
    let fact = Fact::StoppedForLoss(item.slot);
    (is_missed_stop && restarted::has_unreleased_loss(view))
        .then_some(Op::Set(SetChange::Fact { fact, at: Some(item.ran?.1) }))
}

/// Whether this safety command is of such a stop, or older. Its gateway is seldom back yet, and no sender waits for it.
pub(in crate::leader) fn is_for_loss(view: View, line: Line, command: &Message) -> bool {
    fact(view, Fact::StoppedForLoss(line.slot)).is_some_and(|ended| command.sent.upper <= ended.upper)
}
