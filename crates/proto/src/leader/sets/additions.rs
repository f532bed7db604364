//! A machine that an edit of the cluster file adds to a stopped set is stopped too, also where no
//! [warden](super::warden) knows of the stop: in a fixed set, or if the stop is no trip.
//!
//! # Why it is safe
//!
//! Such a stop leaves its mark only on the members, so the set counts as stopped while any of them may be. Each shard
//! [logs](SetList) whom the file lists. An actor that its log lacks has no ordinary turn until every shard of the set has
//! answered that no member is stopped, or until it has its default stops and its [hold](super::holds).
//!
//! A shard that has never run cannot tell an edit from a first start. So it first asks the set's lowest shard, which is
//! the oldest, whether that knew the set before this shard was in the file.

use std::collections::{BTreeMap, BTreeSet};

use super::{REPEAT, holds, is_in, say, stops, warden::fact};
use crate::{
    ActorId, Cluster, Instant, SetId, ShardId,
    history::STOP,
    leader::context::{Context, View},
    name_hash,
    sets::{Addition, SetWord},
    state::{Fact, Op, SetChange, SetList},
};

/// The waits between questions grow up to this one, about two seconds in. From then on operators are shown the wait.
const PATIENT_TRIES: i64 = 7;

#[derive(Debug, Default)]
pub(super) struct Additions {
    open: BTreeMap<SetId, Question>,
    /// Machines that no longer wait, until their turns are woken.
    pub freed: Vec<u32>,
    tries: i64,
    repeat_at: Instant,
}

/// Whether a set is stopped, on behalf of its new machines in this shard.
#[derive(Debug)]
struct Question {
    machines: BTreeSet<u32>,
    unheard: BTreeSet<ShardId>,
    /// They are known to have come by an edit.
    is_edit: bool,
}

impl Additions {
    pub(super) fn begin(&mut self, cx: &mut Context, has_run: bool) {
        let (cluster, has_endpoints) = (cx.host.net.cluster.clone(), holds::has_endpoints(cx.view()));
        for (set, listed, all) in sets(&cluster) {
            let own = Vec::from_iter(slots(listed, cx.shard));
            let known = cx.state().added.set_lists.get(&set).cloned();
            let is_lowest = all.first().is_some_and(|it| it.shard == cx.shard);
            let is_edit = known.as_ref().is_some_and(|it| it.slots.is_some());
            let is_new = |slot| known.as_ref().map_or(!has_run && !is_lowest, |it| !it.has(slot));
            let is_machine = |slot| {
                cx.state().actors.contains_key(&slot)
                    && (holds::needs_hold(cx.view(), slot) || needs_default_stops(cx.view(), set, slot))
            };
            let (new, old): (Vec<_>, Vec<_>) =
                own.into_iter().partition(|&slot| is_new(slot) && is_machine(slot));
            note_list(cx, set, (is_edit || new.is_empty()).then_some(&old));
            // Without an endpoint they move nothing, and stay new until an edit brings one.
            if has_endpoints && !new.is_empty() {
                let unheard = shards(all).take(if is_edit { usize::MAX } else { 1 }).collect();
                self.open.insert(set, Question { machines: new.into_iter().collect(), unheard, is_edit });
            }
            // Those that have started first need not wait for their next question.
            for shard in shards(all).skip(1).filter(|_| is_lowest && !has_run) {
                answer(cx, set, shard);
            }
        }
    }

    #[inline]
    pub(super) fn holds(&self, slot: u32) -> bool {
        !self.open.is_empty() && self.open.values().any(|it| it.machines.contains(&slot))
    }

    pub(super) fn has_waited_long(&self) -> bool {
        !self.open.is_empty() && self.tries == PATIENT_TRIES
    }

    pub(super) fn ask(&mut self, cx: &mut Context) {
        if self.open.is_empty() || cx.host.net.now() < self.repeat_at {
            return;
        }
        self.tries = PATIENT_TRIES.min(self.tries + 1);
        self.repeat_at = cx.host.net.now() + REPEAT * self.tries;
        for (&set, question) in &self.open {
            question.unheard.iter().for_each(|&to| say(cx, to, SetWord::Adding { set, from: cx.shard }));
        }
    }

    pub(super) fn hear(&mut self, cx: &mut Context, Addition { set, from, is_older, is_stopped }: Addition) {
        let Some(question) = self.open.get_mut(&set).filter(|it| it.unheard.contains(&from)) else { return };
        if is_older && !std::mem::replace(&mut question.is_edit, true) {
            question.unheard = shards(members(&cx.host.net.cluster, set).1).collect();
            (self.tries, self.repeat_at) = (0, Instant::LONG_AGO);
        }
        question.unheard.remove(&from);
        let is_stopped = is_stopped && question.is_edit;
        if is_stopped || question.unheard.is_empty() {
            self.settle(cx, set, is_stopped);
        }
    }

