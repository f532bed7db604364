//! A [primary owner](super::primary_owner) logs which trips each candidate has in its set, and dates each edit that
//! changes that.
//!
//! Either file can make such an edit, since a trip's scope may name a set. So the compiled trips are compared.

use std::collections::BTreeSet;

use super::{
    lists,
    primary_owner::{candidates, has_stop, note_fact, pairs_of},
    upgrade,
};
use crate::{
    ActorId, FormerFiles, Kind, LowerTime, Moment, SetId, ShardId, Trips, UpperTime,
    leader::context::{Context, View},
    rules::digest,
    state::{Fact, Op, SetChange, TripRun},
};

pub(super) fn note_takers(cx: &mut Context, set: SetId, has_run: bool) {
    note_takers_of_stops(cx, set, has_run);
    let view = cx.view();
    let all = candidates(view, set);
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

/// Notes when an edit has changed who has each stop, since any of them may have been moved to another trip.
fn note_takers_of_stops(cx: &mut Context, set: SetId, has_run: bool) {
    let view = cx.view();
    let stops: BTreeSet<_> = pairs_of(view, set).map(|pair| pair.0).collect();
    let takers = |stop| Vec::from_iter(candidates(view, set).iter().filter(|&&it| has_stop(view, it, stop)));
    let facts = Vec::from_iter(stops.into_iter().map(|stop| Fact::Takers(set, stop, digest(&takers(stop)))));
    let known =
        view.state.added.set_facts.keys().filter(|it| matches!(it, Fact::Takers(of, ..) if *of == set));
    let known: Vec<_> = known.copied().collect();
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
    let own = view.state.added.set_trips.iter().filter(|(key, _)| key.0 == set);
    own.map(|(key, runs)| (key.1, runs.clone())).collect()
}

fn runs(trips: &Trips, set: SetId, candidates: &[ActorId], shard: ShardId) -> Vec<TripRun> {
    let mut runs: Vec<TripRun> = Vec::new();
    for slot in lists::slots(candidates, shard) {
        let pairs = BTreeSet::from_iter(trips.pairs_in(set, ActorId { shard, slot }));
        match runs.last_mut() {
            Some(last) if last.slots.end == slot && last.pairs == pairs => last.slots.end += 1,
            _ => runs.push(TripRun { slots: slot..slot + 1, pairs }),
        }
    }
    runs
}
