//! A leader takes its shard to the [step](crate::Phase) of its layout.
//!
//! # Why it is safe
//!
//! The step is logged before anything that it brings, and a node whose layout is behind that never leads. So no turn runs
//! under earlier rules or sets once a shard has begun a step. A sender that lacks a member left before the fence, so
//! before that member's default stop, and only a resume that is sent after the default stop counts.

use std::{collections::BTreeSet, ops::RangeInclusive};

use super::{context::Context, restores, sets};
use crate::{
    ActorId, Phase, Pool, SetId, ShardId, Span,
    state::{Life, Op, Presence, SetChange, Stepping},
};

/// How long senders are given to hear of a step, before those that have not would be told of a failure.
const SENDERS_FOLLOW_WITHIN: Span = Span::millis(1500);

#[derive(Debug, Default)]
pub(super) struct Steps {
    /// Actors that do not run yet, or run no longer.
    held: BTreeSet<u32>,
    /// Those of them that are to go, once no job or group has them.
    retiring: Vec<u32>,
    is_unfinished: bool,
}

fn all_of(shard: ShardId) -> RangeInclusive<ActorId> {
    ActorId { shard, slot: 0 }..=ActorId { shard, slot: u32::MAX }
}

fn note(cx: &mut Context, edit: impl FnOnce(&mut Stepping)) {
    let (old, mut new) = (cx.state().added.stepping(), cx.state().added.stepping());
    edit(&mut new);
    if new != old {
        cx.log.record(Op::Set(SetChange::Step(new)));
    }
}

/// Releases up to 0.5.0 stored no members of fixed sets, so any of them may have been added with the upgrade. They dated
/// no closings either, and a leader begins to do that only behind these members' stops.
fn members_at_upgrade(cx: &Context) -> BTreeSet<ActorId> {
    if cx.state().added.forgotten_dates.contains_key(&None) || !cx.state().has_started_an_actor() {
        return BTreeSet::new();
    }
    cx.host.cluster.sets.values().flatten().copied().filter(|it| it.shard == cx.shard).collect()
}

impl Steps {
    /// Comes before all else in a term, and with each later layout.
    pub(super) fn begin(cx: &mut Context) -> Self {
        let (cluster, was) = (cx.host.cluster, cx.state().added.stepping());
        let mut steps = Self::default();
        note(cx, |it| it.begun = cluster.step);
        for (&actor @ ActorId { slot, .. }, &step) in cluster.changes.added.range(all_of(cx.shard)) {
            if let Some(spec) =
                cluster.actor(actor).filter(|_| step > was.stopped && !cluster.is_retired(actor))
            {
                cx.log.record(Op::Life { slot, life: Life::Declare(spec.actor_type) });
                steps.held.extend((step > cluster.step).then_some(slot));
            }
        }
        for &actor in cluster.changes.retired.range(all_of(cx.shard)).map(|it| it.0) {
            let is_gone = cluster.is_retired(actor);
            if cx.state().actors.contains_key(&actor.slot) && (is_gone || cluster.phase() == Phase::Activate)
            {
                steps.held.insert(actor.slot);
                steps.retiring.extend(is_gone.then_some(actor.slot));
            }
        }
        Self { is_unfinished: was.finished < cluster.step || !steps.retiring.is_empty(), ..steps }
    }

    /// The slots of added actors that have not had their first turn.
    pub(super) fn unstarted(cx: &Context) -> Vec<u32> {
        let added = cx.host.cluster.changes.added.range(all_of(cx.shard)).map(|it| it.0.slot);
        added.filter(|slot| cx.state().actors.get(slot).is_some_and(|it| !it.started)).collect()
    }

    /// The listed members that this shard has yet to stop for having joined a set.
    pub(super) fn joiners(cx: &Context) -> Vec<(ActorId, SetId)> {
        Self::joiners_after(cx, cx.state().added.stepping().stopped)
    }

