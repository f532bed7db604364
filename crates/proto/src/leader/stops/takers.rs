//! A [primary owner](super::primary_owner) logs which trips each candidate has in its set, and dates each edit that
//! changes that.
//!
//! Either file can make such an edit, since a trip's scope may name a set. So the compiled trips are compared.

use std::collections::BTreeSet;

use super::primary_owner::{has_stop, note_fact, pairs_of};
use crate::leader::sets::{lists, upgrade};
use crate::{
    ActorId, FormerFiles, Kind, LowerTime, Moment, SetId, ShardId, Trips, UpperTime,
    leader::context::{Context, View},
    meter,
    rules::digest,
    sorted::{self, Memo},
    state::{Fact, Op, SetChange, TripRun},
};

/// The digest of those in a list that have each stop.
pub(in crate::leader) type Takers<'a> = Memo<'a, Vec<(Kind, u64)>>;

/// `all` are the set's candidates.
pub(in crate::leader) fn note_takers<'a>(
    cx: &mut Context,
    (set, all): (SetId, &'a [ActorId]),
    takers: &mut Takers<'a>,
    has_run: bool,
) {
    let digests = takers.get(all, || digests(cx.view(), set, all));
    note_takers_of_stops(cx, set, digests, has_run);
    let view = cx.view();
    let runs = lists::shards(all).map(|shard| (shard, runs(view.host.rules.trips(), set, all, shard)));
    let changed = Vec::from_iter(
        runs.filter(|(shard, runs)| view.state.added.set_trips.get(&(set, *shard)) != Some(runs)),
    );
    if has_run && !changed.is_empty() {
        for resume in reassigned(view, set, &changed) {
            note_fact(cx, Fact::Reassigned(set, resume), Some(cx.now));
        }
    }
    changed.into_iter().for_each(|(shard, runs)| cx.log.record(Op::Set(SetChange::Trips(set, shard, runs))));
}

/// A candidate that has a stop has it in every set, so these depend only on the candidates.
fn digests(view: View, set: SetId, candidates: &[ActorId]) -> Vec<(Kind, u64)> {
    let stops: BTreeSet<_> = pairs_of(view, set).map(|pair| pair.0).collect();
    let stretches = || view.host.rules.trips().stretches(candidates);
    let takers = |stop| Vec::from_iter(stretches().filter(|it| has_stop(view, it[0], stop)).flatten());
    meter::add(candidates.len() * stops.len());
    stops.into_iter().map(|stop| (stop, digest(&takers(stop)))).collect()
}

/// Notes when an edit has changed who has each stop, since any of them may have been moved to another trip.
fn note_takers_of_stops(cx: &mut Context, set: SetId, digests: &[(Kind, u64)], has_run: bool) {
    let facts = Vec::from_iter(digests.iter().map(|&(stop, digest)| Fact::Takers(set, stop, digest)));
    let known = cx.state().added.set_facts.of_stops(set).map(|(fact, _)| fact);
    let known = Vec::from_iter(known.filter(|it| matches!(it, Fact::Takers(..))).copied());
    let since =
        if has_run { cx.now } else { Moment { upper: UpperTime::LONG_AGO, lower: LowerTime::LONG_AGO } };
    known.iter().filter(|it| !facts.contains(it)).for_each(|&it| note_fact(cx, it, None));
    facts.iter().filter(|it| !known.contains(it)).for_each(|&it| note_fact(cx, it, Some(since)));
}

/// The resumes that may now end a stop which they did not end before: those of an actor that has lost a trip, and
/// that of a trip which is new to the set.
fn reassigned(view: View, set: SetId, changed: &[(ShardId, Vec<TripRun>)]) -> BTreeSet<Kind> {
    let before = earlier_runs(view, set);
    let known = BTreeSet::from_iter(before.iter().flat_map(|it| &it.1).flat_map(|run| &run.pairs));
    let mut resumes = BTreeSet::new();
    for (shard, runs) in changed {
        let old = before.iter().find(|it| it.0 == *shard).map_or(&[][..], |it| &it.1);
        for TripRun { slots, pairs } in runs {
            let first = old.partition_point(|it| it.slots.end <= slots.start);
            let mut overlapping = old[first..].iter().take_while(|it| it.slots.start < slots.end);
            // One with no trip may have lost its own by an earlier edit.
            let has_lost = overlapping.any(|it| it.pairs.is_empty() || !it.pairs.is_subset(pairs));
            resumes.extend(pairs.iter().filter(|pair| has_lost || !known.contains(pair)).map(|pair| pair.1));
        }
    }
    resumes
}

/// Release 0.6.0 logged none. Without its files there are none either, so that every trip counts as new.
fn earlier_runs(view: View, set: SetId) -> Vec<(ShardId, Vec<TripRun>)> {
    if let Some(FormerFiles { cluster, rules: Some(rules) }) = view.host.former
        && upgrade::is_under_way(view)
    {
        let all = lists::members(cluster, set).1;
        return lists::shards(all).map(|shard| (shard, runs(rules.trips(), set, all, shard))).collect();
    }
    let shards = (0..view.host.net.cluster.shards.len() as u32).map(ShardId);
    meter::walk(shards)
        .filter_map(|it| Some((it, view.state.added.set_trips.get(&(set, it))?.clone())))
        .collect()
}

fn runs(trips: &Trips, set: SetId, candidates: &[ActorId], shard: ShardId) -> Vec<TripRun> {
    let mut runs: Vec<TripRun> = Vec::new();
    for stretch in trips.stretches(sorted::in_shard(candidates, shard)) {
        let pairs = BTreeSet::from_iter(trips.pairs_in(set, stretch[0]));
        for slots in sorted::slot_runs(stretch) {
            meter::add(meter::CHANGE);
            match runs.last_mut() {
                Some(last) if last.slots.end == slots.start && last.pairs == pairs => {
                    last.slots.end = slots.end
                }
                _ => runs.push(TripRun { slots, pairs: pairs.clone() }),
            }
        }
    }
    runs
}
