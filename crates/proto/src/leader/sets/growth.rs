//! Brings the actors to life that `apply` has [added](crate::Growth), and finishes its moves, so that no stop
//! passes a running member by and is confirmed.
//!
//! # Why it is safe
//!
//! The new actor does not exist until its sets are [fenced](super::fences). So a stop that passed it by and was confirmed
//! came before its birth, at which it is stopped and asks for its sets' stops. One that [moves](super::moves)
//! stays parked until then.
//!
//! A term logs its step before all that follows from that, and a node with a smaller layout does not lead.

use super::{
    Sets,
    fences::{self, Fencing},
};
use crate::leader::stops::parking;
use crate::{
    ActorId, Instant, SetId, ShardId, Span,
    leader::context::{Context, View},
    state::{Grown, Life, Op, SetChange},
    timeouts::LEASE,
};

/// Senders that can be reached have the layout by then, so the fence fails none of their stops.
const FENCE_AFTER: Span = Span::millis(1500);
/// No roll that lacks the new actors outlasts the fence.
const _: () = assert!(FENCE_AFTER.0 > LEASE.0);
/// Actors that come to life in one tick.
const BIRTHS_MAX: u32 = 256;

#[derive(Debug, Default)]
pub(super) struct Births {
    /// A fence, a birth or its stops are still to come.
    is_open: bool,
    /// How many actors the shard is to have under this term's layout.
    due: u32,
    /// The step of the last move that it is to finish under that layout.
    due_move: u32,
    /// These may be there without their stops, since a leader can fall between the two.
    unstopped: std::ops::Range<u32>,
    fencing: Fencing,
    /// When this term began, or last raised the fence.
    fenced_at: Instant,
}

impl Births {
    #[inline]
    pub(super) fn holds(&self, slot: u32) -> bool {
        self.unstopped.contains(&slot)
    }

    pub(super) fn hear(&mut self, fence: u32, from: ShardId) {
        self.fencing.hear(fence, from);
    }

    pub(super) fn answer(&self, cx: &mut Context, fence: u32, sets: &[SetId], to: ShardId) {
        fences::answer(cx, self.fenced_at, fence, sets, to);
    }
}

pub(super) fn grown(view: View) -> Option<Grown> {
    view.state.added.grown.get(&()).copied()
}

fn note(cx: &mut Context, new: Grown) {
    if grown(cx.view()) != Some(new) {
        cx.log.record(Op::Set(SetChange::Grown(new.into())));
    }
}

impl Sets {
    /// Comes before anything in a term that depends on the layout.
    pub(in crate::leader) fn begin_growth(&mut self, cx: &mut Context) {
        let (cluster, logged) = (cx.host.net.cluster.clone(), grown(cx.view()));
        if logged.is_none() && !cluster.growth.has_grown() {
            return;
        }
        let old = logged.filter(|it| cluster.growth.includes(it.step)).unwrap_or(Grown {
            born: cluster.founded_actors(cx.shard),
            is_settled: true,
            ..Grown::default()
        });
        // A node that has only the file knows no step, and must not make the log forget one.
        let step = if cluster.growth.step == 0 { old.step } else { cluster.growth.step };
        let mut new = Grown { step, size: cluster.size(), reach: cluster.reach(), ..old };
        if new.reach != old.reach {
            (new.earlier_reach, new.reach_since) = (old.reach, cx.now);
        }
        note(cx, new);
        cx.host.net.raise_fence(new.fence);
        let due = cluster.joined_actors(cx.shard);
        let sets = cluster.sets_with_new(cx.shard, new.born).filter(|_| new.born < due);
        let due_move =
            if cluster.growth.is_building() { new.moved } else { cluster.growth.last_move_of(cx.shard) };
        let joined =
            cluster.growth.joined_after(cx.shard, new.moved).filter(|&it| !cluster.growth.has_removed(it));
        let sets = Box::from_iter(sets.chain(joined));
        // Nobody hears that an alarm has left a machine out, so its shard must know of the machine first.
        let is_new = |it: ActorId| it.shard == cx.shard && (new.born..due).contains(&it.slot);
        let alarming = cx.host.rules.alarming_shards((&cluster, &**cx.host.program), is_new, &sets);
        let fencing = Fencing::new(&cluster, new.reach, sets, alarming);
        let listed = cluster.shard(cx.shard).map_or(0, |spec| spec.actors.len() as u32);
        let (is_open, unstopped) = (cluster.growth.includes(step), new.born..listed);
        self.births = Births { is_open, due, due_move, unstopped, fencing, fenced_at: cx.host.net.now() };
    }

    #[inline]
    pub(super) fn tend_growth(&mut self, cx: &mut Context) {
        if self.births.is_open {
            self.take_next_step(cx);
        }
    }

    /// From now on only what the survey has found holds them.
    pub(super) fn free_born(&mut self, slots: std::ops::Range<u32>) {
        self.births.unstopped.start = slots.end;
        self.checks.freed.extend(slots);
    }

    #[cold]
    fn take_next_step(&mut self, cx: &mut Context) {
        let Some(mut new) = grown(cx.view()).filter(|_| cx.has_log_room()) else { return };
        if cx.now.since(new.reach_since).least >= FENCE_AFTER && new.fence < new.reach {
            (new.fence, self.births.fenced_at) = (new.reach, cx.host.net.now());
            cx.host.net.raise_fence(new.fence);
        }
        let Births { due, due_move, ref mut fencing, .. } = self.births;
        if new.born >= due && new.moved >= due_move {
            new.is_settled |= !self.additions.has_questions() && !self.checks.holds_any();
        } else if fencing.is_done() && (new.moved >= due_move || new.fence >= new.reach) {
            let slots = new.born..due.clamp(new.born, new.born + BIRTHS_MAX);
            (new.born, new.is_settled) = (slots.end, false);
            let has_moves = new.moved < due_move;
            if has_moves {
                new.moved = due_move;
                // The checks read that. The births count only with their stops.
                note(cx, Grown { born: slots.start, ..new });
            }
            give_birth(cx, slots.clone());
            if has_moves {
                // Nothing but the survey holds those that have moved.
                self.free_born(slots.clone());
            }
            self.begin_survey(cx, true, (!has_moves).then_some(slots));
        } else if new.fence >= new.reach {
            fencing.ask(cx);
        }
        note(cx, new);
        self.births.is_open =
            new.fence < new.reach || new.born < due || new.moved < due_move || !new.is_settled;
    }
}

/// Each machine is owed its default stops, or is held. Its ordinary turns [wait](Sets::holds) until the log says so.
fn give_birth(cx: &mut Context, slots: std::ops::Range<u32>) {
    for slot in slots {
        let Some(spec) = cx.host.net.cluster.actor(cx.view().actor(slot)) else { continue };
        cx.log.record(Op::Life { slot, life: Life::Declare(spec.actor_type) });
        parking::stop_machine(cx, slot);
        crate::leader::stops::late::wake_stops(cx, slot);
    }
}