    fn joiners_after(cx: &Context, step: u32) -> Vec<(ActorId, SetId)> {
        let (cluster, (first, last)) = (cx.host.cluster, all_of(cx.shard).into_inner());
        let joined = cluster.changes.joined.range((first, SetId(0))..=(last, SetId(u32::MAX)));
        let due = step + 1..=cluster.step;
        joined.filter(|(_, step)| due.contains(step)).map(|(&joiner, _)| joiner).collect()
    }

    /// Stops the machines that are new, have joined a set, or are about to be beyond the reach of any stop.
    pub(super) fn stop_machines(cx: &mut Context) {
        let (cluster, joiners) = (cx.host.cluster, Self::joiners(cx));
        let due = cx.state().added.stepping().stopped + 1..=cluster.step;
        let added = cluster.changes.added.range(all_of(cx.shard)).filter(|(_, step)| due.contains(step));
        let new = BTreeSet::from_iter(added.map(|it| *it.0).chain(joiners.iter().map(|it| it.0)));
        if cx.pool == Pool::Equipment && !due.is_empty() {
            let is_new = |endpoint, actor: Option<_>| {
                actor.is_some_and(|it| {
                    new.contains(&it)
                        || cluster.changes.owned.get(&endpoint).is_some_and(|step| due.contains(step))
                })
            };
            let mut bars = Vec::new();
            restores::add_bars(cx.view(), is_new, &mut bars);
            bars.into_iter().for_each(|op| cx.log.record(op));
        }
        let upgraded = members_at_upgrade(cx);
        if cx.pool == Pool::Equipment && !upgraded.is_empty() {
            // Any of them may command an endpoint that is nobody's own.
            let mut bars = Vec::new();
            restores::add_bars(
                cx.view(),
                |_, actor| actor.is_none_or(|it| upgraded.contains(&it)),
                &mut bars,
            );
            bars.into_iter().for_each(|op| cx.log.record(op));
        }
        let leaving = cluster.changes.retired.range(all_of(cx.shard));
        let leaving = leaving.filter(|(_, gone)| due.contains(&gone.saturating_sub(1)));
        for actor in new.into_iter().chain(leaving.map(|it| *it.0)).chain(upgraded) {
            let own = joiners[joiners.partition_point(|it| it.0 < actor)..].iter();
            sets::stop_machine(cx, actor, &Vec::from_iter(own.take_while(|it| it.0 == actor).map(|it| it.1)));
        }
        note(cx, |it| it.stopped = cluster.step);
    }

    /// Whether this actor's ordinary turns must wait.
    #[inline]
    pub(super) fn holds(&self, slot: u32) -> bool {
        !self.held.is_empty() && self.held.contains(&slot)
    }

    /// Call it on each tick.
    pub(super) fn tend(&mut self, cx: &mut Context, is_busy: impl Fn(u32) -> bool) {
        if !self.is_unfinished {
            return;
        }
        for slot in self.retiring.extract_if(.., |slot| !is_busy(*slot)) {
            self.held.remove(&slot);
            if cx.state().actors.contains_key(&slot) {
                cx.log.record(Op::Life { slot, life: Life::Retire });
            }
        }
        let cluster = cx.host.cluster;
        let awaits_senders = matches!(cluster.phase(), Phase::Fence | Phase::Activate)
            && cx.host.net.now() - cx.host.net.stepped_at() < SENDERS_FOLLOW_WITHIN;
        // Until then some senders' rolls may lack it.
        let is_entering =
            Self::joiners_after(cx, cx.state().added.stepping().finished).into_iter().any(|(actor, set)| {
                cluster.changing_sets.contains_key(&set)
                    && cx.state().place(actor.slot, set).is_some_and(|it| it.standing == Presence::Entering)
            });
        self.is_unfinished = awaits_senders || is_entering || !self.retiring.is_empty();
        if !self.is_unfinished {
            let fences = cluster.changes.fences.values().copied().filter(|&fence| fence <= cluster.step);
            // A sender that still addresses the leavers would take their refusals for failures.
            let fences = fences.chain((cluster.phase() == Phase::Activate).then_some(cluster.step));
            note(cx, |it| (it.finished, it.fence) = (cluster.step, fences.fold(it.fence, u32::max)));
        }
    }
}