    /// Takes an operator's word that the machines may move. True if any waited.
    pub(super) fn release(&mut self, cx: &mut Context) -> bool {
        let open = Vec::from_iter(self.open.keys().copied());
        open.iter().for_each(|&set| self.settle(cx, set, false));
        !open.is_empty()
    }

    fn settle(&mut self, cx: &mut Context, set: SetId, is_stopped: bool) {
        let Some(Question { machines, .. }) = self.open.remove(&set) else { return };
        for &slot in machines.iter().filter(|_| is_stopped) {
            if holds::needs_hold(cx.view(), slot) {
                holds::hold(cx, slot);
            }
            if needs_default_stops(cx.view(), set, slot) {
                let (actor, trips) = (cx.view().actor(slot), cx.host.rules.trips());
                for stop in BTreeSet::from_iter(trips.of(actor).map(|spec| spec.stop)) {
                    let Some(spec) = trips.in_set((actor, None), stop, |_| false) else { continue };
                    stops::owe_default_stop(cx, actor, stop, spec.default.clone());
                }
            }
        }
        let own = Vec::from_iter(slots(members(&cx.host.net.cluster, set).0, cx.shard));
        note_list(cx, set, Some(&own));
        self.freed.extend(machines);
    }
}

pub(super) fn answer(cx: &mut Context, set: SetId, to: ShardId) {
    let view = cx.view();
    let is_older = view.state.added.set_lists.get(&set).is_some_and(|it| it.first_shards <= to.0);
    let unresumed = BTreeSet::from_iter(view.state.added.history.stops().map(|(slot, ..)| slot));
    let is_stopped = slots(members(&view.host.net.cluster, set).1, view.shard)
        .filter(|&slot| view.state.actors.contains_key(&slot))
        .filter(|&slot| is_fixed(view, set) || is_in(view, slot, set))
        .any(|slot| unresumed.contains(&slot) || may_have_other_stop(view, slot));
    // A deposed leader might not know of a stop, but it cannot commit even nothing.
    cx.log.record(Op::Nothing);
    say(cx, to, SetWord::Added(Addition { set, from: cx.shard, is_older, is_stopped }));
}

/// Whether the actor may be under a stop that its history does not pair with a resume.
fn may_have_other_stop(view: View, slot: u32) -> bool {
    let (actor, trips) = (view.actor(slot), view.host.rules.trips());
    let is_paired = |kind| match trips.of(actor).next() {
        Some(_) => trips.tripped_by(actor, kind).next().is_some(),
        None => kind == STOP,
    };
    view.state.stop_dates(slot).iter().any(|it| it.kind != holds::HOLD && !is_paired(it.kind))
        || fact(view, Fact::Held(actor)).is_some()
        || view.state.added.alarms.values().any(|it| it.alarm.is_default_stop && it.alarm.from == actor)
}

/// A changing set's warden sees to its trips.
fn needs_default_stops(view: View, set: SetId, slot: u32) -> bool {
    is_fixed(view, set) && view.host.rules.trips().of(view.actor(slot)).next().is_some()
}

fn is_fixed(view: View, set: SetId) -> bool {
    !view.host.net.cluster.changing_sets.contains_key(&set)
}

fn note_list(cx: &mut Context, set: SetId, slots: Option<&[u32]>) {
    let known = cx.state().added.set_lists.get(&set);
    let first_shards = known.map_or(cx.host.net.cluster.shards.len() as u32, |it| it.first_shards);
    let list = SetList::new(first_shards, slots);
    if known != Some(&list) {
        cx.log.record(Op::Set(SetChange::List(set, list)));
    }
}

/// Each set, with the members that the file lists and all who may be members. Both are sorted.
fn sets(cluster: &Cluster) -> impl Iterator<Item = (SetId, &[ActorId], &[ActorId])> {
    let fixed = cluster.sets.iter().map(|(name, all)| (SetId(name_hash(name)), &all[..], &all[..]));
    fixed.chain(cluster.changing_sets.iter().map(|(&set, it)| (set, &it.founders[..], &it.candidates[..])))
}

fn members(cluster: &Cluster, set: SetId) -> (&[ActorId], &[ActorId]) {
    sets(cluster).find(|it| it.0 == set).map(|(_, listed, all)| (listed, all)).unwrap_or_default()
}

fn slots(actors: &[ActorId], shard: ShardId) -> impl Iterator<Item = u32> {
    let first = actors.partition_point(|it| it.shard < shard);
    actors[first..].iter().take_while(move |it| it.shard == shard).map(|it| it.slot)
}

fn shards(actors: &[ActorId]) -> impl Iterator<Item = ShardId> {
    actors.chunk_by(|a, b| a.shard == b.shard).map(|actors| actors[0].shard)
}
